package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/base/idle"
)

const (
	tickEvery   = 25 * time.Millisecond
	statusEvery = 4 // Ticks.
	// helpFor is how long the driver goes on ticking after a status that shows a peer in need of its own.
	helpFor = 3 * statusEvery * tickEvery

	// One peer's messages may weigh this much in the inbox, and as much again while
	// they are held. A message weighs its length and messageWeight more.
	maxPeerWeight = 16 << 20
	messageWeight = 16 << 10
)

type message struct {
	from   int
	tenure uint32 // Of its sender, as of its arrival.
	weight int64
	body   any
}

// peer is what the driver knows about another node.
type peer struct {
	tenure      uint32 // Of the holder whom all this is about.
	replacing   bool   // See Config.Replacing.
	status      status
	height      uint64 // The last block that it seems to have.
	heardAt     time.Time
	fresh       bool   // It has answered since this node started.
	wasVoting   bool   // In that first answer.
	lowest      uint64 // The lowest height that it has reported since then.
	empty       bool   // See guard.go.
	probed      bool   // The guard has asked it for a block.
	repairAt    time.Time
	nextBlockAt time.Time // When repair may next send it a block.
	failedAt    time.Time // When it last left a request unanswered.
	withheldAt  time.Time // The same, for a request of earlier blocks.
	forgedAt    int64     // The last height at which it sent a quorum with a forged vote.

	allegiance // See astray.go.

	recall *inquiry // See recall.go.

	lacking position  // The last round whose block it lacked.
	copies  int       // How often it has been sent that block.
	copyAt  time.Time // When it may next be.

	nextPeriodAt time.Time     // When it may be sent the same period again.
	period       types.BlockID // The block of the last period that it sent.
	claimed      fetched       // Its answer, while that is in doubt.

	held       []message // For heights and rounds that we have not reached.
	heldWeight int64
}

// given names something handed to the consensus at this height. Each is handed over
// once, which bounds what a peer can make us write to the WAL.
type given struct {
	from  int // A peer, or one of the two values below.
	round int32
	kind  cmtproto.SignedMsgType
	index int32
}

const (
	fromAnyQuorum = -1 - iota
	fromMajority
)

// driver is the goroutine between the network and the consensus.
type driver struct {
	*Log
	engine *engine // Nil while this node only follows.
	nonce  uint64
	known  []peer
	ticks  int

	announcedAt time.Time
	helpUntil   time.Time
	arrivals    arrivals

	at      position // The height and round for which messages were last released.
	atSince time.Time
	given   map[given]bool
	support map[candidate]*support
	replies chan reply
	guardian
	recaller
	genealogist
	fetcher
	earlier backfiller
}

func newDriver(l *Log) *driver {
	d := &driver{Log: l, nonce: rand.Uint64() | 1, known: make([]peer, len(l.peers)), given: map[given]bool{}}
	d.answers = make(chan answer)
	d.replies = make(chan reply)
	d.support = map[candidate]*support{}
	d.openedAt = l.top()
	d.sure = l.cfg.Founding && d.openedAt == 0
	return d
}

// members leaves out the outgoing validator.
func (d *driver) members() []peer { return d.known[:d.chain.size] }

// forgetReplaced starts afresh with each peer that has been or is being replaced, so that the retired key bears nobody out.
func (d *driver) forgetReplaced() {
	for i := range d.known {
		replacing := i < d.chain.size && d.cfg.Replacing(i) // The tenure rises before this turns false, so it is read afterwards.
		p, tenure := &d.known[i], d.peers[i].tenure.Load()
		if p.tenure == tenure && p.replacing == replacing {
			continue
		}
		*p = peer{tenure: tenure, replacing: replacing, held: p.held, heldWeight: p.heldWeight}
		if call := slices.IndexFunc(d.open, func(f *fetch) bool { return f.Peer == i }); call >= 0 {
			d.open[call].cancel()
			d.open = slices.Delete(d.open, call, call+1)
		}
	}
}

