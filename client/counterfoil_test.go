package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

func (w *world) counterfoilOfCash(height uint64) protocol.Counterfoil {
	c := protocol.Counterfoil{Height: height}
	for i := range cash.Quorum() {
		signature, err := key("attest", int(cash.Node(i))).Sign(w.Network().ClaimDigest(c.Claim(cash, nil)))
		w.must(err)
		c.Stamps = append(c.Stamps, protocol.Stamp{SignatureShare: protocol.SignatureShare{Signer: uint8(i), Signature: signature}})
	}
	return c
}

// exchange has a replica answer a call with a counterfoil, and returns the height of the one that it was shown.
func (w *world) exchange(c *Client, replica int, given protocol.Counterfoil) uint64 {
	request := httptest.NewRequest(http.MethodPost, rpc.LedgerServicePlaceOrdersProcedure, nil)
	c.seat(cash.Node(replica)).askedIn.Store(c.foils[cash].breaks.Load() + 1) // Its copy of the network may have no nodes.
	response, err := c.exchangeCounterfoils(c.seat(cash.Node(replica)), request, func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{api.CounterfoilHeader: {api.FormatCounterfoil(given)}}, Body: http.NoBody}, nil
	})
	w.must(errors.Join(err, response.Body.Close()))
	shown, _ := api.ParseCounterfoil(request.Header.Get(api.CounterfoilHeader))
	return shown.Height
}

// The counterfoil may be a fork's, and the recovery names no block's hash.
func TestARecoveryOfALongerHistoryIsToldOfToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	warnings := make(chan error, 8)
	c := New(w.Network(), OnWarning(func(err error) { warnings <- err }))
	w.exchange(c, 0, w.counterfoilOfCash(5))
	h := w.recoveryOfCashFromNothing()
	h.Recovery.Kept = h.Recovery.Signed
	h.Recovery.Consent, _ = key("cash").Sign(w.Network().RecoveryDigest(*h.Recovery))
	h.Attestation = w.fakes[0].attest(h.Claim(1))
	w.must(w.Network().Learn(h))
	if c.Close(); len(warnings) != 1 {
		t.Errorf("there are %d warnings", len(warnings))
	}
}

func TestTheLatestTrueCounterfoilIsShownUntilARecoveryEndsIt(t *testing.T) {
	t.Parallel()
	w, folder := newWorld(t), t.TempDir()
	warnings := make(chan error, 8)
	open := func() *Client {
		return New(w.Network(), KeepCounterfoilsIn(folder), OnWarning(func(err error) { warnings <- err }))
	}
	c := open()
	wantShown := func(when string, want uint64) {
		t.Helper()
		if got := w.exchange(c, 0, protocol.Counterfoil{}); got != want {
			t.Errorf("%s, it shows block %d, and not %d", when, got, want)
		}
	}
	forged := w.counterfoilOfCash(7)
	forged.Height = 1000
	w.exchange(c, 1, w.counterfoilOfCash(5))
	w.exchange(c, 0, w.counterfoilOfCash(7))
	w.exchange(c, 1, forged)
	wantShown("on the same connection", 0)
	c.foils[cash].breaks.Add(1)
	wantShown("after a connection has ended", 7)
	w.exchange(c, 0, w.counterfoilOfCash(8))
	c.Close()
	c = open()
	wantShown("after a restart", 8)

	w.must(w.Network().Learn(w.recoveryOfCashFromNothing()))
	for range 2 {
		c.Close()
		c = open()
		wantShown("after a recovery", 0)
	}
	if len(warnings) != 1 {
		t.Fatalf("there are %d warnings", len(warnings))
	}
	if gap, ok := errors.AsType[*GapError](<-warnings); !ok || gap.Confirmed != 8 {
		t.Errorf("the warning is %v", gap)
	}
}

func TestADrillsCounterfoilIsNotShownToTheRealNetwork(t *testing.T) {
	t.Parallel()
	w, folder := newWorld(t), t.TempDir()
	g := w.Network().Genesis
	g.Reserve.Replicas = slices.Clone(g.Reserve.Replicas)
	for i := range g.Reserve.Replicas {
		g.Reserve.Replicas[i].APIAddress = fmt.Sprint("127.0.0.1:", 1+i)
	}
	copied, err := protocol.NewNetwork(g)
	w.must(err)
	for i, step := range []struct {
		network      *protocol.Network
		file         string
		shown, given uint64
	}{
		{w.Network(), "real", 0, 5},
		{copied, "drill", 0, 9},
		{w.Network(), "real", 5, 6},
		{w.Network(), "real, under a new name", 6, 6},
		{copied, "drill", 9, 9},
		{w.Network(), "drill", 9, 9}, // Its addresses have been edited.
	} {
		c := New(step.network, KeepCounterfoilsIn(folder), CounterfoilsOf(step.file))
		if shown := w.exchange(c, 0, w.counterfoilOfCash(step.given)); shown != step.shown {
			t.Errorf("in step %d it shows block %d, and not %d", i, shown, step.shown)
		}
		c.Close()
	}
}

func TestNodesThatHaveGoneBackToAnEarlierReleaseAreSentNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.exchange(w.Client, 0, w.counterfoilOfCash(5))
	w.foils[cash].breaks.Add(1)
	for i := range cash.Size() {
		w.fakes[cash.Node(i)].earlierRelease.Store(true)
	}
	w.give(func(context.Context, proto.Message) error {
		t.Error("a replica is called")
		return nil
	}, cash, 0, 1, 2, 3)
	payment := protocol.Transaction{Ledger: cash, Kind: protocol.Transfer, ID: "b", From: w.alice.Name(), Postings: []protocol.Posting{{Member: w.bob.Name(), Asset: protocol.CashName, Amount: 1}}}
	w.must(w.alice.SignTransaction(&payment))
	_, paid := w.alice.SubmitTransactions(w.ctx, cash, payment)
	_, read := w.alice.LedgerPositions(w.ctx, cash, Query{})
	for _, err := range []error{paid, read} {
		if !strings.Contains(fmt.Sprint(err), string(protocol.LostHistory)) {
			t.Errorf("the member is told %v", err)
		}
	}
}
