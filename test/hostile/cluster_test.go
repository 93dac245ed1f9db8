//go:build long

package hostile

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
	"korvane.example/korvane/test/harness"
)

func TestMain(m *testing.M) { harness.MainLong(m) }

const (
	// Ada and Bob are honest. Mallory and Trudy are in league.
	ada, bob, mallory, trudy = "ada", "bob", "mallory", "trudy"

	cash, bond = protocol.CashName, "US0378331005"
	opening    = 1_000_000
)

var (
	authority = protocol.Council.Node(6)
	cashier   = protocol.ReserveLedger.Node(3)
)

// A cluster is a running network, with the keys of all its members.
type cluster struct {
	*localnet.Cluster
	net  *protocol.Network
	keys map[string]edsig.Signer // with each issuer's under its ledger's name
	sdk  *client.Client
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start runs a cluster in which every member has the same opening balances.
func start(t testing.TB, moreMembers ...string) *cluster {
	t.Helper()
	return startWith(t, func(*protocol.Genesis) {}, moreMembers...)
}

// startWith is start under other rules.
func startWith(t testing.TB, changeRules func(*protocol.Genesis), moreMembers ...string) *cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	g := protocol.DefaultGenesis("hostile")
	g.RaiseLimits(1_000_000)
	g.CycleMS, g.Securities = 1000, []string{bond}
	changeRules(&g)
	for _, name := range append([]string{ada, bob, mallory, trudy}, moreMembers...) {
		g.Members = append(g.Members, protocol.MemberInfo{Name: name})
	}
	local := harness.Cluster(t, g, localnet.Options{})
	check(t, local.Start(t.Context(), time.Now()))

	c := join(local)
	t.Cleanup(c.sdk.Close)
	for ledger, asset := range map[protocol.Group]string{protocol.TitleNet: bond, protocol.ReserveLedger: cash} {
		mint := protocol.Transaction{Ledger: ledger, Kind: protocol.Mint, ID: "opening"}
		for _, m := range g.Members {
			mint.Postings = append(mint.Postings, protocol.Posting{Member: m.Name, Asset: asset, Amount: opening})
		}
		results, err := c.as(ada).SubmitTransactions(t.Context(), ledger, c.signTransaction(mint, ledger.String()))
		if check(t, err); !results[0].Applied() {
			t.Fatalf("the opening balances got %+v", results)
		}
	}
	return c
}

func join(local *localnet.Cluster) *cluster {
	c := &cluster{local, local.Network(), map[string]edsig.Signer{}, client.New(local.Network())}
	for i, key := range must(local.MemberKeys()) {
		c.keys[c.net.Members[i].Name] = key
	}
	for _, ledger := range protocol.Ledgers {
		c.keys[ledger.String()] = must(local.IssuerKey(ledger))
	}
	return c
}

func (c *cluster) as(member string) *client.Handle { return c.sdk.As(member, c.keys[member]) }

func (c *cluster) sign(signer string, digest protocol.Hash) edsig.Signature {
	return must(c.keys[signer].Sign(digest))
}

// signAuthToken names the last node of the group, which is the one that most tests call, unless another is named.
func (c *cluster) signAuthToken(p protocol.AuthToken, signer string) *pb.Pass {
	if p.Only == 0 {
		p.Only = uint8(p.Group.Size())
	}
	p.Signature = c.sign(signer, c.net.AuthTokenDigest(&p))
	return api.FromAuthToken(p)
}

func inMinutes(minutes time.Duration) uint64 {
	return uint64(time.Now().Add(minutes * time.Minute).UnixMilli())
}

func (c *cluster) authToken(member string, g protocol.Group) *pb.Pass {
	return c.signAuthToken(protocol.AuthToken{Member: member, Group: g, Expires: inMinutes(50)}, member)
}

func (c *cluster) authTokenFor(member string, id protocol.NodeID) *pb.Pass {
	return c.signAuthToken(protocol.AuthToken{Member: member, Group: id.Group(), Only: uint8(id.Index() + 1), Expires: inMinutes(50)}, member)
}

// trade returns an obligation for one bond at one cent, which nobody has signed.
func (c *cluster) trade(buyer, seller string, id any) protocol.Obligation {
	return protocol.Obligation{
		Identity: protocol.Identity{TradeDate: protocol.DateOf(c.net.Cutoff(0)), Buyer: buyer, Seller: seller, TradeID: fmt.Sprint(id)},
		Terms:    protocol.Terms{ISIN: c.net.Securities[0], Quantity: 1, Cash: 1},
	}
}

func (c *cluster) signTrade(o protocol.Obligation, buyer, seller string) protocol.Obligation {
	digest := c.net.ObligationDigest(&o)
	o.BuyerSignature, o.SellerSignature = c.sign(buyer, digest), c.sign(seller, digest)
	return o
}

func (c *cluster) signTransaction(o protocol.Transaction, signer string) protocol.Transaction {
	o.Signature = c.sign(signer, c.net.TransactionDigest(&o))
	return o
}

func (c *cluster) signRequest(q protocol.Request, signer string) protocol.Request {
	q.Signature = c.sign(signer, c.net.RequestDigest(&q))
	return q
}

