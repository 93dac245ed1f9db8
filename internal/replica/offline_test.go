package replica

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

func TestADamagedBlockIsTakenFromAnotherDiskAtOnce(t *testing.T) {
	dir := t.TempDir()
	var disks []config.Node
	onFakeClock(t, func(t *testing.T) {
		c := cast.New()
		replicas := runTitleNet(t, c, newMemoryLinks())
		time.Sleep(time.Minute)
		for _, id := range []string{"first", "rotten", "last"} {
			mint := c.Transaction(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: id, Postings: []protocol.Posting{{Member: "ada", Asset: "GILT", Amount: 1}}})
			must(0, replicas[0].Orderer.Submit(machine.Entry{Items: [][]byte{mint.Append(nil)}}))
			time.Sleep(time.Second)
		}
		synctest.Wait()
		for _, r := range replicas[:2] {
			disk := *r.Config
			disk.DataDir = filepath.Join(dir, r.ID.String())
			must(0, os.CopyFS(disk.DataDir, os.DirFS(r.Config.DataDir)))
			disks = append(disks, disk)
		}
	})
	segment := must(filepath.Glob(filepath.Join(disks[0].DataDir, "log", "blocks", "*.blocks")))[0]
	must(0, os.WriteFile(segment, []byte(strings.ReplaceAll(string(must(os.ReadFile(segment))), "rotten", "ROTTEN")), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), damagePatience-time.Second)
	defer cancel()
	if err := Offline(ctx, slog.New(slog.DiscardHandler), func(ctx context.Context, w *Workshop) (err error) {
		must(w.OpenStopped(&disks[0]))
		last := must(w.OpenStopped(&disks[1])).history.log.Height()
		for height := uint64(1); height <= last && err == nil; height++ {
			_, err = w.block(ctx, height)
		}
		return err
	}); err != nil {
		t.Error(err)
	}
}
