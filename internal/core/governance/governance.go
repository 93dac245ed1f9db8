// Package governance is the pure state machine that changes a network's rules. It counts operators'
// approvals, and at each cut enacts the motions that have five.
//
// It reads only ballots, mandates, cuts and renewals, so the council and every shard each keep a copy, and agree
// on the configuration version at every place in the log without waiting for one another. Since the
// schedule is among the things that it changes, it also says what a cut closes.
//
// It keeps the members' mandates for venues, which take effect at their own place in the log.
//
// It also numbers the vote rounds. A vote for a cut counts only in the round that it names,
// so votes that wrong clocks cast at different moments cannot be saved up to make a quorum.
package governance

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const (
	// MaxOpen is how many motions one authority may have open, with its leftovers that would still be. One that floods crowds out only itself.
	MaxOpen = 16
	// maxEnded is how many motions are remembered past their time, for operators to look back on.
	maxEnded = 32
)

// A State is how far a motion has come.
type State uint8

// The states, in the order of the API's. All but Open are final.
const (
	Open State = iota + 1
	Enacted
	Lapsed
	// Void means that it could not be carried out when its turn came, that another motion decided its matter, or that its mover's key was replaced.
	Void
)

// A MotionStatus is a motion and what has become of it.
type MotionStatus struct {
	Motion    protocol.Motion
	Digest    protocol.Hash
	Approvals []protocol.SignatureShare // in rising order of signer; replaced, and never changed
	State     State
	Cycle     uint64 // the last that had been cut when it ended
}

func (d *MotionStatus) approvedBy(authority uint8) bool {
	return slices.ContainsFunc(d.Approvals, func(s protocol.SignatureShare) bool { return s.Signer == authority })
}

// voidedEarly reports whether the motion became void before it had five approvals.
func (d *MotionStatus) voidedEarly() bool {
	return d.State == Void && len(d.Approvals) < protocol.Council.Quorum()
}

// A StateMachine is the configuration version in force, and the motions that may change it.
type StateMachine struct {
	net            *protocol.Network
	closed         uint64
	round          uint64          // of the authorities' clock votes
	motionStatuses []*MotionStatus // in the order in which they were proposed
	mandates       Mandates
	allowances     allowances
	// spoilt is one more than the height of the last block with a forged ballot or mandate. It matters only within that block.
	spoilt uint64
	// ballotsEnded is the same for a switch that did not count.
	ballotsEnded uint64
}

// New returns the governance state machine as it is at genesis.
func New(net *protocol.Network) *StateMachine { return &StateMachine{net: net.Original()} }

// Clone returns a copy that can take further entries without changing the original.
func (c *StateMachine) Clone() *StateMachine {
	clone := *c
	clone.motionStatuses = make([]*MotionStatus, len(c.motionStatuses))
	for i, d := range c.motionStatuses {
		clone.motionStatuses[i] = new(*d)
	}
	return &clone
}

// Reads reports whether a governance state machine must be given the entries with such a claim.
func Reads(slot protocol.Slot) bool {
	return slot.Kind == protocol.Cut || slot.Kind == protocol.Moved || slot.Kind == protocol.Renewal || slot.Kind == protocol.Mandates
}

// Network returns the configuration version in force for the open cycle.
func (c *StateMachine) Network() *protocol.Network { return c.net }

// Closed returns the last cycle that was cut.
func (c *StateMachine) Closed() uint64 { return c.closed }

// Round returns the vote round, which is the number of renewals so far.
func (c *StateMachine) Round() uint64 { return c.round }

// ClockVote returns the vote for a cut, a balance check or a retention cut-off that would count now.
func (c *StateMachine) ClockVote(kind protocol.Kind, number uint64) protocol.Claim {
	return c.net.ClockVote(kind, number, c.round)
}

// Current reports whether a cut, a balance check or a retention cut-off was voted in this round, and under this schedule.
func (c *StateMachine) Current(s protocol.Claim) bool { return s == c.ClockVote(s.Kind, s.Number) }

