package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol" // Only to describe a cluster to localnet, and to start the SDK.
	"korvane.example/korvane/test/adjusted"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/simulation"
)

const (
	recordName = "record.jsonl.gz"
	// timeout is how long a network with no fault left in it may take to do anything, before that is a stall.
	timeout = 2 * time.Minute
)

// cycle is how long one lasts in the genesis of the market and the clerks. It is set once, before a run.
var cycle = time.Second

// These say who uses the network in a run.
const (
	market   = "market"
	clerical = "clerks"
	days     = "days"
)

const (
	shipped = "korvane.example/korvane/cmd/korvane"
	// shortLog is the shipped node with a log that is pruned within seconds, and clocks that can be moved.
	shortLog = "korvane.example/korvane/test/faults/shortlog"
)

type settings struct {
	scene, deck string
	days        int
	seed        uint64
	duration    time.Duration
	rate        int
	faults      []fault
	workers     [7]int // at each authority
	dir         string
	log         io.Writer
	// agenda is what the operators go through. If it is nil, that is the whole of it.
	agenda []func(*run, *rand.Rand)
	// standsBy has the council processes of authorities with workers offer the shards too.
	standsBy bool
	// switchesFrom is the earlier protocol version that the network starts with, if any. It switches to the next.
	switchesFrom int
	// marksSides adds sides that carry a hold. Simulated runs have none, since the seeds that find old bugs depend on the load.
	marksSides bool
	// drafts has real processes draft every book, however small.
	drafts bool
	// share, unless it is zero, is the chance that each actor of the load takes part.
	share float64
	// world is nil unless the nodes are simulated.
	world *simulation.World
}

// A run is the cluster and everybody who uses it.
type run struct {
	settings
	*caller
	cluster  *localnet.Cluster
	binary   string            // the shipped program
	programs map[string]string // by their packages
	clocks   func(wall, running time.Duration, ids ...protocol.NodeID) error
	disks    *disks
	// excuses has, for a node whose disk is failing, a pattern for the complaint with which it may stop.
	excuses [nodeCount]atomic.Value
	// damaged marks a node whose files were ever damaged. A wipe does not clear it, since an old disk may be put back.
	damaged [nodeCount]atomic.Bool
	// closing is set when the run is over, and the nodes are told to stop.
	closing atomic.Bool
	sdk     *client.Client
	secrets sync.Map // private keys, by their public keys
	today   time.Time

	// ctx ends only if the run is abandoned. Writers insist on their answers until then.
	ctx        context.Context
	writers    sync.WaitGroup
	inFlight   chan struct{}
	authTokens sync.Map
	// passable has the auth tokens that a liar can use at another node, and may.
	passable sync.Map
	ids      atomic.Int64
	// newestSaved is when the newest obligation to be acknowledged was first sent.
	newestSaved atomic.Int64
	// floor is held by whoever has a motion under way, and itemsDone counts the items of the agenda.
	floor     chan struct{}
	itemsDone atomic.Int64
	switched  atomic.Bool // Whether the motion to switch the protocol version has been made.
	// retirements counts each seat's holders that have stopped because they were replaced.
	retirements [nodeCount]atomic.Int64
	// workerShards has the shards of each worker in use, by its number. Only the faults use it.
	workerShards [nodeCount]map[int][]int
	sdkCursor    client.Cursor

	mu           sync.Mutex
	identities   []identity
	reservations []*pb.ReservationRequest
	acknowledged []identity
	shapedTrades []*pb.Obligation // those that were acknowledged
	shapes       map[identity]uint32
	sides        []sideID
	// sidesWithoutID may be matched at any time, by a side of a later trade that happens to have the same terms.
	sidesWithoutID []*pb.Obligation
	// matchedSides has the sides that were acknowledged, and namedSides those that such an acknowledgement names as the opposite side.
	matchedSides, namedSides sync.Map
	mandates                 map[mandateID][]*pb.Mandate // those that were taken, in order
	past, unsure             []sentBefore
	versions                 [3]uint64 // the highest that each ledger has given a ledger transaction
	backups                  map[int]bool
}

// build compiles a program into a folder, and returns its path.
func build(ctx context.Context, dir, program string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(dir, path.Base(program)))
	if err != nil {
		return "", err
	}
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", binary, program).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", program, err, out)
	}
	return binary, nil
}

