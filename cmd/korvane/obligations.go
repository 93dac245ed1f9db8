package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

func obligationCommand() *cobra.Command {
	var c caller
	var named rowFlags
	var wait bool
	cmd := &cobra.Command{
		Use:   "obligation [FILE]",
		Short: "Say what became of obligations to which you are party",
		Long: `Obligation says whether one is unknown, pending, waiting, carried, settled or rejected,
and which party was short if it was excluded; or that its date is forgotten. Of a shaped
trade or a repo it says that of each part. Name one by its flags,
or give obligations in FILE or standard input as for submit. A row whose identity is saved
with other terms is a conflict, and the command then exits with 3.`,
		Example: `  korvane obligation --member M0001 --wait agreed.csv
  korvane obligation --member M0001 --buyer M0001 --seller M0002 --trade-id T1`,
		Args: cobra.MaximumNArgs(1),
	}
	named.nameTrade(cmd)
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until each that is saved is settled or rejected")
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		f, err := faultless(named.read(&c, args, toAskOfTrades))
		if err != nil {
			return err
		}
		trades, err := c.trades(ctx, f.Rows, wait)
		if err != nil {
			return err
		}
		var refusal, forgotten error
		out := c.table(nil)
		for i, first := range f.Repeats() {
			line := c.lineOfTrade(&f.Rows[i], trades[i])
			if first != i && !f.Rows[i].Outcome && line.Differs == "" {
				line.SameAs = first + 1
			}
			if line.State == "" || line.State == client.Conflict {
				refusal = &client.RefusedError{Reason: line.Reason}
			} else if line.State == client.Forgotten {
				forgotten = errForgotten
			}
			out.add(line, nil, line.text)
		}
		return cmp.Or(out.flush(), forgotten, refusal)
	})
}

// A tradeLine is what obligation prints of one row.
type tradeLine struct {
	TradeID string `json:"trade_id"`
	client.Status
	Differs string `json:"differs,omitzero"`
	// SameAs is the first row of the file that has this identity, if that is another.
	SameAs int `json:"same_as_row,omitzero"`
	// Uncompared says that the authorities did not tell the saved terms, so that the status may be that of other terms.
	Uncompared bool `json:"uncompared,omitzero"`

	description string
}

func (c *caller) lineOfTrade(row *tradefile.Row, saved savedTrade) tradeLine {
	compared := c.compareTrade(row, saved)
	if differs := compared.differs; differs != "" {
		return tradeLine{
			TradeID: row.TradeID, Status: client.Status{State: client.Conflict, Reason: protocol.Conflict}, Differs: differs,
			description: fmt.Sprintf("not saved: %s in %s with the trade that has this identity, of %d %s %s%s",
				protocol.Conflict, differs, saved.Terms.Quantity, saved.Terms.ISIN, describePrice(saved.Terms.Cash), describeClose(saved.Terms.Timing, saved.Terms.CloseCash)),
		}
	}
	return tradeLine{
		TradeID: row.TradeID, Status: saved.Status, description: describeTradeStatus(saved.Status, row.PartyOf(c.member) != 0),
		Uncompared: compared.incomplete,
	}
}

func (l tradeLine) text(w io.Writer) {
	notes := describeRepeat(l.SameAs)
	if l.Uncompared {
		notes += "; the authorities did not tell whether it has this row's terms, as submit does"
	}
	first, _, _ := strings.Cut(l.description, "\n")
	fmt.Fprintf(w, "trade %q: %s%s%s\n", l.TradeID, first, notes, l.description[len(first):])
}

// trades returns what is saved under each row's identity. It can wait for those that are the rows' own to end.
func (c *caller) trades(ctx context.Context, rows []tradefile.Row, wait bool) (all []savedTrade, _ error) {
	var done atomic.Int64
	defer c.showProgress("Asking", func() (int64, int64) { return done.Load(), int64(len(rows)) })()
	if slices.ContainsFunc(rows, hasReference) {
		ctx = client.WithReader(ctx, new(client.Reader)) // A side must be read no earlier than its trade.
	}
	for len(all) < len(rows) {
		some := rows[len(all):min(len(all)+rowsPerStep, len(rows))]
		asking, cancel := c.limit(ctx)
		trades, err := c.Trades(asking, identitiesOf(obligationsOf(some))...)
		cancel()
		if err != nil {
			return nil, err
		}
		sides, err := c.sides(ctx, some)
		if err != nil {
			return nil, err
		}
		for i := range trades {
			t := savedTrade{Trade: trades[i], side: sides[i]}
			if wait && t.FirstCycle > 0 && !t.Final() && c.compareTrade(&some[i], t).differs == "" {
				err = idle.For(ctx, 250*time.Millisecond)
				break
			}
			all = append(all, t)
		}
		if err != nil {
			return nil, err
		}
		done.Store(int64(len(all)))
	}
	return all, nil
}

