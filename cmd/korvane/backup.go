package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/backup"
)

func backupCommand() *cobra.Command {
	var configFile, gateway string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "backup (--config FILE | --gateway DIR) NEW-FOLDER",
		Short: "Copy the data of a running node, worker or gateway, and check the copy",
		Long: `Backup makes a new folder, which gets its name only once the copy has passed its check.

For a node or a worker it has the folder data, and archive if archive_dir is set. The check opens
the copy as a start would, and reads its log and everything that its checkpoints name. It has no key.
For a gateway, the new folder is one on which a gateway can start. It catches up with the original
from the network, for up to 7 days, and may run beside it on another host.

Never restore a whole group from backups: it would have forgotten what it signed.`,
		Example: `  korvane backup --config /etc/korvane/authority-3/node.toml /backups/monday
  korvane backup --gateway korvane-gateway /backups/gateway-monday`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&configFile, "config", "", "the node.toml `file` of a node or worker")
	cmd.Flags().StringVar(&gateway, "gateway", "", "a gateway's `folder`")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print what was checked as JSON")
	cmd.MarkFlagsOneRequired("config", "gateway")
	cmd.MarkFlagsMutuallyExclusive("config", "gateway")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if gateway != "" {
			if err := backup.Gateway(cmd.Context(), gateway, args[0]); err != nil {
				return err
			}
			return tell(cmd.OutOrStdout(), asJSON, map[string]bool{"checked": true}, fmt.Sprintf("Wrote and checked %s.\n", args[0]))
		}
		node, err := config.LoadWithoutKeys(configFile)
		if err != nil {
			return err
		}
		report, err := backup.Node(cmd.Context(), node, args[0], warnings(cmd))
		if err != nil {
			return err
		}
		text := fmt.Sprintf("Wrote %s, which goes to block %d, and checked %d blobs in it.\n", args[0], report.Height, report.Blobs)
		if report.MissingDays > 0 {
			text += fmt.Sprintf("It lacks some of %d archived days, which a node that starts on it fetches from its peers.\n", report.MissingDays)
		}
		return tell(cmd.OutOrStdout(), asJSON, report, text)
	}
	return cmd
}
