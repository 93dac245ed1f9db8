package main

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
)

// The venue's key is replaced from cycle 2 on. A trade is saved in batch 10,
// and a copy that the old key has signed is refused as KEY_REPLACED in another batch.
func TestOnlyTheKeyThatHadAVenuesTradeSavedMustGetItsAnswer(t *testing.T) {
	const venue, isin, savedIn = "XVEN", "XS0000000009", 10
	n := &network{verified: new(sync.Map)}
	var keys []ed25519.PrivateKey
	for number := range 2 {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(number)}, ed25519.SeedSize))
		keys = append(keys, key)
		n.configVersions = append(n.configVersions, &configVersion{
			number: number, since: uint64(number) + 1, members: []string{"ada", "bob"}, securities: []string{isin},
			keys: map[string][]byte{venue: key.Public().(ed25519.PublicKey)}, venueLimits: map[string]uint64{venue: 1},
		})
	}
	o := &pb.Obligation{Venue: venue, TradeDate: 20270105, Buyer: "ada", Seller: "bob", TradeId: "T1", Isin: isin, Quantity: 1, Cash: 1}
	bundle := &pb.Bundle{Venue: venue, Seed: make([]byte, 32)}
	digest, whole := n.bundleDigest(bundle, []*pb.Obligation{o})
	bundle.Signature = ed25519.Sign(keys[0], digest[:])

	for _, c := range []struct {
		name           string
		savedFor       uint64
		refusedIn      uint64
		breaksAPromise bool
	}{
		{"the new key had it saved", 2, savedIn + 1, false},
		{"the old key had it saved", 1, savedIn + 1, true},
		{"it was not saved yet", 1, savedIn - 1, false},
	} {
		j := &judge{
			net:       n,
			trades:    map[identity]*trade{identityOf(o): {saved: o, first: c.savedFor, batch: savedIn}},
			envelopes: map[*pb.Obligation]envelope{o: {bundle: bundle, digest: digest, whole: whole}},
		}
		j.barred(new(entry), o, "KEY_REPLACED", c.refusedIn, n.configVersions[1:])
		if slices.Contains(j.broken(), ownConfigVersion) != c.breaksAPromise {
			t.Errorf("%s, and the judge says:%s", c.name, &j.report)
		}
	}
}
