package authority

import (
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// saveRunningEvery is the most running time that a crash can lose. Losing it only keeps dates for longer.
const saveRunningEvery = time.Minute

// A runningDate is a time of day that advances only while this authority runs, and that outlasts
// restarts. The authority votes to forget no trade date that must still be remembered at that time.
// So a restart with a clock that is days ahead forgets nothing, although it may cut cycles early.
//
// The price is that dates are kept longer by the time for which three or more authorities were down together.
type runningDate struct {
	path    string
	at      time.Time
	running time.Duration // the steady clock's reading when at was last advanced
	saved   time.Time
}

// openRunningDate goes on from the time in a file. A node with a new or damaged disk has only its clock to go by.
func openRunningDate(path string, now time.Time, running time.Duration, log *slog.Logger) (*runningDate, error) {
	d := &runningDate{path: path, at: now, running: running}
	data, err := disk.ReadOrSalvage(path, log)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	ms, sound, err := disk.DecodeNumber(path, data)
	if sound {
		d.at = time.UnixMilli(int64(ms))
		d.saved = d.at
	}
	return d, err
}

// advance adds the running time since the last call, and returns the furthest retention cut-off that may be voted for.
// Five authorities have voted for the ordered retention cut-off, so one that was down for long may go on from there.
func (d *runningDate) advance(net *protocol.Network, ordered protocol.Date, now time.Time, running time.Duration) protocol.Date {
	d.at = d.at.Add(running - d.running)
	d.running = running
	if now.Before(d.at) {
		d.at = now
	}
	cycle := time.Duration(net.CycleMS) * time.Millisecond
	agreed := time.UnixMilli(net.Origin)
	if ordered != 0 {
		agreed = net.LastDayToSave(ordered.AddDays(-1)).AddDays(2).Midnight().Add(-cycle)
	}
	if d.at.Before(agreed) {
		d.at = agreed
	}
	// The cycle that is open at that time may close on the next day.
	return net.RetentionCutoffOn(protocol.DateOf(d.at.Add(cycle)))
}

// save writes the time, if it has moved far enough since it was last written.
func (d *runningDate) save() error {
	if d.at.Sub(d.saved).Abs() < saveRunningEvery {
		return nil
	}
	d.saved = d.at
	return disk.WriteFile(d.path, disk.EncodeNumber(uint64(d.at.UnixMilli())))
}
