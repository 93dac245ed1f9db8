package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// A law is the model of one configuration version. Keys are known by their names in the cast.
type law struct {
	since         uint64 // its first cycle
	firms, assets int
	keys          [firms]string
	operators     [protocol.Authorities]string
	suspended     [firms]bool
	delisted      [assets]bool
	// These say from which cycle each was last suspended or delisted.
	suspendedFrom [firms]uint64
	delistedFrom  [assets]uint64
	halted        bool
	carry         uint64
	replaced      int // nodes

	venueKeys          [2]string
	venueSuspended     [2]bool
	venueSuspendedFrom [2]uint64

	// The cycle's length has been changed so many times, the last at the cut-off of a cycle.
	schedules      uint64
	after          uint64
	start, cycleMS int64
	repairs        uint32
}

func (l *law) cutoff(cycle uint64) int64 { return l.start + int64(cycle-l.after)*l.cycleMS }

func (l *law) has(a protocol.Account) bool {
	return int(a.Member()) < l.firms && int(a.Asset()) < l.assets
}

// key returns the name of a member's key, or nothing for an issuer or a firm that is yet to be admitted.
func (l *law) key(member string) string {
	if m := slices.Index(cast.Members, member); m >= 0 {
		return l.keys[m]
	}
	return ""
}

// A motionStatus is the model of a motion.
type motionStatus struct {
	protocol.Motion
	approvals [protocol.Authorities]bool
	ended     bool
}

func (d *motionStatus) support() (count int) {
	for _, approved := range d.approvals {
		if approved {
			count++
		}
	}
	return count
}

// A statute is the model of governance.
type statute struct {
	laws           []law  // by configuration version
	round          uint64 // of the clock votes
	motionStatuses map[protocol.Hash]*motionStatus
	open           []*motionStatus
	keyNames       map[protocol.Key]string
	// signedBy names the key that signed a ledger transaction, a request or a ballot, by its encoding.
	signedBy map[string]string
	// parties names the keys that signed an obligation.
	parties map[protocol.Obligation][2]string
	// refused holds what intake was right to refuse at the time, though it might take it at another.
	refused map[refusal]bool
}

type refusal struct {
	protocol.Obligation
	protocol.Reason
}

func newStatute(w *world) statute {
	first := law{
		since: 1, firms: min(firms, len(w.Net.Members)), assets: min(assets, 1+len(w.Net.Securities)),
		carry: uint64(w.Net.CarryCycles), start: w.Net.Origin, cycleMS: w.Net.CycleMS,
	}
	copy(first.keys[:], cast.Members[:first.firms])
	copy(first.venueKeys[:], cast.Venues)
	for i := range first.operators {
		first.operators[i] = fmt.Sprint(protocol.Council.Node(i), " operator")
	}
	return statute{
		laws: []law{first}, motionStatuses: map[protocol.Hash]*motionStatus{}, keyNames: map[protocol.Key]string{},
		signedBy: map[string]string{}, parties: map[protocol.Obligation][2]string{}, refused: map[refusal]bool{},
	}
}

// law returns the latest.
func (s *statute) law() *law { return &s.laws[len(s.laws)-1] }

func (s *statute) lawOf(cycle uint64) *law {
	i := len(s.laws) - 1
	for i > 0 && s.laws[i].since > cycle {
		i--
	}
	return &s.laws[i]
}

// expired reports whether an open motion has had its time.
func (c *checker) expired(d *motionStatus) bool {
	if repair, ok := d.Changes[0].(protocol.RepairSchedule); ok {
		return repair.Cycle <= c.closed || d.Repairs != c.law().repairs
	}
	return d.Lapses <= c.law().cutoff(c.closed)
}

// over reports whether it is too late to propose a motion.
func (c *checker) over(d *motionStatus) bool { return c.expired(d) || d.Repairs != c.law().repairs }

// bars says why a law allows no new business between two members in an asset.
func (c *checker) bars(l *law, one, other, asset string) protocol.Reason {
	switch a, b := c.Account(one, asset), c.Account(other, asset); {
	case l.suspended[a.Member()] || l.suspended[b.Member()]:
		return protocol.MemberSuspended
	case l.delisted[a.Asset()]:
		return protocol.SecurityDelisted
	}
	return protocol.OK
}

