package shards

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

func TestOnlyTheShortMemberIsToldTheAmount(t *testing.T) {
	net := cast.New().Net
	ada, _ := net.Member("ada")
	bund, _ := net.Asset("BUND")
	for _, c := range []struct {
		reader             string
		knockOn, unrelated bool
		amount, asset      bool
	}{
		{reader: "ada", amount: true, asset: true},
		{reader: "ada", knockOn: true, unrelated: true, amount: true, asset: true},
		{reader: "eve", asset: true},
		{reader: "eve", knockOn: true, asset: true},
		{reader: "eve", unrelated: true},
	} {
		for state, reason := range map[outcome.State]protocol.Reason{outcome.Carried: protocol.OK, outcome.Rejected: protocol.Shortfall} {
			m := statusMessage(net, c.reader, 1, outcome.Status{
				State: state, Cycle: 4, Reason: reason, KnockOn: c.knockOn, Unrelated: c.unrelated,
				ShortfallAmount: protocol.Leg{Account: protocol.AccountOf(ada, bund), Amount: 876_544},
			})
			told := prototext.Format(m)
			if strings.Contains(told, "876544") != c.amount || strings.Contains(told, "BUND") != c.asset || m.Shortfall.KnockOn != c.knockOn {
				t.Errorf("%+v is told %s", c, told)
			}
			if state == outcome.Rejected && strings.Contains(m.Refusal.Message, "knock-on") != c.knockOn {
				t.Errorf("%+v reads %q", c, m.Refusal.Message)
			}
		}
	}
}

func TestNoStatusIsGivenBetweenACommitAndItsOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := &Set{verdicts: newVerdicts(nil, nil)}
		set.LearnCycles(5, 4)
		set.LearnOfCommit(5)
		// Every response of GetStatus is made there.
		ask := func() (*pb.GetStatusResponse, error) {
			return (&Service{set: set}).gatherStatuses(t.Context(), new(apiserver.Parts), new(pb.GetStatusRequest), nil, split{})
		}
		if _, err := ask(); api.ReasonOf(err) != protocol.NotReady {
			t.Errorf("while the outcomes do not come: %v", err)
		}
		time.AfterFunc(time.Second, func() { set.LearnCycles(5, 5) })
		if response, err := ask(); err != nil || response.SettledCycle != 5 {
			t.Errorf("it answers from cycle %d: %v", response.GetSettledCycle(), err)
		}
	})
}
