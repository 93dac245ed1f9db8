package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A line is one host's way to the council.
type line struct {
	*fakeCouncil
	cut atomic.Bool
	// deaf loses the answer to each seal.
	deaf atomic.Bool
}

func (l *line) SealedFolder(ctx context.Context, id protocol.FolderID) (client.SealedFolder, error) {
	if l.cut.Load() {
		return client.SealedFolder{}, client.ErrUnreachable
	}
	return l.fakeCouncil.SealedFolder(ctx, id)
}

func (l *line) SealFolder(ctx context.Context, id protocol.FolderID, replaces, latest protocol.FolderChange) (client.SealedFolder, error) {
	if l.cut.Load() {
		return client.SealedFolder{}, client.ErrUnreachable
	}
	found, err := l.fakeCouncil.SealFolder(ctx, id, replaces, latest)
	if l.deaf.Load() {
		l.cut.Store(true)
		return client.SealedFolder{}, client.ErrUnreachable
	}
	return found, err
}

// otherHost runs a gateway on a backup of the folder, which is taken while that is in use.
func (f *fixture) otherHost() *fixture {
	other := &fixture{T: f.T, key: new(jammedKey), council: f.council, dir: filepath.Join(f.TempDir(), "gateway"), tokens: maps.Clone(f.tokens)}
	f.must(errors.Join(os.Mkdir(other.dir, 0o700), store.CopyDatabase(f.Context(), f.dir, other.dir)))
	s, err := store.Open(other.dir)
	f.must(err)
	other.serve(f.client, s)
	f.Cleanup(func() { other.stop() })
	return other
}

// sameLog wants the same log and the same rows at both hosts, and returns the log.
func (f *fixture) sameLog(other *fixture) string {
	f.Helper()
	var logs [2]string
	for range 2 {
		for i, host := range []*fixture{f, other} {
			_, logs[i] = host.post(procedures+"GetLog", "{}", 200, "Authorization", "Bearer "+f.tokens[Read])
		}
	}
	if logs[0] != logs[1] {
		f.Errorf("one host's log is\n%s\nand the other's\n%s", logs[0], logs[1])
	}
	for range 100 { // Either may make a note by itself meanwhile, and is then a change ahead.
		own, ownChange := f.rows()
		others, othersChange := other.rows()
		if ownChange == othersChange {
			if own != others {
				f.Errorf("one host's folder has\n%s\nand the other's\n%s", own, others)
			}
			return logs[0]
		}
		f.must(errors.Join(f.sealer.sealAll(f.Context()), other.sealer.sealAll(f.Context()), f.sealer.sealAll(f.Context())))
	}
	f.Error("the hosts never come to the same change")
	return logs[0]
}

// rows prints every table that the journal covers, with each value's type, and the change that they are at.
func (f *fixture) rows() (tables, change string) {
	folder, err := sqlite3.Open(filepath.Join(f.dir, "gateway.db"))
	f.must(err)
	defer folder.Close()
	f.must(errors.Join(folder.BusyTimeout(time.Minute), folder.Exec("BEGIN")))
	all := func(query string) (rows [][]any) {
		statement, _, err := folder.Prepare(query)
		f.must(err)
		for statement.Step() {
			row := make([]any, statement.ColumnCount())
			f.must(statement.Columns(row...))
			rows = append(rows, row)
		}
		f.must(errors.Join(statement.Err(), statement.Close()))
		return rows
	}
	var text strings.Builder
	for _, table := range all("SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT IN ('unsealed', 'outbox', 'lock', 'doubt', 'own') ORDER BY name") {
		fmt.Fprintf(&text, "%s: %#v\n", table[0], all(fmt.Sprintf("SELECT * FROM %s ORDER BY 1", table[0])))
	}
	return text.String(), fmt.Sprint(all("SELECT * FROM changes ORDER BY number DESC LIMIT 1"))
}

func payment(amount string) string { return strings.Replace(smallPayment, "5.00", amount, 1) }

