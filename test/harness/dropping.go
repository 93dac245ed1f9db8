package harness

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// DroppingProgram is a node that loses the messages that [Drop] names.
const DroppingProgram = "korvane.example/korvane/test/faults/dropping"

// Drop tells nodes that run [DroppingProgram] what to lose from now on.
func Drop(c *localnet.Cluster, what string, ids ...protocol.NodeID) error {
	for _, id := range ids {
		path := filepath.Join(c.DataDir(id), "..", "drop")
		if err := os.WriteFile(path+".new", []byte(what), 0o600); err != nil {
			return err
		}
		if err := os.Rename(path+".new", path); err != nil {
			return err
		}
	}
	return nil
}

// BeforeALock makes a fault fall after the council has issued the next cycle's lock, and before a ledger has heard it.
// It returns that cycle. The ledger's replicas must run [DroppingProgram], and the last must be up.
//
// A fault that fell at any moment might find a commit unanswered instead. No attempt would then be made, and nothing locked.
// An instruction is announced only once, so the ledger gets that lock only when it can ask the council for it again.
func BeforeALock(ctx context.Context, c *localnet.Cluster, ledger []protocol.NodeID, fault func(cycle uint64) error) (cycle uint64, err error) {
	// No lock of a cycle can have been sent while its cut-off is still to come.
	for cycle <= c.Network().Due(time.Now()) {
		cycle = c.Network().Due(time.Now()) + 1
		if err := Drop(c, fmt.Sprint("unlocked ", cycle), ledger...); err != nil {
			return 0, err
		}
	}
	for {
		output, err := os.ReadFile(c.LogPath(ledger[len(ledger)-1]))
		if err != nil {
			return 0, err
		}
		if bytes.Contains(output, fmt.Appendf(nil, "losing the lock of cycle %d\n", cycle)) {
			break
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return 0, fmt.Errorf("waiting for the lock of cycle %d: %w", cycle, context.Cause(ctx))
		}
	}
	if err := fault(cycle); err != nil {
		return 0, err
	}
	return cycle, Drop(c, "", ledger...)
}
