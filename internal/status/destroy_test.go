package status

import (
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/intake"
	"korvane.example/korvane/internal/sim/cast"
	"korvane.example/korvane/protocol"
)

// handedOver returns a network that is well, in which every log is past a handover of reserve/1.
func handedOver() *survey {
	s, c := well(), cast.New()
	c.Succeed(protocol.ReserveLedger.Node(1))
	s.network = c.Net
	s.roster = c.Net.Roster()
	s.edit(0, protocol.Nodes-1, func(i *client.Info) {
		i.GenesisHash = c.Net.ID
		i.LogEpoch = 1
	})
	return s
}

func TestAKeyIsKeptUntilAQuorumIsPastItsHandover(t *testing.T) {
	seat := protocol.ReserveLedger.Node(1)
	first, last := protocol.ReserveLedger.Node(0), protocol.ReserveLedger.Node(3)
	frozen := func(s *survey) { s.edit(first, last, func(i *client.Info) { i.LogEpoch = 0 }) }
	for name, c := range map[string]struct {
		change func(*survey)
		yes    bool
		state  State
	}{
		"all are past it":               {func(*survey) {}, true, Settling},
		"the newcomer has not started":  {func(s *survey) { s.kill(seat) }, true, Settling},
		"a Byzantine replica denies it": {func(s *survey) { s.infos[last].LogEpoch = 0 }, true, Settling},
		"the log is on its way":         {frozen, false, Settling},
		"the log is frozen": {func(s *survey) {
			frozen(s)
			s.kill(seat + 1)
		}, false, Stalled},
		"one honest replica is past it, and a Byzantine one says so": {func(s *survey) {
			frozen(s)
			s.infos[first].LogEpoch = 1
			s.infos[last].LogEpoch = 1 << 30
		}, false, Settling},
		"one of the three has lied before": {func(s *survey) {
			s.kill(seat)
			s.convicted[last] = true
		}, false, Stalled},
	} {
		t.Run(name, func(t *testing.T) {
			s := handedOver()
			c.change(s)
			if got, report := s.clearKey(seat, 1), s.judge(); got.Yes != c.yes || report.State != c.state {
				t.Errorf("want %v and %s:\n%s%s", c.yes, c.state, got, report)
			}
		})
	}
}

func TestADiskIsKeptUntilAQuorumOfOthersCanDoWithoutIt(t *testing.T) {
	const stoppedIn = 10
	for name, c := range map[string]struct {
		change func(*client.Info)
		says   string
	}{
		"all is well":        {func(*client.Info) {}, "YES"},
		"history is missing": {func(i *client.Info) { i.MissingArchiveDays = 2 }, "lacks 2 days"},
		"behind":             {func(i *client.Info) { i.Behind = true }, "authority/1: behind"},
		"in a handover":      {func(i *client.Info) { i.LogEpoch = 0 }, "authority/1: in handover"},
		"a shard is away":    {func(i *client.Info) { i.UnservedShards = []uint32{0} }, "no process answers"},
		"a batch is live":    {func(i *client.Info) { i.StoredCycle-- }, "may need a batch"},
	} {
		t.Run(name, func(t *testing.T) {
			s := handedOver()
			lastWrite := s.network.Cutoff(stoppedIn).Add(time.Millisecond)
			s.edit(0, 6, func(i *client.Info) { i.StoredCycle = intake.LapsedBy(s.network, stoppedIn) })
			s.edit(1, 1, c.change)
			if got := s.clearDisk(0, lastWrite); !got.Yes {
				t.Errorf("five others are well, and the answer is %s", got)
			}
			s.edit(2, 2, c.change)
			if got := s.clearDisk(0, lastWrite); !strings.Contains(got.String(), c.says) || got.Yes != (c.says == "YES") {
				t.Errorf("want %q, and the answer is %s", c.says, got)
			}
		})
	}
}
