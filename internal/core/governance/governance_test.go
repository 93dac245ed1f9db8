package governance_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/mutate"
)

var halt = protocol.Halt{}

func state(w *story.World, m protocol.Motion) string {
	for _, d := range w.Council.Governance().MotionStatuses() {
		if d.Digest == w.Net.MotionDigest(m) {
			return fmt.Sprint([]string{"", "open", "enacted", "lapsed", "void"}[d.State], " ", len(d.Approvals))
		}
	}
	return "unknown"
}

func judge(w *story.World, b protocol.Ballot) protocol.Reason {
	reason, _ := w.Council.Governance().Judge(b)
	return reason
}

func cutTo(w *story.World, net *protocol.Network, cycle uint64) []byte {
	return w.Entry(machine.Bulletin{Claim: net.ClockVote(protocol.Cut, cycle, 0)})
}

func TestFourDoNothingAndFiveWaitForTheCut(t *testing.T) {
	w := story.New(t)
	m := w.Motion(halt)
	w.Approve(m, 0, 1, 2, 3, 3, 0)
	w.Settle()
	story.Want(t, "with four", state(w, m), "open 4")
	w.Approve(m, 6)
	story.Want(t, "the configuration version before the cut", w.Council.Network().ConfigVersion, 0)
	w.Cut()
	story.Want(t, "with five", state(w, m), "enacted 5")
	for _, net := range []*protocol.Network{w.Council.Network(), w.Shards[0].Network()} {
		story.Want(t, "the configuration version", fmt.Sprint(net.ConfigVersion, net.Since, net.Halted), "1 3 true")
	}
}

func TestOnlyItsMoverOpensAMotion(t *testing.T) {
	w := story.New(t)
	m := w.Motion(halt)
	w.Approve(m, 1, 2, 3, 4, 5)
	story.Want(t, "the motion", state(w, m), "unknown")
	story.Want(t, "another's ballot", judge(w, w.Ballot(m, 1)), protocol.UnknownMotion)
}

func TestAnApprovalCannotBeMoved(t *testing.T) {
	w := story.New(t)
	m, other := w.Motion(halt), w.Motion(halt)
	w.Approve(m, 0, 1, 2, 3)
	fifth := w.Ballot(m, 4)
	renamed, byNode := fifth, fifth
	renamed.Approval.Signer = 5
	byNode.Approval.Signature = w.SignAs("authority/4", w.Net.MotionDigest(m))
	for name, forged := range map[string]protocol.Ballot{
		"for another motion":     {Motion: m, Approval: w.Ballot(other, 4).Approval},
		"for another network":    cast.New(func(g *protocol.Genesis) { g.Name = "other" }).Ballot(m, 4),
		"for another genesis":    cast.New(func(g *protocol.Genesis) { g.Origin++ }).Ballot(m, 4),
		"in another's name":      renamed,
		"by the node's own keys": byNode,
	} {
		story.Want(t, "an approval "+name, judge(w, forged), protocol.BadSignature)
		w.Block(protocol.Council, machine.BallotEntry(forged).Encode())
	}
	w.Settle()
	story.Want(t, "the motion", state(w, m), "open 4")
}

func TestApprovalsCannotBeUsedAgain(t *testing.T) {
	w := story.New(t)
	m := w.Motion(halt)
	w.Approve(m, 0, 1, 2, 3, 4)
	w.Cut()
	w.Enact(protocol.Resume{})
	again := func(when string) {
		w.Approve(m, 0, 1, 2, 3, 4, 5, 6)
		w.Cut()
		story.Want(t, "halted "+when, w.Council.Network().Halted, false)
	}
	again("while the motion is remembered")

	// Enough others end after it that it is forgotten.
	for range 3 {
		for range governance.MaxOpen {
			w.Approve(w.Motion(halt), 0)
		}
		w.Block(protocol.Council, cutTo(w, w.Net, w.Council.Closed()+288))
	}
	story.Want(t, "the motion", state(w, m), "unknown")
	again("once it is forgotten")
}

func TestAMotionLapses(t *testing.T) {
	w := story.New(t)
	late, timely := w.Motion(halt), w.Motion(protocol.SetCarry{Cycles: 9})
	late.Lapses, timely.Lapses = w.Net.Cutoff(2).UnixMilli(), w.Net.Cutoff(2).UnixMilli()
	w.Approve(late, 0, 1, 2, 3)
	w.Settle()
	w.Approve(timely, 0, 1, 2, 3, 4)
	w.Settle()
	w.Approve(late, 4)
	w.Settle()
	story.Want(t, "both", state(w, late)+", "+state(w, timely), "lapsed 4, enacted 5")
	story.Want(t, "a late ballot", judge(w, w.Ballot(late, 4)), protocol.MotionClosed)

	endless := w.Motion(halt)
	endless.Lapses += (protocol.MaxMotionLife + time.Hour).Milliseconds()
	story.Want(t, "one that would stay too long", judge(w, w.Ballot(endless, 0)), protocol.BadLapse)
}

