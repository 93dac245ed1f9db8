//go:build long

package watch

import (
	"fmt"
	"slices"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

type clerk = desk

// amount fits the daily sum, or else awaits approval.
func (d *desk) amount() uint64 { return []uint64{1, 2000}[d.IntN(2)] }

// A tradeStory buys from Bob for next week, so that its trade stays open.
type tradeStory struct {
	*clerk
	quantity int
	theirs   protocol.Obligation
	onHold   bool
	matched  bool
	double   *word
}

func (s *tradeStory) side(more ...string) string {
	o := s.theirs
	return s.g.terms(ada, s.quantity, fmt.Sprint(o.Cash/100, ".00"),
		append(more, fmt.Sprintf(`"tradeId": %q, "settlementDate": "%d"`, o.TradeID, o.SettlementDate))...)
}

func (s *tradeStory) identity() protocol.Identity {
	return s.theirs.Trade(protocol.Match{Reference: s.words[0].reference}).Identity
}

// target names the side or its trade in any of the ways.
func (s *tradeStory) target() string {
	own, parties := fmt.Sprintf(`"reference": %q`, s.words[0].reference), fmt.Sprintf(`"tradeDate": %q, "buyer": "Ada", "seller": "Bob"`, s.g.today)
	ways := []string{own, own + ", " + parties, fmt.Sprintf(`%s, %s, "tradeId": %q`, own, parties, s.theirs.TradeID), fmt.Sprintf(`%s, "tradeId": %q`, parties, s.identity().TradeID)}
	if s.theirs.TradeID == "" && !s.matched {
		ways[3] = own // Nobody knows the id of a pair before its match.
	}
	return "{" + ways[min(s.IntN(5), 3)] + "}"
}

func (s *tradeStory) step(trouble bool) {
	switch roll := s.IntN(24); {
	case s.words == nil:
		day, _ := time.Parse(time.DateOnly, s.g.today)
		s.theirs = protocol.Obligation{
			Identity: protocol.Identity{TradeDate: protocol.DateOf(day), Buyer: ada, Seller: bob, TradeID: []string{"", s.name}[s.IntN(2)]},
			Terms:    protocol.Terms{ISIN: bond, Quantity: uint64(s.quantity), Cash: 100 * s.amount(), Timing: protocol.Timing{SettlementDate: protocol.DateOf(day.AddDate(0, 0, 7))}},
			Side:     protocol.Side{From: protocol.SellerParty, Reference: s.name},
		}
		s.onHold = s.IntN(2) == 0
		s.instruct("side", s.side(fmt.Sprintf(`"hold": %t`, s.onHold)))
	case roll < 10:
		s.instruct([]string{"hold", "release"}[roll%2], s.target())
	case roll < 14:
		s.instruct([]string{"urgent", "notUrgent"}[roll%2], s.target())
	case roll < 18:
		s.decide("Approve", s.words[0])
	case roll < 22 && !trouble:
		s.match()
	case roll == 22 && s.quantity%2 == 0:
		s.instruct("cancel", s.target())
	case roll == 23 && s.quantity%2 == 0:
		s.decide("Decline", s.words[0])
	}
}

// match has Bob send his side. Once that has matched, the firm books the same trade id a second time by mistake.
func (s *tradeStory) match() {
	answers, err := s.g.as(bob).SendSides(s.g.t.Context(), s.theirs)
	s.diary = append(s.diary, fmt.Sprintf("Bob's side -> %q %v", answers[0].Reason, err))
	s.matched = answers[0].Saved()
	if s.matched && s.theirs.TradeID != "" && s.double == nil {
		s.double = s.instruct("side", s.side())
	}
}

func (s *tradeStory) judge() {
	s.decide("Approve", s.words[0])
	s.say(s.words[0])
	s.match()
	s.repeatAll()
	s.require(s.matched != s.toldEnded(), "it has matched: %t, and the firm was told that it never would: %t", s.matched, s.toldEnded())
	if !s.matched {
		return
	}
	if s.double != nil {
		found, err := try[gw.FindResponse](*s.g, `{"target": `+named(s.double.reference)+`}`)
		s.require(err == nil && !s.double.wasTold("saved") && found.Status == nil, "one trade has a second reference: %v, %v", found, err)
	}
	// A change that changes nothing shows the conditions as they are, whereas a read may lag.
	now, err := s.g.as(ada).Modify(s.g.t.Context(), func(*protocol.Conditions) {}, s.identity())
	s.require(err == nil && now[0].Saved(), "its conditions cannot be read: %v, %v", now, err)
	s.obeys("hold", "release", s.onHold, now[0].Conditions.Hold)
	s.obeys("urgent", "notUrgent", false, now[0].Conditions.Urgent)
}

func (s *tradeStory) obeys(on, off string, want, got bool) {
	last := s.last(on, off)
	if last != nil {
		want = last.kind == on
	}
	s.require(got == want, "%s is %t, against the firm's last word", on, got)
}

type paymentStory struct{ *clerk }

func (s *paymentStory) step(bool) {
	switch roll := s.IntN(8); {
	case s.words == nil:
		s.instruct("transfer", payment(bob, fmt.Sprint(max(s.amount(), s.amount()), ".00")))
	case roll < 4:
		s.decide([]string{"Decline", "Approve"}[min(roll, 1)], s.words[0])
	default:
		s.instruct([]string{"hold", "hold", "release", "cancel"}[roll-4], named(s.words[0].reference))
	}
}

func (s *paymentStory) judge() {
	s.repeatAll()
	first := s.words[0]
	statuses, err := s.g.as(ada).Transactions(s.g.t.Context(), protocol.ReserveLedger, first.reference)
	paid := statuses[0].State == client.Decided && statuses[0].Result.Applied()
	s.require(err == nil, "the ledger cannot be read: %v", err)
	s.require(!paid || !s.toldEnded(), "it is paid, though the firm was told that it never would be")
	s.require(paid || !first.wasTold("saved") && !s.anyTold("Approve", "saved"), "it is called saved, and is not paid")
	s.require(!paid || !first.wasTold("awaiting_approval") || s.last("Approve") != nil, "it is paid with no approval")
	s.require(!paid || !s.anyTold("hold", "noted") || s.last("release") != nil, "it is paid while on hold")
}

// A mandateStory tells its mandates apart by their cash, which is their place among its words.
type mandateStory struct{ *clerk }

func (s *mandateStory) step(bool) {
	switch roll := s.IntN(8); {
	case s.words == nil, roll < 2:
		s.instruct("mandate", fmt.Sprintf(`{"venue": %q, "cash": "%d.01", "face": "unlimited"}`, s.name, len(s.words)))
	case roll < 4:
		s.instruct("revokeMandate", fmt.Sprintf("%q", s.name))
	default:
		mandates := slices.DeleteFunc(slices.Clone(s.words), func(w *word) bool { return w.kind != "mandate" })
		s.decide("Approve", mandates[max(0, len(mandates)-1-s.IntN(3)/2)])
	}
}

func (s *mandateStory) judge() {
	s.repeatAll()
	var want, got uint64
	for i, w := range s.words {
		approval := slices.IndexFunc(s.words, func(a *word) bool { return a.kind == "Approve" && a.reference == w.reference })
		if w.kind == "revokeMandate" {
			want = 0
		} else if w.kind == "mandate" && approval >= 0 {
			want = uint64(100*i + 1)
		}
	}
	all, err := s.g.as(ada).Mandates(s.g.t.Context(), s.name)
	if len(all) == 1 && all[0].Live {
		got = all[0].Cash
	}
	s.require(err == nil && got == want, "the live mandate is for %d, and the firm's last word for %d: %v", got, want, err)
}
