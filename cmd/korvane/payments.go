package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// The network answers each id of a signer once, and remembers that for good. So a payment without --id takes its id from its terms, and
// no computer can make it twice. A refusal uses up an id too, so the terms give a series of ids, one for each try.
//
// Two runs that send the same row get the same answer. So each sends a claim before it: a row that can only be refused, whose id follows
// from the payment's and whose terms are random. The run whose claim used that id has made the payment, and any other says that it has not.

const paymentHelp = `

Without --id, the same terms are carried out only once, from any computer and at any later time.
A second command exits with 9, and says when the first was made. Give --id to make equal payments.`

// A payment is a transfer, a mint, a burn or a reservation.
type payment interface {
	// terms has all that the payment says but its id. It must never change, or a later release would pay again.
	terms() []byte
	// group is who answers it, and asset is what it moves.
	group() protocol.Group
	asset() string
	// look says what an id has been used for.
	look(ctx context.Context, id string) (idUse, error)
	// when describes the time at which the payment was made, to follow "was made".
	when(ctx context.Context, id string) string
	// send returns the payment's result, and then that of its claim if it is to have one. The next command's reads show what was applied.
	send(ctx context.Context, id string, claim bool) ([]client.Result, error)
}

// An idUse is what an id means for one payment.
type idUse int

const (
	idUnused idUse = iota
	// idPending is that of a row which has no answer yet.
	idPending
	idPaid
	// idSpent has been finally refused, taken back or used for other terms. The payment can never be made under it.
	idSpent
)

// idOfTry returns the id of one of a payment's tries, which count from 0.
func idOfTry(p payment, try int) string {
	hash := sha256.Sum256(fmt.Appendf(p.terms(), " %d", try))
	return "TERMS" + base32.StdEncoding.EncodeToString(hash[:])[:21]
}

func claimID(id string) string { return id + "-claim" }

// paysByTerms reports whether the command is a payment without --id.
func (c *caller) paysByTerms() bool { return c.pays && !c.cmd.Flags().Changed("id") }

// paymentID gives a payment's command its flag for an id.
func (c *caller) paymentID(cmd *cobra.Command, id *string) {
	c.pays = true
	cmd.Long += paymentHelp
	cmd.Flags().StringVar(id, "id", "", "your id for this payment; repeating it is safe (default one that follows from the terms)")
}

// pay makes a payment under the id that was given, or else unless it has been made. Done says what it does.
func (c *caller) pay(ctx context.Context, p payment, id, done string) error {
	notes, err := c.notesOfPayment()
	if err != nil {
		return err
	}
	if id != "" {
		c.repeat = fmt.Sprintf("repeat the command with --id %q", id)
		r, _, err := c.sendPayment(ctx, p, id, false, notes)
		if err != nil {
			return err
		}
		return c.report(id, done, r)
	}
	for firstTry := 0; ; {
		next, err := c.choose(ctx, p, firstTry, notes)
		if err != nil {
			return err
		}
		if next.use == idPaid {
			return c.alreadyMade(ctx, p, next.id, notes)
		}
		if err := c.repeatBy("add --id "+next.id, "repeat the command with --id "+next.id); err != nil {
			return err
		}
		r, claimed, err := c.sendPayment(ctx, p, next.id, next.use == idUnused, notes)
		switch {
		case err != nil:
			return err
		case r.Applied() && !claimed:
			return c.alreadyMade(ctx, p, next.id, notes)
		case claimed || r.Fate() != client.FateRefused || p.group() == protocol.Council:
			return c.report(next.id, done, r)
		}
		// A recovered ledger repeats the refusals of its lost replicas, and shows their ids as unused. Any other refusal has come
		// since the look, perhaps by --take-back, and ends this run.
		if use, err := c.look(ctx, p, next.id); err != nil || use != idUnused {
			return c.report(next.id, done, r)
		}
		firstTry = next.try + 1
	}
}

func (c *caller) look(ctx context.Context, p payment, id string) (idUse, error) {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	return p.look(ctx, id)
}

// A try is an id under which a payment has been made, or can be.
type try struct {
	id string
	// try is its number. An id that an earlier release made up has the number before the first that is left.
	try int
	use idUse
}

// choose returns the try under which the payment has been made, or else the one to send.
func (c *caller) choose(ctx context.Context, p payment, firstTry int, notes paymentNotes) (try, error) {
	noted, err := c.notedTry(ctx, p, notes)
	noted.try = firstTry - 1
	if err != nil || noted.use == idPaid || noted.use == idPending {
		return noted, err
	}
	if made, err := c.madeUnderOldID(ctx, p); err != nil || made {
		return try{use: idPaid}, err
	}
	open, err := firstOpenTry(firstTry, func(number int) (idUse, error) { return c.look(ctx, p, idOfTry(p, number)) })
	open.id = idOfTry(p, open.try)
	if noted.id != "" && open.use == idUnused {
		return noted, err
	}
	return open, err
}

// firstOpenTry returns the first try that is not spent. A try is sent only once the last is spent, so it can search by halves.
func firstOpenTry(first int, look func(number int) (idUse, error)) (open try, _ error) {
	spent, found := first-1, false
	for !found || open.try > spent+1 {
		number := spent + max(1, spent-first)
		if found {
			number = (spent + open.try) / 2
		}
		use, err := look(number)
		switch {
		case err != nil:
			return try{}, err
		case use == idSpent:
			spent = number
		default:
			open = try{try: number, use: use}
			found = true
		}
	}
	return open, nil
}

// sendPayment also reports whether this run's claim has won, if it is to make one.
func (c *caller) sendPayment(ctx context.Context, p payment, id string, claim bool, notes paymentNotes) (r client.Result, claimed bool, _ error) {
	err := c.send(ctx, p.group(), func(ctx context.Context) error {
		results, err := p.send(ctx, id, claim)
		if err != nil {
			return err
		}
		r = results[0]
		claimed = claim && results[1].Reason != protocol.IDReused
		return nil
	})
	if err != nil || r.Fate() == client.FateProvisional {
		return r, claimed, err
	}
	return r, claimed, c.endOldOrder(ctx, p, id, r.Applied(), notes)
}

// alreadyMade ends a command that has made no payment, since an equal one has been made. The id is empty if that is not known.
func (c *caller) alreadyMade(ctx context.Context, p payment, id string, notes paymentNotes) error {
	if err := c.endOldOrder(ctx, p, id, true, notes); err != nil {
		return err
	}
	when, under := "with an earlier release", ""
	if id != "" {
		asking, cancel := context.WithTimeout(ctx, min(c.timeout/2, 10*time.Second)) // The replicas agree on a time only after the event.
		defer cancel()
		when = p.when(asking, id)
		under = " (id " + id + ")"
	}
	another := c.lineWithID(rand.Text()[:12])
	// The exit code says it all, even if nothing can be printed.
	_ = c.print(map[string]any{"id": id, "applied": true, "repeat": true, "made": when, "another": another}, func(io.Writer) {})
	return exitError{code: exitAlreadyMade, error: fmt.Errorf("this command has made no new payment: the same one was made %s%s.\nTo make another, give it an id of its own:\n  %s", when, under, another)}
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// lineWithID returns the command's line, for a shell, with an id added.
func (c *caller) lineWithID(id string) string {
	line := c.cmd.CommandPath()
	c.cmd.Flags().Visit(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if !plainWord.MatchString(value) {
			value = "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
		}
		switch {
		case flag.NoOptDefVal == "":
			line += " --" + flag.Name + " " + value
		case value == flag.NoOptDefVal:
			line += " --" + flag.Name
		}
	})
	return line + " --id " + id
}
