package ledgernode

import (
	"context"
	"slices"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

const (
	// readTimeout is how long a read waits for a version or cycle that is to come.
	readTimeout = time.Second
	// postingsPerRow is how many postings cost as much as a ledger transaction's signature.
	postingsPerRow = 8

	outstanding = "This is not a refusal: the payment was made before the ledger's recovery, and its payer cannot make it again yet. " +
		"Send it again, under the same id, once what funded it has been sent again, and no suspension or delisting bars it."
	shutOut = "This is not a refusal: these replicas are shut out, and take nothing. Send it again, under the same id, once the ledger is recovered or let in."
)

type follower = replica.Follower[*ledger.Ledger, []machine.Bulletin]

type service struct {
	node                        *replica.Node
	books                       *follower
	transactions, reads         *apiserver.Queue
	watches                     *apiserver.Queue
	transactionCores, readCores *apiserver.Cores
	inFlight                    *apiserver.InFlight[protocol.Transaction]
	rings                       *ringFinder
}

func newService(n *replica.Node, s *apiserver.Scheduler, books *follower) *service {
	return &service{
		node: n, books: books, rings: newRingFinder(n, books),
		transactions: s.Queue(apiserver.Transactions), reads: s.Queue(apiserver.Positions), watches: s.Queue(apiserver.Verdicts),
		transactionCores: s.Cores(apiserver.Checking), readCores: s.Cores(apiserver.Reading),
		inFlight: &apiserver.InFlight[protocol.Transaction]{ID: func(o *protocol.Transaction) string { return o.ID }},
	}
}

func (s *service) PlaceOrders(ctx context.Context, request *pb.PlaceOrdersRequest) (*pb.PlaceOrdersResponse, error) {
	postings := 0
	for _, transaction := range request.Orders {
		postings += len(transaction.GetPostings())
	}
	if postings > api.MaxPostings {
		return nil, api.Error(protocol.TooLarge)
	}
	leave, err := s.transactions.Enter(ctx, request.Pass, max(postings/postingsPerRow, len(request.Orders)), api.MaxRequests)
	if err != nil {
		return nil, err
	}

	transactions := make([]protocol.Transaction, len(request.Orders))
	for i, transaction := range request.Orders {
		transactions[i] = api.ToTransaction(transaction, s.node.Group)
	}
	check := func(net *protocol.Network) []protocol.Reason {
		return apiserver.Map(s.transactionCores, request.Pass.GetMember(), transactions, func(some []protocol.Transaction) []protocol.Reason {
			return net.CheckTransactions(s.node.Group, some)
		})
	}
	lockWait := apiserver.NewLockWait()
	results, err := apiserver.Decide(ctx, s.node, s.books, s.inFlight, request.Pass, transactions, check, func(l *ledger.Ledger, o *protocol.Transaction) (*pb.Result, bool) {
		answer, ok := l.Answer(o)
		if !ok {
			answer, ok = l.Supplants(o)
		}
		switch {
		case ok:
			return resultOf(answer), true
		case l.KeyStopped(o.From):
			return &pb.Result{Refusal: api.Refusal(protocol.KeyReplaced, "")}, true
		case l.ShutOut():
			return &pb.Result{Refusal: &pb.Refusal{Reason: string(protocol.QuotaSpent), Message: shutOut}}, true
		case l.TakesBack(o):
			return nil, false
		case l.Waiting(o):
			return lockWait.Result(), true
		case l.Postponed(o):
			return &pb.Result{Refusal: api.Refusal(protocol.QuotaSpent, "")}, true
		case l.Outstanding(o): // Every release takes this reason for no answer, and sends the row again.
			s.rings.offer(o)
			return &pb.Result{Refusal: &pb.Refusal{Reason: string(protocol.QuotaSpent), Message: outstanding}}, true
		case l.CannotWait(o): // It is submitted once there is room, or no more need to wait.
			return lockWait.Result(), true
		}
		return nil, false
	}, leave)
	var version uint64
	for _, r := range results {
		version = max(version, r.Version)
	}
	apiserver.Name(ctx, apiserver.Counts{api.VersionMark(s.node.Group): version})
	return &pb.PlaceOrdersResponse{Results: results}, err
}

// counts says how far the ledger has come.
func (s *service) counts(l *ledger.Ledger) apiserver.Counts {
	return apiserver.Counts{api.VersionMark(s.node.Group): l.Version(), api.TakenMark(s.node.Group): l.Taken(), api.CycleMark: l.Settled()}
}

func (s *service) latestCounts() (latest apiserver.Counts) {
	s.books.View(func(l *ledger.Ledger) { latest = s.counts(l) })
	return latest
}

func (s *service) GetPositions(ctx context.Context, request *pb.GetPositionsRequest) (*pb.GetPositionsResponse, error) {
	apiserver.AwaitPoint(ctx, s.latestCounts)
	leave, err := s.reads.Enter(ctx, request.Pass, (len(request.Assets)+apiserver.RowsPerView-1)/apiserver.RowsPerView, api.MaxAssets/apiserver.RowsPerView)
	if err != nil {
		return nil, err
	}
	defer leave()
	net := s.node.Net()
	member, ok := net.Member(request.Pass.GetMember())
	if !ok {
		return nil, api.Error(protocol.NotAParty)
	}
	// A misspelt asset must not look like an empty account.
	for _, asset := range request.Assets {
		if reason := net.CheckAsset(s.node.Group, asset); reason != protocol.OK {
			return nil, api.Error(apiserver.Sure(net, request.Pass, reason))
		}
	}

	var positions []ledger.Position
	var kept, reached bool
	response := new(pb.GetPositionsResponse)
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	err = s.books.Await(ctx, func(l *ledger.Ledger) bool {
		return l.Version() >= max(request.MinVersion, request.GetVersion()) && l.Settled() >= max(request.MinCycle, request.GetCycle())
	})
	read := func(l *ledger.Ledger) {
		switch asOf := request.AsOf.(type) {
		case *pb.GetPositionsRequest_Version:
			response.Version = asOf.Version
		case *pb.GetPositionsRequest_Cycle:
			response.Version = l.LastVersionOf(asOf.Cycle)
			response.CycleEnded = l.Settled() > asOf.Cycle
		default:
			response.Version = l.Version()
		}
		positions, response.Cycle, kept = l.Positions(member, response.Version)
		reached = apiserver.Reaches(ctx, s.counts(l))
		net = l.Network() // which may have listed a security meanwhile
	}
	if err == nil {
		err = s.readCores.Do(ctx, request.Pass.Member, func() { s.books.View(read) })
	}
	switch {
	case err != nil || !reached:
		return nil, api.Error(protocol.NotReady)
	case !kept || response.Version < request.MinVersion || response.Cycle < request.MinCycle:
		return nil, api.Error(protocol.NotKept)
	}
	apiserver.Name(ctx, apiserver.Counts{api.VersionMark(s.node.Group): response.Version, api.CycleMark: response.Cycle})

	slices.Sort(request.Assets)
	for _, p := range positions {
		asset := net.AssetName(p.Asset)
		if _, asked := slices.BinarySearch(request.Assets, asset); asked || len(request.Assets) == 0 {
			response.Positions = append(response.Positions, &pb.Position{Asset: asset, Available: uint64(p.Available), Locked: uint64(p.Locked), Reserved: uint64(p.Reserved)})
		}
	}
	return response, nil
}

func (s *service) WatchVerdicts(ctx context.Context, request *pb.WatchVerdictsRequest, stream korvanev1connect.LedgerServiceWatchVerdictsServerStream) error {
	leave, err := s.watches.Enter(ctx, request.Pass, 0, 0)
	if err != nil {
		return err
	}
	defer leave()
	if err := stream.SendHeaders(); err != nil {
		return err
	}
	var settled uint64
	for cycle, attempt := max(request.FromCycle, 1), uint32(1); ; {
		var applied ledger.Applied
		look := func(l *ledger.Ledger) (ok bool) {
			applied, ok = l.Verdict(cycle, attempt)
			settled = l.Settled()
			return ok
		}
		// A stream that is catching up takes its turn on the cores for reads. One that is up to date waits for nobody.
		found := false
		if cycle < settled {
			err = s.readCores.Do(ctx, request.Pass.Member, func() { s.books.View(func(l *ledger.Ledger) { found = look(l) }) })
		}
		if err == nil && !found {
			err = s.books.Await(ctx, look)
		}
		if err != nil {
			return err
		}
		if err := stream.Send(&pb.WatchVerdictsResponse{
			Cycle: cycle, Attempt: attempt, Digest: applied.Digest[:], Verdict: pb.Verdict(applied.Verdict), Version: applied.Version,
		}); err != nil {
			return err
		}
		attempt++
		if applied.Verdict == protocol.Commit {
			cycle++
			attempt = 1
		}
	}
}
