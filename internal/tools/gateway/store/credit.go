package store

import (
	"time"

	"korvane.example/korvane/protocol"
)

const creditTables = `
CREATE TABLE IF NOT EXISTS credit_terms (role TEXT PRIMARY KEY, rate INTEGER, lead INTEGER, priced INTEGER) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS credit_lines (role TEXT, party TEXT, most INTEGER, note TEXT, PRIMARY KEY (role, party)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS credit_bonds (role TEXT, isin TEXT, price INTEGER, haircut INTEGER, PRIMARY KEY (role, isin)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS credit_loans (
	role TEXT, party TEXT, date INTEGER, id TEXT, cutoff INTEGER, closes INTEGER, isin TEXT, quantity INTEGER, cash INTEGER, repay INTEGER, state TEXT,
	PRIMARY KEY (role, party, date, id)) WITHOUT ROWID;`

// A Role is the firm's part in automatic credit. It can have both, each with its own terms.
type Role string

// The two roles.
const (
	Lender   Role = "lender"
	Borrower Role = "borrower"
)

// CreditTerms are what all of a role's lines have in common, apart from the list of bonds.
type CreditTerms struct {
	// Rate is the interest for a year, in millionths of a percent.
	Rate uint64
	// LeadMS is how long before a cut-off a borrower asks, or 0 for the default.
	LeadMS uint64
	// Priced is when the list of bonds was given, in Unix milliseconds, or 0.
	Priced uint64
}

// CreditTerms returns a role's.
func (tx *Tx) CreditTerms(r Role) (t CreditTerms) {
	tx.get("SELECT rate, lead, priced FROM credit_terms WHERE role = ?", []any{string(r)}, &t.Rate, &t.LeadMS, &t.Priced)
	return t
}

// SetRate changes a role's.
func (tx *Tx) SetRate(r Role, rate uint64) { tx.setTerm(r, "rate", rate) }

// SetLead changes a role's.
func (tx *Tx) SetLead(r Role, ms uint64) { tx.setTerm(r, "lead", ms) }

func (tx *Tx) setTerm(r Role, column string, value uint64) {
	tx.run("INSERT OR IGNORE INTO credit_terms VALUES (?, 0, 0, 0)", string(r))
	tx.run("UPDATE credit_terms SET "+column+" = ? WHERE role = ?", value, string(r))
}

// A Line is the limit of what is lent to one member, or borrowed from it.
type Line struct {
	Party string
	Limit uint64
	// Note says what last went wrong.
	Note string
}

// Lines returns a role's, by party.
func (tx *Tx) Lines(r Role) (all []Line) {
	var l Line
	tx.each("SELECT party, most, note FROM credit_lines WHERE role = ? ORDER BY party", []any{string(r)}, []any{&l.Party, &l.Limit, &l.Note}, func() { all = append(all, l) })
	return all
}

// Line returns that of a party, whose limit is 0 if it has none.
func (tx *Tx) Line(r Role, party string) Line {
	l := Line{Party: party}
	tx.get("SELECT most, note FROM credit_lines WHERE role = ? AND party = ?", []any{string(r), party}, &l.Limit, &l.Note)
	return l
}

// SetLine adds or replaces a line, or removes one that has neither a limit nor a note.
func (tx *Tx) SetLine(r Role, l Line) {
	if l.Limit == 0 && l.Note == "" {
		tx.run("DELETE FROM credit_lines WHERE role = ? AND party = ?", string(r), l.Party)
		return
	}
	tx.run("REPLACE INTO credit_lines VALUES (?, ?, ?, ?)", string(r), l.Party, l.Limit, l.Note)
}

// RemoveLines removes all of a role's.
func (tx *Tx) RemoveLines(r Role) { tx.run("DELETE FROM credit_lines WHERE role = ?", string(r)) }

// A Bond is eligible as collateral. Its price and its haircut are in millionths of a percent.
type Bond struct {
	ISIN           string
	Price, Haircut uint64
}

// Bond returns one of a role's list, whose price is 0 if it is not there.
func (tx *Tx) Bond(r Role, isin string) Bond {
	b := Bond{ISIN: isin}
	tx.get("SELECT price, haircut FROM credit_bonds WHERE role = ? AND isin = ?", []any{string(r), isin}, &b.Price, &b.Haircut)
	return b
}

