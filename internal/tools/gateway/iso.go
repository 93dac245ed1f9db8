package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/internal/tools/iso20022"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

// SetParty lets just these BICs, LEIs and account numbers stand for a member. By says who does this, for the log.
func SetParty(ctx context.Context, s *store.Store, by, member string, codes []string) error {
	fault, err := store.Set(ctx, s, func(tx *store.Tx) error {
		directory, _ := tx.Parties()
		for _, code := range codes {
			if other := directory[code]; other != "" && other != member {
				return fmt.Errorf("%s stands for %q already", code, other)
			}
			directory[code] = member
		}
		if err := iso20022.Directory(directory).Check(); err != nil {
			return err
		}
		for _, code := range codes { // A later copy of the folder may have given one to another member.
			for _, spelling := range iso20022.Spellings(code) {
				tx.RemoveCode(spelling)
			}
		}
		tx.SetParty(member, codes)
		tx.Log(by, "set-party", "", fmt.Sprintf("%q is %q", member, codes))
		return nil
	})
	return errors.Join(err, fault)
}

// statement returns a writer of messages for the firm, and the directory by which it names parties.
func (g *Gateway) statement(ctx context.Context) (*statement.Statement, iso20022.Directory, error) {
	var listed []string
	directory, err := store.View(ctx, g.store, func(tx *store.Tx) (all iso20022.Directory) {
		all, listed = tx.Parties()
		return all
	})
	return &statement.Statement{Source: g.firm, Network: g.client.Network(), BICs: directory.BICs(listed), Safekeeping: directory.SafekeepingIDs(listed)}, directory, err
}

// SetDefaultTolerance gives a tolerance to each buyer's sese.023 that names none. It is an amount, or "t2s". Call this before [Gateway.Serve].
func (g *Gateway) SetDefaultTolerance(text string) error {
	net := g.client.Network()
	if strings.EqualFold(text, "t2s") && net.Currency.Code == "EUR" {
		g.tolerances = [2]uint64{2_00, 25_00}
		return nil
	}
	amount, err := ParseMoney(net, "tolerance", text)
	if err != nil || amount > protocol.MaxTolerance {
		return fmt.Errorf("%.40q is no tolerance: give an amount with all its decimal places, up to %s, or in euros t2s", text, Money(net, protocol.MaxTolerance))
	}
	g.tolerances = [2]uint64{amount, amount}
	return nil
}

// giveDefaultTolerance is for a buyer's message that names none. A repeat keeps what the first had, whatever the default was then.
func (g *Gateway) giveDefaultTolerance(t *gw.Trade, cash uint64, first *store.Entry) {
	if first != nil {
		in, _ := instructionOf(first) // What cannot be read is not repeated.
		t.Tolerance = in.GetSide().GetTolerance()
		if proto.Equal(t, in.GetSide()) {
			return
		}
	}
	t.Tolerance = Money(g.client.Network(), g.tolerances[0])
	if cash > 100_000_00 {
		t.Tolerance = Money(g.client.Network(), g.tolerances[1])
	}
}

// earliestTradeDate is that of a new side, by the gateway's own calendar. The network goes by its schedule, which may have
// run ahead. So its refusal of a date is not final alone.
func (g *Gateway) earliestTradeDate() time.Time {
	return g.client.Network().EarliestTradeDate(protocol.DateOf(g.now())).Midnight()
}

// checkDates refuses a new message whose trade date is too old, or which names a closed day, before anything is signed.
func (g *Gateway) checkDates(side *protocol.Obligation) error {
	net, earliest := g.client.Network(), g.earliestTradeDate()
	fault := &iso20022.Refusal{Reference: side.Side.Reference, Side: side.SideID()}
	// Only the network knows whether the other side of a forward trade still waits.
	mayMatch := net.IsForward(side.TradeDate, side.SettlementDate) && protocol.DateOf(g.now()) <= side.SettlementDate.AddDays(protocol.MaxDays)
	switch closed := net.ClosedDateIn(&side.Timing); {
	case side.TradeDate.Midnight().Before(earliest) && !mayMatch:
		fault.Path = "TradDtls/TradDt"
		fault.Code = "DTRD"
		fault.Why = fmt.Sprintf("%s: the earliest trade date for a new instruction is %s", protocol.StaleTradeDate, earliest.Format(time.DateOnly))
	case closed != 0:
		fault.Path = map[bool]string{true: "TradDtls/SttlmDt", false: "TradDtls/LateDlvryDt"}[closed == side.SettlementDate]
		fault.Code = "DDAT"
		fault.Why = fmt.Sprintf("%s: %s is closed, and the next open day is %s", protocol.NotASettlementDay, dateText(closed), dateText(net.AddOpenDays(closed, 1)))
	default:
		return nil
	}
	return fault
}

