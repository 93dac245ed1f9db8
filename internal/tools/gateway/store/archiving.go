package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
)

const (
	// A move takes so many rows of each table, so that no call waits long for it.
	rowsPerMove = 500
	// keptChanges is how many names of changes stay in the folder.
	keptChanges = 100_000
	// movePause leaves the writer to the calls.
	movePause = 20 * time.Millisecond
)

// A move is some rows on their way to the archive. Only those that are leaving are then deleted from the folder.
type move struct {
	copied, leaving []rowChange
	from, to        reach
	// last is the number of the last entry that it has looked at, and more says that the next move may find others.
	last uint64
	more bool
}

// MoveToArchive moves the finished entries and the lines of the log from before a time. It does nothing while another process on the
// folder is doing so, or is of a release that knows no archive. It waits for moments at which every change of the folder is sealed.
func (s *Store) MoveToArchive(ctx context.Context, before time.Time) error {
	for after, more := uint64(0), true; more; {
		if err := idle.For(ctx, movePause); err != nil {
			return err
		}
		m, err := View(ctx, s, func(tx *Tx) move { return tx.planMove(before, after, s.keptChanges) })
		if err == nil && m.copied != nil {
			err = s.carryOut(ctx, m)
		}
		if errors.Is(err, disk.ErrLocked) {
			return nil
		} else if err != nil {
			return err
		}
		after = m.last
		more = m.more
	}
	return nil
}

func numberIn(c cell) uint64 { return uint64(wire.NewReader(c[1:]).Int()) }

// planMove leaves the last entry and the last line, from which the next take their numbers.
func (tx *Tx) planMove(before time.Time, after, keptChanges uint64) move {
	m := move{from: tx.archived(), to: tx.archived(), last: after}
	if tx.get("SELECT 1 FROM unsealed LIMIT 1", nil) { // The archive must have nothing that can be taken back.
		m.more = true
		return m
	}
	// take reads a table's rows up to a number, and says of each whether it is old, and whether it stays all the same.
	take := func(table, isOld, stays string, after, upTo uint64, reached *uint64, finished func([]cell) bool) (last uint64) {
		cells, columns := tx.shapeOf(table).blank()
		var old, open, young bool
		var count int
		last = after
		query := fmt.Sprintf("SELECT *, %s, %s FROM %s WHERE number > ?1 AND number <= ?2 AND ?3 ORDER BY number LIMIT %d", isOld, stays, table, rowsPerMove)
		tx.each(query, []any{after, upTo, before}, append(columns, &old, &open), func() {
			young = young || !old
			if young {
				return
			}
			r := rowChange{table: table, before: slices.Clone(cells)}
			last = numberIn(cells[0])
			leaves := !open && finished(cells)
			if leaves || last > *reached {
				m.copied = append(m.copied, r)
			}
			if leaves {
				m.leaving = append(m.leaving, r)
			}
			*reached = max(*reached, last)
			count++
		})
		m.more = m.more || count == rowsPerMove
		return last
	}
	var lastLine uint64
	tx.get("SELECT coalesce(max(number), 1) FROM log", nil, &lastLine)
	always := func([]cell) bool { return true }
	m.last = take("entries", "at < ?3", isOpen+" OR "+isStopped+" OR outcome = 'provisional'", after, max(tx.LastNumber(), 1)-1, &m.to.entries, needsNoRevocation)
	take("log", "at < ?3", "0", 0, lastLine-1, &m.to.lines, always)
	var oldestKept uint64
	if tx.get("SELECT number FROM changes ORDER BY number DESC LIMIT 1 OFFSET ?", []any{keptChanges}, &oldestKept) {
		take("changes", "1", "0", 0, oldestKept, &m.to.changes, always)
	}
	return m
}

// needsNoRevocation is false for a mandate or a revocation. The next revocation reads them all, and must not depend on the archive.
func needsNoRevocation(entry []cell) bool {
	const body = 2
	return !slices.ContainsFunc(topicsOf(entry[body][1:]), func(t Topic) bool { return strings.HasPrefix(string(t), string(MandatesFor(""))) })
}

// carryOut has the archive's copies on its disk before it deletes anything. A row that has changed meanwhile stays for the next move.
func (s *Store) carryOut(ctx context.Context, m move) error {
	if m.from.moves == 0 {
		if err := awaitUpgrade(s.finder.dir); err != nil {
			return err
		}
		if err := s.archive.create(); err != nil {
			return err
		}
	}
	turn, err := disk.Lock(s.archive.dir)
	if err != nil {
		return err
	}
	defer turn.Close()
	now, err := View(ctx, s, (*Tx).archived)
	if err != nil {
		return err
	}
	if now != m.from { // Another process has moved later versions of these rows, perhaps.
		return disk.ErrLocked
	}
	err = s.archive.use(m.from, "BEGIN IMMEDIATE", func(old *Tx) {
		for _, r := range m.copied {
			if shape := old.shapeFor(r); shape != nil {
				old.impose(shape, r.reversed())
			}
		}
		m.to = nextMove(old.archived(), m.to)
		old.setArchived(m.to)
	})
	if err != nil {
		return err
	}
	// It keeps its turn until this is done.
	return s.submit(context.WithoutCancel(ctx), change{done: make(chan error, 1), apply: func(tx *Tx) {
		for _, r := range m.leaving {
			if shape := tx.shapeFor(r); shape != nil && slices.EqualFunc(tx.present(shape, r), r.before, cell.equals) {
				tx.impose(shape, r)
			}
		}
		tx.setArchived(m.to)
	}})
}

// awaitUpgrade fails with [disk.ErrLocked] while a gateway of 68e3ceba still has the folder open. That would take an archived reference for new.
// Each gateway locks the folder of its index, and only a later one also locks the mark in that.
func awaitUpgrade(dir string) error {
	isLocked := func(path string) (bool, error) {
		lock, err := disk.Lock(path)
		switch {
		case err == nil:
			return false, lock.Close()
		case errors.Is(err, fs.ErrNotExist):
			return false, nil
		case errors.Is(err, disk.ErrLocked):
			return true, nil
		}
		return false, err
	}
	all, err := os.ReadDir(dir)
	for _, entry := range all {
		if !strings.HasPrefix(entry.Name(), indexPrefix) {
			continue
		}
		index := filepath.Join(dir, entry.Name())
		upgraded, unseen := isLocked(filepath.Join(index, upgradedMark))
		err = errors.Join(err, unseen)
		if upgraded {
			continue
		}
		used, unseen := isLocked(index)
		if used {
			return disk.ErrLocked
		}
		err = errors.Join(err, unseen)
	}
	return err
}
