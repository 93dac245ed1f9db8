package gateway

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

const (
	byID         = `{"tradeId": "T", ` + parties + `}`
	smallPayment = `"transfer": {"to": "Bob", "asset": "CASH", "amount": "5.00"}`
	password     = "correct-horse-battery"
)

// A fakeCouncil keeps one firm's seals as the council does.
type fakeCouncil struct {
	mu      sync.Mutex
	folders []client.SealedFolder // the idlest first
	away    bool
	taken   int
	// asked, unless it is nil, is called before each seal is taken.
	asked func()
	// records has them by name, and gives out at most so many at once, unless that is 0.
	records map[protocol.Hash][]byte
	page    int
	// epoch is that of its last recovery.
	epoch atomic.Uint32
}

func (c *fakeCouncil) recovered(g protocol.Group) uint32 {
	if g != protocol.Council {
		return 0
	}
	return c.epoch.Load()
}

func (c *fakeCouncil) KeepRecords(_ context.Context, _ uint64, _ bool, records [][]byte) (bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.away {
		return false, client.ErrUnreachable
	}
	if c.records == nil {
		c.records = map[protocol.Hash][]byte{}
	}
	for _, encoded := range records {
		_, change, err := protocol.ParseGatewayRecord(encoded)
		if err != nil {
			return false, err
		}
		c.records[change.Name] = encoded
	}
	return false, nil
}

func (c *fakeCouncil) Records(_ context.Context, latest protocol.FolderChange, floor uint64) (page [][]byte, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.away {
		return nil, client.ErrUnreachable
	}
	for c.records[latest.Name] != nil && latest.Number > floor && (c.page == 0 || len(page) < c.page) {
		page = append(page, c.records[latest.Name])
		record, _, _ := protocol.ParseGatewayRecord(c.records[latest.Name])
		latest = record.Parent
	}
	return page, nil
}

func (c *fakeCouncil) lapse() { c.with(func() { c.records = nil }) }

func (c *fakeCouncil) with(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *fakeCouncil) setAway(away bool) { c.with(func() { c.away = away }) }

func (c *fakeCouncil) find(id protocol.FolderID) (client.SealedFolder, error) {
	switch i := slices.IndexFunc(c.folders, func(f client.SealedFolder) bool { return f.Folder == id }); {
	case c.away:
		return client.SealedFolder{}, client.ErrUnreachable
	case i >= 0:
		return c.folders[i], nil
	case len(c.folders) == protocol.MaxSealedFolders:
		return c.folders[0], nil
	}
	return client.SealedFolder{Folder: id}, nil
}

func (c *fakeCouncil) SealedFolder(_ context.Context, id protocol.FolderID) (found client.SealedFolder, err error) {
	c.with(func() { found, err = c.find(id) })
	return found, err
}

func (c *fakeCouncil) SealFolder(_ context.Context, id protocol.FolderID, replaces, latest protocol.FolderChange) (client.SealedFolder, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asked != nil {
		c.asked()
	}
	if latest.Number <= replaces.Number {
		return client.SealedFolder{}, &client.RefusedError{Reason: protocol.Malformed}
	}
	found, err := c.find(id)
	if err == nil && found.Latest == replaces {
		c.folders = slices.DeleteFunc(c.folders, func(f client.SealedFolder) bool { return f == found })
		found = client.SealedFolder{Folder: id, Latest: latest}
		c.folders = append(c.folders, found)
		c.taken++
	}
	return found, err
}

// whileStopped changes the folder between two runs of the gateway.
func (f *fixture) whileStopped(change func()) {
	f.stop()
	change()
	s, err := store.Open(f.dir)
	f.must(err)
	f.serve(f.client, s)
}

// backUp copies the folder, and returns what puts that copy back once the records have lapsed by which it could catch up.
func (f *fixture) backUp() (restore func()) {
	backup := filepath.Join(f.TempDir(), "backup")
	f.whileStopped(func() { f.copyFolder(backup, f.dir) })
	return func() {
		f.whileStopped(func() {
			f.copyFolder(f.dir, backup)
			f.council.lapse()
		})
	}
}

