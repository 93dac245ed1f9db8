package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/protocol"
)

// fakeRoster is the handovers that one node tells of.
type fakeRoster struct{ *fake }

func (f fakeRoster) known() []protocol.Handover {
	if handovers := f.handovers.Load(); handovers != nil {
		return *handovers
	}
	return nil
}

func (f fakeRoster) GetHandovers(_ context.Context, r *pb.GetHandoversRequest) (*pb.GetHandoversResponse, error) {
	response, known := new(pb.GetHandoversResponse), f.known()
	for _, h := range known[min(len(known), int(r.After)):] {
		response.Handovers = append(response.Handovers, h.Append(nil))
	}
	return response, nil
}

func (f fakeRoster) around(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.EpochHeader, fmt.Sprint(len(f.known())))
		for i, h := range f.known() {
			if h.RecoversCouncil() {
				w.Header().Set(api.RecoveredHeader, fmt.Sprint(i+1))
			}
		}
		next.ServeHTTP(w, r)
	})
}

// retire replaces the first authorities by nodes that are nowhere to be reached. The
// retired ones go on serving, and only the others tell of it.
func (w *world) retire(count int) {
	var chain []protocol.Handover
	for seat := range count {
		chain = append(chain, w.handover(chain, protocol.NodeID(seat), "127.0.0.1:1"))
	}
	for _, f := range w.fakes[count:] {
		f.handovers.Store(&chain)
	}
}

// handover follows the earlier ones, and gives a seat to an heir at this address.
func (w *world) handover(earlier []protocol.Handover, seat protocol.NodeID, address string) protocol.Handover {
	change := protocol.ReplaceNode{Node: seat, Info: protocol.NodeInfo{
		AttestKey: key("heir", int(seat)).Public(), VoteKey: key("heir vote", int(seat)).Public(), LinkKey: key("heir link", int(seat)).Public(),
		PeerAddress: "127.0.0.1:1", APIAddress: address,
	}}
	if issuer, isLedger := map[protocol.Group]string{bonds: "bonds", cash: "cash"}[seat.Group()]; isLedger {
		change.Consent, _ = key(issuer).Sign(w.Network().ConsentDigest(change))
	}
	transition, epoch := protocol.Transition{Change: change}, uint32(len(earlier))
	if epoch > 0 {
		transition.Previous = earlier[epoch-1].Attestation.Claim.Root
	}
	a := protocol.Attestation{Claim: transition.Claim(epoch + 1), Epoch: epoch}
	for i := 2; i < protocol.Authorities; i++ {
		signature, _ := attestKeys()[i].Sign(w.Network().ClaimDigest(a.Claim))
		a.Shares = append(a.Shares, protocol.SignatureShare{Signer: uint8(i), Signature: signature})
	}
	return protocol.Handover{Attestation: a, Transition: transition}
}

// serveHeir has a seat's fake answer at a second address too, with the key of its heir.
func (w *world) serveHeir(seat protocol.NodeID) (address string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	link, old := seed("heir link", int(seat)), w.fakes[seat].server
	server := &http.Server{Handler: old.Handler, TLSConfig: tlspin.Server(ed25519.NewKeyFromSeed(link[:]), ""), ErrorLog: old.ErrorLog}
	go server.ServeTLS(l, "", "")
	w.Cleanup(func() { server.Close() })
	return l.Addr().String()
}

// retireOnceHeard returns a function for a node to call whenever it is asked. The second call shows that the client has taken the
// node's first answer, and the network then learns that the node has been replaced.
func (w *world) retireOnceHeard(network *protocol.Network, seat protocol.NodeID) func() {
	var calls atomic.Int64
	handover := w.handover(nil, seat, "127.0.0.1:1")
	return func() {
		if calls.Add(1) != 2 {
			return
		}
		if err := network.Learn(handover); err != nil {
			w.Error(err)
		}
	}
}

