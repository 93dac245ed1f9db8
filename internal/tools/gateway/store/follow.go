package store

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
)

// ErrDiverged says that sealed records do not continue this folder.
var ErrDiverged = errors.New("the journal does not continue this copy of the folder")

// Follow makes the sealed changes of another copy of the folder, given records that follow each other. The first must follow a change of this folder.
// It returns those at the end that are only part of a change. Whatever this copy has not had sealed gives way, as its [writeKind] says.
func (s *Store) Follow(ctx context.Context, records [][]byte) (rest [][]byte, _ error) {
	var links []link
	unread, err := View(ctx, s, func(tx *Tx) (err error) {
		if c := tx.journalCipher(); c != nil {
			links, rest, err = decrypt(c, records)
		}
		return err
	})
	if err := errors.Join(err, unread); err != nil || links == nil {
		return rest, err
	}
	return rest, s.submit(ctx, change{done: make(chan error, 1), alone: true, apply: func(tx *Tx) { tx.catchUp(links) }})
}

func (tx *Tx) catchUp(links []link) {
	for len(links) > 0 && tx.HasChange(links[0].change) { // Another process on the folder was first.
		links = links[1:]
	}
	if len(links) == 0 || tx.err != nil {
		return
	}
	fork := links[0].parent
	if l := tx.Lock(); l != nil && !l.Doubted || !tx.HasChange(fork) || fork.Number < tx.SealedChange().Number {
		tx.diverge()
		return
	}
	tx.SetSealed(fork)
	displaced := tx.takeBack()
	made := map[[8]byte]bool{}
	for _, l := range links {
		if tx.lastLine() != l.follows {
			tx.diverge()
		}
		for _, w := range l.writes {
			made[w.id] = true
			for _, r := range w.rows {
				tx.apply(r)
			}
		}
		tx.addChange(l.change)
	}
	tx.begin()
	for _, w := range displaced {
		switch {
		case made[w.id]:
		case w.kind == note:
			tx.redoNote(w)
		case w.kind == setting:
			tx.redoSetting(w)
		}
	}
}

func (tx *Tx) diverge() {
	if tx.err == nil {
		tx.err = ErrDiverged
	}
}

// takeBack undoes all the changes that are not sealed, and returns their writes.
func (tx *Tx) takeBack() (writes []*write) {
	var encoded []byte
	var unread error
	tx.each("SELECT writes FROM unsealed ORDER BY number", nil, []any{&encoded}, func() {
		own, err := parseUnsealed(encoded)
		unread = errors.Join(unread, err)
		writes = append(writes, own...)
	})
	tx.err = errors.Join(tx.err, unread)
	since := tx.lastingEntries()
	for _, w := range writes {
		if w.kind == decision {
			tx.displace(w, since)
		}
	}
	for _, w := range slices.Backward(writes) {
		for _, r := range slices.Backward(w.rows) {
			tx.apply(r.reversed())
		}
	}
	if slices.ContainsFunc(writes, func(w *write) bool { return w.kind == decision }) {
		tx.run("REPLACE INTO own VALUES ('displacements', ?)", tx.displacements()+1)
	}
	tx.run("DELETE FROM changes WHERE number IN (SELECT number FROM unsealed)")
	tx.run("DELETE FROM unsealed")
	return writes
}

// redoSetting runs a setting's steps again, under its id. They may change other rows than they did before.
func (tx *Tx) redoSetting(old *write) {
	tx.writing = &write{kind: setting, id: old.id}
	tx.writes = append(tx.writes, tx.writing)
	for _, s := range old.steps {
		tx.run(s.query, asArguments(s.args)...)
	}
	tx.writing = nil
}

