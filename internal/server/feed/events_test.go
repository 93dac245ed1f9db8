package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var eventNames = map[intake.EventKind]string{
	intake.SideKept: "alleged", intake.SidesMatched: "matched", intake.SideWithdrawn: "withdrawn", intake.SideExpired: "expired",
	intake.SideOvertaken: "overtaken", intake.CancellationRequested: "requested",
}

// readEvents reads from a cursor to a point.
func readEvents(t *testing.T, f *Feed, member protocol.Member, from *EventCursor, to Point) (told []string) {
	t.Helper()
	for more := true; more; {
		page, err := f.Events(t.Context(), member, *from, to)
		story.Want(t, "error", err, nil)
		for _, e := range page.Events {
			told = append(told, fmt.Sprint(e.Cycle, " ", eventNames[e.Kind], " ", e.Row.Side.Reference+e.EarlierReference))
		}
		*from = page.Next
		more = page.More
	}
	return told
}

// Every row is sent twice. One reader follows each step, and others come at the end, with pages of any length.
func TestEachEventIsToldOnceToThoseItConcerns(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = time.Hour.Milliseconds() })
	f, cursors := open(t, w), [3]EventCursor{{Cycle: 1}, {Cycle: 1}, {Cycle: 1}}
	var told [3][]string
	var points []Point
	follow := func() {
		at := Point{Cycle: w.Council.Settled(), Batch: w.Shards[0].LastBatch()}
		points = append(points, at)
		for member := range cursors {
			told[member] = append(told[member], readEvents(t, f, protocol.Member(member), &cursors[member], at)...)
		}
	}
	twice := func(rows ...protocol.Obligation) {
		w.Submit(slices.Concat(rows, rows)...)
		follow()
	}
	trade := func() protocol.Obligation { return w.NewTrade("ada", "bob", "GILT", 1, 1) }
	matched, withdrawn, overtaken, never := trade(), trade(), trade(), trade()
	expiring := w.NewDatedTrade(protocol.Timing{AcceptByMS: uint64(w.Net.Cutoff(2).UnixMilli())}, "ada", "bob", "GILT", 1, 1)
	bobs := func(o protocol.Obligation, reference string) protocol.Obligation {
		return w.Side(o, protocol.SellerParty, reference, 0)
	}

	twice(bobs(matched, "m"), bobs(withdrawn, "w"), bobs(overtaken, "o"), bobs(expiring, "e"), w.Withdrawal(bobs(never, "n")), bobs(never, "n"))
	w.Settle()
	follow()
	twice(w.Side(matched, protocol.BuyerParty, "M", 0), w.Withdrawal(bobs(withdrawn, "w")), overtaken)
	twice(w.OneSided(matched.CancellationRequest(protocol.BuyerParty, 2)))
	w.Cut()
	follow()
	twice(bobs(trade(), "l"))
	w.Run()
	w.Settle()
	follow()

	want := [3][]string{
		{"1 alleged m", "1 alleged w", "1 alleged o", "1 alleged e", "2 matched Mm", "2 withdrawn w", "2 overtaken o", "2 expired e", "3 alleged l"},
		{"2 matched Mm", "2 withdrawn w", "2 overtaken o", "2 requested ", "2 expired e"},
	}
	story.Want(t, "what followers are told", told, want)
	for _, limits := range []eventLimits{eventPageLimits, {events: 1, records: 99, looked: 99}, {events: 3, records: 1, looked: 99}, {events: 99, records: 99, looked: 1}} {
		f.eventLimits = limits
		for member := range cursors {
			var all []string
			from := EventCursor{Cycle: 1}
			for _, at := range slices.Concat(points[2:4], points) { // A reader's point may go back.
				all = append(all, readEvents(t, f, protocol.Member(member), &from, at)...)
			}
			story.Want(t, fmt.Sprint("what is told later, by ", limits), []any{all, from}, []any{want[member], cursors[member]})
		}
	}
}

func TestSidesThatAnAmendmentEndsAreToldAsExpiredOnce(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (24 * time.Hour).Milliseconds() })
	w.Submit(w.Side(w.NewTrade("ada", "bob", "GILT", 1, 1), protocol.SellerParty, "s", 0))
	w.Enact(protocol.ReplaceKey{Member: "bob", Key: cast.Key("bob's next")})
	w.Run()
	w.Trade("ada", "dee", "GILT", 1, 1)
	w.SettleUntil(w.Today().AddDays(12))
	told := readEvents(t, open(t, w), 0, &EventCursor{Cycle: 1}, Point{Cycle: w.Council.Settled()})
	story.Want(t, "events", told, []string{"1 alleged s", "2 expired s"})
}
