package client

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const bond = "XS0000000009"

func seed(name ...any) [32]byte         { return sha256.Sum256(fmt.Append(nil, name...)) }
func key(name ...any) *edsig.PrivateKey { return edsig.NewKey(seed(name...)) }

// A vice changes what a node would honestly have said.
type vice func(ctx context.Context, honest proto.Message) error

func silent(ctx context.Context, _ proto.Message) error {
	<-ctx.Done()
	return ctx.Err()
}

func refusing(reason protocol.Reason) vice {
	return func(context.Context, proto.Message) error { return api.Error(reason) }
}

func slow(d time.Duration) vice {
	return func(context.Context, proto.Message) error {
		time.Sleep(d)
		return nil
	}
}

func byzantine[M proto.Message](change func(M)) vice {
	return func(_ context.Context, m proto.Message) error {
		change(m.(M))
		return nil
	}
}

// A world is fifteen nodes on real sockets, which give set answers.
type world struct {
	testing.TB
	*Client
	ctx        context.Context
	fakes      [protocol.Nodes]*fake
	alice, bob *Handle
}

type fake struct {
	logEpoch       atomic.Uint32
	earlierRelease atomic.Bool
	// A frozen node responds to nothing, and counts the calls of Submit that it gets meanwhile.
	frozen, outOfStep atomic.Bool
	unanswered        atomic.Int64
	rpc.UnimplementedMatchingServiceHandler
	rpc.UnimplementedFeedServiceHandler
	rpc.UnimplementedStatementServiceHandler
	id      protocol.NodeID
	network *protocol.Network
	server  *http.Server
	vice    atomic.Pointer[vice]
	calls   atomic.Int64
	rows    atomic.Int64
	// A replica's version v includes cycle v/10, and shows v units available.
	oldest, version atomic.Uint64
	// An authority says that it has cut so many cycles.
	closed atomic.Uint64
	// A node says that it has applied so many blocks, and settled so many cycles.
	reached atomic.Uint64
	// An authority says that it has the receipts of so many instructions.
	receipts atomic.Uint64
	// keptHeads are the signed heads that it keeps of any other group.
	keptHeads atomic.Pointer[[][]byte]
	// The stream of verdicts breaks after this many, unless it is 0.
	streamLimit atomic.Int64
	governance  fakeGovernance
	handovers   atomic.Pointer[[]protocol.Handover]
	worker      atomic.Pointer[string] // where it says that its shard is
	// submit, if set, replaces the honest answer.
	submit func(*pb.SubmitRequest) *pb.SubmitResponse
}

// listen opens a port that stays the test's own until it ends, even if it is closed before. All tests' nodes have the same keys,
// so another test's node would be believed there. The kernel gives out no port that a connection still uses, so one is kept open.
func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	dialled, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = dialled.(*net.TCPConn).SetLinger(0) // Otherwise both ports would stay in use for another minute.
		dialled.Close()
		accepted.Close()
	})
	return l
}

func newWorld(t testing.TB, options ...Option) *world { return newShardedWorld(t, 1, options...) }

