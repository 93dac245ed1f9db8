package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A jammedKey counts what it is asked to sign, and signs nothing. test/watch has gateways on a network that runs.
type jammedKey struct{ asked, askedForBars atomic.Int64 }

func (*jammedKey) Public() [32]byte { return [32]byte{} }
func (k *jammedKey) Sign([32]byte) (edsig.Signature, error) {
	k.asked.Add(1)
	return edsig.Signature{}, errors.New("jammed")
}

// An emptyNetwork confirms that it has had nothing, and bars whatever it is asked to. It counts what it would have signed for that.
// All else goes to the jammed key.
type emptyNetwork struct {
	*client.Handle
	key *jammedKey
}

func (emptyNetwork) SideStatus(_ context.Context, ids ...protocol.SideID) (all []client.SideStatus, _ error) {
	for _, id := range ids {
		all = append(all, client.SideStatus{SideID: id, State: client.Unknown})
	}
	return all, nil
}

func (emptyNetwork) Trades(_ context.Context, ids ...protocol.Identity) ([]client.Trade, error) {
	return slices.Repeat([]client.Trade{{Status: client.Status{State: client.Unknown}}}, len(ids)), nil
}

func (n emptyNetwork) WithdrawSides(_ context.Context, ids ...protocol.SideID) ([]client.Answer, error) {
	n.key.askedForBars.Add(int64(len(ids)))
	return slices.Repeat([]client.Answer{{Answered: true}}, len(ids)), nil
}

func (emptyNetwork) Vetoes(_ context.Context, trades ...protocol.Obligation) ([]client.VetoStatus, error) {
	return make([]client.VetoStatus, len(trades)), nil
}

func (n emptyNetwork) SendProvisos(_ context.Context, trades ...protocol.Obligation) ([]client.Answer, error) {
	n.key.askedForBars.Add(int64(len(trades)))
	return slices.Repeat([]client.Answer{{Answered: true}}, len(trades)), nil
}

func (emptyNetwork) Transactions(context.Context, protocol.Group, ...string) ([]client.TransactionStatus, error) {
	return []client.TransactionStatus{{State: client.Unknown}}, nil
}

func (n emptyNetwork) SignTransaction(o *protocol.Transaction) error {
	if len(o.Postings) == 2 && o.Postings[0].Amount == math.MaxInt64 && o.Postings[1] == o.Postings[0] {
		n.key.askedForBars.Add(1)
		return nil
	}
	return n.Handle.SignTransaction(o)
}

func (emptyNetwork) SubmitTransactions(context.Context, protocol.Group, ...protocol.Transaction) ([]client.Result, error) {
	return []client.Result{{Answered: true, Reason: protocol.Shortfall}}, nil
}