// outlived reports whether both keys that signed a row had been replaced when a cycle was open.
func (c *checker) outlived(o protocol.Obligation, cycle uint64) bool {
	eitherGood := func(l law) bool { return l.key(o.Buyer) == c.parties[o][0] || l.key(o.Seller) == c.parties[o][1] }
	// A cut may enact several laws, and only the last of them is ever in force.
	return !eitherGood(*c.lawOf(cycle)) && !slices.ContainsFunc(c.laws, func(l law) bool { return l.since > cycle && eitherGood(l) })
}

// forbids says why intake may now save nothing for this row, if it would otherwise.
func (c *checker) forbids(o protocol.Obligation) protocol.Reason {
	l, first := c.law(), c.identities[o.Identity]
	switch {
	case o.FromVenue():
		return c.forbidsVenue(o)
	case first != nil && c.outlived(o, first.first), first != nil && o.Cancel && c.answerTo(o).Cycle != 0 && c.outlived(o, first.cancelled):
		return protocol.KeyReplaced
	case first != nil && (!o.Cancel || c.answerTo(o) != protocol.Answer{}):
		if c.parties[o] != [2]string{l.key(o.Buyer), l.key(o.Seller)} || c.bars(l, o.Buyer, o.Seller, o.ISIN) != protocol.OK {
			c.note("retry that would now be refused", o.Identity)
		}
		return protocol.OK
	case c.parties[o] != [2]string{l.key(o.Buyer), l.key(o.Seller)}:
		return protocol.KeyReplaced
	case first != nil:
		return protocol.OK
	case o.Cancel && c.Net.CancelsRefusedTrades() && !(l.suspended[c.Account(o.Buyer, o.ISIN).Member()] && l.suspended[c.Account(o.Seller, o.ISIN).Member()]):
		return protocol.OK
	case c.bars(l, o.Buyer, o.Seller, o.ISIN) == protocol.OK && o.Venue != "" && l.venueSuspended[slices.Index(cast.Venues, o.Venue)]:
		return protocol.VenueSuspended
	}
	return c.bars(l, o.Buyer, o.Seller, o.ISIN)
}

// strikes says why the latest attempt at a cycle must reject, untried, an obligation that is due.
func (c *checker) strikes(o *saved, cycle uint64) protocol.Reason {
	l := &c.cycles[cycle-1].law
	a, b := c.Account(o.Buyer, o.ISIN), c.Account(o.Seller, o.ISIN)
	switch {
	case o.cancelled == cycle:
		return protocol.Cancelled
	case o.over && !c.Net.MeasuresOutages():
		return protocol.OverMandate
	case o.first < l.suspendedFrom[a.Member()] || o.first < l.suspendedFrom[b.Member()]:
		return protocol.MemberSuspended
	case o.first < l.delistedFrom[a.Asset()]:
		return protocol.SecurityDelisted
	case o.FromVenue() && o.first < l.venueSuspendedFrom[slices.Index(cast.Venues, o.Venue)]:
		return protocol.VenueSuspended
	case o.over:
		return protocol.OverMandate
	}
	return protocol.OK
}

// count takes a ballot, and reports whether it was no forgery. One that is ends the block for ballots.
func (c *checker) count(e machine.Entry) bool {
	ballot, _ := wire.Parse(e.Items[0], protocol.ReadBallot)
	d, authority := c.motionStatuses[c.Net.MotionDigest(ballot.Motion)], ballot.Approval.Signer
	opens := !slices.Contains(c.open, d)
	switch {
	case d.ended || d.approvals[authority] || opens && (authority != d.Mover || c.over(d)):
	case c.signedBy[string(e.Items[0])] != c.law().operators[authority]:
		c.note("ballot by a replaced key")
		return false
	case opens:
		c.open = append(c.open, d)
		fallthrough
	default:
		d.approvals[authority] = true
		if _, repair := d.Changes[0].(protocol.RepairSchedule); repair && d.support() == 5 {
			d.ended = true
			c.enact(d)
			c.lapse()
		}
	}
	return true
}

