package council_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/council/reservation"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// margin is a world in which 60 of Ada's 100 are held for Eve.
func margin(t *testing.T) (*story.World, protocol.Request) {
	w := story.New(t)
	w.Deposit("ada", cash, 100)
	made := w.Reserve("ada", "eve", cash, 60)
	wantStage(t, w, made, reservation.Locking)
	w.Run()
	wantStage(t, w, made, reservation.Held)
	w.Holds("ada", cash, 40, 60)
	return w, made
}

func wantStage(t *testing.T, w *story.World, made protocol.Request, want reservation.Stage) {
	t.Helper()
	story.Want(t, "stage", w.Council.Reservations().Reservation(made.Member, made.ID).Stage, want)
}

func wantAnswer(t *testing.T, w *story.World, q protocol.Request, want protocol.Reason) {
	t.Helper()
	if reason, _, final := w.Council.Reservations().Answer(&q); !final || reason != want {
		t.Fatalf("request %s: got %q (final: %v), want %q", q.ID, reason, final, want)
	}
}

func TestAReservationEndsOnlyByItsCertificate(t *testing.T) {
	for _, c := range []struct {
		action   protocol.Action
		verdict  protocol.Verdict
		stage    reservation.Stage
		ada, eve int64
	}{
		{protocol.Draw, protocol.Commit, reservation.Drawn, 40, 60},
		{protocol.Release, protocol.Abort, reservation.Released, 100, 0},
	} {
		t.Run(c.verdict.String(), func(t *testing.T) {
			w, made := margin(t)
			// Cycles pass, and it has no deadline.
			w.Settle()
			w.Settle()
			wantIgnored(t, w, w.Entry(cast.Deadline(w.Net.ReservationDigest(&made))))
			story.Want(t, "withdrawing it", w.Withdraw("ada", cash, 41), protocol.Shortfall)

			end := w.End(c.action, made)
			wantStage(t, w, made, reservation.Ending)
			w.Holds("ada", cash, 40, 60)
			w.Run()
			issued := certificates(w, reserve)
			story.Want(t, "certificate", issued[len(issued)-1], protocol.Certificate{Digest: w.Net.ReservationDigest(&made), Verdict: c.verdict})
			wantAnswer(t, w, end, protocol.OK)
			wantStage(t, w, made, c.stage)
			w.Holds("ada", cash, c.ada, 0)
			w.Holds("eve", cash, c.eve, 0)
		})
	}
}

func TestOnlyTheBeneficiaryEndsAReservation(t *testing.T) {
	w, made := margin(t)
	// Ada signs in Eve's place.
	release := made
	release.Action, release.ID, release.Reservation, release.Beneficiary = protocol.Release, "mine", made.ID, "ada"
	forged := w.Request(release)
	forged.Beneficiary = "eve"
	wantIgnored(t, w, cast.FromMembers(forged))

	// Ada and Bob each claim to be the beneficiary. Neither learns whether it has guessed the amount.
	for _, edit := range []func(*protocol.Request){
		func(q *protocol.Request) { q.Beneficiary = "ada" },
		func(q *protocol.Request) { q.Beneficiary = "bob" },
		func(q *protocol.Request) { q.Beneficiary, q.Amount = "bob", 59 },
	} {
		claimed := made
		edit(&claimed)
		wantAnswer(t, w, w.End(protocol.Draw, claimed), protocol.UnknownReservation)
	}
	w.Run()
	w.Holds("ada", cash, 40, 60)
}

func TestTheBeneficiaryIsToldThatAReservationEndsOnlyWhole(t *testing.T) {
	for version, want := range map[int]protocol.Reason{3: protocol.UnknownReservation, protocol.Version: protocol.ReservationDiffers} {
		w := story.New(t, func(g *protocol.Genesis) { g.Version = version })
		w.Deposit("ada", cash, 100)
		made := w.Reserve("ada", "eve", cash, 60)
		w.Run()
		for _, edit := range []func(*protocol.Request){
			func(q *protocol.Request) { q.Amount = 10 },
			func(q *protocol.Request) { q.Amount = 100 },
			func(q *protocol.Request) { q.Asset = "GILT" },
		} {
			claimed := made
			edit(&claimed)
			wantAnswer(t, w, w.End(protocol.Draw, claimed), want)
			wantAnswer(t, w, w.End(protocol.Release, claimed), want)
		}
		w.Run()
		w.Holds("ada", cash, 40, 60)
	}
}

