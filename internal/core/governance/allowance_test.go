package governance_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// longestChanges returns changes of 50 KB, which name no member.
func longestChanges() []protocol.Change {
	nobody := strings.Repeat("x", protocol.MaxName)
	return slices.Repeat([]protocol.Change{protocol.ReleaseReservations{Member: nobody, Beneficiary: nobody, ID: nobody}}, protocol.MaxChanges)
}

// One operator's key proposes motions that nobody else approves, that name no member, and that lapse at the next cut.
// It must add less to each node's history than the 1.5 GB of a day's storage quota, and the runbook's network has eight shards.
func TestOneOperatorCannotLitterHistoryWithMotionsThatLapse(t *testing.T) {
	const cycles, allowedEachDay = 3, 1_500_000_000
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 8 })
	kept := func() (size int) {
		for name, log := range w.AuditLogs {
			var data bytes.Buffer
			if err := log.Copy(&data, log.Head().AuditRecords, w.Blob); err != nil {
				t.Fatal(err)
			}
			if name.Group == protocol.Council {
				size += data.Len()
			}
		}
		return size
	}
	changes := longestChanges()
	for range cycles {
		var ballots [][]byte
		for i := range governance.MaxOpen {
			m := protocol.Motion{Lapses: w.Net.Cutoff(w.Council.Closed() + 1).UnixMilli(), Note: fmt.Sprint(i), Changes: changes}
			ballots = append(ballots, w.Ballots(m, 0)...)
		}
		w.Block(protocol.Council, ballots...)
		w.Settle()
	}
	story.Want(t, "amendments", w.Council.Network().ConfigVersion, 0)
	if eachDay := kept() / cycles * 288; eachDay > allowedEachDay {
		t.Errorf("one operator adds %.2f GB a day to every authority's audit logs, and is reported for %q", float64(eachDay)/1e9, w.Junk)
	}
}

func TestOnlyMotionsThatAreNotEnactedSpendTheirMoversAllowance(t *testing.T) {
	w := story.New(t)
	// litter proposes long motions that lapse at the next cut, for as long as they are taken.
	litter := func() (count int) {
		for ; ; count++ {
			m := protocol.Motion{Lapses: w.Council.Network().Cutoff(w.Council.Closed() + 1).UnixMilli(), Note: fmt.Sprint(count), Changes: longestChanges()}
			if judge(w, w.Ballot(m, 0)) == protocol.TooManyMotions {
				return count
			}
			w.Approve(m, 0)
		}
	}
	// These would take over a quarter of the allowance.
	name := strings.Repeat("y", protocol.MaxName)
	w.Enact(protocol.Admit{Member: name, Key: cast.Key(name)}, protocol.Admit{Member: name[1:], Key: cast.Key(name[1:])})
	for i := range 6 {
		release := protocol.ReleaseReservations{Member: name, Beneficiary: name[1:], ID: fmt.Sprintf("%064d", i)}
		w.Enact(slices.Repeat([]protocol.Change{release}, protocol.MaxChanges)...)
	}
	w.Enact(protocol.SetCycle{MS: (6 * time.Hour).Milliseconds()})
	story.Want(t, "at once, after some that were enacted", litter(), governance.MaxOpen)
	inADay := 0
	for range 4 {
		w.Cut()
		inADay += litter()
	}
	story.Want(t, "in the next day, with what was left", inADay, 25)

	replacement := w.Motion(protocol.ReplaceOperator{Authority: 0, Key: cast.Key("successor")})
	replacement.Mover = 1
	w.Approve(replacement, 1, 0, 2, 3, 4)
	w.Cut()
	story.Want(t, "another's motion, which the offender may still approve", state(w, replacement), "enacted 5")
	long := w.Motion(longestChanges()...)
	long.Note = strings.Repeat("x", protocol.MaxNote)
	story.Want(t, "with the new key's allowance, only the old key's signature is wrong", judge(w, w.Ballot(long, 0)), protocol.BadSignature)
}
