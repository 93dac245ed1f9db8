package sim

import (
	"slices"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/quorum"
	"korvane.example/korvane/protocol"
)

// planSuccessions has the operators replace several nodes of one group, so that its retired keys and
// its Byzantine nodes may come to be a quorum.
func planSuccessions(w *world) {
	o, g := &operators{world: w}, pick(w, protocol.Groups[:]...)
	for _, i := range w.Perm(g.Size())[:2+w.IntN(3)] {
		change := w.Successor(g.Node(i))
		w.after(w.between(0, w.healsAt/2), func() { o.move(pick(w, 4, 5, 5, 6, 7), change) })
	}
}

func (w *world) newTally() *quorum.Tally {
	t := new(quorum.Tally)
	for _, h := range w.Net.HandoversAfter(0) {
		t.Succeed(h.Change.Node)
	}
	return t
}

// handOver signs the handover that is due, and offers the log the first that it lacks.
func (n *node) handOver() {
	if n.council != nil {
		if transition, due := n.council.Handover(); due && n.council.Epoch() == n.Net.Epoch() {
			n.say(machine.Bulletin{Claim: transition.Claim(n.Net.Epoch() + 1), Items: [][]byte{transition.Append(nil)}}, n.peers()...)
		}
	}
	if lacking := n.Net.HandoversAfter(n.log.epoch); len(lacking) > 0 {
		n.log.submit(n, machine.HandoverEntry(lacking[0]).Encode())
	}
}

// learn makes a handover known to all nodes at once. Each log still orders it in its
// own time. The seat's node starts again with its new keys, and on an empty disk if
// the fault budget allows.
func (w *world) learn(e machine.Entry) {
	h, ok := machine.ParseHandover(e.Encode())
	if !ok || h.Attestation.Epoch != w.Net.Epoch() || w.Net.Learn(w.Countersign(h)) != nil {
		return
	}
	w.note("handover", h.Change.Node)
	for _, ledger := range protocol.Ledgers {
		told := w.check.instructions[ledger][:w.check.council.Received(ledger)]
		if !slices.ContainsFunc(told, func(b machine.Bulletin) bool { return amends(b, h.Change) }) {
			w.fail(fiveApprove, "%s changes hands before %s has answered", h.Change.Node, ledger)
		}
	}
	for _, n := range w.nodes {
		if n.up {
			n.tally.Succeed(h.Change.Node)
		}
	}
	if n := w.nodes[h.Change.Node]; n.up {
		w.after(0, func() {
			n.crash(w.between(1, cycleTime/2))
			if n.forgetful && !w.healed {
				n.forget()
			}
		})
	}
}

func amends(instruction machine.Bulletin, change protocol.Change) bool {
	return slices.ContainsFunc(stepsOf(instruction.Items), func(step protocol.Step) bool {
		a, _ := step.(protocol.Amendment)
		return slices.Contains(a.Motion.Changes, change)
	})
}

// append adds a block, and applies the real log's rule for the end of an epoch.
func (l *log) append(block [][]byte) {
	l.blocks = append(l.blocks, block)
	l.epochs = append(l.epochs, l.epoch)
	if len(block) > 0 {
		if h, ok := machine.ParseHandover(block[0]); ok && h.Attestation.Epoch == l.epoch && l.Net.CheckHandover(h) == nil {
			l.epoch++
		}
	}
}

// handoversFirst is what an honest proposer does.
func handoversFirst(block [][]byte) {
	if i := slices.IndexFunc(block, func(entry []byte) bool { _, ok := machine.ParseHandover(entry); return ok }); i > 0 {
		block[0], block[i] = block[i], block[0]
	}
}

// revenant returns a falsehood that Byzantine nodes have signed with the keys which this log has seen retired.
func (l *log) revenant() []byte {
	b, ok := l.latest()
	b = contradict(b)
	if !ok || l.group == protocol.Council && l.chance(30) {
		b = cast.Cut(1000)
	}
	now, _ := l.Net.RosterOf(l.epoch)
	var signers []int
	for i, n := range l.world.group(b.Claim.Speaker()) {
		if now.Since(n.id) > 0 || n.byzantine {
			signers = append(signers, i)
		}
	}
	if len(signers) < b.Claim.Speaker().Quorum() || l.isRogue(b.Claim.Speaker()) {
		return nil
	}
	l.note("a quorum of retired keys and Byzantine nodes", l.group)
	return machine.Entry{Attestation: l.AttestIn(0, b.Claim, signers...), Items: b.Items}.Encode()
}
