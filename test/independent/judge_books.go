package main

// This file keeps both ledgers' books from what clients were told, and holds every read of positions against them.
//
// Ledger transactions and commits come with the version that first reflects them. Reservations do not, so each is placed
// in a window of versions, by what had been seen before it was sent and what was sent only after it was answered.

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A window says that something happened after one version, and by another.
type window struct{ after, by uint64 }

var never = window{math.MaxUint64, math.MaxUint64}

// A movement is a change in an account at a known version, by a ledger transaction or a cycle.
type movement struct {
	version  uint64
	amount   int64
	answered int64  // for a ledger transaction
	cycle    uint64 // for a cycle
	sum      int64  // of this and all before it
}

// A book is the history of one account.
type book struct {
	movements []movement
	holds     []*hold // on it
	draws     []*hold // into it
}

func (j *judge) book(a account) *book {
	if j.books[a] == nil {
		j.books[a] = new(book)
	}
	return j.books[a]
}

func (b *book) upTo(version uint64) []movement {
	return b.movements[:sort.Search(len(b.movements), func(i int) bool { return b.movements[i].version > version })]
}

// total returns what the account holds at a version, and the draws that may or may not have changed that.
func (b *book) total(version uint64) (sure int64, maybe []int64) {
	if past := b.upTo(version); len(past) > 0 {
		sure = past[len(past)-1].sum
	}
	for i, holds := range [][]*hold{b.holds, b.draws} {
		for _, h := range holds {
			if h.to.after >= version || !h.drawn() {
				continue
			}
			if amount := h.amount * int64(2*i-1); version >= h.to.by {
				sure += amount
			} else {
				maybe = append(maybe, amount)
			}
		}
	}
	return sure, maybe
}

// reserved returns the least and the most that reservations lock at a version.
func (b *book) reserved(version uint64) (least, most int64) {
	for _, h := range b.holds {
		if h.from.by <= version && version <= h.to.after {
			least += h.amount
		}
		if h.from.after < version && version < h.to.by {
			most += h.amount
		}
	}
	return least, most
}

// leastAfter returns what is left, not reserved, after a cycle that committed at a version. It counts all that may
// have gone out by then, but only what was known to have come in by a time.
func (b *book) leastAfter(version, cycle uint64, by int64) (sum int64) {
	for _, m := range b.upTo(version) {
		if m.cycle != 0 && m.cycle <= cycle || m.cycle == 0 && (m.amount < 0 || m.answered < by) {
			sum += m.amount
		}
	}
	for _, h := range b.holds {
		if h.from.after < version && (h.ended == nil || h.drawn() || h.ended.answered >= by) {
			sum -= h.amount
		}
	}
	for _, h := range b.draws {
		if h.ended.answered < by {
			sum += h.amount
		}
	}
	return sum
}

// reachable reports whether some of the amounts sum to the target.
func reachable(target int64, amounts []int64) bool {
	return target == 0 || len(amounts) > 0 && (reachable(target, amounts[1:]) || reachable(target-amounts[0], amounts[1:]))
}

// postingsOf yields a ledger transaction's gains and losses.
func postingsOf(o *pb.Order) (list []debit) {
	for _, p := range o.Postings {
		amount := int64(p.Amount)
		switch o.Kind {
		case pb.Order_KIND_BURN:
			amount = -amount
		case pb.Order_KIND_TRANSFER:
			list = append(list, debit{account{o.From, p.Asset}, -amount})
		}
		list = append(list, debit{account{p.Member, p.Asset}, amount})
	}
	return list
}

