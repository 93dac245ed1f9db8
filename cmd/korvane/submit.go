package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

// rowsPerStep is how many rows of a file share one --timeout.
const rowsPerStep = 4 * api.MaxRows

const provisionalAdvice = " If this refusal ends, whoever holds the signed row can have it saved, so do not book the trade under another id, date or venue meanwhile."

// An answered row is what submit or cancel prints of one row.
type answered struct {
	Row     int    `json:"row"`
	Line    int    `json:"line"`
	TradeID string `json:"trade_id"`
	// Answer is "acknowledged", "refused", "forgotten" or "unanswered", or else "cancelled", "partly cancelled" or "too late".
	// A side is "matched", "unmatched", "withdrawn" or "barred", and the first request to cancel is "requested".
	Answer  string          `json:"answer"`
	Cycle   uint64          `json:"cycle,omitzero"`
	Reason  protocol.Reason `json:"reason,omitzero"`
	Differs string          `json:"differs,omitzero"`
	Advice  string          `json:"advice,omitzero"`
	Proof   json.RawMessage `json:"proof,omitzero"`
	// Salt is part of what the proof of a venue's trade proves. It is in hexadecimal.
	Salt string `json:"salt,omitzero"`
	// Reference is that of a side, and Cash is what settles once it is matched.
	Reference string `json:"reference,omitzero"`
	Cash      uint64 `json:"cash,omitzero,string"`
	// Provisional says that the refusal can end, and that the row as it was signed may then be saved.
	Provisional bool `json:"provisional,omitzero"`
	// Status is that of a trade which was sent again after it had ended, in whole or in part.
	Status client.Status `json:"status,omitzero"`
	// SameAs is the first row of the file that has this identity, if that is another.
	SameAs int `json:"same_as_row,omitzero"`
}

func (a *answered) take(answer client.Answer, withProof bool) {
	a.Cycle = answer.Cycle
	a.Reason = answer.Reason
	a.Differs = answer.Differs.String()
	a.Advice = answer.Reason.Advice()
	if answer.Saved() {
		a.Answer = "acknowledged"
	} else if answer.Forgotten() {
		// A reason would read as a refusal.
		a.Answer = "forgotten"
		a.Reason = protocol.OK
	} else if answer.Kept() {
		a.Answer = map[protocol.Reason]string{protocol.Unmatched: "unmatched", protocol.CancellationRequested: "requested"}[answer.Reason]
		a.Reason = protocol.OK
	} else if answer.Refused() {
		a.Answer = "refused"
	}
	if answer.Provisional() {
		a.Provisional = true
		a.Advice += provisionalAdvice
	}
	if withProof {
		a.Proof = proofJSON(answer.Proof)
	}
	if withProof && answer.Salt != (protocol.Salt{}) {
		a.Salt = hex.EncodeToString(answer.Salt[:])
	}
}

func (a *answered) takeCancellation(r client.Cancellation, withProof bool) {
	switch {
	case r.Won:
		a.take(r.Answer, withProof)
		a.Answer = "cancelled"
	case len(r.Taken) > 0:
		a.take(r.Answer, withProof)
		a.Answer = "partly cancelled"
		a.Advice = fmt.Sprintf("cycle %d rejects parts %d of %d, and the others had ended before", r.Cycle, r.Taken, len(r.Status.Parts))
	case r.Decided && r.Status.IsRepo() && r.Status.Final():
		a.Answer = "too late"
		a.Cycle = r.Status.Parts[1].Cycle
		a.Advice = "its close was " + describeStatus(r.Status.Parts[1].Status)
	case r.Decided && r.Status.IsRepo():
		a.Answer = "too late"
		a.Cycle = r.Status.Parts[0].Cycle
		a.Advice = "no close can be cancelled but by --give-up-close, and its open was " + describeStatus(r.Status.Parts[0].Status)
	case r.Decided && r.Status.State == client.Shaped:
		a.Answer = "too late"
		a.Advice = "all its parts had ended before: see 'korvane obligation'"
	case r.Decided:
		a.Answer = "too late"
		a.Cycle = r.Status.Cycle
		a.Advice = "it was " + describeStatus(r.Status)
	case r.Status.State == client.Forgotten:
		a.Answer = "forgotten"
		a.Advice = protocol.Forgotten.Advice()
	case r.Saved():
		a.Advice = fmt.Sprintf("it is saved, and wins unless cycle %d or an earlier one decides the obligation", r.Cycle-1)
	default:
		a.take(r.Answer, withProof)
	}
}

