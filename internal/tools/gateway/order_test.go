package gateway

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"google.golang.org/protobuf/encoding/protojson"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const (
	largePayment = `"transfer": {"to": "Bob", "asset": "CASH", "amount": "500.00"}`
	parties      = `"tradeDate": "20270104", "buyer": "Ada", "seller": "Bob"`
)

// row has the trade id T.
func row(kind, cash string, more ...string) string {
	return strings.Replace(side(1, cash), `"side": {`, fmt.Sprintf(`%q: {%s, `, kind, strings.Join(append(more, `"tradeId": "T"`), ", ")), 1)
}

// giveAll takes pairs of a reference and a kind.
func (f *fixture) giveAll(pairs ...string) {
	f.Helper()
	var all []string
	for i := 0; i < len(pairs); i += 2 {
		all = append(all, fmt.Sprintf(`{"reference": %q, %s}`, pairs[i], pairs[i+1]))
	}
	f.ask("all", "Instruct", `{"instructions": [`+strings.Join(all, ",")+`]}`, 200)
}

func (f *fixture) recorded(reference, outcome string) {
	f.Helper()
	if e, err := f.entry(f.Context(), reference); e == nil || e.Outcome != outcome {
		f.Errorf("%s is recorded as %+v, and not as %s: %v", reference, e, outcome, err)
	}
}

func TestAChangeMayComeBeforeItsTarget(t *testing.T) {
	f := start(t)
	f.giveAll("end", `"cancel": {"reference": "P"}`, "hold", `"hold": {"reference": "Q"}`, "P", largePayment, "Q", largePayment)
	f.recorded("end", noted)
	f.recorded("P", cancelled)
	f.ask(Approve, "Approve", `{"reference": "Q"}`, 200, "withheld")

	f.give("early", `"cancel": {"reference": "R"}`, "provisional")
	f.give("R", strings.Replace(largePayment, "500", "5", 1), "cancelled")
	f.give("wait", `"hold": {"reference": "S"}`, "provisional")
	f.give("S", strings.Replace(largePayment, "500", "5", 1), "withheld")
	f.give("early", `"cancel": {"reference": "R"}`, "noted")
	f.recorded("R", cancelled)
	f.signatures(0, 2)
}

func TestAReleaseBeforeItsTargetLeavesThatOnesOwnHold(t *testing.T) {
	f := start(t)
	f.give("go", `"release": {"reference": "W"}`, "provisional")
	f.give("W", row("trade", "1.00", `"hold": true`), "withheld")
	f.ask(Read, "ListOpen", `{"outcome": "withheld"}`, 200, "onHold")
	f.give("go", `"release": {"reference": "W"}`, "refused", "OVERTAKEN")
	f.signatures(0, 0)
}

func TestEveryNameReachesAnUnsentSide(t *testing.T) {
	f := start(t)
	f.give("S", row("side", "500.00", `"hold": true`), "awaiting_approval")
	f.ask(Read, "ListOpen", "{}", 200, "onHold")
	f.giveAll("hold", `"hold": {"reference": "S"}`, "release", `"release": {"tradeId": "T", `+parties+`}`)
	f.recorded("hold", refused)
	if _, text := f.post(procedures+"ListOpen", "{}", 200, "Authorization", "Bearer "+f.tokens[Read]); strings.Contains(text, "onHold") {
		t.Errorf("a released side is shown on hold: %s", text)
	}
	f.give("end", `"cancel": {"reference": "S", `+parties+`}`, "noted")
	f.recorded("S", cancelled)
	f.give("stray", `"cancel": {"reference": "other", `+parties+`}`, "provisional")
}

func TestAProvisionalChangeCanBeCancelled(t *testing.T) {
	f := start(t)
	f.give("hold", `"hold": {"reference": "S"}`, "provisional")
	f.give("release", `"release": {"reference": "S"}`, "provisional")
	f.give("never mind", `"cancel": {"reference": "release"}`, "noted")
	f.give("release", `"release": {"reference": "S"}`, "cancelled")
	f.give("hold", `"hold": {"reference": "S"}`, "provisional")
}

func TestACancelledTradeIsNotSentByItsRepeat(t *testing.T) {
	f := start(t)
	f.give("W", row("trade", "1.00"), `"unknown"`)
	f.give("end", `"cancel": {"reference": "W"}`, "noted")
	f.give("W", row("trade", "1.00"), "cancelled")
	f.signatures(1, 1)
}

