package governance_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var second = protocol.SetVersion{Version: 2}

func atFirstVersion(g *protocol.Genesis) { g.Version = protocol.FirstVersion }

func TestASwitchWaitsForTheCutAndReachesEveryStateMachine(t *testing.T) {
	w := story.New(t, atFirstVersion)
	m := w.Motion(w.Net.SwitchTo(2, 5, 6, protocol.TitleNet.Node(0), protocol.ReserveLedger.Node(3)))
	w.Block(protocol.Council, w.SwitchEntry(m))
	story.Want(t, "the motion", state(w, m), "open 5")
	story.Want(t, "the version before the cut", w.Council.Network().ProtocolVersion(), 1)
	w.Settle()
	for _, net := range []*protocol.Network{w.Council.Network(), w.Shards[0].Network(), w.Ledgers[protocol.TitleNet].Network(), w.Ledgers[protocol.ReserveLedger].Network()} {
		story.Want(t, "the version", net.ProtocolVersion(), 2)
		story.Want(t, "the version of the cycle that was cut", net.ForCycle(1, nil).ProtocolVersion(), 1)
		story.Want(t, "the ID", net.ID, w.Net.ID)
		story.Want(t, "who is left behind", fmt.Sprint(net.LeftBehind(4), net.LeftBehind(5)), "false true")
	}
	w.Block(protocol.Council, w.SwitchEntry(m))
	w.Settle()
	story.Want(t, "the amendments after a replay", w.Council.Network().ConfigVersion, 1)

	if err := w.Net.Learn(w.Succeed(5)); err != nil {
		t.Fatal(err)
	}
	story.Want(t, "the seat's next holder is left behind", w.Council.Network().LeftBehind(5), false)
}

// A node that is cut off can sign no readiness, so a switch that did not name it again would wait for ever.
func TestASecondSwitchLeavesBehindWhoeverTheFirstDid(t *testing.T) {
	w := story.New(t, atFirstVersion)
	w.Enact(w.Net.SwitchTo(2, 5))
	w.Enact(w.Council.Network().SwitchTo(3, 6))
	net := w.Council.Network()
	story.Want(t, "the version", net.ProtocolVersion(), 3)
	story.Want(t, "who is left behind", fmt.Sprint(net.LeftBehind(4), net.LeftBehind(5), net.LeftBehind(6)), "false true true")
}

