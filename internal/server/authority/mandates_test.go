package authority

import (
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func firstMandates(c *cast.Cast, venue string) (mandates []protocol.Mandate) {
	for _, member := range c.Net.Members {
		mandates = append(mandates, c.Mandate(protocol.Mandate{Member: member.Name, Venue: venue, Number: 1}))
	}
	return mandates
}

func TestAVenueListsEachOfItsMandatesOnce(t *testing.T) {
	const members = api.MandatesPerPage + 40
	c := cast.New(cast.WithVenues, func(g *protocol.Genesis) { g.Members = cast.Sized(members, 1).Net.Members })
	g := governance.New(c.Net)
	g.Apply(1, machine.MandatesEntry(firstMandates(c, "XAMS")[1:]...))
	now := mandatesOf(g)

	request := &pb.GetMandatesRequest{Pass: &pb.Pass{Member: "XAMS"}}
	first, _ := now.selected(request)
	request.AfterMember = c.Net.MemberName(first[api.MandatesPerPage-1].member)
	second, _ := now.selected(request)
	if first[0].member != 1 || len(first) != api.MandatesPerPage+1 || second[0] != first[api.MandatesPerPage] || second[len(second)-1].member != members-1 {
		t.Errorf("the pages have %d mandates from %v, and %d from %v", len(first), first[0], len(second), second[0])
	}
	if others, _ := now.selected(&pb.GetMandatesRequest{Pass: &pb.Pass{Member: "XETR"}}); len(others) > 0 {
		t.Errorf("another venue is shown %v", others)
	}
}

func TestAPeerCannotFillThePoolWithMandatesThatCannotBeTaken(t *testing.T) {
	c := cast.New(cast.WithVenues)
	old, fresh := firstMandates(c, "XAMS"), firstMandates(c, "XETR")
	g, a := governance.New(c.Net), new(authority)
	g.Apply(1, machine.MandatesEntry(old...))
	a.mandates.Store(mandatesOf(g))
	early := fresh[0]
	early.Number = 9
	for name, entry := range map[string][]protocol.Mandate{
		"old": old, "mostly old": append(old[:4:4], fresh[0]), "early": {early}, "one many times": {fresh[0], fresh[0], fresh[0]},
	} {
		if a.Timely(entry) {
			t.Errorf("%s mandates are let in", name)
		}
	}
	if !a.Timely(append(fresh, old[0])) {
		t.Error("new mandates are kept out")
	}
}

func TestAMandateIsAsOldAsTheTimeThatItSigns(t *testing.T) {
	c := cast.New(cast.WithVenues)
	g, decided := governance.New(c.Net), time.UnixMilli(c.Net.Origin)
	m := protocol.Mandate{Member: c.Net.MemberName(0), Venue: c.Net.VenueName(1), Number: 1, DecidedAtMS: uint64(decided.UnixMilli())}
	age := func(clock time.Time) uint64 { return mandatesOf(g).age(g.Mandates().Of(1, 0), clock) }
	g.Apply(1, machine.MandatesEntry(c.Mandate(m)))
	story.Want(t, "its age a minute later", age(decided.Add(time.Minute)), 60_001)
	story.Want(t, "that by a clock which has gone back", age(decided.Add(-time.Minute)), 0)
	g.Apply(2, machine.MandatesEntry(c.Mandate(protocol.Mandate{Member: m.Member, Venue: m.Venue, Number: 2, Skip: true})))
	story.Want(t, "that after a skip", age(decided.Add(time.Minute)), 60_001)
	g.Apply(3, machine.MandatesEntry(c.Mandate(protocol.Mandate{Member: m.Member, Venue: m.Venue, Number: 3})))
	story.Want(t, "that of one without a time", age(decided.Add(time.Minute)), 0)
}
