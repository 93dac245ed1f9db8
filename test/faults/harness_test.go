//go:build long

package faults

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// An overheard test keeps the failure that would have ended it.
type overheard struct {
	testing.TB
	failure string
}

func (o *overheard) Fatal(args ...any) {
	o.failure = fmt.Sprint(args...)
	runtime.Goexit()
}

// Cash appears that the workload never deposited, and then the replay fails as it might on a slow host.
func TestAReplayThatFailsIsStillJudgedAndAudited(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Messy, func(o *generate.Options) { o.Cycles = 2 })
	during := func(ctx context.Context, s *replay.Stage) error {
		key, err := s.Local.IssuerKey(protocol.ReserveLedger)
		if err != nil {
			return err
		}
		sdk := client.New(s.Network)
		defer sdk.Close()
		issuer := sdk.As("", key)
		mint := protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "unrecorded", Postings: []protocol.Posting{{Member: w.Members[0], Asset: protocol.CashName, Amount: 1}}}
		if err := issuer.SignTransaction(&mint); err != nil {
			return err
		}
		if _, err := issuer.SubmitTransactions(ctx, mint.Ledger, mint); err != nil {
			return err
		}
		_, _, err = s.AwaitCycle(ctx, 2)
		return errors.Join(err, errors.New("the host is slow"))
	}
	heard, ended := &overheard{TB: t}, make(chan struct{})
	go func() {
		defer close(ended)
		harness.Play(heard, w, harness.Options{Options: replay.Options{During: during}})
	}()
	<-ended
	for _, phrase := range []string{"the host is slow", "THE RECORD BREAKS A PROMISE", "the history passes its audit"} {
		if !strings.Contains(heard.failure, phrase) {
			t.Errorf("the failure lacks %q:\n%s", phrase, heard.failure)
		}
	}
}
