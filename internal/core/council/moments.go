package council

import (
	"time"

	"korvane.example/korvane/protocol"
)

// The council goes by two configuration versions, which differ while it settles the cycles from before an amendment.
// Each has a type of its own, with the fields of a [protocol.Network] and only those methods that may be asked at its moment.
// A predicate of the protocol version is a method of one of the two. If the other needs it too, it gets a name that says what differs there.

// A latestConfig is the configuration version in force at the council's place in its log. It decides which entries the
// log takes, and what a snapshot holds. Reservations, the schedule, suspensions and a halt follow it.
type latestConfig protocol.Network

// A cycleRules is the configuration version under which a cycle was open. It decides how that cycle is settled, however late.
type cycleRules protocol.Network

// network is for the functions of other packages.
func (n *latestConfig) network() *protocol.Network { return (*protocol.Network)(n) }
func (r *cycleRules) network() *protocol.Network   { return (*protocol.Network)(r) }

// rulesOf returns the rules of a cycle. It works forward from those of an earlier cycle, unless they are nil.
func (n *latestConfig) rulesOf(cycle uint64, earlier *cycleRules) *cycleRules {
	return (*cycleRules)(n.network().ForCycle(cycle, earlier.network()))
}

// The predicates of the latest configuration version.

func (n *latestConfig) KeepsDatesAfterOutcomes() bool { return n.network().KeepsDatesAfterOutcomes() }
func (n *latestConfig) PacksSnapshots() bool          { return n.network().PacksSnapshots() }
func (n *latestConfig) ShutsOutLedgers() bool         { return n.network().ShutsOutLedgers() }
func (n *latestConfig) KeepsAllowances() bool         { return n.network().GrantsAllowances() }
func (n *latestConfig) KeepsCloses() bool             { return n.network().TakesCloses() }
func (n *latestConfig) KeepsOutages() bool            { return n.network().MeasuresOutages() }
func (n *latestConfig) TimesOutages() bool            { return n.network().TimesOutages() }
func (n *latestConfig) SparesShrinkingBacklogs() bool { return n.network().SparesShrinkingBacklogs() }
func (n *latestConfig) KeepsReprieves() bool          { return n.network().Reprieves() }
func (n *latestConfig) KeepsPace() bool               { return n.network().SparesLateCycles() }
func (n *latestConfig) KeepsThrift() bool             { return n.network().BoundsNetting() }
func (n *latestConfig) KeepsLots() bool               { return n.network().TakesTurns() }
func (n *latestConfig) KeepsStagedLegs() bool         { return n.network().StagesLegs() }

// The predicates of a cycle's rules.

func (r *cycleRules) BlamesHoldsUnderEitherRule() bool {
	return r.network().BlamesHoldsUnderEitherRule()
}
func (r *cycleRules) BoundsNetting() bool        { return r.network().BoundsNetting() }
func (r *cycleRules) DraftsBooks() bool          { return r.network().DraftsBooks() }
func (r *cycleRules) FreesSettledPlaces() bool   { return r.network().FreesSettledPlaces() }
func (r *cycleRules) GrantsAllowances() bool     { return r.network().GrantsAllowances() }
func (r *cycleRules) HoldsTheMarket() bool       { return r.network().HoldsTheMarket() }
func (r *cycleRules) ListsFailuresOnce() bool    { return r.network().ListsFailuresOnce() }
func (r *cycleRules) MeasuresOutages() bool      { return r.network().MeasuresOutages() }
func (r *cycleRules) NetsMoreFairly() bool       { return r.network().NetsMoreFairly() }
func (r *cycleRules) NetsPromptly() bool         { return r.network().NetsPromptly() }
func (r *cycleRules) PricesContestedBooks() bool { return r.network().PricesContestedBooks() }
func (r *cycleRules) RecordsBriefChoices() bool  { return r.network().RecordsBriefChoices() }
func (r *cycleRules) RecordsChoices() bool       { return r.network().RecordsChoices() }
func (r *cycleRules) RefitsAfterSweeps() bool    { return r.network().RefitsAfterSweeps() }
func (r *cycleRules) Reprieves() bool            { return r.network().Reprieves() }
func (r *cycleRules) SparesLateCycles() bool     { return r.network().SparesLateCycles() }
func (r *cycleRules) StagesLegs() bool           { return r.network().StagesLegs() }
func (r *cycleRules) SweepsLastTurns() bool      { return r.network().SweepsLastTurns() }
func (r *cycleRules) TakesTurns() bool           { return r.network().TakesTurns() }
func (r *cycleRules) CataloguesLots() bool       { return r.network().PacksSnapshots() }

// The schedule and the history of amendments, as far as the log has them.

func (n *latestConfig) Amendments() []protocol.Amendment { return n.network().Amendments() }
func (n *latestConfig) ConfigVersionOf(cycle uint64) uint32 {
	return n.network().ConfigVersionOf(cycle)
}
func (n *latestConfig) Day(cycle uint64) protocol.Date { return n.network().Day(cycle) }
func (n *latestConfig) Elapsed(cycle uint64) int64     { return n.network().Elapsed(cycle) }

// The schedule as a cycle knew it, and its limits.

func (r *cycleRules) Cutoff(cycle uint64) time.Time  { return r.network().Cutoff(cycle) }
func (r *cycleRules) Day(cycle uint64) protocol.Date { return r.network().Day(cycle) }
func (r *cycleRules) Elapsed(cycle uint64) int64     { return r.network().Elapsed(cycle) }
func (r *cycleRules) LastDayOf(t protocol.Timing, savedOn protocol.Date) protocol.Date {
	return r.network().LastDayOf(t, savedOn)
}
