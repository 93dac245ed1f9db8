package audit

import (
	"context"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// cyclesAhead is how many closed cycles a shard may keep waiting for the council.
const cyclesAhead = 4

// keySaved begins the audit's own record of an identity. The state machines use small letters.
const keySaved = 'S'

// A trade is a saved obligation in the audit's own books.
type trade struct {
	buyer, seller  protocol.Member
	security       protocol.Asset
	quantity, cash int64
}

// A contribution is one shard's part of a closed cycle: as its state machine has it, and as its answers said.
type contribution struct {
	intake.Chunk
	trades    []trade
	cancelled []intake.Ref
}

// A shardAudit holds a shard to its acknowledgements: each identity is saved once, for the open cycle.
type shardAudit struct {
	*replayedLog
	*intake.Shard
	closed       chan contribution
	councilEnded <-chan struct{}

	index uint16

	open              contribution
	saved, signatures uint64
}

func newShard(r *replayedLog, index int, councilEnded <-chan struct{}) *shardAudit {
	r.cycle = 1
	r.vetter = &vetter{governance: governance.New(r.audit.genesis)}
	return &shardAudit{
		replayedLog: r, Shard: intake.NewShard(r.audit.genesis, index, r.records),
		closed: make(chan contribution, cyclesAhead), councilEnded: councilEnded, index: uint16(index),
	}
}

func (s *shardAudit) run(ctx context.Context) {
	s.replayedLog.run(ctx, s)
	close(s.closed)
}

func describe(o *protocol.Obligation) string {
	return fmt.Sprintf("trade %q of %d, in which %q buys from %q", o.TradeID, o.TradeDate, o.Buyer, o.Seller)
}

func (s *shardAudit) play(b *loaded) error {
	answered := s.Apply(b.Height, b.entries)
	for i, e := range b.entries {
		switch {
		case e.Claim.Kind == protocol.Cut:
			for s.cycle <= b.closed[0] {
				s.cut()
			}
			b.closed = b.closed[1:]
		case len(answered) > 0 && answered[0].Batch == e.Claim.Root:
			if err := s.book(b.batches[i], answered[0].Answers); err != nil {
				return err
			}
			answered = answered[1:]
		}
		s.signatures += 2 * uint64(len(b.batches[i]))
	}
	return nil
}

func (s *shardAudit) book(obligations []protocol.Obligation, answers []protocol.Answer) error {
	net, buffer := s.Network(), make([]byte, 0, 256)
	for i, answer := range answers {
		o := &obligations[i]
		key := o.Identity.Append(append(buffer, keySaved))
		ref, known := machine.Lookup(s.records, key, func(r *wire.Reader) intake.Ref {
			return intake.Ref{
				Cycle: r.Uint(),
				Shard: s.index,
				Index: r.Uint32(),
			}
		})
		switch {
		case answer.Reason != protocol.OK:
			continue
		case known && !o.Cancel && answer.Cycle != ref.Cycle:
			return fmt.Errorf("%s is acknowledged for cycle %d, and again for cycle %d", describe(o), ref.Cycle, answer.Cycle)
		case known:
		case answer.Cycle != s.cycle:
			return fmt.Errorf("%s is acknowledged for cycle %d, which is not the open one", describe(o), answer.Cycle)
		default:
			parts := o.Parts()
			if !addsUp(parts, o.Terms) {
				return fmt.Errorf("%s is acknowledged, and its parts do not add up to its terms", describe(o))
			}
			var t trade
			t.buyer, _ = net.Member(o.Buyer)
			t.seller, _ = net.Member(o.Seller)
			t.security, _ = net.Asset(o.ISIN)
			ref = intake.Ref{Cycle: s.cycle, Shard: s.index, Index: uint32(len(s.open.trades))}
			s.records.Put(key, wire.AppendUint(wire.AppendUint(key[len(key):], ref.Cycle), ref.Index))
			for _, part := range parts {
				t.quantity = int64(part.Quantity)
				t.cash = int64(part.Cash)
				s.saved++
				s.open.trades = append(s.open.trades, t)
			}
		}
		for part := 0; o.Cancel && part < o.PartCount(); part++ {
			s.open.cancelled = append(s.open.cancelled, intake.PartRef(ref, part))
		}
	}
	return nil
}

// addsUp reports whether a trade has the parts that were signed for, none empty, which together are just the trade.
func addsUp(parts []protocol.Terms, whole protocol.Terms) bool {
	for _, part := range parts {
		if part.Quantity == 0 || part.Quantity > whole.Quantity || part.Cash == 0 || part.Cash > whole.Cash {
			return false
		}
		whole.Quantity -= part.Quantity
		whole.Cash -= part.Cash
	}
	return len(parts) == whole.PartCount() && whole.Quantity == 0 && whole.Cash == 0
}

func (s *shardAudit) cut() {
	s.open.Chunk, _ = s.Closed(s.cycle)
	select {
	case s.closed <- s.open:
	case <-s.councilEnded:
	}
	s.cycle++
	s.open = contribution{}
}
