package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
)

// startReaders gives every node readers of its own, so that one that is down holds up no other's.
func (r *run) startReaders(ctx context.Context, readers *sync.WaitGroup) {
	const ms = time.Millisecond
	for node := range nodeCount {
		name := nodeName(node)
		r.every(ctx, readers, name+" info", r.paced(150*ms), func(*rand.Rand) { r.call(ctx, node, &pb.GetInfoRequest{}) })
		r.every(ctx, readers, name+" snoop", 2*cycle, func(dice *rand.Rand) { r.snoop(ctx, dice, node) })
		if groupOf(node) == council {
			r.every(ctx, readers, name+" news", cycle/3, func(*rand.Rand) {
				r.learn(ctx, node)
				routes, _ := r.call(ctx, node, &pb.GetRoutesRequest{}).(*pb.GetRoutesResponse)
				r.routes[node].Store(routes)
			})
			r.every(ctx, readers, name+" office", r.paced(100*ms), func(dice *rand.Rand) { r.readOffice(ctx, dice, node) })
			r.every(ctx, readers, name+" shapes", r.paced(200*ms), func(dice *rand.Rand) { r.readShaped(ctx, dice, node) })
			r.every(ctx, readers, name+" venues", r.paced(200*ms), func(dice *rand.Rand) { r.readAsVenue(ctx, dice, node) })
			r.every(ctx, readers, name+" overruns", r.paced(300*ms), func(dice *rand.Rand) { r.readOverruns(ctx, dice, node) })
			r.every(ctx, readers, name+" sides", r.paced(200*ms), func(dice *rand.Rand) { r.readSides(ctx, dice, node) })
			r.every(ctx, readers, name+" lists", r.paced(200*ms), func(dice *rand.Rand) {
				r.listReservations(ctx, dice, node)
				r.call(ctx, node, &pb.GetCommitProofRequest{Pass: r.authToken(rich[0], council), Cycle: 1 + dice.Uint64N(r.known().open(now()))})
			})
			r.every(ctx, readers, name, r.paced(40*ms), func(dice *rand.Rand) { r.readAuthority(ctx, dice, node) })
			continue
		}
		var latest [2]uint64
		r.every(ctx, readers, name, r.paced(50*ms), func(dice *rand.Rand) {
			if r.readReplica(ctx, dice, node, &latest); dice.IntN(8) == 0 {
				r.readClaim(ctx, dice, node, latest[1])
			}
		})
		from := uint64(1)
		r.every(ctx, readers, name+" verdicts", 100*ms, func(dice *rand.Rand) { r.follow(ctx, dice, node, &from) })
	}
	r.every(ctx, readers, "points", r.paced(25*ms), func(dice *rand.Rand) { r.readAtTheFrontier(ctx, dice) })
	r.every(ctx, readers, "funding", r.paced(200*ms), func(dice *rand.Rand) { r.readFunding(ctx, dice) })
	for _, ledger := range ledgers {
		r.every(ctx, readers, fmt.Sprint("census", ledger), r.paced(cycle), func(dice *rand.Rand) { r.census(ctx, dice, ledger) })
	}

	for _, member := range followed {
		for shard := range r.net.Shards {
			cursor := &pb.Cursor{Cycle: 1}
			r.every(ctx, readers, fmt.Sprint(member, " feed ", shard), cycle/3, func(dice *rand.Rand) {
				r.turnPage(ctx, pick(dice, groups[council]), member, shard, &cursor, cursor.Cycle+pick(dice, []uint64{0, 0, 1, 4}))
			})
		}
	}

	if !usesSDK() {
		return
	}
	r.every(ctx, readers, "SDK feed", 20*ms, func(dice *rand.Rand) {
		spell, cancel := context.WithTimeout(ctx, upTo(dice, 10*cycle))
		defer cancel()
		r.followThroughSDK(spell, thin[0], &r.sdkCursor, client.Forever)
	})
	r.every(ctx, readers, "SDK proofs", r.paced(100*ms), func(dice *rand.Rand) {
		if id, ok := r.someIdentity(dice); ok {
			r.prove(ctx, id)
		}
	})
	for _, member := range []string{rich[0], thin[0]} {
		handle, reader := r.handle(r.sdk, member), r.streams.Add(1)
		r.every(ctx, readers, member, r.paced(60*ms), func(dice *rand.Rand) { r.readThroughSDK(ctx, dice, handle, reader) })
	}
}

