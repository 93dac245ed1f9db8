package main

// This file judges mandates, venues' trades and their limits.
//
// No answer gives a place in the log. So a mandate or a trade is placed between the time at which it was first sent
// and its first answer, and two trades of one shard and cycle are placed by their rows in a party's feed.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A grant is a mandate that is not wrong in itself. It was in force if it has been answered.
type grant struct {
	*pb.Mandate
	digest              hash
	firstSent, answered int64
	// point is the one that its first answer named.
	point string
}

func (n *network) faceValue(isin string) uint64 {
	return cmp.Or(n.FaceValues[isin], n.DefaultFaceValue)
}

// openBundles notes the bundle in which each venue's trade was sent.
func (j *judge) openBundles() {
	j.envelopes = map[*pb.Obligation]envelope{}
	for x := range sent[*pb.SubmitRequest, *pb.SubmitResponse](j) {
		if x.q.Bundle == nil {
			continue
		}
		digest, whole := j.net.bundleDigest(x.q.Bundle, x.q.Obligations)
		for _, o := range x.q.Obligations {
			j.envelopes[o] = envelope{bundle: x.q.Bundle, digest: digest, whole: whole}
		}
		j.saw(venueOrdinary, "a bundle with omissions", len(x.q.Bundle.Omitted) > 0)
	}
}

// earned returns the reason that a row of the record has earned in a configuration version.
func (j *judge) earned(ed *configVersion, o *pb.Obligation) string {
	if oneSided(o) {
		return j.net.checkOneSided(ed, o)
	}
	if bundled(o) {
		return j.net.checkBundled(ed, o, j.envelopes[o])
	}
	return j.net.checkObligation(ed, o)
}

// answerProofs verifies a response's proofs, and returns a function that gives the claim of each row that has one.
func (j *judge) answerProofs(q *pb.SubmitRequest, r *pb.SubmitResponse) func(row int) (attestation, error) {
	item := func(row int) enc {
		o, a := q.Obligations[row], r.Answers[row]
		if oneSided(o) {
			return signedSide(o).text(reasonOf(a)).uint(a.Cycle).raw(encodeDiffers(o, a)).raw(encodeMatch(a.Match))
		}
		e := enc{}.raw(obligationTerms(o))
		if o.Cancel {
			e = enc{1}.raw(e)
		}
		if bundled(o) {
			leaf := bundleLeaf(q.Bundle.GetSeed(), o)
			e = e.raw(leaf[:saltSize])
		} else {
			e = e.raw(o.BuyerSignature).raw(o.SellerSignature)
		}
		return e.text(reasonOf(a)).uint(a.Cycle).raw(encodeDiffers(o, a))
	}
	ranges := map[uint32]error{}
	rangeHolds := func(number uint32, head treeHead) error {
		var rows []int
		for row, a := range r.Answers {
			if a.Attestation != nil && *a.Attestation == number {
				rows = append(rows, row)
			}
		}
		slices.SortFunc(rows, func(a, b int) int { return cmp.Compare(r.Answers[a].Index, r.Answers[b].Index) })
		var leaves []hash
		for i, row := range rows {
			if a := r.Answers[row]; a.Index != r.Answers[rows[0]].Index+uint32(i) || len(a.Path) > 0 {
				return errors.New("the answers of a range are not neighbours, or have paths of their own")
			}
			leaves = append(leaves, item(row).leaf())
		}
		if int(number) >= len(r.RangePaths) || !head.hasRange(uint64(r.Answers[rows[0]].Index), leaves, r.RangePaths[number]) {
			return errors.New("the range path does not lead to the root")
		}
		j.saw(ackProved, "a range path", true)
		return nil
	}
	return func(row int) (attestation, error) {
		answer := r.Answers[row]
		number := *answer.Attestation
		a, err := j.net.attested(r.Attestations[number])
		head := treeHead{size: a.count, root: a.root}
		switch {
		case err != nil:
			return a, err
		case a.kind != kindAnswers || a.stream != j.net.shard(identityOf(q.Obligations[row])):
			return a, fmt.Errorf("the claim is of kind %d and stream %d", a.kind, a.stream)
		case q.RangePaths:
			if _, checked := ranges[number]; !checked {
				ranges[number] = rangeHolds(number, head)
			}
			return a, ranges[number]
		case !head.has(item(row), inclusion{index: uint64(answer.Index), path: answer.Path}):
			return a, errors.New("the path does not lead to the root")
		}
		return a, nil
	}
}

