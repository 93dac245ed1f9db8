package store

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Each commit is a change. Its encrypted records follow those of the change before, and it is named by the hash of the last. The council
// keeps the latest change that has been sealed, and the authorities keep the records. Until it is sealed, a change can be taken back.

// A draft is a change that has yet to be sealed.
type draft struct {
	change  protocol.FolderChange
	records [][]byte
}

// record runs one caller's function, and notes the rows that it changes.
func (tx *Tx) record(kind writeKind, apply func(*Tx)) {
	w := &write{kind: kind}
	tx.writing = w
	apply(tx)
	tx.writing = nil
	if w.rows != nil || w.kind == decision {
		rand.Read(w.id[:])
		tx.writes = append(tx.writes, w)
	}
}

// AsNote makes a change that outlasts the decision within which it is made, if that is taken back. The decision must leave its rows alone.
func (tx *Tx) AsNote(write func(*Tx)) {
	within := tx.writing
	tx.record(note, write)
	tx.writing = within
}

func (tx *Tx) lastLine() (name string) {
	tx.get("SELECT number || ' ' || at FROM log ORDER BY number DESC LIMIT 1", nil, &name)
	return name
}

// cut makes a change of the transaction's writes, if it has any.
func (tx *Tx) cut() {
	if tx.writes != nil { // They go with the last, which is a decision if any is.
		tx.writing = tx.writes[len(tx.writes)-1]
		tx.saveUsed()
		tx.writing = nil
	} else if tx.used != nil {
		tx.record(note, (*Tx).saveUsed)
	}
	tx.err = errors.Join(tx.err, tx.uncaptured)
	if tx.writes == nil || !tx.IsSealing() {
		return
	}
	brief := contents{follows: tx.follows}
	for _, w := range tx.writes {
		rows := make([]rowChange, len(w.rows))
		for i, r := range w.rows {
			rows[i] = tx.brief(r)
		}
		brief.writes = append(brief.writes, &write{kind: w.kind, id: w.id, rows: rows})
	}
	parent := tx.LatestChange()
	first := protocol.GatewayRecord{Folder: tx.FolderID(), Parent: parent, Number: max(parent.Number, tx.succeeded().Number) + 1}
	if c := tx.journalCipher(); c != nil {
		tx.draft = new(draft)
		tx.draft.records, tx.draft.change = encrypt(c, first, brief)
		tx.addChange(tx.draft.change)
	}
}

// keepDraft saves what it takes to seal the transaction's change later, or to take it back.
func (tx *Tx) keepDraft() {
	if d := tx.draft; d != nil {
		decides := slices.ContainsFunc(tx.writes, func(w *write) bool { return w.kind == decision })
		tx.run("INSERT INTO unsealed VALUES (?, ?, ?, ?, ?)", d.change.Number, decides, tx.entriesBefore, wire.AppendChunks(nil, d.records), encodeUnsealed(tx.writes))
	}
}

// SealedChange returns the latest that the council is known to have had.
func (tx *Tx) SealedChange() protocol.FolderChange {
	first := uint64(math.MaxInt64)
	if tx.draft != nil {
		first = tx.draft.change.Number
	}
	tx.get("SELECT number FROM unsealed ORDER BY number LIMIT 1", nil, &first)
	return tx.changeBelow(first)
}

// SetSealed notes that the council has had one of the folder's changes.
func (tx *Tx) SetSealed(c protocol.FolderChange) {
	tx.run("DELETE FROM unsealed WHERE number <= ?", c.Number)
	if tx.draft != nil && tx.draft.change == c {
		tx.draft = nil
	}
}

// NeededChange returns the number of the change that must be sealed before anything is signed or answered on the strength of the folder.
func (tx *Tx) NeededChange() (number uint64) {
	if !tx.get("SELECT number FROM unsealed INDEXED BY decided WHERE decides ORDER BY number DESC LIMIT 1", nil, &number) {
		number = max(tx.SealedChange().Number, 1)
	}
	return number
}

// lastingEntries returns the number of the last entry that cannot be taken back.
func (tx *Tx) lastingEntries() uint64 {
	number := uint64(math.MaxUint64)
	tx.get("SELECT entries FROM unsealed INDEXED BY decided WHERE decides ORDER BY number LIMIT 1", nil, &number)
	return number
}

// bytesPerSeal ends a long run of changes, so that each seal is done in time.
const bytesPerSeal = 4 << 20

// Unsealed returns the records of the next changes that have yet to be sealed, and the change that a seal of them names. That follows any which the folder has succeeded.
func (tx *Tx) Unsealed() (records [][]byte, latest protocol.FolderChange) {
	var number, size uint64
	var chunks []byte
	for least := tx.succeeded().Number; size < bytesPerSeal || number <= least; size += uint64(len(chunks)) {
		if !tx.get("SELECT number, records FROM unsealed WHERE number > ? ORDER BY number LIMIT 1", []any{number}, &number, &chunks) {
			if tx.draft != nil {
				records = append(records, tx.draft.records...)
			}
			return records, tx.LatestChange()
		}
		records = append(records, wire.NewReader(chunks).Chunks()...)
	}
	return records, tx.changeBelow(number + 1)
}

// The errors of [Store.Propose].
var (
	ErrLocked    = errors.New("the folder is locked")
	ErrWithdrawn = errors.New("another copy of the folder was first")
)

// Propose runs some decisions in one transaction, and returns their change. Before anybody can read that, a function may have
// it sealed, and say so with [Tx.SetSealed]. If the function returns false, nothing is changed, and the error is [ErrWithdrawn].
func (s *Store) Propose(decisions []func(*Tx), keep func(*Tx) bool) (proposed protocol.FolderChange, _ error) {
	c := change{done: make(chan error, 1), alone: true}
	c.apply = func(tx *Tx) {
		if tx.Lock() != nil {
			tx.err = ErrLocked
			return
		}
		for _, decide := range decisions {
			tx.record(decision, decide)
		}
	}
	c.finish = func(tx *Tx) {
		if tx.err != nil || tx.draft == nil {
			return
		}
		proposed = tx.draft.change
		// If this process dies once the seal is taken, the folder must not depend on the authorities' copies, which lapse.
		_ = os.WriteFile(filepath.Join(s.finder.dir, proposedFile), wire.AppendChunks(nil, tx.draft.records), 0o600) // They have it too.
		if !keep(tx) && tx.err == nil {
			tx.err = ErrWithdrawn
		}
	}
	err := s.submit(context.Background(), c)
	return proposed, err
}

const proposedFile = "proposed"

// Proposed returns the records of a change, newest first, if it was the last to be proposed here.
func (s *Store) Proposed(wanted protocol.FolderChange) (records [][]byte) {
	data, _ := os.ReadFile(filepath.Join(s.finder.dir, proposedFile)) // The authorities have it too.
	for _, encoded := range slices.Backward(wire.NewReader(data).Chunks()) {
		record, change, err := protocol.ParseGatewayRecord(encoded)
		if err != nil || change != wanted {
			break
		}
		records = append(records, encoded)
		wanted = record.Parent
	}
	return records
}
