package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const (
	// maxInstruction bounds the bytes of one. The longest that says anything has a few hundred.
	maxInstruction = 2 << 10
	// alwaysTaken is how many holds, cancellations and revocations a call may have, and still get in however much is under way.
	alwaysTaken = 100
)

// Instruct implements the API.
func (g *Gateway) Instruct(ctx context.Context, request *gw.InstructRequest) (*gw.InstructResponse, error) {
	orders, err := g.instruct(ctx, request.Instructions, nil)
	response := new(gw.InstructResponse)
	for _, o := range orders {
		response.Results = append(response.Results, o.result)
	}
	return response, err
}

// instruct returns an order with its result for each instruction. Sources has the message that each was read from, or is nil.
func (g *Gateway) instruct(ctx context.Context, instructions []*gw.Instruction, sources []string) ([]*order, error) {
	count := int64(len(instructions))
	if count == 0 || count > MaxInstructions {
		return nil, refuse(badField, "A call has from 1 to %d instructions.", MaxInstructions)
	}
	if count > alwaysTaken || slices.ContainsFunc(instructions, stopsNothing) {
		if !g.underWay.TryAcquire(count) {
			return nil, noRoom("instructions")
		}
		defer g.underWay.Release(count)
	}
	return g.instructByAccount(ctx, instructions, sources)
}

// instructOwn is instruct for the part of a call that is of this gateway's account.
func (g *Gateway) instructOwn(ctx context.Context, instructions []*gw.Instruction, sources []string) ([]*order, error) {
	count := len(instructions)
	var orders []*order
	inPlace, first := make([]*order, count), make(map[string]*order, count)
	for i, in := range instructions {
		o := &order{Instruction: in, entry: store.Entry{Reference: in.Reference, Body: encode(in), Caller: callerOf(ctx).Name}}
		if same := first[in.Reference]; same != nil && bytes.Equal(same.entry.Body, o.entry.Body) {
			inPlace[i] = same
			continue
		}
		if sources != nil {
			o.source = sources[i]
		}
		o.plan, o.fault = g.planOwn(in)
		first[in.Reference] = o
		inPlace[i] = o
		orders = append(orders, o)
	}
	g.refresh(ctx, orders)
	retried := those(orders, isRetried)
	g.attended.add(retried, 1)
	defer g.attended.add(retried, -1)
	known := g.lastRecovery(&plan{atLedger: true})
	var removed error
	err := g.update(ctx, orders, func(n *names, orders []*order) {
		removed = stillCalling(ctx, n.Tx)
		if removed == nil {
			n.take(orders)
		}
	})
	if isUnsealed(err) {
		fail(orders, err)
		return withResults(ctx, inPlace), nil
	}
	if err != nil {
		return nil, err
	}
	if removed != nil {
		return nil, removed
	}
	remembered := those(orders, func(o *order) bool { return o.result.GetOutcome() == saved })
	var beside sync.WaitGroup
	if mandates := those(orders, awaitsNumber); mandates != nil {
		beside.Go(func() { g.numberMandates(ctx, mandates) })
	}
	g.carryOut(ctx, orders)
	beside.Wait()
	if remembered != nil {
		g.learnOfRecoveries(ctx)
	}
	if g.lastRecovery(&plan{atLedger: true}) > known {
		g.sendEarlier(ctx, remembered)
	}
	g.refreshSides(ctx, remembered)
	return withResults(ctx, inPlace), nil
}

func stopsNothing(in *gw.Instruction) bool {
	return in.GetHold() == nil && in.GetCancel() == nil && in.GetRevokeMandate() == ""
}

// movedBy returns the instructions that some others have sent or ended, by number.
func movedBy(orders []*order) map[uint64]*order {
	moved := map[uint64]*order{}
	for _, o := range orders {
		for _, m := range o.moved {
			moved[m.entry.Number] = m
		}
	}
	return moved
}

// withResults gives an instruction that another of the call has moved on the result of that.
func withResults(ctx context.Context, orders []*order) []*order {
	moved := movedBy(orders)
	for _, o := range orders {
		if m := moved[o.entry.Number]; m != nil && m.result != nil && (o.entry.Unsent() || !isAnswered(o)) {
			o.result = m.result
		}
		if !o.fresh {
			pointsOf(ctx).recall(&o.entry)
		}
		o.result.Reference = o.Reference
	}
	return orders
}

// refresh learns of amendments before it is believed that a member, an account, a venue or a security is unknown. If the
// network does not answer, the instruction is in doubt: it may be good, but cannot be sent.
func (g *Gateway) refresh(ctx context.Context, orders []*order) {
	mayOwn := g.mayOwn(g.accountName())
	doubted := those(orders, func(o *order) bool {
		r, ok := errors.AsType[*refusal](o.fault)
		return ok && (r.reason.Dated() || r.reason == unknownAccount && mayOwn)
	})
	if doubted == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, g.timeout/4)
	defer cancel()
	err := g.client.Refresh(ctx)
	for _, o := range doubted {
		o.fault = err
		if err == nil {
			o.plan, o.fault = g.planOwn(o.Instruction)
		}
	}
}

