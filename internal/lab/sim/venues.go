package sim

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// A signedBundle is all the trades that a venue signed at once.
type signedBundle struct {
	protocol.Bundle
	leaves []protocol.Hash
	key    string // the name of the one that signed it
}

// keep returns the bundle for those of its trades with which some rows begin, and how many those are.
func (b *signedBundle) keep(rows []protocol.Obligation) (_ *protocol.Bundle, count int) {
	var kept []int
	for i, leaf := range b.leaves {
		if len(kept) < len(rows) && rows[len(kept)].Salt == protocol.SaltOf(leaf) {
			kept = append(kept, i)
		}
	}
	return new(b.Keep(b.leaves, kept)), len(kept)
}

// planVenues has members give, change and revoke mandates while the venues trade, and operators suspend the venues.
func planVenues(w *world) {
	m, o := w.members, &operators{world: w, keys: 1000}
	for _, venue := range cast.Venues {
		for _, member := range cast.Members[:w.check.law().firms] {
			if w.chance(90) {
				m.mandate(member, venue, false)
			}
		}
	}
	for range 4 + w.IntN(8) {
		w.after(w.between(0, w.healsAt-1), m.tradeAtVenue)
		w.after(w.between(0, w.healsAt-1), func() {
			m.mandate(pick(w, cast.Members[:w.check.law().firms]...), pick(w, cast.Venues...), w.chance(15))
		})
	}
	for range w.IntN(3) {
		w.after(w.between(0, w.healsAt-cycleTime), func() {
			venue := pick(w, cast.Venues...)
			theft := []protocol.Change{protocol.SuspendVenue{Venue: venue}, protocol.ReplaceVenueKey{Venue: venue, Key: o.newKey()}, protocol.ReinstateVenue{Venue: venue}}
			o.move(5, pick(w, theft, theft[:1], theft[1:2], theft[2:])...)
		})
	}
}

// mandate signs a member's next mandate, which may race another with the same number. Now and then it is sent again much later.
func (m *members) mandate(member, venue string, revoke bool) {
	key := [2]string{member, venue}
	mandate := protocol.Mandate{Member: member, Venue: venue, Number: m.check.mandates[key].Number + 1, Revoke: revoke}
	if !revoke {
		mandate.Cash = pick[uint64](m.world, 10, 25, 60, 1<<62, protocol.NoLimit)
		mandate.Face = pick[uint64](m.world, 1000, 3000, 1<<62, protocol.NoLimit)
	}
	signer := m.keys(member).key(member)
	mandate.Signature = m.SignAs(signer, m.Net.MandateDigest(&mandate))
	m.check.signedBy[string(mandate.Append(nil))] = signer
	m.note("mandate", member, venue, mandate.Number, revoke, mandate.Limits)
	entry := machine.MandatesEntry(mandate).Encode()
	m.insist(protocol.Council, entry, func() bool {
		return m.check.mandates[key].Number >= mandate.Number || signer != m.check.law().key(member)
	})
	if m.chance(30) {
		m.after(m.between(cycleTime/2, 2*cycleTime), func() {
			n := pick(m.world, m.group(protocol.Council)...)
			n.log.submit(n, entry)
		})
	}
}