// mandates finds the mandates that were in force, in order.
func (j *judge) mandates() {
	offered := map[hash]*grant{}
	type refusal struct {
		*entry
		*grant
	}
	var misnumbered, overtaken, confirmed []refusal
	for x := range sent[*pb.SubmitMandatesRequest, *pb.SubmitMandatesResponse](j) {
		for i, m := range x.q.Mandates {
			earns := func(ed *configVersion) string { return j.net.checkMandate(ed, m) }
			var result *pb.Result
			if x.r != nil && j.hold(readsTrue, "there is an answer for each row", len(x.r.Results) == len(x.q.Mandates), x.entry) {
				result = x.r.Results[i]
			}
			if result != nil && j.wrongInItself(x.entry, m, result.Refusal, earns) || atTheDoor(earns(j.net.latest())) {
				continue
			}
			digest := j.net.mandateDigest(m)
			g := cmp.Or(offered[digest], &grant{Mandate: m, digest: digest, firstSent: x.Sent})
			offered[digest] = g
			g.firstSent = min(g.firstSent, x.Sent)
			switch reason := result.GetRefusal().GetReason(); {
			case result == nil:
			case reason == "":
				g.answered, g.point = cmp.Or(g.answered, x.Got), cmp.Or(g.point, x.Point)
				confirmed = append(confirmed, refusal{entry: x.entry, grant: g})
			case reason == "BAD_MANDATE_NUMBER" || reason == "FUTURE_MANDATE":
				misnumbered = append(misnumbered, refusal{entry: x.entry, grant: g})
				if reason == "BAD_MANDATE_NUMBER" {
					overtaken = append(overtaken, refusal{entry: x.entry, grant: g})
				}
			default:
				j.hold(mandatesBind, "a good mandate is refused only for its number or its key", reason == "KEY_REPLACED" && earns(j.newest(x.Got)) == reason, x.entry, m, reason)
			}
		}
	}
	j.grants = map[mandateID][]*grant{}
	for _, g := range slices.SortedFunc(maps.Values(offered), func(a, b *grant) int { return cmp.Compare(a.Number, b.Number) }) {
		id := mandateID{member: g.Member, venue: g.Venue}
		if g.answered != 0 && j.hold(mandatesBind, "one mandate is taken for each number, with no gap", g.Number == uint64(len(j.grants[id]))+1, g.Mandate) {
			j.grants[id] = append(j.grants[id], g)
			j.saw(mandatesBind, "a revocation", g.Revoke)
		}
	}
	isLast := func(g *grant) bool {
		given := j.grants[mandateID{member: g.Member, venue: g.Venue}]
		return len(given) > 0 && given[len(given)-1] == g
	}
	for _, c := range confirmed {
		if j.atRest(c.entry) {
			j.hold(mandatesBind, "in the end no authority takes an old mandate again", isLast(c.grant), c.entry, c.Mandate)
		}
	}
	for _, c := range overtaken {
		j.hold(mandatesBind, "a mandate is refused for its number only once another has that number, or a later one",
			c.Number == 0 || slices.ContainsFunc(j.grants[mandateID{member: c.Member, venue: c.Venue}], func(g *grant) bool {
				return g != c.grant && g.Number >= c.Number && g.firstSent < c.Got
			}), c.entry, c.Mandate)
	}
	for _, c := range misnumbered {
		if j.atRest(c.entry) {
			j.hold(mandatesBind, "in the end a repeat of the mandate in force is not refused for its number", !isLast(c.grant), c.entry, c.Mandate)
		}
		j.saw(mandatesBind, "an authority that lagged refused a mandate whose turn had come", c.answered > c.Got)
	}
}

