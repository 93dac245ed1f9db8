// Command flood measures how much a flood of one kind of call delays settlement, on a fresh local cluster.
//
//	flood -program KORVANE [flags] rows|reservations|transfers|positions|statuses|funding|days
//
// It prints the time from each cut-off until an authority had both ledgers' reports of the commit, with and without the flood,
// and the ratio of the medians. Callers call again as soon as they are answered, so they offer all that the cluster takes and more.
// Rows come at a given rate, which should be twice the capacity. What they make of a cycle is then sent again, at leisure.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

var (
	program = flag.String("program", "korvane", "the korvane `program` that the nodes run")
	cycles  = flag.Int("cycles", 5, "cycles with the flood, and as many without")
	cycleMs = flag.Int64("cycle-ms", 3000, "time between cut-offs")
	book    = flag.Int("book", 10_000, "obligations in each cycle, unless the flood is of rows")
	callers = flag.Int("callers", 600, "members that flood, or separate clients that send the rows")
	each    = flag.Int("each", 2, "calls that each member keeps under way")
	size    = flag.Int("size", 32, "rows in each of those calls")
	rate    = flag.Int("rate", 220_000, "rows a second in a flood of rows")
	keep    = flag.String("data", "", "`folder` in which to keep the clusters")
)

// A call is one of a flood. It returns how many rows were answered.
type call func(ctx context.Context, from *client.Handle, to, id string) int

var calls = map[string]call{"reservations": reserve, "transfers": transfer, "positions": readPositions, "statuses": readStatuses}

