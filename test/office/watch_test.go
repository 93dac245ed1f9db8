//go:build long

package office

import (
	"context"
	"errors"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A new member starts to watch a ledger that has yet to take its admission. The SDK believes no refusal that
// was made under an outdated configuration version (G5), so the watch waits, as a read of positions does.
func TestAWatchOutlastsALedgerThatDoesNotKnowANewMemberYet(t *testing.T) {
	m := open(t, 0)
	watch := func(ctx context.Context, ledger protocol.Group, member string, key edsig.Signer) error {
		fresh := client.New(m.Network())
		defer fresh.Close()
		for _, err := range fresh.As(member, key).WatchVerdicts(ctx, ledger, 1) {
			if err != nil {
				return err
			}
		}
		return nil
	}
	m.must(errors.Join(m.Kill(protocol.TitleNet.Node(0)), m.Kill(protocol.TitleNet.Node(1))))
	key := edsig.NewKey(protocol.Leaf([]byte("dee")))
	m.must(m.Enact(m.ctx, m.client, protocol.Admit{Member: "dee", Key: key.Public()}))

	ctx, cancel := context.WithTimeout(m.ctx, 5*time.Second)
	defer cancel()
	if err := watch(ctx, protocol.TitleNet, "dee", key); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a member whose admission is enacted is told: %v", err)
	}
	err := watch(m.ctx, protocol.ReserveLedger, "nobody", key)
	if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Reason != protocol.BadPass {
		t.Errorf("a stranger is told: %v", err)
	}
}
