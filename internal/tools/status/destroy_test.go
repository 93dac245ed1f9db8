package status

import (
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// handedOver returns a network that is well, in which every log is past a handover of reserve/1.
func handedOver() *observations {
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
	frozen := func(s *observations) { s.edit(first, last, func(i *client.Info) { i.LogEpoch = 0 }) }
	for name, c := range map[string]struct {
		change func(*observations)
		yes    bool
		state  State
	}{
		"all are past it":               {func(*observations) {}, true, Settling},
		"the newcomer has not started":  {func(s *observations) { s.kill(seat) }, true, Settling},
		"a Byzantine replica denies it": {func(s *observations) { s.infos[last].LogEpoch = 0 }, true, Settling},
		"the log is on its way":         {frozen, false, Settling},
		"the log is frozen": {func(s *observations) {
			frozen(s)
			s.kill(seat + 1)
		}, false, Stalled},
		"one honest replica is past it, and a Byzantine one says so": {func(s *observations) {
			frozen(s)
			s.infos[first].LogEpoch = 1
			s.infos[last].LogEpoch = 1 << 30
		}, false, Settling},
		"one of the three has equivocated before": {func(s *observations) {
			s.kill(seat)
			s.equivocated[last] = true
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
			s.edit(0, 6, func(i *client.Info) { i.StoredCycle = intake.LapsedBy(s.network, stoppedIn) })
			s.edit(1, 1, c.change)
			if got := s.clearDisk(0, stoppedIn); !got.Yes {
				t.Errorf("five others are well, and the answer is %s", got)
			}
			s.edit(2, 2, c.change)
			if got := s.clearDisk(0, stoppedIn); !strings.Contains(got.String(), c.says) || got.Yes != (c.says == "YES") {
				t.Errorf("want %q, and the answer is %s", c.says, got)
			}
		})
	}
}

// amend has five operators enact a change for the cycles from this one on.
func (s *observations) amend(t *testing.T, cycle uint64, change protocol.Change) {
	t.Helper()
	m := protocol.Motion{Lapses: 1, Changes: []protocol.Change{change}}
	a := protocol.Amendment{ConfigVersion: s.network.ConfigVersion + 1, Cycle: cycle, Motion: m}
	signers := cast.New()
	for authority := range protocol.Council.Quorum() {
		a.Approvals = append(a.Approvals, signers.Ballot(m, authority).Approval)
	}
	next, err := s.network.Amend(a)
	if err != nil {
		t.Fatal(err)
	}
	s.network = next
}

// A Byzantine authority can keep five votes for a batch, and have it ordered after the honest voters' disks are gone.
func TestADiskIsKeptWhileAnotherScheduleLeavesItsBatchesLive(t *testing.T) {
	const closed = 200
	// Each case returns the cycle that the disk's last batch names, which was stored with that cycle closed.
	for name, stop := range map[string]func(*testing.T, *observations) (batchCycle uint64){
		"cycles were cut early": func(_ *testing.T, s *observations) uint64 {
			s.edit(0, 6, func(i *client.Info) {
				i.Now = s.network.Cutoff(10)
				i.Opened = s.network.Cutoff(closed)
			})
			return closed + 1
		},
		"the authorities' clocks are still ahead, or real time has caught up": func(_ *testing.T, s *observations) uint64 {
			s.edit(0, 6, func(i *client.Info) {
				i.Now = s.network.Cutoff(closed)
				i.Opened = s.network.Cutoff(closed)
			})
			return closed + 1
		},
		"the schedule has since been repaired": func(t *testing.T, s *observations) uint64 {
			s.amend(t, closed+1, protocol.RepairSchedule{Cycle: closed + 1, CutoffMS: s.network.Cutoff(20).UnixMilli()})
			return closed + 1
		},
		"cycles have since been lengthened": func(t *testing.T, s *observations) uint64 {
			s.amend(t, 2, protocol.SetCycle{MS: 1000})
			if !intake.Timely(s.network, closed+60, closed) {
				t.Fatal("no authority would have stored the batch")
			}
			s.amend(t, closed+2, protocol.SetCycle{MS: time.Hour.Milliseconds()})
			return closed + 60
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := handedOver()
			batchCycle := stop(t, s)
			for cycle := uint64(closed); !intake.Lapsed(s.network, batchCycle, cycle); cycle++ {
				s.edit(0, 6, func(i *client.Info) { i.StoredCycle = cycle })
				if got := s.clearDisk(0, closed); got.Yes {
					t.Fatalf("after cycle %d a batch of cycle %d is live, and the answer is %s", cycle, batchCycle, got)
				}
			}
			s.edit(0, 6, func(i *client.Info) {
				i.Now = s.network.Cutoff(closed + 100)
				i.StoredCycle = closed + 100
			})
			if got := s.clearDisk(0, closed); !got.Yes {
				t.Errorf("every batch has lapsed, and the answer is %s", got)
			}
		})
	}
}
