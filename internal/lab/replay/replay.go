// Package replay plays a workload against a cluster through the public SDK, as
// members would, and records what they sent and what they got back.
//
// What is costly is kept away from the cut-offs. Signing runs ahead of the clock,
// and statuses and balances are read last. In between, the replay only sends what
// is due, listens to the ledgers, reads a few positions and inflicts the faults.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const (
	// defaultTimeout is how long, beyond one cycle, a step may make no progress.
	defaultTimeout = 90 * time.Second
	// salvageTimeout takes its place once the replay has failed, and only writes what there is.
	salvageTimeout = 3 * time.Second
	// exportTimeout is the least for the export, since only an audit can tell a slow host from a broken promise.
	exportTimeout = 20 * time.Second
)

// Options say where and how a workload is played. The zero value plays it quietly on a
// fresh local cluster of the running program, which must then have the node command.
type Options struct {
	// Cluster is the genesis file of a running cluster to use, with the keys beside it.
	Cluster string
	// Drivers shares the playing on that cluster between several hosts. A share of a divided workload sets their count and number.
	Drivers Drivers
	// Clients is how many separate SDK clients send the obligations. With zero, one gathers every member's rows.
	Clients int

	// History is a folder to which to export the cluster's history at the end, with its genesis. That is tried after a failure too.
	History string

	// Data is a folder in which to make the local cluster and leave it. Otherwise it is temporary.
	Data string
	// RTT is the round trip between a local cluster's sites.
	RTT   time.Duration
	Sites localnet.Sites
	// Slow makes some of its nodes slow.
	Slow []localnet.Slowness
	// Shards is how many intake shards a local cluster has, if not the default.
	Shards int
	// Workers is how many worker processes each of its authorities has. By default each gets one shard.
	Workers int
	// Effort is the netting effort of a cluster that the replay makes. Empty means the default.
	Effort string
	// DefaultLimits leaves a local cluster the limits and totals of a real genesis. Otherwise it gets some that the workload cannot reach.
	DefaultLimits bool
	// Lead is added to the time that a local cluster is given to start.
	Lead time.Duration
	// Adjust may change a local cluster before it is made, such as its programs, clocks or relays.
	Adjust func(*protocol.Genesis, *localnet.Options)

	// Excused lists Byzantine replicas that may never catch up. The replay neither waits for them
	// at the end, nor reads their final balances.
	Excused []protocol.NodeID

	// Venues is the share of the rows, from 0 to 1, that comes through venues. Both parties sign the rest.
	Venues float64
	// MandateLimit is both limits of every mandate. With 0 there are none, and the council has nothing to judge.
	MandateLimit uint64
	// OneSided is the share of the rows, from 0 to 1, of which each party sends its own side. It takes none that come through venues.
	OneSided float64
	// PartnersAfter holds back each seller's side for so long.
	PartnersAfter time.Duration
	// ShapeAbove, unless it is zero, has the rows with more cash than that shaped into parts.
	ShapeAbove uint64
	// Feeds has every member follow its outcomes meanwhile, and fails the replay if one is told wrong.
	Feeds bool
	// During runs from time 0, beside the workload. The replay waits for it, and fails if it does.
	During func(context.Context, *Stage) error
	// Progress is where progress is shown, if anywhere.
	Progress io.Writer
	// Timeout is how long, beyond one cycle, the replay waits for any sign of progress. Zero means 90 s.
	Timeout time.Duration
}

// A Stage is a replay under way, as Options.During sees it.
type Stage struct {
	// Local is nil on a cluster that was already running.
	Local   *localnet.Cluster
	Network *protocol.Network
	// CyclesBefore is the service's number for the cycle that closes at time 0. The record's
	// numbers are less than the service's by that much.
	CyclesBefore uint64

	w          *workload.Workload
	tradeDate  protocol.Date
	shift      time.Duration // how far the nodes' clocks are ahead of this host's
	venueShare float64
	clock      clock
	members    []*client.Handle
	playing    *step

	mu        sync.Mutex
	heard     [len(protocol.Groups)][]hearing
	committed [len(protocol.Groups)]uint64
}

