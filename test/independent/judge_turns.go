package main

// This file works out who has a turn, by the section "Turns" of spec/dates.md, and holds the outcomes at dusk against that.

import (
	"math"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A contender is a dated obligation that members have signed.
type contender struct {
	*pb.Obligation
	position  int
	final     *pb.Status
	wentFirst bool
}

// contenders returns them in order of position. The bank is party to all, and there is one shard.
// Venues' trades share the turns only when they have room, so it also returns the first cycle that has one left open.
func (j *judge) contenders() (all []*contender, venuesFrom uint64) {
	byID, venuesFrom := map[string]*contender{}, uint64(math.MaxUint64)
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		for _, outcome := range x.r.Outcomes {
			switch o, s := outcome.Obligation, outcome.Status; {
			case !j.atRest(x.entry) || x.Node != 0 || x.q.Pass.GetMember() != bank || !isDated(o):
			case o.Venue != "" && !isFinal(s):
				venuesFrom = min(venuesFrom, s.Cycle+1)
			case o.Venue != "":
			case byID[o.TradeId] == nil:
				byID[o.TradeId] = &contender{Obligation: o, position: len(all), final: s}
				all = append(all, byID[o.TradeId])
			default:
				byID[o.TradeId].final = s
			}
		}
	}
	return all, venuesFrom
}

// portions returns each member's places in a total.
func (n *network) portions(total uint64) map[string]uint64 {
	var sum uint64
	for _, m := range n.Members {
		sum += n.weight(m.Name)
	}
	places := map[string]uint64{}
	for _, m := range n.Members {
		places[m.Name] = total / 2 * n.weight(m.Name) / sum
	}
	return places
}

// A rota remembers the position at which the last turn began, if there has been one.
type rota struct{ last *contender }

// choose returns which of the obligations that earlier cycles left open are tried on a day.
func (r *rota) choose(n *network, due []*contender, day uint32) map[*contender]bool {
	tried, left := map[*contender]bool{}, n.portions(n.BookTotal)
	var excess, rest []*contender
	for _, c := range due {
		party := c.Buyer
		if left[c.Seller] > left[party] {
			party = c.Seller
		}
		if left[party] == 0 && uint64(len(due)) > n.BookTotal {
			excess = append(excess, c)
			continue
		}
		left[party] -= min(1, left[party])
		tried[c] = true
	}
	for _, c := range excess {
		if c.LastDay == day && !c.wentFirst && uint64(len(tried)) < n.BookTotal {
			tried[c], c.wentFirst = true, true
		} else {
			rest = append(rest, c)
		}
	}
	places := min(len(rest), int(n.BookTotal)-len(tried))
	if places == 0 {
		return tried
	}
	from := 0
	if r.last != nil {
		from, _ = slices.BinarySearchFunc(rest, r.last, func(a, b *contender) int { return a.position - b.position })
		from += len(rest) - places
	}
	for i := range places {
		tried[rest[(from+i)%len(rest)]] = true
	}
	r.last = rest[from%len(rest)]
	return tried
}

// turns checks that what is funded settles exactly in its turn or by the sweep, and that the reason of a rejection says which it had.
func (j *judge) turns() {
	all, venuesFrom := j.contenders()
	// Each buyer deposits once, and then has enough for everything.
	funded, notes := map[string]int64{}, j.notesOf(notePayment)
	for i, p := range notesAs[payment](j, notePayment) {
		funded[p.To] = notes[i].Got
	}
	var r rota
	for number := uint64(2); number < min(venuesFrom, j.net.open(j.quiet)); number++ {
		due := slices.DeleteFunc(slices.Clone(all), func(c *contender) bool {
			return c.final.FirstCycle >= number || c.final.Cycle < number || c.final.Cycle == number && struck(c.final)
		})
		tried := r.choose(j.net, due, j.net.dayOf(number))
		for _, c := range due {
			ends, last, reason := c.final.Cycle == number, j.net.dayOf(number+1) > c.LastDay, c.final.Refusal.GetReason()
			j.hold(triedToTheEnd, "it settles only in a turn or a sweep, and ends with its last day", ends == last || ends && tried[c] && reason == "", "cycle", number, c.position, c.Obligation, c.final)
			if at, paid := funded[c.Buyer]; paid && at < j.earliestCut(number) && !c.MayHold && (tried[c] || last) {
				j.hold(triedToTheEnd, "what is funded settles in its turn, and is swept if it has none", ends && reason == "", "cycle", number, c.position, c.Obligation, c.final)
				j.saw(triedToTheEnd, "settled by the sweep", !tried[c])
			}
			if ends && reason != "" && !c.MayHold {
				j.hold(triedToTheEnd, "it is rejected as LAST_DAY_OVER exactly if the last cycle gave it no turn",
					tried[c] && reason == "SHORTFALL" || !tried[c] && reason == "LAST_DAY_OVER", "cycle", number, c.position, c.Obligation, c.final)
			}
		}
	}
}
