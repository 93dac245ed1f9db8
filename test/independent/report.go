package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A promise is a row of the table in README.md. Its label is that of COVERAGE.md.
type promise int

const (
	oneCertificate promise = iota + 1
	savedOnce
	conserved
	locksHold
	inOrder
	ackProved
	retriesSame
	cutoffCounts
	intakeGoesOn
	threeAttempts
	excludedFairly
	neverOverdrawn
	endedOnce
	badInput
	ownBusiness
	sdkReads
	catchesUp
	diskFailure
	overload
	evidence
	workersAway
	junkReported
	fiveOperators
	ownConfigVersion
	replacedKeys
	haltsHold
	sdkConfigVersions
	seatsByAmendment
	oldRosterServes
	retiredKeys
	pastProved
	followsHandovers
	auditHolds
	exportGuarded
	provable
	cancelsWin
	feedsWhole
	previewsTrue
	statementsTrue
	shapesHold
	atOnePoint
	bothSides
	pairsOrdinary
	whoPairs
	sidesKept
	withdrawnForGood
	cancelledByBoth
	heldStays
	heldByConsent
	oneVersion
	provisosHold
	notEarly
	triedToTheEnd
	acceptedInTime
	onlyChanges
	mandatesBind
	limitsHold
	judgedOnce
	venueOrdinary
	venueApart
	venuesGoverned
	mandatesRead
	readyIsTrue
	digestBinds
	readsTrue
	staysUp
	// The market exercises none of the rest in its short run.
	progress
	ownDisks
	exitCodes
	cancelledIsCertain
	commandsObey
	writtenWhole
	sameBytes
	outlivesDays
	archiveApart
	repairHolds
	datedBounded
	totalsHold
	portionsKept
	otherVersions
	insideWindow
	noStall
	fullScale
	switchWaits
	gatewaySaves
	twoPersons
	recovered
	reposClose
	promiseEnd
)

var titles = [promiseEnd]string{
	oneCertificate: "One certificate, and every leg ends matching it",
	savedOnce:      "Acknowledged means settled once or rejected",
	conserved:      "Nothing is made or lost",
	locksHold:      "Only a certificate releases a lock, and it resolves",
	inOrder:        "Cycles in order",
	ackProved:      "Five authorities stand behind an acknowledgement",
	retriesSame:    "Retries and conflicts",
	cutoffCounts:   "Every cut-off makes a cycle, and what came before it counts",
	intakeGoesOn:   "Intake never waits for settlement",
	threeAttempts:  "Three attempts at most",
	excludedFairly: "What is left out did not fit, is carried, and is rejected with a reason",
	neverOverdrawn: "No overdraft, no wrap, no withdrawal of what is locked",
	endedOnce:      "A reservation ends once, by certificate, at its beneficiary's request or by motion",
	badInput:       "Bad input gets its reason and hurts nothing",
	ownBusiness:    "A member reads and moves only its own",
	sdkReads:       "The SDK's reads never go back, and are of one cycle",
	catchesUp:      "A node that has forgotten catches up before it answers",
	diskFailure:    "A node that cannot write stops",
	overload:       "A flood starves nobody",
	evidence:       "No contradictory signatures",
	digestBinds:    "The digest binds the cycle's legs and the commit before",
	readsTrue:      "An honest node's answer is true, and is to the question",
	staysUp:        "No node crashes",

	workersAway:       "An authority goes on without a worker",
	junkReported:      "No honest node is reported for junk",
	readyIsTrue:       "A node says that it is ready only when it is",
	fiveOperators:     "Nothing changes but at a cut, by five operators",
	ownConfigVersion:  "A cycle is settled under its own configuration version",
	replacedKeys:      "A replaced key does nothing new",
	haltsHold:         "No attempt is made during a halt",
	sdkConfigVersions: "The SDK believes no outdated refusal",
	seatsByAmendment:  "A seat changes hands only by amendment, and with consent",
	oldRosterServes:   "The old roster serves until both ledgers have answered",
	retiredKeys:       "A retired node stops",
	pastProved:        "The present roster attests the past",
	followsHandovers:  "Every node follows every handover",
	auditHolds:        "An export passes the audit, and is what members saw",
	exportGuarded:     "Only operators and issuers can export",
	provable:          "Either party can prove how an obligation ended, and no other ending",
	cancelsWin:        "A cancellation wins exactly if it comes before the outcome",
	feedsWhole:        "A feed has no gap or repeat",
	previewsTrue:      "Funding counts all that is unsettled",
	statementsTrue:    "Statements are the books, however old",
	reposClose:        "A close is tried only after its open has settled, and no party can stop it",
	shapesHold:        "A shaped trade is divided as both parties signed it, and each part ends by itself",
	atOnePoint:        "An answer is true at the point that it names",

	bothSides:        "No trade without both sides",
	pairsOrdinary:    "A pair of sides is an ordinary obligation",
	whoPairs:         "Who pairs with whom",
	sidesKept:        "An unmatched side is kept, unchanged",
	withdrawnForGood: "A withdrawn side never matches",
	cancelledByBoth:  "Cancelling by requests takes both parties",

	heldStays:     "An obligation that is held at a cut does not settle in that cycle",
	heldByConsent: "A trade is held only by consent",
	oneVersion:    "One version at a time",
	provisosHold:  "A proviso goes before its trade",

	notEarly:       "Nothing settles early",
	triedToTheEnd:  "A dated obligation is tried until the end of its last day",
	acceptedInTime: "Nothing is saved after its time for acceptance",
	onlyChanges:    "History records only what changes",

	mandatesBind:   "No venue's trade without both mandates",
	limitsHold:     "A mandate's limits hold, in the order of the log",
	judgedOnce:     "A venue's trade is judged once, when it is saved",
	venueOrdinary:  "A venue's trade is an ordinary obligation",
	venueApart:     "A venue has identities of its own, and reads only its own",
	venuesGoverned: "A venue keeps to the limit that operators have set",
	mandatesRead:   "Both sides can read a mandate",

	progress:           "Liars within the budget cannot stop the service",
	ownDisks:           "A whole group restarts from its own disks",
	exitCodes:          "Exit codes say what may have been saved",
	cancelledIsCertain: "What the command calls cancelled is certain",
	commandsObey:       "A command does what it is told, once",
	writtenWhole:       "A statement is written whole or not at all",
	sameBytes:          "A period's statement is always the same bytes",
	outlivesDays:       "Dated trades outlive restarts and retention",
	archiveApart:       "Today's business needs no archive folder",
	repairHolds:        "A repair of the schedule loses nothing, and holds up nothing",
	datedBounded:       "A member has only so many dated obligations open",
	totalsHold:         "What members can make an authority hold has a total",
	portionsKept:       "Each member keeps a portion",
	otherVersions:      "Another format is refused",
	insideWindow:       "A shortfall is netted again inside the window",
	noStall:            "Signing and locking do not stall the next cycle",
	fullScale:          "The brief's load is answered and ended",
	switchWaits:        "A switch of the protocol version waits for every node",
	gatewaySaves:       "What a gateway calls saved is saved, once",
	twoPersons:         "A gateway signs nothing beyond its daily sums without a second caller",
	recovered:          "A recovery keeps what was confirmed, or states its gap",
}

