package council

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/wide"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// An Unsettled is what funding needs to know of an obligation without an outcome.
type Unsettled struct {
	Terms      netting.Obligation
	Venue      protocol.Venue
	FirstCycle uint64
	// Dated says that it has a settlement date or a last day.
	Dated          bool
	SettlementDate protocol.Date
	// HeldBy says who holds it, from the cycle HeldSince on.
	HeldBy    protocol.Party
	HeldSince uint64
	// Queued says that it waits for room under a mandate, which may not come in the next cycle.
	Queued bool
	// CloseMS is set for the close of a repo. HeldBy then speaks of its open, until that has settled.
	CloseMS uint64
}

// unsettledClose stands in the place of Queued, which no close is, if CloseMS follows.
const unsettledClose = 2

// Append appends its encoding.
func (u Unsettled) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(intake.AppendTerms(u.Terms, b), u.Venue), u.FirstCycle)
	b = wire.AppendUint(wire.AppendBool(b, u.Dated), u.SettlementDate)
	b = wire.AppendUint(append(b, byte(u.HeldBy)), u.HeldSince)
	if u.CloseMS != 0 {
		return wire.AppendUint(append(b, unsettledClose), u.CloseMS)
	}
	return wire.AppendBool(b, u.Queued)
}

// ReadUnsettled undoes [Unsettled.Append].
func ReadUnsettled(r *wire.Reader) Unsettled {
	u := Unsettled{
		Terms:          intake.ReadTerms(r),
		Venue:          protocol.Venue(r.UpTo(protocol.MaxVenues)),
		FirstCycle:     r.Uint(),
		Dated:          r.Bool(),
		SettlementDate: protocol.Date(r.Uint32()),
		HeldBy:         protocol.Party(r.Byte()),
		HeldSince:      r.Uint(),
	}
	last := r.UpTo(unsettledClose)
	u.Queued = last == 1
	if last == unsettledClose {
		u.CloseMS = r.Uint()
	}
	return u
}

// A Funding sums one member's unsettled obligations by the rules with which the coming cycles will try them. Nothing is decided by it.
//
// Obligations can be taken out again, and the sums can pass from one committed cycle to another. So they can be kept as trades come and go.
type Funding struct {
	net     *protocol.Network
	member  protocol.Member
	settled uint64
	bars    lastBars
	groups  map[fundingKey]*fundingGroup
}

// A fundingKey is what some obligations have in common, if they fall due together and are in doubt together.
type fundingKey struct {
	date protocol.Date
	// first is their first cycle, unless that has been committed.
	first uint64
	// limited says that their first cycle has yet to hold them against a venue's mandates, or the limits of dated obligations.
	limited, dated bool
	venue          protocol.Venue
	// closeMS is set for the closes of repos, which fall due at a time and not on a date.
	closeMS uint64
}

// tried returns the first cycle without a commit in which a group is due.
func (f *Funding) tried(key fundingKey) uint64 {
	cycle := f.net.FirstCycleFrom(max(key.first, f.settled+1), key.date)
	if key.closeMS != 0 {
		return f.net.FirstCycleAt(cycle, time.UnixMilli(int64(key.closeMS)))
	}
	return cycle
}

type fundingGroup struct {
	obligations, onHold uint64
	flows               map[protocol.Asset]flow
}

// A flow is what goes out of one account, and what comes in. Doubtful is what comes in besides, unless a limit rejects it.
type flow struct {
	out, in, doubtful wide.Uint
	// obligations counts those that move the account, even if nothing may be counted on.
	obligations uint64
}

func (f flow) plus(other flow) flow {
	return flow{out: f.out.Plus(other.out), in: f.in.Plus(other.in), doubtful: f.doubtful.Plus(other.doubtful), obligations: f.obligations + other.obligations}
}

func groupAt[K comparable](groups map[K]*fundingGroup, key K) *fundingGroup {
	if groups[key] == nil {
		groups[key] = &fundingGroup{flows: map[protocol.Asset]flow{}}
	}
	return groups[key]
}

// NewFunding returns an empty count of what a member had open after a committed cycle, or has saved since.
func NewFunding(net *protocol.Network, member protocol.Member, settled uint64) *Funding {
	bars, _ := barsIn((*latestConfig)(net), net.Amendments(), 0)
	return &Funding{net: net, member: member, settled: settled, bars: bars, groups: map[fundingKey]*fundingGroup{}}
}

// Size returns about how many bytes of memory the sums take.
func (f *Funding) Size() (bytes int) {
	for _, group := range f.groups {
		bytes += 640 + 128*len(group.flows)
	}
	return bytes
}

// Counted says how an obligation went into the sums, which is all that they need to take it out again. It is never zero.
type Counted uint8

// The bits of a Counted.
const (
	countedAtAll Counted = 1 << iota
	// CountedOnHold says that a party holds it.
	CountedOnHold
	countedNew      // Its first cycle had no commit.
	countedMoves    // It has flows.
	countedProceeds // What it brings in may be counted on.
)

