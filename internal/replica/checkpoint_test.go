package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

func openCheckpointsIn(t *testing.T, dir string) *checkpoints {
	t.Helper()
	options := Options{Config: &config.Node{DataDir: dir, Network: cast.New().Net}, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }}
	self := &Self{Options: options}
	c, err := openCheckpoints(self, &Fetcher{Self: self}, &Followers{Self: self, byName: map[string]*checkpoints{}}, "machine")
	if err != nil {
		t.Fatal(err)
	}
	// These tests need no records, and the folder can then be opened again.
	if err := c.archive.Close(); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestABadCheckpointIsNeitherUsedNorOffered(t *testing.T) {
	for name, spoil := range map[string]func(c *checkpoints) error{
		"cut short": func(c *checkpoints) error { return os.Truncate(c.path(5), 20) },
		"emptied":   func(c *checkpoints) error { return os.Truncate(c.path(5), 0) },
		"one bit flipped": func(c *checkpoints) error {
			data, _ := os.ReadFile(c.path(5))
			data[3] ^= 1
			return os.WriteFile(c.path(5), data, 0o600)
		},
		"under another's name": func(c *checkpoints) error { return os.Rename(c.path(5), c.path(9)) },
		"never put in place":   func(c *checkpoints) error { return os.Rename(c.path(5), c.path(5)+".tmp") },
		"never put in place, and not to be read": func(c *checkpoints) error {
			return errors.Join(os.Remove(c.path(5)), os.Symlink(c.path(5)+".tmp", c.path(5)+".tmp"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			c := openCheckpointsIn(t, dir)
			for height := uint64(1); height <= 5; height++ {
				if err := c.write(checkpoint{height: height, snapshot: []byte("state")}); err != nil {
					t.Fatal(err)
				}
			}
			kept := c.offered()
			if err := spoil(c); err != nil {
				t.Fatal(err)
			}
			c = openCheckpointsIn(t, dir)
			if got := c.offered(); len(kept) != keptCheckpoints || !slices.Equal(got, kept[:len(kept)-1]) {
				t.Errorf("it offered %v, and now offers %v", kept, got)
			}
			if got, err := c.newest(); err != nil || got.height != 4 || string(got.snapshot) != "state" {
				t.Errorf("the newest is %+v (error: %v)", got, err)
			}
			if files, _ := os.ReadDir(c.dir); len(files) != keptCheckpoints-1 {
				t.Errorf("the folder holds %v", files)
			}
		})
	}
}

func TestADataFolderOfAnOlderFormatIsRefusedAndLeftUntouched(t *testing.T) {
	c := &config.Node{DataDir: t.TempDir(), Network: new(protocol.Network)}
	label := fmt.Sprint(ownerName(c), inFormat, firstFormat-1)
	path := filepath.Join(c.DataDir, "owner")
	must(0, writeSealed(path, []byte(label)))
	_, err := Open(Options{Config: c, Log: slog.Default()}, noRole{}, Alone{})
	if err == nil || !strings.Contains(err.Error(), "run the version that wrote it") {
		t.Errorf("opening it gave %v", err)
	}
	if files, found := must(os.ReadDir(c.DataDir)), must(readSealed(path, slog.Default())); len(files) != 1 || string(found) != label {
		t.Errorf("the folder now holds %v, and its label says %q", files, found)
	}
}

func TestADataFolderServesOneNode(t *testing.T) {
	c := config.Node{DataDir: t.TempDir(), Network: &protocol.Network{Genesis: protocol.DefaultGenesis("")}}
	lock, err := lockDataFolder(&c, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := lockDataFolder(&c, slog.Default()); err == nil {
		t.Error("two processes have the folder")
	}
	lock.Close()
	c.ID++
	if _, err := lockDataFolder(&c, slog.Default()); err == nil || !strings.Contains(err.Error(), "belongs to authority/0") {
		t.Errorf("another node got %v", err)
	}
}