func main() {
	flag.Parse()
	var calm, flooded []cycle
	err := errors.New("name one of rows, reservations, transfers, positions, statuses, funding and days")
	if kind := flag.Arg(0); kind == "rows" {
		calm, flooded, err = floodRows()
	} else if calls[kind] != nil {
		calm, flooded, err = floodCalls(func(*replay.Stage) call { return calls[kind] })
	} else if readers[kind] != nil {
		calm, flooded, err = floodCalls(readers[kind].connecting)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	without, with := describe("calm", calm), describe("flooded", flooded)
	fmt.Printf("%s: finality is %.2f times as long\n", flag.Arg(0), float64(with)/float64(without))
}

// A cycle is how many obligations one cycle settled, when an authority knew that, and when the driver did.
type cycle struct{ settled, finalMs, heardMs int }

func column(all []cycle, of func(cycle) int) (values []int) {
	for _, c := range all {
		values = append(values, of(c))
	}
	return values
}

func median(values []int) int { return slices.Sorted(slices.Values(values))[len(values)/2] }

func usualBook(all []cycle) int { return median(column(all, func(c cycle) int { return c.settled })) }

// describe prints some cycles, and returns their median finality.
func describe(name string, all []cycle) int {
	final := column(all, func(c cycle) int { return c.finalMs })
	fmt.Printf("%-7s book %d, final after %v ms, heard after %v\n", name, usualBook(all), final, column(all, func(c cycle) int { return c.heardMs }))
	return median(final)
}

func floodRows() (calm, flooded []cycle, err error) {
	flooded, err = play(replay.Options{Clients: *callers}, *rate*int(*cycleMs)/1000, *cycles, *cycleMs, 1)
	if err != nil {
		return nil, nil, err
	}
	calm, err = play(replay.Options{}, max(usualBook(flooded), 1), min(*cycles, 3), 2**cycleMs, 0.7)
	return calm, flooded, err
}

func floodCalls(callOn func(*replay.Stage) call) (calm, flooded []cycle, err error) {
	var answered, lastMs atomic.Int64
	flood := func(ctx context.Context, s *replay.Stage) error {
		if err := idle.For(ctx, time.Until(s.At(float64(*cycleMs)*(float64(*cycles)+1.25)))); err != nil {
			return err
		}
		began, call := time.Now(), callOn(s)
		var members sync.WaitGroup
		for i := range *callers * *each {
			from, to := s.Member(workload.Member(i%*callers)), s.Member(workload.Member((i+1)%*callers))
			members.Go(func() {
				for n := 0; ctx.Err() == nil; n++ {
					answered.Add(int64(call(ctx, from, to.Name(), fmt.Sprint("flood-", i, "-", n, "-"))))
					lastMs.Store(time.Since(began).Milliseconds())
				}
			})
		}
		members.Wait()
		return nil
	}
	all, err := play(replay.Options{During: flood}, *book, 2**cycles, *cycleMs, 0.2)
	if err != nil {
		return nil, nil, err
	}
	fmt.Printf("the flood had %.1f rows a second answered\n", float64(answered.Load()*1000)/float64(max(lastMs.Load(), 1)))
	return all[:*cycles], all[*cycles:], nil
}

// play sends so many obligations in the first part of each cycle, and returns the cycles after the first, which warms the nodes.
// It does not wait for the rows that are left over.
func play(options replay.Options, obligations, count int, cycleMs int64, part float64) (measured []cycle, err error) {
	o := generate.Defaults(generate.Brief)
	o.Obligations = obligations
	o.Cycles = count + 1
	o.CycleMs = cycleMs
	w, err := generate.Workload(o)
	if err != nil {
		return nil, err
	}
	for i := range w.Trades {
		w.Trades[i].AtMs = float64(int(float64(cycleMs) * (float64(i/obligations) + part*float64(i%obligations)/float64(obligations))))
	}
	w.Events = nil
	for i := range w.Balances {
		w.Balances[i].Amount *= 4 // Rows that wait land in other cycles than those for which they were funded.
	}
	dir, err := os.MkdirTemp(*keep, "flood")
	if err != nil {
		return nil, err
	}
	if *keep == "" {
		defer os.RemoveAll(dir)
	}
	flood := options.During
	playing, stop := context.WithCancel(context.Background())
	defer stop()
	options.Data = filepath.Join(dir, "cluster")
	options.Adjust = func(_ *protocol.Genesis, local *localnet.Options) { local.Binary = *program }
	options.During = func(ctx context.Context, s *replay.Stage) error {
		if flood != nil {
			go flood(ctx, s) //nolint:errcheck // It fails only when the replay has ended.
		}
		defer stop()
		measured, err = measure(ctx, s, options.Data, count, cycleMs)
		return err
	}
	if _, ended := replay.Run(playing, w, options); measured == nil {
		return nil, ended
	}
	return measured, err
}

// measure reads finality from an authority's log, because a driver that is flooding may be slow to hear of it.
// A cycle that is not final two cycles after the last cut-off counts as final then.
func measure(ctx context.Context, s *replay.Stage, dir string, count int, cycleMs int64) (measured []cycle, _ error) {
	end := s.At(float64(int64(count+3) * cycleMs))
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for n := 2; n <= count+1; n++ {
		_, heard, _ := s.AwaitCycle(ctx, n)
		line := regexp.MustCompile(fmt.Sprintf(`msg=final .*cycle=%d ms=(\d+) .*settled=(\d+)`, s.CyclesBefore+uint64(n)))
		var found []string
		for over := false; !over && found == nil; over = idle.For(ctx, 50*time.Millisecond) != nil {
			logs, _ := filepath.Glob(filepath.Join(dir, "authority-3", "*.log"))
			text, err := os.ReadFile(logs[0])
			if err != nil {
				return nil, err
			}
			found = line.FindStringSubmatch(string(text))
		}
		if found == nil {
			measured = append(measured, cycle{finalMs: int(end.Sub(s.At(float64(int64(n) * cycleMs))).Milliseconds())})
			continue
		}
		c := cycle{heardMs: int(heard.Milliseconds())}
		c.finalMs, _ = strconv.Atoi(found[1]) // Both are digits.
		c.settled, _ = strconv.Atoi(found[2])
		measured = append(measured, c)
	}
	return measured, nil
}

func rowsUnless(err error, rows int) int {
	if err != nil {
		return 0
	}
	return rows
}

func reserve(ctx context.Context, from *client.Handle, to, id string) int {
	rows := make([]protocol.Request, *size)
	for i := range rows {
		rows[i] = protocol.Request{Action: protocol.Margin, ID: fmt.Sprint(id, i), Member: from.Name(), Beneficiary: to, Asset: protocol.CashName, Amount: 1}
		if from.SignRequest(&rows[i]) != nil {
			return 0
		}
	}
	_, err := from.Reserve(ctx, rows...)
	return rowsUnless(err, len(rows))
}

func transfer(ctx context.Context, from *client.Handle, to, id string) int {
	rows := make([]protocol.Transaction, *size)
	for i := range rows {
		rows[i] = protocol.Transaction{
			Ledger: protocol.ReserveLedger, Kind: protocol.Transfer, ID: fmt.Sprint(id, i), From: from.Name(),
			Postings: []protocol.Posting{{Member: to, Asset: protocol.CashName, Amount: 1}},
		}
		if from.SignTransaction(&rows[i]) != nil {
			return 0
		}
	}
	_, err := from.SubmitTransactions(ctx, protocol.ReserveLedger, rows...)
	return rowsUnless(err, len(rows))
}

func readPositions(ctx context.Context, from *client.Handle, _, _ string) int {
	_, err := from.Positions(ctx, client.Query{})
	return rowsUnless(err, 1)
}

func readStatuses(ctx context.Context, from *client.Handle, to, id string) int {
	rows := make([]protocol.Identity, *size)
	for i := range rows {
		rows[i] = protocol.Identity{Buyer: from.Name(), Seller: to, TradeID: fmt.Sprint(id, i), TradeDate: protocol.DateOf(time.Now())}
	}
	_, err := from.Status(ctx, rows...)
	return rowsUnless(err, len(rows))
}
