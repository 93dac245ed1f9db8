package recovery

import (
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// A retracing takes a surviving council up to the last instruction that either ledger has taken. It can only order what needs no
// lost signature or trade: the ledgers' receipts, a deadline or a balance check. Each instruction must come out byte for byte.
// So a certificate that one ledger holds is decided again, and issued to both, and no other can be.
type retracing struct {
	*audit.Remains
	height  uint64
	first   [len(protocol.Groups)]uint64 // the number of each ledger's first exchange in Beyond
	entries []machine.Entry
	found   []byte
}

// heightOf returns that of one of the blocks that lead to a council's recovery.
func heightOf(r *protocol.Recovery, block int) uint64 {
	return r.Height - protocol.RecoveryLeap/2 + uint64(block)
}

func planCouncil(r protocol.Recovery, remains *audit.Remains, q Request) (*Plan, error) {
	c := remains.Council
	net := c.Network()
	for _, g := range protocol.Ledgers {
		// A notice is signed history too, and reaches a ledger that is cut off from the council's heads.
		if remains.Ledgers[g].Heard().ConfigVersion > net.ConfigVersion {
			stateGap(&r)
		}
	}
	t := retracing{Remains: remains, height: heightOf(&r, 0)}
	for _, g := range protocol.Ledgers {
		if !q.rehearsal && !remains.Ledgers[g].Dismissed(net.Epoch()) {
			return nil, fmt.Errorf("%s had not dismissed the council when it was exported: have both ledgers order that, and export them again", g)
		}
		r.Taken[g] = remains.Ledgers[g].Taken()
		t.first[g] = c.Received(g) + 1
	}
	for _, h := range net.HandoversAfter(c.Epoch()) {
		if h.RecoversCouncil() {
			if found, err := t.reach(h.Recovery.Taken); err != nil || found != h.Recovery.Found || r.History != h.Recovery.History {
				return nil, errors.New("the council was recovered from another history than this: take that one, or a disk from after that recovery")
			}
		}
		if err := t.order(machine.HandoverEntry(h)); err != nil {
			return nil, err
		}
	}
	found, err := t.reach(r.Taken)
	if err != nil {
		return nil, err
	}
	r.Found = found
	transition := c.Transition(r)
	return &Plan{Decree: protocol.Decree{Epoch: net.Epoch(), Lapses: q.Lapses.UnixMilli(), Transition: &transition}, Entries: t.entries}, nil
}

// reach goes on until so many instructions are issued to each ledger, and returns what it has found on the way.
func (t *retracing) reach(taken [len(protocol.Groups)]uint64) (string, error) {
	t.found = nil
	for _, g := range protocol.Ledgers {
		for c := t.Council; c.Issued(g) < taken[g]; {
			if err := t.approach(g); err != nil {
				return "", fmt.Errorf("%s has taken %d instructions, and this history leads only to %d: %w. Export a disk that had come further", g, taken[g], c.Issued(g), err)
			}
		}
	}
	return string(t.found), nil
}

// approach orders one more block on the way to a ledger's next instruction.
func (t *retracing) approach(g protocol.Group) error {
	block := t.cause(g)
	if len(block) == 0 || len(t.entries)+len(block) > protocol.MaxFound {
		return errors.New("the next rests on something that only the council had")
	}
	t.found = wire.AppendList(t.found, block, func(e machine.Entry, b []byte) []byte { return e.Claim.Append(b) })
	return t.order(block...)
}

// An outline is what an instruction shows of the block that issued it.
type outline struct {
	verdict                   protocol.Verdict // on the undecided attempt
	locks, checks, reconciles bool
}

func outlineOf(instruction [][]byte, undecided protocol.Hash) (o outline) {
	for _, item := range instruction {
		step, _ := wire.Parse(item, protocol.ReadStep) // A ledger has taken it.
		switch step := step.(type) {
		case protocol.Lock:
			o.locks = true
		case protocol.BalanceCheck:
			o.checks = true
		case protocol.Inquiry:
			o.reconciles = step.FirstMember < step.EndMember
		case protocol.Certificate:
			if step.Digest == undecided {
				o.verdict = step.Verdict
			}
		}
	}
	return o
}

// cause guesses the block that the lost council ordered next. A wrong guess leads to another instruction, or to none.
func (t *retracing) cause(g protocol.Group) (block []machine.Entry) {
	c := t.Council
	digest, _, undecided := c.Undecided()
	next := outlineOf(t.Beyond[g][c.Issued(g)+1-t.first[g]].Instruction, digest)
	bare := func(s protocol.Claim) machine.Entry {
		return machine.Entry{Attestation: protocol.Attestation{Claim: s}}
	}
	check := bare(c.Governance().ClockVote(protocol.BalanceCheckDue, max(c.Closed(), c.BalanceChecked())+1))

	// The receipts that a verdict awaits come first. A balance check goes only to a ledger that has answered, and reconciles only if it owes no page.
	owing := []protocol.Group{g, protocol.TitleNet, protocol.ReserveLedger}
	switch {
	case next.verdict == protocol.Abort && !next.locks:
		block = append(block, bare(protocol.Claim{Slot: protocol.Slot{Kind: protocol.Deadline}, Root: digest}))
	case next.verdict != 0:
		var awaited []protocol.Group
		for _, receipt := range c.Awaited() {
			if ledger := receipt.Speaker(); c.Received(ledger) < receipt.Number {
				awaited = append(awaited, ledger)
			}
		}
		block = t.nextReceipt(append(awaited, owing...))
		next.checks = next.checks && len(awaited) == 1 && len(block) == 1 && slices.Contains(c.Awaited(), block[0].Claim.Slot)
	case !next.checks || !undecided || next.reconciles || c.Issued(g) > c.Received(g)+1:
		if undecided {
			owing = owing[:1]
		}
		block = t.nextReceipt(owing)
		next.checks = next.checks && len(block) == 0
	}
	switch {
	case !next.checks:
		return block
	case next.reconciles:
		return append(block, check)
	}
	return append([]machine.Entry{check}, block...)
}

// nextReceipt returns that of the first of some ledgers that has one for the council, or nothing.
func (t *retracing) nextReceipt(ledgers []protocol.Group) []machine.Entry {
	for _, g := range ledgers {
		number := t.Council.Received(g) + 1
		if i := int(number - t.first[g]); number <= t.Council.Issued(g) && i < len(t.Beyond[g]) {
			e := machine.Entry{Items: t.Beyond[g][i].Receipt}
			e.Claim = machine.ManifestsOf(e.Items).Tree().Claim(protocol.Slot{Kind: protocol.Receipt, Stream: uint16(g), Number: number})
			return []machine.Entry{e}
		}
	}
	return nil
}

func (t *retracing) order(block ...machine.Entry) error {
	for _, instruction := range t.Council.Apply(t.height, block) {
		g, number := protocol.Group(instruction.Claim.Stream), instruction.Claim.Number
		if i := int(number - t.first[g]); i < len(t.Beyond[g]) && !machine.Lists(instruction.Claim, t.Beyond[g][i].Instruction) {
			return fmt.Errorf("instruction %d to %s would not be the one that it has taken", number, g)
		}
	}
	t.height++
	t.entries = append(t.entries, block...)
	return nil
}
