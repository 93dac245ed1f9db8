package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

const byID = `{"tradeId": "T", ` + parties + `}`

// A notebook keeps notes and vetoes, unless it is full, and has the trade and the sides that it is given.
type notebook struct {
	forgetfulNetwork
	mu   sync.Mutex
	full bool
	// unreadable is the error of every read.
	unreadable error
	names      []string
}

func (f *fixture) withNotebook() *notebook {
	n := &notebook{forgetfulNetwork: forgetfulNetwork{emptyNetwork: emptyNetwork{f.firm, f.key}}}
	n.trade.State = client.Unknown
	f.network = n
	return n
}

func (n *notebook) setFull(full bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.full = full
}

func (n *notebook) saveWholeTrade() {
	n.trade = client.Trade{Status: client.Status{State: client.Pending, FirstCycle: 1}, Terms: oneForOne}
}

func (n *notebook) SideStatus(ctx context.Context, ids ...protocol.SideID) ([]client.SideStatus, error) {
	if n.sides == nil {
		return n.emptyNetwork.SideStatus(ctx, ids...)
	}
	all, err := n.forgetfulNetwork.SideStatus(ctx, ids...)
	for i := range all {
		if !n.trade.Matched {
			all[i].Match.Reference = ""
		}
	}
	return all, err
}

func (n *notebook) SendProvisos(_ context.Context, rows ...protocol.Obligation) ([]client.Answer, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	answer := client.Answer{Answered: true}
	for _, o := range rows {
		if n.full {
			answer.Reason = protocol.ModificationLimit
		} else {
			n.names = append(n.names, o.TradeID+" "+o.Side.Reference)
		}
	}
	return slices.Repeat([]client.Answer{answer}, len(rows)), nil
}

func (n *notebook) Vetoes(_ context.Context, rows ...protocol.Obligation) (all []client.VetoStatus, _ error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, o := range rows {
		used := slices.Contains(n.names, o.TradeID+" "+o.Side.Reference)
		all = append(all, client.VetoStatus{VetoStatus: protocol.VetoStatus{ReferenceUsed: used, ReferenceEverUsed: used}})
	}
	return all, n.unreadable
}

// owner returns the reference that a read gives the trade T.
func (f *fixture) owner() (string, error) {
	id := protocol.SideID{Identity: protocol.Identity{TradeDate: 20270104, Buyer: "Ada", Seller: "Bob", TradeID: "T"}, From: protocol.BuyerParty}
	found, _, err := f.find(f.withPoints(f.Context()), target{id: id})
	if err != nil || found.maker == nil {
		return "", err
	}
	return found.maker.entry.Reference, nil
}

func TestNothingIsSignedWhileOnlyTheFolderHasItsNote(t *testing.T) {
	for _, kind := range []string{"side", "trade"} {
		t.Run(kind, func(t *testing.T) {
			f := start(t)
			network := f.withNotebook()
			network.setFull(true)
			f.give("end", `"cancel": `+byID, "provisional")
			for range 2 {
				f.give("S", row(kind, "1.00"), `"unknown"`)
				f.signatures(0, 0)
			}
			network.setFull(false)
			f.give("S", row(kind, "1.00"), "jammed")
			f.signatures(1, 0)
		})
	}
}

func TestWhatIsApprovedLaterWaitsForItsNoteToo(t *testing.T) {
	f := start(t)
	network := f.withNotebook()
	network.setFull(true)
	f.give("end", `"cancel": `+byID, "provisional")
	f.give("S", row("side", "500.00"), "awaiting_approval")
	f.ask(Approve, "Approve", `{"reference": "S"}`, 200, `"unknown"`)
	f.signatures(0, 0)
	network.setFull(false)
	f.ask(Approve, "Approve", `{"reference": "S"}`, 200, "jammed")
}

func TestAHoldActsAtOnceAndIsAnsweredWithItsNote(t *testing.T) {
	f := start(t)
	network := f.withNotebook()
	f.give("S", row("side", "500.00", `"hold": true`), "awaiting_approval")
	f.give("go", `"release": {"reference": "S"}`, "noted")
	network.setFull(true)
	const hold = `"hold": {"reference": "S"}`
	f.giveAll("stop", hold, "stop again", hold)
	f.ask(Read, "ListOpen", `{"outcome": "awaiting_approval"}`, 200, "onHold")
	for _, reference := range []string{"stop", "stop again"} {
		f.recorded(reference, store.Unknown)
		f.give(reference, hold, `"unknown"`)
	}
	network.setFull(false)
	f.give("stop", hold, `"noted"`)
}

