//go:build long

package netting

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/sim/plant"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// holdingProgram builds korvane with one change: netting waits at a chosen book, as testdata/hold.go says.
func holdingProgram(t *testing.T) string {
	const source = "../../internal/core/netting/search/"
	overlay := plant.Overlay(t,
		[]plant.Edit{{source + "open.go", "piles, count := deal(due)", "hold(due); piles, count := deal(due)"}},
		map[string]string{source + "hold.go": filepath.Join("testdata", "hold.go")})
	program := filepath.Join(t.TempDir(), "korvane")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", program, "../../cmd/korvane").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

// No authority can finish netting until every call below has its answer, so none of them can have waited for it.
func TestReadsAndBallotsAreAnsweredWhileNettingIsHeldBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	const ada, bob, eve, bond = 0, 1, 2, 1
	g := protocol.DefaultGenesis("held")
	g.RaiseLimits(1_000_000)
	g.CycleMS = 3000
	g.Securities = []string{generate.ISIN(0)}
	g.Members = []protocol.MemberInfo{{Name: "ada"}, {Name: "bob"}, {Name: "eve"}}
	hold := filepath.Join(t.TempDir(), "hold")
	c := start(t, g, localnet.Options{Binary: holdingProgram(t), Env: []string{"KORVANE_HOLD=" + hold}})
	c.mint([]protocol.Leg{{Account: protocol.AccountOf(ada, protocol.Cash), Amount: 300}, {Account: protocol.AccountOf(bob, bond), Amount: 2}})
	h := c.as(ada)
	pledge := protocol.Request{Action: protocol.Margin, ID: "pledge", Member: "ada", Beneficiary: "bob", Asset: protocol.CashName, Amount: 50}
	c.must(h.SignRequest(&pledge))
	_, err := h.Reserve(c.ctx, pledge)
	c.must(err)
	earlier := c.sign(1, ada, bob, bond, 1, 100)
	settled := c.save(h, earlier)
	c.awaitFinal(settled)

	c.must(os.WriteFile(hold, nil, 0o600))
	later := c.sign(2, ada, bob, bond, 1, 101)
	unsettled := c.save(h, later)
	c.await("all seven authorities to be held", func() bool {
		marks, _ := filepath.Glob(hold + ".*")
		return len(marks) == protocol.Authorities
	})

	read := func() {
		t.Helper()
		statuses, err := h.Status(c.ctx, later.Identity)
		c.must(err)
		if statuses[0].State != client.Pending {
			t.Errorf("the new obligation is %+v", statuses[0])
		}
		funding, err := h.Funding(c.ctx, nil)
		c.must(err)
		if funding.Obligations != 1 {
			t.Errorf("funding counts %d obligations, want 1", funding.Obligations)
		}
		for number := settled; number <= unsettled; number++ {
			cycle, err := h.Cycle(c.ctx, number)
			c.must(err)
			if number == unsettled && len(cycle.Attempts) > 0 {
				t.Errorf("cycle %d was netted: %+v", number, cycle)
			}
		}
		reservation, err := h.Reservation(c.ctx, "ada", pledge.ID)
		c.must(err)
		if reservation.State != client.Held {
			t.Errorf("the reservation is %+v", reservation)
		}
	}
	read()

	// No authority can yet say whether a new dated trade is within the limits, so nothing counts as coming in from it.
	dated := c.sign(3, eve, bob, bond, 1, 7)
	dated.SettlementDate = dated.TradeDate.AddDays(3)
	c.must(errors.Join(c.as(eve).SignObligation(&dated), c.as(bob).SignObligation(&dated)))
	buyer := c.as(eve)
	c.save(buyer, dated)
	funding, err := buyer.Funding(c.ctx, nil)
	c.must(err)
	if len(funding.Later) != 1 || funding.Later[0].Needs[bond].In.Sign() != 0 {
		t.Errorf("the funding of the dated trade is %+v", funding.Later)
	}

	// Five ballots are counted, the next cut enacts their motion, and the client learns the sealed amendment.
	newKey := edsig.NewKey(protocol.Leaf([]byte("fay")))
	c.must(c.Enact(c.ctx, c.sdk, protocol.Suspend{Member: "eve"}, protocol.Admit{Member: "fay", Key: newKey.Public()}))
	if !c.sdk.Network().Suspended(eve) {
		t.Error("the client has not learnt of the suspension")
	}
	read()

	// The council has yet to take that amendment. It lists reservations all the same, to a newcomer whose client lacks it and to a member whose client has it.
	outdated := client.New(c.net)
	defer outdated.Close()
	for open, err := range outdated.As("fay", newKey).Reservations(c.ctx, "") {
		t.Fatalf("the newcomer's reservations: %q, %v", open.Request.ID, err)
	}
	var listed []string
	for open, err := range h.Reservations(c.ctx, "") {
		c.must(err)
		listed = append(listed, open.Request.ID)
	}
	if !slices.Equal(listed, []string{pledge.ID}) {
		t.Errorf("the open reservations are %q", listed)
	}

	// The council now takes the same blocks itself, and the audit finds the instructions that it works out with no delay.
	c.must(os.Remove(hold))
	c.awaitFinal(c.sdk.Network().Since)
	c.awaitFinal(unsettled)
	if figures := c.audit(); figures.Settled != 2 || figures.Amendments != 1 {
		t.Errorf("the audit finds %+v", figures)
	}
}
