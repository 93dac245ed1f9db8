package replica

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

func TestAFolderIsReopenedOnlyIfNothingButLapsedMotionsClosedIt(t *testing.T) {
	type step = func(*DataFolder) error
	closeUntil := func(lapses int64) step { return func(f *DataFolder) error { return f.CloseFor(2, lapses) } }
	raise := func(version int) step { return func(f *DataFolder) error { return f.Raise(version) } }
	follow := func(version int) step { return func(f *DataFolder) error { return f.Follow(version) } }
	pass := func(now int64) step {
		return func(f *DataFolder) error { return f.reopen(func(c closure) bool { return now > c.lapses }) }
	}
	dieHalfway := func(f *DataFolder) error { return os.Remove(filepath.Join(f.config.DataDir, "format-20")) }
	for name, test := range map[string]struct {
		steps []step
		want  int
	}{
		"a motion lapses":                        {[]step{closeUntil(10), raise(1), pass(11)}, 1},
		"the process dies as it reopens":         {[]step{closeUntil(10), dieHalfway, pass(11)}, 1},
		"another motion is still open":           {[]step{closeUntil(20), closeUntil(10), pass(11)}, 2},
		"the switch has come":                    {[]step{closeUntil(10), raise(2), pass(11)}, 2},
		"it had come before":                     {[]step{raise(2), closeUntil(10), pass(11)}, 2},
		"a second motion follows the lapse":      {[]step{closeUntil(10), pass(11), closeUntil(20), pass(12)}, 2},
		"a worker follows back":                  {[]step{follow(2), follow(2), follow(1)}, 1},
		"a new worker replays an earlier switch": {[]step{follow(3), raise(2), follow(1), follow(2)}, 2},
		"its council is wiped after a switch":    {[]step{follow(2), raise(2), follow(1)}, 2},
	} {
		c := &config.Node{DataDir: t.TempDir(), Network: &protocol.Network{Genesis: protocol.Genesis{Version: protocol.FirstVersion}}}
		for _, step := range append(test.steps, func(f *DataFolder) error {
			if marked, _, _ := f.survey(); f.Version() != test.want || marked != formatOf(test.want) {
				t.Errorf("%s: the folder has version %d and the mark %d", name, f.Version(), marked)
			}
			return nil
		}) {
			f := must(lockDataFolder(c, slog.New(slog.DiscardHandler)))
			must(0, errors.Join(step(f), f.Close()))
		}
	}
}
