package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/watermark"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// keptCheckpoints lets peers that are a little apart still have one in common.
const keptCheckpoints = 3

// stalledAfter is how long a state machine waits for the peers before it says so, and then again.
const stalledAfter = 30 * time.Second

// firstForsakenWait is how long a download may go on before it is given up for having too few holders left.
const firstForsakenWait = 10 * time.Minute

// A checkpoint is a state machine as of one block. Its hash vouches for the whole history: it names
// the volumes of records, and they name the blobs.
type checkpoint struct {
	height   uint64
	contents archive.Contents
	snapshot []byte
	// more continues the snapshot, in a checkpoint that is being taken.
	more [][]byte
	// closes, unless it is nil, says that such a checkpoint is a closing state.
	closes *daily.Closing
}

func (c checkpoint) day() protocol.Date { return protocol.Date(c.contents.Today.Date) }

// parts returns the checkpoint's encoding, without copying the snapshot.
func (c checkpoint) parts() [][]byte {
	return append([][]byte{c.contents.Append(wire.AppendUint(nil, c.height)), c.snapshot}, c.more...)
}

func readCheckpoint(r *wire.Reader) checkpoint {
	return checkpoint{
		height:   r.Uint(),
		contents: archive.ReadContents(r),
		snapshot: r.Rest(),
	}
}

// An offer says that a node has a checkpoint. Its hash is that of a leaf, so it vouches for each chunk.
type offer struct {
	height, size uint64
	hash         protocol.Hash
	// day is the checkpoint's present day, and from its first day that is not archived. Only the agreement of the peers vouches for them, as for the height.
	day, from protocol.Date
}

// describe offers a checkpoint's bytes, and keeps their manifest for whoever asks.
func (c *checkpoints) describe(saved checkpoint, parts ...[]byte) offer {
	manifest := protocol.ManifestOfParts(parts)
	c.manifests.Store(saved.height, manifest.Append(nil))
	return offer{height: saved.height, size: uint64(manifest.Size), hash: manifest.Leaf(), day: saved.day(), from: protocol.Date(saved.contents.From)}
}

func (o offer) append(b []byte) []byte {
	b = append(wire.AppendUint(wire.AppendUint(b, o.height), o.size), o.hash[:]...)
	return wire.AppendUint(wire.AppendUint(b, uint32(o.day)), uint32(o.from))
}

func readOffer(r *wire.Reader) offer {
	return offer{
		height: r.Uint(),
		size:   r.Uint(),
		hash:   r.Hash(),
		day:    protocol.Date(r.Uint32()),
		from:   protocol.Date(r.Uint32()),
	}
}

// checkpoints is the durable side of a follower, whatever its state machine.
type checkpoints struct {
	self      *Self
	fetcher   *Fetcher
	followers *Followers
	name      string
	about     func(context.Context) context.Context // derives the context for calls to other nodes
	dir       string
	archive   *archive.Archive
	applied   watermark.Height
	resting   atomic.Bool
	standby   atomic.Bool
	starting  atomic.Bool // until the first contents are loaded
	scrubSoon chan struct{}
	// recentSoon is the same for the other days.
	recentSoon                   chan struct{}
	recentRounds, archivedRounds rounds
	// Each of these is used only by its own scrub.
	recentWants, archivedWants wantList
	saves                      saveQueue
	writing                    sync.Mutex // held to write or remove a checkpoint's file

	inventory inventory
	poll      poll
	forsaken  atomic.Int32 // how many downloads in a row untilForsaken has ended

	loans     loans
	manifests sync.Map // of the checkpoints on offer, encoded, by height

	mu       sync.Mutex
	offers   []offer          // oldest first
	contents archive.Contents // as the archive has loaded them
	incoming hashSet          // what the last state sync has asked for, until contents are next loaded
}

func openCheckpoints(n *Self, fetcher *Fetcher, followers *Followers, name string) (*checkpoints, error) {
	c := &checkpoints{self: n, fetcher: fetcher, followers: followers, name: name, scrubSoon: make(chan struct{}, 1), recentSoon: make(chan struct{}, 1), dir: filepath.Join(n.Config.DataDir, name, "checkpoints")}
	c.about = func(ctx context.Context) context.Context { return ctx }
	c.starting.Store(true)
	if err := disk.MkdirAll(c.dir); err != nil {
		return nil, err
	}
	// A process that was killed may have left a rename unsynced, and the log is pruned behind what is found here.
	if err := disk.SyncDir(c.dir); err != nil {
		return nil, err
	}
	c.inventory.recallLoss(c.lossPath())
	discarded, err := c.findOffers()
	if err != nil {
		return nil, err
	}
	c.archive, err = archive.Open(filepath.Join(n.Config.DataDir, name, "index"), n.Fatal)
	if err != nil {
		return nil, err
	}
	for _, path := range discarded {
		n.Log.Warn("discarding a checkpoint that is unfinished or damaged", "file", path)
		if err := vfs.RemoveAll(path); err != nil {
			return nil, errors.Join(err, c.archive.Close())
		}
	}
	followers.byName[name] = c
	return c, nil
}