// A gateway starts from the genesis, which lacks a payee that a motion has admitted.
func TestNoNameIsBelievedUnknownBeforeTheAmendmentsAreRead(t *testing.T) {
	f := start(t)
	f.give("P", `"transfer": {"to": "Newco", "asset": "CASH", "amount": "1.00"}`, `"unknown"`)
	f.give("end", `"cancel": {"reference": "P"}`, `"unknown"`)
	e, err := f.entry(t.Context(), "P")
	f.must(err)
	f.finish(f.byItself(t.Context()), []*order{f.orderOf(e)})
	f.recorded("P", store.Stopped)
}

func TestARefusalOutlastsItsCause(t *testing.T) {
	f := start(t)
	f.give("A", row("trade", "500.00"), "awaiting_approval")
	f.give("B", row("trade", "500.00"), "refused", "TRADE_REPEATED")
	f.ask(Approve, "Decline", `{"reference": "A"}`, 200, "declined")
	f.give("B", row("trade", "500.00"), "refused", "TRADE_REPEATED")
	f.give("C", row("trade", "500.00"), "awaiting_approval")
}

func TestAnOutageLosesNoPlaceInTheOrder(t *testing.T) {
	f := start(t, func(g *protocol.Genesis) { g.Venues = []protocol.VenueInfo{{Name: "XAMS", Limit: 10}} })
	f.network = f.firm // It does not answer.
	f.giveAll("stop", `"revokeMandate": "XAMS"`, "hold", `"hold": {"tradeId": "T", `+parties+`}`, "new", `"transfer": {"to": "Newco", "asset": "CASH", "amount": "1.00"}`)
	for _, reference := range []string{"stop", "hold", "new"} {
		f.recorded(reference, store.Unknown)
	}
}

func TestMidnightBringsNewSumsAndApprovesNothing(t *testing.T) {
	f := start(t)
	f.give("A", side(1, "60.00"), `"unknown"`)
	f.give("B", side(2, "60.00"), "awaiting_approval")
	f.ahead.Store(int64(12 * time.Hour))
	f.give("A", side(1, "60.00"), `"unknown"`)
	f.give("B", side(2, "60.00"), "awaiting_approval")
	f.give("C", side(3, "99.99"), `"unknown"`)
	f.ask(Read, "GetInfo", "{}", 200, "99.99")
}

// A countingNetwork applies every transfer, and counts its calls.
type countingNetwork struct {
	emptyNetwork
	calls atomic.Int64
}

func (n *countingNetwork) Trades(ctx context.Context, ids ...protocol.Identity) ([]client.Trade, error) {
	n.calls.Add(1)
	return n.emptyNetwork.Trades(ctx, ids...)
}

func (*countingNetwork) SignTransaction(*protocol.Transaction) error { return nil }

func (n *countingNetwork) SubmitTransactions(context.Context, protocol.Group, ...protocol.Transaction) ([]client.Result, error) {
	n.calls.Add(1)
	return []client.Result{{Answered: true}}, nil
}

func TestManyHoldsShareOneRead(t *testing.T) {
	f, network := start(t), new(countingNetwork)
	f.network = network
	var holds []string
	for i := range 1000 {
		holds = append(holds, fmt.Sprint("H", i), fmt.Sprintf(`"hold": {"tradeId": "T%d", %s}`, i, parties))
	}
	f.giveAll(holds...)
	f.recorded("H999", provisional)
	if reads := network.calls.Load(); reads != 1 {
		t.Errorf("they took %d reads", reads)
	}
}

func TestWhatWasSavedBeforeARecoveryIsSentAgain(t *testing.T) {
	f, network := start(t), new(countingNetwork)
	f.network = network
	payment := strings.Replace(largePayment, "500", "5", 1)
	for epoch := range uint32(3) {
		f.recovered = func(g protocol.Group) uint32 { return map[protocol.Group]uint32{protocol.ReserveLedger: epoch}[g] }
		if epoch > 0 {
			f.ask(Read, "Find", `{"target": {"reference": "P"}}`, 200, `"unknown"`, "recovered")
		}
		f.give("P", payment, "saved")
		f.give("P", payment, "saved")
		if sent := network.calls.Load(); sent != int64(epoch)+1 {
			t.Errorf("after %d recoveries it has been sent %d times", epoch, sent)
		}
	}
}

func TestACancellationByTradeIDSparesWhatComesLater(t *testing.T) {
	f := start(t)
	for range 2 {
		f.giveAll("end", `"cancel": {"tradeId": "T", `+parties+`}`, "S", row("side", "500.00"))
		f.recorded("S", store.AwaitingApproval)
	}
}

