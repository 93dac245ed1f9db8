package protocol_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/mutate"
)

// spellable returns rows of every form. Each seventh, from the first, is plain.
func spellable() []protocol.Obligation {
	plain := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: cast.Today, Buyer: "ada", Seller: strings.Repeat("b", protocol.MaxName), TradeID: "T1", Venue: cast.Venues[1]},
		Terms:    protocol.Terms{ISIN: "GILT", Quantity: 1 << 62, Cash: 127},
		Salt:     protocol.Salt{1, 2},
	}
	shaped, signed := plain, plain
	shaped.Shape = 2
	shaped.LastDay = cast.Today
	signed.Venue = ""
	signed.BuyerSignature[3] = 1
	signed.SellerSignature[4] = 2
	free := signed
	free.Kind = protocol.FreeDelivery
	return slices.Repeat([]protocol.Obligation{plain, shaped, signed, free, plain.Cancellation(), signed.AsSide(protocol.SellerParty, "S"), plain}, 5)
}

// An origin checks a bundle by the bytes that came, and its peers by the rows that those were read as. They must never disagree.
func FuzzParseSpelling(f *testing.F) {
	check := func(t testing.TB, text []byte) {
		var again protocol.Spelling
		parsed, err := protocol.ParseSpelling(text, 8, again.Add)
		if err != nil {
			return
		}
		got, want := make([]protocol.Hash, parsed.Len()), make([]protocol.Hash, parsed.Len())
		parsed.IdentityHashes(got)
		again.IdentityHashes(want)
		if !slices.Equal(again.Bytes(), text) || !slices.Equal(got, want) || !slices.Equal(parsed.FromVenues(), again.FromVenues()) {
			t.Fatalf("%x is read as the rows %x", text, again.Bytes())
		}
	}
	var s protocol.Spelling
	for i, o := range spellable()[:7] {
		s.Add(&o)
		o.Salt = protocol.Salt{}
		if read := s.Read(i, new(protocol.Obligation)); !o.ReadsBack() || !slices.Equal(read.Append(nil), o.Append(nil)) {
			f.Errorf("%+v is read as %+v", o, read)
		}
	}
	f.Add(s.Bytes())
	for damaged := range mutate.Each(s.Bytes()) {
		check(f, damaged)
	}
	f.Fuzz(func(t *testing.T, text []byte) { check(t, text) })
}

func TestASpellingHasTheHashesOfItsRows(t *testing.T) {
	rows := spellable()
	net := cast.New(cast.WithVenues, func(g *protocol.Genesis) { g.Members[1].Name = rows[0].Seller }).Net
	var s protocol.Spelling
	for i := range rows {
		if o := &rows[i]; i%7 == 0 {
			o.SettlementDate = protocol.Date(i%2) * cast.Today
			s.AddPlain(new(net.PlainHead(2, o.TradeDate, o.Timing)), 0, 1, []byte(o.TradeID), 1, o.Quantity, o.Cash)
		} else {
			s.Add(o)
		}
	}
	bundle := protocol.Bundle{Seed: [32]byte{7}}
	answers := []protocol.Answer{{Cycle: 300}, {Reason: protocol.Conflict, Differs: protocol.TermCash}}
	identities, leaves, answered := make([]protocol.Hash, len(rows)), make([]protocol.Hash, len(rows)), make([]protocol.Hash, len(rows))
	s.IdentityHashes(identities)
	s.BundleLeaves(leaves, bundle.Seed)
	s.AnswerLeaves(answered, func(i int) (*protocol.Answer, *protocol.Salt) { return &answers[i/10%2], &rows[i].Salt })
	for i := range rows {
		o := &rows[i]
		if identities[i] != o.Hash() || o.FromVenue() && leaves[i] != bundle.Leaf(o) || answered[i] != protocol.Leaf(protocol.AppendAnswer(nil, o, answers[i/10%2])) {
			t.Errorf("row %d has a wrong hash", i)
		}
	}
}

func TestATreeWithOtherLeavesIsTheTreeOverThem(t *testing.T) {
	for size := 1; size < 10; size++ {
		leaves := make([]protocol.Hash, size)
		for i := range leaves {
			leaves[i][0] = byte(i)
		}
		tree := protocol.NewTree(slices.Clone(leaves))
		for set := range 1 << size {
			var places []int
			var others []protocol.Hash
			want := slices.Clone(leaves)
			for i := range size {
				if set>>i&1 == 1 {
					want[i][1] = 1
					places = append(places, i)
					others = append(others, want[i])
				}
			}
			if !reflect.DeepEqual(tree.With(places, others), protocol.NewTree(want)) || !reflect.DeepEqual(tree, protocol.NewTree(leaves)) {
				t.Fatalf("a tree of %d is wrong with others at %v", size, places)
			}
		}
	}
}