// describeTradeStatus is describeStatus with all that concerns the whole trade, which goes before the lines of any parts.
func describeTradeStatus(s client.Status, toParty bool) string {
	text, parts, shaped := strings.Cut(describeStatus(s), "\n")
	text += describeMatching(s.Matching)
	// Only a party to an open trade is told who holds it now.
	if toParty && !s.PastChange() {
		for _, part := range s.Parts {
			if !part.Final() {
				s.HeldBy |= part.HeldBy
			}
		}
		text += describeConditions(s.Holds)
	}
	if shaped {
		text += "\n" + parts
	}
	return text
}

func describeStatus(s client.Status) string {
	why := ""
	if lack := s.Shortfall; lack.Member != "" {
		why = ": " + lack.String()
		if s.Reason == protocol.CloseFailed {
			why = ": " + string(s.Reason) + why
		}
	} else if s.Reason != protocol.OK {
		why = ": " + string(s.Reason)
	}
	if s.HeldBy != 0 {
		why = ": held by " + describeParties(s.HeldBy)
	}
	switch s.State {
	case "":
		return "not told" + why
	case client.Unknown:
		return "unknown: it is not saved; check its parties and date, or submit it"
	case client.Forgotten:
		return "forgotten: its date is no longer remembered; if it was saved, it is among your outcomes of that time"
	case client.Pending:
		return fmt.Sprintf("pending for cycle %d", s.FirstCycle)
	case client.Shaped:
		if s.IsRepo() {
			return describeRepo(s.Parts[0], s.Parts[1])
		}
		return describeParts(s.Parts)
	case client.Waiting:
		return fmt.Sprintf("waiting for its settlement date, and then to be tried until %d", s.TriedUntil)
	case client.Carried:
		if s.Paused() {
			return fmt.Sprintf("not tried since cycle %d, and to be tried until %d once that ends%s", s.Cycle, s.TriedUntil, why)
		}
		if s.Queued() && s.Shortfall.Member != "" {
			return fmt.Sprintf("waiting for room under a mandate after an outage; cycle %d had room for it, but %s was short", s.Cycle, s.Shortfall.Member)
		}
		if s.Queued() {
			return "waiting, untried, for room under a mandate after an outage"
		}
		if s.TriedUntil != 0 && s.Shortfall.ShortfallAmount > 0 {
			why += " (the amount is that of cycle " + fmt.Sprint(s.Cycle) + ")"
		}
		if s.TriedUntil != 0 {
			return fmt.Sprintf("failing, for the same reason since cycle %d, and to be tried until %d%s", s.Cycle, s.TriedUntil, why)
		}
		return fmt.Sprintf("carried on from cycle %d%s", s.Cycle, why)
	}
	return fmt.Sprintf("%s in cycle %d%s", s.State, s.Cycle, why)
}

// describeParts counts the parts that have settled, and then gives each part a line.
func describeParts(parts []client.PartStatus) string {
	var lines strings.Builder
	settled := 0
	for i, part := range parts {
		fmt.Fprintf(&lines, "\n  part %d, %d %s: %s", i+1, part.Quantity, describePrice(part.Cash), describeStatus(part.Status))
		if part.State == client.Settled {
			settled++
		}
	}
	return fmt.Sprintf("shaped, with %d of %d parts settled%s", settled, len(parts), &lines)
}

// proofJSON writes a proof as the API does, or returns nil for none.
func proofJSON(p *protocol.Proof) json.RawMessage {
	if p == nil {
		return nil
	}
	text, _ := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(api.FromProof(*p)) // Bytes and numbers cannot fail.
	return text
}
