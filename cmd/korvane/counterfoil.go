package main

import (
	"fmt"
	"path/filepath"
	"slices"

	"korvane.example/korvane/client"
)

// counterfoilsFolder has the evidence of what the network has confirmed. It is beside the notes of unanswered orders, or in a gateway's folder.
const counterfoilsFolder = "counterfoils"

// withCounterfoils returns the caller's options, and those by which one run's confirmations are held against the network in the next.
func (c *caller) withCounterfoils() []client.Option {
	var folders []string
	if dir := c.cmd.Flags().Lookup("dir"); dir != nil && c.cmd.Name() == "gateway" {
		folders = append(folders, filepath.Join(dir.Value.String(), counterfoilsFolder))
	} else {
		for _, place := range placesOfNotes(c.genesis) {
			folders = append(folders, filepath.Join(filepath.Dir(place), counterfoilsFolder))
		}
	}
	warn := func(err error) { fmt.Fprintf(c.cmd.ErrOrStderr(), "korvane: warning: %v\n", err) }
	return append(slices.Clip(c.options), client.KeepCounterfoilsIn(folders...), client.OnWarning(warn))
}
