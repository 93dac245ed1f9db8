package disk

import "korvane.example/korvane/internal/storage/vfs"

// PaceSize is the most that a Paced writer hands to the disk at once.
const PaceSize = 256 << 10

// Paced writes bulk to a file no faster than the disk takes it, so that other
// people's syncs never queue behind megabytes of it. It makes nothing durable.
type Paced struct{ File vfs.File }

// Write implements io.Writer.
func (p Paced) Write(data []byte) (int, error) {
	written := 0
	for written < len(data) {
		n, err := p.File.Write(data[written:min(written+PaceSize, len(data))])
		written += n
		if err == nil {
			err = vfs.WriteBack(p.File)
		}
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
