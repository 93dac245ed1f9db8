package authority

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/placement"
	"korvane.example/korvane/protocol"
)

func TestARetiredAuthorityHasNoSayInHowMuchOfTheLogIsPruned(t *testing.T) {
	f := &scheduler{node: &replica.Node{Self: new(replica.Self)}, placement: placement.New(1)}
	for peer := range protocol.Council.Quorum() {
		f.onRoutes(1+peer, placement.Routes{Posts: []placement.Post{{Floor: 900}}}.Append(nil))
	}
	before := f.placement.Floor(f.routes[:], time.Now())
	f.forgetRoutes(3)
	if after := f.placement.Floor(f.routes[:], time.Now()); before != 900 || after != 0 {
		t.Errorf("the floor was %d, and is %d", before, after)
	}
}
