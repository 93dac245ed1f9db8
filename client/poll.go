package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

// callLimit ends a call that a node sits on, so that it can be asked afresh.
const callLimit = 20 * time.Second

// A ballot is what one node says about one row.
type ballot[V any] struct {
	value V
	// need is how many nodes must say the same: 1 if it has a proof, and 0 if the
	// node has said nothing.
	need int
	// partial says that it supports an equal ballot, but lacks a proof that the caller is owed.
	partial bool
	// dated says that it is a refusal which a later configuration version of the network might not give.
	dated bool
	// fleeting says that an honest node may give another answer a moment later, though the call is a write.
	fleeting bool
	// reached says that the node's reads now show what the row writes, or something later.
	reached bool
	// needReached is how many nodes must say so, whatever else they say, before this ballot wins.
	needReached int
	// putOff is why the node has said nothing, if it gave a reason.
	putOff protocol.Reason
	// point is the one that the node named, if the poll wants to know.
	point *Point
}

// contradicts reports whether a ballot on a write, if it differs from the winner, cannot be honest.
func (b *ballot[V]) contradicts(winner *ballot[V]) bool {
	return !b.dated && !winner.dated && !b.fleeting && !winner.fleeting
}

// believed returns how many of the group's nodes must include an honest one.
func believed(g protocol.Group) int { return g.Faults() + 1 }

// A poll asks a group's nodes about some rows until each row has an answer to
// believe. It is the one place that decides whom to ask, when, and whom to believe.
//
// It keeps as many calls under way as could still settle every row. A call that
// fails is replaced at once. One that is overdue is left running, and replaced too, as is a write whose node is away.
type poll[V any] struct {
	client *Client
	group  protocol.Group
	pace   *pace
	rows   int
	// ask calls one node, and returns a ballot for each of the given rows.
	ask  func(ctx context.Context, n *node, rows []int) ([]ballot[V], error)
	same func(a, b V) bool

	// need is how many ballots a row is expected to take, and spare how many more nodes to ask at first.
	need, spare int
	// write says that the call changes something. Its answers do not change with time, unless their ballots say so.
	write bool
	// gathers says that the rows should share a batch with other callers' rows.
	gathers bool
	// spreads says that they should not, whatever else would have them do so.
	spreads bool
	// whole sends every node all the rows, even those that are settled.
	whole bool
	// once asks each node at most once.
	once bool
	// shard, unless it is nil, has each authority asked where it holds that shard.
	shard *int
	// nodes lists whom to ask, if not the whole group by rank.
	nodes []*node
	// busyUntil, unless it is nil, says until when each node has asked this caller to stay away. Only Submit has it.
	busyUntil func(protocol.NodeID) time.Time
	// settled, unless it is nil, is told after each answer which rows now have their results for good.
	settled func(rows []int, results []V)

	locator  locator
	voters   []voter[V]
	open     []int // the rows still unsettled; replaced and never changed, as calls share it
	results  []V
	dated    []int       // the rows that dated ballots have settled
	recounts map[int]int // by row
	hedges   int
	busy     int
	resume   time.Time // no call starts before this, as the group is busy
	last     error
	sent     atomic.Bool
}

// A voter is one node's part in a poll.
type voter[V any] struct {
	*node
	ballots []ballot[V] // its latest word on each row
	reached Point       // the last that it named
	refusal protocol.Reason
	calls   int
	// due is when the call under way becomes overdue, or zero without one.
	due time.Time
	// For a write, lateAt is when that call becomes late, and lookAt when to see whether its node is away.
	lateAt, lookAt time.Time
	hangUp         context.CancelFunc // It ends that call.
	overdue        bool
	unreachable    bool
	faulty         bool      // Its last call failed, and not because it was busy.
	rest           time.Time // it is not asked again before this
	// These say when the call began that gave its ballots, and the last that may have reached it and has no answer.
	answeredCall, unaccounted time.Time
}

type reply[V any] struct {
	voter     *voter[V]
	rows      []int
	ballots   []ballot[V]
	err       error
	took      time.Duration
	connected bool
}

var errNoAgreement = errors.New("every node was asked")

