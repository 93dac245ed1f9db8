//go:build long

package watch

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestAProposerOfJunkIsStillNamedAfterARestart(t *testing.T) {
	t.Parallel()
	liar, witness := reserve[0], reserve[3]
	c := create(t, localnet.Options{Nodes: map[protocol.NodeID]localnet.NodeOptions{
		liar: {Binary: harness.Build(t, "korvane.example/korvane/test/byzantine/adversary/liar"), Env: []string{"KORVANE_ATTACKS=junk"}},
	}})
	c.start(0)
	names := func() bool {
		info, err := c.sdk.UnconfirmedInfo(t.Context(), witness)
		return err == nil && info.JunkProposers[liar]
	}
	await(t, "junk to be noticed", names)
	c.each(c.Kill, liar)
	// A start applies the blocks since the last checkpoint again, and finds their junk. So it can take a few.
	for range 20 {
		c.finalAt(0, c.Network().Due(time.Now())+4)
		c.each(c.Kill, witness)
		c.each(c.StartNode, witness)
		await(t, "the witness to be ready", func() bool {
			info, _ := c.sdk.UnconfirmedInfo(t.Context(), witness)
			return info.Ready
		})
		if !names() {
			t.Fatal("a replica has forgotten the junk")
		}
	}
}

func TestANodeThatWithholdsItsSignaturesIsNamed(t *testing.T) {
	t.Parallel()
	liar, witness := reserve[0], reserve[3]
	c := create(t, localnet.Options{Nodes: map[protocol.NodeID]localnet.NodeOptions{
		liar: {Binary: harness.Build(t, "korvane.example/korvane/test/byzantine/adversary/liar"), Env: []string{"KORVANE_ATTACKS=censor"}},
	}})
	c.start(0)
	var want [protocol.Nodes]bool
	want[liar] = true
	await(t, "it alone to be named", func() bool {
		info, _ := c.sdk.UnconfirmedInfo(t.Context(), witness)
		return info.Withholders == want
	})
}
