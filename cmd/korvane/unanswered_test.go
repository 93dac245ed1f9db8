package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// ownComputer returns a folder for the genesis, and gives the test a user whose state no other test has.
func ownComputer(t *testing.T) string {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	return t.TempDir()
}

// sendUnanswered runs one line as far as sending, and returns it with the id that it has used.
func sendUnanswered(dir string, flags ...string) (*caller, string, error) {
	return sendUnansweredTo("real", dir, flags...)
}

func sendUnansweredTo(site, dir string, flags ...string) (*caller, string, error) {
	g := cast.New().Net.Genesis
	g.Authorities = slices.Clone(g.Authorities)
	for i := range g.Authorities {
		g.Authorities[i].APIAddress = fmt.Sprintf("%s.example:%d", site, 1+i)
	}
	network, err := protocol.NewNetwork(g)
	if err != nil {
		return nil, "", err
	}
	c := &caller{cmd: &cobra.Command{Use: "draw"}, genesis: filepath.Join(dir, site+".json"), network: network, timeout: time.Minute}
	c.cmd.SetErr(io.Discard)
	var id requestID
	id.flag(c.cmd)
	if err := errors.Join(c.cmd.ParseFlags(flags), c.recall(nil)); err != nil {
		return c, "", err
	}
	chosen, _ := id.choose(c)
	sent := ""
	err = c.send(context.Background(), protocol.ReserveLedger, func(context.Context) error {
		sent = chosen
		return &client.UnansweredError{MaybeSaved: true, Cause: context.DeadlineExceeded}
	})
	return c, sent, err
}

func TestCommandsThatRunAtTheSameTimeShareNoID(t *testing.T) {
	dir := ownComputer(t)
	first, firstID, err := sendUnanswered(dir)
	second, secondID, _ := sendUnanswered(dir)
	if firstID == "" || firstID == secondID {
		t.Fatalf("two commands have sent %q and %q: %v", firstID, secondID, err)
	}
	_ = first.conclude(err)
	_ = second.conclude(err)
	ids := map[string]bool{}
	for range 2 {
		c, id, _ := sendUnanswered(dir)
		t.Cleanup(func() { _ = c.conclude(err) })
		ids[id] = true
	}
	if len(ids) != 2 || !ids[firstID] || !ids[secondID] {
		t.Errorf("%s and %s are unanswered, and two commands send %v", firstID, secondID, ids)
	}
}

func TestALineIsNoNewOrderWhileItsRepeatRuns(t *testing.T) {
	dir := ownComputer(t)
	first, id, unanswered := sendUnanswered(dir)
	_ = first.conclude(unanswered)
	repeat, _, _ := sendUnanswered(dir)
	defer repeat.conclude(unanswered)
	another, sent, err := sendUnanswered(dir)
	if exit, _ := errors.AsType[exitError](another.conclude(err)); sent != "" || exit.code != exitSayWhich || !strings.Contains(err.Error(), "--id "+id) {
		t.Errorf("beside the repeat of %s it sends %q: %v", id, sent, err)
	}
	for _, given := range []string{id, "own"} {
		c, sent, err := sendUnanswered(dir, "--id", given)
		if _ = c.conclude(err); sent != given {
			t.Errorf("with --id %s it sends %q: %v", given, sent, err)
		}
	}
}

func TestARepeatByIDEndsAnOrderWhoseFirstRunStillWaits(t *testing.T) {
	dir := ownComputer(t)
	first, id, unanswered := sendUnanswered(dir)
	repeat, _, _ := sendUnanswered(dir, "--id", id)
	_ = repeat.conclude(repeat.send(t.Context(), protocol.ReserveLedger, func(context.Context) error { return nil }))
	_ = first.conclude(unanswered)
	next, nextID, _ := sendUnanswered(dir)
	if _ = next.conclude(unanswered); nextID == id {
		t.Error("the order has had its result, and the same line is still taken for it")
	}
}

func TestAResultInADrillEndsNoOrderOfTheRealNetwork(t *testing.T) {
	dir := ownComputer(t)
	first, id, unanswered := sendUnanswered(dir)
	_ = first.conclude(unanswered)
	drill, _, _ := sendUnansweredTo("drill", t.TempDir())
	_ = drill.conclude(drill.send(t.Context(), protocol.ReserveLedger, func(context.Context) error { return nil }))
	next, nextID, _ := sendUnanswered(dir)
	if _ = next.conclude(unanswered); nextID != id {
		t.Errorf("%s was answered only in the drill, and the real network now gets %s", id, nextID)
	}
}

