package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"regexp"

	"korvane.example/korvane/internal/storage/vfs"
)

// ErrUnknownFormat is about something that is whole, and that this program cannot read. That is not damage:
// whoever meets it must stop, and neither remove nor replace it.
var ErrUnknownFormat = errors.New("a format that this program does not know, and is left as it is: run the release that wrote it, or a later one")

// UnknownFormat returns ErrUnknownFormat about a file or a blob.
func UnknownFormat(what string) error { return fmt.Errorf("%s is in %w", what, ErrUnknownFormat) }

// laterSuffix is how a later layout says so in a file's name, where the contents have no place for it.
var laterSuffix = regexp.MustCompile(`\.v[0-9]+$`)

// List is ReadDir for a folder of numbered files. It fails with ErrUnknownFormat, and still lists them, if the name of one ends like ".v2".
func List(dir string) ([]fs.DirEntry, error) {
	entries, err := vfs.ReadDir(dir)
	for _, entry := range entries {
		if err == nil && laterSuffix.MatchString(entry.Name()) {
			err = UnknownFormat(filepath.Join(dir, entry.Name()))
		}
	}
	return entries, err
}

// EncodeNumber returns the contents of a file that holds one number, and then its checksum.
func EncodeNumber(n uint64) []byte {
	data := binary.BigEndian.AppendUint64(nil, n)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// DecodeNumber undoes EncodeNumber for the file at a path. It fails only with ErrUnknownFormat.
func DecodeNumber(path string, file []byte) (n uint64, sound bool, _ error) {
	size := len(file) - crc32.Size
	switch {
	case size < 8 || crc32.ChecksumIEEE(file[:size]) != binary.BigEndian.Uint32(file[size:]):
		return 0, false, nil
	case size != 8:
		return 0, false, UnknownFormat(path)
	}
	return binary.BigEndian.Uint64(file), true, nil
}