func TestAHoldAppliesToWhatItsCallWouldSend(t *testing.T) {
	f := start(t)
	f.giveAll("hold", `"hold": {"reference": "P"}`, "P", strings.Replace(largePayment, "500", "5", 1), "W", row("trade", "1.00"), "end", `"cancel": {"reference": "W"}`)
	f.recorded("P", store.Withheld)
	f.recorded("W", cancelled)
	f.signatures(0, 1)
}

func TestASideIsSentAgainWithTheHoldThatHasComeSince(t *testing.T) {
	f := start(t)
	f.give("S", side(1, "1.00"), `"unknown"`)
	f.give("hold", `"hold": {"reference": "S"}`, "provisional")
	f.give("S", side(1, "1.00"), `"unknown"`)
	f.ask(Read, "ListOpen", "{}", 200, "onHold")

	f.give("W", row("trade", "1.00"), `"unknown"`)
	f.give("hold W", `"hold": {"reference": "W"}`, "provisional")
	f.give("W", row("trade", "1.00"), "provisional", "HELD")
	f.signatures(3, 0)
	f.give("release W", `"release": {"reference": "W"}`, "provisional")
	f.give("W", row("trade", "1.00"), `"unknown"`)
	f.signatures(4, 0)
}

func TestEntriesKeepTheKeysThatAnEarlierReleaseGoesBy(t *testing.T) {
	f := start(t)
	f.giveAll("W", row("trade", "500.00"), "hold", `"hold": {"reference": "W"}`)
	folder, err := sqlite3.Open(filepath.Join(f.dir, "gateway.db"))
	f.must(err)
	defer folder.Close()
	keys, _, err := folder.Prepare("SELECT trade FROM entries ORDER BY number")
	f.must(err)
	defer keys.Close()
	id := protocol.Identity{TradeDate: 20270104, Buyer: "Ada", Seller: "Bob", TradeID: "T"}
	for _, want := range []string{string(id.Append([]byte("t0 "))), "chold true reference W"} {
		if !keys.Step() || keys.ColumnText(0) != want {
			t.Errorf("got %q, want %q", keys.ColumnText(0), want)
		}
	}
}

func TestAVenueCanCancelWhatAwaitsApproval(t *testing.T) {
	f := start(t, func(g *protocol.Genesis) {
		g.Members[0].Name = "Cyd"
		g.Venues = []protocol.VenueInfo{{Name: "Ada", Limit: 10}}
	})
	f.give("W", strings.Replace(row("trade", "500.00"), "Ada", "Cyd", 1), "awaiting_approval")
	f.give("end", `"cancel": {"reference": "W"}`, "noted")
	f.recorded("W", cancelled)
}

func TestAHoldGetsInHoweverMuchIsUnderWay(t *testing.T) {
	f := start(t)
	f.must(f.underWay.Acquire(t.Context(), maxUnderWay))
	f.ask("all", "Instruct", `{"instructions": [{"reference": "R", "release": {"reference": "S"}}]}`, 503, "RETRY_LATER")
	f.give("hold", `"hold": {"reference": "S"}`, "provisional")
}

func TestPaddedAmountsJamNoPage(t *testing.T) {
	f := start(t)
	amount := strings.Repeat("0", 600_000) + "500.00"
	f.give("P", strings.Replace(largePayment, "500.00", amount, 1), "BAD_FIELD")
	// An earlier release has taken some.
	_, err := store.Update(t.Context(), f.store, func(tx *store.Tx) bool {
		for _, reference := range []string{"A", "B", "C"} {
			in := &gw.Instruction{Reference: reference, Kind: &gw.Instruction_Transfer{Transfer: &gw.Transfer{To: "Bob", Asset: "CASH", Amount: amount}}}
			e := &store.Entry{Reference: reference, Body: encode(in), Outcome: store.AwaitingApproval}
			tx.Add(e)
			tx.LogAdded(e, "")
		}
		return true
	})
	f.must(err)
	for _, method := range []string{"GetLog", "ListOpen"} {
		if _, text := f.post(procedures+method, "{}", 200, "Authorization", "Bearer "+f.tokens[Read]); len(text) < len(amount) || len(text) > 1<<20 {
			t.Errorf("a page of %s has %d bytes", method, len(text))
		}
	}
	f.ask(Approve, "Decline", `{"reference": "A"}`, 200, "declined")
}

type stalledKey struct{ until context.Context }

