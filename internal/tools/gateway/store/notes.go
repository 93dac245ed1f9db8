package store

import "korvane.example/korvane/protocol"

// A Note is a fact about an instruction that the network is to keep, under a trade date, in case the folder is restored.
type Note struct {
	Name string
	Date protocol.Date
}

// Owe records a note, unless the folder has it, and reports whether it has never been left.
func (tx *Tx) Owe(n Note) bool {
	tx.run("INSERT OR IGNORE INTO notes VALUES (?, ?, 0)", n.Name, uint64(n.Date))
	return tx.get("SELECT 1 FROM notes WHERE name = ? AND left_in = 0", []any{n.Name})
}

// HasNote reports whether this folder has recorded a note, and so knows what has led to it.
func (tx *Tx) HasNote(n Note) bool {
	return tx.get("SELECT 1 FROM notes WHERE name = ?", []any{n.Name})
}

// IsLeft reports whether the network has taken a note since the recovery with an epoch.
func (tx *Tx) IsLeft(n Note, epoch uint32) bool {
	return tx.get("SELECT 1 FROM notes WHERE name = ? AND left_in > ?", []any{n.Name, uint64(epoch)})
}

// Owed returns notes that have not been left since the recovery with an epoch.
func (tx *Tx) Owed(epoch uint32, most uint64) (all []Note) {
	var name string
	var date uint64
	tx.each("SELECT name, date FROM notes WHERE left_in <= ? LIMIT ?", []any{uint64(epoch), most}, []any{&name, &date}, func() {
		all = append(all, Note{Name: name, Date: protocol.Date(date)})
	})
	return all
}

// SetLeft records that the network has taken a note since the recovery with an epoch.
func (tx *Tx) SetLeft(n Note, epoch uint32) {
	tx.run("UPDATE notes SET left_in = max(left_in, ?) WHERE name = ?", uint64(epoch)+1, n.Name)
}
