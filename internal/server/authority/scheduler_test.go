package authority

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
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

// hooks are links that only keep the functions that they are given.
type hooks struct {
	transport.Network
	handlers [256]func(int, []byte)
	late     func(int, [32]byte)
}

func (l *hooks) Handle(topic transport.Topic, h func(int, []byte))      { l.handlers[topic] = h }
func (l *hooks) AfterLate(f func(int, [32]byte))                        { l.late = f }
func (*hooks) Serve(transport.Topic, func(int, []byte) ([]byte, error)) {}

// toldOfAFloor returns a scheduler, of a node that does not run, to which a bare quorum of peers has reported a floor of 900.
func toldOfAFloor(t *testing.T, net *protocol.Network) (*scheduler, *hooks) {
	links := new(hooks)
	options := replica.Options{Config: &config.Node{Network: net, DataDir: t.TempDir()}, Links: links, Log: slog.New(slog.DiscardHandler)}
	n, err := replica.OpenMirror(options, nil, replica.Alone{})
	if err != nil {
		t.Fatal(err)
	}
	f := newScheduler(n, nil, nil)
	posts := slices.Repeat([]placement.Post{{Floor: 900}}, net.Shards)
	for peer := range protocol.Council.Quorum() {
		links.handlers[replica.TopicRoutes](1+peer, placement.Routes{Posts: posts}.Append(nil))
	}
	if floor := f.knownFloor(); floor != 900 {
		t.Fatalf("before the handover the floor is %d", floor)
	}
	return f, links
}

func TestTheSchedulerIsToldThatAPeerHasBeenReplaced(t *testing.T) {
	world := cast.New()
	f, links := toldOfAFloor(t, world.Net)
	retired := world.Net.Node(3).LinkKey
	world.Succeed(3)
	links.late(3, retired) // This has the registrar tell all who are registered with it.
	if len(f.routes[3].Posts) != 0 || len(f.routes[2].Posts) == 0 {
		t.Errorf("the retired peer's routes are %v, and another's are %v", f.routes[3], f.routes[2])
	}
}

func TestTheLogIsNotPrunedOnTheWordOfARetiredKeyThatIsYetToBeForgotten(t *testing.T) {
	world := cast.New()
	f, _ := toldOfAFloor(t, world.Net)
	world.Succeed(3)
	if floor := f.knownFloor(); floor != 0 {
		t.Errorf("the log may be pruned below %d", floor)
	}
}

func TestAStandbysMissingDaysAreShown(t *testing.T) {
	for _, byWorker := range [][]uint32{{0, 3}, {3, 0}} {
		f, _ := toldOfAFloor(t, cast.New().Net)
		for worker, missing := range byWorker {
			report := placement.Report{Shards: []placement.ShardProgress{{CaughtUp: true, MissingDays: missing}}}
			report.Worker = 1 + worker
			f.placement.Hear(report, time.Now())
			f.routes[0] = f.placement.Assign(time.Now())
			f.own.Store(new(f.routes[0]))
		}
		if missing := f.staffing().MissingDays; missing != 3 {
			t.Errorf("the authority is said to lack %d days", missing)
		}
	}
}
