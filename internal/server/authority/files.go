package authority

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
)

// withChecksum returns the contents of one of the small files that an authority keeps for itself.
func withChecksum(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
}

// readChecked reads such a file. It returns the zero value for one that is missing or damaged.
func readChecked[T any](path string, log *slog.Logger, read func(*wire.Reader) T) (value T, _ error) {
	data, err := disk.ReadOrSalvage(path, log)
	if errors.Is(err, fs.ErrNotExist) {
		return value, nil
	}
	if err != nil {
		return value, err
	}
	erased := bytes.Count(data, []byte{0xff}) == len(data) // Eight such bytes have a good checksum.
	if erased || len(data) <= crc32.Size || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		log.Warn("a record is damaged, and is begun again", "path", path)
		return value, nil
	}
	if value, err = wire.Parse(data[crc32.Size:], read); err != nil {
		return value, disk.UnknownFormat(path)
	}
	return value, nil
}
