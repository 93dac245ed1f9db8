package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

func positionsCommand() *cobra.Command {
	var c caller
	var q client.Query
	var cycle uint64
	cmd := &cobra.Command{
		Use:   "positions",
		Short: "Show what you hold on both ledgers, as of one cycle",
		Long: `Positions shows what is available and what is locked: cash in minor units, such as cents, and bonds in units.
Two replicas of each ledger agree on it. Empty accounts are left out.
With --cycle it shows the last moment before the next cycle settled, and says so if it cannot be sure of that.`,
		Example: `  korvane positions --member M0001
  korvane positions --member M0001 --asset CASH --cycle 12`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringSliceVar(&q.Assets, "asset", nil, "only these: CASH, or ISINs")
	cmd.Flags().Uint64Var(&cycle, "cycle", 0, "as of this cycle, if it is still kept (default the latest)")
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		if err := c.requireAccounts(); err != nil {
			return err
		}
		if cmd.Flags().Changed("cycle") {
			q.Cycle = &cycle
		}
		catchingUp, stop := context.WithTimeout(ctx, min(c.timeout/2, 15*time.Second))
		defer stop()
		behind := c.CatchUp(catchingUp)
		ctx, cancel := c.limit(ctx)
		defer cancel()
		got, err := c.Positions(ctx, q)
		if err != nil {
			return err
		}
		if behind != nil {
			c.warn("these positions may be old, since too few replicas said how far their ledger has come: %v", behind)
		}
		shown := showPositions(c.member, got, q.Cycle != nil)
		return c.print(shown, shown.text)
	})
}

// shownPositions is what positions prints.
type shownPositions struct {
	Member string `json:"member"`
	Cycle  uint64 `json:"cycle"`
	// CycleEnded is there only in a read as of a cycle. It says that these are that cycle's last positions on both ledgers.
	CycleEnded *bool             `json:"cycle_ended,omitempty"`
	Positions  []client.Position `json:"positions"`
}

func showPositions(member string, held client.Portfolio, asOfCycle bool) shownPositions {
	shown := shownPositions{Member: member, Cycle: held.Cycle}
	shown.Positions = append(append([]client.Position{}, held.Cash.Positions...), held.Bonds.Positions...)
	if asOfCycle {
		shown.CycleEnded = new(held.Cash.CycleEnded && held.Bonds.CycleEnded)
	}
	return shown
}

func (s shownPositions) text(w io.Writer) {
	fmt.Fprintf(w, "%s, after cycle %d\nasset\tavailable\tlocked\n", s.Member, s.Cycle)
	for _, p := range s.Positions {
		fmt.Fprintf(w, "%s\t%d\t%d\n", p.Asset, p.Available, p.Locked)
	}
	if s.CycleEnded != nil && !*s.CycleEnded {
		fmt.Fprintf(w, "These may not be the last positions before cycle %d: a replica that answered has yet to apply that cycle. Ask again once it has settled.\n", s.Cycle+1)
	}
}

func mintCommand() *cobra.Command {
	return transactionCommand(protocol.Mint, "to", "minted %d of %s to %s", &cobra.Command{
		Use:     "mint",
		Short:   "As a ledger's issuer, create cash or bonds in a member's account",
		Long:    "Mint adds to the supply of cash on ReserveLedger, or of a security on TitleNet.",
		Example: "  korvane mint --to M0001 --asset CASH --amount 1000000",
	})
}

func burnCommand() *cobra.Command {
	return transactionCommand(protocol.Burn, "from", "burned %d of %s from %s", &cobra.Command{
		Use:     "burn",
		Short:   "As a ledger's issuer, withdraw cash or bonds from a member's account",
		Long:    "Burn takes an amount out of the supply. It cannot take what is locked.",
		Example: "  korvane burn --from M0001 --asset CASH --amount 5000",
	})
}

func transferCommand() *cobra.Command {
	return transactionCommand(protocol.Transfer, "to", "transferred %d of %s to %s", &cobra.Command{
		Use:     "transfer",
		Short:   "Pay cash or bonds to another member, outside any cycle",
		Long:    "Transfer moves an amount on one ledger at once. It cannot move what is locked.",
		Example: "  korvane transfer --member M0001 --to M0002 --asset CASH --amount 2500",
	})
}

func amountFlags(cmd *cobra.Command, asset *string, amount *uint64) {
	cmd.Flags().StringVar(asset, "asset", "", "CASH, or an ISIN")
	cmd.Flags().Uint64Var(amount, "amount", 0, "minor units of cash, such as cents, or units of a security")
}

// transactionCommand makes cmd place a ledger transaction with one posting, whose member is given by accountFlag.
func transactionCommand(kind protocol.TransactionKind, accountFlag, done string, cmd *cobra.Command) *cobra.Command {
	var c caller
	var p protocol.Posting
	var id string
	if kind != protocol.Transfer {
		c.issues = &p.Asset
	}
	cmd.Args = cobra.NoArgs
	cmd.Flags().StringVar(&p.Member, accountFlag, "", "the member whose account it is")
	amountFlags(cmd, &p.Asset, &p.Amount)
	c.paymentID(cmd, &id)
	var back bool
	if kind != protocol.Mint {
		takeBackFlag(cmd, &back)
	}
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		o := protocol.Transaction{Ledger: protocol.LedgerOf(p.Asset), Kind: kind, ID: id, From: c.member, Postings: []protocol.Posting{p}}
		if back {
			check := func(net *protocol.Network) protocol.Reason { return net.CheckTransactionTerms(o.Ledger, &o) }
			return takeBack(ctx, &c, o.Ledger, o.ID, o, check, c.SignTransaction, func(ctx context.Context, rows ...protocol.Transaction) ([]client.Result, error) {
				return c.SubmitTransactions(ctx, o.Ledger, rows...)
			})
		}
		return c.pay(ctx, ledgerPayment{c: &c, row: o}, id, fmt.Sprintf(done, p.Amount, p.Asset, p.Member))
	}, accountFlag, "asset", "amount")
}
