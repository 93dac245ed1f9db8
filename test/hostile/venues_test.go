//go:build long

package hostile

import (
	"math"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// A thief has the key of the first venue.
const stolen, rival = "XAMS", "XETR"

func withVenues(g *protocol.Genesis) {
	g.Venues = []protocol.VenueInfo{{Name: stolen, Limit: 10_000}, {Name: rival, Limit: 10}}
}

// startWithVenues runs a cluster in which Bob lets each venue deliver ten of his bonds, and Mallory sets no limit.
func startWithVenues(t testing.TB) *cluster {
	c := startWith(t, withVenues)
	for _, venue := range []string{stolen, rival} {
		c.keys[venue] = must(config.ReadKey(c.VenueKeyPath(venue)))
		must(c.as(bob).SetMandate(t.Context(), venue, protocol.Limits{Cash: opening, Face: 10 * c.net.FaceValue(bond)}))
		must(c.as(mallory).SetMandate(t.Context(), venue, protocol.Limits{Cash: protocol.NoLimit, Face: protocol.NoLimit}))
	}
	return c
}

func (c *cluster) venueTrade(venue, buyer, seller string, id any) protocol.Obligation {
	o := c.trade(buyer, seller, id)
	o.Venue = venue
	return o
}

// bundled returns a request with trades under a venue's signature.
func (c *cluster) bundled(venue string, trades ...protocol.Obligation) *pb.SubmitRequest {
	request := &pb.SubmitRequest{Pass: c.authToken(venue, protocol.Council), Bundle: api.FromBundle(must(c.as(venue).SignBundle(trades)))}
	for i := range trades {
		request.Obligations = append(request.Obligations, api.FromObligation(&trades[i]))
	}
	return request
}

func TestWhatAStolenVenueKeyCanDo(t *testing.T) {
	t.Parallel()
	c := startWithVenues(t)
	l := c.dial(t, authority, binary)
	private := c.signTrade(c.trade(mallory, bob, "private"), mallory, bob)
	rivals := c.venueTrade(rival, mallory, bob, "rival's")
	must(c.as(bob).Submit(t.Context(), private))
	must(c.as(rival).Submit(t.Context(), rivals))

	// It sells Bob's bonds for a cent a lot, under ids that it has guessed. Only ten bonds fit his mandate.
	var thefts []protocol.Obligation
	for id, units := range map[string]uint64{"private": opening / 2, "rival's": 11, "next": 10, "overflow": math.MaxInt64} {
		o := c.venueTrade(stolen, mallory, bob, id)
		o.Quantity = units
		thefts = append(thefts, o)
	}
	for i, a := range must(c.as(stolen).Submit(t.Context(), thefts...)) {
		if !a.Saved() {
			t.Errorf("the guess %q was answered with %+v, which tells of another trade", thefts[i].TradeID, a.Answer)
		}
	}
	if a := must(c.as(bob).Submit(t.Context(), c.signTrade(c.trade(mallory, bob, "next"), mallory, bob)))[0]; !a.Saved() {
		t.Errorf("the parties' own next trade was answered with %+v", a.Answer)
	}

	authToken := c.authToken(stolen, protocol.Council)
	pried := must(l.GetStatus(t.Context(), &pb.GetStatusRequest{Pass: authToken, Identities: []*pb.Identity{api.FromIdentity(private.Identity), api.FromIdentity(rivals.Identity)}}))
	for _, status := range pried.Statuses {
		refusedRow(t, "the status of another's trade", status.Refusal, protocol.NotAParty)
	}
	_, err := l.GetOutcomes(t.Context(), &pb.GetOutcomesRequest{Pass: authToken, From: &pb.Cursor{Cycle: 1}, ToCycle: 1})
	refused(t, "a whole feed", err, protocol.NotAParty)
	_, err = l.ListReservations(t.Context(), &pb.ListReservationsRequest{Pass: authToken})
	refused(t, "reservations", err, protocol.NotAParty)
	_, err = l.GetMandates(t.Context(), &pb.GetMandatesRequest{Pass: authToken, Counterparty: rival})
	refused(t, "another venue's mandates", err, protocol.UnknownMember)
	_, err = c.dial(t, cashier, binary).GetPositions(t.Context(), &pb.GetPositionsRequest{Pass: c.authToken(stolen, protocol.ReserveLedger)})
	refused(t, "positions", err, protocol.BadPass)
	_, err = c.dial(t, cashier, binary).GetBalances(t.Context(), &pb.GetBalancesRequest{Pass: c.authToken(stolen, protocol.ReserveLedger)})
	refused(t, "a statement", err, protocol.BadPass)
	signInVain(t, c, l, thefts[0])

	c.holds(t, bob, opening+4, 0, opening-13)
	c.holds(t, ada, opening, 0, opening)

	// Each venue reads the exceptions among its own trades, and no others.
	for venue, want := range map[string]int{stolen: 3, rival: 0} {
		listed := map[string]client.Outcome{} // A late cycle queues one, and the next lists it again.
		for page, err := range c.as(venue).Feed(t.Context(), client.Selection{Last: c.net.Due(time.Now()), ExceptionsOnly: true}) {
			check(t, err)
			for _, o := range page.Outcomes {
				before, again := listed[o.Venue+o.TradeID]
				if again && (o.Cycle <= before.Cycle || before.Final() || before.Reason != protocol.OverMandate) {
					t.Errorf("%s is shown %s again in cycle %d", venue, o.TradeID, o.Cycle)
				}
				listed[o.Venue+o.TradeID] = o
			}
		}
		if len(listed) != want {
			t.Errorf("%s is shown %d exceptions, and has %d", venue, len(listed), want)
		}
	}
}

// signInVain has the thief sign what only members may. Its accomplice carries the rows, and adds its own signature where one fits.
func signInVain(t *testing.T, c *cluster, l *line, saved protocol.Obligation) {
	hold := saved.Modification(protocol.SellerParty, "hold", protocol.Conditions{Hold: true})
	hold.SellerSignature = c.sign(stolen, c.net.ObligationDigest(&hold))
	cancellation := c.signTrade(saved.Cancellation(), mallory, stolen)
	for i, a := range must(l.Submit(t.Context(), &pb.SubmitRequest{
		Pass: c.authToken(mallory, protocol.Council), Obligations: []*pb.Obligation{api.FromObligation(&cancellation), api.FromObligation(&hold)},
	})).Answers {
		refusedRow(t, []string{"a cancellation", "a hold"}[i], a.Refusal, protocol.BadSignature)
	}
	placed := must(c.dial(t, cashier, binary).PlaceOrders(t.Context(), &pb.PlaceOrdersRequest{
		Pass: c.authToken(mallory, protocol.ReserveLedger), Orders: []*pb.Order{api.FromTransaction(c.signTransaction(transfer(bob, mallory, "theft"), stolen))},
	}))
	refusedRow(t, "a transfer", placed.Results[0].Refusal, protocol.BadSignature)
	reserved := must(l.Reserve(t.Context(), &pb.ReserveRequest{
		Pass: c.authToken(mallory, protocol.Council), Requests: []*pb.ReservationRequest{api.FromRequest(c.signRequest(margin(bob, mallory, "theft"), stolen))},
	}))
	refusedRow(t, "a pledge", reserved.Results[0].Refusal, protocol.BadSignature)
}

func TestBadBundlesAndMandatesAreRefusedAndHurtNobody(t *testing.T) {
	t.Parallel()
	c := startWithVenues(t)
	for _, d := range dialects {
		t.Run(d.name, func(t *testing.T) {
			l := c.dial(t, authority, d)
			badTradesInABundle(t, c, l)
			badBundles(t, c, l)
		})
	}
	t.Run("mandates", func(t *testing.T) { badMandates(t, c, c.dial(t, authority, binary)) })
	t.Run("a venue over its limit", func(t *testing.T) { overTheVenuesLimit(t, c) })
	c.holds(t, ada, opening, 0, opening)
}

func badTradesInABundle(t *testing.T, c *cluster, l *line) {
	var trades []protocol.Obligation
	var want []protocol.Reason
	for reason, spoil := range map[protocol.Reason]func(*protocol.Obligation){
		protocol.UnknownMember: func(o *protocol.Obligation) { o.Buyer = stolen },
		protocol.SameParty:     func(o *protocol.Obligation) { o.Buyer = bob },
		protocol.BadID:         func(o *protocol.Obligation) { o.TradeID = "\n" },
		protocol.BadTradeDate:  func(o *protocol.Obligation) { o.TradeDate = 3 },
		protocol.BadISIN:       func(o *protocol.Obligation) { o.ISIN = cash },
		protocol.BadAmount:     func(o *protocol.Obligation) { o.Cash = 0 },
		protocol.BadShape:      func(o *protocol.Obligation) { o.Shape = 2 },
		protocol.Malformed:     func(o *protocol.Obligation) { o.Venue = rival },
		protocol.NoMandate:     func(o *protocol.Obligation) { o.Seller = ada },
	} {
		bad := c.venueTrade(stolen, mallory, bob, "bad")
		spoil(&bad)
		trades = append(trades, bad, c.venueTrade(stolen, mallory, bob, l.name+string(reason)))
		want = append(want, reason, protocol.OK)
	}
	for i, a := range must(l.Submit(t.Context(), c.bundled(stolen, trades...))).Answers {
		refusedRow(t, "a trade among bad ones", a.Refusal, want[i])
	}
}

func badBundles(t *testing.T, c *cluster, l *line) {
	omitting := func(omitted ...protocol.Omission) []byte {
		return api.FromBundle(protocol.Bundle{Omitted: omitted}).Omitted
	}
	for what, bad := range map[string]struct {
		spoil func(*pb.SubmitRequest)
		want  protocol.Reason
	}{
		"another price":       {want: protocol.BadSignature, spoil: func(q *pb.SubmitRequest) { q.Obligations[1].Cash++ }},
		"another seed":        {want: protocol.BadSignature, spoil: func(q *pb.SubmitRequest) { q.Bundle.Seed[0]++ }},
		"another venue":       {want: protocol.BadSignature, spoil: func(q *pb.SubmitRequest) { q.Bundle.Venue = rival }},
		"a member as a venue": {want: protocol.UnknownVenue, spoil: func(q *pb.SubmitRequest) { q.Bundle.Venue = mallory }},
		"no signature":        {want: protocol.MissingSignature, spoil: func(q *pb.SubmitRequest) { q.Bundle.Signature = nil }},
		"no bundle":           {want: protocol.MissingSignature, spoil: func(q *pb.SubmitRequest) { q.Bundle = nil }},
		"too many omitted": {want: protocol.Malformed, spoil: func(q *pb.SubmitRequest) {
			q.Bundle.Omitted = omitting(slices.Repeat([]protocol.Omission{{Count: protocol.MaxBundle}}, 50_000)...)
		}},
	} {
		request := c.bundled(stolen, c.venueTrade(stolen, mallory, bob, 1), c.venueTrade(stolen, mallory, bob, 2))
		bad.spoil(request)
		request.Obligations = append(request.Obligations, api.FromObligation(new(c.signTrade(c.trade(mallory, trudy, what), mallory, trudy))))
		for i, a := range must(l.Submit(t.Context(), request)).Answers {
			refusedRow(t, what, a.Refusal, []protocol.Reason{bad.want, bad.want, protocol.OK}[i])
		}
	}
	request := c.bundled(stolen, c.venueTrade(stolen, mallory, bob, 1))
	request.Bundle.Seed = nil
	_, err := l.Submit(t.Context(), request)
	refused(t, "no seed", err, protocol.Malformed)
}

func badMandates(t *testing.T, c *cluster, l *line) {
	signed := func(m protocol.Mandate, signer string) *pb.Mandate {
		m.Signature = c.sign(signer, c.net.MandateDigest(&m))
		return api.FromMandate(m)
	}
	wide := protocol.Limits{Cash: protocol.NoLimit, Face: protocol.NoLimit}
	old := must(c.as(trudy).SetMandate(t.Context(), stolen, wide))
	revocation := must(c.as(trudy).RevokeMandate(t.Context(), stolen))
	request := &pb.SubmitMandatesRequest{Pass: c.authToken(stolen, protocol.Council), Mandates: []*pb.Mandate{api.FromMandate(revocation)}}
	for must(l.SubmitMandates(t.Context(), request)).Results[0].Refusal != nil {
		pause(t.Context(), 10*time.Millisecond) // This authority may lag.
	}
	want := []protocol.Reason{protocol.OK, protocol.BadMandateNumber, protocol.FutureMandate, protocol.BadSignature, protocol.UnknownVenue, protocol.BadAmount, protocol.OK}
	request.Mandates = append(request.Mandates,
		api.FromMandate(old),
		signed(protocol.Mandate{Member: trudy, Venue: stolen, Number: math.MaxUint64, Limits: wide}, trudy),
		signed(protocol.Mandate{Member: ada, Venue: stolen, Number: 1, Limits: wide}, stolen),
		signed(protocol.Mandate{Member: trudy, Venue: mallory, Number: 1}, trudy),
		signed(protocol.Mandate{Member: trudy, Venue: rival, Number: 1, Limits: protocol.Limits{Cash: 1 << 63}}, trudy),
		signed(protocol.Mandate{Member: trudy, Venue: rival, Number: 1, Limits: wide}, trudy))
	for i, result := range must(l.SubmitMandates(t.Context(), request)).Results {
		refusedRow(t, "a mandate", result.Refusal, want[i])
	}
	for _, a := range must(c.as(stolen).Submit(t.Context(), c.venueTrade(stolen, mallory, trudy, 1), c.venueTrade(stolen, mallory, ada, 1))) {
		if a.Reason != protocol.NoMandate {
			t.Errorf("a trade under a replayed or forged mandate was answered with %+v", a.Answer)
		}
	}
	request.Mandates = slices.Repeat(request.Mandates[:1], api.MaxRequests+1)
	_, err := l.SubmitMandates(t.Context(), request)
	refused(t, "too many mandates", err, protocol.TooLarge)
}

// overTheVenuesLimit sends 25 trades through a venue that may save 10 in a cycle. The SDK waits, and all are saved.
func overTheVenuesLimit(t *testing.T, c *cluster) {
	var trades []protocol.Obligation
	for id := range 25 {
		trades = append(trades, c.venueTrade(rival, mallory, bob, id))
	}
	byCycle := map[uint64]int{}
	for _, a := range must(c.as(rival).Submit(t.Context(), trades...)) {
		byCycle[a.Cycle]++
		if !a.Saved() || byCycle[a.Cycle] > 10 {
			t.Fatalf("%+v, after these were saved in each cycle: %v", a.Answer, byCycle)
		}
	}
}

// signBundle signs whatever bundle a request has with the stolen key.
func (c *cluster) signBundle(request *pb.SubmitRequest) {
	bundle, err := api.ToBundle(request.Bundle)
	if err != nil {
		return
	}
	var leaves []protocol.Hash
	for _, m := range request.Obligations {
		if o := api.ToObligation(m); o.FromVenue() {
			leaves = append(leaves, bundle.Leaf(&o))
		}
	}
	digest, _ := c.net.BundleDigest(&bundle, leaves)
	request.Bundle.Signature = new(c.sign(stolen, digest))[:]
}

// spelt returns a request with its rows spelt out.
func spelt(request *pb.SubmitRequest) *pb.SubmitRequest {
	request.SpeltRows = must(api.RowsOf(request)).Spelling().Bytes()
	request.Obligations = nil
	request.RangePaths = true
	request.RepeatAnswers = true
	return request
}

func TestSpeltRowsAreHeldToAllThatMessagesAre(t *testing.T) {
	t.Parallel()
	c := startWithVenues(t)
	l := c.dial(t, authority, binary)
	var trades []protocol.Obligation
	for i := range 60 {
		trades = append(trades, c.venueTrade(stolen, mallory, bob, i))
	}
	trades[3].Cash = 0
	trades[4].Buyer = "nobody"
	trades[5].Seller = trudy
	trades[6].Venue = rival
	trades[7].TradeDate = trades[7].TradeDate.AddDays(-1)
	trades[8].TradeID = "\x00"
	trades[9].ISIN = protocol.CashName
	mixed := func() *pb.SubmitRequest {
		request := c.bundled(stolen, trades...)
		request.Obligations = slices.Insert(request.Obligations, 20,
			api.FromObligation(new(c.signTrade(c.trade(mallory, trudy, "signed"), mallory, trudy))), api.FromObligation(new(c.signTrade(c.trade(mallory, bob, "forged"), mallory, trudy))))
		return request
	}
	var got []*pb.Answer
	stated := must(l.Submit(t.Context(), spelt(mixed()))).Answers
	for _, a := range stated {
		got = append(got, slices.Repeat([]*pb.Answer{a}, 1+int(a.Repeats))...)
	}
	want := must(l.Submit(t.Context(), mixed())).Answers
	if len(got) != len(want) {
		t.Fatalf("%d rows are answered, not %d", len(got), len(want))
	}
	for i := range want {
		if got[i].Refusal.GetReason() != want[i].Refusal.GetReason() || got[i].Cycle != want[i].Cycle {
			t.Errorf("row %d has the answer %v when it is spelt, and %v in a message", i, got[i], want[i])
		}
	}

	good := func() *pb.SubmitRequest { return spelt(c.bundled(stolen, trades[0])) }
	repriced := good()
	repriced.SpeltRows[len(repriced.SpeltRows)-1] ^= 2
	refusedRow(t, "another price", must(l.Submit(t.Context(), repriced)).Answers[0].Refusal, protocol.BadSignature)
	for what, bad := range map[string]struct {
		spoil func(*pb.SubmitRequest)
		want  protocol.Reason
	}{
		"a row cut short": {want: protocol.Malformed, spoil: func(q *pb.SubmitRequest) { q.SpeltRows = q.SpeltRows[:len(q.SpeltRows)-1] }},
		"both forms":      {want: protocol.Malformed, spoil: func(q *pb.SubmitRequest) { q.Obligations = mixed().Obligations }},
		"too many rows":   {want: protocol.TooLarge, spoil: func(q *pb.SubmitRequest) { q.SpeltRows = slices.Repeat(q.SpeltRows, api.MaxRows+1) }},
	} {
		request := good()
		bad.spoil(request)
		_, err := l.Submit(t.Context(), request)
		refused(t, what, err, bad.want)
	}
}
