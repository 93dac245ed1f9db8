package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// Release 68e3ceba gave a payment a random id, and kept that in a note until it had printed a final result. Such an id is the payment's first try.
// Once it is seen to be paid, the ledger is told, so that the note can go and the terms are still not paid again.

var oldID = regexp.MustCompile(`^AUTO[A-Z2-7]{22}$`)

// paymentNotes has that release's notes of one line, by their ids.
type paymentNotes map[string]*order

func (c *caller) notesOfPayment() (paymentNotes, error) {
	own, err := c.orderOfLine(nil)
	if err != nil {
		return nil, err
	}
	folders, unseen, err := own.allNotes()
	if unseen != nil && c.paysByTerms() {
		c.warn("it could not be checked whether an earlier release has left a note of this payment: %v", unseen)
	}
	notes := paymentNotes{}
	for _, folder := range folders {
		if !strings.HasPrefix(filepath.Base(folder), own.line) {
			continue
		}
		noted, fault := readNote(folder)
		if fault == nil && noted.MadeUp["id"] != "" {
			noted.note = folder
			notes[noted.MadeUp["id"]] = noted
		} else if !errors.Is(fault, fs.ErrNotExist) {
			err = errors.Join(err, fault)
		}
	}
	if err != nil && c.paysByTerms() {
		return nil, fmt.Errorf("an earlier run of this command may be unanswered, and its note cannot be read: %w", err)
	}
	return notes, nil
}

// notedTry returns a noted id that is paid, or else one that is pending, or else one that is unused. It may find none.
func (c *caller) notedTry(ctx context.Context, p payment, notes paymentNotes) (best try, _ error) {
	for _, id := range slices.Sorted(maps.Keys(notes)) {
		switch use, err := c.look(ctx, p, id); {
		case err != nil:
			return try{}, err
		case use == idSpent:
			c.removeNote(notes, id)
		case best.id == "" || use > best.use:
			best = try{id: id, use: use}
		}
	}
	return best, nil
}

// oldPaymentID is used up on a payment's ledger once that has been made under a random id.
func oldPaymentID(p payment) string { return idOfTry(p, 0) + "-made" }

func (c *caller) madeUnderOldID(ctx context.Context, p payment) (bool, error) {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	statuses, err := c.Transactions(ctx, protocol.LedgerOf(p.asset()), oldPaymentID(p))
	return statuses[0].State == client.Decided, err
}

// endOldOrder follows the final result of an id. It does nothing unless an earlier release made that up.
func (c *caller) endOldOrder(ctx context.Context, p payment, id string, paid bool, notes paymentNotes) error {
	if paid && (oldID.MatchString(id) || notes[id] != nil) {
		if err := c.useUp(ctx, p.asset(), oldPaymentID(p)); err != nil {
			return err
		}
	}
	c.removeNote(notes, id)
	return nil
}

// removeNote leaves on the disk one that may be of another copy of the network, where its id may have no result.
func (c *caller) removeNote(notes paymentNotes, id string) {
	if noted := notes[id]; noted != nil && !c.whereabouts().mayDifferFrom(noted.Where) {
		_ = noted.remove() // If it stays, its id is only looked up again.
	}
	delete(notes, id)
}

// useUp has an asset's ledger record a void transaction under an id.
func (c *caller) useUp(ctx context.Context, asset, id string) error {
	other := c.network.Members[max(0, slices.IndexFunc(c.network.Members, func(m protocol.MemberInfo) bool { return m.Name != c.member }))]
	void := protocol.Transaction{
		Ledger: protocol.LedgerOf(asset), Kind: protocol.Transfer, ID: id, From: c.member, Postings: []protocol.Posting{{Member: other.Name, Asset: asset}},
	}.Void()
	if c.issues != nil {
		void.Kind = protocol.Burn
	}
	if err := c.SignTransaction(&void); err != nil {
		return err
	}
	return c.send(ctx, void.Ledger, func(ctx context.Context) error {
		results, err := c.SubmitTransactions(ctx, void.Ledger, void)
		if err == nil && results[0].Fate() == client.FateProvisional {
			return fmt.Errorf("the payment is made, but the ledger could not be told so: %s", results[0].Reason)
		}
		return err
	})
}