// recent picks the newest of a list, one of the last few hundred, or any.
func recent[T any](dice *rand.Rand, from []T) T {
	return pick(dice, from[max(0, len(from)-pick(dice, []int{1, 300, len(from)})):])
}

func (r *run) readAuthority(ctx context.Context, dice *rand.Rand, node int) {
	open := r.known().open(now())
	number := open - min(open-1, dice.Uint64N(pick(dice, []uint64{3, 8, open})))
	var request proto.Message = &pb.GetCycleRequest{Pass: r.authToken(pick(dice, members), council), Cycle: number}
	r.mu.Lock()
	switch choice := dice.IntN(4); {
	case choice < 2 && len(r.identities) > 0:
		// Thin firms have the outcomes that are worth watching. Rows of others show what the caller may not see.
		id := recent(dice, r.identities)
		caller := pick(dice, []string{id.buyer, id.seller, pick(dice, thin)})
		status := &pb.GetStatusRequest{Pass: r.authToken(caller, council), Identities: []*pb.Identity{id.message()}}
		for range 200 {
			if id := recent(dice, r.identities); len(status.Identities) < 12 && (id.buyer == caller || id.seller == caller) {
				status.Identities = append(status.Identities, id.message())
			}
		}
		request = status
	case choice == 2 && len(r.reservations) > 0:
		q := recent(dice, r.reservations)
		caller := pick(dice, []string{q.Member, q.Member, q.Beneficiary, flooder})
		request = &pb.GetReservationRequest{Pass: r.authToken(caller, council), Member: q.Member, Id: q.Id}
	}
	r.mu.Unlock()
	r.call(ctx, node, request)
}

// readReplica reads positions in each of the ways that there are. It keeps the latest version and cycle that it has seen.
func (r *run) readReplica(ctx context.Context, dice *rand.Rand, node int, latest *[2]uint64) {
	ledger := groupOf(node)
	request := &pb.GetPositionsRequest{Pass: r.authToken(pick(dice, slices.Concat(rich[:2], thin, []string{pick(dice, members)})), ledger)}
	switch dice.IntN(8) {
	case 0:
		r.mu.Lock()
		request.MinVersion = r.versions[ledger]
		r.mu.Unlock()
	case 1:
		request.MinCycle = latest[1] + dice.Uint64N(8)/7
	case 2:
		request.AsOf = &pb.GetPositionsRequest_Version{Version: latest[0] - min(latest[0], dice.Uint64N(40))}
	case 3:
		request.AsOf = &pb.GetPositionsRequest_Cycle{Cycle: latest[1] - min(latest[1], dice.Uint64N(3))}
	}
	if response, ok := r.call(ctx, node, request).(*pb.GetPositionsResponse); ok {
		*latest = [2]uint64{max(latest[0], response.Version), max(latest[1], response.Cycle)}
	}
}

func (r *run) positionsAt(ctx context.Context, node int, member string, version uint64) proto.Message {
	return r.call(ctx, node, &pb.GetPositionsRequest{Pass: r.authToken(member, groupOf(node)), AsOf: &pb.GetPositionsRequest_Version{Version: version}})
}

