package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

var errNoSuchReference = refuse(unknownReference, "No instruction has that reference.")

// A finding is what the gateway and the network know of a target. Each part is zero unless it applies.
type finding struct {
	// The question is a target, and the number of the instruction that has it.
	target target
	number uint64
	// listedAs is the firm's reference, if a list has told it.
	listedAs string

	// meant has the instructions that it means, and maker is the one of them that counts now.
	meant []*order
	maker *order
	// name is what the network calls it.
	name  protocol.SideID
	side  client.SideStatus
	id    protocol.Identity
	trade client.Trade
	// taken is the refusal of an instruction under whose name the network has something else.
	taken error
	// vetoed says that this is because the instruction was cancelled, and another has let its trade in again.
	vetoed bool
	// duplicate is the refusal of one whose very trade is saved or signed under another reference.
	duplicate error
	// namesake has the target's reference and a trade id, while the network has a side with that reference and none.
	namesake *order
	// signedAway says that another instruction has signed a trade that the target means, which the gateway cannot then keep back.
	signedAway bool
}

func (f *finding) forgotten() bool {
	return f.trade.State == client.Forgotten || f.side.State == client.Forgotten
}

func (f *finding) saved() bool { return f.trade.FirstCycle != 0 }

// arrived reports whether the network has had the side itself, and not just its withdrawal.
func (f *finding) arrived() bool { return f.side.Terms != protocol.Terms{} }

// whyNoTrade is for a finding that has no saved trade.
func (f *finding) whyNoTrade() error {
	m := f.maker
	switch {
	case f.forgotten():
		return check(protocol.Forgotten)
	case m == nil && f.target.own != "":
		return errNoSuchReference
	case f.taken != nil:
		return refuse(noTrade, "That instruction has made no side and no trade. %v", f.taken)
	case m != nil && f.target.reference() != "" && (m.row == nil || ended(&m.entry) || m.entry.Outcome == refused):
		return refuse(noTrade, "That instruction has made no side and no trade. Its outcome is %s.", clauses(resultOf(&m.entry).Outcome, strings.TrimSuffix(resultOf(&m.entry).Advice, ".")))
	case f.side.State == client.Unmatched:
		return refuse(protocol.NotSaved, "The side had not matched when this was sent, so nothing was done. Send this again after the match, or cancel the side and send another.")
	case m == nil && f.name.Reference != "" && !f.arrived():
		return refuse(protocol.NotSaved, "That named no side when it was sent, so nothing was done. If the side came another way and has a trade id, give that too.")
	}
	return refuse(protocol.NotSaved, "That named no saved trade when it was sent, so nothing was done.")
}

// shows returns the result that the network shows for a side or a trade which was named by its reference, or nil if it has not had it.
func (f *finding) shows() *gw.Result {
	switch {
	case f.vetoed:
		return barred(&f.maker.entry)
	case f.taken != nil:
		return ofError(f.taken)
	case f.forgotten():
		return result(forgotten, protocol.Forgotten, "")
	case f.saved() && cmp.Or(f.side.Terms, f.trade.Terms) == protocol.Terms{}:
		return ofError(errors.New("a trade is saved under that id, but the authorities' release does not tell its terms"))
	case f.saved():
		return &gw.Result{Outcome: saved, Cycle: f.trade.FirstCycle, TradeId: f.id.TradeID}
	case !f.arrived():
		return nil
	case f.side.State == client.Unmatched:
		return ofAnswer(client.Answer{Answered: true, Answer: protocol.Answer{Reason: protocol.Unmatched, Differs: f.side.Differs}}, nil)
	}
	why := map[client.State]protocol.Reason{client.Withdrawn: protocol.SideWithdrawn, client.Expired: protocol.SideExpired, client.Conflict: protocol.Conflict}
	return result(saved, why[f.side.State], "The network has had the side, but it can no longer match.")
}

// resolve fills in what the folder knows.
func (n *names) resolve(f *finding) {
	f.meant = n.meant(f.target, f.number)
	f.name = f.target.id
	if f.meant == nil {
		return
	}
	f.maker = f.meant[len(f.meant)-1]
	if m := f.maker; f.target.reference() != "" && m.row != nil && m.entry.Outcome != refused {
		f.name = m.row.SideID()
	}
}

