//go:build long

package office

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
	"korvane.example/korvane/test/harness"
)

// openForMandates starts a network with one venue, whose links can be cut.
func openForMandates(t *testing.T) *market {
	t.Parallel()
	g := protocol.DefaultGenesis("mandates")
	g.CycleMS, g.Securities = 2000, []string{plentiful}
	g.Members = []protocol.MemberInfo{{Name: "ada"}, {Name: "bob"}}
	g.Venues = []protocol.VenueInfo{{Name: exchange, Limit: 1000}}
	cluster := harness.Cluster(t, g, localnet.Options{Relays: true}) // It may wait long for its turn.
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	m := &market{T: t, Cluster: cluster, ctx: ctx}
	m.must(m.Start(ctx, time.Now()))
	m.client = client.New(m.Network())
	t.Cleanup(m.client.Close)
	keys, err := m.MemberKeys()
	m.must(err)
	m.ada = m.client.As("ada", keys[0])
	return m
}

// adaLosingMandateAnswers returns a handle for Ada whose calls all reach the real authorities.
// While lost says so, the responses to SubmitMandates do not come back.
func (m *market) adaLosingMandateAnswers(lost *atomic.Bool) *client.Handle {
	genesis, err := os.ReadFile(m.GenesisPath())
	m.must(err)
	for i := range protocol.Authorities {
		id := protocol.Council.Node(i)
		nodeKeys, err := config.ReadNodeKeys(filepath.Join(filepath.Dir(m.ConfigPath(id)), "node.key"))
		m.must(err)
		node := m.Network().Node(id)
		transport := &http.Transport{TLSClientConfig: tlspin.Client(node.LinkKey), ForceAttemptHTTP2: true}
		m.Cleanup(transport.CloseIdleConnections)
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: node.APIAddress})
		proxy.Transport = transport
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		server := &http.Server{TLSConfig: tlspin.Server(nodeKeys.Link, ""), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == rpc.MandateServiceSubmitMandatesProcedure && lost.Load() {
				proxy.ServeHTTP(httptest.NewRecorder(), r)
				panic(http.ErrAbortHandler)
			}
			proxy.ServeHTTP(w, r)
		})}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		m.must(err)
		go server.ServeTLS(listener, "", "")
		m.Cleanup(func() { server.Close() })
		genesis = bytes.Replace(genesis, []byte(`"`+node.APIAddress+`"`), []byte(`"`+listener.Addr().String()+`"`), 1)
	}
	network, err := protocol.ParseGenesis(genesis)
	m.must(err)
	keys, err := m.MemberKeys()
	m.must(err)
	c := client.New(network)
	m.Cleanup(c.Close)
	return c.As("ada", keys[0])
}

func (m *market) adasMandate() (last client.MandateStatus) {
	mandates, err := m.ada.Mandates(m.ctx, exchange)
	m.must(err)
	if len(mandates) > 0 {
		last = mandates[0]
	}
	return last
}

// Ada gives one mandate, and its answer is lost on the way back. From another desk she sees that it is in force, and revokes it.
// Every node is honest.
func TestARetriedMandateDoesNotUndoALaterRevocation(t *testing.T) {
	m := openForMandates(t)
	var lost atomic.Bool
	lost.Store(true)
	firstDesk, returned := m.adaLosingMandateAnswers(&lost), make(chan error, 1)
	go func() {
		_, err := firstDesk.SetMandate(m.ctx, exchange, protocol.Limits{Cash: protocol.NoLimit, Face: protocol.NoLimit})
		returned <- err
	}()
	for !m.adasMandate().Live {
		time.Sleep(20 * time.Millisecond)
	}
	revocation, err := m.ada.RevokeMandate(m.ctx, exchange)
	m.must(err)
	m.want("the mandate is live after its revocation", m.adasMandate().Live, "false")

	lost.Store(false)
	// An authority that has yet to hear of the revocation may truly say that the mandate is in force.
	err = <-returned
	if e, ok := errors.AsType[*client.UnansweredError](err); err != nil && (!ok || !e.MaybeSaved || !errors.Is(err, client.ErrOvertaken)) {
		t.Errorf("the mandate has been in force, and the first desk is told: %v", err)
	}
	if last := m.adasMandate(); last.Live {
		t.Errorf("Ada gave one mandate, and then revoked it with number %d. Now number %d is live, with the old limits", revocation.Number, last.Number)
	}
}

// An interceptingSigner lets a test act, or fail, just before a digest is signed.
type interceptingSigner struct {
	edsig.Signer
	before func(digest protocol.Hash) error
}

