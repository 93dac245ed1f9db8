package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"korvane.example/korvane/internal/storage/disk"
)

const (
	// coresPerCluster is what one cluster under load and faults needs to keep up with cycles of a second.
	coresPerCluster = 4
	// filesPerCluster is what the test's own process may need for one cluster, nearly all for its relays' sockets.
	// The most that was measured is 2,521, for a cluster with workers that was starved of cores.
	filesPerCluster = 3000
	// fewestFiles leaves room for one cluster.
	fewestFiles = 4096
)

// clusters holds a token for each cluster that this process runs.
var clusters = make(chan struct{}, max(1, min(fileLimit()/filesPerCluster, 64)))

// fileLimit returns how many files this process may open. Go has raised that to one less than the hard limit.
func fileLimit() uint64 {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	if err != nil {
		panic(err)
	}
	return min(limit.Cur+1, limit.Max)
}

// MainLong is [Main] for a long suite. On too small a host it fails at once, and says why.
func MainLong(m *testing.M) {
	err := checkHost(runtime.GOMAXPROCS(0), fileLimit())
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	Main(m)
}

func checkHost(cores int, files uint64) error {
	if cores >= coresPerCluster && files >= fewestFiles {
		return nil
	}
	return fmt.Errorf("this host is too small for the long suites: they need %d cores and a hard limit of %d open files (ulimit -Hn), "+
		"and it has %d cores and a limit of %d; plain `go test ./...` needs only two cores", coresPerCluster, fewestFiles, cores, files)
}

// AwaitRoom waits until the host has room for one more cluster, and holds it until the test ends.
// Play and Cluster call it, so a test may use only one of them, and only once.
func AwaitRoom(t testing.TB) {
	t.Helper()
	clusters <- struct{}{}
	t.Cleanup(func() { <-clusters })
	// Other packages are tested at the same time, by other processes, so the places are files.
	// An eighth of a large host's places are left for builds, browsers and the tests' own processes.
	count := max(1, runtime.GOMAXPROCS(0)/coresPerCluster)
	places := make([]string, count-count/8)
	for i := range places {
		places[i] = filepath.Join(os.TempDir(), fmt.Sprint("korvane-room-", os.Getuid()), fmt.Sprint(i))
		if err := disk.MkdirAll(places[i]); err != nil {
			t.Fatal(err)
		}
	}
	for {
		time.Sleep(100 * time.Millisecond) // First, or this process would never let another in.
		for _, place := range places[:openPlaces(len(places))] {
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
