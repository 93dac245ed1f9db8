//go:build long

package byzantine

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
	"korvane.example/korvane/test/harness"
)

// Two honest authorities have no worker, so the shard has just three honest holders. The two liars answer first, with a chunk that has
// no trade of the venue. A victim is asked directly, since the SDK would outvote it, and must come to each new sum, and never go back.
func TestOpenAmountsAreNotCountedFromAWrongShare(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	const venue, bond, trades = "XAMS", "XS0000000009", 12
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	g := protocol.DefaultGenesis("open-amounts")
	g.CycleMS, g.Shards, g.Securities = 400, 1, []string{bond}
	g.Members = []protocol.MemberInfo{{Name: "ada"}, {Name: "bob"}}
	liar := localnet.NodeOptions{Binary: harness.Build(t, adversaryProgram), Env: []string{"KORVANE_ATTACKS=shares"}}
	local := harness.Cluster(t, g, localnet.Options{Workers: 1, Nodes: map[protocol.NodeID]localnet.NodeOptions{authorities[0]: liar, authorities[1]: liar}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	must(local.Start(ctx, time.Now()))
	c := client.New(local.Network())
	defer c.Close()
	keys, err := local.MemberKeys()
	must(err)
	venueKey := edsig.NewKey(protocol.Leaf([]byte(venue)))
	must(local.Enact(ctx, c, protocol.AdmitVenue{Venue: venue, Key: venueKey.Public(), Limit: 1000}))
	for i, member := range g.Members {
		_, err := c.As(member.Name, keys[i]).SetMandate(ctx, venue, protocol.Limits{Cash: protocol.NoLimit, Face: protocol.NoLimit})
		must(err)
	}
	must(local.Enact(ctx, c, protocol.Halt{})) // Netting would bring the victim the trades too.
	victim := lastOf(protocol.Council)
	for _, id := range []protocol.NodeID{victim - 1, victim} {
		worker, err := local.Process(config.WorkerID{Node: id, Worker: 1})
		must(err)
		must(worker.Kill())
	}

	token := protocol.AuthToken{Member: "ada", Group: protocol.Council, Only: uint8(victim.Index() + 1), Expires: uint64(time.Now().Add(10 * time.Minute).UnixMilli())}
	token.Signature, err = keys[0].Sign(c.Network().AuthTokenDigest(&token))
	must(err)
	node := c.Network().Node(victim)
	transport := &http.Transport{TLSClientConfig: tlspin.Client(node.LinkKey), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	mandates := rpc.NewMandateServiceClient(connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+node.APIAddress)))

	for sent := range uint64(trades) {
		answers, err := c.As(venue, venueKey).Submit(ctx, protocol.Obligation{
			Identity: protocol.Identity{TradeDate: protocol.DateOf(time.Now()), Buyer: "ada", Seller: "bob", TradeID: fmt.Sprint(sent), Venue: venue},
			Terms:    protocol.Terms{ISIN: bond, Quantity: 1, Cash: 100},
		})
		must(err)
		if answers[0].Reason != protocol.OK {
			t.Fatalf("a trade is answered %+v", answers[0])
		}
		for open := uint64(0); open != 100*(sent+1); {
			if idle.For(ctx, 20*time.Millisecond) != nil {
				t.Fatalf("after %d trades the victim has counted %d, and its last call ended with %v", sent+1, open, err)
			}
			var said *pb.GetMandatesResponse
			said, err = mandates.GetMandates(ctx, &pb.GetMandatesRequest{Pass: api.FromAuthToken(token)})
			if err != nil || said.Incomplete || len(said.Mandates) == 0 {
				continue
			}
			open = said.Mandates[0].OpenCash
			if open != 100*sent && open != 100*(sent+1) { // Its log may lack the last trade.
				t.Fatalf("after %d trades of 100 the victim has counted %d", sent+1, open)
			}
		}
	}
	for _, id := range authorities {
		awaitAttack(ctx, local, "wrong-share-hash", id)
		if !told(local, id, "wrong-share-hash") {
			t.Errorf("%s was never asked", id)
		}
	}
}
