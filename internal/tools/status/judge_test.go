package status

import (
	"encoding/json"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// well returns a network in which cycle 10 is final, and the next is due in a minute.
func well() *observations {
	s := &observations{network: &protocol.Network{Genesis: protocol.DefaultGenesis("test")}, roster: new(protocol.Roster), at: time.UnixMilli(1e12)}
	for id := range protocol.NodeID(protocol.Nodes) {
		s.infos[id] = client.Info{Signing: true, Ready: true, ClosedCycle: 10, SettledCycle: 10, Due: s.at.Add(time.Minute)}
		for other := range protocol.NodeID(protocol.Nodes) {
			s.infos[id].Hears[other] = config.Linked(id, other)
		}
	}
	return s
}

func (s *observations) edit(from, to protocol.NodeID, change func(*client.Info)) {
	for id := from; id <= to; id++ {
		change(&s.infos[id])
	}
}

func (s *observations) kill(ids ...protocol.NodeID) {
	for _, id := range ids {
		s.infos[id], s.errs[id] = client.Info{}, errors.New("refused")
		s.edit(0, protocol.Nodes-1, func(i *client.Info) { i.Hears[id] = false })
	}
}

func TestJudge(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*observations)
		state  State
		spare  int // in the council
		says   string
	}{
		"well": {func(*observations) {}, Settling, 2, "Cycle 10 is final"},
		"two Byzantine nodes can cast doubt only on themselves": {func(s *observations) {
			s.edit(0, 1, func(i *client.Info) {
				*i = client.Info{Signing: true, Ready: true, ClosedCycle: 99, SettledCycle: 99, Halted: true, Due: time.UnixMilli(1)}
			})
		}, Settling, 0, "10 cut, 10 committed, 10 final"},
		"two Byzantine nodes cannot hide a late cycle": {func(s *observations) {
			s.at = s.at.Add(2 * time.Minute)
			s.edit(0, 1, func(i *client.Info) { i.Due = s.at.Add(time.Hour) })
		}, Late, 2, "Cycle 11 waits to be cut"},
		"three authorities get no signature from one that says it signs": {func(s *observations) {
			s.edit(0, 2, func(i *client.Info) { i.Withholders[6] = true })
		}, Settling, 2, "authority/6 says that it signs, but 3 nodes"},
		"a cycle may take a moment":   {func(s *observations) { s.at = s.at.Add(time.Minute + time.Second) }, Settling, 2, ""},
		"no quorum, before a cut-off": {func(s *observations) { s.kill(0, 1, 2) }, Stalled, -1, "Council needs 1 more of: authority/0 (no answer), authority/1"},
		"four and three": {func(s *observations) {
			s.edit(0, 3, func(i *client.Info) { clear(i.Hears[4:7]) })
		}, Stalled, -1, "0 1 2 3 - - -  4 cut off, 5 cut off, 6 cut off"},
		"four alone, and three together": {func(s *observations) {
			s.edit(0, 3, func(i *client.Info) { clear(i.Hears[:]) })
		}, Stalled, -2, "- - - - 4 5 6  0 cut off, 1 cut off, 2 cut off, 3 cut off\n"},
		"behind, new, of another genesis and equivocating": {func(s *observations) {
			s.infos[0].SettledCycle, s.infos[1].Signing, s.infos[7].GenesisHash[0], s.equivocated[11] = 8, false, 1, true
		}, Settling, 0, "authority/0 (behind), authority/1 (catching up)"},
		"a ledger has not applied a commit": {func(s *observations) {
			s.edit(7, 10, func(i *client.Info) { i.SettledCycle, i.Due = 9, s.at.Add(-4*time.Minute) })
		}, Late, 2, "Cycle 10 is committed, and waits for TitleNet to apply it"},
		"an abort is awaited": {func(s *observations) {
			s.at = s.at.Add(2 * time.Minute)
			s.edit(0, 6, func(i *client.Info) { i.ClosedCycle = 11 })
			s.overviews[3] = &pb.GetOverviewResponse{Awaited: []string{"reserve"}}
		}, Late, 2, "waits for ReserveLedger to answer the last abort or commit"},
		"a cycle waits for funding": {func(s *observations) {
			s.at = s.at.Add(2 * time.Minute)
			s.edit(0, 6, func(i *client.Info) { i.ClosedCycle = 11 })
			s.overviews[3] = &pb.GetOverviewResponse{AwaitsFunding: true}
		}, Late, 2, "gives members back the time to fund"},
		"a shard lacks its quorum": {func(s *observations) {
			s.edit(0, 2, func(i *client.Info) { i.UnservedShards = []uint32{0} })
		}, Stalled, 2, "Shards [0] take no obligations"},
		"a node knows that it is behind": {func(s *observations) { s.infos[4].Behind = true }, Settling, 1, "4 behind"},
		"a node lacks archived history":  {func(s *observations) { s.infos[8].MissingArchiveDays = 3 }, Settling, 2, "! Archived history is missing at titlenet/1 (3 days)"},
		"a node that is catching up lacks archived history": {func(s *observations) {
			s.infos[2].Signing, s.infos[2].MissingArchiveDays = false, 3
		}, Settling, 1, "! Archived history is missing at authority/2 (3 days)"},
		"rows wait at an authority that has stopped signing": {func(s *observations) {
			s.infos[2].Signing, s.infos[2].Intake.OldestWait = false, time.Minute
		}, Settling, 1, "! Intake has not kept up for more than 5s at authority/2."},
		"only two authorities sign, and may both lie": {func(s *observations) {
			s.kill(2, 3, 4, 5, 6)
			s.edit(0, 1, func(i *client.Info) { i.ClosedCycle, i.SettledCycle = 99, 99 })
		}, Stalled, -3, "Too few authorities sign to vouch for the council's cycles or its intake.\nCycles: 10 final."},
		"two of four authorities that sign cannot make a cycle seem late": {func(s *observations) {
			s.kill(4, 5, 6)
			s.edit(0, 1, func(i *client.Info) { i.Due = time.UnixMilli(1) })
		}, Stalled, -1, "STALLED: Nothing can settle."},
		"two of four authorities that sign can lower a figure, and the report says so": {func(s *observations) {
			s.kill(4, 5, 6)
			s.edit(0, 1, func(i *client.Info) { i.SettledCycle = 0 })
		}, Stalled, -1, "! Council's figures may be too low or missing, since it is heard only from authority/0, authority/1, authority/2, authority/3."},
		"rows wait at three authorities": {func(s *observations) {
			s.edit(2, 4, func(i *client.Info) { i.Intake = client.IntakeBacklog{WaitingRows: 900, OldestWait: 88 * time.Second} })
		}, Overloaded, 2, "900 rows waiting, the oldest for 88.0 s"},
		"two Byzantine authorities cannot hide refusals": {func(s *observations) {
			s.edit(2, 6, func(i *client.Info) {
				i.Intake = client.IntakeBacklog{RefusedMembers: 40, RefusedCalls: 8087, Overloaded: time.Minute}
			})
		}, Overloaded, 2, "no room for 60 s, and have each refused 8087 calls or more, from 40 members"},
		"some authorities sit on rows, and others refuse them": {func(s *observations) {
			s.edit(0, 1, func(i *client.Info) { i.Intake.OldestWait = time.Minute })
			s.edit(2, 3, func(i *client.Info) { i.Intake.Overloaded = time.Minute })
		}, Overloaded, 2, "has not kept up for 60 s"},
		"two Byzantine authorities cannot invent an overload": {func(s *observations) {
			s.edit(0, 1, func(i *client.Info) {
				i.Intake = client.IntakeBacklog{WaitingRows: 1e9, OldestWait: time.Hour, Overloaded: time.Hour}
			})
		}, Settling, 2, "! Intake has not kept up for more than 5s at authority/0, authority/1."},
		"one member floods": {func(s *observations) {
			s.edit(0, 6, func(i *client.Info) { i.Intake = client.IntakeBacklog{RefusedMembers: 1, RefusedCalls: 1e6} })
		}, Settling, 2, "Members being refused for lack of room: 1."},
		"three authorities name a proposer of junk": {func(s *observations) {
			s.edit(4, 6, func(i *client.Info) { i.JunkProposers[0] = true })
		}, Settling, 2, "authority/0 has proposed junk"},
		"a wrong key": {func(s *observations) { s.refused[2] = true }, Settling, 2, "authority/2 refuses the watch key"},
		"halted":      {func(s *observations) { s.edit(0, 6, func(i *client.Info) { i.Halted = true }) }, Halted, 2, "motion to resume"},
	} {
		t.Run(name, func(t *testing.T) {
			s := well()
			c.change(s)
			if r := s.judge(); r.State != c.state || r.Groups[0].Spare != c.spare || !strings.Contains(r.String(), c.says) || strings.Count(r.String(), "\n") > 24 {
				t.Errorf("want %s, %d to spare, and %q, in one screen:\n%s", c.state, c.spare, c.says, r)
			}
		})
	}
}

