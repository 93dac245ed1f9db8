package audit_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// A diary plays a world's history again as nodes would, and has a base after every cycle, so that a day may end anywhere.
type diary struct {
	t     *testing.T
	w     *story.World
	blobs map[protocol.Hash][]byte
	bases map[auditlog.Name][]auditlog.Base // by cycle, from 1
}

// nodeRecords are a node's, but for the blobs.
type nodeRecords struct {
	*archive.Archive
	d *diary
}

func (r nodeRecords) KeepReadable(blob protocol.Hash, _ []byte) { r.Keep(blob) }

func (r nodeRecords) Read(e machine.Excerpt) []byte {
	blob, _ := r.d.fetch(e.Blob)
	return blob[e.Offset:][:e.Size]
}

func (d *diary) fetch(hash protocol.Hash) ([]byte, error) {
	if blob, ok := d.blobs[hash]; ok {
		return blob, nil
	}
	return d.w.Blob(hash)
}

func (d *diary) put(blobs ...[]byte) (hashes []protocol.Hash, _ error) {
	for _, blob := range blobs {
		hashes = append(hashes, sha256.Sum256(blob))
		d.blobs[sha256.Sum256(blob)] = blob
	}
	return hashes, nil
}

func diaryOf(t *testing.T, w *story.World, draftsEveryBook bool) *diary {
	d := &diary{t: t, w: w, blobs: map[protocol.Hash][]byte{}, bases: map[auditlog.Name][]auditlog.Base{}}
	for i := range w.Shards {
		keepBases(d, auditlog.Shard(i), func(r machine.Records) *intake.Shard { return intake.NewShard(w.Net, i, r) }, func(s *intake.Shard) uint64 { return s.Open() - 1 })
	}
	for _, g := range protocol.Ledgers {
		keepBases(d, auditlog.Ledger(g), func(r machine.Records) *ledger.Ledger { return ledger.New(w.Net, g, r) }, (*ledger.Ledger).Settled)
	}
	keepBases(d, auditlog.Council, func(r machine.Records) council.Inline {
		c := council.Inline{Council: council.New(w.Net, r), Contributions: w.Intake}
		if draftsEveryBook {
			c.DraftEveryBook()
		}
		return c
	}, council.Inline.Settled)
	return d
}

func keepBases[M interface {
	machine.StateMachine[Out]
	machine.Dated
}, Out any](d *diary, name auditlog.Name, build func(machine.Records) M, lastCycle func(M) uint64) {
	t := d.t
	records, err := archive.Open(t.TempDir(), func(err error) { t.Error(err) })
	must(t, err)
	defer records.Close()
	m := build(nodeRecords{Archive: records, d: d})
	records.Series = auditlog.Series(m)
	blocks, err := auditlog.NewReader(bytes.NewReader(file(t, d.w, name)), d.w.Net, name)
	must(t, err)
	var contents archive.Contents
	for b, err := blocks.Next(); err != io.EOF; b, err = blocks.Next() {
		must(t, err)
		loaded, err := b.Load(d.w.Net, name.Group, m.Reads)
		must(t, err)
		m.Apply(b.Height, loaded.Entries)
		if lastCycle(m) == uint64(len(d.bases[name])) {
			continue
		}
		snapshot := m.Snapshot()
		today, from := m.Days()
		if from != 0 {
			from = from.AddDays(-1)
		}
		contents, err = contents.Extend(records.Seal(), uint32(today), uint32(from), d.put)
		must(t, err)
		checkpoint := append(blocks.Head().Append(contents.Append(wire.AppendUint(nil, b.Height))), snapshot...)
		hashes, _ := d.put(checkpoint)
		for cycle := uint64(len(d.bases[name])) + 1; cycle <= lastCycle(m); cycle++ {
			d.bases[name] = append(d.bases[name], auditlog.Base{
				Name: name, Cycle: cycle, Head: blocks.Head(), End: blocks.Head(), Height: b.Height, Size: uint64(len(checkpoint)), Hash: hashes[0],
			})
		}
	}
}

func (d *diary) attest(claim protocol.Claim, signers ...int) protocol.Attestation {
	a := d.w.AttestIn(0, claim, signers...)
	a.Epoch = d.w.Net.Epoch()
	return a
}

