package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
)

func mayStopCommand() *cobra.Command {
	var genesis string
	var timeout time.Duration
	var wait, asJSON bool
	cmd := &cobra.Command{
		Use:   "may-stop NODE",
		Short: "Say whether stopping a node now would cost its group its quorum",
		Long: `May-stop asks the other nodes of the group, and says yes if a quorum of them is ready, with
all their shards. It stops nothing and reserves nothing, so agree on turns with the other operators.

It exits with 0 for yes, and with 3 for not yet.`,
		Example: "  korvane may-stop authority/3 --wait && systemctl restart korvane-node@authority-3",
		Args:    cobra.ExactArgs(1),
	}
	genesisFlag(cmd, &genesis)
	cmd.Flags().DurationVar(&timeout, "timeout", 5*time.Second, "how long to wait for a node that is silent")
	cmd.Flags().BoolVar(&wait, "wait", false, "ask again every second until the answer is yes")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the answer as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		seat, err := protocol.ParseNodeID(args[0])
		if err != nil {
			return exitError{error: err, code: exitUsage}
		}
		network, err := readGenesis(genesis)
		if err != nil {
			return err
		}
		ctx, c := cmd.Context(), client.New(network, client.FailFast())
		defer c.Close()
		answer := status.MayStop(ctx, c, timeout, seat)
		for !answer.Yes && wait && idle.For(ctx, time.Second) == nil {
			answer = status.MayStop(ctx, c, timeout, seat)
		}
		if err := errors.Join(ctx.Err(), tell(cmd.OutOrStdout(), asJSON, answer, answer.String())); err != nil || answer.Yes {
			return err
		}
		return reported{error: exitError{error: errors.New("the node may not be stopped yet"), code: exitNo}}
	}
	return cmd
}
