package store

import (
	"errors"
	"math"
	"strings"
	"time"
)

// The outcomes of an entry that somebody has yet to deal with.
const (
	AwaitingApproval = "awaiting_approval"
	Withheld         = "withheld"
	// Unknown says that it may have been signed and sent.
	Unknown = "unknown"
	// Stopped says that it will not be sent, and that the network has yet to confirm that it never was. It is listed as Unknown.
	Stopped = "stopped"

	isOpen    = "(outcome = '" + AwaitingApproval + "' OR outcome = '" + Withheld + "' OR outcome = '" + Unknown + "')"
	isFailed  = "(outcome = 'refused' OR outcome = 'provisional')"
	isStopped = "outcome = '" + Stopped + "'"
)

// Closed is the outcome of an entry that was open when the folder was unlocked.
const Closed = "closed"

// NoBasis is the basis of an entry about which the network has not yet answered.
const NoBasis = math.MaxUint64

// An Entry is one instruction. Its first seven fields never change.
type Entry struct {
	Number    uint64
	Reference string
	Body      []byte
	Caller    string
	At        time.Time
	// Markable says that the network can take it together with its hold. Otherwise a hold keeps it at the gateway.
	Markable bool
	// Key is only written. The format has it, and a gateway of an earlier release on the same folder goes by it.
	Key []byte

	// Basis is the version that a change may replace, or the number that a mandate may take, without undoing anything later.
	Basis uint64
	// Local says that it has changed another entry, which had not been sent.
	Local bool
	// Hold changes only while it is unsent.
	Hold    bool
	Decider string
	Outcome string
	Result  []byte
	// Point is where the network stood when it gave the result.
	Point string
}

// Unsent reports whether the entry waits at the gateway, so that nothing of it has been signed.
func (e *Entry) Unsent() bool { return e.Outcome == AwaitingApproval || e.Outcome == Withheld }

const selectEntries = "SELECT number, reference, body, caller, at, basis, local, markable, hold, decider, outcome, result, point FROM entries "

func (tx *Tx) entries(query string, args ...any) (all []Entry) {
	var e Entry
	tx.each(query, args, e.columns(), func() { all = append(all, e) })
	return all
}

func (e *Entry) columns() []any {
	return []any{&e.Number, &e.Reference, &e.Body, &e.Caller, &e.At, &e.Basis, &e.Local, &e.Markable, &e.Hold, &e.Decider, &e.Outcome, &e.Result, &e.Point}
}

// numberOf returns the number of the entry with a key, or 0.
func (tx *Tx) numberOf(key string) uint64 {
	tx.follow()
	number := tx.added[key]
	if number == 0 && tx.err == nil {
		number, tx.err = tx.finder.find(tx, key)
	}
	return number
}

func (tx *Tx) follow() {
	if tx.added == nil {
		tx.added = map[string]uint64{}
		if tx.err == nil {
			known, err := tx.finder.follow(tx)
			tx.known = known
			tx.err = errors.Join(tx.err, err)
		}
	}
}

// LastNumber returns that of the newest entry, or 0.
func (tx *Tx) LastNumber() (number uint64) {
	tx.get("SELECT coalesce(max(number), 0) FROM entries", nil, &number)
	return number
}

// Numbered returns the entry with a number, or nil.
func (tx *Tx) Numbered(number uint64) *Entry {
	if number == 0 {
		return nil
	}
	if e := new(Entry); tx.entryRow(selectEntries+"WHERE number = ?", number, e.columns()...) {
		return e
	}
	return nil
}

// Entry returns the entry with a reference, or nil.
func (tx *Tx) Entry(reference string) *Entry {
	return tx.Numbered(tx.numberOf(referenceKey + reference))
}

// Open returns the next page of open entries: those with one outcome, or all if it is empty.
func (tx *Tx) Open(outcome string, after, most uint64) (page []*Entry, more bool) {
	return tx.page(selectSizes+"open WHERE "+isOpen+" AND number > ?1 AND ?2 IN ('', outcome) UNION ALL "+
		selectSizes+"stopped WHERE "+isStopped+" AND number > ?1 AND ?2 IN ('', '"+Unknown+"') ORDER BY number LIMIT ?3", after, outcome, most)
}

// Failed returns the next page of the entries that are refused, or else provisional, newest first. After is 0 for the first.
func (tx *Tx) Failed(outcome string, after, most uint64) (page []*Entry, more bool) {
	return tx.page(selectSizes+"failed WHERE "+isFailed+" AND outcome = ?2 AND number <= ?1 ORDER BY number DESC LIMIT ?3", after-1, outcome, most)
}

const selectSizes = "SELECT number, octet_length(body) FROM entries INDEXED BY "

func (tx *Tx) page(query string, from uint64, outcome string, most uint64) (page []*Entry, more bool) {
	var number, size, total uint64
	var numbers []uint64
	tx.each(query, []any{min(from, math.MaxInt64), outcome, most + 1}, []any{&number, &size}, func() {
		total += size
		more = uint64(len(numbers)) == most || numbers != nil && total > bytesPerPage
		if !more {
			numbers = append(numbers, number)
		}
	})
	for _, number := range numbers {
		if e := tx.Numbered(number); e != nil {
			page = append(page, e)
		}
	}
	return page, more
}

