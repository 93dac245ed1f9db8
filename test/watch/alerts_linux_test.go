//go:build long

package watch

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

func get(address string) (code int, body []byte) {
	response, err := http.Get("http://" + address)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body)
	return response.StatusCode, body
}

// startPrometheus scrapes every process under the shipped rules. It returns a test of whether a query finds anything.
func (c *cluster) startPrometheus(program, rules string) (finds func(query string) bool) {
	settings := fmt.Sprintf("global: {scrape_interval: 1s, evaluation_interval: 500ms}\nrule_files: [%q]\nscrape_configs:\n- job_name: korvane\n  static_configs:\n", rules)
	for _, id := range localnet.All() {
		for _, name := range c.Processes(id) {
			p, _ := c.Process(name)
			settings += fmt.Sprintf("  - {targets: [%q], labels: {instance: %q}}\n", p.DebugAddress(), name)
		}
	}
	check(c.t, os.WriteFile(filepath.Join(c.dir, "prometheus.yml"), []byte(settings), 0o600))
	// The cluster holds its block of ports, so one of them at another address of loopback is free.
	_, port, _ := net.SplitHostPort(c.DebugAddress(ours))
	address := "127.0.0.2:" + port
	serve(c.t, c.dir, program, "--config.file=prometheus.yml", "--storage.tsdb.path=prometheus", "--log.level=error", "--web.listen-address="+address)
	return func(query string) bool {
		var answer struct{ Data struct{ Result []any } }
		_, body := get(address + "/api/v1/query?query=" + url.QueryEscape(query))
		return json.Unmarshal(body, &answer) == nil && len(answer.Data.Result) > 0
	}
}

