//go:build long

package watch

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net"
	"net/http"
	"net/textproto"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// follow reads the feed until it has told so many events, and returns a line for each.
func (g gateway) follow(from *string, events int) (told []string) {
	g.t.Helper()
	for until := time.Now().Add(hung); len(told) < events && time.Now().Before(until); {
		page := call[gw.ReadFeedResponse](g, `{"from": %q, "waitSeconds": 5}`, *from)
		*from = page.Next
		for _, e := range page.Events {
			s, p := e.GetStatus(), e.GetPayment()
			told = append(told, strings.Join(strings.Fields(fmt.Sprintln(e.Kind, s.GetState(), s.GetReference(), s.GetCounterpartyReference(), p.GetKind(), p.GetPayer(), p.GetAmount())), " "))
		}
	}
	return told
}

func TestOneFeedTellsAMemberEverything(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	m := plainMarket(c)
	buyer, seller := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	var from string
	var all []string
	hears := func(want ...string) {
		t.Helper()
		got := buyer.follow(&from, len(want))
		if all = append(all, got...); !slices.Equal(got, want) {
			t.Fatalf("the feed tells %q, and not %q", got, want)
		}
	}
	c.mint(protocol.ReserveLedger, bob, protocol.CashName, 5_00)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 7_00)
	hears("received deposit 7.00")
	seller.instruct("PAY", "transfer", payment(ada, "2.00"), "saved")
	hears("received transfer " + bob + " 2.00")
	buyer.instruct("PAY", "transfer", payment(bob, "1.00"), "saved")

	later := m.terms(ada, 3, "30.00", inAWeek())
	seller.instruct("S-gone", "side", later, "saved UNMATCHED")
	seller.instruct("S-gone-end", "cancel", named("S-gone"), "saved SIDE_WITHDRAWN")
	seller.instruct("S1", "side", later, "saved UNMATCHED")
	hears("alleged unmatched S-gone", "withdrawn withdrawn S-gone", "alleged unmatched S1")

	// The feed resumes at another process, and with nodes away.
	buyer.kill()
	buyer = m.gatewayWith(ada, hung)
	check(t, c.Kill(protocol.Council.Node(0)))
	check(t, c.Kill(protocol.ReserveLedger.Node(0)))
	buyer.instruct("B1", "side", later, "saved")
	hears("matched pending B1 S1", "outcome waiting B1 S1")
	seller.instruct("S1-end", "cancel", named("S1"), "saved CANCELLATION_REQUESTED")
	hears("cancellation_requested")
	buyer.instruct("B1-end", "cancel", named("B1"), "saved CANCELLED")
	hears("outcome rejected B1 S1")

	again := buyer.follow(new(string), len(all))
	if trades := slices.DeleteFunc(slices.Clone(again), func(e string) bool { return strings.HasPrefix(e, "received") }); !slices.Equal(trades, all[2:]) {
		t.Errorf("from the beginning it tells of trades in the order %q", trades)
	}
	if slices.Sort(all); !slices.Equal(slices.Sorted(slices.Values(again)), all) {
		t.Errorf("from the beginning it tells %q", again)
	}
	buyer.answers("POST", service+"/ReadFeed", `{"from": "1.0.0.0-1.0"}`, 400, "BAD_FIELD")
}

// pages follows a list's cursor, one row at a time.
func pages(t *testing.T, page func(from string) (references []string, next string)) (all []string) {
	for from := ""; ; {
		some, next := page(from)
		if all = append(all, some...); len(some) > 1 || len(all) > 10 {
			t.Fatalf("a page has %q, after %q", some, all)
		}
		if from = next; next == "" {
			return slices.Sorted(slices.Values(all))
		}
	}
}

