// Package store is a gateway's folder: its callers, its daily sums, every instruction by its reference, and the log.
//
// It is one SQLite database, which all the firm's gateways on a host share, so that together they behave as one. Copies of it on other
// hosts do so by its journal. journal/81-gateway.md and journal/136-the-gateways-journal.md say why.
package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

const (
	fileName = "gateway.db"
	// A folder has the first format until a gateway begins to seal it.
	firstFormat, sealingFormat = 1, 2
	readers                    = 4
	// queueSize bounds the changes that wait for the disk, and so those in one commit.
	queueSize = 4096
	// lingering is how long a change that nobody waits for may wait for one that somebody does.
	lingering = 50 * time.Millisecond
)

// The archive has these tables too.
const (
	logColumns   = "number INTEGER PRIMARY KEY, at INTEGER, caller TEXT, action TEXT, reference TEXT, detail TEXT, entry INTEGER"
	entryColumns = `number INTEGER PRIMARY KEY, reference TEXT NOT NULL, body BLOB, caller TEXT, at INTEGER, trade BLOB,
	basis INTEGER, local INTEGER, markable INTEGER, hold INTEGER, decider TEXT, outcome TEXT, result BLOB, point TEXT`
	changeColumns = "number INTEGER, name BLOB, PRIMARY KEY (number, name)"
)

const schema = `
CREATE TABLE settings (name TEXT PRIMARY KEY, value NOT NULL);
CREATE TABLE callers (name TEXT PRIMARY KEY COLLATE NOCASE, rights TEXT NOT NULL, token BLOB, password BLOB);
CREATE TABLE parties (code TEXT PRIMARY KEY, member TEXT NOT NULL);
CREATE TABLE days (day TEXT PRIMARY KEY, cash INTEGER NOT NULL, face INTEGER NOT NULL);
CREATE TABLE log (` + logColumns + `);
CREATE TABLE entries (` + entryColumns + `);
CREATE INDEX open ON entries (number) WHERE ` + isOpen + `;`

// additions are made in any folder that lacks them. They need no new format, so a gateway that is yet to be upgraded can go on beside this one.
const additions = creditTables + `
CREATE TABLE IF NOT EXISTS tries (subject BLOB, version INTEGER, entry INTEGER, row BLOB, last INTEGER, PRIMARY KEY (subject, version, entry, row)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS epochs (entry INTEGER PRIMARY KEY, epoch INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS refusals (body BLOB PRIMARY KEY, result BLOB NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS changes (` + changeColumns + `) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS unsealed (number INTEGER PRIMARY KEY, decides INTEGER, entries INTEGER, records BLOB, writes BLOB);
CREATE INDEX IF NOT EXISTS decided ON unsealed (number) WHERE decides;
CREATE TABLE IF NOT EXISTS outbox (number INTEGER PRIMARY KEY, call BLOB, since INTEGER, reference TEXT, body BLOB, caller TEXT, at INTEGER, source TEXT, credential TEXT);
CREATE TABLE IF NOT EXISTS own (name TEXT PRIMARY KEY, value NOT NULL);
CREATE TABLE IF NOT EXISTS losses (id BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS lock (one INTEGER PRIMARY KEY, dropped INTEGER, number INTEGER, name BLOB, consent TEXT);
CREATE TABLE IF NOT EXISTS doubt (one INTEGER PRIMARY KEY, recovery INTEGER, doubted INTEGER, vouches INTEGER);
CREATE TABLE IF NOT EXISTS retries (entry INTEGER PRIMARY KEY);
CREATE INDEX IF NOT EXISTS failed ON entries (outcome, number) WHERE ` + isFailed + `;
CREATE INDEX IF NOT EXISTS turned ON log (number) WHERE ` + isTurnedAway + `;
CREATE INDEX IF NOT EXISTS stopped ON entries (number) WHERE ` + isStopped + `;`

// A Store is safe for concurrent use, also beside other processes.
type Store struct {
	writer      *Tx
	finder      *finder
	archive     *archive
	keptChanges uint64
	// turnstile is locked while waiting to write. A busy process must so let another have its turn.
	turnstile *os.File
	lease     lease
	readers   chan *Tx
	changes   chan change
	closing   chan struct{}
	closed    chan struct{}
	// failed says that a commit has failed since [Store.Check] last saw one succeed.
	failed atomic.Bool
	// checkpointDue belongs to the writer.
	checkpointDue bool
}

type change struct {
	apply func(*Tx)
	done  chan error // nil if nobody waits
	// alone says that it may fail, or take long, so that nobody who waits shares its transaction.
	alone bool
	// finish, unless it is nil, comes after the transaction's change has been cut.
	finish func(*Tx)
}

