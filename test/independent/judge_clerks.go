package main

// This file judges a run of clerks, or of days. What is true is what every node says in the end, to the checker's own client.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

// notesAs decodes the notes of one kind.
func notesAs[T any](j *judge, kind string) (list []T) {
	for _, e := range j.notesOf(kind) {
		var v T
		if err := json.Unmarshal([]byte(e.Text), &v); err != nil {
			panic(fmt.Sprint("the record is damaged: ", e, err))
		}
		list = append(list, v)
	}
	return list
}

func labelled(label string) promise {
	p := oneCertificate
	for p.String() != label {
		p++
	}
	return p
}

func (j *judge) sightings() {
	for _, s := range notesAs[sighting](j, noteSighting) {
		j.hold(labelled(s.Promise), s.Rule, s.Held, s.Evidence)
	}
}

// A fate is one ending in a feed.
type fate struct {
	deal
	ending string
	cycle  uint64
}

func (j *judge) judgeClerks() {
	commands := notesAs[transcript](j, noteCommand)
	for _, t := range commands {
		j.saw(exitCodes, fmt.Sprint("exit code ", t.Code), true)
	}
	beliefs, payments := notesAs[belief](j, noteBelief), notesAs[payment](j, notePayment)
	j.heading += fmt.Sprintf("\n%d commands, %d beliefs about trades, %d payments, %d amendments, %d handovers.", len(commands), len(beliefs), len(payments), j.net.latest().number, j.net.epoch())
	if j.beyondBudget() || !j.hold(locksHold, "the run comes to rest", j.quiet != 0, "the rules that need the final state were not applied") {
		return
	}
	if j.net.BookTotal != 0 {
		j.turns()
		if j.hasAllowances(1) {
			j.fullAllowance(j.venuesTrades())
		} else {
			j.fullMandate(j.venuesTrades())
		}
	}
	fates, listed := j.finalFeeds()
	for _, b := range beliefs {
		got := fates[b.Deal.ID]
		right := len(got) == 1 && got[0].deal == b.Deal && (b.Ending == endsOnce || b.Ending == got[0].ending) && (b.Cycle == 0 || b.Cycle == got[0].cycle)
		if b.Ending == neverSaved {
			right = !listed[b.Deal.ID]
		}
		j.hold(labelled(b.Promise), b.Rule, right, fmt.Sprintf("%+v, %s, against %+v", b.Deal, b.Ending, got))
	}

	books := map[account]int64{}
	for _, p := range payments {
		books[account{p.From, p.Asset}] -= int64(p.Amount)
		books[account{p.To, p.Asset}] += int64(p.Amount)
	}
	for id := range listed {
		j.hold(savedOnce, "a feed has only trades that a clerk meant, each with one ending",
			len(fates[id]) == 1 && slices.ContainsFunc(beliefs, func(b belief) bool { return b.Deal.ID == id }), id, fates[id])
		for _, f := range fates[id] {
			if f.ending != settles {
				continue
			}
			if f.Due != 0 {
				j.hold(notEarly, "a dated trade settles in a cycle of its date, or later", j.net.dayOf(f.cycle) >= f.Due, f)
			}
			books[account{f.Buyer, cash}] -= int64(f.Cash)
			books[account{f.Seller, cash}] += int64(f.Cash)
			books[account{f.Seller, f.ISIN}] -= int64(f.Quantity)
			books[account{f.Buyer, f.ISIN}] += int64(f.Quantity)
		}
	}
	for x := range answered[*pb.GetPositionsRequest, *pb.GetPositionsResponse](j) {
		if !j.atRest(x.entry) {
			continue
		}
		member, promised := x.q.Pass.GetMember(), exitCodes
		if member == teller || member == dealer {
			promised = gatewaySaves
		}
		for _, asset := range j.assetsOf(groupOf(x.Node)) {
			p, want := positionIn(x.r, asset), books[account{member, asset}]
			j.hold(promised, "in the end a clerk has what its payments, each made once, and its settled trades have left it", int64(p.Available) == want && p.Locked == 0, x.entry, member, p, "against", want)
		}
	}
	for _, e := range slices.Concat(j.notesOf(noteExport), j.notesOf(noteAudit)) {
		j.hold(auditHolds, "the history is exported, and passes the audit", e.Code == "0", e.Kind, e.Code, e.Text)
	}
}

// finalFeeds returns the endings under each trade id, and all the ids that any feed lists.
func (j *judge) finalFeeds() (fates map[string][]fate, listed map[string]bool) {
	type reader struct {
		node  int
		buyer bool
	}
	told, listed := map[reader]map[string][]fate{}, map[string]bool{}
	for _, node := range groups[council] {
		told[reader{node, true}], told[reader{node, false}] = map[string][]fate{}, map[string][]fate{}
	}
	for x := range answered[*pb.GetOutcomesRequest, *pb.GetOutcomesResponse](j) {
		if !j.atRest(x.entry) {
			continue
		}
		for _, outcome := range x.r.Outcomes {
			o, s := outcome.Obligation, outcome.Status
			listed[o.TradeId] = true
			if isFinal(s) {
				d := deal{ID: o.TradeId, Buyer: o.Buyer, Seller: o.Seller, Venue: o.Venue, ISIN: o.Isin, Date: o.TradeDate, Due: o.SettlementDate, LastDay: o.LastDay, Quantity: o.Quantity, Cash: o.Cash}
				feed := told[reader{x.Node, x.q.Pass.GetMember() == o.Buyer}]
				feed[d.ID] = append(feed[d.ID], fate{deal: d, ending: cmp.Or(s.Refusal.GetReason(), settles), cycle: s.Cycle})
			}
		}
	}
	fates = told[reader{0, true}]
	for r, feed := range told {
		j.hold(feedsWhole, "in the end every authority gives both parties the same endings", maps.EqualFunc(feed, fates, slices.Equal), nodeName(r.node), "has", len(feed), "against", len(fates))
	}
	return fates, listed
}
