package replica

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

func TestAMoveThatFailsShowsAndIsMadeAfterARestart(t *testing.T) {
	dir := t.TempDir()
	p := newUnmovedPast(t, dir)
	cold := p.fetcher.coldStorage
	runUntil := func(what string, done func() bool) {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		ended := make(chan error)
		go func() { ended <- p.followers.moveHistory(ctx, p.fetcher) }()
		for !done() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		stop()
		if err := <-ended; err != nil || !done() {
			t.Fatalf("waited in vain for %s (error: %v)", what, err)
		}
	}
	cold.archive(time.Now().Add(time.Hour))
	runUntil("the failure to show", cold.moveFails.Load)
	must(0, os.WriteFile(filepath.Join(dir, archiveMark), nil, 0o600))
	runUntil("the move", func() bool { return blob.HasAny(dir) && !cold.moveFails.Load() })
	must(0, cold.folder.Load().store.Close())
}

func TestTheMarkOfARecoveryOutlastsABackupThatDropsEmptyFolders(t *testing.T) {
	c := &config.Node{ID: protocol.TitleNet.Node(0), Keys: must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key"))), DataDir: t.TempDir(), Network: afterRecoveryFrom(0)}
	epoch := must((&DataFolder{config: c}).findRecovery())
	for _, e := range must(os.ReadDir(c.DataDir)) {
		_ = os.Remove(filepath.Join(c.DataDir, e.Name())) // Only an empty folder can go.
	}
	if marked := must(markedRecovery(c.DataDir)); marked != epoch || epoch == 0 {
		t.Errorf("the folder goes on from epoch %d, and is marked with %d", epoch, marked)
	}
}