// Create opens a folder, and makes it first if need be.
func Create(dir string) (*Store, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, fileName), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err == nil {
		err = errors.Join(file.Close(), disk.SyncDir(dir), disk.SyncDir(filepath.Dir(filepath.Clean(dir))))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return Open(dir)
}

// Open opens a folder that [Create] has made.
func Open(dir string) (_ *Store, err error) {
	if err := checkFolder(dir, syscall.Statfs); err != nil {
		return nil, err
	}
	s := &Store{readers: make(chan *Tx, readers), changes: make(chan change, queueSize), closing: make(chan struct{}), closed: make(chan struct{})}
	s.finder = &finder{dir: dir, runSize: keysPerRun}
	s.archive = &archive{dir: filepath.Join(dir, Archive)}
	s.keptChanges = keptChanges
	path := filepath.Join(dir, fileName)
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("%s: %w", path, err), s.release())
		}
	}()
	s.turnstile, err = os.Open(dir)
	if err != nil {
		return nil, err
	}
	s.lease, err = openLease(dir)
	if err != nil {
		return nil, err
	}
	if err := checkWAL(dir); err != nil {
		return nil, err
	}
	s.writer, err = s.connect(path)
	if err != nil {
		return nil, err
	}
	s.lock()
	s.writer.prepareSchema()
	if err := s.unlock(); err != nil {
		return nil, err
	}
	s.writer.conn.PreUpdateHook(s.writer.capture)
	s.watchWAL()
	_ = s.checkpoint() // A folder on a full disk can still be read.
	for range readers {
		reader, err := s.connect(path)
		if err != nil {
			return nil, err
		}
		s.readers <- reader
	}
	go s.write()
	return s, nil
}

// These file systems reach other hosts, whose memory SQLite cannot share. The numbers are Linux's.
var networkFileSystems = map[uint32]string{
	0x6969: "NFS", 0xfe534d42: "SMB", 0xff534d42: "CIFS", 0x00c36400: "CephFS", 0x01161970: "GFS2", 0x7461636f: "OCFS2", 0x0bd00bd0: "Lustre",
}

func checkFolder(dir string, statfs func(string, *syscall.Statfs_t) error) error {
	for _, path := range []string{dir, filepath.Join(dir, fileName)} {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if info.Mode().Perm()&0o077 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
			return fmt.Errorf("%s must be this user's alone, since whoever can write it can approve: check its owner, and run chmod go= on it", path)
		}
	}
	var system syscall.Statfs_t
	if err := statfs(dir, &system); err != nil {
		return err
	}
	if kind := networkFileSystems[uint32(system.Type)]; kind != "" {
		return fmt.Errorf("%s is on a network file system (%s), where two gateways would damage it: use a disk of this host", dir, kind)
	}
	return nil
}

func (tx *Tx) prepareSchema() {
	var found uint64
	tx.get("PRAGMA user_version", nil, &found)
	switch {
	case tx.err != nil:
	case found == 0:
		var id protocol.FolderID
		rand.Read(id[:])
		tx.err = tx.conn.Exec(schema)
		tx.setFolderID(id)
		tx.addJournalKey()
		tx.setPragma("user_version", firstFormat)
	case found != firstFormat && found != sealingFormat:
		tx.err = disk.UnknownFormat("the gateway's folder")
	}
	if tx.err == nil {
		tx.err = tx.conn.Exec(additions)
	}
}

// Close saves what [Store.Later] was given. No other call may be under way.
func (s *Store) Close() error {
	_, err := Update(context.Background(), s, func(*Tx) bool { return true })
	close(s.closing)
	<-s.closed
	return errors.Join(err, s.release())
}

func (s *Store) release() (err error) {
	s.finder.mu.Lock()
	err = s.finder.close()
	s.finder.mu.Unlock()
	s.archive.mu.Lock()
	err = errors.Join(err, s.archive.close())
	s.archive.mu.Unlock()
	for len(s.readers) > 0 {
		err = errors.Join(err, (<-s.readers).close())
	}
	if s.writer != nil {
		err = errors.Join(err, s.writer.close())
	}
	if s.lease.file != nil {
		err = errors.Join(err, s.lease.file.Close())
	}
	if s.turnstile != nil {
		err = errors.Join(err, s.turnstile.Close())
	}
	return err
}