// findOffers offers the sound checkpoints on this disk, and returns the paths of the others.
func (c *checkpoints) findOffers() (others []string, _ error) {
	files, err := disk.List(c.dir)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if disk.IsSetAside(file.Name()) {
			continue
		}
		path := filepath.Join(c.dir, file.Name())
		var data []byte
		if unfinished := strings.HasSuffix(path, ".tmp"); !unfinished && !file.IsDir() {
			data, err = readSealed(path, c.self.Log)
		}
		if err != nil {
			return nil, err
		}
		switch saved, err := parseSealed(path, data, readCheckpoint); {
		case err != nil:
			return nil, err
		case data != nil && path == c.path(saved.height):
			c.offers = append(c.offers, c.describe(saved, data))
		default:
			others = append(others, path)
		}
	}
	return others, nil
}

func (c *checkpoints) path(height uint64) string {
	return filepath.Join(c.dir, fmt.Sprintf("%020d", height))
}

func (c *checkpoints) offered() []offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.offers)
}

// newest returns the latest checkpoint on this disk, or that of the genesis.
func (c *checkpoints) newest() (checkpoint, error) {
	for _, o := range slices.Backward(c.offered()) {
		if saved, err := loadSealed(c.path(o.height), c.self.Log, readCheckpoint); err != nil || saved.height > 0 {
			return saved, err
		}
	}
	return checkpoint{}, nil
}

// take seals the records so far, and saves the checkpoint in the background.
func (c *checkpoints) take(ctx context.Context, next checkpoint, days days) {
	bytes := c.archive.OpenSize()
	for _, part := range next.more {
		bytes += len(part)
	}
	sealed := c.archive.Seal()
	c.saves.add(bytes, c.self.untilAfterRush(), func() error {
		err := c.save(ctx, next, sealed, days)
		if err != nil && ctx.Err() == nil {
			c.self.Fatal(fmt.Errorf("saving a checkpoint of %s: %w", c.name, err))
		}
		return err
	})
}

// save writes the volumes, then the checkpoint, then the index, so that after a
// crash each can be brought up to the one before it.
func (c *checkpoints) save(ctx context.Context, next checkpoint, sealed *archive.Sealed, days days) (err error) {
	before := c.loaded()
	var from protocol.Date
	if days.retentionCutoff != 0 {
		from = days.retentionCutoff.AddDays(-1) // A trade may be dated a day ahead.
	}
	if uint32(days.today) > before.Today.Date {
		c.fetcher.Blobs.Divide()
	}
	next.contents, err = before.Extend(sealed, uint32(days.today), uint32(from), c.fetcher.Blobs.Put)
	if err != nil {
		return err
	}
	c.keepIfClosing(next)
	if err := c.write(next); err != nil {
		return err
	}
	c.noteArchived(before, next.contents)
	if err := c.load(ctx, next.contents); err != nil {
		return err
	}
	if next.contents.From > before.From && c.MissingDays() > 0 {
		c.scrubArchivedSoon()
	}
	c.archive.Release(sealed)
	c.followers.prune()
	return nil
}

// load makes the archive hold exactly these contents, and sends the archived days to cold storage.
func (c *checkpoints) load(ctx context.Context, contents archive.Contents) error {
	recall := func(hash protocol.Hash) ([]byte, error) { return c.fetcher.recall(ctx, hash, nil) }
	archivedAt, err := c.archive.Load(contents, c.fetch(ctx), c.warningOfWaits(recall))
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.contents = contents
	c.incoming = nil
	c.mu.Unlock()
	c.starting.Store(false)
	if !archivedAt.IsZero() {
		c.fetcher.coldStorage.archive(archivedAt)
	}
	return nil
}

// awaitContents waits until the node is ready, and the state machine knows what history it has. The node does not wait for one that rests or stands by.
func (c *checkpoints) awaitContents(ctx context.Context) error {
	for !c.self.Ready() || c.starting.Load() {
		if err := idle.For(ctx, firstScrub); err != nil {
			return err
		}
	}
	return nil
}

