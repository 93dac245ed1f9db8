package status

import (
	"strings"
	"testing"

	"korvane.example/korvane/client"
)

func TestStatusSaysWhyANodeThatLacksItsGroupsHeadDoesNotSign(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*observations)
		health Health
		says   string
	}{
		"a peer has the blocks":      {func(s *observations) { s.infos[6].Height = 20 }, CatchingUp, ""},
		"nobody has":                 {func(*observations) {}, LostHistory, "Council has signed for block 20"},
		"only a fork is long enough": {func(s *observations) { s.infos[6] = client.Info{Height: 30, LackedHeight: 20, Forked: true} }, LostHistory, "The history at authority/6 differs"},
		"it has forked":              {func(s *observations) { s.infos[0].Forked = true }, OtherHistory, "signed for at block 20"},
	} {
		s := well()
		s.edit(0, 6, func(i *client.Info) { *i = client.Info{Height: 10, LackedHeight: 20} })
		c.change(s)
		if r := s.judge(); s.health(0) != c.health || r.State != Stalled || !strings.Contains(r.String(), c.says) {
			t.Errorf("%s, and status says:\n%s", name, r)
		}
	}
}
