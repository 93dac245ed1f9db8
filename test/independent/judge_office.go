package main

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A feed is one member's outcomes in one shard.
type feed struct {
	member string
	shard  uint64
}

// A partyTo is an obligation as one of its parties sees it.
type partyTo struct {
	member string
	*trade
}

// A place is a cursor.
type place struct{ cycle, first, row uint64 }

func placeOf(c *pb.Cursor) place { return place{c.GetCycle(), c.GetFirstCycle(), uint64(c.GetRow())} }

func (a place) compare(b place) int {
	return cmp.Or(cmp.Compare(a.cycle, b.cycle), cmp.Compare(a.first, b.first), cmp.Compare(a.row, b.row))
}

// A line is what one cycle did with one obligation.
type line struct {
	place
	*trade
}

// byFeed sorts the saved obligations into their parties' feeds.
func (j *judge) byFeed() map[feed][]*trade {
	feeds := map[feed][]*trade{}
	for id, t := range j.obligations() {
		shard := j.net.shard(id)
		feeds[feed{id.buyer, shard}], feeds[feed{id.seller, shard}] = append(feeds[feed{id.buyer, shard}], t), append(feeds[feed{id.seller, shard}], t)
	}
	return feeds
}

// says reports whether an outcome has an obligation's terms, and its state after a cycle.
func (j *judge) says(o *pb.Outcome, t *trade, cycle uint64) bool {
	state := pb.Status_STATE_CARRIED
	if cycle < t.first {
		state, cycle = pb.Status_STATE_PENDING, 0
	} else if cycle == t.final.Cycle {
		state = t.final.State
	} else if j.waits(t, cycle) {
		state = pb.Status_STATE_WAITING
	}
	for cycle > t.first && cycle < t.final.Cycle && !j.listed(t, cycle) {
		cycle-- // The status is as of the last change.
	}
	return sameObligation(o, t) &&
		o.Status.GetState() == state && o.Status.Cycle == cycle && o.Status.FirstCycle == t.first
}

// feeds holds every page against the whole feed, as it follows from the statuses. A page that is exactly the stretch
// between its two cursors leaves no gap and makes no repeat, whichever nodes give the pages around it.
func (j *judge) feeds() {
	trades := j.byFeed()
	rows := map[partyTo]uint64{}
	j.rows = rows
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		for _, o := range x.r.Outcomes {
			if x.Kind != sdkFeed && o.Obligation != nil {
				rows[partyTo{x.q.Pass.GetMember(), j.listedIn(o)}] = uint64(o.Row)
			}
		}
	}
	whole := map[feed][]line{}
	lines := func(f feed) []line {
		if whole[f] == nil {
			for _, t := range trades[f] {
				for cycle := t.first; cycle <= t.final.Cycle; cycle++ {
					if j.listed(t, cycle) {
						whole[f] = append(whole[f], line{place{cycle, t.first, rows[partyTo{f.member, t}]}, t})
					}
				}
			}
			slices.SortFunc(whole[f], func(a, b line) int { return a.compare(b.place) })
		}
		return whole[f]
	}
	stretch := func(f feed, from, to place) []line {
		find := func(p place) int {
			i, _ := slices.BinarySearchFunc(lines(f), p, func(l line, p place) int { return l.compare(p) })
			return i
		}
		return lines(f)[find(from):max(find(from), find(to))]
	}

	streams, reached := map[string][]*pb.Outcome{}, map[string]uint64{}
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		member := x.q.Pass.GetMember()
		if x.Kind == sdkFeed {
			streams[member], reached[member] = append(streams[member], x.r.Outcomes...), x.r.Next.GetCycle()
			continue
		}
		if x.r.Early {
			j.hold(feedsWhole, "a node that is early says nothing else", len(x.r.Outcomes) == 0, x.entry)
			continue
		}
		if x.q.ExceptionsOnly {
			continue
		}
		from, next := placeOf(x.q.From), placeOf(x.r.Next)
		want := stretch(feed{member, uint64(x.q.Shard)}, from, slices.MinFunc([]place{next, {cycle: x.q.ToCycle + 1}}, place.compare))
		j.hold(feedsWhole, "a page is exactly the outcomes between its cursors", next.compare(from) > 0 && x.q.ToCycle < j.net.open(x.Got) &&
			slices.EqualFunc(x.r.Outcomes, want, func(o *pb.Outcome, l line) bool {
				return j.says(o, l.trade, l.cycle) && uint64(o.Row) == l.row && (l.cycle < l.final.Cycle || sameOutcome(o.Status, l.final) && j.toldFairly(l.trade, member, o.Status))
			}), x.entry, member, "shard", x.q.Shard, from, "to", next, "has", len(x.r.Outcomes), "of", len(want))
	}
	for member, got := range streams {
		var want []line
		for cycle := range reached[member] {
			for shard := range uint64(j.net.Shards) {
				want = append(want, stretch(feed{member, shard}, place{cycle: cycle}, place{cycle: cycle + 1})...)
			}
		}
		j.hold(feedsWhole, "the SDK's feed, stopped and resumed through every fault, has each outcome once and in order",
			slices.EqualFunc(got, want, func(o *pb.Outcome, l line) bool { return j.says(o, l.trade, l.cycle) }), member, "has", len(got), "of", len(want))
	}
	j.previews(trades)
}

