package replica

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// bar makes every attempt to open a file fail with ELOOP, which says no more about its contents than too many open files do.
func bar(t *testing.T, path string) {
	if err := errors.Join(os.RemoveAll(path), os.Symlink(path, path)); err != nil {
		t.Fatal(err)
	}
}

// A node that took such a file for a damaged one would go on without it, and then write over it.
func TestAnErrorThatIsNotDamageStopsAStart(t *testing.T) {
	id, keys := protocol.TitleNet.Node(3), must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key")))
	net := cast.New(func(genesis *protocol.Genesis) { genesis.TitleNet.Replicas[3] = keys.Info("", "") }).Net
	conf := &config.Node{ID: id, Network: net, DataDir: t.TempDir(), Keys: keys, PeerAddresses: make([]string, protocol.Nodes)}
	log := slog.New(slog.DiscardHandler)

	bar(t, rostersPath(conf))
	if err := AwaitSeat(t.Context(), conf, log); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("without its handovers, the start gave %v", err)
	}

	bar(t, filepath.Join(conf.DataDir, "evidence"))
	n, err := Open(Options{Config: conf, Log: log, Links: logWires{self: id, queues: new([protocol.Nodes]chan wired)}}, noRole{}, Alone{})
	if err == nil {
		defer n.Registrar.consensusLog.Close()
	}
	if !errors.Is(err, syscall.ELOOP) {
		t.Errorf("without its evidence, the start gave %v", err)
	}
}

// An older checkpoint would take the archive's index back with it, and the log may be pruned past it.
func TestAnErrorThatIsNotDamageCostsNoCheckpoint(t *testing.T) {
	c := openCheckpointsIn(t, t.TempDir())
	if err := errors.Join(c.write(checkpoint{height: 1}), c.write(checkpoint{height: 2})); err != nil {
		t.Fatal(err)
	}
	bar(t, c.path(2))
	if got, err := c.newest(); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("the newest checkpoint is at height %d (error: %v)", got.height, err)
	}
}

func TestAnUnreadableBatchThatIsKeptApartIsSetAside(t *testing.T) {
	var u Unordered
	batch := []byte("batch")
	hash := sha256.Sum256(batch)
	if err := errors.Join(u.Open(t.TempDir()), u.Put(0, 1, batch)); err != nil {
		t.Fatal(err)
	}
	path := u.path(hash, u.batches[hash])
	// Every read of the first page of a process's memory fails with EIO.
	if err := errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path)); err != nil {
		t.Fatal(err)
	}
	_, found := u.Get(hash)
	err := errors.Join(u.Discard(func(int, uint64) bool { return true }), u.Open(u.dir))
	if _, lost := os.Readlink(path + ".unreadable-1"); found || err != nil || lost != nil || len(u.batches) > 0 {
		t.Errorf("the file was not set aside: %v", errors.Join(err, lost))
	}
}

// A quorum that lacks no archived day lets may-destroy give up another node's disk, which may have the last copy of this blob.
func TestANodeThatGivesUpAnUnreadableBlobNoLongerClaimsAllHistory(t *testing.T) {
	p := newPast(t)
	cold := p.fetcher.coldStorage
	must(0, cold.look())
	defer func() { must(0, cold.folder.Load().store.Close()) }()
	move := func() { must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour))) }
	p.inventory.set(1, true)
	if move(); p.MissingDays() != 0 {
		t.Fatal("a sound move has cost a day")
	}

	large := filepath.Join(p.self.Config.DataDir, "blobs", "large", strings.Repeat("0", 2*sha256.Size))
	must(0, os.Symlink("/proc/self/mem", large))
	if move(); p.MissingDays() == 0 || len(p.scrubSoon) == 0 {
		t.Error("a blob was given up, and the node still says that it has every archived day, or does not look")
	}
}