// Add counts an obligation. It returns zero if that has a name which the configuration version lacks.
func (f *Funding) Add(u *Unsettled) Counted {
	if !knowsTerms(f.net, u.Terms) || int(u.Venue) > len(f.net.Venues) {
		return 0
	}
	how := countedAtAll
	if u.FirstCycle > f.settled {
		how |= countedNew
	}
	if u.CloseMS == 0 {
		how |= f.ruleOn(u, keyOf(u, how))
	} else if u.HeldBy == 0 && (*cycleRules)(f.net).barOf(u.Terms) == protocol.OK && f.bars.ofLots().ReasonForClose(u.FirstCycle, u.Terms) == protocol.OK {
		how |= countedMoves | countedProceeds
	} else {
		how |= countedMoves // A close's proceeds are not counted on if a hold may yet keep its open from settling.
	}

	group := groupAt(f.groups, keyOf(u, how))
	group.obligations++
	if how&CountedOnHold != 0 {
		group.onHold++
	}
	f.eachFlow(u, how, func(asset protocol.Asset, part flow) { group.flows[asset] = group.flows[asset].plus(part) })
	return how
}

// ruleOn says how an obligation counts that is no close of a repo.
func (f *Funding) ruleOn(u *Unsettled, key fundingKey) (how Counted) {
	if u.HeldBy != 0 {
		how |= CountedOnHold
	}
	own := protocol.BuyerParty
	if u.Terms.Seller == f.member {
		own = protocol.SellerParty
	}
	// A cycle that was cut before the last hold or release goes by the holds before it, which may have been any.
	holdsApply := u.HeldSince == 0 || u.HeldSince <= f.tried(key)
	if u.HeldBy&own == 0 || !holdsApply {
		how |= countedMoves
	}
	// What is barred must still be funded, since an attempt that had already begun may settle it.
	if u.HeldBy == 0 && holdsApply && !u.Queued && f.bars.reasonFrom(u.FirstCycle, u.Terms, u.Venue) == protocol.OK {
		how |= countedProceeds
	}
	return how
}

// Remove takes out an obligation that Add has counted. Its holds and its queue may have changed since.
func (f *Funding) Remove(u *Unsettled, how Counted) {
	key := keyOf(u, how)
	group := f.groups[key]
	group.obligations--
	if how&CountedOnHold != 0 {
		group.onHold--
	}
	f.eachFlow(u, how, func(asset protocol.Asset, part flow) {
		sums := group.flows[asset]
		group.flows[asset] = flow{out: sums.out.Minus(part.out), in: sums.in.Minus(part.in), obligations: sums.obligations - 1}
		if sums.obligations == 1 {
			delete(group.flows, asset)
		}
	})
	if group.obligations == 0 {
		delete(f.groups, key)
	}
}

func keyOf(u *Unsettled, how Counted) fundingKey {
	key := fundingKey{date: u.SettlementDate, closeMS: u.CloseMS}
	if how&countedNew != 0 {
		key.first = u.FirstCycle
		key.limited = u.Venue != 0 || u.Dated
		key.dated = u.Dated
		key.venue = u.Venue
	}
	return key
}

// eachFlow visits what an obligation adds to the member's accounts. A free delivery or a payment alone has only one flow.
func (f *Funding) eachFlow(u *Unsettled, how Counted, visit func(protocol.Asset, flow)) {
	if how&countedMoves == 0 {
		return
	}
	given, got := protocol.Cash, u.Terms.Security
	gives, gets := u.Terms.Cash, u.Terms.Quantity
	if u.Terms.Seller == f.member {
		given, got = got, given
		gives, gets = gets, gives
	}
	if gives > 0 {
		visit(given, flow{out: wide.Of(gives), obligations: 1})
	}
	if gets > 0 && how&countedProceeds != 0 {
		visit(got, flow{in: wide.Of(gets), obligations: 1})
	} else if gets > 0 {
		visit(got, flow{obligations: 1})
	}
}

func knowsTerms(net *protocol.Network, o netting.Obligation) bool {
	return int(max(o.Buyer, o.Seller)) < len(net.Members) && int(o.Security) <= len(net.Securities)
}

// Limited reports whether anything is to come in that a mandate or a limit may yet reject. Otherwise [Doubts] do not matter.
func (f *Funding) Limited() bool {
	for key, group := range f.groups {
		if key.limited && group.bringsAnything() {
			return true
		}
	}
	return false
}

func (g *fundingGroup) bringsAnything() bool {
	for _, sums := range g.flows {
		if sums.in != (wide.Uint{}) {
			return true
		}
	}
	return false
}

// Doubts says which new obligations may be rejected untried.
type Doubts struct {
	// Outlook is finished, and has all the obligations. Without one, they are all in doubt.
	Outlook *Outlook
	// Settled is the last cycle that had a commit by then. An outlook says nothing of that one, or of any before it.
	Settled uint64
}

// about also says whether the doubt is only for a commit that has come since.
func (d Doubts) about(member protocol.Member, key fundingKey) (doubted, overtaken bool) {
	switch {
	case !key.limited:
		return false, false
	case d.Outlook == nil:
		return true, false
	case key.first <= d.Settled:
		return true, true
	}
	over := d.Outlook.Overrun(key.venue, member)
	return key.first <= over.Mandate || key.dated && key.first <= over.Dated, false
}