// RaiseRetentionCutoff returns the oldest trade date that is remembered, after an entry that orders a retention cut-off.
func (c *StateMachine) RaiseRetentionCutoff(retentionCutoff protocol.Date, e machine.Entry) protocol.Date {
	ordered := protocol.Date(e.Claim.Number)
	if ordered <= retentionCutoff || !c.Current(e.Claim) {
		e.Ignore()
		return retentionCutoff
	}
	return ordered
}

// MotionStatuses returns the motions that are open or have lately ended, oldest first.
func (c *StateMachine) MotionStatuses() []MotionStatus {
	motionStatuses := make([]MotionStatus, len(c.motionStatuses))
	for i, d := range c.motionStatuses {
		motionStatuses[i] = *d
	}
	return motionStatuses
}

// Approved reports whether a motion that only awaits its cut has such a change.
func (c *StateMachine) Approved(such func(protocol.Change) bool) bool {
	return slices.ContainsFunc(c.motionStatuses, func(d *MotionStatus) bool {
		return d.State == Open && len(d.Approvals) >= protocol.Council.Quorum() && slices.ContainsFunc(d.Motion.Changes, such)
	})
}

// Apply takes the next entry that the governance state machine Reads, and returns the amendments that it brings about.
func (c *StateMachine) Apply(height uint64, e machine.Entry) []protocol.Amendment {
	if e.Claim.Kind == protocol.Cut {
		return c.cut(e)
	}
	if e.Claim.Kind == protocol.Mandates {
		c.ApplyMandates(height, e)
		return nil
	}
	if e.Claim.Kind == protocol.Renewal {
		if e.Claim == protocol.RenewalClaim(c.round+1) {
			c.round++
		} else {
			e.Ignore()
		}
		return nil
	}
	// Each forgery is costly to check, so the block's later ballots are postponed.
	ballot, ok := machine.BallotIn(e)
	s, switches := machine.SwitchIn(e)
	if !ok && !switches || c.spoilt == height+1 || c.ballotsEnded == height+1 {
		e.Postpone()
		return nil
	}
	if switches {
		c.takeSwitch(height, e, s)
		return nil
	}
	if !c.net.Reads(ballot.Motion) { // To an earlier release it is a forgery, like a switch that does not count.
		c.ballotsEnded = height + 1
		e.Ignore()
		return nil
	}
	switch reason, counted := c.Judge(ballot); {
	case reason == protocol.BadSignature:
		c.spoilt = height + 1
		e.Ignore()
		if !c.everApproved(ballot) {
			e.Reject(machine.BadBallot)
		}
	case reason != protocol.OK || counted:
		e.Ignore()
	default:
		return c.count(ballot)
	}
	return nil
}

// everApproved reports whether any key that the ballot's operator has had signed it. An honest proposer may have checked it by a former one.
func (c *StateMachine) everApproved(b protocol.Ballot) bool {
	digest := c.net.MotionDigest(b.Motion)
	signedBy := func(key protocol.Key) bool {
		return edsig.VerifyOnce(key, digest, b.Approval.Signature)
	}
	for _, a := range c.net.Amendments() {
		for _, change := range a.Motion.Changes {
			if r, ok := change.(protocol.ReplaceOperator); ok && r.Authority == b.Approval.Signer && signedBy(r.Key) {
				return true
			}
		}
	}
	return signedBy(c.net.Original().Operators[b.Approval.Signer])
}

// Judge says why a ballot would not count if it were ordered now, and whether its operator's approval has been counted.
func (c *StateMachine) Judge(b protocol.Ballot) (reason protocol.Reason, counted bool) {
	digest := c.net.MotionDigest(b.Motion)
	switch d := c.find(digest); {
	case !c.net.Reads(b.Motion):
		return protocol.Malformed, false
	case d != nil && d.approvedBy(b.Approval.Signer) && (d.State == Open || d.State == Enacted):
		return protocol.OK, true
	case d != nil && d.State != Open || d == nil && c.over(b.Motion):
		return protocol.MotionClosed, false
	case d != nil:
	case b.Approval.Signer != b.Motion.Mover:
		return protocol.UnknownMotion, false
	case c.tooFarAhead(b.Motion):
		return protocol.BadLapse, false
	case c.keptFor(b.Motion.Mover) >= MaxOpen, !c.affords(b.Motion):
		return protocol.TooManyMotions, false
	}
	if !c.net.Approves(digest, b.Approval) {
		return protocol.BadSignature, false
	}
	return protocol.OK, false
}

