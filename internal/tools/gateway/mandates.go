package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// The network takes a member's mandates for a venue by number, and shows only the last. The firm's order is that of the
// instructions, and each takes the next number when it is sent. Its tries tell the folder's own numbers from another desk's.

func (g *Gateway) planMandate(f *form, given *gw.Mandate) plan {
	m := protocol.Mandate{Member: g.firm.Name(), Venue: given.Venue, Number: 1, Allowance: protocol.MaxAllowance}
	m.Limits = protocol.Limits{Cash: f.limit("cash", given.Cash), Face: f.limit("face", given.Face)}
	f.check(f.CheckMandateTerms(&protocol.Mandate{Member: m.Member, Venue: m.Venue, Number: 1, Limits: m.Limits})) // The client may not yet know of version 4.
	if given.Allowance != nil {
		m.Allowance = *given.Allowance
	}
	f.require(m.Allowance <= protocol.MaxAllowance, "allowance", fmt.Sprint("must be at most ", protocol.MaxAllowance))
	return plan{approval: true, mandate: &m, send: g.giveMandate(m, false), read: g.readMandate(m, false), bar: g.readMandate(m, true)}
}

// planRevocation needs no approval, since it is the member's stop button.
func (g *Gateway) planRevocation(f *form, venue string) plan {
	m := protocol.Mandate{Member: g.firm.Name(), Venue: venue, Number: 1, Revoke: true}
	f.check(f.CheckMandateTerms(&m))
	return plan{mandate: &m, send: g.giveMandate(m, false), resend: g.repeatRevocation(m)}
}

// repeatRevocation first places one that was taken in an outage, and so has no number, before or after the last mandate.
func (g *Gateway) repeatRevocation(m protocol.Mandate) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		var lastIsLater bool
		var err error
		if e.Basis == store.NoBasis {
			lastIsLater, err = g.firm.MandateCameAfter(ctx, m.Venue, e.At.Add(time.Millisecond)) // The folder rounds times down.
		}
		if err != nil {
			return ofError(err)
		}
		return g.giveMandate(m, lastIsLater)(ctx, e)
	}
}

func awaitsNumber(o *order) bool {
	return o.approval && o.mandate != nil && o.fresh && o.entry.Unsent()
}

// numberMandates notes where the network stands when mandates are instructed, so that a late approval undoes nothing that
// another desk has done since. One for which that fails yields to whatever another desk has done at any time.
func (g *Gateway) numberMandates(ctx context.Context, orders []*order) {
	ctx, cancel := context.WithTimeout(ctx, g.timeout/2)
	defer cancel()
	all, err := g.firm.MandateTerms(ctx, "")
	if err != nil {
		return
	}
	last := map[string]uint64{}
	for _, m := range all {
		last[m.Venue] = m.Number
	}
	bases := map[uint64]uint64{}
	for _, o := range orders {
		bases[o.entry.Number] = last[o.mandate.Venue] + 1
	}
	_, _ = store.Update(ctx, g.store, func(tx *store.Tx) bool {
		for number, basis := range bases {
			tx.RaiseBasis(&store.Entry{Number: number}, basis)
		}
		return true
	})
}

func (g *Gateway) lastMandate(ctx context.Context, venue string) (client.MandateStatus, error) {
	all, err := g.firm.MandateTerms(ctx, venue)
	if len(all) == 0 {
		return client.MandateStatus{}, err
	}
	return all[0], err
}

// A standing is how one instruction stands to the folder's others for its venue, and to the network's last mandate.
type standing struct {
	// author is the latest instruction that can have made the last mandate, or nil if another desk did.
	author *order
	// foreign says that another desk has given a mandate or a revocation since the instruction, or may have.
	foreign bool
	// pending says that a try of its own can still arrive, and earlierPending that one of an earlier instruction can.
	pending, earlierPending bool
	// successor is the last of the later instructions that have been let through, or nil.
	successor *order
}

func (g *Gateway) triesFor(venue string) string { return g.scoped("mandates " + venue) }

// termsOf returns an entry's mandate. One that an earlier release has taken has no allowance, since nobody has agreed to any.
func (g *Gateway) termsOf(e *store.Entry, m protocol.Mandate) *protocol.Mandate {
	if e.Number <= g.inherited {
		m.Allowance = 0
	}
	return &m
}

