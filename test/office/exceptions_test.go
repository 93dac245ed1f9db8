//go:build long

package office

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// A feed that is read by exception, or a shard at a time, says just what the whole feed says.
func TestAFeedCanBeReadByExceptionAndByShard(t *testing.T) {
	m := open(t, 2)
	var obligations []protocol.Obligation
	for i := range 40 {
		o, _ := m.trade(fmt.Sprint(i), []string{scarce, plentiful, plentiful, plentiful}[i%4], 1)
		obligations = append(obligations, o)
	}
	m.await(m.submit(m.ada, obligations...))
	m.transact(protocol.Mint, "late", nil, "bob", scarce, 4)
	last := m.settled(m.bob) + 3
	read := func(h *client.Handle, s client.Selection) (lines []string, unlisted uint64, _ error) {
		s.Last = last
		for page, err := range h.Feed(m.ctx, s) {
			if err != nil {
				return nil, 0, err
			}
			for _, o := range page.Outcomes {
				if o.State == client.Settled && o.Cycle == o.FirstCycle {
					unlisted++
					m.want("only exceptions were asked for", s.ExceptionsOnly, "false")
				} else {
					lines = append(lines, fmt.Sprint(o.Cycle, o.Identity, o.Terms, o.State, o.Shortfall.Member))
				}
			}
			unlisted += page.Unlisted
		}
		slices.Sort(lines)
		return lines, unlisted, nil
	}
	whole, plain, err := read(m.ada, client.Selection{})
	m.must(err)
	m.want("settled in their first cycle", plain, "30")

	key, err := config.ReadKey(m.OperatorKeyPath(3))
	m.must(err)
	operator := m.client.As(protocol.OperatorName(3), key)
	for _, h := range []*client.Handle{m.ada, m.bob, operator} {
		lines, unlisted, err := read(h, client.Selection{ExceptionsOnly: true})
		m.want("the exceptions of "+h.Name(), []any{lines, unlisted, err}, fmt.Sprint([]any{whole, plain, nil}))
	}
	lines, unlisted, err := read(m.cyd, client.Selection{ExceptionsOnly: true})
	m.want("what a third member is told", []any{len(lines), unlisted, err}, "[0 0 <nil>]")
	_, _, err = read(operator, client.Selection{})
	if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Reason != protocol.NotAParty {
		t.Errorf("an operator's whole feed: %v", err)
	}

	first, plainInFirst, err := read(m.bob, client.Selection{Shards: []uint32{0}})
	m.must(err)
	second, plainInSecond, err := read(m.bob, client.Selection{Shards: []uint32{1}})
	m.must(err)
	m.want("both shards together", []any{slices.Sorted(slices.Values(append(first, second...))), plainInFirst + plainInSecond}, fmt.Sprint([]any{whole, plain}))
}

func TestAVenueReadsTheExceptionsAmongItsOwnTradesOnly(t *testing.T) {
	m := open(t, 0)
	venue := m.admitVenue(100)
	m.mandate(m.ada, protocol.NoLimit, protocol.NoLimit)
	m.mandate(m.bob, protocol.NoLimit, protocol.NoLimit)
	private, _ := m.trade("private", scarce, 1)
	plain, _ := m.trade("plain", plentiful, 1)
	m.submit(m.ada, private, plain)
	last := m.submit(venue, m.venueTrade("failing", scarce, 1), m.venueTrade("settling", plentiful, 1))
	var listed []string
	var unlisted uint64
	for page, err := range venue.Feed(m.ctx, client.Selection{Last: last, ExceptionsOnly: true}) {
		m.must(err)
		for _, o := range page.Outcomes {
			listed = append(listed, fmt.Sprint(o.TradeID, " ", o.State, " ", o.Shortfall == client.Shortfall{}))
		}
		unlisted += page.Unlisted
	}
	m.want("the venue's exceptions", []any{slices.Compact(listed), unlisted}, "[[failing carried true] 1]")
}
