package client

import (
	"context"
	"iter"
	"maps"
	"net/http"
	"slices"
	"sync"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

// A Point is a place in the network's logs. It means the same to every client and node, so it can be
// stored, or sent to another process as text. The zero Point is the beginning. Get one from a [Reader].
type Point = api.Point

// ParsePoint reads what a Point's String method wrote.
func ParsePoint(text string) (Point, error) { return api.ParsePoint(text) }

// A Reader remembers the latest point that has been read or written, so that no later read shows less.
// Each Handle has one of its own, for its positions, its ledger transactions and the rows that it has
// submitted. [WithReader] gives one every kind of call. The zero value is ready to use, also concurrently.
type Reader struct {
	mu     sync.Mutex
	counts map[api.Mark]uint64
	// given is the point of [AtLeast], for a reader that never moves.
	given Point
	// heeded is the number of recoveries that the counts have outlasted.
	heeded uint8
	// lost has those that it has forgotten for a recovery, until a read has been told.
	lost Point

	// lastRecovery, which only a handle's own reader has, gives the epoch of a group's last recovery. The counts are since those in recovered.
	lastRecovery func(protocol.Group) uint32
	recovered    [len(protocol.Groups)]uint32
}

// lock also forgets how far a group had come that has since been recovered, because its new nodes may never come so far.
func (r *Reader) lock() {
	r.mu.Lock()
	if r.lastRecovery == nil {
		return
	}
	for _, g := range protocol.Groups {
		if epoch := r.lastRecovery(g); epoch > r.recovered[g] {
			r.recovered[g] = epoch
			maps.DeleteFunc(r.counts, func(mark api.Mark, _ uint64) bool { return lostWith(g, mark) })
		}
	}
}

// lostWith reports whether a group's recovery can take back a mark. None takes back a commit.
func lostWith(g protocol.Group, mark api.Mark) bool {
	if g.IsLedger() {
		return mark == api.VersionMark(g)
	}
	_, ofShard := mark.Shard()
	return ofShard || mark == api.LogMark || mark == api.CouncilMark
}

// Point returns the earliest point that includes all that the reader has seen.
func (r *Reader) Point() Point {
	r.mu.Lock()
	defer r.mu.Unlock()
	return api.PointAfter(r.heeded, r.counts).Join(r.lost)
}

func (r *Reader) advance(counts iter.Seq2[api.Mark, uint64]) {
	r.lock()
	defer r.mu.Unlock()
	if r.counts == nil {
		r.counts = map[api.Mark]uint64{}
	}
	for mark, count := range counts {
		r.counts[mark] = max(r.counts[mark], count)
	}
}

// WithReader returns a context under which every read includes the reader's point, and
// every answer to a read or a write moves the reader on to that answer's point.
//
// No node can make that point too early or too late. To be sure of that, a call asks up to five authorities where three would do.
func WithReader(ctx context.Context, r *Reader) context.Context {
	if r == nil {
		return ctx
	}
	return context.WithValue(ctx, readersKey{}, &readers{Reader: r, follows: true, outer: readersIn(ctx)})
}

// AtLeast returns a context under which every read includes all that had happened at the point.
// Such a read waits for nodes that have come so far, so a point that was made up may never be answered. One that was lost, or is beyond the end of a log, gives [ErrLostPoint].
func AtLeast(ctx context.Context, point Point) context.Context {
	r := &Reader{given: point}
	r.advance(point.Counts())
	return r.floorOf(ctx)
}

// floorOf is WithReader for reads that do not move the reader.
func (r *Reader) floorOf(ctx context.Context) context.Context {
	return context.WithValue(ctx, readersKey{}, &readers{Reader: r, outer: readersIn(ctx)})
}

// readers lists those that a context has been given, the latest first. Nil is the empty list.
type readers struct {
	*Reader
	// follows says that answers move it.
	follows bool
	outer   *readers
}

type readersKey struct{}

func readersIn(ctx context.Context) *readers {
	all, _ := ctx.Value(readersKey{}).(*readers)
	return all
}

// floor returns the point that a read must include. If the read is of one shard, it leaves the others out.
func (all *readers) floor(only *int) Point {
	if all == nil {
		return Point{}
	}
	counts := map[api.Mark]uint64{}
	for r := all; r != nil; r = r.outer {
		r.lock()
		for mark, count := range r.counts {
			if shard, ofShard := mark.Shard(); !ofShard || only == nil || shard == *only {
				counts[mark] = max(counts[mark], count)
			}
		}
		r.mu.Unlock()
	}
	return api.PointOf(counts)
}

func (all *readers) anyFollows() bool { return all != nil && (all.follows || all.outer.anyFollows()) }

// saw moves the readers that follow answers.
func (all *readers) saw(counts iter.Seq2[api.Mark, uint64]) {
	for r := all; r != nil; r = r.outer {
		if r.follows {
			r.advance(counts)
		}
	}
}

// saw moves the handle's own reader, and those of the context.
func (h *Handle) saw(ctx context.Context, counts iter.Seq2[api.Mark, uint64]) {
	h.seen.advance(counts)
	_ = readersIn(ctx).heedRecoveries(h.client.Network(), false) // Only a read is told.
	readersIn(ctx).saw(counts)
}

// sawCommit moves the context's readers to a cycle whose commit has been proved.
func sawCommit(ctx context.Context, cycle uint64) {
	readersIn(ctx).saw(maps.All(map[api.Mark]uint64{api.CycleMark: cycle}))
}

// sawBatches is saw for the batches that some answers prove, unless the council that proved them has been lost since.
func (h *Handle) sawBatches(ctx context.Context, answers []Answer) {
	since := h.seen.lastRecovery(protocol.Council)
	recovery := h.client.Network().RecoveryIn(since)
	h.saw(ctx, func(yield func(api.Mark, uint64) bool) {
		var last protocol.Slot
		for i := range answers {
			a := attestationOf(&answers[i])
			if a == nil || a.Epoch < since || a.Claim.Slot == last {
				continue
			}
			last = a.Claim.Slot
			if recovery != nil && !yield(api.LogMark, recovery.Height) || !yield(api.BatchMark(int(last.Stream)), last.Number) {
				return
			}
		}
	})
}

// A pointExchange is the point that one call to a node asks for, and the one that its response names.
type pointExchange struct {
	atLeast string
	named   string
}

type pointExchangeKey struct{}

// exchangePoints sends a request with the point that its context asks for, and notes the point of the response there.
func exchangePoints(r *http.Request, send func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	exchange, _ := r.Context().Value(pointExchangeKey{}).(*pointExchange)
	if exchange == nil {
		return send(r)
	}
	if exchange.atLeast != "" {
		r.Header.Set(api.AtLeastHeader, exchange.atLeast)
	}
	response, err := send(r)
	if err == nil && exchange.named == "" { // A later response is to a question about the roster.
		exchange.named = response.Header.Get(api.PointHeader)
	}
	return response, err
}

// A locator is the part of a poll that finds the point of its answers.
type locator struct {
	readers *readers
	// floor is the point to ask for, as of this epoch, and atLeast is its text.
	floor   Point
	atLeast string
	epoch   uint32
	// wanted says that no row is settled until its point is sure.
	wanted bool
	// found has what locate has made of each set of points since the last reply. Most rows have the same.
	found map[[protocol.Authorities]*Point]bool
}

// locatorFor leaves out the writes whose answers prove their own points.
func (p *poll[V]) locatorFor(ctx context.Context) locator {
	l := locator{readers: readersIn(ctx), epoch: p.client.Network().Epoch()}
	l.wanted = l.readers.anyFollows() && !(p.write && p.shard != nil)
	if !p.write {
		l.floor = l.readers.floor(p.shard)
		l.atLeast = l.floor.String()
	}
	return l
}

// askAt is ask, with the point that the node names in each ballot.
func (p *poll[V]) askAt(ctx context.Context, l locator, n *node, rows []int) ([]ballot[V], error) {
	if l.atLeast != "" && l.epoch != p.client.Network().Epoch() {
		l.atLeast = l.readers.floor(p.shard).String()
	}
	if !l.wanted && l.atLeast == "" {
		return p.ask(ctx, n, rows)
	}
	exchange := &pointExchange{atLeast: l.atLeast}
	ballots, err := p.ask(context.WithValue(ctx, pointExchangeKey{}, exchange), n, rows)
	if err != nil || !l.wanted {
		return ballots, err
	}
	named, err := ParsePoint(exchange.named)
	if err != nil {
		return nil, falsify(err)
	}
	for i := range ballots {
		ballots[i].point = &named
	}
	return ballots, nil
}

// notePoint is told a node's ballots before they are taken. If it repeats an answer, that keeps its earlier point.
// Otherwise points could rise as fast as the other nodes confirm them.
func (p *poll[V]) notePoint(v *voter[V], rows []int, ballots []ballot[V]) {
	if !p.locator.wanted {
		return
	}
	p.locator.found = map[[protocol.Authorities]*Point]bool{}
	for i, row := range rows {
		v.reached = *ballots[i].point
		if before := v.on(row); before != nil && ballots[i].need > 0 && p.same(before.value, ballots[i].value) {
			ballots[i].point = before.point
		}
	}
}

// locate reports whether a row's winning ballot has a point that is sure, and then moves the readers there.
//
// Each count is the third lowest among the authorities that gave the answer, so it is no earlier than an honest one's.
// It is sure once three have come so far, since it is then not made up. Five equal answers always do, and so do three equal points.
func (p *poll[V]) locate(row int, winner *ballot[V]) bool {
	honest := believed(p.group)
	if !p.locator.wanted || winner.need < honest {
		return true // The answer has its point in it.
	}
	var agreeing [protocol.Authorities]*Point
	for i := range p.voters {
		if b := p.voters[i].on(row); b != nil && p.same(b.value, winner.value) {
			agreeing[i] = b.point
		}
	}
	sure, known := p.locator.found[agreeing]
	if known {
		return sure
	}
	var given, reached []Point
	for i := range p.voters {
		reached = append(reached, p.voters[i].reached)
		if agreeing[i] != nil {
			given = append(given, *agreeing[i])
		}
	}
	point := nthLowest(given, honest)
	sure = nthLowest(reached, len(reached)+1-honest).Includes(point)
	if sure {
		p.locator.readers.saw(point.Counts())
	}
	p.locator.found[agreeing] = sure
	return sure
}

// nthLowest returns the point that has, for each mark, the nth lowest count among some points. The lowest is the first.
func nthLowest(points []Point, n int) Point {
	byMark := map[api.Mark][]uint64{}
	for i, point := range points {
		for mark, count := range point.Counts() {
			if byMark[mark] == nil {
				byMark[mark] = make([]uint64, len(points))
			}
			byMark[mark][i] = count
		}
	}
	chosen := map[api.Mark]uint64{}
	for mark, counts := range byMark {
		slices.Sort(counts)
		chosen[mark] = counts[n-1]
	}
	return api.PointOf(chosen)
}
