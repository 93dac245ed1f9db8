package ledgernode

import (
	"cmp"
	"context"
	"errors"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

// statements serves members the history of their accounts. It has a room and cores of its own, so
// that the end of a day does not crowd out reads of the present.
type statements struct {
	node  *replica.Node
	books *follower
	// filed returns the last cycle whose balances can be read, and timed the last whose times can too.
	filed, timed func() uint64
	queue, waits *apiserver.Queue
	holders      *apiserver.Queue
	cores        *apiserver.Cores
	recallCore   *apiserver.Cores // for statements of archived days, which may wait for the archive folder
}

func newStatements(n *replica.Node, scheduler *apiserver.Scheduler, books *follower) *statements {
	s := &statements{
		node: n, books: books,
		queue: scheduler.Queue(apiserver.Statements), waits: scheduler.Queue(apiserver.Waits), holders: scheduler.Queue(apiserver.Holders),
		cores: scheduler.Cores(apiserver.Paging), recallCore: scheduler.Cores(apiserver.Recalling),
	}
	books.View(func(l *ledger.Ledger) {
		s.filed = l.Filed
		s.timed = func() uint64 { return min(l.Filed(), l.Timed()) }
	})
	return s
}

// read lets a member read its journal up to a cycle, once that is reached. The work may be cut short and run again.
func (s *statements) read(ctx context.Context, authToken *pb.Pass, cycle uint64, reached func() uint64, work func(machine.Records, *protocol.Network, protocol.Member)) error {
	leave, err := s.queue.Enter(ctx, authToken, 0, 0)
	if err != nil {
		return err
	}
	defer leave()
	return s.readAdmitted(ctx, authToken, cycle, reached, work)
}

// readAdmitted is read for a call that has its room.
func (s *statements) readAdmitted(ctx context.Context, authToken *pb.Pass, cycle uint64, reached func() uint64, work func(machine.Records, *protocol.Network, protocol.Member)) error {
	member, ok := s.node.Net().Member(authToken.GetMember())
	if !ok {
		return api.Error(protocol.NotAParty)
	}
	return s.readJournal(ctx, authToken.Member, cycle, reached, func(records machine.Records, net *protocol.Network) { work(records, net, member) })
}

// readJournal waits for a cycle, and then lets a caller read anybody's journal in its turns.
func (s *statements) readJournal(ctx context.Context, caller string, cycle uint64, reached func() uint64, work func(machine.Records, *protocol.Network)) error {
	for until := time.Now().Add(readTimeout); reached() < cycle; idle.For(ctx, readTimeout/20) {
		if time.Now().After(until) || ctx.Err() != nil {
			return api.Error(protocol.NotReady)
		}
	}
	apiserver.Name(ctx, apiserver.Counts{api.CycleMark: cycle})
	var net *protocol.Network
	s.books.View(func(l *ledger.Ledger) { net = l.Network() })
	read := func(records machine.Records) { work(records, net) }
	err := inTurns(ctx, s.cores, caller, func(use func(machine.Records)) error { return replica.AtHand(s.books.History(), use) }, read)
	if errors.Is(err, replica.ErrArchived) {
		return s.recall(ctx, caller, read)
	}
	return err
}

// recall reads archived days. It gives up if any one record takes too long, with the wait for its turn.
func (s *statements) recall(ctx context.Context, member string, read func(machine.Records)) error {
	const patience = 2 * replica.ArchivePatience
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(patience, cancel)
	defer watchdog.Stop()
	alive := func() bool {
		watchdog.Reset(patience)
		return true
	}
	history := func(use func(machine.Records)) error {
		return replica.Recall(ctx, patience, s.books.History(), func(records machine.Records) { use(pausing{Records: records, pause: alive}) })
	}
	if inTurns(ctx, s.recallCore, member, history, read) != nil {
		return api.ArchiveAway()
	}
	return nil
}

// inTurns lets other members read between any two of the records that work reads, since a
// member can make its own history as long as it likes. After an error, the work is worthless.
func inTurns(ctx context.Context, cores *apiserver.Cores, member string, history func(use func(machine.Records)) error, work func(machine.Records)) error {
	var missed error
	gone := cores.Stretch(ctx, member, func(pause func() bool) {
		missed = history(func(records machine.Records) { work(pausing{Records: records, pause: pause}) })
	})
	return cmp.Or(gone, missed)
}

// pausing records all seem to be missing once their reader has gone.
type pausing struct {
	machine.Records
	pause func() bool
}

func (p pausing) Get(key []byte) ([]byte, bool) {
	if !p.pause() {
		return nil, false
	}
	return p.Records.Get(key)
}

func (s *statements) GetBalances(ctx context.Context, request *pb.GetBalancesRequest) (*pb.GetBalancesResponse, error) {
	response := new(pb.GetBalancesResponse)
	return response, s.read(ctx, request.Pass, request.Cycle, s.filed, func(records machine.Records, net *protocol.Network, member protocol.Member) {
		response.Reset()
		for _, b := range ledger.Balances(records, member, request.Cycle) {
			response.Balances = append(response.Balances, &pb.Balance{Asset: net.AssetName(b.Asset), Amount: uint64(b.Amount), Pledged: uint64(b.Pledged)})
		}
	})
}

func (s *statements) GetMovements(ctx context.Context, request *pb.GetMovementsRequest) (*pb.GetMovementsResponse, error) {
	response := new(pb.GetMovementsResponse)
	return response, s.read(ctx, request.Pass, request.ToCycle, s.timed, func(records machine.Records, net *protocol.Network, member protocol.Member) {
		response.Reset()
		entries, next := ledger.Entries(records, member, ledger.Place{Cycle: request.Cycle, Step: request.Step}, request.ToCycle)
		response.NextCycle = next.Cycle
		response.NextStep = next.Step
		var height uint64
		var block ledger.Time
		for _, e := range entries {
			if e.Height != height {
				height = e.Height
				block = ledger.TimeOf(records, height)
			}
			applied := block.Or(e.FirstMS)
			for _, change := range e.Changes {
				response.Movements = append(response.Movements, &pb.Movement{
					Cycle: e.Cycle, Kind: pb.Movement_Kind(e.Cause), Id: e.ID, Counterparty: e.Counterparty,
					Asset: net.AssetName(change.Asset), Amount: change.Amount, Pledged: change.Pledged, AppliedMs: applied.UnixMS, TimeLost: applied.Lost,
				})
			}
		}
	})
}

func (s *statements) GetFinality(ctx context.Context, request *pb.GetFinalityRequest) (*pb.GetFinalityResponse, error) {
	first, last := request.Cycle, request.ToCycle
	switch {
	case first == 0 || last < first:
		return nil, api.Error(protocol.Malformed)
	case last-first >= api.MaxRows:
		return nil, api.Error(protocol.TooLarge)
	}
	response := new(pb.GetFinalityResponse)
	return response, s.read(ctx, request.Pass, last, s.timed, func(records machine.Records, _ *protocol.Network, _ protocol.Member) {
		response.Reset()
		for cycle := first; cycle <= last; cycle++ {
			applied := ledger.Finality(records, cycle)
			response.AppliedMs = append(response.AppliedMs, applied.UnixMS)
			if applied.Lost {
				response.TimesLost = append(response.TimesLost, cycle)
			}
		}
	})
}
