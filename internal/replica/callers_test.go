package replica

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A forwardingLog hands a peer's allowance what its node forwards.
type forwardingLog struct {
	ownLog
	peer *forwarders
	// taken says whether the peer has taken the last entry.
	taken bool
}

func (l *forwardingLog) Submit(entry []byte, forward bool) error {
	refused := l.peer.byPeer[1].refused
	if e, _ := machine.ParseEntry(entry); forward {
		l.peer.accept(1, forwardCost(e), func() {})
		synctest.Wait()
	}
	l.taken = forward && l.peer.byPeer[1].refused == refused
	return nil
}

// A busyNode has 600 members.
type busyNode struct {
	*Orderer
	wire *forwardingLog
	rows int
}

func newBusyNode(t *testing.T) *busyNode {
	wire := &forwardingLog{peer: lonely(t, cast.New()).node.forwarders}
	return &busyNode{Orderer: &Orderer{log: wire, callers: newCallers(func() int { return 600 })}, wire: wire}
}

// call submits so many new rows, and reports whether the peer has them.
func (n *busyNode) call(member string, rows int) (e machine.Entry, taken bool) {
	for range rows {
		n.rows++
		e.Items = append(e.Items, fmt.Appendf(nil, "%150d", n.rows))
	}
	_ = n.SubmitFor(member, e)
	return e, n.wire.taken
}

// waste has a member send rows without effect, for as long as any are forwarded.
func (n *busyNode) waste(member string) {
	for _, rows := range []int{machine.MaxRows, 32, 1} {
		for taken := true; taken; {
			_, taken = n.call(member, rows)
		}
	}
}

func TestOneMembersFruitlessRowsDelayNoOthersAtTheSameNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newBusyNode(t)
		for range 10 {
			n.waste("ada")
			for _, rows := range []int{1, machine.MaxRows} {
				bobs, taken := n.call("bob", rows)
				if !taken {
					t.Fatalf("Bob's %d rows must wait for their node's turn to propose", rows)
				}
				n.callers.noteBlock(nil, []machine.Entry{bobs})
				n.wire.peer.repay([]machine.Entry{bobs})
			}
			time.Sleep(rowsRemembered / 2)
		}
	})
}

func TestALeaguesFruitlessRowsLeaveEachMemberItsPortion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newBusyNode(t)
		for member := range 599 {
			n.waste(fmt.Sprint(member))
		}
		_, taken := n.call("bob", 8)
		story.Want(t, "Bob's rows are forwarded", taken, true)
		story.Want(t, "entries that the peer has refused", n.wire.peer.byPeer[1].refused, uint64(0))
	})
}

func TestTheSameFruitlessRowsArePaidForEachTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newBusyNode(t)
		adas, _ := n.call("ada", machine.MaxRows)
		for range 20 {
			n.callers.noteBlock([]machine.Entry{adas}, nil)
			_ = n.SubmitFor("ada", adas)
		}
		n.callers.noteBlock([]machine.Entry{adas}, nil)
		story.Want(t, "rows that are remembered", len(n.callers.rows[0]), 0)
		story.Want(t, "entries that the peer has refused", n.wire.peer.byPeer[1].refused, uint64(0))
	})
}

func TestAnEntryIsWithheldOnlyUntilEarlierRowsHaveHadTheirEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newBusyNode(t)
		first, _ := n.call("ada", machine.MaxRows)
		second, _ := n.call("ada", machine.MaxRows)
		third, taken := n.call("ada", machine.MaxRows)
		_ = n.SubmitFor("ada", second)
		story.Want(t, "the third is taken, or withheld", []bool{taken, n.callers.withholds(third.Encode())}, []bool{false, true})
		story.Want(t, "the second is withheld when it is sent again", n.callers.withholds(second.Encode()), false)
		story.Want(t, "a cut is withheld", n.callers.withholds(machine.Entry{Attestation: protocol.Attestation{Claim: cast.New().Net.ClockVote(protocol.Cut, 1, 0)}}.Encode()), false)
		n.callers.noteBlock(nil, []machine.Entry{first})
		story.Want(t, "the third is still withheld", n.callers.withholds(third.Encode()), false)
	})
}
