package replica

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A Workshop opens the data folders of stopped processes, and runs their state machines with the code of a running node.
// Its nodes have no links and none of their own keys, and run no task, so they sign and vote nothing.
type Workshop struct {
	log     *slog.Logger
	fail    context.CancelCauseFunc
	closers []io.Closer
	// The folders are of one group, and what one lacks is taken from another. Open them all before any state machine runs.
	fetchers []*Fetcher
	voters   []*Node // those that have a log
}

// Offline lends work a workshop. What would stop a node, or have it wait for a peer, ends the work with an error.
func Offline(ctx context.Context, log *slog.Logger, work func(context.Context, *Workshop) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	w := &Workshop{log: log, fail: fail}
	ended := make(chan error, 1)
	go func() {
		err := work(ctx, w)
		for _, c := range w.closers {
			err = errors.Join(err, c.Close())
		}
		ended <- err
	}()
	select {
	case err := <-ended:
		if ctx.Err() == nil {
			return err
		}
	case <-ctx.Done(): // A state machine that lacks a record never returns.
	}
	return context.Cause(ctx)
}

func (w *Workshop) options(c *config.Node) Options {
	nobody := config.NewSeed()
	keyless := *c
	keyless.Folder = ""
	keyless.Keys = config.Keys{Attest: edsig.NewKey(nobody), Vote: ed25519.NewKeyFromSeed(nobody[:]), Link: ed25519.NewKeyFromSeed(nobody[:])}
	return Options{Config: &keyless, Log: w.log, Links: noLinks{}, Fatal: func(err error) {
		w.fail(err)
		select {}
	}}
}

// OpenStopped opens the folder of a node that has run, as a start would. It fails if the log contradicts that of another folder.
func (w *Workshop) OpenStopped(c *config.Node) (*Node, error) {
	if err := recallRosters(c, w.log); err != nil {
		return nil, err
	}
	n, err := Open(w.options(c), noRole{}, lastResort{workshop: w})
	if err != nil {
		return nil, err
	}
	w.closers = append(w.closers, n.history.log)
	w.adopt(n)
	for _, other := range w.voters {
		height := min(n.history.log.Height(), other.history.log.Height())
		own, pruned := n.history.log.Hash(height)
		theirs, alsoPruned := other.history.log.Hash(height)
		if n.recovered != other.recovered || pruned == nil && alsoPruned == nil && own != theirs {
			return nil, fmt.Errorf("the disks of %s and %s have different histories at block %d: export each to a folder of its own", other.ID, n.ID, height)
		}
	}
	w.voters = append(w.voters, n)
	return n, nil
}

// OpenBehind opens a folder that has no log.
func (w *Workshop) OpenBehind(c *config.Node) (*Node, error) {
	n, err := OpenMirror(w.options(c), stillMirror{}, lastResort{workshop: w})
	if err != nil {
		return nil, err
	}
	w.adopt(n)
	return n, nil
}

func (w *Workshop) adopt(n *Node) {
	w.fetchers = append(w.fetchers, n.Fetcher)
	w.closers = append(w.closers, stoppedNode{Node: n})
	if err := n.Fetcher.coldStorage.look(); err != nil {
		w.log.Warn("cannot read the archive folder", "err", err)
	}
}

// Blob returns a blob from whichever folder has it intact. It gives a slow archive folder its time.
func (w *Workshop) Blob(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	for _, f := range w.fetchers {
		data, ok := f.atHand(hash)
		if !ok {
			data, ok = f.Unordered.Get(hash)
		}
		if !ok {
			data, ok = f.coldStorage.get(ctx, hash)
		}
		if ok {
			return data, nil
		}
	}
	return nil, cmp.Or(ctx.Err(), fmt.Errorf("blob %x %w", hash, errOnNoDisk))
}

var errOnNoDisk = errors.New("is missing or damaged in every folder that was given")

// block returns a block from whichever log has it intact.
func (w *Workshop) block(ctx context.Context, height uint64) (consensus.Block, error) {
	if block, err := w.blockWithin(ctx, height, 0); err == nil {
		return block, nil
	}
	return w.blockWithin(ctx, height, damagePatience)
}

func (w *Workshop) blockWithin(ctx context.Context, height uint64, patience time.Duration) (consensus.Block, error) {
	failure := io.EOF
	for _, n := range w.voters {
		if n.history.log.Height() < height {
			continue
		}
		reading, cancel := context.WithTimeout(ctx, patience)
		block, err := n.history.log.Read(reading, height)
		cancel()
		if err == nil {
			return block, nil
		}
		failure = fmt.Errorf("the block %w: %w", errOnNoDisk, err)
	}
	return consensus.Block{}, cmp.Or(ctx.Err(), failure)
}

// EncodedBlock returns a block for [consensus.ParseLink], or nil if no log has it intact.
func (w *Workshop) EncodedBlock(height uint64) []byte {
	for _, n := range w.voters {
		if data, err := n.history.log.Encoded(n.history.log.inner(height)); err == nil {
			return data
		}
	}
	return nil
}

// HeldHeads returns the signed heads of a group that the folders hold. They are not verified.
func (w *Workshop) HeldHeads(of protocol.Group) (all []protocol.KeptHead) {
	for _, n := range w.voters {
		all = append(all, n.HeldHeads(of)...)
	}
	return all
}

