//go:build long

package upgrade

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestTheFirstReleaseGetsNoLinksAfterASwitch(t *testing.T) {
	t.Parallel()
	old, g := buildRelease(t, releases[1]), protocol.DefaultGenesis("stray")
	g.Version, g.CycleMS = protocol.FirstVersion, 2000
	g.Members, g.Securities = []protocol.MemberInfo{{Name: buyer}, {Name: seller}}, []string{bond}
	local := harness.Cluster(t, g, localnet.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 2*hung)
	defer cancel()
	must(t, local.Start(ctx, time.Now()))
	sdk := client.New(local.Network())
	defer sdk.Close()
	must(t, local.Enact(ctx, sdk, protocol.SetVersion{Version: 2}))

	for info := (client.Info{}); info.ProtocolVersion < 2; time.Sleep(50 * time.Millisecond) {
		must(t, ctx.Err())
		info, _ = sdk.UnconfirmedInfo(ctx, 0)
	}
	must(t, local.Wipe(straggler))
	local.Configure(straggler, localnet.NodeOptions{Binary: old})
	must(t, local.StartNode(straggler))
	for refusedFor := 0; refusedFor < 60; time.Sleep(50 * time.Millisecond) {
		must(t, ctx.Err())
		if log, _ := os.ReadFile(local.LogPath(0)); strings.Contains(string(log), "knows only protocol version 1") {
			refusedFor++
		}
		if info, _ := sdk.UnconfirmedInfo(ctx, straggler); info.Hears[0] {
			t.Fatal("an authority that knows only version 1 is linked with the council")
		}
	}
}