// The first release cannot read any of these, so it ends the block's ballots at each, and takes the block's mandates all the same.
func TestAnythingShortOfASwitchIsAForgery(t *testing.T) {
	w := story.New(t, atFirstVersion)
	m, lapsed := w.Motion(second), w.Motion(second)
	lapsed.Lapses = 1
	changed := func(change func(*protocol.Switch)) []byte {
		s := w.Switch(m)
		change(&s)
		return machine.SwitchEntry(s).Encode()
	}
	entries := map[string][]byte{
		"a lone approval":       w.Ballots(m, 0)[0],
		"an unknown change":     w.Ballots(w.Motion(protocol.UnknownChange{Tag: 99, Body: "new"}), 0)[0],
		"a weight":              w.Ballots(w.Motion(protocol.SetWeight{Member: "ada", Weight: 2}), 0)[0],
		"the book's total":      w.Ballots(w.Motion(protocol.SetTotal{Total: protocol.BookTotal, Count: 2}), 0)[0],
		"four approvals":        changed(func(s *protocol.Switch) { s.Approvals = s.Approvals[:4] }),
		"a forged approval":     changed(func(s *protocol.Switch) { s.Approvals[4].Signature[0]++ }),
		"an approval twice":     changed(func(s *protocol.Switch) { s.Approvals[4] = s.Approvals[3] }),
		"forged readiness":      changed(func(s *protocol.Switch) { s.Readiness[14].Signature[0]++ }),
		"readiness twice":       changed(func(s *protocol.Switch) { s.Readiness[14] = s.Readiness[13] }),
		"another's readiness":   changed(func(s *protocol.Switch) { s.Readiness = w.Switch(lapsed).Readiness }),
		"a motion that lapsed":  w.SwitchEntry(lapsed),
		"a version too far off": w.SwitchEntry(w.Motion(protocol.SetVersion{Version: 3})),
	}
	for id := range protocol.Nodes {
		entries[fmt.Sprint("no readiness of ", protocol.NodeID(id))] = changed(func(s *protocol.Switch) { s.Readiness = slices.Delete(s.Readiness, id, id+1) })
	}
	after := func(first []byte) []byte {
		c := governance.New(w.Net)
		block := [][]byte{first, w.Ballots(protocol.Motion{Lapses: m.Lapses, Changes: []protocol.Change{halt}}, 0)[0], cutTo(w, w.Net, 1)}
		loaded, err := machine.Load(w.Net, protocol.Council, 0, block, machine.Streams(governance.Reads), nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range loaded.Entries {
			c.Apply(1, e)
		}
		return c.Append(nil)
	}
	unreadable := after(machine.BallotEntry(protocol.Ballot{}).Encode())
	for name, entry := range entries {
		if !bytes.Equal(after(entry), unreadable) {
			t.Errorf("%s has another effect than a ballot that cannot be read", name)
		}
	}
	if bytes.Equal(after(w.SwitchEntry(m)), unreadable) {
		t.Error("a whole switch has no effect")
	}
}

func TestReadinessIsThatOfTheSeatsHolderInTheBlocksEpoch(t *testing.T) {
	w := story.New(t, atFirstVersion)
	named, all := w.Switch(w.Motion(w.Net.SwitchTo(2, 3))), w.Switch(w.Motion(second))
	if err := w.Net.Learn(w.Succeed(3)); err != nil {
		t.Fatal(err)
	}
	for _, s := range []protocol.Switch{named, all} {
		story.Want(t, "ready before and after the handover", fmt.Sprint(w.Net.AllReady(0, s), w.Net.AllReady(1, s)), "true false")
		story.Want(t, "ready with the newcomer", w.Net.AllReady(1, w.Switch(s.Motion)), true)
	}
}

func TestNoMoreAreLeftBehindThanTheFaultBudget(t *testing.T) {
	w := story.New(t, atFirstVersion)
	for _, seats := range [][]protocol.NodeID{{0, 1, 2}, {7, 8}, {11, 14}} {
		if _, err := wire.Parse(w.Motion(w.Net.SwitchTo(2, seats...)).Append(nil), protocol.ReadMotion); err == nil {
			t.Errorf("a motion can leave %v behind", seats)
		}
	}
	first, other := w.Motion(w.Net.SwitchTo(2, 0, 1)), w.Motion(w.Net.SwitchTo(2, 2, 3))
	w.Block(protocol.Council, w.SwitchEntry(first), w.SwitchEntry(other))
	story.Want(t, "a second switch", state(w, other), "unknown")
}

func TestStateMachinesStopAtAVersionThatTheyDoNotKnow(t *testing.T) {
	w := story.New(t)
	s := w.Switch(w.Motion(protocol.SetVersion{Version: protocol.Version + 1}))
	a := protocol.Amendment{ConfigVersion: 1, Cycle: 2, Motion: s.Motion, Approvals: s.Approvals}
	later, err := w.Net.Amend(a)
	if err != nil {
		t.Fatalf("a client cannot follow: %v", err)
	}
	w.Block(protocol.Council, machine.SwitchEntry(s).Encode())
	records := machine.Memory{}
	books := ledger.New(w.Net, protocol.TitleNet, records)
	instruction, _ := machine.ParseEntry(w.Entry(cast.Instruction(protocol.TitleNet, 1, a)))
	cut, _ := machine.ParseEntry(cutTo(w, w.Net, 1))
	for name, step := range map[string]func(){
		"the council":        func() { w.Council.Apply(9, []machine.Entry{cut}) },
		"a shard":            func() { w.Shards[0].Apply(9, []machine.Entry{cut}) },
		"a ledger":           func() { books.Apply(1, []machine.Entry{instruction}) },
		"a restored council": func() { _ = w.Council.Restore(later.AppendAmendments(nil)) },
		"a restored shard":   func() { _ = w.Shards[0].Restore(later.AppendAmendments(nil)) },
		"a restored ledger":  func() { _ = books.Restore(later.AppendAmendments(nil)) },
	} {
		err := func() (err error) {
			defer machine.CatchUnknown(&err)
			step()
			return nil
		}()
		if !errors.Is(err, protocol.ErrUnknownVersion) {
			t.Errorf("%s ends with %v", name, err)
		}
	}
	if _, signs := machine.Published(records, protocol.Slot{Kind: protocol.Receipt, Stream: uint16(protocol.TitleNet), Number: 1}); signs {
		t.Error("the ledger has a receipt to sign")
	}
}

func TestPetitionsFollowTheRulesOfMotions(t *testing.T) {
	w := story.New(t, atFirstVersion)
	var all governance.Petitions
	vote := func(b protocol.Ballot) (reason protocol.Reason) {
		all, _, reason = all.With(w.Council.Governance(), b)
		return reason
	}
	status := func(i int) string {
		d := all.Statuses(w.Council.Governance())[i]
		return fmt.Sprint(d.State, len(d.Approvals))
	}
	m, far := w.Motion(second), w.Motion(second)
	far.Lapses += protocol.MaxMotionLife.Milliseconds()
	forged := w.Ballot(m, 1)
	forged.Approval.Signer = 2
	story.Want(t, "another's ballot first", vote(w.Ballot(m, 1)), protocol.UnknownMotion)
	story.Want(t, "too long a life", vote(w.Ballot(far, 0)), protocol.BadLapse)
	for _, authority := range []int{0, 3, 1, 3} {
		story.Want(t, "an approval", vote(w.Ballot(m, authority)), protocol.OK)
	}
	story.Want(t, "a forgery", vote(forged), protocol.BadSignature)
	story.Want(t, "the petition", status(0), fmt.Sprint(governance.Open, 3))

	w.Enact(protocol.ReplaceOperator{Authority: 3, Key: cast.Key("heir")})
	story.Want(t, "without the replaced operator", status(0), fmt.Sprint(governance.Open, 2))

	for range governance.MaxOpen - 1 {
		story.Want(t, "a further motion", vote(w.Ballot(w.Motion(second), 0)), protocol.OK)
	}
	story.Want(t, "one too many", vote(w.Ballot(w.Motion(second), 0)), protocol.TooManyMotions)
	w.Block(protocol.Council, cutTo(w, w.Net, w.Council.Closed()+300))
	story.Want(t, "after a day", status(0), fmt.Sprint(governance.Lapsed, 2))
	story.Want(t, "a late approval", vote(w.Ballot(m, 4)), protocol.MotionClosed)
	story.Want(t, "a motion in the place of one that has lapsed", vote(w.Ballot(w.Motion(second), 0)), protocol.OK)
	story.Want(t, "how many are kept", len(all), governance.MaxOpen)
}
