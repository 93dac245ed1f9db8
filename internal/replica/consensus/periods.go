package consensus

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/storage/disk"
)

// A period is the validators of one epoch. A block whose only entry is the next handover ends an
// epoch, and CometBFT's rule then has the new validators decide from the second block after it. Each
// header holds its epoch as its app hash. So that block and its commit prove the period to anyone who
// knows the periods before, and no later copy of the handover can pass for it. Such blocks are kept
// for ever, apart from the rest.
type period struct {
	epoch   uint32
	ordered int64  // The height of its handover.
	record  []byte // That block, as peers fetch it.

	keys []ed25519.PublicKey
	// turns has the validators with each of them in turn as the proposer.
	turns []*types.ValidatorSet
	set   *types.ValidatorSet
	nodes []int // CometBFT sorts validators by address. This gives our index for each of its.
}

// power is the same for all validators.
const power = 10

var errUnknownPeriod = errors.New("the block's validators are not known yet")

func newPeriod(keys []ed25519.PublicKey) (*period, error) {
	index := map[string]int{}
	var validators []*types.Validator
	for i, key := range keys {
		if _, repeated := index[string(key)]; repeated || len(key) != ed25519.PublicKeySize {
			return nil, errors.New("validators need distinct Ed25519 keys")
		}
		index[string(key)] = i
		validators = append(validators, types.NewValidator(cmted25519.PubKey(key), power))
	}
	t := &period{ordered: -1, keys: keys, set: types.NewValidatorSet(validators)}
	for set := t.set; len(t.turns) < len(keys); set = set.CopyIncrementProposerPriority(1) {
		t.turns = append(t.turns, set)
		t.nodes = append(t.nodes, index[string(t.set.Validators[len(t.nodes)].PubKey.Bytes())])
	}
	return t, nil
}

func appHash(epoch uint32) []byte {
	if epoch == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint32(nil, epoch)
}

// epochIn undoes appHash.
func epochIn(appHash []byte) uint32 {
	if len(appHash) != 4 {
		return 0
	}
	return binary.BigEndian.Uint32(appHash)
}

// latest returns the last period that is known, which may be ahead of the blocks.
func (c *chain) latest() *period { return c.after(maxHeight) }

// after returns the period of the last handover up to a height.
func (c *chain) after(height int64) *period {
	periods := *c.periods.Load()
	for _, t := range slices.Backward(periods) {
		if t.ordered <= height {
			return t
		}
	}
	return periods[0]
}

// at returns the period whose validators decide a height.
func (c *chain) at(height int64) *period { return c.after(height - 2) }

// validators returns a copy of the set that decides a height, with its proposer next in turn.
func (c *chain) validators(height int64) *types.ValidatorSet {
	return c.at(height).turns[(height-1)%int64(c.size)].Copy()
}

// updates tells CometBFT how the block at a height changes the validators.
func (c *chain) updates(height int64) (updates []abci.ValidatorUpdate) {
	next := c.after(height).keys
	for i, old := range c.after(height - 1).keys {
		if !old.Equal(next[i]) {
			updates = append(updates, abci.Ed25519ValidatorUpdate(old, 0), abci.Ed25519ValidatorUpdate(next[i], power))
		}
	}
	return updates
}

func (l *Log) periodPath(epoch uint32) string {
	return filepath.Join(l.cfg.Dir, "terms", fmt.Sprintf("%010d", epoch))
}

// loadPeriods takes the periods on this disk. One whose file is missing or damaged is made again from its block, if
// that is still stored. Peers send the rest.
func (l *Log) loadPeriods() error {
	// A process that was killed may have left a rename unsynced.
	if err := disk.SyncDir(filepath.Dir(l.periodPath(0))); err != nil {
		return err
	}
	for epoch := l.chain.latest().epoch + 1; l.chain.latest().epoch+1 == epoch; epoch++ {
		record, err := disk.ReadOrSalvage(l.periodPath(epoch), l.cfg.Log)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if b, err := l.chain.decodeDecided(record); err == nil {
			_ = l.addPeriod(b, func(*period) error { return nil }) // It was added once before.
		} else if b, ok := l.lastStoredBefore(epoch); ok {
			if err := l.notePeriod(b); err != nil {
				return err
			}
		}
	}
	return nil
}

// lastStoredBefore returns the last stored block of any earlier epoch. If the epoch has begun, that is its handover.
func (l *Log) lastStoredBefore(epoch uint32) (*decided, bool) {
	base, last := l.store.span()
	earlier := sort.Search(int(last+1-base), func(i int) bool {
		b, err := l.store.block(base + uint64(i))
		return err != nil || b.Epoch >= epoch
	})
	found, err := l.store.load(base + uint64(earlier) - 1)
	if err != nil {
		return nil, false
	}
	b, err := l.chain.decodeDecided(found.record)
	return b, err == nil
}

