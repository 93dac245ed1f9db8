package replica

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

const (
	// startsFile has the latest keptStarts runs.
	startsFile = "starts"
	keptStarts = 1024
	// runningFile has the time at which the node last ran, and its complement. It is never synced, and nothing is lost with it.
	runningFile = "running"
)

// runs says when a data folder was in use, for [protocol.Stamp.Extends]. The last is the present one.
type runs struct {
	starts   []protocol.Start
	ranUntil []int64
}

func (r *runs) add(start protocol.Start, ranUntil int64) {
	dropped := max(0, len(r.starts)+1-keptStarts)
	r.starts = append(r.starts[dropped:], start)
	r.ranUntil = append(r.ranUntil[dropped:], ranUntil)
}

func readRuns(r *wire.Reader) (all runs) {
	for range r.UpTo(keptStarts) {
		all.add(protocol.ReadStart(r), r.Int())
	}
	return all
}

// loadRuns adds the present one in memory alone, so a folder that is only read gains none.
func (n *Node) loadRuns(height uint64) error {
	all, err := Load(n.Folder, startsFile, readRuns)
	var noted [2]int64
	data, _ := vfs.ReadFile(filepath.Join(n.Config.DataDir, runningFile))
	if _, short := binary.Decode(data, binary.BigEndian, &noted); short != nil || noted[0] != ^noted[1] {
		noted[0] = 0
	}
	all.add(protocol.Start{At: n.Now().UnixMilli(), Height: height}, noted[0])
	n.runs.Store(&all)
	return err
}

// saveRuns comes once the node has caught up, and before it stamps anything.
func (n *Node) saveRuns() error {
	if n.history == nil {
		return nil
	}
	all := *n.runs.Load()
	all.starts = slices.Clone(all.starts) // The guard of the heads reads those.
	last := len(all.starts) - 1
	all.starts[last].Height = n.history.log.Height() // What its peers have given it was never lost.
	if n.history.log.Joined() {
		all.ranUntil[last] = all.starts[last].At
	}
	n.runs.Store(&all)
	b := wire.AppendUint(nil, len(all.starts))
	for i, start := range all.starts {
		b = wire.AppendInt(start.Append(b), all.ranUntil[i])
	}
	return n.Folder.Write(startsFile, b)
}

// noteRunning keeps runningFile up to date.
func (n *Node) noteRunning(ctx context.Context) error {
	path := filepath.Join(n.Config.DataDir, runningFile)
	for idle.Beat(ctx, idle.RestPeriod) == nil {
		if !n.ready.Load() {
			continue
		}
		f, err := vfs.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			continue
		}
		now := uint64(n.Now().UnixMilli())
		_, err = f.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, now), ^now), 0)
		if f.Close() != nil || err != nil {
			_ = vfs.Remove(path) // Its page may have gone bad.
		}
	}
	return nil
}
