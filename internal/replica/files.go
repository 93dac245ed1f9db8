package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// diskFormat is the version of all that is in a data folder.
const diskFormat = 19

// writeSealed replaces a file, durably, by the data and then its hash.
func writeSealed(path string, data []byte) error { return disk.WriteFile(path, seal(data)) }

func seal(data []byte) []byte {
	sum := sha256.Sum256(data)
	return append(data[:len(data):len(data)], sum[:]...)
}

// unseal returns nothing for a file that is damaged.
func unseal(file []byte) []byte {
	size := len(file) - sha256.Size
	if size < 0 || sha256.Sum256(file[:size]) != protocol.Hash(file[size:]) {
		return nil
	}
	return file[:size]
}

// readSealed undoes writeSealed. It returns nothing for a file that is missing or damaged, and fails only
// with an error that says nothing about the file, such as too many open files.
func readSealed(path string, log *slog.Logger) ([]byte, error) {
	file, err := disk.ReadOrSalvage(path, log)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return unseal(file), nil
}

// readSealedIn is readSealed for a folder that is open.
func readSealedIn(folder vfs.Root, name string) ([]byte, error) {
	file, err := disk.Insist(func() ([]byte, error) { return folder.ReadFile(name) })
	switch {
	case disk.IsUnreadable(err):
		_, err := disk.SetAside(filepath.Join(folder.Name(), name), folder.Name())
		return nil, err
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	return unseal(file), nil
}

// lockDataFolder locks the data folder, and makes sure that it is this node's.
func lockDataFolder(c *config.Node, log *slog.Logger) (io.Closer, error) {
	if err := disk.MkdirAll(c.DataDir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(c.DataDir)
	if err != nil {
		return nil, err
	}
	// A process that was killed may have left a name unsynced, and this one is about to rely on what it finds.
	if err := disk.SyncDir(c.DataDir); err != nil {
		return nil, err
	}
	path := filepath.Join(c.DataDir, "owner")
	format := fmt.Sprint(", in format ", diskFormat)
	owner := ownerLabel(c)
	// A label that is missing or damaged says nothing, and is written afresh.
	switch found, err := readSealed(path, log); {
	case err != nil:
		return nil, err
	case found == nil:
		return lock, writeSealed(path, []byte(owner))
	case !strings.HasSuffix(string(found), format):
		return nil, fmt.Errorf("%s belongs to %s, and this program reads format %d: run the version that wrote it, or give it an empty folder to rebuild from its peers", c.DataDir, found, diskFormat)
	case string(found) != owner:
		return nil, fmt.Errorf("%s belongs to %s, but this is %s: correct data_dir, or give it an empty folder", c.DataDir, found, owner)
	}
	return lock, nil
}
