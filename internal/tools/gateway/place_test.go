package gateway

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
)

// A firm that is told "unknown" goes on to its next word. If the folder lacked the first, a repeat of that would come last, and win.
func TestAWordThatTheFolderLacksHasNoOutcome(t *testing.T) {
	for name, hinder := range map[string]func(*fixture, context.Context) (_ context.Context, end func()){
		"its time ends while it waits for the writer": func(f *fixture, ctx context.Context) (context.Context, func()) {
			var once sync.Once
			busy, free := make(chan struct{}), make(chan struct{})
			f.store.Later(f.Context(), func(*store.Tx) {
				once.Do(func() { close(busy) })
				<-free
			})
			<-busy
			ctx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
			return ctx, func() {
				cancel()
				close(free)
			}
		},
		"what its call has read is taken back": func(f *fixture, ctx context.Context) (context.Context, func()) {
			other := f.otherHost()
			f.line.cut.Store(true)
			f.give("mine", largePayment, "NOT_SEALED")
			_, err := f.entry(ctx, "mine")
			f.must(err)
			other.give("theirs", largePayment, "awaiting_approval")
			f.line.cut.Store(false)
			f.must(f.sealer.sealAll(f.Context()))
			return ctx, func() {}
		},
		"the gateway is stopping": func(f *fixture, ctx context.Context) (context.Context, func()) {
			f.sealer.stop()
			return ctx, func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			f.give("P", largePayment, "awaiting_approval")
			list, err := f.callers.list()
			f.must(err)
			ctx, end := hinder(f, f.withPoints(context.WithValue(t.Context(), callerKey{}, list.byName["all"])))
			hold := &gw.Instruction{Reference: "stop", Kind: &gw.Instruction_Hold{Hold: &gw.Target{Reference: "P", Buyer: "Ada", Seller: "Bob", TradeDate: "2027-01-04"}}}
			held, holding := f.Instruct(ctx, &gw.InstructRequest{Instructions: []*gw.Instruction{hold}})
			ended, declining := f.Decline(ctx, &gw.DeclineRequest{Reference: "P"})
			end()
			for _, err := range []error{holding, declining} {
				if err == nil || !strings.Contains(coded(err).Error(), "NO_ANSWER") {
					t.Errorf("the hold gets %v, %v, and the decision %v, %v", held, holding, ended, declining)
					break
				}
			}
			f.recorded("P", store.AwaitingApproval)
			if e, err := f.entry(t.Context(), "stop"); e != nil || err != nil {
				t.Errorf("the folder has %v, %v", e, err)
			}
		})
	}
}

func TestAWordStaysOvertakenIfItsHostLosesAgain(t *testing.T) {
	f := start(t)
	kept := row("trade", "1.00", `"hold": true`)
	f.give("kept", kept, "withheld")
	away := f.otherHost()
	away.line.cut.Store(true)
	away.give("go", `"release": `+byID, "NOT_SEALED")
	f.give("stop", `"hold": `+byID, "noted")

	latest, err := store.View(t.Context(), f.store, (*store.Tx).SealedChange)
	f.must(err)
	f.must(away.sealer.follow(latest)) // It gets the records, and still cannot seal.
	away.give("mine", largePayment, "NOT_SEALED")
	f.give("theirs", largePayment, "awaiting_approval")
	away.line.cut.Store(false)
	f.must(away.sealer.sealAll(t.Context()))

	away.give("go", `"release": `+byID, "refused", "OVERTAKEN")
	f.give("go", `"release": `+byID, "refused", "OVERTAKEN")
	f.give("kept", kept, "withheld")
	away.signatures(0, 0)
	f.sameLog(away)
}

func TestEveryWordFromAnOutageFindsItsAccount(t *testing.T) {
	f, _ := startFirm(t)
	f.give("P", largePayment, "awaiting_approval")
	away := f.otherHost()
	away.whileStopped(func() { away.accountKeys = f.accountKeys })
	away.as("C1").network = emptyNetwork{away.as("C1").firm, away.key}
	away.line.cut.Store(true)
	f.give("waits", clientSide("C1", "900.00"), "awaiting_approval")
	f.give("wrong", strings.Replace(clientSide("C1", "901.00"), `"T"`, `"U"`, 1), "awaiting_approval")
	away.give("go", `"release": {"reference": "waits"}`, "NOT_SEALED")
	away.give("stop", `"hold": {"reference": "waits"}`, "NOT_SEALED")
	away.give("end", `"cancel": {"reference": "wrong"}`, "NOT_SEALED")
	away.line.cut.Store(false)
	away.must(away.sealer.sealAll(t.Context()))
	away.give("go", `"release": {"reference": "waits"}`, "OVERTAKEN")
	if e, err := away.entry(t.Context(), "waits"); err != nil || !e.Hold {
		t.Errorf("the side is not on hold: %v", err)
	}
	away.recorded("wrong", store.Stopped)
}