// signMandate gives a mandate or a revocation under a number. It says when the firm instructed it, so that another desk's earlier word yields to it.
func (g *Gateway) signMandate(ctx context.Context, e *store.Entry, terms protocol.Mandate, number uint64) error {
	m := g.termsOf(e, terms)
	m.Number = number
	next, err := g.firm.NextMandate(ctx, m.Venue, m.Limits)
	if err != nil {
		return err
	}
	m.DecidedAtMS = min(uint64(e.At.UnixMilli()), next.DecidedAtMS)
	return g.firm.GiveMandate(ctx, m)
}

func (n *names) standing(e *store.Entry, venue string, last client.MandateStatus) (s standing) {
	numbers, tried := map[uint64][]uint64{}, map[uint64]bool{}
	given := last.Number - last.Skipped
	for _, t := range slices.Backward(n.Tries(n.g.triesFor(venue))) {
		numbers[t.Entry] = append(numbers[t.Entry], t.Version)
		tried[t.Version] = true
		if last.Revoke && t.Entry == 0 && t.Version == given && bytes.Equal(t.Row, wire.AppendBool(nil, true)) {
			given-- // That revocation only used up a number.
		}
	}
	for _, other := range n.About(store.MandatesFor(venue), 0) {
		o := n.order(other)
		sent := other.Outcome == store.Unknown || other.Outcome == provisional || other.Outcome == saved
		if other.Number > e.Number && (sent || o.GetRevokeMandate() != "") {
			s.successor = o
		}
		if sent && numbers[other.Number] == nil && other.Basis != store.NoBasis {
			numbers[other.Number] = []uint64{other.Basis} // An earlier release noted no tries.
		}
		for _, number := range numbers[other.Number] {
			tried[number] = true
			s.pending = s.pending || number > last.Number && other.Number == e.Number
			s.earlierPending = s.earlierPending || number == last.Number+1 && other.Number < e.Number
			if given <= number && number <= last.Number-last.Skipped && o.mandate != nil && last.SameTerms(n.g.termsOf(other, *o.mandate)) {
				s.author = o
			}
		}
	}
	s.foreign = s.author == nil && given > 0 && (e.Basis == store.NoBasis || e.Basis <= given)
	for number := e.Basis; number < given && !s.foreign; number++ {
		s.foreign = !tried[number]
	}
	return s
}

// giveMandate sends a mandate or a revocation under the next number, until it is in force or something later is.
func (g *Gateway) giveMandate(terms protocol.Mandate, lastIsLater bool) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		// A revocation that has never been tried ends whatever it meets, unless that is known to be later.
		firstTry := e.Basis == store.NoBasis && !lastIsLater
		for {
			last, err := g.lastMandate(ctx, terms.Venue)
			if err != nil {
				return ofError(err)
			}
			next, err := commit(ctx, g, func(tx *store.Tx) mandateStep {
				return g.names(tx).nextStep(e.Number, terms, last, firstTry)
			})
			switch {
			case err != nil:
				return ofError(err)
			case next.result != nil:
				return next.result
			case next.successor != nil:
				g.sendEarlier(ctx, []*order{next.successor})
				if r := next.successor.result; r.Outcome == store.Unknown || r.Outcome == provisional {
					return copyOf(r)
				}
			default:
				if err := g.signMandate(ctx, e, terms, next.number); !errors.Is(err, client.ErrOvertaken) {
					return ofMandate(err)
				}
			}
		}
	}
}

// A mandateStep is a result, or a later instruction that must go first, or else the number under which to send.
type mandateStep struct {
	result    *gw.Result
	successor *order
	number    uint64
}

