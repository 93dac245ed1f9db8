package replica

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A holdableLog only notes whether it is held.
type holdableLog struct {
	ownLog
	held atomic.Bool
}

func (l *holdableLog) Hold(held bool)          { l.held.Store(held) }
func (*holdableLog) Submit([]byte, bool) error { return nil }

func TestALateFirstReceiptHoldsTheLogForTheSecondOnlyOnce(t *testing.T) {
	const limit = 200 * time.Millisecond
	cash := protocol.Slot{Kind: protocol.Receipt, Stream: uint16(protocol.ReserveLedger), Number: 1}
	bonds := protocol.Slot{Kind: protocol.Receipt, Stream: uint16(protocol.TitleNet), Number: 1}
	type step struct {
		after time.Duration
		comes protocol.Slot // or nothing
		held  bool
	}
	for name, steps := range map[string][]step{
		"both are late":         {{after: 2 * limit}, {comes: cash, held: true}, {after: limit / 4, held: true}, {comes: bonds}},
		"the second never does": {{after: 2 * limit, comes: cash, held: true}, {after: limit / 2}, {comes: cash}},
		"the first is prompt":   {{after: limit / 4, comes: cash, held: true}, {after: limit * 5 / 8, held: true}, {after: limit / 8}, {comes: cash}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := new(holdableLog)
				o := &Orderer{log: log}
				var attested []protocol.Slot
				o.holdRenewably(limit, []protocol.Slot{bonds, cash}, func(s protocol.Slot) bool { return slices.Contains(attested, s) })
				for i, s := range steps {
					time.Sleep(s.after)
					synctest.Wait()
					if s.comes.Kind != 0 {
						attested = append(attested, s.comes)
						o.submitCommon(machine.Entry{Attestation: protocol.Attestation{Claim: protocol.Claim{Slot: s.comes}}})
					}
					if log.held.Load() != s.held {
						t.Fatalf("after step %d, it is %v that the log is held", i, !s.held)
					}
				}
			})
		})
	}
}
