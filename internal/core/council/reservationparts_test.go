package council_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council/reservation"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// take asks for an amount of a reservation, and then restarts the council.
func take(t *testing.T, w *story.World, action protocol.Action, made protocol.Request, amount uint64) protocol.Request {
	t.Helper()
	made.Amount = amount
	q, snapshot := w.End(action, made), w.Council.Snapshot()
	story.Want(t, "restoring", w.Council.Restore(snapshot), nil)
	story.Want(t, "the snapshot", w.Council.Snapshot(), snapshot)
	return q
}

func TestEachPartOfAReservationHasItsOwnCertificate(t *testing.T) {
	w, made := margin(t)
	part := func(q protocol.Request) reservation.Reservation {
		desk := w.Council.Reservations()
		return desk.Part(desk.Reservation("ada", made.ID), q.ID)
	}
	drawn, released := take(t, w, protocol.DrawPart, made, 25), take(t, w, protocol.ReleasePart, made, 10)
	story.Want(t, "a part before its receipt", part(drawn).Stage, reservation.Ending)
	w.Holds("ada", cash, 40, 60)
	w.Run()
	wantIgnored(t, w, cast.FromMembers(drawn, released))
	wantAnswer(t, w, drawn, protocol.OK)
	wantStage(t, w, made, reservation.Held)
	story.Want(t, "the parts", []any{part(drawn).Stage, part(drawn).Request, part(released).Stage}, []any{reservation.Drawn, drawn, reservation.Released})
	w.Holds("ada", cash, 50, 25)
	w.Holds("eve", cash, 25, 0)

	wantAnswer(t, w, take(t, w, protocol.Draw, made, 60), protocol.ReservationDiffers)
	last := take(t, w, protocol.Draw, made, 25)
	w.Run()
	wantAnswer(t, w, last, protocol.OK)
	whole := w.Council.Reservations().Reservation("ada", made.ID)
	story.Want(t, "the end", []any{whole.Stage, whole.Parts, whole.Left()}, []any{reservation.Drawn, reservation.Taken{Drawn: 25, Released: 10}, uint64(25)})
	story.Want(t, "certificates", certificates(w, reserve), []protocol.Certificate{
		{Digest: w.Net.ReservationDigest(&drawn), Verdict: protocol.Commit},
		{Digest: w.Net.ReservationDigest(&released), Verdict: protocol.Abort},
		{Digest: w.Net.ReservationDigest(&made), Verdict: protocol.Commit},
	})

	w.Settle()
	entries, _ := ledger.Entries(w.Records[w.Ledgers[reserve]], 0, ledger.Place{Cycle: 1}, 1)
	var got []any
	for _, e := range entries[1:] {
		got = append(got, e.Cause, e.ID == made.ID, e.Changes[0].Amount, e.Changes[0].Pledged)
	}
	story.Want(t, "Ada's statement", got, []any{
		ledger.Pledge, true, int64(0), int64(60), ledger.Draw, true, int64(-25), int64(-25), ledger.Release, true, int64(0), int64(-10), ledger.Draw, true, int64(-25), int64(-25),
	})
}

func TestPartsNeverTakeMoreThanIsLeft(t *testing.T) {
	w, made := margin(t)
	wanted := map[protocol.Request]protocol.Reason{}
	for _, step := range []struct {
		amount uint64
		want   protocol.Reason
	}{{math.MaxInt64, protocol.MoreThanHeld}, {35, protocol.OK}, {26, protocol.MoreThanHeld}, {25, protocol.OK}, {1, protocol.NotHeld}} {
		wanted[take(t, w, protocol.DrawPart, made, step.amount)] = step.want // The ledger has yet to hear of any.
	}
	w.Run()
	for q, want := range wanted {
		wantAnswer(t, w, q, want)
		desk := w.Council.Reservations()
		if stage := desk.Part(desk.Reservation("ada", made.ID), q.ID).Stage; (stage == reservation.Drawn) != (want == protocol.OK) {
			t.Errorf("the part of %d got %q, and has the stage %d", q.Amount, want, stage)
		}
	}
	wantStage(t, w, made, reservation.Drawn)
	w.Holds("ada", cash, 40, 0)
	w.Holds("eve", cash, 60, 0)
	story.Want(t, "reservations", w.Council.Reservations().Standing(), 0)
}

