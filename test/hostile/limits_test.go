//go:build long

package hostile

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

func TestTwoMembersCannotFillACycleOrTheHistory(t *testing.T) {
	t.Parallel()
	const limit = api.MaxRows
	c := startWith(t, func(g *protocol.Genesis) {
		g.CycleMS = time.Hour.Milliseconds()
		g.ObligationLimit = limit
	})
	l := c.dial(t, authority, binary)
	submit := func(caller string, rows ...*pb.Obligation) []*pb.Answer {
		t.Helper()
		response, err := l.Submit(t.Context(), &pb.SubmitRequest{Pass: c.authToken(caller, protocol.Council), Obligations: rows})
		check(t, err)
		return response.Answers
	}
	row := func(buyer, seller string, id any) *pb.Obligation {
		return api.FromObligation(new(c.signTrade(c.trade(buyer, seller, id), buyer, seller)))
	}
	var full []*pb.Obligation
	for id := range limit {
		full = append(full, row(mallory, trudy, id))
	}
	isRefused := func(a *pb.Answer) bool { return a.Refusal != nil }
	if slices.ContainsFunc(submit(mallory, full...), isRefused) {
		t.Fatal("a row within the limit was not saved")
	}

	answers := submit(mallory, row(mallory, trudy, "over"), row(ada, bob, "beside"), full[0])
	refusedRow(t, "a row over the limit", answers[0].Refusal, protocol.ObligationLimit)
	refusedRow(t, "other members' row", answers[1].Refusal, protocol.OK)
	refusedRow(t, "a retry", answers[2].Refusal, protocol.OK)

	// The SDK calls such a row neither saved nor refused, and says why.
	for timeout := time.Second; ; timeout *= 2 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		got, err := c.as(mallory).Submit(ctx, c.signTrade(c.trade(mallory, trudy, "over"), mallory, trudy))
		cancel()
		if err == nil || got[0].Answered {
			t.Fatalf("the SDK gives %+v and %v for a row over the limit", got, err)
		}
		if strings.Contains(err.Error(), string(protocol.ObligationLimit)) {
			break
		}
		if timeout > time.Minute {
			t.Fatalf("the SDK does not say why the row has no answer: %v", err)
		}
	}

	// The allowance covers 64 calls of retries, and a little more comes back meanwhile.
	for calls := 1; ; calls++ {
		answers = submit(mallory, full...)
		if i := slices.IndexFunc(answers, isRefused); i >= 0 {
			refusedRow(t, "a retry too many", answers[i].Refusal, protocol.RetryLimit)
			break
		}
		if calls > 70 {
			t.Fatalf("%d calls of nothing but retries were stored", calls)
		}
	}
	refusedRow(t, "a new row from the same caller", submit(mallory, row(ada, bob, "new"))[0].Refusal, protocol.OK)
	refusedRow(t, "a retry from another caller", submit(trudy, full[0])[0].Refusal, protocol.OK)
}