// windows returns a function that places a request on a ledger.
func (j *judge) windows(ledger int) func(*outcome) window {
	var seen, later []mark
	for x := range answered[*pb.GetPositionsRequest, *pb.GetPositionsResponse](j) {
		if groupOf(x.Node) == ledger {
			seen = append(seen, mark{x.Got, x.r.Version})
		}
	}
	for _, o := range j.transactions {
		if o.group == ledger && o.reason() != "ID_REUSED" && o.result.Version != 0 {
			seen, later = append(seen, mark{o.answered, o.result.Version}), append(later, mark{o.firstSent, o.result.Version})
		}
	}
	for number, c := range j.cycles[1:] {
		later = append(later, mark{j.net.cutoff(uint64(number + 1)), c.version[ledger]})
	}
	seen, later = append(seen, mark{0, 0}), append(later, mark{math.MaxInt64, math.MaxUint64})
	for _, marks := range [][]mark{seen, later} {
		slices.SortFunc(marks, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	}
	for i := 1; i < len(seen); i++ {
		seen[i].value = max(seen[i].value, seen[i-1].value)
	}
	for i := len(later) - 2; i >= 0; i-- {
		later[i].value = min(later[i].value, later[i+1].value)
	}
	return func(o *outcome) window {
		return window{
			after: seen[sort.Search(len(seen), func(i int) bool { return seen[i].at >= o.firstSent })-1].value,
			by:    later[sort.Search(len(later), func(i int) bool { return later[i].at > o.answered })].value,
		}
	}
}

func (j *judge) keepBooks() {
	for _, o := range j.transactions {
		if !o.applied() {
			continue
		}
		for _, p := range postingsOf(o.transaction) {
			// The load keeps its holdings far below this, and so the books need no wider numbers.
			if j.hold(neverOverdrawn, "no ledger transaction moves more than there can be", max(p.amount, -p.amount) < 1<<60, o.transaction) {
				b := j.book(p.account)
				b.movements = append(b.movements, movement{version: o.result.Version, amount: p.amount, answered: o.answered})
			}
		}
	}
	for number, c := range j.cycles {
		for a, amount := range c.net {
			b := j.book(a)
			b.movements = append(b.movements, movement{version: c.version[ledgerOf(a.asset)], amount: amount, cycle: uint64(number)})
		}
	}
	place := []func(*outcome) window{titleNet: j.windows(titleNet), reserve: j.windows(reserve)}
	for _, h := range j.holdsAndParts() {
		q := h.made.request
		if !h.made.applied() {
			continue
		}
		h.from, h.to = place[ledgerOf(q.Asset)](h.made), never
		if h.ended != nil {
			h.to = place[ledgerOf(q.Asset)](h.ended)
		}
		b := j.book(account{q.Member, q.Asset})
		b.holds = append(b.holds, h)
		if h.drawn() {
			b := j.book(account{q.Beneficiary, q.Asset})
			b.draws = append(b.draws, h)
		}
	}
	for a, b := range j.books {
		slices.SortFunc(b.movements, func(a, b movement) int { return cmp.Compare(a.version, b.version) })
		sum := int64(0)
		for i := range b.movements {
			sum += b.movements[i].amount
			b.movements[i].sum = sum
		}
		for _, m := range b.movements {
			if m.amount < 0 {
				most, maybe := b.total(m.version)
				for _, amount := range maybe {
					most += max(0, amount)
				}
				reserved, _ := b.reserved(m.version)
				j.hold(neverOverdrawn, "a debit leaves at least what is reserved", most >= reserved, a, "at version", m.version, "has", most, "with", reserved, "reserved")
			}
		}
	}
}

// cycleAt returns the last cycle that a ledger had settled at a version.
func (j *judge) cycleAt(ledger int, version uint64) uint64 {
	return uint64(sort.Search(len(j.cycles)-1, func(i int) bool { return j.cycles[i+1].version[ledger] > version }))
}

// A view is one member's positions on one ledger at one version.
type view struct {
	ledger  int
	member  string
	version uint64
}

func positionIn(r *pb.GetPositionsResponse, asset string) *pb.Position {
	if i := slices.IndexFunc(r.Positions, func(p *pb.Position) bool { return p.Asset == asset }); i >= 0 {
		return r.Positions[i]
	}
	return &pb.Position{}
}

func (j *judge) assetsOf(ledger int) []string {
	if ledger == reserve {
		return []string{cash}
	}
	return j.net.latest().securities
}

func (j *judge) positions() {
	views := map[view]*pb.GetPositionsResponse{}
	type reader struct {
		stream int64
		ledger int
	}
	lastRead := map[reader]*pb.GetPositionsResponse{}
	for x := range answered[*pb.GetPositionsRequest, *pb.GetPositionsResponse](j) {
		q, r, ledger := x.q, x.r, groupOf(x.Node)
		asked := r.Version >= q.MinVersion && r.Cycle >= q.MinCycle
		switch asOf := q.AsOf.(type) {
		case *pb.GetPositionsRequest_Version:
			asked = asked && r.Version == asOf.Version
		case *pb.GetPositionsRequest_Cycle:
			asked = asked && r.Cycle == asOf.Cycle
		}
		if x.Kind == sdkPositions {
			before := lastRead[reader{x.Stream, ledger}]
			j.hold(sdkReads, "both ledgers are read as of one cycle", asked, x.entry, r.Cycle, "in a read of", q.GetCycle())
			j.hold(sdkReads, "a reader never goes back", r.Version >= before.GetVersion() && r.Cycle >= before.GetCycle(), x.entry, "version", r.Version, "after", before.GetVersion())
			lastRead[reader{x.Stream, ledger}] = r
		} else {
			j.hold(readsTrue, "a read is of the version or cycle asked for", asked, x.entry, q, "got", r.Version, r.Cycle)
		}
		j.hold(inOrder, "a read names the last cycle applied by its version", r.Cycle == j.cycleAt(ledger, r.Version), x.entry, "version", r.Version, "cycle", r.Cycle)
		if r.CycleEnded {
			// This is about the question, and not the version, so it has a check of its own.
			_, asOfCycle := q.AsOf.(*pb.GetPositionsRequest_Cycle)
			j.hold(readsTrue, "a cycle is said to have ended only at its last version", asOfCycle && j.cycleAt(ledger, r.Version+1) > r.Cycle, x.entry, q, "got", r.Version, r.Cycle)
			r = proto.CloneOf(r)
			r.CycleEnded = false
		}

		assets, v := q.Assets, view{ledger, q.Pass.GetMember(), r.Version}
		if len(assets) == 0 {
			assets = j.assetsOf(ledger)
			if first := views[v]; first != nil {
				j.hold(readsTrue, "a version reads the same at every replica and time", proto.Equal(first, r), x.entry, v, r, "after", first)
			}
			views[v] = r
		}
		j.hold(ownBusiness, "a ledger shows only the assets asked for, of its own", !slices.ContainsFunc(r.Positions, func(p *pb.Position) bool { return !slices.Contains(assets, p.Asset) }), x.entry, r)
		for _, asset := range assets {
			j.position(x.entry, v, asset, positionIn(r, asset))
		}
	}
	j.locksBetween(views)
}

// position holds one account in one read against its book.
func (j *judge) position(e *entry, v view, asset string, p *pb.Position) {
	a := account{v.member, asset}
	b, locked := j.book(a), int64(p.Locked)
	sure, maybe := b.total(v.version)
	right := p.Available <= maxAmount && p.Locked <= maxAmount-p.Available && reachable(int64(p.Available+p.Locked)-sure, maybe)
	least, most := b.reserved(v.version)
	j.hold(readsTrue, "what is shown as reserved is the reservations that stand", int64(p.Reserved) >= least && int64(p.Reserved) <= min(most, locked), e, v, p, "against", least, most)
	if e.Sent > j.quiet {
		j.hold(oneCertificate, "in the end each account at each replica has every committed leg, and no other", right, e, a, p, "against", sure)
		j.hold(locksHold, "in the end only standing reservations are locked", locked == least, e, a, p, "against", least)
		return
	}
	j.hold(inOrder, "a position is the sum of all ledger transactions, draws and cycles up to its version", right, e, v, p, "against", sure, maybe)
	if least > 0 {
		j.hold(locksHold, "a reservation stays locked until it is ended", locked >= least, e, v, p, "against", least)
	}
	if next := j.cycleAt(v.ledger, v.version) + 1; next < uint64(len(j.cycles)) {
		c := j.cycles[next]
		j.hold(locksHold, "no more is locked than reservations and the next cycle can want", locked-most <= c.gross[a], e, v, p, "against", most, "and", c.gross[a])
		if c.version[v.ledger] == v.version+1 && c.net[a] < 0 {
			j.hold(locksHold, "a debit is locked just before its commit", locked >= least-c.net[a], e, v, p, "against", least, "and", -c.net[a])
		}
	}
}

// locksBetween checks that from one read of an account to the next, nothing is unlocked without a certificate.
func (j *judge) locksBetween(views map[view]*pb.GetPositionsResponse) {
	var certificates [3][]uint64
	for _, c := range j.cycles {
		for _, ledger := range ledgers {
			certificates[ledger] = append(certificates[ledger], c.verdicts[ledger]...)
		}
	}
	sorted := slices.SortedFunc(maps.Keys(views), func(a, b view) int {
		return cmp.Or(a.ledger-b.ledger, cmp.Compare(a.member, b.member), cmp.Compare(a.version, b.version))
	})
	for i := 1; i < len(sorted); i++ {
		u, v := sorted[i-1], sorted[i]
		next, _ := slices.BinarySearch(certificates[v.ledger], u.version+1)
		if u.ledger != v.ledger || u.member != v.member || next == len(certificates[v.ledger]) || certificates[v.ledger][next] <= v.version {
			continue
		}
		for _, before := range views[u].Positions {
			b, freed := j.book(account{v.member, before.Asset}), uint64(0)
			for _, h := range b.holds {
				if h.to.after < v.version && h.to.by > u.version {
					freed += h.made.request.Amount
				}
			}
			if _, reserved := b.reserved(u.version); int64(before.Locked) > reserved {
				after := positionIn(views[v], before.Asset)
				j.hold(locksHold, "a cycle's lock stands from one version to the next, until a certificate", after.Locked+freed >= before.Locked, u, before, "then", v, after)
			}
		}
	}
}

// supply sums all members' holdings wherever the record has them all: at one version, or in the end at one replica.
func (j *judge) supply() {
	type census struct {
		ledger, node int
		version      uint64
	}
	counted := map[census]map[string]*pb.GetPositionsResponse{}
	for x := range answered[*pb.GetPositionsRequest, *pb.GetPositionsResponse](j) {
		c := census{groupOf(x.Node), -1, x.r.Version}
		if x.Sent > j.quiet {
			c.node, c.version = x.Node, math.MaxUint64
		}
		if counted[c] == nil {
			counted[c] = map[string]*pb.GetPositionsResponse{}
		}
		if len(x.q.Assets) == 0 {
			counted[c][x.q.Pass.GetMember()] = x.r
		}
	}
	for _, node := range slices.Concat(groups[titleNet], groups[reserve]) {
		j.hold(conserved, "in the end every replica shows every member", len(counted[census{groupOf(node), node, math.MaxUint64}]) == len(j.net.latest().members), nodeName(node))
	}
	for c, reads := range counted {
		// A member that was admitted later need not be read before it has had anything.
		if len(reads) < len(j.net.Members) || slices.ContainsFunc(j.net.latest().members, func(member string) bool {
			return reads[member] == nil && slices.ContainsFunc(j.assetsOf(c.ledger), func(asset string) bool {
				sure, maybe := j.book(account{member, asset}).total(c.version)
				return sure != 0 || maybe != nil || len(j.book(account{member, asset}).upTo(c.version)) > 0
			})
		}) {
			continue
		}
		for _, asset := range j.assetsOf(c.ledger) {
			excess := new(big.Int)
			for member, r := range reads {
				p := positionIn(r, asset)
				excess.Add(excess, new(big.Int).SetUint64(p.Available)).Add(excess, new(big.Int).SetUint64(p.Locked))
				for _, m := range j.book(account{member, asset}).upTo(c.version) {
					if m.cycle == 0 {
						excess.Sub(excess, big.NewInt(m.amount))
					}
				}
			}
			j.hold(conserved, "all holdings of an asset sum to its mints less its burns", excess.Sign() == 0, c, asset, "is out by", excess)
		}
	}
}

// refusals looks for a ledger transaction that was refused although it could certainly have been met.
func (j *judge) refusals() {
	for _, o := range j.transactions {
		if o.applied() || o.reason() == "ID_REUSED" || isBar(o.reason()) {
			continue
		}
		if o.transaction.Kind == pb.Order_KIND_MINT {
			huge := slices.ContainsFunc(o.transaction.Postings, func(p *pb.Posting) bool { return p.Amount >= 1<<60 })
			j.hold(neverOverdrawn, "a mint is refused only at the limit of supply", o.reason() == "SUPPLY_LIMIT" && huge, o.transaction, o.result)
			continue
		}
		if !j.hold(badInput, "a good ledger transaction is refused only for a shortfall", o.reason() == "SHORTFALL" && o.result.Version > 0, o.transaction, o.result) {
			continue
		}
		wanted := map[account]int64{}
		for _, p := range postingsOf(o.transaction) {
			if p.amount < 0 {
				wanted[p.account] += min(-p.amount, maxAmount-wanted[p.account])
			}
		}
		version, short := o.result.Version, false
		for a, amount := range wanted {
			b := j.book(a)
			// This is what it had before that version, less all that may have gone during it. A cycle's lock is no excuse.
			free, maybe := b.total(version - 1)
			j.saw(neverOverdrawn, "a ledger transaction refused although the account held enough, counting what was locked", free >= amount)
			for _, h := range b.holds {
				if h.from.after < version && version <= h.to.by {
					free -= h.amount
				}
			}
			for _, m := range b.upTo(version)[len(b.upTo(version-1)):] {
				maybe = append(maybe, m.amount)
			}
			for _, change := range maybe {
				free += min(0, change)
			}
			for number := j.cycleAt(o.group, version-1) + 1; number <= j.cycleAt(o.group, version) && number < uint64(len(j.cycles)); number++ {
				free -= min(j.cycles[number].gross[a], max(0, free))
			}
			short = short || free < amount
		}
		j.hold(readsTrue, "a ledger transaction refused for a shortfall may have had one", short, o.transaction, o.result)
	}
}

// refusedReservations looks for a reservation that was refused although its account could have met it at every
// version at which it can have been tried. A cycle's lock or cover is no excuse.
func (j *judge) refusedReservations() {
	place := []func(*outcome) window{titleNet: j.windows(titleNet), reserve: j.windows(reserve)}
	for id, h := range j.holds {
		if h.made.reason() != "SHORTFALL" {
			continue
		}
		q := h.made.request
		b, tried := j.book(account{q.Member, q.Asset}), place[ledgerOf(q.Asset)](h.made)
		least, _ := b.total(tried.after)
		// Within one version, the debits may all have come first.
		var credits int64
		running, version := least, tried.after
		for _, m := range b.upTo(max(tried.after, tried.by))[len(b.upTo(tried.after)):] {
			if m.version != version {
				running += credits
				credits = 0
				version = m.version
			}
			credits += max(0, m.amount)
			running += min(0, m.amount)
			least = min(least, running)
		}
		for _, other := range b.holds {
			if other.from.after < tried.by && other.to.by > tried.after {
				least -= other.amount
			}
		}
		j.hold(neverOverdrawn, "a reservation refused for a shortfall may have had one, whatever a cycle had locked", least < int64(q.Amount), id, q.Asset, q.Amount, "with at least", least, "in", tried)
	}
}
