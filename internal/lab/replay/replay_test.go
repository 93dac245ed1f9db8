package replay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// messy returns a small workload with every kind of row and event.
func messy(t *testing.T) *workload.Workload { return messyShare(t, workload.Share{}) }

func messyShare(t *testing.T, share workload.Share) *workload.Workload {
	o := generate.Defaults(generate.Messy)
	o.Share = share
	o.Members, o.Securities, o.Obligations, o.Cycles, o.CycleMs, o.CarryCycles = 40, 60, 600, 3, 1000, 1
	w, err := generate.Workload(o)
	must(t, err)
	return w
}

// unstarted returns a replay with keys, whose nodes never run.
func unstarted(t *testing.T, w *workload.Workload) *replay {
	r := newReplay(w, Options{})
	must(t, r.createCluster(t.TempDir(), func(localnet.Exit) {}))
	t.Cleanup(func() { r.Local.Close() })
	must(t, r.readKeys(r.Local.GenesisPath()))
	return r
}

func TestRowsAreGoodUnlessTheWorkloadSaysOtherwise(t *testing.T) {
	w := messy(t)
	r := unstarted(t, w)
	r.ahead = sheetRows // Most rows are then signed only as others are taken.
	must(t, r.startSigning(t.Context()))
	rows, err := r.signer.take(t.Context(), len(w.Trades))
	must(t, err)
	reasons := map[protocol.Reason]bool{}
	for i := range w.Trades {
		reason := protocol.BadAmount
		if o, carriable := r.obligation(rows[i]); carriable {
			reason = r.Network.CheckObligations([]protocol.Obligation{o})[0]
		}
		reasons[reason] = true
		switch row := &w.Trades[i]; {
		case w.Wrong(row) != "" && reason == protocol.OK:
			t.Errorf("row %d would be taken, despite: %s", i+1, w.Wrong(row))
		case w.Wrong(row) == "" && reason != map[bool]protocol.Reason{true: protocol.BadSignature}[row.BadSignature]:
			t.Errorf("row %d, with BadSignature %v, gets %q", i+1, row.BadSignature, reason)
		}
	}
	if !reasons[protocol.OK] || !reasons[protocol.BadSignature] || !reasons[protocol.BadAmount] {
		t.Errorf("the workload is too tame: its rows get only %v", reasons)
	}
}

func TestEachEventIsSignedByWhoeverMayAskForIt(t *testing.T) {
	w := workload.New(workload.Spec{CycleMs: 1000, Members: []string{"A", "B"}, Securities: []string{"XS0000000009"}})
	long := strings.Repeat("x", 100)
	w.Events = []workload.Event{
		{ID: "d", Kind: workload.Deposit, Asset: 1, Amount: 5},
		{ID: "w", Kind: workload.Withdraw, Amount: 5},
		{ID: long, Kind: workload.Reserve, Amount: 5, Ref: "B"},
		{ID: "draw", Kind: workload.Draw, Amount: 5, Ref: long},
		{ID: "stray", Kind: workload.Release, Amount: 5, Ref: "none"},
	}
	r := unstarted(t, w)
	must(t, r.startSigning(t.Context()))
	for i, ledger := range protocol.Ledgers {
		if reason := r.Network.CheckTransactions(ledger, []protocol.Transaction{r.transaction(i)})[0]; reason != protocol.OK {
			t.Errorf("event %d gets %s", i, reason)
		}
	}
	requests := []protocol.Request{r.request(2), r.request(3), r.request(4)}
	for i, reason := range r.Network.CheckRequests(requests) {
		if reason != protocol.OK {
			t.Errorf("%+v gets %s", requests[i], reason)
		}
	}
	if draw := requests[1]; draw.Signer() != "B" || draw.Reservation != requests[0].ID {
		t.Errorf("the draw is %+v", draw)
	}
}

func TestAClusterThatDoesNotFitIsTurnedDown(t *testing.T) {
	w := messy(t)
	genesis := unstarted(t, w).Local.GenesisPath()
	spec := w.Spec
	spec.CycleMs, spec.Members = 7, []string{"stranger"}
	_, err := Run(t.Context(), workload.New(spec), Options{Cluster: genesis})
	for _, want := range []string{"cycle_ms is 1000, and the workload's is 7", `no member "stranger"`} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	if _, err := Run(t.Context(), w, Options{Cluster: genesis}); err == nil || !strings.Contains(err.Error(), "is the cluster running?") {
		t.Errorf("with no node running, got %v", err)
	}
}

// drive runs a driver for each workload.
func drive(t *testing.T, genesis string, workloads ...*workload.Workload) ([]*Result, []error) {
	// A port below the range that the kernel deals out stays free until the first driver takes it.
	var first string
	for port := 9000 + os.Getpid()%1000; first == ""; port++ {
		if l, err := net.Listen("tcp", fmt.Sprint(":", port)); err == nil {
			first = fmt.Sprint("127.0.0.1:", port)
			l.Close()
		}
	}
	results, errs := make([]*Result, len(workloads)), make([]error, len(workloads))
	var all sync.WaitGroup
	for i, w := range workloads {
		all.Go(func() {
			results[i], errs[i] = Run(t.Context(), w, Options{Cluster: genesis, Drivers: Drivers{len(workloads), i, first}})
		})
	}
	all.Wait()
	return results, errs
}

func TestDriversMustHaveTheSameWorkload(t *testing.T) {
	w, other := messy(t), messy(t)
	other.Trades[len(other.Trades)-1].AtMs++
	_, errs := drive(t, unstarted(t, w).Local.GenesisPath(), w, other)
	for _, err := range errs {
		if err == nil || !strings.Contains(err.Error(), "driver 1 has another workload") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnIdentitysRowsStayWithOneDriver(t *testing.T) {
	w := messy(t)
	driver := map[int32]int{}
	for d, share := range shares(w, 3) {
		if len(share) < len(w.Trades)/4 {
			t.Errorf("driver %d has only %d of %d rows", d, len(share), len(w.Trades))
		}
		for _, i := range share {
			driver[i] = d + 1
		}
	}
	for i, first := range w.Identities() {
		if d := driver[int32(i)]; d == 0 || d != driver[first] {
			t.Errorf("row %d is not with row %d", i+1, first+1)
		}
	}
}

func TestAStepGivesUpOnlyAfterItsQuietTime(t *testing.T) {
	s := &step{name: "Waiting", total: 1, timeout: time.Millisecond, quietUntil: time.Now().Add(2 * watchEvery)}
	err := s.run(t.Context(), nil, func(ctx context.Context) error { return idle.For(ctx, time.Hour) })
	if err == nil || errors.Is(err, context.Canceled) || time.Now().Before(s.quietUntil) {
		t.Errorf("got %v, %v before the quiet time ended", err, time.Until(s.quietUntil))
	}
}
