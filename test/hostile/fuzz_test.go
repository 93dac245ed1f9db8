//go:build long

package hostile

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	authoritynode "korvane.example/korvane/internal/server/authority"
	"korvane.example/korvane/internal/server/ledgernode"
	"korvane.example/korvane/internal/server/placement"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/mutate"
)

// A fuzzing run starts a cluster, and so does each of its workers. Each cluster waits for four cores of its own,
// so these need eight cores or more, and -parallel 1 or 2:
//
//	go test -tags long ./test/hostile -run '^$' -fuzz Endpoints -parallel 1 -fuzzminimizetime 0
//
// Without the last flag, nearly all of the time goes to shrinking the first few inputs that reach new code.

// A patient is a node of the cluster that runs in this process, so that the fuzzer sees
// what its inputs reach, and can speak to it as any peer.
type patient struct {
	transport.Network
	handlers [256]func(int, []byte)
	servers  [256]func(int, []byte) ([]byte, error)

	mu    sync.Mutex
	heard map[transport.Topic][][]byte // the last few messages
}

func (p *patient) Handle(topic transport.Topic, handle func(int, []byte)) {
	p.handlers[topic] = handle
	p.Network.Handle(topic, func(from int, msg []byte) {
		p.mu.Lock()
		p.heard[topic] = append(p.heard[topic][max(0, len(p.heard[topic])-40):], slices.Clone(msg))
		p.mu.Unlock()
		handle(from, msg)
	})
}

func (p *patient) Serve(topic transport.Topic, serve func(int, []byte) ([]byte, error)) {
	p.servers[topic] = serve
	p.Network.Serve(topic, serve)
}

// admit moves a node into this process.
func (c *cluster) admit(t testing.TB, id protocol.NodeID) *patient {
	check(t, c.Kill(id))
	settings, log := must(config.Load(c.ConfigPath(id))), slog.New(slog.DiscardHandler)
	router := must(shardrouter.Connect(settings, log))
	p := &patient{Network: router, heard: map[transport.Topic][][]byte{}}
	ctx, stop := context.WithCancel(context.Background())
	fatal := func(err error) {
		if ctx.Err() == nil {
			panic(err)
		}
	}
	run := ledgernode.Run
	if id.Group() == protocol.Council {
		run = func(ctx context.Context, options replica.Options) error {
			return authoritynode.Run(ctx, options, router)
		}
	}
	go func() { fatal(run(ctx, replica.Options{Config: settings, Log: log, Links: p, Fatal: fatal})) }()
	t.Cleanup(func() {
		stop()
		check(t, p.Close())
	})
	check(t, c.WaitReady(t.Context(), id))
	return p
}

// ward starts a cluster with two patients and a little history. When the fuzzing is over it
// checks that both still serve, and that Bob, whose key the fuzzer lacks, has lost nothing.
func ward(f *testing.F) (*cluster, map[protocol.NodeID]*patient) {
	c := startWith(f, withVenues)
	c.keys[stolen] = must(config.ReadKey(c.VenueKeyPath(stolen)))
	patients := map[protocol.NodeID]*patient{authority: c.admit(f, authority), cashier: c.admit(f, cashier)}
	trade := func(ctx context.Context, id protocol.NodeID, buyer, seller string) {
		o := c.signTrade(c.trade(buyer, seller, id), buyer, seller)
		must(c.dial(f, id, binary).Submit(ctx, &pb.SubmitRequest{Pass: c.authTokenFor(buyer, id), Obligations: []*pb.Obligation{api.FromObligation(&o)}}))
	}
	trade(f.Context(), protocol.Council.Node(0), ada, bob)
	must(c.as(ada).Reserve(f.Context(), c.signRequest(margin(ada, bob, "held"), ada)))
	f.Cleanup(func() {
		ctx := context.Background()
		trade(ctx, authority, bob, ada)
		transaction := api.FromTransaction(c.signTransaction(transfer(bob, ada, "last"), bob))
		must(c.dial(f, cashier, binary).PlaceOrders(ctx, &pb.PlaceOrdersRequest{Pass: c.authToken(bob, protocol.ReserveLedger), Orders: []*pb.Order{transaction}}))
		c.holds(f, bob, opening-1, 0, opening)
	})
	return c, patients
}

