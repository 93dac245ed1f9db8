package audit_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var (
	twiceSeeds = flag.Uint64("twice", 6, "how many stories TestAnOutageCostsNoTradeAndPassesNoMandate plays twice")
	twiceFrom  = flag.Uint64("twice-from", 0, "the seed of the first")
)

const (
	ticksInCycle, cyclesInDay = 4, 8
	ticksInDay                = ticksInCycle * cyclesInDay
	plotTicks                 = 2 * ticksInDay
	// plotSecurities lets each trade that is short have one of its own, so that none competes for another's funds.
	plotSecurities = 64
)

// traders have mandates with limits. Each trades with Bob, whose mandate has none, or with another.
var traders = []string{"ada", "cyd", "dee"}

// A plannedTrade is sent at a tick, or as soon after that as the council is there.
type plannedTrade struct {
	tick                 int
	venue, buyer, seller string
	isin                 string
	cash                 uint64
	// These are in days after the first, and zero stands for none.
	settlementDay, lastDay int
	// fundedAfter is for how many ticks of service its seller is short.
	fundedAfter int
	// heldUntil is the tick at which its buyer releases it, or zero.
	heldUntil int
}

// A plannedChange is a member's own act. A limit of zero is a revocation.
type plannedChange struct {
	tick   int
	member string
	limit  uint64
	newKey bool
}

// A plot is all that members and a venue mean to do.
type plot struct {
	carry, shards int
	turns         bool
	trades        []plannedTrade
	changes       []plannedChange
	// cutsWait lets the authorities hold cuts back. Days here are so short that they always would, so most plots stand for the middle of a longer one.
	cutsWait bool
}

func drawPlot(r *rand.Rand) (p plot) {
	p = plot{carry: r.IntN(4), shards: 1 + r.IntN(2), turns: r.IntN(3) == 0}
	short := 0
	for tick := range plotTicks {
		for range r.IntN(3) {
			i, today := r.IntN(len(traders)), tick/ticksInDay
			t := plannedTrade{tick: tick, venue: "XAMS", buyer: traders[i], seller: "bob", isin: "GILT", cash: 20 + r.Uint64N(50)}
			if r.IntN(4) == 0 {
				t.seller = traders[(i+1)%len(traders)]
			}
			switch kind := r.IntN(12); {
			case kind == 0:
				t.settlementDay = today + 1
			case kind <= 2:
				t.venue = []string{"", "XAMS"}[r.IntN(2)]
				t.fundedAfter = 1 + r.IntN((p.carry+1)*ticksInCycle+1)
			case kind == 3 && !p.turns:
				t.venue = ""
				t.lastDay = max(1, today)
				t.fundedAfter = max(1, (t.lastDay+1)*ticksInDay-tick-r.IntN(8))
			case kind <= 6 && p.turns: // Only one that is funded before its last day is sure of a turn afterwards.
				t.venue = ""
				t.lastDay = today + 1
				t.fundedAfter = max(1, t.lastDay*ticksInDay-tick-r.IntN(4))
			}
			if t.fundedAfter > 0 {
				t.isin = fmt.Sprint("SHORT", short)
				short++
			}
			p.trades = append(p.trades, t)
		}
		switch member := traders[r.IntN(len(traders))]; r.IntN(48) {
		case 0, 1, 2:
			p.changes = append(p.changes, plannedChange{tick: tick, member: member, limit: 70 + r.Uint64N(80)})
		case 3:
			p.changes = append(p.changes, plannedChange{tick: tick, member: member}, plannedChange{tick: tick + r.IntN(6), member: member, limit: 100})
		}
	}
	if r.IntN(2) == 0 {
		p.changes = append(p.changes, plannedChange{tick: plotTicks/4 + r.IntN(plotTicks), member: "dee", newKey: true})
	}
	return p
}

// addFlood has the venue send far more than a member's limit as an outage begins. Sales that members sign rely on its later purchases.
func (p *plot) addFlood(r *rand.Rand, o plannedOutage) {
	for range 20 + r.IntN(20) {
		p.trades = append(p.trades, plannedTrade{tick: o.from, venue: "XAMS", buyer: "ada", seller: "bob", isin: "GILT", cash: 51 + r.Uint64N(19)})
	}
	for cycle := range plotTicks / ticksInCycle {
		purchase := plannedTrade{tick: cycle*ticksInCycle + r.IntN(ticksInCycle), venue: "XAMS", buyer: "eve", seller: "bob", isin: spareSecurity(cycle), cash: 60}
		p.trades = append(p.trades, purchase, plannedTrade{tick: purchase.tick, buyer: "bob", seller: "eve", isin: purchase.isin, cash: 60})
	}
}

