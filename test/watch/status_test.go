//go:build long

package watch

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// says waits until korvane status ends with a code, and has all the phrases.
func (c *cluster) says(code int, phrases ...string) {
	c.t.Helper()
	var out string
	defer func() { c.t.Log("\n" + out) }()
	await(c.t, fmt.Sprintf("status to end with %d and say %q", code, phrases), func() bool {
		var got int
		out, got = c.korvane("", "status")
		for _, phrase := range phrases {
			if !strings.Contains(out, phrase) {
				return false
			}
		}
		return got == code
	})
}

func TestStatusSaysWhatCyclesWaitFor(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{Relays: true, Workers: 1, Nodes: droppingReserve(t)})
	c.says(4, "UNREACHABLE")
	c.start(0)
	c.says(0, "SETTLING", "is final on both ledgers", "7 of 7", "2 more", "0: 1/1")

	out, _ := c.korvane("", "status", "--json")
	var report status.Report
	if check(t, json.Unmarshal([]byte(out), &report)); len(report.Groups) != 3 || report.Final == 0 {
		t.Fatalf("with --json it says %s", out)
	}

	worker, err := c.Process(c.Processes(protocol.Council.Node(3))[1])
	check(t, err)
	check(t, worker.Kill())
	c.says(7, "SETTLING", "authority/3 does not hear its workers [1]", "3: 0/1")
	check(t, worker.Start())

	check(t, c.Partition(reserve[0]))
	c.says(7, "SETTLING", "ReserveLedger has no signer to spare, for want of reserve/0 (cut off)")
	check(t, c.Kill(reserve[1]))
	c.says(3, "STALLED", "past its cut-off", "ReserveLedger needs 1 more of: reserve/0 (cut off), reserve/1 (no answer)", "the oldest lock is")
	c.Heal()
	check(t, c.StartNode(reserve[1]))
	c.says(0, "SETTLING")

	// Every node is well, and only the links are to blame.
	c.beforeALock(func() error { return c.Cut(reserve, localnet.All()[:protocol.Authorities]) })
	c.says(3, "LATE", "Council does not hear ReserveLedger", "waits for ReserveLedger to answer the lock")
	c.Heal()
	c.says(0, "SETTLING")

	// The genesis file still has the address of a node that has been replaced, and each run of status starts from that.
	check(t, c.Replace(t.Context(), c.sdk, reserve[0]))
	c.says(0, "SETTLING")
	if out, code := c.korvane("", "evidence", "--timeout", hung.String()); code != 0 || strings.Contains(out, "No answer") {
		t.Errorf("evidence ends with %d, and says %s", code, out)
	}
}

// Each run of status starts from the genesis, whose cycles here would be late after 2 s.
func TestStatusGoesByTheCycleThatAMotionHasSet(t *testing.T) {
	t.Parallel()
	const cycle, grace = 5 * time.Minute, 30 * time.Second
	// By the observer's clock, each cycle is three seconds past its cut-off as soon as it opens.
	const slow = -cycle - 3*time.Second
	nodes := map[protocol.NodeID]localnet.NodeOptions{}
	for _, id := range localnet.All() {
		nodes[id] = localnet.NodeOptions{ClockOffset: slow}
	}
	c := create(t, localnet.Options{Nodes: nodes})
	check(t, c.SetOrigin(time.Now().Add(slow)))
	c.start(0)
	operators := client.New(c.Network(), client.ClockOffset(slow))
	defer operators.Close()
	check(t, c.Enact(t.Context(), operators, protocol.SetCycle{MS: cycle.Milliseconds()}))

	var report status.Report
	await(t, "the last short cycle to be final", func() bool {
		out, _ := c.korvane("", "status", "--json", "--timeout", hung.String())
		check(t, json.Unmarshal([]byte(out), &report))
		return report.State != status.Stalled && report.At.Sub(report.Due) < cycle
	})
	if late := report.At.Sub(report.Due); (report.State == status.Late) != (late > grace) {
		t.Errorf("a cycle of %v is %v past its cut-off, and status says %s", cycle, late, report.State)
	}
}

