package status

import (
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

func TestWrongClocksAreReported(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for name, c := range map[string]struct {
		change func(*observations)
		state  State
		says   string // in a warning or the headline; if it is empty there must be no warning
	}{
		"a slow round of asking is no wrong clock": {state: Settling, change: func(s *observations) {
			s.took = time.Minute
			s.infos[0].Now = s.at.Add(time.Minute)
			s.edit(0, 6, func(i *client.Info) { i.Opened = s.at.Add(time.Minute) })
		}},
		"a jump": {state: Settling, says: "jumped at titlenet/0 (-168h0m0s)", change: func(s *observations) {
			s.infos[protocol.TitleNet.Node(0)].ClockJump = -week
		}},
		"a wrong time": {state: Settling, says: "differs from this computer's at authority/3 (+168h0m0s)", change: func(s *observations) {
			s.infos[3].Now = s.at.Add(week)
		}},
		"two Byzantine nodes cannot make the schedule look early": {state: Settling, change: func(s *observations) {
			s.edit(0, 1, func(i *client.Info) { i.Opened = s.at.Add(week) })
		}},
		"nor hide that it is": {state: Ahead, says: "168h0m0s ahead", change: func(s *observations) {
			s.edit(2, 6, func(i *client.Info) { i.Opened = s.at.Add(week) })
		}},
		"an origin that is far off": {state: Settling, says: "origin 168h0m0s from now", change: func(s *observations) {
			s.network.Origin = s.at.Add(week).UnixMilli()
		}},
	} {
		s := well()
		s.edit(0, protocol.Nodes-1, func(i *client.Info) { i.Now = s.at })
		c.change(s)
		r := s.judge()
		if r.State != c.state || !strings.Contains(r.String(), c.says) || c.says == "" && len(r.Warnings) > 0 {
			t.Errorf("%s:\n%s", name, r)
		}
	}
}
