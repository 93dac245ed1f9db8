package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/test/knownbug"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open has short runs, so that most references are found on the disk.
func open(t *testing.T, dir string) *Store {
	s, err := Create(dir)
	check(t, err)
	s.finder.runSize = 16
	return s
}

// add returns how many of fifty references were new. Each that is uses a cent of the day's.
func add(t *testing.T, s *Store, prefix string) (fresh int64) {
	for i := range 10 {
		n, err := Update(t.Context(), s, func(tx *Tx) (n int64) {
			for j := range 10 {
				if reference := fmt.Sprint(prefix, i, j/2); tx.Entry(reference) == nil {
					body, _ := proto.Marshal(&gw.Instruction{Kind: &gw.Instruction_RevokeMandate{RevokeMandate: fmt.Sprint(i)}})
					tx.Add(&Entry{Reference: reference, Body: body, At: time.Now(), Outcome: Unknown})
					tx.SetUsed(time.Time{}, Sums{Cash: tx.Used(time.Time{}).Cash + 1})
					n++
				}
			}
			return n
		})
		if err != nil {
			t.Error(err)
		}
		fresh += n
	}
	return fresh
}

func TestTwoStoresTakeEachReferenceOnce(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "g")
	stores := []*Store{open(t, dir), open(t, dir)}
	var fresh atomic.Int64
	var writers sync.WaitGroup
	for i := range 4 {
		writers.Go(func() { fresh.Add(add(t, stores[i%2], "a")) })
	}
	writers.Wait()
	for _, s := range stores {
		got, err := View(t.Context(), s, func(tx *Tx) string {
			return fmt.Sprint(fresh.Load(), tx.Used(time.Time{}).Cash, len(tx.About(MandatesFor("3"), 0)))
		})
		if got != "50 50 5" || err != nil {
			t.Errorf("the references, the cents and one trade's entries are %s: %v", got, err)
		}
		check(t, s.Close())
	}
}

func TestTheIndexFollowsTheDatabase(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "g")
	expect := func(what, prefix string, want int64) {
		t.Helper()
		s := open(t, dir)
		if got := add(t, s, prefix); got != want {
			t.Errorf("%s, %d references are new, and not %d", what, got, want)
		}
		check(t, s.Close())
	}
	expect("at first", "a", 50)
	backup, err := os.ReadFile(filepath.Join(dir, fileName))
	check(t, err)
	expect("after a restart", "a", 0)
	check(t, os.RemoveAll(filepath.Join(dir, "index-0")))
	expect("with no index", "a", 0)
	expect("later", "b", 50)

	// The database goes back, and grows again while the index is away.
	check(t, os.Rename(filepath.Join(dir, "index-0"), filepath.Join(dir, "away")))
	check(t, os.WriteFile(filepath.Join(dir, fileName), backup, 0o600))
	expect("after a restore", "c", 50)
	check(t, os.RemoveAll(filepath.Join(dir, "index-0")))
	check(t, os.Rename(filepath.Join(dir, "away"), filepath.Join(dir, "index-0")))
	expect("with the index of another past", "c", 0)
}

func TestAFailedCommitLeavesNothing(t *testing.T) {
	s := open(t, filepath.Join(t.TempDir(), "g"))
	defer s.Close()
	_, err := Update(t.Context(), s, func(tx *Tx) bool {
		tx.Add(&Entry{Reference: "a1 1"})
		tx.SetUsed(time.Time{}, Sums{Cash: 1000})
		tx.run("no SQL")
		return true
	})
	fresh := add(t, s, "a")
	if used, _ := View(t.Context(), s, func(tx *Tx) Sums { return tx.Used(time.Time{}) }); err == nil || fresh != 50 || used.Cash != 50 {
		t.Errorf("after %v, %d references are new and %d cents used", err, fresh, used.Cash)
	}
}

func TestADamagedIndexHidesNoReference(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "g")
	s := open(t, dir)
	add(t, s, "a")
	check(t, s.Close())
	for _, place := range []func(size int) int{
		func(int) int { return 0 }, func(size int) int { return size / 2 }, func(size int) int { return size - 9 }, func(size int) int { return size - 1 },
	} {
		runs, _ := filepath.Glob(filepath.Join(dir, "index-0", "runs", "*"))
		data, err := os.ReadFile(runs[0])
		check(t, err)
		data[place(len(data))]++
		check(t, os.WriteFile(runs[0], data, 0o600))
		s = open(t, dir)
		found, failed := 0, 0
		for found < 50 && failed < 2 {
			e, err := View(t.Context(), s, func(tx *Tx) *Entry { return tx.Entry(fmt.Sprint("a", found/5, found%5)) })
			switch {
			case err != nil:
				failed++
				t.Log(err)
			case e == nil:
				t.Fatalf("reference %d is taken for new", found)
			default:
				found++
			}
		}
		if check(t, s.Close()); found < 50 {
			t.Fatalf("damage at %d of %d bytes is not repaired", place(len(data)), len(data))
		}
	}
}