// gather is run, but for its doubts about configuration versions.
func (p *poll[V]) gather(ctx context.Context) ([]V, error) {
	p.client.confirmRoster(ctx, p.group)
	if p.nodes == nil && p.shard != nil {
		p.nodes = p.client.rankedFor(*p.shard, p.write && !p.spreads, p.gathers)
	} else if p.nodes == nil {
		p.nodes = p.client.ranked(p.group)
	}
	p.voters = make([]voter[V], len(p.nodes))
	for i, n := range p.nodes {
		p.voters[i].node = n
	}
	p.results = make([]V, p.rows)
	p.open = upTo(p.rows)
	p.dated = nil
	if err := readersIn(ctx).heedRecoveries(p.client.Network(), !p.write); err != nil {
		return p.results, err
	}
	p.recounts = map[int]int{}
	p.locator = p.locatorFor(ctx)

	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	err := p.client.unlessGoneBack(ctx, p.locator.readers, p.locator.floor, func(ctx context.Context) error { return p.loop(ctx, &calls) })
	cancel()
	if err != nil && p.write {
		calls.Wait() // Only now is it certain whether anything left.
	}
	return p.results, err
}

func (p *poll[V]) loop(ctx context.Context, calls *sync.WaitGroup) error {
	all, locator := p.open, p.locator // Calls may outlive the loop.
	replies := make(chan reply[V], len(p.voters))
	timer := time.NewTimer(callLimit)
	defer timer.Stop()
	for wanted := p.need + p.spare; ctx.Err() == nil; {
		now := time.Now()
		p.forgetRetired()
		p.stayAway()
		p.waitForLog(now)
		p.giveUpOnAbsent(now)
		for range wanted - p.underWay(now) {
			v := p.next(now)
			if v == nil {
				break
			}
			rows := p.open
			if p.whole {
				rows = all
			}
			// As many as may be faulty get the same timeout. Beyond that the whole group is slow.
			v.calls++
			v.unaccounted = now
			v.due = p.overdueAt(now, p.pace.timeout()<<min(max(p.hedges-1, 0), 4))
			if p.write {
				v.lateAt = now.Add(p.pace.late())
				v.lookAt = now.Add(leastLate)
			}
			if p.shard != nil {
				p.client.refresh(p.client.seat(v.id), routesEvery)
				// The shard may have moved since the last try. But an heir must not take over a retired node's ballots.
				if holder := p.client.holder(v.id, *p.shard); !v.retired() {
					v.node = holder
				}
			}
			callCtx, hangUp := context.WithTimeout(ctx, callLimit)
			v.hangUp = hangUp
			calls.Go(func() {
				defer hangUp()
				replies <- p.call(callCtx, locator, v, rows)
			})
		}
		timer.Reset(p.wake(now).Sub(now))

		select {
		case <-ctx.Done():
		case <-timer.C:
		case r := <-replies:
			if r.err != nil && ctx.Err() != nil {
				continue
			}
			if err := locator.readers.heedRecoveries(p.client.Network(), !p.write); err != nil {
				return err
			}
			if err := p.record(r); err != nil {
				return err
			}
			wanted = p.tally(r.err == nil)
			if wanted == 0 {
				p.blameSilent()
				return nil
			}
			if cause := p.hopeless(); cause != nil {
				return &UnansweredError{Group: p.group, Cause: cause, Last: p.last}
			}
		}
	}
	return &UnansweredError{Group: p.group, Cause: ctx.Err(), Last: p.last}
}

// stayAway rests the nodes that have asked for that, in answer to this poll or another of the same caller.
func (p *poll[V]) stayAway() {
	if p.busyUntil == nil {
		return
	}
	for i := range p.voters {
		v := &p.voters[i]
		if until := p.busyUntil(v.id); until.After(v.rest) {
			v.rest = until
		}
	}
}

// underWay counts the calls that are not overdue.
func (p *poll[V]) underWay(now time.Time) (count int) {
	hedge := 0
	for i := range p.voters {
		switch v := &p.voters[i]; {
		case v.due.IsZero() || v.overdue:
		case now.Before(v.due):
			count++
		default:
			v.overdue = true
			hedge = 1
		}
	}
	p.hedges += hedge
	return count
}

// next picks, of the nodes that may be asked now, the first that was asked least. Once a write is overdue, a node that it shuns counts as asked once more.
func (p *poll[V]) next(now time.Time) (best *voter[V]) {
	shuns, least := p.write && p.hedges > 0, 0
	for i := range p.voters {
		v := &p.voters[i]
		free := v.due.IsZero() && !now.Before(v.rest) && !now.Before(p.resume) && !(p.once && v.calls > 0)
		calls := v.calls
		if free && shuns && v.shunned(now) {
			calls++
		}
		if free && (best == nil || calls < least) {
			best = v
			least = calls
		}
	}
	return best
}