func (n *names) nextStep(entry uint64, m protocol.Mandate, last client.MandateStatus, firstTry bool) mandateStep {
	e := n.Numbered(entry)
	if e == nil {
		return mandateStep{} // The transaction has failed.
	}
	if e.Outcome != store.Unknown && e.Outcome != provisional {
		return mandateStep{result: resultOf(e)}
	}
	s := n.standing(e, m.Venue, last)
	own, later := s.author != nil && s.author.entry.Number == entry, s.author != nil && s.author.entry.Number > entry
	inForce := last.Number > 0 && last.SameTerms(n.g.termsOf(e, m)) && (last.Live || last.Revoke)
	yields := s.successor != nil || s.foreign
	if m.Revoke {
		yields = last.Live && (later || s.author == nil && s.foreign && !firstTry)
	}
	switch {
	case inForce && !s.earlierPending && !s.pending && (own || later || s.foreign && !(m.Revoke && firstTry)):
		return mandateStep{result: ofMandate(nil)}
	case yields && s.pending && s.successor != nil && (s.successor.entry.Outcome == store.Unknown || s.successor.entry.Outcome == provisional):
		return mandateStep{successor: s.successor} // Only that can use up the number of its try.
	case yields, own && !inForce: // The second has ended with the key that signed it.
		setResult(e, ofMandate(client.ErrOvertaken))
		n.Save(e)
		return mandateStep{result: resultOf(e)}
	}
	n.RaiseBasis(e, last.Number+1)
	n.AddTry(n.g.triesFor(m.Venue), store.Try{Entry: entry, Version: last.Number + 1})
	return mandateStep{number: last.Number + 1}
}

// readMandate is for a mandate that the folder takes for unsent. If that is stopped, it also bars it.
func (g *Gateway) readMandate(m protocol.Mandate, stopped bool) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		if !stopped && !e.Unsent() {
			return nil
		}
		last, err := g.lastMandate(ctx, m.Venue)
		if err != nil {
			return ofError(err)
		}
		s, err := viewLatest(ctx, g, func(tx *store.Tx) standing { return g.names(tx).standing(e, m.Venue, last) })
		switch {
		case err != nil:
			return ofError(err)
		case s.foreign && s.author == nil && last.Live && last.SameTerms(g.termsOf(e, m)):
			return ofMandate(nil)
		case !stopped:
			return nil
		}
		err = g.skipNumber(ctx, m.Venue, last)
		if errors.Is(err, client.ErrOvertaken) {
			return g.readMandate(m, stopped)(ctx, e)
		} else if err != nil {
			return ofError(err)
		}
		if s.foreign && e.Basis != store.NoBasis {
			return ofMandate(client.ErrOvertaken)
		}
		r := barred(e)
		if last.Live {
			r.Advice = strings.TrimSpace(r.Advice + " The venue has a mandate all the same, which only a revocation ends.")
		}
		return r
	}
}

// skipNumber uses up the next number, which a mandate that is on its way must have, and leaves the venue's authority as it is.
func (g *Gateway) skipNumber(ctx context.Context, venue string, last client.MandateStatus) error {
	void := protocol.Mandate{Member: g.firm.Name(), Venue: venue, Number: last.Number + 1, Skip: last.Live, Revoke: !last.Live}
	_, err := commit(ctx, g, func(tx *store.Tx) bool {
		tx.AddTry(g.triesFor(venue), store.Try{Version: void.Number, Row: wire.AppendBool(nil, void.Revoke)})
		return true
	})
	if err != nil {
		return err
	}
	return g.firm.GiveMandate(ctx, &void)
}

func ofMandate(err error) *gw.Result {
	if errors.Is(err, client.ErrOvertaken) {
		return result(refused, overtaken, "Another mandate or a revocation has taken its place. It is not in force, though it may have been.")
	}
	var reason protocol.Reason
	if r, ok := errors.AsType[*client.RefusedError](err); ok {
		reason = r.Reason
	}
	return ofFate(client.FateOf(err), reason, err)
}

// ListMandates implements the API.
func (g *Gateway) ListMandates(ctx context.Context, _ *gw.ListMandatesRequest) (*gw.ListMandatesResponse, error) {
	all, err := g.firm.Mandates(ctx, "")
	response, net := new(gw.ListMandatesResponse), g.client.Network()
	for _, m := range all {
		response.Mandates = append(response.Mandates, &gw.MandateStatus{
			Member: m.Member, Mandate: &gw.Mandate{Venue: m.Venue, Cash: Money(net, m.Cash), Face: Money(net, m.Face), Allowance: &m.Allowance},
			Live: m.Live, CashLeft: Money(net, m.Left().Cash), FaceLeft: Money(net, m.Left().Face), Incomplete: m.Incomplete, Approximate: m.Approximate,
		})
	}
	return response, err
}
