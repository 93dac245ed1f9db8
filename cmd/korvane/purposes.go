package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/tools/tradefile"
)

// A purpose says what a command does with rows. It alone decides how each column is honoured, or that it is refused.
type purpose struct {
	kind tradefile.Kind
	// cancel says what that column means. If it refuses a row, instead says what to do.
	cancel  cancelRule
	instead string
	// books says that each row is to become a trade.
	books bool
	// signs, unless it is nil, picks the rows that the caller signs. No two of those may have one identity.
	signs func(*tradefile.Row) bool
	// asParty says that the caller must be party to each row, and asVenue that a venue need not name itself in them.
	asParty, asVenue bool
	// byName says that what is sent has only the row's name. So the row must first be seen to be what is saved under that.
	byName bool
	// readsVersions says that what is sent also depends on what is saved at that moment.
	readsVersions bool
	// offline says that the command sends nothing, and does without the authorities if they are out of reach.
	offline bool
}

type cancelRule int

const (
	noCancellations cancelRule = iota
	onlyCancellations
	// cancelsMarked is for a command that ends its rows: all of them, unless the file marks some.
	cancelsMarked
	// asksOfEither is for a question about a trade, whose answer is also that of its cancellation.
	asksOfEither
)

const useCancelFlag = "use --cancel for cancellations, and only for those"

// The purposes of all the commands that read rows.
var (
	toSign                     = purpose{instead: useCancelFlag, books: true, signs: everyRow, offline: true}
	toSignCancellations        = purpose{cancel: cancelsMarked, signs: everyRow, offline: true}
	toCountersignCancellations = purpose{cancel: onlyCancellations, instead: useCancelFlag, signs: everyRow, offline: true}

	toSubmit = purpose{instead: "submit it with 'korvane cancel'", books: true, signs: (*tradefile.Row).FromVenue, asVenue: true}
	toCancel = purpose{cancel: onlyCancellations, instead: "have both parties sign it with --cancel", asParty: true}

	toMatch      = purpose{kind: tradefile.NewSides, instead: "use 'korvane withdraw' or 'korvane request-cancel'", books: true, signs: everyRow, asParty: true}
	toWithdraw   = purpose{kind: tradefile.Sides, cancel: cancelsMarked, signs: everyRow, asParty: true, byName: true}
	toAskOfSides = purpose{kind: tradefile.Sides, instead: "ask 'korvane obligation', or name the column in --ignore-columns", asParty: true}

	toRequestCancellation = purpose{kind: tradefile.SavedTrades, cancel: cancelsMarked, signs: everyRow, asParty: true, byName: true}
	toModify              = purpose{
		kind: tradefile.SavedTrades, instead: "ask for it with 'korvane request-cancel'", signs: everyRow, asParty: true, byName: true, readsVersions: true,
	}
	toAskOfTrades = purpose{kind: tradefile.SavedTrades, cancel: asksOfEither, asVenue: true}
)

func everyRow(*tradefile.Row) bool { return true }

// vet finds fault with each row that cannot serve a purpose. It fails if none may be used.
func (c *caller) vet(ctx context.Context, f *tradefile.File, p purpose) error {
	if p.asVenue {
		c.claimForVenue(f)
	}
	for _, title := range f.Titles {
		if p.books && strings.HasPrefix(textfile.Fold(title), "cancel") {
			return fmt.Errorf("%s has the title %.80q, and this command would book its rows: %s, or delete the title", f.Name, title, p.instead)
		} else if p.books {
			c.warn("%s: %.80q is taken for a title, and changes nothing", f.Name, title)
		}
	}
	// The command that signs offline stops at any fault, and lists them all.
	if p.books && !p.offline && slices.ContainsFunc(f.Rows, func(row tradefile.Row) bool { return row.Fault == nil && p.signs(&row) }) {
		if err := f.CheckUnits(); err != nil {
			return err
		}
	}
	marksSome := slices.ContainsFunc(f.Rows, func(row tradefile.Row) bool { return marked(&row) || row.MayBeMarked })
	for i := range f.Rows {
		if row := &f.Rows[i]; row.Fault == nil {
			row.Fault = c.faultOf(f, row, p, marksSome)
		}
	}
	if p.signs != nil {
		c.requireAllParts(ctx, f)
		if err := refuseRepeats(f, p.signs); err != nil {
			return err
		}
	}
	if err := c.keepSavedIDs(ctx, f, p); err != nil {
		return err
	}
	if p.kind.OfSides() {
		for i := range f.Rows {
			f.Rows[i].Side.From = f.Rows[i].PartyOf(c.member)
		}
	}
	if p.byName {
		return c.requireOwnTerms(ctx, f, p.kind)
	}
	return nil
}

func marked(row *tradefile.Row) bool { return row.Cancel || row.Side.Withdraw }

// faultOf says why a row that could be read cannot serve a purpose, if it cannot.
func (c *caller) faultOf(f *tradefile.File, row *tradefile.Row, p purpose, marksSome bool) error {
	own := row.PartyOf(c.member)
	// In a signed file that marks no row, a false only says that the signatures are on the trades.
	spared := !marked(row) && (marksSome || (f.Has(tradefile.Cancel) || row.Denies(tradefile.Cancel)) && !row.Signed())
	switch side := row.Side; {
	case p.cancel == noCancellations && row.Cancel:
		return f.Errorf(row, tradefile.Cancel, "this is a cancellation: %s", p.instead)
	case p.cancel == onlyCancellations && !row.Cancel:
		return f.Errorf(row, tradefile.Cancel, "this is not a cancellation: %s", p.instead)
	case p.cancel == cancelsMarked && spared:
		return f.Errorf(row, tradefile.Cancel, "the file does not mark this row to be cancelled: delete the row, or mark it true")
	case p.books && row.OfPart:
		return f.Errorf(row, tradefile.Quantity, "this is the outcome of one part of a trade, and no trade: write what is to be booked in a file of trades")
	case p.books && row.KindInferred:
		zero := tradefile.Cash
		if row.Quantity == 0 {
			zero = tradefile.Quantity
		}
		return f.Errorf(row, zero, "a zero is booked only with its kind: if you mean it, give the file a column kind, with %s in this row", row.Kind)
	case p.asParty && own == 0:
		return f.Errorf(row, tradefile.Buyer, "%s is not party to it", c.member)
	case side.From != 0 && side.From != own:
		return f.Errorf(row, tradefile.Reference, "%s is the %s, and the row names another sender", c.member, own)
	case side.Modify || side.Proviso != 0 || side.Urgent || side.Replaces != 0:
		return f.Errorf(row, tradefile.Reference, "this is a modification, and no side: use 'korvane hold' or 'korvane urgent'")
	case side.FirstCycle != 0:
		return f.Errorf(row, tradefile.Reference, "only a request to cancel has a first_cycle: use 'korvane request-cancel'")
	case side.Withdraw && p.books:
		return f.Errorf(row, tradefile.Reference, "this is a withdrawal, and no side: use 'korvane withdraw'")
	}
	return nil
}
