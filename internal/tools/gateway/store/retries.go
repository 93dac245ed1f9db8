package store

// AddRetry lists an entry among those that the gateway sends again by itself, while its outcome is [Unknown].
func (tx *Tx) AddRetry(e *Entry) { tx.run("INSERT OR IGNORE INTO retries VALUES (?)", e.Number) }

// HasRetries reports whether that list has any entry, even one that has been answered since.
func (tx *Tx) HasRetries() bool { return tx.get("SELECT 1 FROM retries LIMIT 1", nil) }

// Retries returns those of the list that are still unknown, oldest first.
func (tx *Tx) Retries() []Entry {
	return tx.entries(selectEntries + "WHERE number IN retries AND +outcome = '" + Unknown + "' ORDER BY number")
}

// PruneRetries takes the others off the list.
func (tx *Tx) PruneRetries() {
	tx.run("DELETE FROM retries WHERE (SELECT outcome FROM entries WHERE number = entry) != '" + Unknown + "'")
}
