package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"
)

// withSeveralSegments returns a running group of four, each of which has its blocks in at least four files.
func withSeveralSegments(t *testing.T) *cluster {
	t.Parallel()
	c := newCluster(t, 4).startAll()
	c.nodes[0].order(20, 200_000)
	c.converge()
	return c
}

// stopAndLose stops a node, and removes one of its files of blocks. It returns the first height that was in that
// file, the first after it, and the last of the log.
func (n *node) stopAndLose(file int) (from, to, top uint64) {
	l := n.log.Load()
	n.stop()
	lost := l.store.segments[file]
	n.c.check(os.Remove(l.store.path(lost.first)))
	return lost.first, lost.next(), l.Height()
}

func (c *cluster) wantStored(l *Log, from, to uint64) {
	c.Helper()
	for height := from; height <= to; height++ {
		if _, err := l.store.load(height); err != nil {
			c.Fatalf("block %d was sound, and now: %v", height, err)
		}
	}
}

func TestLostFirstBlocksArePutBackWhileTheNodeVotes(t *testing.T) {
	c := withSeveralSegments(t)
	n := c.nodes[3]
	_, base, _ := n.stopAndLose(0)
	c.nodes[0].stop()
	n.start()
	n.order(1, 100)
	l := n.log.Load()
	if l.Status().Base != base {
		t.Fatal("no blocks were lost")
	}
	c.eventually("the first blocks back", func() bool {
		l.Backfill(1)
		return l.Status().Base == 1
	})
	n.order(1, 100)
	c.converge()

	c.stopAll()
	c.wantStored(n.open(), 1, l.Height())
}

// All the peers say that they have the first blocks. One gives true blocks from elsewhere, and the others give none.
func TestNoBlockIsDiscardedOnThePeersWord(t *testing.T) {
	c := withSeveralSegments(t)
	n := c.nodes[3]
	_, base, top := n.stopAndLose(0)
	var calls atomic.Int64
	for i, peer := range c.nodes[:3] {
		reply := []byte{kindBlocks}
		if i == 0 { // It is made now, since a call may still come as the peer is being closed.
			reply = must(peer.log.Load().Serve(encodeRequest(kindEarlier, base-1)))
		}
		peer.replyWith(func([]byte) []byte {
			calls.Add(1)
			return reply
		})
	}
	l := n.open()
	c.eventually("every peer asked, and one asked again", func() bool {
		l.Backfill(1)
		if c.wantStored(l, base, top); l.Status().Base != base {
			t.Fatalf("the log now begins at %d, and not at %d", l.Status().Base, base)
		}
		return calls.Load() > 3
	})
}

func TestTheBlocksAroundAGapAreKept(t *testing.T) {
	c := withSeveralSegments(t)
	n := c.nodes[3]
	from, to, top := n.stopAndLose(1)
	c.stopAll()
	l := n.open()
	c.wantStored(l, 1, from-1)
	c.wantStored(l, to, top)

	c.nodes[0].start()
	c.nodes[1].start()
	c.record(n, n.read(from))
	c.eventually("the gap filled", func() bool { return l.Status().Base == 1 })
	c.stopAll()
	c.wantStored(n.open(), 1, top)
}

func TestAGapThatThePeersHavePrunedCountsAsPruned(t *testing.T) {
	c := withSeveralSegments(t)
	n := c.nodes[3]
	from, to, _ := n.stopAndLose(1)
	for _, peer := range c.nodes[:3] {
		peer.log.Load().Prune(maxHeight)
	}
	l := n.open()
	if _, err := l.Read(t.Context(), from); !errors.Is(err, PrunedError{Base: to}) {
		t.Errorf("block %d gives %v, and the log is unbroken from %d", from, err, to)
	}
	l.Prune(to)
	if _, err := os.Stat(l.store.path(1)); err == nil || l.store.hasGap() {
		t.Error("the blocks before the gap were not pruned")
	}
}

// No peer is running, so whatever the node discards stays lost.
func TestDamageFoundWhileRunningCostsOneBlock(t *testing.T) {
	c := withSeveralSegments(t)
	c.stopAll()
	n := c.nodes[3]
	l := n.open()
	top, first, last := l.Height(), l.store.segments[0], l.store.last()
	damage := func(seg *segment, height uint64) {
		c.flip(l.store.path(seg.first), seg.offsets[height-seg.first]+20)
		c.eventually("the damage found", func() bool {
			_, _ = l.Serve(encodeRequest(kindRequest, height))
			_, err := l.store.load(height)
			return !errors.Is(err, errDamaged)
		})
	}
	damage(first, 2)
	c.wantStored(l, 1, 1)
	c.wantStored(l, 3, top)
	if l.Short() {
		t.Error("the log is called short, though it has its last block")
	}

	// The node may have answered by its last block, so nothing that has not come as far may count as up to date.
	damage(last, top)
	c.wantStored(l, 3, top-1)
	if l.Height() != top || !l.Short() {
		t.Errorf("it had block %d, and now its height is %d (short: %v)", top, l.Height(), l.Short())
	}

	n.stop()
	c.wantStored(n.open(), 3, top-1)
	n.stop()
	c.startAll().converge()
	c.eventually("every block back", func() bool { return n.log.Load().Status().Base == 1 })
	c.converge()
}

