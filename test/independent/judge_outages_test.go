package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/test/simulation"
)

// A story is what the judge has learnt of a run with cycles of ten seconds, in whose third a ledger is away for three.
// No real run is sure to have all of this, whatever its timing.
type story struct {
	*judge
	// queued waits for room in cycles 3 and 4, reliant is short of what that would pay, and short has its last try in cycle 3.
	queued, reliant, short *trade
}

func newStory() *story {
	const isin = "XS0000000009"
	ed := &configVersion{carry: 1, cycleMS: 10_000, securities: []string{isin}, keys: map[string][]byte{"ada": {1}}}
	s := &story{judge: &judge{
		net:    &network{Version: 3, Shards: 1, DefaultFaceValue: 1, configVersions: []*configVersion{ed}, verified: new(sync.Map)},
		cycles: []*cycleFacts{{}}, trades: map[identity]*trade{}, grants: map[mandateID][]*grant{},
		entries: []*entry{
			{Kind: noteGenesis, Text: "-faults simulated"},
			{Kind: noteFault, Text: "kill", Nodes: groups[reserve][:2], Got: 22 * second},
			{Kind: noteFault, Text: "start", Nodes: everyNode, Got: 25 * second},
		},
	}}
	for _, node := range everyNode {
		s.entries = append(s.entries, &entry{Node: node, Got: 26 * second, response: &pb.GetInfoResponse{Ready: true, Hears: make([]string, nodeCount-1)}})
	}
	for number := uint64(1); number <= 12; number++ {
		s.cycles = append(s.cycles, &cycleFacts{GetCycleResponse: &pb.GetCycleResponse{State: pb.GetCycleResponse_STATE_COMMITTED, Attempts: []*pb.Attempt{{}}}})
		s.closed = append(s.closed, mark{at: s.net.cutoff(number) + pulseSlack, value: number})
		s.committed = append(s.committed, mark{at: s.net.cutoff(number) + second, value: number})
		s.read(number, "", &pb.GetCycleRequest{Cycle: number}, s.cycles[number].GetCycleResponse)
	}
	s.cycles[3].Disturbed, s.committed[2].at = true, 35*second
	s.abort(3, "outage")
	s.give("ada", 100, second)
	s.give("bob", noLimit, second)
	add := func(o *pb.Obligation, first uint64, final *pb.Status) *trade {
		o.Isin, o.Quantity, o.Cash = isin, 1, 100
		t := &trade{saved: o, first: first, final: final, firstSent: s.net.cutoff(first - 1), acknowledged: s.net.cutoff(first-1) + second}
		t.obligations, s.trades[identityOf(o)] = []*trade{t}, t
		return t
	}
	lacking := func(member string, state pb.Status_State, cycle uint64) *pb.Status {
		return &pb.Status{State: state, Cycle: cycle, Refusal: &pb.Refusal{Reason: "SHORTFALL"}, Shortfall: &pb.Shortfall{Member: member, Asset: cash}}
	}
	s.queued = add(&pb.Obligation{Venue: oldVenue, Buyer: "ada", Seller: "bob"}, 3, &pb.Status{State: pb.Status_STATE_SETTLED, Cycle: 5})
	s.queued.queued = map[uint64]bool{3: false, 4: false}
	s.reliant = add(&pb.Obligation{Buyer: "bob", Seller: "cy"}, 3, lacking("bob", pb.Status_STATE_REJECTED, 6))
	s.short = add(&pb.Obligation{Buyer: "di", Seller: "cy"}, 2, lacking("di", pb.Status_STATE_REJECTED, 3))
	for number := uint64(3); number <= 5; number++ {
		s.read(12, "", &pb.GetOutcomesRequest{}, &pb.GetOutcomesResponse{Outcomes: []*pb.Outcome{{Obligation: s.reliant.saved, Status: lacking("bob", pb.Status_STATE_CARRIED, number)}}})
	}
	return s
}

func (s *story) read(after uint64, point string, request, response proto.Message) {
	s.entries = append(s.entries, &entry{Got: s.net.cutoff(after + 3), Point: point, request: request, response: response})
}

func (s *story) abort(number uint64, causes ...string) {
	for _, cause := range causes {
		s.cycles[number].Attempts = slices.Insert(s.cycles[number].Attempts, 0, &pb.Attempt{Cause: cause})
	}
}

// give adds a mandate, which is a revocation if its limit is zero.
func (s *story) give(member string, limit uint64, at int64) {
	id := mandateID{member: member, venue: oldVenue}
	m := &pb.Mandate{Member: member, Venue: oldVenue, Number: uint64(len(s.grants[id]) + 1), Revoke: limit == 0, CashLimit: limit, FaceLimit: limit}
	g := &grant{Mandate: m, firstSent: at, answered: at + 1, point: "cycle:4,log:7"}
	s.grants[id] = append(s.grants[id], g)
	s.net.verified.Store(enc{}.raw(s.net.latest().keys[member]).raw(g.digest[:]).sum(), true)
}

