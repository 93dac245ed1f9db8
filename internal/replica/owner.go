package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// The format of a data folder rises with the protocol version, so that no release opens one which may hold what it cannot read.
const (
	firstFormat  = 19
	latestFormat = firstFormat + protocol.Version - protocol.FirstVersion
)

func formatOf(version int) int { return firstFormat + version - protocol.FirstVersion }

const (
	// ownerFile names the node, the network and the format.
	ownerFile = "owner"
	// formatMark, and then the format, is the name of an empty folder. That outlasts damage to every file.
	formatMark = "format-"
	inFormat   = ", in format "
)

func ownerName(c *config.Node) string { return fmt.Sprintf("%s of genesis %x", c.ID, c.Network.ID) }

// readLabel returns the format that an owner file gives, if it is this node's and this program knows that format.
func readLabel(c *config.Node, label []byte) (format int, _ error) {
	owner, number, _ := strings.Cut(string(label), inFormat)
	format, _ = strconv.Atoi(number) // What is no number is no known format.
	switch {
	case format < firstFormat || format > latestFormat:
		return 0, fmt.Errorf("%s belongs to %s, and this program reads formats %d to %d: run the version that wrote it, or give it an empty folder to rebuild from its peers",
			c.DataDir, label, firstFormat, latestFormat)
	case owner != ownerName(c):
		return 0, fmt.Errorf("%s belongs to %s, but this is %s: correct data_dir, or give it an empty folder", c.DataDir, label, ownerName(c))
	}
	return format, nil
}

// CheckOwner fails unless the data folder is one on which this node has run. It changes nothing.
// Whoever draws a conclusion from what the folder lacks must ask first, since it may be an empty mount point.
func CheckOwner(c *config.Node) error {
	found, err := vfs.ReadFile(filepath.Join(c.DataDir, ownerFile))
	if err != nil {
		return fmt.Errorf("%s is not known to be the data folder of %s: %w", c.DataDir, c.ID, err)
	}
	if _, err := readLabel(c, unseal(found)); err != nil {
		return fmt.Errorf("%s is not known to be the data folder of %s: its label is damaged, or is of another node, genesis or format", c.DataDir, c.ID)
	}
	return nil
}

// HasOnlyLostItsLabel reports whether the data folder has data and a format, and no whole label that could name another node. It changes nothing.
func HasOnlyLostItsLabel(c *config.Node) bool {
	marked, used, err := (&DataFolder{config: c}).survey()
	label, _ := vfs.ReadFile(filepath.Join(c.DataDir, ownerFile)) // One that cannot be read is lost.
	return err == nil && marked != 0 && used && unseal(label) == nil
}

// A DataFolder is a process's folder, which it has locked.
type DataFolder struct {
	io.Closer // of the lock
	config    *config.Node
	log       *slog.Logger
	format    atomic.Int64
	closure   atomic.Pointer[closure]
	raising   chan struct{} // holds one token while the format is being written
}

