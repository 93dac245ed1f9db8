package store

// A Try is a change or a mandate as it was about to be signed. The network numbers those, and does not keep their references.
// So only its tries tell whether a version was made by an instruction of this folder, and by which.
type Try struct {
	// Entry is the number of the instruction that it was for, or 0 if it only used up a version.
	Entry uint64
	// Version is that of the conditions which it replaces, or the number of a mandate.
	Version uint64
	Row     []byte
	// Last is the number of the last entry when it was first noted. Every version up to its own is older than any later entry.
	Last uint64
}

// AddTry notes a try on a subject, such as a trade's identity, unless the same is noted already.
func (tx *Tx) AddTry(subject string, t Try) {
	tx.run("INSERT OR IGNORE INTO tries VALUES (?, ?, ?, coalesce(?, x''), (SELECT max(number) FROM entries))", []byte(subject), t.Version, t.Entry, t.Row)
}

// Tries returns the tries on a subject, by version.
func (tx *Tx) Tries(subject string) (all []Try) {
	var t Try
	tx.each("SELECT version, entry, row, last FROM tries WHERE subject = ? ORDER BY version", []any{[]byte(subject)},
		[]any{&t.Version, &t.Entry, &t.Row, &t.Last}, func() { all = append(all, t) })
	return all
}

// SetEpoch notes the epoch of the last recovery that was known when an entry was sent.
func (tx *Tx) SetEpoch(e *Entry, epoch uint32) {
	if epoch > 0 {
		tx.run("REPLACE INTO epochs VALUES (?, ?)", e.Number, uint64(epoch))
	}
}

// SentBefore reports whether an entry's result is from before the recovery with an epoch.
func (tx *Tx) SentBefore(e *Entry, epoch uint32) bool {
	var noted uint64
	if epoch > 0 {
		tx.get("SELECT epoch FROM epochs WHERE entry = ?", []any{e.Number}, &noted)
	}
	return noted < uint64(epoch)
}
