package replica

import (
	"log/slog"
	"path/filepath"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
)

// loadSealed decodes a file that writeSealed wrote. One that is missing or damaged gives the zero value.
func loadSealed[T any](path string, log *slog.Logger, read func(*wire.Reader) T) (value T, err error) {
	data, err := readSealed(path, log)
	if err != nil {
		return value, err
	}
	return parseSealed(path, data, read)
}

// parseSealed decodes what unseal has returned. The seal has ruled out damage, so what does not parse is another release's.
func parseSealed[T any](path string, data []byte, read func(*wire.Reader) T) (none T, _ error) {
	if data == nil {
		return none, nil
	}
	value, err := wire.Parse(data, read)
	if err != nil {
		return none, disk.UnknownFormat(path)
	}
	return value, nil
}

// Save replaces a small file in the data folder, durably.
func (f *DataFolder) Save(name string, data []byte) error {
	return writeSealed(filepath.Join(f.config.DataDir, name), data)
}

// Load undoes Save. A file that is missing or damaged gives nil.
func (f *DataFolder) Load(name string) ([]byte, error) {
	return readSealed(filepath.Join(f.config.DataDir, name), f.log)
}
