package client

import (
	"errors"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

// The ledger is recovered from before the reader's point, so its new replicas are never ready for that.
func TestAReadDoesNotWaitForAPointThatWasLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	standAt := func(version uint64) {
		for i := range cash.Size() {
			w.fakes[cash.Node(i)].version.Store(version)
		}
	}
	for i := range bonds.Size() {
		w.fakes[bonds.Node(i)].version.Store(5)
	}
	standAt(5)
	var reader Reader
	_, err := w.alice.Positions(w.ctx, Query{Reader: &reader})
	w.must(err)

	standAt(0)
	w.must(w.Network().Learn(w.recoveryOfCashFromNothing()))
	_, err = w.alice.Positions(w.ctx, Query{})
	w.must(err)
	ctx := w.briefly()
	if _, err = w.alice.Positions(AtLeast(ctx, reader.Point()), Query{}); err == nil {
		t.Fatal("the read is answered, as if nothing were lost")
	}
	if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
		t.Errorf("the client knows of the recovery, and waits for the lost point %v until its deadline: %v", reader.Point(), err)
	}
	if _, err = w.alice.Positions(w.ctx, Query{Reader: &reader}); !errors.Is(err, ErrLostPoint) {
		t.Errorf("the reader is told %v", err)
	}
	_, err = w.alice.Positions(w.ctx, Query{Reader: &reader})
	w.must(err)
}

func TestAReaderIsToldThatAllNodesHaveGoneBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var reader Reader
	w.putLedgersAt(5)
	_, err := w.alice.Positions(w.ctx, Query{Reader: &reader})
	w.must(err)
	stored := reader.Point()
	w.putLedgersAt(0)
	for name, read := range map[string]func() (Portfolio, error){
		"handle": func() (Portfolio, error) { return w.alice.Positions(w.ctx, Query{}) },
		"reader": func() (Portfolio, error) { return w.bob.Positions(w.ctx, Query{Reader: &reader}) },
	} {
		if _, err := read(); !errors.Is(err, ErrLostPoint) {
			t.Errorf("the %s is told %v", name, err)
		}
		_, err = read()
		w.must(err)
	}
	if _, err := w.bob.Positions(AtLeast(w.ctx, stored), Query{}); !errors.Is(err, ErrLostPoint) {
		t.Errorf("a read at a stored point is told %v", err)
	}
}

// Two replicas may be far behind, while the others lack only the block itself.
func TestReplicasThatLagHaveNotGoneBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.putLedgersAt(0)
	for i := range 2 {
		w.fakes[cash.Node(i)].version.Store(4)
	}
	if w.lacks(w.ctx, cash, 5) || !w.lacks(w.ctx, cash, 6) {
		t.Error("a block counts as lost, unless a quorum lacks the one before it")
	}
}

// The council that answers has been dismissed, and knows of no successor.
func TestAPointOfARecoveredCouncilIsNotLostAtTheOldOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for i := range cash.Size() {
		w.fakes[cash.Node(i)].logEpoch.Store(1)
	}
	if w.lacks(w.briefly(), protocol.Council, 2*protocol.RecoveryLeap) {
		t.Error("the point counts as lost")
	}
}

func (w *world) putLedgersAt(version uint64) {
	for id := bonds.Node(0); id < protocol.Nodes; id++ {
		w.fakes[id].version.Store(version)
	}
}

// recoveryOfCashFromNothing is a first handover, which gives up all of that ledger's history.
func (w *world) recoveryOfCashFromNothing() protocol.Handover {
	recovery := protocol.Recovery{Group: cash, Signed: protocol.Extent{Height: 9, AuditRecords: 9}, Height: 2 * protocol.RecoveryLeap}
	for i := range cash.Size() {
		recovery.Nodes[i] = w.handover(nil, cash.Node(i), w.serveHeir(cash.Node(i))).Change.Info
	}
	var err error
	recovery.Consent, err = key("cash").Sign(w.Network().RecoveryDigest(recovery))
	w.must(err)
	transition := protocol.Transition{Recovery: &recovery}
	return protocol.Handover{Attestation: w.fakes[0].attest(transition.Claim(1)), Transition: transition}
}