// tradeAtVenue has a venue send a bundle. Its trade ids are those that the members use among themselves.
func (m *members) tradeAtVenue() {
	venue := m.IntN(len(cast.Venues))
	var rows []protocol.Obligation
	for range 1 + m.IntN(8) {
		buyer := protocol.Member(m.IntN(m.check.law().firms))
		o := protocol.Obligation{
			Identity: protocol.Identity{
				TradeDate: cast.Today, Buyer: cast.Members[buyer], Seller: cast.Members[m.other(buyer)], TradeID: fmt.Sprint(m.IntN(6)), Venue: cast.Venues[venue],
			},
			Terms: protocol.Terms{ISIN: m.securities[m.IntN(m.check.law().assets-1)], Quantity: m.amount(), Cash: m.amount()}.Shaped(pick(m.world, 0, 0, 0, 3)),
		}
		o.Timing = m.timing()
		if !slices.Contains(rows, o) {
			rows = append(rows, o)
		}
	}
	b := &signedBundle{key: m.keys().venueKeys[venue]}
	b.Bundle, b.leaves = m.Bundle(b.key, m.Uint64(), rows)
	for _, o := range rows {
		m.bundles[o.Salt] = b
	}
	m.unacked = append(m.unacked, rows...)
	m.submit(rows)
	if m.chance(30) {
		cancellation := m.sign(pick(m.world, &rows[0], &rows[len(rows)-1]).Cancellation())
		m.unacked = append(m.unacked, cancellation)
		m.after(m.between(0, cycleTime), func() { m.submit([]protocol.Obligation{cancellation}) })
	}
}

// examine is [protocol.Network.ExamineObligations] for rows that may be of bundles.
func (w *world) examine(net *protocol.Network, rows []protocol.Obligation) []protocol.Finding {
	findings := net.ExamineObligations(rows)
	for i := range rows {
		if b := w.bundles[rows[i].Salt]; b != nil {
			findings[i] = net.ExamineBundle(&b.Bundle, b.leaves)
			findings[i].Reason = cmp.Or(findings[i].Reason, net.CheckBundled(&b.Bundle, &rows[i]))
		}
	}
	return findings
}

// A givenMandate is the model of a member's last mandate for a venue.
type givenMandate struct {
	protocol.Mandate
	key string // the name of the one that signed it
}

// takeMandate takes an entry of one mandate, and reports whether it was no forgery.
func (c *checker) takeMandate(e machine.Entry) bool {
	m, err := wire.Parse(e.Items[0], protocol.ReadMandate)
	key, signer := [2]string{m.Member, m.Venue}, c.signedBy[string(e.Items[0])]
	switch {
	case err != nil:
	case c.law().key(m.Member) == "" || !slices.Contains(cast.Venues, m.Venue):
		return false // A name has been tampered with, so nobody has signed it.
	case signer == "" && c.Net.CheckMandateTerms(&protocol.Mandate{Member: cast.Members[0], Venue: m.Venue, Number: m.Number, Revoke: m.Revoke, Limits: m.Limits}) != protocol.OK:
		return false // A number has been tampered with, and is one that no mandate can have. That shows before it is seen to be old.
	case m.Number < c.mandates[key].Number:
		c.note("old mandate replayed")
	case m.Number != c.mandates[key].Number+1:
	case signer != c.law().key(m.Member):
		return false
	default:
		c.mandates[key] = givenMandate{Mandate: m, key: signer}
		c.lowerWaiting(m)
		c.noteRevocation(m)
	}
	return true
}

// forbidsVenue is forbids for a trade of a bundle.
func (c *checker) forbidsVenue(o protocol.Obligation) protocol.Reason {
	l, venue := c.law(), slices.Index(cast.Venues, o.Venue)
	first, key := c.identities[o.Identity], c.bundles[o.Salt].key
	switch barred := c.bars(l, o.Buyer, o.Seller, o.ISIN); {
	case first != nil && (key == l.venueKeys[venue] || first.Terms == o.Terms && key == c.lawOf(first.first).venueKeys[venue]):
		return protocol.OK
	case key != l.venueKeys[venue]:
		c.note("bundle by a replaced key")
		return protocol.KeyReplaced
	case barred != protocol.OK:
		return barred
	case l.venueSuspended[venue]:
		return protocol.VenueSuspended
	}
	for _, party := range []string{o.Buyer, o.Seller} {
		m := c.mandates[[2]string{party, o.Venue}]
		if m.Number == 0 || m.Revoke {
			return protocol.NoMandate
		}
		if m.key != l.key(party) {
			c.note("mandate ended by a new key")
			return protocol.NoMandate
		}
	}
	return protocol.OK
}

