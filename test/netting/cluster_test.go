//go:build long

package netting

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
	"korvane.example/korvane/test/harness"
)

func TestMain(m *testing.M) { harness.MainLong(m) }

// timeout is how long a test may take in all. It only keeps a failure from hanging.
const timeout = 10 * time.Minute

// A cluster is a running network, with the keys of all its members.
type cluster struct {
	*localnet.Cluster
	t    testing.TB
	ctx  context.Context
	net  *protocol.Network
	keys []edsig.Signer // by member
	sdk  *client.Client
}

func start(t testing.TB, g protocol.Genesis, o localnet.Options) *cluster {
	return startSince(t, g, o, 0)
}

// startSince starts a network whose first cycle has been open for a while.
func startSince(t testing.TB, g protocol.Genesis, o localnet.Options, open time.Duration) *cluster {
	c := &cluster{Cluster: harness.Cluster(t, g, o), t: t}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	c.ctx = ctx
	c.must(c.Start(ctx, time.Now().Add(-open)))
	c.net = c.Network()
	c.sdk = client.New(c.net)
	t.Cleanup(c.sdk.Close)
	keys, err := c.MemberKeys()
	c.must(err)
	c.keys = keys
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) as(m protocol.Member) *client.Handle {
	return c.sdk.As(c.net.MemberName(m), c.keys[m])
}

// await polls until a condition holds.
func (c *cluster) await(what string, holds func() bool) {
	c.t.Helper()
	for !holds() {
		if c.ctx.Err() != nil {
			c.t.Fatalf("gave up waiting for %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// mint gives the members their opening balances.
func (c *cluster) mint(holdings []protocol.Leg) {
	for _, ledger := range protocol.Ledgers {
		key, err := c.IssuerKey(ledger)
		c.must(err)
		issuer := c.sdk.As("", key)
		var postings []protocol.Posting
		for _, l := range holdings {
			if l.Account.Asset().Ledger() == ledger && l.Amount > 0 {
				postings = append(postings, protocol.Posting{Member: c.net.MemberName(l.Account.Member()), Asset: c.net.AssetName(l.Account.Asset()), Amount: uint64(l.Amount)})
			}
		}
		var transactions []protocol.Transaction
		for some := range slices.Chunk(postings, protocol.MaxPostings) {
			o := protocol.Transaction{Ledger: ledger, Kind: protocol.Mint, ID: fmt.Sprint("opening-", len(transactions)), Postings: some}
			c.must(issuer.SignTransaction(&o))
			transactions = append(transactions, o)
		}
		results, err := issuer.SubmitTransactions(c.ctx, ledger, transactions...)
		c.must(err)
		if slices.ContainsFunc(results, func(r client.Result) bool { return !r.Applied() }) {
			c.t.Fatalf("the opening balances got %+v", results)
		}
	}
}

// sign returns an obligation that both its parties have signed. It is safe for concurrent use.
func (c *cluster) sign(id int, buyer, seller protocol.Member, security protocol.Asset, quantity, cash int64) protocol.Obligation {
	return c.signed(protocol.Obligation{
		Identity: protocol.Identity{TradeDate: protocol.DateOf(c.net.Cutoff(0)), Buyer: c.net.MemberName(buyer), Seller: c.net.MemberName(seller), TradeID: fmt.Sprint(id)},
		Terms:    protocol.Terms{ISIN: c.net.AssetName(security), Quantity: uint64(quantity), Cash: uint64(cash)},
	}, buyer, seller)
}

func (c *cluster) signed(o protocol.Obligation, buyer, seller protocol.Member) protocol.Obligation {
	digest := c.net.ObligationDigest(&o)
	o.BuyerSignature, _ = c.keys[buyer].Sign(digest) // A key in memory does not fail.
	o.SellerSignature, _ = c.keys[seller].Sign(digest)
	return o
}

// save has a member submit obligations, and returns the cycle of the last.
func (c *cluster) save(h *client.Handle, obligations ...protocol.Obligation) (cycle uint64) {
	c.t.Helper()
	answers, err := h.Submit(c.ctx, obligations...)
	c.must(err)
	for _, a := range answers {
		if !a.Saved() {
			c.t.Fatalf("an obligation is not saved: %+v", a)
		}
	}
	return answers[len(answers)-1].Cycle
}

// awaitFinal waits until both ledgers have committed a cycle.
func (c *cluster) awaitFinal(cycle uint64) {
	c.t.Helper()
	h := c.as(0)
	c.await(fmt.Sprint("cycle ", cycle, " to be final"), func() bool {
		held, err := h.Positions(c.ctx, client.Query{})
		c.must(err)
		return held.Cycle >= cycle
	})
}

// audit exports the history, and returns its figures if it is sound.
func (c *cluster) audit() *audit.Figures {
	c.t.Helper()
	dir := c.t.TempDir()
	c.must(audit.Export(c.ctx, c.sdk, dir, audit.AllParts(c.GenesisPath()), timeout, nil))
	a, err := audit.New(c.net, dir)
	c.must(err)
	report, err := a.Run(c.ctx)
	c.must(err)
	if !report.Passed {
		c.t.Fatal(report)
	}
	return report.Figures
}