// addLastDays has the venue fill Eve's mandate in every cycle, often with a trade on its last day. Others need a release or a purchase as that day ends.
func (p *plot) addLastDays(r *rand.Rand) {
	p.cutsWait = true
	p.turns = false
	for cycle := range plotTicks / ticksInCycle {
		tick := cycle*ticksInCycle + r.IntN(ticksInCycle)
		p.trades = append(p.trades, plannedTrade{tick: tick, venue: "XAMS", buyer: "eve", seller: "bob", isin: "GILT", cash: 60, lastDay: min(r.IntN(3), tick/ticksInDay)})
	}
	for i := range 3 {
		late := func() int { return plotTicks - 1 - r.IntN(2*ticksInCycle) }
		p.trades = append(p.trades,
			plannedTrade{tick: r.IntN(ticksInDay), buyer: "eve", seller: "bob", isin: "GILT", cash: 10, lastDay: 1, heldUntil: late()},
			plannedTrade{tick: r.IntN(ticksInDay), buyer: "bob", seller: "eve", isin: spareSecurity(i), cash: 10, lastDay: 1},
			plannedTrade{tick: late(), buyer: "eve", seller: "bob", isin: spareSecurity(i), cash: 10})
	}
}

// spareSecurity names one of those that only Bob has.
func spareSecurity(i int) string { return fmt.Sprint("SPARE", i) }

// The kinds of outage.
const (
	councilDown = "the council is down"
	disksHang   = "the council's disks hang" // so its overdue cuts are ordered one by one
	ledgerDown  = "a ledger is down"
	halted      = "settlement is halted"
)

// A plannedOutage lasts from one tick up to another.
type plannedOutage struct {
	kind     string
	from, to int
	// backlogFirst says that what was held up reaches the log before the overdue cuts do.
	backlogFirst bool
}

func drawOutage(r *rand.Rand, seed uint64) plannedOutage {
	o := plannedOutage{kind: []string{councilDown, ledgerDown, disksHang, halted}[seed%4], from: ticksInCycle + r.IntN(plotTicks-ticksInCycle), backlogFirst: r.IntN(2) == 0}
	o.to = o.from + 1 + r.IntN([]int{ticksInCycle, ticksInDay, 3 * ticksInDay}[r.IntN(3)])
	if o.kind == halted { // Cuts begin and end it.
		o.from -= o.from % ticksInCycle
		o.to += ticksInCycle - o.to%ticksInCycle
	}
	return o
}

// A performance is one playing of a plot. It stands in for the members, and for the authorities' clocks.
type performance struct {
	*story.World
	plot
	outage plannedOutage
	tick   int

	sent            map[int]protocol.Obligation // what was acknowledged, by index in trades
	offered, funded map[int]bool
	changed         map[int]bool
	// limits has each member's highest so far. excused has the trades that had no outcome when a party ended its mandate,
	// and stopped those among them that were then called queued.
	limits           map[string]uint64
	excused, stopped map[int]bool
	// allowance is the most that each member can have had open when its key was replaced, less what has settled since.
	allowance map[string]int64
	ended     map[int]bool
	rekeyed   bool
	faults    []string
}

func perform(t *testing.T, version int, p plot, o plannedOutage) *performance {
	w := &performance{
		plot: p, outage: o, sent: map[int]protocol.Obligation{}, offered: map[int]bool{}, funded: map[int]bool{}, changed: map[int]bool{},
		limits: map[string]uint64{}, excused: map[int]bool{}, stopped: map[int]bool{}, allowance: map[string]int64{}, ended: map[int]bool{},
	}
	w.World = story.New(t, cast.WithVenues, func(g *protocol.Genesis) {
		g.Version, g.Shards, g.CarryCycles, g.TradeDays, g.FailDays = version, p.shards, p.carry, 7, 30
		g.Origin, g.CycleMS = cast.Today.Midnight().UnixMilli()-1, (24 * time.Hour / cyclesInDay).Milliseconds()
		for i := range plotSecurities {
			g.Securities = append(slices.Clip(g.Securities), fmt.Sprint("SHORT", i))
		}
		for i := range plotTicks / ticksInCycle {
			g.Securities = append(g.Securities, spareSecurity(i))
		}
		if p.turns {
			g.BookTotal = 8
		}
	})
	for i := range plotTicks / ticksInCycle {
		w.Deposit("bob", spareSecurity(i), 1)
	}
	for _, member := range append([]string{"bob", "eve"}, traders...) {
		w.Deposit(member, protocol.CashName, 1_000_000)
		w.Deposit(member, "GILT", 1000)
		w.limits[member] = map[bool]uint64{true: protocol.NoLimit, false: 100}[member == "bob"]
		w.give(member, w.limits[member])
	}
	for ; w.tick <= max(plotTicks, o.to) || len(w.ended) < len(w.sent); w.tick++ {
		if w.tick > 20*ticksInDay {
			t.Fatal("some trades never end")
		}
		w.step()
	}
	return w
}