func (stalledKey) Public() [32]byte { return [32]byte{} }
func (k stalledKey) Sign([32]byte) (edsig.Signature, error) {
	<-k.until.Done()
	return edsig.Signature{}, k.until.Err()
}

func TestAStalledSignerDoesNotOutlastTheCall(t *testing.T) {
	f := start(t)
	references := []string{"S", "P"}
	f.giveAll("S", side(1, "1.00"), "P", strings.Replace(largePayment, "500", "5", 1))
	stalled, err := New(t.Context(), f.client, f.client.As("Ada", stalledKey{t.Context()}), f.store, time.Minute, f.log)
	f.must(err)
	stalled.sealer.notary = f.council
	var orders []*order
	for _, reference := range references {
		e, err := f.entry(t.Context(), reference)
		f.must(err)
		orders = append(orders, stalled.orderOf(e))
	}
	ctx, cancel := context.WithTimeout(f.withPoints(t.Context()), 200*time.Millisecond)
	defer cancel()
	stalled.carryOut(ctx, orders) // The key answers only once the test has ended.
	for _, o := range orders {
		if o.result.Outcome != store.Unknown {
			t.Errorf("%s is %v", o.Reference, o.result)
		}
	}
}

func TestAHoldThatASideHasCarriedCannotBeCancelled(t *testing.T) {
	f := start(t)
	f.give("S", side(1, "1.00"), `"unknown"`)
	f.give("hold", `"hold": {"reference": "S"}`, "provisional")
	f.give("S", side(1, "1.00"), `"unknown"`)
	f.give("never mind", `"cancel": {"reference": "hold"}`, "refused")
}

func TestAHoldByTradeIDIsNotNotedWhileASignatureIsAbout(t *testing.T) {
	f := start(t)
	f.give("W", row("trade", "1.00"), `"unknown"`)
	f.give("S", row("side", "500.00"), "awaiting_approval")
	f.give("hold", `"hold": {"tradeId": "T", `+parties+`}`, "provisional")
}

func TestAHoldFromAnOutageYieldsToALaterRelease(t *testing.T) {
	f := start(t)
	f.give("S", side(1, "500.00"), "awaiting_approval")
	answering := f.network
	f.network = f.firm
	f.give("hold", `"hold": {"reference": "S"}`, `"unknown"`)
	f.give("release", `"release": {"reference": "S"}`, `"unknown"`)
	f.network = answering
	f.give("hold", `"hold": {"reference": "S"}`, "OVERTAKEN")
	f.give("again", `"hold": {"reference": "S"}`, "noted")
	f.give("release", `"release": {"reference": "S"}`, "OVERTAKEN")
}

// A namesakeNetwork has an unmatched side under every name without a trade id, and notes what is withdrawn.
type namesakeNetwork struct {
	emptyNetwork
	withdrawn sync.Map
}

func (n *namesakeNetwork) SideStatus(ctx context.Context, ids ...protocol.SideID) ([]client.SideStatus, error) {
	all, err := n.emptyNetwork.SideStatus(ctx, ids...)
	for i := range all {
		if ids[i].TradeID == "" {
			all[i] = client.SideStatus{SideID: ids[i], State: client.Unmatched, Terms: protocol.Terms{Quantity: 14}}
		}
	}
	return all, err
}

func (n *namesakeNetwork) WithdrawSides(ctx context.Context, ids ...protocol.SideID) ([]client.Answer, error) {
	n.withdrawn.Store(ids[0].TradeID, true)
	return n.emptyNetwork.WithdrawSides(ctx, ids...)
}

func TestANameWithoutATradeIDMeansASideThatHasNoneFirst(t *testing.T) {
	f := start(t)
	network := &namesakeNetwork{emptyNetwork: emptyNetwork{f.firm, f.key}}
	f.network = network
	f.give("N", row("side", "1.00"), `"unknown"`)
	f.give("end", `"cancel": {"reference": "N", `+parties+`}`, "saved", "with no trade id")
	if _, ok := network.withdrawn.Load(""); !ok {
		t.Error("the side that was named is still live")
	}
}

type firstRelease struct{ emptyNetwork }

func (firstRelease) Trades(_ context.Context, ids ...protocol.Identity) ([]client.Trade, error) {
	return slices.Repeat([]client.Trade{{Status: client.Status{State: client.Pending, FirstCycle: 1}}}, len(ids)), nil
}

