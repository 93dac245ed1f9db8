package shards

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/protocol"
)

// A member's book catches up when the member asks. That is quick unless thousands of its trades have come since, so the books of
// members with many dated trades are also kept in the background. That work is no part of intake, and waits while intake is busy.
const (
	// bookPatience is how long one call works on a book before it says that it is to be asked again.
	bookPatience = time.Second
	// A shard keeps the books of the members that have keptFrom dated obligations, once all members have keptFromAll between them.
	keptFrom, keptFromAll = 2048, 1 << 16
	// It looks at them every keepEvery, and brings them up to date when it has saved keptRows since it last did, or after keptCycles, or on a new day.
	keepEvery  = time.Second
	keptRows   = 1 << 14
	keptCycles = 8
	// It does nothing after a second in which it has saved more than keepBusyRows. Otherwise it works for keepSlice and rests for as long.
	keepBusyRows = 20_000
	keepSlice    = 50 * time.Millisecond
	// keeper is the name under which that work takes its turns. No member has such a name.
	keeper = "\x00books"
)

// sums answers a request for a member's sums, or returns nothing if the shard has not come so far.
func (s *feedService) sums(ctx context.Context, d *batcher, q UnsettledRequest) (data []byte, _ error) {
	var sums feed.Sums
	read := func(f *feed.Feed) (_ feed.Page, err error) {
		if d.network().ConfigVersion < q.ConfigVersion {
			return feed.Page{}, feed.ErrEarly
		}
		sums, err = f.Sums(ctx, q.Member, feed.Point{Cycle: q.From.Cycle, Batch: q.Batch}, time.Now().Add(bookPatience))
		return feed.Page{}, err
	}
	_, err := s.inTurn(ctx, q.Caller, q.From.Cycle, func() (feed.Page, error) { return s.read(ctx, q.Caller, d, read) }, func(feed.Page) error {
		data = append(wire.AppendUint(nil, sums.Visited), sums.Encoded...)
		return nil
	})
	return data, err
}

func toSieve(net *protocol.Network, m *pb.Sieve) feed.Sieve {
	sieve := feed.Sieve{Held: m.Held, Carried: m.Carried, Requested: m.CancellationRequested, DueBy: protocol.Date(m.DueBy), Text: m.Text, Owing: map[protocol.Asset]bool{}}
	for _, name := range m.Owing {
		if asset, known := net.Asset(name); known {
			sieve.Owing[asset] = true
		}
	}
	return sieve
}

// A bookkeeper follows one shard. It stays a look behind, so that a member's question seldom finds its book ahead.
type bookkeeper struct {
	*batcher
	// seen is where the shard was at the last look, and kept where the books were last brought.
	seen, kept feed.Point
	// At the last look, a cycle was open and had so many obligations.
	looked time.Time
	open   uint64
	saved  int
	// These count about how many were saved between the last two looks, and since the books were brought.
	lastSaved, unkept int
}

func (s *feedService) keepBooks(ctx context.Context) error {
	var keepers []*bookkeeper
	for _, d := range s.set.ownBatchers() {
		keepers = append(keepers, &bookkeeper{batcher: d})
	}
	for len(keepers) > 0 && idle.For(ctx, keepEvery) == nil {
		for _, k := range keepers {
			if s.set.node.Ready() && k.serving() {
				s.keep(ctx, k)
			}
		}
	}
	return nil
}

// keep looks at a shard, and brings its books to where it was at the look before, if that is due.
func (s *feedService) keep(ctx context.Context, k *bookkeeper) {
	at := k.seen
	net, busy := k.look(s.set.verdicts.settled())
	due := k.unkept >= keptRows || at.Cycle >= k.kept.Cycle+keptCycles || net.Day(max(at.Cycle, 1)) != net.Day(max(k.kept.Cycle, 1))
	if busy || !due || at == k.kept {
		return
	}
	brought := k.unkept - k.lastSaved
	for _, member := range k.largeMembers() {
		for arrived := false; !arrived; {
			began := time.Now()
			_, err := s.read(ctx, keeper, k.batcher, func(f *feed.Feed) (_ feed.Page, err error) {
				arrived, err = f.Keep(ctx, member, at, began.Add(keepSlice))
				return feed.Page{}, err
			})
			if err != nil || idle.For(ctx, min(time.Since(began), keepEvery)) != nil {
				return // The member's own question would meet the same, and say so.
			}
			if time.Since(k.looked) >= keepEvery {
				_, busy = k.look(s.set.verdicts.settled())
			}
			if busy {
				return
			}
		}
	}
	k.kept = at
	k.unkept -= brought
}

// look notes where the shard is, and reports whether it has been busy since the last look.
func (k *bookkeeper) look(settled uint64) (net *protocol.Network, busy bool) {
	open, saved := k.open, k.saved
	k.shard.View(func(shard *intake.Shard) {
		net = shard.Network()
		k.seen = feed.Point{Cycle: min(settled, shard.Open()-1), Batch: shard.LastBatch()}
		k.open = shard.Open()
		k.saved = shard.SavedSoFar()
	})
	k.lastSaved = k.saved
	if k.open == open {
		k.lastSaved -= saved
	}
	k.unkept += k.lastSaved
	busy = float64(k.lastSaved) > keepBusyRows*time.Since(k.looked).Seconds()
	k.looked = time.Now()
	return net, busy
}

// largeMembers returns those whose books are kept, the largest first.
func (k *bookkeeper) largeMembers() (members []protocol.Member) {
	var places []int64
	k.shard.View(func(shard *intake.Shard) { places = shard.DatedPlaces() })
	var all int64
	for member, count := range places {
		all += count
		if count >= keptFrom {
			members = append(members, protocol.Member(member))
		}
	}
	if all < keptFromAll {
		return nil
	}
	slices.SortStableFunc(members, func(a, b protocol.Member) int { return cmp.Compare(places[b], places[a]) })
	return members
}
