package main

// This file is the operators, who amend the network all through a run, and the firms to whom that happens.

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// longestCycle is the most that a motion makes a cycle last.
func longestCycle() time.Duration { return 13 * cycle / 10 }

var (
	wards    = named("ward", 2) // are suspended, and have their keys replaced
	wardBond = withCheckDigit("XS000008000")
)

// wardFaceValue is what the genesis gives wardBond, and so what it must have when it is listed again.
const wardFaceValue = 500

// joiner and newBond name the member and the security that have a given position, once they are admitted and listed.
func joiner(position int) string  { return fmt.Sprint("joiner", position) }
func newBond(position int) string { return withCheckDigit(fmt.Sprintf("XS%09d", 9000+position)) }

// agenda has each kind of change but a node's, the obligation limit and a repair. Every item leaves nothing suspended, delisted or halted.
var agenda = []func(*run, *rand.Rand){
	(*run).admitAndList, (*run).barAndLift, (*run).replaceKeys, (*run).changeRules, (*run).haltAndResume, (*run).moveInVain,
	(*run).releaseByMotion, (*run).governVenue,
}

// govern goes through the agenda in a seeded order, once and then until the context ends.
func (r *run) govern(ctx context.Context) {
	dice, items := r.dice("operators"), r.agenda
	if items == nil {
		items = append(slices.Clone(agenda), (*run).keepAccount)
	}
	for round := 0; len(items) > 0; round++ {
		for _, item := range some(dice, items, len(items)) {
			if r.ctx.Err() != nil || round > 0 && !sleep(ctx, upTo(dice, 2*cycle)) {
				return
			}
			item(r, dice)
			r.itemsDone.Add(1)
		}
	}
}

// learn asks one node for the handovers, and an authority for the amendments too, that the run does not know.
func (r *run) learn(ctx context.Context, node int) {
	// What does not hold is in the record, for the judge.
	handovers, _ := r.call(ctx, node, &pb.GetHandoversRequest{After: uint32(r.known().epoch())}).(*pb.GetHandoversResponse)
	for _, h := range handovers.GetHandovers() {
		r.update(func(n *network) (*network, error) { return n.handedOver(&dec{rest: h}) })
	}
	if groupOf(node) == council {
		amendments, _ := r.call(ctx, node, &pb.GetAmendmentsRequest{After: uint32(r.known().latest().number)}).(*pb.GetAmendmentsResponse)
		for _, a := range amendments.GetAmendments() {
			r.update(func(n *network) (*network, error) { return n.amended(a) })
		}
	}
}

// cast sends a ballot in an operator's name, and returns the reason if it is refused.
func (r *run) cast(ctx context.Context, m motion, authority int, key ed25519.PrivateKey) string {
	digest := r.net.motionDigest(m)
	ballot := m.encode().byte(authority).raw(ed25519.Sign(key, digest[:]))
	for {
		response, _ := r.insist(ctx, groups[council], 2, 1, &pb.CastBallotRequest{Pass: r.authToken(operatorName(authority), council), Ballot: ballot}).(*pb.CastBallotResponse)
		// An authority that lags has not yet seen the mover's ballot.
		if reason := response.GetRefusal().GetReason(); reason != "UNKNOWN_MOTION" || clock().UnixMilli() > m.lapses || !sleep(ctx, 10*time.Millisecond) {
			return reason
		}
	}
}

// approve has operators approve a motion, its mover first, and reports whether all were counted.
func (r *run) approve(ctx context.Context, m motion, authorities []int) bool {
	reasons := make([]string, len(authorities))
	var casts []func()
	for i, authority := range authorities {
		casts = append(casts, func() {
			reasons[i] = r.cast(ctx, m, authority, r.secret(r.known().latest(), operatorName(authority), council))
		})
	}
	if casts[0](); reasons[0] == "" {
		race(casts[1:]...)
	}
	return slices.Max(reasons) == ""
}

func (r *run) motion(mover int, life time.Duration, changes ...change) motion {
	return motion{mover: mover, lapses: clock().Add(life).UnixMilli(), note: r.newID("minute "), changes: changes}
}

func (r *run) readMotions(ctx context.Context, nodes []int) {
	r.insist(ctx, nodes, 1, 1, &pb.GetMotionsRequest{Pass: r.authToken(operatorName(0), council)})
}

