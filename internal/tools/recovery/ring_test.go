package recovery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// loseToAndFro leaves two lost transfers of which each lacks the other's money. Dee has 20 that are Ada's.
func loseToAndFro(t *testing.T) (scene, successor, []protocol.Transaction) {
	s := newScene(t)
	s.export(cash)
	pay := func(from, to string, amount uint64) protocol.Transaction {
		o := s.NewTransaction(protocol.Transfer, from, to, "CASH", amount)
		s.Place(o)
		return o
	}
	lost := []protocol.Transaction{pay("ada", "dee", 100), pay("dee", "ada", 100), pay("ada", "dee", 80)}
	s.Trade("dee", "bob", "GILT", 1, 80)
	s.Settle()
	l := s.recoverCash()
	for _, o := range lost {
		l.order(cast.FromMembers(&o))
	}
	story.Want(t, "dee's cash", position(s.World, l.Ledger, "dee").Available, 20)
	return s, l, lost[1:]
}

func (l successor) orderTogether(rows ...protocol.Transaction) {
	var pointers []*protocol.Transaction
	for i := range rows {
		pointers = append(pointers, &rows[i])
	}
	l.order(cast.FromMembers(pointers...))
}

func (s scene) wantLostBooks(l successor) {
	for _, name := range []string{"ada", "bob", "cyd", "dee"} {
		story.Want(s.t, name+"'s cash", position(s.World, l.Ledger, name), position(s.World, s.Ledgers[cash], name))
		s.wantSoundStatement(l, name)
	}
	story.Want(s.t, "what is owed either way", s.audited().Unrepaid, nil)
}

// wantSoundStatement wants one that adds up, and is never overdrawn.
func (s scene) wantSoundStatement(l successor, name string) {
	p := position(s.World, l.Ledger, name)
	entries, _ := ledger.Entries(l.records, s.Account(name, "CASH").Member(), ledger.Place{Cycle: 1}, l.Settled()+1)
	var sum int64
	for _, e := range entries {
		sum += e.Changes[0].Amount
		story.Want(s.t, name+"'s statement is overdrawn", sum < 0, false)
	}
	story.Want(s.t, "the sum of "+name+"'s movements", sum, p.Available+p.Locked)
}

func TestLostPaymentsThatFundEachOtherAreMadeAgain(t *testing.T) {
	s, l, lost := loseToAndFro(t)
	l.orderTogether(l.RingAmong(lost)...)
	s.wantLostBooks(l)
}

func TestNothingIsBridgedButARing(t *testing.T) {
	for name, spoil := range map[string]func(scene, successor, []protocol.Transaction) []protocol.Transaction{
		"a half": func(_ scene, _ successor, ring []protocol.Transaction) []protocol.Transaction { return ring[:1] },
		"a repeat": func(_ scene, _ successor, ring []protocol.Transaction) []protocol.Transaction {
			return slices.Repeat(ring, 2)[:3]
		},
		"a bad signature": func(_ scene, _ successor, ring []protocol.Transaction) []protocol.Transaction {
			ring[1].Signature[0]++
			return ring
		},
		"a new payment": func(s scene, _ successor, ring []protocol.Transaction) []protocol.Transaction {
			return []protocol.Transaction{ring[0], s.NewTransaction(protocol.Transfer, "ada", "dee", "CASH", 80)}
		},
		"money that was spent anew": func(s scene, l successor, ring []protocol.Transaction) []protocol.Transaction {
			l.orderTogether(s.NewTransaction(protocol.Transfer, "dee", "cyd", "CASH", 1))
			story.Want(t, "the ring that is found", l.RingAmong(ring), nil)
			return ring
		},
	} {
		s, l, ring := loseToAndFro(t)
		l.orderTogether(spoil(s, l, ring)...)
		_, answered := l.Answer(&ring[0])
		story.Want(t, "with "+name+", the first is answered", answered, false)
		story.Want(t, "the supply", s.audited().Cash, 100)
	}
}

func TestAllThatIsLostCanBeMadeAgainInAnyOrder(t *testing.T) {
	for seed := range uint64(32) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, dice := newScene(t), rand.New(rand.NewPCG(seed, 0))
			s.export(cash)
			names := []string{"ada", "cyd", "dee"}
			var lost []protocol.Transaction
			for range 16 {
				dice.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
				has := uint64(position(s.World, s.Ledgers[cash], names[0]).Available)
				o := s.NewTransaction(protocol.Mint, "", names[0], "CASH", 1+dice.Uint64N(9))
				switch roll := dice.IntN(10); {
				case has == 0:
				case roll < 6:
					o = s.NewTransaction(protocol.Transfer, names[0], names[1], "CASH", has-dice.Uint64N(1+has/4))
				case roll == 6:
					o = s.NewTransaction(protocol.Burn, "", names[0], "CASH", 1+has/8)
				case roll == 7:
					s.Reserve(names[0], "bob", "CASH", 1+has/8)
					s.Run()
					continue
				default:
					s.Trade(names[0], "bob", "GILT", 1, 1+has/2)
					s.Settle()
					continue
				}
				s.Place(o)
				lost = append(lost, o)
			}
			s.Settle()
			l := s.recoverCash()
			dice.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
			for range lost {
				l.orderTogether(lost...)
				if ring := l.RingAmong(lost); len(ring) > 0 {
					l.orderTogether(ring...)
				}
			}
			s.wantLostBooks(l)
		})
	}
}

// Dee's first payment needs a deposit that has not been sent again.
func TestARingIsFoundBesideAPaymentThatMustStillWait(t *testing.T) {
	s := newScene(t)
	s.export(cash)
	lost := []protocol.Transaction{
		s.NewTransaction(protocol.Mint, "", "dee", "CASH", 500), s.NewTransaction(protocol.Transfer, "dee", "cyd", "CASH", 500),
		s.NewTransaction(protocol.Transfer, "ada", "dee", "CASH", 100), s.NewTransaction(protocol.Transfer, "dee", "ada", "CASH", 90),
	}
	for _, o := range lost {
		s.Place(o)
	}
	s.Trade("ada", "bob", "GILT", 1, 90)
	s.Settle()
	story.Want(t, "the ring", s.recoverCash().RingAmong(lost[1:]), lost[2:])
}
