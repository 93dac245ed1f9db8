package gateway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// sideBySide is how many of a call's instructions that cannot be sent together are sent at once.
const sideBySide = 64

// An order is an instruction on its way through one call. Each step passes over those that have their result.
type order struct {
	*gw.Instruction
	plan
	source string
	// fault says why it cannot be taken, unless it has been before.
	fault  error
	entry  store.Entry
	result *gw.Result
	// repeated says that the result is one that an earlier call was given.
	repeated bool
}

// Instruct implements the API.
func (g *Gateway) Instruct(ctx context.Context, request *gw.InstructRequest) (*gw.InstructResponse, error) {
	results, err := g.instruct(ctx, request.Instructions, "")
	return &gw.InstructResponse{Results: results}, err
}

// instruct logs the source, which is the message that the instructions were read from, if there is one.
func (g *Gateway) instruct(ctx context.Context, instructions []*gw.Instruction, source string) ([]*gw.Result, error) {
	count := int64(len(instructions))
	if count == 0 || count > MaxInstructions {
		return nil, refuse(badField, "A call has from 1 to %d instructions.", MaxInstructions)
	}
	if !g.underWay.TryAcquire(count) {
		return nil, noRoom("instructions")
	}
	defer g.underWay.Release(count)

	orders := make([]*order, count)
	for i, in := range instructions {
		orders[i] = &order{Instruction: in, source: source, entry: store.Entry{Reference: in.Reference, Body: encode(in), Caller: callerOf(ctx).Name}}
	}
	g.prepare(ctx, orders)
	if _, err := store.Update(ctx, g.store, func(tx *store.Tx) bool { return take(tx, orders) }); err != nil {
		return nil, err
	}
	g.carryOut(ctx, orders)
	results := make([]*gw.Result, count)
	for i, o := range orders {
		if o.repeated {
			pointsOf(ctx).recall(&o.entry)
		}
		o.result.Reference = o.Reference
		results[i] = o.result
	}
	return results, nil
}

// prepare reads the instructions, and asks the network what each that replaces something is to replace.
func (g *Gateway) prepare(ctx context.Context, orders []*order) {
	g.planAll(ctx, orders)
	each(orders, func(o *order) bool { return o.fault == nil && o.basis != nil }, func(o *order) {
		var old *store.Entry
		old, o.fault = g.entry(ctx, o.Reference)
		if old != nil || o.fault != nil {
			return
		}
		// Half the time is left for the disk, and for the call's other instructions.
		ctx, cancel := context.WithTimeout(ctx, g.timeout/2)
		defer cancel()
		o.entry.Basis, o.fault = o.basis(ctx)
	})
}

// planAll learns of amendments before it believes that a member, a venue or a security is unknown.
func (g *Gateway) planAll(ctx context.Context, orders []*order) {
	var doubted []*order
	for _, o := range orders {
		o.plan, o.fault = g.plan(o.Instruction)
		if r, ok := errors.AsType[*refusal](o.fault); ok && r.reason.Dated() {
			doubted = append(doubted, o)
		}
	}
	if doubted == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, g.timeout/4)
	defer cancel()
	err := g.client.Refresh(ctx)
	for _, o := range doubted {
		o.fault = err
		if err == nil {
			o.plan, o.fault = g.plan(o.Instruction)
		}
	}
}

func (g *Gateway) entry(ctx context.Context, reference string) (*store.Entry, error) {
	return store.View(ctx, g.store, func(tx *store.Tx) *store.Entry { return tx.Entry(reference) })
}

func each(orders []*order, wanted func(*order) bool, do func(*order)) {
	var group errgroup.Group
	group.SetLimit(sideBySide)
	for _, o := range orders {
		if wanted(o) {
			group.Go(func() error {
				do(o)
				return nil
			})
		}
	}
	_ = group.Wait() // None fails.
}

// take records the instructions, and gives a result to each that is not to be sent now.
func take(tx *store.Tx, orders []*order) bool {
	now := time.Now()
	day := allowance{limit: tx.DailySums(), used: tx.Used(now)}
	before := day.used
	for _, o := range orders {
		o.entry.At = now
		if old := tx.Entry(o.Reference); old != nil {
			o.repeat(tx, old)
		} else {
			o.admit(tx, &day)
		}
	}
	if day.used != before {
		tx.SetUsed(now, day.used)
	}
	return true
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
	tx.Log(o.entry.Caller, turnedAway, reference, o.result.Reason)
}

// admit takes an instruction whose reference is new.
func (o *order) admit(tx *store.Tx, day *allowance) {
	e := &o.entry
	var identity []byte
	if o.fault == nil && o.row != nil && !o.row.OneSided() {
		identity = o.row.Identity.Append(nil)
		// The network would take it for a retry, and two trades would be acknowledged where one settles.
		for _, other := range tx.OfTrade(identity) {
			if other.Unsent() || other.Outcome == saved || other.Outcome == store.Unknown || other.Outcome == provisional && !o.corrects(&other) {
				o.fault = refuse(tradeRepeated, "The instruction %q has the same date, parties and trade id.", other.Reference)
			}
		}
	}
	if o.fault != nil {
		o.turnAway(tx, o.fault)
		return
	}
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
	if o.amend != nil {
		if target := tx.Entry(o.amends); target != nil && target.Unsent() {
			o.amend(target)
			tx.Save(target)
			tx.Log(e.Caller, "amended", target.Reference, target.Outcome)
			e.Local = true
		}
	}
	if o.sets != "" {
		tx.AddChange(e, o.sets)
	} else {
		tx.Add(e, identity)
	}
	if e.Unsent() {
		o.result = resultOf(e)
	}
	tx.LogAdded(e, o.source)
}

