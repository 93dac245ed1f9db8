package auditlog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// HeadsFile names the part of a salvage that has the signed heads, of any group, which a group's disks held. They may show that history is missing.
func HeadsFile(g protocol.Group) string { return g.String() + ".heads" }

// Signed returns how far those files in a folder show that a group has signed for its history, since its last recovery.
func Signed(dir string, net *protocol.Network, g protocol.Group) (signed protocol.Extent, _ error) {
	for _, holder := range protocol.Groups {
		data, err := vfs.ReadFile(filepath.Join(dir, HeadsFile(holder)))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		heads, unread := wire.Parse(data, func(r *wire.Reader) []protocol.KeptHead {
			return wire.List(r, len(protocol.Hash{}), protocol.ReadKeptHead)
		})
		if err := errors.Join(err, unread); err != nil {
			return signed, fmt.Errorf("%s: %w", HeadsFile(holder), err)
		}
		for _, h := range heads {
			if h.Epoch >= net.Roster().Recovered(g) && net.Verify(h.Attestation(g)) == nil {
				signed = signed.Including(h.Mark)
			}
		}
	}
	return signed, nil
}
