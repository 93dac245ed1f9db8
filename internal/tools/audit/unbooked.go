package audit

import (
	"errors"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// A closing state has nothing from which to open second books but what the state machines themselves say. So an audit that begins at
// one without a result has these players. They run the state machines, and note what the groups say to each other.

type shardPlayer interface {
	player
	writeOpenCycle() int64
}

func (s *shardAudit) player() shardPlayer {
	if s.audit.unbooked {
		return unbookedShard{shardAudit: s}
	}
	return s
}

func (c *councilAudit) player() player {
	if c.audit.unbooked {
		return unbookedCouncil{councilAudit: c}
	}
	return c
}

func (l *ledgerAudit) player() player {
	if l.audit.unbooked {
		return unbookedLedger{ledgerAudit: l}
	}
	return l
}

type unbookedShard struct{ *shardAudit }

// takeUp puts in the report the closed cycles that the council has yet to settle.
func (s unbookedShard) takeUp() error {
	if err := s.shardAudit.takeUp(); err != nil || s.days.earlier != nil {
		return err
	}
	s.before = min(s.cycle-1, s.audit.replayedLogs[0].days.start.Cycle)
	s.cycle = s.before + 1
	s.open.offset = s.out.offset
	return s.writeClosed()
}

func (s unbookedShard) play(b *loaded) error {
	s.Apply(b.Height, b.entries)
	return s.writeClosed()
}

func (s unbookedShard) writeClosed() error {
	for ; s.cycle < s.Open(); s.cycle++ {
		var cancelled []intake.Ref
		for written, last := 0, false; !last; {
			chunk, ok := s.Contribution(s.cycle).Chunk(s.records, written, chunkRows)
			if !ok {
				return errors.New("the shard has no contribution to a cycle that it has closed")
			}
			s.out.part(chunk.Encode())
			cancelled = append(cancelled, chunk.Cancelled...)
			written += chunk.Len()
			last = chunk.Last
		}
		s.out.part(wire.AppendList(nil, cancelled, intake.Ref.Append))
		s.cycles = append(s.cycles, s.open.offset)
		s.open.offset = s.out.offset
	}
	return nil
}

func (s unbookedShard) writeOpenCycle() int64 {
	chunk := s.SoFar(s.cycle)
	chunk.Last = true
	s.out.part(chunk.Encode())
	return s.open.offset
}

type unbookedCouncil struct{ *councilAudit }

func (c unbookedCouncil) takeUp() error {
	c.commits = c.Settled()
	for _, g := range protocol.Ledgers {
		if c.days.earlier == nil {
			c.said[g].before = c.Issued(g)
			c.lastHeard[g] = c.ticks()
		}
	}
	return nil
}

func (c unbookedCouncil) play(b *loaded) error {
	if err := c.checkEpoch(b); err != nil {
		return err
	}
	for _, e := range b.entries {
		if e.Claim.Kind == protocol.Receipt {
			c.hearReceipt(e)
		}
	}
	c.recorded = recordedChoice{encoded: b.Choice, searches: c.repeatsSearches}
	for _, instruction := range c.Apply(b.Height, b.entries) {
		c.say(instruction)
	}
	c.commits = c.Settled()
	c.cycle = c.commits + 1
	return nil
}

type unbookedLedger struct{ *ledgerAudit }

func (l unbookedLedger) takeUp() error {
	if l.days.earlier == nil {
		l.said.before = l.Taken()
	}
	return nil
}

func (l unbookedLedger) play(b *loaded) error {
	receipts := l.Apply(b.Height, b.entries)
	for _, e := range b.entries {
		switch s := e.Claim; s.Kind {
		case protocol.Instruction:
			l.heard = append(l.heard, l.hear(s))
			if len(receipts) > 0 && receipts[0].Claim.Number == s.Number {
				l.say(e, receipts[0])
				receipts = receipts[1:]
			}
		case protocol.Recovering:
			if err := l.beginReplay(b, e); err != nil {
				return err
			}
			l.funding = nil // There are no books to put that in.
		}
	}
	l.cycle = l.Settled() + 1
	return nil
}