// Reached says how far Options.During has come. Once every row is answered, the replay waits for as long as that count changes within each Options.Timeout.
func (s *Stage) Reached(count int) { s.playing.beside.Store(int64(count)) }

// At returns the time of day that is so many milliseconds after time 0.
func (s *Stage) At(ms float64) time.Time { return s.clock.at(ms) }

// Member returns a handle that acts for one of the workload's members.
func (s *Stage) Member(m workload.Member) *client.Handle { return s.members[m] }

type replay struct {
	Options
	Stage
	timeout time.Duration

	client     *client.Client
	senders    []sender
	venues     []sender
	venueKeys  []edsig.Signer
	memberKeys []edsig.Signer
	issuerKeys [len(protocol.Groups)]edsig.Signer
	issuers    [len(protocol.Groups)]*client.Handle
	opened     [len(protocol.Groups)]uint64 // the first version of each ledger with all the opening balances

	share  []int32 // the indexes of the trades that this driver plays
	ahead  int     // how many of them may be signed and not yet sent
	signer signer
	// firstOfIdentity has, for each trade, the first with its identity. It is nil unless some rows go as sides.
	firstOfIdentity []int32
	links           []*link // to the other drivers, or from one of those to the first

	// Each row and event is written only by the call that carries it.
	rows   []row
	events []event
	// unknown lists the acknowledged rows whose outcomes are yet to be read, in the calls that will ask.
	unknown [][]int32

	// The stage's lock guards these too.
	reasons    map[int32]string          // by row, for those refused or rejected
	parts      map[int32][]workload.Part // by row, for those that were shaped
	lastIntake uint64                    // the latest first cycle of any acknowledged obligation
	lastNamed  int64                     // the last cycle that another driver's record names
	lateMs     []float64                 // by how much each call left later than the pace had it
	reads      []workload.Read
}

func newReplay(w *workload.Workload, o Options) *replay {
	r := &replay{
		Options: o, Stage: Stage{w: w, tradeDate: protocol.DateOf(time.Now()), venueShare: o.Venues},
		timeout: cmp.Or(o.Timeout, defaultTimeout) + time.Duration(w.CycleMs)*time.Millisecond,
		share:   ownRows(w, o.Drivers), ahead: aheadOfLocal,
		rows: make([]row, len(w.Trades)), reasons: map[int32]string{}, parts: map[int32][]workload.Part{},
	}
	if o.Cluster != "" {
		r.ahead = aheadOfRunning
	}
	if o.OneSided > 0 {
		r.firstOfIdentity = w.Identities()
	}
	if r.keepsRecord() {
		r.events = newEvents(w)
	}
	return r
}

// first reports whether this is the only driver, or the first of several.
func (r *replay) first() bool { return r.Drivers.Number == 0 }

// keepsRecord reports whether this driver opens the accounts and plays the events of the workload that it has, and ends
// with a record of it. Each driver of a divided workload does that for its share. Otherwise only the first does.
func (r *replay) keepsRecord() bool { return r.first() || r.w.Share.Divided() }