// TestEveryAlertIsRaisedByItsFault takes an alert for raised once it is pending, and does not wait out its minutes.
func TestEveryAlertIsRaisedByItsFault(t *testing.T) {
	t.Parallel()
	prometheus, promtool, byzantine := need(t, "prometheus"), need(t, "promtool"), harness.Build(t, "korvane.example/korvane/test/byzantine/adversary/liar")
	if out, err := exec.Command(promtool, "check", "config", "--lint-fatal", "../../deploy/prometheus.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	shiftable := harness.Build(t, clockshift.Program)
	rulesPath, _ := filepath.Abs("../../deploy/alerts.yml")
	rules, err := os.ReadFile(rulesPath)
	check(t, err)

	c := create(t, localnet.Options{Workers: 1, Nodes: droppingReserve(t)})
	const smallSize = 512 << 20
	small := c.DataDir(protocol.TitleNet.Node(3))
	check(t, os.MkdirAll(small, 0o700))
	mounting := unix.Mount("none", small, "tmpfs", 0, fmt.Sprint("size=", smallSize))
	if mounting == nil {
		t.Cleanup(func() { check(t, errors.Join(c.Close(), unix.Unmount(small, unix.MNT_DETACH))) })
	}
	c.start(0)
	finds := c.startPrometheus(prometheus, rulesPath)
	await(t, "finality to be measured", func() bool { return finds(`korvane_finality_seconds_count{instance="authority/0"} > 0`) })
	await(t, "every process to be ready", func() bool { return finds("sum(korvane_ready) == 22") })

	for _, name := range append(c.Processes(ours), c.Processes(reserve[0])...) {
		p, _ := c.Process(name)
		_, metrics := get(p.DebugAddress() + "/metrics")
		lint := exec.Command(promtool, "check", "metrics")
		lint.Stdin = bytes.NewReader(metrics)
		if out, err := lint.CombinedOutput(); err != nil || bytes.Contains(metrics, []byte(ada)) {
			t.Errorf("the metrics of %s: %v: %s", name, err, out)
		}
	}

	raised := map[string]bool{}
	// raises takes pairs of an alert's name and the labels that it must have.
	raises := func(fault func(), alerts ...string) {
		t.Helper()
		for _, want := range []bool{false, true} {
			if want {
				fault()
			}
			for i := 0; i < len(alerts); i += 2 {
				query := fmt.Sprintf("ALERTS{alertname=%q,%s}", alerts[i], alerts[i+1])
				await(t, fmt.Sprint(query, " to be ", want), func() bool { return finds(query) == want })
				raised[alerts[i]] = true
			}
		}
	}
	const us = `instance="authority/0"`

	worker, err := c.Process(c.Processes(ours)[1])
	check(t, err)
	raises(func() { check(t, worker.Kill()) }, "KorvaneShardUnserved", us, "KorvaneDown", `instance="authority/0/1"`)
	check(t, worker.Start())

	var mendIntake func()
	raises(func() { mendIntake = c.jamIntake() }, "KorvaneIntakeSlow", `instance="authority/0/1"`, "KorvaneIntakeOverloaded", `instance=~"authority/0.*"`)
	mendIntake()

	raises(func() { c.each(c.Kill, reserve[0]) }, "KorvaneNoSpareSigner", us+`,group="reserve"`)
	loseQuorum := func() { c.beforeALock(func() error { return c.Kill(reserve[1]) }) }
	raises(loseQuorum, "KorvaneNoQuorum", us+`,group="reserve"`, "KorvaneNotReady", `instance="reserve/2"`,
		"KorvaneCycleLate", us, "KorvaneCycleLate", `instance="titlenet/0"`, "KorvaneOldLock", us, "KorvaneOldLock", `instance="titlenet/0"`)
	// Without a quorum, a node that starts can never catch up.
	c.each(c.Kill, reserve[2])
	c.each(c.StartNode, reserve[2])
	await(t, "the node to be catching up, and its alert to stand", func() bool {
		return finds(`ALERTS{alertname="KorvaneNotReady"} and on(instance) korvane_signing{instance="reserve/2"} == 0`)
	})
	for path, want := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		if got, _ := get(c.DebugAddress(reserve[2]) + path); got != want {
			t.Errorf("%s at a node that is catching up gives %d", path, got)
		}
	}
	c.each(c.StartNode, reserve[:2]...)
	await(t, "the alerts to end", func() bool { return finds(`absent(ALERTS{alertname!="KorvaneDiskLow"})`) })
	if got, _ := get(c.DebugAddress(reserve[2]) + "/readyz"); got != http.StatusOK {
		t.Errorf("/readyz at a node that has caught up gives %d", got)
	}

	raises(func() {
		c.Configure(reserve[0], localnet.NodeOptions{Binary: byzantine, Env: []string{"KORVANE_ATTACKS=receipts"}})
		c.each(c.Kill, reserve[0])
		c.each(c.StartNode, reserve[0])
	}, "KorvaneNodeEquivocated", `signer="reserve/0"`)
	c.says(7, "reserve/0 has signed contradictory claims")

	raises(func() {
		c.Configure(reserve[0], localnet.NodeOptions{Binary: byzantine, Env: []string{"KORVANE_ATTACKS=junk"}})
		c.each(c.Kill, reserve[0])
		c.each(c.StartNode, reserve[0])
	}, "KorvaneJunkProposed", `instance="reserve/3",proposer="reserve/0"`)
	c.says(7, "reserve/0 has proposed junk")

	raises(func() {
		c.Configure(reserve[0], localnet.NodeOptions{Env: []string{vfs.SyncDelayVariable + "=500ms"}})
		c.each(c.Kill, reserve[0])
		c.each(c.StartNode, reserve[0])
	}, "KorvaneNodeSlow", `peer="reserve/0"`)
	c.says(7, "reserve/0 is slow")

	// This authority starts a minute slow, and then its host's clock is corrected under it.
	clocks, slow := clockshift.Clocks(t.TempDir()), protocol.Council.Node(6)
	raises(func() {
		check(t, clocks.Set(-time.Minute, 0, slow))
		c.Configure(slow, localnet.NodeOptions{Binary: shiftable, Env: []string{clocks.Env()}})
		c.each(c.Kill, slow)
		c.each(c.StartNode, slow)
	}, "KorvaneScheduleAhead", `instance="authority/6"`)
	raises(func() { check(t, clocks.Set(0, 0, slow)) }, "KorvaneClockJumped", `instance="authority/6"`)
	c.says(7, "The host's clock has jumped at authority/6 (+1m0s)")

	if mounting != nil {
		t.Log("no disk is filled, for want of the right to mount a small one:", mounting)
		raised["KorvaneDiskLow"] = true
	} else {
		raises(func() {
			filler, err := os.Create(filepath.Join(small, "filler"))
			check(t, err)
			defer filler.Close()
			free, _, err := vfs.Space(small)
			check(t, err)
			check(t, unix.Fallocate(int(filler.Fd()), 0, 0, int64(free-smallSize/8)))
		}, "KorvaneDiskLow", `instance="titlenet/3"`)
	}

	// Ada and Bob have one place for a dated trade, and a second waits for it.
	check(t, c.Enact(t.Context(), c.sdk, protocol.SetTotal{Total: protocol.DatedTotal, Count: 2}))
	var second sync.WaitGroup
	raises(func() {
		c.buyUntilTomorrow(ada, "takes the place", 1)
		second.Go(func() { c.buyUntilTomorrow(ada, "waits for a place", 1) })
	}, "KorvaneTotalNearlyFull", `instance="authority/0/1",total="dated_total"`, "KorvaneBacklog", `instance="authority/0/1"`)
	c.says(7, "dated_total is 100% used", "dated 100%", "hold back 1 more rows")
	check(t, c.Enact(t.Context(), c.sdk, protocol.SetTotal{Total: protocol.DatedTotal, Count: 4}))
	second.Wait()

	// No day is archived in this cluster's life. TestMissingArchivedHistoryFailsStatusAndRaisesItsAlert raises that alert.
	movedThere := map[string]bool{"korvane_archive_missing_dates": true, "korvane_archive_move_failing": true}
	if out, err := exec.Command(promtool, "test", "rules", "testdata/archive_alert.yml", "testdata/daily_alerts.yml").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	raised["KorvaneArchiveIncomplete"] = true
	// These take days. test/faults checks that the commands write their metrics.
	raised["KorvaneDiskFilling"], raised["KorvaneExportStale"] = true, true
	elsewhere := []string{"korvane_archive_free_bytes", "korvane_export_timestamp_seconds", "korvane_audit_timestamp_seconds"}

	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		if !raised[match[1]] {
			t.Errorf("no fault here raises %s", match[1])
		}
	}
	for _, name := range regexp.MustCompile(`korvane_\w+`).FindAllString(string(rules), -1) {
		if slices.Contains(elsewhere, name) {
			continue
		}
		if !finds(name) || !strings.HasSuffix(name, "_size_bytes") && !movedThere[name] && !finds(fmt.Sprintf("changes(%s[1h]) > 0", name)) {
			t.Errorf("%s is not exported, or never moved", name)
		}
	}
}