// Needs is what a member must have for all its unsettled obligations to settle.
type Needs struct {
	// Days has what is due by the next cut-off, and then each later settlement date. The first of those is today, if some close falls due later in it.
	Days   []DayNeeds
	OnHold uint64
	// Early has the later settlement dates that count under the first day. Each is for the obligations that were saved up to a cycle.
	Early map[protocol.Date]uint64
	// Overtaken says that some proceeds are in doubt only because their cycle has been committed since.
	Overtaken bool
}

// DayNeeds counts the obligations that fall due on a day, and has a need for each asset that they move, in order.
type DayNeeds struct {
	Day         protocol.Date
	Obligations uint64
	Assets      []Need
}

// A Need has one account's sums over all that is due by a day.
type Need struct {
	Asset   protocol.Asset
	Out, In *big.Int
	// Needed is what the account must have if every counterparty performs. IfAdmitted is the same if nothing in doubt is rejected.
	Needed, IfAdmitted *big.Int
}

// Needs adds up what has been counted, given the day of the next cut-off and a cycle that has been cut. It changes nothing.
func (f *Funding) Needs(today protocol.Date, closed uint64, doubts Doubts) Needs {
	return f.NeedsBy(0, today, closed, doubts)
}

// NeedsBy is Needs for one who names the cycle of the next cut-off. Authorities then agree on which closes come later, though they have yet to agree on a cut.
func (f *Funding) NeedsBy(next uint64, today protocol.Date, closed uint64, doubts Doubts) Needs {
	for key := range f.groups {
		closed = max(closed, max(key.first, 1)-1) // A shard may be ahead of whoever told of the cuts.
	}
	needs := Needs{Early: map[protocol.Date]uint64{}}
	cycles, days := map[uint64]*fundingGroup{}, map[protocol.Date]map[uint64]*fundingGroup{}
	for key, group := range f.groups {
		var due *fundingGroup
		tried := f.tried(key)
		// A cycle that was cut too early keeps its day, with or without a repair of the schedule, and so tries an obligation before its date.
		day, laterToday := min(key.date, protocol.DateOf(f.net.FallsDue(tried))), false
		if key.closeMS != 0 {
			day = max(today, protocol.DateOf(f.net.FallsDue(tried)))
			laterToday = tried > max(closed, cmp.Or(next, closed+1))
		}
		if day > today && tried > closed || laterToday {
			if days[day] == nil {
				days[day] = map[uint64]*fundingGroup{}
			}
			due = groupAt(days[day], tried)
		} else {
			due = groupAt(cycles, tried)
			if key.date > today {
				needs.Early[key.date] = max(needs.Early[key.date], tried)
			}
		}
		doubted, overtaken := doubts.about(f.member, key)
		needs.Overtaken = needs.Overtaken || overtaken && group.bringsAnything()
		needs.OnHold += group.onHold
		due.obligations += group.obligations
		for asset, sums := range group.flows {
			if doubted {
				sums = flow{out: sums.out, doubtful: sums.in}
			}
			due.flows[asset] = due.flows[asset].plus(sums)
		}
	}

	soFar := runningFlows{}
	needs.Days = []DayNeeds{soFar.settle(today, cycles)}
	for _, day := range slices.Sorted(maps.Keys(days)) {
		needs.Days = append(needs.Days, soFar.settle(day, days[day]))
	}
	return needs
}

type runningFlows map[protocol.Asset]flow

// settle adds a day's cycles to the flows. They settle one by one, so what comes in with a later one does not fund an earlier one.
func (r runningFlows) settle(day protocol.Date, cycles map[uint64]*fundingGroup) DayNeeds {
	type peak struct{ needed, ifAdmitted wide.Uint }
	needs, peaks := DayNeeds{Day: day}, map[protocol.Asset]peak{}
	for _, number := range slices.Sorted(maps.Keys(cycles)) {
		cycle := cycles[number]
		needs.Obligations += cycle.obligations
		for asset, sums := range cycle.flows {
			sums = sums.plus(r[asset])
			r[asset] = sums
			peaks[asset] = peak{needed: toCover(peaks[asset].needed, sums.out, sums.in), ifAdmitted: toCover(peaks[asset].ifAdmitted, sums.out, sums.in.Plus(sums.doubtful))}
		}
	}
	for _, asset := range slices.Sorted(maps.Keys(peaks)) {
		needs.Assets = append(needs.Assets, Need{
			Asset: asset, Out: r[asset].out.Big(), In: r[asset].in.Big(), Needed: peaks[asset].needed.Big(), IfAdmitted: peaks[asset].ifAdmitted.Big(),
		})
	}
	return needs
}

// toCover returns the least balance, of so much or more, that pays for what goes out beside what comes in.
func toCover(least, out, in wide.Uint) wide.Uint {
	if least.Plus(in).Less(out) {
		return out.Minus(in)
	}
	return least
}
