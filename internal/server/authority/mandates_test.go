package authority

import (
	"log/slog"
	"path/filepath"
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

func TestTheAgeOfAMandateOutlastsARestart(t *testing.T) {
	c := cast.New(cast.WithVenues)
	g, path, seen := governance.New(c.Net), filepath.Join(t.TempDir(), "ages"), time.UnixMilli(c.Net.Origin)
	start := func() *mandateAges {
		a, err := openMandateAges(path, slog.New(slog.DiscardHandler), func() time.Time { return seen })
		if err != nil {
			t.Fatal(err)
		}
		a.begin(mandatesOf(g))
		return a
	}
	age := func(a *mandateAges, clock time.Time) uint64 {
		var m pb.MandateStatus
		a.describe(&m, mandatesOf(g), mandatePair{venue: 1}, clock)
		return m.YoungerThanMs
	}
	first := start()
	g.Apply(1, machine.MandatesEntry(firstMandates(c, c.Net.VenueName(1))...))
	first.see(mandatesOf(g))
	if err := first.save(); err != nil {
		t.Fatal(err)
	}
	story.Want(t, "its age a minute later", age(start(), seen.Add(time.Minute)), 60_001)
	story.Want(t, "that by a clock which has gone back", age(start(), seen.Add(-time.Minute)), 0)
	g.Apply(2, machine.MandatesEntry(c.Mandate(protocol.Mandate{Member: c.Net.MemberName(0), Venue: c.Net.VenueName(1), Number: 2})))
	story.Want(t, "that of one which the file lacks", age(start(), seen.Add(time.Minute)), 0)
}
