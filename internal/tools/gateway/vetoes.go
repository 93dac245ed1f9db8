package gateway

import (
	"context"
	"errors"
	"slices"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A whole trade that is stopped gets a veto, since a signature may be about that the folder does not know of. A later instruction
// with the very same terms has the same signature, so it lets the trade in again, and owns it. Each veto is named
// after its instruction, so that it is sent only once. A veto that the folder does not know of is another desk's, and may be later than a
// new instruction. So it is lifted only by one that follows a refusal.

// vetoTrades gives stopped whole trades their results.
func (g *Gateway) vetoTrades(ctx context.Context, orders []*order) error {
	next := func(n *names, o *order, s client.VetoStatus) provisoStep {
		if s.ReferenceUsed || slices.ContainsFunc(n.twinsOf(o), func(m *order) bool { return underWay(&m.entry) }) {
			return provisoStep{result: barred(&o.entry)}
		}
		return provisoStep{send: true}
	}
	return g.setProvisos(ctx, orders, protocol.Veto, next, func(o *order, a client.Answer) *gw.Result {
		if a.Saved() || a.Reason == protocol.Conflict {
			return barred(&o.entry)
		}
		return ofError(errors.New("its veto was answered with " + string(a.Reason)))
	})
}

// liftsOf is the subject of the versions that an instruction has replaced to let its trade in. If the network is not past one, a recovery has lost it.
func liftsOf(o *order) string { return "lifts " + o.entry.Reference }

// heedVetoes comes before whole trades are signed. It lifts the firm's earlier vetoes, and ends the instructions that a later one has cancelled.
func (g *Gateway) heedVetoes(ctx context.Context, orders []*order) error {
	var overruled []*order
	lifts, why := map[string]uint64{}, map[uint64]protocol.Reason{}
	next := func(n *names, o *order, s client.VetoStatus) provisoStep {
		e := n.Numbered(o.entry.Number)
		if e != nil && !underWay(e) {
			return provisoStep{result: resultOf(e)}
		}
		// Such a twin's veto may still be on its way, so its version must be used up.
		tries := n.Tries(liftsOf(o))
		unlifted := tries == nil && !isSigned(o) || slices.ContainsFunc(tries, func(t store.Try) bool { return t.Version >= s.Version })
		follows := unlifted && slices.ContainsFunc(n.twinsOf(o), func(m *order) bool { return !underWay(&m.entry) && !m.entry.Unsent() })
		if s.ReferenceUsed || s.InForce && !follows {
			overruled = append(overruled, o)
			why[o.entry.Number] = yielding
			if s.ReferenceUsed || isSigned(o) {
				why[o.entry.Number] = recalling
			}
			return provisoStep{}
		}
		if follows {
			lifts[liftsOf(o)] = s.Version
		}
		return provisoStep{send: follows}
	}
	err := g.setProvisos(ctx, orders, protocol.LetIn, next, func(_ *order, a client.Answer) *gw.Result {
		if a.Reason.Lasting() {
			return nil // The trade's own answer says the rest.
		}
		return ofError(errors.New("an earlier veto could not be lifted: " + string(a.Reason)))
	})
	if err == nil && len(lifts) > 0 {
		_, err = commit(ctx, g, func(tx *store.Tx) bool {
			for subject, version := range lifts {
				tx.AddTry(subject, store.Try{Version: version})
			}
			return true
		})
	}
	g.overrule(ctx, overruled, func(o *order) protocol.Reason { return why[o.entry.Number] })
	return err
}

// overrule stops and finishes rows that were about to be signed.
func (g *Gateway) overrule(ctx context.Context, overruled []*order, why func(*order) protocol.Reason) {
	if overruled == nil {
		return
	}
	fail(overruled, g.update(ctx, overruled, func(n *names, orders []*order) {
		for _, o := range orders {
			if e := n.reload(o); underWay(e) && e.Outcome != saved {
				stop(e, why(o))
				n.Save(e)
				n.Log(unasked.Name, "corrected", e.Reference, cancelled)
			} else {
				o.result = resultOf(e)
			}
		}
	}))
	g.finish(ctx, unanswered(overruled))
}

// glanceAtVetoes is heedVetoes for trades that are only signed, which the outage of a shard must not keep back. It returns what their results must say.
func (g *Gateway) glanceAtVetoes(ctx context.Context, orders []*order) (advice string) {
	ctx, cancel := context.WithTimeout(ctx, g.timeout/4)
	defer cancel()
	if g.heedVetoes(ctx, orders) != nil {
		return "The network could not be asked whether the firm has vetoed this trade. Send the same again to be sure."
	}
	return ""
}

// showsVeto returns the result of a whole trade that is not saved, if another desk has cancelled it, or this one before an unlock.
func (g *Gateway) showsVeto(ctx context.Context, o *order) (*gw.Result, error) {
	statuses, err := g.network.Vetoes(ctx, g.provisos([]*order{o}, protocol.Veto)...)
	if err != nil || !statuses[0].ReferenceUsed {
		return nil, err
	}
	return barred(&o.entry), nil
}

// everVetoed reports, by number, which of some instructions' whole trades have had a veto in their names.
func (g *Gateway) everVetoed(ctx context.Context, orders []*order) (map[uint64]bool, error) {
	orders = those(orders, func(o *order) bool { return !o.row.IsSide() })
	if orders == nil {
		return nil, nil
	}
	statuses, err := g.network.Vetoes(ctx, g.provisos(orders, protocol.Veto)...)
	vetoed := map[uint64]bool{}
	for i, s := range statuses {
		vetoed[orders[i].entry.Number] = s.ReferenceUsed
	}
	return vetoed, err
}

// twinsOf returns the other instructions that have the very same whole trade.
func (n *names) twinsOf(o *order) []*order {
	return those(n.makersOf(o.row.Identity), func(m *order) bool {
		return !m.is(o) && !m.row.IsSide() && !o.row.IsSide() && m.row.Terms == o.row.Terms
	})
}

// underWay reports whether an instruction has been let through, and has not been stopped or refused.
func underWay(e *store.Entry) bool {
	return stopReason(e) == protocol.OK && (e.Outcome == store.Unknown || e.Outcome == provisional || e.Outcome == signed || e.Outcome == saved)
}

func (g *Gateway) provisos(orders []*order, p protocol.Proviso) []protocol.Obligation {
	rows := make([]protocol.Obligation, len(orders))
	for i, o := range orders {
		rows[i] = o.row.WithProviso(p, o.row.SignerOf(g.firm.Name()), pseudonym(o.entry.Reference), 0)
	}
	return rows
}

// A provisoStep says whether an order needs a proviso, or has a result without.
type provisoStep struct {
	send   bool
	result *gw.Result
}

// setProvisos reads the versions, and then asks the folder what each order needs. An opposite word is in the folder before
// it is sent, so whichever took a version is seen before the next is tried, and the later word ends up last.
func (g *Gateway) setProvisos(ctx context.Context, orders []*order, p protocol.Proviso,
	next func(*names, *order, client.VetoStatus) provisoStep, resultOf func(*order, client.Answer) *gw.Result) error {
	for orders != nil {
		rows := g.provisos(orders, p)
		statuses, err := g.network.Vetoes(ctx, rows...)
		if err != nil {
			return err
		}
		steps, err := viewLatest(ctx, g, func(tx *store.Tx) (steps []provisoStep) {
			n := g.names(tx)
			for i, o := range orders {
				steps = append(steps, next(n, o, statuses[i]))
			}
			return steps
		})
		if err != nil {
			return err
		}
		var sent []*order
		var provisos []protocol.Obligation
		for i, o := range orders {
			o.result = steps[i].result
			if steps[i].send {
				rows[i].Side.Replaces = statuses[i].Version
				sent = append(sent, o)
				provisos = append(provisos, rows[i])
			}
		}
		answers, err := signAndSend(ctx, g, provisos, g.network.SendProvisos)
		if err != nil {
			fail(sent, err)
			return err
		}
		orders = nil
		for i, o := range sent {
			if answers[i].Reason == protocol.StaleVersion {
				orders = append(orders, o)
			} else {
				o.result = resultOf(o, answers[i])
			}
		}
	}
	return nil
}