func TestNoReadNamesAnOwnerThatOnlyTheFolderKnowsOf(t *testing.T) {
	f := start(t)
	network := f.withNotebook()
	f.keep("OLD", "side")
	f.keep("NEW", "trade")
	network.saveWholeTrade()
	network.setFull(true)
	outcomes := []client.Outcome{{Identity: protocol.Identity{TradeDate: 20270104, Buyer: "Ada", Seller: "Bob", TradeID: "T"}, Terms: oneForOne}}
	if owner, err := f.owner(); err == nil || f.nameOutcomes(t.Context(), outcomes) == nil {
		t.Errorf("the trade is said to be that of %q, and listed as that of %q", owner, outcomes[0].BuyerReference)
	}
	network.setFull(false)
	if owner, err := f.owner(); owner != "NEW" {
		t.Errorf("the trade is that of %q: %v", owner, err)
	}
}

func TestNoHoldOrCancellationWaitsForTheNoteOfAnOwner(t *testing.T) {
	for _, kind := range []string{"hold", "cancel"} {
		t.Run(kind, func(t *testing.T) {
			f := start(t)
			network := f.withNotebook()
			f.keep("OLD", "side")
			f.keep("NEW", "trade")
			network.saveWholeTrade()
			network.setFull(true)
			f.give("stop", `"`+kind+`": {"reference": "NEW"}`, "jammed")
		})
	}
}

func TestASideThatWasSavedHidesNoNoteAndNoVeto(t *testing.T) {
	for name, mark := range map[string]func(*order) string{
		"note": func(o *order) string { return notePrefix + wasOutdone(o, o.row.TradeDate).Name + " note" },
		"veto": func(o *order) string { return "T " + pseudonym(o.entry.Reference) },
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			network := f.withNotebook()
			f.keep("OLD", "side")
			f.give("X", `"cancel": {"reference": "OLD"}`, "SIDE_WITHDRAWN")
			f.keep("SIGNED", "trade")
			e, err := f.entry(t.Context(), "SIGNED")
			f.must(err)
			network.names = append(network.names, mark(f.orderOf(e)))
			network.sides = map[string]client.State{"OLD": client.Withdrawn}
			network.saveWholeTrade()
			if owner, err := f.owner(); owner != "" || err != nil {
				t.Errorf("the trade is that of %q, and not of one that the folder has forgotten: %v", owner, err)
			}
		})
	}
}

func TestASideKeepsItsTradeFromOneThatWasOnlySigned(t *testing.T) {
	f := start(t)
	network := f.withNotebook()
	f.keep("SIGNED", "trade")
	f.keep("SIDE", "side")
	network.sides = map[string]client.State{"SIDE": client.Matched}
	network.saveWholeTrade()
	before, err := f.owner()
	f.must(err)
	signed, err := f.entry(t.Context(), "SIGNED")
	f.must(err)
	if note := notePrefix + wasOutdone(f.orderOf(signed), 20270104).Name + " note"; !slices.Contains(network.names, note) {
		t.Error("a restored folder could not tell whose the trade is")
	}

	f.recovered = func(protocol.Group) uint32 { return 1 }
	_, err = store.Update(t.Context(), f.store, func(tx *store.Tx) bool {
		f.names(tx).resume(f.orderOf(tx.Entry("SIDE")))
		return true
	})
	f.must(err)
	if after, err := f.owner(); before != "SIDE" || after != before {
		t.Errorf("the trade was that of %q, and in doubt is that of %q: %v", before, after, err)
	}
}

func TestAReplayedSideHidesNoNoteFromACancellation(t *testing.T) {
	knownbug.Expect(t, "replay-hides-own-note", `without "OVERTAKEN"`, func(t *testing.T) {
		f := start(t)
		network := f.withNotebook()
		f.give("end", `"cancel": `+byID, "provisional")
		end, err := f.entry(t.Context(), "end")
		f.must(err)
		// Since this copy was made, a side has outdone that, and a whole trade has ended the side.
		network.names = []string{notePrefix + wasFollowed(f.orderOf(end), 20270104).Name + " note"}
		network.saveWholeTrade()
		f.give("S", row("side", "1.00"))
		f.give("end", `"cancel": `+byID, "OVERTAKEN")
	})
}

func TestAHoldThatWasOverStaysSoWhileItsNoteCannotBeRead(t *testing.T) {
	knownbug.Expect(t, "replayed-stop-goes-ahead", `asked for \[1 0\] signatures`, func(t *testing.T) {
		f := start(t)
		network := f.withNotebook()
		f.keep("S", "side")
		hold := &gw.Instruction{Reference: "stop", Kind: &gw.Instruction_Hold{Hold: &gw.Target{Reference: "S"}}}
		network.names = []string{notePrefix + wasOutdone(&order{entry: store.Entry{Body: encode(hold)}}, 20270104).Name + " note"}
		network.sides = map[string]client.State{"S": client.Matched}
		network.saveWholeTrade()
		network.trade.Matched = true
		network.unreadable = context.DeadlineExceeded
		f.key.asked.Store(0)
		f.give("stop", `"hold": {"reference": "S"}`)
		f.signatures(0, 0)
	})
}
