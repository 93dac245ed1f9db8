package feed

import (
	"context"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// siftedOutcomes ends a page of [Feed.Sift]. Its obligations may each be in another stretch, and each needs its status.
const siftedOutcomes = 1024

// A Sieve picks the open obligations of which any of its fields is true.
type Sieve struct {
	// Held is for those that either party holds, and Carried for those that a cycle has left out.
	Held, Carried bool
	// Requested is for those that the counterparty has asked to cancel.
	Requested bool
	// Owing is for those that take from one of these accounts of the member.
	Owing map[protocol.Asset]bool
	// Text is for those with this trade id or reference.
	Text string
	// DueBy, unless it is zero, picks none with a later settlement date, whatever the other fields say.
	DueBy protocol.Date
}

// Sift is [Feed.Unsettled] for the obligations that a sieve picks. It reads no others to find those that are held, carried or to be cancelled.
// It fails with [ErrEarly] if the member's book has not come to the point by a time.
func (f *Feed) Sift(ctx context.Context, member protocol.Member, sieve Sieve, from Cursor, lastBatch uint64, by time.Time) (page Page, _ error) {
	var net *protocol.Network
	var at Point
	if err := f.withBook(ctx, member, func(b *book) error {
		arrived, err := f.bring(ctx, b, Point{Cycle: from.Cycle, Batch: lastBatch}, by)
		if err == nil && !arrived {
			err = ErrEarly
		}
		if err == nil {
			net = b.net
			at = b.at
			page, err = f.sift(ctx, b, sieve, from)
		}
		return err
	}); err != nil {
		return Page{}, err
	}
	if err := f.restate(ctx, at.Cycle, page.Outcomes, outcome.Pending); err != nil {
		return Page{}, err
	}
	return f.withConditions(ctx, net, Reader(member), page, at)
}

func (f *Feed) sift(ctx context.Context, b *book, sieve Sieve, from Cursor) (page Page, _ error) {
	var flags bookLine
	if sieve.Held {
		flags |= bookLine(council.CountedOnHold)
	}
	if sieve.Carried {
		flags |= lineCarried
	}
	// An earlier version leaves no trace of a request but under its trade.
	searches := sieve.Text != "" || len(sieve.Owing) > 0 || sieve.Requested && !b.net.KeepsEvents()
	due := func(date protocol.Date) bool { return sieve.DueBy == 0 || date <= sieve.DueBy }

	page.Next = Cursor{Cycle: from.Cycle + 1}
	first, _ := b.stretchAt(from.First, f.startOf(from.Row))
	rows := 0
	for _, s := range b.stretches[first:] {
		if !due(s.earliest) {
			continue
		}
		var refs []intake.Ref
		for _, l := range s.lines {
			if l.counted() != 0 && (searches || l&flags != 0 || sieve.Requested && l&lineRequested != 0) {
				refs = append(refs, f.refOf(s, l))
			}
		}
		err := f.rowsAt(ctx, b.member, b.at, refs, func(row *Row) bool {
			if s.first == from.First && row.Position < from.Row || !due(row.Timing.SettlementDate) {
				return true
			}
			if searches { // Otherwise which rows are read depends on where the book has been, and where a page ends must not.
				rows++
			}
			requested := sieve.Requested && f.requested(b.net, row, b.member, b.at.Batch)
			if requested || f.flags(b, row.Ref)&flags != 0 || sieve.describes(row, b.member) {
				page.Outcomes = append(page.Outcomes, Outcome{Row: *row, Requested: requested})
			}
			return len(page.Outcomes) < min(siftedOutcomes, f.limits.outcomes)
		})
		if err != nil {
			return Page{}, err
		}
		if n := len(page.Outcomes); n == min(siftedOutcomes, f.limits.outcomes) {
			page.Next = Cursor{Cycle: from.Cycle, First: s.first, Row: page.Outcomes[n-1].Position + 1}
			break
		}
		if rows >= f.limits.rows {
			page.Next = Cursor{Cycle: from.Cycle, First: s.first, Row: s.start + f.stretchRows}
			break
		}
	}
	return page, nil
}

// describes reports whether the sieve picks an obligation for its terms.
func (s *Sieve) describes(row *Row, member protocol.Member) bool {
	if s.Text != "" && (row.TradeID == s.Text || row.BuyerReference == s.Text || row.SellerReference == s.Text) {
		return true
	}
	owed, amount := protocol.Cash, row.Terms.Cash
	if row.Terms.Seller == member {
		owed = row.Terms.Security
		amount = row.Terms.Quantity
	}
	return amount > 0 && s.Owing[owed]
}

// requested reports whether a member's counterparty had asked to cancel an obligation by a batch. A repo can be cancelled only while its open has not settled.
func (f *Feed) requested(net *protocol.Network, row *Row, member protocol.Member, batch uint64) bool {
	other, from := row.Terms.Buyer, protocol.BuyerParty
	if other == member {
		other = row.Terms.Seller
		from = protocol.SellerParty
	}
	return row.Leg() != protocol.CloseLeg && intake.Requested(f.source.Records, net, row.firstPart(), from, other, batch)
}