func (c *checkpoints) loaded() archive.Contents {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.contents
}

func (c *checkpoints) fetch(ctx context.Context) archive.Fetch {
	return c.warningOfWaits(func(hash protocol.Hash) ([]byte, error) { return c.fetcher.blob(ctx, hash, bulkTimeout) })
}

// warningOfWaits returns a fetch that names in the log each blob for which it has waited long.
func (c *checkpoints) warningOfWaits(fetch archive.Fetch) archive.Fetch {
	return func(hash protocol.Hash) ([]byte, error) {
		defer time.AfterFunc(stalledAfter, func() {
			c.self.Log.Warn("still waiting for the archive folder or the peers to give what a checkpoint names", "state_machine", c.name, "blob", fmt.Sprintf("%x", hash[:]))
		}).Stop()
		return fetch(hash)
	}
}

func (c *checkpoints) write(next checkpoint) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	parts := next.parts()
	if err := writeSealed(c.path(next.height), parts...); err != nil {
		return err
	}
	added := c.describe(next, parts...)
	c.mu.Lock()
	offers := append(slices.DeleteFunc(c.offers, func(o offer) bool { return o.height == next.height }), added)
	stale := slices.Clone(offers[:max(0, len(offers)-keptCheckpoints)])
	c.offers = offers[len(stale):]
	c.mu.Unlock()
	for _, o := range stale {
		c.manifests.Delete(o.height)
		if err := vfs.RemoveAll(c.path(o.height)); err != nil {
			return err
		}
	}
	return nil
}

var errNoCheckpoint = errors.New("the peers have no such checkpoint just now")

// obtain gets a checkpoint of at least this height from the peers, with the history
// that is not archived, and puts them on this disk. It may fail with errNoCheckpoint.
func (c *checkpoints) obtain(ctx context.Context, height uint64) (checkpoint, error) {
	c.saves.finish()
	n := c.self
	roster := n.Net().Roster()
	o, holders := c.agreed(ctx)
	if len(holders) == 0 || o.height < height {
		// Peers prune only below their checkpoints, so the gap in our log may be damage.
		c.followers.orderer.log.Backfill(c.applied.Load() + 1)
		return checkpoint{}, errNoCheckpoint
	}
	agreed, stop := c.whileAgreed(ctx, roster, holders)
	defer stop()
	data := c.download(agreed, o, holders)
	if data == nil || !c.stillAgreed(roster, holders) {
		return checkpoint{}, errNoCheckpoint
	}
	c.forsaken.Store(0)
	next, err := wire.Parse(data, readCheckpoint)
	if err != nil {
		return next, disk.UnknownFormat("the group's checkpoint of " + c.name)
	}
	n.Log.Info("rebuilding from the peers' checkpoint", "state_machine", c.name, "height", next.height, "days", len(next.contents.Days()))

	fetching, done := c.untilOutdated(agreed, next.day(), protocol.Date(next.contents.From), next.height)
	defer done()
	err = c.gatherHistory(fetching, next.contents)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil || !c.stillAgreed(roster, holders) {
		return next, errNoCheckpoint // What has been fetched counts towards the later one.
	} else if err != nil {
		return next, err
	}
	return next, c.write(next)
}