// notePeriod must be given each decided block before it is stored, so that no block is read, and none
// is built on, without the period that it begins.
func (l *Log) notePeriod(b *decided) error {
	return l.addPeriod(b, func(t *period) error {
		if err := replaceSynced(l.periodPath(t.epoch), t.record); err != nil {
			return err
		}
		l.cfg.Log.Info("the log has ordered a handover", "epoch", t.epoch, "height", t.ordered)
		return nil
	})
}

func (l *Log) addPeriod(b *decided, save func(*period) error) error {
	c := l.chain
	c.adding.Lock()
	defer c.adding.Unlock()
	if len(b.Entries) == 0 || b.Epoch != c.latest().epoch || l.cfg.Handover == nil {
		return nil
	}
	keys, ok := l.cfg.Handover(b.Epoch+1, b.Entries[0])
	if !ok {
		return nil
	}
	if len(keys) != c.size {
		return fmt.Errorf("epoch %d has %d validators", b.Epoch+1, len(keys))
	}
	t, err := newPeriod(keys)
	if err != nil {
		return err
	}
	t.epoch = b.Epoch + 1
	t.ordered = b.block.Height
	t.record = b.record
	if err := save(t); err != nil {
		return err
	}
	c.periods.Store(new(append(slices.Clip(*c.periods.Load()), t)))
	return nil
}

// Epochs returns how many handovers the log is known to have ordered, and the epoch
// whose validators decide the next block here. The second may be lower.
func (l *Log) Epochs() (ordered, deciding uint32) {
	return l.chain.latest().epoch, l.chain.at(int64(l.top()) + 1).epoch
}

// offerPeriod sends a peer the first period that it lacks, at once if it has just taken another.
func (d *driver) offerPeriod(to int, had uint32) {
	if p := &d.known[to]; p.status.Epoch < d.chain.latest().epoch && (p.status.Epoch > had || time.Now().After(p.nextPeriodAt)) {
		record := (*d.chain.periods.Load())[p.status.Epoch+1].record
		p.nextPeriodAt = time.Now().Add(fetchTimeout + transferTime(len(record)))
		d.cfg.Net.Send(to, true, frame(kindPeriod, record))
	}
}

func (d *driver) onPeriod(from int, b *decided) {
	d.known[from].period = b.commit.BlockID
	vouching := 0
	for _, p := range d.members() {
		if p.period.Equals(b.commit.BlockID) {
			vouching++
		}
	}
	if vouching <= d.chain.faults && d.doubtful(b.commit) {
		return
	}
	before := d.chain.latest()
	if err := d.notePeriod(b); err != nil {
		d.fail(fmt.Errorf("storing a period: %w", err))
	} else if d.chain.latest() != before {
		d.announce()
	}
}

func (l *Log) retired(t *period, node int) bool {
	return l.cfg.Retired != nil && l.cfg.Retired(node, t.keys[node])
}

// doubtful reports whether retired keys and today's Byzantine nodes could have forged a block between
// them. It is then believed only from more peers than could be Byzantine.
func (l *Log) doubtful(commit *types.Commit) bool {
	t, serving := l.chain.at(commit.Height), 0
	for i, sig := range commit.Signatures {
		if sig.BlockIDFlag == types.BlockIDFlagCommit && !l.retired(t, t.nodes[i]) {
			serving++
		}
	}
	return serving <= l.chain.faults
}

// corroborate returns as many of a peer's blocks as can be believed. If that is none,
// they are kept until other peers have answered the same request.
func (d *driver) corroborate(from int, blocks fetched) fetched {
	first := slices.IndexFunc(blocks, func(b *decided) bool { return d.doubtful(b.commit) })
	if first != 0 {
		d.forgetDoubts()
		if first > 0 {
			return blocks[:first]
		}
		return blocks
	}
	if d.doubted != blocks[0].Height {
		d.forgetDoubts()
	}
	d.doubted = blocks[0].Height
	d.doubtedAt = time.Now()
	d.known[from].claimed = blocks
	for end := len(blocks); end > 0; end-- {
		vouching := 0
		for _, p := range d.members() {
			if len(p.claimed) >= end && slices.EqualFunc(p.claimed[:end], blocks[:end], sameBlock) {
				vouching++
			}
		}
		if vouching > d.chain.faults {
			d.forgetDoubts()
			return blocks[:end]
		}
	}
	return nil
}

func sameBlock(a, b *decided) bool { return a.commit.BlockID.Equals(b.commit.BlockID) }

func (d *driver) forgetDoubts() {
	d.doubted = 0
	for i := range d.known {
		d.known[i].claimed = nil
	}
}