// wake returns the next moment at which another call might start.
func (p *poll[V]) wake(now time.Time) time.Time {
	wake := now.Add(callLimit)
	for i := range p.voters {
		for _, t := range []time.Time{p.voters[i].due, p.voters[i].lookAt, p.voters[i].rest, p.resume} {
			if t.After(now) && t.Before(wake) {
				wake = t
			}
		}
	}
	return wake
}

func (p *poll[V]) call(ctx context.Context, l locator, v *voter[V], rows []int) reply[V] {
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		connected.Store(true)
		p.sent.Store(true)
	}})
	start := time.Now()
	ballots, err := p.askAt(ctx, l, v.node, rows)
	if errors.Is(err, protocol.ErrUnknownEpoch) {
		err = cmp.Or(v.learn(ctx), protocol.ErrUnknownEpoch) // The epoch may have begun during the call.
	}
	if err == nil && len(ballots) != len(rows) {
		err = falsify(fmt.Sprintf("%d answers to %d rows", len(ballots), len(rows)))
	}
	return reply[V]{voter: v, rows: rows, ballots: ballots, err: err, took: time.Since(start), connected: connected.Load()}
}

// record notes a reply. It returns an error that ends the poll, if there is one.
func (p *poll[V]) record(r reply[V]) error {
	v, now := r.voter, time.Now()
	v.due = time.Time{}
	v.overdue = false
	v.rest = now.Add(backoff(v.calls))
	v.unreachable = r.err != nil && !r.connected
	v.faulty = false
	if r.err == nil {
		v.answeredCall = v.unaccounted
	}
	if r.err == nil || v.unreachable || api.ReasonOf(r.err) == protocol.RetryLater {
		v.unaccounted = time.Time{}
	}
	v.refusal = protocol.OK
	speaker := v.node // From here on, v may be its heir.
	p.forgetRetired()
	if speaker.retired() {
		p.last = fmt.Errorf("%s: %w", v.id, errRetired)
		return nil
	}
	if p.outOfReach() > p.group.Faults() {
		p.client.probe(p.group, probeAgain)
	}
	if r.err == nil {
		v.answered()
		if p.busyUntil != nil {
			p.pace.observeQueued(r.took)
		} else {
			p.pace.observe(r.took)
		}
		p.notePoint(v, r.rows, r.ballots)
		v.take(r.rows, r.ballots, p.rows)
		if i := slices.IndexFunc(r.ballots, func(b ballot[V]) bool { return b.putOff != protocol.OK }); i >= 0 {
			p.last = fmt.Errorf("%s: %w", v.id, &RefusedError{Reason: r.ballots[i].putOff})
			v.rest = now.Add(max(v.rest.Sub(now), awaitRoom(p.client, r.ballots)))
		}
		return nil
	}
	if e, ok := errors.AsType[signerError](r.err); ok {
		return e
	}

	p.last = fmt.Errorf("%s: %w", v.id, r.err)
	switch reason := api.ReasonOf(r.err); {
	case errors.Is(r.err, errFalseAnswer):
		v.distrust()
	case reason == protocol.RetryLater:
		p.resume = now.Add(backoff(p.busy))
		p.busy++
	case final(reason):
		v.refusal = reason
		count := 0
		for i := range p.voters {
			if p.voters[i].refusal == reason {
				count++
			}
		}
		if count >= refusalsNeeded(p.group, reason) {
			return &RefusedError{Reason: reason}
		}
	default:
		p.blame(v)
		v.faulty = true
		if p.busyUntil != nil && p.faulty() > p.group.Faults() {
			// The group is down or starting. Every member's every call would otherwise knock at all its nodes twice a second.
			p.resume = now.Add(backoff(p.busy))
			p.busy++
		}
	}
	return nil
}

func (p *poll[V]) faulty() (count int) {
	for i := range p.voters {
		if p.voters[i].faulty {
			count++
		}
	}
	return count
}

// final reports whether an honest node that gives this reason would give it again.
func final(reason protocol.Reason) bool { return reason != protocol.OK && !passing(reason) }

// passing reports whether the reason is about the node or the moment, and not about what was asked.
func passing(reason protocol.Reason) bool {
	switch reason {
	case protocol.RetryLater, protocol.NotReady, protocol.ObligationLimit, protocol.VenueLimit, protocol.RetryLimit, protocol.QuotaSpent, protocol.WaitingForLock,
		protocol.FutureMandate:
		return true
	}
	return false
}