// expired reports whether an open motion's time has passed. A repair's time is the cycle that it names.
func (c *StateMachine) expired(m protocol.Motion) bool {
	if repair, ok := m.Repair(); ok {
		return repair.Cycle <= c.closed || m.Repairs < c.net.Repairs
	}
	return m.Lapses <= c.net.Opened(c.closed+1).UnixMilli()
}

// over reports whether it is too late to propose a motion. Once true it stays true, even if a repair sets the
// schedule back. Until then the motion's status is kept, so its ballots can never open it a second time.
func (c *StateMachine) over(m protocol.Motion) bool { return m.Repairs < c.net.Repairs || c.expired(m) }

// tooFarAhead reports whether a motion would stay open for longer than any may.
func (c *StateMachine) tooFarAhead(m protocol.Motion) bool {
	if m.Repairs > c.net.Repairs {
		return true
	}
	if repair, ok := m.Repair(); ok {
		return repair.Cycle > c.closed+1
	}
	return m.Lapses > c.net.Cutoff(c.closed+1).Add(protocol.MaxMotionLife).UnixMilli()
}

func (c *StateMachine) find(digest protocol.Hash) *MotionStatus {
	if i := slices.IndexFunc(c.motionStatuses, func(d *MotionStatus) bool { return d.Digest == digest }); i >= 0 {
		return c.motionStatuses[i]
	}
	return nil
}

// keptFor counts the motions that are kept on the word of a mover's present key. A leftover is remembered until it would
// have lapsed, so it counts until then. Otherwise one operator could make the list of motions longer than any client reads.
func (c *StateMachine) keptFor(mover uint8) (count int) {
	for _, d := range c.motionStatuses {
		if d.Motion.Mover == mover && (d.State == Open || d.voidedEarly() && d.approvedBy(mover) && !c.over(d.Motion)) {
			count++
		}
	}
	return count
}

// count adds an approval. The fifth approval of a repair enacts it, for the next cut may be days away.
func (c *StateMachine) count(b protocol.Ballot) (amendments []protocol.Amendment) {
	d := c.open(b.Motion)
	d.Approvals = withApproval(d.Approvals, b.Approval)
	if _, ok := d.Motion.Repair(); ok && len(d.Approvals) >= protocol.Council.Quorum() {
		amendments = c.enact(d)
		c.tidy()
	}
	return amendments
}

// open returns a motion's status, which it begins if the motion is new.
func (c *StateMachine) open(m protocol.Motion) *MotionStatus {
	digest := c.net.MotionDigest(m)
	d := c.find(digest)
	if d == nil {
		d = &MotionStatus{Motion: m, Digest: digest, State: Open}
		c.motionStatuses = append(c.motionStatuses, d)
		c.allowances[m.Mover] = c.wholeAfter(m)
	}
	return d
}

func withApproval(approvals []protocol.SignatureShare, another protocol.SignatureShare) []protocol.SignatureShare {
	approvals = append(slices.Clone(approvals), another)
	slices.SortFunc(approvals, func(a, b protocol.SignatureShare) int { return cmp.Compare(a.Signer, b.Signer) })
	return approvals
}

// cut closes every cycle up to the claim's under the old configuration version, and only then enacts anything.
func (c *StateMachine) cut(e machine.Entry) (amendments []protocol.Amendment) {
	s := e.Claim
	if s.Number <= c.closed || !c.Current(s) {
		e.Ignore()
		return nil
	}
	c.closed = s.Number
	// A switch goes first, so that nothing can void it: the nodes that it leaves behind have parted from the others since it counted.
	if i := slices.IndexFunc(c.motionStatuses, (*MotionStatus).switches); i >= 0 {
		amendments = c.enact(c.motionStatuses[i])
	}
	for _, d := range c.motionStatuses {
		if d.State != Open || len(d.Approvals) < protocol.Council.Quorum() {
			continue
		}
		amendments = append(amendments, c.enact(d)...)
	}
	c.voidLeftovers(amendments)
	c.tidy()
	return amendments
}