func newShardedWorld(t testing.TB, shards int, options ...Option) *world {
	g := protocol.DefaultGenesis("test")
	g.Shards = shards
	g.Securities = []string{bond}
	g.Members = []protocol.MemberInfo{{Name: "alice", Key: key("alice").Public()}, {Name: "bob", Key: key("bob").Public()}}
	for id := range protocol.NodeID(protocol.Authorities) {
		g.Operators = append(g.Operators, key(id.String()+" operator").Public())
	}
	g.TitleNet.Issuer, g.Reserve.Issuer = key("bonds").Public(), key("cash").Public()
	var nodes []protocol.NodeInfo
	var listeners []net.Listener
	for i := range protocol.Nodes {
		l := listen(t)
		listeners = append(listeners, l)
		nodes = append(nodes, protocol.NodeInfo{
			AttestKey: key("attest", i).Public(), VoteKey: key("vote", i).Public(), LinkKey: key("link", i).Public(),
			APIAddress: l.Addr().String(),
		})
	}
	g.Authorities, g.TitleNet.Replicas, g.Reserve.Replicas = nodes[:7], nodes[7:11], nodes[11:]
	network, err := protocol.NewNetwork(g)
	if err != nil {
		t.Fatal(err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	w := &world{TB: t, Client: New(network, options...), ctx: ctx}
	w.spread.Store(true) // The tests choose which node is asked first, so the time of day must not.
	w.alice, w.bob = w.As("alice", key("alice")), w.As("bob", key("bob"))
	t.Cleanup(cancel)
	t.Cleanup(w.Close)
	for i, l := range listeners {
		w.fakes[i] = w.serve(protocol.NodeID(i), l, seed("link", i))
	}
	return w
}

// serve starts an honest fake for a seat.
func (w *world) serve(id protocol.NodeID, l net.Listener, link [32]byte) *fake {
	f := &fake{id: id, network: w.Network()}
	f.version.Store(25)
	services, mux := connect.NewServer(), http.NewServeMux()
	rpc.RegisterClearingServiceHandler(services, f)
	rpc.RegisterLedgerServiceHandler(services, f)
	rpc.RegisterNodeServiceHandler(services, f)
	rpc.RegisterFeedServiceHandler(services, f)
	rpc.RegisterFundingServiceHandler(services, f)
	rpc.RegisterMatchingServiceHandler(services, f)
	rpc.RegisterStatementServiceHandler(services, f)
	rpc.RegisterGovernanceServiceHandler(services, &f.governance)
	rpc.RegisterRosterServiceHandler(services, fakeRoster{f})
	rpc.RegisterRouteServiceHandler(services, f)
	rpc.RegisterMandateServiceHandler(services, fakeMandates{node: f})
	rpc.RegisterProofServiceHandler(services, fakeProofs{node: f})
	rpc.RegisterRecoveryServiceHandler(services, fakeKeeper{node: f})
	connecthttp.Mount(mux, services)
	f.server = &http.Server{Handler: f.unlessFrozen(fakeRoster{f}.around(mux)), TLSConfig: tlspin.Server(ed25519.NewKeyFromSeed(link[:]), ""), ErrorLog: log.New(io.Discard, "", 0)}
	go f.server.ServeTLS(l, "", "")
	w.Cleanup(func() { f.server.Close() })
	return f
}

func (w *world) give(v vice, g protocol.Group, nodes ...int) {
	for _, i := range nodes {
		w.fakes[g.Node(i)].vice.Store(&v)
	}
}

// eachTurn runs f so that each node of the group, whatever it did before, is asked first once.
func (w *world) eachTurn(g protocol.Group, f func()) {
	for turn := range g.Size() {
		for id := range w.nodes {
			n := w.nodes[id].Load()
			n.mu.Lock()
			n.probeAt, n.distrustedUntil = time.Time{}, time.Time{}
			n.silentFrom = time.Time{}
			n.mu.Unlock()
		}
		w.turns[g].Store(uint32(turn))
		f()
	}
}

func (w *world) briefly() context.Context {
	ctx, cancel := context.WithTimeout(w.ctx, time.Second)
	w.Cleanup(cancel)
	return ctx
}

func (w *world) obligation(id string) protocol.Obligation {
	o := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: 20270104, Buyer: "alice", Seller: "bob", TradeID: id},
		Terms:    protocol.Terms{ISIN: bond, Quantity: 5, Cash: 500},
	}
	w.must(w.alice.SignObligation(&o))
	w.must(w.bob.SignObligation(&o))
	return o
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func respond[M proto.Message](ctx context.Context, f *fake, authToken *pb.Pass, m M) (M, error) {
	f.calls.Add(1)
	if p := api.ToAuthToken(authToken, f.id.Group()); !f.network.CheckAuthToken(&p, f.id, time.Now()) {
		return m, api.Error(protocol.BadPass)
	}
	if v := f.vice.Load(); v != nil && *v != nil {
		return m, (*v)(ctx, m)
	}
	return m, nil
}

var attestKeys = sync.OnceValue(func() (keys []*edsig.PrivateKey) {
	for i := range protocol.Authorities {
		keys = append(keys, key("attest", i))
	}
	return keys
})

// attest uses signers that differ from node to node.
func (f *fake) attest(s protocol.Claim) protocol.Attestation {
	a := protocol.Attestation{Claim: s}
	for i := int(f.id) % 3; len(a.Shares) < 5; i++ {
		signature, _ := attestKeys()[i].Sign(f.network.ClaimDigest(s))
		a.Shares = append(a.Shares, protocol.SignatureShare{Signer: uint8(i), Signature: signature})
	}
	return a
}

func (f *fake) certify(digest protocol.Hash, v protocol.Verdict) *pb.Proof {
	tree := protocol.TreeOf([][]byte{{0}, protocol.Certificate{Digest: digest, Verdict: v}.Append(nil)})
	s := tree.Claim(protocol.Slot{Kind: protocol.Instruction, Stream: uint16(protocol.TitleNet), Number: 1})
	return api.FromProof(protocol.Proof{Attestation: f.attest(s), Index: 1, Path: tree.Path(1)})
}

func (f *fake) Submit(ctx context.Context, r *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	api.Unspell(r)
	f.rows.Add(int64(len(r.Obligations)))
	if len(r.Obligations) > api.MaxRows {
		return nil, api.Error(protocol.TooLarge)
	}
	if f.submit != nil {
		return f.submit(r), nil
	}
	return respond(ctx, f, r.Pass, f.answer(r))
}

// answer saves every row for cycle 3, but for those with no quantity and the one called "conflict".
func (f *fake) answer(r *pb.SubmitRequest) *pb.SubmitResponse {
	return f.answerWith(r, protocol.Answer{Cycle: 3})
}

func (f *fake) answerWith(r *pb.SubmitRequest, usual protocol.Answer) *pb.SubmitResponse {
	response := &pb.SubmitResponse{}
	var items [][]byte
	for _, m := range r.Obligations {
		o, a := api.ToObligation(m), usual
		if o.Quantity == 0 && !o.OneSided() {
			response.Answers = append(response.Answers, &pb.Answer{Refusal: api.Refusal(protocol.BadAmount, "")})
			continue
		}
		if o.TradeID == "conflict" {
			a = protocol.Answer{Reason: protocol.Conflict, Differs: protocol.TermCash}
		}
		response.Answers = append(response.Answers, &pb.Answer{
			Refusal: api.Refusal(a.Reason, ""), Cycle: a.Cycle, Differs: uint32(a.Differs), Attestation: new(uint32), Index: uint32(len(items)),
		})
		items = append(items, protocol.AppendAnswer(nil, &o, a))
	}
	if len(items) > 0 {
		tree := protocol.TreeOf(items)
		response.Attestations = [][]byte{f.attest(tree.Claim(protocol.Slot{Kind: protocol.Answers, Number: 1})).Append(nil)}
		for _, a := range response.Answers {
			if a.Attestation != nil {
				a.Path = api.FromPath(tree.Path(int(a.Index)))
			}
		}
	}
	return response
}

func (f *fake) GetStatus(ctx context.Context, r *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	response := &pb.GetStatusResponse{}
	for _, id := range r.Identities {
		s := &pb.Status{State: pb.Status_STATE_SETTLED, FirstCycle: 3, Cycle: 4}
		if id.TradeId == "unknown" {
			s = &pb.Status{State: pb.Status_STATE_UNKNOWN}
		}
		response.Statuses = append(response.Statuses, s)
	}
	return respond(ctx, f, r.Pass, response)
}

func (f *fake) GetCycle(ctx context.Context, r *pb.GetCycleRequest) (*pb.GetCycleResponse, error) {
	response := &pb.GetCycleResponse{State: pb.GetCycleResponse_STATE_COMMITTED, Settled: 9, CutoffMs: f.network.Cutoff(r.Cycle).UnixMilli()}
	for i, v := range []protocol.Verdict{protocol.Abort, protocol.Commit} {
		p := protocol.Proposal{Cycle: r.Cycle, Attempt: uint32(i + 1), Legs: 4}
		digest := f.network.ProposalDigest(&p)
		response.Attempts = append(response.Attempts, &pb.Attempt{
			Number: p.Attempt, Digest: digest[:], Proposal: p.Append(nil), Legs: p.Legs, Verdict: pb.Verdict(v), Certificate: f.certify(digest, v),
		})
	}
	return respond(ctx, f, r.Pass, response)
}

func result(id string, version uint64) *pb.Result {
	if id == "short" {
		return &pb.Result{Refusal: api.Refusal(protocol.Shortfall, "")}
	}
	return &pb.Result{Version: version}
}

func (f *fake) Reserve(ctx context.Context, r *pb.ReserveRequest) (*pb.ReserveResponse, error) {
	if len(r.Requests) > api.MaxRequests {
		return nil, api.Error(protocol.TooLarge)
	}
	response := &pb.ReserveResponse{}
	for _, q := range r.Requests {
		response.Results = append(response.Results, result(q.Id, 0))
	}
	return respond(ctx, f, r.Pass, response)
}

func (f *fake) GetReservation(ctx context.Context, r *pb.GetReservationRequest) (*pb.GetReservationResponse, error) {
	q := protocol.Request{Action: protocol.Margin, ID: r.Id, Member: r.Member, Beneficiary: "bob", Asset: bond, Amount: 7}
	return respond(ctx, f, r.Pass, &pb.GetReservationResponse{
		State: pb.GetReservationResponse_STATE_DRAWN, Request: api.FromRequest(q),
		Verdict: pb.Verdict_VERDICT_COMMIT, Certificate: f.certify(f.network.ReservationDigest(&q), protocol.Commit),
	})
}

// ListReservations has two pages, of one reservation each.
func (f *fake) ListReservations(ctx context.Context, r *pb.ListReservationsRequest) (*pb.ListReservationsResponse, error) {
	next := &pb.OpenReservation{Member: "alice", Id: r.AfterId + "m", Beneficiary: "bob", Asset: bond, Amount: 7}
	return respond(ctx, f, r.Pass, &pb.ListReservationsResponse{Reservations: []*pb.OpenReservation{next}, More: r.AfterId == ""})
}

// PlaceOrders applies everything at version 28.
func (f *fake) PlaceOrders(ctx context.Context, r *pb.PlaceOrdersRequest) (*pb.PlaceOrdersResponse, error) {
	response, postings := &pb.PlaceOrdersResponse{}, 0
	for _, o := range r.Orders {
		response.Results, postings = append(response.Results, result(o.Id, 28)), postings+len(o.Postings)
	}
	if len(r.Orders) > api.MaxRequests || postings > api.MaxPostings {
		return nil, api.Error(protocol.TooLarge)
	}
	return respond(ctx, f, r.Pass, response)
}

func (f *fake) GetOrders(ctx context.Context, r *pb.GetOrdersRequest) (*pb.GetOrdersResponse, error) {
	response := new(pb.GetOrdersResponse)
	for _, id := range r.Ids {
		response.Statuses = append(response.Statuses, &pb.OrderStatus{State: pb.OrderStatus_STATE_DECIDED, Result: &pb.Result{Version: 7}, Digest: new(seed(id))[:]})
	}
	return respond(ctx, f, r.Pass, response)
}

func (f *fake) GetPositions(ctx context.Context, r *pb.GetPositionsRequest) (*pb.GetPositionsResponse, error) {
	latest, ended := f.version.Load(), false
	v, least := latest, max(r.MinVersion, 10*r.MinCycle)
	switch asOf := r.AsOf.(type) {
	case *pb.GetPositionsRequest_Version:
		v, least = asOf.Version, asOf.Version
	case *pb.GetPositionsRequest_Cycle:
		v, least = min(latest, 10*asOf.Cycle+9), 10*asOf.Cycle
		ended = latest/10 > asOf.Cycle
	}
	switch {
	case latest < least:
		return nil, api.Error(protocol.NotReady)
	case v < f.oldest.Load():
		return nil, api.Error(protocol.NotKept)
	}
	asset := map[protocol.Group]string{protocol.TitleNet: bond, protocol.ReserveLedger: protocol.CashName}[f.id.Group()]
	return respond(ctx, f, r.Pass, &pb.GetPositionsResponse{Version: v, Cycle: v / 10, CycleEnded: ended, Positions: []*pb.Position{{Asset: asset, Available: v}}})
}

// verdictAt describes an endless history in which each cycle aborts once.
func verdictAt(i uint64) Applied {
	a := Applied{Cycle: i/2 + 1, Attempt: uint32(i%2 + 1), Digest: seed(i), Verdict: protocol.Abort, Version: i}
	if a.Attempt == 2 {
		a.Verdict = protocol.Commit
	}
	return a
}

func (f *fake) WatchVerdicts(ctx context.Context, r *pb.WatchVerdictsRequest, s rpc.LedgerServiceWatchVerdictsServerStream) error {
	for i := int64(0); i == 0 || i != f.streamLimit.Load(); i++ {
		a := verdictAt(2*(r.FromCycle-1) + uint64(i))
		m, err := respond(ctx, f, r.Pass, &pb.WatchVerdictsResponse{
			Cycle: a.Cycle, Attempt: a.Attempt, Digest: a.Digest[:], Verdict: pb.Verdict(a.Verdict), Version: a.Version,
		})
		if err == nil {
			err = s.Send(m)
		}
		if err != nil {
			return err
		}
		if i > 200 {
			return silent(ctx, nil)
		}
	}
	return nil
}

func (f *fake) GetInfo(context.Context, *pb.GetInfoRequest) (*pb.GetInfoResponse, error) {
	latest := uint32(counterfoilsSince)
	if f.earlierRelease.Load() {
		latest--
	}
	return &pb.GetInfoResponse{
		GenesisHash: f.network.ID[:], Signing: true, Ready: true, LatestVersion: latest, LogEpoch: f.logEpoch.Load(), Height: f.version.Load(), ClosedCycle: f.closed.Load(),
		Applied: f.reached.Load(), SettledCycle: f.reached.Load(),
	}, nil
}

// GetEvidence gives rubbish, a false accusation, and a true one that names the wrong node.
func (f *fake) GetEvidence(context.Context, *pb.GetEvidenceRequest) (*pb.GetEvidenceResponse, error) {
	slot := protocol.Slot{Kind: protocol.Answers, Number: 1}
	a, b := f.attest(protocol.Claim{Slot: slot, Count: 1}), f.attest(protocol.Claim{Slot: slot, Count: 2})
	b.Shares = b.Shares[:1]
	return &pb.GetEvidenceResponse{Evidence: []*pb.Evidence{
		{Proof: []byte("rubbish")},
		{Liars: []string{"authority/1"}, Proof: protocol.Evidence{A: a, B: a}.Append(nil)},
		{Liars: []string{"authority/6"}, Proof: protocol.Evidence{A: a, B: b}.Append(nil)},
	}}, nil
}