// finalIfStale makes a refusal of the result of a side that was signed, if both the network and the calendar find its date too old.
func (g *Gateway) finalIfStale(t *gw.Trade, r *gw.Result) *gw.Result {
	date, err := time.Parse(time.DateOnly, t.GetTradeDate())
	if err != nil || r.Outcome != provisional || r.Reason != string(protocol.StaleTradeDate) || !date.Before(g.earliestTradeDate()) {
		return r
	}
	return &gw.Result{Reference: r.Reference, Outcome: refused, Reason: r.Reason, Advice: "It is not saved, and its trade date is too old."}
}

// parameters refuses a query that has any but these, so that a misspelt one cannot vanish.
func parameters(r *http.Request, known ...string) (url.Values, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, refuse(badField, "The query cannot be read: %.100v.", err)
	}
	for name, values := range query {
		if !slices.Contains(known, name) || len(values) > 1 {
			return nil, refuse(badField, "The parameter %.40q is repeated, or is not %s.", name, strings.Join(known, " or "))
		}
	}
	return query, nil
}

// asFirstRead keeps a repeat from becoming a second side, if the folder has it from a release that went by its declared encoding alone.
func (g *Gateway) asFirstRead(ctx context.Context, reader iso20022.Reader, message []byte, read iso20022.Instruction) (iso20022.Instruction, error) {
	if reference := read.Side.Side.Reference; utf8.RuneCountInString(reference) == len(reference) {
		return read, nil
	}
	reader.Charset = ""
	declared, _ := reader.Read(bytes.TrimPrefix(message, []byte("\ufeff"))) // What cannot be read has no reference.
	e, err := g.entry(ctx, declared.Side.Side.Reference)
	if e != nil {
		declared.Fingerprint = read.Fingerprint
		read = declared
	}
	return read, err
}

// standing returns the status of a side's trade. Until it has matched, that has just the side's own hold.
func (f *finding) standing() client.Status {
	status := f.trade.Status
	if f.side.State == client.Unmatched && (f.side.Hold || !f.side.HoldTold && f.maker != nil && f.maker.entry.Hold) {
		status.OnHoldBy = f.side.From
	}
	return status
}

// refuseMessage calls it a duplicate if its reference is in use. It may be a repeat of one that was good before the parties' ids
// changed, and a plain rejection would have the sender book again what is going to settle.
func (g *Gateway) refuseMessage(ctx context.Context, w io.Writer, s *statement.Statement, key []byte, fault *iso20022.Refusal) error {
	reference, why := fault.Reference, encode(&gw.Result{Reason: fault.Code, Advice: fault.Error()})
	lasting := fault.Path != "" && reference != ""
	old, err := commit(ctx, g, func(tx *store.Tx) *store.Entry {
		old := tx.Entry(reference)
		if old == nil && lasting {
			tx.Refuse(key, why) // The cause can pass, and by then the firm may have booked it anew.
		}
		return old
	})
	if err != nil {
		return err
	}
	if old != nil {
		fault.Code = duplicateCode
		fault.Why = clauses(errReferenceReused.Error(), fault.Why)
	}
	g.store.Later(ctx, func(tx *store.Tx) { tx.Log(callerOf(ctx).Name, store.TurnedAway, fault.Reference, fault.Error()) })
	return s.AdviseRefusal(w, fault)
}

// refusedBefore returns the refusal that a message has had, if any.
func refusedBefore(tx *store.Tx, key []byte, reference string) error {
	earlier := tx.Refusal(key)
	if earlier == nil {
		return nil
	}
	r := resultOf(&store.Entry{Result: earlier})
	return &iso20022.Refusal{Reference: reference, Code: r.Reason, Why: "The same was refused before, so it needs a new TxId. " + r.Advice}
}

const duplicateCode = "REFE"