// play makes a cluster, uses it while it fails, and leaves the record and the logs in the folder.
func play(ctx context.Context, s settings) (err error) {
	if err := os.MkdirAll(s.dir, 0o755); err != nil {
		return err
	}
	r := &run{settings: s, programs: map[string]string{}}
	g, perform, nodes, others := genesis(), r.perform, shipped, []string{shipped}
	switch s.scene {
	case "", market:
	case disaster:
		if s.world == nil {
			return errors.New("only -simulate plays a disaster")
		}
	case dusk:
		if s.world == nil {
			return errors.New("only -simulate plays dusk")
		}
		g, perform = duskGenesis(s.seed), r.playDusk
	case clerical:
		g, perform = clerksGenesis(), r.playClerks
	case days:
		g, perform, nodes = daysGenesis(), r.playDays, shortLog
		clockShift.Store(int64(firstShift(s.days)))
		defer clockShift.Store(0)
	default:
		return fmt.Errorf("there is nothing to play by the name %q", s.scene)
	}
	if s.switchesFrom != 0 {
		g.Version = s.switchesFrom
	}
	if s.drafts {
		nodes = shortLog
	}
	if s.deck == "liars" {
		nodes, others = shortLog, append(others, adversary, trickling)
	}
	for _, program := range slices.Compact(append([]string{nodes}, others...)) {
		if s.world != nil {
			break
		}
		if r.programs[program], err = build(ctx, s.dir, program); err != nil {
			return err
		}
		defer os.Remove(r.programs[program])
	}
	r.binary = r.programs[shipped]
	record, err := newRecorder(filepath.Join(s.dir, recordName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.close()) }()
	record.simulated = s.world != nil
	r.caller = &caller{record: record}

	options := localnet.Options{
		Binary: r.programs[nodes],
		Env:    []string{"GOMAXPROCS=2"},
		// A relay would read what a liar does not.
		Relays:    s.deck != "liars" && s.scene != days,
		WorkersAt: map[protocol.NodeID]int{},
		Nodes:     map[protocol.NodeID]localnet.NodeOptions{},
		OnExit:    r.noteExit,
	}
	if s.drafts {
		options.Env = append(options.Env, adjusted.DraftsVariable+"=1")
	}
	for node, count := range s.workers {
		options.WorkersAt[protocol.NodeID(node)] = count
	}
	if s.world != nil {
		r.simulate(&g, &options)
	} else if s.scene == days {
		folder := clockshift.Clocks(filepath.Join(filepath.Dir(r.binary), "clocks"))
		r.clocks = folder.Set
		options.Env = append(options.Env, folder.Env())
		if err := os.Mkdir(string(folder), 0o700); err != nil {
			return err
		}
	}
	origin := clock
	if s.scene == days {
		// No cut-off comes by itself, for the next is always half a cycle away.
		origin = func() time.Time { return clock().Add(-longCycle / 2) }
		if err := r.setClocks(0, everyNode); err != nil {
			return err
		}
	} else {
		for node := range nodeCount {
			options.Nodes[protocol.NodeID(node)] = r.usualOptions(node)
		}
	}
	if r.cluster, err = localnet.Create(filepath.Join(s.dir, "cluster"), g, options); err != nil {
		return err
	}
	defer func() {
		r.closing.Store(true)
		err = errors.Join(err, r.cluster.Close())
		if r.disks != nil {
			err = errors.Join(err, r.disks.unmount())
		}
	}()
	r.dial = r.cluster.Dial
	if s.deck == "disks" {
		if r.disks, err = mountDisks(r.cluster, filepath.Dir(r.binary)); err != nil {
			return err
		}
	}
	starting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := r.cluster.Start(starting, origin()); err != nil {
		return err
	}
	if err := r.begin(); err != nil {
		return err
	}
	return perform(ctx)
}

// usualOptions are those of an honest node of the market or the clerks.
func (r *run) usualOptions(node int) localnet.NodeOptions {
	return localnet.NodeOptions{ClockOffset: clockOffset(node), MayFail: r.deck == "disks", StandsBy: r.standsBy}
}