func TestWhichPointsACouncilsRecoveryLoses(t *testing.T) {
	whole := protocol.Recovery{Kept: protocol.Extent{Height: 10}, Signed: protocol.Extent{Height: 10}, Height: 1000}
	short := whole
	short.Signed.Height = 12
	for text, want := range map[string][2]bool{
		"cycle:9,log:10,council:20": {false, false},
		"log:11":                    {true, true},
		"council:21":                {true, true},
		"shard0:5":                  {false, true},
		"log:1000,shard0:5":         {false, false},
		"shard00:5":                 {false, false},
		// These are joined. The second's program has taken the highest number for each name.
		"shard0:10,log:01000,shard00:5": {false, true},
		"shard0:10,log:1000,shard00:50": {false, true},
		"log:11,log:01000":              {true, true},
		"log:10,log:01000":              {false, false},
	} {
		point, err := ParsePoint(text)
		if got := [2]bool{lostIn(whole, 0, point), lostIn(short, 0, point)}; err != nil || got != want {
			t.Errorf("%s is lost without a gap and with one: %v, and should be %v (error: %v)", text, got, want, err)
		}
	}
}

func TestALostPointStaysLostWhenItIsJoinedWithALaterOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	readAt := func(version uint64) Point {
		for _, ledger := range protocol.Ledgers {
			for i := range ledger.Size() {
				w.fakes[ledger.Node(i)].version.Store(version)
			}
		}
		var reader Reader
		_, err := w.alice.Positions(w.ctx, Query{Reader: &reader})
		w.must(err)
		return reader.Point()
	}
	lost := readAt(5)
	w.must(w.Network().Learn(w.recoveryOfCashFromNothing()))
	var writer Reader
	w.alice.saw(WithReader(w.ctx, &writer), floor{version: 2 * protocol.RecoveryLeap}.counts(cash))
	joined, err := ParsePoint(lost.Join(writer.Point()).String())
	w.must(err)
	if _, err := w.alice.Positions(AtLeast(w.briefly(), joined), Query{}); !errors.Is(err, ErrLostPoint) {
		t.Errorf("a read at %v is told %v", joined, err)
	}
}

// The rival begins the same epoch as the recovery, so the epoch alone tells the client of nothing new.
func TestAClientThatTookARivalHandoverHearsOfTheRecovery(t *testing.T) {
	w := newWorld(t)
	w.must(w.Network().Learn(w.handover(nil, 0, "127.0.0.1:1")))
	recovery := protocol.Recovery{Height: protocol.RecoveryLeap}
	for id := range protocol.NodeID(protocol.Authorities) {
		recovery.Nodes[id] = w.handover(nil, id, "127.0.0.1:2").Change.Info
	}
	h := protocol.Handover{Transition: protocol.Transition{Recovery: &recovery}}
	h.Attestation.Claim = h.Claim(1)
	for id := protocol.Authorities; id < protocol.Nodes; id++ {
		signature, _ := key("attest", id).Sign(w.Network().ClaimDigest(h.Claim(1)))
		h.Attestation.Shares = append(h.Attestation.Shares, protocol.SignatureShare{Signer: uint8(id), Signature: signature})
	}
	w.fakes[cash.Node(0)].handovers.Store(&[]protocol.Handover{h})
	_, _ = w.UnconfirmedInfo(w.ctx, cash.Node(0)) // Any response will do.
	if w.Network().Roster().Recovered(protocol.Council) != 1 || w.seat(0).address != "127.0.0.1:2" {
		t.Errorf("the client stays with the rival, and calls %s", w.seat(0).address)
	}
}
