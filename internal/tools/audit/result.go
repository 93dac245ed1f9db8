package audit

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const (
	resultPrefix = "result-"
	// keptResults is how many the folder keeps. A recovery may need one from before the last.
	keptResults = 3
	// keptDigests is how many checked closing states of an audit log a result names.
	keptDigests = 64
)

// results is the auditor's own folder, in which each audit leaves what the next one needs. A result's file is a title, the result,
// and the auditor's signature of their hash. It names the closing states at which it was left, and the files of the audit's own records.
type results struct {
	dir string
	key edsig.Signer
	// numbers has those of the results in the folder, in order.
	numbers []uint64
	// earlier is nil if the audit does not go on from any.
	earlier     *result
	earlierPath string
	readOnly    bool
}

func (r *results) leaves() bool { return r != nil && !r.readOnly }

func (r *results) path(number uint64) string {
	return filepath.Join(r.dir, fmt.Sprintf("%s%06d", resultPrefix, number))
}

type result struct {
	genesis protocol.Hash
	// unchecked is as in [Start].
	unchecked *uint64
	logs      map[string]*keptLog // by file
	// ends has the signed head of each audit log, which the next audit's must extend.
	ends map[string]protocol.Claim
}

// A keptLog is what the audit knew of one audit log at a closing state, besides what that has.
type keptLog struct {
	// after counts the audit records before the closing state. checked ends with its digest, after those of some earlier ones.
	after   uint64
	checked []protocol.Hash

	attestations uint64
	epoch        uint32
	mandates     protocol.Hash // a shard's vetter's
	books        []byte
	runs         map[protocol.Date][]runName
}

func (k *keptLog) digest() protocol.Hash { return k.checked[len(k.checked)-1] }

// resultTitle names the shape of the books. A release that keeps others cannot go on from these.
func resultTitle() []byte {
	return fmt.Appendf(nil, "korvane audit result 1 %x\n", shapeOf(new(result), new(shardAudit), new(councilAudit), new(ledgerAudit), new(protocol.Terms)))
}

// UseResults has the audit go on from the latest result in a folder, if that has one, and leave its own there if it passes.
// A result is believed, so the auditor's own key must have signed it. Call it before the other methods.
func (a *Audit) UseResults(dir string, auditor edsig.Signer) error {
	if err := disk.MkdirAll(dir); err != nil {
		return err
	}
	if err := a.listResults(dir, auditor); err != nil || len(a.results.numbers) == 0 {
		return err
	}
	return a.goOnFrom(a.results.numbers[len(a.results.numbers)-1])
}

// ErrNoResult says that a folder has no result that is so old.
var ErrNoResult = errors.New("it has no such result")

// ReadResults is UseResults for an audit that leaves none. It passes over so many of the latest.
func (a *Audit) ReadResults(dir string, auditor edsig.Signer, back int) error {
	if err := a.listResults(dir, auditor); err != nil {
		return err
	}
	a.results.readOnly = true
	numbers := a.results.numbers
	if back >= len(numbers) {
		return fmt.Errorf("%s: %w", dir, ErrNoResult)
	}
	return a.goOnFrom(numbers[len(numbers)-1-back])
}

func (a *Audit) listResults(dir string, auditor edsig.Signer) error {
	a.results = &results{dir: dir, key: auditor}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if number, err := strconv.ParseUint(strings.TrimPrefix(file.Name(), resultPrefix), 10, 64); err == nil && file.Name() == filepath.Base(a.results.path(number)) {
			a.results.numbers = append(a.results.numbers, number)
		}
	}
	slices.Sort(a.results.numbers)
	return err
}

