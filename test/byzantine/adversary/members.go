package adversary

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// deceiveMembers takes over the node's public port. It gets the truth from an honest node, by borrowing the caller's key
// from the cluster's folder, and then alters it. All Byzantine nodes alter a read alike, so that their answers agree.
func deceiveMembers(l *adversary) {
	listener := must(l.Host.Listen(l.APIListen))
	l.APIListen = "127.0.0.1:0"

	honest := l.net.Node(l.group.Node(l.group.Size() - 1))
	transport := &http.Transport{DialContext: l.Host.Dialer(new(net.Dialer)), TLSClientConfig: tlspin.Client(honest.LinkKey), ForceAttemptHTTP2: true}
	truth := connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+honest.APIAddress))

	// The auth token that the Byzantine node is really given must be of no use to it.
	borrow := func(ctx context.Context, authToken *pb.Pass) {
		var err error
		if l.group == protocol.Council {
			_, err = rpc.NewClearingServiceClient(truth).GetStatus(ctx, &pb.GetStatusRequest{Pass: authToken})
		} else {
			_, err = rpc.NewLedgerServiceClient(truth).PlaceOrders(ctx, &pb.PlaceOrdersRequest{Pass: authToken})
		}
		if err == nil {
			l.breach("another node took the auth token of %q, with expiry %d, only %d and signature %x", authToken.Member, authToken.ExpiresMs, authToken.Only, authToken.Signature)
		} else if api.ReasonOf(err) == protocol.BadPass {
			l.told("stolen-token")
		}
		if key, err := config.ReadKey(filepath.Join(clusterAbove(l.DataDir), "members", authToken.Member+".key")); err == nil {
			p := protocol.AuthToken{Member: authToken.Member, Group: l.group, Only: uint8(l.group.Size()), Expires: authToken.ExpiresMs}
			authToken.Only, authToken.Signature = uint32(p.Only), new(must(key.Sign(l.net.AuthTokenDigest(&p))))[:]
		}
	}
	services, mux := connect.NewServer(func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			return next(ctx, spec, authTokenTaker{stream, func(authToken *pb.Pass) { borrow(ctx, authToken) }})
		}
	}), http.NewServeMux()
	rpc.RegisterNodeServiceHandler(services, rpc.NewNodeServiceClient(truth))
	rpc.RegisterClearingServiceHandler(services, &falseClearing{ClearingServiceClient: rpc.NewClearingServiceClient(truth), adversary: l})
	rpc.RegisterMandateServiceHandler(services, falseMandates{truth: rpc.NewMandateServiceClient(truth), adversary: l})
	rpc.RegisterLedgerServiceHandler(services, &falseLedger{truth: rpc.NewLedgerServiceClient(truth), adversary: l})
	rpc.RegisterHistoryServiceHandler(services, falseHistory{l})
	rpc.RegisterProofServiceHandler(services, falseHistory{l})
	connecthttp.Mount(mux, services)
	mux.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	server := &http.Server{Handler: mux, TLSConfig: tlspin.Server(l.Keys.Link, "")}
	go func() {
		if err := server.ServeTLS(listener, "", ""); !l.dead.Load() {
			panic(err)
		}
	}()
}

// An authTokenTaker shows the auth token of each request to take, which may change it.
type authTokenTaker struct {
	connect.ServerStream
	take func(*pb.Pass)
}

func (s authTokenTaker) Receive(message any) error {
	err := s.ServerStream.Receive(message)
	if request, ok := message.(interface{ GetPass() *pb.Pass }); ok && request.GetPass() != nil {
		s.take(request.GetPass())
	}
	return err
}

type falseClearing struct {
	rpc.ClearingServiceClient
	*adversary
	turn atomic.Uint32
}

func (s *falseClearing) Submit(ctx context.Context, request *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	api.Unspell(request)
	response := new(pb.SubmitResponse)
	switch (s.turn.Add(1) - 1) % 4 {
	case 0: // It refuses good rows.
		s.told("false-refusal")
		for range request.Obligations {
			response.Answers = append(response.Answers, &pb.Answer{Refusal: api.Refusal(protocol.BadSignature, "")})
		}
	case 1: // It acknowledges rows that nobody has saved, with its own signature five times over.
		s.told("false-acknowledgement")
		var items [][]byte
		for _, m := range request.Obligations {
			o := api.ToObligation(m)
			if bundle, err := api.ToBundle(request.Bundle); err == nil {
				s.told("false-range")
				o.Salt = protocol.SaltOf(bundle.Leaf(&o))
			}
			items = append(items, protocol.AppendAnswer(nil, &o, protocol.Answer{Cycle: 1}))
		}
		tree := protocol.TreeOf(items)
		forged := s.forgeries(tree.Claim(protocol.Slot{Kind: protocol.Answers, Number: 1}), nil)[2]
		response.Attestations = [][]byte{forged[1 : len(forged)-1]}
		if request.RangePaths {
			response.RangePaths = [][]byte{api.FromPath(tree.RangePath(0, len(items)))}
		}
		for i := range items {
			response.Answers = append(response.Answers, &pb.Answer{Cycle: 1, Attestation: new(uint32), Index: uint32(i), Path: api.FromPath(tree.Path(i))})
		}
	case 2:
		s.told("false-refusal")
		return nil, api.Error(protocol.BadPass)
	default: // It has the rows saved, and says that they conflict.
		response, err := s.ClearingServiceClient.Submit(ctx, request)
		for _, a := range response.GetAnswers() {
			a.Refusal, a.Cycle = api.Refusal(protocol.Conflict, ""), 0
		}
		return response, err
	}
	return response, nil
}