// grantsDuring returns the mandates that can have been the last at some moment between two times. Nil stands for none.
func (j *judge) grantsDuring(member, venue string, from, to int64) (possible []*grant) {
	given := slices.Concat([]*grant{nil}, j.grants[mandateID{member: member, venue: venue}])
	for i, g := range given {
		if (g == nil || g.firstSent < to) && (i+1 == len(given) || given[i+1].answered > from) {
			possible = append(possible, g)
		}
	}
	return possible
}

// live reports whether a mandate lets the venue trade in a configuration version. The load never gives a member an old key again.
func (j *judge) live(g *grant, ed *configVersion) bool {
	return g != nil && !g.Revoke && j.net.verify(ed.keys[g.Member], g.digest, g.Signature)
}

// liveGrants returns the mandates under which a party's trade can have been saved.
func (j *judge) liveGrants(member string, t *trade) []*grant {
	return slices.DeleteFunc(j.grantsDuring(member, t.saved.Venue, t.firstSent, t.acknowledged), func(g *grant) bool {
		return !j.live(g, j.net.configVersionOf(t.first))
	})
}

// unmandated checks a refusal of a trade that was ordered after a time, in a batch.
func (j *judge) unmandated(e *entry, o *pb.Obligation, batch uint64, after int64) {
	lacking := false
	for _, ed := range j.inForce(after, e.Got) {
		for _, member := range []string{o.Buyer, o.Seller} {
			lacking = lacking || j.earned(ed, o) == "" && ed.barsObligation(o) == "" &&
				slices.ContainsFunc(j.grantsDuring(member, o.Venue, after, e.Got), func(g *grant) bool { return !j.live(g, ed) })
		}
	}
	j.hold(mandatesBind, "NO_MANDATE goes only to a venue's trade of which a party had no live mandate", bundled(o) && lacking, e, o)
	t := j.trades[identityOf(o)]
	j.hold(judgedOnce, "no change of a mandate refuses a retry of what is saved", t.saved == nil || t.batch >= batch, e, o)
}

// An exposure is what a mandate's limits bound.
type exposure struct{ cash, face uint64 }

func (a exposure) plus(b exposure) exposure {
	return exposure{cash: a.cash + b.cash, face: a.face + b.face}
}

func (j *judge) exposureOf(member string, t *trade) exposure {
	e := exposure{cash: t.saved.Cash}
	if member == t.saved.Seller {
		e.face = t.saved.Quantity * j.net.faceValue(t.saved.Isin)
	}
	return e
}

// allows reports whether a mandate has room for a sum that includes a trade's own part. A purchase adds no face amount, so the face limit does not judge it.
func (g *grant) allows(sum, own exposure) bool {
	return sum.cash <= g.CashLimit && (own.face == 0 || sum.face <= g.FaceLimit)
}

func over(t *trade) bool { return t.final.Refusal.GetReason() == "OVER_MANDATE" }

// within reports whether a trade was certainly found within the limits. One that its first cycle strikes for another reason may not have been.
func within(t *trade) bool { return !struck(t.final) || t.final.Cycle > t.opens() }

// before reports whether the log certainly has one of a member's obligations before another.
func (j *judge) before(member string, a, b *trade) bool {
	if a.first != b.first {
		return a.first < b.first
	}
	rowA, listedA := j.rows[partyTo{member: member, trade: a}]
	rowB, listedB := j.rows[partyTo{member: member, trade: b}]
	return a.acknowledged < b.firstSent || listedA && listedB && rowA < rowB && j.net.shard(identityOf(a.saved)) == j.net.shard(identityOf(b.saved))
}

// openBefore returns the least and the most that can have been open at a trade's place in the log.
func (j *judge) openBefore(member string, t *trade, all []*trade) (least, most exposure) {
	committed := reachedBy(j.committed, t.firstSent)
	for _, other := range all {
		if other == t || other.final.Cycle <= committed || j.before(member, t, other) {
			continue
		}
		if over(other) && len(other.queued) == 0 && !(other.first < t.first && j.mayHaveLostALoan(other)) {
			continue
		}
		most = most.plus(j.exposureOf(member, other))
		ahead := other.opens() < t.opens() || other.opens() == t.opens() && j.before(member, other, t) && !j.mayHaveWaited(t)
		if within(other) && other.final.Cycle >= t.opens() && ahead {
			least = least.plus(j.exposureOf(member, other))
		}
	}
	return least, most
}

