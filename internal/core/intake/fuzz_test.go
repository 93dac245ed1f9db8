package intake_test

import (
	"crypto/sha256"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/mutate"
)

func oneShard(g *protocol.Genesis) { g.Shards = 1 }

// batchSeeds returns each kind of row in a batch of its own, and after the kinds before it in a batch that ends with a bundle.
func batchSeeds(c *cast.Cast) (seeds [][]byte) {
	dated, ofVenue, pair := bargain("T", 100), bargain("V", 100), bargain(protocol.PairID("a", "b"), 100)
	dated.MayHold = true
	dated.Shape = 2
	dated.LastDay = cast.Today.AddDays(20)
	ofVenue.Venue = "XAMS"
	rows := []protocol.Obligation{
		dated, c.Side(bargain("", 100), buyer, "a", 3), c.Side(bargain("", 101), seller, "b", 0), dated.Cancellation(),
		dated.Modification(buyer, "m", protocol.Conditions{Hold: true}), pair.CancellationRequest(seller, 1), c.Withdrawal(c.Side(bargain("U", 1), buyer, "w", 0)),
		ofVenue.Cancellation(), ofVenue.Modification(seller, "m", protocol.Conditions{Urgent: true}),
	}
	bundle, leaves := c.Bundle("XAMS", 1, []protocol.Obligation{ofVenue, ofVenue, ofVenue})
	for i := range rows {
		var alone, mixed intake.Batch
		alone.Add(c.Net, nil, rows[i])
		mixed.Add(c.Net, nil, rows[:i+1]...)
		mixed.Add(c.Net, new(bundle.Keep(leaves, []int{1})), ofVenue)
		seeds = append(seeds, alone.Encode(), mixed.Encode())
	}
	return seeds
}

// signAfresh gives each row and each bundle of a batch the signatures that it needs.
func signAfresh(c *cast.Cast, b *intake.Batch) {
	b.ConfigVersion = 0
	for i := range b.Rows {
		if row := &b.Rows[i]; row.Signatures != nil {
			o := row.Obligation(c.Net)
			buyers, sellers := c.SignAs(o.Buyer, c.Net.ObligationDigest(&o)), c.SignAs(o.Seller, c.Net.ObligationDigest(&o))
			row.Signatures = new(intake.Signatures(append(buyers[:], sellers[:]...)))
		}
	}
	for i := range b.Bundles {
		part := &b.Bundles[i]
		bundle := protocol.Bundle{Venue: c.Net.VenueName(b.Rows[part.First].Venue), Seed: part.Seed, Omitted: part.Omitted}
		var leaves []protocol.Hash
		for _, row := range b.Rows[part.First:][:part.Count] {
			leaves = append(leaves, bundle.Leaf(new(row.Obligation(c.Net))))
		}
		digest, _ := c.Net.BundleDigest(&bundle, leaves)
		part.Signature = c.SignAs(bundle.Venue, digest)
	}
}

// Members in league with an origin sign whatever it likes. A shard must be able to take any batch that then passes its checks, twice.
func FuzzApplySignedBatch(f *testing.F) {
	c := cast.New(cast.WithVenues, oneShard)
	for _, seed := range batchSeeds(c) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, err := intake.ParseBatch(c.Net, data)
		if err != nil || len(batch.Rows) > 12 {
			return
		}
		signAfresh(c, &batch)
		if batch.Check(c.Net) != protocol.OK {
			return
		}
		for _, o := range batch.Obligations(c.Net) {
			reason := c.Net.CheckObligations([]protocol.Obligation{o})[0]
			if o.FromVenue() {
				reason = c.Net.CheckBundled(&protocol.Bundle{Venue: o.Venue}, &o)
			}
			story.Want(t, "what an origin says of a row that a verifier takes", reason, protocol.OK)
		}
		records := machine.Memory{}
		shard := intake.NewShard(c.Net, 0, records)
		for nonce := range uint64(2) {
			batch.Nonce = nonce
			blob := batch.Encode()
			shard.Apply(nonce+1, []machine.Entry{{Attestation: protocol.Attestation{Claim: intake.StoredClaim(0, 1, sha256.Sum256(blob))}, Items: [][]byte{blob}}})
			snapshot := shard.Snapshot()
			shard = intake.NewShard(c.Net, 0, records)
			story.Want(t, "a restart", shard.Restore(snapshot), nil)
			story.Want(t, "the snapshot after it", shard.Snapshot(), snapshot)
		}
		shard.Apply(3, []machine.Entry{{Attestation: protocol.Attestation{Claim: cast.Cut(1).Claim}}})
		shard.Closed(1)
	})
}

// FuzzParseBatch also has whatever five honest authorities would vouch for answered and settled.
func FuzzParseBatch(f *testing.F) {
	seeds := story.New(f, cast.WithVenues, oneShard)
	rows := []protocol.Obligation{seeds.NewTrade("ada", "bob", "GILT", 10, 100), seeds.NewTrade("bob", "ada", "GILT", 1<<63-1, 1<<63-1)}
	f.Add((&intake.Batch{Header: intake.Header{Origin: 6, Nonce: 1 << 63}, Rows: intake.SignedRows(seeds.Net, rows...)}).Encode())
	for _, seed := range batchSeeds(seeds.Cast) {
		f.Add(seed)
		for damaged := range mutate.Each(seed) {
			_, _ = intake.ParseOrdered(seeds.Net, damaged)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, err := intake.ParseBatch(seeds.Net, data)
		if err != nil {
			return
		}
		story.Want(t, "the encoding", batch.Encode(), data)
		w := story.New(t, cast.WithVenues, oneShard)
		for _, o := range batch.Obligations(seeds.Net) {
			if o = w.Obligation(o); w.Net.CheckObligations([]protocol.Obligation{o})[0] == protocol.OK {
				w.Submit(o)
			}
		}
		w.Settle()
		story.Want(t, "cycles settled", w.Council.Settled(), 1)
	})
}

func FuzzRestore(f *testing.F) {
	w := story.New(f)
	w.Trade("ada", "bob", "GILT", 1, 1)
	w.Submit(w.Side(bargain("T", 100), buyer, "A1", 3), w.Side(bargain("", 100), seller, "B1", 0))
	f.Add(w.Shards[0].Snapshot())
	for damaged := range mutate.Each(w.Shards[0].Snapshot()) {
		_ = intake.NewShard(w.Net, 0, w.Records[w.Shards[0]]).Restore(damaged)
	}
	w.Cut()
	f.Add(w.Shards[0].Snapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if w.Shards[0].Restore(snapshot) == nil {
			story.Want(t, "the snapshot of what was restored", w.Shards[0].Snapshot(), snapshot)
		}
	})
}
