package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

func genesisFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().SortFlags = false
	cmd.Flags().StringVar(path, "genesis", filepath.Join("korvane-data", "genesis.json"), "the network's genesis `file`")
}

func readGenesis(path string) (*protocol.Network, error) { return readBy(client.LoadNetwork, path) }

func readBy(read func(string) (*protocol.Network, error), path string) (*protocol.Network, error) {
	network, err := read(path)
	switch {
	case errors.Is(err, protocol.ErrCharter):
		err = exitError{error: err, code: exitNoAnswer}
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%w: give --genesis, or start a network with 'korvane up'", err)
	}
	return network, err
}

// awaitFounding lets a server be started before its network.
func awaitFounding(cmd *cobra.Command, path *string) {
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		for cmd.Context().Err() == nil {
			if _, err := client.LoadNetwork(*path); !errors.Is(err, protocol.ErrCharter) {
				return nil // The command reports any other error.
			}
			fmt.Fprintln(cmd.ErrOrStderr(), "Waiting for the authorities to found the network.")
		}
		return cmd.Context().Err()
	}
}
