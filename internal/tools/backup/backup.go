// Package backup copies the folders of a running node or gateway, and checks the copy.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// tries is how often a copy is made. A busy node may prune its log behind the checkpoints that have just been copied.
const tries = 3

// A Report says what the check of a node's copy has found.
type Report struct {
	// Height is the last block of its log, or for a worker that of its latest checkpoint.
	Height uint64 `json:"height"`
	Blobs  int    `json:"blobs_checked"`
	// MissingDays counts the archived days that it does not have in full. A node that starts on it fetches those.
	MissingDays int `json:"missing_archived_days"`
}

// Node makes a new folder with a copy of a process's data folder, named data, and of any archive_dir, named archive. The process may be running.
// The folder gets its name only once the copy opens as it would at a start, and has all that its checkpoints name.
func Node(ctx context.Context, c *config.Node, to string, log *slog.Logger) (report Report, err error) {
	if err := errors.Join(replica.CheckOwner(c), outside(to, c.DataDir, c.ArchiveDir)); err != nil {
		return report, err
	}
	for try := 1; ; try++ {
		err = disk.WriteFolder(to, func(staging string) (err error) {
			copied := *c
			copied.DataDir = filepath.Join(staging, "data")
			err = copyTree(ctx, c.DataDir, copied.DataDir)
			if err == nil && c.ArchiveDir != "" {
				copied.ArchiveDir = filepath.Join(staging, "archive")
				err = copyTree(ctx, c.ArchiveDir, copied.ArchiveDir)
			}
			if err == nil {
				report, err = Check(ctx, &copied, log)
			}
			return err
		})
		if !errors.Is(err, errIncomplete) || try == tries {
			return report, err
		}
		log.Warn("the copy fails its check, and is made again", "err", err)
	}
}

// outside fails if a copy would be part of what it copies.
func outside(to string, folders ...string) error {
	to, err := filepath.Abs(to)
	for _, folder := range folders {
		if within, unrelated := filepath.Rel(folder, to); folder != "" && unrelated == nil && filepath.IsLocal(within) {
			return fmt.Errorf("%s lies in %s: name a folder on another disk", to, folder)
		}
	}
	return err
}

// copiedLast has what a checkpoint names, in the order in which a blob passes through. So none that moves meanwhile is missed.
var copiedLast = []string{"log", "blobs", "lasting", "archive"}

// copyTree leaves out indexes, which a start makes anew, and what is unfinished or vanishes meanwhile. It keeps the files' times, by which they are archived.
func copyTree(ctx context.Context, from, to string) error {
	entries, err := os.ReadDir(from)
	if err := cmp.Or(ctx.Err(), err, os.Mkdir(to, 0o700)); err != nil {
		return err
	}
	slices.SortStableFunc(entries, func(a, b fs.DirEntry) int {
		return slices.Index(copiedLast, a.Name()) - slices.Index(copiedLast, b.Name())
	})
	for _, e := range entries {
		name := e.Name()
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		info, err := os.Stat(source)
		switch {
		case err != nil, name == "index", name == "lost+found", strings.HasSuffix(name, ".tmp"):
		case info.IsDir():
			err = copyTree(ctx, source, target)
		case info.Mode().IsRegular():
			err = cmp.Or(ctx.Err(), copyFile(source, target, info))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func copyFile(from, to string, info fs.FileInfo) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close(), os.Chtimes(to, info.ModTime(), info.ModTime()))
}

var errIncomplete = errors.New("the copy is damaged or incomplete")

// Check reads the folders of a process that is not running, and changes nothing in them.
func Check(ctx context.Context, c *config.Node, log *slog.Logger) (report Report, _ error) {
	if err := replica.CheckOwner(c); err != nil {
		return report, err
	}
	dir, err := os.MkdirTemp("", "korvane-backup-")
	if err != nil {
		return report, err
	}
	defer os.RemoveAll(dir)
	shadow := *c // To open a folder is to repair it.
	shadow.DataDir = filepath.Join(dir, "data")
	err = vfs.Shadow(c.DataDir, shadow.DataDir)
	if err == nil && c.ArchiveDir != "" {
		shadow.ArchiveDir = filepath.Join(dir, "archive")
		err = vfs.Shadow(c.ArchiveDir, shadow.ArchiveDir)
	}
	if err != nil {
		return report, err
	}
	var found Report
	err = replica.Offline(ctx, log, func(ctx context.Context, w *replica.Workshop) error { return found.check(ctx, w, &shadow) })
	if err != nil {
		return report, err
	}
	return found, nil
}

func (r *Report) check(ctx context.Context, w *replica.Workshop, c *config.Node) error {
	open := w.OpenStopped
	if c.Worker != 0 {
		open = w.OpenBehind
	}
	n, err := open(c)
	if err != nil {
		return err
	}
	var heights []uint64
	for i, name := range auditlog.Names(c.Network, c.ID.Group()) {
		if i == 0 && c.Worker != 0 || i > 0 && !slices.Contains(c.Shards, i-1) {
			continue
		}
		height, contents, err := n.SavedContents(name.StateMachine)
		if err == nil {
			err = r.checkContents(ctx, w, contents, c.ArchiveDays)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name.StateMachine, err)
		}
		heights = append(heights, height)
	}
	if c.Worker != 0 {
		r.Height = slices.Max(append(heights, 0))
		return nil
	}
	// A shard that rests may be further behind than the log goes back, in the original too.
	r.Height = n.LogHeight()
	for height := heights[0] + 1; height <= r.Height; height++ {
		if w.EncodedBlock(height) == nil {
			return fmt.Errorf("%w: its log lacks block %d", errIncomplete, height)
		}
	}
	return nil
}

func (r *Report) checkContents(ctx context.Context, w *replica.Workshop, contents archive.Contents, archiveDays int) error {
	read := func(blobs []protocol.Hash, _ bool, take func([]byte) error) error {
		for _, hash := range blobs {
			blob, err := w.Blob(ctx, hash)
			if err != nil {
				return cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", errIncomplete, err))
			}
			r.Blobs++
			if err := take(blob); err != nil {
				return err
			}
		}
		return nil
	}
	if err := daily.Walk(contents, archive.Contents{}, true, read); err != nil {
		return err
	}
	missing := 0
	for _, shelf := range contents.Past {
		if shelf.Date >= contents.From || archiveDays > 0 && protocol.Date(shelf.Date) < protocol.Date(contents.Today.Date).AddDays(-archiveDays) {
			continue
		}
		day, err := contents.Day(shelf, func(hash protocol.Hash) ([]byte, error) { return w.Blob(ctx, hash) })
		if err == nil {
			err = daily.Walk(archive.Contents{Today: archive.Day{Serial: day.Serial}}, archive.Contents{}, true, read)
		}
		if errors.Is(err, errIncomplete) {
			missing++
		} else if err != nil {
			return err
		}
	}
	r.MissingDays = max(r.MissingDays, missing)
	return nil
}
