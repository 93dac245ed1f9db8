//go:build long

package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// awaitStop waits until each victim has stopped for the given reason, and said so.
func (s *story) awaitStop(since time.Time, reason string, meanwhile func()) {
	s.await("the nodes to stop with "+reason, func() bool {
		meanwhile()
		exits := slices.DeleteFunc(s.Local.Exits(), func(e localnet.Exit) bool { return e.At.Before(since) })
		for _, e := range exits {
			if e.Code == 2 || !strings.Contains(e.Log, reason) {
				s.failf("%v, and did not say plainly that the cause was %q:\n%s", e, reason, e.Log)
			}
		}
		return !slices.ContainsFunc(victims, func(id protocol.NodeID) bool {
			return !slices.ContainsFunc(exits, func(e localnet.Exit) bool { return e.Node == id })
		})
	})
}

func TestFailedWritesStopANode(t *testing.T) {
	t.Parallel()
	tellPruned(t, 15, func(p *past) {
		for _, id := range victims {
			p.Local.Configure(id, localnet.NodeOptions{MayFail: true})
		}
		padLedgers := func() {
			for _, ledger := range protocol.Ledgers {
				p.pad(ledger)
			}
		}
		p.kill(victims...)
		p.start(victims...)

		p.t.Log("no file may grow")
		since := time.Now()
		for _, id := range victims {
			// The limit also holds for the node's output, which needs room for its last words.
			output, err := os.Stat(p.Local.LogPath(id))
			p.must(err)
			limit := uint64(output.Size()) + 8<<10
			p.must(unix.Prlimit(p.Local.Usage(id).PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
		}
		p.awaitStop(since, "file too large", padLedgers)
		p.awaitReady(victims...)
		p.leanOn(victims, p.recall)

		// Writes to /dev/full fail as on a full disk, and syncs of /dev/null fail.
		for _, c := range []struct{ device, file, reason string }{
			{"/dev/full", "log/blocks/spare", "no space left on device"},
			{"/dev/null", "log/wal-new", "invalid argument"},
		} {
			p.t.Logf("%s is %s", c.file, c.device)
			p.kill(victims...)
			path := func(id protocol.NodeID) string { return filepath.Join(p.Local.DataDir(id), c.file) }
			since = time.Now()
			for _, id := range victims {
				p.must(os.RemoveAll(path(id)))
				p.must(os.Symlink(c.device, path(id)))
			}
			p.each(p.Local.StartNode, victims...)
			p.awaitStop(since, c.reason, func() { padLedgers(); p.pad(protocol.Council) })
			p.settles()
			p.kill(victims...)
			p.each(func(id protocol.NodeID) error { return os.Remove(path(id)) }, victims...)
			p.start(victims...)
			p.leanOn(victims, p.recall)
		}

		p.t.Log("checkpoints cannot be written")
		since = time.Now()
		var links []string
		for _, id := range victims {
			dirs := p.files(id, "*/checkpoints")
			for ahead, height := uint64(0), p.height(id); ahead < 1000; ahead++ {
				link := filepath.Join(dirs[0], fmt.Sprintf("%020d.tmp", height+ahead))
				if os.Symlink("/dev/full", link) == nil { // The node may be writing that very one.
					links = append(links, link)
				}
			}
		}
		p.awaitStop(since, "no space left on device", padLedgers)
		for _, link := range links {
			p.must(os.RemoveAll(link))
		}
		p.awaitReady(victims...)
		p.leanOn(victims, p.recall)
	})
}
