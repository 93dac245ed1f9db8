package authority

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// A ledger misses the first deadline, takes the abort, and then leaves the next lock unanswered too.
func TestASlowLedgerCostsACycleOneDeadlineInFiveMinutes(t *testing.T) {
	for name, c := range map[string]struct {
		silent []protocol.NodeID
		want   []time.Duration
	}{
		"it is slow": {nil, []time.Duration{10 * time.Second, 290 * time.Second, 40 * time.Second}},
		"it is away": {[]protocol.NodeID{protocol.TitleNet.Node(0), protocol.TitleNet.Node(1)}, []time.Duration{10 * time.Second, 20 * time.Second, 40 * time.Second}},
	} {
		w, p := story.New(t, func(g *protocol.Genesis) { g.DeadlineMS = 10_000 }), newPulsing()
		p.pass(5 * time.Second)
		w.Trade("ada", "bob", "GILT", 1, 1)
		w.Cut()
		var d deadline
		var waits []time.Duration
		for range c.want {
			began := p.now
			for d.observe(w.Council, p.moment()); !d.passed(p.uptime, p.moment()); {
				p.pass(replica.PulsePeriod, c.silent...)
			}
			waits = append(waits, p.now.Sub(began).Round(2*time.Second))
			w.Expire()
			w.Exchange()
		}
		story.Want(t, name, waits, c.want)
	}
}