func (f *fixture) copyFolder(to, from string) {
	f.must(errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)), os.Chmod(to, 0o700), os.Chmod(filepath.Join(to, "gateway.db"), 0o600)))
}

// exec changes the database behind the gateway's back.
func (f *fixture) exec(sql string) {
	folder, err := sqlite3.Open(filepath.Join(f.dir, "gateway.db"))
	f.must(err)
	f.must(errors.Join(folder.BusyTimeout(time.Minute), folder.Exec(sql), folder.Close()))
}

func (f *fixture) addPerson(name string, rights ...string) {
	_, err := SetCaller(f.Context(), f.store, "test", name, rights, new(password))
	f.must(err)
}

func (f *fixture) agree(name string) Unlocking {
	f.Helper()
	u, err := Unlock(f.Context(), f.store, name, password, f.now())
	f.must(err)
	return u
}

// unlock gives the callers new tokens afterwards.
func (f *fixture) unlock() {
	f.addPerson("olive", Read, Approve)
	f.addPerson("peter", Read, Approve)
	f.agree("olive")
	for _, c := range f.agree("peter").Removed {
		token, err := SetCaller(f.Context(), f.store, "test", c.Name, c.Rights, nil)
		f.must(err)
		f.tokens[c.Name] = token
	}
}

// everyKind has pairs of a reference and a kind, for a gateway with the venue XAMS.
var everyKind = []string{
	"side", side(1, "1.00"), "trade", row("trade", "1.00"), "kept", strings.Replace(row("trade", "2.00", `"hold": true`), `"T"`, `"U"`, 1),
	"pay", smallPayment, "large", largePayment, "margin", `"margin": {"beneficiary": "Bob", "asset": "CASH", "amount": "1.00"}`,
	"mandate", `"mandate": {"venue": "XAMS", "cash": "1.00", "face": "1.00"}`, "revoke", `"revokeMandate": "XAMS"`,
	"hold", `"hold": ` + byID, "release", `"release": {"reference": "kept"}`, "urgent", `"urgent": ` + byID, "cancel", `"cancel": {"reference": "side"}`,
	"bad", side(0, "1.00"),
}

func withVenue(g *protocol.Genesis) { g.Venues = []protocol.VenueInfo{{Name: "XAMS", Limit: 10}} }

// isPowerless wants no signature and no answer but unknown, for any kind of call. The instruction P awaits approval.
func (f *fixture) isPowerless(reason string) {
	f.Helper()
	f.key.asked.Store(0)
	f.key.askedForBars.Store(0)
	for pair := range slices.Chunk(everyKind, 2) {
		f.give(pair[0], pair[1], `"unknown"`, reason)
	}
	f.give("P", largePayment, `"unknown"`, reason)
	f.ask(Approve, "Approve", `{"reference": "P"}`, 200, `"unknown"`, reason)
	f.ask(Approve, "Decline", `{"reference": "P"}`, 200, `"unknown"`, reason)
	f.ask(Read, "Find", `{"target": {"reference": "P"}}`, 200, `"unknown"`, reason)
	f.ask(Read, "Find", `{"target": {"reference": "never given"}}`, 503, reason)
	f.ask(Read, "ListOpen", "{}", 200, "incomplete", reason)
	f.ask(Read, "GetLog", "{}", 200, "instructed")
	f.signatures(0, 0)
}

func TestNothingIsSignedOrAnsweredUntilItIsSealed(t *testing.T) {
	f := start(t, withVenue)
	f.give("P", largePayment, "awaiting_approval")
	f.council.setAway(true)
	f.isPowerless("NOT_SEALED")
	f.council.setAway(false)
	f.give("release", `"release": {"reference": "kept"}`, "jammed")
	f.give("side", everyKind[1], "cancelled")
	f.give("large", largePayment, "awaiting_approval")
}

func TestAChangeWaitsForEachOfItsSeals(t *testing.T) {
	f := start(t)
	for seals := range 3 { // Its entry, its step and its result.
		f.council.with(func() {
			left := seals
			f.council.away = false
			f.council.asked = func() {
				f.council.away = left == 0
				left = max(left-1, 0)
			}
		})
		f.give(fmt.Sprint("early-", seals), `"urgent": {"reference": "S"}`, `"unknown"`, "NOT_SEALED")
	}
}

