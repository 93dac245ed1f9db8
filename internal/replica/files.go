package replica

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// writeSealed replaces a file, durably, by the data and then its hash.
func writeSealed(path string, data ...[]byte) error {
	sum := sha256.New()
	for _, part := range data {
		sum.Write(part)
	}
	return disk.WriteParts(path, append(data[:len(data):len(data)], sum.Sum(nil)))
}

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

// sealHolds reports whether a file with so many bytes of data can be read, and matches its seal. It holds little of it in memory.
func sealHolds(path string, size int64) bool {
	f, err := vfs.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	sum, file := sha256.New(), io.NewSectionReader(f, 0, size+sha256.Size+1)
	if _, err := io.CopyN(sum, file, size); err != nil {
		return false
	}
	rest, err := io.ReadAll(file)
	return err == nil && bytes.Equal(rest, sum.Sum(nil))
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
