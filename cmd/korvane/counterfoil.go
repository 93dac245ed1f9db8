package main

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
)

// counterfoilsFolder has the evidence of what the network has confirmed. It is beside the notes of unanswered orders.
const counterfoilsFolder = "counterfoils"

// withCounterfoils adds the options by which one run's confirmations are held against the network in the next.
func withCounterfoils(cmd *cobra.Command, genesis string, options ...client.Option) []client.Option {
	warn := func(err error) { fmt.Fprintf(cmd.ErrOrStderr(), "korvane: warning: %v\n", err) }
	options = append(slices.Clip(options), client.OnWarning(warn))
	if dir := cmd.Flags().Lookup("dir"); dir != nil && cmd.Name() == "gateway" {
		// Its folder has results too, so it serves only one copy of a network.
		return append(options, client.KeepCounterfoilsIn(filepath.Join(dir.Value.String(), store.Counterfoils)))
	}
	for _, place := range placesOfNotes(genesis) {
		options = append(options, client.KeepCounterfoilsIn(filepath.Join(filepath.Dir(place), counterfoilsFolder)))
	}
	return append(options, client.CounterfoilsOf(fullPath(genesis)))
}