func (d *diary) base(name auditlog.Name, cycle uint64) auditlog.Base {
	base := d.bases[name][cycle-1]
	if name.Group == protocol.Council {
		base.Height = d.bases[auditlog.Council][cycle-1].Height
		base.End = d.w.AuditLogs[name].HeadBy(base.Height, base.Head)
	}
	return base
}

// export adds a day to a history. If it ends where it begins, it has the bases.
func (d *diary) export(history string, after, cycle uint64) daily.Day {
	day := daily.DayIn(history, cycle)
	must(d.t, os.MkdirAll(day.Dir, 0o700))
	var manifest daily.Manifest
	for name, log := range d.w.AuditLogs {
		base, from := d.base(name, cycle), auditlog.Head{}
		if after == cycle {
			var data bytes.Buffer
			must(d.t, daily.WriteBase(&data, name, d.blobs[base.Hash], d.fetch))
			must(d.t, os.WriteFile(day.BaseFile(name), data.Bytes(), 0o600))
			from = base.Head
		} else if after > 0 {
			from = d.base(name, after).End
		}
		data := bytes.NewBuffer(auditlog.Header(d.w.Net, d.attest(base.End.SignedHead(d.w.Net, name.Group))))
		must(d.t, log.CopyAfter(data, from.AuditRecords, base.End.AuditRecords, d.w.Blob))
		must(d.t, os.WriteFile(day.Part(name), data.Bytes(), 0o600))
		manifest = append(manifest, daily.Entry{Base: base, Attestation: d.attest(base.Claim(d.w.Net))})
	}
	must(d.t, os.WriteFile(day.ManifestFile(), manifest.Encode(), 0o600))
	return day
}

// audit lists the balances of a cycle. It keeps its result unless results is empty, and goes on from one unless after is zero.
func (d *diary) audit(history, results string, after protocol.Key, cycle uint64) (*audit.Report, error) {
	network, err := protocol.NewNetwork(d.w.Net.Genesis)
	must(d.t, err)
	a, err := audit.New(network, history)
	must(d.t, err)
	if results != "" {
		must(d.t, a.KeepResult(results))
	}
	if after != (protocol.Key{}) {
		if err := a.GoOnFrom(after); err != nil {
			return nil, err
		}
	}
	a.ListBalances(cycle)
	a.ListIssuance()
	return a.Run(d.t.Context())
}

func (d *diary) mustPass(history, results string, after protocol.Key, cycle uint64) *audit.Report {
	d.t.Helper()
	report, err := d.audit(history, results, after, cycle)
	if err != nil || !report.Passed {
		d.t.Fatalf("up to cycle %d: %v, %v", cycle, report, err)
	}
	return report
}

// checkDays ends days at random cycles. Audits that each see one day must come to what one audit of them all does. So must those from a base, as far as they say.
func (d *diary) checkDays(random *rand.Rand) {
	t, last := d.t, d.w.Council.Settled()
	ends := []uint64{last}
	for range 3 {
		ends = append(ends, 1+random.Uint64N(last))
	}
	slices.Sort(ends)
	ends = slices.Compact(ends)
	all, results := t.TempDir(), t.TempDir()
	var fromGenesis, fromBase audit.Report
	var issued []audit.Issue
	for i, end := range ends {
		alone, after := t.TempDir(), append([]uint64{0}, ends...)[i]
		d.export(all, after, end)
		d.export(alone, after, end)
		fromGenesis = *d.mustPass(alone, results, fromGenesis.Result, end)
		issued = append(issued, fromGenesis.Figures.Issuance...)
		if i == 0 {
			alone = t.TempDir()
			d.export(alone, end, end)
		}
		fromBase = *d.mustPass(alone, results, fromBase.Result, end)
		story.Want(t, "the balances from a base", fromBase.Figures.Balances, fromGenesis.Figures.Balances)
		story.Want(t, "the last commit from a base", fromBase.Figures.LastCommit, fromGenesis.Figures.LastCommit)
		if text := fromBase.String(); !strings.Contains(text, fmt.Sprint("NOT CHECKED: anything up to cycle ", ends[0], ".")) || strings.Contains(text, "the genesis") {
			t.Fatal(text)
		}
	}
	slices.SortStableFunc(issued, func(a, b audit.Issue) int { return strings.Compare(b.Ledger, a.Ledger) })
	fromGenesis.Figures.Issuance = issued
	story.Want(t, "the figures of one day after another", fromGenesis.Figures, d.mustPass(all, "", protocol.Key{}, last).Figures)
}