type fixture struct {
	*testing.T
	*Gateway
	key      *jammedKey
	council  *fakeCouncil
	line     line
	dir, url string
	tokens   map[string]string
	// ahead is how far the gateway's clock is past noon.
	ahead atomic.Int64
	stop  func()

	cluster     *localnet.Cluster
	accountKeys func(string) (edsig.Signer, error)
	// adjust, unless it is nil, changes a gateway before its tasks begin.
	adjust func()
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// start has daily sums of 100.00, and a bond whose unit has a face value of 1.00.
func start(t *testing.T, changes ...func(*protocol.Genesis)) *fixture {
	t.Parallel()
	f := &fixture{T: t, key: new(jammedKey), council: new(fakeCouncil), dir: filepath.Join(t.TempDir(), "gateway"), tokens: map[string]string{}}
	g := protocol.DefaultGenesis("test")
	g.Members, g.Securities = []protocol.MemberInfo{{Name: "Ada"}, {Name: "Bob"}}, []string{"XS0000000009"}
	for _, change := range changes {
		change(&g)
	}
	cluster, err := localnet.Create(t.TempDir(), g, localnet.Options{})
	f.must(err)
	t.Cleanup(func() { cluster.Close() })
	f.cluster = cluster
	s, err := store.Create(f.dir)
	f.must(err)
	for name, rights := range map[string][]string{Read: {Read}, Instruct: {Instruct}, Approve: {Approve}, "all": {Read, Instruct, Approve}} {
		f.tokens[name], err = SetCaller(t.Context(), s, "test", name, rights, nil)
		f.must(err)
	}
	s.Later(t.Context(), func(tx *store.Tx) { tx.SetDailySums(store.Sums{Cash: 100_00, Face: 100_00}) })
	f.serve(client.New(cluster.Network(), client.FailFast()), s)
	t.Cleanup(func() { f.stop() })
	return f
}

// serve runs a gateway on a store, until stop closes that.
func (f *fixture) serve(c *client.Client, s *store.Store) {
	var err error
	f.Gateway, err = New(f.Context(), c, c.As("Ada", f.key), s, time.Minute, slog.New(slog.DiscardHandler))
	f.must(err)
	f.network = emptyNetwork{f.firm, f.key}
	f.SetAccountKeys(f.accountKeys)
	f.line.fakeCouncil = f.council
	f.sealer.notary = &f.line
	f.recovered = f.council.recovered
	f.now = func() time.Time { return time.Date(2027, 1, 4, 12, 0, 0, int(f.ahead.Load()), time.UTC) }
	if f.adjust != nil {
		f.adjust()
	}
	ctx, cancel := context.WithCancel(f.Context())
	urls, ended, g := make(chan string), make(chan error), f.Gateway
	go func() { ended <- g.Serve(ctx, "127.0.0.1:0", nil, func(url string) { urls <- url }) }()
	f.stop = sync.OnceFunc(func() {
		cancel()
		f.must(errors.Join(<-ended, s.Close()))
	})
	f.url = <-urls
}

// post takes pairs of a header and its value.
func (f *fixture) post(path, body string, want int, headers ...string) (*http.Response, string) {
	f.Helper()
	request, err := http.NewRequest(http.MethodPost, f.url+path, strings.NewReader(body))
	f.must(err)
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	f.must(err)
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	if response.StatusCode != want {
		f.Errorf("%s %.200s gives %d, and not %d: %s", path, body, response.StatusCode, want, text)
	}
	return response, string(text)
}

const procedures = "/korvane.gateway.v1.GatewayService/"

func (f *fixture) ask(caller, method, body string, status int, phrases ...string) {
	f.Helper()
	_, text := f.post(procedures+method, body, status, "Authorization", "Bearer "+f.tokens[caller])
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			f.Errorf("%s %.200s gives %s, without %q", method, body, text, phrase)
		}
	}
}

func (f *fixture) give(reference, kind string, phrases ...string) {
	f.Helper()
	f.ask("all", "Instruct", fmt.Sprintf(`{"instructions": [{"reference": %q, %s}]}`, reference, kind), 200, phrases...)
}

// signatures wants so many on what was instructed, and so many on withdrawals, provisos and void transfers.
func (f *fixture) signatures(instructed, bars int64) {
	f.Helper()
	if got, want := [2]int64{f.key.asked.Load(), f.key.askedForBars.Load()}, [2]int64{instructed, bars}; got != want {
		f.Errorf("the key was asked for %d signatures, and not %d", got, want)
	}
}

func side(quantity uint64, cash string) string {
	return fmt.Sprintf(`"side": {"tradeDate": "2027-01-04", "buyer": "Ada", "seller": "Bob", "isin": "XS0000000009", "quantity": %d, "cash": %q}`, quantity, cash)
}

func TestEveryCallNeedsItsOwnRight(t *testing.T) {
	f := start(t)
	methods := gw.File_korvane_gateway_v1_gateway_proto.Services().Get(0).Methods()
	needs := map[string]string{"/iso20022": Instruct, procedures + "Instruct": Instruct, procedures + "AcceptRedemption": Instruct, procedures + "Approve": Approve, procedures + "Decline": Approve}
	for i := range methods.Len() {
		if path := procedures + string(methods.Get(i).Name()); needs[path] == "" {
			needs[path] = Read
		}
	}
	for path, needed := range needs {
		for _, stranger := range []string{"", "Bearer", "Bearer GUESS"} {
			f.post(path, "{}", 401, "Authorization", stranger)
		}
		for _, right := range []string{Read, Instruct, Approve} {
			if right != needed {
				f.post(path, "{}", 403, "Authorization", "Bearer "+f.tokens[right])
			}
		}
	}
	f.ask(Read, "GetInfo", "{}", 200, "100.00")
	_, err := SetCaller(t.Context(), f.store, "test", Read, nil, nil)
	f.must(err)
	f.ask(Read, "GetInfo", "{}", 401)
}

