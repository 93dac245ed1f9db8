package daily

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

const (
	afterMark     = ".after-"
	partSuffix    = ".tape"
	closingSuffix = ".closing"
)

// PartName returns the name of the file that has the audit records after so many. The first part is named as a whole audit log is.
func PartName(name auditlog.Name, after uint64) string {
	if after == 0 {
		return name.File()
	}
	return fileName(name, after, partSuffix)
}

// ClosingName returns the name of the file of the closing state that follows so many audit records.
func ClosingName(name auditlog.Name, after uint64) string {
	return fileName(name, after, closingSuffix)
}

func fileName(name auditlog.Name, after uint64, suffix string) string {
	return fmt.Sprintf("%s%s%012d%s", strings.TrimSuffix(name.File(), partSuffix), afterMark, after, suffix)
}

// A File is a part of an audit log or a closing state, which follows so many audit records.
type File struct {
	Path  string
	After uint64
}

// A Folder is an export, as it was when it was listed. It may be a whole one, in which each audit log has one part.
type Folder struct {
	dir   string
	files []string
}

// List lists an export's folder.
func List(dir string) (Folder, error) {
	if err := disk.FinishReplacing(dir); err != nil {
		return Folder{}, err
	}
	entries, err := vfs.ReadDir(dir)
	f := Folder{dir: dir}
	for _, e := range entries {
		f.files = append(f.files, e.Name())
	}
	return f, err
}

// Daily reports whether the folder has anything but whole audit logs.
func (f Folder) Daily() bool {
	return slices.ContainsFunc(f.files, func(file string) bool { return strings.Contains(file, afterMark) })
}

// A Log is what an export has of one state machine, oldest first.
type Log struct {
	Name     auditlog.Name
	Parts    []File
	Closings []ClosingFile
}

// Log picks out one state machine's files.
func (f Folder) Log(name auditlog.Name) Log {
	l := Log{Name: name}
	if slices.Contains(f.files, name.File()) {
		l.Parts = []File{{Path: filepath.Join(f.dir, name.File())}}
	}
	prefix := strings.TrimSuffix(name.File(), partSuffix) + afterMark
	for _, file := range f.files {
		rest, ours := strings.CutPrefix(file, prefix)
		after, err := strconv.ParseUint(strings.TrimSuffix(rest, filepath.Ext(rest)), 10, 64)
		switch found := (File{Path: filepath.Join(f.dir, file), After: after}); {
		case !ours || err != nil:
		case file == PartName(name, after):
			l.Parts = append(l.Parts, found)
		case file == ClosingName(name, after):
			l.Closings = append(l.Closings, ClosingFile{File: found, name: name})
		}
	}
	return l
}

// ErrMissing says that an export lacks an audit log, or its start.
var ErrMissing = errors.New("the file is missing")

// PartsAfter returns the parts that hold the audit records after so many, or nil if the first of those is missing.
func (l Log) PartsAfter(auditRecords uint64) []File {
	for i, part := range slices.Backward(l.Parts) {
		if part.After <= auditRecords {
			return l.Parts[i:]
		}
	}
	return nil
}

// A Reader reads the parts of an audit log as one file. An error of the host's has an [io/fs.PathError].
type Reader struct {
	*auditlog.Reader
	log  Log
	net  *protocol.Network
	file vfs.File
}

// Last reads the header of the last part.
func (l Log) Last(net *protocol.Network) (*auditlog.Reader, error) {
	if len(l.Parts) == 0 {
		return nil, ErrMissing
	}
	r := &Reader{log: l, net: net}
	defer r.Close()
	return r.open(l.Parts[len(l.Parts)-1])
}

// OpenPart returns a reader from the start of one of the parts.
func (l Log) OpenPart(net *protocol.Network, index int) (*Reader, error) {
	r := &Reader{log: l, net: net}
	first, err := r.open(l.Parts[index])
	r.Reader = first
	if err == nil && index+1 < len(l.Parts) {
		err = r.join(l.Parts[index+1:])
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// End returns the head after the last audit record. A signed head has only its hash, so this reads the last part.
func (l Log) End(net *protocol.Network) (auditlog.Head, error) {
	r := &Reader{log: l, net: net}
	defer r.Close()
	blocks, err := r.open(l.Parts[len(l.Parts)-1])
	for err == nil {
		err = blocks.Skim(func(auditlog.Head, []byte) error { return nil })
	}
	if err != io.EOF {
		return auditlog.Head{}, err
	}
	return blocks.Head(), nil
}

// Open returns a reader of the audit records after a head, which is zero for the genesis.
func (l Log) Open(net *protocol.Network, after auditlog.Head) (*Reader, error) {
	parts := l.PartsAfter(after.AuditRecords)
	if parts == nil {
		return nil, ErrMissing
	}
	r, err := l.OpenPart(net, len(l.Parts)-len(parts))
	if err != nil {
		return nil, err
	}
	for err == nil && r.AuditRecords() < after.AuditRecords {
		err = r.Skim(func(auditlog.Head, []byte) error { return nil })
	}
	if err == io.EOF || err == nil && after.AuditRecords > 0 && r.Head() != after {
		err = fmt.Errorf("it does not lead to the closing state after audit record %d", after.AuditRecords)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Reader) join(rest []File) error {
	last, err := r.log.Last(r.net)
	if err != nil {
		return err
	}
	return r.Join(last, func() (*auditlog.Reader, error) {
		if len(rest) == 0 {
			return nil, io.EOF
		}
		next := rest[0]
		rest = rest[1:]
		return r.open(next)
	})
}

func (r *Reader) open(part File) (*auditlog.Reader, error) {
	r.Close()
	file, err := vfs.Open(part.Path)
	if err != nil {
		return nil, err
	}
	r.file = file
	from := &noting{file: file}
	blocks, err := auditlog.NewReader(from, r.net, r.log.Name)
	switch {
	case from.err != nil:
		return nil, from.err
	case err == nil && blocks.AuditRecords() != part.After:
		err = errors.New("it does not begin where its name says")
	}
	if err != nil && part.After > 0 {
		err = fmt.Errorf("%s: %w", filepath.Base(part.Path), err)
	}
	return blocks, err
}

// Close closes the part that is being read.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close() // It was only read.
		r.file = nil
	}
}

// A noting reader keeps the host's error, which a header's reader would take for damage.
type noting struct {
	file vfs.File
	err  error
}

func (n *noting) Read(into []byte) (int, error) {
	count, err := n.file.Read(into)
	if err != nil && err != io.EOF {
		n.err = err
	}
	return count, err
}
