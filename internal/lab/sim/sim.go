// Package sim runs the production state machines on all fifteen nodes, in one
// goroutine, over a simulated log, network, disk and clock. One seed decides
// everything, so a failure can be replayed at will.
//
// What is real: intake, netting, the governance state machine, the council, both ledgers,
// machine.Admit and machine.Load, the tally, and every signature. What is simulated: the log's
// agreement, and the goroutines of package replica that carry shares about. Those are tested on real
// processes.
//
// A run has two parts. First members trade, withdraw and reserve while things break and Byzantine nodes misbehave.
// Then all is healed, except that those nodes go on misbehaving, and everything must come to an end. A
// checker for each promise watches every block.
//
//	go test ./internal/lab/sim                                    # 300 seeds as they are, and 300 governed
//	go test -tags long ./internal/lab/sim -run Seeds              # also with handovers, wrong clocks and more
//	go test -tags long ./internal/lab/sim -run Seeds -v -seed 17  # one seed, with its story
//	go test -tags long ./internal/lab/sim -run Seeds -v -seeds 100000 -timeout 0
package sim

import (
	"cmp"
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// millis is a span of simulated time, or a moment counted from the genesis.
type millis int64

const (
	cycleTime millis = 1000
	tickTime  millis = 125
	// healingTime is how long everything may take to resolve once all is healed.
	healingTime = 30 * cycleTime
	// queueTime is how long a queue may then take to get shorter. Short trades leave it one by one, each after all its tries.
	queueTime = 10 * cycleTime
)

// rules are the networks among which a seed picks.
var rules = [...]struct {
	exclusion     string
	shards, carry int
	deadline      millis
}{
	{protocol.ExcludeObligation, 1, 1, 300}, {protocol.ExcludeObligation, 1, 0, 1500},
	{protocol.ExcludeObligation, 3, 2, 700}, {protocol.ExcludeObligation, 2, 1, 60},
	{protocol.ExcludeMember, 1, 1, 700}, {protocol.ExcludeMember, 2, 0, 200},
}

// A Simulator runs one seed after another. It keeps only what saves time and
// changes no answer: keys, signatures, and verdicts on signatures. It is not safe
// for concurrent use.
type Simulator struct {
	// Story, if it is set, is told what happens.
	Story io.Writer
	// Governed adds operators, who change the network while all else goes on. Set it before the first run.
	Governed bool
	// Succeeding, in a governed run, has seats change hands as well.
	Succeeding bool
	// Releasing, in a governed run, adds motions that release reservations.
	Releasing bool
	// Lapsing, in a run that is not governed, has batches held back until they lapse. That takes a simulated minute more.
	Lapsing bool
	// Shaping has members shape some of their trades, and send some again in another shape.
	Shaping bool
	// Venues, in a governed run, has two venues send trades under mandates that change.
	Venues bool
	// Version, unless zero, is that of the protocol.
	Version int
	// Dating begins the run just before midnight, and gives some trades dates and a time for acceptance.
	Dating bool
	// Matching has members send some trades as two sides, withdraw sides, and ask alone to cancel.
	Matching bool
	// Holding has members hold and release trades, and mark them urgent.
	Holding bool
	// Vetoing has signers veto, hold and let in trades before those are saved.
	Vetoing bool
	// PageSize, unless it is zero, is how many changed accounts the council asks for in one receipt.
	PageSize int
	// Peeling has the council net every book as it nets a large one.
	Peeling bool
	// Drafting has the authorities fit one draft of the open cycle after another.
	Drafting bool
	// WrongClocks, in a governed run, has clocks cut cycles early, operators repair the schedule, and votes expire.
	WrongClocks bool

	casts   [len(rules)]*cast.Cast
	checked map[protocol.Obligation]protocol.Reason
}

// A Result is what became of one seed.
type Result struct {
	// Broken has the first complaint of each checker that had one.
	Broken []string
	// Counts says how often things happened, to show what the run has covered.
	Counts map[string]int
	// Ending is the last state of all three groups.
	Ending []byte
}

// A world is one run.
type world struct {
	*Simulator
	*cast.Cast
	*rand.Rand
	Result

	now    millis
	events events
	serial uint64

	nodes [protocol.Nodes]*node
	logs  [len(protocol.Groups)]*log
	// blobs has every blob that was ever made. Only the checker may rely on it.
	blobs      map[protocol.Hash][]byte
	bundles    map[protocol.Salt]*signedBundle // by the salt of each of their trades
	weather    weather
	rogue      *rogue // nil unless a whole ledger has turned corrupt
	members    *members
	securities []string // all that a run can come to trade
	check      *checker

	healsAt      millis
	heldFor      millis // how long after that batches are still held back
	healed, done bool
	complained   []promise
	// queued is the least that was left of the queues while all else was resolved, and shortenedAt when that was first so.
	queued      int
	shortenedAt millis
}

// Run plays one seed.
func (s *Simulator) Run(seed uint64) (result Result) {
	w := &world{Simulator: s, Rand: rand.New(rand.NewPCG(seed, 0)), blobs: map[protocol.Hash][]byte{}, weather: fair}
	w.Counts = map[string]int{}
	defer func() {
		if p := recover(); p != nil {
			w.fail(noPanic, "%v\n%s", p, debug.Stack())
		}
		result = w.Result
	}()

	w.Cast = s.network(w.IntN(len(rules)))
	w.healsAt = w.between(2*cycleTime, 4*cycleTime)
	w.securities = cast.Securities
	if s.Governed {
		w.healsAt += 2 * cycleTime
		w.securities = []string{cast.Securities[0], newISIN}
	}
	w.check = newChecker(w)
	for _, g := range protocol.Groups {
		w.logs[g] = &log{world: w, group: g}
	}
	for id := range w.nodes {
		w.nodes[id] = newNode(w, protocol.NodeID(id))
	}
	w.members = newMembers(w)
	w.planFaults()
	if s.Governed {
		planMotions(w)
	}
	if s.Venues {
		w.bundles = map[protocol.Salt]*signedBundle{}
		planVenues(w)
	}
	if s.Matching {
		planSides(w)
	}
	if s.Holding {
		planHolds(w)
	}
	if s.Vetoing {
		planProvisos(w)
	}
	if s.Succeeding {
		planSuccessions(w)
	}
	if s.Lapsing {
		planLapses(w)
		w.heldFor = millis(lapseCycles+4) * cycleTime
	}
	w.after(w.healsAt, w.awaitEnd)

	for !w.done {
		e := heap.Pop(&w.events).(*event)
		w.now = e.at
		e.do()
	}
	w.Ending = w.check.ending()
	if w.rogue == nil && w.Broken == nil { // A corrupt ledger is beyond what the record's promises allow for.
		w.check.judgeRecord()
	}
	return w.Result
}

func (s *Simulator) network(i int) *cast.Cast {
	if s.casts[i] == nil || s.Succeeding { // A network remembers its handovers.
		s.casts[i] = cast.New(func(g *protocol.Genesis) {
			r := rules[i]
			g.CycleMS = int64(cycleTime)
			g.DeadlineMS = int64(r.deadline)
			g.Exclusion = r.exclusion
			g.Shards = r.shards
			g.CarryCycles = r.carry
			if s.Dating {
				g.Origin = tomorrow.Midnight().UnixMilli() - int64(beforeMidnight)
				g.FailDays = 0
			}
			if s.Venues {
				cast.WithVenues(g)
			}
			if s.Version != 0 {
				g.Version = s.Version
			}
			if s.Governed {
				g.Members = g.Members[:firms-1]
				g.Securities = g.Securities[:1]
			}
		})
	}
	return s.casts[i]
}

// awaitEnd stops the run once everything has resolved, or has had its time.
func (w *world) awaitEnd() {
	waiting := w.check.unresolved()
	queued, drains := w.check.inQueues()
	if waiting == "" && (w.queued == 0 || queued < w.queued) {
		w.queued = queued
		w.shortenedAt = w.now
	}
	switch {
	case waiting == "" && !drains:
		w.done = true
	case w.now > max(w.healsAt+w.heldFor+healingTime, w.shortenedAt+queueTime):
		w.fail(progress, "%d ms after healing, %s", w.now-w.healsAt, cmp.Or(waiting, fmt.Sprint("a queue of ", queued, " stands still")))
		w.done = true
	default:
		w.after(tickTime/2, w.awaitEnd)
	}
}

// fail notes a broken promise. The run goes on, to show what else follows from it.
func (w *world) fail(p promise, format string, args ...any) {
	if !slices.Contains(w.complained, p) {
		w.complained = append(w.complained, p)
		w.Broken = append(w.Broken, fmt.Sprintf("%s: at %d ms, %s", p, w.now, fmt.Sprintf(format, args...)))
		w.note("BROKEN", w.Broken[len(w.Broken)-1])
	}
}

// note counts something that happened, and tells it.
func (w *world) note(what string, details ...any) {
	w.Counts[what]++
	if w.Story != nil {
		fmt.Fprintln(w.Story, append([]any{fmt.Sprintf("%6d ms  %s", w.now, what)}, details...)...)
	}
}

// Account names a holding, even one that no amendment has yet brought about.
func (w *world) Account(member, asset string) protocol.Account {
	return protocol.AccountOf(protocol.Member(slices.Index(cast.Members, member)), protocol.Asset(1+slices.Index(w.securities, asset)))
}

func (w *world) chance(percent int) bool { return w.IntN(100) < percent }

func (w *world) between(least, most millis) millis {
	return least + millis(w.Int64N(int64(most-least+1)))
}

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

func (w *world) group(g protocol.Group) []*node { return w.nodes[g.Node(0):][:g.Size()] }

func (w *world) after(d millis, do func()) {
	w.serial++
	heap.Push(&w.events, &event{at: w.now + d, serial: w.serial, do: do})
}

type event struct {
	at     millis
	serial uint64
	do     func()
}

// events is a heap with the earliest on top.
type events []*event

func (h events) Len() int      { return len(h) }
func (h events) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *events) Push(e any)   { *h = append(*h, e.(*event)) }

func (h events) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h *events) Pop() any {
	e := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return e
}