type stoppedNode struct{ *Node }

func (n stoppedNode) Close() (err error) {
	for _, f := range n.Followers.byName {
		f.saves.finish()
		err = errors.Join(err, f.archive.Close())
	}
	return errors.Join(err, n.Fetcher.Blobs.Close(), n.Fetcher.lasting.Close(), n.Folder.Close())
}

// noLinks has only the methods that a node calls while it is opened, or applies a block.
type noLinks struct{ transport.Network }

func (noLinks) Handle(transport.Topic, func(int, []byte))                {}
func (noLinks) Serve(transport.Topic, func(int, []byte) ([]byte, error)) {}
func (noLinks) AfterLate(func(int, [32]byte))                            {}
func (noLinks) Send(int, transport.Lane, transport.Topic, []byte)        {}

func (noLinks) Watch(transport.Watcher) {}
func (noLinks) Alive(int) bool          { return false }

// A stillMirror is a log with no blocks.
type stillMirror struct{ Log }

func (stillMirror) Height() uint64                       { return 0 }
func (stillMirror) Head(context.Context) (uint64, error) { return 0, nil }
func (stillMirror) Cover(context.Context, uint64) error  { return nil }
func (stillMirror) Blame(uint64, int, int)               {}
func (stillMirror) Current() bool                        { return false }
func (stillMirror) Readiness() error                     { return nil }

// lastResort is asked for the blobs that a node lacks. It tries the other folders, and then gives up.
type lastResort struct {
	Alone
	workshop *Workshop
}

func (l lastResort) AskForBlobs(ctx context.Context, request []byte, accept func([]byte) bool) {
	hashes, _ := wire.Parse(request, readHashes) // This node made the request.
	if data, err := l.workshop.Blob(ctx, hashes[0]); err == nil {
		accept(wire.AppendChunks(nil, [][]byte{data}))
	} else {
		l.workshop.fail(err)
	}
}

// damagePatience is how long a block of a stopped node's log may take to read. The log waits for its peers to repair one that is damaged.
const damagePatience = 30 * time.Second

// Reopen restores the newest checkpoint of a state machine in a [Workshop], or that of the genesis.
func (f *Follower[M, Out]) Reopen(ctx context.Context) error {
	saved, err := f.newest()
	if err != nil {
		return err
	}
	return f.restore(ctx, saved)
}

// Saved returns the height of the checkpoint that Reopen would restore.
func (f *Follower[M, Out]) Saved() (uint64, error) {
	saved, err := f.newest()
	return saved.height, err
}

// Drain applies the blocks that follow, up to a height, for as far as the workshop has them and all that they name. It takes no checkpoint.
func (f *Follower[M, Out]) Drain(ctx context.Context, w *Workshop, upTo uint64) error {
	for n := f.node; f.Applied() < upTo; {
		block, err := w.block(ctx, f.Applied()+1)
		if err == nil {
			_, err = machine.Load(n.Net(), n.Group, block.Epoch, block.Entries, f.stateMachine, func(hash protocol.Hash) ([]byte, error) {
				data, err := n.Fetcher.Blobs.Get(hash)
				if err == nil {
					return data, nil
				}
				data, err = w.Blob(ctx, hash)
				if err != nil {
					return nil, err
				}
				return data, n.Fetcher.put(data)
			})
		}
		switch {
		case errors.Is(err, errOnNoDisk):
			n.Log.Warn("the log goes on, but its next block cannot be applied", "state_machine", f.name, "height", f.Applied()+1, "err", err)
			return nil
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		}
		if err := f.apply(ctx, block); err != nil {
			return err
		}
	}
	return nil
}

// Feed applies a block that comes from no log, and takes a checkpoint if one is due. Its blobs must be stored.
func (f *Follower[M, Out]) Feed(ctx context.Context, block consensus.Block) error {
	if f.due() {
		f.takeCheckpoint(ctx)
		f.saves.hurry()
	}
	return cmp.Or(ctx.Err(), f.apply(ctx, block))
}

// Checkpoint saves what has been fed, so that a node can start from there.
func (f *Follower[M, Out]) Checkpoint(ctx context.Context) {
	f.takeCheckpoint(ctx)
	f.saves.finish()
}

// HeldHeads returns the signed heads of a group, which may be its own, that this node holds. They are not verified.
func (s *Self) HeldHeads(of protocol.Group) []protocol.KeptHead {
	if s.heads == nil {
		return nil
	}
	return s.heads.Held(of)
}

// SavedContents returns the height and the contents of the newest checkpoint of one of a node's state machines in a [Workshop], or zeros.
func (n *Node) SavedContents(stateMachine string) (uint64, archive.Contents, error) {
	c, err := openCheckpoints(n.Self, n.Fetcher, n.Followers, stateMachine)
	if err != nil {
		return 0, archive.Contents{}, err
	}
	saved, err := c.newest()
	return saved.height, saved.contents, err
}

// LogHeight returns the last block in the log of a node that a [Workshop] has opened with OpenStopped.
func (n *Node) LogHeight() uint64 { return n.history.log.Height() }
