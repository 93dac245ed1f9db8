//go:build long

package watch

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// The network settles once a day, and began 16 days ago. So it has archived days while its clocks are right, and status finds nothing else wrong.
func TestMissingArchivedHistoryFailsStatusAndRaisesItsAlert(t *testing.T) {
	t.Parallel()
	prometheus := need(t, "prometheus")
	const day, days = 24 * time.Hour, 16
	lacking := protocol.TitleNet.Node(0)
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
		g.CycleMS = day.Milliseconds()
		g.TradeDays = 1
	})
	// No cut-off comes by itself, for the next is always half a day away.
	check(t, c.SetOrigin(time.Now().Add(-days*day-day/2)))
	unmoved := protocol.TitleNet.Node(1)
	obstacle := filepath.Join(c.DataDir(unmoved), "archive")
	check(t, errors.Join(os.MkdirAll(filepath.Dir(obstacle), 0o700), os.WriteFile(obstacle, nil, 0o600)))
	c.start(0)
	c.mint(protocol.TitleNet, bob, bond, 1)
	await(t, "history to move to the archive folder", func() bool {
		log, _ := os.ReadFile(c.LogPath(lacking))
		return strings.Contains(string(log), "moved history")
	})
	rules, err := filepath.Abs("../../deploy/alerts.yml")
	check(t, err)
	finds := c.startPrometheus(prometheus, rules)
	const alert = `ALERTS{alertname="KorvaneArchiveIncomplete"}`
	quiet := func() bool {
		return finds(`count(korvane_archive_missing_dates == 0) == 15 and on() absent(` + alert + `)`)
	}
	await(t, "the alert for a move that fails", func() bool {
		return finds(alert + ` and on(instance) korvane_archive_move_failing{instance="titlenet/1"} == 1`)
	})
	check(t, os.Remove(obstacle))
	await(t, "every node to have its history, and no alert", quiet)
	c.says(0, "SETTLING")

	// The archive folder is lost, and for a while the node cannot make another.
	c.each(c.Kill, lacking)
	folder := filepath.Join(c.DataDir(lacking), "archive")
	check(t, errors.Join(os.RemoveAll(folder), os.WriteFile(folder, nil, 0o600)))
	c.each(c.StartNode, lacking)
	c.says(7, "SETTLING", "Archived history is missing at titlenet/0")
	await(t, "the alert", func() bool { return finds(alert + ` and on(instance) up{instance="titlenet/0"}`) })

	check(t, os.Remove(folder))
	c.says(0, "SETTLING")
	await(t, "the alert to end", quiet)
}
