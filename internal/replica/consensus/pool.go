package consensus

import (
	"bytes"
	"cmp"
	"container/list"
	"sync"
	"time"
)

const (
	// Each node has this much room in the pool for urgent entries, and as much
	// again for the rest. An entry weighs its length and entryWeight more.
	maxShare    = 8 << 20
	entryWeight = 1 << 10

	forwardAfter = 50 * time.Millisecond
	resendAfter  = 300 * time.Millisecond // It doubles each time, up to maxDoublings.
	maxDoublings = 4
	maxForward   = 128 << 10 // The weight sent in one tick.
	// An ordered key is remembered for between one and two of these, or two ticks of a driver at rest.
	memorySpan = 600 * time.Millisecond

	// A block costs every node as much processor time as several hundred obligations from a venue, however little
	// is in it. So once promptBlocks have begun in quick succession, entries that can wait begin only one in each blockPeriod.
	blockPeriod  = 40 * time.Millisecond
	promptBlocks = 32
)

type pending struct {
	entry     []byte
	source    int
	class     int  // 0 is urgent.
	pressing  bool // It begins a block at once.
	batch     bool
	forwardAt time.Time // Only for this node's own entries.
	resends   int
	addedAt   time.Time
	own       *list.Element // Its place in pool.own, if it has one.
}

func (p *pending) weight() int { return len(p.entry) + entryWeight }

// pool holds the entries that wait to be ordered.
type pool struct {
	self     int
	arrived  chan struct{}
	canWait  func(entry []byte) bool // It may be nil.
	isBatch  func(entry []byte) bool // Likewise.
	withheld func(entry []byte) bool // Likewise.
	tempo    tempo

	mu        sync.Mutex
	queues    [2]list.List
	own       [2]list.List // Those of queues that this node sends, so that a tick need not walk its peers' backlogs.
	byKey     map[[32]byte]*list.Element
	shares    [][2]int
	recent    [2]map[[32]byte]*pending // Lately ordered keys, with the entry if it was waiting here.
	rotatedAt time.Time
	held      bool
	// summoned says that a peer has voted for the next block. One Byzantine node can do that at every height, so it counts as an entry that can wait.
	summoned bool
	// From urgentFrom on, unless that is zero, other entries wait and begin no block.
	urgentFrom time.Time
	pressing   int // So many of the entries are.
	batches    int // Likewise.
	// nextBlockAt is when entries that can wait may next begin a block, and alarm goes off then if any are waiting.
	nextBlockAt time.Time
	alarm       *time.Timer
}

func newPool(self, nodes int) *pool {
	return &pool{
		self:    self,
		arrived: make(chan struct{}, 1),
		byKey:   map[[32]byte]*list.Element{},
		shares:  make([][2]int, nodes),
		recent:  [2]map[[32]byte]*pending{{}, {}},
	}
}

// add queues an entry, unless its key is waiting or was ordered a moment ago.
func (p *pool) add(source int, key [32]byte, urgent bool, entry []byte, sent bool) (added, full bool) {
	e := &pending{entry: entry, source: source, class: 1, addedAt: time.Now(), forwardAt: time.Now().Add(forwardAfter + transferTime(len(entry)))}
	if urgent {
		e.class = 0
	}
	e.pressing = p.canWait == nil || !p.canWait(entry)
	e.batch = p.isBatch != nil && p.isBatch(entry)
	if sent {
		e.forwardAt = time.Now().Add(resendAfter + transferTime(len(entry)))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.known(key) {
		return false, false
	}
	if p.shares[source][e.class]+e.weight() > maxShare {
		return false, true
	}
	p.shares[source][e.class] += e.weight()
	p.byKey[key] = p.queues[e.class].PushBack(e)
	if source == p.self {
		e.own = p.own[e.class].PushBack(e)
	}
	if e.pressing {
		p.pressing++
	}
	if e.batch {
		p.batches++
	}
	p.wake()
	return true, false
}

// due reports whether the entries or a peer call for a block now. If they will do so later, it sets the alarm. It needs the lock.
func (p *pool) due() bool {
	waiting := !p.held && len(p.byKey) > 0 && (!p.urgentOnly() || p.queues[0].Len() > 0)
	if !waiting && !p.summoned {
		return false
	}
	wait := time.Until(p.nextBlockAt)
	if waiting && p.batches > 0 {
		_, at := p.tempo.next()
		wait = min(wait, time.Until(at))
	}
	switch {
	case waiting && p.pressing > 0 || wait <= 0:
		return true
	case p.alarm == nil:
		p.alarm = time.AfterFunc(wait, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.wake()
		})
	default:
		p.alarm.Reset(wait)
	}
	return false
}

// wake tells an idle consensus if a block is due. It needs the lock.
func (p *pool) wake() {
	if p.due() {
		signal(p.arrived)
	}
}

// began notes that the consensus has begun a block, for whatever reason. However
// quickly others begin them, no entry is put off for longer than blockPeriod.
func (p *pool) began(t time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.summoned = false
	p.tempo.began(t)
	credit := min(max(t.Sub(p.nextBlockAt), 0), promptBlocks*blockPeriod)
	p.nextBlockAt = t.Add(blockPeriod - credit)
}

