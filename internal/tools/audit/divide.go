package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A ShardResult describes one shard's report.
type ShardResult struct {
	Shard int `json:"shard"`
	// Hash is that of the report. It is the same wherever the same export of the shard is audited.
	Hash protocol.Key `json:"report_hash"`
	// Cycles counts those that the shard had closed.
	Cycles  uint64   `json:"cycles"`
	Saved   uint64   `json:"saved"`
	Finding *Finding `json:"finding,omitempty"`
}

func (c *conclusion) result(sum protocol.Hash) ShardResult {
	return ShardResult{Shard: c.Shard, Hash: sum, Cycles: c.closed(), Saved: c.Saved, Finding: c.Finding}
}

// A ShardsReport is the outcome of the audit of some shards. Passing says nothing yet of the rest of the history.
type ShardsReport struct {
	Passed  bool          `json:"shards_passed"`
	Genesis protocol.Key  `json:"genesis_hash"`
	Shards  []ShardResult `json:"shards"`
	Extends *Extension    `json:"extends,omitempty"`
}

// String gives the report in words.
func (r *ShardsReport) String() string {
	var text strings.Builder
	for _, s := range r.Shards {
		if s.Finding != nil {
			fmt.Fprintf(&text, "FAILED: %v\n", s.Finding)
		} else {
			fmt.Fprintf(&text, "Shard %d is sound in itself, with %d obligations and %d closed cycles. Its report is %x.\n", s.Shard, s.Saved, s.Cycles, s.Hash[:])
		}
	}
	if r.Passed {
		text.WriteString(r.Extends.String())
		text.WriteString("The audit is not complete until these reports have been audited with the council and the ledgers.\n")
	}
	return text.String()
}

// NewOfShards prepares to audit only some shards of the export in a folder, with [Audit.RunShards]. The folder need have no other part.
func NewOfShards(genesis *protocol.Network, dir string, shards []int) (*Audit, error) {
	a, err := newAudit(genesis, dir)
	for _, shard := range shards {
		if err == nil {
			err = a.addShard(shard)
		}
	}
	return a, err
}

// RunShards audits each shard by itself, and writes its report in a folder, signed by the auditor. An error says nothing about the history.
func (a *Audit) RunShards(ctx context.Context, reports string, auditor edsig.Signer) (*ShardsReport, error) {
	a.key = auditor
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	a.fail = fail
	if a.unbooked {
		return nil, errDivided
	}
	if err := disk.MkdirAll(reports); err != nil {
		return nil, err
	}
	a.skim(ctx)
	report := &ShardsReport{Passed: true, Genesis: a.genesis.ID, Shards: a.replayShards(ctx, reports)}
	for _, s := range report.Shards {
		report.Passed = report.Passed && s.Finding == nil
	}
	if report.Passed {
		report.Extends = a.extension
	}
	return report, context.Cause(ctx)
}

// A shardPart is one shard of an export, which is audited here unless it has a report already.
type shardPart struct {
	*replayedLog
	index int
	// reportPath is set if the shard was audited elsewhere.
	reportPath string
	report     *shardReport
}

// replayShards writes a report for each shard that has none. It works on no more shards at once than there are cores, so
// memory does not grow with their number.
func (a *Audit) replayShards(ctx context.Context, reports string) []ShardResult {
	var due []*shardPart
	for _, s := range a.shards {
		if s.report == nil {
			due = append(due, s)
		}
	}
	results, atOnce := make([]ShardResult, len(due)), max(1, min(len(due), cap(a.cores)))
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i, s := range due {
		s.stretchesAhead = max(2, 2*cap(a.cores)/atOnce)
		all.Go(func() (err error) {
			results[i], err = s.replay(ctx, filepath.Join(reports, ShardReportFile(s.index)))
			if err != nil {
				a.fail(err)
			}
			return nil
		})
	}
	_ = all.Wait() // Errors end the context.
	return results
}

func (s *shardPart) replay(ctx context.Context, path string) (_ ShardResult, err error) {
	out, err := createShardReport(path)
	if err != nil {
		return ShardResult{}, err
	}
	defer out.abandon()
	c := conclusion{Genesis: s.audit.genesis.ID, Shard: s.index}
	if s.finding == nil {
		s.records, err = newScratch(s.audit.fail)
		if err != nil {
			return ShardResult{}, err
		}
		played := newShard(s.replayedLog, s.index, out)
		if p := played.player(); s.begin(p) {
			s.run(ctx, p)
			if s.finding == nil && ctx.Err() == nil {
				c.Open = p.writeOpenCycle()
			}
		}
		if err := s.records.remove(); err != nil {
			return ShardResult{}, err
		}
		s.records = nil
		c.Header = auditlog.Header(s.audit.genesis, s.signedHead)
		c.Before = played.before
		c.Cycles = played.cycles
		c.Governed = played.governed
		c.Amendments = marksOf(played.Network())
		c.Saved = played.saved
		c.Signatures = played.signatures
		c.Attestations = s.attestations
	}
	if ctx.Err() != nil {
		return ShardResult{}, ctx.Err() // What the audit log seems to lack was only not read.
	}
	c.Finding = s.finding
	sum, err := out.finish(c, s.audit.key)
	return c.result(sum), err
}

// UseReports has the audit take a shard's report from a folder, if that has one, in place of auditing the shard.
// A report is believed, so the auditor's own key must have signed it.
func (a *Audit) UseReports(dir string, auditor edsig.Signer) error {
	a.key = auditor
	if _, err := os.ReadDir(dir); err != nil {
		return err
	}
	for _, s := range a.shards {
		path := filepath.Join(dir, ShardReportFile(s.index))
		if _, err := os.Stat(path); err == nil {
			s.reportPath = path
			a.Size -= s.size
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// takeReport stands in for the skim of a shard that was audited elsewhere. The signed head is verified again, so that
// it is held to the latest roster of the whole export. If the shard's audit log is here too, it must be the same.
func (s *shardPart) takeReport(ctx context.Context) (err error) {
	s.report, err = s.audit.openShardReport(s.reportPath, s.index)
	if err != nil {
		return err
	}
	if s.report.Header == nil {
		return s.takeDamage(ctx)
	}
	header, err := auditlog.NewReader(bytes.NewReader(s.report.Header), s.audit.genesis, s.name)
	if err != nil {
		s.note(&Finding{What: err.Error()})
		return nil
	}
	if len(s.files.Parts) > 0 {
		s.skim(ctx)
		if s.finding == nil && s.signedHead.Claim != header.SignedHead.Claim {
			return fmt.Errorf("%s is of another export than %s; audit that shard again", s.reportPath, s.path())
		}
		return nil
	}
	s.signedHead = header.SignedHead
	return nil
}

// takeDamage is takeReport for a report of an audit log that was missing or damaged. If the one here is whole, that was another copy.
func (s *shardPart) takeDamage(ctx context.Context) error {
	s.skim(ctx)
	s.checkSigners(ctx)
	if s.finding == nil {
		return fmt.Errorf("%s is of another copy than %s, which is whole; audit that shard again", s.reportPath, s.path())
	}
	s.finding = nil
	s.note(cmp.Or(s.report.Finding, &Finding{What: "its report has no signed head"}))
	return nil
}