func TestNoOtherSiteCanUseALogin(t *testing.T) {
	f := start(t)
	_, err := SetCaller(t.Context(), f.store, "test", "olive", []string{Read}, new("correct-horse-battery"))
	f.must(err)
	f.post("/api/login", "user=all&password=", 401, "Content-Type", "application/x-www-form-urlencoded")
	response, _ := f.post("/api/login", "user=olive&password=correct-horse-battery", 200, "Content-Type", "application/x-www-form-urlencoded")
	cookie := response.Cookies()[0].Name + "=" + response.Cookies()[0].Value
	request, _ := http.NewRequest(http.MethodGet, f.url+"/api/session", nil)
	request.Header.Set("Cookie", cookie)
	response, err = http.DefaultClient.Do(request)
	f.must(err)
	text, _ := io.ReadAll(response.Body)
	token := regexp.MustCompile(`[A-Z2-7]{26}`).FindString(string(text))

	f.post(procedures+"GetInfo", "{}", 401, "Cookie", cookie)
	f.post(procedures+"GetInfo", "{}", 403, "Cookie", cookie, "X-Csrf-Token", token, "Sec-Fetch-Site", "cross-site")
	f.post(procedures+"GetInfo", "{}", 200, "Cookie", cookie, "X-Csrf-Token", token)
	f.ahead.Store(int64(12 * time.Hour))
	f.post(procedures+"GetInfo", "{}", 401, "Cookie", cookie, "X-Csrf-Token", token)
	f.ahead.Store(0)
	f.post("/api/logout", "", 200, "Cookie", cookie, "X-Csrf-Token", token)
	f.post(procedures+"GetInfo", "{}", 401, "Cookie", cookie, "X-Csrf-Token", token)
}

func TestNothingOverADailySumIsSignedWithoutASecondPerson(t *testing.T) {
	f := start(t)
	f.give("fits", side(60, "60.00"), `"unknown"`)
	f.give("fits", side(60, "60.00"), `"unknown"`)
	f.signatures(2, 0)
	f.give("fits", side(60, "6000.00"), "REFERENCE_REUSED")
	f.give("cash", side(1, "40.01"), "OVER_DAILY_SUM")
	f.give("face", side(41, "1.00"), "OVER_DAILY_SUM")
	f.give("overflow", side(1<<62, "1.00"), "OVER_DAILY_SUM")
	f.give("tolerance", strings.Replace(side(1, "40.00"), "{", `{"tolerance": "0.01",`, 1), "OVER_DAILY_SUM")
	f.give("bonds", `"transfer": {"to": "Bob", "asset": "XS0000000009", "amount": "41"}`, "OVER_DAILY_SUM")
	f.give("margin", `"margin": {"beneficiary": "Bob", "asset": "CASH", "amount": "41.00"}`, "OVER_DAILY_SUM")
	f.give("cash", side(1, "40.01"), "OVER_DAILY_SUM")
	f.ask("all", "Approve", `{"reference": "cash"}`, 403, "SAME_PERSON")
	f.give("sly-hold", `"hold": {"reference": "cash"}`, "noted")
	f.give("sly-release", `"release": {"reference": "cash"}`, "noted", "awaiting_approval")
	f.give("end", `"cancel": {"reference": "bonds"}`, "noted")
	for range 2 {
		f.ask(Approve, "Decline", `{"reference": "face"}`, 200, "declined")
	}
	f.give("face", side(41, "1.00"), "declined")
	for _, reference := range []string{"face", "bonds", "fits"} {
		f.ask(Approve, "Approve", fmt.Sprintf(`{"reference": %q}`, reference), 400, "NOT_AWAITING_APPROVAL")
	}
	f.signatures(2, 2)

	f.ask(Approve, "Approve", `{"reference": "cash"}`, 200, `"unknown"`)
	f.ask("all", "Decline", `{"reference": "cash"}`, 400, "NOT_AWAITING_APPROVAL")
	f.give("rest", side(40, "40.00"), `"unknown"`)
	f.signatures(4, 2)
	f.ask(Read, "GetLog", "{}", 200, "approved", "declined", "SAME_PERSON", "REFERENCE_REUSED", "40.01")
}

func TestAnOldReleaseDoesNotEndALaterHold(t *testing.T) {
	f := start(t)
	f.give("T", strings.Replace(side(1, "500.00"), `"side": {`, `"trade": {"hold": true,`, 1), "awaiting_approval")
	f.give("release", `"release": {"reference": "T"}`, "noted")
	f.give("hold", `"hold": {"reference": "T"}`, "noted")
	f.ask(Approve, "Approve", `{"reference": "T"}`, 200, "withheld")
	f.give("release", `"release": {"reference": "T"}`, "noted")
	f.signatures(0, 0)
	f.give("release again", `"release": {"reference": "T"}`, `"unknown"`)
	f.signatures(1, 0)
}