// redoNote makes a note again, under its id, if its rows are as they were. Its lines go to the end of the log.
func (tx *Tx) redoNote(old *write) {
	w := &write{kind: note, id: old.id}
	tx.writes = append(tx.writes, w)
	tx.run("SAVEPOINT redo")
	tx.writing = w
	for _, r := range old.rows {
		s := tx.shapeFor(r)
		if s == nil {
			break
		}
		if r.table == "log" {
			r.after[0] = cell{nullCell}
		} else if !slices.EqualFunc(tx.present(s, r), r.before, cell.equals) {
			tx.run("ROLLBACK TO redo")
			w.rows = nil
			break
		}
		tx.impose(s, r)
	}
	tx.writing = nil
	tx.run("RELEASE redo")
}

// displace puts a decision's new instructions in the outbox, each with the credential that its caller has here.
func (tx *Tx) displace(w *write, since uint64) {
	for _, r := range w.rows {
		if r.table == "log" {
			tx.run(`INSERT INTO outbox SELECT NULL, ?, ?, reference, body, caller, at, detail, (SELECT rights || hex(token) || hex(password) FROM callers WHERE name = caller)
				FROM entries, (SELECT entry, detail FROM log WHERE number = ?) WHERE number = entry`, w.id[:], since, r.after[0])
		}
	}
}

// A Displaced instruction was recorded here while the council was out of reach, and another copy of the folder was then sealed first.
type Displaced struct {
	// Entry has only its reference, body, caller and time.
	Entry
	// Source is the message that it was read from, if any.
	Source string
	// Since is the number of the last entry that is known to have come before it.
	Since uint64
}

// HasOutbox reports whether [Tx.TakeOutbox] has anything to do.
func (tx *Tx) HasOutbox() bool { return tx.get("SELECT 1 FROM outbox LIMIT 1", nil) }

// TakeOutbox empties the outbox, and returns its instructions, call by call. It leaves out those of a caller that the other copy has removed or replaced.
func (tx *Tx) TakeOutbox() (calls [][]Displaced) {
	if !tx.HasOutbox() {
		return nil
	}
	var d Displaced
	var call, last string
	tx.each(`SELECT hex(call), since, reference, body, caller, at, source FROM outbox
		WHERE credential = (SELECT rights || hex(token) || hex(password) FROM callers WHERE name = caller) ORDER BY number`,
		nil, []any{&call, &d.Since, &d.Reference, &d.Body, &d.Caller, &d.At, &d.Source}, func() {
			if call != last {
				calls = append(calls, nil)
			}
			last = call
			calls[len(calls)-1] = append(calls[len(calls)-1], d)
		})
	tx.run("DELETE FROM outbox")
	return calls
}

// displacements counts the times that decisions have been taken back after they could be read.
func (tx *Tx) displacements() uint64 {
	if tx.displaced == nil {
		tx.displaced = new(uint64)
		tx.get("SELECT value FROM own WHERE name = 'displacements'", nil, tx.displaced)
	}
	return *tx.displaced
}

// ErrDisplaced ends a task that may have read a decision which has been taken back since. Other entries may have its entries' numbers by now.
var ErrDisplaced = errors.New("the folder has taken back what it could not have sealed, since another gateway was first")

type taskKey struct{}

// AsOneTask returns a context whose transactions fail with [ErrDisplaced] if any decision has been taken back since its first. One that is a task's stays so.
func AsOneTask(ctx context.Context) context.Context {
	if ctx.Value(taskKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, taskKey{}, new(atomic.Uint64))
}

// AsNoTask returns a context for a read that keeps no entry's number, and so need not end its task.
func AsNoTask(ctx context.Context) context.Context { return context.WithValue(ctx, taskKey{}, nil) }

// Continues reports whether the task of a context, if it has one, may go on.
func (tx *Tx) Continues(ctx context.Context) bool {
	seen, _ := ctx.Value(taskKey{}).(*atomic.Uint64)
	if seen == nil {
		return true
	}
	now := tx.displacements() + 1
	return tx.err != nil || seen.CompareAndSwap(0, now) || seen.Load() == now
}
