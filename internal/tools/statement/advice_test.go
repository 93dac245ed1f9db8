package statement

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/tools/iso20022"
	"korvane.example/korvane/protocol"
)

func TestEveryAnswerToAnInstructionIsValid(t *testing.T) {
	s := &Statement{Source: history{}, Network: written(t).Network, Dir: t.TempDir(), BICs: map[string]string{"bob": "BOBBFRP0"}, Header: &Header{ID: "1", Created: late}}
	id, terms := protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob", TradeID: "T1"}, protocol.Terms{ISIN: bond, Quantity: 1, Cash: 100}
	side := func(state client.State, terms protocol.Terms, now ...client.Status) func(io.Writer) error {
		status := client.SideStatus{SideID: protocol.SideID{Identity: id, From: protocol.BuyerParty, Reference: "OUR-1"}, State: state, Terms: terms, Trade: id, Match: protocol.Match{Cash: 101}}
		return func(w io.Writer) error { return s.AdviseSide(w, status, append(now, client.Status{})[0]) }
	}
	outcome := func(status client.Status) func(io.Writer) error {
		return func(w io.Writer) error {
			return s.AdviseOutcome(w, &client.Outcome{Identity: id, Terms: terms, Status: status, BuyerReference: "OUR-1"}, late)
		}
	}
	refusal := func(r *iso20022.Refusal) func(io.Writer) error {
		return func(w io.Writer) error { return s.AdviseRefusal(w, r) }
	}
	held := client.Status{State: client.Pending, FirstCycle: 1}
	held.OnHoldBy = protocol.BuyerParty
	for want, write := range map[string]func(io.Writer) error{
		"approval":    func(w io.Writer) error { return s.AdvisePending(w, "OUR-1", "it awaits approval") },
		">CMIS<":      side(client.Unmatched, terms),
		">1.01<":      side(client.Matched, terms),
		">PRCY<":      side(client.Matched, terms, client.Status{Holds: client.Holds{OnHoldBy: protocol.SellerParty}}),
		"<PdgCxl>":    side(client.Matched, terms, client.Status{Matching: client.Matching{CancellationRequestedBy: protocol.SellerParty}}),
		"by buyer":    outcome(client.Status{State: client.Waiting, Matching: client.Matching{CancellationRequestedBy: protocol.BuyerParty}}),
		"has settled": side(client.Matched, terms, client.Status{State: client.Settled}),
		">CANI<":      side(client.Withdrawn, protocol.Terms{}),
		">CANS<":      side(client.Expired, terms),
		">IIND<":      side(client.Conflict, terms),
		"<Mtchd>":     outcome(client.Status{State: client.Pending, FirstCycle: 1}),
		">PREA<":      outcome(held),
		">BOBBFRP0<":  outcome(client.Status{State: client.Settled, Cycle: 1}),
		">REFE<":      refusal(RefusalOf("OUR-1", protocol.SideChanged)),
		">DQUA<":      refusal(&iso20022.Refusal{Reference: "OUR-1", Path: strings.Repeat("/Long", 80), Code: "DQUA", Why: "<&"}),
	} {
		var message strings.Builder
		if err := write(&message); err != nil || !strings.Contains(message.String(), want) || !strings.Contains(message.String(), "<AcctOwnrTxId>OUR-1<") {
			t.Errorf("%s is wanted, with the member's reference: %v\n%s", want, err, &message)
		}
		for _, found := range regexp.MustCompile(`(?s)<(?:AppHdr|Document) [^>]*xsd:(.{8}).*?</(?:AppHdr|Document)>`).FindAllStringSubmatch(message.String(), -1) {
			if err := s.file(fmt.Sprintf("%s/%d.xml", found[1], s.Files), func(w io.Writer) error {
				_, err := io.WriteString(w, found[0])
				return err
			}); err != nil {
				t.Fatal(err)
			}
		}
	}
	validateAll(t, s, map[string]int{"head.001": 15, "sese.024": 14, "sese.025": 1})
}

func TestACashStatementNamesItsServicerDatesAndCounterparties(t *testing.T) {
	type entry struct {
		Value    string `xml:"ValDt>Dt"`
		Debtor   string `xml:"NtryDtls>TxDtls>RltdPties>Dbtr>Pty>Nm"`
		Creditor string `xml:"NtryDtls>TxDtls>RltdPties>Cdtr>Pty>Nm"`
	}
	var cash struct {
		Created  string  `xml:"BkToCstmrStmt>Stmt>CreDtTm"`
		Servicer string  `xml:"BkToCstmrStmt>Stmt>Acct>Svcr>FinInstnId>Othr>Id"`
		Entries  []entry `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	parse(t, written(t), "camt.053.xml", &cash)
	const day = "2027-01-15" // That of the cycles, since only the first movement has a time.
	entries := []entry{{"2027-01-16", "", "bob"}, {day, "", ""}, {day, "", ""}, {day, "bob", ""}, {day, "", "KORVANE"}}
	if got := slices.Compact(cash.Entries); cash.Created != "2027-01-16T09:05:00.000Z" || cash.Servicer != "KORVANE" || !slices.Equal(got, slices.Compact(entries)) {
		t.Errorf("got %+v", cash)
	}
}

func TestAQueuedTradeIsPendingBeforeItsSettlementDate(t *testing.T) {
	s := &Statement{Source: history{}, Network: written(t).Network, AsOf: 1}
	o := &client.Outcome{Identity: protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob"}, Terms: protocol.Terms{ISIN: bond, Quantity: 1, Cash: 1}}
	o.Status = client.Status{State: client.Carried, Cycle: 1, Reason: protocol.OverMandate}
	o.SettlementDate = s.nextDay(1).AddDays(2)
	var message strings.Builder
	if err := s.AdviseOutcome(&message, o, late); err != nil || !strings.Contains(message.String(), "<Pdg>") {
		t.Errorf("it should be pending: %v\n%s", err, &message)
	}
}

func TestATradeFailsOnceItsSettlementDateIsOver(t *testing.T) {
	s := &Statement{Source: history{}, Network: written(t).Network}
	o := &client.Outcome{Identity: protocol.Identity{TradeDate: cast.Today, Buyer: member, Seller: "bob"}, Terms: protocol.Terms{ISIN: bond, Quantity: 1, Cash: 1}}
	o.Status = client.Status{State: client.Carried, Cycle: 1}
	o.SettlementDate = s.nextDay(1)
	for asOf, want := range map[uint64]string{1: "<Pdg>", s.Network.Due(s.Network.Cutoff(2).Add(24 * time.Hour)): "<Flng>"} {
		var message strings.Builder
		s.AsOf = asOf
		if err := s.AdviseOutcome(&message, o, late); err != nil || !strings.Contains(message.String(), want) {
			t.Errorf("%s is wanted as of cycle %d: %v\n%s", want, asOf, err, &message)
		}
	}
}
