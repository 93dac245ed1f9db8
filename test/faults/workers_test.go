//go:build long

package faults

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// mixed has four shards, and authorities with none, one, two and four workers.
func mixed(g *protocol.Genesis, o *localnet.Options) {
	g.Shards, o.WorkersAt = 4, map[protocol.NodeID]int{}
	for i, workers := range []int{0, 1, 2, 4, 0, 1, 2} {
		o.WorkersAt[authorities[i]] = workers
	}
}

// hurt carries out one line of faults.csv on one worker.
func (s *story) hurt(action workload.Action, id protocol.NodeID, worker int) {
	_, err := s.Local.Apply(workload.Fault{Action: action, Targets: []workload.Target{{Group: workload.Authority, Node: id.Index(), Worker: worker}}}, nil)
	s.must(err)
}

// direct returns a client that knows nothing of workers.
func (s *story) direct(id protocol.NodeID, address string) *connect.Client {
	transport := &http.Transport{TLSClientConfig: tlspin.Client(s.Network.Node(id).LinkKey), DisableKeepAlives: true}
	return connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+address), s.signingFor(id))
}

func (s *story) listed(id protocol.NodeID) *connect.Client {
	return s.direct(id, s.Network.Node(id).APIAddress)
}

// awaitHolders waits until an authority says that these processes hold its shards.
func (s *story) awaitHolders(id protocol.NodeID, holders ...int) {
	addresses := make([]string, len(holders))
	for shard, worker := range holders {
		if worker != 0 {
			addresses[shard] = s.processes(id)[worker].APIAddress()
		}
	}
	s.await(fmt.Sprint(id, " to have its shards at workers ", holders), func() bool {
		routes, err := rpc.NewRouteServiceClient(s.listed(id)).GetRoutes(s.ctx, &pb.GetRoutesRequest{})
		return err == nil && slices.Equal(routes.Addresses, addresses)
	})
}

func TestEveryActionOnWorkers(t *testing.T) {
	t.Parallel()
	w := cycles(t, generate.Messy, 7)
	// A whole authority takes each fault, and so does one worker of another. At the end both are needed.
	for i, action := range []workload.Action{
		workload.Backup, workload.Kill, workload.Start, workload.Pause, workload.Resume,
		workload.Rollback, workload.Start, workload.Wipe, workload.Start,
	} {
		w.Faults = append(w.Faults, workload.Fault{AtMs: float64(510 * (i + 1)), Action: action, Targets: []workload.Target{
			{Group: workload.Authority, Node: 2}, {Group: workload.Authority, Node: 3, Worker: 2},
		}})
	}
	w.Faults = append(w.Faults, workload.Fault{AtMs: 5500, Action: workload.Kill, Targets: []workload.Target{
		{Group: workload.Authority, Node: 0}, {Group: workload.Authority, Node: 1},
	}})
	harness.Play(t, w, harness.Options{Options: replay.Options{Adjust: mixed}})
}

func TestRandomScheduleWithWorkers(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Messy, func(o *generate.Options) {
		o.Faults, o.FaultGapMs, o.Cycles = generate.RandomFaults, 600, 20
	})
	harness.Play(t, w, harness.Options{Options: replay.Options{Workers: 2}})
}

func TestAWorkerReturnsAfterTheLogWasPruned(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Margin, func(o *generate.Options) { o.Cycles, o.CycleMs, o.Obligations = 40, 500, 200 })
	program, victim := harness.Build(t, "korvane.example/korvane/test/faults/shortlog"), authorities[6]
	tell(t, w, func(g *protocol.Genesis, o *localnet.Options) {
		addOutsiders(g, 1)
		mixed(g, o)
		o.Binary = program
	}, func(s *story) {
		p := s.remember()
		for _, c := range []struct{ away, back workload.Action }{
			{workload.Kill, workload.Start}, {workload.Wipe, workload.Start}, {workload.Pause, workload.Resume},
		} {
			t.Log(c.away)
			rebuilt := fmt.Sprintf(`msg="rebuilding from the peers' checkpoint" node=%s/1 `, victim)
			before := s.logged(victim, rebuilt)
			s.hurt(c.away, victim, 1)
			s.pruneLogs(protocol.Council) // That includes the victim's, which does not wait for its worker.
			s.hurt(c.back, victim, 1)
			s.awaitReady(victim)
			s.leanOn(nodes{victim}, p.recall)
			p.awaitBatches(victim)
			if s.logged(victim, rebuilt) == before {
				s.failf("after %s, the worker needed no checkpoint", c.away)
			}
		}
	})
}