func TestEveryListHasACursorAndAStatementIsStreamed(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
		g.Shards = 2
		g.CarryCycles = 1000
	})
	c.start(0)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 10_00)
	c.mint(protocol.TitleNet, bob, bond, 1)
	m := plainMarket(c)
	buyer, seller := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	match := func(id, terms string) uint64 {
		seller.instruct(id, "side", terms, "saved UNMATCHED")
		return buyer.instruct(id, "side", terms, "saved").Cycle
	}
	settles := match("NOW", m.terms(ada, 1, "1.00", `"tradeId": "NOW"`))
	buyer.comesTo("NOW", "settled")
	want := map[string][]string{}
	for i := range 4 {
		for _, kind := range []string{"asked", "held", "failing", "alleged", "margin"} {
			id := fmt.Sprint(kind, i)
			want[kind] = append(want[kind], id)
			terms := m.terms(ada, 1, "1.00", inAWeek(), fmt.Sprintf(`"tradeId": %q`, id))
			switch kind {
			case "asked":
				match(id, terms)
				seller.instruct(id+"-end", "cancel", named(id), "saved CANCELLATION_REQUESTED")
			case "held":
				match(id, terms)
				buyer.instruct(id+"-hold", "hold", named(id), "saved")
			case "failing":
				match(id, m.terms(ada, 1, "1.00", fmt.Sprintf(`"tradeId": %q`, id)))
				buyer.comesTo(id, "carried")
			case "alleged":
				seller.instruct(id, "side", terms, "saved UNMATCHED")
			case "margin":
				buyer.instruct(id, "margin", fmt.Sprintf(`{"beneficiary": %q, "asset": "CASH", "amount": "0.01"}`, bob), "saved")
			}
		}
	}
	ids := func(statuses []*gw.Status) (ids []string) {
		for _, s := range statuses {
			ids = append(ids, s.Trade.TradeId)
		}
		return ids
	}
	for kind, page := range map[string]func(string) ([]string, string){
		"asked": func(from string) ([]string, string) {
			r := call[gw.ListCancellationRequestsResponse](buyer, `{"limit": 1, "from": %q}`, from)
			return ids(r.Trades), r.Next
		},
		"held": func(from string) ([]string, string) {
			r := call[gw.GetFundingResponse](buyer, `{"limit": 1, "heldFrom": %q}`, from)
			return ids(r.Held), r.NextHeld
		},
		"failing": func(from string) ([]string, string) {
			r := call[gw.GetFundingResponse](buyer, `{"limit": 1, "atRiskFrom": %q}`, from)
			return ids(r.AtRisk), r.NextAtRisk
		},
		"alleged": func(from string) ([]string, string) {
			r := call[gw.ListSidesResponse](buyer, `{"allegements": true, "limit": 1, "from": %q}`, from)
			return ids(r.Sides), r.Next
		},
		"margin": func(from string) ([]string, string) {
			r := call[gw.ListReservationsResponse](buyer, `{"limit": 1, "from": %q}`, from)
			return []string{r.Margins[0].Id}, r.Next
		},
	} {
		if got := pages(t, page); !slices.Equal(got, want[kind]) {
			t.Errorf("the list has %q, and not %q", got, want[kind])
		}
	}

	download := func(file string) string {
		status, text, err := buyer.request("GET", fmt.Sprintf("statements/%s?cycle=%d", file, settles), "")
		if status != http.StatusOK || err != nil {
			t.Fatalf("%s gives %d %s %v", file, status, text, err)
		}
		return text
	}
	for _, format := range []string{"csv", "camt.053", "semt.002", "sese.025", "secl.010"} {
		for name, text := range call[gw.GetStatementResponse](buyer, `{"format": %q, "cycle": %d}`, format, settles).Files {
			var got string
			if strings.Contains(name, "/") {
				archive := tar.NewReader(strings.NewReader(download(format + ".tar")))
				if header, err := archive.Next(); err != nil || header.Name != name {
					t.Fatalf("the archive has %v, and not %s: %v", header, name, err)
				}
				message, _ := io.ReadAll(archive)
				got = string(message)
			} else {
				got = download(name)
			}
			if got != text {
				t.Errorf("%s is downloaded as %s, and not as %s", name, got, text)
			}
		}
	}
	m.has(download("sese.025.tar"), "<SttlmDt>", "<FctvSttlmDt>")
	buyer.answers("GET", "statements/outcomes.xls?cycle=1", "", 400, "BAD_FIELD", "outcomes.csv")
	buyer.answers("GET", "statements/outcomes.csv?cycle=99999999", "", 400, "NOT_SETTLED")
	buyer.by("nobody").answers("GET", "statements/outcomes.csv?cycle=1", "", 401)

	// In HTTP/1.0 a response that is broken off looks just like one that has ended.
	conn, err := net.Dial("tcp", strings.TrimPrefix(buyer.url, "http://"))
	check(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "GET /statements/outcomes.csv?cycle=%d HTTP/1.0\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", settles, conn.RemoteAddr(), buyer.token)
	check(t, err)
	answer, err := io.ReadAll(conn)
	check(t, err)
	m.has(string(answer), "400 Bad Request", "needs HTTP/1.1")
}

