package status

import (
	"fmt"
	"strings"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// maxClockError is how far a node's time may be from the observer's, beyond the time that asking the nodes took.
const maxClockError = 10 * time.Second

// maxWaitForOrigin is how far off the first cycle may be before that looks like a mistake.
const maxWaitForOrigin = 24 * time.Hour

// addClocks warns of hosts whose clocks have jumped, and of nodes that go by a wrong time.
func (r *Report) addClocks(s *observations) {
	var jumped, wrong []string
	for id := range protocol.NodeID(protocol.Nodes) {
		info := s.infos[id]
		if s.errs[id] != nil || info.Now.IsZero() {
			continue
		}
		if info.ClockJump != 0 {
			jumped = append(jumped, fmt.Sprintf("%s (%s)", id, signed(info.ClockJump)))
		}
		if info.Now.Before(s.at.Add(-maxClockError)) || info.Now.After(s.at.Add(s.took+maxClockError)) {
			wrong = append(wrong, fmt.Sprintf("%s (%s)", id, signed(info.Now.Sub(s.at))))
		}
	}
	if wait := time.UnixMilli(s.network.Origin).Sub(s.at.Add(s.took)); wait > maxWaitForOrigin {
		r.Warnings = append(r.Warnings, fmt.Sprintf("The genesis has its origin %v from now, and no cycle closes before that.", wait.Round(time.Minute)))
	}
	if len(jumped) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("The host's clock has jumped at %s. A running node ignores that, "+
			"but would go by it after a restart. Restart none of them until its host's clock is right.", strings.Join(jumped, ", ")))
	}
	if len(wrong) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("The time differs from this computer's at %s. "+
			"If this computer is right, correct each host's clock, and then restart its node.", strings.Join(wrong, ", ")))
	}
}

func signed(d time.Duration) string {
	if d < 0 {
		return d.Round(time.Second).String()
	}
	return "+" + d.Round(time.Second).String()
}

// scheduleAhead returns how long it is until the open cycle should even have opened, if that is too long to be a small error.
func (s *observations) scheduleAhead() (time.Duration, bool) {
	opened := s.vouched(protocol.Council, func(i client.Info) uint64 { return uint64(max(i.Opened.UnixMilli(), 0)) })
	ahead := time.UnixMilli(int64(opened)).Sub(s.at.Add(s.took))
	return ahead, opened > 0 && ahead > maxClockError
}