var answeredColumns = []string{"row", "line", "trade_id", "answer", "cycle", "reason", "differs", "advice"}

func (a *answered) fields() []string {
	cycle := ""
	if a.Cycle != 0 {
		cycle = fmt.Sprint(a.Cycle)
	}
	advice := strings.TrimPrefix(a.Advice+describeRepeat(a.SameAs), "; ")
	return []string{fmt.Sprint(a.Row), fmt.Sprint(a.Line), textfile.Inert(a.TradeID), a.Answer, cycle, string(a.Reason), a.Differs, textfile.Inert(advice)}
}

// describeRepeat returns what is to follow the answer to a row that is not the first with its identity.
func describeRepeat(sameAs int) string {
	if sameAs == 0 {
		return ""
	}
	return fmt.Sprintf("; this is the trade of row %d again, and no second one", sameAs)
}

func (a *answered) text(w io.Writer) {
	fmt.Fprintf(w, "row %d", a.Row)
	if a.Reference != "" {
		fmt.Fprintf(w, ", side %q", a.Reference)
	}
	if a.Reference == "" || a.TradeID != "" {
		fmt.Fprintf(w, ", trade %q", a.TradeID)
	}
	fmt.Fprintf(w, ": %s", a.Answer)
	switch {
	case a.Differs != "" && a.Reason == protocol.OK:
		fmt.Fprintf(w, ": the other side differs in %s", a.Differs)
	case a.Differs != "":
		fmt.Fprintf(w, ": %s in %s: %s", a.Reason, a.Differs, a.Advice)
	case a.Reason != protocol.OK:
		fmt.Fprintf(w, ": %s: %s", a.Reason, a.Advice)
	case a.Advice != "" && (a.Answer == "acknowledged" || a.Answer == "matched"):
		fmt.Fprintf(w, " for cycle %d: %s", a.Cycle, a.Advice)
	case a.Advice != "":
		fmt.Fprintf(w, ": %s", a.Advice)
	case a.Cycle != 0:
		fmt.Fprintf(w, " for cycle %d", a.Cycle)
	}
	fmt.Fprintln(w, describeRepeat(a.SameAs))
}

func submitCommand() *cobra.Command {
	var c caller
	var named rowFlags
	cmd := &cobra.Command{
		Use:   "submit [FILE]",
		Short: "Submit trades that both parties have signed, or that you send as their venue",
		Long: `Submit sends the obligations in FILE or standard input, and prints the answer to each.
An acknowledged obligation is saved; --json prints the five authorities' proof of that.
A bad row does not hurt the others, and submitting again is safe. The answer then
says so if the trade has already ended.

A venue submits trades that nobody has signed, for members who have given it a mandate.
A row that a party has signed stays the trade that was signed, whoever submits it.` + tradeFileHelp,
		Example: `  korvane submit --member M0001 agreed.csv
  korvane submit --member M0001 --csv agreed.csv > answers.csv
  korvane submit --member XAMS --key xams/venue.key matched.csv`,
		Args: cobra.MaximumNArgs(1),
	}
	cmd.Flags().Uint32Var((*uint32)(&named.TradeDate), "trade-date", 0, "the trade date of a venue's file that has no such column, as `YYYYMMDD`")
	annotate(cmd, aboveZero, "trade-date")
	named.takeFile(cmd)
	named.takeLowPrices(cmd)
	return c.bindTable(cmd, func(ctx context.Context, args []string) error {
		f, err := named.read(&c, args, toSubmit)
		if err != nil {
			return err
		}
		noteEnds := c.watchForRetries(ctx)
		return c.submitRows(ctx, f, "refused", func(ctx context.Context, rows []protocol.Obligation, into []*answered) error {
			answers, err := c.Submit(ctx, rows...)
			for i, answer := range answers {
				into[i].take(answer, c.json)
			}
			noteEnds(ctx, rows, into)
			return err
		})
	})
}