// several sends messages in one call, and returns the status and the text of each answer.
func (g gateway) several(messages ...string) (answers []string) {
	var body bytes.Buffer
	parts := multipart.NewWriter(&body)
	for _, message := range messages {
		part, _ := parts.CreatePart(textproto.MIMEHeader{})
		_, _ = io.WriteString(part, message)
	}
	check(g.t, parts.Close())
	request, _ := http.NewRequestWithContext(g.t.Context(), http.MethodPost, g.url+"/iso20022", &body)
	request.Header.Set("Content-Type", "multipart/mixed; boundary="+parts.Boundary())
	request.Header.Set("Authorization", "Bearer "+g.token)
	response, err := g.client.Do(request)
	check(g.t, err)
	defer response.Body.Close()
	_, options, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	reader := multipart.NewReader(response.Body, options["boundary"])
	for range messages {
		part, err := reader.NextPart()
		check(g.t, err)
		text, _ := io.ReadAll(part)
		answers = append(answers, part.Header.Get("Korvane-Status")+": "+string(text))
	}
	return answers
}

func TestABankInstructsHoldsAndCancelsByMessagesAlone(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) { g.CarryCycles = 1000 })
	c.start(0)
	m := plainMarket(c)
	m.listParties()
	buyer, seller := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	instruct := func(id string) string {
		return m.sese023(id, "248750.10", "0.99", "250000", "1", "</Pmt>", "</Pmt><CmonId>"+id+"</CmonId>")
	}
	change := func(file, target string, changes ...string) string {
		sample, err := os.ReadFile("../../internal/tools/iso20022/testdata/" + file)
		check(t, err)
		return strings.NewReplacer(append(changes, "OUR-1", target)...).Replace(string(sample))
	}
	sell := func(id, cash string) {
		seller.instruct(id, "side", m.terms(ada, 1, cash, fmt.Sprintf(`"tradeId": %q, "settlementDate": %q`, id, m.today)), "saved UNMATCHED")
	}
	sell("PAIRED", "0.99")
	sell("DEARER", "9.99")

	batch := []string{instruct("PAIRED"), instruct("DEARER"), instruct("ALONE"), "<broken", instruct("ALONE"), instruct("GONE"), change("cancel.xml", "GONE")}
	first := buyer.several(batch...)
	for i, want := range [][]string{
		{"200: ", "<Mtchd>"}, {"200: ", "DMON"}, {"200: ", "CMIS"}, {"422: ", "Rjctd"}, {"200: ", "CMIS"}, {"422: ", "cancelled"}, {"200: ", "sese.027", "CANI"},
	} {
		m.has(first[i], want...)
	}
	// A repeat reads back from the network what the first answer said without a read.
	for i, again := range buyer.several(batch[:3]...) {
		_, was, _ := strings.Cut(first[i], "<Document")
		m.has(again, was)
	}

	buyer.answers("POST", "iso20022", change("hold.xml", "PAIRED"), 200, "sese.031", "<ReqRef>CHANGE-1<", "Cmpltd")
	buyer.answers("GET", "iso20022?reference=PAIRED", "", 200, "PREA")
	release := change("hold.xml", "PAIRED", "<Ind>true", "<Ind>false")
	buyer.answers("POST", "iso20022", release, 422, "Rjctd", "REFE")
	buyer.answers("POST", "iso20022", strings.Replace(release, "CHANGE-1", "CHANGE-2", 1), 200, "Cmpltd")
	buyer.answers("POST", "iso20022", change("hold.xml", "PAIRED"), 200, "Cmpltd")
	if holder := buyer.find("PAIRED").Status.OnHoldBy; holder != "" {
		t.Errorf("after a release and a repeat of the first hold, the %s holds the trade", holder)
	}

	buyer.answers("POST", "iso20022", change("cancel.xml", "ALONE"), 200, "<Canc>", "SIDE_WITHDRAWN")
	buyer.answers("POST", "iso20022", change("cancel.xml", "PAIRED"), 200, "PdgCxl", "CONF")
	seller.instruct("END", "cancel", named("PAIRED"), "saved CANCELLED")
	buyer.answers("POST", "iso20022", change("cancel.xml", "PAIRED"), 200, "<Canc>")
	buyer.comesTo("PAIRED", "rejected")
	buyer.answers("POST", "iso20022", change("hold.xml", "PAIRED", "CHANGE-1", "CHANGE-3"), 422, "<Dnd>")
	buyer.answers("POST", "iso20022", change("cancel.xml", "UNKNOWN"), 503, "PdgCxl", "UNKNOWN_REFERENCE")
}