// SetBonds replaces a role's list, and notes when it was given.
func (tx *Tx) SetBonds(r Role, bonds []Bond, given time.Time) {
	tx.setTerm(r, "priced", uint64(given.UnixMilli()))
	tx.run("DELETE FROM credit_bonds WHERE role = ?", string(r))
	for _, b := range bonds {
		tx.run("INSERT INTO credit_bonds VALUES (?, ?, ?, ?)", string(r), b.ISIN, b.Price, b.Haircut)
	}
}

// The states of a loan.
const (
	// Agreed says that the firm's side may be sent, and that the open is not known to have settled.
	Agreed = "agreed"
	Lent   = "lent"
	// Overdue says that a cycle has carried the close.
	Overdue = "overdue"
)

// A Loan is a repo that counts against a line. Only its state changes.
type Loan struct {
	Party string
	Date  protocol.Date
	ID    string
	// Cutoff is that of the cycle in which it is to open, and Closes that of the next.
	Cutoff, Closes        time.Time
	ISIN                  string
	Quantity, Cash, Repay uint64
	State                 string
}

const selectLoans = "SELECT party, date, id, cutoff, closes, isin, quantity, cash, repay, state FROM credit_loans WHERE role = ?"

func (tx *Tx) loans(query string, args ...any) (all []Loan) {
	var l Loan
	var date uint64
	tx.each(query, args, []any{&l.Party, &date, &l.ID, &l.Cutoff, &l.Closes, &l.ISIN, &l.Quantity, &l.Cash, &l.Repay, &l.State}, func() {
		l.Date = protocol.Date(date)
		all = append(all, l)
	})
	return all
}

// Loans returns all of a role's.
func (tx *Tx) Loans(r Role) []Loan { return tx.loans(selectLoans, string(r)) }

// LoansWith returns those of one line.
func (tx *Tx) LoansWith(r Role, party string) []Loan {
	return tx.loans(selectLoans+" AND party = ?", string(r), party)
}

// AddLoan does nothing if the line has a loan with the same date and id.
func (tx *Tx) AddLoan(r Role, l Loan) {
	tx.run("INSERT OR IGNORE INTO credit_loans VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
		string(r), l.Party, uint64(l.Date), l.ID, l.Cutoff, l.Closes, l.ISIN, l.Quantity, l.Cash, l.Repay, l.State)
}

const oneLoan = " WHERE role = ? AND party = ? AND date = ? AND id = ?"

// SaveLoanState does nothing to a loan that has been removed.
func (tx *Tx) SaveLoanState(r Role, l Loan) {
	tx.run("UPDATE credit_loans SET state = ?"+oneLoan, l.State, string(r), l.Party, uint64(l.Date), l.ID)
}

// RemoveLoan reports whether the loan was still there.
func (tx *Tx) RemoveLoan(r Role, l Loan) bool {
	tx.run("DELETE FROM credit_loans"+oneLoan, string(r), l.Party, uint64(l.Date), l.ID)
	return tx.conn.Changes() > 0
}

// UsesCredit reports whether a role has a limit or a loan.
func (tx *Tx) UsesCredit(r Role) bool {
	return tx.get("SELECT 1 FROM credit_lines WHERE role = ?1 AND most > 0 UNION ALL SELECT 1 FROM credit_loans WHERE role = ?1 LIMIT 1", []any{string(r)})
}

// LoansCounted returns how many recoveries the network had had when the loans were last compared with it, and whether they ever were.
func (tx *Tx) LoansCounted() (recoveries uint64, ever bool) {
	ever = tx.get("SELECT value FROM settings WHERE name = 'loans_counted'", nil, &recoveries)
	return recoveries, ever
}

// SetLoansCounted changes that.
func (tx *Tx) SetLoansCounted(recoveries uint64) {
	tx.run("REPLACE INTO settings VALUES ('loans_counted', ?)", recoveries)
}

// StopCredit is for a folder that may have forgotten loans, or that a limit was lowered.
func (tx *Tx) StopCredit() {
	tx.run("UPDATE credit_lines SET most = 0, note = 'The folder was unlocked, so give the limit and the prices again.'")
	tx.run("DELETE FROM credit_bonds")
	tx.run("UPDATE credit_terms SET priced = 0")
	tx.run("DELETE FROM settings WHERE name = 'loans_counted'")
}
