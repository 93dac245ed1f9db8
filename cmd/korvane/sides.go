package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

const sideFileHelp = `

A file of sides is a file of trades, as for sign, with a column for your own reference. It needs
no trade_id. A buyer may add a column for its tolerance, in minor units up to 2,500.
The column hold says whether a side is on hold from its match on.`

func sideIDs(rows []protocol.Obligation) []protocol.SideID {
	ids := make([]protocol.SideID, len(rows))
	for i := range rows {
		ids[i] = rows[i].SideID()
	}
	return ids
}

func matchCommand() *cobra.Command {
	var c caller
	var side rowFlags
	cmd := &cobra.Command{
		Use:   "match [FILE]",
		Short: "Send your own side of trades, to be matched with the other party's",
		Long: `Match signs and sends your sides of the trades in FILE or standard input, or of the one that
the flags describe. Sides with a trade id pair by it. A side without one pairs with an opposite
side that has none and agrees: the nearest in cash, and then the oldest. The seller's cash settles.

A side is "matched", which acknowledges the trade, or it is kept "unmatched" and shown to the
other party. It binds you until it expires or you withdraw it. Sending it again is safe,
under the same trade date.` + sideFileHelp,
		Example: `  korvane match --member M0001 ours.csv
  korvane match --member M0001 --reference OUR-1 --buyer M0001 --seller M0002 \
      --isin XS0000000009 --quantity 100 --cash 995000 --tolerance 200`,
		Args: cobra.MaximumNArgs(1),
	}
	side.nameSide(cmd)
	side.giveTerms(cmd)
	side.takeLowPrices(cmd)
	cmd.Flags().Uint8Var(&side.Shape, "shape", 0, "divide the trade into so many `parts`, from 2 to 16")
	cmd.Flags().Uint64Var(&side.Side.Tolerance, "tolerance", 0, "as the buyer, how far the seller's cash may be from yours, in minor units")
	cmd.Flags().BoolVar(&side.Side.Hold, "hold", false, "hold the trade from its match on, before any cycle can settle it")
	return c.bindTable(cmd, func(ctx context.Context, args []string) error {
		f, err := side.read(&c, args, toMatch)
		if err != nil {
			return err
		}
		noteEnds := c.watchForRetries(ctx)
		return c.submitRows(ctx, f, "refused", func(ctx context.Context, rows []protocol.Obligation, into []*answered) error {
			answers, err := c.SendSides(ctx, rows...)
			for i, answer := range answers {
				into[i].take(answer, c.json)
				into[i].takeMatch(&rows[i], answer)
				if answer.Saved() {
					into[i].Answer = "matched"
				}
			}
			noteEnds(ctx, rows, into)
			return err
		})
	})
}

// takeMatch notes the trade that a side has become, if it has.
func (a *answered) takeMatch(row *protocol.Obligation, answer client.Answer) {
	if answer.Match != (protocol.Match{}) {
		a.TradeID = row.Side.SettledID(row.TradeID, answer.Match.Reference)
		a.Cash = answer.Match.Cash
	}
}

func withdrawCommand() *cobra.Command {
	var c caller
	var side rowFlags
	cmd := &cobra.Command{
		Use:   "withdraw [FILE]",
		Short: "Withdraw your unmatched sides for good",
		Long: `Withdraw ends your sides in FILE or standard input, or the one that the flags name. A side that is
withdrawn can never be matched. To correct a side, send another with a new reference once it is
withdrawn. One that has been matched is refused as ALREADY_MATCHED. A row must have the terms of the
side that it names. If the file has the column cancel, only the rows that it marks are ended.

A side's trade date and trade id are part of its name. A name under which none has arrived is
"barred": none can be matched under it later, but a side with another name stays live. In a file
that counts as refused. With flags, give both --trade-date and --trade-id, which is '' for none, to
bar a side that is still on its way.`,
		Example: `  korvane withdraw --member M0001 --trade-date 20270104 --reference OUR-1 --buyer M0001 --seller M0002`,
		Args:    cobra.MaximumNArgs(1),
	}
	side.nameSide(cmd)
	return c.bindTable(cmd, func(ctx context.Context, args []string) error {
		f, err := side.read(&c, args, toWithdraw)
		if err != nil {
			return err
		}
		namedInFull := !side.given(cmd) || cmd.Flags().Changed("trade-date") && cmd.Flags().Changed("trade-id")
		if !namedInFull && f.Rows[0].Fault == nil {
			if err := c.requireSide(ctx, f.Rows[0].SideID()); err != nil {
				return err
			}
		}
		return c.submitRows(ctx, f, "refused", func(ctx context.Context, rows []protocol.Obligation, into []*answered) error {
			answers, err := c.WithdrawSides(ctx, sideIDs(rows)...)
			for i, answer := range answers {
				into[i].take(answer, c.json)
				into[i].takeMatch(&rows[i], answer)
			}
			return cmp.Or(err, c.noteWithdrawn(ctx, rows, into))
		})
	})
}