// View returns what a function reads, all at one moment.
func View[T any](ctx context.Context, s *Store, read func(*Tx) T) (value T, _ error) {
	select {
	case tx := <-s.readers:
		defer func() { s.readers <- tx }()
		tx.run("BEGIN")
		if tx.Continues(ctx) {
			value = read(tx)
		} else {
			tx.err = ErrDisplaced
		}
		return value, tx.end()
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// Update runs a function while nobody else writes, and returns once its changes are on the disk. After an error they
// may yet be made, all or none. Calls that come together share one sync.
//
// It is for what can be worked out again: the changes are lost if another copy of the folder has changed one of the same rows meanwhile.
func Update[T any](ctx context.Context, s *Store, write func(*Tx) T) (T, error) {
	return update(ctx, s, note, write)
}

// Set is [Update] for the firm's settings, which overwrite what another copy has done meanwhile: the function's statements are
// run again once the folder has caught up. So it may read the folder to refuse a setting, but never to decide what to write.
func Set[T any](ctx context.Context, s *Store, write func(*Tx) T) (T, error) {
	return update(ctx, s, setting, write)
}

func update[T any](ctx context.Context, s *Store, kind writeKind, write func(*Tx) T) (none T, _ error) {
	var value *T
	// While another process blocks the writer, what has been given up must not pile up.
	var wanted atomic.Pointer[func(*Tx) T]
	wanted.Store(&write)
	defer wanted.Store(nil)
	err := s.submit(ctx, change{done: make(chan error, 1), apply: func(tx *Tx) {
		if write := wanted.Load(); write != nil && tx.Continues(ctx) {
			tx.record(kind, func(tx *Tx) { value = new((*write)(tx)) })
		}
	}})
	switch {
	case err != nil:
		return none, err
	case value == nil:
		return none, ErrDisplaced
	}
	return *value, nil
}

func (s *Store) submit(ctx context.Context, c change) error {
	select {
	case s.changes <- c:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-c.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Check says why the folder cannot be written. It writes only if a commit has failed.
func (s *Store) Check(ctx context.Context) error {
	if !s.failed.Load() {
		return nil
	}
	_, err := Update(ctx, s, func(tx *Tx) bool {
		tx.run("REPLACE INTO own VALUES ('checked', ?)", time.Now())
		return true
	})
	s.failed.Store(err != nil)
	return err
}

// Later makes a change soon, unless the process dies, the disk fails or ctx ends. It is for what can be worked out again, and the function may run twice.
func (s *Store) Later(ctx context.Context, write func(*Tx)) {
	apply := func(tx *Tx) {
		if tx.Continues(ctx) {
			tx.record(note, write)
		}
	}
	select {
	case s.changes <- change{apply: apply}:
	case <-ctx.Done():
	}
}

func (s *Store) write() {
	defer close(s.closed)
	var batch []change
	var due <-chan time.Time
	for {
		select {
		case c := <-s.changes:
			batch = append(batch, c)
			if c.done == nil && len(batch) < queueSize {
				if due == nil {
					due = time.After(lingering)
				}
				continue
			}
		case <-due:
		case <-s.closing:
			return
		}
		for range len(s.changes) {
			batch = append(batch, <-s.changes)
		}
		s.save(batch)
		batch = nil
		due = nil
		if s.checkpointDue {
			_ = s.checkpoint() // The log keeps it all until the next.
		}
	}
}

// save gives each change that must be alone its own transaction, after the others.
func (s *Store) save(batch []change) {
	var shared []change
	var awaited bool
	for _, c := range batch {
		if !c.alone {
			shared = append(shared, c)
			awaited = awaited || c.done != nil
		}
	}
	flush := func() {
		if shared != nil {
			s.report(shared, s.commit(shared))
		}
		shared = nil
	}
	for _, c := range batch {
		if !c.alone {
			continue
		}
		if awaited || c.finish == nil { // Otherwise they ride with a proposal, which saves a sync.
			flush()
		}
		err := s.commit(append(slices.Clip(shared), c))
		if err == nil {
			shared = nil
		}
		s.report([]change{c}, err)
	}
	flush()
}

func (s *Store) report(batch []change, err error) {
	if err != nil && !errors.Is(err, ErrWithdrawn) && !errors.Is(err, ErrLocked) {
		s.failed.Store(true)
	}
	for _, c := range batch {
		if c.done != nil {
			c.done <- err
		}
	}
}

func (s *Store) commit(batch []change) error {
	s.lock()
	tx := s.writer
	tx.begin()
	for _, c := range batch {
		c.apply(tx)
	}
	tx.cut()
	if finish := batch[len(batch)-1].finish; finish != nil {
		finish(tx)
	}
	tx.keepDraft()
	return s.unlock()
}

// lock begins the writer's transaction, and unlock ends it.
func (s *Store) lock() {
	s.lease.set(syscall.F_RDLCK)
	s.lease.fenceWhile(func() {
		// The turnstile only makes waiting fair, so a failure to lock it does no harm.
		_ = syscall.Flock(int(s.turnstile.Fd()), syscall.LOCK_EX)
		s.writer.run("BEGIN IMMEDIATE")
		_ = syscall.Flock(int(s.turnstile.Fd()), syscall.LOCK_UN)
	})
}

func (s *Store) unlock() error {
	defer s.lease.set(syscall.F_UNLCK)
	return s.writer.end()
}
