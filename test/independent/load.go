package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// The members, by the parts that they play.
var (
	rich    = named("rich", 20) // never short
	thin    = named("thin", 6)  // often short, and forever moving their money
	vaults  = named("vault", 2) // never trade, so what they can pay is known exactly
	late    = "late"            // is funded just before the cut-off
	whales  = named("whale", 2) // owe more than 64 bits can hold
	flooder = "flooder"         // sends all that it can
	members = slices.Concat(rich, thin, vaults, whales, []string{late, flooder}, wards)

	securities = func() (isins []string) {
		for i := range 12 {
			isins = append(isins, withCheckDigit(fmt.Sprintf("XS%09d", 7000+i)))
		}
		return isins
	}()
)

func named(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

// skewed picks the first ones far more often than the last.
func skewed[T any](dice *rand.Rand, from []T) T {
	return from[int(dice.Float64()*dice.Float64()*float64(len(from)))]
}

func (r *run) newID(prefix string) string { return fmt.Sprint(prefix, r.ids.Add(1)) }

// keep remembers a private key, and returns the public one.
func (r *run) keep(key ed25519.PrivateKey) []byte {
	public := key.Public().(ed25519.PublicKey)
	r.secrets.Store(string(public), key)
	return public
}

// newKey makes the key that follows from a name, and returns its public half.
func (r *run) newKey(name string) []byte {
	seed := r.net.digest("made up", []byte(name))
	return r.keep(ed25519.NewKeyFromSeed(seed[:]))
}

// secret returns a member's or an operator's key in a configuration version, or for no name an issuer's. A stranger
// gets the key with which it would be admitted.
func (r *run) secret(ed *configVersion, name string, group int) ed25519.PrivateKey {
	public := r.net.key(ed, name, group)
	if public == nil {
		public = r.newKey(name)
	}
	key, _ := r.secrets.Load(string(public))
	return key.(ed25519.PrivateKey)
}

func (r *run) sign(name string, group int, digest hash) []byte {
	return ed25519.Sign(r.secret(r.known().latest(), name, group), digest[:])
}

// takesGeneralAuthTokens reports whether an auth token may name no node.
func (n *network) takesGeneralAuthTokens() bool { return n.Version < 3 }

func (r *run) authTokenUntil(ed *configVersion, name string, group int, expires time.Time) *pb.Pass {
	p := &pb.Pass{Member: name, ExpiresMs: uint64(expires.UnixMilli()), Edition: uint32(ed.number), ReadsRepos: true}
	digest := r.net.authTokenDigest(p, group)
	p.Signature = ed25519.Sign(r.secret(ed, name, group), digest[:])
	life := expires.Sub(clock())
	note := func(p *pb.Pass) {
		if life > 0 && life <= time.Hour {
			r.mayPassOn(p, group)
		}
	}
	if r.net.takesGeneralAuthTokens() {
		note(p)
		return p
	}
	var byNode [nodeCount]atomic.Pointer[pb.Pass]
	r.narrowers.Store(string(p.Signature), func(node int) *pb.Pass {
		if byNode[node].Load() == nil {
			narrow := &pb.Pass{Member: name, ExpiresMs: uint64(expires.UnixMilli()), Only: uint32(slices.Index(groups[groupOf(node)], node) + 1), ReadsRepos: true}
			digest := r.net.authTokenDigest(narrow, group)
			narrow.Signature = ed25519.Sign(r.secret(ed, name, group), digest[:])
			note(narrow)
			byNode[node].Store(narrow)
		}
		return byNode[node].Load()
	})
	return p
}

func (r *run) authToken(name string, group int) *pb.Pass {
	ed, expires := r.known().latest(), clock().Truncate(10*time.Minute).Add(50*time.Minute)
	key := fmt.Sprint(name, "/", group, "/", expires.Unix(), "/", ed.number)
	p, ok := r.authTokens.Load(key)
	if !ok {
		p, _ = r.authTokens.LoadOrStore(key, r.authTokenUntil(ed, name, group, expires))
	}
	return p.(*pb.Pass)
}

// carrier returns the auth token with which a member writes. One whose own may fail meanwhile has another carry its rows.
func (r *run) carrier(name string) *pb.Pass {
	if slices.Contains(wards, name) || !slices.Contains(members, name) {
		name = rich[1]
	}
	return r.authToken(name, council)
}

func (r *run) signObligation(o *pb.Obligation) *pb.Obligation {
	digest := r.net.obligationDigest(o)
	o.BuyerSignature, o.SellerSignature = r.sign(o.Buyer, council, digest), r.sign(o.Seller, council, digest)
	return o
}

func (r *run) signTransaction(o *pb.Order, ledger int) *pb.Order {
	o.Signature = r.sign(o.From, ledger, r.net.transactionDigest(o, ledger))
	return o
}

func (r *run) signRequest(q *pb.ReservationRequest) *pb.ReservationRequest {
	q.Signature = r.sign(signerOf(q), council, r.net.requestDigest(q))
	return q
}

func (r *run) obligation(buyer, seller, isin string, quantity, price uint64) *pb.Obligation {
	return r.signObligation(&pb.Obligation{
		TradeDate: dateOf(r.today), Buyer: buyer, Seller: seller, TradeId: r.newID("T"),
		Isin: isin, Quantity: quantity, Cash: price,
	})
}

func (r *run) transaction(kind pb.Order_Kind, from, member, asset string, amount uint64) *pb.Order {
	postings := []*pb.Posting{{Member: member, Asset: asset, Amount: amount}}
	return r.signTransaction(&pb.Order{Kind: kind, Id: r.newID("O"), From: from, Postings: postings}, ledgerOf(asset))
}

// sentBefore is a request that has had its answer, and may be sent again at any time.
type sentBefore struct {
	group   int
	request proto.Message
}

// write insists on an answer from as many nodes as the protocol says to believe.
func (r *run) write(ctx context.Context, group, atOnce, enough int, request proto.Message) proto.Message {
	response := r.insist(ctx, groups[group], atOnce, enough, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.past = append(r.past, sentBefore{group, request})
	if mayChange(response) {
		r.unsure = append(r.unsure, sentBefore{group, request})
	}
	return response
}

func (r *run) submit(member string, rows ...*pb.Obligation) {
	r.send(&pb.SubmitRequest{Pass: r.carrier(member), Obligations: rows})
}

// send takes over a request, and half the time asks for range paths.
func (r *run) send(request *pb.SubmitRequest) *pb.SubmitResponse {
	request.RangePaths = rand.IntN(2) == 0
	sent := now()
	response, _ := r.write(r.ctx, council, 1, 1, request).(*pb.SubmitResponse)
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, o := range request.Obligations {
		if oneSided(o) {
			if !isSide(o) || i >= len(response.GetAnswers()) || response.Answers[i].Cycle == 0 {
				continue
			}
			r.noteMatch(o, response.Answers[i].Match)
			o = tradeOf(o, response.Answers[i].Match)
		}
		if o.Buyer != "nobody" {
			r.identities = append(r.identities, identityOf(o))
		}
		if i < len(response.GetAnswers()) && response.Answers[i].Cycle != 0 {
			r.acknowledged = append(r.acknowledged, identityOf(o))
			if partsOf(o) != 0 {
				r.shapes[identityOf(o)] = partsOf(o)
				r.shapedTrades = append(r.shapedTrades, o)
			}
		}
	}
	if request.Pass.Member != flooder && slices.ContainsFunc(response.GetAnswers(), func(a *pb.Answer) bool { return reasonOf(a) == "" && a.Cycle != 0 }) {
		r.newestSaved.Store(max(r.newestSaved.Load(), sent))
	}
	return response
}

func (r *run) place(ctx context.Context, ledger int, transactions ...*pb.Order) {
	response, _ := r.write(ctx, ledger, 3, 2, &pb.PlaceOrdersRequest{Pass: r.authToken("", ledger), Orders: transactions}).(*pb.PlaceOrdersResponse)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, result := range response.GetResults() {
		r.versions[ledger] = max(r.versions[ledger], result.Version)
	}
}

// request reports whether a reservation request was carried out.
func (r *run) request(q *pb.ReservationRequest) bool {
	r.mu.Lock()
	if !ends(q) {
		r.reservations = append(r.reservations, q)
	}
	r.mu.Unlock()
	request := &pb.ReserveRequest{Pass: r.carrier(signerOf(q)), Requests: []*pb.ReservationRequest{q}}
	response, _ := r.write(r.ctx, council, 4, 3, request).(*pb.ReserveResponse)
	return len(response.GetResults()) == 1 && response.Results[0].Refusal == nil
}

// spawn does something without waiting for it, as long as there is room.
func (r *run) spawn(f func()) {
	r.inFlight <- struct{}{}
	r.writers.Go(func() {
		defer func() { <-r.inFlight }()
		f()
	})
}

// race does things at the same moment, and waits for them all.
func race(fs ...func()) {
	var all sync.WaitGroup
	for _, f := range fs {
		all.Go(f)
	}
	all.Wait()
}

// every starts an actor that takes a step after each random pause, of the given mean, until the context ends.
func (r *run) every(ctx context.Context, group *sync.WaitGroup, name string, pause time.Duration, step func(*rand.Rand)) {
	if !r.takesPart(name) {
		return
	}
	dice := r.dice(name)
	group.Go(func() {
		for sleep(ctx, upTo(dice, 2*pause)) {
			step(dice)
		}
	})
}

// takesPart reports whether an actor is in this run. A simulated run has only some, and so is cheap, and
// has quiet spells as well as busy ones. The faults count on the others.
func (r *run) takesPart(actor string) bool {
	needed := actor == "trades" || strings.HasPrefix(actor, "storm") || strings.HasSuffix(actor, " news") || strings.HasSuffix(actor, " info")
	return r.share == 0 || needed || r.dice("part of "+actor).Float64() < r.share
}

// twists yields those of the ways to play something that are in this run.
func (r *run) twists(of string, count int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for twist := range count {
			if r.takesPart(fmt.Sprint(of, " twist ", twist)) && !yield(twist) {
				return
			}
		}
	}
}

// paced stretches a pause that suits 600 obligations a second to suit the run's rate.
func (r *run) paced(pause time.Duration) time.Duration {
	return pause * 600 / time.Duration(min(600, r.rate))
}

func (r *run) fund(ctx context.Context) {
	for _, ledger := range ledgers {
		mint := &pb.Order{Kind: pb.Order_KIND_MINT, Id: "opening"}
		assets, little := securities, uint64(60)
		if ledger == reserve {
			assets, little = []string{cash}, 15_000
		}
		for _, asset := range assets {
			for _, m := range rich {
				mint.Postings = append(mint.Postings, &pb.Posting{Member: m, Asset: asset, Amount: 1e12})
			}
			for _, m := range thin {
				mint.Postings = append(mint.Postings, &pb.Posting{Member: m, Asset: asset, Amount: little})
			}
		}
		r.place(ctx, ledger, r.signTransaction(mint, ledger))
	}
}

func (r *run) startWriters(ctx context.Context) {
	const ms = time.Millisecond
	r.every(ctx, &r.writers, "trades", r.paced(25*ms), r.trade)
	r.every(ctx, &r.writers, "whales", 4*cycle, r.overflow)
	r.every(ctx, &r.writers, "late", cycle/2, r.depositLate)
	r.every(ctx, &r.writers, "repeats", r.paced(100*ms), r.repeat)
	for i := range 3 {
		r.every(ctx, &r.writers, fmt.Sprint("bonds", i), r.paced(80*ms), func(dice *rand.Rand) { r.move(dice, skewed(dice, securities), 80) })
		r.every(ctx, &r.writers, fmt.Sprint("cash", i), r.paced(50*ms), func(dice *rand.Rand) { r.move(dice, cash, 12_000) })
		r.every(ctx, &r.writers, fmt.Sprint("margin", i), r.paced(60*ms), r.margin)
	}
	r.every(ctx, &r.writers, "parts", time.Second, r.adjustMargin)
	for i := range 2 {
		r.every(ctx, &r.writers, fmt.Sprint("wards", i), 60*ms, r.dabble)
	}
	for i := range r.twists("cancellations", 2*cancelTwists) {
		// Each way of cancelling is played at least once.
		dice := r.dice(fmt.Sprint("cancellations", i))
		r.writers.Go(func() {
			for r.cancel(dice, i%cancelTwists); sleep(ctx, upTo(dice, r.paced(cycle/2))); {
				r.cancel(dice, i%cancelTwists)
			}
		})
	}
	r.startShaping(ctx)
	r.startVenues(ctx)
	r.startDating(ctx)
	r.startMatching(ctx)
	r.startHolding(ctx)
	r.startMarking(ctx)
	r.startVetoing(ctx)
	r.startKinds(ctx)
	r.startRepos(ctx)
	for _, vault := range vaults {
		r.every(ctx, &r.writers, vault, r.paced(100*ms), func(dice *rand.Rand) { r.raidVault(dice, vault) })
	}
}

// trade sends a batch without waiting for the last. Some cycles are busy and some empty, and thin firms come in spells.
func (r *run) trade(dice *rand.Rand) {
	open := r.known().open(now())
	busy := pick(r.dice(fmt.Sprint("cycle", open)), []float64{0, 0.3, 0.5, 0.7, 1, 1, 3.5})
	thinSpell := open/6%3 != 2
	size := int(busy * dice.ExpFloat64() * float64(r.rate) * r.paced(25*time.Millisecond).Seconds())
	var rows, rivals []*pb.Obligation
	for range min(size, 2000) {
		parties := []string{skewed(dice, rich), pick(dice, rich)}
		if parties[0] == parties[1] {
			parties[0] = rich[(slices.Index(rich, parties[1])+1)%len(rich)]
		}
		if thinSpell && dice.IntN(8) == 0 {
			copy(parties, some(dice, thin, 1+dice.IntN(2)))
		}
		parties = some(dice, parties, 2)
		quantity := 1 + dice.Uint64N(100)
		o := r.obligation(parties[0], parties[1], skewed(dice, securities), quantity, quantity*(90+dice.Uint64N(20)))
		switch dice.IntN(80) {
		case 0: // The same row twice in a batch, and in another at once.
			rows, rivals = append(rows, o), append(rivals, o)
		case 1:
			rivals = append(rivals, r.rival(dice, o))
		case 2:
			rows = append(rows, r.rival(dice, o))
		case 3, 4:
			rows = append(rows, r.spoil(dice, o))
		}
		rows = append(rows, o)
	}
	for _, batch := range [][]*pb.Obligation{rows, rivals} {
		if len(batch) > 0 {
			r.spawn(func() { r.submit(batch[0].Seller, batch...) })
		}
	}
}

// rival returns other terms under the same identity.
func (r *run) rival(dice *rand.Rand, o *pb.Obligation) *pb.Obligation {
	o = proto.CloneOf(o)
	differs := 1 + dice.Uint64N(7)
	o.Isin = securities[(slices.Index(securities, o.Isin)+int(differs&1))%len(securities)]
	o.Quantity += differs & 2
	o.Cash += differs & 4
	return r.signObligation(o)
}

// spoil returns a twin with something wrong, or only odd, about it.
func (r *run) spoil(dice *rand.Rand, o *pb.Obligation) *pb.Obligation {
	o = proto.CloneOf(o)
	if dice.IntN(4) == 0 {
		pick(dice, []func(){
			func() { o.BuyerSignature[dice.IntN(64)] ^= 1 },
			func() { o.SellerSignature = o.BuyerSignature },
			func() { o.SellerSignature = nil },
			func() { o.BuyerSignature = make([]byte, 64) },
			func() { o.Cash++ },
		})()
		return o
	}
	for range 1 + dice.IntN(2) { // Two flaws show the order of the checks.
		pick(dice, []func(){
			func() { o.TradeId = "" },
			func() { o.TradeId += "\u0085" },
			func() { o.TradeId += strings.Repeat("x", 64) },
			func() { o.TradeId += `,"é€ ` },
			func() { o.TradeDate = 20270230 },
			func() { o.TradeDate = dateOf(r.today.AddDate(0, 0, -30)) },
			func() { o.TradeDate = dateOf(r.today.AddDate(0, 0, 30)) },
			func() { o.TradeDate = dateOf(r.today.AddDate(0, 0, -1)) },
			func() { o.Buyer = "nobody" },
			func() { o.Buyer = o.Seller },
			func() { o.Isin = cash },
			func() { o.Isin = "XS0000000008" },
			func() { o.Isin = withCheckDigit("US0378331A0") },
			func() { o.Quantity = 0 },
			func() { o.Cash = maxAmount + 1 },
		})()
	}
	return r.signObligation(o)
}

// overflow sends debts that sum to 2^64, which would net to nothing in a sum that wraps.
func (r *run) overflow(dice *rand.Rand) {
	isin := pick(dice, securities)
	var rows []*pb.Obligation
	for _, amount := range []uint64{maxAmount, maxAmount, 2} {
		rows = append(rows, r.obligation(whales[0], whales[1], isin, amount, amount))
	}
	r.submit(whales[0], rows...)
}

// depositLate sells bonds that the seller gets only moments before the cut-off.
func (r *run) depositLate(dice *rand.Rand) {
	isin, quantity, lead := pick(dice, securities), 1+dice.Uint64N(100), upTo(dice, cycle/3)
	r.submit(late, r.obligation(rich[0], late, isin, quantity, 1))
	sleep(r.ctx, until(r.known().cutoff(r.known().open(now())))-lead)
	r.place(r.ctx, titleNet, r.transaction(pb.Order_KIND_MINT, "", late, isin, quantity))
}

// repeat sends an old request, or a recent one, to one node.
func (r *run) repeat(dice *rand.Rand) {
	r.mu.Lock()
	old := pick(dice, r.past[pick(dice, []int{0, max(0, len(r.past)-50)}):])
	r.mu.Unlock()
	node := pick(dice, groups[old.group])
	r.spawn(func() { r.call(r.ctx, node, old.request) })
}

// move deposits, withdraws or transfers on a thin account, racing the cycle's locks.
func (r *run) move(dice *rand.Rand, asset string, scale uint64) {
	ledger, parties, amount := ledgerOf(asset), some(dice, thin, 2), 1+dice.Uint64N(scale)
	o := r.transaction(pick(dice, []pb.Order_Kind{pb.Order_KIND_MINT, pb.Order_KIND_BURN}), "", parties[0], asset, amount)
	switch dice.IntN(12) {
	case 0, 1, 2:
		o = r.transaction(pb.Order_KIND_TRANSFER, parties[0], parties[1], asset, amount)
	case 3: // All the postings or none.
		o.Postings = append(o.Postings, &pb.Posting{Member: pick(dice, parties), Asset: asset, Amount: 1 + dice.Uint64N(scale)})
		r.signTransaction(o, ledger)
	case 4: // Empty the account, so that a proposal that counted on it fails.
		read := &pb.GetPositionsRequest{Pass: r.authToken(parties[0], ledger), Assets: []string{asset}}
		if held, _ := r.insist(r.ctx, groups[ledger], 1, 1, read).(*pb.GetPositionsResponse); len(held.GetPositions()) == 1 {
			o = r.transaction(pb.Order_KIND_BURN, "", parties[0], asset, held.Positions[0].Available)
		}
	case 5:
		rival := proto.CloneOf(o)
		rival.Postings[0].Amount++
		race(func() { r.place(r.ctx, ledger, r.signTransaction(rival, ledger)) }, func() { r.place(r.ctx, ledger, o) })
		return
	case 6:
		r.place(r.ctx, ledger, r.spoiledTransaction(dice, asset), o)
		return
	}
	r.place(r.ctx, ledger, o)
}

// spoiledTransaction returns a ledger transaction that must fail, most often because it is a theft.
func (r *run) spoiledTransaction(dice *rand.Rand, asset string) *pb.Order {
	ledger, thief := ledgerOf(asset), pick(dice, thin)
	o := r.transaction(pb.Order_KIND_TRANSFER, rich[0], thief, asset, 7)
	if dice.IntN(2) == 0 {
		if dice.IntN(2) == 0 {
			o.Kind, o.From = pb.Order_KIND_MINT, ""
		}
		o.Signature = r.sign(thief, ledger, r.net.transactionDigest(o, ledger))
		return o
	}
	p := o.Postings[0]
	pick(dice, []func(){
		func() { o.Kind = 9 },
		func() { o.Kind = pb.Order_KIND_BURN },
		func() { o.Postings = nil },
		func() { o.Id = "" },
		func() { p.Member = "nobody" },
		func() { p.Member = o.From },
		func() { p.Amount = 0 },
		func() { p.Asset = []string{titleNet: cash, reserve: securities[0]}[ledger] },
		func() { o.Kind, o.From, p.Amount = pb.Order_KIND_MINT, "", maxAmount },
		func() {
			p.Amount = maxAmount
			o.Postings = append(o.Postings, p, &pb.Posting{Member: thief, Asset: asset, Amount: 2})
		},
	})()
	return r.signTransaction(o, ledger)
}

func (r *run) reservation(dice *rand.Rand, member, asset string, amount uint64) *pb.ReservationRequest {
	return r.signRequest(&pb.ReservationRequest{
		Action: pick(dice, []pb.ReservationRequest_Action{pb.ReservationRequest_ACTION_MARGIN, pb.ReservationRequest_ACTION_GUARANTEE}),
		Id:     r.newID("R"), Member: member, Beneficiary: pick(dice, rich[4:]), Asset: asset, Amount: amount,
	})
}

func (r *run) ending(q *pb.ReservationRequest, action pb.ReservationRequest_Action) *pb.ReservationRequest {
	end := proto.CloneOf(q)
	end.Action, end.Id, end.Reservation = action, r.newID("E"), q.Id
	return r.signRequest(end)
}

// drawOrRelease races a draw against a release, and reports whether the release won.
func (r *run) drawOrRelease(q *pb.ReservationRequest) (released bool) {
	draw, release := r.ending(q, pb.ReservationRequest_ACTION_DRAW), r.ending(q, pb.ReservationRequest_ACTION_RELEASE)
	race(func() { r.request(draw) }, func() { released = r.request(release) })
	return released
}

// margin takes a reservation through its life, on an account that cycles want too.
func (r *run) margin(dice *rand.Rand) {
	member, asset, amount := pick(dice, slices.Concat(thin, rich[:4])), cash, 1+dice.Uint64N(6000)
	if dice.IntN(2) == 0 {
		asset, amount = skewed(dice, securities), 1+dice.Uint64N(40)
	}
	q := r.reservation(dice, member, asset, amount)
	twist, hold := dice.IntN(10), upTo(dice, cycle/2)
	if twist == 0 { // It is ended before it is known to be held.
		race(func() { r.request(q) }, func() { r.drawOrRelease(q) })
	}
	if !r.request(q) && twist > 2 {
		return
	}
	wrong := r.ending(q, pb.ReservationRequest_ACTION_RELEASE)
	switch twist {
	case 3: // The member tries to release what it has pledged.
		wrong.Signature = r.sign(q.Member, council, r.net.requestDigest(wrong))
		r.request(wrong)
	case 4: // Somebody else tries to draw it, or the beneficiary to draw more.
		wrong.Action = pb.ReservationRequest_ACTION_DRAW
		pick(dice, []func(){func() { wrong.Beneficiary = late }, func() { wrong.Amount++ }})()
		r.request(r.signRequest(wrong))
	case 5:
		reused := proto.CloneOf(q)
		reused.Amount++
		r.request(r.signRequest(reused))
	case 6:
		if slices.Contains(rich, member) {
			return // This one is held to the end.
		}
	}
	sleep(r.ctx, hold)
	r.drawOrRelease(q)
}

// raidVault reserves all of an account, tries to take it away, and takes it once it is released.
func (r *run) raidVault(dice *rand.Rand, vault string) {
	asset, amount := pick(dice, []string{cash, securities[0]}), 1+dice.Uint64N(1000)
	ledger := ledgerOf(asset)
	r.place(r.ctx, ledger, r.transaction(pb.Order_KIND_MINT, "", vault, asset, amount))
	q := r.reservation(dice, vault, asset, amount)
	r.request(q)
	r.place(r.ctx, ledger, r.transaction(pb.Order_KIND_BURN, "", vault, asset, 1), r.transaction(pb.Order_KIND_TRANSFER, vault, rich[0], asset, amount))
	if r.drawOrRelease(q) {
		r.place(r.ctx, ledger, r.transaction(pb.Order_KIND_BURN, "", vault, asset, amount))
	}
}
