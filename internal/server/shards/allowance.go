package shards

import (
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

const (
	// maxAllowance is how many rows that save nothing a caller can send at once. It lets a member
	// send a whole file again after an outage.
	maxAllowance = 1 << 18
	// allowancePerSecond is how fast a spent allowance comes back by itself. At this rate one caller
	// can add about 200 MB a day to every authority's history through each process that takes rows.
	allowancePerSecond = 10
	// noOpCallRows is the least that a call costs if it saves nothing, since it may take a whole batch.
	noOpCallRows = 8

	// Peers stop vouching for an authority that has spent its own budget of such rows in a shard. It therefore
	// takes none once only noOpRowsReserve are left. From twice
	// that it takes them only from callers that have spent under lightUse, so that a few cannot shut out the rest.
	noOpRowsReserve = 1 << 16
	lightUse        = 1 << 12
	// coveredRows may be under way in a shard, and the reserve and the portions would bear it if none saved anything. Any more count as spent.
	coveredRows = 2 * noOpRowsReserve
	// lastNoOpRows is the end of the budget, which is divided among the callers for their new rows.
	lastNoOpRows = noOpRowsReserve / 4
)

// allowances bounds the rows that save nothing: retries, conflicts and refusals. The answer to such a row
// needs five signatures, so it is stored and ordered like any other, and one member could send it for ever.
// Each row that does save something earns its caller one more, because every row may need a retry.
type allowances struct {
	mu       sync.Mutex
	byCaller map[string]allowance // There are only so many members.
}

type allowance struct {
	rows float64 // It is negative if calls that were under way together took more than was left.
	asOf time.Time
}

// left returns how many rows that save nothing a caller may still send.
func (a *allowances) left(caller string, now time.Time) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int(a.current(caller, now))
}

func (a *allowances) current(caller string, now time.Time) float64 {
	last, known := a.byCaller[caller]
	if !known {
		return maxAllowance
	}
	return min(last.rows+allowancePerSecond*now.Sub(last.asOf).Seconds(), maxAllowance)
}