func TestAnOperatorCrowdsOutOnlyItself(t *testing.T) {
	w := story.New(t)
	for range governance.MaxOpen + 5 {
		w.Approve(w.Motion(halt), 0)
	}
	story.Want(t, "open motions", len(w.Council.Governance().MotionStatuses()), governance.MaxOpen)
	m := w.Motion(halt)
	story.Want(t, "one more", judge(w, w.Ballot(m, 0)), protocol.TooManyMotions)
	m.Mover = 1
	story.Want(t, "another's", judge(w, w.Ballot(m, 1)), protocol.OK)
}

func TestOfTwoThatClashTheOlderWins(t *testing.T) {
	w := story.New(t)
	first := w.Motion(protocol.Admit{Member: "fay", Key: cast.Key("fay")})
	second := w.Motion(halt, protocol.Admit{Member: "fay", Key: cast.Key("impostor")})
	w.Approve(first, 0)
	w.Approve(second, 0, 1, 2, 3, 4)
	w.Approve(first, 1, 2, 3, 4)
	w.Cut()
	story.Want(t, "both", state(w, first)+", "+state(w, second), "enacted 5, void 5")
	story.Want(t, "the other change of the void one", w.Council.Network().Halted, false)
}

func TestAReplacedOperatorsWordCountsNoMore(t *testing.T) {
	w := story.New(t)
	replace, approved, moved := w.Motion(protocol.ReplaceOperator{Authority: 4, Key: cast.Key("new")}), w.Motion(halt), w.Motion(halt)
	moved.Mover = 4
	w.Approve(replace, 0, 1, 2, 3, 5)
	w.Approve(approved, 0, 1, 2, 3, 4)
	w.Approve(moved, 4, 0)
	w.Cut()
	story.Want(t, "both", state(w, approved)+", "+state(w, moved), "open 4, void 1")

	w.Approve(approved, 4)
	w.Cut()
	story.Want(t, "after the old key", state(w, approved), "open 4")
	ballot := protocol.Ballot{Motion: approved, Approval: protocol.SignatureShare{Signer: 4, Signature: w.SignAs("new", w.Net.MotionDigest(approved))}}
	w.Block(protocol.Council, machine.BallotEntry(ballot).Encode())
	w.Cut()
	story.Want(t, "after the new key", state(w, approved), "enacted 5")
}

// After an outage the clocks say many cuts at once, all by the old length.
func TestCutsByTheOldScheduleCloseNothingUnderTheNew(t *testing.T) {
	w := story.New(t)
	w.Approve(w.Motion(protocol.SetCycle{MS: time.Hour.Milliseconds()}), 0, 1, 2, 3, 4)
	w.Block(protocol.Council, cutTo(w, w.Net, 3), cutTo(w, w.Net, 9), cutTo(w, w.Net, 4))
	net := w.Council.Network()
	story.Want(t, "the last cycle cut, and the first of the configuration version", []uint64{w.Council.Closed(), net.Since}, []uint64{3, 4})
	story.Want(t, "the cut-offs", []time.Time{net.Cutoff(3), net.Cutoff(4)}, []time.Time{w.Net.Cutoff(3), w.Net.Cutoff(3).Add(time.Hour)})
	if _, closed := w.Shards[0].Closed(4); closed {
		t.Fatal("the shard took a cut by the old schedule")
	}
	w.Settle()
	story.Want(t, "the last cycle settled", w.Council.Settled(), 4)
}

func FuzzRead(f *testing.F) {
	w := story.New(f)
	w.Enact(protocol.Suspend{Member: "ada"}, protocol.SetCycle{MS: 1000})
	w.Approve(w.Motion(halt), 0, 3)
	seed := w.Council.Governance().Append(nil)
	f.Add(seed)
	for damaged := range mutate.Each(seed) {
		governance.Read(w.Net, wire.NewReader(damaged))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := wire.Parse(data, func(r *wire.Reader) *governance.StateMachine { return governance.Read(w.Net, r) })
		if err == nil && !bytes.Equal(c.Append(nil), data) {
			t.Fatal("it encodes to other bytes")
		}
	})
}
