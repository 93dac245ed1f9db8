package check

import (
	"math"
	"sort"

	"korvane.example/korvane/internal/lab/workload"
)

// event is an event with its result.
type event struct {
	*workload.Event
	window // From sending to the answer.
	result workload.Result
}

// retries reports whether the event has the very terms of another, and was sent after that was answered.
func (e *event) retries(first *event) bool {
	again := *e.Event
	again.AtMs = first.AtMs
	return again == *first.Event && e.fromMs > first.toMs
}

// checkEvents holds each event's result against the event, and posts those that were applied to the books.
func (c *checker) checkEvents() {
	events := c.matchEvents()
	reservations := map[string]*event{}
	for i := range events {
		if e := &events[i]; e.Kind == workload.Reserve {
			reservations[e.ID] = e
		}
	}
	ends := map[*event]*event{}
	var refusedEnds, refusedDeposits []*event
	minted := append([]sum(nil), c.supply...)
	for i := range events {
		e := &events[i]
		isEnd := e.Kind == workload.Release || e.Kind == workload.Draw
		applied, wrong := e.result == workload.EventApplied, c.wrongEvent(e.Event)
		switch r := reservations[e.Ref]; {
		case applied && wrong != "":
			c.broke(Events, "event %s was applied, but should have been refused: %s", e.ID, wrong)
		case wrong != "" || e.Amount == 0 || e.result == workload.NoResult:
		case isEnd && (r == nil || r.result != workload.EventApplied || c.wrongEvent(r.Event) != ""):
			if applied {
				c.broke(Locks, "event %s was applied, but %s is no reservation that was made", e.ID, e.Ref)
			}
		case isEnd && !applied:
			refusedEnds = append(refusedEnds, e)
		case isEnd && ends[r] == nil:
			ends[r] = e
			c.postEnd(e, r)
		case isEnd && ends[r].Kind != e.Kind:
			c.broke(Locks, "reservation %s was both released and drawn, by events %s and %s", r.ID, ends[r].ID, e.ID)
		case isEnd:
			c.broke(Locks, "reservation %s was ended twice, by events %s and %s", r.ID, ends[r].ID, e.ID)
		case applied:
			c.post(e)
			if e.Kind == workload.Deposit {
				minted[e.Asset] = minted[e.Asset].plus(wide(e.Amount))
			}
		case e.Kind == workload.Deposit:
			refusedDeposits = append(refusedDeposits, e)
		case e.Kind == workload.Withdraw || e.Ref != c.w.MemberName(e.Member):
			c.refusals = append(c.refusals, *e)
		}
	}
	for _, e := range refusedEnds {
		r := reservations[e.Ref]
		if end := ends[r]; e.Member == r.Member && e.Asset == r.Asset && e.Amount == r.Amount && (end == nil || end.fromMs > e.toMs) {
			c.broke(Locks, "event %s was refused while reservation %s was open", e.ID, e.Ref)
		}
	}
	for _, e := range refusedDeposits {
		if !wide(int64(math.MaxInt64)).less(minted[e.Asset].plus(wide(e.Amount))) {
			c.broke(Events, "deposit %s was refused, though the supply had room for it", e.ID)
		}
	}
	for _, b := range c.books {
		if b.eventFlows != noEvents {
			for _, f := range []*flow{&b.freed, &b.taken, &b.gained, &b.lost} {
				f.seal()
			}
		}
	}
}

