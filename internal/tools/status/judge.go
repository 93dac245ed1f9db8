package status

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A cycle is late a tenth of its length after its cut-off, within these bounds.
const minGrace, maxGrace = 2 * time.Second, 30 * time.Second

var titles = [...]string{protocol.Council: "Council", protocol.TitleNet: "TitleNet", protocol.ReserveLedger: "ReserveLedger"}

func nodesOf(g protocol.Group, keep func(protocol.NodeID) bool) (ids []protocol.NodeID) {
	for i := range g.Size() {
		if keep(g.Node(i)) {
			ids = append(ids, g.Node(i))
		}
	}
	return ids
}

// answers reports whether a node has answered as one of this network. It is believed about its own troubles.
func (s *observations) answers(id protocol.NodeID) bool {
	return s.errs[id] == nil && s.infos[id].GenesisHash == s.network.ID
}

func (s *observations) ready(id protocol.NodeID) bool { return s.answers(id) && s.infos[id].Signing }

// figures returns what the nodes of a group that sign say, lowest first.
func (s *observations) figures(g protocol.Group, figure func(client.Info) uint64) (figures []uint64) {
	for _, id := range nodesOf(g, s.ready) {
		figures = append(figures, figure(s.infos[id]))
	}
	slices.Sort(figures)
	return figures
}

// vouched returns the highest figure that some honest node has reached. If too few sign for that, it is zero.
func (s *observations) vouched(g protocol.Group, figure func(client.Info) uint64) uint64 {
	figures := s.figures(g, figure)
	if len(figures) <= g.Faults() {
		return 0
	}
	return figures[len(figures)-1-g.Faults()]
}

// agreed returns the vouched figure, and whether liars cannot have lowered it either. That always holds while a quorum signs.
func (s *observations) agreed(g protocol.Group, figure func(client.Info) uint64) (uint64, bool) {
	figures, vouched := s.figures(g, figure), s.vouched(g, figure)
	return vouched, len(figures) > g.Faults() && figures[g.Faults()] <= vouched
}

func settledCycle(i client.Info) uint64 { return i.SettledCycle }

func (s *observations) settled(g protocol.Group) uint64 { return s.vouched(g, settledCycle) }

// side lists a node, and those of its group with which it is linked both ways.
func (s *observations) side(id protocol.NodeID) []protocol.NodeID {
	return nodesOf(id.Group(), func(other protocol.NodeID) bool {
		return other == id || s.infos[id].Hears[other] && s.infos[other].Hears[id]
	})
}

// cutOff spares those on the largest side, who are not to blame even if the others together are more.
func (s *observations) cutOff(id protocol.NodeID) bool {
	answering, side := nodesOf(id.Group(), func(other protocol.NodeID) bool { return s.errs[other] == nil }), s.side(id)
	return 2*len(side) <= len(answering) && slices.ContainsFunc(answering, func(other protocol.NodeID) bool {
		return !slices.Contains(side, other) && len(s.side(other)) >= len(side)
	})
}

func (s *observations) health(id protocol.NodeID) Health {
	g, info := id.Group(), s.infos[id]
	switch {
	case s.equivocated[id]:
		return Equivocated
	case s.errs[id] != nil:
		return Down
	case info.GenesisHash != s.network.ID:
		return OtherGenesis
	case !info.Signing:
		return s.unsigning(id)
	case s.cutOff(id):
		return CutOff
	case info.Behind || info.SettledCycle+1 < s.settled(g):
		return Behind
	case info.LogEpoch < s.roster.Since(id):
		return NoVote
	case info.LogEpoch < s.roster.Epoch:
		return InHandover
	}
	return Signing
}

// signs reports whether a node counts towards its group's quorum.
func (s *observations) signs(id protocol.NodeID) bool {
	health := s.health(id)
	return health == Signing || health == InHandover
}

