//go:build long

package office

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// The three readings of each block then disagree, and the fourth never comes.
func TestStatementsGoOnBesideASlowClockAndAReplicaThatIsDown(t *testing.T) {
	m := open(t, 0)
	replicas := replicasOf(protocol.ReserveLedger)
	m.killAll(replicas[:2])
	m.Configure(replicas[1], localnet.NodeOptions{ClockOffset: -3 * time.Second})
	m.startAll(replicas[1:2])
	earliest := time.Now().Truncate(time.Millisecond)
	trade, _ := m.trade("disputed", plentiful, 4000)
	cycle := m.submit(m.ada, trade)
	latest := m.awaitAtEach(replicas[1:], cycle)

	times, err := m.ada.Finality(m.ctx, protocol.ReserveLedger, cycle, cycle)
	m.must(err)
	t.Logf("the time came %v after the commit", time.Since(latest))
	if times[0].Before(earliest) || times[0].After(latest.Add(time.Second)) {
		t.Errorf("the cycle is dated %v, and settled between %v and %v", times[0], earliest, latest)
	}
}
