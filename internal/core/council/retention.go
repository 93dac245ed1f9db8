package council

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/protocol"
)

// RetentionCutoff returns the oldest trade date that the log has not let the shards forget, and the date to
// which that may now be moved. Shards cannot work it out, for they never see an outcome.
func (c *Council) RetentionCutoff() (ordered, due protocol.Date) {
	due = c.net.network().RetentionCutoff(c.unfinished())
	for _, n := range c.notices {
		if n.untilMS > c.net.Elapsed(c.closed) {
			due = min(due, n.oldest)
		}
	}
	return c.retentionCutoff, due
}

// A notice keeps trade dates for a day after a commit has ended trades of theirs. A trade may stay open for days, in a halt or
// a queue, and its parties need time to read how it ended.
type notice struct {
	oldest protocol.Date
	// untilMS is in the terms of [protocol.Network.Elapsed].
	untilMS int64
}

// giveNotice is called as the oldest cycle without a commit is committed.
func (c *Council) giveNotice() {
	if end := &c.settling.cycleOutcomes.summary; !c.net.KeepsDatesAfterOutcomes() || end.Settled+end.Rejected == 0 {
		return
	}
	nowMS := c.net.Elapsed(c.closed)
	oldest, _ := c.net.network().Window(c.unfinished())
	notices := slices.DeleteFunc(slices.Clone(c.notices), func(n notice) bool { return n.untilMS <= nowMS || n.oldest >= oldest })
	c.notices = append(notices, notice{oldest: oldest, untilMS: nowMS + dayMS})
}

func (s *state) appendNotices(b []byte) []byte {
	if !s.net.KeepsDatesAfterOutcomes() {
		return b
	}
	return wire.AppendList(b, s.notices, func(n notice, b []byte) []byte { return wire.AppendInt(wire.AppendUint(b, n.oldest), n.untilMS) })
}

func (s *state) readNotices(r *wire.Reader) {
	if !s.net.KeepsDatesAfterOutcomes() {
		return
	}
	s.notices = wire.List(r, 2, func(r *wire.Reader) notice {
		return notice{
			oldest:  protocol.Date(r.Uint32()),
			untilMS: r.Int(),
		}
	})
}

// Serials implements machine.Dated.
func (c *Council) Serials() []byte {
	return append(outcome.Serials(), lots.Key)
}

// Days implements machine.Dated.
func (c *Council) Days() (today, retentionCutoff protocol.Date) {
	return c.net.Day(c.closed + 1), c.retentionCutoff
}
