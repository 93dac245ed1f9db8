//go:build long

package faults

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// up runs korvane up until it is ready, and returns the ids of its nodes' processes.
func up(ctx context.Context, t *testing.T, dir string) (cmd *exec.Cmd, pids []int) {
	cmd = exec.CommandContext(ctx, harness.Korvane(t), "up", "--dir", dir, "--members", "2", "--securities", "1", "--cycle", "500ms")
	cmd.Env = append(os.Environ(), "GOMAXPROCS=4")
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	for lines := bufio.NewScanner(out); len(pids) < protocol.Nodes && lines.Scan(); {
		if fields := strings.Fields(lines.Text()); len(fields) == 4 && strings.HasPrefix(fields[1], "https://") {
			pid, err := strconv.Atoi(fields[2])
			must(t, err)
			pids = append(pids, pid)
		}
	}
	if len(pids) < protocol.Nodes {
		t.Fatalf("korvane up listed %d nodes, and ended with: %v", len(pids), cmd.Wait())
	}
	return cmd, pids
}

// gone also counts a process that has ended, and that nobody has yet waited for.
func gone(pid int) bool {
	stat, err := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), "stat"))
	return err != nil || strings.Contains(string(stat), ") Z ")
}

func TestUpKeepsItsDataAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	harness.Korvane(t)
	harness.AwaitRoom(t)
	dir := harness.Dir(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*hung)
	defer cancel()
	for run, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT, syscall.SIGTERM} {
		cmd, pids := up(ctx, t, dir)
		network, err := config.ReadGenesis(filepath.Join(dir, "genesis.json"))
		must(t, err)
		c := client.New(network)
		as := func(name, file string) *client.Handle {
			key, err := config.ReadKey(filepath.Join(dir, file))
			must(t, err)
			return c.As(name, key)
		}
		issuer, member := as("", "issuers/reserve.key"), as("M0001", "members/M0001.key")
		mint := protocol.Transaction{
			Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: signal.String(),
			Postings: []protocol.Posting{{Member: "M0001", Asset: protocol.CashName, Amount: 1}},
		}
		must(t, issuer.SignTransaction(&mint))
		_, err = issuer.SubmitTransactions(ctx, mint.Ledger, mint)
		must(t, err)
		held, err := member.Positions(ctx, client.Query{Cycle: new(network.Due(time.Now()) + 1)})
		must(t, err)
		if got := held.Cash.Of(protocol.CashName).Available; got != uint64(run+1) {
			t.Errorf("after a cent was minted in each of %d runs, there are %d", run+1, got)
		}
		c.Close()

		must(t, cmd.Process.Signal(signal))
		if err := cmd.Wait(); err != nil && signal != syscall.SIGKILL {
			t.Errorf("after %v, korvane up ended with: %v", signal, err)
		}
		for _, pid := range pids {
			for !gone(pid) {
				must(t, ctx.Err())
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
}