func TestAPartIsTakenOnlyByItsBeneficiaryAndOnItsTerms(t *testing.T) {
	w, made := margin(t)
	other := made
	other.Beneficiary = "bob"
	wantAnswer(t, w, take(t, w, protocol.DrawPart, other, 1), protocol.UnknownReservation)
	other.Beneficiary = "ada"
	wantAnswer(t, w, take(t, w, protocol.ReleasePart, other, 1), protocol.UnknownReservation)
	other = made
	other.Asset = "GILT"
	wantAnswer(t, w, take(t, w, protocol.DrawPart, other, 1), protocol.ReservationDiffers)

	w.Enact(protocol.Suspend{Member: "ada"})
	take(t, w, protocol.DrawPart, made, 5)
	w.Enact(protocol.Suspend{Member: "eve"})
	wantAnswer(t, w, take(t, w, protocol.DrawPart, made, 7), protocol.MemberSuspended)
	take(t, w, protocol.ReleasePart, made, 11)
	w.Run()
	w.Holds("ada", cash, 51, 44)

	w.Enact(protocol.ReleaseReservations{Member: "ada"})
	w.Run()
	w.Holds("ada", cash, 95, 0)
	w.Holds("eve", cash, 5, 0)
}

func TestAPartLeavesTheRestReservedBesideACyclesLock(t *testing.T) {
	w, made := margin(t)
	w.Deposit("bob", "GILT", 1)
	w.Trade("ada", "bob", "GILT", 1, 40)
	w.Cut()
	w.Instruct(reserve)
	transfer := w.NewTransaction(protocol.Transfer, "ada", "cyd", cash, 30)
	story.Want(t, "the transfer", w.Place(transfer), protocol.WaitingForLock)
	take(t, w, protocol.DrawPart, made, 25)
	w.Instruct(reserve)
	w.Holds("ada", cash, 0, 75)
	w.Run()
	story.Want(t, "the transfer", w.Answer(transfer), protocol.Shortfall)
	w.Holds("ada", cash, 0, 35)
}

func TestPartsCountAgainstTheirSignersQuota(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", cash, 10_000)
	made := w.Reserve("ada", "eve", cash, 10_000)
	w.Run()
	parts := make([]protocol.Request, protocol.RequestQuota+1)
	for i := range parts {
		parts[i] = w.Request(protocol.Request{Action: protocol.DrawPart, ID: fmt.Sprint("part-", i), Member: "ada", Beneficiary: "eve", Asset: cash, Amount: 1, Reservation: made.ID})
	}
	for some := range slices.Chunk(parts, 1024) {
		w.Block(protocol.Council, cast.FromMembers(some...))
	}
	w.Run()
	w.Holds("eve", cash, protocol.RequestQuota, 0)
	take(t, w, protocol.Draw, made, 10_000-protocol.RequestQuota) // The end is never put off.
	w.Run()
	w.Holds("eve", cash, 10_000, 0)
}

func TestAPartIsRefusedProvisionallyUntilVersionFour(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Version = 3 })
	w.Deposit("ada", cash, 100)
	made := w.Reserve("ada", "eve", cash, 60)
	w.Run()
	early := take(t, w, protocol.DrawPart, made, 25)
	reason := w.Net.CheckRequests([]protocol.Request{early})[0]
	story.Want(t, "the refusal", []any{reason, reason.Dated()}, []any{protocol.PartNotInForce, true})
	w.Run()
	w.Holds("ada", cash, 40, 60)
	w.Enact(protocol.SetVersion{Version: 4})
	w.Block(protocol.Council, cast.FromMembers(early))
	w.Run()
	w.Holds("ada", cash, 40, 35)
}
