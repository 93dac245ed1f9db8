// Package daily is the format of a history that is exported a day at a time.
//
// Each export adds a folder, named after the last cycle in it. That has what is new in each audit log, and one manifest, in
// which each group has signed where its audit logs stood when it committed that cycle. A history need not begin at the genesis.
// Its first folder then has each state machine's base as well.
package daily

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

const folderFormat = "cycle-%010d"

// A Day is one export's folder.
type Day struct {
	Dir string
	// Cycle is the last in it.
	Cycle uint64
}

// DayIn returns the folder of a history that is to end with a cycle.
func DayIn(history string, cycle uint64) Day {
	return Day{Dir: filepath.Join(history, fmt.Sprintf(folderFormat, cycle)), Cycle: cycle}
}

// Days lists a history's folders that end after a cycle, oldest first. It leaves out those to which no export has come.
func Days(history string, after uint64) (days []Day, _ error) {
	folders, err := vfs.ReadDir(history)
	if err != nil {
		return nil, err
	}
	for _, folder := range folders {
		var cycle uint64
		_, _ = fmt.Sscanf(folder.Name(), folderFormat, &cycle) // Any other name leaves it zero.
		day := DayIn(history, cycle)
		if cycle <= after || filepath.Base(day.Dir) != folder.Name() {
			continue
		}
		if err := disk.FinishReplacing(day.Dir); err != nil {
			return nil, err
		}
		files, err := vfs.ReadDir(day.Dir)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(files, func(f fs.DirEntry) bool { return !f.IsDir() }) {
			days = append(days, day)
		}
	}
	return days, nil
}

// Part returns the path of what the day adds to an audit log.
func (d Day) Part(name auditlog.Name) string { return filepath.Join(d.Dir, name.File()) }

// Exists is false only for a file that is surely not there. Whoever opens another meets its error.
func Exists(path string) bool {
	_, err := vfs.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// Parts returns the files that make up an audit log in some days of a history, oldest first. A whole
// audit log that lies beside the days takes their place, as when a recovery needs a later one.
func Parts(history string, days []Day, name auditlog.Name) (paths []string) {
	whole := filepath.Join(history, name.File())
	for _, day := range days {
		if Exists(day.Part(name)) {
			paths = append(paths, day.Part(name))
		}
	}
	if paths == nil || Exists(whole) {
		return []string{whole}
	}
	return paths
}

// Join reads the parts of an audit log as one file: the last one's header, and then the audit records of each.
func Join(paths []string) (io.ReadCloser, error) {
	last, err := vfs.Open(paths[len(paths)-1])
	if err != nil {
		return nil, err
	} else if len(paths) == 1 {
		return last, nil
	}
	defer last.Close()
	header, err := auditlog.ReadHeader(last)
	return &joined{ReadCloser: io.NopCloser(bytes.NewReader(header)), rest: paths}, err
}

type joined struct {
	io.ReadCloser
	rest []string
}

func (j *joined) Read(into []byte) (int, error) {
	for {
		n, err := j.ReadCloser.Read(into)
		if n > 0 {
			return n, nil
		} else if err != io.EOF || len(j.rest) == 0 {
			return 0, err
		}
		next, err := vfs.Open(j.rest[0])
		if err != nil {
			return 0, err
		}
		_ = j.Close() // It was only read.
		j.ReadCloser = next
		j.rest = j.rest[1:]
		if _, err := auditlog.ReadHeader(next); err != nil {
			return 0, err
		}
	}
}
