//go:build long

package hostile

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/lanes"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/crafted"
	"korvane.example/korvane/test/harness"
)

// Two authorities are down, so nothing is saved unless every path vouches for it. Each path also takes a turn as the one that is called.
func TestNodesOnDifferentProcessorsAgreeOnCraftedSignatures(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("paths")
	g.RaiseLimits(1_000_000)
	g.Securities, g.Members = []string{bond}, []protocol.MemberInfo{{Name: mallory}, {Name: trudy}}
	options := localnet.Options{Nodes: map[protocol.NodeID]localnet.NodeOptions{}}
	pathOf := func(id protocol.NodeID) lanes.Path { return lanes.Path(id) % (lanes.Best() + 1) }
	for _, id := range localnet.All() {
		if off := map[lanes.Path]string{lanes.Portable: "avx2", lanes.AVX2: "avx512f"}[pathOf(id)]; off != "" {
			options.Nodes[id] = localnet.NodeOptions{Env: []string{"GODEBUG=cpu." + off + "=off"}}
		}
	}
	local := harness.Cluster(t, g, options)
	check(t, local.Start(t.Context(), time.Now()))
	c := join(local)
	t.Cleanup(c.sdk.Close)
	for _, id := range localnet.All() {
		if want := "path=" + pathOf(id).String(); !strings.Contains(string(must(os.ReadFile(c.LogPath(id)))), want) {
			t.Fatalf("%v did not log %q", id, want)
		}
	}
	check(t, c.Kill(protocol.Council.Node(5)))
	check(t, c.Kill(protocol.Council.Node(6)))

	seed := regexp.MustCompile(`seed = "(.*)"`).FindSubmatch(must(os.ReadFile(c.MemberKeyPath(mallory))))[1]
	signer, random := crafted.NewSigner([32]byte(must(hex.AppendDecode(nil, seed))), 0), rand.New(rand.NewPCG(1, 2))
	for called := range 3 {
		council := c.dial(t, protocol.Council.Node(called), binary)
		for _, size := range []int{1, 3, 400} {
			var obligations []*pb.Obligation
			var want []protocol.Reason
			for i := range size {
				o := c.signTrade(c.trade(mallory, trudy, fmt.Sprint(called, size, i)), mallory, trudy)
				digest := c.net.ObligationDigest(&o)
				o.BuyerSignature = signer.Sign(random, digest, i%5 == 2)
				obligations = append(obligations, api.FromObligation(&o))
				want = append(want, map[bool]protocol.Reason{false: protocol.BadSignature}[i%5 != 2 || crafted.Valid(signer.Public, digest, o.BuyerSignature)])
			}
			for i, answer := range c.submitUntilJudged(t, council, obligations) {
				refusedRow(t, fmt.Sprintf("authority %d, row %d of %d", called, i, size), answer.Refusal, want[i])
			}
		}
	}
}

// submitUntilJudged sends the rows again while the council is too slow to say of each that it is saved or forged.
func (c *cluster) submitUntilJudged(t *testing.T, council *line, obligations []*pb.Obligation) []*pb.Answer {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for {
		reply, err := council.Submit(ctx, &pb.SubmitRequest{Pass: c.authTokenFor(mallory, council.node), Obligations: obligations})
		if err == nil && !slices.ContainsFunc(reply.Answers, func(a *pb.Answer) bool {
			return a.Refusal != nil && a.Refusal.Reason != string(protocol.BadSignature)
		}) {
			return reply.Answers[:len(obligations)]
		}
		if !pause(ctx, 200*time.Millisecond) {
			t.Fatalf("the rows were never judged: %v, %.300v", err, reply)
		}
	}
}