// final returns the last cycle that both ledgers have surely applied, and the ledgers in which too few sign to vouch for any.
// Such a ledger has applied all commits but the last, since it locked for that one. Those who do sign can only lower the figure.
func (s *observations) final() (final uint64, unheard []string) {
	var committed uint64
	for _, g := range protocol.Groups {
		committed = max(committed, s.settled(g))
	}
	final = committed
	for _, g := range protocol.Groups {
		figures := s.figures(g, settledCycle)
		if len(figures) > g.Faults() {
			final = min(final, s.settled(g))
			continue
		}
		if len(figures) > 0 {
			final = min(final, figures[0])
		}
		if g.IsLedger() {
			final = min(final, max(committed, 1)-1)
			unheard = append(unheard, titles[g])
		}
	}
	return final, unheard
}

// awaited returns the oldest cycle that is not final, and its cut-off, by the groups that agree on both. Both are zero if none does.
func (s *observations) awaited() (cycle uint64, due time.Time) {
	for _, g := range protocol.Groups {
		settled, cycleAgreed := s.agreed(g, settledCycle)
		dueMS, dueAgreed := s.agreed(g, func(i client.Info) uint64 { return uint64(i.Due.UnixMilli()) })
		if !cycleAgreed || !dueAgreed {
			continue
		}
		if cycle == 0 || settled+1 < cycle {
			cycle = settled + 1
		}
		if at := time.UnixMilli(int64(dueMS)); due.IsZero() || at.Before(due) {
			due = at
		}
	}
	return cycle, due
}

func (s *observations) judge() Report {
	r := Report{Network: s.network.Name, Currency: s.network.Currency, At: s.at, State: Settling, WaitingFor: []string{}, Warnings: []string{}}
	r.Closed = s.vouched(protocol.Council, func(i client.Info) uint64 { return i.ClosedCycle })
	r.Committed = s.settled(protocol.Council)
	r.Final, r.UnheardLedgers = s.final()
	if figures := s.figures(protocol.Council, settledCycle); len(figures) > 0 {
		r.LeastCommitted = figures[0]
	}
	r.CouncilUnknown = len(nodesOf(protocol.Council, s.ready)) <= protocol.Council.Faults()
	for _, g := range protocol.Groups {
		r.addGroup(s, g)
		r.addHeads(s, g)
		r.addHandover(s, g)
		r.addArchives(s, g)
		if ready := nodesOf(g, s.ready); len(ready) > 0 && len(ready) < g.Quorum() {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s's figures may be too low or missing, since it is heard only from %s.", titles[g], list(ready)))
		}
	}
	var awaited uint64
	awaited, r.Due = s.awaited()
	overview := r.addCouncil(s)
	shardStuck := r.addShards(s)
	r.addClocks(s)
	ahead, tooEarly := s.scheduleAhead()
	r.addIntake(s)
	r.addAccused(s)
	r.addVersions(s)

	late := s.at.Sub(r.Due)
	overdue := !r.Due.IsZero() && late > min(max(time.Duration(s.network.CycleMS)*time.Millisecond/10, minGrace), maxGrace)
	when := "Nothing can settle."
	if overdue {
		when = fmt.Sprintf("Cycle %d is %v past its cut-off.", awaited, late.Round(time.Second))
	}
	halted := s.vouched(protocol.Council, func(i client.Info) uint64 { return map[bool]uint64{true: 1}[i.Halted] }) == 1
	for _, g := range protocol.Ledgers {
		if len(nodesOf(g, func(id protocol.NodeID) bool { return s.ready(id) && s.infos[id].HasDismissed })) > g.Faults() {
			r.State = Stalled
			r.WaitingFor = append(r.WaitingFor, fmt.Sprintf("%s has dismissed the council for good. Go on with its recovery.", titles[g]))
		}
	}
	switch {
	case !slices.Contains(s.errs[:], nil):
		r.State = Unreachable
		r.Headline = "No node answers."
		r.WaitingFor = []string{fmt.Sprintf("The network is not running, or cannot be reached from here: %.200q", s.errs[0].Error())}
	case r.State == Stalled:
		r.Headline = when
	case tooEarly:
		r.State = Ahead
		r.Headline = fmt.Sprintf("Cycles have been cut too early. By this computer's clock, the schedule is %v ahead.", ahead.Round(time.Second))
		r.WaitingFor = append(r.WaitingFor, "Put the authorities' clocks right and restart them. Then five operators must approve: korvane motion propose repair-schedule")
	case halted:
		r.State = Halted
		r.Headline = "Governance has halted settlement."
		r.WaitingFor = append(r.WaitingFor, "Five authorities' operators must approve a motion to resume.")
	case overdue:
		r.State = Late
		r.Headline = when
		r.WaitingFor = append(s.brokenLinks(), s.step(&r, overview))
		for _, g := range protocol.Ledgers {
			if s.network.ShutsOut(g) {
				r.WaitingFor = append(r.WaitingFor, fmt.Sprintf("Governance has shut out %s. Recover it, or approve: korvane motion propose let-in %s", titles[g], g))
			}
		}
	case r.Intake.slow():
		r.State = Overloaded
		r.Headline = fmt.Sprintf("Cycles are on time, but intake has not kept up for %.0f s.", r.Intake.waitSeconds)
	case shardStuck:
		r.State = Stalled
		r.Headline = "Not all obligations can be saved."
	case r.Final == 0:
		r.Headline = "The first cycle is open."
	default:
		r.Headline = fmt.Sprintf("Cycle %d is final on both ledgers.", r.Final)
	}
	r.WaitingFor = append(r.WaitingFor, r.Intake.complaints()...)
	return r
}