func (d *driver) run() {
	defer close(d.stopped)
	defer d.calls.Wait()
	defer d.stopEngine()
	timer := time.NewTimer(tickEvery)
	defer timer.Stop()
	d.announce()
	resting, ticked := false, false
	for d.ctx.Err() == nil {
		d.review()
		if ticked || resting != d.mayRest() {
			resting = d.mayRest()
			ticked = false
			timer.Reset(d.untilTick(resting))
		}
		select {
		case m := <-d.inbox:
			d.peers[m.from].queued.Add(-m.weight)
			d.handle(m)
		case a := <-d.answers:
			if a.kind == kindEarlier {
				d.onEarlier(a)
			} else if !d.onProbe(a) && !d.onComparison(a) {
				d.onAnswer(a)
			}
		case r := <-d.replies:
			d.onReply(r)
		case <-timer.C:
			ticked = true
			d.tick()
		case <-d.nudge:
		case <-d.ctx.Done():
		}
	}
}

// mayRest reports whether nothing is under way, here or at a peer that relies on this node. The driver then
// ticks only to send its status once in each idle.RestPeriod. Whatever ends the rest also wakes the driver.
func (d *driver) mayRest() bool {
	v, height := d.view.Load(), d.top()
	if v == nil || !v.idle() || !d.guarded || !d.pool.empty() || len(d.open)+len(d.earlier.open) > 0 || d.doubted != 0 || time.Now().Before(d.helpUntil) {
		return false
	}
	for i := range d.known {
		if d.known[i].height > height && d.reachable(i) {
			return false
		}
	}
	return true
}

func (d *driver) untilTick(resting bool) time.Duration {
	if !resting {
		return tickEvery
	}
	return min(time.Until(d.announcedAt.Truncate(idle.RestPeriod).Add(idle.RestPeriod)), idle.RestPeriod)
}

// review does whatever the last event has made possible.
func (d *driver) review() {
	d.forgetReplaced()
	if height := d.damagedAt.Swap(0); height != 0 {
		d.dropDamaged(height)
	}
	d.reviewFork()
	d.compareHistories()
	d.recall()
	d.guard()
	d.backfill()
	if d.full.Load() {
		d.stopEngine()
		d.cancelFetches(maxHeight + 1)
	} else {
		d.fetch()
		if d.abstains.Load() {
			d.stopEngine()
		} else if d.engine == nil && d.mayVote.Load() && !d.farBehind() && d.sureOfItsVotes() {
			d.startEngine()
		}
	}
	d.reviewDebts()
	d.release()
}

func (d *driver) tick() {
	if d.ticks%statusEvery == 0 && d.cfg.Slow(d.cfg.Self) {
		d.pool.dropAddedBefore(time.Now().Add(-keptWhileSlow))
	}
	if due := d.pool.tick(time.Now(), d.at.Round > 0); len(due) > 0 {
		d.broadcast(frame(kindEntries, due...))
	}
	if d.engine != nil {
		d.engine.timer.review() // The proposer may have died meanwhile.
		d.reviewWithheld()
		d.reviewStandIn()
	}
	d.ticks++
	if d.ticks%statusEvery == 0 || !d.announcedAt.Truncate(idle.RestPeriod).Equal(time.Now().Truncate(idle.RestPeriod)) {
		d.announce()
	}
}

func (d *driver) startEngine() {
	height := d.top()
	if d.signer.last.Height > int64(height)+1 {
		// We have lost blocks. Voting here is ruled out, and starting would drop the
		// WAL of the height at which we last signed.
		return
	}
	var last *decided
	if height > 0 {
		b, err := d.store.load(height)
		if errors.Is(err, errDamaged) {
			d.reportDamage(height)
			return
		}
		if err == nil {
			last, err = d.chain.decodeDecided(b.record)
		}
		if errors.Is(err, errUnknownPeriod) {
			return // Its period was lost, and peers will send it again.
		}
		if err == nil {
			err = d.notePeriod(last)
		}
		if err != nil {
			d.fail(fmt.Errorf("loading block %d, which may belong to another group: %w", height, err))
			return
		}
	}
	engine, err := startEngine(d.Log, last)
	if err != nil {
		d.fail(fmt.Errorf("starting the consensus: %w", err))
		return
	}
	d.engine = engine
	d.at = position{}
	d.announce()
}

func (d *driver) stopEngine() {
	if d.engine != nil {
		d.engine.stop()
		d.engine = nil
	}
}

