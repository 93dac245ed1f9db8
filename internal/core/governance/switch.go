package governance

import (
	"slices"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// takeSwitch opens a motion with all its approvals at once, for the next cut to enact. [machine.Load] has checked the readiness.
// To the nodes that it would leave behind, a switch is a forgery, which ends the block's ballots. So one that
// does not count must do the same here, or those nodes would come to another state though nothing has switched.
func (c *StateMachine) takeSwitch(height uint64, e machine.Entry, s protocol.Switch) {
	if !c.Takes(e.Epoch, s.Petition) {
		c.ballotsEnded = height + 1
		e.Ignore()
		return
	}
	c.open(s.Motion).Approvals = s.Approvals
}

// Takes reports whether a switch with this petition would count if it were ordered now, in an epoch. Only one counts at
// a time, or the nodes that two of them left behind could together be more than the fault budget. None counts while a
// handover is due, since the newcomer has signed no readiness.
func (c *StateMachine) Takes(epoch uint32, p protocol.Petition) bool {
	_, switching := c.Switching()
	return !switching && c.PetitionState(p.Motion) == Open && !c.tooFarAhead(p.Motion) && c.net.Carries(p) == nil && !machine.HandoverDue(c.net, epoch)
}

// switches reports whether the motion is a switch that has counted. The next cut enacts it, whatever happens before.
func (d *MotionStatus) switches() bool {
	_, ok := d.Motion.SetsVersion()
	return ok && d.State == Open
}

// Switching returns the switch that the next cut is to enact, if there is one.
func (c *StateMachine) Switching() (protocol.SetVersion, bool) {
	if i := slices.IndexFunc(c.motionStatuses, (*MotionStatus).switches); i >= 0 {
		return c.motionStatuses[i].Motion.SetsVersion()
	}
	return protocol.SetVersion{}, false
}

// PetitionState says what has become of a motion that sets the version, whether or not the log has had it.
func (c *StateMachine) PetitionState(m protocol.Motion) State {
	change, _ := m.SetsVersion()
	digest := c.net.MotionDigest(m)
	switch d := c.find(digest); {
	case d != nil:
		return d.State
	case c.net.Enacted(digest):
		return Enacted
	case change.Version != c.net.ProtocolVersion()+1:
		return Void
	case c.over(m):
		return Lapsed
	}
	return Open
}

// Petitions are the motions to switch the version that one authority has heard of. They are no part of the state
// machine, and authorities may differ on them. That is safe because every approval proves itself.
// The zero value is empty, and no method changes what an earlier copy holds.
type Petitions []protocol.Petition

// With adds an approval, unless it has that already. It refuses what [StateMachine.Judge] would refuse of another motion.
func (all Petitions) With(c *StateMachine, b protocol.Ballot) (_ Petitions, added bool, _ protocol.Reason) {
	digest := c.net.MotionDigest(b.Motion)
	at := slices.IndexFunc(all, func(p protocol.Petition) bool { return c.net.MotionDigest(p.Motion) == digest })
	p := protocol.Petition{Motion: b.Motion}
	if at >= 0 {
		p = all[at]
	}
	d := c.petitionStatus(p)
	switch {
	case d.approvedBy(b.Approval.Signer) && (d.State == Open || d.State == Enacted):
		return all, false, protocol.OK
	case d.State != Open && at >= 0 || c.PetitionState(b.Motion) != Open:
		return all, false, protocol.MotionClosed
	case at >= 0:
	case b.Approval.Signer != b.Motion.Mover:
		return all, false, protocol.UnknownMotion
	case c.tooFarAhead(b.Motion):
		return all, false, protocol.BadLapse
	}
	if !c.net.Approves(digest, b.Approval) {
		return all, false, protocol.BadSignature
	}
	p.Approvals = withApproval(d.Approvals, b.Approval)
	next := slices.Clone(all)
	if at >= 0 {
		next[at] = p
		return next, true, protocol.OK
	}
	next, room := next.roomFor(c, b.Motion.Mover)
	if !room {
		return all, false, protocol.TooManyMotions
	}
	return append(next, p), true, protocol.OK
}

// roomFor forgets a mover's oldest petition that has ended, if it has as many as it may.
func (all Petitions) roomFor(c *StateMachine, mover uint8) (_ Petitions, room bool) {
	count, ended := 0, -1
	for i, p := range slices.Backward(all) {
		if p.Motion.Mover != mover {
			continue
		}
		count++
		if c.petitionStatus(p).State != Open {
			ended = i
		}
	}
	if count >= MaxOpen && ended >= 0 {
		return slices.Delete(all, ended, ended+1), true
	}
	return all, count < MaxOpen
}

// Statuses says how far each petition has come, oldest first.
func (all Petitions) Statuses(c *StateMachine) []MotionStatus {
	statuses := make([]MotionStatus, len(all))
	for i, p := range all {
		statuses[i] = c.petitionStatus(p)
	}
	return statuses
}

// petitionStatus counts only what the present operators have approved.
func (c *StateMachine) petitionStatus(p protocol.Petition) MotionStatus {
	d := MotionStatus{Motion: p.Motion, Digest: c.net.MotionDigest(p.Motion), State: c.PetitionState(p.Motion)}
	d.Approvals = slices.DeleteFunc(slices.Clone(p.Approvals), func(s protocol.SignatureShare) bool { return !c.net.Approves(d.Digest, s) })
	if d.State == Open && !d.approvedBy(p.Motion.Mover) {
		d.State = Void
	}
	return d
}
