package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/internal/tools/recovery"
)

// warnings is the log of a command that opens a node's folder.
func warnings(cmd *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
}

// exportDisk is the command export, with --disk.
func exportDisk(cmd *cobra.Command, configs []string, dir string, asJSON bool) error {
	if err := refuseFlags(cmd, "with --disk", "genesis", "as", "key", "shards", "timeout", "from-closing-state"); err != nil {
		return err
	}
	from, err := recovery.LoadProcesses(configs, config.LoadWithoutKeys)
	if err != nil {
		return err
	}
	found, err := recovery.Salvage(cmd.Context(), from, dir, warnings(cmd))
	if err != nil {
		return err
	}
	text := "Wrote in " + dir + ":\n"
	for _, s := range found {
		text += "  " + s.String() + ".\n"
	}
	return tell(cmd.OutOrStdout(), asJSON, map[string][]audit.Salvaged{"salvaged": found}, text)
}