// mandateLimits holds each venue's trade against the mandates and the open trades at its place in the log.
func (j *judge) mandateLimits() {
	byMandate := map[mandateID][]*trade{}
	for id, t := range j.obligations() {
		if over(t) {
			j.hold(limitsHold, "only a venue's trade is over a mandate, and only in its first cycle or after a wait", id.venue != "" && t.final.Cycle == t.opens(), id, t.final)
		}
		if id.venue == "" {
			continue
		}
		j.saw(venueOrdinary, "a venue's trade that ended as "+cmp.Or(t.final.Refusal.GetReason(), "settled"), true)
		for _, member := range []string{id.buyer, id.seller} {
			key := mandateID{member: member, venue: id.venue}
			byMandate[key] = append(byMandate[key], t)
			// A cancellation that both parties have signed saves its trade too, for the cycle that rejects it.
			mandated, cancelled := len(j.liveGrants(member, t)) > 0, t.cancelled.cycle == t.first && struck(t.final)
			j.hold(mandatesBind, "a venue's trade is saved only under a live mandate of each party", mandated || cancelled, id, member, "cycle", t.first)
			j.saw(mandatesBind, "a cancellation saved a trade that had no mandate", !mandated && cancelled)
		}
		own := id
		own.venue = ""
		if twin := j.trades[own]; twin != nil && twin.saved != nil {
			j.saw(venueApart, "a venue's trade and its parties' own were both saved under one trade id", true)
		}
	}
	j.overWhenSaved, j.roomLeft = map[partyTo]bool{}, map[partyTo][]exposure{}
	for id, all := range byMandate {
		// highest has the highest limits under which each cycle took a trade.
		highest := map[uint64]exposure{}
		for _, t := range all {
			own, fits := j.exposureOf(id.member, t), false
			least, most := j.openBefore(id.member, t, all)
			least, most = least.plus(own), most.plus(own)
			grants := j.liveGrants(id.member, t)
			for i, g := range slices.Concat(grants, j.grantsAfterWaiting(id.member, t)) {
				fits = fits || g.allows(least, own)
				switch party := (partyTo{member: id.member, trade: t}); {
				case i >= len(grants):
				case !g.allows(most, own):
					j.overWhenSaved[party] = true
				default:
					j.roomLeft[party] = append(j.roomLeft[party], exposure{cash: g.CashLimit - most.cash, face: g.FaceLimit - min(g.FaceLimit, most.face)})
				}
				if within(t) && !j.hasAllowances(t.first) {
					highest[t.opens()] = exposure{cash: max(highest[t.opens()].cash, g.CashLimit), face: max(highest[t.opens()].face, g.FaceLimit*min(1, own.face))}
					j.saw(limitsHold, "a trade that met a limit exactly", len(grants) == 1 && (least.cash == g.CashLimit || own.face > 0 && least.face == g.FaceLimit))
				}
			}
			if within(t) {
				if !j.hasAllowances(t.first) {
					j.hold(limitsHold, "a trade that is tried left its parties within their limits, with all that was open before it", fits, id, t.saved, t.final, "had at least", least)
				}
				ended := j.net.cutoff(t.final.Cycle)
				j.saw(judgedOnce, "a trade settled after its mandate was revoked", t.final.State == pb.Status_STATE_SETTLED &&
					slices.ContainsFunc(j.grants[id], func(g *grant) bool { return g.Revoke && g.firstSent > t.acknowledged && g.answered < ended }))
			}
		}
		// However two shards' trades are ordered, the last that a cycle took was judged with all the others.
		for cycle, limit := range highest {
			var open exposure
			for _, t := range all {
				// From version 4 a cycle's own trades come after its queue, and allowances judges them.
				if within(t) && t.opens() <= cycle && cycle <= t.final.Cycle && (t.first < cycle || !j.hasAllowances(cycle)) {
					open = open.plus(j.exposureOf(id.member, t))
				}
			}
			j.hold(limitsHold, "what is open in all shards at a cut is within the limits under which that cycle took trades",
				open.cash <= limit.cash && (limit.face == 0 || open.face <= limit.face), id, "cycle", cycle, open, "against", limit)
		}
	}
	for id, t := range j.obligations() {
		if over(t) || len(t.queued) > 0 {
			mayBeOver := j.overWhenSaved[partyTo{member: id.buyer, trade: t}] || j.overWhenSaved[partyTo{member: id.seller, trade: t}]
			j.hold(judgedOnce, "a trade is rejected as over a limit only if it can have been over one when it was saved", mayBeOver, id, t.saved, t.final)
		}
	}
}