// look answers any number of questions with two reads of the network. Every answer about a side or a trade comes from here.
func (g *Gateway) look(ctx context.Context, findings []*finding) error {
	claimants, err := store.View(ctx, g.store, func(tx *store.Tx) map[protocol.Identity][]*order {
		n, claimants := g.names(tx), map[protocol.Identity][]*order{}
		for _, f := range findings {
			n.resolve(f)
			if claimants[f.name.Identity] == nil {
				claimants[f.name.Identity] = n.claimants(f.name.Identity)
			}
		}
		return claimants
	})
	if err != nil {
		return err
	}
	sides := sidesAmong(claimants)
	for _, f := range findings {
		if f.name.Reference != "" {
			sides[f.name] = client.SideStatus{}
		}
		if f.target.id.Reference != "" {
			sides[f.target.id] = client.SideStatus{}
		}
	}
	if err := fill(ctx, sides, g.network.SideStatus); err != nil {
		return err
	}
	trades := map[protocol.Identity]client.Trade{}
	for _, f := range findings {
		if exact := f.target.id; exact != f.name && sides[exact].Terms != (protocol.Terms{}) {
			*f = finding{target: f.target, number: f.number, listedAs: f.listedAs, name: exact, namesake: f.maker}
		}
		f.side = sides[f.name]
		f.id = cmp.Or(f.side.Trade, f.name.Identity)
		if f.namesTrade() {
			trades[f.id] = client.Trade{}
		}
	}
	if err := fill(ctx, trades, g.network.Trades); err != nil {
		return err
	}
	var wholes []protocol.Identity
	for id, trade := range trades {
		if trade.FirstCycle != 0 && !trade.Matched {
			wholes = append(wholes, id)
		}
	}
	vetoed, err := g.dropDisowned(ctx, claimants, wholes)
	if err != nil {
		return err
	}
	for _, f := range findings {
		if f.namesTrade() {
			f.trade = trades[f.id]
		}
		if f.side.State == client.Matched && !f.saved() && !f.forgotten() {
			return errors.New("the authorities do not yet show the trade of a side that has matched")
		}
		f.vetoed = f.target.reference() != "" && f.maker != nil && vetoed[f.maker.entry.Number]
		f.attribute(claimants[f.name.Identity], sides)
	}
	return nil
}

func (f *finding) namesTrade() bool {
	return f.side.State == client.Matched || f.name.Reference == "" && f.name.TradeID != ""
}

func sidesAmong[K comparable](claimants map[K][]*order) map[protocol.SideID]client.SideStatus {
	sides := map[protocol.SideID]client.SideStatus{}
	for _, makers := range claimants {
		for _, m := range makers {
			if m.row.IsSide() {
				sides[m.row.SideID()] = client.SideStatus{}
			}
		}
	}
	return sides
}

// fill asks the network for the value of each of a map's keys.
func fill[K comparable, V any](ctx context.Context, values map[K]V, ask func(context.Context, ...K) ([]V, error)) error {
	if len(values) == 0 {
		return nil
	}
	keys := slices.Collect(maps.Keys(values))
	answers, err := ask(ctx, keys...)
	if err != nil {
		return err
	}
	for i, key := range keys {
		values[key] = answers[i]
	}
	return nil
}

// attribute settles whose side and trade it is that the network has under the name.
func (f *finding) attribute(claimants []*order, sides map[protocol.SideID]client.SideStatus) {
	var owner *order
	if f.saved() {
		owner = ownerOf(f.trade, claimants, sides)
	}
	if f.target.reference() == "" {
		f.signedAway = slices.ContainsFunc(claimants, mayBeAbout)
		for _, m := range f.meant {
			if sides[m.row.SideID()].State == client.Unmatched {
				f.maker = m
			}
		}
		if f.saved() {
			f.maker = owner
		}
		if f.maker != nil {
			f.side = sides[f.maker.row.SideID()]
		}
		return
	}
	switch m := f.maker; {
	case m == nil || m.row == nil:
	case m.row.IsSide() && differs(m.row, f.side.Terms, f.side.Tolerance):
		f.taken = check(protocol.SideChanged)
	case !m.row.IsSide() && differs(m.row, f.trade.Terms, 0):
		f.taken = check(protocol.Conflict)
	case f.saved() && f.side.Match.Reference == "" && !m.is(owner):
		f.taken = repeats(owner)
		f.duplicate = f.taken
	case !m.row.IsSide():
		f.duplicate = signedAway(m, those(claimants, isSigned))
		f.signedAway = signedAway(m, those(claimants, mayBeAbout)) != nil
	}
	if f.taken != nil {
		f.side = client.SideStatus{}
		f.trade = client.Trade{}
	}
}

// findEach looks for one target of each order.
func (g *Gateway) findEach(ctx context.Context, orders []*order, targetOf func(*order) target) ([]*finding, error) {
	if len(orders) == 0 {
		return nil, nil
	}
	findings := make([]*finding, len(orders))
	for i, o := range orders {
		findings[i] = &finding{target: targetOf(o), number: o.entry.Number}
	}
	return findings, g.look(ctx, findings)
}

func itself(o *order) target    { return target{own: o.entry.Reference} }
func itsTarget(o *order) target { return *o.target }

