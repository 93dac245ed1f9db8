package authority

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestDatesAreForgottenNoFasterThanRunningTimePasses(t *testing.T) {
	const day = 24 * time.Hour
	net, path := cast.New().Net, filepath.Join(t.TempDir(), "running-date")
	start := cast.Today.AddDays(20).Midnight().Add(time.Hour)
	// run starts an authority with its clock so far ahead, lets it run, and returns the retention cut-off that it may then vote for.
	run := func(ahead, running time.Duration, ordered protocol.Date) protocol.Date {
		t.Helper()
		date, err := openRunningDate(path, start.Add(ahead), 0, slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		allowed := date.advance(net, ordered, start.Add(ahead+running), running)
		if err := date.save(); err != nil {
			t.Fatal(err)
		}
		return allowed
	}
	want := func(when string, got protocol.Date, days int) {
		t.Helper()
		if want := cast.Today.AddDays(20 - net.TradeDays - 1 + days); got != want {
			t.Errorf("%s, the retention cut-off may move to %d, and not %d", when, got, want)
		}
	}
	first := run(0, 0, 0)
	want("with a new disk", first, 0)
	want("after a restart a year ahead", run(365*day, time.Minute, first), 0)
	want("after half a day by that clock", run(365*day, day/2, first), 0)
	want("after another restart and another half", run(366*day, day/2, first), 1)
	want("after a restart in 1970", run(-start.Sub(time.Unix(0, 0)), time.Minute, first.AddDays(1)), 1)
	want("after a week's outage in which the others went on", run(8*day, time.Minute, first.AddDays(8)), 8)

	if err := os.WriteFile(path, []byte("damaged file"), 0o600); err != nil {
		t.Fatal(err)
	}
	want("with a damaged file", run(9*day, 0, first.AddDays(8)), 9)
}

// The clock may be days ahead, and only this file keeps the authority from voting to forget those days.
func TestAnErrorThatIsNotDamageCostsNoRunningDate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "running-date")
	if err := os.Symlink(path, path); err != nil { // Opening it fails with ELOOP.
		t.Fatal(err)
	}
	if _, err := openRunningDate(path, time.Now(), 0, slog.Default()); err == nil {
		t.Error("the authority goes by its clock, though the file may be sound")
	}
}