// knows reports whether add would ignore the key.
func (p *pool) knows(key [32]byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.known(key)
}

func (p *pool) known(key [32]byte) bool {
	_, young := p.recent[0][key]
	_, old := p.recent[1][key]
	return p.byKey[key] != nil || young || old
}

func (p *pool) ordered(key [32]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	waiting := cmp.Or(p.recent[0][key], p.recent[1][key]) // A block may hold a key twice.
	if element := p.byKey[key]; element != nil {
		waiting = element.Value.(*pending)
	}
	p.recent[0][key] = waiting
	p.remove(key)
}

// requeue forgets that a key was ordered, and puts its entry back if that had been waiting here.
func (p *pool) requeue(key [32]byte) {
	p.mu.Lock()
	e := cmp.Or(p.recent[0][key], p.recent[1][key])
	p.mu.Unlock()
	p.forget(key)
	if e != nil {
		p.add(e.source, key, e.class == 0, e.entry, true)
	}
}

// discard takes out exactly this entry, and lets another with its key be added.
func (p *pool) discard(key [32]byte, entry []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if element := p.byKey[key]; element != nil && bytes.Equal(element.Value.(*pending).entry, entry) {
		p.remove(key)
	}
}

func (p *pool) withdraw(key [32]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.remove(key)
}

func (p *pool) dropAddedBefore(t time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, element := range p.byKey {
		if element.Value.(*pending).addedAt.Before(t) {
			p.remove(key)
		}
	}
}

func (p *pool) all() (entries [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, element := range p.byKey {
		entries = append(entries, element.Value.(*pending).entry)
	}
	return entries
}

func (p *pool) remove(key [32]byte) {
	if element := p.byKey[key]; element != nil {
		e := element.Value.(*pending)
		p.queues[e.class].Remove(element)
		if e.own != nil {
			p.own[e.class].Remove(e.own)
		}
		p.shares[e.source][e.class] -= e.weight()
		if e.pressing {
			p.pressing--
		}
		if e.batch {
			p.batches--
		}
		delete(p.byKey, key)
	}
}

// forget lets a key that was ordered a moment ago be added again.
func (p *pool) forget(key [32]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.recent[0], key)
	delete(p.recent[1], key)
}

// ownWeight is that of this node's entries which are not urgent.
func (p *pool) ownWeight() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shares[p.self][1]
}

func (p *pool) empty() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.byKey) == 0
}

func (p *pool) hold(held bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held = held
	p.wake()
}

// urgentOnly needs the lock.
func (p *pool) urgentOnly() bool { return !p.urgentFrom.IsZero() && !time.Now().Before(p.urgentFrom) }

func (p *pool) setUrgentFrom(t time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.urgentFrom = t
	p.wake()
}

// summon says whether a peer has voted for the next block.
func (p *pool) summon(voted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.summoned = voted
}

// ready returns a channel that yields once a block is due.
func (p *pool) ready() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due() {
		return now
	}
	select {
	case <-p.arrived: // That entry has gone, and must not cause an empty block.
	default:
	}
	return p.arrived
}

// oldest returns the entries for a block of the given size, leaving them queued.
// The first is taken whatever its size. A small block also takes one urgent entry beyond its room, since
// a cycle waits for both ledgers' receipts, and the long one would otherwise follow the short one by a block.
func (p *pool) oldest(room int) (entries [][]byte) {
	const framing = 8
	stretches := room <= MaxEntry // It then stays far below maxBlock.
	p.mu.Lock()
	defer p.mu.Unlock()
	for class := range p.queues {
		if class > 0 && p.urgentOnly() {
			break
		}
		for element := p.queues[class].Front(); element != nil; element = element.Next() {
			entry := element.Value.(*pending).entry
			if size := len(entry) + framing; size > room && class == 0 && stretches {
				stretches = false
			} else {
				room -= size
			}
			if room < 0 && len(entries) > 0 || len(entries) == maxEntries {
				return entries
			}
			entries = append(entries, entry)
		}
	}
	return entries
}

// tick forgets old keys, and returns this node's entries that are due to be sent.
// Peers' entries are not passed on: they get in when it is our turn to propose.
// While rounds are failing, long entries are kept back: their copies would crowd out the proposals.
func (p *pool) tick(t time.Time, roundsFailing bool) (due [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if t.Sub(p.rotatedAt) >= memorySpan {
		p.recent = [2]map[[32]byte]*pending{{}, p.recent[0]}
		p.rotatedAt = t
	}
	room := maxForward
	for class := range p.own {
		for element := p.own[class].Front(); element != nil; element = element.Next() {
			e := element.Value.(*pending)
			if roundsFailing && len(e.entry) > maxPromptMessage {
				e.forwardAt = t.Add(transferTime(len(e.entry)))
			}
			if t.Before(e.forwardAt) {
				continue
			}
			if p.withheld != nil && p.withheld(e.entry) {
				e.forwardAt = t.Add(forwardAfter)
				continue
			}
			room -= e.weight()
			if room < 0 && len(due) > 0 {
				return due
			}
			e.forwardAt = t.Add((resendAfter + transferTime(len(e.entry))) << min(e.resends, maxDoublings))
			e.resends++
			due = append(due, e.entry)
		}
	}
	return due
}

// now is a channel that is always ready.
var now = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()
