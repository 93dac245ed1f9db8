package council

import (
	"slices"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// carried is the obligations that every cycle so far has excluded, oldest first.
type carried struct {
	refs  []intake.Ref
	terms []netting.Obligation
}

// due is all that a cycle has to try: what was carried, then each shard's own.
// It is never copied into one list, for that can be a gigabyte. It does not change.
type due struct {
	cycle         uint64
	carried       carried
	contributions []intake.Cycle
	runs          []run
	count         int           // of the obligations in the book
	struck        Outcomes      // those rejected untried, which the book does not have
	intake        protocol.Tree // over the contributions
	book          *netting.Book
}

// A run is obligations that one shard saved one after another.
type run struct {
	start int // the first one's position in the book
	first intake.Ref
	terms []netting.Obligation
}

// A bar says why an obligation may not be tried at all, or returns OK. It is asked in order of age.
type bar func(intake.Ref, *netting.Obligation) protocol.Reason

// cancellations strikes what was cancelled during the cycle, if it is still due. One that
// was cancelled after its outcome is never asked about, which decides the race.
func cancellations(shards []intake.Cycle) bar {
	var refs []intake.Ref
	for _, contribution := range shards {
		refs = append(refs, contribution.Cancelled...)
	}
	if len(refs) == 0 {
		return nil
	}
	slices.SortFunc(refs, intake.Ref.Compare)
	return func(ref intake.Ref, _ *netting.Obligation) protocol.Reason {
		for len(refs) > 0 && refs[0].Compare(ref) < 0 {
			refs = refs[1:]
		}
		if len(refs) > 0 && refs[0] == ref {
			return protocol.Cancelled
		}
		return protocol.OK
	}
}

// due opens the book the first time, which is always in a job.
func (c *Council) due() *due {
	s := c.settling
	if s.due == nil {
		s.due = c.dueFrom(c.contributions, s.configVersion)
	}
	return s.due
}

// dueFrom leaves out what was cancelled, and what the amendments up to a configuration version have barred.
func (c *Council) dueFrom(contributions []intake.Cycle, configVersion uint32) *due {
	bar := cancellations(contributions)
	if last, found := barsIn(c.net, c.net.Amendments()[:configVersion], c.unfinished()); found {
		bar = last.strike(bar)
	}
	return newDue(c.settled+1, c.carried, contributions, bar)
}

// unfinished returns the oldest cycle that has an obligation without its outcome, or may have.
func (c *Council) unfinished() uint64 {
	if len(c.carried.refs) > 0 {
		return c.carried.refs[0].Cycle
	}
	return c.settled + 1
}

func newDue(cycle uint64, old carried, shards []intake.Cycle, bar bar) *due {
	d := &due{cycle: cycle, carried: old, contributions: shards}
	strikes := func(ref intake.Ref, o *netting.Obligation) bool {
		reason := bar(ref, o)
		if reason != protocol.OK {
			d.struck = append(d.struck, Outcome{Ref: ref, Status: Status{State: Rejected, Cycle: cycle, Reason: reason}})
		}
		return reason != protocol.OK
	}
	if bar != nil {
		d.carried = carried{}
		for i, ref := range old.refs {
			if !strikes(ref, &old.terms[i]) {
				d.carried.refs = append(d.carried.refs, ref)
				d.carried.terms = append(d.carried.terms, old.terms[i])
			}
		}
	}
	d.count = len(d.carried.refs)
	lists, leaves := [][]netting.Obligation{d.carried.terms}, make([]protocol.Hash, len(shards))
	for shard, contribution := range shards {
		leaves[shard] = contribution.Leaf
		next := intake.Ref{Cycle: cycle, Shard: uint16(shard)}
		for _, terms := range contribution.Runs {
			for len(terms) > 0 {
				n := len(terms)
				if bar != nil {
					for n = 0; n < len(terms) && !strikes(after(next, n), &terms[n]); {
						n++
					}
				}
				if n > 0 {
					d.runs = append(d.runs, run{start: d.count, first: next, terms: terms[:n]})
					lists = append(lists, terms[:n])
					d.count += n
				}
				n = min(n+1, len(terms)) // past the one that was struck, if any
				next = after(next, n)
				terms = terms[n:]
			}
		}
	}
	d.intake = protocol.NewTree(leaves)
	d.book = netting.Open(lists[0], lists[1:]...)
	return d
}

func after(ref intake.Ref, n int) intake.Ref {
	ref.Index += uint32(n)
	return ref
}

// excluded visits, oldest first, all that an attempt does not take: what was struck, which has no
// terms, and what the fit excluded. The visitor may change an outcome, but not keep it.
func (d *due) excluded(shortfalls []netting.Shortfall, visit func(*Outcome, *netting.Obligation)) {
	struck, runs := d.struck, d.runs
	var o Outcome
	for _, short := range shortfalls {
		var ref intake.Ref
		var terms *netting.Obligation
		if i := short.Index; i < len(d.carried.refs) {
			ref = d.carried.refs[i]
			terms = &d.carried.terms[i]
		} else {
			for i >= runs[0].start+len(runs[0].terms) {
				runs = runs[1:]
			}
			ref = after(runs[0].first, i-runs[0].start)
			terms = &runs[0].terms[i-runs[0].start]
		}
		for ; len(struck) > 0 && struck[0].Ref.Compare(ref) < 0; struck = struck[1:] {
			o = struck[0]
			visit(&o, nil)
		}
		o = Outcome{Ref: ref, Status: Status{State: Carried, Cycle: d.cycle, ShortfallAmount: protocol.Leg{Account: short.Account, Amount: short.ShortfallAmount}}}
		visit(&o, terms)
	}
	for _, o = range struck {
		visit(&o, nil)
	}
}

// exceptions is excluded with the outcomes that a commit would give. It rejects what has been carried
// for long enough, and also visits, without their terms, the carried obligations that now settle.
func (d *due) exceptions(shortfalls []netting.Shortfall, carryCycles uint64, visit func(*Outcome, *netting.Obligation)) {
	old := d.carried.refs
	var settled Outcome
	settleOlder := func(than intake.Ref) {
		for ; len(old) > 0 && old[0].Compare(than) <= 0; old = old[1:] {
			if old[0] != than {
				settled = Outcome{Ref: old[0], Status: Status{State: Settled, Cycle: d.cycle}}
				visit(&settled, nil)
			}
		}
	}
	d.excluded(shortfalls, func(o *Outcome, terms *netting.Obligation) {
		settleOlder(o.Ref)
		if o.State == Carried && d.cycle-o.Ref.Cycle >= carryCycles {
			o.State = Rejected
			o.Reason = rejection(o.ShortfallAmount)
		}
		visit(o, terms)
	})
	settleOlder(intake.Ref{Cycle: d.cycle})
}

// hashOutcomes returns the proposal's commitment to the outcomes. It is on the way from
// the cut-off to finality, so it hashes only the exceptions, and leaves their causes to conclude.
func (d *due) hashOutcomes(shortfalls []netting.Shortfall, carryCycles uint64) protocol.TreeHead {
	var tree outcomeTree
	d.exceptions(shortfalls, carryCycles, func(o *Outcome, _ *netting.Obligation) { tree.add(o) })
	return treeOver(tree.finish(d.cycle)).Head()
}

// A cycleOutcomes value is what a commit makes of all that was due.
type cycleOutcomes struct {
	summary Cycle
	carried carried
	records []record
}

// decideOutcomes takes the fit's shortfalls, and for each whether it is a root cause.
func (d *due) decideOutcomes(shortfalls []netting.Shortfall, carryCycles uint64, rootCauses []bool) cycleOutcomes {
	c := cycleOutcomes{summary: Cycle{Settled: uint64(d.count - len(shortfalls))}}
	c.carried = carried{refs: slices.Grow([]intake.Ref(nil), len(shortfalls)), terms: slices.Grow([]netting.Obligation(nil), len(shortfalls))}
	pages := pager{cycle: d.cycle}
	var tree outcomeTree
	d.exceptions(shortfalls, carryCycles, func(o *Outcome, terms *netting.Obligation) {
		if short := o.ShortfallAmount.Account; o.ShortfallAmount.Amount > 0 {
			o.KnockOn = !rootCauses[0]
			o.Unrelated = short != protocol.AccountOf(terms.Buyer, protocol.Cash) && short != protocol.AccountOf(terms.Seller, terms.Security)
		}
		if terms != nil {
			rootCauses = rootCauses[1:]
		}
		pages.add(*o)
		tree.add(o)
		switch o.State {
		case Carried:
			c.carried.refs = append(c.carried.refs, o.Ref)
			c.carried.terms = append(c.carried.terms, *terms)
		case Rejected:
			c.summary.Rejected++
		}
	})
	c.summary.Carried = uint64(len(c.carried.refs))
	c.records = append(pages.finish(), treeRecords(d.cycle, d.intake[0], tree.finish(d.cycle))...)
	return c
}
