package protocol

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

func withVenues(g *Genesis) {
	for _, name := range []string{"XAMS", "XETR"} {
		g.Venues = append(g.Venues, VenueInfo{Name: name, Key: Key(keyOf(name).Public()), Limit: 1000})
	}
}

var market = networkWith(withVenues)

func signedBundle(venue string, size int) (b Bundle, trades []Obligation, leaves []Hash) {
	for i := range size {
		trades = append(trades, Obligation{
			Identity: Identity{TradeDate: 20270104, Buyer: "alice", Seller: "bob", TradeID: fmt.Sprint("T", i), Venue: venue},
			Terms:    Terms{ISIN: bond, Quantity: 100, Cash: 995_000},
		})
	}
	b = Bundle{Venue: venue, Seed: Leaf([]byte("seed"))}
	leaves = b.Salt(trades)
	digest, _ := market.BundleDigest(&b, leaves)
	b.Signature = sign(venue, digest)
	return b, trades, leaves
}

func TestAnyPartOfABundleKeepsItsSignature(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{1, 2, 3, 7, 8, 100, 1000, MaxBundle} {
		b, _, leaves := signedBundle("XAMS", size)
		for {
			if reason := market.checkBundleAt(0, &b, leaves); reason != OK || len(b.Omitted) > 12*len(leaves) {
				t.Fatalf("%d of %d trades, with %d omissions: %q", len(leaves), size, len(b.Omitted), reason)
			}
			if len(leaves) == 1 {
				break
			}
			kept := random.Perm(len(leaves))[:1+random.IntN(len(leaves)-1)]
			slices.Sort(kept)
			b = b.Keep(leaves, kept)
			for i, index := range kept {
				leaves[i] = leaves[index]
			}
			leaves = leaves[:len(kept)]
		}
	}
}

