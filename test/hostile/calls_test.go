//go:build long

package hostile

import (
	"bytes"
	"context"
	encoding "encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

func (d dialect) encode(m proto.Message) []byte {
	if d.isJSON() {
		return must(protojson.Marshal(m))
	}
	return must(proto.Marshal(m))
}

func (d dialect) decode(data []byte, m proto.Message) error {
	if d.isJSON() {
		return protojson.Unmarshal(data, m)
	}
	return proto.Unmarshal(data, m)
}

func (d dialect) frame(message []byte) []byte {
	if !d.enveloped() {
		return message
	}
	return append(encoding.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// post sends any bytes, and returns all that comes back as one text.
func (l *line) post(ctx context.Context, procedure string, body io.Reader) (string, error) {
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, l.url+procedure, body))
	request.Header.Set("Content-Type", l.contentType)
	response, err := l.http.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	message, _ := url.PathUnescape(response.Header.Get("Grpc-Message") + response.Trailer.Get("Grpc-Message"))
	return fmt.Sprintf("%s %s %s", response.Status, message, text), err
}

// everyCall makes each call that needs an auth token, for Ada's business.
func everyCall(ctx context.Context, l *line, g protocol.Group, authToken *pb.Pass) map[string]error {
	errs := map[string]error{}
	if g == protocol.Council {
		_, errs["Submit"] = l.Submit(ctx, &pb.SubmitRequest{Pass: authToken})
		_, errs["GetStatus"] = l.GetStatus(ctx, &pb.GetStatusRequest{Pass: authToken, Identities: []*pb.Identity{{Buyer: ada}}})
		_, errs["SubmitMandates"] = l.SubmitMandates(ctx, &pb.SubmitMandatesRequest{Pass: authToken})
		_, errs["GetMandates"] = l.GetMandates(ctx, &pb.GetMandatesRequest{Pass: authToken})
		_, errs["SubmitSeal"] = l.SubmitSeal(ctx, &pb.SubmitSealRequest{Pass: authToken})
		_, errs["GetSeal"] = l.GetSeal(ctx, &pb.GetSealRequest{Pass: authToken})
		_, errs["KeepRecords"] = l.KeepRecords(ctx, &pb.KeepRecordsRequest{Pass: authToken})
		_, errs["GetRecords"] = l.GetRecords(ctx, &pb.GetRecordsRequest{Pass: authToken})
		_, errs["GetOverruns"] = l.GetOverruns(ctx, &pb.GetOverrunsRequest{Pass: authToken})
		_, errs["GetFunding"] = l.GetFunding(ctx, &pb.GetFundingRequest{Pass: authToken})
		_, errs["GetCycle"] = l.GetCycle(ctx, &pb.GetCycleRequest{Pass: authToken, Cycle: 1})
		_, errs["Reserve"] = l.Reserve(ctx, &pb.ReserveRequest{Pass: authToken})
		_, errs["ListReservations"] = l.ListReservations(ctx, &pb.ListReservationsRequest{Pass: authToken})
		_, errs["GetReservation"] = l.GetReservation(ctx, &pb.GetReservationRequest{Pass: authToken, Member: ada, Id: "held"})
		return errs
	}
	_, errs["PlaceOrders"] = l.PlaceOrders(ctx, &pb.PlaceOrdersRequest{Pass: authToken})
	_, errs["GetOrders"] = l.GetOrders(ctx, &pb.GetOrdersRequest{Pass: authToken, Ids: []string{"P1"}})
	_, errs["GetPositions"] = l.GetPositions(ctx, &pb.GetPositionsRequest{Pass: authToken})
	stream, err := l.WatchVerdicts(ctx, &pb.WatchVerdictsRequest{Pass: authToken})
	if err == nil {
		_, err = stream.Receive()
		defer stream.Close()
	}
	errs["WatchVerdicts"] = err
	return errs
}

func TestBadCallsAreRefusedWhole(t *testing.T) {
	t.Parallel()
	c := start(t)
	for _, d := range dialects {
		t.Run(d.name, func(t *testing.T) {
			badAuthTokens(t, c, d)
			oversizeCalls(t, c, d)
			malformedCalls(t, c, d)
		})
	}
	t.Run("a member sees only its own", func(t *testing.T) { prying(t, c) })
	t.Run("a member gets no history", func(t *testing.T) { tapping(t, c) })
	c.holds(t, mallory, opening, 0, opening)
}

func badAuthTokens(t *testing.T, c *cluster, d dialect) {
	for _, id := range []protocol.NodeID{authority, cashier} {
		g, l := id.Group(), c.dial(t, id, d)
		good := protocol.AuthToken{Member: ada, Group: g, Expires: inMinutes(10)}
		renamed, prolonged := c.authToken(mallory, g), c.signAuthToken(good, ada)
		renamed.Member, prolonged.ExpiresMs = ada, inMinutes(20)
		general := good
		general.Signature = c.sign(ada, c.net.AuthTokenDigest(&general))
		for name, authToken := range map[string]*pb.Pass{
			"one that names no node":      api.FromAuthToken(general),
			"no auth token":               nil,
			"an empty auth token":         {},
			"a forged auth token":         c.signAuthToken(good, mallory),
			"a renamed auth token":        renamed,
			"a prolonged auth token":      prolonged,
			"another group's":             c.authToken(ada, protocol.TitleNet),
			"another node's":              c.signAuthToken(protocol.AuthToken{Member: ada, Group: g, Expires: good.Expires, Only: 1}, ada),
			"another network's":           c.elsewhere().signAuthToken(good, ada),
			"an expired auth token":       c.signAuthToken(protocol.AuthToken{Member: ada, Group: g, Expires: inMinutes(-1)}, ada),
			"an everlasting auth token":   c.signAuthToken(protocol.AuthToken{Member: ada, Group: g, Expires: 1<<64 - 1}, ada),
			"an unauthenticated client's": c.signAuthToken(protocol.AuthToken{Member: strings.Repeat("x", 2000), Group: g, Expires: good.Expires}, mallory),
			"the other's issuer's":        c.signAuthToken(protocol.AuthToken{Group: g, Expires: good.Expires}, protocol.TitleNet.String()),
		} {
			for call, err := range everyCall(t.Context(), l, g, authToken) {
				refused(t, call+" with "+name, err, protocol.BadPass)
			}
		}
	}
}

func tapping(t *testing.T, c *cluster) {
	for _, id := range []protocol.NodeID{authority, cashier} {
		g, l := id.Group(), c.dial(t, id, binary)
		posingAs := func(name string) *pb.Pass {
			return c.signAuthToken(protocol.AuthToken{Member: name, Group: g, Expires: inMinutes(10)}, mallory)
		}
		for authToken, want := range map[*pb.Pass]protocol.Reason{
			nil: protocol.BadPass, c.authToken(mallory, g): protocol.NotAParty,
			posingAs(""): protocol.BadPass, posingAs(protocol.OperatorName(0)): protocol.BadPass,
		} {
			for _, shard := range []*uint32{nil, new(uint32(0))} {
				_, err := l.SignTape(t.Context(), &pb.SignTapeRequest{Pass: authToken, Shard: shard})
				refused(t, "SignTape", err, want)
				stream := must(l.ReadTape(t.Context(), &pb.ReadTapeRequest{Pass: authToken, Shard: shard, Frames: 1}))
				_, err = stream.Receive()
				refused(t, "ReadTape", err, want)
				stream.Close()
			}
		}
	}
	l, authToken := c.dial(t, authority, binary), c.authToken(mallory, protocol.Council)
	for _, id := range []*pb.Identity{nil, api.FromIdentity(c.trade(ada, bob, "private").Identity)} {
		got := must(l.GetOutcomeProof(t.Context(), &pb.GetOutcomeProofRequest{Pass: authToken, Identity: id}))
		if !proto.Equal(got, &pb.GetOutcomeProofResponse{Status: &pb.Status{Refusal: api.Refusal(protocol.NotAParty, "")}}) {
			t.Errorf("Mallory is told %v", got)
		}
		row := must(l.GetRowProof(t.Context(), &pb.GetRowProofRequest{Pass: authToken, Identity: id}))
		if !proto.Equal(row, &pb.GetRowProofResponse{Status: got.Status}) {
			t.Errorf("Mallory is told %v", row)
		}
	}
	for cycle, want := range map[uint64]protocol.Reason{0: protocol.Malformed, 1 << 40: protocol.NotReady, 1<<64 - 1: protocol.NotReady} {
		_, err := l.GetCommitProof(t.Context(), &pb.GetCommitProofRequest{Pass: authToken, Cycle: cycle})
		refused(t, "GetCommitProof", err, want)
	}
}

func oversizeCalls(t *testing.T, c *cluster, d dialect) {
	ctx, council, ledger := t.Context(), c.dial(t, authority, d), c.dial(t, cashier, d)
	authToken, ledgerAuthToken := c.authToken(mallory, protocol.Council), c.authToken(mallory, protocol.ReserveLedger)
	trade := api.FromObligation(new(c.signTrade(c.trade(mallory, trudy, "oversize"), mallory, trudy)))
	transaction := api.FromTransaction(c.signTransaction(transfer(mallory, trudy, "oversize"), mallory))
	request := api.FromRequest(c.signRequest(margin(mallory, trudy, "oversize"), mallory))

	errs := map[string]error{}
	_, errs["rows"] = council.Submit(ctx, &pb.SubmitRequest{Pass: authToken, Obligations: slices.Repeat([]*pb.Obligation{trade}, api.MaxRows+1)})
	_, errs["empty rows"] = council.Submit(ctx, &pb.SubmitRequest{Pass: authToken, Obligations: slices.Repeat([]*pb.Obligation{{}}, 1<<20)})
	_, errs["bytes"] = council.Submit(ctx, &pb.SubmitRequest{Pass: authToken, Obligations: []*pb.Obligation{trade, {Isin: strings.Repeat("x", api.MaxRequestBytes)}}})
	_, errs["identities"] = council.GetStatus(ctx, &pb.GetStatusRequest{Pass: authToken, Identities: slices.Repeat([]*pb.Identity{{}}, api.MaxRows+1)})
	_, errs["requests"] = council.Reserve(ctx, &pb.ReserveRequest{Pass: authToken, Requests: slices.Repeat([]*pb.ReservationRequest{request}, api.MaxRequests+1)})
	_, errs["orders"] = ledger.PlaceOrders(ctx, &pb.PlaceOrdersRequest{Pass: ledgerAuthToken, Orders: slices.Repeat([]*pb.Order{transaction}, api.MaxRequests+1)})
	for _, postings := range []int{api.MaxPostings, 1 << 20} {
		_, errs[fmt.Sprint(postings, " postings")] = ledger.PlaceOrders(ctx, &pb.PlaceOrdersRequest{
			Pass: ledgerAuthToken, Orders: []*pb.Order{transaction, {Postings: slices.Repeat([]*pb.Posting{{}}, postings)}},
		})
	}
	_, errs["assets"] = ledger.GetPositions(ctx, &pb.GetPositionsRequest{Pass: ledgerAuthToken, Assets: make([]string, 1<<20)})
	_, errs["one asset too many"] = ledger.GetPositions(ctx, &pb.GetPositionsRequest{Pass: ledgerAuthToken, Assets: make([]string, api.MaxAssets+1)})
	if _, err := ledger.GetPositions(ctx, &pb.GetPositionsRequest{Pass: ledgerAuthToken, Assets: make([]string, api.MaxAssets)}); api.ReasonOf(err) == protocol.TooLarge {
		t.Error("the most assets are too many")
	}
	for what, err := range errs {
		refused(t, "too many "+what, err, protocol.TooLarge)
	}

	// The most that is allowed is taken, however its text is escaped.
	awkward := &pb.Obligation{TradeId: strings.Repeat(`{,"\[`, 12), Buyer: "x", Seller: "x", Isin: "x", TradeDate: 1, Quantity: 1, Cash: 1, BuyerSignature: trade.BuyerSignature, SellerSignature: trade.SellerSignature}
	_, err := council.Submit(ctx, &pb.SubmitRequest{Pass: authToken, Obligations: slices.Repeat([]*pb.Obligation{awkward}, api.MaxRows)})
	check(t, err)
}

func malformedCalls(t *testing.T, c *cluster, d dialect) {
	l, authToken := c.dial(t, authority, d), c.authToken(mallory, protocol.Council)
	trade := api.FromObligation(new(c.signTrade(c.trade(mallory, trudy, "malformed"), mallory, trudy)))
	good := d.encode(&pb.SubmitRequest{Pass: authToken, Obligations: []*pb.Obligation{trade}})
	bodies := map[string][]byte{
		"noise":             d.frame(bytes.Repeat([]byte{0xff}, 100)),
		"cut short":         d.frame(good[:len(good)-5]),
		"text that is none": d.frame(bytes.Replace(good, []byte("malformed"), []byte("malform\xff\xfe"), 1)),
	}
	if d.enveloped() {
		bodies["no message"], bodies["half a message"] = nil, d.frame(good)[:len(good)/2]
		bodies["compressed"] = append([]byte{1}, d.frame(good)[1:]...)
	}
	if d.isJSON() {
		bodies["nothing"] = nil
		bodies["text that is none"] = bytes.Replace(good, []byte(mallory), []byte("\xff\xfe"), 1) // in the auth token
		malformedRows(t, c, d, trade)
	}
	expect := func(name string, body io.Reader, want protocol.Reason) {
		t.Helper()
		if got, err := l.post(t.Context(), rpc.ClearingServiceSubmitProcedure, body); err != nil || !strings.Contains(got, string(want)+": "+want.Advice()) {
			t.Errorf("%s: got %.200q and %v, want %s", name, got, err, want)
		}
	}
	for name, body := range bodies {
		expect(name, bytes.NewReader(body), protocol.Malformed)
	}
	// A reader of this type is sent without a length.
	expect("an endless body", io.MultiReader(bytes.NewReader(d.frame(append(good, bytes.Repeat([]byte(" "), api.MaxRequestBytes)...)))), protocol.TooLarge)
}

// malformedRows wants a row that JSON cannot express refused alone, and its neighbour judged as usual.
func malformedRows(t *testing.T, c *cluster, d dialect, trade *pb.Obligation) {
	l := c.dial(t, authority, d)
	forged := api.FromObligation(new(c.signTrade(c.trade(mallory, trudy, "neighbour"), mallory, mallory)))
	noText := strings.Replace(string(d.encode(trade)), trade.TradeId, "\xff\xfe", 1)
	for _, row := range []string{noText, "null", `{"cash":-1}`, `{"cash":0.5}`, `{"cash":"18446744073709551616"}`} {
		body := fmt.Sprintf(`{"pass":%s,"obligations":[%s,%s]}`, d.encode(c.authToken(mallory, protocol.Council)), d.encode(forged), row)
		got := must(l.post(t.Context(), rpc.ClearingServiceSubmitProcedure, strings.NewReader(body)))
		var response pb.SubmitResponse
		err := protojson.Unmarshal([]byte(strings.TrimPrefix(got, "200 OK")), &response)
		var reasons []protocol.Reason
		for _, a := range response.Answers {
			reasons = append(reasons, protocol.Reason(a.GetRefusal().GetReason()))
		}
		if want := []protocol.Reason{protocol.BadSignature, protocol.Malformed}; err != nil || !slices.Equal(reasons, want) {
			t.Errorf("the row %q: got %.400q and %v, want %v", row, got, err, want)
		}
	}
}

func prying(t *testing.T, c *cluster) {
	misspelt(t, c)
	ctx, council, ledger := t.Context(), c.dial(t, authority, binary), c.dial(t, cashier, binary)
	trade := c.signTrade(c.trade(ada, bob, "private"), ada, bob)
	must(c.as(ada).Submit(ctx, trade))
	must(c.as(ada).Reserve(ctx, c.signRequest(margin(ada, bob, "held"), ada)))
	c.holds(t, ada, opening-2, 1, opening+1)

	// What exists and what does not must look the same.
	authToken, absent := c.authToken(mallory, protocol.Council), c.trade(ada, bob, "absent")
	statuses := must(council.GetStatus(ctx, &pb.GetStatusRequest{Pass: authToken, Identities: []*pb.Identity{api.FromIdentity(trade.Identity), api.FromIdentity(absent.Identity)}}))
	for _, status := range statuses.Statuses {
		if !proto.Equal(status, &pb.Status{Refusal: api.Refusal(protocol.NotAParty, "")}) {
			t.Errorf("Mallory is told %v", status)
		}
	}
	for _, id := range []string{"held", "absent"} {
		got := must(council.GetReservation(ctx, &pb.GetReservationRequest{Pass: authToken, Member: ada, Id: id}))
		if !proto.Equal(got, &pb.GetReservationResponse{State: pb.GetReservationResponse_STATE_UNKNOWN}) {
			t.Errorf("Mallory is told %v", got)
		}
	}
	if listed := must(council.ListReservations(ctx, &pb.ListReservationsRequest{Pass: authToken, Holder: ada})); len(listed.Reservations) > 0 {
		t.Errorf("Mallory is told %v", listed)
	}
	guess := c.signTrade(trade, mallory, mallory)
	answer := must(council.Submit(ctx, &pb.SubmitRequest{Pass: authToken, Obligations: []*pb.Obligation{api.FromObligation(&guess)}})).Answers[0]
	if !proto.Equal(answer, &pb.Answer{Refusal: api.Refusal(protocol.BadSignature, "")}) {
		t.Errorf("Mallory, who guesses a trade's terms, is told %v", answer)
	}

	issuer := c.signAuthToken(protocol.AuthToken{Group: protocol.ReserveLedger, Expires: inMinutes(10)}, protocol.ReserveLedger.String())
	_, err := ledger.GetPositions(ctx, &pb.GetPositionsRequest{Pass: issuer})
	refused(t, "the issuer's read", err, protocol.NotAParty)
	if got := must(ledger.GetPositions(ctx, &pb.GetPositionsRequest{Pass: c.authToken(mallory, protocol.ReserveLedger)})); got.Positions[0].Available != opening {
		t.Errorf("Mallory reads %v", got)
	}

	// The auth token that a node sees first is not the one that the request decodes to.
	twoAuthTokens := slices.Concat(binary.encode(&pb.GetPositionsRequest{Pass: c.authToken(mallory, protocol.ReserveLedger)}), binary.encode(&pb.GetPositionsRequest{Pass: &pb.Pass{Member: ada}}))
	if got := must(ledger.post(ctx, rpc.LedgerServiceGetPositionsProcedure, bytes.NewReader(twoAuthTokens))); !strings.Contains(got, string(protocol.BadPass)) {
		t.Errorf("a second auth token in Ada's name gets %q", got)
	}
	// JSON with sorted keys has the auth token last, and that is no fault.
	asJSON := c.dial(t, cashier, dialects[3])
	authTokenLast := fmt.Sprintf(`{"assets":["CASH"],"pass":%s}`, asJSON.encode(c.authToken(mallory, protocol.ReserveLedger)))
	if got := must(asJSON.post(ctx, rpc.LedgerServiceGetPositionsProcedure, strings.NewReader(authTokenLast))); !strings.Contains(got, fmt.Sprint(opening)) {
		t.Errorf("a request with its auth token last gets %q", got)
	}
}

// misspelt reads must get a reason, and not look like an empty account or a lost obligation.
func misspelt(t *testing.T, c *cluster) {
	request := &pb.GetPositionsRequest{Pass: c.authToken(mallory, protocol.ReserveLedger), Assets: []string{"CAHS"}}
	_, err := c.dial(t, cashier, binary).GetPositions(t.Context(), request)
	refused(t, "a misspelt asset", err, protocol.BadISIN)

	id := c.trade(mallory, trudy, "misspelt").Identity
	id.Seller += "x"
	response := must(c.dial(t, authority, binary).GetStatus(t.Context(), &pb.GetStatusRequest{Pass: c.authToken(mallory, protocol.Council), Identities: []*pb.Identity{api.FromIdentity(id)}}))
	if got := response.Statuses[0]; got.GetRefusal().GetReason() != string(protocol.UnknownMember) {
		t.Errorf("the status of a misspelt identity is %v", got)
	}
}
