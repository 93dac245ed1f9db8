package main

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"korvane.example/korvane/protocol"
)

// A drill's copy of the network has the same id, and another genesis file with other addresses. So has a proxy. A payment's note
// therefore serves for both files, but a result under one does not end it for the other, where it may not have arrived.

// elsewherePrefix begins the name of a file in a note, which says that the order has had its result under some other genesis file.
const elsewherePrefix = "answered-"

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

func (w whereabouts) markIn(note string) string {
	hash := sha256.Sum256([]byte(w.Genesis))
	return filepath.Join(note, fmt.Sprintf("%s%x", elsewherePrefix, hash[:8]))
}

// answered reports whether a note's order has had a result under this genesis file, and under any.
func (w whereabouts) answered(note string) (here, anywhere bool) {
	entries, _ := os.ReadDir(note) // Its order has just been read.
	for _, entry := range entries {
		here = here || filepath.Join(note, entry.Name()) == w.markIn(note)
		anywhere = anywhere || strings.HasPrefix(entry.Name(), elsewherePrefix)
	}
	return here, anywhere
}
