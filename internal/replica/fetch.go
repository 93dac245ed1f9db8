package replica

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/pace"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

const (
	maxBlob = blob.MaxSize
	// A call asks for at most blobsPerCall, and its reply stops after replyBytes.
	blobsPerCall = 256
	// On a thin link, longer replies look slow to package pace more often, and are then fetched twice.
	replyBytes = 2 << 20
	// CallTimeout ends a call whose reply is short, or comes from this node's own processes.
	CallTimeout = 20 * time.Second
	// bulkTimeout is how long a peer may be silent before another is asked for a great deal.
	bulkTimeout = time.Second
	// maxBulkFetches is how many such fetches all of a process's state machines have going at once, on a link that can bear them.
	maxBulkFetches = 8
	// silentTimeouts is how many timeouts a silent peer is waited for, once all have been asked.
	silentTimeouts = 20
)

// A Fetcher keeps this node's blobs, and gets from other nodes whatever is too long to come unasked.
type Fetcher struct {
	*Self
	Blobs *blob.Store
	// lasting has the blobs that are as old as archived days, and that a rebuild needs all the same.
	lasting *blob.Store
	// Unordered has the batches that are not among the blobs until a state machine needs them.
	Unordered Unordered

	siblings    Siblings
	coldStorage *coldStorage
	pairing     sync.Mutex    // held while the folders' tokens are read or changed
	recalling   chan struct{} // has a place for the call that readers of history may make
	pace        pace.Meter
	bulk        bulkFetches
	scrubbing   sync.Mutex // held through each pause of a scrub, so that they add up
}

func openFetcher(self *Self, siblings Siblings) (*Fetcher, error) {
	c := self.Config
	blobs, err := blob.Open(filepath.Join(c.DataDir, "blobs"))
	if err != nil {
		return nil, err
	}
	lasting, err := blob.Open(filepath.Join(c.DataDir, "lasting"))
	if err != nil {
		return nil, errors.Join(err, blobs.Close())
	}
	f := &Fetcher{
		Self: self, Blobs: blobs, lasting: lasting, siblings: siblings, recalling: make(chan struct{}, 1),
		coldStorage: newColdStorage(cmp.Or(c.ArchiveDir, filepath.Join(c.DataDir, "archive"))),
	}
	f.coldStorage.chosen = c.ArchiveDir != ""
	self.Go(f.watchColdStorage)
	self.Links.Serve(TopicBlobs, self.ForPeers(f.ServeBlobs))
	return f, f.Unordered.Open(filepath.Join(c.DataDir, "blobs", "unordered"))
}

// AskAround calls the nodes of a group in random order until accept likes a reply, and then cancels the
// other calls. It asks a further peer only when the replies under way are too slow, as package pace
// judges by the timeout. If nobody could help, it pauses before it returns, so callers may simply loop.
func (f *Fetcher) AskAround(ctx context.Context, g protocol.Group, topic transport.Topic, request []byte, timeout time.Duration, accept func(reply []byte) bool) {
	f.askAround(ctx, g, topic, request, timeout, accept, func(int) {})
}

// askAround calls exhausted, perhaps many times, when it has no peer left to ask and is not happy with any.
// It passes how many calls are still open.
func (f *Fetcher) askAround(ctx context.Context, g protocol.Group, topic transport.Topic, request []byte, timeout time.Duration, accept func(reply []byte) bool, exhausted func(open int)) {
	calls, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		download *pace.Download
		reply    []byte
	}
	unasked := f.inOrderOfAsking(g)
	answers := make(chan answer, g.Size())
	var open []*pace.Download
	askAgainAt := time.Now().Add(silentTimeouts * timeout)
	moving := func(d *pace.Download) bool { return d.Silence() < silentTimeouts*timeout }
	dripping := func(d *pace.Download) bool { return d.Silence() < silentTimeouts*timeout/2 }
	review := time.NewTicker(timeout / 4)
	defer review.Stop()
	// An honest peer's reply may be waiting behind others on a thin line, and giving it up would only add to those.
	for len(unasked) > 0 || slices.ContainsFunc(open, moving) || pace.IncludeHonest(open) {
		switch {
		case !f.pace.AllSlow(timeout, open...):
		case len(unasked) > 0:
			download := f.pace.Begin(unasked[0], paceGroup(g))
			unasked = unasked[1:]
			open = append(open, download)
			go func() {
				reply, _ := f.Links.Call(metered(calls, download), download.Peer, topic, request)
				answers <- answer{download: download, reply: reply}
			}()
		case time.Now().After(askAgainAt) && (slices.ContainsFunc(open, dripping) || pace.IncludeHonest(open)):
			// A peer that drips its reply must not keep us from those who had nothing a while ago, or were out of reach.
			unasked = slices.DeleteFunc(f.inOrderOfAsking(g), func(peer int) bool {
				return slices.ContainsFunc(open, func(d *pace.Download) bool { return d.Peer == peer })
			})
			askAgainAt = time.Now().Add(silentTimeouts * timeout)
		default:
			exhausted(len(open))
		}
		if ctx.Err() != nil {
			return // No further reply may be accepted.
		}
		select {
		case a := <-answers:
			open = slices.DeleteFunc(open, func(d *pace.Download) bool { return d == a.download })
			if len(a.reply) > 0 && accept(a.reply) {
				a.download.Won(open...)
				return
			}
			a.download.Failed()
		case <-review.C:
		case <-ctx.Done():
			return
		}
	}
	exhausted(0)
	idle.For(ctx, RetryInterval/4)
}