func (s *story) rejectQueued(number uint64) {
	s.queued.final = &pb.Status{State: pb.Status_STATE_REJECTED, Cycle: number, Refusal: &pb.Refusal{Reason: "OVER_MANDATE"}}
	maps.DeleteFunc(s.queued.queued, func(cycle uint64, _ bool) bool { return cycle >= number })
}

// brokenRules applies those about outages and queues.
func (s *story) brokenRules() (rules []string) {
	s.reckonCredit()
	s.findAwaiting()
	for _, t := range s.obligations() {
		s.ending(t)
	}
	s.disturbances()
	s.queues()
	s.waitsForRoom()
	s.aborts()
	s.timeToFund()
	for _, tallies := range s.tallies {
		for rule, t := range tallies {
			if t.failures > 0 {
				rules = append(rules, rule)
			}
		}
	}
	return rules
}

func TestAThinLineExcusesAnOutageOnlyUntilItsBacklogHasArrived(t *testing.T) {
	for cycle, excused := range map[uint64]bool{9: true, 10: false} {
		s := newStory()
		s.entries = append(s.entries, &entry{Kind: noteBacklog, Got: 75 * second, Sent: 85 * second})
		s.cycles[cycle].Disturbed = true
		if broken := s.brokenRules(); (broken == nil) != excused {
			t.Errorf("cycle %d is disturbed, and the judge finds %q", cycle, broken)
		}
	}
}

func TestAFloodOfAThinLineEarnsNoLongerAnExcuse(t *testing.T) {
	line := simulation.Line{Rate: mostBacklog / 8}
	for backlog, want := range map[time.Duration]time.Duration{time.Second: time.Second, time.Hour: 8 * time.Second} {
		if got := excusable(backlog, line); got != want {
			t.Errorf("of a backlog of %v, %v is excused, and not %v", backlog, got, want)
		}
	}
}

func TestOnlyACounterpartysHoldExplainsAKnockOn(t *testing.T) {
	for holder, want := range map[pb.Party]bool{buyer: true, seller: false} {
		s := newStory()
		hold := version{requestID: requestID{identity: identityOf(s.queued.saved), sender: holder}}
		s.modified = map[version]acknowledgement{hold: {terms: &pb.Obligation{Hold: true}, cycle: 3}}
		s.cycles[3].withheld = []*trade{s.queued}
		if got := s.wasFailed(&pb.Shortfall{Member: "bob", Asset: cash}, 3); got != want {
			t.Errorf("with a hold by %v, the seller was failed: %t", holder, got)
		}
	}
}

