package placement

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

var start = time.Unix(1000, 0)

func report(worker int, shards ...ShardProgress) Report {
	return Report{Place: Place{Worker: worker, Peer: "p:1", API: "a:1"}, Shards: shards}
}

func TestAShardMovesOnlyOnceItsNewPlaceHasCaughtUp(t *testing.T) {
	c, now := New(1), start
	caughtUp, behind := ShardProgress{CaughtUp: true}, ShardProgress{}
	for _, step := range []struct {
		what              string
		wait              time.Duration
		reports           []Report
		holder, successor int
	}{
		{"nobody has offered", 0, []Report{report(0)}, Nobody, Nobody},
		{"the only offer is taken at once", 0, []Report{report(1, behind)}, 1, 1},
		{"a newcomer is behind", 0, []Report{report(1, caughtUp), report(2, behind)}, 1, 2},
		{"it has caught up", 0, []Report{report(2, caughtUp)}, 2, 2},
		{"the old one stands by", SilentAfter / 2, []Report{report(1, behind)}, 2, 2},
		{"the holder falls silent", SilentAfter / 2, []Report{report(1, behind)}, 1, 1},
		{"it returns", 0, []Report{report(1, caughtUp), report(2, behind)}, 1, 2},
		{"all fall silent", 2 * forgottenAfter, nil, 1, 1},
		{"the holder no longer offers", 0, []Report{report(1)}, Nobody, Nobody},
		{"the council process offers", 0, []Report{report(0, behind)}, 0, 0},
	} {
		now = now.Add(step.wait)
		for _, r := range step.reports {
			c.Hear(r, now)
		}
		routes := c.Assign(now)
		if got := routes.Posts[0]; got.Holder != step.holder || got.Successor != step.successor {
			t.Fatalf("%s: got %+v", step.what, got)
		}
		if _, placed := routes.Place(step.holder); placed != (step.holder != 0 && step.holder != Nobody) {
			t.Fatalf("%s: the places are %+v", step.what, routes.Places)
		}
	}
}

func TestTheLowestProcessThatOffersAShardKeepsUpWithIt(t *testing.T) {
	c, now := New(1), start
	caughtUp, behind := ShardProgress{CaughtUp: true}, ShardProgress{}
	for _, step := range []struct {
		what    string
		wait    time.Duration
		reports []Report
		holder  int
		run     []int
	}{
		{"a worker has taken over", 0, []Report{report(0, caughtUp), report(1, caughtUp)}, 1, []int{0, 1}},
		{"another is catching up", 0, []Report{report(2, behind)}, 1, []int{0, 1, 2}},
		{"it has taken over", 0, []Report{report(2, caughtUp)}, 2, []int{0, 2}},
		{"it falls silent, and the first has rested", SilentAfter, []Report{report(1, behind)}, 0, []int{0, 1}},
		{"the council process no longer offers", 0, []Report{report(0), report(2, caughtUp)}, 2, []int{1, 2}},
	} {
		now = now.Add(step.wait)
		for _, r := range step.reports {
			c.Hear(r, now)
		}
		post := c.Assign(now).Posts[0]
		run := slices.DeleteFunc([]int{0, 1, 2}, func(worker int) bool { return !post.Runs(worker) })
		if post.Holder != step.holder || !slices.Equal(run, step.run) {
			t.Errorf("%s: %v follow the log under %+v", step.what, run, post)
		}
	}
}

func TestTheLogIsKeptForAWorkerOrForItsRebuilding(t *testing.T) {
	c := New(2)
	c.Hear(report(0, ShardProgress{Shard: 0, Floor: 900}), start)
	c.Hear(report(1, ShardProgress{Shard: 1, Floor: 100}), start)
	peers := func(floors ...uint64) (all []Routes) {
		for _, floor := range floors {
			all = append(all, Routes{Posts: []Post{{}, {Floor: floor}}})
		}
		return all
	}
	const falsehood = 1 << 60
	for _, step := range []struct {
		what  string
		after time.Duration
		peers []Routes
		want  uint64
	}{
		{"the worker is live", 0, peers(500, 500, 500, 500, 500, 500), 100},
		{"it is live, and stuck", 0, peers(falsehood, falsehood, maxKeptBlocks+700, maxKeptBlocks+600, maxKeptBlocks+500, 0), 500},
		{"it is away, and two peers are Byzantine", SilentAfter, peers(falsehood, falsehood, 700, 600, 500, 0), 500},
		{"too few peers have checkpoints", SilentAfter, peers(falsehood, falsehood, 700, 600, 0, 0), 0},
		{"a peer has left the shard out", SilentAfter, append(peers(falsehood, falsehood, 700, 600), Routes{}), 0},
		{"the other shard is behind", SilentAfter, peers(falsehood, falsehood, 990, 990, 990), 900},
	} {
		now := start.Add(step.after)
		if c.Assign(now); c.Floor(step.peers, now) != step.want {
			t.Errorf("%s: got %d, want %d", step.what, c.Floor(step.peers, now), step.want)
		}
	}
}