func (w *performance) out(tick int) bool { return w.outage.from <= tick && tick < w.outage.to }

// served returns for how many ticks the service has been there since one began.
func (w *performance) served(since int) int {
	return w.tick - since - max(0, min(w.tick, w.outage.to)-max(since, w.outage.from))
}

func (w *performance) step() {
	o := w.outage
	if w.out(w.tick) && (o.kind == councilDown || o.kind == disksHang) {
		return
	}
	if w.out(w.tick-1) && w.Net.MeasuresOutages() {
		w.Away(uint64((w.tick-1)/ticksInCycle + 1))
	}
	if o.kind == halted && (w.tick == o.from || w.tick == o.to) {
		w.Approve(w.Motion(map[bool]protocol.Change{true: protocol.Halt{}, false: protocol.Resume{}}[w.tick == o.from]), 0, 1, 2, 3, 4)
	}
	if due := uint64(w.tick / ticksInCycle); w.tick == o.to && (o.backlogFirst || w.lastCut() < due) {
		// New trades go ahead of the cuts too, unless the only one is on time. It then comes first, as it does without an outage.
		if w.tick%ticksInCycle == 0 && w.Council.Closed()+1 == due && w.lastCut() == due {
			w.act(w.tick - 1)
		} else {
			w.act(w.tick)
		}
	}
	for due := w.lastCut(); w.Council.Closed() < due; w.noteNewKey() {
		if o.kind == disksHang {
			w.Cut()
		} else {
			w.Block(protocol.Council, w.ClockVote(protocol.Cut, due))
		}
	}
	if present := uint64(w.tick/ticksInCycle) + 1; w.Council.Closed()+1 < present && w.Council.AwayUpTo() < present { // A cut is held.
		w.Away(present)
	}
	w.settle()
	w.act(w.tick)
}

// lastCut returns the last cycle that the authorities would cut now. A wait of less than a tick takes a whole one.
func (w *performance) lastCut() uint64 {
	o, due := w.outage, uint64(w.tick/ticksInCycle)
	for cycle := w.Council.Closed() + 1; cycle <= due && w.cutsWait && (o.kind == councilDown || o.kind == disksHang); cycle++ {
		cutoff := int(cycle) * ticksInCycle
		touched, waited := o.from < cutoff && cutoff-ticksInCycle < o.to, time.Duration(w.served(cutoff))*24*time.Hour/ticksInDay
		if touched && w.served(cutoff-ticksInCycle) < ticksInCycle && waited < w.Stakes().CutWait(w.Net, cycle, due) {
			return cycle - 1
		}
	}
	return due
}

func (w *performance) settle() {
	for !w.out(w.tick) || w.outage.kind != ledgerDown {
		w.Run()
		w.watch()
		owed, _ := w.Council.Owed()
		if len(owed) == 0 || slices.ContainsFunc(owed, func(s council.Span) bool {
			return w.served(int(s.First-1)*ticksInCycle) < int(s.Last+1-s.First)*ticksInCycle
		}) {
			return
		}
		w.MakeUp()
	}
}