// mutations is how many damaged copies of its input each run of a target also tries.
const mutations = 40

// withMutations gives the seed corpus some reach in an ordinary test run. The input decides the damage.
func withMutations(data []byte, try func([]byte)) {
	random := rand.New(rand.NewPCG(uint64(len(data)), 9))
	try(slices.Clone(data))
	for range mutations {
		try(mutate.Bytes(random, data))
	}
}

// FuzzEndpoints calls each endpoint with any bytes. If they decode, it calls again with Mallory's good
// auth token, and with hers and Trudy's signatures on every row.
func FuzzEndpoints(f *testing.F) {
	c, _ := ward(f)
	trade := c.trade(mallory, trudy, "t")
	side := new(c.trade(mallory, trudy, "")).AsSide(protocol.BuyerParty, "b")
	ownRows, shard := []*pb.Obligation{api.FromObligation(&trade), api.FromObligation(&side)}, uint32(c.net.Shard(&trade.Identity))
	ownRows[0].Reference, ownRows[0].Replaces = "r", 2
	endpoints := []struct {
		procedure string
		node      protocol.NodeID
		example   proto.Message
	}{
		{rpc.ClearingServiceSubmitProcedure, authority, &pb.SubmitRequest{Obligations: []*pb.Obligation{api.FromObligation(&trade), api.FromObligation(new(c.trade(bob, trudy, "t")))}}},
		{rpc.ClearingServiceGetStatusProcedure, authority, &pb.GetStatusRequest{Identities: []*pb.Identity{api.FromIdentity(trade.Identity)}}},
		{rpc.ClearingServiceGetCycleProcedure, authority, &pb.GetCycleRequest{Cycle: 1}},
		{rpc.ClearingServiceReserveProcedure, authority, &pb.ReserveRequest{Requests: []*pb.ReservationRequest{api.FromRequest(margin(mallory, trudy, "m")), api.FromRequest(margin(bob, mallory, "m"))}}},
		{rpc.ClearingServiceGetReservationProcedure, authority, &pb.GetReservationRequest{Member: ada, Id: "held"}},
		{rpc.LedgerServicePlaceOrdersProcedure, cashier, &pb.PlaceOrdersRequest{Orders: []*pb.Order{api.FromTransaction(transfer(mallory, trudy, "o")), api.FromTransaction(transfer(bob, mallory, "o"))}}},
		{rpc.LedgerServiceGetPositionsProcedure, cashier, &pb.GetPositionsRequest{Assets: []string{cash}, MinVersion: 1, AsOf: &pb.GetPositionsRequest_Version{Version: 2}}},
		{rpc.LedgerServiceWatchVerdictsProcedure, cashier, &pb.WatchVerdictsRequest{FromCycle: 1}},
		{rpc.NodeServiceGetInfoProcedure, cashier, &pb.GetInfoRequest{}},
		{rpc.NodeServiceGetEvidenceProcedure, authority, &pb.GetEvidenceRequest{}},
		{rpc.FeedServiceGetOutcomesProcedure, authority, &pb.GetOutcomesRequest{From: &pb.Cursor{Cycle: 1, FirstCycle: 1, Row: 1}, ToCycle: 1}},
		{rpc.FeedServiceGetUnsettledProcedure, authority, &pb.GetUnsettledRequest{From: &pb.Cursor{FirstCycle: 1, Row: 1}, ToBatch: 1}},
		{rpc.FeedServiceGetUnsettledProcedure, authority, &pb.GetUnsettledRequest{From: &pb.Cursor{FirstCycle: 1, Row: 1}, ToBatch: 1, Only: &pb.Sieve{Held: true, Owing: []string{cash}, Text: "t", DueBy: 1}}},
		{rpc.FeedServiceGetEventsProcedure, authority, &pb.GetEventsRequest{From: &pb.EventCursor{Cycle: 1, Batch: 1, Skip: 1}, ToCycle: 1, ToBatch: 1}},
		{rpc.StatementServiceGetCreditsProcedure, cashier, &pb.GetCreditsRequest{Cycle: 1, Step: 1, ToCycle: 1, ToVersion: 1}},
		{rpc.FeedServiceGetLastBatchProcedure, authority, &pb.GetLastBatchRequest{Shard: 1}},
		{rpc.StatementServiceGetBalancesProcedure, cashier, &pb.GetBalancesRequest{Cycle: 1}},
		{rpc.StatementServiceGetFinalityProcedure, cashier, &pb.GetFinalityRequest{Cycle: 1, ToCycle: 1}},
		{rpc.StatementServiceGetMovementsProcedure, cashier, &pb.GetMovementsRequest{Cycle: 1, Step: 1, ToCycle: 1}},
		{rpc.ClearingServiceListReservationsProcedure, authority, &pb.ListReservationsRequest{Holder: ada, AfterMember: ada, AfterId: "a"}},
		{rpc.ClearingServiceSubmitProcedure, authority, c.bundled(stolen, c.venueTrade(stolen, mallory, trudy, "v"), c.venueTrade(stolen, mallory, bob, "v"))},
		{rpc.MandateServiceSubmitMandatesProcedure, authority, &pb.SubmitMandatesRequest{Mandates: []*pb.Mandate{
			{Member: mallory, Venue: stolen, Number: 1, CashLimit: 9, FaceLimit: 900}, {Member: trudy, Venue: stolen, Number: 1, CashLimit: 9, FaceLimit: 900},
			{Member: bob, Venue: stolen, Number: 1, CashLimit: 9, FaceLimit: 900},
		}}},
		{rpc.ClearingServiceSubmitProcedure, authority, &pb.SubmitRequest{Obligations: []*pb.Obligation{
			api.FromObligation(&side), api.FromObligation(new(side.AsSide(protocol.SellerParty, "s"))),
			api.FromObligation(new(new(side.SideID()).Withdrawal())), api.FromObligation(new(trade.CancellationRequest(protocol.BuyerParty, 1))),
		}}},
		{rpc.MatchingServiceGetSidesProcedure, authority, &pb.GetSidesRequest{Shard: 1, Sides: []*pb.SideId{api.FromSideID(side.SideID())}}},
		{rpc.MatchingServiceGetVetoesProcedure, authority, &pb.GetVetoesRequest{Shard: shard, Trades: ownRows}},
		{rpc.MatchingServiceFindModificationsProcedure, authority, &pb.FindModificationsRequest{Shard: shard, Modifications: ownRows}},
		{rpc.MatchingServiceListSidesProcedure, authority, &pb.ListSidesRequest{Allegements: true, From: &pb.SideCursor{Other: 1, Number: 1}, MostEach: 1}},
		{rpc.MandateServiceGetMandatesProcedure, authority, &pb.GetMandatesRequest{Counterparty: stolen, AfterMember: ada}},
		{rpc.MandateServiceGetOverrunsProcedure, authority, &pb.GetOverrunsRequest{ToBatches: []uint64{0, 1}}},
		{rpc.FundingServiceGetFundingProcedure, authority, &pb.GetFundingRequest{Point: "cycle:1,shard1:1", Day: 20270104, Skip: 1}},
		{rpc.LedgerServiceGetOrdersProcedure, cashier, &pb.GetOrdersRequest{Ids: []string{"o"}}},
		{rpc.SealServiceSubmitSealProcedure, authority, &pb.SubmitSealRequest{Folder: make([]byte, 16), Latest: api.FromFolderChange(protocol.FolderChange{Number: 1})}},
		{rpc.SealServiceGetSealProcedure, authority, &pb.GetSealRequest{Folder: make([]byte, 16)}},
		{rpc.SealServiceKeepRecordsProcedure, authority, &pb.KeepRecordsRequest{Records: [][]byte{protocol.GatewayRecord{Number: 1, Contents: []byte{1}}.Append(nil)}}},
		{rpc.SealServiceGetRecordsProcedure, authority, &pb.GetRecordsRequest{Latest: api.FromFolderChange(protocol.FolderChange{Number: 1})}},
	}
	var lines [protocol.Nodes][]*line
	for i, d := range dialects[:4] {
		lines[authority], lines[cashier] = append(lines[authority], c.dial(f, authority, d)), append(lines[cashier], c.dial(f, cashier, d))
		for j, e := range endpoints {
			f.Add(uint8(j), uint8(i), d.encode(c.signAsMallory(e.example, e.node.Group())))
		}
	}

	f.Fuzz(func(t *testing.T, endpoint, dialect uint8, data []byte) {
		e := endpoints[int(endpoint)%len(endpoints)]
		l := lines[e.node][int(dialect)%len(lines[e.node])]
		var calls sync.WaitGroup
		call := func(message []byte) {
			calls.Go(func() {
				// Streams, and reads of the future, have no end worth waiting for.
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				got, _ := l.post(ctx, e.procedure, bytes.NewReader(l.frame(message)))
				if strings.HasPrefix(got, "500 ") || strings.Contains(got, ada) && strings.Contains(got, "held") {
					t.Errorf("%s answers %x with %.300q", e.procedure, message, got)
				}
			})
		}
		withMutations(data, func(data []byte) {
			call(data)
			if m := e.example.ProtoReflect().New().Interface(); l.decode(data, m) == nil {
				call(l.encode(c.signAsMallory(m, e.node.Group())))
			}
		})
		calls.Wait()
	})
}