// Three retired authorities are as many as a read needs, and they are asked first.
func TestANewClientDoesNotBelieveRetiredNodes(t *testing.T) {
	w := newWorld(t)
	w.retire(3)
	w.give(byzantine(func(m *pb.GetStatusResponse) { m.Statuses[0].Cycle = 99 }), protocol.Council, 0, 1, 2)
	for w.confirmRoster(w.ctx, protocol.Council); w.Network().Epoch() < 3 && w.ctx.Err() == nil; {
		<-w.probe(protocol.Council, 0) // On a busy host the answers may come after its timeout.
	}
	w.eachTurn(protocol.Council, func() {
		statuses, err := w.alice.Status(w.ctx, w.obligation("1").Identity)
		if w.must(err); statuses[0].Cycle != 4 {
			t.Errorf("it believed %+v", statuses[0])
		}
	})
}

// Two retired authorities and a Byzantine node agree, and that node's own answer gives them away.
func TestWhatRetiredNodesHaveSaidIsForgotten(t *testing.T) {
	w := newWorld(t)
	for !w.heardLately(protocol.Council) && w.ctx.Err() == nil {
		<-w.probe(protocol.Council, 0)
	}
	w.retire(2)
	w.give(byzantine(func(m *pb.GetStatusResponse) { m.Statuses[0].Cycle = 99 }), protocol.Council, 0, 1, 2)
	w.turns[protocol.Council].Store(protocol.Authorities - 1) // These three are asked first.
	statuses, err := w.alice.Status(w.ctx, w.obligation("1").Identity)
	if w.must(err); statuses[0].Cycle != 4 || w.Network().Epoch() != 2 {
		t.Errorf("in epoch %d it believed %+v", w.Network().Epoch(), statuses[0])
	}
}

// A retired replica and a Byzantine one name a version that will never come. A handle would wait for it in every later read.
func TestARetiredNodeHasNoSayInHowFarItsGroupHasCome(t *testing.T) {
	w := newWorld(t)
	asked := w.retireOnceHeard(w.Network(), cash.Node(0))
	version, err := w.reached(w.ctx, cash, nil, func(_ context.Context, n *node) (uint64, error) {
		switch index := n.id.Index(); {
		case index == 0 && n.roster.Epoch == 0:
			asked()
			return math.MaxUint64, nil
		case index == 0 || w.Network().Epoch() == 0:
			return 0, api.Error(protocol.NotReady)
		case index == 1:
			return math.MaxUint64, nil
		}
		return 25, nil
	})
	if w.must(err); version != 25 {
		t.Errorf("two honest replicas are at version 25, and the client believes %d", version)
	}
}

// A refusal that a later configuration version might not give is believed only after a refresh. By then one of its three is known to be retired.
func TestARetiredAuthorityHasNoSayInARefusalThatAwaitsARefresh(t *testing.T) {
	w := newWorld(t)
	handover := w.handover(nil, council.Node(0), "127.0.0.1:1")
	p := poll[protocol.Reason]{
		client: w.Client, group: council, pace: &w.readPace, rows: 1, need: 3, same: equal[protocol.Reason],
		ask: func(_ context.Context, n *node, _ []int) ([]ballot[protocol.Reason], error) {
			switch {
			case n.id.Index() < 3 && n.roster.Epoch == 0:
				return []ballot[protocol.Reason]{{value: protocol.UnknownMember, need: 3, dated: true}}, nil
			case w.Network().Epoch() == 0:
				return nil, api.Error(protocol.NotReady)
			}
			return []ballot[protocol.Reason]{{value: protocol.OK, need: 3}}, nil
		},
	}
	p.settled = func([]int, []protocol.Reason) {
		if len(p.dated) > 0 {
			w.must(w.Network().Learn(handover))
		}
	}
	got, err := p.run(w.ctx)
	if w.must(err); got[0] != protocol.OK {
		t.Errorf("it believed %s", got[0])
	}
}