// act does, in their order, all that members and the venue meant to have done by a tick, and makes the deposits that are due.
func (w *performance) act(upTo int) {
	for tick := range upTo + 1 {
		for i, t := range w.trades {
			if t.tick == tick && !w.offered[i] {
				w.offered[i] = true
				w.send(i, t)
			}
			if o, sent := w.sent[i]; sent && t.heldUntil == tick && tick > 0 && !w.funded[i] {
				w.funded[i] = true
				w.Modify(o, protocol.BuyerParty, protocol.Conditions{})
			}
		}
		for i, c := range w.changes {
			if c.tick == tick && !w.changed[i] {
				w.changed[i] = true
				w.change(c)
			}
		}
	}
	for i, t := range w.trades {
		// For a last day, an outage gives back at most a cycle.
		hurries := t.lastDay != 0 && w.tick >= max(t.tick+t.fundedAfter, w.outage.to+ticksInCycle-1)
		if t.fundedAfter > 0 && !w.funded[i] && !w.out(w.tick) && w.tick > t.tick && (w.served(t.tick) >= t.fundedAfter || hurries) {
			w.funded[i] = true
			w.Deposit(t.seller, t.isin, 1)
		}
	}
}

func (w *performance) send(i int, t plannedTrade) {
	o, submit := w.NewVenueTrade(t.venue, t.buyer, t.seller, t.isin, 1, t.cash), w.SubmitBundle
	o.TradeID, o.TradeDate = fmt.Sprint("trade-", i), min(w.Today(), cast.Today.AddDays(t.tick/ticksInDay))
	if t.settlementDay != 0 {
		o.SettlementDate = cast.Today.AddDays(t.settlementDay)
	}
	if t.lastDay != 0 {
		o.LastDay = cast.Today.AddDays(t.lastDay)
	}
	o.MayHold = t.heldUntil > 0
	if t.venue == "" {
		o, submit = w.Obligation(o), w.Submit
	}
	if submit(o)[0].Reason != protocol.OK {
		return
	}
	w.sent[i] = o
	if o.MayHold {
		w.Modify(o, protocol.BuyerParty, protocol.Conditions{Hold: true})
	}
}

func (w *performance) change(c plannedChange) {
	switch {
	case c.newKey:
		w.Approve(w.Motion(protocol.ReplaceKey{Member: c.member, Key: cast.Key("new")}), 0, 1, 2, 3, 4)
	case c.member == "dee" && w.rekeyed:
	case c.limit == 0:
		m := w.NextMandate(c.member, "XAMS", 0, 0)
		m.Revoke = true
		w.Give(w.Mandate(m))
		w.noteEnd(c.member)
	default:
		w.give(c.member, c.limit)
		w.limits[c.member] = max(w.limits[c.member], c.limit)
	}
}

func (w *performance) give(member string, limit uint64) {
	m := w.NextMandate(member, "XAMS", limit, protocol.NoLimit)
	if w.Net.GrantsAllowances() {
		m = w.Allowing(protocol.MaxAllowance, m)
	}
	w.Give(m)
}

// mostLimits returns how many times its limit a member can have open. An outage may begin and end inside a cycle, and hold one cut.
func (w *performance) mostLimits() uint64 {
	if !w.Net.GrantsAllowances() || w.outage.to == 0 {
		return 1
	}
	return uint64(1 + (w.outage.to-w.outage.from)/ticksInCycle + 3)
}

func (w *performance) noteNewKey() {
	if dee, _ := w.Net.Member("dee"); !w.rekeyed && w.Council.Network().KeyReplaced(dee, 0) {
		w.rekeyed = true
		w.allowance["dee"] = int64(w.limits["dee"] * w.mostLimits())
		w.noteEnd("dee")
	}
}

func (w *performance) noteEnd(member string) {
	for i, o := range w.sent {
		if status := w.Status(o); o.FromVenue() && o.PartyOf(member) != 0 && !status.Final() {
			// One that an earlier cycle has tried, or put by, was within its mandates.
			w.excused[i] = w.excused[i] || status.Queued() || status.State == outcome.Pending
			w.stopped[i] = w.stopped[i] || status.Queued()
		}
	}
}

// watch holds the cycles that have just been committed against the mandates.
func (w *performance) watch() {
	type use struct {
		member string
		cycle  uint64
	}
	used := map[use]uint64{}
	for i, o := range w.sent {
		if w.ended[i] {
			continue
		}
		s := w.Status(o)
		if s.Final() {
			w.ended[i] = true
		} else {
			s.Cycle = w.Council.Settled()
		}
		if !o.FromVenue() || s.Reason == protocol.OverMandate || s.State == outcome.Pending {
			continue
		}
		if w.stopped[i] {
			w.faults = append(w.faults, fmt.Sprintf("beyond a mandate: trade %d was queued when one ended, and is %+v", i, s))
		}
		for _, member := range []string{o.Buyer, o.Seller} {
			used[use{member, s.Cycle}] += o.Cash
			if _, ended := w.allowance[member]; ended && s.State == outcome.Settled {
				w.allowance[member] -= int64(o.Cash)
			}
			if used[use{member, s.Cycle}] > w.limits[member]*w.mostLimits() && w.limits[member] != protocol.NoLimit || w.allowance[member] < 0 {
				w.faults = append(w.faults, fmt.Sprintf("beyond a mandate: trade %d of %s in cycle %d", i, member, s.Cycle))
			}
		}
	}
}