// metered returns a context under which a call tells a download of all that arrives.
func metered(ctx context.Context, d *pace.Download) context.Context {
	return transport.WithTraffic(transport.WithProgress(ctx, d.Progress), d.Traffic)
}

func paceGroup(g protocol.Group) pace.Group { return pace.Group{ID: int(g), Faults: g.Faults()} }

// inOrderOfAsking shuffles the live peers of a group, and puts last those that have lately wasted most time.
func (f *Fetcher) inOrderOfAsking(g protocol.Group) (live []int) {
	demotions := map[int]time.Duration{}
	peers := f.Peers(g)
	for _, i := range rand.Perm(len(peers)) {
		if peer := int(peers[i]); f.Links.Alive(peer) {
			live = append(live, peer)
			demotions[peer] = f.pace.Demotion(peer)
		}
	}
	slices.SortStableFunc(live, func(a, b int) int { return cmp.Compare(demotions[a], demotions[b]) })
	return live
}

// bulkFetches admits as many long fetches as the link can bear, up to maxBulkFetches, in the order in which they come.
type bulkFetches struct {
	once  sync.Once
	front chan struct{} // holds a token while a fetch is the next to be admitted
	ended chan struct{}
	going atomic.Int64
	began time.Time // when the last was admitted; it needs front
}

// acquire waits for a turn, or for ctx to end. Calling release again does nothing.
func (b *bulkFetches) acquire(ctx context.Context, meter *pace.Meter) (release func()) {
	b.once.Do(func() {
		b.front = make(chan struct{}, 1)
		b.ended = make(chan struct{}, 1)
	})
	select {
	case b.front <- struct{}{}:
		defer func() { <-b.front }()
	case <-ctx.Done():
		return func() {}
	}
	for b.going.Load() == maxBulkFetches || !meter.HasRoom(int(b.going.Load()), time.Since(b.began)) {
		select {
		case <-b.ended:
		case <-time.After(RetryInterval / 4):
		case <-ctx.Done():
			return func() {}
		}
	}
	b.going.Add(1)
	b.began = time.Now()
	return sync.OnceFunc(func() {
		b.going.Add(-1)
		select {
		case b.ended <- struct{}{}:
		default:
		}
	})
}

// Blob returns a blob that a quorum of the group holds, and that a state machine needs. If this node lacks it,
// or its copy is damaged, it gets one from a peer. Either way it is then in the data folder.
func (f *Fetcher) Blob(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	return f.blob(ctx, hash, RetryInterval)
}

func (f *Fetcher) blob(ctx context.Context, hash protocol.Hash, timeout time.Duration) ([]byte, error) {
	for {
		if data, ok := f.atHand(hash); ok {
			return data, nil
		}
		if data, ok := f.coldStorage.within(ctx, coldStorageGlance, hash); ok {
			return data, f.put(data)
		}
		if _, err := f.fetchBlobs(ctx, f.put, []protocol.Hash{hash}, timeout); err != nil {
			return nil, err
		}
	}
}

func (f *Fetcher) put(blobs ...[]byte) error {
	_, err := f.Blobs.Put(blobs...)
	return err
}

// putLasting stops the node if it fails, as any failed write to the data folder does. The store would refuse every later write.
func (f *Fetcher) putLasting(blobs ...[]byte) error {
	_, err := f.lasting.Put(blobs...)
	if err != nil {
		f.Fatal(fmt.Errorf("storing lasting records: %w", err))
	}
	return err
}

// atHand returns a blob that is in the data folder, and intact.
func (f *Fetcher) atHand(hash protocol.Hash) ([]byte, bool) {
	data, err := f.Blobs.Get(hash)
	if err != nil {
		data, err = f.lasting.Get(hash) // This comes second: a blob leaves the other store only after reaching it.
	}
	return data, err == nil
}

func (f *Fetcher) hasAtHand(hash protocol.Hash) bool {
	_, ok := f.atHand(hash)
	return ok
}

type nearbyKey struct{}

// An AskNearby is like [Siblings.AskForBlobs], for a process that is likely to have the blobs. It may ask nobody.
type AskNearby func(ctx context.Context, request []byte, accept func(reply []byte) bool)

// WithNearby returns a context under which the peers are asked only for the blobs that ask has not found.
func WithNearby(ctx context.Context, ask AskNearby) context.Context {
	return context.WithValue(ctx, nearbyKey{}, ask)
}

