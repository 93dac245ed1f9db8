package apiserver

import (
	"context"
	"maps"
	"slices"
	"testing"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

func TestAFirmsAccountsShareItsTurns(t *testing.T) {
	w := story.New(t)
	w.Enact(protocol.SetOwner{Account: "bob", Owner: "ada"})
	s := NewScheduler(&replica.Node{Self: &replica.Self{Options: replica.Options{Config: &config.Node{Network: w.Council.Network()}}}})
	cores, q := s.Cores(Reading), submissionsOf(s)
	for _, caller := range []string{"ada", "bob", "cyd"} {
		story.Want(t, "a read", cores.Do(t.Context(), caller, func() {}), nil)
		ctx := context.WithValue(t.Context(), visitKey{}, new(visit))
		turn, err := q.awaitTurn(ctx, &pb.SubmitRequest{Pass: &pb.Pass{Member: caller}}, new(api.Rows), false)
		story.Want(t, "a write", err, nil)
		turn.Leave()
	}
	story.Want(t, "who has had a core", slices.Sorted(maps.Keys(cores.users)), []string{"ada", "cyd"})
	story.Want(t, "who has had a turn", slices.Sorted(maps.Keys(q.fair.members)), []string{"ada", "cyd"})
}