func (r *Report) addGroup(s *observations, g protocol.Group) {
	group := Group{Name: titles[g], Quorum: g.Quorum()}
	var missing []string
	for i := range g.Size() {
		id := g.Node(i)
		n := Node{Name: id.String(), Health: s.health(id), Height: s.infos[id].Height, Settled: s.infos[id].SettledCycle}
		n.MissingArchiveDays = s.infos[id].MissingArchiveDays
		n.Workers = int(s.infos[id].Workers)
		n.LiveWorkers = max(0, n.Workers-len(s.infos[id].SilentWorkers))
		if s.errs[id] != nil {
			n.Error = s.errs[id].Error()
		}
		group.Nodes = append(group.Nodes, n)
		if s.signs(id) {
			group.Signing++
		} else {
			missing = append(missing, fmt.Sprintf("%s (%s)", id, n.Health))
		}
		if n.Health == Equivocated {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s has signed contradictory claims. Keep the proof: korvane evidence --json", id))
		}
	}
	group.Spare = group.Signing - group.Quorum
	switch {
	case group.Spare < 0:
		r.State = Stalled
		r.WaitingFor = append(r.WaitingFor, fmt.Sprintf("%s needs %d more of: %s.", group.Name, -group.Spare, strings.Join(missing, ", ")))
	case group.Spare == 0:
		r.Warnings = append(r.Warnings, fmt.Sprintf("%s has no signer to spare, for want of %s.", group.Name, strings.Join(missing, ", ")))
	}
	r.Groups = append(r.Groups, group)
}

// addShards tells of workers that are lost. Intake needs five authorities for each shard, and it reports whether any lacks those.
func (r *Report) addShards(s *observations) bool {
	signing := nodesOf(protocol.Council, s.signs)
	for _, id := range signing {
		if silent := s.infos[id].SilentWorkers; len(silent) > 0 {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s does not hear its workers %v.", id, silent[:min(len(silent), 16)]))
		}
		if shards := s.unreachable[id]; len(shards) > 0 {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s's workers for the shards %v cannot be reached from here.", id, shards))
		}
	}
	var stuck, bare []int
	for shard := range s.network.Shards {
		serving := len(slices.DeleteFunc(slices.Clone(signing), func(id protocol.NodeID) bool {
			return slices.Contains(s.infos[id].UnservedShards, uint32(shard)) || slices.Contains(s.unreachable[id], uint32(shard))
		}))
		switch spare := serving - protocol.Council.Quorum(); {
		case serving == len(signing):
		case spare < 0:
			stuck = append(stuck, shard)
		case spare == 0:
			bare = append(bare, shard)
		}
	}
	if len(stuck) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("Shards %v take no obligations, for fewer than five authorities run them.", stuck))
	}
	if len(bare) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("Shards %v have no signer to spare, for only five authorities run them.", bare))
	}
	return len(stuck) > 0
}