func (g *Gateway) entry(ctx context.Context, reference string) (*store.Entry, error) {
	return store.View(ctx, g.store, func(tx *store.Tx) *store.Entry { return tx.Entry(reference) })
}

// take records the instructions, and gives a result to each that needs no network now. A call is in no order, so its
// cancellations and holds apply to all that it has, before any of that is sent.
func (n *names) take(orders []*order) {
	now := n.g.now()
	day := allowance{limit: n.DailySums(), used: n.Used(now)}
	before := day.used
	changed := map[uint64]bool{}
	amend := func(o *order, apply func(*order) []*order) {
		if o.result == nil && stands(n.reload(o)) {
			for _, m := range apply(o) {
				changed[m.entry.Number] = true
			}
		}
	}
	var earlier []*order
	for _, o := range orders {
		o.entry.At = cmp.Or(o.entry.At, now)
		if old := n.Entry(o.Reference); old != nil {
			n.repeat(o, old)
		} else {
			n.admit(o, &day)
			earlier = append(earlier, n.awaiting(o)...)
		}
		if o.cancels { // What comes next may take the trade id.
			amend(o, n.stopMeant)
		}
	}
	if day.used != before {
		n.SetUsed(now, day.used)
	}
	words := append(earlier, orders...)
	for _, o := range those(words, func(o *order) bool { return o.cancels }) {
		amend(o, n.stopMeant)
	}
	lastWords := map[uint64]bool{}
	for _, o := range those(words, func(o *order) bool { return o.mark == holdMark }) {
		amend(o, func(o *order) []*order { return n.holdUnsent(o, lastWords) })
	}
	for _, o := range those(orders, func(o *order) bool { return changed[o.entry.Number] }) {
		o.amended = true
		n.reload(o)
		n.resume(o)
	}
	for _, o := range those(unanswered(orders), func(o *order) bool { return o.target != nil }) {
		o.waits = o.entry.Local || slices.ContainsFunc(n.meant(*o.target, o.entry.Number), func(m *order) bool {
			return n.reload(m).Outcome == store.Unknown || isStopped(m)
		})
	}
}

// awaiting returns the open holds and cancellations of earlier calls that name a new instruction. The firm may have given that before them, in a call that was lost.
func (n *names) awaiting(o *order) (changes []*order) {
	if !o.fresh {
		return nil
	}
	for _, e := range n.About(store.ChangesNaming(o.Reference), 0) {
		if e.Number < n.firstAdded && (e.Outcome == provisional || e.Outcome == store.Unknown) && !stopsNothing(n.order(e).Instruction) {
			changes = append(changes, n.order(e))
		}
	}
	return changes
}

// An allowance is the daily sums, and what has been used of them today.
type allowance struct{ limit, used store.Sums }

// spend uses both amounts, or neither if one does not fit.
func (a *allowance) spend(s store.Sums) bool {
	after := store.Sums{Cash: sum(a.used.Cash, s.Cash), Face: sum(a.used.Face, s.Face)}
	if s.Cash > 0 && after.Cash > a.limit.Cash || s.Face > 0 && after.Face > a.limit.Face {
		return false
	}
	a.used = after
	return true
}

// sum stops at the largest number, which passes every limit but "unlimited".
func sum(a, b uint64) uint64 { return a + min(b, protocol.NoLimit-a) }

func (o *order) turnAway(tx *store.Tx, err error) {
	o.result = ofError(err)
	reference := o.Reference
	if len(reference) > protocol.MaxName {
		reference = ""
	}
	tx.Log(o.entry.Caller, store.TurnedAway, reference, o.result.Reason)
}