func adviseUnsaved(w io.Writer, s *statement.Statement, r *gw.Result) (int, error) {
	why := clauses(r.Outcome, r.Reason, r.Advice)
	switch r.Outcome {
	case refused, declined, cancelled:
		fault := statement.RefusalOf(r.Reference, protocol.Reason(r.Reason))
		fault.Why = why
		if r.Reason == string(referenceReused) {
			fault.Code = duplicateCode
		}
		return http.StatusUnprocessableEntity, s.AdviseRefusal(w, fault)
	case store.Closed:
		return http.StatusConflict, s.AdvisePending(w, r.Reference, why)
	case store.AwaitingApproval, store.Withheld:
		return http.StatusAccepted, s.AdvisePending(w, r.Reference, why)
	case forgotten:
		return 0, check(protocol.Forgotten)
	}
	return http.StatusServiceUnavailable, s.AdvisePending(w, r.Reference, why)
}

// advise writes a sese.025 for an instruction whose trade has settled, and otherwise a sese.024.
func (g *Gateway) advise(ctx context.Context, w *xmlReply, r *http.Request) (int, error) {
	query, err := parameters(r, "reference", "part", "header")
	if err != nil {
		return 0, err
	}
	f := g.form()
	t := g.target(f, &gw.Target{Reference: query.Get("reference")})
	if f.err != nil {
		return 0, f.err
	}
	g, err = g.holder(ctx, "", t.own)
	if err != nil {
		return 0, err
	}
	found, record, err := g.find(ctx, t)
	if err != nil {
		return 0, err
	}
	s, _, err := g.statement(ctx)
	if query.Has("header") {
		s.Header = &statement.Header{ID: rand.Text(), Created: time.Now()}
	}
	switch in := record.Instruction; {
	case err != nil:
	case in.GetSide() == nil && in.GetTrade() == nil, g.isVenue():
		err = refuse(badField, "reference must name a member's side or trade.")
	case found.forgotten():
		err = check(protocol.Forgotten)
	case found.saved():
		err = g.adviseTrade(ctx, w, s, found, query.Get("part"))
	case found.side.State != "" && found.side.State != client.Unknown:
		err = s.AdviseSide(w, found.side, found.standing())
	default:
		_, err = adviseUnsaved(w, s, g.finalIfStale(in.GetSide(), record.Result))
	}
	return http.StatusOK, err
}

func (g *Gateway) outcomeOf(found *finding) *client.Outcome {
	o := &client.Outcome{Identity: found.id, Terms: found.trade.Terms, Status: found.trade.Status}
	own, other := g.referencesOf(o)
	*own = found.maker.entry.Reference
	*other = found.side.Match.Reference
	return o
}

func (g *Gateway) adviseTrade(ctx context.Context, w io.Writer, s *statement.Statement, found *finding, part string) (err error) {
	o := g.outcomeOf(found)
	if parts := found.trade.Parts; parts != nil || part != "" {
		number, _ := strconv.Atoi(part) // What is no number gives 0.
		if number < 1 || number > len(parts) {
			return refuse(protocol.NoSuchPart, "Give part just for a shaped trade or a repo. This one has %d parts.", len(parts))
		}
		o.Status = parts[number-1].Status
		o.Terms = found.trade.Terms.Parts()[number-1]
		o.PartOf = found.trade.Terms.PartOf(number - 1)
	}
	if o.Leg() == protocol.CloseLeg {
		o.Identity = o.ForLeg(protocol.CloseLeg)
		o.BuyerReference, o.SellerReference = o.SellerReference, o.BuyerReference
	}
	if !o.Final() {
		// A status is as of the cycle that last changed it, and this is about the present.
		o.OnHoldBy = found.trade.OnHoldBy
		o.CancellationRequestedBy = found.trade.CancellationRequestedBy
		if o.HeldBy != 0 && o.OnHoldBy == 0 {
			o.Reason = released
		}
		o.HeldBy = o.OnHoldBy
		s.AsOf, err = g.client.LastCommitted(ctx)
		if err != nil {
			return err
		}
	}
	var applied [len(protocol.Groups)]time.Time
	if o.State == client.Settled {
		for _, ledger := range protocol.Ledgers {
			times, err := g.firm.Finality(ctx, ledger, o.Cycle, o.Cycle)
			if err != nil {
				return err
			}
			applied[ledger] = times[0]
		}
	}
	return s.AdviseOutcome(w, o, statement.Final(applied[protocol.TitleNet], applied[protocol.ReserveLedger]))
}