func TestACancelledTradeIsSentAgainToLearnTermsThatAreNotTold(t *testing.T) {
	f := start(t)
	f.network = firstRelease{}
	f.give("W", row("trade", "1.00"), `"unknown"`)
	f.give("end", `"cancel": {"reference": "W"}`, "jammed")
}

type pairedNetwork struct{ emptyNetwork }

func (pairedNetwork) Trades(context.Context, ...protocol.Identity) ([]client.Trade, error) {
	return []client.Trade{{Status: client.Status{State: client.Pending, FirstCycle: 1}, OwnReference: "S"}}, nil
}

func TestACancellationByAPairsIDOutlastsARecovery(t *testing.T) {
	f := start(t)
	f.give("S", side(1, "1.00"), `"unknown"`)
	f.store.Later(t.Context(), func(tx *store.Tx) {
		e := tx.Entry("S")
		setResult(e, &gw.Result{Outcome: saved})
		tx.Save(e)
	})
	empty := emptyNetwork{f.firm, f.key}
	f.network = pairedNetwork{empty}
	f.give("end", fmt.Sprintf(`"cancel": {"tradeId": %q, %s}`, protocol.PairID("S", "theirs"), parties))
	f.network = empty
	f.recovered = func(protocol.Group) uint32 { return 1 }
	f.give("S", side(1, "1.00"), "cancelled")
}

func TestWhatARecoveryHasLostIsListedAndBarredAgain(t *testing.T) {
	f := start(t)
	empty := f.network
	f.give("W", `"trade": {"tradeDate": "2027-01-04", "buyer": "Ada", "seller": "Bob", "isin": "XS0000000009", "quantity": 1, "cash": "1.00", "hold": true}`, "withheld")
	f.give("END", `"cancel": {"reference": "W"}`, "noted")
	f.network = new(countingNetwork)
	f.give("P", strings.Replace(largePayment, "500", "5", 1), "saved")
	f.signatures(0, 1)
	f.network = empty
	f.recovered = func(protocol.Group) uint32 { return 1 }
	f.ask(Read, "ListOpen", `{"outcome": "unknown"}`, 200, "incomplete")
	ctx := f.byItself(t.Context())
	if !f.sweep(ctx) || f.sweep(ctx) {
		t.Error("the sweep does not take one page")
	}
	f.ask(Read, "ListOpen", `{"outcome": "unknown"}`, 200, `"P"`, "recovered")
	f.ask(Read, "Find", `{"target": {"reference": "W"}}`, 200, "cancelled")
	f.signatures(0, 2)
}

// A withdrawnNetwork has had every side, and its withdrawal.
type withdrawnNetwork struct{ emptyNetwork }

func (withdrawnNetwork) SideStatus(_ context.Context, ids ...protocol.SideID) ([]client.SideStatus, error) {
	return []client.SideStatus{{SideID: ids[0], State: client.Withdrawn, Terms: protocol.Terms{ISIN: "XS0000000009", Quantity: 1, Cash: 500_00}}}, nil
}

func TestASideThatArrivedJustBeforeItsWithdrawalStaysCancelled(t *testing.T) {
	f := start(t)
	f.give("S", `"side": {"tradeDate": "2027-01-04", "buyer": "Ada", "seller": "Bob", "isin": "XS0000000009", "quantity": 1, "cash": "500.00"}`, "awaiting_approval")
	f.give("END", `"cancel": {"reference": "S"}`, "noted")
	f.network = withdrawnNetwork{}
	ctx := f.byItself(t.Context())
	found := &finding{target: target{own: "S"}}
	f.must(f.look(ctx, []*finding{found}))
	if r := f.reconsider(ctx, found.maker, found.shows(), false); r.Outcome != cancelled {
		t.Errorf("it is now %v", r)
	}
}

// A vetoingNetwork keeps the provisos of one trade.
type vetoingNetwork struct {
	emptyNetwork
	rows []protocol.Side
}

func (n *vetoingNetwork) Vetoes(_ context.Context, trades ...protocol.Obligation) (all []client.VetoStatus, _ error) {
	for _, o := range trades {
		s := protocol.VetoStatus{Version: uint64(len(n.rows))}
		for _, row := range n.rows {
			s.InForce = row.Proviso == protocol.Veto
			s.ReferenceUsed = s.ReferenceUsed || s.InForce && row.Reference == o.Side.Reference
		}
		all = append(all, client.VetoStatus{VetoStatus: s})
	}
	return all, nil
}