// admit takes an instruction whose reference is new.
func (n *names) admit(o *order, day *allowance) {
	e := &o.entry
	switch {
	case len(e.Body) > maxInstruction:
		o.fault = refuse(badField, "An instruction has at most %d bytes.", maxInstruction)
	case o.fault == nil && o.row != nil:
		o.fault = n.checkRepeated(o)
	}
	if _, certain := errors.AsType[*refusal](o.fault); !certain { // One that is in doubt is not checked again.
		o.fault = cmp.Or(n.checkAccount(o), o.fault)
	}
	if earlier := n.Refusal(e.Body); earlier != nil {
		r := resultOf(&store.Entry{Result: earlier})
		o.fault = refuse(protocol.Reason(r.Reason), "%s The same was refused before, so it needs a new reference.", r.Advice)
	}
	// One that is in doubt keeps its place in the order, unless it cannot be counted against the daily sums.
	if r, certain := errors.AsType[*refusal](o.fault); certain || o.fault != nil && o.worth.Face == protocol.NoLimit {
		o.turnAway(n.Tx, o.fault)
		if certain && (r.reason.Dated() || r.reason == tradeRepeated || r.reason == unknownAccount || r.reason == wrongAccount) {
			n.Refuse(e.Body, encode(o.result)) // The cause can pass, and by then the firm may have booked it anew.
		}
		return
	}
	o.fresh = true
	e.Basis = store.NoBasis
	e.Hold = o.hold
	e.Markable = o.markable
	switch {
	case o.approval:
		setResult(e, result(store.AwaitingApproval, secondPerson, "Somebody else must approve it."))
	case !day.spend(o.worth):
		setResult(e, result(store.AwaitingApproval, overDailySum, "It would pass the firm's daily sum of cash or face value, so somebody else must approve it."))
	default:
		letThrough(e)
	}
	e.Key = n.keyOf(o)
	if o.row != nil {
		o.rivalled = !o.row.IsSide() && n.makersOf(o.row.Identity) != nil
		delete(n.byTrade, o.row.Identity)
	}
	if o.fault != nil && !e.Unsent() {
		setResult(e, result(store.Unknown, notChecked, "The network has yet to say whether it knows these names. Send the same again."))
	}
	n.Add(e)
	n.firstAdded = cmp.Or(n.firstAdded, e.Number)
	n.LogAdded(e, o.source)
	n.noteRetry(o)
	if e.Unsent() {
		o.result = resultOf(e)
	}
	fail([]*order{o}, o.fault)
}

// letThrough moves on an entry that needs no approval, or has had it.
func letThrough(e *store.Entry) {
	if e.Hold && !e.Markable {
		setResult(e, result(store.Withheld, protocol.Held, "It will be sent when it is released. The network takes no trade whose trade date is too old by then."))
	} else {
		setResult(e, &gw.Result{Outcome: store.Unknown})
	}
}

var errReferenceReused = refuse(referenceReused, "The reference names another instruction, which stands.")

// repeat takes an instruction whose reference has an entry.
func (n *names) repeat(o *order, old *store.Entry) {
	if !bytes.Equal(old.Body, o.entry.Body) {
		// Another release may encode the same instruction differently.
		if first, err := instructionOf(old); err != nil || !proto.Equal(first, o.Instruction) {
			o.turnAway(n.Tx, errReferenceReused)
			return
		}
	}
	n.Log(o.entry.Caller, "repeated", o.Reference, "")
	o.entry = *old
	n.resume(o)
}

func (n *names) resumeAll(orders []*order) {
	for _, o := range orders {
		n.reload(o)
		n.resume(o)
	}
}

// resume goes on with an order whose entry is up to date, or gives it the result that it has.
func (n *names) resume(o *order) {
	e := &o.entry
	o.result = nil
	lost := n.mayBeLost(o)
	switch {
	case n.isClosed(o):
		o.result = closedResult()
		return
	case e.Outcome == signed && o.fault == nil:
		return // It is signed again, since the key may be another.
	case o.fault == nil && n.barMayBeLost(o):
		stop(e, map[string]protocol.Reason{declined: declining, cancelled: cancelling}[e.Outcome])
		n.Save(e)
	case !lost && o.fault == nil && o.asksAgain():
	case !lost && e.Outcome != store.Unknown && e.Outcome != provisional && e.Outcome != store.Stopped:
		o.result = resultOf(e)
		return
	case o.neverGood():
		o.result = ofError(o.fault)
		if isStopped(o) {
			o.result = barred(e)
		}
		setResult(e, o.result)
		n.Save(e)
		return
	case o.fault != nil:
		o.result = unreadable(o)
		return
	case e.Outcome == provisional && stopReason(e) != protocol.OK,
		lost && o.row != nil && slices.ContainsFunc(n.changesOf(o, e.Number), func(c *order) bool { return c.cancels && stands(&c.entry) }):
		stop(e, recalling)
		e.Point = ""
		n.Save(e)
	case lost:
		if o.GetTrade() != nil && n.twinsOf(o) != nil {
			n.claim(o) // It may have had none, and is about to lose the standing of what is saved.
		}
		// The versions that it knew may be lost too, and others have their numbers.
		if stopsNothing(o.Instruction) {
			e.Basis = store.NoBasis
		}
		setResult(e, mayBeLost())
		e.Point = ""
		n.Save(e)
	case e.Outcome == provisional:
		setResult(e, &gw.Result{Outcome: store.Unknown})
		n.Save(e)
	}
	// If the network lacks the row, it must not get it without the hold that has come since.
	if e.Outcome == store.Unknown && o.row != nil && !e.Hold {
		hold := n.lastHold(o, e.Number)
		o.heldBack = hold != nil && !e.Markable
		if hold != nil && e.Markable {
			e.Hold = true
			n.Save(e)
			n.AddTry(carriedBySide(&hold.entry), store.Try{Entry: hold.entry.Number})
		}
	}
	n.noteRetry(o)
	o.rivalled = o.row != nil && !o.row.IsSide() && len(n.makersOf(o.row.Identity)) > 1
}