// A side's holds and releases are provisional until it has matched, and a back office repeats them oldest first.
func TestAProvisionalChangeYieldsToALaterOne(t *testing.T) {
	f := start(t)
	f.give("release", `"release": {"reference": "S"}`, "provisional")
	f.give("urgent", `"urgent": {"reference": "S"}`, "provisional")
	f.give("elsewhere", `"hold": {"reference": "T"}`, "provisional")
	f.give("release", `"release": {"reference": "S"}`, "provisional")
	f.give("hold", `"hold": {"reference": "S"}`, "provisional")
	for range 2 {
		f.give("release", `"release": {"reference": "S"}`, "refused", "OVERTAKEN")
		f.give("hold", `"hold": {"reference": "S"}`, "provisional")
		f.give("urgent", `"urgent": {"reference": "S"}`, "provisional")
	}
}

func TestAGatewayInYen(t *testing.T) {
	f := start(t, func(g *protocol.Genesis) {
		g.Currency = protocol.Currency{Code: "JPY"}
	})
	f.give("cents", side(1, "1.00"), "cash must be an amount of JPY")
	f.give("much", side(1, "10001"), "OVER_DAILY_SUM")
	f.give("hold", `"hold": {"reference": "much"}`, "noted")
	f.give("held", strings.Replace(side(1, "10000"), `"side": {`, `"trade": {"hold": true,`, 1), "withheld")
	f.signatures(0, 0)
	f.give("release", `"release": {"reference": "held"}`, `"unknown"`)
	f.signatures(1, 0)
}

func TestRequestsUnderWayHaveABound(t *testing.T) {
	f := start(t)
	routes := serving.Counted(f.routes(nil))
	serve := func(method string, body io.Reader) *httptest.ResponseRecorder {
		request := httptest.NewRequestWithContext(connected(t), http.MethodPost, procedures+method, body)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + f.tokens["all"]}}
		answer := httptest.NewRecorder()
		routes.ServeHTTP(answer, request)
		return answer
	}
	var unfinished []*io.PipeWriter
	var calls sync.WaitGroup
	for range 8 {
		body, sender := io.Pipe()
		calls.Go(func() {
			serve("Instruct", body)
			body.Close()
		})
		for _, size := range []int{maxRequest - 1, 1} { // The second is read only once the first is counted.
			_, err := sender.Write(make([]byte, size))
			f.must(err)
		}
		unfinished = append(unfinished, sender)
	}
	large := "{}" + strings.Repeat(" ", 1<<20)
	if answer := serve("GetInfo", strings.NewReader(large)); answer.Code != 503 || !strings.Contains(answer.Body.String(), "RETRY_LATER") {
		t.Errorf("one more large request gives %d: %s", answer.Code, answer.Body)
	}
	f.give("stop", `"cancel": {"reference": "S"}`, "provisional")
	for _, sender := range unfinished {
		sender.Close()
	}
	calls.Wait()
	if answer := serve("GetInfo", strings.NewReader(large)); answer.Code != 200 {
		t.Errorf("afterwards it gives %d: %s", answer.Code, answer.Body)
	}
}

// A slowReader takes its answer only once wait has returned.
type slowReader struct {
	*httptest.ResponseRecorder
	wait func()
}

func (r slowReader) Write(p []byte) (int, error) {
	r.wait()
	return r.ResponseRecorder.Write(p)
}

func TestLongListsUnderWayHaveABound(t *testing.T) {
	f := start(t)
	routes := serving.Counted(f.routes(nil))
	fits := func(method string, limit int, wait func()) bool {
		body := strings.NewReader(fmt.Sprintf(`{"limit": %d}`, limit))
		request := httptest.NewRequestWithContext(connected(t), http.MethodPost, procedures+method, body)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + f.tokens[Read]}}
		answer := slowReader{httptest.NewRecorder(), sync.OnceFunc(wait)}
		routes.ServeHTTP(answer, request)
		return !strings.Contains(answer.Body.String(), "too many long lists")
	}
	var calls sync.WaitGroup
	answered, read := make(chan struct{}), make(chan struct{})
	for range 2 {
		calls.Go(func() {
			fits("ListSides", maxListed, func() {
				answered <- struct{}{}
				<-read
			})
		})
		<-answered
	}
	for _, method := range []string{"ListSides", "GetFunding"} {
		if long, short := fits(method, maxListed, func() {}), fits(method, 0, func() {}); long || !short {
			t.Errorf("%s beside two unread lists: a long one fits: %t, and a short one: %t", method, long, short)
		}
	}
	close(read)
	calls.Wait()
	if !fits("GetFunding", maxListed, func() {}) {
		t.Error("the room is not given back")
	}
}

