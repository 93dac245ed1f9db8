// Package replay plays a workload against a cluster through the public SDK, as
// members would, and records what they sent and what they got back.
//
// All that is costly happens before time 0 or after the last obligation is
// decided: signing comes first, and statuses and balances last. In between, the
// replay only sends what is due, listens to the ledgers, reads a few positions
// and inflicts the faults.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/config"
	"korvane.example/korvane/internal/localnet"
	"korvane.example/korvane/internal/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const (
	// defaultPatience is how long, beyond one cycle, a step may make no progress.
	defaultPatience = 90 * time.Second
	// salvagePatience takes its place once the replay has failed, and only writes what there is.
	salvagePatience = 3 * time.Second
)

// Options say where and how a workload is played. The zero value plays it quietly on a
// fresh local cluster of the running program, which must then have the node command.
type Options struct {
	// Cluster is the genesis file of a running cluster to use, with the keys beside it.
	Cluster string

	// Data is a folder in which to make the local cluster and leave it. Otherwise it is temporary.
	Data string
	// RTT is the round trip between a local cluster's sites.
	RTT time.Duration
	// Shards is how many intake shards a local cluster has, if not the default.
	Shards int
	// Adjust may change a local cluster before it is made, such as its programs, clocks or relays.
	Adjust func(*protocol.Genesis, *localnet.Options)

	// During runs from time 0, beside the workload. The replay waits for it, and fails if it does.
	During func(context.Context, *Stage) error
	// Progress is where progress is shown, if anywhere.
	Progress io.Writer
	// Patience is how long, beyond one cycle, the replay waits for any sign of progress. Zero means 90 s.
	Patience time.Duration
}

// A Stage is a replay under way, as Options.During sees it.
type Stage struct {
	// Local is nil on a cluster that was already running.
	Local   *localnet.Cluster
	Network *protocol.Network
	// CyclesBefore is the service's number for the cycle that closes at time 0. The record's
	// numbers are less than the service's by that much.
	CyclesBefore uint64

	w         *workload.Workload
	tradeDate protocol.Date
	clock     clock
	members   []*client.Handle

	mu        sync.Mutex
	heard     [len(protocol.Groups)][]hearing
	committed [len(protocol.Groups)]uint64
}

// At returns the time of day that is so many milliseconds after time 0.
func (s *Stage) At(ms float64) time.Time { return s.clock.at(ms) }

// Member returns a handle that acts for one of the workload's members.
func (s *Stage) Member(m workload.Member) *client.Handle { return s.members[m] }

type replay struct {
	Options
	Stage
	patience time.Duration

	client     *client.Client
	memberKeys []edsig.Signer
	issuerKeys [len(protocol.Groups)]edsig.Signer
	issuers    [len(protocol.Groups)]*client.Handle
	opened     [len(protocol.Groups)]uint64 // the first version of each ledger with all the opening balances

	// Each row and event is written only by the call that carries it.
	rows   []row
	events []event

	// The stage's lock guards these too.
	refusals   map[int]protocol.Reason // by row
	lastIntake uint64                  // the latest first cycle of any acknowledged obligation
	reads      []workload.Read
}

// Run plays a workload. If it fails after time 0, it returns what it has beside the error,
// unless the context has ended. It leaves no process behind, and no file outside Options.Data.
func Run(ctx context.Context, w *workload.Workload, o Options) (result *Result, err error) {
	if err := o.check(w); err != nil {
		return nil, err
	}
	r := &replay{
		Options: o, Stage: Stage{w: w, tradeDate: protocol.DateOf(time.Now())},
		patience: cmp.Or(o.Patience, defaultPatience) + time.Duration(w.CycleMs)*time.Millisecond,
		rows:     make([]row, len(w.Trades)), events: newEvents(w), refusals: map[int]protocol.Reason{},
	}
	// A failure ends only the playing, so that what there is can still be collected.
	playing, fail := context.WithCancelCause(ctx)
	defer fail(nil)

	genesisPath := o.Cluster
	if o.Cluster != "" {
		if r.Network, err = config.ReadGenesis(o.Cluster); err != nil {
			return nil, err
		}
		if err := fits(w, r.Network); err != nil {
			return nil, fmt.Errorf("the cluster of %s does not fit the workload:\n%w", o.Cluster, err)
		}
	} else {
		dir := o.Data
		if dir == "" {
			if dir, err = os.MkdirTemp("", "korvane-replay-"); err != nil {
				return nil, err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
		}
		if err := r.createCluster(dir, func(localnet.Exit) { fail(errors.New("a node has crashed")) }); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, r.Local.Close(), r.Local.Err()) }()
		genesisPath = r.Local.GenesisPath()
	}
	if err := r.readKeys(genesisPath); err != nil {
		return nil, err
	}
	defer func() {
		if r.client != nil {
			r.client.Close()
		}
	}()
	if err := r.prepare(playing); err != nil {
		return nil, err
	}
	return r.playAndCollect(ctx, playing, fail)
}