// refusalsNeeded says how many nodes must turn down a whole call. Honest nodes
// differ in what they keep and how far they have come, so for that it takes so many that the rest could not agree.
func refusalsNeeded(g protocol.Group, reason protocol.Reason) int {
	if reason == protocol.NotKept || reason == protocol.LostHistory {
		return g.Quorum()
	}
	return believed(g)
}

// tally settles the rows that it can, and returns how many more ballots the rest need.
func (p *poll[V]) tally(answered bool) (wanted int) {
	var open, settled []int
	for _, row := range p.open {
		winner, lacking := p.count(row)
		if winner != nil && p.dropOutrun(row, winner) {
			winner, lacking = p.count(row)
		}
		if winner == nil {
			open = append(open, row)
			wanted = max(wanted, lacking)
			continue
		}
		p.results[row] = winner.value
		if winner.dated {
			p.dated = append(p.dated, row)
		} else if p.settled != nil {
			settled = append(settled, row)
		}
		for i := range p.voters {
			if b := p.voters[i].on(row); p.write && b != nil && b.contradicts(winner) && !p.same(b.value, winner.value) {
				p.voters[i].distrust()
			}
		}
	}
	p.open = open
	if answered && p.settled != nil {
		p.settled(settled, p.results)
	}
	return wanted
}

// count returns the row's winning ballot, or else the fewest more that could make one.
func (p *poll[V]) count(row int) (winner *ballot[V], lacking int) {
	for i := range p.voters {
		b := p.voters[i].on(row)
		if b == nil {
			continue
		}
		short := b.need - 1
		for j := 0; j < len(p.voters) && short > 0; j++ {
			if other := p.voters[j].on(row); j != i && other != nil && p.same(b.value, other.value) {
				short--
			}
		}
		if b.needReached > 0 {
			short = max(short, b.needReached-p.reached(row))
		}
		if short == 0 && !b.partial && p.locate(row, b) {
			return b, 0
		}
		if lacking == 0 || short < lacking {
			lacking = max(short, 1)
		}
	}
	if lacking == 0 {
		return nil, p.need
	}
	return nil, lacking
}

// reached counts the nodes whose reads show what the row writes, or something later.
func (p *poll[V]) reached(row int) (count int) {
	for i := range p.voters {
		if b := p.voters[i].on(row); b != nil && b.reached {
			count++
		}
	}
	return count
}

// take notes the node's ballots on some of so many rows. It may keep the slice.
func (v *voter[V]) take(rows []int, ballots []ballot[V], all int) {
	if len(rows) == all {
		v.ballots = ballots
		return
	}
	if v.ballots == nil {
		v.ballots = make([]ballot[V], all)
	}
	for i, row := range rows {
		v.ballots[row] = ballots[i]
	}
}

func (v *voter[V]) on(row int) *ballot[V] {
	if v.ballots == nil || v.ballots[row].need == 0 {
		return nil
	}
	return &v.ballots[row]
}

// said returns each node's latest word on the first row, once the poll has ended. Nodes that were found to be retired have none.
func (p *poll[V]) said() (values []V) {
	for i := range p.voters {
		if b := p.voters[i].on(0); b != nil {
			values = append(values, b.value)
		}
	}
	return values
}

// blameSilent marks the nodes that are still overdue when others have answered.
func (p *poll[V]) blameSilent() {
	for i := range p.voters {
		if p.voters[i].overdue {
			p.blame(&p.voters[i])
		}
	}
}

func (p *poll[V]) blame(v *voter[V]) {
	v.failed()
	if p.shard != nil {
		p.client.refresh(p.client.seat(v.id), routesAfterFailure)
	}
}

func (p *poll[V]) outOfReach() (count int) {
	for i := range p.voters {
		if p.voters[i].unreachable {
			count++
		}
	}
	return count
}

// hopeless says why there is no point in going on, if there is none.
func (p *poll[V]) hopeless() error {
	switch {
	case p.client.failFast && p.outOfReach() == len(p.voters):
		return ErrUnreachable
	case p.once && !slices.ContainsFunc(p.voters, func(v voter[V]) bool { return v.calls == 0 || !v.due.IsZero() }):
		return errNoAgreement
	}
	return nil
}

func upTo(n int) []int {
	rows := make([]int, n)
	for i := range rows {
		rows[i] = i
	}
	return rows
}

func equal[V comparable](a, b V) bool { return a == b }

// alike is for a poll that wants so many answers, whether they agree or not.
func alike[V any](_, _ V) bool { return true }

// pick returns the items at the given rows.
func pick[T any](items []T, rows []int) []T {
	picked := make([]T, len(rows))
	for i, row := range rows {
		picked[i] = items[row]
	}
	return picked
}