// previews checks the lists from which a member works out what to fund.
func (j *judge) previews(trades map[feed][]*trade) {
	type partID struct {
		identity
		part uint32
	}
	for x := range answered[*pb.GetUnsettledRequest, *pb.GetUnsettledResponse](j) {
		after, listed := x.q.From.GetCycle(), map[partID]*pb.Outcome{}
		for _, o := range x.r.Outcomes {
			listed[partID{identity: identityOf(cmp.Or(o.Obligation, new(pb.Obligation))), part: o.PartOf.GetPart()}] = o
		}
		right, wrong := len(listed) == len(x.r.Outcomes), any("a repeat")
		for _, t := range trades[feed{x.q.Pass.GetMember(), uint64(x.q.Shard)}] {
			// The batches are those of the first answers that came back, so the true ones may be earlier.
			doomed := t.cancelled.cycle != 0
			for cycle := max(t.first, after+1); doomed && cycle < t.cancelled.cycle; cycle++ {
				doomed = j.beforeItsDate(t, cycle) // A cancellation loses only to an earlier cycle that tries the obligation.
			}
			cancelledBy := t.cancelled.batch
			if t.open != nil { // A cancellation is sure to take a close only in its first cycle.
				doomed, cancelledBy = t.open.cancelled.cycle == t.first, t.open.cancelled.batch
			}
			id := partID{identity: identityOf(t.saved), part: t.partOf.GetPart()}
			o, good := listed[id], false
			if delete(listed, id); o != nil {
				good = t.final.Cycle > after && j.says(o, t, after) && !(doomed && cancelledBy <= x.q.ToBatch)
			} else {
				good = t.final.Cycle <= after || doomed || t.batch > x.q.ToBatch || x.r.Next.GetCycle() <= after
			}
			if !good {
				right, wrong = false, []any{identityOf(t.saved), o, t.final, t.cancelled.cycle}
			}
		}
		if !x.r.Early {
			j.hold(previewsTrue, "what is unsettled is all that was saved and has no outcome, less what is sure to be cancelled", right && len(listed) == 0, x.entry, "after cycle", after, wrong, len(listed))
		}
	}
}

// overruns holds what authorities left in doubt against what the members' mandates then rejected.
func (j *judge) overruns(trades map[feed][]*trade) {
	for x := range answered[*pb.GetOverrunsRequest, *pb.GetOverrunsResponse](j) {
		member, doubts := x.q.Pass.GetMember(), map[string]uint64{}
		for _, o := range x.r.Overruns {
			doubts[o.Venue] = o.MandateCycle
		}
		founded := map[string]bool{}
		for shard, batch := range x.q.ToBatches {
			for _, t := range trades[feed{member: member, shard: uint64(shard)}] {
				o := t.saved
				founded[o.Venue] = founded[o.Venue] || t.first == doubts[o.Venue] && (!within(t) || len(t.queued) > 0 || j.inDoubt(member, t, x.r.AfterCycle, trades))
				// Only beside a party without limits is it certain whose mandate a trade was over.
				own := !slices.Contains(trusting, member) && (slices.Contains(trusting, o.Buyer) || slices.Contains(trusting, o.Seller))
				if own && over(t) && t.batch <= batch && t.first > x.r.AfterCycle {
					j.hold(previewsTrue, "a new trade that is over the caller's mandate is left in doubt", t.first <= doubts[o.Venue], x.entry, member, o, "of cycle", t.first, x.r)
				}
			}
		}
		for venue, cycle := range doubts {
			if cycle != 0 {
				j.hold(previewsTrue, "an overrun is of a trade that can have been over the caller's own mandate", founded[venue] && !slices.Contains(trusting, member), x.entry, member, x.r)
			}
		}
	}
}

