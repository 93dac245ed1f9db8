package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

type founder struct {
	*testing.T
	*Node
}

func (f founder) do(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f founder) want(when string, want bool) {
	f.Helper()
	if got, err := f.MayFound(slog.New(slog.DiscardHandler)); got != want || err != nil {
		f.Fatalf("%s, it may found the network: %v, %v", when, got, err)
	}
}

func newFounder(t *testing.T, dataDir string) founder {
	folder := t.TempDir()
	return founder{T: t, Node: &Node{Folder: folder, DataDir: filepath.Join(folder, dataDir), Network: new(protocol.Network)}}
}

func TestAMarkFoundsANetworkOnce(t *testing.T) {
	for _, dataDir := range []string{usualDataDir, "volume"} {
		f := newFounder(t, dataDir)
		f.want("with no mark", false)
		f.do(AuthoriseFounding(f.Folder))
		f.want("with a mark", true)
		f.want("after a crash before the log was made", true)
		f.do(f.SpendFounding())
		f.want("at its second start", false)
		f.do(os.RemoveAll(f.DataDir))
		f.want("on an empty folder", false)
		f.do(AuthoriseFounding(f.Folder))
		f.want("with a mark from a backup", false)
		f.Network = &protocol.Network{ID: protocol.Hash{1}}
		f.want("with a mark and another genesis", true)
	}
}

type readOnly struct{ vfs.FS }

func (readOnly) Stat(name string) (os.FileInfo, error) { return os.Stat(name) }
func (readOnly) Remove(string) error                   { return os.ErrPermission }

func TestAMarkThatCannotBeRemovedDoesNotCount(t *testing.T) {
	f := newFounder(t, "volume")
	f.do(AuthoriseFounding(f.Folder))
	defer vfs.Mount(filepath.Join(f.Folder, usualDataDir), readOnly{})()
	f.want("at its first start", false)
	f.want("at its second start", false)
	f.do(MarkFounding(f.DataDir))
	f.want("with the mark in its data folder", true)
}