func TestACouncilProcessSettlesWithoutItsWorkers(t *testing.T) {
	t.Parallel()
	victim := authorities[6]
	tell(t, cycles(t, generate.Messy, 8), mixed, func(s *story) {
		s.hurt(workload.Kill, victim, 1)
		s.hurt(workload.Kill, victim, 2)
		s.settles()
		s.settles()

		// With an empty disk it must net those cycles again, and its peers no longer have them in memory.
		own := s.processes(victim)[0]
		s.must(s.Local.Wipe(victim))
		s.must(own.Start())
		s.must(own.WaitReady(s.ctx))

		// Nothing more can be acknowledged now, but what has been must settle, and that takes the victim's signature.
		s.kill(authorities[0], authorities[1])
		s.settles()
		s.settles()
		s.start(authorities[0], authorities[1], victim)
	})
}

func TestShardsMoveUnderLoad(t *testing.T) {
	t.Parallel()
	mover := authorities[4]
	tell(t, cycles(t, generate.Margin, 14), func(g *protocol.Genesis, o *localnet.Options) {
		addOutsiders(g, 1)
		mixed(g, o)
	}, func(s *story) {
		p := s.remember()
		// From here on every acknowledgement takes the mover's signature.
		s.kill(authorities[0], authorities[1])
		add := func(shards ...int) localnet.Process {
			name, err := s.Local.AddWorker(mover, shards...)
			s.must(err)
			worker := s.processes(mover)[name.Worker]
			s.must(worker.Start())
			return worker
		}
		holds := func(holders ...int) {
			s.awaitHolders(mover, holders...)
			p.recall()
			s.settles()
		}
		add(0, 1, 2)
		holds(1, 1, 1, 0)
		second := add(2, 3)
		holds(1, 1, 2, 2)
		// Those who had its shards before have stood by, and must catch up.
		s.must(second.Kill())
		holds(1, 1, 1, 0)
		add(2, 3)
		holds(1, 1, 3, 3)
	})
}

func TestAWorkerIsNotReadyWithoutItsCouncilProcess(t *testing.T) {
	t.Parallel()
	victim := authorities[5]
	tell(t, cycles(t, generate.Brief, 4), mixed, func(s *story) {
		own, worker := s.processes(victim)[0], s.processes(victim)[1]
		ready := func() bool {
			info, err := rpc.NewNodeServiceClient(s.direct(victim, worker.APIAddress())).GetInfo(s.ctx, &pb.GetInfoRequest{})
			s.must(err)
			return info.Signing
		}
		s.must(own.Kill())
		s.await("the worker to notice", func() bool { return !ready() })

		// Alone, the council process cannot learn how far the log has come.
		s.must(s.Local.Partition(victim))
		s.must(own.Start())
		s.awaitHolders(victim, 1, 1, 1, 1)
		if s.settles(); ready() {
			s.failf("the worker is ready, though its council process has not caught up")
		}
		s.Local.Heal()
		s.awaitReady(victim)
	})
}

// insist repeats a call for as long as it is told to.
func insist[Response any](s *story, call func() (Response, error)) (response Response) {
	s.await("an answer", func() bool {
		var err error
		response, err = call()
		if reason := api.ReasonOf(err); reason != protocol.NotReady && reason != protocol.RetryLater {
			s.must(err)
		}
		return err == nil
	})
	return response
}