// signAsMallory returns a request with all the signatures that she and Trudy can make.
func (c *cluster) signAsMallory(request proto.Message, g protocol.Group) proto.Message {
	request = proto.Clone(request)
	as := func(name string, digest protocol.Hash) []byte {
		if name != trudy {
			name = mallory
		}
		return new(c.sign(name, digest))[:]
	}
	switch request := request.(type) {
	case *pb.SubmitRequest:
		for _, m := range request.Obligations {
			digest := c.net.ObligationDigest(new(api.ToObligation(m)))
			m.BuyerSignature, m.SellerSignature = as(m.Buyer, digest), as(m.Seller, digest)
		}
		c.signBundle(request)
	case *pb.SubmitMandatesRequest:
		for _, m := range request.Mandates {
			m.Signature = as(m.Member, c.net.MandateDigest(new(api.ToMandate(m))))
		}
	case *pb.SubmitSealRequest:
		s := protocol.GatewaySeal{Firm: mallory}
		s.Folder, _ = api.ToFolderID(request.Folder)
		s.Replaces, _ = api.ToFolderChange(request.Replaces)
		s.Latest, _ = api.ToFolderChange(request.Latest)
		request.Signature = as(mallory, c.net.GatewaySealDigest(&s))
	case *pb.ReserveRequest:
		for _, m := range request.Requests {
			q := api.ToRequest(m)
			m.Signature = as(q.Signer(), c.net.RequestDigest(&q))
		}
	case *pb.PlaceOrdersRequest:
		for _, m := range request.Orders {
			// Gifts are allowed, and would spoil the count at the end.
			if !slices.ContainsFunc(m.Postings, func(p *pb.Posting) bool { return p.Member == bob }) {
				m.Signature = as(m.From, c.net.TransactionDigest(new(api.ToTransaction(m, g))))
			}
		}
	}
	if m := request.ProtoReflect(); m.Descriptor().Fields().ByName("pass") != nil {
		proto.Merge(m.Mutable(m.Descriptor().Fields().ByName("pass")).Message().Interface(), c.authToken(mallory, g))
	}
	return request
}