// noteExit records a node that has ended by itself. That is a crash, unless it lies, retires, has a failing disk,
// or asks for a restart when its disk was damaged or the run is over.
func (r *run) noteExit(exit localnet.Exit) {
	complaint, _ := r.excuses[exit.Node].Load().(string)
	switch {
	case exit.Code == localnet.RetiredCode && exit.Worker == 0:
		r.retirements[exit.Node].Add(1)
	case exit.Code == localnet.RetiredCode || exit.Code == simulation.PowerCutCode || r.lying[exit.Node].Load():
	case exit.Code == localnet.RestartCode && (r.damaged[exit.Node].Load() || complaint != "" || r.closing.Load()):
	case complaint != "":
		r.observe(diskFailure, "a node whose disk fails stops with exit code 1, and says why", exit.Code == 1 && regexp.MustCompile(complaint).MatchString(exit.Log), exit, exit.Log)
	default:
		r.record.add(entry{Kind: noteCrash, Node: int(exit.Node), Text: exit.String() + "\n" + exit.Log})
	}
}

func genesis() protocol.Genesis {
	g := protocol.DefaultGenesis("independent")
	g.CycleMS, g.DeadlineMS = cycle.Milliseconds(), 3*cycle.Milliseconds()/2
	g.CarryCycles, g.Shards, g.Exclusion = 2, 2, "obligation"
	g.Securities = append(slices.Clone(securities), wardBond)
	g.FaceValues = map[string]uint64{wardBond: wardFaceValue}
	for _, name := range members {
		g.Members = append(g.Members, protocol.MemberInfo{Name: name})
	}
	g.Venues = []protocol.VenueInfo{{Name: oldVenue, Limit: 1 << 20}}
	return g
}

// begin reads the genesis and the keys of a cluster that has started.
func (r *run) begin() error {
	cluster := r.cluster
	file, err := os.ReadFile(cluster.GenesisPath())
	if err != nil {
		return err
	}
	n, err := parseGenesis(file)
	if err != nil {
		return err
	}
	r.net, r.today, r.sdk = n, clock(), r.newSDK(cluster.Network())
	r.current.Store(n)
	r.inFlight, r.floor = make(chan struct{}, 300), make(chan struct{}, 1)
	r.backups, r.shapes, r.mandates = map[int]bool{}, map[identity]uint32{}, map[mandateID][]*pb.Mandate{}
	r.record.add(entry{Kind: noteGenesis, Request: file, Text: fmt.Sprintf("-play %s -faults %s -seed %d -duration %s -rate %d -cycle %s, workers %v, and clocks shifted by %s",
		cmp.Or(r.scene, market), cmp.Or(r.deck, "basic"), r.seed, r.duration, r.rate, cycle, r.workers, shift())})
	if r.scene == clerical || r.scene == days || r.scene == dusk {
		r.record.add(entry{Kind: noteScene, Text: r.scene})
	}
	paths := []string{cluster.IssuerKeyPath(titleNet), cluster.IssuerKeyPath(reserve), cluster.VenueKeyPath(oldVenue)}
	for _, member := range n.Members {
		paths = append(paths, cluster.MemberKeyPath(member.Name))
	}
	for node, count := range r.workers {
		paths = append(paths, cluster.OperatorKeyPath(node))
		hands, err := localnet.Divide(int(n.Shards), count)
		if err != nil {
			return err
		}
		r.workerShards[node] = map[int][]int{}
		for i, shards := range hands {
			r.workerShards[node][i+1] = shards
		}
	}
	for _, file := range paths {
		key, err := readKey(file)
		if err != nil {
			return err
		}
		r.keep(key)
	}
	return nil
}

// newSDK returns a client that goes by the run's clock and network.
func (r *run) newSDK(network *protocol.Network) *client.Client {
	options := []client.Option{client.ClockOffset(shift())}
	if r.world != nil {
		options = append(options, client.DialWith(r.world.Dial))
	}
	return client.New(network, options...)
}

func readKey(name string) (ed25519.PrivateKey, error) {
	file, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	match := regexp.MustCompile(`seed = "([0-9a-f]{64})"`).FindSubmatch(file)
	if match == nil {
		return nil, fmt.Errorf("%s has no seed", name)
	}
	seed, err := hex.DecodeString(string(match[1]))
	return ed25519.NewKeyFromSeed(seed), err
}