func TestAShortLogIsWholeOnceItHasItsLastBlockAgain(t *testing.T) {
	s, err := openStore(t.TempDir(), provesAll, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	block := func(height uint64) stored { return stored{Block: Block{Height: height}, record: []byte("a block")} }
	if err := errors.Join(s.append(block(1), block(2)), s.excise(2)); err != nil || !s.short.Load() {
		t.Fatalf("the log is not short (%v)", err)
	}
	if err := s.append(block(2)); err != nil || s.short.Load() {
		t.Fatalf("the log is still short (%v)", err)
	}
}

// No peer is running, so whatever the start discards stays lost.
func TestDamageFoundAtAStartCostsOnlyTheDamagedBlocks(t *testing.T) {
	c := withSeveralSegments(t)
	n := c.nodes[3]
	n.order(1, segmentSize) // This ends a file, so the next blocks share the last one.
	n.order(4, 100)
	c.converge()
	s := n.log.Load().store
	c.stopAll()
	top, first, second, last := s.highest(), s.segments[0], s.segments[1], s.last()
	lost := map[uint64]*segment{2: first, 4: first, second.first: second, top - 2: last}
	for height, seg := range lost {
		c.flip(s.path(seg.first), seg.offsets[height-seg.first]+6) // in the record's length
	}
	for range 2 {
		l := n.open()
		for height := uint64(1); height <= top; height++ {
			if lost[height] == nil {
				c.wantStored(l, height, height)
			}
		}
		n.stop()
	}
	c.startAll().converge()
	c.eventually("every block back", func() bool { return n.log.Load().Status().Base == 1 })
	n.order(1, 100)
	c.converge()
}

// A member chooses the bytes of an entry, and may give them the shape of a record.
func TestNothingBehindDamageIsTakenWithoutAQuorumsSignatures(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).startAll()
	n := c.nodes[0]
	n.order(5, 100)
	c.converge()
	s := n.log.Load().store
	c.stopAll()
	unsigned, err := s.load(3)
	c.check(err)
	b, err := c.chain.decodeDecided(unsigned.record)
	c.check(err)
	for _, sig := range b.commit.Signatures {
		unsigned.record = bytes.ReplaceAll(unsigned.record, sig.Signature, make([]byte, len(sig.Signature)))
	}
	misplaced, err := s.load(5)
	c.check(err)

	torn := slices.Concat(must(os.ReadFile(s.path(1)))[:s.last().offsets[1]], make([]byte, 2*sealSize))
	torn = seal(torn, binary.BigEndian.AppendUint64(nil, 3), unsigned.record)
	torn = seal(torn, binary.BigEndian.AppendUint64(nil, 4), misplaced.record)
	c.check(os.WriteFile(s.path(1), torn, 0o600))
	if got := n.open().Status(); got.Base != 1 || got.Height != 1 {
		t.Errorf("only the first block is true, and the log has blocks %d to %d", got.Base, got.Height)
	}
}

// provesAll suits a store whose records are not real blocks.
func provesAll([]byte, uint64) bool { return true }

// Blocks 1 and 2 are from before a restart, so only the later ones are in memory. Every file then rots.
func TestDroppingADamagedBlockLosesNoneThatIsInMemory(t *testing.T) {
	dir := t.TempDir()
	var s *store
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	restart := func() {
		var err error
		if s != nil {
			must(s.close())
		}
		s, err = openStore(dir, provesAll, slog.New(slog.DiscardHandler))
		must(err)
	}
	block := func(height uint64) stored {
		return stored{Block: Block{Height: height}, record: bytes.Repeat([]byte{byte(height)}, segmentSize/4)}
	}
	const top = 10
	restart()
	for height := uint64(1); height <= top; height++ {
		if must(s.append(block(height))); height == 2 {
			restart()
		}
	}
	must(errors.Join(os.WriteFile(s.path(1), nil, 0o600), os.WriteFile(s.path(5), nil, 0o600), os.WriteFile(s.path(9), nil, 0o600)))
	must(s.excise(2))
	for height := uint64(3); height <= top; height++ {
		must(s.mend(height))
	}
	restart()
	defer s.close()
	for height := uint64(3); height <= top; height++ {
		if b, err := s.load(height); err != nil || !bytes.Equal(b.record, block(height).record) {
			t.Errorf("block %d is lost (%v)", height, err)
		}
	}
}
