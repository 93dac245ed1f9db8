package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

const (
	// membersPerClient keeps the calls on one connection under the nodes' limit. Past it, they would wait in this program.
	membersPerClient = 20
	// connectBefore is how long before the cut-off the clients connect, as members who have been trading would have.
	connectBefore = 45 * time.Second
)

// A firstRead is what one member saw. Its times count from the moment at which all were let go.
type firstRead struct {
	handle   *client.Handle
	outcomes int
	// first is zero if the member had no outcome. Accounts is when it had all that a statement needs of both ledgers.
	first, whole, accounts time.Duration
}

// timeReads has members ask at once for a cycle's outcomes and accounts, as soon as that is final.
func timeReads(args []string) error {
	flags := flag.NewFlagSet("reads", flag.ExitOnError)
	cycle := flags.Uint64("cycle", 0, "the cycle to read, if not the next to be cut")
	members := flags.Int("members", 100, "how many members ask, taken evenly from the first to the last")
	exceptions := flags.Bool("exceptions", false, "read only the exceptions")
	patience := flags.Duration("for", 5*time.Minute, "how long members go on reading outcomes")
	_ = flags.Parse(args) // It exits on an error.
	if flags.NArg() != 1 {
		return errors.New("name the genesis file, beside which are the members' keys")
	}
	network, err := client.LoadNetwork(flags.Arg(0))
	if err != nil {
		return err
	}
	if *cycle == 0 {
		*cycle = network.Due(time.Now()) + 1
	}
	var clients []*client.Client
	reads := make([]firstRead, max(1, min(*members, len(network.Members))))
	for i := range reads {
		if i%membersPerClient == 0 {
			c := client.New(network.Apart())
			defer c.Close()
			clients = append(clients, c)
		}
		name := network.Members[i*len(network.Members)/len(reads)].Name
		key, err := config.ReadKey(filepath.Join(filepath.Dir(flags.Arg(0)), "members", url.PathEscape(name)+".key"))
		if err != nil {
			return err
		}
		reads[i].handle = clients[len(clients)-1].As(name, key)
	}

	ctx := context.Background()
	time.Sleep(time.Until(network.Cutoff(*cycle).Add(-connectBefore)))
	connect(ctx, clients)
	time.Sleep(time.Until(network.Cutoff(*cycle)))
	var final time.Time
	for _, ledger := range protocol.Ledgers {
		times, err := reads[0].handle.Finality(ctx, ledger, *cycle, *cycle)
		if err != nil {
			return err
		}
		final = slices.MaxFunc(append(times, final), time.Time.Compare)
	}
	start := time.Now()
	fmt.Printf("Cycle %d was final %.2f s after its cut-off. %d members ask %.2f s after that, and these times count from then.\n",
		*cycle, final.Sub(network.Cutoff(*cycle)).Seconds(), len(reads), start.Sub(final).Seconds())

	reading, stop := context.WithTimeout(ctx, *patience)
	defer stop()
	var all errgroup.Group
	for i := range reads {
		all.Go(func() error {
			return reads[i].readOutcomes(reading, client.Selection{From: client.Cursor{Cycle: *cycle}, Last: *cycle, ExceptionsOnly: *exceptions}, start)
		})
		all.Go(func() error { return reads[i].readAccounts(ctx, *cycle, start) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	printSpread("first outcome", reads, func(r firstRead) time.Duration { return r.first })
	printSpread("all outcomes", reads, func(r firstRead) time.Duration { return r.whole })
	printSpread("accounts", reads, func(r firstRead) time.Duration { return r.accounts })
	largest := slices.MaxFunc(reads, func(a, b firstRead) int { return a.outcomes - b.outcomes })
	fmt.Printf("%s read the most: %d outcomes, the first after %.2f s and all after %.2f s (0 if it did not finish). It had its accounts after %.2f s.\n",
		largest.handle.Name(), largest.outcomes, largest.first.Seconds(), largest.whole.Seconds(), largest.accounts.Seconds())
	return nil
}

func connect(ctx context.Context, clients []*client.Client) {
	ctx, cancel := context.WithTimeout(ctx, connectBefore*2/3)
	defer cancel()
	var all sync.WaitGroup
	for id := range protocol.NodeID(protocol.Nodes) {
		all.Go(func() {
			for _, c := range clients {
				_, _ = c.UnconfirmedInfo(ctx, id) // A node may be down.
			}
		})
	}
	all.Wait()
}

func (r *firstRead) readOutcomes(ctx context.Context, selection client.Selection, start time.Time) error {
	for page, err := range r.handle.Feed(ctx, selection) {
		if ctx.Err() != nil {
			return nil // Its time is up.
		}
		if err != nil {
			return err
		}
		if r.outcomes == 0 && len(page.Outcomes) > 0 {
			r.first = time.Since(start)
		}
		r.outcomes += len(page.Outcomes)
	}
	r.whole = time.Since(start)
	return nil
}

func (r *firstRead) readAccounts(ctx context.Context, cycle uint64, start time.Time) error {
	for _, ledger := range protocol.Ledgers {
		for _, end := range []uint64{cycle - 1, cycle} {
			if _, err := r.handle.Balances(ctx, ledger, end); err != nil {
				return err
			}
		}
		for _, err := range r.handle.Movements(ctx, ledger, cycle, cycle) {
			if err != nil {
				return err
			}
		}
	}
	r.accounts = time.Since(start)
	return nil
}

// printSpread leaves out the members for which a time is zero.
func printSpread(what string, reads []firstRead, timeOf func(firstRead) time.Duration) {
	var seconds []float64
	for _, r := range reads {
		if took := timeOf(r); took > 0 {
			seconds = append(seconds, took.Seconds())
		}
	}
	slices.Sort(seconds)
	if n := len(seconds); n == 0 {
		fmt.Printf("%-14s no member\n", what)
	} else {
		fmt.Printf("%-14s %d members: median %.2f s, p99 %.2f s, worst %.2f s\n", what, n, seconds[n/2], seconds[n*99/100], seconds[n-1])
	}
}
