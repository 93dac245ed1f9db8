// Package ledgernode is the process of one replica of TitleNet or ReserveLedger:
// a ledger behind its group's log, the council's instructions coming in, its
// receipts going out, and its public API.
package ledgernode

import (
	"context"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// Run runs the replica until ctx ends or it fails.
func Run(ctx context.Context, options replica.Options) error {
	n, err := replica.Open(options)
	if err != nil {
		return err
	}
	books, err := replica.Follow(n, "ledger", func(records machine.Records) *ledger.Ledger {
		return ledger.New(n.Config.Network, n.Group, records)
	})
	if err != nil {
		return err
	}
	n.Answered = func(row []byte) bool { return ledger.Answered(books.Records(), row) }
	n.Publishes(protocol.Receipt, int(n.Group), books.Records())
	instructions := n.Inbox(protocol.Instruction, n.Group, books.Records())
	timekeeper, err := newTimekeeper(n, books)
	if err != nil {
		return err
	}
	progress := new(progress)
	n.ExportSettlement(progress.read)
	books.Emit = func(l *ledger.Ledger, receipts []machine.Bulletin, _ bool) {
		for _, receipt := range receipts {
			n.Announce(receipt)
		}
		timekeeper.observe(l)
		instructions.Taken(l.Taken())
		progress.observe(l, n.Now())
		if len(receipts) > 0 && n.Group == protocol.ReserveLedger {
			n.Log.Debug("held", "cents", l.Held())
		}
		l.File()
	}

	s := newService(n, books)
	apiserver.API(n, progress.cycles, func(server *connect.Server) {
		korvanev1connect.RegisterLedgerServiceHandler(server, s)
		korvanev1connect.RegisterStatementServiceHandler(server, newStatements(n, books))
		korvanev1connect.RegisterHistoryServiceHandler(server, apiserver.History(n, func(*uint32) *auditlog.Log { return books.AuditLog() }))
	})
	return n.Run(ctx)
}
