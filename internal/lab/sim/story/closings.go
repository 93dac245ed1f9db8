package story

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

// KeepClosingStates has each new world keep what [World.ClosingStates] needs, which doubles its records. Set it before any test runs.
var KeepClosingStates bool

// A diary has what a state machine and its audit log have written, in order, and its state after each block that ended a cycle.
type diary struct {
	name   auditlog.Name
	log    *auditlog.Log
	series archive.Series
	writes []func(*archive.Archive)
	states []ClosingState
}

// A ClosingState is one that a node would keep if the day ended with its cycle.
type ClosingState struct {
	daily.Closing
	Snapshot []byte
	// Forge, unless it is nil, may add records before they are bound into volumes.
	Forge func(*archive.Archive)

	writes      int
	today, from protocol.Date
}

func (w *World) newDiary(name auditlog.Name) *diary {
	if !KeepClosingStates {
		return nil
	}
	if w.diaries == nil {
		w.diaries = map[auditlog.Name]*diary{}
	}
	w.diaries[name] = &diary{name: name}
	return w.diaries[name]
}

func (d *diary) of(records machine.Records) machine.Records {
	if d == nil {
		return records
	}
	return noted{Records: records, diary: d}
}

// Wrote reports whether an audit log is still the world's own, and leads to its closing states.
func (w *World) Wrote(name auditlog.Name) bool {
	d := w.diaries[name]
	return d != nil && (d.log == nil || d.log == w.AuditLogs[name])
}

type noted struct {
	machine.Records
	diary *diary
}

func (n noted) Put(key, value []byte) {
	n.Records.Put(key, value)
	key = bytes.Clone(key)
	value = bytes.Clone(value)
	n.diary.writes = append(n.diary.writes, func(a *archive.Archive) { a.Put(key, value) })
}

func (n noted) Keep(blob protocol.Hash) {
	n.diary.writes = append(n.diary.writes, func(a *archive.Archive) { a.Keep(blob) })
}

func (n noted) KeepReadable(blob protocol.Hash, beginning []byte) {
	n.Records.KeepReadable(blob, beginning)
	n.Keep(blob)
}

func (d *diary) note(m interface{ Snapshot() []byte }, height uint64, log *auditlog.Log) {
	if d == nil {
		return
	}
	d.log = log
	s := ClosingState{Closing: daily.Closing{Name: d.name, Height: height, Head: log.Head()}}
	switch m := m.(type) {
	case machine.Settler:
		s.Cycle = m.Settled()
	case interface{ Open() uint64 }:
		s.Cycle = m.Open() - 1
	}
	if s.Cycle == 0 || len(d.states) > 0 && d.states[len(d.states)-1].Cycle == s.Cycle {
		return
	}
	s.Snapshot = m.Snapshot()
	s.writes = len(d.writes)
	s.today, s.from = m.(machine.Dated).Days()
	if s.from != 0 {
		s.from = s.from.AddDays(-1)
	}
	d.series = auditlog.Series(m)
	d.states = append(d.states, s)
}

// DraftsEveryBook reports whether [World.DraftEveryBook] was called. The council's records show that.
func (w *World) DraftsEveryBook() bool { return w.draftsEveryBook }

// ClosingStates returns one for each block in which a state machine has ended a cycle.
func (w *World) ClosingStates(name auditlog.Name) []ClosingState {
	return append([]ClosingState{}, w.diaries[name].states...)
}

// ExportClosingStates writes some of one state machine's in a folder, as the exports of a daily history would have.
func (w *World) ExportClosingStates(dir string, states []ClosingState) {
	w.t.Helper()
	if len(states) == 0 {
		return
	}
	d, blobs := w.diaries[states[0].Name], map[protocol.Hash][]byte{}
	must := func(err error) {
		if err != nil {
			w.t.Fatal(err)
		}
	}
	records, err := archive.Open(w.t.TempDir(), must)
	must(err)
	defer records.Close()
	records.Series = d.series
	put := func(more ...[]byte) (hashes []protocol.Hash, _ error) {
		for _, blob := range more {
			hashes = append(hashes, sha256.Sum256(blob))
			blobs[sha256.Sum256(blob)] = blob
		}
		return hashes, nil
	}
	source := func(hashes []protocol.Hash, take func([]byte) error) error {
		for _, hash := range hashes {
			must(take(blobs[hash]))
		}
		return nil
	}
	var earlier archive.Contents
	written := 0
	for _, s := range states {
		for ; written < s.writes; written++ {
			d.writes[written](records)
		}
		if s.Forge != nil {
			s.Forge(records)
		}
		contents, err := earlier.Extend(records.Seal(), uint32(s.today), uint32(s.from), put)
		must(err)
		state := daily.State{Contents: contents, Checkpoint: append(s.Head.Append(contents.Append(wire.AppendUint(nil, s.Height))), s.Snapshot...)}
		signed := daily.Signed{Closing: s.Describe(state.Checkpoint)}
		signed.Attestation = w.AttestIn(0, signed.Claim(w.Net))
		signed.Attestation.Epoch = w.Net.Epoch()
		var file bytes.Buffer
		must(daily.Write(&file, w.Net, signed, state, earlier, false, source))
		must(os.WriteFile(filepath.Join(dir, daily.ClosingName(s.Name, s.Head.AuditRecords)), file.Bytes(), 0o600))
		earlier = contents
	}
}