func (n *vetoingNetwork) SendProvisos(ctx context.Context, rows ...protocol.Obligation) ([]client.Answer, error) {
	for _, o := range rows {
		n.rows = append(n.rows, o.Side)
	}
	return n.emptyNetwork.SendProvisos(ctx, rows...)
}

func TestATradeThatWasLetInAgainStaysSoAfterARecovery(t *testing.T) {
	for name, byGateway := range map[string]bool{"by the gateway, whose word is lost": true, "by another desk": false} {
		t.Run(name, func(t *testing.T) {
			const trade = `"trade": {"tradeDate": "2027-01-04", "tradeId": "T", "buyer": "Ada", "seller": "Bob", "isin": "XS0000000009", "quantity": 1, "cash": "1.00"}`
			f := start(t)
			network := &vetoingNetwork{emptyNetwork: emptyNetwork{f.firm, f.key}}
			f.adjust = func() {
				f.network = network
				f.firm = f.client.As("Ada", edsig.NewKey([32]byte{1}))
			}
			f.whileStopped(func() {})
			f.give("W1", trade, "signed")
			f.give("END", `"cancel": {"reference": "W1"}`, "noted")
			if byGateway {
				f.give("W2", trade, "signed")
				network.rows = network.rows[:1]
			} else {
				network.rows = append(network.rows, protocol.Side{Proviso: protocol.LetIn})
			}
			f.recovered = func(protocol.Group) uint32 { return 1 }
			f.sweep(f.byItself(t.Context()))
			if last := network.rows[len(network.rows)-1]; last.Proviso != protocol.LetIn {
				t.Error("it is vetoed")
			}
			if !byGateway {
				return
			}
			f.give("W2", trade, "signed")
			network.rows = append(network.rows, protocol.Side{Proviso: protocol.Veto})
			f.recovered = func(protocol.Group) uint32 { return 2 }
			f.sweep(f.byItself(t.Context()))
			if last := network.rows[len(network.rows)-1]; last.Proviso != protocol.Veto {
				t.Error("another desk's later veto is lifted")
			}
		})
	}
}

// A correctedNetwork has matched the side "right" of the trade T, and has had every other withdrawn.
type correctedNetwork struct{ emptyNetwork }

func (correctedNetwork) SideStatus(_ context.Context, ids ...protocol.SideID) (all []client.SideStatus, _ error) {
	for _, id := range ids {
		s := client.SideStatus{SideID: id, State: client.Withdrawn, Terms: protocol.Terms{ISIN: "XS0000000009", Quantity: 1, Cash: 1_00}}
		if id.Reference == "right" {
			s.State, s.Trade, s.Terms.Cash = client.Matched, id.Identity, 2_00
			s.Match = protocol.Match{Cash: 2_00, Reference: "theirs"}
		}
		all = append(all, s)
	}
	return all, nil
}

func (correctedNetwork) Trades(context.Context, ...protocol.Identity) ([]client.Trade, error) {
	trade := client.Trade{Status: client.Status{State: client.Pending, FirstCycle: 1}, OwnReference: "right"}
	trade.Matched = true
	return []client.Trade{trade}, nil
}

func TestACancellationThatACorrectionFollowedOutlastsARecovery(t *testing.T) {
	const cancel = `"cancel": {"tradeId": "T", ` + parties + `}`
	f := start(t)
	save := func(reference, cash string) {
		f.give(reference, row("side", cash), `"unknown"`)
		f.store.Later(t.Context(), func(tx *store.Tx) {
			e := tx.Entry(reference)
			setResult(e, &gw.Result{Outcome: saved})
			tx.Save(e)
		})
	}
	save("wrong", "1.00")
	f.give("end", cancel, `"saved"`, "SIDE_WITHDRAWN")
	save("right", "2.00")
	f.network = correctedNetwork{emptyNetwork{f.firm, f.key}}
	f.recovered = func(protocol.Group) uint32 { return 1 }
	if !f.sweep(f.byItself(t.Context())) {
		t.Fatal("the sweep has failed")
	}
	f.recorded("end", saved)
	f.give("end", cancel, `"saved"`, "SIDE_WITHDRAWN")
}

// A forgetfulNetwork has the trade T, of one unit for 1.00, and has forgotten the date of every side but those that it lists.
type forgetfulNetwork struct {
	emptyNetwork
	trade client.Trade
	sides map[string]client.State
}

var oneForOne = protocol.Terms{ISIN: "XS0000000009", Quantity: 1, Cash: 1_00}

