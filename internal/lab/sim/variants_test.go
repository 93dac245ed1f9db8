//go:build long

package sim

import "testing"

func TestSeedsWithHandovers(t *testing.T) {
	runSeeds(t, Simulator{Governed: true, Succeeding: true}, []string{"handover", "a quorum of retired keys and Byzantine nodes"})
}

func TestSeedsWithShortPages(t *testing.T) {
	runSeeds(t, Simulator{PageSize: 1}, []string{"receipt with more pages", "abort for deposit", "third attempt", "corrupt ledger"})
}

func TestSeedsWithWrongClocks(t *testing.T) {
	runSeeds(t, Simulator{Governed: true, WrongClocks: true}, []string{"enacted protocol.RepairSchedule", "cut by expired votes"})
}

func TestSeedsWithReleasesByMotion(t *testing.T) {
	runSeeds(t, Simulator{Governed: true, Releasing: true}, []string{"reservation released by motion"})
}

// A run is twenty times as long as the others, so there are fewer.
func TestSeedsWithLapsingBatches(t *testing.T) {
	runSeeds(t, Simulator{Lapsing: true}, []string{"held batch taken", "held batch lapsed"})
}

func TestSeedsWithPeeledBooks(t *testing.T) {
	runSeeds(t, Simulator{Governed: true, Peeling: true}, []string{
		"third attempt", "obligation cancelled", "obligation member_suspended", "barred between attempts", "enacted protocol.SetExclusion", "power cut",
	})
}

func TestSeedsWithShapedTrades(t *testing.T) {
	runSeeds(t, Simulator{Shaping: true}, []string{"conflict in the shape alone", "cancellation of the parts that are left", "obligation rejected"})
}

// A large book takes what is over a mandate out of its sums before the cut.
func TestSeedsWithVenuesAndPeeledBooks(t *testing.T) {
	runSeeds(t, Simulator{Governed: true, Venues: true, Peeling: true}, []string{"obligation over_mandate", "barred between attempts", "power cut"})
}

func TestSeedsWithVenues(t *testing.T) {
	runSeeds(t, Simulator{Governed: true, Venues: true}, []string{
		"obligation over_mandate", "obligation venue_suspended", "answer NO_MANDATE", "answer VENUE_SUSPENDED", "bundle by a replaced key",
		"old mandate replayed", "mandate ended by a new key", "rebuilt from a peer",
	})
}

func TestSeedsWithVenuesInVersionThree(t *testing.T) {
	runSeeds(t, Simulator{Governed: true, Venues: true, Version: 3}, []string{
		"obligation over_mandate", "obligation venue_suspended", "answer NO_MANDATE", "answer VENUE_SUSPENDED", "bundle by a replaced key",
		"old mandate replayed", "mandate ended by a new key", "counted beside a cycle that had yet to settle", "rebuilt from a peer", "obligation queued",
	})
}

func TestSeedsWithVenuesInVersionTwo(t *testing.T) {
	runSeeds(t, Simulator{Governed: true, Venues: true, Version: 2}, []string{"obligation over_mandate", "counted beside a cycle that had yet to settle"})
}

// These must happen in a run with dates.
var expectedOfDates = []string{"obligation waits", "obligation settled after waiting", "obligation fails unchanged", "answer TOO_LATE", "obligation rejected"}

func TestSeedsWithDates(t *testing.T) {
	runSeeds(t, Simulator{Dating: true, Shaping: true}, expectedOfDates)
}

func TestSeedsWithDatesAndVenues(t *testing.T) {
	runSeeds(t, Simulator{Dating: true, Governed: true, Venues: true, Peeling: true}, expectedOfDates)
}

func TestSeedsWithDatesAndWrongClocks(t *testing.T) {
	runSeeds(t, Simulator{Dating: true, Governed: true, WrongClocks: true}, expectedOfDates)
}

func TestSeedsWithSides(t *testing.T) {
	runSeeds(t, Simulator{Matching: true, Dating: true, Shaping: true}, []string{
		"matched without a trade id", "matched within a tolerance", "side overtaken by a signed trade", "cancelled by two requests",
		"answer SIDE_WITHDRAWN", "answer SIDE_CHANGED", "answer SIDE_EXISTS", "answer ALREADY_MATCHED", "rebuilt from a peer",
	})
}

func TestSeedsWithSidesAndVenues(t *testing.T) {
	runSeeds(t, Simulator{Matching: true, Governed: true, Venues: true}, []string{"matched without a trade id", "cancelled by two requests", "power cut"})
}

// The features were written apart, and this runs them together.
func TestSeedsWithEverything(t *testing.T) {
	runSeeds(t, Simulator{
		Governed: true, Releasing: true, Shaping: true, Venues: true, Dating: true, Matching: true, Holding: true, Peeling: true, WrongClocks: true,
	}, expectedOfDates)
}

var expectedOfHolds = []string{
	"obligation held", "obligation held to the end", "obligation settled after a hold", "modification races settlement", "old modification replayed",
	"answer NOT_HOLDABLE", "answer STALE_VERSION", "answer FUTURE_VERSION",
}

func TestSeedsWithHolds(t *testing.T) {
	runSeeds(t, Simulator{Holding: true, Matching: true, Dating: true, Shaping: true}, expectedOfHolds)
}

func TestSeedsWithHoldsAndVenues(t *testing.T) {
	runSeeds(t, Simulator{Holding: true, Governed: true, Venues: true, Peeling: true}, expectedOfHolds)
}

func TestSeedsWithDrafts(t *testing.T) {
	runSeeds(t, Simulator{Drafting: true, Holding: true, Governed: true, Venues: true, Dating: true}, append([]string{
		"stage", "lock on a stage", "obligation cancelled", "reservation waits", "third attempt", "power cut", "rebuilt from a peer",
	}, expectedOfHolds...))
}

func TestSeedsWithProvisos(t *testing.T) {
	runSeeds(t, Simulator{Vetoing: true, Holding: true, Governed: true}, []string{
		"trade vetoed", "trade saved after a veto", "vetoed trade cancelled", "trade saved on hold", "proviso replayed", "answer ALREADY_SAVED", "enacted protocol.ReplaceKey",
	})
}
