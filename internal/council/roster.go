package council

import (
	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/internal/wire"
	"korvane.example/korvane/protocol"
)

// A succession takes enacted changes of the roster to their handovers, one at a time. Each
// waits for both ledgers' receipts for its amendment, and then for the log to order the
// outgoing roster's signatures. Until then that roster serves, and nothing else waits.
type succession struct {
	epoch   uint32
	waiting []protocol.ReplaceNode
	// told is, by ledger, the instruction that brings the last of them.
	told [len(protocol.Groups)]uint64
	// signing says that the handover of the first is published.
	signing bool
}

// replace queues a change whose amendment the present block issues to both ledgers.
func (c *Council) replace(change protocol.ReplaceNode) {
	c.roster.waiting = append(c.roster.waiting, change)
	for _, ledger := range protocol.Ledgers {
		c.roster.told[ledger] = c.streams[ledger].next()
	}
}

// succeed publishes the next handover, once both ledgers have answered.
func (c *Council) succeed() {
	s := &c.roster
	if len(s.waiting) == 0 || s.signing {
		return
	}
	for _, ledger := range protocol.Ledgers {
		if c.streams[ledger].received < s.told[ledger] {
			return
		}
	}
	s.signing = true
	machine.Issue(c.records, s.waiting[0].Statement(s.epoch+1).Slot, [][]byte{s.waiting[0].Append(nil)})
}

// handOver takes the handover that the log has ordered. An honest authority signs
// only the one that it has published, so there can be no other.
func (c *Council) handOver(e machine.Entry) {
	s := &c.roster
	if !s.signing || e.Statement != s.waiting[0].Statement(s.epoch+1) {
		panic("five authorities signed a handover that the council has not decided")
	}
	machine.Take(c.records, e.Attestation)
	s.epoch, s.waiting, s.signing = s.epoch+1, s.waiting[1:], false
}

// Epoch returns the number of handovers that the log has ordered.
func (c *Council) Epoch() uint32 { return c.roster.epoch }

// Handover returns the change that both ledgers have taken, and that now needs
// the outgoing roster's signatures to begin the next epoch.
func (c *Council) Handover() (change protocol.ReplaceNode, ok bool) {
	if !c.roster.signing {
		return change, false
	}
	return c.roster.waiting[0], true
}

func (s *succession) append(b []byte) []byte {
	b = wire.AppendList(wire.AppendUint(b, s.epoch), s.waiting, protocol.ReplaceNode.Append)
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(b, s.told[protocol.TitleNet]), s.told[protocol.ReserveLedger]), s.signing)
}

func readSuccession(r *wire.Reader) succession {
	s := succession{epoch: r.Uint32(), waiting: wire.List(r, 100, protocol.ReadReplaceNode)}
	s.told[protocol.TitleNet], s.told[protocol.ReserveLedger], s.signing = r.Uint(), r.Uint(), r.Bool()
	r.Require(len(s.waiting) > 0 || !s.signing)
	return s
}