func TestAFolderThatHasGoneBackOnlyServesReads(t *testing.T) {
	for name, forgotten := range map[string]func(*fixture){
		"an approval":                  func(f *fixture) { f.ask(Approve, "Approve", `{"reference": "P"}`, 200, "jammed") },
		"a hold that found nothing":    func(f *fixture) { f.give("hold", `"hold": `+byID, "provisional") },
		"a side that follows a word":   func(f *fixture) { f.giveAll("end", `"cancel": `+byID, "S", row("side", "1.00")) },
		"a trade that was turned away": func(f *fixture) { f.give("bad", side(0, "1.00"), "refused") },
		"a caller's removal": func(f *fixture) {
			_, err := SetCaller(f.Context(), f.store, "test", Instruct, nil, nil)
			f.must(errors.Join(err, f.sealer.sealAll(f.Context())))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, withVenue)
			f.give("P", largePayment, "awaiting_approval")
			restore := f.backUp()
			forgotten(f)
			restore()
			f.council.setAway(true)
			f.isPowerless("NOT_SEALED") // It now counts past the network's number.
			f.council.setAway(false)
			f.isPowerless("FOLDER_LOCKED")
			f.ask(Read, "GetInfo", "{}", 200, "locked")

			// A recovery that loses the seal does not make up for what the folder has lost.
			f.council.with(func() { f.council.folders = nil })
			f.whileStopped(func() {})
			f.isPowerless("FOLDER_LOCKED")
		})
	}
}

func TestTheLatestFolderGoesOnAfterAnOlderOneWasTried(t *testing.T) {
	f := start(t)
	f.give("P", largePayment, "awaiting_approval")
	older := f.backUp()
	f.give("Q", largePayment, "awaiting_approval")
	latest := f.backUp()
	older()
	f.give("R", largePayment, "FOLDER_LOCKED")
	latest()
	f.give("R", largePayment, "awaiting_approval")
}

func TestABackupFromBeforeTheUpgradeOnlyServesReads(t *testing.T) {
	f := start(t, withVenue)
	f.give("P", largePayment, "awaiting_approval")
	old := filepath.Join(t.TempDir(), "old")
	f.whileStopped(func() {
		f.exec("DROP TABLE changes; DROP TABLE unsealed; DELETE FROM settings WHERE name IN ('folder', 'journal_key'); PRAGMA user_version = 1")
		f.copyFolder(old, f.dir)
	})
	f.give("P", largePayment, "awaiting_approval")
	f.whileStopped(func() { f.copyFolder(f.dir, old) })
	f.isPowerless("FOLDER_LOCKED")
}

func TestAFolderThatIsAheadSealsAgain(t *testing.T) {
	f := start(t)
	f.give("P", largePayment, "awaiting_approval")
	earlier := slices.Clone(f.council.folders)
	restore := f.backUp()
	f.give("Q", largePayment, "awaiting_approval")
	for _, recovered := range [][]client.SealedFolder{earlier, nil} {
		f.council.with(func() { f.council.folders = slices.Clone(recovered) })
		f.give("Q", largePayment, "awaiting_approval")
		f.council.with(func() { f.council.folders = slices.Clone(recovered) })
		f.must(errors.Join(f.sealer.check(t.Context()), f.sealer.check(t.Context()))) // It does so with no call, too.
	}
	restore()
	f.give("Q", largePayment, "FOLDER_LOCKED")
}

func TestCallsThatComeTogetherShareASeal(t *testing.T) {
	const calls = 50
	f := start(t)
	f.give("P", largePayment, "awaiting_approval")
	f.must(f.sealer.sealAll(t.Context()))
	sealing := make(chan struct{})
	first := sync.OnceFunc(func() { close(sealing) })
	f.council.with(func() {
		f.council.taken = 0
		// The first seal is under way until all the other calls wait for the next.
		f.council.asked = sync.OnceFunc(func() {
			for waiting := 0; waiting < calls; time.Sleep(time.Millisecond) {
				f.sealer.mu.Lock()
				waiting = len(f.sealer.queue)
				f.sealer.mu.Unlock()
				first()
			}
		})
	})
	var running sync.WaitGroup
	running.Go(func() { f.give("first", largePayment, "awaiting_approval") })
	<-sealing
	for i := range calls {
		running.Go(func() { f.give(fmt.Sprint("P", i), largePayment, "awaiting_approval") })
	}
	running.Wait()
	if f.council.taken > 2 {
		t.Errorf("they took %d seals", f.council.taken)
	}
}