// Run plays a workload. If it fails after time 0, it returns what it has beside the error,
// unless the context has ended. It leaves no process behind, and no file outside Options.Data.
// Of several drivers, only the first has a result, unless the workload is divided: each then has that of its share.
func Run(ctx context.Context, w *workload.Workload, o Options) (result *Result, err error) {
	if w.Share.Divided() && o.Drivers.Count <= 1 && o.Drivers.Number == 0 {
		o.Drivers.Count = w.Share.Count
		o.Drivers.Number = w.Share.Number
	}
	if err := o.check(w); err != nil {
		return nil, err
	}
	r := newReplay(w, o)
	// A failure ends only the playing, so that what there is can still be collected.
	playing, fail := context.WithCancelCause(ctx)
	defer fail(nil)

	genesisPath := o.Cluster
	if o.Cluster != "" {
		r.Network, err = client.LoadNetwork(o.Cluster)
		if err != nil {
			return nil, err
		}
		r.Network = amended(ctx, r.Network)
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
		for _, s := range slices.Concat(r.senders, r.venues) {
			s.client.Close()
		}
		for _, l := range r.links {
			l.Close()
		}
	}()
	if err := r.prepare(playing); err != nil {
		return nil, err
	}
	if result, err = r.playAndCollect(ctx, playing, fail); result != nil && o.History != "" && r.first() {
		r.timeout = max(r.timeout, exportTimeout)
		err = errors.Join(err, r.export(ctx, genesisPath))
	}
	return result, err
}

func (r *replay) export(ctx context.Context, genesisPath string) error {
	var err error
	if r.Local != nil {
		err = audit.ExportTrial(ctx, r.client, r.History, genesisPath, r.timeout, r.Progress)
	} else {
		err = audit.Export(ctx, r.client, r.History, audit.AllParts(genesisPath), r.timeout, r.Progress)
	}
	if err != nil {
		return err
	}
	genesis, err := os.ReadFile(genesisPath)
	if err != nil {
		return err
	}
	return disk.WriteOutput(filepath.Join(r.History, "genesis.json"), genesis)
}

func (o *Options) check(w *workload.Workload) error {
	switch {
	case len(w.Members) == 0:
		return errors.New("the workload has no members")
	case !(o.Venues >= 0 && o.Venues <= 1):
		return errors.New("the share of rows from venues must be from 0 to 1")
	case !(o.OneSided >= 0 && o.OneSided <= 1):
		return errors.New("the share of one-sided rows must be from 0 to 1")
	case o.RTT < 0:
		return errors.New("the round trip must not be negative")
	case o.RTT == 0 && o.Sites != localnet.Sites{}:
		return errors.New("sites can be uneven or apart only with a round trip")
	case o.Cluster != "" && len(o.Slow) > 0:
		return errors.New("nodes can be made slow only in a fresh local cluster")
	case o.Cluster != "" && len(w.Faults) > 0:
		return errors.New("the workload has faults, and those can be played only on a fresh local cluster")
	case o.Cluster != "" && (o.RTT != 0 || o.Shards != 0 || o.Workers != 0 || o.Effort != "" || o.Data != ""):
		return errors.New("a round trip, shards, an effort and a data folder can be set only for a fresh local cluster")
	case w.Share.Divided() && (o.Drivers.Count != w.Share.Count || o.Drivers.Number != w.Share.Number):
		return fmt.Errorf("the workload is share %d of %d, and must be played by that driver of so many", w.Share.Number, w.Share.Count)
	case w.Share.Divided() && o.Feeds:
		return errors.New("feeds cannot be checked against one share of a workload")
	case o.Cluster == "" && o.Drivers.Count > 1:
		return errors.New("several drivers need a cluster that is already running")
	}
	return cmp.Or(o.Drivers.check(), checkFaults(w.Faults), o.checkDays(w))
}

func (r *replay) step(name string, total int) *step {
	return &step{name: name, total: total, timeout: r.timeout}
}

