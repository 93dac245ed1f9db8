//go:build long

package watch

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/sim/plant"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// release builds korvane under another version, and with any further edits.
func release(t *testing.T, version string, edits ...plant.Edit) string {
	edits = append(edits, plant.Edit{"../../cmd/korvane/main.go", "return info.Main.Version", fmt.Sprintf("return %q + info.Main.Version", version)})
	program := filepath.Join(t.TempDir(), "korvane")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", plant.Overlay(t, edits, nil), "-o", program, "../../cmd/korvane").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

// The test follows the runbook. One release keeps the protocol. The other drops what should be carried, and must not get past the first step.
func TestARollingUpgradeToAnotherBuild(t *testing.T) {
	t.Parallel()
	current, next := harness.Korvane(t), release(t, "next")
	incompatible := release(t, "incompatible", plant.Edit{"../../internal/core/council/cycle.go", "c.carried = end.carried", "c.carried = carried{}"})
	c := create(t, localnet.Options{Workers: 1})
	c.start(0)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 100)
	c.mint(protocol.TitleNet, bob, bond, 100)
	ends := func(trade protocol.Identity, want client.State) {
		t.Helper()
		var status client.Status
		await(t, "trade "+trade.TradeID+" to end", func() bool {
			statuses, err := c.as(bob).Status(t.Context(), trade)
			check(t, err)
			status = statuses[0]
			return status.Final()
		})
		if status.State != want {
			t.Fatalf("trade %s is %+v", trade.TradeID, status)
		}
	}
	exits := func(want int, words, program string, args ...string) {
		t.Helper()
		if out, code := c.run(program, "", args...); code != want || !strings.Contains(out, words) {
			t.Fatalf("korvane %v ends with %d, and should end with %d and say %q: %s", args, code, want, words, out)
		}
	}
	twoMoreCycles := func() {
		cycle := c.Network().Due(time.Now()) + 2
		await(t, "two more cycles", func() bool {
			held, err := c.as(bob).Positions(t.Context(), client.Query{})
			check(t, err)
			return held.Cycle >= cycle
		})
	}
	ends(c.buy(hostile, "unpaid", 1), client.Rejected)
	twoMoreCycles()

	exits(0, "", current, "export", "--history", "before")
	exits(3, "FAILED", incompatible, "audit", "--history", "before")
	exits(0, "1 saved: 0 settled, 1 rejected", next, "audit", "--history", "before")
	exits(0, "next", next, "--version")

	trades := 0
	takeTurn := func(seat int, program string) {
		trades++
		trade := c.buy(ada, fmt.Sprint(trades), 1)
		for _, group := range protocol.Groups {
			if seat >= group.Size() {
				continue
			}
			c.Configure(group.Node(seat), localnet.NodeOptions{Binary: program})
			for _, name := range c.Processes(group.Node(seat)) {
				process, err := c.Process(name)
				check(t, err)
				check(t, process.Kill())
				check(t, process.Start())
				await(t, fmt.Sprint(name, " to be ready"), func() bool {
					check(t, c.Err())
					code, _ := get(process.DebugAddress() + "/readyz")
					return code == http.StatusOK
				})
			}
		}
		ends(trade, client.Settled)
		twoMoreCycles()
		exits(0, "", program, "evidence", "--timeout", hung.String())
	}
	takeTurn(0, next)
	takeTurn(0, current) // The first operators go back once.
	for seat := range protocol.Authorities {
		takeTurn(seat, next)
	}

	c.says(0, "SETTLING", "7 of 7")
	exits(0, "", next, "export", "--history", "after")
	for _, program := range []string{current, next} {
		exits(0, fmt.Sprintf("%d saved: %d settled, 1 rejected", trades+1, trades), program, "audit", "--history", "after")
	}
}
