package consensus

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/storage/vfs"
)

const (
	powerCutsPerSeed = 40
	// sectorSize is what a disk writes wholly or not at all.
	sectorSize = 512
)

// volatileDisks has the fakeDisk of each folder that has one. Other tests' syncs reach the real disk.
var volatileDisks sync.Map

type fakeDisk interface{ sync(f *os.File) error }

func init() {
	syncData = func(f vfs.File) error {
		for dir := filepath.Dir(f.Name()); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
			if d, ok := volatileDisks.Load(dir); ok {
				return d.(fakeDisk).sync(f.(*os.File))
			}
		}
		return vfs.SyncData(f)
	}
}

// A volatileDisk is a node's disk on which only synced data is sure to survive a power cut, and
// the rest survives sector by sector. Names and lengths of files always survive.
type volatileDisk struct {
	*node
	mu     sync.Mutex
	random *rand.Rand
	synced map[uint64]syncedFile // by inode, since files are renamed
	// fuse, if it is positive, cuts the power during the sync that brings it to zero.
	fuse int
	// survivors is what the last power cut left, by path.
	survivors map[string][]byte
}

func newVolatileDisk(n *node, seed uint64) *volatileDisk {
	d := &volatileDisk{node: n, random: rand.New(rand.NewPCG(seed, uint64(n.id))), synced: map[uint64]syncedFile{}}
	volatileDisks.Store(n.dir, d)
	n.c.Cleanup(func() {
		volatileDisks.Delete(n.dir)
		d.forgetAll()
	})
	return d
}

// A syncedFile is held open, so that no new file gets its inode and inherits its data.
type syncedFile struct {
	held *os.File
	data []byte
}

// readWithInode returns the file open, unless it fails.
func readWithInode(path string) (f *os.File, inode uint64, data []byte, err error) {
	f, err = os.Open(path)
	if err != nil {
		return nil, 0, nil, err
	}
	info, err := f.Stat()
	if err == nil {
		data, err = io.ReadAll(f)
	}
	if err != nil {
		return nil, 0, nil, errors.Join(err, f.Close())
	}
	return f, info.Sys().(*syscall.Stat_t).Ino, data, nil
}

func (d *volatileDisk) sync(f *os.File) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fuse--
	if d.fuse == 0 {
		d.freeze()
	}
	if d.unpowered.Load() {
		return nil
	}
	// The file may be open only for writing, and may have been renamed.
	return d.remember(fmt.Sprint("/proc/self/fd/", f.Fd()))
}

// remember takes all of a file for synced. It needs d.mu.
func (d *volatileDisk) remember(path string) error {
	f, inode, data, err := readWithInode(path)
	if err != nil {
		return err
	}
	if before, known := d.synced[inode]; known {
		err = before.held.Close()
	}
	d.synced[inode] = syncedFile{held: f, data: data}
	return err
}

func (d *volatileDisk) forgetAll() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, file := range d.synced {
		d.c.check(file.held.Close())
	}
	clear(d.synced)
}

func (d *volatileDisk) setFuse(syncs int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fuse = syncs
}

func (d *volatileDisk) failPower() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.freeze()
}

// freeze decides what survives. The node runs on until it is rebooted, but nothing that it does counts. It needs d.mu.
func (d *volatileDisk) freeze() {
	if d.unpowered.Swap(true) {
		return
	}
	d.survivors = map[string][]byte{}
	lucky := []float64{0, 0, 0.5, 0.9}[d.random.IntN(4)] // the share of unsynced sectors that were written anyway
	// A file that the node removes meanwhile does not survive.
	_ = filepath.WalkDir(d.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		f, inode, written, err := readWithInode(path)
		if err != nil {
			return nil
		}
		defer f.Close()
		data := make([]byte, len(written))
		copy(data, d.synced[inode].data)
		for at := 0; at < len(data) && lucky > 0; at += sectorSize {
			if d.random.Float64() < lucky {
				copy(data[at:min(at+sectorSize, len(data))], written[at:])
			}
		}
		d.survivors[path] = data
		return nil
	})
}

func (d *volatileDisk) reboot() {
	d.stop()
	d.restoreSurvivors()
	d.start()
}

func (d *volatileDisk) restoreSurvivors() {
	d.c.check(os.RemoveAll(d.dir))
	d.forgetAll()
	d.mu.Lock()
	defer d.mu.Unlock()
	for path, data := range d.survivors {
		d.c.check(os.MkdirAll(filepath.Dir(path), 0o700))
		d.c.check(os.WriteFile(path, data, 0o600))
		d.c.check(d.remember(path))
	}
	d.fuse = 0
	d.unpowered.Store(false)
}

// prevotes records who has ever signed a prevote for what, whether or not anybody heard it.
type prevotes struct {
	mu      sync.Mutex
	signers map[position]map[string]map[int32]bool // by the block's hash, and then by validator
}

