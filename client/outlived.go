package client

import (
	"errors"
	"maps"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

// ErrLostPoint means that a read cannot include its point, since a recovery has given up history that the point may have had.
// What was written up to there must be checked, and sent again. A [Reader] says so once, and then goes on from what has survived.
var ErrLostPoint = errors.New("a recovery has given up history that this read was to include: read again without that point, and send again what is missing")

// lostIn reports whether a recovery may have given up some of what a point has.
func lostIn(r protocol.Recovery, counts map[api.Mark]uint64) bool {
	inGap := func(height uint64) bool { return r.Kept.Height < height && height < r.Height }
	if r.Group.IsLedger() {
		return inGap(counts[api.VersionMark(r.Group)])
	}
	if inGap(counts[api.LogMark]) || inGap((counts[api.CouncilMark]+1)/2) {
		return true
	}
	// The new council uses the numbers of lost batches again, so only a point's block tells whose they are.
	for mark := range counts {
		if _, ofShard := mark.Shard(); ofShard {
			return r.HasGap() && counts[api.LogMark] < r.Height
		}
	}
	return false
}

// heedRecoveries has each of a program's readers forget what is lost, before any answer can hide that. For a read, it reports the loss.
func (all *readers) heedRecoveries(net *protocol.Network, read bool) (err error) {
	if all == nil || net.Epoch() == 0 {
		return nil
	}
	recoveries := net.Recoveries()
	for r := all; r != nil; r = r.outer {
		r.mu.Lock()
		for _, recovery := range recoveries {
			if r.lastRecovery == nil && lostIn(recovery, r.counts) {
				r.lost = true
				maps.DeleteFunc(r.counts, func(mark api.Mark, _ uint64) bool { return lostWith(recovery.Group, mark) })
			}
		}
		if r.lost && read {
			err = ErrLostPoint
			r.lost = !r.follows
		}
		r.mu.Unlock()
	}
	return err
}