func (o *Options) check(w *workload.Workload) error {
	switch {
	case len(w.Members) == 0:
		return errors.New("the workload has no members")
	case o.RTT < 0:
		return errors.New("the round trip must not be negative")
	case o.Cluster != "" && len(w.Faults) > 0:
		return errors.New("the workload has faults, and those can be played only on a fresh local cluster")
	case o.Cluster != "" && (o.RTT != 0 || o.Shards != 0 || o.Data != ""):
		return errors.New("a round trip, shards and a data folder can be set only for a fresh local cluster")
	}
	return checkFaults(w.Faults)
}

func (r *replay) step(name string, total int) *step {
	return &step{name: name, total: total, patience: r.patience}
}

// prepare does all that comes before time 0.
func (r *replay) prepare(ctx context.Context) error {
	if r.Local == nil {
		r.connect()
		if err := r.checkUnused(ctx); err != nil {
			return err
		}
	}
	// Signatures do not cover the origin, so a local cluster's is fixed only once they are made.
	if err := r.signAll(ctx); err != nil {
		return err
	}
	runtime.GC()
	if r.Local != nil {
		if err := r.startCluster(ctx); err != nil {
			return err
		}
		r.connect()
	}
	if err := r.openAccounts(ctx); err != nil {
		return err
	}
	if err := r.warmUp(ctx); err != nil {
		return err
	}
	r.setClock()
	return nil
}

func (r *replay) playAndCollect(ctx, playing context.Context, fail context.CancelCauseFunc) (*Result, error) {
	var watchers, reading sync.WaitGroup
	defer watchers.Wait()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	for _, ledger := range protocol.Ledgers {
		watchers.Go(func() {
			if err := r.watchLedger(watching, ledger); err != nil {
				fail(err)
			}
		})
	}

	r.clock.waitFor(playing, 0) // If this ends early, so does the play.
	before := r.usage()
	readsWanted, stopReading := context.WithCancel(playing)
	for number := range readers {
		reading.Go(func() { r.read(readsWanted, number) })
	}
	err := r.play(playing)
	if err == nil {
		err = r.awaitSettlement(playing)
	}
	after, replicas := r.usage(), r.runningReplicas(ctx)
	if err == nil {
		err = r.awaitReplicas(playing, replicas)
	}
	stopReading()
	reading.Wait()

	rec := r.startRecord()
	for _, collect := range []func() error{
		func() error { return r.collectOutcomes(ctx, rec) },
		func() error { return r.collectAttempts(ctx, rec) },
		func() error { return r.collectBalances(ctx, rec, replicas) },
	} {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if err != nil {
			r.patience = salvagePatience
		}
		// The first failure explains the rest.
		err = cmp.Or(err, collect())
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return r.result(rec, before, after), err
}

// play sends every trade and event and inflicts every fault, and waits for all the answers.
func (r *replay) play(ctx context.Context) error {
	var lastMs float64
	if n := len(r.w.Trades); n > 0 {
		lastMs = r.w.Trades[n-1].AtMs
	}
	if n := len(r.w.Events); n > 0 {
		lastMs = max(lastMs, r.w.Events[n-1].AtMs)
	}
	if n := len(r.w.Faults); n > 0 {
		lastMs = max(lastMs, r.w.Faults[n-1].AtMs)
	}
	answered := r.step("Playing", len(r.rows)+len(r.events))
	answered.quietUntil = r.clock.at(lastMs)
	return answered.run(ctx, r.Progress, func(ctx context.Context) error {
		all, ctx := errgroup.WithContext(ctx)
		all.Go(func() error { return r.playFaults(ctx) })
		all.Go(func() error { return r.sendEvents(ctx, &pacer{calls: all}, answered) })
		all.Go(func() error {
			if err := r.awaitZero(ctx); err != nil {
				return err
			}
			return r.sendTrades(ctx, &pacer{calls: all}, answered)
		})
		if r.During != nil {
			all.Go(func() error { return r.During(ctx, &r.Stage) })
		}
		return all.Wait()
	})
}
