//go:build long

package faults

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

// TestArchiveDirIsAbsentThenLateThenAwayAndBack sets archive_dir at every authority, and mounts its storage only after days are due to move there.
func TestArchiveDirIsAbsentThenLateThenAwayAndBack(t *testing.T) {
	t.Parallel()
	tellAlmanac(t, 0, 1, func(a *almanac) {
		mountPoint := func(id protocol.NodeID) string { return filepath.Join(filepath.Dir(a.Local.DataDir(id)), "cold") }
		hidden := func(id protocol.NodeID) string { return mountPoint(id) + ".hidden" }
		// A mount, and its loss, put another folder at the path in one step.
		exchange := func() {
			for _, id := range authorities {
				a.must(unix.Renameat2(unix.AT_FDCWD, mountPoint(id), unix.AT_FDCWD, hidden(id), unix.RENAME_EXCHANGE))
			}
		}
		awaitLogged := func(phrase string) {
			a.await("every authority to log: "+phrase, func() bool {
				return !slices.ContainsFunc(authorities, func(id protocol.NodeID) bool { return a.logged(id, phrase) == 0 })
			})
		}
		awaitMissing := func(what string, missing bool) {
			a.await(what, func() bool {
				return !slices.ContainsFunc(a.infos(authorities), func(info client.Info) bool { return !info.Ready || (info.MissingArchiveDays > 0) != missing })
			})
		}
		tradeForADay := func() {
			a.tradeInBulk(10)
			a.cut(1)
		}

		// Four have an empty mount point, and three have nothing at that path.
		a.kill(authorities...)
		for i, id := range authorities {
			a.Local.Configure(id, localnet.NodeOptions{ArchiveDir: "cold"})
			a.must(errors.Join(os.Mkdir(hidden(id), 0o700), os.WriteFile(filepath.Join(hidden(id), "this-is-the-archive"), nil, 0o600)))
			if i < 4 {
				a.must(os.Mkdir(mountPoint(id), 0o700))
			}
		}
		a.start(authorities...)
		for range 9 {
			tradeForADay()
		}
		awaitLogged("archive_dir has no file named this-is-the-archive")
		awaitMissing("the days in the data folder to count", false)
		for _, id := range authorities {
			a.must(os.MkdirAll(mountPoint(id), 0o700))
			if a.logged(id, "moved history") > 0 || blob.HasAny(mountPoint(id)) {
				a.failf("%s has moved history to the mount point", id)
			}
		}

		exchange()
		awaitLogged("moved history")
		awaitMissing("the days to count once the storage is mounted", false)

		exchange()
		awaitMissing("days to be reported missing while the storage is away", true)
		a.kill(authorities...)
		a.start(authorities...)
		tradeForADay()
		awaitMissing("days to be reported missing after a start without the storage", true)

		exchange()
		awaitMissing("the days to count once the storage is back", false)
		a.patiently(func() {
			if f := a.audited(); f.Settled != 100 {
				a.failf("the audit found %+v", f)
			}
		})
	})
}