func TestBothEndsOfALinkWantIt(t *testing.T) {
	layouts := []Routes{
		{Posts: []Post{{0, 0, 0, 0}, {0, 0, 0, 0}, {0, 0, 0, 0}}},
		{Posts: []Post{{1, 1, 1, 0}, {2, 2, 2, 0}, {1, 3, 1, 0}}},
		{Posts: []Post{{0, 2, 0, 0}, {Nobody, Nobody, Nobody, 0}, {3, 3, 3, 0}}},
		{Posts: []Post{{2, 3, 0, 0}, {2, 2, 1, 0}, {3, 3, 0, 0}}},
		{},
	}
	for _, a := range layouts {
		for _, b := range layouts {
			for mine := range 4 {
				for theirs := range 4 {
					if slices.Contains(a.Counterparts(mine, b), theirs) != slices.Contains(b.Counterparts(theirs, a), mine) {
						t.Errorf("worker %d of %+v and worker %d of %+v disagree", mine, a, theirs, b)
					}
				}
			}
		}
	}
	if got := layouts[1].Counterparts(1, layouts[2]); !slices.Equal(got, []int{0, 2, 3}) {
		t.Errorf("got %v", got)
	}
}

func TestMessagesSurviveTheWire(t *testing.T) {
	sent := report(3, ShardProgress{Shard: 2, CaughtUp: true, Applied: 7, Floor: 5, Closed: 4, MissingDays: 6})
	sent.Backlog = Backlog{Rows: 1, OldestWait: 2, RefusedMembers: 3, RefusedCalls: 4, Overloaded: 5, ReportedRows: 6, ReportedWait: 7, Fill: fill{Obligations: 8, Dated: 9, Sides: 10}}
	sent.Seen, sent.Ordered = 9, []protocol.Hash{{1}}
	if got, err := wire.Parse(sent.Append(nil), ReadReport); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, %v", got, err)
	}
	told := Briefing{Version: 1, Height: 2, Closed: 4, Settled: 3, Ready: true, Map: Map{2: {Places: []Place{sent.Place}, Posts: []Post{{3, Nobody, 1, 8}}}}}
	if got, err := wire.Parse(told.Append(nil), ReadBriefing); err != nil || !reflect.DeepEqual(got, told) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// FuzzRoutes gives the table anything that a Byzantine peer could call its routes.
func FuzzRoutes(f *testing.F) {
	f.Add(Routes{Places: []Place{{1, "p:1", "a:1"}}, Posts: []Post{{1, 2, 0, 3}, {Nobody, 0, 4, 1 << 63}}}.Append(nil))
	f.Add([]byte{MaxWorker, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		theirs, err := wire.Parse(data, ReadRoutes)
		if err != nil {
			return
		}
		c := New(2)
		c.Hear(report(1, ShardProgress{Shard: 0}), start)
		if linked := c.Assign(start).Counterparts(1, theirs); len(linked) > 3 || !bytes.Equal(theirs.Append(nil), data) {
			t.Errorf("one shard links to %v, of %+v", linked, theirs)
		}
		if c.Floor([]Routes{theirs, theirs}, start.Add(time.Hour)) != 0 {
			t.Error("two peers had the log pruned")
		}
	})
}

func TestEveryWorkerThatCanBeConfiguredCanBePlaced(t *testing.T) {
	if MaxWorker != config.MaxWorker {
		t.Errorf("workers are placed up to number %d, and configured up to %d", MaxWorker, config.MaxWorker)
	}
}

func TestASwitchAwaitsASilentWorkerOnlyForAsLongAsARestartTakes(t *testing.T) {
	w := Worker{Place: Place{Worker: 1}, Heard: start}
	for silence, want := range map[time.Duration]bool{0: false, SilentAfter: true, 59 * time.Second: true, time.Minute: false} {
		if w.Awaited(start.Add(silence)) != want {
			t.Errorf("after %v, it should be awaited: %t", silence, want)
		}
	}
}