// inDoubt reports whether a trade can have been over a member's mandate for all that could be known after a commit. From version 2,
// one that is over may yet get the room of an earlier cycle, and so may take room from those that follow it.
func (j *judge) inDoubt(member string, t *trade, committed uint64, trades map[feed][]*trade) bool {
	if (j.mayHaveWaited(t) || j.mayHaveDrawn(t)) && j.overWhenSaved[partyTo{member: member, trade: t}] {
		return true // Its room may only be lent, or it may have needed an allowance.
	}
	if t.first-1 <= committed || j.net.protocolVersion(t.first) == 1 {
		return false
	}
	party := partyTo{member: member, trade: t}
	if j.overWhenSaved[party] {
		return true
	}
	var undecided exposure
	for shard := range uint64(j.net.Shards) {
		for _, other := range trades[feed{member: member, shard: shard}] {
			if other.saved.Venue == t.saved.Venue && over(other) && (other.first-1 > committed || other.first > committed && j.hasAllowances(other.first)) && !j.before(member, t, other) {
				undecided = undecided.plus(j.exposureOf(member, other))
			}
		}
	}
	return slices.ContainsFunc(j.roomLeft[party], func(room exposure) bool {
		return undecided.cash > room.cash || member == t.saved.Seller && undecided.face > room.face
	})
}

// venueLimits checks that no shard saves more than its part of a venue's limit, with what missed cycles have left it.
func (j *judge) venueLimits() {
	type part struct {
		venue        string
		shard, cycle uint64
	}
	saved := map[part]uint64{}
	for id, t := range j.obligations() {
		if id.venue != "" {
			saved[part{venue: id.venue, shard: j.net.shard(id), cycle: t.first}]++
		}
	}
	limitOf := func(p part) uint64 { return j.net.configVersionOf(p.cycle).venueLimits[p.venue] / uint64(j.net.Shards) }
	cuts := j.knownCuts()
	// overdue reports whether an outage can have had a cycle's cut-off pass before that cycle opened.
	overdue := func(cycle uint64) bool {
		return cycle < uint64(len(j.cycles)) && j.cycles[cycle].Disturbed && j.net.protocolVersion(cycle) >= 3 && reachedBy(j.closed, j.earliestCut(cycle))+1 < cycle
	}
	for p, count := range saved {
		var handedOn uint64
		for before := (part{venue: p.venue, shard: p.shard, cycle: 2}); before.cycle < p.cycle && j.net.protocolVersion(p.cycle) > 1; before.cycle++ {
			switch {
			case !cuts[before.cycle-1], overdue(before.cycle): // In the first case nobody saw it open.
				handedOn++
			case overdue(before.cycle + 1): // No room lapses.
			case j.net.protocolVersion(before.cycle) == 1:
				handedOn = 0
			default:
				handedOn -= min(handedOn, max(1, (max(1, saved[before])-1)/max(1, limitOf(before))))
			}
		}
		// Overdue cycles hand on their room before they are cut.
		for next := p.cycle + 1; next < uint64(len(j.cycles)) && j.cycles[next].Disturbed && reachedBy(j.closed, j.earliestCut(next)) < p.cycle; next++ {
			handedOn++
		}
		if overdue(p.cycle) {
			handedOn++
		}
		if overdue(p.cycle) || overdue(p.cycle+1) {
			handedOn++ // The last of their cuts takes this one back.
		}
		limit := limitOf(p) * (1 + min(handedOn, 288))
		j.hold(venuesGoverned, "a shard saves at most its part of a venue's limit in a cycle", count <= limit, p, count, "of", limit)
		j.saw(venuesGoverned, "a venue's limit was reached", count == limit || count == limitOf(p))
	}
}