// prepare does all that comes before time 0.
func (r *replay) prepare(ctx context.Context) error {
	if err := r.join(ctx); err != nil {
		return err
	}
	if r.Local == nil {
		r.connect()
	}
	if r.Local == nil && r.first() {
		if err := r.checkUnused(ctx); err != nil {
			return err
		}
	}
	if r.Local != nil {
		if err := r.setOrigin(); err != nil {
			return err
		}
	}
	if err := r.startSigning(ctx); err != nil {
		return err
	}
	runtime.GC()
	if r.Local != nil {
		if err := r.startCluster(ctx); err != nil {
			return err
		}
		r.connect()
	}
	if err := r.agreeUnused(ctx); err != nil {
		return err
	}
	if r.keepsRecord() {
		if err := r.openAccounts(ctx); err != nil {
			return err
		}
	}
	if r.first() {
		if err := r.giveMandates(ctx); err != nil {
			return err
		}
	}
	if err := r.warmUp(ctx); err != nil {
		return err
	}
	if len(r.links) > 0 {
		return r.startTogether(ctx)
	}
	r.setClock(50 * time.Millisecond)
	if r.CyclesBefore > 0 && r.w.Days.Midnight > 0 {
		return ErrLateStart
	}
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

	if wait := time.Until(r.clock.at(0)); r.Progress != nil && wait > progress.LineEvery {
		fmt.Fprintf(r.Progress, "Time 0 is the cut-off at %s, in %.0f s\n", r.clock.at(0).Format(time.TimeOnly), wait.Seconds())
	}
	_ = r.clock.waitFor(playing, 0) // If this ends early, so does the play.
	var attached *feeds
	var feedFigures *FeedFigures
	if r.Feeds && r.first() {
		attached = r.attachFeeds(ctx)
		defer attached.close()
	}
	before := r.usage()
	readsWanted, stopReading := context.WithCancel(playing)
	for number := range readers {
		if r.first() {
			reading.Go(func() { r.read(readsWanted, number) })
		}
	}
	ownBefore := localnet.OwnCPU()
	err := r.play(playing)
	playingCPU := localnet.OwnCPU() - ownBefore
	r.listUnknown()
	if err == nil {
		err = r.awaitSettlement(playing)
	}
	after, replicas := r.usage(), r.runningReplicas(ctx)
	if err == nil {
		err = r.awaitReplicas(playing, replicas)
	}
	stopReading()
	reading.Wait()

	rec := new(workload.Record)
	steps := []func() error{
		func() error { return r.collectOutcomes(ctx) },
		func() error {
			if !r.first() {
				return r.handOver(ctx, err)
			}
			return r.gather(ctx)
		},
		func() (failure error) {
			if attached != nil && err == nil {
				feedFigures, failure = r.checkFeeds(ctx, attached)
			}
			return failure
		},
		func() error {
			r.fillRecord(rec)
			if !r.first() {
				return r.learnCycles(ctx, rec)
			}
			return cmp.Or(r.collectAttempts(ctx, rec), r.tellCycles(ctx, rec))
		},
		func() error {
			// Another driver's last rows may have taken a cycle more than this one's.
			if len(r.links) == 0 {
				return nil
			}
			return r.awaitReplicas(ctx, replicas)
		},
		func() error { return r.collectBalances(ctx, rec, replicas) },
	}
	if !r.keepsRecord() {
		steps = steps[:2]
	}
	for _, collect := range steps {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if err != nil {
			r.timeout = salvageTimeout
		}
		// The first failure explains the rest.
		err = cmp.Or(err, collect())
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if !r.keepsRecord() {
		return nil, err
	}
	result := r.result(rec, before, after)
	result.Feeds = feedFigures
	result.DriverMicrosPerRow = float64(playingCPU.Microseconds()) / float64(max(len(r.share), 1))
	return result, err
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
	answered := r.step("Playing", len(r.share)+len(r.events))
	answered.quietUntil = r.clock.at(lastMs)
	r.playing = answered
	return answered.run(ctx, r.Progress, func(ctx context.Context) error {
		all, ctx := errgroup.WithContext(ctx)
		all.Go(func() error { return r.playFaults(ctx) })
		all.Go(func() error { return r.sendEvents(ctx, &pacer{calls: all, slice: slice}, answered) })
		all.Go(func() error {
			if err := r.awaitZero(ctx); err != nil {
				return err
			}
			return r.sendTrades(ctx, &pacer{calls: all, slice: sliceOfEach(r.Drivers.Count), clients: r.Clients}, answered)
		})
		if r.During != nil {
			all.Go(func() error { return r.During(ctx, &r.Stage) })
		}
		return all.Wait()
	})
}
