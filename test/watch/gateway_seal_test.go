//go:build long

package watch

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
	"korvane.example/korvane/test/knownbug"
)

// The back office gives up on a hold and a revocation while the council is away, and the gateway is restarted meanwhile.
func TestAGatewaySendsHoldsAndRevocationsFromAnOutageByItself(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) { g.Venues = []protocol.VenueInfo{{Name: exchange, Limit: 10}} })
	c.start(0)
	m := plainMarket(c)
	g := m.gatewayWith(ada, hung)
	m.gatewayWith(bob, hung).instruct("S", "side", m.deal("S", "1.00"), "saved UNMATCHED")
	g.instruct("S", "side", m.deal("S", "1.00"), "saved")
	g.instruct("GO", "mandate", `{"venue": "XAMS", "cash": "5.00", "face": "0.00"}`, "awaiting_approval SECOND_PERSON")
	g.approve("GO", "saved")

	council := localnet.All()[:protocol.Authorities]
	c.each(c.Kill, council...)
	g.play([]step{
		{"HOLD", "hold", named("S"), "unknown NOT_SEALED"},
		{"FIRST", "urgent", named("S"), "unknown NOT_SEALED"},
		{"STOP", "revokeMandate", `"XAMS"`, "unknown NOT_SEALED"},
	})
	g.kill()
	g = m.gatewayWith(ada, hung)
	c.each(c.StartNode, council...)
	check(t, c.WaitReady(t.Context(), council...))
	back := time.Now()
	for _, reference := range []string{"STOP", "HOLD"} {
		await(t, reference+" to be saved", func() bool {
			found, _ := try[gw.FindResponse](g, `{"target": `+named(reference)+`}`)
			return found.GetRecord().GetResult().GetOutcome() == "saved"
		})
		t.Logf("%s is saved %v after the council was ready", reference, time.Since(back))
	}
	await(t, "the network to show both, and no more", func() bool {
		s := g.statusOf("S")
		return s.OnHoldBy == "buyer" && !s.Urgent && !call[gw.ListMandatesResponse](g, "{}").Mandates[0].Live
	})
}

// The trade lacks cash until the hold has been given, so nothing settles it before then.
func TestAHoldFromAShardsOutageStopsItsTrade(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "retried-hold-misses-the-cut", `has settled, though its hold was given before it was funded`, func(t *testing.T) {
		council := localnet.All()[:protocol.Authorities]
		divided := council[:protocol.Council.Faults()+1]
		c := createWith(t, localnet.Options{WorkersAt: map[protocol.NodeID]int{divided[0]: 1, divided[1]: 1, divided[2]: 1}}, func(g *protocol.Genesis) {
			g.CycleMS, g.CarryCycles, g.Shards = 2000, 1000, 1
		})
		c.start(0)
		c.mint(protocol.TitleNet, bob, bond, 1)
		m := plainMarket(c)
		g := m.gatewayWith(ada, hung)
		sale := m.terms(ada, 1, "1.00", `"tradeId": "S"`)
		m.gatewayWith(bob, hung).instruct("S", "side", sale, "saved UNMATCHED")
		g.instruct("S", "side", sale, "saved")

		workers := func(do func(localnet.Process) error) {
			for _, id := range divided {
				worker, err := c.Process(config.WorkerID{Node: id, Worker: 1})
				check(t, err)
				check(t, do(worker))
			}
		}
		workers(localnet.Process.Kill)
		g.kill()
		g = m.gatewayWith(ada, 2*time.Second)
		if r := call[gw.InstructResponse](g, "%s", instruction("HOLD", "hold", named("S"))).Results[0]; r.Outcome != "unknown" {
			t.Fatalf("the shard is away, and a hold gets %v", r)
		}
		c.mint(protocol.ReserveLedger, ada, protocol.CashName, 1_00)
		g.kill()
		g = m.gatewayWith(ada, hung)
		last, began := c.Network().Due(time.Now())+2, time.Now()
		await(t, "a whole cycle with the cash there", func() bool {
			info, _ := c.sdk.UnconfirmedInfo(t.Context(), ours)
			return info.ClosedCycle >= last || time.Since(began) > hung/2 // A cure may hold the cuts.
		})
		workers(localnet.Process.Start)

		await(t, "the outage's cycles, and the hold's answer", func() bool {
			committed, _ := c.sdk.LastCommitted(t.Context())
			found, _ := try[gw.FindResponse](g, `{"target": `+named("HOLD")+`}`)
			return committed > last && !slices.Contains([]string{"", "unknown"}, found.GetRecord().GetResult().GetOutcome())
		})
		if s := g.statusOf("S"); s.State == "settled" {
			t.Error("the trade has settled, though its hold was given before it was funded")
		} else if s.OnHoldBy != "buyer" {
			t.Errorf("the trade is not on hold: %v", s)
		}
	})
}

// A second host is made from a backup, as the guide says. The first is then frozen while it is busy, and loses its disk.
func TestGatewaysOnTwoHostsActAsOne(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 1000_00)
	m := plainMarket(c)
	m.admin(ada, "sums", "--cash", "50.00", "--face", "unlimited")
	first := m.gatewayWith(ada, hung)
	for _, folder := range []string{ada + "-second", ada + "-backup"} {
		m.tool(harness.Korvane(t), "backup", "--gateway", ada, folder)
	}
	m.desk = "-second"
	second := m.gatewayWith(ada, hung, "--archive-days", "0")
	m.desk = ""

	// pay repeats as a back office does.
	pay := func(g gateway, i int) (outcome string) {
		await(t, "an answer", func() bool {
			answer, _ := try[gw.InstructResponse](g, instruction(fmt.Sprint("P", i), "transfer", payment(bob, "1.00")))
			outcome = append(answer.GetResults(), nil)[0].GetOutcome()
			return outcome != "" && outcome != "unknown"
		})
		return outcome
	}
	const payments = 80
	var outcomes [2][payments]string
	var running sync.WaitGroup
	for host, g := range []gateway{first, second} {
		for desk := range 8 {
			running.Go(func() {
				for i := desk; i < payments; i += 8 {
					i := []int{i, payments - 1 - i}[host]
					outcomes[host][i] = pay(g, i)
				}
			})
		}
	}
	running.Wait()
	waiting := slices.Index(outcomes[0][:], "awaiting_approval")
	if paid := 1000_00 - first.cash(); outcomes[0] != outcomes[1] || paid != 50_00 || waiting < 0 {
		t.Fatalf("%d cents are paid, and the hosts say %q", paid, outcomes)
	}

	running.Go(func() { _, _ = try[gw.InstructResponse](first, instruction("last", "transfer", payment(bob, "1.00"))) }) // It may get no answer.
	check(t, first.process.Process.Signal(syscall.SIGSTOP))
	second.approve(fmt.Sprint("P", waiting), "saved")
	outcomes[0][waiting] = "saved"
	first.kill()
	running.Wait()
	check(t, os.RemoveAll(filepath.Join(c.dir, ada)))
	m.tool("mv", ada+"-backup", ada)
	c.each(c.Kill, localnet.All()[:2]...)
	first = m.gatewayWith(ada, hung)
	for i := range payments {
		running.Go(func() { outcomes[1][i] = pay(first, i) })
	}
	running.Wait()
	if paid := 1000_00 - first.cash(); outcomes[0] != outcomes[1] || paid != 51_00 {
		t.Errorf("after the restore %d cents are paid, and the answers before and after are %q", paid, outcomes)
	}
}