func TestANoteIsOpenToTheGroupThatSharesItsFolder(t *testing.T) {
	for mode, shared := range map[os.FileMode]bool{0o770: true, 0o755: false} {
		dir := ownComputer(t)
		if err := os.Chmod(dir, mode); err != nil {
			t.Fatal(err)
		}
		c, _, unanswered := sendUnanswered(dir)
		for path, readable := range map[string]bool{filepath.Dir(c.order.note): shared, c.order.note: shared, filepath.Join(c.order.note, noteFile): true} {
			if info, err := os.Stat(path); err != nil || (info.Mode()&0o040 != 0) != readable || info.IsDir() && info.Mode()&0o007 != 0 {
				t.Errorf("in a folder of mode %o, %s is %v: %v", mode, path, info, err)
			}
		}
		_ = c.conclude(unanswered)
	}
}

func TestAnOldNoteGivesNoOtherTradeDateUnasked(t *testing.T) {
	c := caller{order: &order{MadeUp: map[string]string{"trade-date": "20270104"}}}
	if err := c.settleDate(20270105); err != nil {
		t.Errorf("a repeat just after midnight: %v", err)
	}
	c.order.stale = true
	if sameDay, nextDay := c.settleDate(20270104), c.settleDate(20270105); sameDay != nil || nextDay == nil {
		t.Errorf("hours later on the same day: %v, and on the next: %v", sameDay, nextDay)
	}
}

func TestNothingIsSentBeforeItsIDIsOnDisk(t *testing.T) {
	dir := ownComputer(t)
	blocked := filepath.Join(dir, notesFolder)
	if err := os.WriteFile(blocked, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("XDG_STATE_HOME", "")
	t.Setenv("HOME", blocked)
	if _, id, err := sendUnanswered(dir); id != "" || err == nil {
		t.Errorf("with nowhere to note it, %q is sent: %v", id, err)
	}
	t.Setenv("HOME", t.TempDir())
	c, id, err := sendUnanswered(dir)
	note := filepath.Join(c.order.note, noteFile)
	_ = c.conclude(err)
	c, again, err := sendUnanswered(dir)
	if _ = c.conclude(err); id == "" || again != id {
		t.Errorf("with a note in the user's home, %q is repeated as %q", id, again)
	}
	if err := os.Truncate(note, 10); err != nil {
		t.Fatal(err)
	}
	if _, id, err := sendUnanswered(dir); id != "" || err == nil {
		t.Errorf("beside a damaged note, %q is sent: %v", id, err)
	}
}

type slowReader struct{}

func (slowReader) Write(data []byte) (int, error) {
	time.Sleep(time.Hour)
	return len(data), nil
}

func TestOnlyTheNodesSilenceEndsAList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := caller{cmd: &cobra.Command{}, timeout: time.Minute, json: true}
		c.cmd.SetOut(slowReader{})
		out := c.table(nil)
		_ = c.patiently(t.Context(), func(ctx context.Context, _ func()) error {
			out.add("a row", nil, nil)
			if err := errors.Join(out.flush(), context.Cause(ctx)); err != nil {
				t.Errorf("a slow reader has ended the list: %v", err)
			}
			time.Sleep(2 * time.Minute)
			if ctx.Err() == nil {
				t.Error("silent nodes have not")
			}
			return nil
		})
	})
}

func TestTheDraftOfANoteThatAKilledCommandLeftIsRemoved(t *testing.T) {
	place := t.TempDir()
	old, fresh, then := filepath.Join(place, "draft-old"), filepath.Join(place, "draft-fresh"), time.Now().Add(-48*time.Hour)
	o := &order{line: "line-"}
	if err := errors.Join(os.Mkdir(old, 0o700), os.Mkdir(fresh, 0o700), os.Chtimes(old, then, then), o.saveIn(place), o.end(true)); err != nil {
		t.Fatal(err)
	}
	if isThere(old) || !isThere(fresh) {
		t.Errorf("the old draft is there: %v; and that of a running command: %v", isThere(old), isThere(fresh))
	}
}

// A command may need the council before it knows which order it is, as when a motion has admitted its member.
func TestARepeatThatFailsBeforeItFindsItsNoteMayStillBeSaved(t *testing.T) {
	first, _, err := sendUnanswered(ownComputer(t))
	_ = first.conclude(err)
	for command, want := range map[string]int{"draw": exitMaybeSaved, "release": exitNoAnswer} {
		again := &caller{cmd: &cobra.Command{Use: command}, genesis: first.genesis, network: first.network}
		if got, _ := errors.AsType[exitError](again.conclude(&client.UnansweredError{Cause: context.DeadlineExceeded})); got.code != want {
			t.Errorf("with a draw unanswered, %s exits with %d, and not %d", command, got.code, want)
		}
	}
}