// addCouncil takes the word of the first authority that signs or, if none does, that answered.
func (r *Report) addCouncil(s *observations) *pb.GetOverviewResponse {
	told := nodesOf(protocol.Council, func(id protocol.NodeID) bool {
		o := s.overviews[id]
		return o != nil && !math.IsNaN(o.LockAgeMs) && !math.IsInf(o.LockAgeMs, 0) // JSON has no such numbers.
	})
	if len(told) == 0 {
		for _, id := range nodesOf(protocol.Council, func(id protocol.NodeID) bool { return s.refused[id] }) {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s refuses the watch key: it is not that node's, or one of the two clocks is wrong.", id))
		}
		return nil
	}
	id := told[max(0, slices.IndexFunc(told, s.signs))]
	o := s.overviews[id]
	r.Council = &Council{
		Source:         id.String(),
		Current:        s.signs(id),
		LockAgeSeconds: o.LockAgeMs / 1000,
		LockAgeIsBound: o.LockAgeIsBound,
		Carried:        o.Carried,
		Waiting:        o.Waiting,
		Reservations:   o.Reservations,
		OpenRequests:   o.OpenRequests,
	}
	r.addTotals(o)
	return o
}

// brokenLinks tells of groups that are well in themselves, and too few of which hear enough of another.
func (s *observations) brokenLinks() (broken []string) {
	for _, ledger := range protocol.Ledgers {
		for _, pair := range [][2]protocol.Group{{protocol.Council, ledger}, {ledger, protocol.Council}} {
			hearer, speaker := pair[0], pair[1]
			if len(nodesOf(hearer, func(id protocol.NodeID) bool {
				return len(nodesOf(speaker, func(other protocol.NodeID) bool { return s.infos[id].Hears[other] })) >= speaker.Quorum()
			})) < hearer.Quorum() {
				broken = append(broken, fmt.Sprintf("%s does not hear %s: check the links between them.", titles[hearer], titles[speaker]))
			}
		}
	}
	return broken
}

// step says what has to happen next to the oldest cycle that is not final.
func (s *observations) step(r *Report, o *pb.GetOverviewResponse) string {
	cycle := r.Final + 1
	var ledgers []string
	for _, ledger := range protocol.Ledgers {
		if r.Committed >= cycle && s.settled(ledger) < cycle || r.Committed < cycle && slices.Contains(o.GetAwaited(), ledger.String()) {
			ledgers = append(ledgers, titles[ledger])
		}
	}
	switch who := strings.Join(ledgers, " and "); {
	case r.Committed >= cycle:
		return fmt.Sprintf("Cycle %d is committed, and waits for %s to apply it.", cycle, who)
	case r.Closed < cycle:
		return fmt.Sprintf("Cycle %d waits to be cut and netted. A cut takes five authorities whose clocks say that it is due.", cycle)
	case o == nil:
		return fmt.Sprintf("Cycle %d is cut, and has no verdict. With an authority's watch key, this would say whose answer it waits for.", cycle)
	case o.AwaitsFunding && who == "":
		return fmt.Sprintf("Cycle %d would reject a trade, so it first gives members back the time to fund that an outage took. That ends by itself.", cycle)
	case o.Attempt != 0 && who != "":
		return fmt.Sprintf("Attempt %d at cycle %d waits for %s to answer the lock.", o.Attempt, cycle, who)
	case who != "":
		return fmt.Sprintf("The next attempt at cycle %d waits for %s to answer the last abort or commit.", cycle, who)
	}
	return fmt.Sprintf("Cycle %d waits for the council's next attempt.", cycle)
}
