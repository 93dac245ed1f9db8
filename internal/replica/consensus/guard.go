package consensus

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// The guard decides when a node that has started is caught up. A node cannot tell a new network from one that
// it has forgotten, so one that begins without a log is empty, unless it is a founder. It stays so until it is
// caught up, whatever it has fetched: those blocks show what one peer had, and not what the node itself once signed.

const (
	// emptyFile is in the log's folder for as long as the node is empty.
	emptyFile = "empty"
	// coldWait is how long a group that is not voting waits for members that may have more blocks than its quorum.
	coldWait = 2 * time.Second
)

// A node that does not vote has no step, and its status says one of these instead. Earlier releases send neither, and read neither.
const (
	stepSound uint8 = 0x80 + iota
	stepEmpty
)

// empty reports whether the sender has no past of its own to go by.
func (s status) empty() bool {
	return !s.Voting && s.Step != stepSound && (s.Step == stepEmpty || s.Height == 0)
}

// noteEmptyFolder comes before the signer's file is made, so that no crash leaves a folder that looks as if it had a past.
func noteEmptyFolder(cfg Config) error {
	_, err := vfs.Stat(filepath.Join(cfg.Dir, signerFile))
	switch {
	case !errors.Is(err, os.ErrNotExist):
		return err
	case cfg.Founding:
		return nil
	}
	return replaceSynced(filepath.Join(cfg.Dir, emptyFile), nil)
}

// loadEmpty finds out whether the node is empty, once its signer and its blocks are open.
func (l *Log) loadEmpty() error {
	path := filepath.Join(l.cfg.Dir, emptyFile)
	switch blank := l.top() == 0; {
	case l.signer.lost || blank && l.signer.last.Height > 1:
		l.empty.Store(true)
		return replaceSynced(path, nil)
	case blank && l.cfg.Founding:
		return l.removeSynced(emptyFile)
	}
	_, err := vfs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	l.empty.Store(true)
	return err
}

func (l *Log) removeSynced(name string) error {
	if err := vfs.Remove(filepath.Join(l.cfg.Dir, name)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncDir(l.cfg.Dir)
}

// guardian is the driver's state for the guard.
type guardian struct {
	guarded bool // CaughtUp has been let through.

	quorumAt     time.Time // Since when it has had a quorum, at quorumHeight.
	quorumHeight uint64
	probes       []*fetch // The calls for a block of a peer that has pruned the next one.
	proved       uint64   // The highest block that such a call has shown to be decided.
}

// A tally counts the members, with this node, whose heights it has reached.
type tally struct{ sound, empty, voting int }

func (d *driver) tally(height uint64) (t tally) {
	count := func(empty bool) {
		if empty {
			t.empty++
		} else {
			t.sound++
		}
	}
	count(d.empty.Load())
	for _, p := range d.members() {
		if p.fresh && !p.astray() && p.lowest <= height {
			count(p.empty)
			if p.status.Voting {
				t.voting++
			}
		}
	}
	return t
}

// noteFresh takes a status that was sent since this node started.
func (p *peer) noteFresh(s status) {
	// The height of a node that was empty says nothing of how far it had come when it stopped being so.
	if !p.fresh || s.Height < p.lowest || p.empty && !s.empty() {
		p.lowest = s.Height
	}
	if !p.fresh {
		p.wasVoting = s.Voting
	}
	p.fresh = true
	p.empty = s.empty()
}

// guard lets CaughtUp return.
func (d *driver) guard() {
	if d.guarded {
		return
	}
	c, height := d.chain, d.top()
	t := d.tally(height)
	everybody := t.sound+t.empty == c.size
	var obstacle error
	switch {
	case t.sound+t.empty < c.quorum:
		d.quorumAt = time.Time{}
	case d.proved > height+1:
		obstacle = fmt.Errorf("its log ends at block %d, and a peer has shown that block %d was decided: bring back the disks that have the blocks between", height, d.proved)
	// If the whole group has spoken, no disk has more to give, and one that has blocks is enough.
	case t.sound+min(t.empty, c.faults) < c.quorum && (!everybody || height == 0):
		obstacle = fmt.Errorf("%d of its group began on empty data folders, and the fault budget allows %d: bring back their disks, or see the runbook if the network is new", t.empty, c.faults)
	case everybody || t.voting > c.faults || d.waitedForTheRest(height):
		d.pass()
	}
	d.obstacle.set(obstacle, time.Now().Add(coldWait))
	d.obstacle.tell(d.cfg.Log)
}

// waitedForTheRest holds up a quorum that is starting together, since all of it may be on old disks. It waits for as long as
// blocks keep coming from the others. Their mere word holds it up no longer than their silence, as they may be Byzantine.
func (d *driver) waitedForTheRest(height uint64) bool {
	if d.quorumAt.IsZero() || d.quorumHeight != height {
		d.quorumAt = time.Now()
		d.quorumHeight = height
	}
	for i := range d.members() {
		if p := &d.known[i]; p.fresh && p.status.Base > height+1 && !p.probed && time.Since(p.failedAt) > 4*tickEvery {
			p.probed = true
			d.probes = append(d.probes, d.call(i, kindRequest, p.status.Base))
		}
	}
	return time.Since(d.quorumAt) >= coldWait
}

// onProbe reports whether the answer was to a probe.
func (d *driver) onProbe(a answer) bool {
	i := slices.Index(d.probes, a.fetch)
	if i < 0 {
		return false
	}
	d.probes = slices.Delete(d.probes, i, i+1)
	if p := &d.known[a.Peer]; len(a.blocks) == 0 {
		p.probed = false
		p.failedAt = time.Now()
	} else if !d.doubtful(a.blocks[0].commit) {
		d.proved = max(d.proved, a.blocks[0].Height)
	}
	return true
}

func (d *driver) pass() {
	if err := d.removeSynced(emptyFile); err != nil {
		d.fail(fmt.Errorf("noting that it has caught up: %w", err))
		return
	}
	for _, f := range d.probes {
		f.cancel()
	}
	if d.empty.Load() || d.top() > d.openedAt {
		d.unsureUpTo = d.top() + unsureHeights
	}
	running := 0
	for _, p := range d.members() {
		if p.wasVoting {
			running++
		}
	}
	d.joined.Store(running > d.chain.faults)
	d.guardedAt = time.Now()
	d.empty.Store(false)
	d.guarded = true
	close(d.caughtUp)
}

// Joined reports, after [Log.CaughtUp], whether an honest peer was voting before it had heard of this start. The group did then not start with it.
func (l *Log) Joined() bool { return l.joined.Load() }