func TestAFolderThatHasGoneBackCatchesUp(t *testing.T) {
	for _, page := range []int{0, 1, 3} {
		t.Run(fmt.Sprint("pages of ", page), func(t *testing.T) {
			f := start(t)
			f.council.page = page
			f.give("P", largePayment, "awaiting_approval")
			backup := filepath.Join(t.TempDir(), "backup")
			f.whileStopped(func() { f.copyFolder(backup, f.dir) })
			f.ask(Approve, "Decline", `{"reference": "P"}`, 200, "declined")
			f.give("spent", payment("99.00"), "jammed")
			f.giveAll("kept", row("trade", "0.50", `"hold": true`), "end", `"cancel": {"reference": "kept"}`)
			_, err := SetCaller(t.Context(), f.store, "test", Instruct, nil, nil)
			f.must(err)
			var long strings.Builder // It does not compress, and takes several records.
			for long.Len() < 4*protocol.MaxRecordBytes {
				long.WriteString(rand.Text())
			}
			_, err = commit(t.Context(), f.Gateway, func(tx *store.Tx) bool {
				tx.Log("test", "long", "", long.String())
				return true
			})
			f.must(err)

			f.whileStopped(func() { f.copyFolder(f.dir, backup) })
			f.key.asked.Store(0)
			f.give("P", largePayment, "declined")
			f.give("kept", row("trade", "0.50", `"hold": true`), "cancelled")
			f.give("spent", payment("98.00"), "REFERENCE_REUSED")
			f.give("more", smallPayment, "OVER_DAILY_SUM")
			time.Sleep(callersLease)
			f.ask(Instruct, "Instruct", "{}", 401)
			if asked := f.key.asked.Load(); asked != 0 {
				t.Errorf("the replay has asked for %d signatures", asked)
			}
		})
	}
}

func TestTwoHostsShareTheirSumsAndApprovals(t *testing.T) {
	const calls = 60
	f := start(t)
	hosts := []*fixture{f, f.otherHost()}
	var running sync.WaitGroup
	for i := range 2 * calls { // Each reference goes to both.
		running.Go(func() { hosts[i%2].give(fmt.Sprint("P", i/2), smallPayment) })
	}
	running.Wait()
	for _, host := range hosts {
		host.ask(Read, "GetInfo", "{}", 200, `"cashToday":"100.00"`)
		_, open := host.post(procedures+"ListOpen", `{"outcome": "awaiting_approval"}`, 200, "Authorization", "Bearer "+f.tokens[Read])
		if got := strings.Count(open, "OVER_DAILY_SUM"); got != calls-20 {
			t.Errorf("%d payments await approval", got)
		}
	}
	hosts[0].give("large", largePayment, "awaiting_approval")
	hosts[1].ask(Read, "Find", `{"target": {"reference": "large"}}`, 200, "awaiting_approval")
	hosts[1].ask("all", "Approve", `{"reference": "large"}`, 403, "SAME_PERSON")
	hosts[1].ask(Approve, "Decline", `{"reference": "large"}`, 200, "declined")
	hosts[0].ask(Approve, "Approve", `{"reference": "large"}`, 400, "declined")
	_, err := commit(t.Context(), f.Gateway, func(tx *store.Tx) bool {
		tx.AddTry("", store.Try{}) // Its empty values are not null.
		return true
	})
	f.must(err)
	if got := strings.Count(f.sameLog(hosts[1]), `"instructed"`); got != calls+1 {
		t.Errorf("the log has %d instructions", got)
	}
}