func TestOnlyItsOwnOperatorMayWatchAnAuthority(t *testing.T) {
	t.Parallel()
	c, ctx := create(t, localnet.Options{Workers: 1}), t.Context()
	c.start(0)
	trade := c.buy(ada, "T1", 100)
	keys := config.WatchKeysBeside(c.GenesisPath())
	member, err := config.ReadKey(c.MemberKeyPath(ada))
	check(t, err)
	calls := func(w *client.Watcher) []error {
		_, a := w.Overview(ctx)
		_, b := w.Timelines(ctx, 1, 1)
		_, c := w.Exposure(ctx)
		_, d := w.Shortfalls(ctx, 0)
		_, e := w.Find(ctx, trade)
		return []error{a, b, c, d, e}
	}

	own := c.sdk.AsWatcher(ours, keys[0].Signer())
	await(t, "the worker that has the obligation to be asked", func() bool {
		found, _ := own.Find(ctx, trade)
		return found.GetFirstCycle() > 0
	})
	for _, err := range calls(own) {
		check(t, err)
	}
	for who, key := range map[string]edsig.Signer{"another authority's operator": keys[1].Signer(), "a member": member, "a stranger": edsig.NewKey(config.NewSeed())} {
		for i, err := range calls(c.sdk.AsWatcher(ours, key)) {
			if api.ReasonOf(err) != protocol.BadPass {
				t.Errorf("call %d by %s gets %v", i, who, err)
			}
		}
	}

	// An auth token that is good at the door opens only its own gates.
	info := c.Network().Node(ours)
	post := func(name string, key edsig.Signer, procedure string) string {
		authToken := protocol.AuthToken{Member: name, Group: protocol.Council, Only: uint8(ours.Index() + 1), Expires: uint64(time.Now().Add(hung).UnixMilli())}
		authToken.Signature, err = key.Sign(c.Network().AuthTokenDigest(&authToken))
		check(t, err)
		body := fmt.Sprintf(`{"pass":%s}`, protojson.Format(api.FromAuthToken(authToken)))
		caller := http.Client{Transport: &http.Transport{TLSClientConfig: tlspin.Client(info.LinkKey), DisableKeepAlives: true}}
		response, err := caller.Post("https://"+info.APIAddress+procedure, "application/json", strings.NewReader(body))
		check(t, err)
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		return string(answer)
	}
	for _, call := range []struct {
		name      string
		key       edsig.Signer
		procedure string
		refused   bool
	}{
		{protocol.Watcher, keys[0].Signer(), rpc.OperatorServiceGetExposureProcedure, false},
		{ada, member, rpc.OperatorServiceGetExposureProcedure, true},
		{ada, member, rpc.ClearingServiceSubmitProcedure, false},
		{protocol.Watcher, keys[0].Signer(), rpc.ClearingServiceSubmitProcedure, true},
	} {
		if got := post(call.name, call.key, call.procedure); strings.Contains(got, string(protocol.BadPass)) != call.refused {
			t.Errorf("%q calls %s, and gets %s", call.name, call.procedure, got)
		}
	}
}

func TestATimelineOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	own := c.sdk.AsWatcher(ours, config.WatchKeysBeside(c.GenesisPath())[0].Signer())
	var cycle uint64
	read := func() (timelines []*pb.Timeline) {
		await(t, "the cycle to be final", func() bool {
			timelines, _ = own.Timelines(t.Context(), cycle, 1)
			return len(timelines) == 1 && timelines[0].Final
		})
		return timelines
	}
	// An authority times nothing just after its start, or after the host has kept it waiting.
	var untimed uint64
	await(t, "five cycles in a row whose every step the authority has timed", func() bool {
		cycle++
		told := read()[0]
		a := told.Attempts[0]
		if min(told.CutMs, a.ProposedMs, a.DecidedMs, a.Titlenet.AnsweredMs, a.Titlenet.AppliedMs, a.Reserve.AnsweredMs, a.Reserve.AppliedMs) == 0 {
			untimed = cycle
		}
		return cycle == untimed+5
	})
	await(t, "the log to tell of the cycle, which it does once the timeline is saved", func() bool {
		log, _ := os.ReadFile(c.LogPath(ours))
		return strings.Contains(string(log), fmt.Sprintf("msg=final node=%s cycle=%d ", ours, cycle))
	})
	before := read()[0]
	a := before.Attempts[0]
	for _, ledger := range []*pb.LedgerTimeline{a.Titlenet, a.Reserve} {
		// A node that lags may hear a ledger answer what it has not yet proposed itself.
		if !slices.IsSorted([]float64{before.CutoffMs, before.CutMs, a.ProposedMs, a.DecidedMs}) ||
			!slices.IsSorted([]float64{before.CutoffMs, ledger.AnsweredMs, a.DecidedMs}) || ledger.AppliedMs < before.CutoffMs {
			t.Errorf("the timeline is %v", before)
		}
	}

	c.each(c.Kill, ours)
	c.each(c.StartNode, ours)
	after := read()[0]
	// On a busy host, shares can arrive after a timeline is saved.
	for _, a := range slices.Concat(before.Attempts, after.Attempts) {
		a.Signers, a.Titlenet.Signers, a.Reserve.Signers = nil, nil, nil
	}
	if !proto.Equal(before, after) {
		t.Errorf("it was %v\nand is %v", before, after)
	}
}