func TestABundleCannotBeForged(t *testing.T) {
	good, trades, leaves := signedBundle("XAMS", 8)
	tree := NewTree(slices.Clone(leaves))
	cheaper := trades[3]
	cheaper.Cash = 1
	for name, c := range map[string]struct {
		change func(b *Bundle, leaves []Hash) []Hash
		want   Reason
	}{
		"a price changed":    {want: BadSignature, change: func(b *Bundle, l []Hash) []Hash { return slices.Replace(l, 3, 4, b.Leaf(&cheaper)) }},
		"a trade dropped":    {want: BadSignature, change: func(_ *Bundle, l []Hash) []Hash { return l[:7] }},
		"a trade repeated":   {want: BadSignature, change: func(_ *Bundle, l []Hash) []Hash { return append(l, l[7]) }},
		"branches as trades": {want: BadSignature, change: func(*Bundle, []Hash) []Hash { return tree[1] }},
		"no trades":          {want: Malformed, change: func(*Bundle, []Hash) []Hash { return nil }},
		"too many trades":    {want: Malformed, change: func(*Bundle, []Hash) []Hash { return make([]Hash, MaxBundle+1) }},
		"another venue's": {want: BadSignature, change: func(b *Bundle, l []Hash) []Hash {
			b.Venue = "XETR"
			return l
		}},
		"a member's": {want: UnknownVenue, change: func(b *Bundle, l []Hash) []Hash {
			b.Venue = "alice"
			return l
		}},
		"unsigned": {want: MissingSignature, change: func(b *Bundle, l []Hash) []Hash {
			b.Signature = edsig.Signature{}
			return l
		}},
		"padded with omissions": {want: Malformed, change: func(b *Bundle, l []Hash) []Hash {
			b.Omitted = []Omission{{First: 0, Count: 1, Hash: l[0]}, {First: 1, Count: 1, Hash: l[1]}}
			return l[2:]
		}},
		"an omission that is no subtree": {want: Malformed, change: func(b *Bundle, l []Hash) []Hash {
			b.Omitted = []Omission{{First: 1, Count: 2}}
			return l[2:]
		}},
		"an empty omission": {want: Malformed, change: func(b *Bundle, l []Hash) []Hash {
			b.Omitted = []Omission{{First: 8}}
			return l
		}},
	} {
		b := good
		changed := c.change(&b, slices.Clone(leaves))
		if got := market.checkBundleAt(0, &b, changed); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAVenueCanNeitherCancelNorUseAnotherIdentity(t *testing.T) {
	b, trades, _ := signedBundle("XAMS", 4)
	trades[1].Cancel = true
	trades[2].Venue = "XETR"
	trades[3].Venue = ""
	for i, want := range []Reason{OK, Malformed, Malformed, Malformed} {
		if got := market.CheckBundled(&b, &trades[i]); got != want {
			t.Errorf("trade %d: got %q, want %q", i, got, want)
		}
	}
	inVenue := func(o *Obligation) { o.Venue = "XAMS" }
	cancellation := signedObligation(market, func(o *Obligation) { o.Venue, o.Cancel = "XAMS", true })
	moved := signedObligation(market, func(o *Obligation) { o.Cancel = true })
	inVenue(&moved)
	got := market.CheckObligations([]Obligation{cancellation, moved, signedObligation(market, inVenue)})
	if want := []Reason{OK, BadSignature, MissingSignature}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	for _, o := range []Obligation{trades[0], cancellation} {
		if decoded, err := wire.Parse(o.Append(nil), ReadObligation); err != nil || decoded != o {
			t.Errorf("%+v was decoded as %+v (%v)", o, decoded, err)
		}
	}
}

// A neighbour sees the leaf of an answer, and may well guess all the terms. It must still be unable to confirm the guess.
func TestAVenuesTradeCannotBeGuessedFromItsLeaf(t *testing.T) {
	b, trades, _ := signedBundle("XAMS", 2)
	seen := Leaf(AppendAnswer(nil, &trades[1], Answer{Cycle: 1}))
	guess := trades[1]
	for _, salt := range []Salt{{}, trades[0].Salt, SaltOf((&Bundle{Venue: b.Venue}).Leaf(&guess))} {
		guess.Salt = salt
		if Leaf(AppendAnswer(nil, &guess, Answer{Cycle: 1})) == seen {
			t.Errorf("the salt %x confirms the guess", salt)
		}
	}
}

func mandateSamples() []sample[Mandate] {
	by := func(signer string, change func(*Mandate)) Mandate {
		m := Mandate{Member: "alice", Venue: "XAMS", Number: 1, Limits: Limits{Cash: 5_000_000, Face: NoLimit}}
		change(&m)
		m.Signature = sign(signer, market.MandateDigest(&m))
		return m
	}
	renumbered := by("alice", func(*Mandate) {})
	renumbered.Number++
	return []sample[Mandate]{
		{"good", by("alice", func(*Mandate) {}), OK},
		{"a revocation", by("alice", func(m *Mandate) { m.Revoke, m.Limits = true, Limits{} }), OK},
		{"a revocation with limits", by("alice", func(m *Mandate) { m.Revoke = true }), Malformed},
		{"no number", by("alice", func(m *Mandate) { m.Number = 0 }), Malformed},
		{"too high a limit", by("alice", func(m *Mandate) { m.Cash = 1 << 63 }), BadAmount},
		{"to a member", by("alice", func(m *Mandate) { m.Venue = "bob" }), UnknownVenue},
		{"from a venue", by("XETR", func(m *Mandate) { m.Member = "XETR" }), UnknownMember},
		{"signed by the venue", by("XAMS", func(*Mandate) {}), BadSignature},
		{"renumbered", renumbered, BadSignature},
	}
}

func TestCheckMandates(t *testing.T) { checkSamples(t, mandateSamples(), market.CheckMandates) }

func TestOnlyTheCouncilTakesAVenuesAuthToken(t *testing.T) {
	for _, g := range Groups {
		p := AuthToken{Member: "XAMS", Group: g, Expires: uint64(passTime.Add(time.Minute).UnixMilli())}
		p.Signature = sign("XAMS", market.AuthTokenDigest(&p))
		if market.CheckAuthToken(&p, g.Node(0), passTime) != (g == Council) {
			t.Errorf("%s is wrong about a venue's auth token", g)
		}
	}
}

func TestChangesToVenues(t *testing.T) {
	fresh := Key(keyOf("fresh").Public())
	for _, c := range []struct {
		changes []Change
		allowed bool
	}{
		{changes: []Change{AdmitVenue{Venue: "XPAR", Key: fresh, Limit: 1}, SetVenueLimit{Venue: "XPAR", Limit: 2}}, allowed: true},
		{changes: []Change{SuspendVenue{Venue: "XAMS"}, ReplaceVenueKey{Venue: "XAMS", Key: fresh}, ReinstateVenue{Venue: "XAMS"}}, allowed: true},
		{changes: []Change{AdmitVenue{Venue: "alice", Key: fresh, Limit: 1}}},
		{changes: []Change{Admit{Member: "XAMS", Key: fresh}}},
		{changes: []Change{AdmitVenue{Venue: "XPAR", Key: market.Members[0].Key, Limit: 1}}},
		{changes: []Change{ReplaceKey{Member: "alice", Key: market.Venues[0].Key}}},
		{changes: []Change{SuspendVenue{Venue: "alice"}}},
		{changes: []Change{ReinstateVenue{Venue: "XAMS"}}},
	} {
		m := Motion{Lapses: 1, Changes: c.changes}
		decoded, err := wire.Parse(m.Append(nil), ReadMotion)
		if err != nil || !slices.Equal(decoded.Changes, c.changes) {
			t.Errorf("%v was decoded as %v (%v)", c.changes, decoded.Changes, err)
		}
		if err := market.Allows(m); (err == nil) != c.allowed {
			t.Errorf("%v: %v", c.changes, err)
		}
	}
	if market.VenueSuspended(1) || market.VenueKeyReplaced(1, 0) || len(market.Venues) != 2 {
		t.Error("a later configuration version has changed the genesis")
	}
}

// venueVectors has a genesis of its own, which lists two venues.
func venueVectors() object {
	b, trades, leaves := signedBundle("XAMS", 7)
	digest, _ := market.BundleDigest(&b, leaves)
	kept := []int{2, 6}
	return object{
		"genesis": market.Genesis, "network_id": hexHash(market.ID),
		"mandates": each(mandateSamples(), func(s sample[Mandate]) object {
			m := &s.value
			return object{
				"name": s.name, "reason": s.want, "member": m.Member, "venue": m.Venue, "number": decimal(m.Number), "revoke": m.Revoke,
				"cash_limit": decimal(m.Cash), "face_limit": decimal(m.Face), "digest": hexHash(market.MandateDigest(m)), "encoding": hexOf(m.Append(nil)),
			}
		}),
		"bundle": object{
			"venue": b.Venue, "seed": hexHash(b.Seed), "digest": hexHash(digest), "signature": hexOf(b.Signature[:]), "leaves": each(leaves, hexHash),
			"obligations": each(trades, func(o Obligation) object {
				return object{"shard": market.Shard(&o.Identity), "encoding": hexOf(o.Append(nil))}
			}),
			"kept": kept, "omitted": hexOf(wire.AppendList(nil, b.Keep(leaves, kept).Omitted, Omission.Append)),
		},
	}
}