func TestWhatAHostTookInAnOutageFollowsTheOthers(t *testing.T) {
	f := start(t, withVenue)
	kept := row("trade", "1.00", `"hold": true`)
	f.give("kept", kept, "withheld")
	f.give("P", largePayment, "awaiting_approval")
	f.give("Q", largePayment, "awaiting_approval")
	away := f.otherHost()
	away.line.cut.Store(true)
	for _, pair := range [][2]string{
		{"go", `"release": ` + byID}, {"stop", `"hold": {"reference": "P"}`}, {"sum", payment("60.00")}, {"both", payment("1.00")},
		{"mandate", everyKind[13]}, {"side", side(1, "1.00")}, {"end", `"cancel": {"reference": "side"}`},
	} {
		away.give(pair[0], pair[1], `"unknown"`, "NOT_SEALED")
	}
	away.ask(Approve, "Approve", `{"reference": "Q"}`, 200, `"unknown"`)
	away.ask(Instruct, "Instruct", `{"instructions": [{"reference": "stolen", "hold": {"reference": "Q"}}]}`, 200, `"unknown"`)
	away.ask(Read, "Find", `{"target": {"reference": "later"}}`, 503)
	away.addPerson("olive", Read)

	f.give("later", `"hold": {"reference": "kept"}`, "noted")
	f.give("first", payment("60.00"), "jammed")
	f.give("both", payment("1.00"), "jammed")
	f.give("another mandate", everyKind[13], "awaiting_approval")
	f.ask(Approve, "Decline", `{"reference": "Q"}`, 200, "declined")
	_, err := SetCaller(t.Context(), f.store, "test", Instruct, []string{Instruct}, nil)
	f.must(errors.Join(err, f.sealer.sealAll(t.Context())))

	away.whileStopped(func() { away.line.cut.Store(false) })
	away.ahead.Store(int64(time.Hour))
	for e := (*store.Entry)(nil); e == nil || e.Outcome != noted; time.Sleep(retryInterval / 10) { // Nobody repeats the hold.
		f.must(errors.Join(away.sealer.refresh(t.Context()), f.sealer.refresh(t.Context())))
		e, err = f.entry(t.Context(), "stop")
		f.must(err)
	}
	away.signatures(0, 0)
	f.give("go", `"release": `+byID, "refused", "OVERTAKEN")
	f.give("mandate", everyKind[13], "refused", "OVERTAKEN")
	f.give("sum", payment("60.00"), "OVER_DAILY_SUM")
	f.give("side", side(1, "1.00"), "cancelled")
	away.give("kept", kept, "withheld")
	away.give("Q", largePayment, "declined")
	away.ask(Read, "Find", `{"target": {"reference": "stolen"}}`, 404)
	away.ask(Read, "GetInfo", "{}", 200, `"cashToday":"63.00"`)
	if got := strings.Count(f.sameLog(away), "olive may"); got != 1 {
		t.Errorf("the person was added %d times", got)
	}
}

func TestATaskEndsIfWhatItHasReadIsTakenBack(t *testing.T) {
	f := start(t)
	f.give("P", largePayment, "awaiting_approval")
	away := f.otherHost()
	away.line.cut.Store(true)
	away.give("mine", largePayment, "NOT_SEALED")
	task := away.byItself(t.Context())
	read, err := away.entry(task, "mine")
	f.must(err)
	f.give("theirs", smallPayment, "jammed")
	away.line.cut.Store(false)
	away.give("mine", largePayment)
	away.recorded("theirs", store.Unknown) // It has the number that the task has read.

	o := away.orderOf(read)
	away.sendEarlier(task, []*order{o})
	if o.result.GetOutcome() != store.Unknown || away.vouch(task) == nil {
		t.Errorf("the task goes on, and gets %v", o.result)
	}
	away.signatures(0, 0)
	away.give("mine", largePayment, "awaiting_approval")
}

func TestABackupDoesNotMakeASettingAgain(t *testing.T) {
	f := start(t)
	f.give("P", largePayment, "awaiting_approval")
	rival := f.otherHost()
	f.addPerson("olive", Read, Approve)
	backup := f.otherHost()
	rival.give("Q", largePayment, "awaiting_approval")
	f.give("R", largePayment, "awaiting_approval") // Olive is added again, after Q.
	_, err := SetCaller(t.Context(), f.store, "test", "olive", nil, nil)
	f.must(errors.Join(err, f.sealer.sealAll(t.Context())))
	f.council.with(func() { f.council.page = 1 })
	if log := f.sameLog(backup); strings.Count(log, "olive may") != 2 {
		t.Errorf("the log is %s", log)
	}
}

