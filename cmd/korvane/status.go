package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
)

// watchFlags name a network, and the authorities whose watch keys are at hand.
type watchFlags struct {
	genesis string
	keys    []string
}

func (f *watchFlags) define(cmd *cobra.Command) {
	genesisFlag(cmd, &f.genesis)
	cmd.Flags().StringArrayVar(&f.keys, "key", nil, "an authority's watch key `file` (default: those of any authority-N folders beside the genesis)")
}

func (f *watchFlags) read() (*protocol.Network, []config.WatchKey, error) {
	network, err := readGenesis(f.genesis)
	if err != nil || len(f.keys) == 0 {
		return network, config.WatchKeysBeside(f.genesis), err
	}
	keys := make([]config.WatchKey, len(f.keys))
	for i, path := range f.keys {
		keys[i], err = config.ReadWatchKey(path)
		if err != nil {
			return nil, nil, err
		}
	}
	return network, keys, nil
}

// tell prints a command's result: the value with --json, and otherwise the text.
func tell(out io.Writer, asJSON bool, value any, text string) error {
	if asJSON {
		return json.NewEncoder(out).Encode(value)
	}
	_, err := io.WriteString(out, text)
	return err
}

func statusCommand() *cobra.Command {
	var (
		f       watchFlags
		timeout time.Duration
		asJSON  bool
	)
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether cycles are settling, what they wait for, and how many signers can be lost",
		Long: `Status asks all 15 nodes how far they are and whom they hear. It needs no key, and
works when the network does not. An authority's watch key adds whose answer the
council is waiting for, and the age of the oldest lock.

It exits with 0 if cycles are settling, 3 if they are not or obligations wait long to be
acknowledged, 4 if no node answers, and 7 if there is only a warning, such as no spare
signer, a wrong clock, a node that lacks archived history, or a node that has equivocated.`,
		Example: `  korvane status
  korvane status --genesis genesis.json --key watch.key
  korvane status --json | jq '.groups[] | {name, spare}'`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			network, keys, err := f.read()
			if err != nil {
				return err
			}
			c := client.New(network)
			defer c.Close()
			var watchers []*client.Watcher
			for _, key := range keys {
				watchers = append(watchers, c.AsWatcher(key.Node, key.Signer()))
			}
			report := status.Take(cmd.Context(), c, timeout, watchers...)
			if err := errors.Join(cmd.Context().Err(), tell(cmd.OutOrStdout(), asJSON, report, report.String())); err != nil {
				return err
			}
			if code := statusCode(report); code != 0 {
				return reported{error: exitError{error: fmt.Errorf("the network is %s", report.State), code: code}}
			}
			return nil
		},
	}
	f.define(cmd)
	cmd.Flags().DurationVar(&timeout, "timeout", 3*time.Second, "how long to wait for a node that is silent")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	return cmd
}

func statusCode(r status.Report) int {
	switch {
	case r.State == status.Unreachable:
		return exitNoAnswer
	case r.State != status.Settling:
		return exitNo
	case len(r.Warnings) > 0:
		return exitWarning
	}
	return 0
}