// putOff checks that VENUE_LIMIT goes only to a venue that has sent enough to reach a limit that it has had.
func (j *judge) putOff(e *entry, o *pb.Obligation) {
	var sent uint64
	for id, t := range j.trades {
		if id.venue == o.Venue && t.firstSent < e.Got {
			sent += uint64(max(1, t.copies[0].Shape))
		}
	}
	j.hold(venuesGoverned, "VENUE_LIMIT goes only to a venue that has sent that much", bundled(o) && slices.ContainsFunc(j.between(0, e.Got), func(ed *configVersion) bool {
		return ed.venueLimits[o.Venue] != 0 && sent > ed.venueLimits[o.Venue]/uint64(j.net.Shards)
	}), e, o, sent)
}

// mandateLists checks what members and venues are told of their mandates.
func (j *judge) mandateLists() {
	for x := range answered[*pb.GetMandatesRequest, *pb.GetMandatesResponse](j) {
		caller := x.q.Pass.GetMember()
		for _, s := range x.r.Mandates {
			m := cmp.Or(s.Mandate, new(pb.Mandate))
			j.hold(ownBusiness, "a mandate is shown only to its member and its venue", caller == m.Member || caller == m.Venue, x.entry, s)
			given, digest := j.grants[mandateID{member: m.Member, venue: m.Venue}], j.net.mandateDigest(m)
			i := slices.IndexFunc(given, func(g *grant) bool { return g.digest == digest && g.firstSent < x.Got })
			if !j.hold(mandatesRead, "a listed mandate is one that was taken", i >= 0, x.entry, s) {
				continue
			}
			var highest exposure
			for _, g := range given {
				if g.firstSent < x.Got {
					highest = exposure{cash: max(highest.cash, g.CashLimit), face: max(highest.face, g.FaceLimit)}
				}
			}
			times := j.mostOpen(given)
			j.hold(mandatesRead, "no revocation is live, and no open amount is above every limit with its allowance", !(s.Live && m.Revoke) && (s.OpenCash+times-1)/times <= highest.cash && (s.OpenFace+times-1)/times <= highest.face, x.entry, s)
			j.saw(mandatesRead, "an open amount", s.OpenCash > 0)
			if j.atRest(x.entry) {
				j.hold(mandatesRead, "in the end a listed mandate is the last, is live only under its member's key, and has nothing open",
					i == len(given)-1 && s.Live == j.live(given[i], j.net.latest()) && s.OpenCash == 0 && s.OpenFace == 0 && !x.r.Incomplete, x.entry, s)
			}
		}
		if j.atRest(x.entry) {
			want := 0
			for id := range j.grants {
				if caller == id.member || caller == id.venue {
					want++
				}
			}
			j.hold(mandatesRead, "in the end both sides can list every mandate", len(x.r.Mandates) == want, x.entry, caller, len(x.r.Mandates), "of", want)
		}
	}
}

// toldVenue checks what a venue is told of one of its own obligations.
func (j *judge) toldVenue(e *entry, t *trade, s *pb.Status) {
	j.hold(venueApart, "a venue is not told who was short, or by how much", s.Shortfall.GetMember() == "" && s.Shortfall.GetLacked() == 0, e, t.saved, s)
	if isFinal(s) && t.final != nil {
		j.hold(venueOrdinary, "a venue is told the outcome that the parties are told",
			s.State == t.final.State && s.Cycle == t.final.Cycle && s.Refusal.GetReason() == t.final.Refusal.GetReason(), e, t.saved, s, "against", t.final)
	}
}

