package shards

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestOnlyRowsThatSaveNothingSpendAnAllowance(t *testing.T) {
	var a allowances
	now := time.Now()
	want := func(when, caller string, rows int) {
		t.Helper()
		if got := a.left(caller, now); got != rows {
			t.Errorf("%s, %s has %d rows left, and should have %d", when, caller, got, rows)
		}
	}
	a.charge("ada", 10*maxAllowance, 10*maxAllowance, now)
	want("after sending every row twice", "ada", maxAllowance)
	a.charge("mallory", 0, maxAllowance, now)
	want("after a flood of retries", "mallory", 0)
	want("beside that flood", "ada", maxAllowance)
	now = now.Add(time.Minute)
	want("a minute later", "mallory", 60*allowancePerSecond)
	a.charge("mallory", 0, 1, now)
	want("after a call with one retry", "mallory", 60*allowancePerSecond-noOpCallRows)
	now = now.Add(24 * time.Hour)
	want("a day later", "mallory", maxAllowance)
}

func TestAnAuthorityKeepsWellWithinItsOwnBudgetOfNoOpRows(t *testing.T) {
	const light, heavy = maxAllowance - 10, maxAllowance / 2
	for _, c := range []struct {
		originLeft      int64
		allowance, want int
	}{
		{originLeft: 2 * noOpRowsReserve, allowance: heavy, want: heavy},
		{originLeft: 2*noOpRowsReserve - 1, allowance: heavy, want: 0},
		{originLeft: noOpRowsReserve, allowance: light, want: light},
		{originLeft: noOpRowsReserve - 1, allowance: light, want: 0},
	} {
		if got := usableAllowance(c.allowance, c.originLeft); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestOnlyOneCopyOfANewRowIsLetInWithoutAnAllowance(t *testing.T) {
	var d batcher
	var first, second parcel
	ample := [2]int64{100, 100}
	row := protocol.Obligation{Identity: protocol.Identity{Buyer: "ada", Seller: "bob", TradeID: "1"}}
	if !d.exempt(new(protocol.Network), &first, &row, ample, math.MaxInt64) || d.exempt(new(protocol.Network), &first, &row, ample, math.MaxInt64) || d.exempt(new(protocol.Network), &second, &row, ample, math.MaxInt64) || d.exempt(new(protocol.Network), &second, new(row.Cancellation()), ample, math.MaxInt64) {
		t.Error("the row was kept out, or a copy or its cancellation was let in beside it")
	}
	d.release(first.exemptions)
	if !d.exempt(new(protocol.Network), &second, &row, ample, math.MaxInt64) {
		t.Error("the row cannot be sent again after its batch was given up")
	}
	d.release(second.exemptions)
	if !d.exempt(new(protocol.Network), &second, new(row.Cancellation()), ample, math.MaxInt64) {
		t.Error("the cancellation cannot follow the row")
	}
}

// Two members send an obligation and its cancellation to this authority, and the cancellation alone to another, which
// is quicker. One saved row gives the budget one row back, so only one of the two may be let in here without an allowance.
func TestRacingAnotherAuthorityCannotSpendTheBudgetOfNoOpRows(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	shard := w.Shards[0]
	retried := w.NewTrade("ada", "bob", "GILT", 1, 1)
	w.Submit(slices.Repeat([]protocol.Obligation{retried}, 100)...)
	before := shard.NoOpRowsLeft(0)

	var d batcher
	for range 10 {
		var p parcel
		var admitted []protocol.Obligation
		obligation := w.NewTrade("ada", "bob", "GILT", 1, 1)
		cancellation := w.Obligation(obligation.Cancellation())
		for _, row := range []protocol.Obligation{obligation, cancellation} {
			if _, saves := shard.Preview(&row, 0); saves && d.exempt(new(protocol.Network), &p, &row, shard.Headroom(&row), math.MaxInt64) {
				admitted = append(admitted, row)
			}
		}
		w.Submit(cancellation)
		w.Submit(admitted...)
		d.release(p.exemptions)
	}
	story.Want(t, "the budget after ten lost races", shard.NoOpRowsLeft(0), before)
}

// While rows that seem new wait at this authority, two of their parties use up their limits through another.
func TestRacingTheObligationLimitCannotSpendTheBudgetOfNoOpRows(t *testing.T) {
	const limit = 10
	w := story.New(t, func(g *protocol.Genesis) {
		g.Shards = 1
		g.ObligationLimit = limit
	})
	shard := w.Shards[0]
	retried := w.NewTrade("cyd", "bob", "GILT", 1, 1)
	w.Submit(retried)
	w.Cut()
	w.Submit(slices.Repeat([]protocol.Obligation{retried}, 100)...)
	before := shard.NoOpRowsLeft(0)

	var d batcher
	var p parcel
	var admitted []protocol.Obligation
	for _, buyer := range slices.Repeat([]string{"ada", "bob"}, 5*limit) {
		row := w.NewTrade(buyer, "cyd", "GILT", 1, 1)
		if _, saves := shard.Preview(&row, 0); saves && d.exempt(new(protocol.Network), &p, &row, shard.Headroom(&row), math.MaxInt64) {
			admitted = append(admitted, row)
		}
	}
	for range limit {
		w.Trade("ada", "bob", "GILT", 1, 1)
	}
	w.Submit(admitted...)
	if left := shard.NoOpRowsLeft(0); left < before || len(admitted) == 0 {
		t.Errorf("%d rows were let in, and the budget went from %d to %d", len(admitted), before, left)
	}
	cancellation := w.Obligation(retried.Cancellation())
	if !d.exempt(new(protocol.Network), &p, &cancellation, shard.Headroom(&cancellation), math.MaxInt64) {
		t.Error("a member at its limit cannot cancel")
	}
}

// One member has spent what it can of the budget. It then sends new sides just before each cut-off, which
// are good until that cut-off, and are ordered after it. Nothing is saved that would give the budget those rows back.
func TestRowsThatMissTheirCutOffCannotSpendTheBudgetOfNoOpRows(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 8 })
	trade := w.NewTrade("ada", "bob", "GILT", 1, 1)
	trade.TradeID = ""
	shard := w.Shards[w.Net.Shard(&trade.Identity)]
	order := func(rows []protocol.Obligation) {
		for some := range slices.Chunk(rows, intake.MaxBatch) {
			w.Block(protocol.Council, w.BatchOf(0, some...)) // A shard does not look at signatures, so these sides have none.
		}
	}
	trade.AcceptByMS = 1
	order(slices.Repeat([]protocol.Obligation{trade.AsSide(protocol.BuyerParty, "late")}, int(intake.NoOpBudget(w.Net)-noOpRowsReserve)))

	var tradeIDs []string
	for i := 0; len(tradeIDs) < protocol.MaxUnmatchedSides/2; i++ {
		id := trade.Identity
		id.TradeID = fmt.Sprint(i)
		if w.Shards[w.Net.Shard(&id)] == shard {
			tradeIDs = append(tradeIDs, id.TradeID)
		}
	}

	var d batcher
	race := func(allowance int) {
		var p parcel
		var admitted []protocol.Obligation
		trade.AcceptByMS = uint64(w.Net.Cutoff(shard.Open()).UnixMilli())
		for _, id := range tradeIDs {
			row := trade.AsSide(protocol.BuyerParty, id)
			row.TradeID = id
			if _, saves := shard.Preview(&row, 0); saves && d.exempt(new(protocol.Network), &p, &row, shard.Headroom(&row), exemptPlaces(allowance, shard.NoOpRowsLeft(0))) {
				admitted = append(admitted, row)
			}
		}
		w.Cut()
		order(admitted)
		d.release(p.exemptions)
	}
	for range 5 {
		race(0)
	}
	if left := shard.NoOpRowsLeft(0); left < noOpRowsReserve/2 {
		t.Fatalf("one member has left %d rows of the budget", left)
	}
	for range 5 {
		race(maxAllowance) // Another member of a league, each time.
	}
	if left := shard.NoOpRowsLeft(0); left <= 0 || exemptPlaces(maxAllowance, left) == 0 {
		t.Fatalf("a league has left %d rows of the budget, and no place for a new row", left)
	}
}

