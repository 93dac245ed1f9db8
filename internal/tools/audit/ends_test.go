//go:build long

package audit_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// A moment has every audit log as it would be exported between two blocks.
type moment struct {
	files           map[auditlog.Name][]byte
	taken, received [len(protocol.Groups)]uint64
}

func (h *paymentHistory) now() moment {
	m := moment{files: map[auditlog.Name][]byte{}}
	for name := range h.AuditLogs {
		m.files[name] = file(h.t, h.World, name)
	}
	for _, g := range protocol.Ledgers {
		m.taken[g] = h.Ledgers[g].Taken()
		m.received[g] = h.Council.Received(g)
	}
	return m
}

// The council's audit log ends after each of its blocks in turn. Every other ends at the
// first moment that explains it, at the last, or anywhere between. Every other seed has a handover.
func TestAnHonestHistoryPassesWhereverItsAuditLogsEnd(t *testing.T) {
	for seed := *firstMixedSeed; seed < *firstMixedSeed+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &paymentHistory{t: t, Rand: rand.New(rand.NewPCG(seed, 11)), keyNames: map[protocol.Key]string{}, read: map[pastRead][]ledger.Position{}}
			h.World = story.New(t, func(g *protocol.Genesis) { g.Shards, g.CarryCycles = 2, 1 })
			moments := []moment{h.now()}
			for block := range 40 {
				if block == 20 && seed%2 == 1 {
					h.finish()
					h.Enact(h.Successor(protocol.Council.Node(6)))
					h.Run()
					moments = append(moments, h.now())
					h.HandOver()
				}
				h.councilBlock()
				h.ledgerBlock(pickOne(h.Rand, protocol.Ledgers[:]...))
				h.ledgerBlock(pickOne(h.Rand, protocol.Ledgers[:]...))
				moments = append(moments, h.now())
			}
			e := exportOf(t, h.World)
			e.undivided = true
			end := func(name auditlog.Name, first int) {
				at := pickOne(h.Rand, first, first+h.IntN(len(moments)-first), len(moments)-1)
				e.put(name, moments[at].files[name])
			}
			for i, council := range moments {
				e.put(auditlog.Council, council.files[auditlog.Council])
				for shard := range h.Shards {
					end(auditlog.Shard(shard), i)
				}
				for _, g := range protocol.Ledgers {
					end(auditlog.Ledger(g), slices.IndexFunc(moments, func(m moment) bool { return m.taken[g] >= council.received[g] }))
				}
				if r := e.audit(); !r.Passed {
					t.Fatalf("with the council's end at moment %d: %s", i, r)
				}
			}
		})
	}
}
