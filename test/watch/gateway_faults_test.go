//go:build long

package watch

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// Each of twenty payments goes to both gateways at once, and the day has room for seven.
func sumsSideBySide(m market) {
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < hung {
		time.Sleep(left) // Midnight would bring new room.
	}
	m.admin(cyd, "sums", "--cash", "75.00", "--face", "0")
	pair := []gateway{m.gateway(cyd), m.gateway(cyd)}
	before := pair[0].cash()
	var calls sync.WaitGroup
	for i := range 40 {
		calls.Go(func() {
			if _, err := try[gw.InstructResponse](pair[i%2], instruction(fmt.Sprint("P-", i/2), "transfer", payment(bob, "10.00"))); err != nil {
				m.t.Error(err)
			}
		})
	}
	calls.Wait()
	pair[0].kill()
	pair[1].kill()
	g := m.gateway(cyd)
	open := call[gw.ListOpenResponse](g, `{"outcome": "awaiting_approval"}`).Records
	if paid := before - g.cash(); paid != 70_00 || len(open) != 13 {
		m.t.Fatalf("%d cents are paid, and %d payments await approval", paid, len(open))
	}
	g.instruct("P-small", "transfer", payment(bob, "5.01"), "awaiting_approval OVER_DAILY_SUM")
	for range 2 {
		g.approve(open[0].Instruction.Reference, "saved")
	}
	if paid := before - g.cash(); paid != 80_00 {
		m.t.Errorf("%d cents are paid", paid)
	}
	m.has(m.admin(cyd, "log"), `desk instructed "P-small"`, `chief approved "`+open[0].Instruction.Reference, "set-sums")
}

// Callers retry at the other gateway while each is killed in turn.
func killedUnderLoad(m market) {
	const callers, kills = 8, 4
	m.admin(cyd, "sums", "--cash", "unlimited", "--face", "unlimited")
	var pair [2]atomic.Pointer[gateway]
	for i := range pair {
		pair[i].Store(new(m.gateway(cyd)))
	}
	before, side := pair[0].Load().cash(), m.terms(cyd, 1, "0.01")
	var confirmed atomic.Uint64
	var stop atomic.Bool
	var calls sync.WaitGroup
	var rounds [callers]int
	for c := range callers {
		calls.Go(func() {
			for turn := c; !stop.Load(); rounds[c]++ {
				for kind, fields := range map[string]string{"side": side, "transfer": payment(bob, "0.01")} {
					for ; m.t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
						turn++
						answer, err := try[gw.InstructResponse](*pair[turn%2].Load(), instruction(fmt.Sprint(kind, c, "-", rounds[c]), kind, fields))
						if err == nil && answer.Results[0].Outcome != "unknown" {
							if answer.Results[0].Outcome != "saved" {
								m.t.Error(answer)
							}
							break
						}
					}
				}
				confirmed.Add(1)
			}
		})
	}
	defer stop.Store(true)
	for i := range kills {
		enough := confirmed.Load() + callers
		await(m.t, "more to be saved", func() bool { return confirmed.Load() >= enough })
		pair[i%2].Load().kill()
		pair[i%2].Store(new(m.gateway(cyd)))
	}
	stop.Store(true)
	calls.Wait()
	pair[0].Load().kill()
	pair[1].Load().kill()

	g, want := m.gateway(cyd), confirmed.Load()
	await(m.t, "each payment and each side just once", func() bool {
		return before-g.cash() == want && uint64(len(call[gw.ListSidesResponse](g, `{"limit": 100000}`).Sides)) == want
	})
	log := m.admin(cyd, "log")
	for c, count := range rounds {
		for round := range count {
			for _, kind := range []string{"side", "transfer"} {
				reference := fmt.Sprint(kind, c, "-", round)
				if r := g.find(reference).Record.Result; r.Outcome != "saved" || strings.Count(log, fmt.Sprintf("instructed %q", reference)) != 1 {
					m.t.Errorf("%s is not logged once, or is now %v", reference, r)
				}
			}
		}
	}
}

func theNetworkIsDown(m market) {
	council := localnet.All()[:protocol.Authorities]
	hasty, side := m.gatewayWith(ada, time.Second), m.terms(ada, 9, "9.00")
	m.each(m.Pause, council[:3]...)
	var answer *gw.InstructResponse
	await(m.t, "the disk to be in time", func() bool {
		answer, _ = try[gw.InstructResponse](hasty, instruction("D-1", "side", side))
		return answer != nil
	})
	hasty.is(answer.Results[0], "unknown NOT_SEALED")
	hasty.kill()
	g := m.gateway(ada)
	m.has(call[gw.ListOpenResponse](g, `{"outcome": "unknown"}`).String(), "D-1")
	m.each(m.Resume, council[:3]...)
	g.instruct("D-1", "side", side, "saved UNMATCHED")

	// Once the result is stored, a retry is answered from there, and still names its point.
	await(m.t, "the result to be stored", func() bool {
		return !strings.Contains(call[gw.ListOpenResponse](g, `{"outcome": "unknown"}`).String(), "D-1")
	})
	m.has(m.tool("curl", "-sSi", "--cacert", "ca.pem", "-H", "Authorization: Bearer "+g.token, "--json", instruction("D-1", "side", side), g.url+"/"+service+"/Instruct"),
		`"saved"`, "korvane-point: ", "shard0:")
}
