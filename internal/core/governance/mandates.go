package governance

import (
	"cmp"
	"iter"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Standing is the last mandate that a member gave to a venue. It is zero if there has been none.
type Standing struct {
	// Number is the last that has been used. So many were Skipped since the mandate's own.
	Number, Skipped uint64
	protocol.Limits
	// These are as in [protocol.Mandate].
	Allowance   uint32
	DecidedAtMS uint64
	Revoked     bool
	// signedIn is the configuration version in which it was taken.
	signedIn uint32
	// The member has made so many changes in this cycle, which was open at the last of them.
	cycle   uint64
	changes uint32
	// givenIn is the cycle of the mandate itself, if numbers were skipped since.
	givenIn uint64
}

// Live reports whether the mandate lets the venue save trades for its member, in the present configuration version.
func (s *Standing) Live(net *protocol.Network, member protocol.Member) bool {
	return s.Number > 0 && !s.Revoked && (s.signedIn == net.ConfigVersion || !net.KeyReplaced(member, s.signedIn))
}

// ChangedIn returns the cycle that was open when the last number was used.
func (s *Standing) ChangedIn() uint64 { return s.cycle }

// Given returns the mandate's own number.
func (s *Standing) Given() uint64 { return s.Number - s.Skipped }

// GivenIn returns the cycle that was open when the mandate was taken.
func (s *Standing) GivenIn() uint64 { return cmp.Or(s.givenIn, s.cycle) }

const pageMembers = 32

type page [pageMembers]Standing

var emptyPage page

// Mandates is every member's standing with every venue at one place in the log. It is never modified, so a
// copy is free, and may be read on any goroutine. A change makes a new value that shares all its pages but one.
type Mandates struct {
	byVenue [][]*page // by venue, and then by member; a nil page is empty
	changes uint64
}

// Changes returns how many mandates the log has taken so far. It names this value among all that there have been.
func (m *Mandates) Changes() uint64 { return m.changes }

// Of returns a member's standing with a venue, which the caller must not modify.
func (m *Mandates) Of(venue protocol.Venue, member protocol.Member) *Standing {
	p := &emptyPage
	if int(venue) < len(m.byVenue) && int(member/pageMembers) < len(m.byVenue[venue]) && m.byVenue[venue][member/pageMembers] != nil {
		p = m.byVenue[venue][member/pageMembers]
	}
	return &p[member%pageMembers]
}

// To visits the members who have ever given a mandate to a venue, in order, from the first that is wanted.
func (m *Mandates) To(venue protocol.Venue, first protocol.Member) iter.Seq2[protocol.Member, *Standing] {
	return func(yield func(protocol.Member, *Standing) bool) {
		if int(venue) >= len(m.byVenue) {
			return
		}
		for member := first; int(member/pageMembers) < len(m.byVenue[venue]); member++ {
			if s := m.Of(venue, member); s.Number > 0 && !yield(member, s) {
				return
			}
		}
	}
}

// set replaces one standing. Other copies of the value do not see that.
func (m *Mandates) set(venue protocol.Venue, member protocol.Member, s Standing) {
	m.byVenue = copyWithRoom(m.byVenue, int(venue))
	m.byVenue[venue] = copyWithRoom(m.byVenue[venue], int(member/pageMembers))
	edited := new(page)
	if old := m.byVenue[venue][member/pageMembers]; old != nil {
		*edited = *old
	}
	edited[member%pageMembers] = s
	m.byVenue[venue][member/pageMembers] = edited
}

// copyWithRoom returns a copy of a list that is long enough to have this index.
func copyWithRoom[T any](list []T, index int) []T {
	return slices.Concat(list, make([]T, max(0, index+1-len(list))))
}

// Judge says why a mandate that is good in itself would not be taken while a cycle is open, and whether it is the one in force.
func (m *Mandates) Judge(net *protocol.Network, open uint64, mandate *protocol.Mandate) (reason protocol.Reason, inForce bool) {
	if reason := net.CheckMandateTerms(mandate); reason != protocol.OK {
		return reason, false
	}
	venue, _ := net.Venue(mandate.Venue)
	member, _ := net.Member(mandate.Member)
	last := m.Of(venue, member)
	live := last.Live(net, member)
	switch {
	case mandate.Skip && live && last.Given() < mandate.Number && mandate.Number <= last.Number,
		!mandate.Skip && mandate.Number == last.Given() && mandate.Limits == last.Limits && mandate.Allowance == last.Allowance && mandate.Revoke == last.Revoked && (live || last.Revoked):
		return protocol.OK, true
	case mandate.Number <= last.Number, mandate.Skip && !live && mandate.Number == last.Number+1:
		return protocol.BadMandateNumber, false
	case mandate.Number > last.Number+1:
		return protocol.FutureMandate, false
	case m.changesIn(net, open, venue, member) >= protocol.MandateQuota && !(live && mandate.Revoke):
		return protocol.QuotaSpent, false
	}
	return protocol.OK, false
}

// changesIn counts how often a member's firm has changed its mandates to a venue in a cycle.
func (m *Mandates) changesIn(net *protocol.Network, cycle uint64, venue protocol.Venue, member protocol.Member) int64 {
	return net.SumOverFirm(member, func(account protocol.Member) int64 {
		if last := m.Of(venue, account); last.cycle == cycle {
			return int64(last.changes)
		}
		return 0
	})
}

// These stand where a snapshot otherwise says whether a mandate is revoked. After extended, the allowance and the time come first.
const afterSkips, extended = 2, 3

func (m *Mandates) append(b []byte) []byte {
	b = wire.AppendUint(b, m.changes)
	for venue := range m.byVenue {
		for member, s := range m.To(protocol.Venue(venue), 0) {
			b = s.Limits.Append(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, venue), member), s.Number))
			if s.Allowance != 0 || s.DecidedAtMS != 0 {
				b = wire.AppendUint(wire.AppendUint(append(b, extended), s.Allowance), s.DecidedAtMS)
			}
			if s.Skipped > 0 {
				b = wire.AppendUint(wire.AppendUint(append(b, afterSkips), s.Skipped), s.givenIn)
			} else {
				b = wire.AppendBool(b, s.Revoked)
			}
			b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, s.signedIn), s.cycle), s.changes)
		}
	}
	return append(b, 0) // No venue has this number.
}

