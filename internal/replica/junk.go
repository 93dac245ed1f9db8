package replica

import (
	"bytes"
	"context"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// junkLogInterval is the least time between two log lines about one proposer, so that it cannot fill the disk with them.
const junkLogInterval = time.Minute

// junkFile keeps the counts of junk across restarts.
const junkFile = "junk"

// ProposerRecords counts what each node of its group has had ordered in vain.
type ProposerRecords struct {
	*Self
	mu sync.Mutex
	// junk goes by the attest key, so that a seat's new holder has a clean record.
	junk        junkCounts
	noOpEntries [protocol.Nodes]uint64
	loggedAt    [protocol.Nodes]time.Time
}

type junkCount struct {
	blocks     uint64
	lastHeight uint64 // since several state machines may find the same block
}

type junkCounts map[protocol.Key]junkCount

func (c junkCounts) encode() []byte {
	keys := slices.SortedFunc(maps.Keys(c), func(a, b protocol.Key) int { return bytes.Compare(a[:], b[:]) })
	return wire.AppendList(nil, keys, func(key protocol.Key, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(append(b, key[:]...), c[key].blocks), c[key].lastHeight)
	})
}

func readJunkCounts(r *wire.Reader) junkCounts {
	c := junkCounts{}
	for range r.Count(len(protocol.Key{})) {
		key := r.Hash()
		c[key] = junkCount{
			blocks:     r.Uint(),
			lastHeight: r.Uint(),
		}
	}
	return c
}

func openProposerRecords(self *Self) (*ProposerRecords, error) {
	r := &ProposerRecords{Self: self, junk: junkCounts{}}
	kept, err := loadSealed(filepath.Join(self.Config.DataDir, junkFile), self.Log, readJunkCounts) // If it is damaged, peers have seen the same junk.
	maps.Copy(r.junk, kept)
	return r, err
}

// save needs r.mu.
func (r *ProposerRecords) save() {
	if err := writeSealed(filepath.Join(r.Config.DataDir, junkFile), r.junk.encode()); err != nil {
		r.Fatal(err)
	}
}

// judgeMaker notes what one state machine has found in a block that it has applied, and reports junk.
// Entries with no effect are only counted, because honest proposers order some too.
func (r *ProposerRecords) judgeMaker(block consensus.Block, junk machine.Junk, noOpEntries int) {
	if block.Maker == consensus.NoMaker || junk == "" && noOpEntries == 0 {
		return
	}
	seat := r.Group.Node(block.Maker)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noOpEntries[seat] += uint64(noOpEntries)
	roster, known := r.Net().RosterOf(block.Epoch)
	if junk == "" || !known {
		return
	}
	key := roster.Node(seat).AttestKey
	before := r.junk[key]
	if block.Height <= before.lastHeight {
		return
	}
	r.junk[key] = junkCount{blocks: before.blocks + 1, lastHeight: block.Height}
	if before.blocks == 0 || time.Since(r.loggedAt[seat]) >= junkLogInterval {
		r.loggedAt[seat] = time.Now()
		r.Log.Error("a node proposed junk", "proposer", seat.String(), "height", block.Height, "fault", string(junk), "blocks", before.blocks+1)
		r.save()
	}
}

// tellCouncil keeps sending a worker's counts to its council process, since only the process that runs a shard can find a forged batch.
func (r *ProposerRecords) tellCouncil(ctx context.Context) error {
	for idle.For(ctx, 2*time.Second) == nil {
		r.mu.Lock()
		if len(r.junk) > 0 {
			r.Links.Send(int(r.ID), transport.Bulk, TopicJunk, r.junk.encode())
		}
		r.mu.Unlock()
	}
	return nil
}

// hearWorker takes the higher of each count, since both processes may have found the same blocks.
func (r *ProposerRecords) hearWorker(msg []byte) {
	counts, err := wire.Parse(msg, readJunkCounts)
	if err != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.Group.Size() {
		key := r.Net().Node(r.Group.Node(i)).AttestKey
		if before := r.junk[key]; counts[key].blocks > before.blocks {
			r.junk[key] = counts[key]
			if before.blocks == 0 {
				r.save()
			}
		}
	}
}

func (r *ProposerRecords) of(seat protocol.NodeID) (junkBlocks, noOpEntries uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.junk[r.Net().Node(seat).AttestKey].blocks, r.noOpEntries[seat]
}

// OfJunk lists the nodes of this group that have had junk ordered.
func (r *ProposerRecords) OfJunk() (seats []protocol.NodeID) {
	for i := range r.Group.Size() {
		if blocks, _ := r.of(r.Group.Node(i)); blocks > 0 {
			seats = append(seats, r.Group.Node(i))
		}
	}
	return seats
}

func (r *ProposerRecords) export() {
	for i := range r.Group.Size() {
		seat := r.Group.Node(i)
		r.Monitor.Gauge("junk_blocks", "Blocks that a node signed and that no honest node would have made. Double votes count too.", func() float64 {
			blocks, _ := r.of(seat)
			return float64(blocks)
		}, "proposer", seat.String())
		r.Monitor.Gauge("no_op_entries", "Entries in a node's blocks that had no effect, since this process started. Honest nodes have some. A dishonest peer can feed them more, so this proves nothing.", func() float64 {
			_, entries := r.of(seat)
			return float64(entries)
		}, "proposer", seat.String())
	}
}

// listen connects the records of an authority's processes.
func (r *ProposerRecords) listen() {
	if r.Config.Worker != 0 {
		r.Go(r.tellCouncil)
	} else {
		r.Links.Handle(TopicJunk, r.FromOwn(r.hearWorker))
	}
}