func TestOneFolderTooManyLocksTheIdlest(t *testing.T) {
	f := start(t)
	fill := func() {
		f.council.with(func() {
			f.council.folders = nil
			for i := range byte(protocol.MaxSealedFolders) {
				f.council.folders = append(f.council.folders, client.SealedFolder{Folder: protocol.FolderID{i}, Latest: protocol.FolderChange{Number: 900 + uint64(f.council.taken)}})
			}
		})
	}
	fill()
	f.give("P", largePayment, "awaiting_approval")
	fill()
	f.give("Q", largePayment, "FOLDER_LOCKED")
	f.unlock()
	f.give("R", largePayment, "awaiting_approval")
}

func TestOnlyTwoPersonsUnlockAFolder(t *testing.T) {
	f := start(t)
	f.addPerson("olive", Read, Approve)
	f.addPerson("peter", Read, Approve)
	f.addPerson("clerk", Read, Instruct)
	refused := func(name, password string) {
		t.Helper()
		if u, err := Unlock(t.Context(), f.store, name, password, f.now()); err == nil {
			t.Errorf("%s gets %+v", name, u)
		}
	}
	refused("olive", password)
	restore := f.backUp()
	f.give("P", largePayment, "awaiting_approval")
	restore()
	f.give("P", largePayment, "FOLDER_LOCKED")
	refused("olive", "a wrong password")
	refused("clerk", password)
	refused(Approve, "")
	for range 2 {
		if f.agree("olive").Done {
			t.Fatal("one person has unlocked it")
		}
	}
	// The lost copy is still running somewhere.
	f.council.with(func() { f.council.folders[0].Latest.Number++ })
	if f.sealer.sealAll(t.Context()) == nil || f.agree("peter").Done {
		t.Fatal("a consent has outlasted the seal that it was for")
	}
	f.give("Q", largePayment, "FOLDER_LOCKED")
	if u := f.agree("olive"); !u.Done || len(u.Removed) != len(f.tokens)+1 {
		t.Errorf("the second person gets %+v", u)
	}
	f.must(f.sealer.check(t.Context()))
	time.Sleep(callersLease)
	f.ask("all", "GetInfo", "{}", 401)
}

func TestAnUnlockClosesWhatWasOpen(t *testing.T) {
	f := start(t, withVenue)
	open := []string{
		"P", largePayment, "sent", smallPayment, "side", side(1, "1.00"), "kept", row("trade", "1.00", `"hold": true`),
		"early", `"cancel": {"reference": "later"}`, "mandate", everyKind[13],
	}
	f.giveAll(open...)
	restore := f.backUp()
	f.give("go", `"release": {"reference": "kept"}`, "jammed")
	restore()
	f.council.setAway(true)
	f.give("after the restore", smallPayment, "NOT_SEALED")
	f.council.setAway(false)
	f.give("after the restore", smallPayment, "FOLDER_LOCKED")
	f.unlock()
	f.key.asked.Store(0)
	for pair := range slices.Chunk(append(open, "after the restore", smallPayment), 2) {
		f.give(pair[0], pair[1], `"closed"`, "FOLDER_RESTORED")
	}
	f.ask(Approve, "Approve", `{"reference": "P"}`, 400, "closed")
	f.give("go anew", `"release": {"reference": "kept"}`, "provisional")
	f.give("kept anew", row("trade", "1.00", `"hold": true`), "TRADE_REPEATED") // Its signature may be about.
	f.give("later", smallPayment, "awaiting_approval", "OVER_DAILY_SUM")
	f.ask(Read, "Find", `{"target": {"reference": "go"}}`, 404, "restored")
	f.signatures(0, 0)

	for _, reference := range []string{"sent", "side", "kept"} {
		f.give("end "+reference, fmt.Sprintf(`"cancel": {"reference": %q}`, reference), "noted")
		f.recorded(reference, cancelled)
	}
	f.signatures(0, 3)
	f.ahead.Store(int64(12 * time.Hour))
	f.give("tomorrow", smallPayment, "jammed")
}