// accountStatements holds balances and movements against the books.
func (j *judge) accountStatements() {
	for x := range answered[*pb.GetBalancesRequest, *pb.GetBalancesResponse](j) {
		ledger, got := groupOf(x.Node), map[string]int64{}
		if !j.hold(statementsTrue, "a statement is of a committed cycle", x.q.Cycle < uint64(len(j.cycles)), x.entry) {
			continue
		}
		for _, b := range x.r.Balances {
			got[b.Asset] += int64(b.Amount)
		}
		for _, asset := range j.assetsOf(ledger) {
			sure, maybe := j.book(account{x.q.Pass.GetMember(), asset}).total(j.cycles[x.q.Cycle].version[ledger])
			j.hold(statementsTrue, "a cycle's balance is that of the books, however long ago", reachable(got[asset]-sure, maybe), x.entry, x.q.Pass.GetMember(), asset, "cycle", x.q.Cycle, got[asset], "against", sure, maybe)
		}
	}
	type sum struct {
		cycle      uint64
		asset      string
		settlement bool
	}
	for x := range answered[*pb.GetMovementsRequest, *pb.GetMovementsResponse](j) {
		if x.r.NextCycle <= x.q.ToCycle || x.q.ToCycle >= uint64(len(j.cycles)) {
			continue
		}
		ledger, member, excess := groupOf(x.Node), x.q.Pass.GetMember(), map[sum]int64{}
		for _, m := range x.r.Movements {
			if m.Kind != pb.Movement_KIND_DRAW {
				excess[sum{m.Cycle, m.Asset, m.Kind == pb.Movement_KIND_SETTLEMENT}] += m.Amount
				continue
			}
			h := cmp.Or(j.holds[usedID{council, member, m.Id}], j.holds[usedID{council, m.Counterparty, m.Id}])
			j.hold(statementsTrue, "a draw in a statement took place", h.causeOf(member, m) != nil, x.entry, m)
		}
		for _, asset := range j.assetsOf(ledger) {
			b := j.book(account{member, asset})
			for cycle := x.q.Cycle; cycle <= x.q.ToCycle; cycle++ {
				for _, m := range b.upTo(j.cycles[cycle].version[ledger])[len(b.upTo(j.cycles[cycle-1].version[ledger])):] {
					excess[sum{cycle, asset, m.cycle != 0}] -= m.amount
				}
			}
		}
		maps.DeleteFunc(excess, func(_ sum, amount int64) bool { return amount == 0 })
		j.hold(statementsTrue, "a cycle's movements are its net leg and the ledger transactions since the cycle before", len(excess) == 0, x.entry, member, excess)
	}
}

// ended reports whether a conclusion is how its obligation did end.
func (j *judge) ended(c cycleOutcomes) bool {
	id := identityOf(c.terms)
	t := j.obligation(id, c.part)
	return t != nil && differences(c.terms, j.trades[id].saved) == 0 && c.cycle == t.final.Cycle && c.reason == t.final.Refusal.GetReason()
}

func (j *judge) proofs() {
	for x := range answered[*pb.GetOutcomeProofRequest, *pb.GetOutcomeProofResponse](j) {
		id, caller := x.q.Identity, x.q.Pass.GetMember()
		if caller != id.Buyer && caller != id.Seller {
			j.hold(ownBusiness, "a conclusion is only for the parties", x.r.Status.GetState() == pb.Status_STATE_UNSPECIFIED && x.r.Proof == nil, x.entry)
			continue
		}
		if x.r.Proof == nil {
			j.hold(provable, "an authority withholds its proof only while there is no outcome", x.r.Status == nil || !isFinal(x.r.Status), x.entry, x.r)
			continue
		}
		c, digest, err := j.net.provenOutcome(x.r.Proof)
		j.hold(provable, "an authority proves the true ending, and no other",
			err == nil && proto.Equal(identityOf(c.terms).message(), id) && c.part == x.q.Part && j.ended(c) && digest == j.cycles[c.cycle].digest, x.entry, c, err)
	}
	for _, e := range j.notesOf(noteOutcomeProof) {
		c, digest, err := j.net.testified(e.Bytes)
		j.hold(provable, "a testimony holds by the genesis alone, and has the true ending and commit",
			err == nil && c.terms.TradeId == e.Text && j.ended(c) && digest == j.cycles[c.cycle].digest, e.Text, c, err)
		j.saw(shapesHold, "a part proved through the SDK", c.part != 0)
		j.saw(provable, "a testimony of "+cmp.Or(c.reason, "settlement"), true)
	}
}

// audited holds the audit's figures against what members saw.
func (j *judge) audited() {
	var saved, settled uint64
	for _, t := range j.obligations() {
		saved++
		if t.final.GetState() == pb.Status_STATE_SETTLED {
			settled++
		}
	}
	var supply int64
	for a, b := range j.books {
		if n := len(b.movements); a.asset == cash && n > 0 {
			supply += b.movements[n-1].sum
		}
	}
	for _, e := range j.notesOf(noteExport) {
		j.hold(auditHolds, "the history is exported", e.Code == "0", e.Code, e.Text)
	}
	for _, e := range j.notesOf(noteAudit) {
		report := parseAudit(e.Text)
		f := report.Figures
		j.hold(auditHolds, "the export passes the audit", e.Code == "0" && report.Passed, e.Code, e.Text)
		j.hold(auditHolds, "the audit's figures are those that members saw", f.Saved == saved && f.Settled == settled && f.Rejected == saved-settled && f.Open == 0 &&
			f.Cash == supply && f.Amendments == j.net.latest().number && f.Handovers == int(j.net.epoch()) &&
			f.Commits < uint64(len(j.cycles)) && bytes.Equal(f.LastCommit, j.cycles[f.Commits].digest[:]), e.Text, "against", saved, settled, supply)
	}
	for _, e := range j.notesOf(noteForgery) {
		j.hold(auditHolds, "an export with one bit changed fails", e.Code == "3" && !parseAudit(e.Text).Passed, e.Code, e.Text)
	}
}