func (p *prevotes) note(votes ballot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, v := range votes {
		if v.Type != cmtproto.PrevoteType {
			continue
		}
		at, block := positionOf(v), string(v.BlockID.Hash)
		if p.signers[at] == nil {
			p.signers[at] = map[string]map[int32]bool{}
		}
		if p.signers[at][block] == nil {
			p.signers[at][block] = map[int32]bool{}
		}
		p.signers[at][block][v.ValidatorIndex] = true
	}
}

// release reports whether a quorum prevoted in a round for anything but the locked block. The holder's
// own prevote of that round does not count for a lock that it must still have had when it cast it.
func (p *prevotes) release(lock *types.Vote, round int32, quorum int, countHolder bool) bool {
	for block, signers := range p.signers[position{Height: lock.Height, Round: round, Step: stepPrevote}] {
		count := len(signers)
		if signers[lock.ValidatorIndex] && !countHolder {
			count--
		}
		if block != string(lock.BlockID.Hash) && count >= quorum {
			return true
		}
	}
	return false
}

// checkLocks holds every honest vote against Tendermint's locking rule: a node that has precommitted a block
// prevotes for no other until a quorum has. A node that forgets its lock would seldom show as a fork.
// It returns how many prevotes were cast under a lock.
func (c *cluster) checkLocks(all *prevotes) (checked int) {
	var lastRound int32
	for _, vote := range c.signed {
		lastRound = max(lastRound, vote.Round)
	}
	for _, lock := range c.signed {
		if lock.Type != cmtproto.PrecommitType || lock.BlockID.IsZero() {
			continue
		}
		holder := c.chain.at(lock.Height).nodes[lock.ValidatorIndex]
		for round := lock.Round + 1; round <= lastRound && !all.release(lock, round, c.chain.quorum, false); round++ {
			if later := c.signed[fmt.Sprint(holder, position{Height: lock.Height, Round: round, Step: stepPrevote})]; later != nil {
				checked++
				if !later.BlockID.Equals(lock.BlockID) {
					c.Errorf("at height %d node %d locked %.4x in round %d, and prevoted %.4x in round %d",
						lock.Height, holder, lock.BlockID.Hash, lock.Round, later.BlockID.Hash, round)
				}
			}
			if all.release(lock, round, c.chain.quorum, true) {
				break
			}
		}
	}
	return checked
}

// loseByRound loses messages in the same way for a whole round, so that some nodes lock and others do not.
// The pattern changes every two seconds, or a round could be stuck for ever.
func (c *cluster) loseByRound(seed uint64) {
	c.setDrop(func(_, to *node, msg []byte) bool {
		plan := func(height int64, round int32) (blind, unheard, deaf int) {
			random := rand.New(rand.NewPCG(uint64(height)<<20|uint64(round), seed<<32|uint64(time.Now().UnixMilli()/2000)))
			return random.IntN(5), random.IntN(4), random.IntN(16) | random.IntN(16)
		}
		body, _ := c.chain.decode(msg)
		switch body := body.(type) {
		case proposed:
			blind, _, _ := plan(body.proposal.Height, body.proposal.Round)
			return blind == to.index
		case ballot:
			_, unheard, deaf := plan(body[0].Height, body[0].Round)
			return body[0].Type == cmtproto.PrevoteType && deaf>>to.index&1 == 1 &&
				slices.ContainsFunc(body, func(v *types.Vote) bool { return int(v.ValidatorIndex) == unheard })
		}
		return false
	})
}

// TestPowerCuts cuts the power of one node or of all, inside and between syncs, with torn writes and on a lossy
// network. No node may fork, sign twice or forget a lock, no block that was read may change, and the log must go on.
func TestPowerCuts(t *testing.T) {
	for seed := range uint64(*faultSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var twins []int
			if seed%4 == 3 {
				twins = []int{0}
			}
			c, random := newCluster(t, 4, twins...), rand.New(rand.NewPCG(seed, 1))
			all := &prevotes{signers: map[position]map[string]map[int32]bool{}}
			c.tap = func(msg []byte) { all.note(c.ballotIn(msg)) }
			var disks []*volatileDisk
			for _, n := range c.nodes {
				disks = append(disks, newVolatileDisk(n, seed))
			}
			c.loseByRound(seed)
			c.startAll()
			stopLoad := c.load()
			cuts := 0
			for turn := 0; turn < powerCutsPerSeed && !t.Failed(); turn++ {
				time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
				first := disks[random.IntN(len(disks))]
				failing := []*volatileDisk{first}
				if random.IntN(3) == 0 {
					failing = disks
				}
				first.setFuse(1 + random.IntN(3))
				for end := time.Now().Add(time.Duration(random.IntN(200)) * time.Millisecond); !first.unpowered.Load() && time.Now().Before(end); {
					time.Sleep(200 * time.Microsecond)
				}
				for _, d := range failing {
					d.failPower()
				}
				for _, d := range failing {
					d.reboot()
					cuts++
				}
			}
			stopLoad()
			c.heal()
			c.nodes[2].order(2, 100)
			c.converge()
			height := c.nodes[2].log.Load().Height()
			c.stopAll()
			t.Logf("%d power cuts, %d blocks, %d votes, %d prevotes under a lock", cuts, height, len(c.signed), c.checkLocks(all))
		})
	}
}