// noteWithdrawn tells the acknowledged withdrawals that have ended a side from those that have only barred a name.
func (c *caller) noteWithdrawn(ctx context.Context, rows []protocol.Obligation, into []*answered) error {
	ids := sideIDs(rows)
	statuses, err := c.SideStatus(ctx, ids...)
	for i, a := range into {
		differs := compareSide(&rows[i], statuses[i]).differs
		switch status := statuses[i]; {
		case a.Answer != "acknowledged":
		case differs != "":
			a.Answer = "barred"
			a.Advice = fmt.Sprintf("a %s arrived just before this withdrawal, and has ended, though it differs in %s", describeSideID(ids[i]), differs)
		case status.Terms != protocol.Terms{}:
			a.Answer = "withdrawn"
		case status.State == "":
			a.Answer = "unanswered"
			a.Cycle = 0
		default:
			a.Answer = "barred"
			a.Advice = fmt.Sprintf("no %s had arrived, and none can be matched now. One with another date or trade id is still live: see 'korvane unmatched'", describeSideID(ids[i]))
		}
	}
	return client.AfterSending(protocol.Council, err)
}

// neverArrived reports whether the authorities know of no such side, but perhaps of a withdrawal under its name.
func neverArrived(s client.SideStatus) bool {
	return s.State == client.Unknown || s.State == client.Withdrawn && s.Terms == protocol.Terms{}
}

// requireSide fails unless a side has arrived under a name that is partly a default.
func (c *caller) requireSide(ctx context.Context, id protocol.SideID) error {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	statuses, err := c.SideStatus(ctx, id)
	switch {
	case err != nil:
		return beforeWriting(err)
	case statuses[0].State == "":
		return &client.RefusedError{Reason: statuses[0].Reason}
	case neverArrived(statuses[0]):
		return exitError{code: exitNo, error: fmt.Errorf("no %s has arrived, so nothing was sent: give both --trade-date and --trade-id, "+
			"which is '' for none. 'korvane unmatched' lists your sides", describeSideID(id))}
	}
	return nil
}

func requestCancelCommand() *cobra.Command {
	var c caller
	var named rowFlags
	cmd := &cobra.Command{
		Use:   "request-cancel [FILE]",
		Short: "Ask, for yourself alone, to cancel saved trades",
		Long: `Request-cancel asks to cancel the trades in FILE or standard input, or the one that the flags name.
A trade stays due until both parties have asked, and a request cannot be taken back. The second
request is answered as by 'korvane cancel'. Nothing is signed for a trade that is not saved.
Either request is too late for a trade that is seen to have ended.

The close of a repo is reached only if both parties give --give-up-close, and neither is suspended.
Each then keeps what the open gave it. An open that has yet to settle is cancelled too.`,
		Example: `  korvane request-cancel --member M0001 --buyer M0001 --seller M0002 --trade-id T1`,
		Args:    cobra.MaximumNArgs(1),
	}
	named.nameTrade(cmd)
	givesUp := cmd.Flags().Bool("give-up-close", false, "cancel the close of a repo, so that nothing is returned or repaid")
	return c.bindTable(cmd, func(ctx context.Context, args []string) error {
		request := c.RequestCancellation
		if *givesUp {
			request = c.GiveUpCloses
		}
		f, err := named.read(&c, args, toRequestCancellation)
		if err != nil {
			return err
		}
		return c.submitRows(ctx, f, "refused or too late", func(ctx context.Context, rows []protocol.Obligation, into []*answered) error {
			results, err := request(ctx, identitiesOf(rows)...)
			for i, result := range results {
				into[i].takeCancellation(result, c.json)
			}
			return err
		})
	})
}

// A sideLine is a client.SideStatus as it is printed.
type sideLine struct {
	TradeDate protocol.Date  `json:"trade_date"`
	TradeID   string         `json:"trade_id,omitzero"`
	Buyer     string         `json:"buyer"`
	Seller    string         `json:"seller"`
	Sender    protocol.Party `json:"sender"`
	Reference string         `json:"reference"`
	outcomeTerms
	Tolerance uint64          `json:"tolerance,omitzero"`
	Hold      bool            `json:"hold,omitzero"`
	State     client.State    `json:"state"`
	Reason    protocol.Reason `json:"reason,omitzero"`
	// Code is the one of sese.024.
	Code      string `json:"code,omitzero"`
	Differs   string `json:"differs,omitzero"`
	ExpiresMS int64  `json:"expires_ms,omitzero"`
	// These are set once it is matched.
	SavedAs    string `json:"saved_as,omitzero"`
	SavedCash  uint64 `json:"saved_cash,omitzero,string"`
	FirstCycle uint64 `json:"first_cycle,omitzero"`
	// Uncompared says that the authorities did not tell whether the side was sent on hold.
	Uncompared bool `json:"uncompared,omitzero"`
}