// Add saves an entry with a new reference, and numbers it.
func (tx *Tx) Add(e *Entry) {
	tx.follow()
	tx.run("INSERT INTO entries VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, NULL)",
		e.Reference, e.Body, e.Caller, e.At, e.Key, e.Basis, e.Local, e.Markable, e.Hold, e.Decider, e.Outcome, e.Result)
	e.Number = uint64(tx.conn.LastInsertRowID())
	tx.added[referenceKey+e.Reference] = e.Number
	for _, t := range topicsOf(e.Body) {
		if last := tx.numberOf(string(t)); last != 0 {
			tx.added[t.before(e.Number)] = last
		}
		tx.added[string(t)] = e.Number
	}
}

// Save saves the changes to an entry that this transaction has read.
func (tx *Tx) Save(e *Entry) {
	tx.recall(e.Number)
	tx.run("UPDATE entries SET basis = ?, local = ?, hold = ?, decider = ?, outcome = ?, result = ?, point = ? WHERE number = ?",
		e.Basis, e.Local, e.Hold, e.Decider, e.Outcome, e.Result, e.Point, e.Number)
}

// RaiseBasis gives an entry a basis, unless it has a higher one. In the database, [NoBasis] is below all.
func (tx *Tx) RaiseBasis(e *Entry, basis uint64) {
	tx.recall(e.Number)
	tx.get("UPDATE entries SET basis = max(basis, ?) WHERE number = ? RETURNING basis", []any{basis, e.Number}, &e.Basis)
}

// Conclude saves the network's answer in place of [Unknown] or one other outcome, and reports whether it did.
// So a slow try cannot overwrite a lasting answer.
func (tx *Tx) Conclude(e *Entry, replaces string) bool {
	tx.recall(e.Number)
	tx.run("UPDATE entries SET outcome = ?, result = ?, point = ? WHERE number = ? AND outcome IN ('"+Unknown+"', ?)", e.Outcome, e.Result, e.Point, e.Number, replaces)
	return tx.conn.Changes() > 0
}

// Refuse notes that an instruction was refused without an entry. Its reference stays free for another.
func (tx *Tx) Refuse(body, result []byte) {
	tx.run("INSERT OR IGNORE INTO refusals VALUES (?, ?)", body, result)
}

// Refusal returns what [Tx.Refuse] has noted, or nil.
func (tx *Tx) Refusal(body []byte) (result []byte) {
	tx.get("SELECT result FROM refusals WHERE body = ?", []any{body}, &result)
	return result
}

// An Event is a line of the log.
type Event struct {
	Number                            uint64
	At                                time.Time
	Caller, Action, Reference, Detail string
	// Entry is the number of the entry whose making it tells of, or 0.
	Entry uint64
}

// Log adds to the log, in the same commit as what it tells of.
func (tx *Tx) Log(caller, action, reference, detail string) {
	tx.log(caller, action, reference, detail, 0)
}

// LogAdded is Log for an entry that has just been added.
func (tx *Tx) LogAdded(e *Entry, detail string) {
	tx.log(e.Caller, "instructed", e.Reference, detail, e.Number)
}

func (tx *Tx) log(caller, action, reference, detail string, entry uint64) {
	// Text that the API could not carry would make the log unreadable from there on.
	tx.run("INSERT INTO log VALUES (NULL, ?, ?, ?, ?, ?, ?)", time.Now(), caller, action, strings.ToValidUTF8(reference, "?"), strings.ToValidUTF8(detail, "?"), entry)
}

// bytesPerPage ends a page early, unless that would leave it empty. A line of the log may have a whole message.
const bytesPerPage = 1 << 20

// Events returns the next lines of the log.
func (tx *Tx) Events(after, most uint64) (all []Event) {
	if after < tx.archived().lines {
		tx.inArchive(func(old *Tx) { all = old.events(after, most) })
		return all
	}
	return tx.events(after, most)
}

func (tx *Tx) events(after, most uint64) (all []Event) {
	var e Event
	var size, total, fit uint64
	tx.each("SELECT octet_length(detail) + coalesce((SELECT octet_length(body) FROM entries WHERE number = entry), 0) FROM log WHERE number > ? ORDER BY number LIMIT ?",
		[]any{min(after, math.MaxInt64), most}, []any{&size}, func() {
			total += size
			if fit == 0 || total <= bytesPerPage {
				fit++
			}
		})
	tx.each("SELECT * FROM log WHERE number > ? ORDER BY number LIMIT ?", []any{min(after, math.MaxInt64), fit},
		[]any{&e.Number, &e.At, &e.Caller, &e.Action, &e.Reference, &e.Detail, &e.Entry}, func() { all = append(all, e) })
	return all
}

// TurnedAway is the log's action for an instruction that has no entry.
const TurnedAway = "turned-away"

const isTurnedAway = "action = '" + TurnedAway + "'"

// mostDetail is how many characters of its detail [Tx.TurnedAway] gives for a line.
const mostDetail = 300

// TurnedAway returns the next lines with that action, newest first. After is 0 for the first.
func (tx *Tx) TurnedAway(after, most uint64) (all []Event) {
	e := Event{Action: TurnedAway}
	tx.each("SELECT number, at, caller, reference, substr(detail, 1, ?) FROM log INDEXED BY turned WHERE "+isTurnedAway+" AND number <= ? ORDER BY number DESC LIMIT ?",
		[]any{uint64(mostDetail), min(after-1, math.MaxInt64), most}, []any{&e.Number, &e.At, &e.Caller, &e.Reference, &e.Detail}, func() { all = append(all, e) })
	return all
}