// charge notes how many of a call's ordered rows saved something, and how many did not.
func (a *allowances) charge(caller string, saved, noOp int, now time.Time) {
	if saved == 0 && noOp > 0 {
		noOp = max(noOp, noOpCallRows)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byCaller == nil {
		a.byCaller = map[string]allowance{}
	}
	rows := a.current(caller, now) + float64(saved-noOp)
	a.byCaller[caller] = allowance{rows: min(rows, maxAllowance), asOf: now}
}

// usableAllowance returns how much of a caller's allowance this authority can afford, with so much of its own budget left.
func usableAllowance(allowance int, originLeft int64) int {
	if originLeft < noOpRowsReserve || originLeft < 2*noOpRowsReserve && allowance < maxAllowance-lightUse {
		return 0
	}
	return allowance
}

// portions keeps a part of this origin's budget of no-op rows in one shard from the callers' allowances, and divides it equally.
// A league can spend all the rest, but not another caller's portion. The portions are renewed when the rest has come back.
type portions struct {
	mu    sync.Mutex
	drawn map[string]int64
}

// usable is usableAllowance for what the portions leave of the budget.
func (p *portions) usable(net *protocol.Network, allowance int, originLeft int64) int {
	common := originLeft - intake.NoOpPortions(net)
	if common >= noOpRowsReserve {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.drawn = nil
	}
	return usableAllowance(allowance, common)
}

// draw takes one row from a caller's portion, and reports whether there was one.
func (p *portions) draw(net *protocol.Network, caller string, originLeft int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A restart forgets what was drawn, so the budget itself is looked at as well.
	if p.drawn[caller] >= intake.NoOpPortions(net)/intake.Callers(net) || originLeft < noOpRowsReserve/2 {
		return false
	}
	if p.drawn == nil {
		p.drawn = map[string]int64{}
	}
	p.drawn[caller]++
	return true
}

// exemptions are the rows under way that needed no allowance, because they would have saved something when they were screened.
//
// Such a row may still save nothing, if other rows are ordered first. Each of those that saves something gives every
// origin one row of its budget back. The exemptions are limited so that they cannot lose more than that.
type exemptions struct {
	mu         sync.Mutex
	identities map[protocol.SideID]exemption
	byParty    map[string]int64
}

// An exemption would save so many obligations, which count against the limits of the two parties, or twice against a venue's.
type exemption struct {
	parts   int64
	limited [2]string
}

// placeOf returns the place that a row takes among the exemptions. Sides without a trade id cannot keep each other from being saved.
func placeOf(o *protocol.Obligation) protocol.SideID {
	switch o.RowKind() {
	case protocol.ModificationRow, protocol.ProvisoRow:
		return protocol.SideID{Identity: o.Identity, From: o.Side.From} // Each party has its own versions.
	case protocol.TradeRow, protocol.CancellationRow, protocol.SideRow, protocol.WithdrawalRow, protocol.CancellationRequestRow:
	}
	if o.TradeID == "" {
		return o.SideID()
	}
	return protocol.SideID{Identity: o.Identity}
}

func exemptionOf(net *protocol.Network, o *protocol.Obligation) exemption {
	if o.OneSided() {
		sender := net.FirmNamed(o.Sender()) // It must not take up the counterparty's places.
		return exemption{parts: int64(o.PartCount()), limited: [2]string{sender, sender}}
	}
	if o.FromVenue() {
		return exemption{parts: int64(o.PartCount()), limited: [2]string{o.Venue, o.Venue}}
	}
	return exemption{parts: int64(o.PartCount()), limited: [2]string{net.FirmNamed(o.Buyer), net.FirmNamed(o.Seller)}}
}

// exemptPlaces returns how many exemptions may be under way, for a caller with this allowance to be given another.
//
// A row can also lose its effect when nothing is saved: its time for acceptance may pass, or its mandate be revoked. So the
// budget must be able to bear the loss of all the exemptions. Each loss spends its caller's allowance, and a part of the
// budget is kept for callers that have spent little. Each row that they save makes room for more. The end of it is for [lastPlaces].
func exemptPlaces(allowance int, originLeft int64) int64 {
	places := originLeft - noOpRowsReserve/2
	if allowance >= maxAllowance-lightUse {
		return max(places, (originLeft-lastNoOpRows)/2)
	}
	return places
}

// lastPlaces divides the end of the budget equally, for new rows that find no other place. A league can lose all the rest, and
// its own parts, but each other caller can still have a few rows under way. A place comes back when its row is saved.
type lastPlaces struct {
	mu             sync.Mutex
	underWay, lost map[string]int64 // There are only so many callers.
}

// take reports whether a caller has a place left, and holds it until give. Lost places come back once the budget has.
func (l *lastPlaces) take(net *protocol.Network, caller string, originLeft int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.underWay == nil {
		l.underWay = map[string]int64{}
		l.lost = map[string]int64{}
	}
	if originLeft >= lastNoOpRows {
		clear(l.lost)
	}
	if l.underWay[caller]+l.lost[caller] >= max(1, (lastNoOpRows-1)/intake.Callers(net)) {
		return false
	}
	l.underWay[caller]++
	return true
}

// give ends a caller's use of some places, beside which so many of its rows gave the budget something back.
func (l *lastPlaces) give(caller string, places, saved int64) {
	if places == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.underWay[caller] -= places
	l.lost[caller] += max(0, places-saved)
}

// exempt reports whether a row may go without an allowance. If so it holds the row's place until release.
//
// An identity has one place, since one saved cancellation would leave both an obligation and its cancellation with nothing to save.
// A member has places for half of its headroom, since one saved obligation takes headroom from two members.
// A shaped trade takes one of those places for each of its parts. All callers together have no more than the given places.
func (d *batcher) exempt(net *protocol.Network, p *parcel, o *protocol.Obligation, headroom [2]int64, places int64) bool {
	c := &d.exemptions
	c.mu.Lock()
	defer c.mu.Unlock()
	if int64(len(c.identities)) >= places {
		return false
	}
	e := exemptionOf(net, o)
	if c.identities[placeOf(o)].parts > 0 || 2*(c.byParty[e.limited[0]]+e.parts-1) >= headroom[0] || 2*(c.byParty[e.limited[1]]+e.parts-1) >= headroom[1] {
		return false
	}
	if c.identities == nil {
		c.identities = map[protocol.SideID]exemption{}
		c.byParty = map[string]int64{}
	}
	c.identities[placeOf(o)] = e
	c.byParty[e.limited[0]] += e.parts
	c.byParty[e.limited[1]] += e.parts
	p.exemptions = append(p.exemptions, placeOf(o))
	return true
}

func (d *batcher) release(identities []protocol.SideID) {
	c := &d.exemptions
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, identity := range identities {
		e := c.identities[identity]
		for _, party := range e.limited {
			c.byParty[party] -= e.parts
			if c.byParty[party] == 0 {
				delete(c.byParty, party) // Its name would keep a whole request in memory.
			}
		}
		delete(c.identities, identity)
	}
}

// A screening is the state of one call while its parcels are screened.
type screening struct {
	net       *protocol.Network
	caller    string
	allowance int
	usable    int // of the allowance, in this shard
	// The latest trade date is openDate for the open cycle, and dueDate for the one that the schedule has open.
	openDate, dueDate protocol.Date
}

// awaitsCut reports whether a row's date would be called a future one only because cuts are overdue.
func (s *screening) awaitsCut(date protocol.Date) bool { return s.openDate < date && date <= s.dueDate }

// screen takes out of a parcel the rows that are not worth storing, and tells refuse why. Those are the rows that a
// member's limit or an overdue cut would keep out, and the rows that save nothing once their caller's allowance is spent.
// It returns what is left of the allowance. Usually neither is near, and no row is looked at.
// The caller must finish the parcel once its batch is done.
func (d *batcher) screen(p *parcel, sent *api.Rows, caller string, allowance int, refuse func(row int, reason protocol.Reason)) int {
	call := screening{net: d.node.Net(), caller: caller, allowance: allowance}
	uncovered := max(d.underWay.Load()-coveredRows, 0)
	call.usable = d.portions.usable(call.net, allowance, d.noOpRowsLeft[d.node.ID.Index()].Load()-uncovered)
	if call.net.MeasuresOutages() {
		_, call.openDate = call.net.Window(d.closed.Load() + 1)
		_, call.dueDate = call.net.Window(call.net.Due(d.node.Now()) + 1)
	}
	var scratch protocol.Obligation
	awaitsCut := func(row int) bool { return call.awaitsCut(sent.Read(row, &scratch).TradeDate) }
	if call.usable >= len(p.rows) && !d.limitReached.Load() && (call.openDate >= call.dueDate || !slices.ContainsFunc(p.rows, awaitsCut)) {
		return allowance
	}
	obligations := sent.Obligations(p.rows)
	var kept []int
	for some := range slices.Chunk(upTo(len(p.rows)), apiserver.RowsPerView) {
		d.shard.View(func(shard *intake.Shard) {
			for _, i := range some {
				if reason := d.admit(&call, shard, p, &obligations[i], shard.NoOpRowsLeft(d.node.ID.Index())); reason != protocol.OK {
					refuse(p.rows[i], reason)
				} else {
					kept = append(kept, i)
				}
			}
		})
	}
	if len(kept) < len(p.rows) {
		p.rows = pick(p.rows, kept)
		p.packed = intake.Packed{}
		for _, i := range kept {
			p.packed.Add(call.net, &obligations[i])
		}
	}
	return call.allowance
}

// admit says why one row of a parcel is not worth storing, with so much of this origin's budget left.
func (d *batcher) admit(call *screening, shard *intake.Shard, p *parcel, o *protocol.Obligation, originLeft int64) protocol.Reason {
	originLeft -= d.drawnUnderWay.Load()
	switch reason, saves := shard.Preview(o, p.configVersion); {
	case reason == protocol.ObligationLimit || reason == protocol.VenueLimit:
		return reason
	case reason == protocol.FutureTradeDate && call.awaitsCut(o.TradeDate) && o.FromVenue():
		return protocol.VenueLimit
	case reason == protocol.FutureTradeDate && call.awaitsCut(o.TradeDate):
		return protocol.ObligationLimit
	case saves && d.exempt(call.net, p, o, shard.Headroom(o), exemptPlaces(call.allowance, originLeft)):
	case call.usable > 0:
		call.usable--
		call.allowance--
	case saves && d.exemptLast(call, p, o, shard.Headroom(o), originLeft):
	case call.allowance > 0 && d.portions.draw(call.net, call.caller, originLeft):
		d.drawnUnderWay.Add(1)
		p.drawn++
		call.allowance--
	default:
		return protocol.RetryLimit
	}
	return protocol.OK
}

// exemptLast is exempt with one of the caller's last places. A restart forgets which were lost, so it also leaves the budget a row.
func (d *batcher) exemptLast(call *screening, p *parcel, o *protocol.Obligation, headroom [2]int64, originLeft int64) bool {
	if !d.lastPlaces.take(call.net, call.caller, originLeft) {
		return false
	}
	if !d.exempt(call.net, p, o, headroom, originLeft-1) {
		d.lastPlaces.give(call.caller, 1, 1)
		return false
	}
	p.lastPlaces++
	return true
}

// finish gives back what screening took for a parcel, of whose rows so many have been saved.
func (d *batcher) finish(p *parcel, caller string, saved int) {
	d.release(p.exemptions)
	d.lastPlaces.give(caller, p.lastPlaces, int64(saved))
	d.drawnUnderWay.Add(-p.drawn)
}

func upTo(count int) []int {
	numbers := make([]int, count)
	for i := range numbers {
		numbers[i] = i
	}
	return numbers
}
