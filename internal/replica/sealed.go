package replica

import (
	"log/slog"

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
