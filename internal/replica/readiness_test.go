package replica

import (
	"errors"
	"math"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

// lagged runs an authority's lag meter for a while, and returns it with its last moment.
// State gives the node's standing and its peers' reports at each tick.
func lagged(span time.Duration, state func(tick uint64) (standing, []progress)) (m *lagMeter, own standing, now time.Time) {
	m = new(lagMeter)
	now = time.UnixMilli(1e12)
	for tick := range uint64(span / RetryInterval) {
		var peers []progress
		own, peers = state(tick)
		own.logLag = time.Minute
		now = now.Add(RetryInterval)
		for i, report := range peers {
			m.hear(1+i, report.encode(), now)
		}
		m.sample(own, now)
	}
	return m, own, now
}

func TestANodeKnowsWhenItIsBehind(t *testing.T) {
	at := func(applied, settled uint64) progress { return progress{applied: applied, settled: settled} }
	caughtUp := func(p progress) standing { return standing{progress: p, group: protocol.Council, height: p.applied} }
	boast, silence := at(math.MaxUint64, math.MaxUint64), progress{}
	for name, c := range map[string]struct {
		span   time.Duration
		state  func(tick uint64) (standing, []progress)
		behind bool
	}{
		"two Byzantine peers cannot put it behind": {time.Hour, func(tick uint64) (standing, []progress) {
			p := at(tick, 7)
			return caughtUp(p), []progress{boast, boast, p, p, p, p}
		}, false},
		"two Byzantine peers cannot hide that it is four cycles behind": {time.Second, func(uint64) (standing, []progress) {
			p := at(90, 7)
			return caughtUp(at(50, 3)), []progress{silence, silence, p, p, p, p}
		}, true},
		"a moment and a cycle behind is caught up": {time.Hour, func(tick uint64) (standing, []progress) {
			p := at(tick+50, 7)
			return caughtUp(at(tick, 6)), []progress{p, p, p, p, p, p}
		}, false},
		"it keeps pace, half a minute behind": {time.Hour, func(tick uint64) (standing, []progress) {
			p := at(tick+300, 7)
			return caughtUp(at(tick, 7)), []progress{p, p, p, p, p, p}
		}, true},
		"it was behind, and has caught up": {time.Hour, func(tick uint64) (standing, []progress) {
			p := at(tick, 7)
			if tick < 1000 {
				return caughtUp(at(1, 1)), []progress{p, p, p, p, p, p}
			}
			return caughtUp(p), []progress{p, p, p, p, p, p}
		}, false},
		"all are netting a large cycle": {30 * time.Second, func(tick uint64) (standing, []progress) {
			p := at(10, 7)
			return standing{progress: p, height: 10 + tick}, []progress{p, p, p, p, p, p}
		}, false},
		"all are stuck on one block": {time.Hour, func(tick uint64) (standing, []progress) {
			p := at(10, 7)
			return standing{progress: p, height: 10 + tick}, []progress{p, p, p, p, p, p}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			m, own, now := lagged(c.span, c.state)
			if err := m.behind(own, now); errors.Is(err, ErrBehind) != c.behind {
				t.Errorf("the verdict is %v", err)
			}
			if most := int((own.logLag+maxPeerLag)/RetryInterval) + 4; len(m.ofPeers)+len(m.ofLog) > most {
				t.Errorf("it remembers %d and %d heights", len(m.ofPeers), len(m.ofLog))
			}
			if m.isolated(protocol.Council, now) != nil || m.isolated(protocol.Council, now.Add(progressLifetime)) == nil {
				t.Error("it must be isolated once its peers have fallen silent, and not before")
			}
		})
	}
}

func TestARetiredPeerCannotKeepANodeBehind(t *testing.T) {
	boast, ahead := progress{applied: math.MaxUint64, settled: math.MaxUint64}, progress{applied: 90, settled: 7}
	late := standing{progress: progress{applied: 50, settled: 7}, group: protocol.Council, height: 50}
	m, own, now := lagged(time.Minute, func(tick uint64) (standing, []progress) {
		if tick < 10 {
			return late, []progress{ahead, ahead, ahead, ahead, ahead, ahead}
		}
		return late, []progress{boast, boast, boast, ahead, ahead, ahead}
	})
	m.forget(3, protocol.Council, now)
	m.sample(own, now)
	if m.behind(own, now) == nil {
		t.Error("it has forgotten that honest peers are ahead")
	}
	own.progress = ahead
	if err := m.behind(own, now); err != nil {
		t.Errorf("once it has caught up with those: %v", err)
	}
}
