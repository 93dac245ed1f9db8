package ledgernode

import (
	"context"
	"errors"
	"sync"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
)

// endless is the history of a member who has made more transfers than can be read.
type endless struct {
	machine.Records
	begun func()
}

func (e endless) Get(key []byte) ([]byte, bool) {
	e.begun()
	return []byte{1, byte(ledger.Transfer), 0, 0, 0}, key[0] == 'e' // There are entries, and no balances.
}

func atHand(records machine.Records) func(use func(machine.Records)) error {
	return func(use func(machine.Records)) error { return replica.AtHand(records, use) }
}

func TestALongHistoryHoldsUpNobodyElsesStatement(t *testing.T) {
	oneCore, begun, ended := apiserver.NewScheduler(nil).Cores(apiserver.Recalling), make(chan struct{}), make(chan error)
	ctx, hangUp := context.WithCancel(t.Context())
	go func() {
		history := endless{begun: sync.OnceFunc(func() { close(begun) })}
		ended <- inTurns(ctx, oneCore, "mallory", atHand(history), func(records machine.Records) { ledger.Balances(records, 0, 1) })
	}()
	<-begun
	if err := inTurns(t.Context(), oneCore, "ada", atHand(machine.Memory{}), func(records machine.Records) { ledger.Balances(records, 1, 1) }); err != nil {
		t.Error(err)
	}
	hangUp()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("after hanging up, Mallory gets %v", err)
	}
}