// In turn, each member of a league has new rows let in that are too late when they are ordered. It
// needs no cut for that if it can revoke a mandate. Then all of them send their portions of retries at once.
func TestALeagueCannotCloseIntakeBySpendingTheBudgetOfNoOpRows(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	shard, retried := w.Shards[0], w.Trade("ada", "bob", "GILT", 1, 1)
	net := &protocol.Network{Genesis: protocol.Genesis{Shards: 1, Members: make([]protocol.MemberInfo, 600)}}
	var d batcher
	left, serial := int64(noOpRowsReserve/2+1), 0
	newRow := func() *protocol.Obligation {
		serial++
		row := retried
		row.TradeID = fmt.Sprint("new", serial)
		return &row
	}
	letIn := func(caller string, p *parcel, row func() *protocol.Obligation) (rows int64) {
		call := screening{net: net, caller: caller, allowance: maxAllowance}
		for d.admit(&call, shard, p, row(), left) == protocol.OK {
			rows++
		}
		return rows
	}
	lose := func(row func() *protocol.Obligation, callers ...string) {
		parcels, rows := make([]parcel, len(callers)), int64(0)
		for i, caller := range callers {
			rows += letIn(caller, &parcels[i], row)
		}
		left -= rows
		for i, caller := range callers {
			d.finish(&parcels[i], caller, 0)
		}
	}
	var league []string
	for member := range 599 {
		league = append(league, fmt.Sprint("league", member))
	}
	lose(func() *protocol.Obligation { return &retried }, league...)
	for _, member := range slices.Concat(league, league) {
		lose(newRow, member)
	}

	for range 3 {
		var p parcel
		rows := letIn("ada", &p, newRow)
		if want := int64((lastNoOpRows - 1) / 607); rows < want || left <= rows {
			t.Fatalf("the league has left %d rows of the budget, and Ada may have %d new rows under way, of %d", left, rows, want)
		}
		d.finish(&p, "ada", int(rows))
	}
}