// corrects reports whether a whole trade says anything else than an earlier one with its identity.
func (o *order) corrects(earlier *store.Entry) bool {
	in, err := instructionOf(earlier)
	if err != nil {
		return false
	}
	in.GetTrade().TradeId = o.GetTrade().TradeId // Either may have left it to its reference.
	return !proto.Equal(in.GetTrade(), o.GetTrade())
}

// turnedAway is the log's action for an instruction that is not recorded.
const turnedAway = "turned-away"

// letThrough moves on an entry that needs no approval, or has had it.
func letThrough(e *store.Entry) {
	if e.Hold && !e.Markable {
		setResult(e, result(store.Withheld, protocol.Held, "It will be sent when it is released."))
	} else {
		setResult(e, &gw.Result{Outcome: store.Unknown})
	}
}

var errReferenceReused = refuse(referenceReused, "The reference names another instruction, which stands.")

// repeat takes an instruction whose reference has an entry.
func (o *order) repeat(tx *store.Tx, old *store.Entry) {
	if !bytes.Equal(old.Body, o.entry.Body) {
		// Another release may encode the same instruction differently.
		if first, err := instructionOf(old); err != nil || !proto.Equal(first, o.Instruction) {
			o.turnAway(tx, errReferenceReused)
			return
		}
	}
	tx.Log(o.entry.Caller, "repeated", o.Reference, "")
	o.resume(tx, old)
}

// resume goes on with an entry, or gives the result that it has.
func (o *order) resume(tx *store.Tx, e *store.Entry) {
	switch {
	case e.Outcome != store.Unknown && e.Outcome != provisional:
		o.result = resultOf(e)
		o.repeated = true
	case o.fault != nil:
		// It was good once, and may have been sent, so this is no refusal.
		o.result = ofError(errors.New(o.fault.Error()))
	case e.Outcome == provisional && tx.LastChange(o.undoneBy) > e.Number:
		o.result = result(refused, overtaken, "A later instruction says the opposite, so this one is not sent.")
		setResult(e, o.result)
		tx.Save(e)
	case e.Outcome == provisional:
		setResult(e, &gw.Result{Outcome: store.Unknown})
		tx.Save(e)
	}
	o.entry = *e
}

// carryOut signs and sends the orders that have no result yet, and notes what the network says.
func (g *Gateway) carryOut(ctx context.Context, orders []*order) {
	orders = slices.DeleteFunc(slices.Clone(orders), func(o *order) bool { return o.result != nil })
	g.sendRows(ctx, slices.DeleteFunc(slices.Clone(orders), func(o *order) bool { return o.row == nil }))
	each(orders, func(o *order) bool { return o.row == nil }, func(o *order) { o.result = o.send(ctx, &o.entry) })

	var answered []*store.Entry
	// That a side or a trade is saved can be read from the network again, so its caller need not wait for a second sync.
	rereadable := true
	point := pointsOf(ctx).latest().String()
	for _, o := range orders {
		if o.result.Outcome != store.Unknown {
			setResult(&o.entry, o.result)
			o.entry.Point = point
			answered = append(answered, &o.entry)
			rereadable = rereadable && o.row != nil && o.result.Outcome == saved
		}
	}
	conclude := func(tx *store.Tx) bool {
		for _, e := range answered {
			tx.Conclude(e, provisional)
		}
		return true
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), g.timeout)
	defer cancel()
	if rereadable {
		g.store.Later(ctx, func(tx *store.Tx) { conclude(tx) })
	} else if _, err := store.Update(ctx, g.store, conclude); err != nil {
		g.log.Error("the network's answers could not be noted, so their instructions stay unknown", "error", err)
	}
}

// sendEntry sends an instruction that was taken earlier, if it is due to be sent, and returns its result.
func (g *Gateway) sendEntry(ctx context.Context, e *store.Entry) *gw.Result {
	if e.Outcome != store.Unknown && e.Outcome != provisional {
		pointsOf(ctx).recall(e)
		return resultOf(e)
	}
	in, err := instructionOf(e)
	o := &order{Instruction: in}
	if err == nil {
		g.planAll(ctx, []*order{o})
		_, err = store.Update(ctx, g.store, func(tx *store.Tx) bool {
			if now := tx.Entry(e.Reference); now != nil {
				o.resume(tx, now)
			}
			return true
		})
	}
	r := ofError(err)
	if err == nil {
		g.carryOut(ctx, []*order{o})
		pointsOf(ctx).recall(&o.entry)
		r = o.result
	}
	r.Reference = e.Reference
	return r
}