// takeFloor allows one motion at a time, so that no operator's key changes under another.
func (r *run) takeFloor(ctx context.Context) bool {
	select {
	case r.floor <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// enact has exactly five operators approve changes, and waits until the run knows the amendment.
func (r *run) enact(ctx context.Context, dice *rand.Rand, changes ...change) {
	if !r.takeFloor(ctx) {
		return
	}
	defer func() { <-r.floor }()
	five := some(dice, groups[council], 5)
	m := r.motion(five[0], time.Hour, changes...)
	r.approve(ctx, m, five)
	for r.known().enacting(r.net.motionDigest(m)) == nil && sleep(ctx, 20*time.Millisecond) {
	}
	r.readMotions(ctx, groups[council])
}

// lastRelease is the protocol version from which a running network next switches.
const lastRelease = 3

// latestVersion returns the protocol version of the latest amendment that the run has heard of.
func (r *run) latestVersion() uint64 { return r.known().protocolVersion(math.MaxUint64) }

// switchVersion takes a network from its first protocol version to the next, and leaves nobody behind. Until the
// log has the approvals they are only with the authorities that have heard them, so operators give them again.
func (r *run) switchVersion(dice *rand.Rand) {
	if !sleep(r.ctx, upTo(dice, 3*cycle)) || r.switched.Swap(true) {
		return
	}
	five := some(dice, groups[council], 5)
	m := r.motion(five[0], time.Hour, change{kind: setVersion, name: string(enc{}.uint(r.net.Version + 1).uint(0))})
	for turn := 0; r.known().enacting(r.net.motionDigest(m)) == nil && sleep(r.ctx, cycle/10); turn++ {
		if turn%30 == 0 {
			r.approve(r.ctx, m, five)
		}
	}
	r.readMotions(r.ctx, groups[council])
}

func (r *run) admitAndList(dice *rand.Rand) {
	ed := r.known().latest()
	member, isin := joiner(len(ed.members)), newBond(len(ed.securities))
	early := r.obligation(rich[1], member, isin, 5, 500)
	r.submit(member, early)
	r.enact(r.ctx, dice, change{kind: admit, name: member, key: r.newKey(member)}, change{kind: list, name: isin, number: 100_000})
	r.place(r.ctx, titleNet, r.transaction(pb.Order_KIND_MINT, "", member, isin, 1000))
	r.submit(member, early)
	r.askFreshSDK(member, identityOf(early))
}

// barAndLift first raises the limit of carrying, so that something is sure to be carried into the suspension.
func (r *run) barAndLift(dice *rand.Rand) {
	ward, carry := pick(dice, wards), r.known().latest().carry
	holiday := r.lateHoliday()
	declaration, awaitClose := r.lendBeforeDefault(dice, ward)
	defer awaitClose()
	r.enact(r.ctx, dice, holiday.with(1, change{kind: setCarry, number: 1000})...)
	saved := []*pb.Obligation{r.obligation(ward, rich[1], securities[0], 1, 1<<50), r.obligation(rich[1], rich[2], wardBond, 1<<50, 1)}
	saved = append(saved, r.forLater(r.obligation(ward, rich[1], securities[0], 1, 1)), r.forLater(r.obligation(rich[1], rich[2], wardBond, 1, 1)))
	saved = append(saved, holiday.before(ward)...)
	r.submit(ward, saved...)
	r.enact(r.ctx, dice, holiday.with(2, change{kind: suspend, name: ward}, change{kind: delist, name: wardBond}, change{kind: setCarry, number: carry})...)
	holiday.during()
	refused := []*pb.Obligation{r.obligation(rich[1], ward, securities[0], 1, 1), r.obligation(rich[1], rich[2], wardBond, 1, 1)}
	r.submit(ward, slices.Concat(saved, refused)...)
	r.request(r.reservation(dice, ward, cash, 1))
	sleep(r.ctx, upTo(dice, cycle))
	r.enact(r.ctx, dice, holiday.with(3, append(declaration, change{kind: reinstate, name: ward}, change{kind: list, name: wardBond, number: wardFaceValue})...)...)
	holiday.after()
	r.submit(ward, append(refused, r.obligation(rich[1], rich[2], securities[0], 1, 1))...)
}

// replaceKeys leaves operator 0 its key, whose file the export needs.
func (r *run) replaceKeys(dice *rand.Rand) {
	ward, authority := pick(dice, wards), pick(dice, groups[council][1:])
	saved, unsent := r.obligation(ward, rich[1], securities[0], 1, 1), r.obligation(ward, rich[1], securities[0], 1, 1)
	transaction, request, authToken := r.transaction(pb.Order_KIND_TRANSFER, ward, rich[1], cash, 1), r.reservation(dice, ward, cash, 1), r.authToken(ward, reserve)
	withdrawn := r.obligation(ward, rich[1], securities[0], 1, 1)
	r.submit(ward, saved)
	r.enact(r.ctx, dice, change{kind: replaceKey, name: ward, key: r.newKey(r.newID("key"))},
		change{kind: replaceOperator, number: uint64(authority), key: r.newKey(r.newID("key"))})
	r.submit(ward, saved, unsent, withdrawn)
	r.request(request)
	r.submit(ward, r.signObligation(proto.CloneOf(unsent)), r.cancellation(withdrawn))

	since, node := r.known().latest().since, pick(dice, groups[reserve])
	r.until(r.ctx, node, func(info *pb.GetInfoResponse) bool { return info.SettledCycle >= since })
	r.call(r.ctx, node, &pb.GetPositionsRequest{Pass: authToken})
	r.place(r.ctx, reserve, transaction)
}

func (r *run) changeRules(dice *rand.Rand) {
	ms := uint64(cycle.Milliseconds())
	r.enact(r.ctx, dice, change{kind: setExclusion, name: "member"}, change{kind: setCarry, number: dice.Uint64N(4)},
		change{kind: setCycle, number: uint64((longestCycle() - upTo(dice, 6*cycle/10)).Milliseconds())}, change{kind: setDeadline, number: ms + dice.Uint64N(ms)})
	sleep(r.ctx, upTo(dice, 2*cycle))
	r.enact(r.ctx, dice, change{kind: setExclusion, name: "obligation"}, change{kind: setCarry, number: 1 + dice.Uint64N(3)})
}

func (r *run) haltAndResume(dice *rand.Rand) {
	r.enact(r.ctx, dice, change{kind: halt})
	cut := r.known().latest().since - 1
	sleep(r.ctx, cycle/2+upTo(dice, 2*cycle))
	ward := pick(dice, wards)
	r.submit(rich[1], r.obligation(rich[1], rich[2], securities[0], 1, 1), r.obligation(rich[1], ward, securities[0], 1, 1))
	r.insist(r.ctx, groups[council], 3, 3, &pb.GetCycleRequest{Pass: r.authToken(rich[0], council), Cycle: cut})
	// What waits is struck, though the bar is lifted before it is due.
	bars := []change{{kind: suspend, name: ward}}
	if r.mayDefault(ward) {
		bars = append(bars, declarationAgainst(ward))
	}
	r.enact(r.ctx, dice, bars...)
	r.enact(r.ctx, dice, change{kind: reinstate, name: ward}, change{kind: resume})
}

// moveInVain makes motions that must do nothing: with four approvals, and with five for what cannot be done.
func (r *run) moveInVain(dice *rand.Rand) {
	order := some(dice, groups[council], 7)
	var m motion
	for life := 3 * cycle; r.ctx.Err() == nil; life *= 2 {
		m = r.motion(order[0], life, change{kind: admit, name: "nobody", key: r.newKey("nobody")}, change{kind: halt})
		if r.approve(r.ctx, m, order[:4]) {
			break
		}
	}
	// A fifth is sought by approving twice, by signing for another, and with any key that has been replaced.
	r.approve(r.ctx, m, order[3:4])
	ed := r.known().latest()
	r.cast(r.ctx, m, order[4], r.secret(ed, operatorName(order[0]), council))
	for _, authority := range order[4:] {
		if old := r.secret(r.net.latest(), operatorName(authority), council); !old.Equal(r.secret(ed, operatorName(authority), council)) {
			r.cast(r.ctx, m, authority, old)
		}
	}
	r.readMotions(r.ctx, groups[council])

	usurper := change{kind: replaceNode, number: uint64(pick(dice, groups[reserve])), heir: genesisNode{
		Attest: r.newKey("attest"), Vote: r.newKey("vote"), Link: r.newKey("link"), Peer: "127.0.0.1:1", Address: "127.0.0.1:2",
	}}
	usurper.consent = r.sign("", titleNet, r.net.digest("consent", usurper.successor()))
	r.approve(r.ctx, r.motion(order[1], time.Hour, usurper), order[1:6])
	r.approve(r.ctx, r.motion(order[2], time.Hour, change{kind: halt}, change{kind: admit, name: rich[0], key: r.newKey("twin")}), order[2:])
}

// dabble is the business of wards and joiners, which goes on whether or not it is allowed at the moment.
func (r *run) dabble(dice *rand.Rand) {
	n := r.known()
	ed := n.latest()
	member := pick(dice, append(slices.Repeat(wards, 2), ed.members[len(ed.members)-1], joiner(len(ed.members))))
	isin := pick(dice, []string{wardBond, wardBond, securities[0], ed.securities[len(ed.securities)-1], newBond(len(ed.securities))})
	parties, asset, amount := some(dice, []string{member, rich[1]}, 2), pick(dice, []string{cash, isin}), 1+dice.Uint64N(100)
	// Now and then it is signed first with the keys of a while ago.
	old, stale := n.configVersions[max(0, ed.number-12)], dice.IntN(4) == 0
	signOld := func(name string, digest hash) []byte { return ed25519.Sign(r.secret(old, name, council), digest[:]) }

	switch dice.IntN(6) {
	case 0:
		r.place(r.ctx, ledgerOf(asset), r.transaction(pick(dice, []pb.Order_Kind{pb.Order_KIND_MINT, pb.Order_KIND_MINT, pb.Order_KIND_BURN}), "", parties[0], asset, amount))
	case 1:
		o := r.transaction(pb.Order_KIND_TRANSFER, parties[0], parties[1], asset, amount)
		if twin := proto.CloneOf(o); stale {
			twin.Signature = signOld(o.From, r.net.transactionDigest(o, ledgerOf(asset)))
			r.place(r.ctx, ledgerOf(asset), twin)
		}
		r.place(r.ctx, ledgerOf(asset), o)
	case 2:
		q := r.reservation(dice, parties[0], asset, 1+amount/10)
		q.Beneficiary = parties[1]
		if twin := proto.CloneOf(r.signRequest(q)); stale {
			twin.Signature = signOld(q.Member, r.net.requestDigest(q))
			r.request(twin)
		}
		if hold := upTo(dice, 2*cycle); r.request(q) {
			r.writers.Go(func() {
				sleep(r.ctx, hold)
				r.drawOrRelease(q)
			})
		}
	default:
		o := r.obligation(parties[0], parties[1], isin, amount, amount)
		if twin := proto.CloneOf(o); stale {
			twin.BuyerSignature, twin.SellerSignature = signOld(o.Buyer, r.net.obligationDigest(o)), signOld(o.Seller, r.net.obligationDigest(o))
			r.submit(member, twin)
		}
		r.submit(member, o)
		if wait := upTo(dice, 3*cycle); dice.IntN(4) == 0 {
			r.writers.Go(func() {
				sleep(r.ctx, wait)
				r.submit(member, r.cancellation(o))
			})
		}
	}
}

// mayChange reports whether a response has a refusal that an amendment or a mandate could lift.
func mayChange(response proto.Message) bool {
	var refusals []*pb.Refusal
	if r, ok := response.(*pb.SubmitResponse); ok {
		for _, a := range r.Answers {
			refusals = append(refusals, a.Refusal)
		}
	} else if r, ok := response.(interface{ GetResults() []*pb.Result }); ok {
		for _, result := range r.GetResults() {
			refusals = append(refusals, result.Refusal)
		}
	}
	return slices.ContainsFunc(refusals, func(r *pb.Refusal) bool {
		return isBar(r.GetReason()) || dated(r.GetReason()) || r.GetReason() == "NO_MANDATE" || r.GetReason() == closedDay
	})
}

// askAgain repeats what was refused for the time being, once the last amendment is in force everywhere. A copy
// whose answer was lost may have gone through since, and the judge must know.
func (r *run) askAgain(ctx context.Context) {
	r.settled(ctx, r.known().latest().since)
	for _, old := range r.unsure {
		request := proto.Clone(old.request)
		request.(interface{ GetPass() *pb.Pass }).GetPass().Edition = uint32(r.known().latest().number)
		r.spawn(func() { r.awaitLateRepos(request, r.insist(ctx, groups[old.group], 1, 1, request)) })
	}
	r.writers.Wait()
}
