package adversary

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// share signs anything.
func (l *adversary) share(s protocol.Claim, items [][]byte) machine.Entry {
	signature := must(l.Keys.Attest.Sign(l.net.ClaimDigest(s)))
	return machine.Entry{
		Attestation: protocol.Attestation{Claim: s, Shares: []protocol.SignatureShare{{Signer: uint8(l.ID.Index()), Signature: signature}}},
		Items:       items,
	}
}

func (l *adversary) shareOf(slot protocol.Slot, items [][]byte) machine.Entry {
	return l.share(protocol.TreeOf(items).Claim(slot), items)
}

// shareIn returns the share that a message carries, or a zero entry.
func shareIn(m message) (e machine.Entry) {
	if m.topic == replica.TopicShare {
		e, _ = machine.ParseEntry(m.body)
	}
	return e
}

// published returns the true items of one of the node's own claims.
func (l *adversary) published(slot protocol.Slot) [][]byte {
	reply, _ := l.servers[replica.TopicItems](int(l.ID), slot.Append(nil))
	items, _ := wire.Parse(reply, (*wire.Reader).Chunks)
	return items
}

// watchSignatures reports a breach if two claims for one slot each gather so many signers that, with
// the Byzantine nodes, they would make a quorum.
func watchSignatures(l *adversary) {
	var mu sync.Mutex
	signers := map[protocol.Slot]map[protocol.Claim][]protocol.NodeID{}
	l.hearing = append(l.hearing, func(m message) bool {
		e := shareIn(m)
		s := e.Claim
		if !s.Kind.Lists() || s.Speaker() != protocol.Council || m.peer.Group() != protocol.Council || l.net.VerifyShares(e.Attestation) != nil {
			return true
		}
		mu.Lock()
		defer mu.Unlock()
		if signers[s.Slot] == nil {
			signers[s.Slot] = map[protocol.Claim][]protocol.NodeID{}
		}
		if !slices.Contains(signers[s.Slot][s], m.peer) {
			signers[s.Slot][s] = append(signers[s.Slot][s], m.peer)
		}
		backed := 0
		for _, nodes := range signers[s.Slot] {
			if len(nodes) > protocol.Council.Faults() {
				backed++
			}
		}
		if backed > 1 {
			l.breach("honest authorities signed two claims for %s", s.Slot)
		}
		return true
	})
}

// falsify has the node sign another list beside each true one that edit changes. Some peers get only
// the false one, and the rest get both, in either order. All Byzantine nodes make the same edit, so
// their signatures add up.
func (l *adversary) falsify(attack string, kind protocol.Kind, edit func(items [][]byte) bool) {
	l.sending = append(l.sending, func(m message) []message {
		s := shareIn(m).Claim
		if s.Kind != kind {
			return []message{m}
		}
		items := l.published(s.Slot)
		if len(items) == 0 || protocol.TreeOf(items).Claim(s.Slot) != s || !edit(items) {
			return []message{m}
		}
		l.told(attack)
		other := m.with(l.shareOf(s.Slot, items).Encode())
		return [][]message{{other}, {other, m}, {m, other}}[(uint64(m.peer)+s.Number)%3]
	})
}

// editSteps returns an edit that replaces each step of one type.
func editSteps[S protocol.Step](change func(S) S) func([][]byte) bool {
	return func(items [][]byte) (changed bool) {
		for i, item := range items {
			if step, ok := must(wire.Parse(item, protocol.ReadStep)).(S); ok {
				items[i], changed = change(step).Append(nil), true
			}
		}
		return changed
	}
}

func signBothVerdicts(l *adversary) {
	l.falsify("other-verdict", protocol.Instruction, editSteps(func(c protocol.Certificate) protocol.Certificate {
		c.Verdict = protocol.Commit + protocol.Abort - c.Verdict
		return c
	}))
}

// approveOtherDigests reverses every leg, which a ledger would find sound.
func approveOtherDigests(l *adversary) {
	l.falsify("other-digest", protocol.Instruction, editSteps(func(lock protocol.Lock) protocol.Lock {
		for i := range lock.Part.Legs {
			lock.Part.Legs[i].Amount *= -1
		}
		lock.Proposal.Bonds, lock.Proposal.Cash = lock.Part.Root(), lock.Part.Root()
		return lock
	}))
}

func signOtherAnswers(l *adversary) {
	l.sending = append(l.sending, func(m message) []message {
		s := shareIn(m).Claim
		if s.Kind != protocol.Answers {
			return []message{m}
		}
		l.told("other-answers")
		s.Root = sha256.Sum256(s.Root[:])
		return []message{m.with(l.share(s, nil).Encode())}
	})
}

