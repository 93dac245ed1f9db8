package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A charge is one equivocation by one node.
type charge struct {
	Signer string `json:"signer"`
	Slot   string `json:"slot"`
	// Proof is two encoded attestations, which anyone can check against the genesis.
	Proof      []byte   `json:"proof"`
	ReportedBy []string `json:"reported_by"`
}

func evidenceCommand() *cobra.Command {
	var genesis string
	var timeout time.Duration
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "evidence",
		Short: "List the nodes that have signed contradictory claims",
		Long: `Evidence asks every node for the contradictory signatures that it has seen, checks
them against the genesis, and lists the nodes that have equivocated. It needs no key.
With --json each line has the proof, which is worth keeping.

It exits with 3 if it lists any node.`,
		Example: "  korvane evidence --genesis korvane-data/genesis.json",
		Args:    cobra.NoArgs,
	}
	genesisFlag(cmd, &genesis)
	cmd.Flags().DurationVar(&timeout, "timeout", 5*time.Second, "how long to wait for the nodes")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, one object to a line")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, err := readGenesis(genesis)
		if err != nil {
			return err
		}
		c := client.New(network)
		defer c.Close()
		epoch := network.Epoch()
		charges, silent := gatherCharges(cmd.Context(), c, timeout)
		// If the answers told of a node that has been replaced, it was its predecessor that was asked.
		for epoch != network.Epoch() {
			epoch = network.Epoch()
			charges, silent = gatherCharges(cmd.Context(), c, timeout)
		}

		out := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		for _, c := range charges {
			if asJSON {
				err = errors.Join(err, json.NewEncoder(out).Encode(c))
			} else {
				fmt.Fprintf(out, "%s\tequivocated in %s\treported by %v\n", c.Signer, c.Slot, c.ReportedBy)
			}
		}
		if len(silent) > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "No answer from %v.\n", silent)
		}
		switch err = errors.Join(err, out.Flush(), cmd.Context().Err()); {
		case err != nil:
			return err
		case len(charges) > 0:
			return exitError{error: errors.New("some nodes have equivocated: keep the proofs (--json), and stop those nodes"), code: exitNo}
		case len(silent) == protocol.Nodes:
			return exitError{error: errors.New("no node answered: check that the network is running"), code: exitNoAnswer}
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "No node that answered has seen a contradiction.")
		return nil
	}
	return cmd
}

// gatherCharges asks all the nodes at once, and lists what they prove against each signer.
func gatherCharges(ctx context.Context, c *client.Client, timeout time.Duration) (charges []*charge, silent []protocol.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var reports [protocol.Nodes][]client.Equivocation
	var errs [protocol.Nodes]error
	var calls sync.WaitGroup
	for id := range protocol.NodeID(protocol.Nodes) {
		calls.Go(func() { reports[id], errs[id] = c.Evidence(ctx, id) })
	}
	calls.Wait()

	var against [protocol.Nodes][]*charge
	for reporter := range protocol.NodeID(protocol.Nodes) {
		if errs[reporter] != nil {
			silent = append(silent, reporter)
		}
		for _, equivocation := range reports[reporter] {
			slot := equivocation.Evidence.A.Claim.Slot.String()
			for _, equivocator := range equivocation.Equivocators {
				i := slices.IndexFunc(against[equivocator], func(c *charge) bool { return c.Slot == slot })
				if i < 0 {
					i = len(against[equivocator])
					against[equivocator] = append(against[equivocator], &charge{Signer: equivocator.String(), Slot: slot, Proof: equivocation.Evidence.Append(nil)})
				}
				if c := against[equivocator][i]; !slices.Contains(c.ReportedBy, reporter.String()) {
					c.ReportedBy = append(c.ReportedBy, reporter.String())
				}
			}
		}
	}
	return slices.Concat(against[:]...), silent
}