// The handover becomes known just as a poll looks up where to ask that seat again.
func TestAnHeirIsNotTakenToHaveSaidWhatItsPredecessorSaid(t *testing.T) {
	w := newWorld(t)
	handover := w.handover(nil, council.Node(0), "127.0.0.1:1")
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	p := poll[string]{
		client: w.Client, group: council, shard: new(0), nodes: w.seats(council)[:1], pace: &w.readPace, rows: 1, need: 1, same: equal[string],
		ask: func(_ context.Context, n *node, _ []int) ([]ballot[string], error) {
			if n.roster.Epoch == 0 {
				return []ballot[string]{{value: "a lie", need: 3}}, nil
			}
			cancel()
			return nil, ctx.Err()
		},
	}
	p.busyUntil = func(protocol.NodeID) time.Time {
		if v := &p.voters[0]; v.ballots != nil {
			w.must(w.Network().Learn(handover))
			v.rest = time.Time{}
		}
		return time.Time{}
	}
	if _, err := p.gather(ctx); !errors.Is(err, context.Canceled) || len(p.said()) > 0 {
		t.Errorf("the poll ended with %v, and counts %q", err, p.said())
	}
}

// The handover becomes known while a poll notes that seat's answer: just as it hangs up on a node that retired earlier.
func TestAnHeirIsNotGivenTheAnswerThatIsBeingNoted(t *testing.T) {
	w := newWorld(t)
	first := w.handover(nil, council.Node(0), "127.0.0.1:1")
	second := w.handover([]protocol.Handover{first}, council.Node(1), "127.0.0.1:2")
	p := poll[string]{client: w.Client, group: council, pace: &w.readPace, rows: 1, voters: []voter[string]{
		{node: w.seat(council.Node(0)), due: time.Now(), hangUp: func() { w.must(w.Network().Learn(second)) }},
		{node: w.seat(council.Node(1)), due: time.Now()},
	}}
	w.must(w.Network().Learn(first))
	w.must(p.record(reply[string]{voter: &p.voters[1], rows: []int{0}, ballots: []ballot[string]{{value: "a lie", need: 3}}}))
	if p.forgetRetired(); len(p.said()) > 0 {
		t.Errorf("the poll counts %q", p.said())
	}
}

// The nodes last answered, and were last asked for handovers, at a moment that may be long ago. That says nothing of the handovers since.
func TestTheRosterIsConfirmedThoughTheHostsClocksDisagree(t *testing.T) {
	now, day := time.Now(), 24*time.Hour
	for name, then := range map[string]*moment{
		"the clock was set back":             {wall: now.Add(day).Round(0), monotonic: now},
		"it was set back, and has caught up": {wall: now.Round(0), monotonic: now.Add(-day)},
		"the host has slept":                 {wall: now.Add(-day).Round(0), monotonic: now},
	} {
		w := newWorld(t)
		for _, n := range w.seats(council) {
			n.heard.Store(then)
		}
		w.probes.begun[council] = then
		w.probes.done[council] = make(chan struct{})
		close(w.probes.done[council])
		if w.confirmRoster(w.ctx, council); w.probes.begun[council] == then {
			t.Errorf("%s: the client would believe three authorities without asking the others for handovers", name)
		}
	}
}

// Every fake's acknowledgement has a share from one of the first three authorities.
func TestAnAcknowledgementNeedsThePresentKeys(t *testing.T) {
	w := newWorld(t)
	o := w.obligation("1")
	before, err := w.alice.Submit(w.ctx, o)
	w.must(err)
	w.retire(3)
	_, err = w.UnconfirmedInfo(w.ctx, 6)
	w.must(err)

	answers, err := w.alice.Submit(w.briefly(), o)
	if _, unanswered := errors.AsType[*UnansweredError](err); !unanswered || answers[0].Answered {
		t.Errorf("got %+v, error %v", answers[0], err)
	}
	w.must(w.Network().VerifyAnswer(&o, before[0].Answer, before[0].Proof))
}