func (p promise) String() string {
	if p < fiveOperators {
		return fmt.Sprint(int(p))
	}
	return strings.Fields("G1 G2 G3 G4 G5 R1 R2 R3 R4 R5 A1 A2 A3 B1 B2 B3 B4 B5 B7 P1 P2 P3 P4 P5 P7 H1 H2 H4 H6 D1 D2 D3 D5 V1 V2 V3 V4 V5 V6 V7 W1 X1 X2 X3 F1 N2 C1 C2 C5 C6 S1 D4 Z2 G6 D6 L1 L2 N5 K2 K3 K6 G7 Q1 Q2 A7 J1")[p-fiveOperators]
}

// A tally is one rule of a promise, or one situation that puts it to the test.
type tally struct {
	times, failures int
	examples        []string
}

// A report holds the tallies of each promise by name.
type report struct {
	heading string
	// shared is nil unless the run came to rest.
	shared  *sharedRecord
	tallies [promiseEnd]map[string]*tally
}

// hold applies a rule once, and returns ok. The evidence is printed if it fails.
func (r *report) hold(p promise, rule string, ok bool, evidence ...any) bool {
	if r.tallies[p] == nil {
		r.tallies[p] = map[string]*tally{}
	}
	t := r.tallies[p][rule]
	if t == nil {
		t = new(tally)
		r.tallies[p][rule] = t
	}
	t.times++
	if !ok {
		if t.failures++; t.failures <= 3 {
			t.examples = append(t.examples, strings.TrimSpace(fmt.Sprintln(evidence...)))
		}
	}
	return ok
}

// saw counts a situation, if it has arisen.
func (r *report) saw(p promise, situation string, arose bool) {
	if arose {
		r.hold(p, "seen: "+situation, true)
	}
}

func (r *report) broken() (promises []promise) {
	for p, tallies := range r.tallies {
		for _, t := range tallies {
			if t.failures > 0 {
				promises = append(promises, promise(p))
				break
			}
		}
	}
	return promises
}

func (r *report) String() string {
	var b strings.Builder
	fmt.Fprintln(&b, r.heading)
	broken := r.broken()
	var idle []promise
	for p := oneCertificate; p < promiseEnd; p++ {
		verdict := "kept"
		if slices.Contains(broken, p) {
			verdict = "BROKEN"
		} else if r.tallies[p] == nil {
			idle = append(idle, p)
			continue
		}
		fmt.Fprintf(&b, "\n%2s. %s: %s\n", p, titles[p], verdict)
		for _, rule := range slices.Sorted(maps.Keys(r.tallies[p])) {
			t := r.tallies[p][rule]
			fmt.Fprintf(&b, "%12d  %s\n", t.times, rule)
			if t.failures > 0 {
				fmt.Fprintf(&b, "%12d  FAILED, such as:\n\t\t%s\n", t.failures, strings.Join(t.examples, "\n\t\t"))
			}
		}
	}
	fmt.Fprintf(&b, "\nNOT EXERCISED: %v\n", idle)
	if len(broken) > 0 {
		fmt.Fprintf(&b, "\nBROKEN: %v\n", broken)
	} else {
		fmt.Fprintln(&b, "\nNo promise was broken.")
	}
	return b.String()
}
