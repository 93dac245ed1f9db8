package replica

import (
	"crypto/sha256"
	"fmt"
	"os"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// diskFormat is the version of all that is in a data folder.
const diskFormat = 8

// writeSealed replaces a file, durably, by the data and then its hash.
func writeSealed(path string, data []byte) error {
	sum := sha256.Sum256(data)
	return disk.WriteFile(path, append(data[:len(data):len(data)], sum[:]...))
}

// readSealed undoes writeSealed, and never returns damaged data.
func readSealed(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	size := len(file) - sha256.Size
	if size < 0 || sha256.Sum256(file[:size]) != protocol.Hash(file[size:]) {
		return nil, fmt.Errorf("%s is damaged", path)
	}
	return file[:size], nil
}