func lineOfSide(s client.SideStatus) sideLine {
	return sideLine{
		TradeDate: s.TradeDate, TradeID: s.TradeID, Buyer: s.Buyer, Seller: s.Seller, Sender: s.From, Reference: s.Reference,
		outcomeTerms: outcomeTerms(s.Terms), Tolerance: s.Tolerance, Hold: s.Hold, State: s.State, Reason: s.Reason, Code: s.Code(), Differs: s.Differs.String(),
		ExpiresMS: s.ExpiresMS, SavedAs: s.Trade.TradeID, SavedCash: s.Match.Cash, FirstCycle: s.FirstCycle,
	}
}

// lineOfOwnSide is lineOfSide for a row, which is not the side under its name if that has other terms.
func lineOfOwnSide(row *protocol.Obligation, s client.SideStatus) sideLine {
	compared := compareSide(row, s)
	if compared.differs == "" {
		line := lineOfSide(s)
		line.Uncompared = compared.incomplete
		return line
	}
	line := lineOfSide(client.SideStatus{SideID: s.SideID, Reason: protocol.SideChanged, Terms: row.Terms, Tolerance: row.Side.Tolerance, Hold: row.Side.Hold})
	line.Differs = compared.differs
	return line
}

func (s sideLine) text(w io.Writer) {
	fmt.Fprintf(w, "%s's side %q of %d", s.Sender, s.Reference, s.TradeDate)
	if s.TradeID != "" {
		fmt.Fprintf(w, ", trade %q", s.TradeID)
	}
	if s.Quantity != 0 || s.Cash != 0 {
		fmt.Fprintf(w, ", %s", describeDeal(s.Buyer, s.Seller, protocol.Terms(s.outcomeTerms), s.Cash))
	}
	if s.SettlementDate != 0 {
		fmt.Fprintf(w, " on %d", s.SettlementDate)
	}
	fmt.Fprint(w, describeClose(s.Timing, s.CloseCash))
	if s.Hold {
		fmt.Fprint(w, ", sent on hold")
	}
	if s.Uncompared {
		fmt.Fprintf(w, " (%s)", incompleteComparison)
	}
	switch {
	case s.Reason == protocol.SideChanged:
		fmt.Fprintf(w, ": not taken: %s in %s: another side has this reference\n", s.Reason, s.Differs)
	case s.State == "":
		fmt.Fprintf(w, ": not told: %s\n", s.Reason)
	case s.State == client.Matched:
		fmt.Fprintf(w, ": matched as trade %q %s, first due in cycle %d\n", s.SavedAs, describePrice(s.SavedCash), s.FirstCycle)
	case s.State == client.Conflict:
		fmt.Fprintf(w, ": the trade was saved with another %s\n", s.Differs)
	case s.Differs != "":
		fmt.Fprintf(w, ": unmatched (%s): the other side differs in %s\n", s.Code, s.Differs)
	case s.Code != "":
		fmt.Fprintf(w, ": unmatched (%s)\n", s.Code)
	default:
		fmt.Fprintf(w, ": %s\n", s.State)
	}
}

func sideCommand() *cobra.Command {
	var c caller
	var side rowFlags
	cmd := &cobra.Command{
		Use:   "side [FILE]",
		Short: "Say what became of sides that you have sent",
		Long: `Side says whether each of your sides in FILE or standard input, or the one that the flags name, is
unknown, unmatched, matched, withdrawn or expired. Of a matched side it gives the trade id under
which 'korvane obligation' finds the trade.`,
		Example: `  korvane side --member M0001 ours.csv
  korvane side --member M0001 --reference OUR-1 --buyer M0001 --seller M0002`,
		Args: cobra.MaximumNArgs(1),
	}
	side.nameSide(cmd)
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		f, err := faultless(side.read(&c, args, toAskOfSides))
		if err != nil {
			return err
		}
		var refusal, forgotten error
		out := c.table(nil)
		for rows := range slices.Chunk(f.Rows, rowsPerStep) {
			statuses, err := c.sides(ctx, rows)
			if err != nil {
				return cmp.Or(out.flush(), err)
			}
			for i, status := range statuses {
				line := lineOfOwnSide(&rows[i].Obligation, status)
				if line.State == "" {
					refusal = &client.RefusedError{Reason: line.Reason}
				} else if line.State == client.Forgotten {
					forgotten = errForgotten
				}
				out.add(line, nil, line.text)
			}
		}
		return cmp.Or(out.flush(), forgotten, refusal)
	})
}

func unmatchedCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "unmatched [COUNTERPARTY]",
		Short: "List your sides that wait for the other party's",
		Long: `Unmatched lists your own unmatched sides, or only those with COUNTERPARTY, and says why each is
unmatched. With --out it also writes an ISO 20022 status advice for each, in sese.024/unmatched.`,
		Example: `  korvane unmatched --member M0001
  korvane unmatched --member M0001 --out advices M0002`,
	}
	cmd.Flags().StringVar(&dir, "out", "", "a new `folder` in which to write a sese.024 for each side")
	return listSidesCommand(cmd, (*client.Handle).UnmatchedSides, &dir)
}

func allegementsCommand() *cobra.Command {
	return listSidesCommand(&cobra.Command{
		Use:   "allegements [COUNTERPARTY]",
		Short: "List other members' unmatched sides that name you",
		Long: `Allegements lists the unmatched sides in which others, or only COUNTERPARTY, say that they have traded
with you. An allegement binds you to nothing. If it is right, send your own side with 'korvane match'.`,
		Example: `  korvane allegements --member M0002
  korvane allegements --member M0002 --most-each 10`,
	}, (*client.Handle).Allegements, new(string))
}

type sideLister func(*client.Handle, context.Context, client.SideQuery) iter.Seq2[client.SideStatus, error]

// listSidesCommand has a command print a list of sides, and write their advices if the flags have named a folder.
func listSidesCommand(cmd *cobra.Command, list sideLister, dir *string) *cobra.Command {
	var c caller
	var query client.SideQuery
	cmd.Args = cobra.MaximumNArgs(1)
	cmd.Flags().IntVar(&query.MostEach, "most-each", 0, "list only the oldest `N` for each other member in each shard")
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		query.With = append(args, "")[0]
		if err := c.refresh(ctx); err != nil {
			return err
		}
		if *dir == "" {
			return c.printSides(ctx, list, query, func(client.SideStatus) error { return nil })
		}
		// The folder must be new, so that an old advice is not taken for a current one.
		return disk.WriteFolder(*dir, func(staging string) error {
			return c.printSides(ctx, list, query, func(side client.SideStatus) error {
				// Its security may have been listed since the list began, and the advice needs the face value.
				if _, known := c.network.Asset(side.Terms.ISIN); !known {
					if err := c.refresh(ctx); err != nil {
						return err
					}
				}
				advice := &statement.Statement{Source: c.Handle, Network: c.network, Dir: staging}
				return advice.WriteUnmatched(side)
			})
		})
	})
}

// printSides prints a list of sides, and gives each to also.
func (c *caller) printSides(ctx context.Context, list sideLister, query client.SideQuery, also func(client.SideStatus) error) error {
	return c.patiently(ctx, func(ctx context.Context, moved func()) error {
		out, listed := c.table(nil), false
		for side, err := range list(c.Handle, ctx, query) {
			if err == nil {
				err = also(side)
			}
			if err != nil {
				return cmp.Or(out.flush(), err)
			}
			moved()
			listed = true
			line := lineOfSide(side)
			out.add(line, nil, line.text)
		}
		if !listed && !c.json {
			fmt.Fprintln(out.out, "There is none.")
		}
		return out.flush()
	})
}

// describeMatching returns what is to follow the description of a trade's status.
func describeMatching(m client.Matching) string {
	switch {
	case m.UnmatchedSides == protocol.BothParties:
		return fmt.Sprintf("; both parties' sides wait, and differ in %s", m.SidesDiffer)
	case m.UnmatchedSides != 0:
		return fmt.Sprintf("; the %s's side waits for the %s's", m.UnmatchedSides, m.UnmatchedSides.Other())
	case m.CancellationRequestedBy == protocol.BothParties:
		return "; both parties have asked to cancel it"
	case m.CancellationRequestedBy != 0:
		return fmt.Sprintf("; the %s has asked to cancel it", m.CancellationRequestedBy)
	}
	return ""
}

// countUnmatched counts the member's own unmatched sides, and calls moved for each.
func (c *caller) countUnmatched(ctx context.Context, moved func()) (count int, _ error) {
	for _, err := range c.UnmatchedSides(ctx, client.SideQuery{}) {
		if err != nil {
			return 0, err
		}
		moved()
		count++
	}
	return count, nil
}