// fetchBlobs stores what one peer can give, or else another process of this node,
// and returns the hashes still missing.
func (f *Fetcher) fetchBlobs(ctx context.Context, put func(...[]byte) error, hashes []protocol.Hash, timeout time.Duration) ([]protocol.Hash, error) {
	if here, others := f.Unordered.divide(hashes); len(here) > 0 {
		return others, put(here...)
	}
	var got [][]byte
	missing, request := hashes, appendHashes(nil, hashes)
	accept := func(reply []byte) bool {
		blobs, _ := wire.Parse(reply, func(r *wire.Reader) [][]byte {
			blobs := make([][]byte, r.UpTo(uint64(len(hashes))))
			for i := range blobs {
				blobs[i] = r.Bytes()
			}
			return blobs
		})
		var right [][]byte
		var lacking []protocol.Hash
		for i, hash := range hashes {
			switch {
			case i < len(blobs) && sha256.Sum256(blobs[i]) == hash:
				right = append(right, blobs[i])
			case i < len(blobs) && len(blobs[i]) > 0:
				return false // An honest peer sends no wrong blob, and one right blob must not excuse any amount of padding.
			default:
				lacking = append(lacking, hash)
			}
		}
		got = right
		missing = lacking
		return len(got) > 0
	}
	if ask, ok := ctx.Value(nearbyKey{}).(AskNearby); ok {
		ask(ctx, request, accept)
	}
	if len(got) > 0 {
		return missing, put(got...)
	}
	release := func() {}
	if timeout >= bulkTimeout {
		release = f.bulk.acquire(ctx, &f.pace)
	}
	// The siblings are asked as soon as the peers are exhausted, though one of those may still be dripping a reply.
	asking, stop := context.WithCancel(ctx)
	defer stop()
	var askSiblingsAt time.Time
	f.askAround(asking, f.Group, TopicBlobs, request, timeout, accept, func(open int) {
		if open <= f.Group.Faults() { // With more, an honest peer is slow too, and a further fetch would only crowd the line.
			release()
		}
		if time.Now().Before(askSiblingsAt) {
			return
		}
		f.siblings.AskForBlobs(ctx, request, accept)
		askSiblingsAt = time.Now().Add(silentTimeouts * timeout)
		if len(got) > 0 {
			stop()
		}
	})
	release()
	if len(got) == 0 {
		return missing, ctx.Err()
	}
	return missing, put(got...)
}

// gather makes sure that all these blobs are on this disk, asking perCall at a time.
func (f *Fetcher) gather(ctx context.Context, hashes []protocol.Hash, perCall int) error {
	return f.gatherInto(ctx, f.put, slices.DeleteFunc(slices.Clone(hashes), f.hasAtHand), perCall)
}

// gatherInto gets blobs from the peers, and puts them.
func (f *Fetcher) gatherInto(ctx context.Context, put func(...[]byte) error, hashes []protocol.Hash, perCall int) error {
	_, err := f.gatherWithin(ctx, put, hashes, perCall, math.MaxInt64)
	return err
}

// gatherWithin is gatherInto that gives up those blobs for which it has asked in vain for so long, and returns them.
func (f *Fetcher) gatherWithin(ctx context.Context, put func(...[]byte) error, hashes []protocol.Hash, perCall int, patience time.Duration) ([]protocol.Hash, error) {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(f.Group.Size())
	left := slices.Collect(slices.Chunk(hashes, perCall))
	for i := range left {
		calls.Go(func() (err error) {
			for progressed := time.Now(); len(left[i]) > 0 && err == nil; {
				before := len(left[i])
				left[i], err = f.fetchBlobs(ctx, put, left[i], bulkTimeout)
				if len(left[i]) < before {
					progressed = time.Now()
				} else if time.Since(progressed) >= patience {
					break
				}
			}
			return err
		})
	}
	err := calls.Wait()
	return slices.Concat(left...), err
}

// ServeBlobs answers a request for blobs from what is on this node's disks. The caller's next request may be for today's
// batches, so it hardly waits for the archive folder. What comes from there too late is kept for when the caller asks again.
func (f *Fetcher) ServeBlobs(request []byte) ([]byte, error) {
	hashes, err := wire.Parse(request, readHashes)
	if err != nil {
		return nil, err
	}
	glance, cancel := context.WithTimeout(context.Background(), coldStorageGlance)
	defer cancel()
	var blobs [][]byte
	total := 0
	for _, hash := range hashes[:min(len(hashes), blobsPerCall)] {
		data, ok := f.atHand(hash)
		if !ok {
			data, ok = f.Unordered.Get(hash)
		}
		if !ok {
			data, _ = f.coldStorage.get(glance, hash)
		}
		blobs = append(blobs, data)
		total += len(data)
		if total >= replyBytes {
			break
		}
	}
	return wire.AppendChunks(make([]byte, 0, total+4*len(blobs)+4), blobs), nil
}

func appendHashes(b []byte, hashes []protocol.Hash) []byte {
	return wire.AppendList(b, hashes, func(h protocol.Hash, b []byte) []byte { return append(b, h[:]...) })
}

func readHashes(r *wire.Reader) []protocol.Hash {
	return wire.List(r, sha256.Size, (*wire.Reader).Hash)
}