func transfer(from, to string, id any) protocol.Transaction {
	return protocol.Transaction{
		Ledger: protocol.ReserveLedger, Kind: protocol.Transfer, ID: fmt.Sprint(id), From: from,
		Postings: []protocol.Posting{{Member: to, Asset: cash, Amount: 1}},
	}
}

func margin(member, beneficiary string, id any) protocol.Request {
	return protocol.Request{Action: protocol.Margin, ID: fmt.Sprint(id), Member: member, Beneficiary: beneficiary, Asset: cash, Amount: 1}
}

// holds checks a member's positions once all that has been acknowledged is settled.
func (c *cluster) holds(t testing.TB, member string, wantCash, wantLocked, wantBonds uint64) {
	t.Helper()
	cycle := c.net.Due(time.Now()) + 1
	for {
		got, err := c.as(member).Positions(context.WithoutCancel(t.Context()), client.Query{})
		if check(t, err); got.Cycle >= cycle {
			if money, bonds := got.Cash.Of(cash), got.Bonds.Of(bond); money.Available != wantCash || money.Locked != wantLocked || bonds.Available != wantBonds {
				t.Errorf("%s holds %+v and %+v, want %d cents, %d locked and %d bonds", member, money, bonds, wantCash, wantLocked, wantBonds)
			}
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// A dialect is one of the ways in which the one port can be spoken to.
type dialect struct {
	name        string
	contentType string
	http1       bool
	options     []connecthttp.Option
}

var (
	binary   = dialect{"Connect", "application/proto", false, nil}
	dialects = []dialect{
		binary,
		{"gRPC", "application/grpc", false, []connecthttp.Option{connecthttp.WithGRPC()}},
		{"gRPC-Web", "application/grpc-web+proto", true, []connecthttp.Option{connecthttp.WithGRPCWeb()}},
		{"JSON", "application/json", false, []connecthttp.Option{connecthttp.WithProtoJSON()}},
		{"JSON over HTTP 1", "application/json", true, []connecthttp.Option{connecthttp.WithProtoJSON()}},
	}
)

func (d dialect) isJSON() bool    { return strings.HasSuffix(d.contentType, "json") }
func (d dialect) enveloped() bool { return strings.Contains(d.contentType, "grpc") }

// A line is a connection to one node, with none of the SDK's checks or retries.
type line struct {
	rpc.ClearingServiceClient
	rpc.LedgerServiceClient
	rpc.NodeServiceClient
	rpc.HistoryServiceClient
	rpc.ProofServiceClient
	rpc.FeedServiceClient
	rpc.StatementServiceClient
	rpc.MandateServiceClient
	rpc.FundingServiceClient
	rpc.SealServiceClient
	rpc.MatchingServiceClient
	rpc.GovernanceServiceClient
	dialect
	http *http.Client
	url  string
	node protocol.NodeID
}

func (c *cluster) dial(t testing.TB, id protocol.NodeID, d dialect) *line {
	info := c.net.Node(id)
	transport := &http.Transport{TLSClientConfig: tlspin.Client(info.LinkKey), ForceAttemptHTTP2: !d.http1}
	t.Cleanup(transport.CloseIdleConnections)
	l := &line{node: id, dialect: d, http: &http.Client{Transport: transport}, url: "https://" + info.APIAddress}
	caller := connect.NewClient(connecthttp.NewTransport(l.http, l.url, append([]connecthttp.Option{connecthttp.WithCompressors()}, d.options...)...))
	l.ClearingServiceClient, l.LedgerServiceClient = rpc.NewClearingServiceClient(caller), rpc.NewLedgerServiceClient(caller)
	l.HistoryServiceClient, l.ProofServiceClient = rpc.NewHistoryServiceClient(caller), rpc.NewProofServiceClient(caller)
	l.MandateServiceClient, l.MatchingServiceClient = rpc.NewMandateServiceClient(caller), rpc.NewMatchingServiceClient(caller)
	l.FundingServiceClient, l.SealServiceClient = rpc.NewFundingServiceClient(caller), rpc.NewSealServiceClient(caller)
	l.FeedServiceClient, l.StatementServiceClient = rpc.NewFeedServiceClient(caller), rpc.NewStatementServiceClient(caller)
	l.NodeServiceClient, l.GovernanceServiceClient = rpc.NewNodeServiceClient(caller), rpc.NewGovernanceServiceClient(caller)
	return l
}

// refused checks that a whole call was turned down, with a reason's code and its sentence.
func refused(t testing.TB, what string, err error, want protocol.Reason) {
	t.Helper()
	if api.ReasonOf(err) != want || !strings.Contains(err.Error(), want.Advice()) {
		t.Errorf("%s: got %.200v, want %s", what, err, want)
	}
}

// refusedRow checks one row's answer. OK wants no refusal.
func refusedRow(t testing.TB, what string, got *pb.Refusal, want protocol.Reason) {
	t.Helper()
	if got.GetReason() != string(want) || !strings.HasSuffix(got.GetMessage(), want.Advice()) {
		t.Errorf("%s: got %v, want %q", what, got, want)
	}
}

func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