// Every other member takes all that it can, and each has a whole queue of rows let in before the budget shows them.
func TestALeagueCannotSpendAnotherMembersPortionOfNoOpRows(t *testing.T) {
	for _, shards := range []int{1, 16} {
		net := &protocol.Network{Genesis: protocol.Genesis{Shards: shards, Members: make([]protocol.MemberInfo, 600)}}
		var p portions
		left := intake.NoOpBudget(net)
		// Allowances come back by themselves, so a patient league always has whole ones.
		spend := func(caller string) (rows int64) {
			for p.usable(net, maxAllowance, left-rows) > 0 {
				rows += noOpRowsReserve / 2
			}
			for p.draw(net, caller, left-rows) {
				rows++
			}
			left -= rows
			return rows
		}
		for range 2 {
			for member := range 599 {
				spend(fmt.Sprint("league", member))
			}
		}
		portion := intake.NoOpBudget(net) / 4 / 607
		if got := spend("ada"); got != portion || left < noOpRowsReserve/2 {
			t.Errorf("with %d shards Ada could send %d retries of %d, and %d rows of the budget are left", shards, got, portion, left)
		}

		left = intake.NoOpBudget(net)
		spend("league0")
		if got := spend("ada"); got != portion {
			t.Errorf("after the budget had come back and been spent again, Ada could send %d retries of %d", got, portion)
		}
	}
}

func TestAMemberCanRetryAFullCallBesideALeague(t *testing.T) {
	net := &protocol.Network{Genesis: protocol.Genesis{Version: protocol.Version, Shards: 1, Members: make([]protocol.MemberInfo, 600)}}
	var p portions
	left := intake.NoOpBudget(net)
	for p.usable(net, maxAllowance, left) > 0 {
		left-- // The league spends all that is common.
	}
	var rows int64
	for p.draw(net, "ada", left-rows) {
		rows++
	}
	if rows < api.MaxRows {
		t.Errorf("Ada can retry only %d rows", rows)
	}
}
