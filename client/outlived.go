package client

import (
	"cmp"
	"errors"
	"maps"
	"math"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

// ErrLostPoint means that a read cannot include its point, since a recovery, or a return of all nodes to backups, has given up history that the point may have had.
// What was written up to there must be checked, and sent again. A [Reader] says so once, and then goes on from what has survived.
var ErrLostPoint = errors.New("the network has given up history that this read was to include: read again without that point, and send again what is missing")

// lostIn reports whether a recovery, which followed so many others, may have given up some of what a point has.
func lostIn(r protocol.Recovery, earlier int, point Point) bool {
	inGap := func(height uint64) bool { return r.Kept.Height < height && height < r.Height }
	parts := point.ByRecoveries()
	for outlasted, counts := range parts {
		if r.Group.IsLedger() {
			if inGap(counts[api.VersionMark(r.Group)]) {
				return true
			}
			continue
		}
		if inGap(counts[api.LogMark]) || inGap((counts[api.CouncilMark]+1)/2) {
			return true
		}
		// The new council uses the numbers of lost batches again. In a node's own point, only the block tells whose they are.
		ofNewCouncil := int(outlasted) > earlier || len(parts) == 1 && counts[api.LogMark] >= r.Height
		for mark := range counts {
			if _, ofShard := mark.Shard(); ofShard && r.HasGap() && !ofNewCouncil {
				return true
			}
		}
	}
	return false
}

// MayHaveLost reports whether a read at a point would fail with [ErrLostPoint], by the recoveries that the client knows of.
func (c *Client) MayHaveLost(point Point) bool {
	var r Reader
	r.given = point
	r.heed(c.Network().Recoveries())
	return r.lost != Point{}
}

// heedRecoveries has each of a program's readers forget what is lost, before any answer can hide that. For a read, it reports the loss.
func (all *readers) heedRecoveries(net *protocol.Network, read bool) (err error) {
	if all == nil || net.Epoch() == 0 {
		return nil
	}
	recoveries := net.Recoveries()
	for r := all; r != nil; r = r.outer {
		r.mu.Lock()
		if r.lastRecovery == nil {
			r.heed(recoveries)
		}
		if r.lost != (Point{}) && read {
			err = ErrLostPoint
			if r.follows {
				r.lost = Point{}
			}
		}
		r.mu.Unlock()
	}
	return err
}

func (r *Reader) heed(recoveries []protocol.Recovery) {
	for i, recovery := range recoveries {
		if point := cmp.Or(r.given, api.PointAfter(r.heeded, r.counts)); lostIn(recovery, i, point) {
			r.lost = r.lost.Join(point)
			maps.DeleteFunc(r.counts, func(mark api.Mark, _ uint64) bool { return lostWith(recovery.Group, mark) })
		}
	}
	r.heeded = max(r.heeded, uint8(min(len(recoveries), math.MaxUint8)))
}
