package store

import (
	"strings"
	"time"
)

// Claim gives a new folder its owner, and returns the owner that it has.
func (tx *Tx) Claim(owner string) string {
	tx.run("INSERT OR IGNORE INTO settings VALUES ('owner', ?)", owner)
	tx.get("SELECT value FROM settings WHERE name = 'owner'", nil, &owner)
	return owner
}

// Sums are amounts of cash and of face value, in the currency's minor units.
type Sums struct{ Cash, Face uint64 }

// DailySums returns what may be instructed in a day without approval. It is nothing until the firm says otherwise.
func (tx *Tx) DailySums() Sums {
	if tx.dailySums == nil {
		tx.dailySums = new(Sums)
		tx.get("SELECT value FROM settings WHERE name = 'daily_cash'", nil, &tx.dailySums.Cash)
		tx.get("SELECT value FROM settings WHERE name = 'daily_face'", nil, &tx.dailySums.Face)
	}
	return *tx.dailySums
}

// SetDailySums changes them.
func (tx *Tx) SetDailySums(s Sums) {
	tx.dailySums = &s
	tx.run("REPLACE INTO settings VALUES ('daily_cash', ?), ('daily_face', ?)", s.Cash, s.Face)
}

func dayOf(t time.Time) string { return t.UTC().Format(time.DateOnly) }

// Used returns what has been instructed without approval on a day.
func (tx *Tx) Used(day time.Time) Sums {
	s, changed := tx.used[dayOf(day)]
	if !changed {
		tx.get("SELECT cash, face FROM days WHERE day = ?", []any{dayOf(day)}, &s.Cash, &s.Face)
	}
	return s
}

// SetUsed changes that.
func (tx *Tx) SetUsed(day time.Time, s Sums) {
	if tx.used == nil {
		tx.used = map[string]Sums{}
	}
	tx.used[dayOf(day)] = s
}

func (tx *Tx) saveUsed() {
	for day, s := range tx.used {
		tx.run("REPLACE INTO days VALUES (?, ?, ?)", day, s.Cash, s.Face)
	}
}

// A Caller is a program with the hash of a token, a person with that of a password, or both.
type Caller struct {
	Name            string
	Rights          []string
	Token, Password []byte
}

// Callers returns them all, by name.
func (tx *Tx) Callers() (all []Caller) {
	var c Caller
	var rights string
	tx.each("SELECT * FROM callers ORDER BY name", nil, []any{&c.Name, &rights, &c.Token, &c.Password}, func() {
		c.Rights = strings.Fields(rights)
		all = append(all, c)
	})
	return all
}

// Stands reports whether a caller still has the same rights, and the same token or password.
func (tx *Tx) Stands(c *Caller) bool {
	return tx.get("SELECT 1 FROM callers WHERE name = ? AND rights = ? AND coalesce(token, x'') = coalesce(?, x'') AND coalesce(password, x'') = coalesce(?, x'')",
		[]any{c.Name, strings.Join(c.Rights, " "), c.Token, c.Password})
}

// SetCaller adds or replaces a caller, or removes one that has no rights.
func (tx *Tx) SetCaller(c Caller) {
	if len(c.Rights) == 0 {
		tx.run("DELETE FROM callers WHERE name = ?", c.Name)
		return
	}
	tx.run("REPLACE INTO callers VALUES (?, ?, ?, ?)", c.Name, strings.Join(c.Rights, " "), c.Token, c.Password)
}

// Parties returns the member for which each BIC, LEI or account stands, and those ids in the order in which they were listed.
func (tx *Tx) Parties() (all map[string]string, listed []string) {
	all = map[string]string{}
	var code, member string
	tx.each("SELECT * FROM parties ORDER BY rowid", nil, []any{&code, &member}, func() {
		all[code] = member
		listed = append(listed, code)
	})
	return all, listed
}

// RemoveCode lets a code stand for nobody.
func (tx *Tx) RemoveCode(code string) { tx.run("DELETE FROM parties WHERE code = ?", code) }

// SetParty lets just these codes stand for a member.
func (tx *Tx) SetParty(member string, codes []string) {
	tx.run("DELETE FROM parties WHERE member = ?", member)
	for _, code := range codes {
		tx.run("REPLACE INTO parties VALUES (?, ?)", code, member)
	}
}