// find looks for a target on behalf of a reader. It also returns the record of the instruction, if there is one, with the result that holds now.
func (g *Gateway) find(ctx context.Context, t target) (*finding, *gw.Record, error) {
	f := &finding{target: t, number: math.MaxUint64}
	g.learnOfRecoveries(ctx)
	stale := g.catchUp(ctx)
	doubted, err := store.View(ctx, g.store, func(tx *store.Tx) bool {
		n := g.names(tx)
		n.resolve(f)
		return f.maker != nil && n.mayBeLost(f.maker)
	})
	if err != nil {
		return nil, nil, err
	}
	var shown *gw.Result
	switch m := f.maker; {
	case m == nil && t.own != "":
		return nil, nil, cmp.Or(stale, g.whyNoEntry(ctx))
	case m == nil || t.reference() == "":
		return f, nil, g.look(ctx, []*finding{f})
	case m.row != nil && !m.entry.Unsent() && !ended(&m.entry):
		if err := g.look(ctx, []*finding{f}); err != nil {
			return nil, nil, err
		}
		shown = f.shows()
		if shown == nil && mayBeAbout(m) && stopReason(&m.entry) == protocol.OK {
			shown, err = g.showsVeto(ctx, m)
		}
		if err != nil {
			return nil, nil, err
		}
	case !g.silent.Load():
		// The folder's word will do for these if the network is away, and otherwise the network has the last.
		ctx, cancel := context.WithTimeout(ctx, g.timeout/4)
		defer cancel()
		if m.row != nil && g.look(ctx, []*finding{f}) == nil {
			shown = f.shows()
		} else if m.read != nil && (doubted || waitsForOther(&m.entry) || m.entry.Outcome != saved && m.entry.Outcome != refused) {
			shown = m.read(ctx, &m.entry)
		}
		if shown.GetOutcome() != saved {
			f = &finding{target: t, maker: m}
		}
	}
	record, err := recordOf(&f.maker.entry)
	record.Result = g.reconsider(ctx, f.maker, shown, doubted)
	if record.Result.Outcome != saved {
		record.Result = doubt(record.Result, g.vouch(ctx))
	}
	return f, record, err
}

// whyNoEntry is for a read of a reference that the folder lacks.
func (g *Gateway) whyNoEntry(ctx context.Context) error {
	unlocked, err := store.View(ctx, g.store, (*store.Tx).WasUnlocked)
	if err := cmp.Or(err, g.vouch(ctx)); err != nil {
		return err
	}
	if unlocked {
		return refuse(unknownReference, "No instruction has that reference, unless the folder forgot it when it was restored. Name such a trade by its date and parties.")
	}
	return errNoSuchReference
}

// reconsider returns the result that holds for an instruction, given what the network shows of it. It notes a new one that will last.
func (g *Gateway) reconsider(ctx context.Context, m *order, shown *gw.Result, doubted bool) *gw.Result {
	e, outcome := &m.entry, shown.GetOutcome()
	sent := e.Outcome == store.Unknown || e.Outcome == provisional || e.Outcome == saved || e.Outcome == store.Closed
	waitIsOver := m.row != nil && waitsForOther(e) && !protocol.Reason(shown.GetReason()).Kept()
	switch {
	case ended(e) && shown.GetReason() == string(protocol.SideWithdrawn): // It arrived just before its withdrawal.
		return resultOf(e)
	case outcome == saved && e.Outcome != signed && (e.Outcome != saved || doubted || waitIsOver), outcome == refused && sent, outcome == cancelled, outcome == forgotten && e.Outcome == store.Unknown:
		corrected := &order{Instruction: m.Instruction, plan: m.plan, entry: *e, result: shown}
		note := g.correction(ctx, corrected)
		g.store.Later(ctx, func(tx *store.Tx) { note(g.names(tx)) })
	case outcome == refused && e.Outcome == signed, waitsForOther(e) && (outcome == saved || outcome == store.Unknown || outcome == forgotten):
	case doubted:
		shown = mayBeLost()
	default:
		return resultOf(e)
	}
	return resultOf(&store.Entry{Reference: e.Reference, Result: encode(shown)})
}

// Find implements the API.
func (g *Gateway) Find(ctx context.Context, request *gw.FindRequest) (*gw.FindResponse, error) {
	f := g.form()
	t := g.target(f, request.Target)
	if f.err != nil {
		return nil, f.err
	}
	found, record, err := g.find(ctx, t)
	if err != nil {
		return nil, err
	}
	if record != nil && !slices.Contains(callerOf(ctx).Rights, Instruct) {
		record.Result.Signature = nil // Whoever passes it on commits the firm.
	}
	return &gw.FindResponse{Record: record, Status: g.ofFinding(ctx, found)}, nil
}

// ofFinding returns nil if the network was not asked, or has something else under the name.
func (g *Gateway) ofFinding(ctx context.Context, f *finding) (s *gw.Status) {
	switch {
	case f.trade.State != "":
		s = g.ofTrade(f.id, f.trade.Terms, f.trade.Status)
		s.Why = clauses(s.Why, g.limitsOfHold(f.trade.Terms, f.trade.Status, pointsOf(ctx).committed()))
		s.Reference = cmp.Or(f.listedAs, f.target.reference())
		if f.saved() && f.maker != nil {
			s.Reference = f.maker.entry.Reference
		}
		s.CounterpartyReference = f.side.Match.Reference
	case f.side.State != "":
		s = g.ofSide(f.side)
		s.OnHoldBy = f.standing().OnHoldBy.String()
	}
	return s
}