// A stock gRPC client takes no answer over 4 MiB, and could never read past such a page.
func TestAPageOfLongMessagesIsShort(t *testing.T) {
	s := open(t, filepath.Join(t.TempDir(), "g"))
	defer s.Close()
	page, err := Update(t.Context(), s, func(tx *Tx) []Event {
		for range 64 {
			tx.Log("desk", "instructed", "R", strings.Repeat("x", 64<<10))
		}
		return tx.Events(0, 1000)
	})
	if len(page) == 0 || len(page) > 32 || page[len(page)-1].Number != uint64(len(page)) {
		t.Errorf("the page has %d lines: %v", len(page), err)
	}
}

func TestWhatIsGivenUpBehindABlockedWriterIsDropped(t *testing.T) {
	s := open(t, filepath.Join(t.TempDir(), "g"))
	defer s.Close()
	thaw := freeze(t, s)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for len(s.changes) == 0 {
		_, _ = Update(ended, s, func(tx *Tx) bool {
			tx.Add(&Entry{Reference: "a1 1"})
			return true
		})
	}
	thaw()
	if fresh := add(t, s, "a"); fresh != 50 {
		t.Errorf("%d references are new", fresh)
	}
}

// The twin is this test's program again, which waits in the middle of a commit.
func TestAFrozenWriterDoesNotBlockItsTwin(t *testing.T) {
	const variable = "KORVANE_TWINS_FOLDER"
	if dir := os.Getenv(variable); dir != "" {
		_, _ = Update(t.Context(), open(t, dir), func(tx *Tx) error {
			tx.Add(&Entry{Reference: "half done"})
			fmt.Println("writing")
			_, err := io.ReadAll(os.Stdin)
			return err
		})
		return
	}
	dir := filepath.Join(t.TempDir(), "g")
	s := open(t, dir)
	defer s.Close()
	s.lease.term = 50 * time.Millisecond
	twin := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	twin.Env = append(os.Environ(), variable+"="+dir)
	_, noInput := twin.StdinPipe()
	said, noOutput := twin.StdoutPipe()
	check(t, errors.Join(noInput, noOutput, twin.Start()))
	_, err := said.Read(make([]byte, 1))
	check(t, err)

	write := func(patience time.Duration) (*Entry, error) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		return Update(ctx, s, func(tx *Tx) *Entry { return tx.Entry("half done") })
	}
	if _, err := write(5 * s.lease.term); err == nil {
		t.Fatal("a writer that is only slow has lost its turn")
	}
	check(t, twin.Process.Signal(syscall.SIGSTOP))
	if e, err := write(time.Minute); e != nil || err != nil {
		t.Fatalf("beside a frozen twin it finds %v: %v", e, err)
	}
	_ = twin.Wait() // It was killed.
}

// A twin in the same process stands for one in another process namespace: neither has an id by which it could be killed.
func TestAFrozenWriterOutOfSightDoesNotBlockItsTwin(t *testing.T) {
	knownbug.Expect(t, "frozen-twin-out-of-sight", "beside a frozen twin", func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "g")
		s, twin := open(t, dir), open(t, dir)
		defer s.Close()
		defer twin.Close()
		defer freeze(t, twin)()
		s.lease.term = 20 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), 10*s.lease.term)
		defer cancel()
		if _, err := Update(ctx, s, func(tx *Tx) *Entry { return tx.Entry("any") }); err != nil {
			t.Errorf("beside a frozen twin: %v", err)
		}
	})
}

// freeze stops a store in the middle of a commit.
func freeze(t *testing.T, s *Store) (thaw func()) {
	frozen, thawed := make(chan struct{}), make(chan struct{})
	s.Later(t.Context(), func(*Tx) {
		close(frozen)
		<-thawed
	})
	<-frozen
	return func() { close(thawed) }
}

func TestAFolderThatOtherHostsCanShareIsRefused(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "g")
	check(t, open(t, dir).Close())
	for magic, name := range map[int64]string{
		0x6969: "NFS", 0xfe534d42: "SMB", 0xff534d42: "CIFS", 0xc36400: "CephFS", 0x1161970: "GFS2", 0x7461636f: "OCFS2", 0xbd00bd0: "Lustre",
		0xef53: "", 0x58465342: "", 0x9123683e: "", 0x794c7630: "", // ext4, XFS, Btrfs and overlayfs
	} {
		err := checkFolder(dir, func(_ string, system *syscall.Statfs_t) error {
			return setNumber(&system.Type, magic)
		})
		if (err != nil) != (name != "") || err != nil && !strings.Contains(err.Error(), "("+name+")") {
			t.Errorf("on %#x: %v", magic, err)
		}
	}
}

// setNumber is for a field whose type differs between systems.
func setNumber[N int32 | int64 | uint32](field *N, value int64) error {
	*field = N(value)
	return nil
}