// pageSpan is how many first cycles a page of exceptions must cover before it may stop short. Only a long backlog carries trades so far.
const pageSpan = 64

// exceptionFeeds holds each page of exceptions against the outcomes between its cursors. The load asks for one cycle at a time.
func (j *judge) exceptionFeeds() {
	due := map[uint64][]*trade{}
	for _, t := range j.obligations() {
		for cycle := t.first; cycle <= t.final.Cycle; cycle++ {
			if j.listed(t, cycle) {
				due[cycle] = append(due[cycle], t)
			}
		}
	}
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		if !x.q.ExceptionsOnly || x.r.Early {
			continue
		}
		reader, cycle := x.q.Pass.GetMember(), x.q.ToCycle
		short := x.r.Next.GetCycle() == cycle && x.r.Next.GetRow() == 0 && x.r.Next.GetFirstCycle() >= x.q.From.GetFirstCycle()+pageSpan &&
			slices.ContainsFunc(due[cycle], func(t *trade) bool { return t.first+pageSpan <= x.r.Next.FirstCycle })
		want, unlisted := map[*trade]bool{}, uint64(0)
		for _, t := range due[cycle] {
			id := identityOf(t.saved)
			switch {
			case j.shardOf(t) != uint64(x.q.Shard) || !slices.Contains([]string{id.buyer, id.seller, id.venue}, reader) && reader != operatorName(0):
			case t.first < x.q.From.GetFirstCycle() || short && t.first >= x.r.Next.FirstCycle:
			case t.final.State == pb.Status_STATE_SETTLED && t.final.Cycle == t.first:
				unlisted++
			default:
				want[t] = true
			}
		}
		right := x.r.Unlisted == unlisted && (short || x.r.Next.GetCycle() == cycle+1)
		for _, o := range x.r.Outcomes {
			t := j.listedIn(o)
			if !want[t] || !j.says(o, t, cycle) {
				right = false
				continue
			}
			delete(want, t)
			if reader == t.saved.Venue {
				j.toldVenue(x.entry, t, o.Status)
			} else if reader == operatorName(0) {
				j.hold(feedsWhole, "an operator is not told how much a member lacked", o.Status.Shortfall.GetLacked() == 0, x.entry, o)
			}
		}
		j.hold(feedsWhole, "a feed of exceptions lists all but what settled in its first cycle, and counts that", right && len(want) == 0,
			x.entry, reader, "cycle", cycle, "lists", len(x.r.Outcomes), "lacks", len(want), "counts", x.r.Unlisted, "of", unlisted)
	}
}

// amendmentPaths holds each handover's accumulator, and each path to one, against the amendments.
func (j *judge) amendmentPaths() {
	var leaves []hash
	enactedBy := map[string]uint64{}
	for _, ed := range j.net.configVersions[1:] {
		leaves = append(leaves, enc(ed.amendment).leaf())
		for _, c := range ed.motion.changes {
			enactedBy[string(c.encode())] = uint64(ed.number)
		}
	}
	heads := map[uint64]treeHead{}
	for i, r := range j.net.rosters[1:] {
		size := r.amendments.size
		heads[size] = r.amendments
		if j.quiet != 0 {
			j.hold(pastProved, "a handover's accumulator is of all the amendments so far, with its own",
				size >= enactedBy[string(r.change.encode())] && size <= uint64(len(leaves)) && treeOver(leaves[:size]) == r.amendments, "epoch", i+1, "size", size)
		}
	}
	for x := range answered[*pb.GetAmendmentsRequest, *pb.GetAmendmentsResponse](j) {
		for i, a := range x.r.Amendments {
			index := uint64(x.q.After) + uint64(i)
			// An authority that lags behind the accumulator has no path to it.
			if index < uint64(x.q.Accumulated) && (len(a.Path) > 0 || x.r.Edition >= x.q.Accumulated) {
				j.hold(pastProved, "an amendment before a handover comes with its path to that handover",
					heads[uint64(x.q.Accumulated)].has(a.Amendment, inclusion{index: index, path: a.Path}), x.entry, "amendment", index+1, "of", x.q.Accumulated)
			}
		}
	}
}