// lockDataFolder locks the data folder, and makes sure that it is this node's, and in a format that this program knows.
func lockDataFolder(c *config.Node, log *slog.Logger) (*DataFolder, error) {
	if err := disk.MkdirAll(c.DataDir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(c.DataDir)
	if err != nil {
		return nil, err
	}
	f := &DataFolder{Closer: lock, config: c, log: log, raising: make(chan struct{}, 1)}
	if err := f.open(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return f, nil
}

func (f *DataFolder) open() error {
	c := f.config
	// A process that was killed may have left a name unsynced, and this one is about to rely on what it finds.
	if err := disk.SyncDir(c.DataDir); err != nil {
		return err
	}
	marked, used, err := f.survey()
	if err != nil {
		return err
	}
	label, err := readSealed(filepath.Join(c.DataDir, ownerFile), f.log)
	if err != nil {
		return err
	}
	closed, err := Load(f, closureFile, readClosure) // If it is damaged, the folder stays closed.
	if err != nil {
		return err
	}
	f.closure.Store(&closed)
	format := marked
	switch {
	case label != nil:
		format, err = readLabel(c, label)
	case marked != 0:
		_, err = readLabel(c, f.label(marked))
	case used:
		err = fmt.Errorf("%s holds data, but its file %q is missing or damaged, so its format is not known: start the release that wrote it once, or give it an empty folder to rebuild from its peers", c.DataDir, ownerFile)
	default:
		format = formatOf(c.Network.ProtocolVersion())
	}
	switch {
	case err != nil:
		return err
	case format < marked:
		return fmt.Errorf("%s has been in format %d, and an earlier release has run on it since: give it an empty folder to rebuild from its peers", c.DataDir, marked)
	case label == nil && marked != 0:
		f.log.Warn("the label of the data folder was missing or damaged, and is written again by the folder's mark", "folder", c.DataDir, "format", marked)
	case label != nil && format == marked:
		f.format.Store(int64(format))
		return nil
	}
	return f.write(format)
}

// survey returns the highest format that the folder is marked with, and whether any process has kept data in it.
func (f *DataFolder) survey() (marked int, used bool, _ error) {
	entries, err := vfs.ReadDir(f.config.DataDir)
	for _, e := range entries {
		if number, ok := strings.CutPrefix(e.Name(), formatMark); ok {
			format, _ := strconv.Atoi(number) // What is no number is no mark.
			marked = max(marked, format)
		}
		if e.Name() == "log" || e.Name() == "blobs" {
			inside, unread := vfs.ReadDir(filepath.Join(f.config.DataDir, e.Name()))
			used = used || len(inside) > 0 || unread != nil // An empty one may be a mount point.
		}
	}
	return marked, used, err
}

func (f *DataFolder) label(format int) []byte {
	return fmt.Append(nil, ownerName(f.config), inFormat, format)
}

// write puts the label before the mark, so that a mark above the label shows an earlier release's hand.
func (f *DataFolder) write(format int) error {
	if err := f.Write(ownerFile, f.label(format)); err != nil {
		return err
	}
	if err := disk.MkdirAll(filepath.Join(f.config.DataDir, fmt.Sprint(formatMark, format))); err != nil {
		return err
	}
	f.format.Store(int64(format))
	return nil
}

// Version returns the protocol version that a release must know to open the folder.
func (f *DataFolder) Version() int { return int(f.format.Load()) - firstFormat + protocol.FirstVersion }

// Raise closes the folder, durably, to every release that does not know a protocol version.
func (f *DataFolder) Raise(version int) error {
	if c := f.closure.Load(); version <= cmp.Or(c.from, f.Version()) && c == f.closure.Load() {
		return nil
	}
	f.raising <- struct{}{}
	defer func() { <-f.raising }()
	var rest closure // A motion for a later version may still lapse.
	if c := f.closure.Load(); c.from != 0 && version < f.Version() {
		rest = closure{from: max(version, c.from), lapses: c.lapses}
	}
	if err := f.keep(rest); err != nil {
		return err
	}
	return f.raise(version)
}

// raise needs f.raising.
func (f *DataFolder) raise(version int) error {
	if version > protocol.Version {
		return fmt.Errorf("this node is to run protocol version %d, and this program knows only up to %d: %w", version, protocol.Version, protocol.ErrUnknownVersion)
	}
	if version <= f.Version() {
		return nil
	}
	if err := f.write(formatOf(version)); err != nil {
		return fmt.Errorf("raising the format of %s: %w", f.config.DataDir, err)
	}
	f.log.Info("the data folder is now closed to earlier releases", "protocol_version", version, "format", formatOf(version))
	return nil
}

// Load decodes what Write has put in a file of the folder. One that is missing or damaged gives the zero value.
func Load[T any](f *DataFolder, name string, read func(*wire.Reader) T) (T, error) {
	return loadSealed(filepath.Join(f.config.DataDir, name), f.log, read)
}

// Write replaces a small file of the folder, durably.
func (f *DataFolder) Write(name string, data []byte) error {
	return writeSealed(filepath.Join(f.config.DataDir, name), data)
}