func TestWhatPrecedesAnUnlockIsNotSentAfterARecovery(t *testing.T) {
	f := start(t)
	f.network = new(countingNetwork)
	f.give("P", smallPayment, "saved")
	restore := f.backUp()
	f.give("Q", largePayment, "awaiting_approval")
	restore()
	f.give("P", smallPayment, "FOLDER_LOCKED")
	f.unlock()
	f.give("P", smallPayment, "saved")
	f.recovered = func(protocol.Group) uint32 { return 1 }
	f.give("P", smallPayment, `"closed"`)
	f.signatures(0, 0)
}

func TestAHoldFromAnOutageIsSentByItself(t *testing.T) {
	f := start(t)
	f.give("P", largePayment, "awaiting_approval")
	f.council.setAway(true)
	f.giveAll("hold", `"hold": {"reference": "P"}`, "Q", smallPayment)
	f.whileStopped(func() {})
	f.council.setAway(false)
	f.ahead.Store(int64(time.Hour))
	for e := new(store.Entry); e.Outcome != noted; time.Sleep(retryInterval / 10) {
		var err error
		e, err = f.entry(t.Context(), "hold")
		f.must(err)
	}
	f.signatures(0, 0) // Nothing else is.
}

// A forgetfulShard has lost the withdrawal of a side, and notes in what order the gateway turns to it.
type forgetfulShard struct {
	emptyNetwork
	signedFirst, deaf bool
	withdrawn         bool
}

func (n *forgetfulShard) SideStatus(ctx context.Context, ids ...protocol.SideID) ([]client.SideStatus, error) {
	all, err := n.emptyNetwork.SideStatus(ctx, ids...)
	for i := range all {
		if ids[i].Reference == "wrong" {
			all[i].Terms = oneForOne
			all[i].State = map[bool]client.State{false: client.Unmatched, true: client.Withdrawn}[n.withdrawn]
		}
	}
	return all, err
}

func (n *forgetfulShard) WithdrawSides(ctx context.Context, ids ...protocol.SideID) ([]client.Answer, error) {
	if n.deaf {
		return nil, context.DeadlineExceeded
	}
	n.signedFirst = n.signedFirst || n.key.asked.Load() > 0
	n.withdrawn = true
	return n.emptyNetwork.WithdrawSides(ctx, ids...)
}

func TestALostWithdrawalIsSentAgainBeforeAnySide(t *testing.T) {
	f := start(t)
	f.keep("wrong", "side")
	f.give("end", `"cancel": {"reference": "wrong"}`, "SIDE_WITHDRAWN")
	network := &forgetfulShard{emptyNetwork: emptyNetwork{f.firm, f.key}, deaf: true}
	f.network = network
	f.recovered = func(protocol.Group) uint32 { return 1 }
	f.key.asked.Store(0)
	f.give("right", side(2, "2.00"), `"unknown"`, "cancellations")
	f.signatures(0, 1)
	network.deaf = false
	f.give("right", side(2, "2.00"), "jammed")
	if !network.withdrawn || network.signedFirst {
		t.Errorf("the first side is withdrawn: %t, and its correction was signed before: %t", network.withdrawn, network.signedFirst)
	}
	f.recorded("end", saved)
}

func TestAnEarlierNetworkIsRefused(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("test")
	g.Version, g.Members = 3, []protocol.MemberInfo{{Name: "Ada"}}
	cluster, err := localnet.Create(t.TempDir(), g, localnet.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	s, err := store.Create(filepath.Join(t.TempDir(), "gateway"))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	c := client.New(cluster.Network(), client.FailFast())
	_, err = New(t.Context(), c, c.As("Ada", new(jammedKey)), s, time.Minute, nil)
	if sealing, _ := store.View(t.Context(), s, (*store.Tx).IsSealing); sealing || !strings.Contains(fmt.Sprint(err), "version 4") {
		t.Errorf("the folder has the new format: %t, and the error is %v", sealing, err)
	}
}