func TestTheJudgeNoticesEachWrongInAStoryOfAnOutage(t *testing.T) {
	if s := newStory(); s.brokenRules() != nil {
		t.Fatal("the true story breaks a promise:", &s.report)
	}
	for _, c := range []struct {
		name, rule string
		alter      func(*story)
	}{
		{"the outage goes unnoticed", "had no quorum", func(s *story) { s.cycles[3].Disturbed = false }},
		{"an outage is made up", "no fault or halt", func(s *story) { s.cycles[9].Disturbed = true }},
		{"a last try does not wait", "time to fund", func(s *story) { s.committed[2].at = 32 * second }},
		{"a cycle waits again and again", "aborts for an outage", func(s *story) { s.abort(3, "outage", "outage") }},
		{"a cycle waits long after the outage", "aborts for an outage", func(s *story) { s.abort(9, "outage") }},
		{"a cycle waits for an outage of the next", "aborts for an outage", func(s *story) { s.abort(2, "outage") }},
		{"a cycle waits for an outage at the end of its day", "aborts for an outage", func(s *story) {
			s.net.configVersions[0].baseMS = -125_000
			s.cycles[12].Disturbed = true
			s.abort(9, "outage")
		}},
		{"a cycle begins again for a queue that no venue has", "aborts for an outage", func(s *story) {
			delete(s.trades, identityOf(s.queued.saved))
			s.committed[2].at = s.net.cutoff(3) + second
			s.abort(3, "outage")
		}},
		{"an abort blames a mandate that goes on", "abort for a mandate", func(s *story) { s.abort(5, "mandate") }},
		{"a timely cycle is aborted as late", "first attempt of a late", func(s *story) { s.abort(5, "late") }},
		{"a disturbed cycle rejects what is over", "may wait for room", func(s *story) { s.rejectQueued(3) }},
		{"a wait for room is cut short", "may wait for room", func(s *story) { s.rejectQueued(4) }},
		{"a queue outlives a revocation", "rejects what is queued", func(s *story) { s.give("bob", 0, 45*second) }},
		{"a queue outlives a revocation after its cut-off", "rejects what is queued", func(s *story) {
			s.backlogs = []pause{{from: 5, to: 6}}
			s.give("bob", 0, 55*second)
		}},
		{"a queue outlives a key", "rejects what is queued", func(s *story) {
			next := *s.net.latest()
			next.number, next.since, next.keys = 1, 6, map[string][]byte{"ada": {2}}
			s.net.configVersions = append(s.net.configVersions, &next)
		}},
		{"a status hides that a revocation came too late", "called queued after", func(s *story) {
			s.give("ada", 0, 50*second)
			s.read(5, "cycle:4,log:7", &pb.GetStatusRequest{Identities: []*pb.Identity{identityOf(s.queued.saved).message()}},
				&pb.GetStatusResponse{Statuses: []*pb.Status{{State: pb.Status_STATE_CARRIED, Refusal: &pb.Refusal{Reason: "OVER_MANDATE"}}}})
		}},
		{"a later trade jumps the queue", oldestFirst, func(s *story) {
			later := *s.queued
			later.saved, later.obligations = proto.CloneOf(later.saved), []*trade{&later}
			later.saved.TradeId, later.firstSent = "later", later.acknowledged+1
			later.queued, later.final = map[uint64]bool{3: false}, &pb.Status{State: pb.Status_STATE_SETTLED, Cycle: 4}
			s.trades[identityOf(later.saved)] = &later
		}},
		{"a queue costs a try", "after all the carry cycles", func(s *story) { s.reliant.final.Cycle-- }},
		{"a queue spares what does not await it", "carried past its limit", func(s *story) { s.short.final.Cycle++ }},
		{"a row without a mandate is called a straggler", "straggler", func(s *story) {
			s.give("ada", 0, 2*second)
			s.straggled(&entry{Sent: 20 * second, Got: 21 * second}, s.queued.saved)
		}},
	} {
		s := newStory()
		c.alter(s)
		if broken := s.brokenRules(); !slices.ContainsFunc(broken, func(rule string) bool { return strings.Contains(rule, c.rule) }) {
			t.Errorf("%s, and the judge finds only %q", c.name, broken)
		}
	}
}

// The load follows a trade that is over a limit with a revocation, and then with a mandate that has no such limit.
// If a commit is slow enough for both to come before it, that trade must still not settle.
func TestNoMandateAfterARevocationGivesRoomToWhatWaited(t *testing.T) {
	s := newStory()
	s.give("ada", 0, 31*second)
	s.give("ada", noLimit, 32*second)
	if grants := s.grantsAfterWaiting("ada", s.queued); len(grants) > 0 {
		t.Error("the judge would let it settle under", grants[0].Mandate)
	}
	if len(s.grantsAfterWaiting("bob", s.queued)) != 1 {
		t.Error("a mandate that goes on gives no room")
	}
}

func TestAHeldCutDisturbsItsOwnCycleOnlyForAnOutageInItsTries(t *testing.T) {
	for _, c := range []struct {
		number        uint64
		held, allowed bool
	}{{4, true, true}, {4, false, false}, {5, true, false}} {
		s := newStory()
		if s.cycles[c.number].Disturbed = true; c.held {
			s.closed[c.number-1].at += 2 * second
			s.committed[c.number-1].at += 2 * second
		}
		if s.disturbances(); (s.broken() == nil) != c.allowed {
			t.Errorf("%+v, and the judge finds %v broken", c, s.broken())
		}
	}
}

func TestAnAbortForLatenessMustBeginTheAttempts(t *testing.T) {
	for causes, allowed := range map[string]bool{
		"late": true, "late shortfall": true, "outage late": true, "shortfall deadline late": true,
		"shortfall late": false, "deposit late": false, "outage shortfall late": false, "late late": false, "late deadline late": false,
	} {
		s := newStory()
		s.cycles[3].Late, s.cycles[3].Attempts = true, []*pb.Attempt{{}}
		for _, cause := range slices.Backward(strings.Fields(causes)) {
			s.abort(3, cause)
		}
		if s.aborts(); (s.broken() == nil) != allowed {
			t.Errorf("after aborts for %s, the judge finds %v broken", causes, s.broken())
		}
	}
}