// signFalseReceipts says the opposite of each result, and that a member has come into a fortune.
func signFalseReceipts(l *adversary) {
	l.falsify("false-receipt", protocol.Receipt, func(items [][]byte) bool {
		opposite := map[protocol.Outcome]protocol.Outcome{
			protocol.Locked: protocol.Refused, protocol.Refused: protocol.Locked,
			protocol.Committed: protocol.Aborted, protocol.Aborted: protocol.Committed,
		}
		report := must(protocol.ParseReport(items))
		for i, result := range report.Results {
			report.Results[i].Outcome = opposite[result.Outcome]
		}
		report.Changed = []protocol.Leg{{Account: protocol.AccountOf(0, protocol.Asset(protocol.ReserveLedger-l.group)), Amount: 1 << 60}}
		copy(items, report.Items())
		return true
	})
}

// forkReceipts is for all the replicas of a ledger at once. Of every other lock that it
// takes, the ledger tells some authorities "locked" and the rest "refused".
func forkReceipts(l *adversary) {
	l.sending = append(l.sending, func(m message) []message {
		s := shareIn(m).Claim
		if s.Kind != protocol.Receipt || m.peer.Group() != protocol.Council || (uint64(m.peer)+s.Number/2)%2 == 0 {
			return []message{m}
		}
		items := l.published(s.Slot)
		report := must(protocol.ParseReport(items))
		i := slices.IndexFunc(report.Results, func(r protocol.Result) bool { return r.Outcome == protocol.Locked && r.Digest[0]%2 == 0 })
		if i < 0 {
			// The balances alone differ, so that every run has a fork whatever its digests.
			report.Changed = append(report.Changed, protocol.Leg{Account: 1<<63 - 1, Amount: 1})
		} else {
			report.Results[i].Outcome = protocol.Refused
		}
		l.told("forked-receipt")
		return []message{m.with(l.shareOf(s.Slot, report.Items()).Encode())}
	})
}

// sayItIsTime calls for cuts that are not due, and for the deadline of each proposal
// as soon as it is made. It keeps asking for the votes to expire. It also passes its own word off as a quorum's.
func sayItIsTime(l *adversary) {
	say := func(attack string, s protocol.Claim) {
		l.tell(attack, replica.TopicShare, l.share(s, nil).Encode(), protocol.Council)
		l.tell(attack, replica.TopicLog, frame(kindEntries, l.forgeries(s, nil)...), protocol.Council)
	}
	var round atomic.Uint64 // the latest vote round that its own honest part has voted to begin, or has voted in
	l.every(50*time.Millisecond, func() {
		for _, ahead := range []uint64{1, 2, 1 << 40} {
			say("early-cut", l.net.ClockVote(protocol.Cut, l.net.Due(time.Now())+ahead, round.Load()))
		}
		l.tell("early-renewal", replica.TopicShare, l.share(protocol.RenewalClaim(round.Load()+1), nil).Encode(), protocol.Council)
	})
	l.sending = append(l.sending, func(m message) []message {
		switch s := shareIn(m).Claim; s.Kind {
		case protocol.Renewal:
			round.Store(s.Number)
		case protocol.Cut:
			round.Store(binary.BigEndian.Uint64(s.Root[len(s.Root)-16:]))
		}
		if s := shareIn(m).Claim; s.Kind == protocol.Instruction && m.peer == protocol.TitleNet.Node(0) {
			editSteps(func(lock protocol.Lock) protocol.Lock {
				say("early-deadline", protocol.Claim{Slot: protocol.Slot{Kind: protocol.Deadline}, Root: l.net.ProposalDigest(&lock.Proposal)})
				return lock
			})(l.published(s.Slot))
		}
		return []message{m}
	})
}

// forgeries returns entries in which one signature poses as a quorum: alone,
// repeated, and under the names of others.
func (l *adversary) forgeries(s protocol.Claim, items [][]byte) [][]byte {
	alone := l.share(s, items)
	repeated, renamed := alone, alone
	repeated.Shares = slices.Repeat(alone.Shares, s.Speaker().Quorum())
	renamed.Shares = slices.Clone(repeated.Shares)
	for i := range renamed.Shares {
		renamed.Shares[i].Signer = uint8(i)
	}
	return [][]byte{alone.Encode(), repeated.Encode(), renamed.Encode()}
}