// A venuePlace is what the model keeps to judge an obligation of a bundle.
type venuePlace struct {
	height, endedAt uint64 // the blocks that saved it and gave it its outcome
	buyers, sellers protocol.Limits
	// lowest has the lowest limits of the buyer and of the seller, until the block that committed the cycle before the obligation's.
	lowest       [2]protocol.Limits
	judged, over bool
	wait
}

// lowerWaiting notes a new mandate in the obligations that wait for earlier cycles.
func (c *checker) lowerWaiting(m protocol.Mandate) {
	for _, o := range c.saved {
		if o.judged || o.Venue != m.Venue || o.first <= c.committed+1 {
			continue
		}
		for party, name := range []string{o.Buyer, o.Seller} {
			if low := &o.lowest[party]; name == m.Member {
				*low = protocol.Limits{Cash: min(low.Cash, m.Cash), Face: min(low.Face, m.Face)}
			}
		}
	}
}

// judgeLimits judges a cycle's obligations from venues, in order of age, by adding up afresh all that was open at each one's place.
func (c *checker) judgeLimits(cycle uint64) {
	shards := uint64(c.Net.Shards)
	turn := func(o *saved) uint64 { return (uint64(c.Net.Shard(&o.Identity)) + shards - o.height%shards) % shards }
	due := slices.DeleteFunc(slices.Clone(c.saved), func(o *saved) bool {
		counts := o.first == cycle || c.queues() && o.first > cycle && o.height <= c.lastCommit.height
		return !counts || !o.FromVenue() || o.judged
	})
	slices.SortStableFunc(due, func(a, b *saved) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.height, b.height), cmp.Compare(turn(a), turn(b)))
	})
	if c.queues() {
		c.judgeWaits(due)
		return
	}
	for _, o := range due {
		o.judged = true
		if c.Net.GrantsAllowances() { // No mandate here has one.
			buyer, seller := c.passes(o, math.MaxUint64, [2]protocol.Limits{o.buyers, o.sellers})
			o.over = buyer || seller
			continue
		}
		buyerWas, sellerWas := c.passes(o, o.height, [2]protocol.Limits{o.buyers, o.sellers})
		buyerIs, sellerIs := c.passes(o, math.MaxUint64, o.lowest)
		o.over = buyerWas && buyerIs || sellerWas && sellerIs
		if (buyerWas || sellerWas) && !o.over {
			c.note("waited for a mandate's room")
		}
	}
}

// queues reports whether what is over a mandate may wait for room, as it does in version 3.
func (c *checker) queues() bool { return c.Net.MeasuresOutages() && !c.Net.GrantsAllowances() }

// passes says which of an obligation's parties are over their limits, without the obligations that ended below a height.
func (c *checker) passes(o *saved, height uint64, limits [2]protocol.Limits) (buyer, seller bool) {
	var bought, sold, face big.Int
	for _, other := range c.saved {
		if other.Venue != o.Venue || !other.takesRoomAt(height) {
			continue
		}
		if other.final.State != 0 {
			c.note("counted beside a cycle that had yet to settle")
		}
		cash := new(big.Int).SetUint64(other.own.Cash)
		if other.Buyer == o.Buyer || other.Seller == o.Buyer {
			bought.Add(&bought, cash)
		}
		if other.Buyer == o.Seller || other.Seller == o.Seller {
			sold.Add(&sold, cash)
		}
		if other.Seller == o.Seller {
			face.Add(&face, new(big.Int).Mul(new(big.Int).SetUint64(other.own.Quantity), big.NewInt(100)))
		}
	}
	return exceeds(&bought, limits[0].Cash), exceeds(&sold, limits[1].Cash) || exceeds(&face, limits[1].Face)
}

func exceeds(sum *big.Int, limit uint64) bool {
	return limit != protocol.NoLimit && sum.Cmp(new(big.Int).SetUint64(limit)) > 0
}