// The credit has run out by cycle 10. Ada's limit is 100, and she buys for 60 in that cycle, which queues the trade.
func TestWithoutCreditOnlyWhatTheOutageHasDisplacedIsQueued(t *testing.T) {
	type open struct {
		buyer       string
		cash, first uint64
	}
	for name, c := range map[string]struct {
		others  []open
		slow    bool // Cycle 9 is committed after cycle 11 has opened.
		allowed bool
	}{
		"one that got in with credit has its room":          {others: []open{{"ada", 50, 8}}, allowed: true},
		"that one leaves enough":                            {others: []open{{"ada", 40, 8}}},
		"that one only shares a party that has no limit":    {others: []open{{"cy", 50, 8}}},
		"one that got in without credit has its room":       {others: []open{{"ada", 50, 9}}},
		"it would not fit even without the one with credit": {others: []open{{"ada", 10, 8}, {"ada", 50, 9}}},
		"it would just fit without that":                    {others: []open{{"ada", 10, 8}, {"ada", 40, 9}}, allowed: true},
		"a later cycle's has its room":                      {others: []open{{"ada", 50, 11}}, slow: true, allowed: true},
		"a later cycle's leaves enough":                     {others: []open{{"ada", 40, 11}}, slow: true},
		"a later cycle's came after the commit":             {others: []open{{"ada", 50, 11}}},
		"it would not fit even without the later cycle's":   {others: []open{{"ada", 50, 9}, {"ada", 50, 11}}, slow: true},
	} {
		s := newStory()
		s.give("cy", noLimit, second)
		add := func(o open) *trade {
			t := *s.queued
			t.saved, t.obligations = proto.CloneOf(t.saved), []*trade{&t}
			t.saved.TradeId, t.saved.Buyer, t.saved.Cash = fmt.Sprint(len(s.trades)), o.buyer, o.cash
			t.first, t.firstSent, t.acknowledged = o.first, s.net.cutoff(o.first-1), s.net.cutoff(o.first-1)+second
			t.queued, t.final = nil, &pb.Status{State: pb.Status_STATE_SETTLED, Cycle: 11}
			s.trades[identityOf(t.saved)] = &t
			return &t
		}
		for _, o := range c.others {
			add(o)
		}
		add(open{"ada", 60, 10}).queued = map[uint64]bool{10: false}
		if c.slow {
			s.committed[8].at = s.net.cutoff(10) + second/2
		}
		s.reckonCredit()
		if s.queues(); (s.broken() == nil) != c.allowed {
			t.Errorf("%s, and the judge finds %v broken", name, s.broken())
		}
	}
}

// Bob's queue lasts until cycle 10. A trade that got in behind it may displace a new one, and a stranger's may not.
func TestOnlyAQueueOfItsOwnPartiesSheltersATrade(t *testing.T) {
	for seller, allowed := range map[string]bool{"bob": true, "di": false} {
		s := newStory()
		s.give("di", noLimit, second)
		s.queued.saved.Buyer, s.queued.final.Cycle = "cy", 10
		for number := uint64(5); number < 10; number++ {
			s.queued.queued[number] = false
		}
		add := func(o *pb.Obligation, first uint64, queued map[uint64]bool) {
			t := &trade{saved: o, first: first, queued: queued, final: &pb.Status{State: pb.Status_STATE_SETTLED, Cycle: 12}, firstSent: s.net.cutoff(first - 1)}
			t.obligations, s.trades[identityOf(o)] = []*trade{t}, t
		}
		add(&pb.Obligation{Venue: oldVenue, TradeId: "open", Buyer: "ada", Seller: seller, Cash: 50}, 9, nil)
		add(&pb.Obligation{Venue: oldVenue, TradeId: "new", Buyer: "ada", Seller: "di", Cash: 60}, 11, map[uint64]bool{11: false})
		s.reckonCredit()
		if s.queues(); (s.broken() == nil) != allowed {
			t.Errorf("a purchase from %s has its room, and the judge finds %v broken", seller, s.broken())
		}
	}
}

// Each word is a trade, with a letter for each cycle: queued, settled, or not yet saved.
func TestTheJudgeFollowsAQueueAtAFullMandate(t *testing.T) {
	for story, allowed := range map[string]bool{
		"s qs qqs": true, "s qqqs ..s": true,
		"s qqs qs": false, "s qqs qqqs": false, "s qs qs": false,
	} {
		var all []course
		for word := range strings.FieldsSeq(story) {
			c, first := course{}, uint64(strings.Count(word, ".")+1)
			for number := first; number < uint64(len(word)); number++ {
				c[number] = &pb.Status{State: pb.Status_STATE_CARRIED, FirstCycle: first, Refusal: &pb.Refusal{Reason: "OVER_MANDATE"}}
			}
			c[uint64(len(word))] = &pb.Status{State: pb.Status_STATE_SETTLED, FirstCycle: first}
			all = append(all, c)
		}
		var j judge
		if j.fullMandate(all); (j.broken() == nil) != allowed {
			t.Errorf("after %q, the judge finds %v broken", story, j.broken())
		}
	}
}