func TestDaysAddUpToTheWholeHistory(t *testing.T) {
	t.Parallel()
	diaryOf(t, eventful(t), false).checkDays(rand.New(rand.NewPCG(1, 1)))
}

// spoilEach changes each file in turn, in several ways, and puts it back after each look.
func spoilEach(t *testing.T, pattern string, look func(what string)) {
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		t.Fatal("there is no ", pattern)
	}
	for _, path := range paths {
		sound, err := os.ReadFile(path)
		must(t, err)
		flipped := func(at int) []byte { return slices.Concat(sound[:at], []byte{sound[at] ^ 1}, sound[at+1:]) }
		for i, spoilt := range [][]byte{flipped(min(60, len(sound)-1)), flipped(len(sound) / 2), flipped(len(sound) - 2), sound[:len(sound)-1], append(slices.Clip(sound), 0)} {
			must(t, os.WriteFile(path, spoilt, 0o600))
			look(fmt.Sprint("change ", i, " of ", path))
		}
		must(t, os.Remove(path))
		look("the loss of " + path)
		must(t, os.WriteFile(path, sound, 0o600))
	}
}

func TestAChangedBaseOrManifestIsAFinding(t *testing.T) {
	t.Parallel()
	d, history := diaryOf(t, eventful(t), false), t.TempDir()
	first := d.export(history, 2, 2)
	middle := d.export(history, 2, 3)
	d.export(history, 3, 4)
	d.mustPass(history, "", protocol.Key{}, 4)
	wantFinding := func(what string) {
		if report, err := d.audit(history, "", protocol.Key{}, 4); err != nil || report.Passed {
			t.Errorf("after %s: %v, %v", what, report, err)
		}
	}
	spoilEach(t, filepath.Join(history, "*", "manifest"), wantFinding)
	spoilEach(t, filepath.Join(history, "*", "*.tape"), wantFinding)
	spoilEach(t, filepath.Join(history, "*", "[cr]*.base"), wantFinding)
	spoilEach(t, filepath.Join(history, "*", "shard-0.base"), wantFinding)

	manifest, err := first.Manifest()
	must(t, err)
	for what, forge := range map[string]func(*daily.Entry){
		"too few signatures": func(e *daily.Entry) { e.Attestation = d.attest(e.Claim(d.w.Net), 0, 1) },
		"another checkpoint": func(e *daily.Entry) { e.Hash = d.base(e.Name, 3).Hash },
		"a head's signature": func(e *daily.Entry) { e.Attestation = d.attest(e.End.SignedHead(d.w.Net, e.Name.Group)) },
	} {
		forged := slices.Clone(manifest)
		forge(&forged[0])
		must(t, os.WriteFile(first.ManifestFile(), forged.Encode(), 0o600))
		wantFinding(what)
	}
	must(t, os.WriteFile(first.ManifestFile(), manifest.Encode(), 0o600))
	must(t, os.RemoveAll(middle.Dir))
	wantFinding("the loss of a day")
}

func TestNoAuditGoesOnFromAChangedResultOrAnotherHistory(t *testing.T) {
	t.Parallel()
	d := diaryOf(t, eventful(t), false)
	history, results := t.TempDir(), t.TempDir()
	d.export(history, 0, 2)
	result := d.mustPass(history, results, protocol.Key{}, 2).Result
	story.Want(t, "the result of the same audit", d.mustPass(history, t.TempDir(), protocol.Key{}, 2).Result, result)
	d.export(history, 2, 3)
	paths, _ := filepath.Glob(filepath.Join(results, "*"))
	for _, path := range paths {
		sound, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, append(slices.Clone(sound[:len(sound)-1]), sound[len(sound)-1]^1), 0o600))
		if report, err := d.audit(history, results, result, 3); err == nil || !strings.Contains(err.Error(), "has been changed") {
			t.Errorf("after a change of %s: %v, %v", path, report, err)
		}
		must(t, os.WriteFile(path, sound, 0o600))
	}
	result = d.mustPass(history, results, result, 3).Result

	w := small(t)
	w.Settle()
	w.Settle()
	fork, forked := diaryOf(t, w, false), t.TempDir()
	fork.export(forked, 3, 4)
	if report, err := fork.audit(forked, results, result, 4); err != nil || report.Passed {
		t.Errorf("a history that forked before the result: %v, %v", report, err)
	}
}
