package timeline

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"os"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// A File keeps finished timelines across restarts, one to a line. It is never synced: to lose
// it costs only the times in a plot, and a sync would compete with the log's.
type File struct {
	path  string
	lines int
}

// OpenFile returns the timelines that can still be read from a file, which need not exist.
func OpenFile(path string, log *slog.Logger) (*File, []Times) {
	f := &File{path: path}
	var all []Times
	for _, name := range []string{path + ".old", path} {
		data, _ := disk.ReadOrSalvage(name, log)
		f.lines = 0
		for line := range bytes.Lines(data) {
			var t Times
			if json.Unmarshal(line, &t) == nil && len(t.Attempts) > 0 {
				all = append(all, t)
				f.lines++
			}
		}
	}
	return f, all[max(0, len(all)-Kept):]
}

// Append adds a timeline.
func (f *File) Append(t Times) error {
	f.lines++
	if f.lines > Kept {
		f.lines = 1
		if vfs.Rename(f.path, f.path+".old") != nil {
			_ = vfs.Remove(f.path) // It must not grow for ever.
		}
	}
	line, err := json.Marshal(t)
	if err != nil {
		return err
	}
	file, err := vfs.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	// The line's break comes first, so that one which was torn spoils no other.
	_, err = file.Write(append([]byte{'\n'}, line...))
	return errors.Join(err, file.Close())
}
