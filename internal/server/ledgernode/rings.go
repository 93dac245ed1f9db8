package ledgernode

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// ringPause follows each search for a ring, which anybody with a lost payment can set off.
const ringPause = time.Second

// A ringFinder remembers the lost payments that this replica has lately found outstanding, and submits any ring among them.
// Their senders send them again until they have answers, so it may forget any.
type ringFinder struct {
	sent chan protocol.Transaction
	rows []protocol.Transaction // oldest first
}

func newRingFinder(n *replica.Node, books *follower) *ringFinder {
	f := &ringFinder{sent: make(chan protocol.Transaction, machine.MaxRows)}
	n.Go(func(ctx context.Context) error {
		for idle.For(ctx, ringPause) == nil {
			select {
			case o := <-f.sent:
				f.remember(o)
			case <-ctx.Done():
			}
			for range len(f.sent) {
				f.remember(<-f.sent)
			}
			var e machine.Entry
			books.View(func(l *ledger.Ledger) { e = f.search(l, n.Group) })
			if len(e.Items) > 0 {
				_ = n.Orderer.Submit(e) // If the pool is full, the next search tries again.
			}
		}
		return nil
	})
	return f
}

// offer takes a well-signed row that is outstanding.
func (f *ringFinder) offer(o *protocol.Transaction) {
	select {
	case f.sent <- *o:
	default:
	}
}

func (f *ringFinder) remember(o protocol.Transaction) {
	f.rows = append(slices.DeleteFunc(f.rows, func(old protocol.Transaction) bool { return old.From == o.From && old.ID == o.ID }), o)
	postings := 0
	for i, kept := range slices.Backward(f.rows) {
		postings += len(kept.Postings)
		if postings > ledger.MaxRingPostings || len(f.rows)-i > machine.MaxRows {
			f.rows = slices.Delete(f.rows, 0, i+1)
			return
		}
	}
}

func (f *ringFinder) search(l *ledger.Ledger, g protocol.Group) (e machine.Entry) {
	faults := l.Network().CheckTransactions(g, f.rows) // A key may have been replaced since.
	var rows []protocol.Transaction
	for i := range f.rows {
		if _, answered := l.Answer(&f.rows[i]); !answered && faults[i] == protocol.OK {
			rows = append(rows, f.rows[i])
		}
	}
	f.rows = slices.Clone(rows)
	rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	for _, o := range l.RingAmong(rows) {
		e.Items = append(e.Items, o.Append(nil))
	}
	return e
}
