package main

import (
	"cmp"
	"path/filepath"
	"slices"

	"korvane.example/korvane/protocol"
)

// A drill's copy of the network has the same id, and another genesis file with other addresses. So has a proxy.
// A result under one file must not end an order for the other, where it may not have arrived.

func fullPath(path string) string {
	full, _ := filepath.Abs(path) // It fails only without a working folder.
	return cmp.Or(full, path)
}

// A whereabouts says to which copy of a network an order is sent.
type whereabouts struct {
	Genesis   string   `json:"genesis"`
	Addresses []string `json:"addresses"`
	network   *protocol.Network
}

func (c *caller) whereabouts() whereabouts {
	w := whereabouts{Genesis: fullPath(c.genesis), network: c.network}
	for _, g := range protocol.Groups {
		w.Addresses = append(w.Addresses, c.network.APIAddresses(g)...)
	}
	return w
}

func (w whereabouts) mayDifferFrom(noted whereabouts) bool {
	return w.Genesis != noted.Genesis && slices.ContainsFunc(protocol.Groups[:], func(g protocol.Group) bool { return !w.network.IsAtAny(g, noted.Addresses) })
}