func TestAGatewayThatDiesAsItsSealIsTakenNeedsNoRecord(t *testing.T) {
	f := start(t)
	f.give("P", largePayment, "awaiting_approval")
	died := filepath.Join(t.TempDir(), "died")
	f.council.with(func() { f.council.asked = sync.OnceFunc(func() { f.copyFolder(died, f.dir) }) })
	f.give("Q", largePayment, "awaiting_approval")
	f.whileStopped(func() {
		f.copyFolder(f.dir, died)
		f.council.lapse()
	})
	f.give("Q", payment("1.00"), "REFERENCE_REUSED")
}

func TestASealWhoseAnswerIsLostCountsOnce(t *testing.T) {
	f := start(t)
	f.give("P", largePayment, "awaiting_approval")
	other := f.otherHost()
	f.line.deaf.Store(true)
	f.give("Q", payment("60.00"), "NOT_SEALED")
	other.give("R", payment("60.00"), "OVER_DAILY_SUM")
	f.line.deaf.Store(false)
	f.line.cut.Store(false)
	f.must(f.sealer.sealAll(t.Context()))
	f.give("Q", payment("60.00"), "jammed")
	f.ask(Read, "GetInfo", "{}", 200, `"cashToday":"60.00"`)
	f.sameLog(other)
}

func TestAFolderIsLockedByRecordsThatAreNotItsOwn(t *testing.T) {
	for name, act := range map[string]func(f *fixture){
		"a thief of the firm's key": func(f *fixture) {
			last := f.council.folders[0]
			forged := protocol.GatewayRecord{Folder: last.Folder, Parent: last.Latest, Number: last.Latest.Number + 1, Contents: make([]byte, 100)}.Append(nil)
			_, change, _ := protocol.ParseGatewayRecord(forged)
			_, unkept := f.council.KeepRecords(f.Context(), 0, false, [][]byte{forged})
			_, err := f.council.SealFolder(f.Context(), last.Folder, last.Latest, change)
			f.must(errors.Join(unkept, err))
		},
		"a copy that a gateway with no journal has written": func(f *fixture) {
			other := f.otherHost()
			other.must(other.sealer.sealAll(f.Context()))
			other.exec("INSERT INTO log VALUES (NULL, 1, 'desk', 'instructed', 'unseen', '', 0)")
			other.give("R", largePayment, "awaiting_approval")
		},
		"a copy that has gone another way since a recovery": func(f *fixture) {
			other, earlier := f.otherHost(), f.council.folders[0]
			f.give("R", largePayment, "awaiting_approval")
			f.council.with(func() { f.council.folders[0] = earlier })
			for _, reference := range []string{"S", "T", "U"} {
				other.give(reference, largePayment, "awaiting_approval")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			f.give("P", largePayment, "awaiting_approval")
			act(f)
			f.give("Q", largePayment, "FOLDER_LOCKED")
		})
	}
}

func TestABackupCatchesUpThroughAnUnlock(t *testing.T) {
	f := start(t)
	f.give("P", largePayment, "awaiting_approval")
	f.must(f.sealer.sealAll(t.Context()))
	backup, lost := f.otherHost(), f.otherHost()
	lost.give("forgotten", largePayment, "awaiting_approval")
	f.council.lapse()
	f.give("Q", largePayment, "FOLDER_LOCKED")
	f.unlock()
	f.give("R", largePayment, "awaiting_approval")
	lost.give("S", largePayment, "FOLDER_LOCKED")
	f.must(backup.sealer.refresh(t.Context()))
	backup.recorded("P", store.Closed)
	backup.recorded("R", store.AwaitingApproval)
}

func TestRecordsShowNothingOfAnInstruction(t *testing.T) {
	f := start(t)
	reference := rand.Text()
	f.give(reference, largePayment, "awaiting_approval")
	f.council.with(func() {
		for _, record := range f.council.records {
			if bytes.Contains(record, []byte(reference)) {
				t.Errorf("the council has %q", record)
			}
		}
	})
}