func TestByzantineNodesCannotHaveAnHonestProposerNamed(t *testing.T) {
	s := well()
	for _, id := range []protocol.NodeID{0, 1, protocol.TitleNet.Node(0), protocol.ReserveLedger.Node(0)} {
		s.infos[id].JunkProposers[5] = true
	}
	if r := s.judge(); len(r.Warnings) > 0 {
		t.Error(r)
	}
}

// JSON has no form for some numbers and times, so one of those would cost the whole report, and its exit code.
func TestAByzantineNodeCannotKeepTheReportFromBeingPrinted(t *testing.T) {
	for name, lie := range map[string]func(*observations){
		"an age that is no number": func(s *observations) { s.overviews[0] = &pb.GetOverviewResponse{LockAgeMs: math.NaN()} },
		"an endless age":           func(s *observations) { s.overviews[0] = &pb.GetOverviewResponse{LockAgeMs: math.Inf(1)} },
		"a cut-off before the year 0, from a ledger's last replica": func(s *observations) {
			s.kill(8, 9, 10)
			s.infos[7].Due = time.UnixMilli(-1 << 50)
		},
		"a cut-off after the year 9999, from the last node": func(s *observations) {
			s.edit(1, protocol.Nodes-1, func(i *client.Info) { i.Signing = false })
			s.infos[0].Due = time.UnixMilli(1 << 50)
		},
	} {
		s := well()
		lie(s)
		if _, err := json.Marshal(s.judge()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// While a group lacks its quorum, its liars can be half of those that sign, or all of them.
func TestLiarsAmongFewSignersCannotInventAFigure(t *testing.T) {
	for name, down := range map[string][]protocol.NodeID{
		"four authorities sign":    {4, 5, 6},
		"three authorities sign":   {3, 4, 5, 6},
		"two authorities sign":     {2, 3, 4, 5, 6},
		"two replicas sign":        {9, 10},
		"one replica signs":        {8, 9, 10},
		"nobody but liars answers": {2, 3, 4, 5, 6, 8, 9, 10, 11, 12, 13, 14},
	} {
		for _, lie := range []client.Info{
			{ClosedCycle: 99, SettledCycle: 99, Due: time.UnixMilli(2e12), Intake: client.IntakeBacklog{WaitingRows: 99, OldestWait: time.Hour}},
			{ClosedCycle: 10, SettledCycle: 10, Due: time.UnixMilli(1)},
			{Due: well().infos[0].Due},
		} {
			s := well()
			s.kill(down...)
			for _, id := range []protocol.NodeID{0, 1, 7} {
				lie.Signing, lie.Hears = true, s.infos[id].Hears
				s.infos[id] = lie
			}
			r := s.judge()
			if max(r.Closed, r.Committed, r.Final) > 10 || r.Intake != (Intake{}) || r.Headline != "Nothing can settle." || !r.Due.IsZero() && !r.Due.Equal(well().infos[0].Due) {
				t.Errorf("%s, and the cut-off is said to be at %v:\n%s", name, r.Due, r)
			}
			s.at = s.at.Add(2 * time.Minute)
			if r := s.judge(); !r.Due.IsZero() && r.Headline != "Cycle 11 is 1m0s past its cut-off." {
				t.Errorf("%s, a minute after the cut-off of cycle 11:\n%s", name, r)
			}
		}
	}
}

// An error may be a node's own words, and a terminal obeys some characters.
func TestANodesErrorCannotRewriteTheReport(t *testing.T) {
	s := well()
	for id := range protocol.NodeID(protocol.Nodes) {
		s.kill(id)
	}
	s.errs[0] = errors.New("\x1b[2J\u009bH\r\nSETTLING: Cycle 10 is final on both ledgers." + strings.Repeat(" ", 2000))
	if text := s.judge().String(); strings.ContainsAny(text, "\x1b\u009b\r") || strings.Count(text, "\n") != 2 || len(text) > 500 {
		t.Errorf("the report is %q", text)
	}
}
