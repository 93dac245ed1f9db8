package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

var errDivided = errors.New("a history that is exported a day at a time is audited on one host, without shards' reports")

// findDays gives each audit log its parts, in a history that was exported a day at a time. It leaves out those up to a cycle.
func (a *Audit) findDays(after uint64) (err error) {
	a.days, err = daily.Days(a.dir, after)
	if err != nil || len(a.days) == 0 {
		return err
	}
	a.Size = 0
	for _, r := range a.replayedLogs {
		r.parts = daily.Parts(a.dir, a.days, r.name)
		for _, path := range r.parts {
			if info, err := os.Stat(path); err == nil { // Any error is met again when it is read.
				a.Size += info.Size()
			}
		}
		if first := a.days[0]; after == 0 && daily.Exists(first.BaseFile(r.name)) {
			a.start = Start{Base: first.Cycle, After: first.Cycle}
		}
	}
	return nil
}

// inDays reports whether the audit log is read from the days' folders.
func (r *replayedLog) inDays() bool { return len(r.audit.days) > 0 && !daily.Exists(r.path) }

// wholeCycles reports whether one manifest says where all the audit logs end.
func (a *Audit) wholeCycles() bool {
	return !slices.ContainsFunc(a.replayedLogs, func(r *replayedLog) bool { return !r.inDays() })
}

// checkUse refuses what cannot be done with this kind of history.
func (a *Audit) checkUse() error {
	switch {
	case len(a.days) > 0 && slices.ContainsFunc(a.shards, func(s *shardPart) bool { return s.reportPath != "" }):
		return errDivided
	case (a.results != "" || a.start.After > 0) && !a.wholeCycles():
		return fmt.Errorf("%s has audit logs that were not exported a day at a time, so no base or result goes with it", a.dir)
	case a.start.After > 0 && (a.loss != nil || a.extension != nil):
		return errors.New("a recovery, or a comparison with an earlier export, needs an audit from the genesis")
	case a.balancesOf != nil && *a.balancesOf < a.start.After:
		return fmt.Errorf("this audit begins at the end of cycle %d, so it has no balances of cycle %d", a.start.After, *a.balancesOf)
	}
	return nil
}

// noteIn notes a finding about one of a day's files.
func (r *replayedLog) noteIn(path string, err error) {
	if r.finding == nil {
		r.blame(Finding{}, err)
		r.finding.File, _ = filepath.Rel(r.audit.dir, path) // It lies there.
	}
}

// checkManifests holds each day's files against its manifest. The last day must be complete, and so must that of a base.
func (a *Audit) checkManifests() {
	for i, day := range a.days {
		manifest, err := day.Manifest()
		if errors.Is(err, daily.ErrDamaged) {
			a.replayedLogs[0].noteIn(day.ManifestFile(), err)
			return
		} else if err != nil {
			a.fail(err)
			return
		}
		isBase := day.Cycle == a.start.After
		for _, r := range a.replayedLogs {
			entry, listed := manifest.Of(r.name)
			if !r.inDays() || !listed && !isBase && i < len(a.days)-1 && !daily.Exists(day.Part(r.name)) {
				continue
			}
			r.checkEntry(day, manifest)
			if isBase {
				r.base = entry
				r.start = auditlog.Place{Head: entry.Head}
			}
		}
	}
}

func (r *replayedLog) checkEntry(day daily.Day, manifest daily.Manifest) {
	net := r.audit.genesis
	header, file, err := r.open([]string{day.Part(r.name)}) // It has the handovers that lead to the manifest's roster.
	if err != nil {
		r.noteIn(day.Part(r.name), err)
		return
	}
	defer file.Close()
	entry, listed := manifest.Of(r.name)
	council, _ := manifest.Of(auditlog.Council)
	switch {
	case !listed:
		r.noteIn(day.ManifestFile(), fmt.Errorf("it does not list %s", r.name.File()))
	case entry.Verify(net) != nil:
		r.noteIn(day.ManifestFile(), fmt.Errorf("no quorum has signed what it says of %s", r.name.File()))
	case r.name.Group == protocol.Council && entry.Height != council.Height:
		r.noteIn(day.ManifestFile(), fmt.Errorf("it has %s end at another block than the council", r.name.File()))
	case header.Salvage != nil || header.SignedHead.Claim != entry.End.SignedHead(net, r.name.Group):
		r.noteIn(day.Part(r.name), errors.New("it does not end where the manifest says"))
	}
}

// checkLastCycle holds the council and the ledgers to the cycle for which they have signed in the last manifest.
func (a *Audit) checkLastCycle(own []*replayedLog) {
	for _, r := range own {
		if r.inDays() && r.cycle-1 != a.lastCycle() {
			r.note(&Finding{Cycle: r.cycle, What: fmt.Sprintf("it ends here, though its manifest is of cycle %d", a.lastCycle())})
		}
	}
}

func (a *Audit) lastCycle() uint64 { return a.days[len(a.days)-1].Cycle }