// gatherHistory gets all that this disk lacks of some contents, except what is archived.
func (c *checkpoints) gatherHistory(ctx context.Context, contents archive.Contents) error {
	c.mu.Lock()
	c.incoming = nil
	c.mu.Unlock()
	lasting, byDay, err := c.archive.Lacks(contents, c.fetch(ctx))
	if err != nil {
		return err
	}
	fresh := slices.Concat(slices.Collect(maps.Values(byDay))...)
	if err := errors.Join(c.gather(ctx, lasting, blobsPerCall), c.gather(ctx, fresh, 4)); err != nil {
		return err
	}
	var kept []protocol.Hash
	for i, hash := range fresh {
		more, err := c.kept(ctx, hash)
		kept = append(kept, more...)
		if err == nil && (len(kept) >= 1<<16 || i == len(fresh)-1) {
			err = c.gather(ctx, kept, blobsPerCall)
			kept = nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// gather gets blobs for a state sync. The contents do not name them yet, so it notes them, or a move would take them for archived.
func (c *checkpoints) gather(ctx context.Context, hashes []protocol.Hash, perCall int) error {
	c.mu.Lock()
	c.incoming.add(hashes...)
	c.mu.Unlock()
	return c.fetcher.gather(ctx, hashes, perCall)
}

func (c *checkpoints) kept(ctx context.Context, volume protocol.Hash) ([]protocol.Hash, error) {
	data, err := c.fetcher.Blob(ctx, volume)
	if err != nil {
		return nil, err
	}
	return archive.Kept(data)
}

// untilForsaken returns a context for the download of a checkpoint. It ends if that takes long, all the holders that still serve it may be
// Byzantine, and the peers agree on one that is no older. One of those holders may be honest and slow, so the next download has twice as long.
func (c *checkpoints) untilForsaken(ctx context.Context, o offer, serving func() int) (_ context.Context, done func()) {
	downloading, giveUp := context.WithCancel(ctx)
	wait := firstForsakenWait << c.forsaken.Load()
	go func() {
		for idle.For(downloading, wait) == nil {
			if serving() > c.self.Group.Faults() {
				continue
			}
			if other, holders := c.agreed(ctx); len(holders) > 0 && other.height >= o.height {
				c.forsaken.Add(1)
				giveUp()
			}
		}
	}()
	return downloading, giveUp
}

// download gets a checkpoint's manifest, and then its chunks from all the holders at once.
func (c *checkpoints) download(ctx context.Context, o offer, holders []protocol.NodeID) []byte {
	var failing [protocol.Nodes]atomic.Bool // whether each peer's last call failed, unless that was cancelled
	ctx, done := c.untilForsaken(ctx, o, func() int {
		return len(slices.DeleteFunc(slices.Clone(holders), func(peer protocol.NodeID) bool { return failing[peer].Load() }))
	})
	defer done()
	ask := func(ctx context.Context, peer protocol.NodeID, part int) []byte {
		request := wire.AppendUint(wire.AppendUint(wire.AppendBytes(nil, c.name), o.height), part)
		reply, err := c.self.Links.Call(ctx, int(peer), TopicCheckpoint, request)
		if ctx.Err() == nil {
			failing[peer].Store(err != nil)
		}
		return reply
	}
	// A manifest is a short checkpoint itself, or else a hash for each chunk.
	maxManifest := protocol.ChunkSize + sha256.Size*int(o.size/protocol.ChunkSize+1)
	var manifest protocol.Manifest
	var first sync.Once
	if !c.fetcher.pull(transport.WithMaxReply(ctx, maxManifest), holders, 1, bulkTimeout, func(ctx context.Context, peer protocol.NodeID, _ int) bool {
		got, err := wire.Parse(ask(ctx, peer, 0), protocol.ReadManifest)
		if err != nil || got.Leaf() != o.hash {
			return false
		}
		first.Do(func() { manifest = got })
		return true
	}) {
		return nil
	}
	if manifest.Chunks() == 0 {
		return manifest.Body
	}
	data, placed := make([]byte, manifest.Size), make([]sync.Once, manifest.Chunks())
	if !c.fetcher.pull(transport.WithMaxReply(ctx, protocol.ChunkSize), holders, len(placed), bulkTimeout, func(ctx context.Context, peer protocol.NodeID, i int) bool {
		chunk := ask(ctx, peer, i+1)
		if !manifest.IsChunk(i, chunk) {
			return false
		}
		placed[i].Do(func() { copy(protocol.Chunk(data, i), chunk) })
		return true
	}) {
		return nil
	}
	return data
}

// Rest stops the state machine at its next block, or lets it go on. The node does not wait for one
// that rests, and does not keep the log for it.
func (c *checkpoints) Rest(resting bool) { c.resting.Store(resting) }

// StandBy says whether another process of the node runs this state machine in earnest. This one
// then goes on following the log, but the node treats it like one that rests.
func (c *checkpoints) StandBy(standby bool) { c.standby.Store(standby) }

// awaited reports whether the node waits for the state machine, and keeps the log for it.
func (c *checkpoints) awaited() bool { return !c.resting.Load() && !c.standby.Load() }

// Applied returns the height of the last block that the state machine has taken.
func (c *checkpoints) Applied() uint64 { return c.applied.Load() }

// Floor returns the first block after the state machine's oldest checkpoint, or 0 until it has a full set of them.
func (c *checkpoints) Floor() uint64 {
	offers := c.offered()
	if len(offers) < keptCheckpoints {
		return 0
	}
	return offers[0].height + 1
}

// reach waits until the state machine has come to a height, or is no longer awaited.
func (c *checkpoints) reach(ctx context.Context, height uint64) error {
	for ctx.Err() == nil && c.awaited() && c.applied.Load() < height {
		moment, cancel := context.WithTimeout(ctx, RetryInterval)
		_ = c.applied.Await(moment, height) // the loop looks for itself
		cancel()
	}
	return ctx.Err()
}
