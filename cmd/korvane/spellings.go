package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A CSV file's ids are tidied, while those from flags, JSON or the API are not. So a cell may mean either of two
// identities. A signature decides which, or else what is saved does.

// signatureChecker returns signatureHolds, which fetches the amendments the first time that the keys at hand do not do.
func (c *caller) signatureChecker(ctx context.Context) func(*protocol.Obligation) bool {
	refresh := sync.OnceFunc(func() {
		ctx, cancel := c.asideLimit(ctx)
		defer cancel()
		_ = c.refresh(ctx) // Without them, the row is read as if it were unsigned.
	})
	return func(o *protocol.Obligation) bool {
		if c.signatureHolds(o) {
			return true
		}
		refresh()
		return c.signatureHolds(o)
	}
}

// signatureHolds reports whether either party has signed a row, with any key that it has had.
func (c *caller) signatureHolds(o *protocol.Obligation) bool {
	digest := c.network.ObligationDigest(o)
	for _, party := range []protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		member, known := c.network.Member(o.Name(party))
		if !known || *o.Signature(party) == (edsig.Signature{}) {
			continue
		}
		for version := range c.network.ConfigVersion + 1 {
			isNew := version == 0 || !c.network.SameKey(member, version-1, version)
			if isNew && c.network.MemberKeyAt(member, version).Verify(digest, *o.Signature(party)) {
				return true
			}
		}
	}
	return false
}

// signedAsTrade reports whether a cancellation bears the signatures of its trade, as when an agreed row has been marked by hand.
func (c *caller) signedAsTrade(cancellation protocol.Obligation) bool {
	cancellation.Cancel = false
	return c.signatureHolds(&cancellation)
}

// keepSavedIDs gives a row its ids back as they are written, if something is saved under those. Tidied, a retry
// would be a second trade, and a cancellation would miss.
func (c *caller) keepSavedIDs(ctx context.Context, f *tradefile.File, p purpose) error {
	var doubtful []*tradefile.Row
	for i := range f.Rows {
		row := &f.Rows[i]
		if row.Untidy != "" {
			row.Written = &tradefile.IDs{TradeID: row.Untidy, Reference: row.Side.Reference}
		}
		if row.Written != nil && (c.isVenue() && row.Untidy == "" || row.PartyOf(c.member) != 0) {
			doubtful = append(doubtful, row)
		} else if row.Untidy != "" && p.books && row.Fault == nil {
			row.Fault = f.Errorf(row, tradefile.TradeID, "%+q is signed as %+q, and only a party can check that this is no second trade: have one submit it, or tidy the id", row.Untidy, row.TradeID)
		}
	}
	if len(doubtful) > 0 && p.offline && !c.isOnline(ctx) {
		return c.tidyUnchecked(f, doubtful)
	}
	for rows := range slices.Chunk(doubtful, rowsPerStep) {
		ids := make([]protocol.SideID, len(rows))
		for i, row := range rows {
			ids[i] = protocol.SideID{Identity: row.Identity, From: row.PartyOf(c.member), Reference: row.Written.Reference}
			ids[i].TradeID = row.Written.TradeID
			if c.isVenue() && !row.Signed() {
				ids[i].Venue = cmp.Or(row.Venue, c.member)
			}
		}
		saved, err := c.areSaved(ctx, ids, p.kind.OfSides())
		if err != nil {
			return beforeWriting(err)
		}
		for i, row := range rows {
			if saved[i] && row.Untidy != "" && p.books {
				row.Fault = f.Errorf(row, tradefile.TradeID, "%+q is saved, and this row is signed as %+q, which would be a second trade", row.Untidy, row.TradeID)
			} else if saved[i] && row.Untidy == "" {
				row.TradeID = ids[i].TradeID
				row.Side.Reference = ids[i].Reference
			}
			row.Untidy = ""
		}
	}
	return nil
}

// tidyUnchecked has ids that were tidied without a look at what is saved written out as they stood, so that whoever submits them looks.
// It refuses those for which that cannot be done. The commands of version 1 would take such an id as it stands.
func (c *caller) tidyUnchecked(f *tradefile.File, rows []*tradefile.Row) error {
	var faults, doubts []error
	for _, row := range rows {
		written := row.Written.TradeID
		doubt := f.Errorf(row, tradefile.TradeID,
			"%+q is read as %+q, and the authorities could not be asked whether it is saved as it is written, which would make this a second trade", written, row.TradeID)
		switch {
		case written == textfile.Inert(row.TradeID):
			doubts = append(doubts, doubt)
		case c.json || c.network.Genesis.Version < 2 || textfile.Inert(row.TradeID) != row.TradeID:
			faults = append(faults, doubt)
		default:
			row.Untidy = written
			doubts = append(doubts, fmt.Errorf("%w: 'korvane submit' will check that", doubt))
		}
	}
	if faults != nil {
		return fmt.Errorf("%w\nTidy each such id, or put an apostrophe before it to keep it as it is", firstOf(faults))
	}
	c.warn("%v", firstOf(doubts))
	return nil
}

func (c *caller) isOnline(ctx context.Context) bool {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	_, err := c.connections.LastCommitted(ctx)
	return err == nil
}

// areSaved says of each name whether a side has arrived under it, or else whether a trade is saved under its identity.
func (c *caller) areSaved(ctx context.Context, ids []protocol.SideID, sides bool) (saved []bool, _ error) {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	if sides {
		statuses, err := c.SideStatus(ctx, ids...)
		for _, s := range statuses {
			saved = append(saved, s.State != "" && s.State != client.Unknown && s.State != client.Forgotten)
		}
		return saved, err
	}
	identities := make([]protocol.Identity, len(ids))
	for i := range ids {
		identities[i] = ids[i].Identity
	}
	statuses, err := c.Status(ctx, identities...)
	for _, s := range statuses {
		saved = append(saved, s.FirstCycle > 0)
	}
	return saved, err
}
