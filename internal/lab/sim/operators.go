package sim

import (
	"fmt"
	"slices"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// newISIN is the security that a governed run may list. Its genesis has only the first, and three firms.
const newISIN = "US0378331005"

// operators are the authorities' people. They move at random, and with no regard for what is
// in force, so motions clash, lapse, and lose their approvals to a change of operator.
type operators struct {
	*world
	keys     int // how many have been made
	resuming *motionStatus
}

func planMotions(w *world) {
	o := &operators{world: w}
	for range 2 + w.IntN(7) {
		w.after(w.between(0, w.healsAt-cycleTime), func() { o.move(pick(w, 3, 4, 4, 5, 5, 5, 5, 6, 7), o.changes()...) })
	}
	if w.WrongClocks {
		early := w.between(0, w.healsAt-3*cycleTime)
		w.after(early, o.leap)
		w.after(early+cycleTime, o.repair)
		w.after(early+cycleTime+w.between(0, cycleTime), o.repair)
	}
	if w.Releasing {
		for range 4 {
			w.after(w.between(0, w.healsAt-cycleTime), func() {
				members := cast.Members[:o.check.law().firms]
				o.move(pick(w, 4, 5, 7), protocol.ReleaseReservations{Member: pick(w, members...), Beneficiary: pick(w, "", "", pick(w, members...))})
			})
		}
	}
	w.after(w.healsAt, o.resume)
}

// repair sets the authorities' clocks right, and moves to set the schedule by them.
func (o *operators) repair() {
	for _, n := range o.group(protocol.Council) {
		n.skew = 0
	}
	if change, ahead := o.check.council.Network().RepairAt(o.check.closed+1, time.UnixMilli(o.Net.Origin+int64(o.now))); ahead {
		o.move(pick(o.world, 4, 5, 5, 7), change)
	}
}

// newKey returns a key that nobody has had, and notes its name.
func (o *operators) newKey() protocol.Key {
	o.keys++
	name := fmt.Sprint("key ", o.keys)
	o.check.keyNames[cast.Key(name)] = name
	return cast.Key(name)
}

func (o *operators) changes() (changes []protocol.Change) {
	law := o.check.law()
	for range pick(o.world, 1, 1, 2) {
		m, isin := o.IntN(law.firms), o.securities[o.IntN(law.assets-1)]
		member := cast.Members[m]
		choices := []protocol.Change{
			protocol.Admit{Member: cast.Members[firms-1], Key: o.newKey()}, protocol.List{ISIN: newISIN, FaceValue: 100},
			protocol.Suspend{Member: member}, protocol.ReplaceKey{Member: member, Key: o.newKey()}, protocol.Delist{ISIN: isin},
			protocol.SetCycle{MS: pick[int64](o.world, 500, 1500)}, protocol.SetCarry{Cycles: o.IntN(4)},
			protocol.SetExclusion{Rule: pick(o.world, protocol.ExcludeMember, protocol.ExcludeObligation)},
			protocol.SetDeadline{MS: pick[int64](o.world, 100, 900)}, protocol.Halt{},
			protocol.ReplaceOperator{Authority: uint8(o.IntN(protocol.Authorities)), Key: o.newKey()},
		}
		switch suspended := slices.Index(law.suspended[:], true); {
		case law.halted && o.chance(50):
			choices = []protocol.Change{protocol.Resume{}}
		case suspended >= 0 && o.chance(30):
			choices = []protocol.Change{protocol.Reinstate{Member: cast.Members[suspended]}}
		case law.delisted[1] && o.chance(30):
			choices = []protocol.Change{protocol.List{ISIN: o.securities[0], FaceValue: 100}}
		case o.chance(40):
			choices = choices[:4]
		}
		changes = append(changes, pick(o.world, choices...))
	}
	return changes
}

// move proposes a motion, for which so many operators will vote.
func (o *operators) move(support int, changes ...protocol.Change) *motionStatus {
	voters, life := o.Perm(protocol.Authorities)[:support], pick(o.world, cycleTime, 3*cycleTime, 10*cycleTime)
	m := protocol.Motion{Mover: uint8(voters[0]), Lapses: o.Net.Origin + int64(o.now+life), Note: fmt.Sprint(o.serial), Changes: changes}
	m.Repairs = o.check.law().repairs
	o.note("motion", support, changes)
	d := &motionStatus{Motion: m}
	o.check.motionStatuses[o.Net.MotionDigest(m)] = d
	for _, authority := range voters {
		o.members.pending++
		o.after(o.between(0, cycleTime/4), func() {
			o.members.pending--
			o.approve(d, authority)
		})
	}
	if _, ok := changes[0].(protocol.SetCycle); ok && o.chance(60) {
		o.after(cycleTime/3, o.leap)
	}
	return d
}

// leap puts the authorities' clocks forward, so that they say several cuts at once, as after an outage.
func (o *operators) leap() {
	for _, n := range o.group(protocol.Council) {
		if !o.healed {
			n.skew = 3 * cycleTime
		}
	}
}

func (o *operators) approve(d *motionStatus, authority int) {
	signer := o.check.law().operators[authority]
	ballot := protocol.Ballot{Motion: d.Motion, Approval: protocol.SignatureShare{Signer: uint8(authority), Signature: o.SignAs(signer, o.Net.MotionDigest(d.Motion))}}
	o.check.signedBy[string(ballot.Append(nil))] = signer
	o.members.insist(protocol.Council, machine.BallotEntry(ballot).Encode(), func() bool {
		return d.approvals[authority] || d.ended || o.check.over(d) || o.check.law().operators[authority] != signer
	})
}

// resume undoes any halt once all is healed, or nothing would come to an end.
func (o *operators) resume() {
	if d := o.resuming; o.check.law().halted && (d == nil || d.ended || o.check.over(d)) {
		o.resuming = o.move(protocol.Authorities, protocol.Resume{})
	}
	o.after(tickTime, o.resume)
}