// perform runs the load and the faults, lets everything come to rest, and reads all that there is to read.
// A stall ends it early, and is for the judge to report.
func (r *run) perform(outer context.Context) error {
	ctx, abandon := context.WithCancel(outer)
	r.ctx = ctx
	writing, stopWriting := context.WithCancel(ctx)
	reading, stopReading := context.WithCancel(ctx)
	governing, stopGoverning := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer func() {
		stopGoverning()
		stopWriting()
		stopReading()
		abandon()
		r.writers.Wait()
		readers.Wait()
		r.close()
		r.sdk.Close()
	}()

	err := r.await("the opening balances", r.fund)
	if err == nil {
		r.startWriters(writing)
		r.startReaders(reading, &readers)
		var adjourned atomic.Bool
		r.writers.Go(func() {
			r.govern(governing)
			adjourned.Store(true)
		})
		if err = r.inflictFaults(); err == nil && r.scene == disaster {
			if err = r.loseAGroup(outer, stopWriting, abandon); ctx.Err() != nil {
				return err
			}
		}
		for stopGoverning(); err == nil && !adjourned.Load(); {
			err = r.await("the operators' next item", func(ctx context.Context) {
				for done := r.itemsDone.Load(); done == r.itemsDone.Load() && !adjourned.Load() && sleep(ctx, 20*time.Millisecond); {
				}
			})
		}
	}
	if err == nil {
		stopWriting()
		err = r.await("an answer to every request", func(ctx context.Context) {
			defer context.AfterFunc(ctx, abandon)()
			r.writers.Wait()
		})
	}
	if err == nil {
		err = r.await("a last answer to what had been refused", r.askAgain)
	}
	if err == nil {
		err = r.await("a last answer to the sides without a trade id", r.sendSidesAgain)
	}
	if err == nil {
		// Whatever was saved has been tried for the last time by this cycle.
		var last uint64
		err = r.await("the last cycle to settle at every node", func(ctx context.Context) {
			last = r.lastTry(ctx)
			r.settled(ctx, last)
		})
		stopReading()
		readers.Wait()
		if err == nil {
			err = r.audit(last)
		}
	}
	if errors.Is(err, errStalled) {
		return outer.Err()
	}
	if err == nil {
		// The disks are large, and of no use once the run has come to rest.
		for node := range nodeCount {
			err = errors.Join(err, r.cluster.Wipe(protocol.NodeID(node)))
		}
	}
	return err
}

var errStalled = errors.New("stalled")

// ignoreStall drops an error that the record has already.
func ignoreStall(err error) error {
	if errors.Is(err, errStalled) {
		return nil
	}
	return err
}

// await runs something that must come to an end, and records a stall if it does not.
func (r *run) await(what string, f func(context.Context)) error {
	return r.awaitBeyond(0, what, f)
}

// awaitBeyond is await for something that is meant to take so long.
func (r *run) awaitBeyond(length time.Duration, what string, f func(context.Context)) error {
	ctx, cancel := context.WithTimeout(r.ctx, length+timeout)
	defer cancel()
	if f(ctx); ctx.Err() == nil {
		return nil
	}
	r.record.add(entry{Kind: noteStall, Text: what})
	fmt.Fprintln(r.log, "gave up waiting for", what)
	return errStalled
}

// until polls a node until it is ready and says what is wanted.
func (r *run) until(ctx context.Context, node int, wanted func(*pb.GetInfoResponse) bool) {
	for {
		info, ok := r.call(ctx, node, &pb.GetInfoRequest{}).(*pb.GetInfoResponse)
		if ok && info.Signing && wanted(info) || !sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
}

func (r *run) settled(ctx context.Context, cycle uint64) {
	for node := range nodeCount {
		r.until(ctx, node, func(info *pb.GetInfoResponse) bool { return info.SettledCycle >= cycle })
	}
}

// dice returns the random numbers of one actor. What it draws follows from the seed, but not when it does.
func (r *run) dice(actor string) *rand.Rand {
	return rand.New(rand.NewChaCha8(enc{}.uint(r.seed).text(actor).sum()))
}

func pick[T any](dice *rand.Rand, from []T) T { return from[dice.IntN(len(from))] }

// some picks n different ones.
func some[T any](dice *rand.Rand, from []T, n int) []T {
	var picked []T
	for _, i := range dice.Perm(len(from))[:n] {
		picked = append(picked, from[i])
	}
	return picked
}

func upTo(dice *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(dice.Int64N(int64(d)))
}