func TestARepeatFindsItsNoteWhereverItsGenesisIs(t *testing.T) {
	dir, copied, linked := ownComputer(t), t.TempDir(), t.TempDir()
	genesis := filepath.Join(dir, "real.json")
	if err := errors.Join(os.WriteFile(genesis, nil, 0o600), os.Symlink(genesis, filepath.Join(linked, "real.json"))); err != nil {
		t.Fatal(err)
	}
	first, id, unanswered := sendUnanswered(linked)
	_ = first.conclude(unanswered)
	repeat := func(what, dir string) *caller {
		c, again, _ := sendUnanswered(dir)
		if again != id {
			t.Errorf("%s sends %q, and not %s", what, again, id)
		}
		return c
	}
	state := os.Getenv("XDG_STATE_HOME")
	_ = repeat("the same user with a copy", copied).conclude(unanswered)
	ownComputer(t)
	_ = repeat("another user with the file that the link names", dir).conclude(unanswered)
	t.Setenv("XDG_STATE_HOME", state)
	last := repeat("the last repeat", copied)
	_ = last.conclude(last.send(t.Context(), protocol.ReserveLedger, func(context.Context) error { return nil }))
	if left, _ := filepath.Glob(filepath.Join(state, "korvane", notesFolder, "*")); left != nil {
		t.Errorf("the order is over, and leaves %q", left)
	}
}

// A command has opened the first run's folder, and that run has its result before the command has locked it.
func TestAFirstRunThatHasJustHadItsResultIsNoRepeat(t *testing.T) {
	note := t.TempDir()
	if err := os.Mkdir(filepath.Join(note, firstRun), 0o700); err != nil {
		t.Fatal(err)
	}
	if firstRunIsOver(note) {
		t.Error("an order that is over is taken for one that is being repeated")
	}
}

func TestARepeatFindsItsNoteAfterItsFolderHasMoved(t *testing.T) {
	for name, c := range map[string]struct {
		change func(current, first, second string) error
		repeat bool
	}{
		"a link to the folder is pointed at another": {func(current, _, second string) error {
			return errors.Join(os.Remove(current), os.Symlink(second, current))
		}, true},
		"the folder is renamed": {func(_, first, _ string) error {
			return errors.Join(os.Rename(first, first+".old"), os.MkdirAll(filepath.Join(first, notesFolder), 0o700))
		}, true},
		"the folder is made anew, perhaps with the same inode": {func(_, first, _ string) error {
			all, err := filepath.Glob(filepath.Join(first, notesFolder, "*"))
			for _, path := range all {
				err = errors.Join(err, os.RemoveAll(path))
			}
			return err
		}, true},
		"an earlier copy takes its place": {func(_, first, _ string) error {
			tokens, err := filepath.Glob(filepath.Join(first, notesFolder, tokenPrefix+"*"))
			return errors.Join(err, os.Rename(first, first+".old"), os.MkdirAll(filepath.Join(first, notesFolder), 0o700), os.WriteFile(tokens[0], nil, 0o600))
		}, true},
		"the order is given up": {func(_, first, _ string) error {
			notes, err := filepath.Glob(filepath.Join(first, notesFolder, "[^.]*"))
			return errors.Join(err, os.RemoveAll(notes[0]))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := ownComputer(t)
			current, first, second := filepath.Join(dir, "current"), filepath.Join(dir, "first"), t.TempDir()
			if err := errors.Join(os.Mkdir(first, 0o700), os.Symlink(first, current)); err != nil {
				t.Fatal(err)
			}
			run, id, unanswered := sendUnanswered(current)
			_ = run.conclude(unanswered)
			if err := c.change(current, first, second); err != nil {
				t.Fatal(err)
			}
			run, again, _ := sendUnanswered(current)
			if strings.Contains(run.order.note, sparesFolder) && !run.order.stale {
				t.Error("a spare is taken for a sure repeat, though another login may have ended its order")
			}
			if _, beside, _ := sendUnanswered(current); (again == id) != c.repeat || c.repeat && beside != "" {
				t.Errorf("after %s it sends %q, and beside that %q", id, again, beside)
			}
			_ = run.conclude(run.send(t.Context(), protocol.ReserveLedger, func(context.Context) error { return nil }))
			run, next, _ := sendUnanswered(current)
			if _ = run.conclude(unanswered); next == id || next == again || next == "" {
				t.Errorf("after the result of %s it sends %q", again, next)
			}
		})
	}
}
