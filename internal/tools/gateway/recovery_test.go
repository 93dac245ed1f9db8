package gateway

import (
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/test/knownbug"
)

// export returns what recovers the council, with the seals that it has now and no records.
func (c *fakeCouncil) export() (recoverIt func()) {
	var folders []client.SealedFolder
	c.with(func() { folders = slices.Clone(c.folders) })
	return func() {
		c.with(func() {
			c.folders = slices.Clone(folders)
			c.records = nil
			c.epoch.Add(1)
		})
	}
}

// startWaiting has the instruction P await approval, and two persons who could unlock the folder.
func startWaiting(t *testing.T) *fixture {
	f := start(t, withVenue)
	f.addPerson("olive", Read, Approve)
	f.addPerson("peter", Read, Approve)
	f.give("P", largePayment, "awaiting_approval")
	return f
}

func (f *fixture) vouchAs(name string) (done bool) {
	f.Helper()
	u, err := UnlockLatest(f.Context(), f.store, name, password, f.now())
	f.must(err)
	return u.Done
}

func (f *fixture) declineP() {
	f.Helper()
	f.ask(Approve, "Decline", `{"reference": "P"}`, 200, "declined")
}

func (f *fixture) cannotApproveP() {
	f.Helper()
	f.ask(Approve, "Approve", `{"reference": "P"}`, 400, "NOT_AWAITING_APPROVAL")
	f.signatures(0, f.key.askedForBars.Load())
}

func TestABackupIsLockedThoughARecoveryHasLostTheLaterSeals(t *testing.T) {
	for name, exportsLater := range map[string]bool{"a backup with the recovered seal": true, "a backup that is ahead of it": false} {
		t.Run(name, func(t *testing.T) {
			f := startWaiting(t)
			recoverCouncil := f.council.export()
			f.give("Q", largePayment, "awaiting_approval")
			if exportsLater {
				recoverCouncil = f.council.export()
			}
			backup, latest := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "latest")
			f.whileStopped(func() { f.copyFolder(backup, f.dir) })
			f.declineP()
			f.whileStopped(func() {
				recoverCouncil()
				f.copyFolder(latest, f.dir)
				f.copyFolder(f.dir, backup)
			})
			f.give("R", largePayment, "FOLDER_LOCKED")
			f.isPowerless("FOLDER_LOCKED")

			// It has sealed nothing, so the latest copy can still go on, with all that it has open.
			f.whileStopped(func() { f.copyFolder(f.dir, latest) })
			f.give("Q", largePayment, "FOLDER_LOCKED")
			for range 2 {
				if f.vouchAs("olive") {
					t.Fatal("one person has unlocked it")
				}
			}
			f.give("Q", largePayment, "FOLDER_LOCKED")
			if !f.vouchAs("peter") {
				t.Fatal("two persons have not unlocked it")
			}
			f.cannotApproveP()
			f.give("R", largePayment, "awaiting_approval")
			f.whileStopped(func() {})
			f.ask(Approve, "Approve", `{"reference": "Q"}`, 200, "jammed")

			f.whileStopped(func() { f.copyFolder(f.dir, backup) })
			f.isPowerless("FOLDER_LOCKED")
			if _, err := UnlockLatest(t.Context(), f.store, "olive", password, f.now()); err == nil {
				t.Error("a person may vouch for a copy that is known to be behind")
			}
		})
	}
}

func TestALoneGatewayThatRunsThroughARecoveryGoesOn(t *testing.T) {
	f := startWaiting(t)
	recoverCouncil := f.council.export()
	f.declineP()
	recoverCouncil()
	f.cannotApproveP()
	f.whileStopped(func() {})
	f.give("Q", largePayment, "awaiting_approval")
	f.whileStopped(recoverCouncil)
	f.give("Q", largePayment, "FOLDER_LOCKED") // Each recovery counts.
}

func TestANewFolderIsNotLockedByAnEarlierRecovery(t *testing.T) {
	f := start(t)
	f.whileStopped(f.council.export())
	f.give("P", largePayment, "awaiting_approval")
	f.whileStopped(func() {})
	f.give("Q", largePayment, "awaiting_approval")
}

func TestAFullUnlockAfterARecoveryClosesWhatWasOpen(t *testing.T) {
	f := startWaiting(t)
	f.whileStopped(f.council.export())
	f.give("P", largePayment, "FOLDER_LOCKED")
	if f.agree("olive").Done || f.vouchAs("peter") {
		t.Fatal("two persons who disagree have unlocked it")
	}
	f.unlock()
	f.whileStopped(func() {})
	f.give("P", largePayment, `"closed"`)
	f.give("Q", largePayment, "awaiting_approval")
}

func TestTwoHostsWaitForTwoPersonsAfterARecovery(t *testing.T) {
	for name, missesADecision := range map[string]bool{"in step": false, "one has missed a decision": true} {
		t.Run(name, func(t *testing.T) {
			f := startWaiting(t)
			other := f.otherHost()
			other.give("Q", largePayment, "awaiting_approval")
			f.give("R", largePayment, "awaiting_approval")
			f.sameLog(other)
			recoverCouncil := f.council.export()
			if missesADecision {
				other.line.cut.Store(true)
				f.declineP()
			}
			recoverCouncil()
			other.line.cut.Store(false)
			other.isPowerless("FOLDER_LOCKED")
			f.give("S", largePayment, "FOLDER_LOCKED")
			f.vouchAs("olive")
			f.vouchAs("peter")
			f.give("S", largePayment, "awaiting_approval")
			if missesADecision { // Its records are lost.
				other.give("S", largePayment, "FOLDER_LOCKED")
				f.cannotApproveP()
			} else {
				f.must(other.sealer.sealAll(t.Context()))
				other.give("U", largePayment, "awaiting_approval")
			}
		})
	}
}

func TestAGatewayThatWasCutOffIsLockedThoughItNeverSawTheOtherHost(t *testing.T) {
	knownbug.Expect(t, "backup-acts-after-a-recovery", `awaiting_approval`, func(t *testing.T) {
		f := startWaiting(t)
		recoverCouncil := f.council.export()
		f.line.cut.Store(true)
		f.otherHost().declineP()
		recoverCouncil()
		f.line.cut.Store(false)
		f.give("R", largePayment, "FOLDER_LOCKED")
	})
}