func (n *forgetfulNetwork) SideStatus(_ context.Context, ids ...protocol.SideID) (all []client.SideStatus, _ error) {
	for _, id := range ids {
		s := client.SideStatus{SideID: id, State: client.Forgotten}
		if state, remembered := n.sides[id.Reference]; remembered {
			s.State, s.Terms = state, oneForOne
		}
		if s.State == client.Matched {
			s.Trade, s.Match.Reference = id.Identity, "theirs"
		}
		all = append(all, s)
	}
	return all, nil
}

func (n *forgetfulNetwork) Trades(_ context.Context, ids ...protocol.Identity) ([]client.Trade, error) {
	return slices.Repeat([]client.Trade{n.trade}, len(ids)), nil
}

// keep gives a row for T, and has it answered as if the network had kept a side, or a whole trade had been signed.
func (f *fixture) keep(reference, kind string) {
	f.give(reference, row(kind, "1.00"), `"unknown"`)
	_, err := store.Update(f.Context(), f.store, func(tx *store.Tx) bool {
		e := tx.Entry(reference)
		setResult(e, map[string]*gw.Result{"side": kept(protocol.Unmatched), "trade": {Outcome: signed}}[kind])
		tx.Save(e)
		return true
	})
	f.must(err)
}

func TestASideThatNeverMatchedOwnsNoTradeOnceItIsForgotten(t *testing.T) {
	for name, c := range map[string]struct {
		signedBefore, cancelled, replaced bool
		remembered, told, want            string
	}{
		"its replacement is remembered": {replaced: true, remembered: "NEW", want: "NEW"},
		"its replacement is forgotten":  {replaced: true, want: "NEW"},
		"another desk's side is told":   {told: "desk"},
		"it was cancelled":              {cancelled: true},
		"a trade was signed beside it":  {signedBefore: true, cancelled: true, want: "WHOLE"},
		"nothing speaks against it":     {want: "OLD"},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			if c.signedBefore {
				f.keep("WHOLE", "trade")
			}
			f.keep("OLD", "side")
			if c.cancelled {
				f.give("X", `"cancel": {"reference": "OLD"}`, "SIDE_WITHDRAWN")
			}
			if c.replaced {
				f.keep("NEW", "side")
			}
			trade := client.Trade{Status: client.Status{State: client.Pending, FirstCycle: 1}, Terms: oneForOne, OwnReference: c.told}
			trade.Matched = !c.signedBefore
			f.network = &forgetfulNetwork{emptyNetwork: emptyNetwork{f.firm, f.key}, trade: trade, sides: map[string]client.State{c.remembered: client.Matched}}
			id := protocol.SideID{Identity: protocol.Identity{TradeDate: 20270104, Buyer: "Ada", Seller: "Bob", TradeID: "T"}, From: protocol.BuyerParty}
			found, _, err := f.find(f.withPoints(t.Context()), target{id: id})
			f.must(err)
			owner := ""
			if found.maker != nil {
				owner = found.maker.entry.Reference
			}
			if owner != c.want {
				t.Errorf("the trade belongs to %q", owner)
			}
		})
	}
}

func TestASideDoesNotWaitAgainOnceItsDateIsForgotten(t *testing.T) {
	for seen, want := range map[client.State]string{client.Matched: `"tradeId"`, client.Expired: "SIDE_EXPIRED", client.Unmatched: `"forgotten"`} {
		t.Run(string(seen), func(t *testing.T) {
			f := start(t)
			f.keep("S", "side")
			trade := client.Trade{Status: client.Status{State: client.Settled, FirstCycle: 1}, Terms: oneForOne}
			network := &forgetfulNetwork{emptyNetwork: emptyNetwork{f.firm, f.key}, trade: trade, sides: map[string]client.State{"S": seen}}
			f.network = network
			ctx := f.byItself(t.Context())
			_, _, err := f.find(ctx, target{own: "S"})
			f.must(err)
			_, err = store.Update(ctx, f.store, func(*store.Tx) bool { return true }) // This follows what is only written later.
			f.must(err)
			network.sides = nil
			_, record, err := f.find(ctx, target{own: "S"})
			f.must(err)
			if text := protojson.Format(record.Result); !strings.Contains(text, want) || strings.Contains(text, "UNMATCHED") {
				t.Errorf("it is now %s", text)
			}
		})
	}
}

