package main

import (
	"bytes"
	"math/big"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

const (
	commit = pb.Verdict_VERDICT_COMMIT
	abort  = pb.Verdict_VERDICT_ABORT
)

// cycleFacts is all that is known of a committed cycle.
type cycleFacts struct {
	*pb.GetCycleResponse
	proposal proposal // the one that committed
	digest   hash
	version  [3]uint64 // at which each ledger applied the commit
	verdicts [3][]uint64
	credit   credit
	// earned bounds how many limits the allowances have.
	earned credit

	excluded []*pb.Obligation
	// withheld has what was due, and was not tried since a party held it.
	withheld []*trade
	// settled and leftOut are the obligations that the last attempt tried.
	settled, leftOut []*trade
	// cover is the outflow of all that the last attempt tried, and gross of all that any may have.
	net, cover, gross map[account]int64
}

// certificate verifies a proof, if there is one, and holds it against every other on that digest.
func (j *judge) certificate(e *entry, proof *pb.Proof, digest []byte, verdict pb.Verdict) {
	if proof == nil {
		return
	}
	a, err := j.net.provesVerdict(proof, digest, verdict)
	if !j.hold(oneCertificate, "a certificate is proved by five signatures", err == nil && len(digest) == 32, e, verdict, err) {
		return
	}
	j.claim(a, e)
	if first, ok := j.certified[hash(digest)]; ok {
		j.hold(oneCertificate, "a digest has one certificate", first == verdict, e, first, "and", verdict)
	}
	j.certified[hash(digest)] = verdict
	j.provedAtRest[hash(digest)] = j.provedAtRest[hash(digest)] || j.atRest(e)
}

// certificates checks what each description of a cycle proves by itself.
func (j *judge) certificates() {
	for x := range answered[*pb.GetCycleRequest, *pb.GetCycleResponse](j) {
		// Until a cycle has closed, a node may go by a configuration version that is later amended.
		scheduled := x.r.CutoffMs*1000 == j.net.cutoff(x.q.Cycle) || x.r.State == pb.GetCycleResponse_STATE_OPEN &&
			slices.ContainsFunc(j.net.configVersions, func(ed *configVersion) bool {
				return ed.since <= x.q.Cycle && ed.cutoff(x.q.Cycle) == x.r.CutoffMs*1000
			})
		j.hold(cutoffCounts, "the schedule never slides", scheduled, x.entry, x.q.Cycle, x.r.CutoffMs)
		for i, a := range x.r.Attempts {
			p, ok := parseProposal(a.Proposal)
			digest := j.net.digest("proposal", a.Proposal)
			j.hold(digestBinds, "a digest is that of its proposal, cycle and attempt", ok && bytes.Equal(digest[:], a.Digest) &&
				p.epoch <= j.net.epoch() && p.cycle == x.q.Cycle && p.attempt == uint64(i+1) && int(a.Number) == i+1 && p.legs == a.Legs, x.entry, x.q.Cycle, p)
			j.certificate(x.entry, a.Certificate, a.Digest, a.Verdict)
		}
	}
}

// attempts finds each cycle's attempts, and reports whether the cycles make an unbroken chain.
func (j *judge) attempts() bool {
	committed := map[uint64]*pb.GetCycleResponse{}
	last := uint64(0)
	for x := range answered[*pb.GetCycleRequest, *pb.GetCycleResponse](j) {
		if x.r.State == pb.GetCycleResponse_STATE_COMMITTED && len(x.r.Attempts) > 0 {
			committed[x.q.Cycle] = x.r
		}
		if x.Sent > j.quiet {
			last = max(last, x.q.Cycle)
			j.hold(cutoffCounts, "in the end every authority has a commit for every cycle", x.r.State == pb.GetCycleResponse_STATE_COMMITTED, x.entry, x.q.Cycle)
		}
	}

	j.cycles = []*cycleFacts{{}}
	var previous hash
	var epoch uint64
	for number := uint64(1); number <= max(last, j.net.open(j.quiet)); number++ {
		c := &cycleFacts{GetCycleResponse: committed[number]}
		if !j.hold(cutoffCounts, "every cut-off makes a cycle", c.GetCycleResponse != nil, "cycle", number) {
			return false
		}
		j.cycles = append(j.cycles, c)
		tries, most := 0, 0
		for i, a := range c.Attempts {
			want := abort
			if i == len(c.Attempts)-1 {
				want = commit
			}
			digest := j.net.digest("proposal", a.Proposal)
			j.hold(oneCertificate, "a cycle's last attempt has a commit certificate, and each before it an abort",
				a.Verdict == want && j.certified[digest] == want, "cycle", number, "attempt", a.Number, a.Verdict, "certified", j.certified[digest])
			j.hold(pastProved, "in the end every certificate can be had again", j.provedAtRest[digest], "cycle", number, "attempt", a.Number)
			c.proposal, _ = parseProposal(a.Proposal)
			j.hold(digestBinds, "a proposal names the commit before it", c.proposal.previous == previous, "cycle", number, "attempt", a.Number)
			j.hold(digestBinds, "proposals' epochs never fall", c.proposal.epoch >= epoch, "cycle", number, "attempt", a.Number)
			epoch = c.proposal.epoch
			if want == commit {
				previous, c.digest = digest, digest
			}
			tries++
			most = max(most, tries)
			if a.Cause == "outage" || a.Cause == "mandate" {
				j.hold(threeAttempts, "only from version 3 is an attempt aborted for an outage or a mandate", j.net.protocolVersion(number) >= 3, "cycle", number, a.Cause)
				tries = 0
			}
			if a.Cause == "deadline" {
				tries = 0
			}
			j.saw(threeAttempts, "an abort for "+a.Cause, want == abort)
		}
		allowed := 3
		for _, p := range j.pauses {
			if number < p.from && reachedBy(j.committed, j.net.cutoff(p.from)) < number {
				allowed += 2 // The halt may have come after its second abort.
			}
		}
		j.hold(threeAttempts, "a cycle has three attempts at most between deadlines and halts", most <= allowed, "cycle", number, "had", most)
		j.saw(threeAttempts, "a cycle that needed all three", most == 3)
	}

	for x := range answered[*pb.GetCycleRequest, *pb.GetCycleResponse](j) {
		if x.q.Cycle == 0 || x.q.Cycle >= uint64(len(j.cycles)) {
			continue
		}
		c := j.cycles[x.q.Cycle]
		same := len(x.r.Attempts) <= len(c.Attempts)
		for i := 0; same && i < len(x.r.Attempts); i++ {
			a, b := x.r.Attempts[i], c.Attempts[i]
			same = bytes.Equal(a.Digest, b.Digest) && (a.Verdict == 0 && i == len(x.r.Attempts)-1 || a.Verdict == b.Verdict && a.Cause == b.Cause)
			j.saw(oneCertificate, "at rest, an authority had a verdict without its certificate", x.Sent > j.quiet && a.Certificate == nil)
		}
		if x.r.State == pb.GetCycleResponse_STATE_COMMITTED {
			same = same && len(x.r.Attempts) == len(c.Attempts) && x.r.Settled == c.Settled && x.r.Carried == c.Carried && x.r.Rejected == c.Rejected && x.r.Late == c.Late && x.r.Disturbed == c.Disturbed
		}
		j.hold(oneCertificate, "every authority tells the same story of a cycle", same, x.entry, "cycle", x.q.Cycle)
	}
	j.lateness()
	return true
}

// verdicts holds each replica's streams against the certificates, and reports whether every commit has its versions.
func (j *judge) verdicts() bool {
	type place struct{ cycle, attempt, version uint64 }
	next := map[int64]place{}
	var reached [nodeCount]uint64
	for x := range answered[*pb.WatchVerdictsRequest, *pb.WatchVerdictsResponse](j) {
		v, ledger := x.r, groupOf(x.Node)
		want, ok := next[x.Stream]
		if !ok {
			want = place{x.q.FromCycle, 1, 0}
		}
		j.hold(inOrder, "a stream of verdicts has no gap, repeat or step back",
			v.Cycle == want.cycle && uint64(v.Attempt) == want.attempt && v.Version >= want.version, x.entry, v, "in place of", want)
		next[x.Stream] = place{v.Cycle, uint64(v.Attempt) + 1, v.Version}
		if v.Verdict == commit {
			next[x.Stream] = place{v.Cycle + 1, 1, v.Version}
			reached[x.Node] = max(reached[x.Node], v.Cycle)
		}
		if v.Cycle == 0 || v.Cycle >= uint64(len(j.cycles)) {
			continue
		}
		c, i := j.cycles[v.Cycle], int(v.Attempt)-1
		if !j.hold(oneCertificate, "a ledger applies the certificate's verdict",
			i >= 0 && i < len(c.Attempts) && bytes.Equal(v.Digest, c.Attempts[i].Digest) && v.Verdict == c.Attempts[i].Verdict, x.entry, v) {
			continue
		}
		if c.verdicts[ledger] == nil {
			c.verdicts[ledger] = make([]uint64, len(c.Attempts))
		}
		if version := c.verdicts[ledger][i]; version != 0 {
			j.hold(readsTrue, "replicas apply a verdict at one version", version == v.Version, x.entry, v, "after", version)
		}
		c.verdicts[ledger][i] = v.Version
		if v.Verdict == commit {
			c.version[ledger] = v.Version
		}
	}
	last := uint64(len(j.cycles) - 1)
	for _, node := range slices.Concat(groups[titleNet], groups[reserve]) {
		j.hold(locksHold, "in the end every replica has applied every certificate", reached[node] >= last, nodeName(node), "reached", reached[node], "of", last)
	}
	missing := slices.IndexFunc(j.cycles[1:], func(c *cycleFacts) bool { return c.version[titleNet] == 0 || c.version[reserve] == 0 })
	return j.hold(oneCertificate, "both ledgers apply every commit", missing < 0, "cycle", missing+1)
}

// netting nets what each cycle is said to have settled, and compares that with the proposal that was certified.
func (j *judge) netting() {
	salts, used := j.salts(), map[string]bool{}
	due := make([][]*trade, len(j.cycles))
	for _, t := range j.obligations() {
		for number := t.first; number <= t.final.Cycle; number++ {
			due[number] = append(due[number], t)
		}
	}
	for number := 1; number < len(j.cycles); number++ {
		c := j.cycles[number]
		c.net, c.cover, c.gross = map[account]int64{}, map[account]int64{}, map[account]int64{}
		sums := map[account]*big.Int{}
		add := func(a account, amount int64) {
			if sums[a] == nil {
				sums[a] = new(big.Int)
			}
			sums[a].Add(sums[a], big.NewInt(amount))
		}
		var settled, carried, rejected uint64
		// A dated obligation that goes on failing is an exception only if another account is short.
		exceptional, perhapsExceptional := false, false
		short, served := map[string]bool{}, map[string]bool{}
		for _, t := range due[number] {
			o := t.saved
			untried := t.final.Cycle == uint64(number) && (struck(t.final) || t.final.Refusal.GetReason() == "HELD")
			switch {
			case t.first == t.final.Cycle && t.final.State == pb.Status_STATE_SETTLED:
			case j.net.protocolVersion(uint64(number)) >= 4: // The tree lists it only in its first cycle and its last.
				exceptional = exceptional || t.first == uint64(number) || t.final.Cycle == uint64(number)
			default:
				exceptional = exceptional || j.changes(t, uint64(number))
				perhapsExceptional = perhapsExceptional || !j.waits(t, uint64(number))
			}
			if j.waits(t, uint64(number)) && t.final.Cycle > uint64(number) {
				continue
			}
			if j.heldBy(t, uint64(number)) != 0 && !j.waits(t, uint64(number)) && (t.final.Cycle > uint64(number) || t.final.Refusal.GetReason() == "HELD") {
				c.withheld = append(c.withheld, t)
			}
			if tried, queued := t.queued[uint64(number)]; queued && !tried || j.heldBy(t, uint64(number)) != 0 && t.final.Cycle > uint64(number) {
				carried++
				continue
			}
			if t.paused(uint64(number)) {
				carried++
				for _, d := range debitsOf(o) { // The bar may have come between two attempts.
					c.gross[d.account] += min(d.amount, maxAmount-c.gross[d.account]) * int64(min(1, len(c.Attempts)-1))
				}
				continue
			}
			for _, d := range debitsOf(o) {
				if !untried {
					c.cover[d.account] += min(d.amount, maxAmount-c.cover[d.account])
				}
				// A bar, or the end of a mandate, may have come between two attempts.
				if !untried || (isBar(t.final.Refusal.Reason) || over(t) && (j.mayHaveWaited(t) || j.mayHaveDrawn(t))) && len(c.Attempts) > 1 {
					c.gross[d.account] += min(d.amount, maxAmount-c.gross[d.account])
				}
			}
			switch {
			case untried:
				rejected++
			case t.final.Cycle > uint64(number):
				carried++
				c.leftOut = append(c.leftOut, t)
				c.excluded = append(c.excluded, o)
			case t.final.State == pb.Status_STATE_REJECTED:
				rejected++
				c.excluded = append(c.excluded, o)
				c.leftOut = append(c.leftOut, t)
				short[t.final.Shortfall.GetMember()] = true
				j.saw(neverOverdrawn, "a debt of 2^63-1 rejected", o.Quantity == maxAmount)
			default:
				settled++
				c.settled = append(c.settled, t)
				served[o.Buyer], served[o.Seller] = true, true
				add(account{o.Seller, o.Isin}, -int64(o.Quantity))
				add(account{o.Buyer, o.Isin}, int64(o.Quantity))
				add(account{o.Buyer, cash}, -int64(o.Cash))
				add(account{o.Seller, cash}, int64(o.Cash))
			}
		}
		j.hold(savedOnce, "a cycle's counts are those of its obligations' outcomes", settled == c.Settled && carried == c.Carried && rejected == c.Rejected,
			"cycle", number, "counts", c.Settled, c.Carried, c.Rejected, "against", settled, carried, rejected)
		if j.net.configVersionOf(uint64(number)).exclusion == "member" {
			for member := range short {
				j.hold(ownConfigVersion, "under the member rule, a member that is short settles nothing", !served[member], "cycle", number, member)
			}
		}
		for a, sum := range sums {
			if j.hold(neverOverdrawn, "a net movement fits 63 bits", sum.IsInt64(), "cycle", number, a, sum) && sum.Sign() != 0 {
				c.net[a] = sum.Int64()
			}
		}
		j.hold(digestBinds, "a commit counts the legs of what it settled", c.proposal.legs == uint64(len(c.net)), "cycle", number, c.proposal.legs, "against", len(c.net))
		emptyPage := enc{0, 0, 0}.uint(uint64(number) + 1).raw([]byte{0, 0, 0})
		empty := c.proposal.outcomes == treeHead{1, emptyPage.leaf()}
		j.hold(digestBinds, "a commit says whether anything was left out, or settled late", empty != exceptional || !empty && perhapsExceptional, "cycle", number)
		for _, ledger := range ledgers {
			legs := enc{}.raw(salts[c.proposal.parts[ledger]]).raw(j.net.legs(c.net, ledger))
			bare := slices.Clone(legs).uint(0).leaf()
			covered := legs.raw(j.net.legs(c.cover, ledger)).leaf()
			part := c.proposal.parts[ledger]
			j.hold(digestBinds, "a commit's hash of legs is that of what it settled, with no cover or gross cover",
				j.unstaged(part) == bare || part == covered, "cycle", number, "attempt", c.proposal.attempt, "ledger", ledger)
			j.saw(digestBinds, "a part built on staged legs", j.unstaged(part) != part)
			salt := string(salts[part])
			j.hold(ownBusiness, "each ledger's part of each commit has a salt of its own", !used[salt], "cycle", number, "ledger", ledger)
			used[salt] = true
		}
	}
}

type debit struct {
	account
	amount int64
}

func debitsOf(o *pb.Obligation) []debit {
	both := []debit{{account{o.Seller, o.Isin}, int64(o.Quantity)}, {account{o.Buyer, cash}, int64(o.Cash)}}
	return slices.DeleteFunc(both, func(d debit) bool { return d.amount == 0 })
}

func drawsOn(o *pb.Obligation, a account) bool {
	return slices.ContainsFunc(debitsOf(o), func(d debit) bool { return d.account == a })
}

// excluded looks for an obligation that a cycle did not settle although both parties certainly had enough for it.
func (j *judge) excluded() {
	for number := uint64(1); number < uint64(len(j.cycles)); number++ {
		c := j.cycles[number]
		if j.net.configVersionOf(number).exclusion == "member" {
			continue // That rule leaves out what would fit.
		}
		type question struct {
			account
			by int64
		}
		known := map[question]int64{}
		// spare is the least that an account can have had left after the cycle, counting what it was given by a time.
		spare := func(a account, by int64) int64 {
			amount, ok := known[question{a, by}]
			if !ok {
				amount = j.book(a).leastAfter(c.version[ledgerOf(a.asset)], number, by)
				known[question{a, by}] = amount
			}
			return amount
		}
		fits := func(o *pb.Obligation, by int64) bool {
			return !slices.ContainsFunc(debitsOf(o), func(d debit) bool { return spare(d.account, by) < d.amount })
		}
		before, cutoff := j.net.cutoff(number-1), j.net.cutoff(number)
		for _, o := range c.excluded {
			if j.hold(excludedFairly, "what is left out would not fit on its own", !fits(o, before), "cycle", number, "attempt", c.proposal.attempt, identityOf(o), debitsOf(o)) {
				j.hold(cutoffCounts, "what is left out would not fit with the deposits before the cut-off", !fits(o, cutoff), "cycle", number, "attempt", c.proposal.attempt, identityOf(o), debitsOf(o))
			}
		}
		j.olderFirst(number, func(a account) int64 { return spare(a, cutoff) })
		for a, amount := range c.net {
			j.saw(cutoffCounts, "a debit that needed a deposit from the last fifth of its cycle", amount < 0 && spare(a, cutoff-(cutoff-before)/5) < 0 && spare(a, cutoff) >= 0)
		}
	}
}
