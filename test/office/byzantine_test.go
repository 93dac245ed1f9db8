//go:build long

package office

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A tampering returns the response to a request. It may call the real node, which gives nothing if it fails.
type tampering func(request []byte, honest func([]byte) []byte) []byte

// tamperingProxy stands in for a node and tampers with one procedure. It returns its address.
func (m *market) tamperingProxy(id protocol.NodeID, procedure string, tamper tampering) string {
	nodeKeys, err := config.ReadNodeKeys(filepath.Join(filepath.Dir(m.ConfigPath(id)), "node.key"))
	m.must(err)
	node := m.Network().Node(id)
	transport := &http.Transport{TLSClientConfig: tlspin.Client(node.LinkKey), ForceAttemptHTTP2: true}
	m.Cleanup(transport.CloseIdleConnections)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: node.APIAddress})
	proxy.Transport = transport
	honest := func(request []byte) []byte {
		response, err := (&http.Client{Transport: transport}).Post("https://"+node.APIAddress+procedure, "application/proto", bytes.NewReader(request))
		if err != nil {
			return nil
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			return nil
		}
		return body
	}
	mux := http.NewServeMux()
	mux.Handle("/", proxy)
	mux.HandleFunc(procedure, func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		response := tamper(request, honest)
		if response == nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(response)
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	m.must(err)
	server := &http.Server{Handler: mux, TLSConfig: tlspin.Server(nodeKeys.Link, "")}
	go server.ServeTLS(listener, "", "")
	m.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

// networkThrough returns the network as a client has it for which some nodes tamper with one procedure.
func (m *market) networkThrough(procedure string, tamper tampering, ids ...protocol.NodeID) *protocol.Network {
	network, err := protocol.ParseGenesis(m.genesisThrough(procedure, tamper, ids...))
	m.must(err)
	return network
}

// genesisThrough returns the genesis file of such a client.
func (m *market) genesisThrough(procedure string, tamper tampering, ids ...protocol.NodeID) []byte {
	genesis, err := os.ReadFile(m.GenesisPath())
	m.must(err)
	for _, id := range ids {
		genesis = m.through(genesis, id, procedure, tamper)
	}
	return genesis
}

// through gives one more node of a genesis file the address of a proxy.
func (m *market) through(genesis []byte, id protocol.NodeID, procedure string, tamper tampering) []byte {
	return bytes.Replace(genesis, []byte(`"`+m.Network().Node(id).APIAddress+`"`), []byte(`"`+m.tamperingProxy(id, procedure, tamper)+`"`), 1)
}

// throughByzantine returns a maker of handles for Ada, each on a new client, for which one node tampers with one procedure.
func (m *market) throughByzantine(id protocol.NodeID, procedure string, tamper tampering) func() *client.Handle {
	network := m.networkThrough(procedure, tamper, id)
	keys, err := m.MemberKeys()
	m.must(err)
	return func() *client.Handle {
		c := client.New(network)
		m.Cleanup(c.Close)
		return c.As("ada", keys[0])
	}
}

func TestAnAuthorityCannotReplayARefusalOfATradeThatHasSettled(t *testing.T) {
	m := open(t, 0)
	var mu sync.Mutex
	var kept []byte
	var calls int
	newAda := m.throughByzantine(protocol.Council.Node(0), rpc.ClearingServiceSubmitProcedure, func(request []byte, honest func([]byte) []byte) []byte {
		mu.Lock()
		defer mu.Unlock()
		if kept == nil {
			kept = honest(request)
		}
		if kept != nil {
			calls++
		}
		return kept
	})
	trade, _ := m.trade("once", plentiful, 4000)
	// submitThroughIt sends the trade from new clients, until the Byzantine authority has answered a few of them.
	submitThroughIt := func(check func(client.Answer)) {
		answered := func() int {
			mu.Lock()
			defer mu.Unlock()
			return calls
		}
		for until := answered() + 3; answered() < until; time.Sleep(100 * time.Millisecond) {
			answers, err := newAda().Submit(m.ctx, trade)
			m.must(err)
			check(answers[0])
		}
	}

	m.must(m.Enact(m.ctx, m.client, protocol.Suspend{Member: "bob"}))
	submitThroughIt(func(a client.Answer) {
		m.want("the answer in the suspension", []any{a.Reason, a.Provisional()}, "[MEMBER_SUSPENDED true]")
	})
	m.must(m.Enact(m.ctx, m.client, protocol.Reinstate{Member: "bob"}))
	m.await(m.submit(m.ada, trade))
	submitThroughIt(func(a client.Answer) { m.want("a retry of the settled trade is saved", a.Saved(), "true") })
}

func TestAReplicaCannotChangeAPositionAsOfAPastCycle(t *testing.T) {
	m := open(t, 0)
	// The test needs a ledger transaction between two reads in one cycle, so that the cycle has a true version that is not its last.
	var early, late client.Holdings
	for id := 'a'; late.Version == 0 || early.Cycle != late.Cycle; id++ {
		var err error
		early, err = m.ada.LedgerPositions(m.ctx, protocol.ReserveLedger, client.Query{})
		m.must(err)
		m.transact(protocol.Transfer, string(id), m.ada, "cyd", cash, 1)
		late, err = m.ada.LedgerPositions(m.ctx, protocol.ReserveLedger, client.Query{})
		m.must(err)
	}
	m.awaitAtEach(replicasOf(protocol.ReserveLedger), late.Cycle+1)
	newAda := m.throughByzantine(protocol.ReserveLedger.Node(0), rpc.LedgerServiceGetPositionsProcedure, func(request []byte, honest func([]byte) []byte) []byte {
		var q pb.GetPositionsRequest
		_ = proto.Unmarshal(request, &q)
		q.AsOf = &pb.GetPositionsRequest_Version{Version: early.Version}
		request, _ = proto.Marshal(&q)
		return honest(request)
	})
	end, err := m.ada.LedgerPositions(m.ctx, protocol.ReserveLedger, client.Query{Cycle: &late.Cycle})
	m.must(err)
	for first := range protocol.Replicas {
		got, err := newAda().LedgerPositions(m.ctx, protocol.ReserveLedger, client.Query{Cycle: &late.Cycle, Replica: &first})
		m.must(err)
		if got.Of(cash) != end.Of(cash) || got.Of(cash) == early.Of(cash) {
			t.Errorf("asking replica %d first gave %+v, and the cycle ended with %+v", first, got, end)
		}
	}
}

// While two replicas lag, a third could deny the payment, and the next command's funding read would count on what has left.
func TestACommandReportsAPaymentOnlyOnceThreeReplicasShowIt(t *testing.T) {
	m := open(t, 0)
	const laggingAnswers = 8
	var answers atomic.Int64
	lag := func(request []byte, honest func([]byte) []byte) []byte {
		response := honest(request)
		if answers.Add(1) > laggingAnswers {
			return response
		}
		var info pb.GetInfoResponse
		_ = proto.Unmarshal(response, &info)
		info.Applied = 0
		response, _ = proto.Marshal(&info)
		return response
	}
	// The command finds its keys beside the genesis.
	genesis := filepath.Join(filepath.Dir(m.GenesisPath()), "lagging.json")
	m.must(os.WriteFile(genesis, m.genesisThrough(rpc.NodeServiceGetInfoProcedure, lag, replicasOf(protocol.ReserveLedger)[:2]...), 0o600))
	for _, args := range [][]string{{"transfer", "--member", "ada", "--to", "cyd"}, {"burn", "--from", "ada"}, {"mint", "--to", "ada"}} {
		answers.Store(0)
		args = append(args, "--asset", cash, "--amount", "1", "--genesis", genesis, "--timeout", "4m")
		if out, err := exec.CommandContext(m.ctx, harness.Korvane(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", args[0], err, out)
		}
		if answers.Load() <= laggingAnswers {
			t.Errorf("%s succeeded while only two replicas showed it", args[0])
		}
	}
}

// Bob has sold on a purchase that is over his mandate. With two authorities away, the client must hear all the others, and so both liars.
func TestFundingAsksForEnoughWhileTwoAuthoritiesAreSilentDownOrLying(t *testing.T) {
	m := open(t, 0)
	m.overMandate(m.haltWithMandates())
	m.submit(m.bob, m.oneScarceUnit("sale", m.ada, m.bob))
	wantShort := func(while string, bob *client.Handle) {
		t.Helper()
		f, err := bob.Funding(m.ctx, nil)
		m.must(err)
		need := f.Needs[len(f.Needs)-1]
		m.want("what comes in, and what is short while "+while, []any{need.Asset, need.In, need.Short}, "["+scarce+" 0 1]")
	}
	away := []protocol.NodeID{protocol.Council.Node(0), protocol.Council.Node(1)}
	for _, id := range away {
		m.must(m.Pause(id))
	}
	wantShort("two are silent", m.bob)
	for _, id := range away {
		m.must(m.Kill(id))
	}
	wantShort("two are down", m.bob)

	// The five have now all reached Bob's batches, so a new handle counts them too. The liars give the sums as if nothing were over a limit.
	var lies [2]atomic.Int64
	hide := func(told *atomic.Int64) tampering {
		return func(request []byte, honest func([]byte) []byte) []byte {
			var sums pb.GetFundingResponse
			if proto.Unmarshal(honest(request), &sums) != nil || len(sums.Days) == 0 {
				return nil
			}
			for _, flow := range sums.Days[0].Flows {
				if flow.Needed != flow.NeededIfAdmitted {
					flow.Needed = flow.NeededIfAdmitted
					told.Add(1)
				}
			}
			lie, _ := proto.Marshal(&sums)
			return lie
		}
	}
	// Three equal answers are enough, so the honest ones wait until the client has had both lies, and has asked both liars again.
	afterTheLies := func(request []byte, honest func([]byte) []byte) []byte {
		if min(lies[0].Load(), lies[1].Load()) < 2 {
			return nil
		}
		return honest(request)
	}
	genesis, err := os.ReadFile(m.GenesisPath())
	m.must(err)
	for i, tamper := range []tampering{hide(&lies[0]), hide(&lies[1]), afterTheLies, afterTheLies, afterTheLies} {
		genesis = m.through(genesis, protocol.Council.Node(len(away)+i), rpc.FundingServiceGetFundingProcedure, tamper)
	}
	network, err := protocol.ParseGenesis(genesis)
	m.must(err)
	c := client.New(network)
	t.Cleanup(c.Close)
	keys, err := m.MemberKeys()
	m.must(err)
	wantShort("two hide the overrun", c.As("bob", keys[1]))
	m.want("both liars were heard", min(lies[0].Load(), lies[1].Load()) >= 2, "true")
}
