package config

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// An empty data folder does not say whether the network is new, or has been forgotten. So whoever sets a network up
// leaves a marker in each node's data folder, which one start uses up.
const (
	// foundingFile is that marker. It is empty, until an authority of a seeded network puts its seed there. A recovery's names the network.
	foundingFile = "founding"
	// foundedFile is beside node.toml, and names the genesis for which the marker is spent. It keeps a marker from counting
	// twice if a backup brings it back, or if a volume that hid it is not mounted.
	foundedFile = "founded"
	// usualDataDir is the data folder, within the node's own, unless data_dir names another.
	usualDataDir = "data"
)

// AuthoriseFounding lets the node whose settings are in this folder take part in founding its network, at its next start.
// The marker travels with that folder, so it need not be on the node's host yet, and data_dir may name any place.
func AuthoriseFounding(folder string) error { return MarkFounding(filepath.Join(folder, usualDataDir)) }

// MarkFounding leaves the marker in a data folder itself.
func MarkFounding(dataDir string) error { return writeMarker(dataDir, nil) }

func writeMarker(dataDir string, text []byte) error {
	if err := disk.MkdirAll(dataDir); err != nil {
		return err
	}
	return disk.WriteFile(filepath.Join(dataDir, foundingFile), text)
}

// FoundAgain is MarkFounding for a recovered group's new log. The node's own folder may be that of the lost node, which had founded the old one.
func (n *Node) FoundAgain() error {
	if spent, _ := n.hasFounded(); spent {
		if err := errors.Join(vfs.Remove(filepath.Join(n.Folder, foundedFile)), disk.SyncDir(n.Folder)); err != nil {
			return err
		}
	}
	return writeMarker(n.DataDir, n.foundedText())
}

// MayFound reports whether the node is [Node.Marked] for this very network.
// Seeds count only for the authorities that drew them, or a copy of the genesis could found the same network twice.
func (n *Node) MayFound(log *slog.Logger) (bool, error) {
	marked, err := n.Marked(log)
	if !marked || err != nil || len(n.Network.Seeds) == 0 || n.ID.Group().IsLedger() {
		return marked, err
	}
	text, err := vfs.ReadFile(filepath.Join(n.DataDir, foundingFile))
	return bytes.Equal(text, n.Network.Seeds[n.ID.Index()][:]) || bytes.Equal(text, n.foundedText()), err
}

// DrawSeed returns an authority's seed, which is the same until its marker is spent. It must be [Node.Marked].
func (n *Node) DrawSeed() (seed protocol.Key, _ error) {
	text, err := vfs.ReadFile(filepath.Join(n.DataDir, foundingFile))
	if err != nil {
		return seed, err
	}
	if len(text) == len(seed) {
		return protocol.Key(text), nil
	}
	rand.Read(seed[:])
	return seed, writeMarker(n.DataDir, seed[:])
}

// Marked reports whether the node has a marker that is not spent. The caller must hold the lock on the data folder.
func (n *Node) Marked(log *slog.Logger) (bool, error) {
	if spent, err := n.hasFounded(); spent || err != nil {
		return false, err
	}
	if marked, err := hasMarker(n.DataDir); marked || err != nil || n.Folder == "" {
		return marked, err
	}
	usual := filepath.Join(n.Folder, usualDataDir)
	if marked, _ := hasMarker(usual); !marked { // That is not its data folder, and may be anything.
		return false, nil
	}
	if err := MarkFounding(n.DataDir); err != nil {
		return false, err
	}
	if err := removeMarker(usual); err != nil {
		log.Warn("a mark that cannot be removed would count at every start, so it does not count: if the network is new, move it to the data folder",
			"mark", filepath.Join(usual, foundingFile), "data_dir", n.DataDir, "err", err)
		return false, removeMarker(n.DataDir)
	}
	return true, nil
}

// SpendFounding is for a node whose log is on the disk, and that has founded its network or has blocks of it.
func (n *Node) SpendFounding() error {
	if spent, _ := n.hasFounded(); !spent && n.Folder != "" {
		_ = disk.WriteFile(filepath.Join(n.Folder, foundedFile), n.foundedText()) // That folder may be read-only.
	}
	return removeMarker(n.DataDir)
}

func (n *Node) foundedText() []byte { return fmt.Appendf(nil, "%x\n", n.Network.ID) }

func (n *Node) hasFounded() (bool, error) {
	if n.Folder == "" {
		return false, nil
	}
	text, err := vfs.ReadFile(filepath.Join(n.Folder, foundedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return string(text) == string(n.foundedText()), err
}

func hasMarker(dataDir string) (bool, error) {
	_, err := vfs.Stat(filepath.Join(dataDir, foundingFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func removeMarker(dataDir string) error {
	if err := vfs.Remove(filepath.Join(dataDir, foundingFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncDir(dataDir)
}
