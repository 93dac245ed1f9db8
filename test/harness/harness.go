// Package harness is what the tests on real processes share. It builds the
// program once, plays a workload against 15 processes of it, and holds the
// record against the promises.
//
//	func TestMain(m *testing.M) { harness.Main(m) }
//
//	func TestSomething(t *testing.T) {
//		t.Parallel()
//		harness.Play(t, harness.Workload(t, generate.Messy, nil), harness.Options{})
//	}
//
// A run that fails leaves its workload, record, logs and disks behind, and says where.
//
// Most such tests belong to the long suites, which test/long runs. Their files have the
// build tag "long", and their TestMain calls [MainLong].
package harness

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/check"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// nodeCores makes nodes behave alike on hosts of any size.
const nodeCores = "GOMAXPROCS=4"

// Workers has every test run its shards in worker processes:
//
//	go test -tags long ./test/faults ./test/byzantine -timeout 1h -workers 2
var Workers = flag.Int("workers", 0, "give each authority so many worker processes, unless the test has a layout of its own")

// Cluster lays out a cluster for a test that drives it by hand, once there is room, and does not start it.
// It runs the shipped program unless o names another. The test fails at its end if a node has crashed.
func Cluster(t testing.TB, g protocol.Genesis, o localnet.Options) *localnet.Cluster {
	t.Helper()
	if o.Binary == "" {
		o.Binary = Korvane(t)
	}
	o.Env = append([]string{nodeCores}, o.Env...)
	AwaitRoom(t)
	c, err := localnet.Create(filepath.Join(Dir(t), "korvane-data"), g, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(c.Close(), c.Err()); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Workload generates six small cycles of a second each. Change may be nil.
func Workload(t testing.TB, shape generate.Shape, change func(*generate.Options)) *workload.Workload {
	t.Helper()
	o := generate.Defaults(shape)
	o.Members, o.Securities, o.Obligations, o.Cycles, o.CycleMs, o.CarryCycles = 60, 100, 500, 6, 1000, 1
	if change != nil {
		change(&o)
	}
	w, err := generate.Workload(o)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// Options say how a workload is played and checked. The hooks are Adjust and During.
type Options struct {
	replay.Options
	// OutsideFaults says that the hooks make nodes or links fail. See [check.Options].
	OutsideFaults bool
	// CorruptLedger, if it is a ledger, is Byzantine as a whole. The audit may find a false receipt of that one, but nothing else.
	CorruptLedger protocol.Group
	// Unrecorded says that others trade with the workload's members, and pay them. The record lacks that, so the audit
	// alone judges the promises that depend on balances. The record is still held to the promise on obligations.
	Unrecorded bool
}

// A Run is a replay that kept every promise.
type Run struct {
	*replay.Result
	// Dir is the cluster's folder, which lasts until the test ends.
	Dir string
}

// Play replays a workload on a fresh cluster. It ends the test if a node crashes,
// the replay does not finish, the record breaks a promise, or the history fails its audit.
// The record and the history are judged even if the replay has failed, so that a broken promise cannot pass for a slow host.
func Play(t testing.TB, w *workload.Workload, o Options) Run {
	t.Helper()
	binary, adjust := Korvane(t), o.Adjust
	AwaitRoom(t)
	dir := Dir(t)
	o.Data, o.History = filepath.Join(dir, "cluster"), filepath.Join(dir, "history")
	o.Adjust = func(g *protocol.Genesis, local *localnet.Options) {
		local.Binary, local.Env = binary, []string{nodeCores}
		local.Nodes = map[protocol.NodeID]localnet.NodeOptions{}
		if adjust != nil {
			adjust(g, local)
		}
		if local.Workers == 0 && local.WorkersAt == nil {
			local.Workers, g.Shards = *Workers, max(g.Shards, *Workers)
		}
	}
	checks := check.Options{OutsideFaults: o.OutsideFaults, ExcusedReplicas: map[string]int{}}
	for _, id := range o.Excused {
		checks.ExcusedReplicas[id.Group().String()]++
	}
	result, err := replay.Run(t.Context(), w, o.Options)
	if result != nil {
		err = o.judge(t, check.Record(w, result.Record, checks), err)
		if err != nil {
			err = errors.Join(err, w.Save(filepath.Join(dir, "workload")), result.Record.Save(filepath.Join(dir, "record")))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return Run{result, o.Data}
}

// judge adds the verdicts on the record and the history to a replay's own failure, if it had one.
func (o Options) judge(t testing.TB, report check.Report, failure error) error {
	var broken error
	switch beyond := func(f check.Finding) bool { return f.Violations > f.Unfinished }; {
	case !o.brokenBy(report):
	case failure == nil:
		broken = errors.New(report.String())
	case slices.ContainsFunc(report.Findings, beyond):
		broken = fmt.Errorf("THE RECORD BREAKS A PROMISE, unless calls that were never answered explain all of this:\n%s", report)
	default:
		failure = fmt.Errorf("%w\nthe record shows only unfinished work:\n%s", failure, report)
	}
	audited := auditHistory(t, o.History, o.CorruptLedger)
	if failure != nil && audited == nil {
		failure = fmt.Errorf("%w\nthe history passes its audit", failure)
	}
	return errors.Join(broken, audited, failure)
}

// brokenBy reports whether a promise was broken that the record can judge.
func (o Options) brokenBy(report check.Report) bool {
	if !o.Unrecorded {
		return !report.Passed
	}
	return slices.ContainsFunc(report.Findings, func(f check.Finding) bool { return f.Promise == check.Obligations && f.Violations > 0 })
}

func auditHistory(t testing.TB, dir string, corrupt protocol.Group) error {
	genesis, err := config.ReadGenesis(filepath.Join(dir, "genesis.json"))
	if err != nil {
		return fmt.Errorf("there is no history to audit: %w", err)
	}
	a, err := audit.New(genesis, dir)
	if err != nil {
		return err
	}
	report, err := a.Run(t.Context())
	if err != nil || report.Passed {
		return err
	}
	if what := report.Finding.What; corrupt.IsLedger() && strings.HasPrefix(what, "a quorum signed receipt") && strings.HasSuffix(what, auditlog.Ledger(corrupt).File()) {
		return nil
	}
	return fmt.Errorf("the audit: %w", report.Finding)
}

// Dir returns a temporary folder that is kept if the test fails.
func Dir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "korvane-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("what is left of the run is in %s", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}