func (s interceptingSigner) Sign(digest [32]byte) (edsig.Signature, error) {
	if err := s.before(digest); err != nil {
		return edsig.Signature{}, err
	}
	return s.Signer.Sign(digest)
}

// Twice, Ada's revocation comes into force, and another desk gives a mandate before she hears of that. The first time, her key's device then fails.
func TestAnOvertakenRevocationGoesOnAndNeverSaysThatNothingWasSaved(t *testing.T) {
	m := openForMandates(t)
	keys, err := m.MemberKeys()
	m.must(err)
	revokeOvertaken := func(number uint64, failure error) error {
		began := time.Now()
		// signedAs returns the revocation with a digest and a number, or nil. It signs the time of the call.
		signedAs := func(digest protocol.Hash, number uint64) *protocol.Mandate {
			r := &protocol.Mandate{Member: "ada", Venue: exchange, Number: number, Revoke: true}
			for ms := began.Add(-time.Second).UnixMilli(); ms <= time.Now().UnixMilli(); ms++ {
				r.DecidedAtMS = uint64(ms)
				if m.Network().MandateDigest(r) == digest {
					return r
				}
			}
			return nil
		}
		_, err := m.client.As("ada", interceptingSigner{Signer: keys[0], before: func(digest protocol.Hash) error {
			switch first := signedAs(digest, number); {
			case first != nil:
				m.must(m.ada.GiveMandate(m.ctx, first))
				m.must(m.ada.GiveMandate(m.ctx, &protocol.Mandate{Member: "ada", Venue: exchange, Number: number + 1, Limits: protocol.Limits{Cash: 1}}))
				for m.adasMandate().Number <= number {
					time.Sleep(20 * time.Millisecond)
				}
			case signedAs(digest, number+2) != nil:
				return failure
			}
			return nil
		}}).RevokeMandate(m.ctx, exchange)
		return err
	}

	err = revokeOvertaken(1, errors.New("the device is unplugged"))
	if e, ok := errors.AsType[*client.UnansweredError](err); !ok || !e.MaybeSaved {
		t.Errorf("the revocation has been in force, and the error says that the call changed nothing: %v", err)
	}
	m.must(revokeOvertaken(3, nil))
	for m.adasMandate().Number < 5 {
		time.Sleep(20 * time.Millisecond)
	}
	m.want("the mandate is live after its revocation", m.adasMandate().Live, "false")
}

// Two honest authorities are cut off from their peers, and one Byzantine authority orders a mandate and says that it has refused it.
func TestAMandateThatIsInForceIsNeverCalledRefused(t *testing.T) {
	m := openForMandates(t)
	refusal, err := proto.Marshal(&pb.SubmitMandatesResponse{Results: []*pb.Result{{Refusal: api.Refusal(protocol.BadMandateNumber, "")}}})
	m.must(err)
	newAda := m.throughByzantine(protocol.Council.Node(0), rpc.MandateServiceSubmitMandatesProcedure, func(request []byte, honest func([]byte) []byte) []byte {
		go honest(request)
		return refusal
	})
	m.must(m.Partition(protocol.Council.Node(1), protocol.Council.Node(2)))
	m.mandate(m.ada, 1, 1)

	ada := newAda() // The authorities take turns to be asked first.
	for number := uint64(2); number < protocol.MandateQuota; number++ {
		mandate := protocol.Mandate{Member: "ada", Venue: exchange, Number: number, Limits: protocol.Limits{Cash: protocol.NoLimit, Face: number}}
		m.must(m.ada.SignMandate(&mandate))
		results, err := ada.SubmitMandates(m.ctx, mandate)
		for m.adasMandate().Number < number {
			time.Sleep(20 * time.Millisecond)
		}
		if err == nil && results[0].Answered && results[0].Reason != protocol.OK {
			t.Fatalf("the SDK said %+v of mandate %d, which is now %+v", results[0], number, m.adasMandate())
		}
	}
}

// A status from before those could call a trade queued that they have settled.
func TestARevocationsPointHasEveryCommitBeforeIt(t *testing.T) {
	m := open(t, 0)
	o, _ := m.trade("early", plentiful, 10)
	committed := m.submit(m.ada, o)
	m.await(committed)
	m.haltWithMandates()
	late, _ := m.trade("late", plentiful, 10)
	m.awaitCutOf(m.submit(m.ada, late) + 1)

	var revoked client.Reader
	_, err := m.bob.RevokeMandate(client.WithReader(m.ctx, &revoked), exchange)
	m.must(err)
	if point := revoked.Point(); point.At(api.CycleMark) < committed {
		t.Errorf("cycle %d had committed, and the point is %s", committed, point)
	}
}