// cut closes cycles, and then enacts what five have approved.
func (c *checker) cut(s protocol.Claim) {
	if s.Number <= c.closed {
		return
	}
	if binary.BigEndian.Uint64(s.Root[len(s.Root)-8:]) != c.law().schedules {
		c.note("cut by an old schedule", s.Number)
		return
	}
	if binary.BigEndian.Uint64(s.Root[len(s.Root)-16:]) != c.round {
		c.note("cut by expired votes", s.Number)
		return
	}
	several := s.Number > c.closed+1
	c.noteCut(s.Number)
	c.closed = s.Number
	decided := map[string]bool{}
	for _, d := range c.open {
		if d.ended || d.support() < 5 {
			continue
		}
		d.ended = true
		if !c.enact(d) {
			continue
		}
		for _, change := range d.Changes {
			decided[matterOf(change)] = true
		}
		if several {
			c.note("enacted by a cut of several cycles")
		}
	}
	for _, d := range c.open {
		leftover, spared := false, false
		for _, change := range d.Changes {
			_, ousts := change.(protocol.ReplaceOperator)
			leftover = leftover || decided[matterOf(change)]
			spared = spared || ousts && !decided[matterOf(change)]
		}
		if !d.ended && leftover && !spared {
			d.ended = true
			c.note("leftover motion", d.Changes)
		}
	}
	c.lapse()
}

// matterOf names what a change decides.
func matterOf(change protocol.Change) string {
	switch change := change.(type) {
	case protocol.Halt, protocol.Resume:
		return "the halt"
	case protocol.Suspend:
		return "the standing of " + change.Member
	case protocol.Reinstate:
		return "the standing of " + change.Member
	case protocol.SuspendVenue:
		return "the standing of " + change.Venue
	case protocol.ReinstateVenue:
		return "the standing of " + change.Venue
	case protocol.List:
		return "the listing of " + change.ISIN
	case protocol.Delist:
		return "the listing of " + change.ISIN
	case protocol.ReplaceKey:
		return "the key of " + change.Member
	case protocol.ReplaceVenueKey:
		return "the key of " + change.Venue
	case protocol.ReplaceOperator:
		return fmt.Sprint("operator ", change.Authority)
	case protocol.ReplaceNode:
		return fmt.Sprint("node ", change.Node)
	case protocol.ReleaseReservations:
		return change.String()
	}
	return fmt.Sprintf("%T", change) // A run admits only one member.
}

// lapse ends the motions that have had their time.
func (c *checker) lapse() {
	for _, d := range c.open {
		if !d.ended && c.expired(d) {
			d.ended = true
			c.note(fmt.Sprint("lapsed with ", d.support()))
		}
	}
	c.open = slices.DeleteFunc(c.open, func(d *motionStatus) bool { return d.ended })
}

func (c *checker) enact(d *motionStatus) bool {
	old, next := *c.law(), *c.law()
	next.since = c.closed + 1
	for _, change := range d.Changes {
		if !c.amend(&next, change) {
			c.note("void motion", d.Changes)
			return false
		}
	}
	for _, change := range d.Changes {
		c.note(fmt.Sprintf("enacted %T", change), change)
		if release, ok := change.(protocol.ReleaseReservations); ok {
			c.releases = append(c.releases, release)
		}
	}
	if next.repairs != old.repairs {
		c.keepExpired()
	}
	c.laws = append(c.laws, next)
	if next.halted && uint64(len(c.cycles)) > c.committed {
		c.cycles[c.committed].halts++
	}
	for _, other := range c.open {
		for i := range other.approvals {
			if other.approvals[i] && !other.ended && next.operators[i] != old.operators[i] {
				c.note("approval dropped")
				other.approvals[i] = false
				other.ended = i == int(other.Mover)
			}
		}
	}
	return true
}

