package ledgernode

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

// Auth tokens are checked by the issuer's key as the ledger has it, which may be a thief's by now.
func TestNoExportWhileALedgerRecoversOrItsIssuerIsStopped(t *testing.T) {
	for procedure, refused := range map[string]struct{ recovering, issuerStopped bool }{
		rpc.HistoryServiceSignTapeProcedure:       {true, true},
		rpc.HistoryServiceReadTapeProcedure:       {true, true},
		rpc.LedgerServicePlaceOrdersProcedure:     {true, false},
		rpc.StatementServiceGetMovementsProcedure: {true, false},
		rpc.RecoveryServicePutNoticeProcedure:     {false, false},
	} {
		var p process
		call := p.unlessRecovering(func(context.Context, connect.Spec, connect.ServerStream) error { return nil })
		want := func(when string, refusal bool) {
			if err := call(t.Context(), connect.Spec{Procedure: procedure}, nil); (api.ReasonOf(err) == protocol.NotReady) != refusal {
				t.Errorf("%s gives %v %s", procedure, err, when)
			}
		}
		want("at a sound ledger", false)
		p.recovering.Store(true)
		want("in a recovery", refused.recovering)
		p.recovering.Store(false)
		p.issuerStopped.Store(true)
		want("after the end of the issuer's key", refused.issuerStopped)
	}
}
