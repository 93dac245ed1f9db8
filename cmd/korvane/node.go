package main

import (
	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/server/node"
)

func nodeCommand() *cobra.Command {
	var process node.Process
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one authority, one of its workers, or one replica of a ledger",
		Long: `Run one authority, one of its workers, or one replica of a ledger, as its configuration says.

The node may be killed at any moment. After every start it catches up with its
peers before it votes, signs or answers, even if its disk is old, empty or damaged.
It exits with code 75 when it has found damage that starting again will repair, and
with 78 when its seat has gone to other keys.`,
		Example: "  korvane node --config /etc/korvane/node.toml --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			spareMemory()
			keepWithinHost()
			keepThreadsSpare()
			err := process.Run(command.Context())
			if err != nil && process.JSON {
				process.NewLog().Error("stopped", "err", err)
				return reported{error: err}
			}
			return err
		},
	}
	command.Flags().StringVar(&process.ConfigFile, "config", "node.toml", "the node's configuration `file`")
	command.Flags().BoolVar(&process.ExitWithStdin, "exit-with-stdin", false, "exit when standard input closes, so as not to outlive a supervisor")
	command.Flags().BoolVar(&process.JSON, "json", false, "write the log as JSON, one object to a line")
	return command
}