// follow watches a replica's verdicts, and looks at the locks as they stood just before each.
func (r *run) follow(ctx context.Context, dice *rand.Rand, node int, from *uint64) {
	r.watch(ctx, node, &pb.WatchVerdictsRequest{Pass: r.authToken(rich[0], groupOf(node)), FromCycle: *from}, func(v *pb.WatchVerdictsResponse) bool {
		*from = v.Cycle
		member := pick(dice, slices.Concat(rich[:2], thin[:2]))
		for back := range uint64(2) {
			r.positionsAt(ctx, node, member, v.Version-1-back)
		}
		return true
	})
}

// census reads every member's positions at one version of one replica.
func (r *run) census(ctx context.Context, dice *rand.Rand, ledger int) {
	node := pick(dice, groups[ledger])
	first, ok := r.call(ctx, node, &pb.GetPositionsRequest{Pass: r.authToken(members[0], ledger)}).(*pb.GetPositionsResponse)
	for _, member := range r.known().latest().members[1:] {
		ok = ok && r.positionsAt(ctx, node, member, first.Version) != nil
	}
}

// snoop tries to read with auth tokens of which few are good.
func (r *run) snoop(ctx context.Context, dice *rand.Rand, node int) {
	group, victim := groupOf(node), rich[0]
	forged := proto.CloneOf(r.authToken(victim, group))
	forged.Signature = r.sign(thin[0], group, r.net.authTokenDigest(forged, group))
	// An auth token for one node is good at that node alone, and cannot be widened.
	narrow := func(node int) *pb.Pass {
		p := proto.CloneOf(r.authToken(victim, group))
		p.Only = uint32(slices.Index(groups[group], node) + 1)
		p.Signature = r.sign(victim, group, r.net.authTokenDigest(p, group))
		r.mayPassOn(p, group)
		return p
	}
	widened := narrow(node)
	widened.Only = 0
	general := r.authToken(victim, group)
	if !r.net.takesGeneralAuthTokens() { // That one would be narrowed on its way.
		general = &pb.Pass{Member: victim, ExpiresMs: general.ExpiresMs - 1, Edition: general.Edition}
		general.Signature = r.sign(victim, group, r.net.authTokenDigest(general, group))
	}
	authToken := pick(dice, []*pb.Pass{
		narrow(node), narrow(pick(dice, groups[group])), widened, general,
		nil, forged, r.authToken(victim, (group+1)%3), r.authToken("", group),
		r.authTokenUntil(r.net.latest(), victim, group, clock().Add(-time.Minute)), r.authTokenUntil(r.net.latest(), victim, group, clock().Add(2*time.Hour)),
		r.authTokenUntil(r.net.latest(), pick(dice, wards), group, clock().Add(time.Minute)),
	})
	// The audit logs and the motions are not for members, and a ledger's audit log is not for an operator or the other issuer.
	r.call(ctx, node, &pb.SignTapeRequest{Pass: pick(dice, []*pb.Pass{r.authToken(victim, group), r.authToken(operatorName(0), group), r.authToken("", group), authToken})})
	if group == council {
		r.call(ctx, node, &pb.GetMotionsRequest{Pass: pick(dice, []*pb.Pass{r.authToken(victim, group), r.authToken(operatorName(0), group)})})
	}
	if group == council {
		r.call(ctx, node, &pb.GetCycleRequest{Pass: authToken, Cycle: 1})
	} else {
		r.call(ctx, node, &pb.GetPositionsRequest{Pass: authToken})
	}
}

// readThroughSDK records what the SDK says, in the form of two replicas' answers. Here the SDK is under test.
func (r *run) readThroughSDK(ctx context.Context, dice *rand.Rand, handle *client.Handle, reader int64) {
	sent := now()
	portfolio, err := handle.Positions(ctx, client.Query{Replica: new(dice.IntN(4))})
	if err != nil {
		return
	}
	for i, holdings := range []client.Holdings{portfolio.Bonds, portfolio.Cash} {
		response := &pb.GetPositionsResponse{Version: holdings.Version, Cycle: holdings.Cycle}
		for _, p := range holdings.Positions {
			response.Positions = append(response.Positions, &pb.Position{Asset: p.Asset, Available: p.Available, Locked: p.Locked, Reserved: p.Reserved})
		}
		request := &pb.GetPositionsRequest{Pass: &pb.Pass{Member: handle.Name()}, AsOf: &pb.GetPositionsRequest_Cycle{Cycle: portfolio.Cycle}}
		r.record.add(entry{Kind: sdkPositions, Sent: sent, Node: groups[ledgers[i]][0], Stream: reader, Request: toJSON(request), Response: toJSON(response)})
	}
}