func (d *driver) handle(m message) {
	d.forgetReplaced()
	seated := m.tenure == d.known[m.from].tenure && !d.known[m.from].replacing
	switch body := m.body.(type) {
	case status:
		if seated {
			d.onStatus(m.from, body)
		}
	case *decided:
		if seated && !d.known[m.from].astray() {
			d.onPeriod(m.from, body)
		}
	default:
		p := &d.known[m.from]
		p.height = max(p.height, uint64(m.height()-1))
		if votes, _ := body.(ballot); len(votes) == 1 && d.chain.voter(votes[0]) == m.from && !p.astray() {
			d.heardVotes.note(m.from, votes[0])
		}
		d.release()
		if d.deliver(m) {
			return
		}
		// The newest are kept, as fetching makes up for the oldest.
		p.held = append(p.held, m)
		p.heldWeight += m.weight
		for p.heldWeight > maxPeerWeight {
			p.heldWeight -= p.held[0].weight
			p.held[0] = message{}
			p.held = p.held[1:]
		}
	}
}

// height is that of a proposal or ballot.
func (m message) height() int64 {
	if p, ok := m.body.(proposed); ok {
		return p.proposal.Height
	}
	return m.body.(ballot)[0].Height
}

// release delivers the held messages whose height and round have come.
func (d *driver) release() {
	at := position{Height: int64(d.top()) + 1, Round: -1}
	if v := d.view.Load(); v != nil {
		at = position{Height: v.height, Round: v.round}
	}
	if at == d.at {
		return
	}
	if at.Height != d.at.Height {
		clear(d.given)
		clear(d.support)
	}
	d.atSince = time.Now()
	d.at = at
	for i := range d.known {
		p := &d.known[i]
		p.held = slices.DeleteFunc(p.held, func(m message) bool {
			done := d.deliver(m)
			if done {
				p.heldWeight -= m.weight
			}
			return done
		})
	}
}

// deliver reports false if the message is too early, as CometBFT would drop it.
func (d *driver) deliver(m message) bool {
	if m.height() < d.at.Height || d.known[m.from].astray() {
		return true
	}
	if m.height() > d.at.Height || d.engine == nil {
		return false
	}
	if p, ok := m.body.(proposed); ok {
		return d.deliverProposal(m.from, p)
	}
	return d.deliverBallot(m.from, m.body.(ballot))
}

func (d *driver) deliverProposal(from int, p proposed) bool {
	if !d.follows(from, p.block, p.block.LastCommit) {
		return true // CometBFT would panic if a quorum backed it.
	}
	if p.proposal.Round > d.at.Round {
		return false
	}
	v := d.view.Load()
	key := given{from: from, round: d.at.Round, kind: cmtproto.ProposalType}
	switch {
	case v.height != d.at.Height || v.hasBlock():
		return true
	case !v.complete && v.parts.HasHeader(p.parts.Header()):
		// The votes call for this block, whoever proposed it and whenever.
		key.index = 1
	case p.proposal.Round < d.at.Round:
		return true
	}
	if d.once(key) {
		d.engine.addProposal(p)
	}
	return true
}

func (d *driver) deliverBallot(from int, votes ballot) bool {
	round, kind := votes[0].Round, votes[0].Type
	if len(votes) >= d.chain.quorum {
		// A quorum proves that its round was reached, however far ahead that is.
		key := given{from: fromMajority, round: round, kind: kind}
		if slices.ContainsFunc(votes, func(v *types.Vote) bool { return !v.BlockID.Equals(votes[0].BlockID) }) {
			key.from = fromAnyQuorum
		}
		if !d.given[key] {
			if d.isQuorum(from, votes) {
				d.given[key] = true
				for _, vote := range votes {
					d.give(from, vote, key.from == fromMajority)
				}
			}
			return true
		}
	}
	if round > d.at.Round+1 {
		return false
	}
	for _, vote := range votes {
		if d.once(given{from: from, round: round, kind: kind, index: vote.ValidatorIndex}) {
			d.give(from, vote, false)
		}
	}
	return true
}

// isQuorum verifies the votes of what a peer calls a quorum. Every honest peer's messages wait meanwhile,
// so a peer that has forged one gets no other verified at that height. An honest peer never forges any.
func (d *driver) isQuorum(from int, votes ballot) bool {
	p, height := &d.known[from], votes[0].Height
	if p.forgedAt == height {
		return false
	}
	if slices.ContainsFunc(votes, d.chain.forged) {
		p.forgedAt = height
		return false
	}
	return true
}

func (d *driver) once(key given) bool {
	first := !d.given[key]
	d.given[key] = true
	return first
}
