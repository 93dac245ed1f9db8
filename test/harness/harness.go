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
package harness

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/check"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

const (
	coresPerCluster = 3
	// nodeCores makes nodes behave alike on hosts of any size.
	nodeCores = "GOMAXPROCS=4"
	// maxClusters keeps the relays, which hold thousands of sockets for each, within a process's limit on files.
	maxClusters = 5
	// largeHost is so many cores.
	largeHost = 12
	// longestTest is what a test may need on a small or busy host.
	longestTest = 3 * time.Minute
)

// Workers has every test run its shards in worker processes:
//
//	go test ./test/faults ./test/byzantine -timeout 1h -workers 2
var Workers = flag.Int("workers", 0, "give each authority so many worker processes, unless the test has a layout of its own")

var (
	clusters = make(chan struct{}, maxClusters)
	began    = time.Now()
)

// AwaitRoom waits until the host has room for one more cluster, and holds it until the test ends. Play
// calls it, so a test may play only once.
//
// A small host runs few clusters at a time, and cannot get through them all within the ten minutes
// that go test allows. Give it -timeout 1h, or the last are skipped. With any limit but that default
// none is skipped: one that finds no time fails. A large host never skips. When time runs short, a
// test there goes ahead without a place.
func AwaitRoom(t testing.TB) {
	t.Helper()
	clusters <- struct{}{}
	t.Cleanup(func() { <-clusters })
	// Other packages are tested at the same time, by other processes, so the places are files.
	places := make([]string, max(1, runtime.GOMAXPROCS(0)/coresPerCluster))
	for i := range places {
		places[i] = filepath.Join(os.TempDir(), fmt.Sprint("korvane-room-", os.Getuid()), fmt.Sprint(i))
		if err := disk.MkdirAll(places[i]); err != nil {
			t.Fatal(err)
		}
	}
	// A fuzz test is bound by the limit too, but is not told its deadline. A benchmark is not bound.
	limit := flag.Lookup("test.timeout").Value.(flag.Getter).Get().(time.Duration)
	if _, benchmark := t.(*testing.B); benchmark {
		limit = 0
	}
	for {
		time.Sleep(100 * time.Millisecond) // First, or this process would never let another in.
		if limit > 0 && time.Since(began) > limit-longestTest {
			if runtime.GOMAXPROCS(0) >= largeHost {
				return
			}
			if limit != 10*time.Minute {
				t.Fatal("too little time is left: give a longer -timeout")
			}
			t.Skip("too little time is left on so small a host: use -timeout 1h")
		}
		for _, place := range places {
			lock, err := disk.Lock(place)
			if err == nil {
				t.Cleanup(func() { lock.Close() })
				return
			}
			if !errors.Is(err, disk.ErrLocked) {
				t.Fatal(err)
			}
		}
	}
}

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
}

// A Run is a replay that kept every promise.
type Run struct {
	*replay.Result
	// Dir is the cluster's folder, which lasts until the test ends.
	Dir string
}

// Play replays a workload on a fresh cluster. It ends the test if a node crashes,
// the replay does not finish, the record breaks a promise, or the history fails its audit.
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
	result, err := replay.Run(t.Context(), w, o.Options)
	if result != nil {
		if report := check.Record(w, result.Record, check.Options{OutsideFaults: o.OutsideFaults}); err == nil && !report.Passed {
			err = errors.New(report.String())
		}
		if err == nil {
			err = auditHistory(t, o.History, o.CorruptLedger)
		}
		if err != nil {
			err = errors.Join(err, w.Save(filepath.Join(dir, "workload")), result.Record.Save(filepath.Join(dir, "record")))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return Run{result, o.Data}
}

func auditHistory(t testing.TB, dir string, corrupt protocol.Group) error {
	genesis, err := config.ReadGenesis(filepath.Join(dir, "genesis.json"))
	if err != nil {
		return err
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
