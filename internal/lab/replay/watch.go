package replay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

const (
	readers = 4
	// readLimit ends a read that a ledger cannot answer, so that its reader goes on to the other.
	readLimit = 2 * time.Second
)

// A hearing is a verdict that a ledger reported, and when.
type hearing struct {
	client.Applied
	ms float64
}

// watchLedger notes each verdict that the ledger applies, until the context ends.
func (r *replay) watchLedger(ctx context.Context, ledger protocol.Group) error {
	for applied, err := range r.members[0].WatchVerdicts(ctx, ledger, r.CyclesBefore+1) {
		if ctx.Err() != nil {
			break
		} else if err != nil {
			return fmt.Errorf("watching %s: %w", ledger, err)
		}
		h := hearing{Applied: applied, ms: r.clock.now()}
		r.mu.Lock()
		r.heard[ledger] = append(r.heard[ledger], h)
		if applied.Verdict == protocol.Commit {
			r.committed[ledger] = applied.Cycle
		}
		r.mu.Unlock()
	}
	return nil
}

// finalCycle returns the last cycle whose commit both ledgers have reported.
func (s *Stage) finalCycle() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.CyclesBefore, min(s.committed[protocol.TitleNet], s.committed[protocol.ReserveLedger]))
}

// AwaitCycle waits until both ledgers have applied the commit of a cycle, numbered as
// in the record. It returns the council's account of that cycle, and its time to finality.
func (s *Stage) AwaitCycle(ctx context.Context, n int) (cycle client.Cycle, finality time.Duration, err error) {
	number := s.CyclesBefore + uint64(n)
	if err := until(ctx, func() (bool, error) { return s.finalCycle() >= number, nil }); err != nil {
		return cycle, 0, err
	}
	cycle, err = s.committedCycle(ctx, number)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range slices.Concat(s.heard[:]...) {
		if h.Cycle == number {
			finality = max(finality, s.At(h.ms).Sub(s.At(float64(int64(n)*s.w.CycleMs))))
		}
	}
	return cycle, finality, err
}

// read is one reader. It goes from ledger to ledger and from replica to replica until the context ends.
func (r *replay) read(ctx context.Context, number int) {
	name, seen := fmt.Sprint("reader", number), new(client.Reader)
	random := rand.New(rand.NewPCG(uint64(number), 0))
	var begun [len(protocol.Groups)]bool
	readEvery := max(50*time.Millisecond, slice)
	for turn := number; idle.For(ctx, readEvery/2+time.Duration(random.Int64N(int64(readEvery)))) == nil; turn++ {
		member, asset := r.busyAccount(random)
		if turn%2 == 0 {
			asset = workload.Cash
		}
		replica := turn / 2 % protocol.Replicas
		read := workload.Read{Reader: name, SentMs: r.clock.now(), Member: r.w.MemberName(member), Asset: r.w.AssetName(asset)}
		// A handle of its own keeps this reader from gaining by what the others have seen.
		handle := r.client.As(read.Member, r.memberKeys[member])
		limited, cancel := context.WithTimeout(ctx, readLimit)
		got, err := handle.LedgerPositions(limited, ledgerOf(asset), client.Query{Assets: []string{read.Asset}, Replica: &replica, Reader: seen})
		cancel()
		if err != nil {
			continue
		}
		// A new reader may be shown any moment, but the record begins with the opening balances.
		// Only an account that is not yet open is passed over: any other answer is judged. Shares open an account by degrees.
		ledger, position := ledgerOf(asset), got.Of(read.Asset)
		begun[ledger] = begun[ledger] || got.Version >= r.opened[ledger]
		opening := r.w.Share.Divided() || position.Available == 0 && position.Locked == 0
		if !begun[ledger] && got.Cycle <= r.CyclesBefore && opening {
			continue
		}
		read.AnsweredMs = r.clock.now()
		read.Node = got.Node.String()
		read.Cycle = r.recordCycle(max(got.Cycle, r.CyclesBefore))
		read.Total = int64(position.Available + position.Locked)
		r.mu.Lock()
		r.reads = append(r.reads, read)
		r.mu.Unlock()
	}
}

// busyAccount picks an account that traded in the last two cycles, as a read of one that
// never moves would show little. Failing that, it picks any.
func (r *replay) busyAccount(random *rand.Rand) (workload.Member, workload.Asset) {
	trades, now := r.w.Trades, r.clock.now()
	from := sort.Search(len(trades), func(i int) bool { return trades[i].AtMs >= now-2*float64(r.w.CycleMs) })
	to := sort.Search(len(trades), func(i int) bool { return trades[i].AtMs > now })
	if from == to {
		from = 0
		to = len(trades)
	}
	if from < to {
		if t := &trades[from+random.IntN(to-from)]; r.w.Wrong(t) == "" {
			return []workload.Member{t.Buyer, t.Seller}[random.IntN(2)], t.ISIN
		}
	}
	return workload.Member(random.IntN(len(r.members))), workload.Asset(random.IntN(len(r.w.Securities) + 1))
}

// recordCycle turns the service's number for a cycle into the record's.
func (r *replay) recordCycle(cycle uint64) int64 { return int64(cycle) - int64(r.CyclesBefore) }
