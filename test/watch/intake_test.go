//go:build long

package watch

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// directly lets a member call one authority without the SDK.
func (c *cluster) directly(member string, authority protocol.NodeID) (*connect.Client, *pb.Pass) {
	key, err := config.ReadKey(c.MemberKeyPath(member))
	check(c.t, err)
	authToken := protocol.AuthToken{Member: member, Group: protocol.Council, Only: uint8(authority.Index() + 1), Expires: uint64(time.Now().Add(30 * time.Minute).UnixMilli())}
	authToken.Signature, err = key.Sign(c.Network().AuthTokenDigest(&authToken))
	check(c.t, err)
	node := c.Network().Node(authority)
	transport := &http.Transport{TLSClientConfig: tlspin.Client(node.LinkKey), ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	return connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+node.APIAddress, connecthttp.WithCompressors())), api.FromAuthToken(authToken)
}

// jamIntake stops three authorities' workers, so that no batch gets five signatures, while cycles go on settling.
// Two members then send full calls to the other four until those have no room. Mend undoes both.
func (c *cluster) jamIntake() (mend func()) {
	var workers []localnet.Process
	for i := 4; i < protocol.Authorities; i++ {
		worker, err := c.Process(c.Processes(protocol.Council.Node(i))[1])
		check(c.t, err)
		check(c.t, worker.Kill())
		workers = append(workers, worker)
	}
	// One good row makes a call wait. The empty ones fill the room, and cost nothing to check.
	o := protocol.Obligation{Identity: protocol.Identity{TradeDate: protocol.DateOf(time.Now()), Buyer: ada, Seller: bob, TradeID: "jam"}, Terms: protocol.Terms{ISIN: bond, Quantity: 1, Cash: 1}}
	check(c.t, errors.Join(c.as(ada).SignObligation(&o), c.as(bob).SignObligation(&o)))
	rows := append(slices.Repeat([]*pb.Obligation{{}}, api.MaxRows-1), api.FromObligation(&o))

	ctx, stop := context.WithCancel(c.t.Context())
	var senders sync.WaitGroup
	for _, member := range []string{ada, bob} {
		for i := range 4 {
			connection, authToken := c.directly(member, protocol.Council.Node(i))
			authority := rpc.NewClearingServiceClient(connection)
			senders.Go(func() {
				for idle.For(ctx, 300*time.Millisecond) == nil {
					call, cancel := context.WithTimeout(ctx, time.Second)
					_, _ = authority.Submit(call, &pb.SubmitRequest{Pass: authToken, Obligations: rows}) // None can succeed.
					cancel()
				}
			})
		}
	}
	return func() {
		stop()
		senders.Wait()
		for _, worker := range workers {
			check(c.t, worker.Start())
		}
	}
}

func TestStatusDoesNotCallAJammedIntakeWell(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{Workers: 1})
	c.start(0)
	c.says(0, "SETTLING", "Intake: 0 rows waiting")
	mend := c.jamIntake()
	c.says(3, "OVERLOADED", "have yet to store and answer", "have had no room for", "from 2 members")
	mend()
	c.says(0, "SETTLING", "Intake: 0 rows waiting", "refused for lack of room: 0")
}
