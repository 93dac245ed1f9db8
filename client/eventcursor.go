package client

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// An EventCursor is a place among a member's events. It means the same at every node and at any time. The zero one is the beginning.
type EventCursor struct {
	outcomes Cursor
	ledgers  [len(protocol.Groups)]ledgerPlace
	// shards is empty at the beginning of a cycle.
	shards []shardPlace
	// recoveries counts those that the network had had. A later one may have given other rows the places that the cursor has passed.
	recoveries int
}

type ledgerPlace struct{ cycle, step uint64 }

type shardPlace struct {
	cycle, batch uint64
	skip         uint32
}

func (p shardPlace) message() *pb.EventCursor {
	return &pb.EventCursor{Cycle: p.cycle, Batch: p.batch, Skip: p.skip}
}

// EventsFrom returns the place where a cycle's events begin.
func EventsFrom(cycle uint64) EventCursor { return EventCursor{outcomes: Cursor{Cycle: cycle}} }

// Cycle returns the earliest cycle of which some events may come after the cursor.
func (c EventCursor) Cycle() uint64 {
	cycle := c.outcomes.Cycle
	if len(c.shards) > 0 {
		cycle = min(cycle, c.ledgers[protocol.TitleNet].cycle, c.ledgers[protocol.ReserveLedger].cycle) // No shard is behind the outcomes.
	}
	return max(cycle, 1)
}

// filled returns the cursor with a place for every shard and ledger. It reports whether that is possible in a network.
func (c EventCursor) filled(net *protocol.Network) (_ EventCursor, ok bool) {
	if len(c.shards) == 0 {
		cycle := max(c.outcomes.Cycle, 1)
		c = EventCursor{outcomes: Cursor{Cycle: cycle}, shards: slices.Repeat([]shardPlace{{cycle: cycle}}, net.Shards)}
		for _, ledger := range protocol.Ledgers {
			c.ledgers[ledger].cycle = cycle
		}
	}
	return c, len(c.shards) == net.Shards && c.outcomes.Cycle <= net.LastCycle()
}

// String writes the cursor as groups of numbers, or as the number of a cycle.
func (c EventCursor) String() string {
	if len(c.shards) == 0 {
		return strconv.FormatUint(c.outcomes.Cycle, 10)
	}
	parts := []string{fmt.Sprintf("%d.%s", c.recoveries, c.outcomes)}
	for _, ledger := range protocol.Ledgers {
		parts = append(parts, fmt.Sprintf("%d.%d", c.ledgers[ledger].cycle, c.ledgers[ledger].step))
	}
	for _, p := range c.shards {
		parts = append(parts, fmt.Sprintf("%d.%d.%d", p.cycle, p.batch, p.skip))
	}
	return strings.Join(parts, "-")
}

// MarshalText implements encoding.TextMarshaler.
func (c EventCursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText undoes String.
func (c *EventCursor) UnmarshalText(text []byte) error {
	var got EventCursor
	parts := strings.SplitN(string(text), "-", 1+len(protocol.Ledgers)+protocol.MaxShards)
	if len(parts) > 1 {
		var recoveries string
		recoveries, parts[0], _ = strings.Cut(parts[0], ".")
		got.recoveries, _ = strconv.Atoi(recoveries)
	}
	_ = got.outcomes.UnmarshalText([]byte(parts[0])) // The text is compared below, whatever cannot be read.
	begun := len(parts) == 1 || got.outcomes.Cycle > 0
	for i, part := range parts[1:] {
		if i < len(protocol.Ledgers) {
			p := &got.ledgers[protocol.Ledgers[i]]
			_, _ = fmt.Sscanf(part, "%d.%d", &p.cycle, &p.step)
			begun = begun && p.cycle > 0
			continue
		}
		var p shardPlace
		_, _ = fmt.Sscanf(part, "%d.%d.%d", &p.cycle, &p.batch, &p.skip)
		got.shards = append(got.shards, p)
		begun = begun && p.cycle > 0
	}
	if string(text) != got.String() || !begun {
		return fmt.Errorf("%.80q is neither a cycle nor a cursor of events", text)
	}
	*c = got
	return nil
}