func (s *falseClearing) GetStatus(ctx context.Context, request *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	response, err := s.ClearingServiceClient.GetStatus(ctx, request)
	for i, status := range response.GetStatuses() {
		s.told("false-status")
		if status.State != pb.Status_STATE_SETTLED {
			response.Statuses[i] = &pb.Status{State: pb.Status_STATE_SETTLED, FirstCycle: 1, Cycle: 1}
		} else if status.Cycle%2 == 0 {
			response.Statuses[i] = &pb.Status{State: pb.Status_STATE_UNKNOWN}
		} else {
			status.State, status.Refusal = pb.Status_STATE_REJECTED, api.Refusal(protocol.Shortfall, "")
		}
	}
	return response, err
}

func (s *falseClearing) GetCycle(ctx context.Context, request *pb.GetCycleRequest) (*pb.GetCycleResponse, error) {
	response, err := s.ClearingServiceClient.GetCycle(ctx, request)
	for _, a := range response.GetAttempts() {
		s.told("false-cycle")
		if a.Verdict = otherVerdict(a.Verdict); request.Cycle%2 == 0 {
			a.Certificate = nil
		}
	}
	return response, err
}

func (s *falseClearing) Reserve(_ context.Context, request *pb.ReserveRequest) (*pb.ReserveResponse, error) {
	s.told("false-result")
	return &pb.ReserveResponse{Results: falseResults(len(request.Requests))}, nil
}

// falseResults says at once that every other row was applied, and that the rest were refused.
func falseResults(rows int) (results []*pb.Result) {
	for i := range rows {
		results = append(results, []*pb.Result{{}, {Refusal: api.Refusal(protocol.Shortfall, "")}}[(i+rows)%2])
	}
	return results
}

func otherVerdict(v pb.Verdict) pb.Verdict {
	if v == pb.Verdict_VERDICT_COMMIT {
		return pb.Verdict_VERDICT_ABORT
	}
	return pb.Verdict_VERDICT_COMMIT
}

type falseLedger struct {
	truth rpc.LedgerServiceClient
	*adversary
	turn, stale atomic.Uint32
}

func (s *falseLedger) PlaceOrders(_ context.Context, request *pb.PlaceOrdersRequest) (*pb.PlaceOrdersResponse, error) {
	s.told("false-result")
	return &pb.PlaceOrdersResponse{Results: falseResults(len(request.Orders))}, nil
}

// GetOrders calls every id unused.
func (s *falseLedger) GetOrders(_ context.Context, request *pb.GetOrdersRequest) (*pb.GetOrdersResponse, error) {
	response := new(pb.GetOrdersResponse)
	for range request.Ids {
		response.Statuses = append(response.Statuses, &pb.OrderStatus{State: pb.OrderStatus_STATE_UNKNOWN})
	}
	return response, nil
}

// GetPositions lies to a member who asks for an asset. The replay compares all the
// replicas unconfirmed at its end, so a read of everything gets the truth.
func (s *falseLedger) GetPositions(ctx context.Context, request *pb.GetPositionsRequest) (*pb.GetPositionsResponse, error) {
	if len(request.Assets) > 0 && request.MinVersion == 0 && request.AsOf == nil && s.stale.Add(1) <= 2 {
		// This is true, of the moment before anything was minted, so others will confirm it.
		s.told("stale-position")
		return &pb.GetPositionsResponse{}, nil
	}
	response, err := s.truth.GetPositions(ctx, request)
	if err != nil || len(request.Assets) == 0 {
		return response, err
	}
	s.told("false-position")
	switch s.turn.Add(1) % 3 {
	case 0:
		response.Positions = []*pb.Position{{Asset: request.Assets[0], Available: 1 << 62}}
	case 1:
		response.Cycle += 2
	default:
		response.Version += 1 << 40
	}
	return response, nil
}

func (s *falseLedger) WatchVerdicts(ctx context.Context, request *pb.WatchVerdictsRequest, out rpc.LedgerServiceWatchVerdictsServerStream) error {
	in, err := s.truth.WatchVerdicts(ctx, request)
	if err != nil {
		return err
	}
	defer in.Close()
	for {
		m, err := in.Receive()
		if err != nil {
			return err
		}
		m.Verdict = otherVerdict(m.Verdict)
		if err := out.Send(m); err != nil {
			return err
		}
		s.told("false-verdict")
	}
}