// enact ends a motion that has its approvals. It returns the amendment, or none if the motion is void.
func (c *StateMachine) enact(d *MotionStatus) []protocol.Amendment {
	a := protocol.Amendment{ConfigVersion: c.net.ConfigVersion + 1, Cycle: c.closed + 1, Motion: d.Motion, Approvals: d.Approvals}
	next, err := c.net.Amend(a)
	d.Cycle = c.closed
	if err != nil {
		d.State = Void
		return nil
	}
	machine.RequireKnown(next)
	d.State = Enacted
	c.allowances[d.Motion.Mover] = max(0, c.allowances[d.Motion.Mover]-costMS(d.Motion))
	c.adopt(next)
	return []protocol.Amendment{a}
}

// adopt moves to the next configuration version, in which what a replaced operator has said or spent counts no more.
func (c *StateMachine) adopt(next *protocol.Network) {
	replaced := func(s protocol.SignatureShare) bool { return next.Operators[s.Signer] != c.net.Operators[s.Signer] }
	for _, d := range c.motionStatuses {
		if d.State != Open && !d.voidedEarly() {
			continue
		}
		d.Approvals = slices.DeleteFunc(slices.Clone(d.Approvals), replaced)
		if d.State == Open && !d.approvedBy(d.Motion.Mover) {
			d.State = Void
			d.Cycle = c.closed
		}
	}
	for mover := range c.allowances {
		if next.Operators[mover] != c.net.Operators[mover] {
			c.allowances[mover] = 0
		}
	}
	c.net = next
}

// tidy lets motions lapse, and forgets the oldest of those that cannot be proposed again.
// After a repair, a motion that was dated by the wrong schedule may have too long to run, and that lapses too.
func (c *StateMachine) tidy() {
	forgettable := func(d *MotionStatus) bool { return d.State != Open && c.over(d.Motion) }
	surplus := -maxEnded
	for _, d := range c.motionStatuses {
		if d.State == Open && !d.switches() && (c.expired(d.Motion) || d.Motion.Repairs < c.net.Repairs && c.tooFarAhead(d.Motion)) {
			d.State = Lapsed
			d.Cycle = c.closed
		}
		if forgettable(d) {
			surplus++
		}
	}
	c.motionStatuses = slices.DeleteFunc(c.motionStatuses, func(d *MotionStatus) bool {
		if surplus <= 0 || !forgettable(d) {
			return false
		}
		surplus--
		return true
	})
}

// Append appends the state, for the snapshot of the state machine that keeps this copy.
func (c *StateMachine) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(c.net.AppendAmendments(b), c.closed), c.round)
	b = c.allowances.append(c.mandates.append(b))
	return wire.AppendList(b, c.motionStatuses, func(d *MotionStatus, b []byte) []byte {
		b = wire.AppendList(d.Motion.Append(b), d.Approvals, protocol.SignatureShare.Append)
		return wire.AppendUint(append(b, byte(d.State)), d.Cycle)
	})
}

// Read undoes Append.
func Read(net *protocol.Network, r *wire.Reader) *StateMachine {
	c := &StateMachine{
		net:    net.ReadConfigVersion(r),
		closed: r.Uint(),
		round:  r.Uint(),
	}
	machine.RequireKnown(c.net)
	c.mandates = readMandates(c.net, r)
	c.allowances = readAllowances(r)
	c.motionStatuses = wire.List(r, 8, func(r *wire.Reader) *MotionStatus {
		d := &MotionStatus{
			Motion:    protocol.ReadMotion(r),
			Approvals: wire.List(r, 65, protocol.ReadSignatureShare),
			State:     State(r.Byte()),
			Cycle:     r.Uint(),
		}
		r.Require(Open <= d.State && d.State <= Void)
		r.Require(!slices.ContainsFunc(d.Approvals, func(s protocol.SignatureShare) bool { return s.Signer >= protocol.Authorities }))
		if !r.Failed() {
			d.Digest = net.MotionDigest(d.Motion)
		}
		return d
	})
	return c
}