func cancelCommand() *cobra.Command {
	var c caller
	var file rowFlags
	cmd := &cobra.Command{
		Use:   "cancel [FILE]",
		Short: "Submit cancellations that both parties have signed",
		Long: `Cancel sends the cancellations in FILE or standard input, and says of each whether it
came in time. One that did is certain: the obligation will never settle, and the cycle that
is named rejects it as CANCELLED. One that is too late changes nothing, and counts as
refused. That of a shaped trade takes the parts that are left, and counts as too late
unless it takes them all. Submitting them again is safe, and gives the same result.

A cancellation may come before its trade. Cancel then warns that no such trade was saved, for
it does nothing to one with another date, id or venue.`,
		Example: `  korvane sign --member M0001 --cancel mistakes.csv > cancel.csv
  korvane countersign --member M0002 --cancel cancel.csv > cancelled.csv
  korvane cancel --member M0002 cancelled.csv`,
		Args: cobra.MaximumNArgs(1),
	}
	file.takeFile(cmd)
	return c.bindTable(cmd, func(ctx context.Context, args []string) error {
		f, err := file.read(&c, args, toCancel)
		if err != nil {
			return err
		}
		return c.submitRows(ctx, f, "refused or too late", func(ctx context.Context, rows []protocol.Obligation, into []*answered) error {
			c.warnOfAbsent(ctx, rows, into)
			results, err := c.Cancel(ctx, rows...)
			for i, r := range results {
				into[i].takeCancellation(r, c.json)
			}
			return err
		})
	})
}

// submitRows sends a file's good rows a step at a time, until a step fails, and prints an answer for every row.
func (c *caller) submitRows(ctx context.Context, f *tradefile.File, failures string, send func(context.Context, []protocol.Obligation, []*answered) error) error {
	answers := make([]answered, len(f.Rows))
	var good []*answered
	for i, first := range f.Repeats() {
		row, a := &f.Rows[i], &answers[i]
		*a = (answered{Row: i + 1, Line: row.Line, TradeID: row.TradeID, Reference: row.Side.Reference, Answer: "unanswered"})
		if first != i {
			a.SameAs = first + 1
		}
		if row.Fault != nil {
			a.Answer = "refused"
			a.Reason = protocol.Malformed
			if refused, ok := errors.AsType[*client.RefusedError](row.Fault); ok {
				a.Reason = refused.Reason
			}
			a.Advice = row.Fault.Error()
		} else {
			good = append(good, a)
		}
	}

	var done atomic.Int64
	var unanswered error
	end := c.showProgress("Submitting", func() (int64, int64) { return done.Load(), int64(len(good)) })
	for step := range slices.Chunk(good, rowsPerStep) {
		rows := make([]protocol.Obligation, len(step))
		for i, a := range step {
			rows[i] = f.Rows[a.Row-1].Obligation
		}
		unanswered = c.send(ctx, protocol.Council, func(ctx context.Context) error { return send(ctx, rows, step) })
		if unanswered != nil {
			break
		}
		done.Add(int64(len(step)))
	}
	end()

	failed := 0
	forgotten := 0
	out := c.table(answeredColumns)
	for i := range answers {
		a := &answers[i]
		if a.Reason != protocol.OK {
			a.SameAs = 0 // It is a conflict, or no trade at all.
		}
		out.add(a, a.fields, a.text)
		// Waiting ends none of these three, and the same command must not be tied to its date for good.
		c.provisional = c.provisional || a.Provisional && a.Reason != protocol.StaleTradeDate && a.Reason != protocol.TooLate && a.Reason != protocol.NotSaved
		if a.Answer == "refused" || a.Answer == "too late" || a.Answer == "partly cancelled" || a.Answer == "barred" && a.Line > 0 {
			failed++
		} else if a.Answer == "forgotten" {
			forgotten++
		}
	}
	err := cmp.Or(unanswered, out.flush())
	if err == nil && forgotten > 0 {
		return exitError{error: fmt.Errorf("%d of %d have a forgotten date, and may have settled long ago; %d %s", forgotten, len(answers), failed, failures), code: exitForgotten}
	}
	if err == nil && failed > 0 {
		return exitError{error: fmt.Errorf("%d of %d %s", failed, len(answers), failures), code: exitNo}
	}
	return err
}
