package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A conclusion is what a testimony proves, as it is printed.
type conclusion struct {
	TradeDate protocol.Date     `json:"trade_date"`
	Buyer     string            `json:"buyer"`
	Seller    string            `json:"seller"`
	TradeID   string            `json:"trade_id"`
	ISIN      string            `json:"isin"`
	Quantity  uint64            `json:"quantity"`
	Cash      uint64            `json:"cash"`
	State     client.State      `json:"state"`
	Reason    protocol.Reason   `json:"reason,omitzero"`
	Cycle     uint64            `json:"cycle"`
	Digest    protocol.Key      `json:"digest"`
	Currency  protocol.Currency `json:"currency"`
}

func conclusionOf(network *protocol.Network, t *protocol.Testimony) conclusion {
	c := conclusion{t.TradeDate, t.Buyer, t.Seller, t.TradeID, t.ISIN, t.Quantity, t.Cash, client.Settled, t.Reason, t.Cycle, network.ProposalDigest(&t.Proposal), network.Currency}
	if t.Reason != protocol.OK {
		c.State = client.Rejected
	}
	return c
}

func (c conclusion) String() string {
	ending := string(c.State)
	if c.Reason != protocol.OK {
		ending = fmt.Sprintf("was rejected (%s)", c.Reason)
	}
	return fmt.Sprintf("Trade %q of %d, in which %s buys %d of %s from %s for %s,\n%s in cycle %d, which was committed as %x.\n",
		c.TradeID, c.TradeDate, c.Buyer, c.Quantity, c.ISIN, c.Seller, c.Currency.Format(c.Cash), ending, c.Cycle, c.Digest[:])
}

func proveCommand() *cobra.Command {
	var c caller
	var id protocol.Identity
	var out string
	cmd := &cobra.Command{
		Use:   "prove --out FILE",
		Short: "Fetch a proof that your obligation settled, or was rejected",
		Long: `Prove writes a testimony of about a kilobyte: five authorities' signatures on the
obligation's terms and outcome, and the certificate of its cycle. Anyone who has the
genesis can check it with korvane verify. It shows nobody else's trades.
Fetch it after the obligation has ended, and within the network's window of trade dates,
which is five days unless the genesis says otherwise. It then stays good for ever.`,
		Example: "  korvane prove --member M0001 --buyer M0001 --seller M0002 --trade-id T1 --out T1.proof",
		Args:    cobra.NoArgs,
	}
	identityFlags(cmd, &id)
	cmd.Flags().StringVar(&out, "out", "", "`file` to write")
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		ctx, cancel := c.limit(ctx)
		defer cancel()
		t, err := c.Prove(ctx, id)
		if _, early := errors.AsType[*client.NotConcludedError](err); early {
			return exitError{err, exitNo}
		} else if err != nil {
			return err
		}
		if err := os.WriteFile(out, t.Encode(), 0o600); err != nil {
			return err
		}
		proven := conclusionOf(c.network, t)
		return c.print(proven, func(w io.Writer) { fmt.Fprintf(w, "%sWrote %s\n", proven, out) })
	}, "buyer", "seller", "trade-id", "out")
}

func verifyCommand() *cobra.Command {
	var genesis string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check offline what korvane prove wrote",
		Long: `Verify checks a testimony against the genesis, and says what it proves. It needs no
key and no network.

It exits with 3 if the proof does not hold.`,
		Example: "  korvane verify --genesis genesis.json T1.proof",
		Args:    cobra.ExactArgs(1),
	}
	genesisFlag(cmd, &genesis)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print what it proves as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, errGenesis := readGenesis(genesis)
		data, errFile := os.ReadFile(args[0])
		if err := errors.Join(errGenesis, errFile); err != nil {
			return err
		}
		t, err := protocol.ParseTestimony(data)
		if err == nil {
			err = network.VerifyTestimony(t)
		}
		if err != nil {
			return exitError{fmt.Errorf("%s proves nothing: %w", args[0], err), exitNo}
		}
		c := conclusionOf(network, t)
		return tell(cmd.OutOrStdout(), asJSON, c, c.String())
	}
	return cmd
}