func TestTheFirstOfDrawAndReleaseStands(t *testing.T) {
	w, made := margin(t)
	draw, release := w.End(protocol.Draw, made), w.End(protocol.Release, made)
	w.Run()
	wantAnswer(t, w, draw, protocol.OK)
	wantAnswer(t, w, release, protocol.NotHeld)
	wantAnswer(t, w, w.End(protocol.Draw, made), protocol.NotHeld)
	story.Want(t, "certificates", len(certificates(w, reserve)), 1)
}

func TestRequestsAreSafeToRetry(t *testing.T) {
	w, made := margin(t)
	w.End(protocol.Release, made)
	refused := w.Reserve("ada", "eve", cash, 150)
	w.Run()
	wantStage(t, w, refused, reservation.Refused)

	// Late copies of both would now find the money.
	w.Deposit("ada", cash, 1000)
	wantIgnored(t, w, cast.FromMembers(made, refused))
	wantAnswer(t, w, made, protocol.OK)
	wantAnswer(t, w, refused, protocol.Shortfall)
	made.Amount++
	wantAnswer(t, w, w.Ask(made), protocol.IDReused)

	twice := w.Request(protocol.Request{Action: protocol.Guarantee, ID: "twice", Member: "ada", Beneficiary: "eve", Asset: cash, Amount: 7})
	w.Block(protocol.Council, cast.FromMembers(twice, twice), cast.FromMembers(twice))
	w.Run()
	w.Holds("ada", cash, 1093, 7)
	story.Want(t, "open requests", w.Council.Reservations().OpenRequests(), 0)
}

func TestACycleAndAReservationCannotShareMoney(t *testing.T) {
	t.Run("the reservation is first", func(t *testing.T) {
		w, trade := oneTrade(t)
		w.Reserve("ada", "eve", cash, 1)
		w.Settle()
		wantStates(t, w, outcome.Carried, trade)
	})
	t.Run("the lock is first", func(t *testing.T) {
		w, trade := oneTrade(t)
		w.Cut()
		made := w.Reserve("ada", "eve", cash, 1)
		w.Run()
		wantStates(t, w, outcome.Settled, trade)
		wantStage(t, w, made, reservation.Refused)
	})
}

func TestOneLedgerCannotAnswerForTheOther(t *testing.T) {
	w := story.New(t)
	bonds := w.Reserve("ada", "eve", "GILT", 1)
	w.Reserve("ada", "eve", cash, 1)
	falsehood := protocol.Report{Results: []protocol.Result{{Digest: w.Net.ReservationDigest(&bonds), Outcome: protocol.Locked}}}
	w.Block(protocol.Council, w.Entry(cast.Receipt(reserve, 1, falsehood)))
	wantStage(t, w, bonds, reservation.Locking)
}

// A certificate names the signature, but the id alone decides whether a request is new.
func TestAReservationThatIsSignedAgainByANewKeyIsMadeOnce(t *testing.T) {
	w, made := margin(t)
	w.Deposit("ada", cash, 100)
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("new")})
	w.Run()
	again := made
	again.Signature = w.SignAs("new", w.Net.RequestDigest(&again))
	story.Want(t, "the new signature", w.Council.Network().CheckRequests([]protocol.Request{again})[0], protocol.OK)
	sendAgain := func() {
		w.Block(protocol.Council, cast.FromMembers(again))
		w.Run()
		wantAnswer(t, w, again, protocol.OK)
		story.Want(t, "the request that made it", w.Council.Reservations().Reservation("ada", made.ID).Request, made)
	}
	sendAgain()
	w.Holds("ada", cash, 140, 60)

	before := len(certificates(w, reserve))
	w.End(protocol.Draw, again)
	w.Run()
	sendAgain()
	story.Want(t, "the certificates", certificates(w, reserve)[before:], []protocol.Certificate{{Digest: w.Net.ReservationDigest(&made), Verdict: protocol.Commit}})
	w.Holds("ada", cash, 140, 0)
	w.Holds("eve", cash, 60, 0)
}