// FuzzPeerTopics has the nodes that may be Byzantine send any bytes on any topic. A share is sent a
// second time, signed by its sender.
func FuzzPeerTopics(f *testing.F) {
	c, patients := ward(f)
	pairs := [][2]protocol.NodeID{
		{protocol.Council.Node(0), authority}, {protocol.TitleNet.Node(0), authority},
		{protocol.Council.Node(0), cashier}, {protocol.ReserveLedger.Node(0), cashier},
	}
	slot := protocol.Slot{Kind: protocol.Instruction, Stream: uint16(protocol.ReserveLedger), Number: 1}
	keys := map[protocol.NodeID]config.Keys{}
	for i, pair := range pairs {
		keys[pair[0]] = must(config.Load(c.ConfigPath(pair[0]))).Keys
		p := patients[pair[1]]
		p.mu.Lock()
		for topic := replica.TopicLog; topic <= replica.TopicBatch; topic++ {
			for _, msg := range p.heard[topic] {
				f.Add(uint8(i), uint8(topic), msg)
			}
		}
		p.mu.Unlock()
		f.Add(uint8(i), uint8(replica.TopicItems), slot.Append(nil))
		f.Add(uint8(i), uint8(replica.TopicWant), wire.AppendUint(slot.Append(nil), 64))
		f.Add(uint8(i), uint8(replica.TopicHandovers), []byte{0})
		f.Add(uint8(i), uint8(replica.TopicBlobs), append([]byte{1}, make([]byte, 32)...))
		routes := placement.Routes{Places: []placement.Place{{Worker: 1, Peer: "nowhere"}}, Posts: []placement.Post{{Holder: 1, Successor: 2, Floor: 9}}}
		f.Add(uint8(i), uint8(replica.TopicRoutes), routes.Append(nil))
		f.Add(uint8(i), uint8(replica.TopicReport), placement.Report{Place: routes.Places[0], Shards: []placement.ShardProgress{{CaughtUp: true}}}.Append(nil))
		f.Add(uint8(i), uint8(replica.TopicTerms), []byte{0, 1, 0, 1, 0, 0, 0, 1})
		f.Add(uint8(i), uint8(replica.TopicOutcomes), []byte{0, 0, 0})
		f.Add(uint8(i), uint8(replica.TopicTail), []byte{1, 0})
		for _, name := range []string{"council", "ledger"} {
			f.Add(uint8(i), uint8(replica.TopicOffers), []byte(name))
			f.Add(uint8(i), uint8(replica.TopicCheckpoint), append(wire.AppendBytes(nil, name), 0, 0))
		}
	}

	f.Fuzz(func(t *testing.T, pair, topic uint8, data []byte) {
		from, to := pairs[int(pair)%len(pairs)][0], pairs[int(pair)%len(pairs)][1]
		p := patients[to]
		withMutations(data, func(data []byte) {
			if serve := p.servers[topic]; serve != nil {
				asked, _ := wire.Parse(data, protocol.ReadSlot)
				reply, err := serve(int(from), data)
				own := transport.Topic(topic) == replica.TopicItems && (from.Group() == protocol.Council || asked.Stream == uint16(from.Group()))
				if err == nil && from.Group() != to.Group() && !own {
					t.Errorf("%s tells %s %x, when asked %x on topic %d", to, from, reply, data, topic)
				}
				if err == nil && slices.Contains([]transport.Topic{replica.TopicTail, replica.TopicReport, replica.TopicOutcomes}, transport.Topic(topic)) {
					t.Errorf("%s takes %s for its own worker, on topic %d", to, from, topic)
				}
			}
			if handle := p.handlers[topic]; handle != nil {
				handle(int(from), slices.Clone(data))
			}
			if e, err := machine.ParseEntry(data); err == nil && transport.Topic(topic) == replica.TopicShare {
				e.Shares = []protocol.SignatureShare{{Signer: uint8(from.Index()), Signature: must(keys[from].Attest.Sign(c.net.ClaimDigest(e.Claim)))}}
				p.handlers[topic](int(from), e.Encode())
			}
		})
	})
}