func readMandates(net *protocol.Network, r *wire.Reader) Mandates {
	m := Mandates{changes: r.Uint()}
	var last uint64
	for {
		venue := r.UpTo(uint64(len(net.Venues)))
		if venue == 0 {
			return m
		}
		member := r.UpTo(uint64(max(0, len(net.Members)-1)))
		s := Standing{
			Number: r.Uint(),
			Limits: protocol.ReadLimits(r),
		}
		state := r.Byte()
		if state == extended {
			s.Allowance = uint32(r.UpTo(protocol.MaxAllowance))
			s.DecidedAtMS = r.Uint()
			r.Require(s.Allowance != 0 || s.DecidedAtMS != 0)
			state = r.Byte()
		}
		s.Revoked = state == 1
		if state >= afterSkips {
			s.Skipped = r.Uint()
			s.givenIn = r.Uint()
			r.Require(state == afterSkips && s.Skipped > 0 && s.Skipped < s.Number)
		}
		s.signedIn = r.Uint32()
		s.cycle = r.Uint()
		s.changes = r.Uint32()
		r.Require(s.Number > 0 && venue<<32|member > last)
		if r.Failed() {
			return m
		}
		last = venue<<32 | member
		m.set(protocol.Venue(venue), protocol.Member(member), s)
	}
}

// A LimitChange is what one mandate did to a member's limits.
type LimitChange struct {
	Venue         protocol.Venue
	Member        protocol.Member
	Before, After protocol.Limits
	// CapBefore is the cap on the allowance that went with Before.
	CapBefore uint32
}

// Mandates returns the mandates in force. The result changes with the state machine, so copy it to keep it.
func (c *StateMachine) Mandates() *Mandates { return &c.mandates }

// ApplyMandates is Apply for an entry of mandates. It returns a change for each that was taken.
func (c *StateMachine) ApplyMandates(height uint64, e machine.Entry) (changes []LimitChange) {
	if c.spoilt == height+1 {
		e.Postpone()
		return nil
	}
	judge := func(m *protocol.Mandate) (protocol.Reason, bool) { return c.mandates.Judge(c.net, c.closed+1, m) }
	rows := machine.Rows[protocol.Mandate]{
		Read: func(r *wire.Reader) protocol.Mandate {
			m := protocol.ReadMandate(r)
			// An earlier release cannot read these.
			r.Require(!m.Skip || c.net.SkipsMandateNumbers())
			r.Require(!m.Extended() || c.net.GrantsAllowances())
			return m
		},
		Answered: func(m *protocol.Mandate) bool {
			reason, inForce := judge(m)
			return inForce || reason == protocol.BadMandateNumber || reason == protocol.FutureMandate
		},
		Postponed: func(m *protocol.Mandate) bool {
			reason, _ := judge(m)
			return reason == protocol.QuotaSpent
		},
		Check: func(mandates []protocol.Mandate) []protocol.Reason {
			reasons := c.net.CheckMandates(mandates)
			if slices.ContainsFunc(reasons, func(r protocol.Reason) bool { return r != protocol.OK }) {
				c.spoilt = height + 1
			}
			return reasons
		},
		Take: func(m *protocol.Mandate) { changes = append(changes, c.takeMandate(m)) },
	}
	rows.Apply(e)
	return changes
}

func (c *StateMachine) takeMandate(m *protocol.Mandate) LimitChange {
	venue, _ := c.net.Venue(m.Venue)
	member, _ := c.net.Member(m.Member)
	last := c.mandates.Of(venue, member)
	next := Standing{
		Number: m.Number, Limits: m.Limits, Allowance: m.Allowance, DecidedAtMS: m.DecidedAtMS, Revoked: m.Revoke,
		signedIn: c.net.ConfigVersion, cycle: c.closed + 1, changes: 1,
	}
	if m.Skip {
		next.Limits = last.Limits
		next.Allowance = last.Allowance
		next.DecidedAtMS = last.DecidedAtMS
		next.Skipped = last.Skipped + 1
		next.givenIn = last.GivenIn()
	}
	if last.cycle == next.cycle {
		next.changes += last.changes
	}
	c.mandates.set(venue, member, next)
	c.mandates.changes++
	return LimitChange{Venue: venue, Member: member, Before: last.Limits, After: next.Limits, CapBefore: last.Allowance}
}
