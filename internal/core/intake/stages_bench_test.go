package intake_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

// A sending is a way in which rows are sent.
type sending struct {
	venue  string
	timing protocol.Timing
	// apart has each trade go as two sides. The seller's come sidesApart batches after the buyer's.
	apart bool
}

const sidesApart = 4

// unevenBatch returns a batch in which a few members and securities are far busier than the rest.
func unevenBatch(c *cast.Cast, number, rows int, way sending) []byte {
	venue, timing, from := way.venue, way.timing, buyer
	if way.apart && number/sidesApart%2 == 1 {
		from = seller
		number -= sidesApart
	}
	random := rand.New(rand.NewPCG(uint64(number), 0))
	members, securities := rand.NewZipf(random, 1.37, 1, uint64(len(c.Net.Members)/2-1)), rand.NewZipf(random, 1.37, 1, uint64(len(c.Net.Securities)-1))
	obligations := make([]protocol.Obligation, rows)
	for i := range obligations {
		o := &obligations[i]
		o.Identity = protocol.Identity{
			TradeDate: cast.Today, TradeID: "T" + strconv.Itoa(1e8+number*rows+i), Venue: venue,
			Buyer: c.Net.Members[2*members.Uint64()].Name, Seller: c.Net.Members[2*members.Uint64()+1].Name,
		}
		o.Terms = protocol.Terms{ISIN: c.Net.Securities[securities.Uint64()], Quantity: 1 + random.Uint64N(1e5), Cash: 1 + random.Uint64N(1e9), Timing: timing}
		if way.apart {
			*o = o.AsSide(from, fmt.Sprint(from, o.TradeID))
		}
		if venue == "" {
			*o = c.Obligation(*o)
		}
	}
	var batch intake.Batch
	if venue == "" {
		batch.Add(c.Net, nil, obligations...)
	} else {
		bundle, _ := c.Bundle(venue, uint64(number), obligations)
		batch.Add(c.Net, &bundle, obligations...)
	}
	return batch.Encode()
}

// BenchmarkStages times what an authority does with a peer's batch. It gives the quickest tenth's time for each stage, which a
// busy host disturbs least.
func BenchmarkStages(b *testing.B) {
	const batches, rows = 40, 2048
	c := cast.New(cast.WithSize(600, 3000), cast.WithVenues, func(g *protocol.Genesis) { g.RaiseLimits(1_000_000) })
	venue, tomorrow := c.Net.Venues[0].Name, cast.Today.AddDays(1)
	for name, way := range map[string]sending{
		"signed": {}, "sides": {apart: true}, "repos": {timing: protocol.Timing{CloseMS: uint64(tomorrow.Midnight().UnixMilli()), CloseCash: 1e9}},
		"venue": {venue: venue}, "dated": {venue: venue, timing: protocol.Timing{SettlementDate: tomorrow}},
	} {
		b.Run(name, func(b *testing.B) {
			blobs, err := blob.Open(b.TempDir())
			if err != nil {
				b.Fatal(err)
			}
			defer blobs.Close()
			var all [][]byte
			for number := range batches {
				all = append(all, unevenBatch(c, number, rows, way))
			}
			times := map[string][]time.Duration{}
			stage := func(name string, work func()) {
				began := time.Now()
				work()
				times[name] = append(times[name], time.Since(began))
			}
			for b.Loop() {
				k := &keeper{B: b, cast: c, dir: b.TempDir(), blobs: blobs}
				k.open()
				k.giveMandates()
				for number, data := range all {
					k.passStages(data, func(name string, work func()) {
						if way.apart && name == "shard" {
							name = []string{"keep", "match"}[number/sidesApart%2]
						}
						stage(name, work)
					})
				}
				k.must(k.records.Close())
			}
			for name, list := range times {
				slices.Sort(list)
				b.ReportMetric(float64(list[len(list)/10])/rows, name+"-ns/row")
			}
		})
	}
}

func (k *keeper) passStages(data []byte, stage func(name string, work func())) {
	net := k.cast.Net
	var hash protocol.Hash
	var p *intake.Prepared
	var err error
	stage("name", func() { hash = sha256.Sum256(data) })
	stage("parse", func() { p, err = intake.Prepare(net, data) })
	k.must(err)
	stage("check", func() {
		if intake.FirstFault(intake.CheckRows(net, 0, p.Unchecked())) != protocol.OK || intake.FirstFault(p.CheckBundles(net, p.Bundles)) != protocol.OK {
			k.Fatal("the batch is not sound")
		}
	})
	stage("tree", func() { p.ForeseeRoot(1) })
	k.TakePreparedFrom(func(protocol.Hash) *intake.Prepared { return p })
	stage("shard", func() {
		answered := k.Apply(0, []machine.Entry{{Attestation: protocol.Attestation{Claim: intake.StoredClaim(0, 0, hash)}, Items: [][]byte{data}}})
		if slices.Contains(answered[0].Saved, false) {
			k.Fatal("a row is not saved")
		}
	})
}

// giveMandates has every member give the first venue a mandate.
func (k *keeper) giveMandates() {
	var mandates []protocol.Mandate
	for _, m := range k.cast.Net.Members {
		mandates = append(mandates, k.cast.Mandate(protocol.Mandate{Member: m.Name, Venue: k.cast.Net.Venues[0].Name, Number: 1, Limits: protocol.Limits{Cash: 1, Face: 1}}))
	}
	for some := range slices.Chunk(mandates, 64) {
		k.Apply(0, []machine.Entry{machine.MandatesEntry(some...)})
	}
}
