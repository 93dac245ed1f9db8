package ledgernode

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/lab/simdisk"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// readingOf starts a timekeeper on a disk, shows it the ledger's last block, and returns its reading of that. It ends before its first beat.
func readingOf(t *testing.T, l *ledger.Ledger, d *simdisk.Disk, now time.Time) (ms int64) {
	dir := t.TempDir()
	defer d.Mount(dir)()
	k, err := newTimekeeper(&replica.Node{Self: &replica.Self{Options: replica.Options{
		Config: &config.Node{DataDir: dir},
		Log:    slog.New(slog.DiscardHandler),
		Fatal:  func(err error) { t.Fatal(err) },
		Clock:  steadyclock.New(func() steadyclock.Reading { return steadyclock.Reading{Wall: now} }),
	}}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	k.observe(l, true)
	_, ms = k.slot(l.Version())
	return ms
}

func TestAPowerCutDoesNotMoveTheTimeOfFinality(t *testing.T) {
	// Two replicas stop just after a commit, and apply it again an hour later.
	lateness := func(seed uint64, stop func(*simdisk.Disk) *simdisk.Disk) time.Duration {
		w, applied := story.New(t), time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)
		w.Settle()
		cash := w.Ledgers[protocol.ReserveLedger]
		var readings [][]byte
		for i := range protocol.ReserveLedger.Quorum() {
			d := simdisk.New(rand.New(rand.NewPCG(seed, uint64(i))))
			ms := readingOf(t, cash, d, applied)
			if i > 0 {
				ms = readingOf(t, cash, stop(d), applied.Add(time.Hour))
			}
			r := machine.Readings{Replica: protocol.ReserveLedger.Node(i), UnixMS: []int64{ms}}
			readings = append(readings, r.Entry(w.Attest(r.Claim(), i)).Encode())
		}
		w.Block(protocol.ReserveLedger, readings...)
		return time.UnixMilli(ledger.Finality(w.Records[cash], 1).UnixMS).Sub(applied)
	}
	if late := lateness(0, (*simdisk.Disk).AfterKill); late != 0 {
		t.Fatalf("after a kill, finality is stated %v late", late)
	}
	for seed := range uint64(20) {
		if late := lateness(seed, (*simdisk.Disk).AfterPowerCut); late != 0 {
			t.Fatalf("seed %d: after a power cut, finality is stated %v late", seed, late)
		}
	}
}

func TestAReplicaStopsWaitingOnlyForBlocksThatHaveWaited(t *testing.T) {
	var d disputes
	const never = -1
	for _, step := range []struct {
		at         time.Duration
		first, end uint64
		want       int
	}{
		{at: 0, first: 4, end: 4, want: never},
		{at: time.Minute, first: 4, end: 5, want: never},
		{at: time.Minute + disputeWait/2, first: 4, end: 8, want: never},
		{at: time.Minute + disputeWait, first: 4, end: 9, want: 4},
		{at: time.Minute + disputeWait + readingsInterval/2, first: 4, end: 9, want: never},
		{at: time.Minute + disputeWait + readingsInterval, first: 4, end: 9, want: 4}, // The log has not ordered the first.
		{at: time.Minute + disputeWait*3/2, first: 5, end: 9, want: 7},
		{at: time.Hour, first: 9, end: 10, want: never},
	} {
		last, due := d.overdue(step.first, step.end, time.Unix(0, 0).Add(step.at))
		if due != (step.want != never) || due && int(last) != step.want {
			t.Errorf("%+v gives %d and %v", step, last, due)
		}
	}
}
