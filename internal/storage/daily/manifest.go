package daily

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// ErrDamaged says that a manifest or a base is not as it was written.
var ErrDamaged = errors.New("it is damaged, or is not what its group signed")

// An Entry is a base, and a quorum's signatures on it.
type Entry struct {
	auditlog.Base
	Attestation protocol.Attestation
}

// Verify checks the signatures by the roster that the entry names.
func (e Entry) Verify(net *protocol.Network) error {
	if e.Attestation.Claim != e.Claim(net) {
		return ErrDamaged
	}
	return net.Verify(e.Attestation)
}

// A Manifest has an entry for each audit log of a day. Its file has a line for each, so those of the groups can be put end to end.
type Manifest []Entry

// Encode returns the manifest's file.
func (m Manifest) Encode() (file []byte) {
	for _, e := range m {
		file = fmt.Appendf(file, "%s %x\n", e.Name.File(), e.Attestation.Append(e.Append(nil)))
	}
	return file
}

// Of returns the entry of an audit log.
func (m Manifest) Of(name auditlog.Name) (Entry, bool) {
	if i := slices.IndexFunc(m, func(e Entry) bool { return e.Name == name }); i >= 0 {
		return m[i], true
	}
	return Entry{}, false
}

// ManifestFile returns the path of the day's manifest.
func (d Day) ManifestFile() string { return filepath.Join(d.Dir, "manifest") }

// Manifest reads the day's manifest, and verifies no signature. One that is missing is empty.
func (d Day) Manifest() (m Manifest, _ error) {
	file, err := vfs.ReadFile(d.ManifestFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range bytes.Lines(file) {
		var name string
		var data []byte
		_, _ = fmt.Sscanf(string(line), "%s %x", &name, &data) // The line is encoded again below.
		e, err := wire.Parse(data, func(r *wire.Reader) Entry {
			return Entry{
				Base:        auditlog.ReadBase(r),
				Attestation: protocol.ReadAttestation(r),
			}
		})
		if _, twice := m.Of(e.Name); err != nil || twice || e.Cycle != d.Cycle || int(e.Name.Group) >= len(protocol.Groups) || !bytes.Equal(line, Manifest{e}.Encode()) {
			return nil, ErrDamaged
		}
		m = append(m, e)
	}
	return m, nil
}