// amend makes one change, and reports whether that could be done.
func (c *checker) amend(l *law, change protocol.Change) bool {
	set := func(flag *bool, to bool) (changed bool) {
		changed = *flag != to
		*flag = to
		return changed
	}
	member := func(name string) int { return slices.Index(cast.Members, name) }
	asset := func(isin string) int { return 1 + slices.Index(c.securities, isin) }
	switch change := change.(type) {
	case protocol.Admit:
		l.firms++
		l.keys[firms-1] = c.keyNames[change.Key]
		return l.firms <= firms
	case protocol.Suspend:
		l.suspendedFrom[member(change.Member)] = l.since
		return set(&l.suspended[member(change.Member)], true)
	case protocol.Reinstate:
		return set(&l.suspended[member(change.Member)], false)
	case protocol.ReplaceKey:
		l.keys[member(change.Member)] = c.keyNames[change.Key]
	case protocol.SuspendVenue:
		l.venueSuspendedFrom[slices.Index(cast.Venues, change.Venue)] = l.since
		return set(&l.venueSuspended[slices.Index(cast.Venues, change.Venue)], true)
	case protocol.ReinstateVenue:
		return set(&l.venueSuspended[slices.Index(cast.Venues, change.Venue)], false)
	case protocol.ReplaceVenueKey:
		l.venueKeys[slices.Index(cast.Venues, change.Venue)] = c.keyNames[change.Key]
	case protocol.List:
		if asset(change.ISIN) < l.assets {
			return set(&l.delisted[asset(change.ISIN)], false)
		}
		l.assets++
	case protocol.Delist:
		l.delistedFrom[asset(change.ISIN)] = l.since
		return set(&l.delisted[asset(change.ISIN)], true)
	case protocol.SetCycle:
		l.schedules++
		l.start = l.cutoff(c.closed) // by the old schedule
		l.after = c.closed
		l.cycleMS = change.MS
	case protocol.RepairSchedule:
		earlier := change.CutoffMS < l.cutoff(change.Cycle)
		l.schedules++
		l.repairs++
		l.after = c.closed
		l.start = change.CutoffMS - l.cycleMS
		return earlier
	case protocol.SetCarry:
		l.carry = uint64(change.Cycles)
	case protocol.Halt:
		return set(&l.halted, true)
	case protocol.Resume:
		return set(&l.halted, false)
	case protocol.ReplaceNode:
		l.replaced++
	case protocol.ReplaceOperator:
		l.operators[change.Authority] = c.keyNames[change.Key]
	}
	return true
}

// compareConfigVersions holds the council and every shard against the model, after each block.
func (c *checker) compareConfigVersions() {
	net := c.council.Network()
	if int(net.ConfigVersion) != len(c.laws)-1 || net.Since != c.law().since || c.council.Closed() != c.closed {
		c.fail(fiveApprove, "the council has configuration version %d from cycle %d with %d closed, not %d from %d with %d",
			net.ConfigVersion, net.Since, c.council.Closed(), len(c.laws)-1, c.law().since, c.closed)
	}
	for i, shard := range c.replicas[protocol.Council].shards {
		if !bytes.Equal(shard.Network().AppendAmendments(nil), net.AppendAmendments(nil)) {
			c.fail(fiveApprove, "shard %d and the council have different amendments", i)
		}
	}
}

// checkReserve checks that a reservation was allowed under some configuration version that the block has seen.
func (c *checker) checkReserve(q protocol.Request, laws []law) {
	if !slices.ContainsFunc(laws, func(l law) bool {
		return c.signedBy[string(q.Append(nil))] == l.key(q.Member) && c.bars(&l, q.Member, q.Beneficiary, q.Asset) == protocol.OK
	}) {
		c.fail(fiveApprove, "reservation %s is made by a replaced key, for a suspended member, or in a delisted security", q.ID)
	}
}

// ungoverned says what governance has yet to finish, if anything.
func (c *checker) ungoverned() string {
	if c.law().halted || slices.ContainsFunc(c.open, func(d *motionStatus) bool { return d.support() >= 5 }) {
		return "settlement is halted, or a motion awaits its cut"
	}
	if _, unsealed := c.council.Unsealed(); unsealed {
		return "an amendment has no seal"
	}
	for _, l := range c.logs {
		if int(l.epoch) != c.law().replaced && c.rogue == nil {
			return "a seat has yet to change hands"
		}
	}
	return ""
}

// checkSeals follows the amendments as a member would, from the genesis.
func (c *checker) checkSeals() {
	net := c.Net
	for i, seal := range c.council.Seals() {
		var err error
		path := c.council.Network().AmendmentPath(uint64(i), net.Roster().Amendments().Size)
		if net, err = net.AmendSealed(c.council.Network().Amendments()[i], seal, path); err != nil {
			c.fail(fiveApprove, "amendment %d does not prove itself: %v", i+1, err)
			return
		}
	}
}