func TestAPlainClientIsPassedOnToWorkers(t *testing.T) {
	t.Parallel()
	id := authorities[4]
	tell(t, cycles(t, generate.Brief, 2), mixed, func(s *story) {
		// Some of the rows stay in the council process, and the rest go two ways.
		for _, shard := range []int{1, 2} {
			name, err := s.Local.AddWorker(id, shard)
			s.must(err)
			s.must(s.processes(id)[name.Worker].Start())
		}
		s.awaitHolders(id, 0, 1, 2, 0)
		s.awaitCycle(s.CyclesBefore + 2)

		buyer, bought, shards := s.w.Trades[0].Buyer, map[workload.Member]int{}, map[int]protocol.Identity{}
		for _, trade := range s.w.Trades {
			if bought[trade.Buyer]++; bought[trade.Buyer] > bought[buyer] {
				buyer = trade.Buyer
			}
		}
		name := s.w.MemberName(buyer)
		authToken, listed := s.authToken(name, s.Local.MemberKeyPath(name)), s.listed(id)
		submit, status := &pb.SubmitRequest{Pass: authToken}, &pb.GetStatusRequest{Pass: authToken}
		var obligations []protocol.Obligation
		var identities []protocol.Identity
		for _, trade := range s.w.Trades {
			if trade.Buyer == buyer {
				o := s.sign(trade)
				obligations, identities, shards[s.Network.Shard(&o.Identity)] = append(obligations, o), append(identities, o.Identity), o.Identity
				submit.Obligations, status.Identities = append(submit.Obligations, api.FromObligation(&o)), append(status.Identities, api.FromIdentity(o.Identity))
			}
		}
		if len(shards) < s.Network.Shards {
			s.failf("the rows fall in only %d shards", len(shards))
		}

		clearing := rpc.NewClearingServiceClient(listed)
		answers := insist(s, func() (*pb.SubmitResponse, error) { return clearing.Submit(s.ctx, submit) })
		for i, a := range answers.Answers {
			attestation, errAttestation := wire.Parse(answers.Attestations[a.GetAttestation()], protocol.ReadAttestation)
			path, errPath := api.ToPath(a.Path)
			proof := &protocol.Proof{Attestation: attestation, Index: a.Index, Path: path}
			s.must(errors.Join(errAttestation, errPath, s.Network.VerifyAnswer(&obligations[i], protocol.Answer{Cycle: a.Cycle}, proof)))
		}
		var agreed []client.Status
		s.await("the rows to be final, and the authority to agree", func() bool {
			var err error
			agreed, err = s.Member(buyer).Status(s.ctx, identities...)
			s.must(err)
			got := insist(s, func() (*pb.GetStatusResponse, error) { return clearing.GetStatus(s.ctx, status) })
			return slices.EqualFunc(agreed, got.Statuses, func(a client.Status, b *pb.Status) bool {
				return a.Final() && a.FirstCycle == b.FirstCycle && a.Cycle == b.Cycle && (a.State == client.Settled) == (b.State == pb.Status_STATE_SETTLED)
			})
		})

		operator := s.authToken(protocol.OperatorName(0), s.Local.OperatorKeyPath(0))
		for shard, identity := range shards {
			concluded := insist(s, func() (*pb.GetOutcomeProofResponse, error) {
				return rpc.NewProofServiceClient(listed).GetOutcomeProof(s.ctx, &pb.GetOutcomeProofRequest{Pass: authToken, Identity: api.FromIdentity(identity)})
			})
			page := insist(s, func() (*pb.GetOutcomesResponse, error) {
				return rpc.NewFeedServiceClient(listed).GetOutcomes(s.ctx, &pb.GetOutcomesRequest{
					Pass: authToken, Shard: uint32(shard), From: &pb.Cursor{Cycle: 1}, ToCycle: concluded.Status.Cycle,
				})
			})
			if concluded.Proof == nil || len(page.Outcomes) == 0 {
				s.failf("shard %d gave %v, and the page %v", shard, concluded, page)
			}
			stream, err := rpc.NewHistoryServiceClient(listed).ReadTape(s.ctx, &pb.ReadTapeRequest{Pass: operator, Shard: new(uint32(shard)), Frames: 1})
			s.must(err)
			_, err = stream.Receive()
			s.must(err)
			if _, err := stream.Receive(); !errors.Is(err, io.EOF) {
				s.failf("shard %d's audit log ended with %v", shard, err)
			}
			stream.Close()
		}

		// A worker turns down what needs the council, or another shard.
		worker := rpc.NewClearingServiceClient(s.direct(id, s.processes(id)[1].APIAddress()))
		if _, err := worker.GetCycle(s.ctx, &pb.GetCycleRequest{Pass: authToken, Cycle: 1}); connect.CodeOf(err) != connect.CodeUnimplemented {
			s.failf("a worker that was asked about a cycle said %v", err)
		}
		if _, err := worker.Submit(s.ctx, submit); api.ReasonOf(err) != protocol.NotReady {
			s.failf("a worker that was given other shards' rows said %v", err)
		}
	})
}
