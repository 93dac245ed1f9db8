// Package ledgernode is the process of one replica of TitleNet or ReserveLedger:
// a ledger behind its group's log, the council's instructions coming in, its
// receipts going out, and its public API.
package ledgernode

import (
	"context"
	"path"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api"
	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

// A process is one replica's parts, and its [replica.Role].
type process struct {
	node          *replica.Node
	books         *follower
	instructions  *replica.Inbox
	timekeeper    *timekeeper
	closer        *closer
	progress      progress
	recovering    atomic.Bool
	issuerStopped atomic.Bool // by a notice
	scheduler     *apiserver.Scheduler
}

// Run runs the replica until ctx ends or it fails.
func Run(ctx context.Context, options replica.Options) error {
	p := new(process)
	n, err := replica.Open(options, p, replica.Alone{})
	if err != nil {
		return err
	}
	p.node = n
	p.scheduler = apiserver.NewScheduler(n)
	p.books, err = replica.Follow(n, replica.Setup[*ledger.Ledger, []machine.Bulletin]{
		Name:    "ledger",
		Build:   func(records machine.Records) *ledger.Ledger { return ledger.New(n.Config.Network, n.Group, records) },
		Applied: func(l *ledger.Ledger) { p.timekeeper.observe(l, n.Ready()) },
		Emit:    p.emit,
	})
	if err != nil {
		return err
	}
	n.Attester.Publishes(protocol.Receipt, int(n.Group), p.books.Records())
	p.instructions = n.Inbox(protocol.Instruction, n.Group, p.books.Records())
	p.instructions.PrepareWith(func(items [][]byte) any { return ledger.Prepare(n.Net(), n.Group, items) })
	p.timekeeper, err = newTimekeeper(n, p.books)
	if err != nil {
		return err
	}

	p.closer = newCloser(n, p.books)
	countersign(n, p.books)

	s := newService(n, p.scheduler, p.books)
	apiserver.API(p.scheduler, p.progress.cycles, apiserver.NoWorkers, func(server *connect.Server) {
		korvanev1connect.RegisterLedgerServiceHandler(server, s)
		korvanev1connect.RegisterRecoveryServiceHandler(server, newDecrees(n, p.books))
		korvanev1connect.RegisterStatementServiceHandler(server, newStatements(n, p.scheduler, p.books))
		korvanev1connect.RegisterHistoryServiceHandler(server, apiserver.History(p.scheduler, func(*uint32) apiserver.Audited { return p.books }))
	}, p.unlessRecovering)
	return n.Run(ctx)
}

// unlessRecovering keeps members from a ledger that has been recovered, until it has caught up with the council.
// Exports wait too, and also after a notice of the end of the issuer's key, since auth tokens are still checked by that key.
func (p *process) unlessRecovering(next connect.ServerFunc) connect.ServerFunc {
	forMembers := []string{korvanev1connect.LedgerServiceName, korvanev1connect.StatementServiceName}
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		service := path.Base(path.Dir(spec.Procedure))
		exports := service == korvanev1connect.HistoryServiceName
		if p.recovering.Load() && (exports || slices.Contains(forMembers, service)) || exports && p.issuerStopped.Load() {
			return api.Error(protocol.NotReady)
		}
		return next(ctx, spec, stream)
	}
}

// emit acts on what the ledger has done in one block.
func (p *process) emit(l *ledger.Ledger, receipts []machine.Bulletin, _ bool) {
	n := p.node
	p.recovering.Store(l.Recovering())
	p.issuerStopped.Store(l.KeyStopped(""))
	n.Disown(protocol.Council, l.DismissedUntil())
	for _, receipt := range receipts {
		if receipt.Claim.Number > l.Replayed() {
			n.Attester.Announce(receipt)
		}
	}
	p.closer.observe(l)
	p.scheduler.Settled(l.Settled())
	p.instructions.Taken(l.Taken())
	p.progress.observe(l, n.Health.Witnessed())
	if len(receipts) > 0 && n.Group == protocol.ReserveLedger {
		n.Log.Debug("held", "cents", l.Held())
	}
	l.File()
}

// Spent implements [replica.Role]. A ledger finds out only by applying a claim. It takes a decree only from a caller, for whom it checks that, and an offer only from the registrar.
func (*process) Spent(s protocol.Claim) bool { return s.Kind == protocol.Recovering }

// Timely implements [replica.Role]. A ledger's log takes no mandates.
func (p *process) Timely([]protocol.Mandate) bool { return false }

// TimelySeals implements [replica.Role]. It takes no seals either.
func (p *process) TimelySeals([]protocol.GatewaySeal) bool { return false }

// Answered implements [replica.Role].
func (p *process) Answered(row []byte) bool { return ledger.Answered(p.books.Records(), row) }

// Saw implements [replica.Role]. A ledger keeps no timelines.
func (*process) Saw(protocol.Slot) {}

// Settlement implements [replica.Role].
func (p *process) Settlement() (settled uint64, _ replica.OpenLock) { return p.progress.read() }