// matchEvents pairs events with their lines. An id that is repeated is one event, tried again.
func (c *checker) matchEvents() []event {
	lines := make(map[string][]workload.EventResult, len(c.rec.Events))
	for _, line := range c.rec.Events {
		lines[line.ID] = append(lines[line.ID], line)
	}
	events := make([]event, 0, len(c.w.Events))
	index := make(map[string]int, len(c.w.Events))
	for i := range c.w.Events {
		e := event{Event: &c.w.Events[i], window: window{fromMs: c.w.Events[i].AtMs - earlyMs, toMs: workload.Never}}
		if len(lines[e.ID]) == 0 {
			c.lacks(Events, "event %s has no line", e.ID)
			continue
		}
		line := lines[e.ID][0]
		lines[e.ID] = lines[e.ID][1:]
		switch {
		case line.Result == workload.NoResult || line.AnsweredMs == workload.Never:
			c.lacks(Events, "event %s was never answered", e.ID)
		case line.AnsweredMs < e.fromMs:
			c.broke(Events, "event %s was answered at %v ms, before it was due at %v", e.ID, line.AnsweredMs, e.AtMs)
		default:
			e.toMs = line.AnsweredMs
		}
		e.result = line.Result
		isEnd := e.Kind == workload.Release || e.Kind == workload.Draw
		if at, ok := index[e.Ref]; ok && isEnd && !c.w.OtherRules && events[at].Kind == workload.Reserve && events[at].toMs != workload.Never {
			if min(line.SentMs, e.toMs) < events[at].toMs {
				c.broke(Events, "event %s was sent before reservation %s was answered", e.ID, e.Ref)
			} else {
				e.fromMs = max(e.fromMs, events[at].toMs)
			}
		}
		if at, ok := index[e.ID]; !ok {
			index[e.ID] = len(events)
			events = append(events, e)
		} else if e.result == workload.EventApplied && events[at].result != workload.EventApplied {
			events[at] = e
		} else if e.result == workload.EventRefused && events[at].result == workload.EventApplied && e.retries(&events[at]) {
			c.broke(Events, "event %s was applied, and then refused when it was sent again", e.ID)
		}
	}
	for _, line := range c.rec.Events {
		if len(lines[line.ID]) > 0 {
			c.broke(Events, "event %s has more lines in the record than in the workload", line.ID)
			delete(lines, line.ID)
		}
	}
	return events
}

func (c *checker) wrongEvent(e *workload.Event) string {
	_, known := c.w.FindMember(e.Ref)
	switch {
	case e.Member < 0 || e.Kind == workload.Reserve && !known:
		return "unknown member"
	case e.Asset < 0:
		return "unknown asset"
	case e.Amount < 0:
		return "amount out of range"
	}
	return ""
}

// post enters a deposit, withdrawal or reservation.
func (c *checker) post(e *event) {
	flows, amount := c.book(e.Member, e.Asset).flows(), wide(e.Amount)
	switch e.Kind {
	case workload.Deposit:
		flows.freed.add(e.window, amount)
		flows.gained.add(e.window, amount)
		c.supply[e.Asset] = c.supply[e.Asset].plus(amount)
	case workload.Withdraw:
		flows.taken.add(e.window, amount)
		flows.lost.add(e.window, amount)
		c.supply[e.Asset] = c.supply[e.Asset].minus(amount)
	case workload.Reserve:
		flows.taken.add(e.window, amount)
		flows.reserved = flows.reserved.plus(amount)
	}
}

// postEnd enters the release or draw of a reservation.
func (c *checker) postEnd(e, reservation *event) {
	owner, amount := c.book(reservation.Member, reservation.Asset).flows(), wide(reservation.Amount)
	owner.reserved = owner.reserved.minus(amount)
	if e.Kind == workload.Release {
		owner.freed.add(e.window, amount)
		return
	}
	member, _ := c.w.FindMember(reservation.Ref)
	beneficiary := c.book(member, reservation.Asset).flows()
	owner.lost.add(e.window, amount)
	beneficiary.freed.add(e.window, amount)
	beneficiary.gained.add(e.window, amount)
}

// checkRefusals finds withdrawals and reservations that were refused though they could be met. A cycle may lock
// cover for an account's gross outflow, so all that it owed on obligations still open counts as locked.
func (c *checker) checkRefusals() {
	for _, e := range c.refusals {
		b := c.book(e.Member, e.Asset)
		done := sort.Search(len(c.cycles), func(i int) bool { return c.cycles[i].appliedMs[b.ledger()] >= e.fromMs }) - 1
		d := c.owed[b.account]
		locked := d.sent.through(int(c.due(e.toMs) - c.base)).minus(d.ended.through(done))
		if least := b.least(done, e.window).minus(locked); !least.less(wide(e.Amount)) {
			c.broke(Events, "event %s asked for %d and was refused, though %s had at least %v free", e.ID, e.Amount, c.name(b.account), least)
		}
	}
}
