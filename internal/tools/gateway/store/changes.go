package store

import (
	"crypto/sha256"
	"math"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

func (tx *Tx) addChange(c protocol.FolderChange) {
	tx.run("INSERT OR IGNORE INTO changes VALUES (?, ?)", c.Number, c.Name[:])
}

// LatestChange returns the folder's, which is zero if it has had none.
func (tx *Tx) LatestChange() protocol.FolderChange { return tx.changeBelow(math.MaxInt64) }

func (tx *Tx) changeBelow(number uint64) (c protocol.FolderChange) {
	var name []byte
	tx.get("SELECT number, name FROM changes WHERE number < ? ORDER BY number DESC LIMIT 1", []any{number}, &c.Number, &name)
	copy(c.Name[:], name)
	return c
}

// HasChange reports whether a change is one of the folder's, or is zero.
func (tx *Tx) HasChange(c protocol.FolderChange) (has bool) {
	look := func(tx *Tx) {
		has = tx.get("SELECT 1 FROM changes WHERE number = ? AND name = ?", []any{c.Number, c.Name[:]})
	}
	switch {
	case c == protocol.FolderChange{}:
		return true
	case c.Number <= tx.archived().changes:
		tx.inArchive(look)
	default:
		look(tx)
	}
	return has
}

// FolderID returns the name under which the folder is sealed. That of a folder from before seals comes from the first line of its
// log, which every backup of it has too. So such a backup cannot pass for a new folder.
func (tx *Tx) FolderID() (id protocol.FolderID) {
	var stored []byte
	if !tx.get("SELECT value FROM settings WHERE name = 'folder'", nil, &stored) {
		var first []byte
		tx.get("SELECT at || ' ' || caller || ' ' || action || ' ' || detail FROM log ORDER BY number LIMIT 1", nil, &first)
		hash := sha256.Sum256(first)
		stored = hash[:]
	}
	copy(id[:], stored)
	return id
}

func (tx *Tx) setFolderID(id protocol.FolderID) {
	tx.run("REPLACE INTO settings VALUES ('folder', ?)", id[:])
}

// IsSealing reports whether [Tx.BeginSealing] has been called for the folder.
func (tx *Tx) IsSealing() bool {
	var format uint64
	tx.get("PRAGMA user_version", nil, &format)
	return format == sealingFormat
}

// BeginSealing gives the folder the format that no gateway without seals opens. One that has it open already can go on.
func (tx *Tx) BeginSealing() {
	tx.addJournalKey()
	if tx.IsSealing() {
		return
	}
	tx.setFolderID(tx.FolderID())
	tx.run("REPLACE INTO settings VALUES ('inherited', ?)", tx.LastNumber())
	tx.setPragma("user_version", sealingFormat)
}

// Inherited returns the number of the last entry from before [Tx.BeginSealing], or 0.
func (tx *Tx) Inherited() (number uint64) {
	tx.get("SELECT value FROM settings WHERE name = 'inherited'", nil, &number)
	return number
}

// A Lock says that the network has a seal with which the folder cannot catch up, or may have had one.
type Lock struct {
	Sealed protocol.FolderChange
	// Dropped says that this is another folder's, since this one has lost its place among the firm's.
	Dropped bool
	// Recovery is the epoch of the council's last recovery, or 0.
	Recovery uint64
	// Doubted says that the folder has the seal, but that the recovery may have lost later ones. Such a folder can still
	// catch up, and its lock ends with [Tx.SetRecovery] in any copy.
	Doubted bool
	// Consent is the person who has agreed to unlock the folder, if one has. Vouches says that the person takes it for the latest copy.
	Consent string
	Vouches bool
}

// Lock returns the folder's, or nil.
func (tx *Tx) Lock() *Lock {
	var l Lock
	var name []byte
	if !tx.get("SELECT dropped, number, name, consent FROM lock", nil, &l.Dropped, &l.Sealed.Number, &name, &l.Consent) {
		return nil
	}
	copy(l.Sealed.Name[:], name)
	tx.get("SELECT recovery, doubted, vouches FROM doubt", nil, &l.Recovery, &l.Doubted, &l.Vouches)
	if l.Doubted && l.Recovery <= tx.Recovery() {
		return nil
	}
	return &l
}

// SetLock locks the folder, or replaces its lock.
func (tx *Tx) SetLock(l Lock) {
	tx.run("REPLACE INTO lock VALUES (1, ?, ?, ?, ?)", l.Dropped, l.Sealed.Number, l.Sealed.Name[:], l.Consent)
	tx.run("REPLACE INTO doubt VALUES (1, ?, ?, ?)", l.Recovery, l.Doubted, l.Vouches)
}

// Recovery returns the epoch of the council's last recovery after which the folder has gone on, or 0.
func (tx *Tx) Recovery() (epoch uint64) {
	tx.get("SELECT value FROM settings WHERE name = 'recovery'", nil, &epoch)
	return epoch
}

// SetRecovery lets the folder go on after a recovery.
func (tx *Tx) SetRecovery(epoch uint64) {
	if epoch > tx.Recovery() {
		tx.run("REPLACE INTO settings VALUES ('recovery', ?)", epoch)
	}
}

// Succeed lets the next seal replace a change from elsewhere, which the folder lacks.
func (tx *Tx) Succeed(c protocol.FolderChange) {
	tx.run("REPLACE INTO own VALUES ('succeeds', ?)", c.Append(nil))
	tx.writing.kind = decision // So there is a later change to seal.
}

func (tx *Tx) succeeded() (c protocol.FolderChange) {
	var encoded []byte
	if tx.get("SELECT value FROM own WHERE name = 'succeeds'", nil, &encoded) {
		c = protocol.ReadFolderChange(wire.NewReader(encoded))
	}
	return c
}

// MayReplace reports whether the folder's next seal may replace a change.
func (tx *Tx) MayReplace(c protocol.FolderChange) bool { return tx.HasChange(c) || c == tx.succeeded() }

// Unlock lets the next seal replace the lock's. It gives a result to every
// entry that has no lasting one, and returns how many those are.
func (tx *Tx) Unlock(l Lock, result []byte) (closed uint64) {
	tx.run("DELETE FROM lock")
	tx.run("DELETE FROM outbox")
	tx.Succeed(l.Sealed)
	tx.SetRecovery(l.Recovery)
	for _, open := range []string{isOpen, isStopped, isFailed + " AND outcome = 'provisional'"} {
		tx.run("UPDATE entries SET outcome = '"+Closed+"', result = ? WHERE "+open, result)
		closed += uint64(tx.conn.Changes())
	}
	tx.run("REPLACE INTO settings VALUES ('unlocked_after', ?)", tx.LastNumber())
	return closed
}

// PrecedesUnlock reports whether an entry was made before the folder was last unlocked. The folder may have forgotten what became of it.
func (tx *Tx) PrecedesUnlock(e *Entry) bool {
	return tx.get("SELECT 1 FROM settings WHERE name = 'unlocked_after' AND value >= ?", []any{e.Number})
}

// WasUnlocked reports whether the folder may have forgotten instructions.
func (tx *Tx) WasUnlocked() bool { return tx.PrecedesUnlock(new(Entry)) }