func TestNoTransferIsDeclinedThatMayBeSent(t *testing.T) {
	f := start(t)
	f.give("P", `"transfer": {"to": "Bob", "asset": "CASH", "amount": "500.00"}`, "awaiting_approval")
	older, err := f.entry(t.Context(), "P")
	f.must(err)
	f.ask(Approve, "Approve", `{"reference": "P"}`, 200, `"unknown"`)
	f.store.Later(t.Context(), func(tx *store.Tx) { tx.Save(older) })
	f.network = f.firm // It does not answer.
	f.ask(Approve, "Decline", `{"reference": "P"}`, 200, `"unknown"`, "DECLINING")
	f.ask(Read, "ListOpen", `{"outcome": "unknown"}`, 200, "DECLINING")
	f.ask(Approve, "Approve", `{"reference": "P"}`, 400, "NOT_AWAITING_APPROVAL")
	f.network = emptyNetwork{f.firm, f.key}
	f.SetAccountKeys(f.accountKeys)
	f.ask(Approve, "Decline", `{"reference": "P"}`, 200, `"declined"`)
}

func TestBadInputIsRefusedAndUsesUpNothing(t *testing.T) {
	f := start(t)
	for _, cash := range []string{"9900", "99.0", "99.001", "-1.00", "+1.00", "1e3", "1,000.00", "", ".50", "1_0.00", "92233720368547758.08"} {
		f.give("R", side(1, cash), "BAD_FIELD", "cash must be")
	}
	f.give("R", strings.Replace(side(1, "1.00"), "2027-01-04", "1/2/2027", 1), "tradeDate must be")
	f.give("R", strings.Replace(side(1, "1.00"), "Ada", "Bob", 1), "must be this firm")
	f.give("R", side(0, "1.00"), "BAD_AMOUNT")
	for _, quantity := range []string{`"1.000"`, `12.000`, `"1.000.000"`} {
		f.give("R", strings.Replace(side(77, "1.00"), "77", quantity, 1), "BAD_FIELD", "thousands")
	}
	f.give("R", strings.Replace(side(9, "0"), "{", `{"shape": 4,`, 1), "BAD_AMOUNT")
	f.give("R", `"cancel": {}`, "BAD_FIELD")
	for _, reference := range []string{"", "R ", "R\n", "R\u202e", strings.Repeat("R", 65)} {
		f.give(reference, side(1, "1.00"), "reference must be")
	}
	f.ask("all", "Instruct", `{"instructions": [{"reference": "R"}]}`, 200, "must have a kind")
	f.ask("all", "Instruct", `{"instructions": [{"reference": "R", "side": {"valueDate": "2027-01-24"}}]}`, 400, "valueDate")
	f.ask("all", "Instruct", `{"instructions": [{}`+strings.Repeat(",{}", MaxInstructions)+`]}`, 400, "10000")
	later := &gw.Trade{}
	later.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	f.post(procedures+"Instruct", string(encode(&gw.InstructRequest{Instructions: []*gw.Instruction{{Kind: &gw.Instruction_Side{Side: later}}}})), 400,
		"Content-Type", "application/proto", "Authorization", "Bearer "+f.tokens["all"])
	f.signatures(0, 0)
	f.give("R", side(100, "100.00"), `"unknown"`)
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	f := start(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if f.Serve(ctx, ":0", nil, func(string) { cancel() }) == nil {
		t.Error("it serves plain text off loopback")
	}
	if _, err := New(t.Context(), f.client, f.client.As("Bob", f.key), f.store, time.Minute, f.log); err == nil {
		t.Error("it uses another firm's folder")
	}
	f.must(os.Chmod(f.dir, 0o770))
	if _, err := store.Open(f.dir); err == nil {
		t.Error("it uses a folder that others can write")
	}
}