func TestWhatWasSavedIsInDoubtOnceTheCounterfoilsAreMovedAside(t *testing.T) {
	f, network := start(t), new(countingNetwork)
	f.network = network
	f.give("P", strings.Replace(largePayment, "500", "5", 1), "saved")
	payment, err := f.entry(t.Context(), "P")
	f.must(err)
	ctx := f.byItself(t.Context())
	for i, moved := range []bool{false, true, false, true} {
		if moved {
			f.must(os.Rename(filepath.Join(f.dir, store.Counterfoils), filepath.Join(f.dir, fmt.Sprint("aside-", i))))
		}
		restarted, err := New(ctx, f.client, f.firm, f.store, time.Minute, f.log)
		f.must(err)
		restarted.network = network
		restarted.sealer.notary = f.council
		open, err := restarted.ListOpen(ctx, &gw.ListOpenRequest{})
		f.must(err)
		before := network.calls.Load()
		restarted.sendEarlier(ctx, []*order{restarted.orderOf(payment)})
		if sent := network.calls.Load() > before; sent != moved || moved && !open.Incomplete {
			t.Errorf("after start %d, the repeat is sent: %t; and the list is %v", i, sent, open)
		}
	}
}

func TestNoStatementNamesAnInstructionThatWasCancelled(t *testing.T) {
	for name, forgotten := range map[string]bool{"as the folder knows": false, "as only the network knows": true} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			network := &vetoingNetwork{emptyNetwork: emptyNetwork{f.firm, f.key}}
			f.network = network
			f.keep("W", "trade")
			outcomes := []client.Outcome{{Identity: protocol.Identity{TradeDate: 20270104, Buyer: "Ada", Seller: "Bob", TradeID: "T"}, Terms: oneForOne}}
			named := func() string {
				copied := slices.Clone(outcomes)
				f.must(f.nameOutcomes(t.Context(), copied))
				return copied[0].BuyerReference
			}
			before := named()
			if forgotten {
				network.rows = []protocol.Side{{Proviso: protocol.Veto, Reference: pseudonym("W")}, {Proviso: protocol.LetIn}}
			} else {
				f.give("END", `"cancel": {"reference": "W"}`, "noted")
				network.rows = nil // Its date is forgotten.
			}
			if after := named(); before != "W" || after != "" {
				t.Errorf("the trade was that of %q, and is now that of %q", before, after)
			}
		})
	}
}

// unsteadyLedgers give one answer to every read by id.
type unsteadyLedgers struct {
	emptyNetwork
	state client.State
	err   error
}

func (n unsteadyLedgers) Transactions(context.Context, protocol.Group, ...string) ([]client.TransactionStatus, error) {
	return []client.TransactionStatus{{State: n.state}}, n.err
}

func TestTheSweepPassesNoPaymentThatItCouldNotRead(t *testing.T) {
	for state, want := range map[client.State]string{client.Unknown: store.Unknown, client.Waiting: saved} {
		t.Run(string(state), func(t *testing.T) {
			f := start(t)
			f.network = new(countingNetwork)
			f.give("P", strings.Replace(largePayment, "500", "5", 1), "saved")
			f.recovered = func(protocol.Group) uint32 { return 1 }
			ctx := f.byItself(t.Context())
			f.network = unsteadyLedgers{err: context.DeadlineExceeded}
			f.sweep(ctx)
			f.ask(Read, "ListOpen", "{}", 200, "incomplete")
			f.network = unsteadyLedgers{state: state}
			if !f.sweep(ctx) {
				t.Error("the sweep does not go on")
			}
			f.recorded("P", want)
		})
	}
}

func TestATradeThatIsInDoubtKeepsItsReference(t *testing.T) {
	f := start(t)
	f.keep("SIGNED", "trade")
	both := &gw.Instruction{Reference: "BOTH", Kind: &gw.Instruction_Trade{Trade: &gw.Trade{
		TradeDate: "20270104", Buyer: "Ada", Seller: "Bob", TradeId: "T", Isin: oneForOne.ISIN, Quantity: 1, Cash: "1.00", CounterpartySignature: make([]byte, 64),
	}}}
	f.recovered = func(protocol.Group) uint32 { return 1 }
	owner, err := store.Update(t.Context(), f.store, func(tx *store.Tx) string {
		e := &store.Entry{Reference: "BOTH", Body: encode(both)} // An earlier release has saved it, and noted no claim.
		setResult(e, &gw.Result{Outcome: saved})
		tx.Add(e)
		o := f.orderOf(e)
		f.names(tx).resume(o)
		return f.names(tx).claimants(o.row.Identity)[0].entry.Reference
	})
	if f.must(err); owner != "BOTH" {
		t.Errorf("the best claim is that of %s", owner)
	}
}
