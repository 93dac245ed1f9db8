package protocol

import "testing"

func TestWhichStampsExtendAFolder(t *testing.T) {
	own := []Start{{At: 1}, {At: 10, Height: 5}, {At: 50, Height: 20}}
	for name, c := range map[string]struct {
		starts []Start
		want   bool
	}{
		"of the run in which it was copied":      {own[:2], true},
		"of a later run of the original":         {[]Start{own[1], {At: 30, Height: 25}, {At: 60, Height: 40}}, true},
		"of the run after a copy at rest":        {[]Start{own[1], {At: 30, Height: 20}}, true},
		"of the present run":                     {own, false},
		"of a rehearsal":                         {[]Start{{At: 0}}, false},
		"of a drill on an older copy":            {[]Start{own[1], {At: 30, Height: 19}}, false},
		"of a drill on a copy of the latest run": {append(own[:3:3], Start{At: 60, Height: 30}), false},
		"of a fork from the same copy":           {[]Start{own[0], {At: 40, Height: 5}}, false},
	} {
		if got := (Stamp{Starts: c.starts}).Extends(own); got != c.want {
			t.Errorf("a stamp %s: %v", name, got)
		}
	}
}

func TestADrillThatBeganBesideAnIdleOriginalExtendsNothing(t *testing.T) {
	own := []Start{{At: 1}, {At: 50, Height: 20}}
	s := Stamp{Starts: []Start{own[0], {At: 30, Height: 20}}}
	if s.Extends(own, 0, 49) || !s.Extends(own, 0, 29) {
		t.Error("it does not go by whether the folder was running when the other started")
	}
}