// noteQuiet says that reads are final from now on.
func (r *run) noteQuiet() {
	r.record.add(entry{Kind: noteQuiet})
	sleep(r.ctx, time.Millisecond) // In a simulation, the first would otherwise be sent at the very same instant.
}

// audit asks every single node for everything, once the given cycle has settled everywhere and the load has stopped.
func (r *run) audit(quiet uint64) error {
	r.noteQuiet()
	fmt.Fprintln(r.log, "reading everything from every node")
	atOnce := 1
	if r.world != nil {
		atOnce = 16 // Each moment costs as much as the work in it.
	}
	// everywhere gives each node all the requests. Timeout is for each one, as a long run has many.
	everywhere := func(group int, what string, requests []proto.Message) error {
		errs := make([]error, nodeCount)
		var all sync.WaitGroup
		for _, node := range groups[group] {
			all.Go(func() {
				for some := range slices.Chunk(requests, atOnce) {
					errs[node] = r.await(what+" at "+nodeName(node), func(ctx context.Context) {
						var calls sync.WaitGroup
						for _, request := range some {
							calls.Go(func() { r.insist(ctx, []int{node}, 1, 1, request) })
						}
						calls.Wait()
					})
					if errs[node] != nil {
						return
					}
				}
			})
		}
		all.Wait()
		if slices.Contains(errs, errStalled) {
			return errStalled
		}
		return nil
	}

	members := r.known().latest().members
	for _, ledger := range ledgers {
		requests := []proto.Message{&pb.GetEvidenceRequest{}, &pb.GetHandoversRequest{}, &pb.GetFinalityRequest{Pass: r.authToken(rich[0], ledger), Cycle: 1, ToCycle: min(quiet, 4096)}}
		for _, member := range members {
			requests = append(requests, &pb.GetPositionsRequest{Pass: r.authToken(member, ledger), MinCycle: quiet, MinVersion: r.versions[ledger]})
		}
		if err := everywhere(ledger, "final positions", requests); err != nil {
			return err
		}
	}

	if err := r.await("every node to be ready", func(ctx context.Context) {
		for node := range nodeCount {
			r.until(ctx, node, (*pb.GetInfoResponse).GetReady)
		}
	}); err != nil {
		return err
	}
	if err := r.await("an answer to what may not be read", r.trespass); err != nil {
		return err
	}
	if err := r.closeOffices(max(quiet, r.sdkCursor.Cycle)); err != nil {
		return err
	}
	if err := r.exportAndAudit(); err != nil {
		return err
	}

	// No read so far can have seen a cycle as late as this.
	last := r.known().open(now())
	if err := r.await("every replica's verdicts", func(ctx context.Context) {
		r.settled(ctx, last)
		for _, node := range slices.Concat(groups[titleNet], groups[reserve]) {
			for done := false; !done && sleep(ctx, 10*time.Millisecond); {
				r.watch(ctx, node, &pb.WatchVerdictsRequest{Pass: r.authToken(rich[0], groupOf(node)), FromCycle: 1}, func(v *pb.WatchVerdictsResponse) bool {
					done = v.Cycle >= last && v.Verdict == pb.Verdict_VERDICT_COMMIT
					return !done
				})
			}
		}
	}); err != nil {
		return err
	}
	if err := r.readSalts(last); err != nil {
		return err
	}

	requests := []proto.Message{&pb.GetEvidenceRequest{}, &pb.GetHandoversRequest{}, &pb.GetAmendmentsRequest{}, &pb.GetMotionsRequest{Pass: r.authToken(operatorName(0), council)}}
	// The oldest acknowledgements must be given again, under the present roster.
	for _, old := range r.past[:min(100, len(r.past))] {
		if q, ok := old.request.(*pb.SubmitRequest); ok && !slices.Contains(r.unsure, old) {
			requests = append(requests, q)
		}
	}
	byReader := map[string][]*pb.Identity{}
	for _, id := range r.identities {
		byReader[id.buyer] = append(byReader[id.buyer], id.message())
		// Only the party that was short is told the amount, so a seller that can be short asks too.
		if !slices.Contains(rich, id.seller) && id.seller != flooder {
			byReader[id.seller] = append(byReader[id.seller], id.message())
		}
	}
	for _, reader := range members {
		for ids := range slices.Chunk(byReader[reader], 2048) {
			requests = append(requests, &pb.GetStatusRequest{Pass: r.authToken(reader, council), Identities: ids})
		}
	}
	for _, member := range members {
		requests = append(requests, &pb.ListReservationsRequest{Pass: r.authToken(member, council)})
	}
	for number := uint64(1); number <= last; number += 1 + last/20 {
		requests = append(requests, &pb.GetCommitProofRequest{Pass: r.authToken(rich[0], council), Cycle: number})
	}
	requests = slices.Concat(requests, r.lastOfVenues(quiet), r.lastOfSides())
	certified := len(requests)
	for _, q := range r.reservations {
		if slices.Contains(members, q.Member) {
			requests = append(requests, &pb.GetReservationRequest{Pass: r.authToken(q.Member, council), Member: q.Member, Id: q.Id})
		}
	}
	for number := range last {
		requests = append(requests, &pb.GetCycleRequest{Pass: r.authToken(rich[0], council), Cycle: number + 1})
	}
	if err := everywhere(council, "final statuses", requests); err != nil {
		return err
	}
	// A verdict may come before its certificate, as the last may, and any whose signers have since been replaced.
	for some := range slices.Chunk(requests[certified:], 32) {
		if err := r.await("every certificate", func(ctx context.Context) {
			var all sync.WaitGroup
			for _, request := range some {
				all.Go(func() {
					for lacksCertificate(r.insist(ctx, groups[council], 1, 1, request)) && sleep(ctx, 10*time.Millisecond) {
					}
				})
			}
			all.Wait()
		}); err != nil {
			return err
		}
	}
	return nil
}

// trespass asks one replica for an audit log as a member, and for positions as a venue and with each ward's first key.
func (r *run) trespass(ctx context.Context) {
	node := groups[reserve][0]
	r.until(ctx, node, func(*pb.GetInfoResponse) bool { return true })
	requests := []proto.Message{&pb.SignTapeRequest{Pass: r.authToken(rich[0], reserve)}, &pb.GetPositionsRequest{Pass: r.authToken(oldVenue, reserve)}}
	for _, ward := range wards {
		requests = append(requests, &pb.GetPositionsRequest{Pass: r.authTokenUntil(r.net.latest(), ward, reserve, clock().Add(30*time.Minute))})
	}
	for _, request := range requests {
		for r.exchange(ctx, node, request).unanswered() && sleep(ctx, 10*time.Millisecond) {
		}
	}
}

func lacksCertificate(response proto.Message) bool {
	if r, ok := response.(*pb.GetReservationResponse); ok {
		return r.Verdict != pb.Verdict_VERDICT_UNSPECIFIED && r.Certificate == nil
	}
	c, _ := response.(*pb.GetCycleResponse)
	return slices.ContainsFunc(c.GetAttempts(), func(a *pb.Attempt) bool { return a.Certificate == nil })
}