// A twist adds to a plot, and may move its outage.
type twist func(*rand.Rand, *plot, *plannedOutage)

var twists = map[string]twist{
	"plain":   func(*rand.Rand, *plot, *plannedOutage) {},
	"a flood": func(r *rand.Rand, p *plot, o *plannedOutage) { p.addFlood(r, *o) },
	"the end of a last day": func(r *rand.Rand, p *plot, o *plannedOutage) {
		p.addLastDays(r)
		later := max(0, (plotTicks-1-o.from)/ticksInCycle-r.IntN(4)) * ticksInCycle
		o.from, o.to = o.from+later, o.to+later
	},
}

// playTwice returns the performance with an outage, and what is wrong with it.
func playTwice(t *testing.T, version int, seed uint64, change twist) (*performance, []string) {
	r := rand.New(rand.NewPCG(seed, 57))
	p := drawPlot(r)
	o := drawOutage(r, seed)
	change(r, &p, &o)
	calm := perform(t, version, p, plannedOutage{})
	if calm.Net.GrantsAllowances() { // What would have been over anyway uses up an allowance, so the venue keeps to the mandates.
		p.trades = nil
		for i, planned := range calm.trades {
			if sent, saved := calm.sent[i]; saved && calm.Status(sent).Reason != protocol.OverMandate {
				p.trades = append(p.trades, planned)
			}
		}
		calm = perform(t, version, p, plannedOutage{})
	}
	rough := perform(t, version, p, o)
	faults := slices.Concat(calm.faults, rough.faults)
	for i, o := range calm.sent {
		first, _ := calm.Shards[calm.Net.Shard(&o.Identity)].Find(&o.Identity)
		was := calm.Status(o)
		if was.Reason == protocol.OverMandate && was.Cycle != first.Cycle {
			faults = append(faults, fmt.Sprintf("trade %d waited for room with no outage", i))
		}
		again, acknowledged := rough.sent[i]
		if !acknowledged || was.State != outcome.Settled {
			continue
		}
		if is := rough.Status(again); is.State != outcome.Settled && (is.Reason != protocol.OverMandate || !rough.excused[i]) {
			faults = append(faults, fmt.Sprintf("lost as %s: trade %d, %+v, in cycle %d", is.Reason, i, p.trades[i], is.Cycle))
		}
	}
	return rough, faults
}

// Each story is played with and without a random outage. It has short trades, last days, turns, queues, new keys and changed limits.
func TestAnOutageCostsNoTradeAndPassesNoMandate(t *testing.T) { playAllTwice(t, 3) }

func TestAnOutageCostsNoTradeAndPassesNoAllowance(t *testing.T) { playAllTwice(t, protocol.Version) }

func playAllTwice(t *testing.T, version int) {
	for name, change := range twists {
		for seed := range map[bool]uint64{true: *twiceSeeds, false: *twiceSeeds / 2}[name == "plain"] {
			seed += *twiceFrom
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				w, faults := playTwice(t, version, seed, change)
				if len(faults) > 0 {
					t.Fatalf("with %+v and %d carries:\n%s", w.outage, w.carry, strings.Join(faults, "\n"))
				}
				if report := exportOf(t, w.World).audit(); !report.Passed {
					t.Fatalf("FAILED: %v", report.Finding)
				}
			})
		}
	}
}

func TestATradeThatAQueueLetsInCostsNoLaterOne(t *testing.T) {
	if _, faults := playTwice(t, 3, 1009, twists["plain"]); len(faults) > 0 {
		t.Error(faults)
	}
}

func TestATradeThatIsSavedWhileACutIsHeldKeepsItsTime(t *testing.T) {
	for _, seed := range []uint64{56, 2150} {
		for _, version := range []int{3, protocol.Version} {
			if _, faults := playTwice(t, version, seed, twists["the end of a last day"]); len(faults) > 0 {
				t.Error(version, faults)
			}
		}
	}
}