func (a *Audit) goOnFrom(number uint64) error {
	path := a.results.path(number)
	earlier, err := readResult(path, a.results.key.Public())
	if err == nil && earlier.genesis != a.genesis.ID {
		err = fmt.Errorf("it is of genesis %x, and not of %x", earlier.genesis[:], a.genesis.ID[:])
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if len(earlier.ends) > len(a.replayedLogs) && !a.results.readOnly {
		return fmt.Errorf("%s is of an audit of all the groups: name another folder of results", path)
	}
	a.results.earlier = earlier
	a.results.earlierPath = path
	a.unbooked = earlier.unchecked != nil
	for _, r := range a.replayedLogs {
		end, audited := earlier.ends[r.name.File()]
		if !audited {
			return fmt.Errorf("%s is of an audit without %s: name another folder of results", path, r.name.File())
		}
		r.earlier = append(r.earlier, &earlierEnd{dir: path, claim: end})
		var from *daily.ClosingFile
		if kept := earlier.logs[r.name.File()]; kept != nil {
			i := slices.IndexFunc(r.files.Closings, func(c daily.ClosingFile) bool { return c.After == kept.after })
			if i < 0 {
				return fmt.Errorf("%s goes on from %s, which %s lacks", path, daily.ClosingName(r.name, kept.after), a.dir)
			}
			from = &r.files.Closings[i]
			r.days.earlier = kept
		}
		if err := r.beginAt(from); err != nil {
			return err
		}
	}
	return nil
}

func readResult(path string, auditor protocol.Key) (*result, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	signed := file[:max(0, len(file)-ed25519.SignatureSize)]
	if len(signed) == 0 || !edsig.VerifyOnce(auditor, resultDigest(signed), edsig.Signature(file[len(signed):])) {
		return nil, errors.New("it is damaged, or your key has not signed it: remove it to go on from the one before")
	}
	data, known := bytes.CutPrefix(signed, resultTitle())
	r := new(result)
	if !known || readBooks(data, r, nil) != nil {
		return nil, errors.New("it is of a release that kept other books: name a new folder of results")
	}
	return r, nil
}

// resultDigest has a label, since the auditor's key may sign other things.
func resultDigest(signed []byte) protocol.Hash {
	sum := sha256.Sum256(signed)
	return sha256.Sum256(append([]byte("korvane/4/audit-result"), sum[:]...))
}

// restoreBooks follows the restore of the state machine.
func (r *replayedLog) restoreBooks(p player) {
	kept := r.days.earlier
	if kept == nil {
		return
	}
	r.attestations = kept.attestations
	r.days.epoch = kept.epoch
	if r.vetter != nil {
		r.vetter.mandates = kept.mandates
	}
	r.records.must(readBooks(kept.books, p.books(), p.Network()))
	r.records.past = &pastRecords{dir: r.audit.results.dir, names: kept.runs}
	r.records.must(r.records.past.eachUndated(r.notes().recall))
}

// keep takes the audit log's part of the result, at its last closing state.
func (r *replayedLog) keep(p player, mandates protocol.Hash) {
	d, s := &r.days, r.records
	if !r.audit.results.leaves() {
		return
	}
	kept := &keptLog{
		after: d.last().Head.AuditRecords, checked: r.checked(), attestations: r.attestations, epoch: d.epoch, mandates: mandates,
		books: appendBooks(nil, p.keptBooks()), runs: map[protocol.Date][]runName{},
	}
	if d.earlier != nil {
		kept.runs = d.earlier.runs
	}
	if s.fresh != nil {
		runs, err := writeRuns(r.audit.results.dir, kept.runs, s.fresh.Seal())
		s.must(errors.Join(err, s.fresh.Close()))
		s.fresh = nil
		kept.runs = runs
	}
	d.kept = kept
}

// checked returns the digests of the last closing states that this audit or an earlier one has checked or begun at, oldest first.
func (r *replayedLog) checked() (digests []protocol.Hash) {
	d := &r.days
	if d.earlier != nil {
		digests = slices.Clone(d.earlier.checked)
	} else if d.from != nil {
		digests = append(digests, d.start.Digest())
	}
	for _, c := range d.all[:d.passed] {
		digests = append(digests, c.Digest())
	}
	return digests[max(0, len(digests)-keptDigests):]
}

// leaveResult completes the result of a sound history. One node's word is no place to go on from.
func (a *Audit) leaveResult(report *Report) error {
	to := a.results
	if !to.leaves() || len(report.Salvaged) > 0 {
		return nil
	}
	r := result{genesis: a.genesis.ID, logs: map[string]*keptLog{}, ends: map[string]protocol.Claim{}}
	if report.Start != nil {
		r.unchecked = report.Start.Unchecked
	}
	for _, log := range a.replayedLogs {
		r.logs[log.name.File()] = log.days.kept
		r.ends[log.name.File()] = log.signedHead.Claim
	}
	signed := appendBooks(resultTitle(), &r)
	signature, err := to.key.Sign(resultDigest(signed))
	if err != nil {
		return err
	}
	// One that has passed no closing state takes the place of the last, so that the folder's results are of different days.
	number, older := uint64(1), to.numbers
	if len(older) > 0 {
		number = older[len(older)-1]
		if report.ClosingStates != nil && report.ClosingStates.Checked > 0 {
			number++
		} else {
			older = older[:len(older)-1]
		}
	}
	report.Result = to.path(number)
	err = disk.WriteParts(report.Result, [][]byte{signed, signature[:]})
	for _, old := range older[:max(0, len(older)-keptResults+1)] {
		if err == nil {
			err = os.Remove(to.path(old))
		}
	}
	return err
}
