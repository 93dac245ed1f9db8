package statement

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"time"
	"unicode/utf8"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/iso20022"
	"korvane.example/korvane/internal/tools/servicing"
	"korvane.example/korvane/protocol"
)

// eachMessage writes a file for each outcome that is wanted, in a folder for each cycle.
func (s *Statement) eachMessage(ctx context.Context, format string, selection client.Selection, wanted func(*client.Outcome) bool, write func(io.Writer, *client.Outcome) error) error {
	return s.eachPage(ctx, selection, func(page client.Page) error {
		if s.Name != nil {
			if err := s.Name(ctx, page.Outcomes); err != nil {
				return err
			}
		}
		for i := range page.Outcomes {
			if o := &page.Outcomes[i]; wanted(o) {
				name := fmt.Sprintf("%s/cycle-%d/%s.xml", format, o.Cycle, obligationReference(o))
				if err := s.file(name, func(w io.Writer) error { return write(w, o) }); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// A trade is the elements that both messages about an obligation have. Each part of a shaped trade
// is a settlement transaction of its own, and the trade is the pool that they are in.
type trade struct {
	ownID, reference, commonID, pool, date, security, account, direction, payment, kind, deliverer, receiver, exact element
}

func (s *Statement) trade(o *client.Outcome) trade {
	reference := o.BuyerReference
	if o.Seller == s.Source.Name() {
		reference = o.SellerReference
	}
	return trade{
		ownID: ownID(reference), reference: leaf("MktInfrstrctrTxId", obligationReference(o)),
		commonID: when(o.TradeID != "" && fits(o.TradeID, 35), leaf("CmonId", o.TradeID)),
		pool:     when(o.PartOf.Part > 0, leaf("PoolId", Reference(new(o.Trade())))),
		date:     leaf("TradDt/Dt/Dt", midnight(o.TradeDate).Format(time.DateOnly)), security: securityID(o.ISIN),
		account: leaf("SfkpgAcct/Id", s.safekeepingID()), direction: direction(o.Buyer == s.Source.Name()),
		payment: paymentType(o.Kind.HasCash()), kind: s.transactionType(o),
		deliverer: s.party("DlvrgSttlmPties/Pty1/Id", o.Seller), receiver: s.party("RcvgSttlmPties/Pty1/Id", o.Buyer),
		exact: supplement("Obligation", leaf("TradeId", o.TradeID), leaf("Buyer", o.Buyer), leaf("Seller", o.Seller),
			s.exactQuantity(o.ISIN, o.Quantity), s.money("Cash", o.Cash), leaf("Cycle", number(o.Cycle)), s.partOf(o), when(o.Venue != "", leaf("Venue", o.Venue)),
			when(reference != "", leaf("Reference", reference)), when(o.Kind != protocol.Sale, leaf("Kind", o.Kind.String())), s.closeOf(o.Timing),
			when(isRedemption(o), leaf("Event", "redemption"))),
	}
}

func isRedemption(o *client.Outcome) bool {
	_, ok := servicing.RedemptionOf(o.Identity, o.Terms)
	return ok
}

// paymentType says whether a delivery is against payment or free.
func paymentType(paid bool) element {
	if paid {
		return leaf("Pmt", "APMT")
	}
	return leaf("Pmt", "FREE")
}

// transactionType gives a payment alone a code of the service's own, since the network is not told what it is for.
// Both legs of a repo or of a loan of bonds have the code that says which party the member is.
func (s *Statement) transactionType(o *client.Outcome) element {
	if o.HasClose() && o.Kind.HasQuantity() {
		return leaf("SttlmParams/SctiesTxTp/Cd", iso20022.FinancingCode(o.Kind, new(o.Trade()).PartyOf(s.Source.Name())))
	}
	if isRedemption(o) {
		return leaf("SttlmParams/SctiesTxTp/Cd", "CORP")
	}
	if o.Kind == protocol.PaymentAlone {
		return tree("SttlmParams/SctiesTxTp/Prtry", leaf("Id", iso20022.PaymentAlone), leaf("Issr", issuer))
	}
	return leaf("SttlmParams/SctiesTxTp/Cd", "TRAD")
}

// closeOf is what a supplement says of a repo's close.
func (s *Statement) closeOf(t protocol.Timing) element {
	if !t.HasClose() {
		return element{}
	}
	return tree("Close", leaf("Time", timestamp(t.CloseTime())), s.money("Cash", t.CloseCash), leaf("LastDay", midnight(t.OfPart(1).LastDay).Format(time.DateOnly)))
}

// partOf is what a supplement says of the whole trade, if the obligation is only a part of it.
func (s *Statement) partOf(o *client.Outcome) element {
	p := o.PartOf
	if p.Part == 0 {
		return element{}
	}
	return tree("PartOf", leaf("Part", number(uint64(p.Part))), leaf("Parts", number(uint64(p.Parts))),
		s.exactQuantity(o.ISIN, p.TradeQuantity), s.money("Cash", p.TradeCash))
}

// price leaves out an amount that has too many digits. It is in the supplement. A free delivery has none.
func (s *Statement) price(path string, o *client.Outcome) element {
	return when(o.Kind.HasCash() && o.Cash <= maxAmount, tree(path, s.money("Amt", o.Cash), side(o.Seller == s.Source.Name())))
}

// confirmation writes a sese.025 for an obligation that settled.
func (s *Statement) confirmation(w io.Writer, o *client.Outcome, final time.Time) error {
	t := s.trade(o)
	effective := leaf("FctvSttlmDt/Dt/DtTm", timestamp(final))
	if final.IsZero() {
		effective = tree("FctvSttlmDt/DtCd", leaf("Id", "UKWN"), leaf("Issr", issuer))
	}
	return s.newMessage(w, "sese.025.001.11", "SctiesSttlmTxConf").finish(
		tree("TxIdDtls", t.ownID, t.reference, t.direction, t.payment, t.commonID, t.pool),
		tree("TradDtls", t.date, s.intendedDate(o), effective),
		t.security, tree("QtyAndAcctDtls", s.quantity("SttldQty/Qty", o.ISIN, o.Quantity), t.account),
		t.kind, t.deliverer, t.receiver, s.price("SttldAmt", o), t.exact)
}

// statusAdvice writes a sese.024 for an obligation that has not settled.
func (s *Statement) statusAdvice(w io.Writer, o *client.Outcome) error {
	t, untried := s.trade(o), o.State == client.Pending
	return s.newMessage(w, "sese.024.001.12", "SctiesSttlmTxStsAdvc").finish(
		tree("TxId", t.ownID, t.reference, t.commonID), when(untried || o.CancellationRequestedBy != 0 && !o.Final(), processing(o)), when(untried, matched), s.status(o),
		tree("TxDtls", t.pool, t.account, t.security, s.quantity("SttlmQty/Qty", o.ISIN, o.Quantity), s.price("SttlmAmt", o),
			lastDay(o), s.intendedDate(o), t.date, t.direction, t.payment, t.kind, t.receiver, t.deliverer),
		t.exact)
}

// lastDay is for a sese.024. It has only a last day that the parties gave.
func lastDay(o *client.Outcome) element {
	return when(o.Terms.LastDay != 0, leaf("LateDlvryDt/Dt", midnight(o.Terms.LastDay).Format(time.DateOnly)))
}

// intendedDate is the settlement date, or else the cut-off of the first cycle.
func (s *Statement) intendedDate(o *client.Outcome) element {
	if o.SettlementDate != 0 {
		return leaf("SttlmDt/Dt/Dt", midnight(o.SettlementDate).Format(time.DateOnly))
	}
	return leaf("SttlmDt/Dt/DtTm", s.cutoff(o.FirstCycle))
}

// status says that a carried obligation is failing, or pending while it can still settle on its settlement date. To the standard, one that was
// accepted and will never settle is not rejected but cancelled.
func (s *Statement) status(o *client.Outcome) element {
	short, why := o.Shortfall, string(o.Reason)
	if short.Member != "" {
		why = s.describeShortfall(short, o.Reason)
	}
	path, code := "PrcgSts/Canc/Rsn", "CANS"
	switch own, cash := short.Member == s.Source.Name(), short.Asset == protocol.CashName; {
	case o.Reason == protocol.Cancelled:
		code = "CANI"
	case o.State == client.Pending && o.OnHoldBy != 0, o.State == client.Waiting && o.OnHoldBy != 0:
		return reason("SttlmSts/Pdg/Rsn", holdCode(o.OnHoldBy, o.PartyOf(s.Source.Name())), string(protocol.Held))
	case o.State == client.Pending:
		return leaf("SttlmSts/Pdg/NoSpcfdRsn", "NORE")
	case o.State == client.Waiting:
		path = "SttlmSts/Pdg/Rsn"
		code = "FUTU"
		why = "waiting for its settlement date"
	case o.State == client.Carried && o.HeldBy != 0:
		path = "SttlmSts/Flng/Rsn"
		code = holdCode(o.HeldBy, o.PartyOf(s.Source.Name()))
		why = string(protocol.Held)
	case o.State == client.Carried && short == (client.Shortfall{}):
		path = "SttlmSts/Flng/Rsn"
		code = "OTHR"
		why = cmp.Or(why, string(protocol.NettingBudget))
	case o.State == client.Carried && short.KnockOn:
		path = "SttlmSts/Flng/Rsn"
		code = "LINK"
	case o.State == client.Carried && short.Asset == "":
		path = "SttlmSts/Flng/Rsn"
		code = "OTHR"
	case o.State == client.Carried:
		path = "SttlmSts/Flng/Rsn"
		code = map[[2]bool]string{{true, true}: "MONY", {true, false}: "LACK", {false, true}: "CMON", {false, false}: "CLAC"}[[2]bool{own, cash}]
	}
	if o.State == client.Carried && s.nextDay(max(o.Cycle, s.AsOf)) <= o.SettlementDate {
		path = "SttlmSts/Pdg/Rsn"
	}
	return reason(path, code, why)
}

// maxReason is how many characters the standard allows for the words of a reason.
const maxReason = 210

// describeShortfall gives the member and the security by their ids in the message, if their names are too long together.
func (s *Statement) describeShortfall(short client.Shortfall, why protocol.Reason) string {
	if why != protocol.CloseFailed {
		why = protocol.Shortfall
	}
	words := func() string {
		amount := fmt.Sprintf("%d units of %s", short.ShortfallAmount, short.Asset)
		if short.Asset == protocol.CashName {
			amount = s.Network.Currency.Format(short.ShortfallAmount)
		}
		return fmt.Sprintf("%s: %s", why, short.Describe(amount))
	}
	if utf8.RuneCountInString(words()) > maxReason {
		short.Member = accountID(short.Member)
		short.Asset = accountID(short.Asset)
	}
	return words()
}

// nextDay returns the day on which the following cycle was due to close when a cycle was cut. Like the council, it
// leaves out a later repair of the schedule, which would otherwise change a statement that has been written.
func (s *Statement) nextDay(cycle uint64) protocol.Date {
	net := s.Network
	length := time.Duration(net.Elapsed(cycle+1)-net.Elapsed(cycle)) * time.Millisecond
	return protocol.DateOf(net.Cutoff(cycle).Add(length))
}

// holdCode says whether the reader holds an obligation, or its counterparty, or both.
func holdCode(heldBy, reader protocol.Party) string {
	switch heldBy {
	case protocol.BothParties:
		return "BOTH"
	case reader:
		return "PREA"
	}
	return "PRCY"
}

// A net is what a member gains in one security in one cycle, and in cash for it. Either may pass 64 bits.
type net struct{ units, cash big.Int }

// obligationReports writes a secl.010 for each cycle in which the member's settled obligations come to anything.
func (s *Statement) obligationReports(ctx context.Context) error {
	nets := map[string]*net{}
	var amount big.Int
	return s.eachPage(ctx, client.Selection{}, func(page client.Page) error {
		for i := range page.Outcomes {
			o := &page.Outcomes[i]
			if o.State != client.Settled {
				continue
			}
			if nets[o.ISIN] == nil {
				nets[o.ISIN] = new(net)
			}
			n := nets[o.ISIN]
			units := int64(o.Quantity)
			cash := -int64(o.Cash)
			if o.Seller == s.Source.Name() {
				units = -units
				cash = -cash
			}
			n.units.Add(&n.units, amount.SetInt64(units))
			n.cash.Add(&n.cash, amount.SetInt64(cash))
		}
		if len(page.Outcomes) > 0 {
			return nil
		}
		defer clear(nets)
		maps.DeleteFunc(nets, func(_ string, n *net) bool { return n.units.Sign() == 0 && n.cash.Sign() == 0 })
		if len(nets) == 0 {
			return nil
		}
		cycle := page.Next.Cycle - 1
		return s.file(fmt.Sprintf("secl.010/cycle-%d.xml", cycle), func(w io.Writer) error { return s.obligationReport(w, cycle, nets) })
	})
}

func (s *Statement) obligationReport(w io.Writer, cycle uint64, nets map[string]*net) error {
	d := newDocument(w, "secl.010.001.03", "SttlmOblgtnRpt")
	d.add(tree("RptParams", leaf("RptId", s.id("secl.010", cycle)), s.asOf("RptDtAndTm", cycle, s.finalAt(cycle))), onlyPage, partyID("ClrMmb", s.Source.Name()))
	d.begin(tree("RptDtls"))
	day := s.dateOf(cycle, s.finalAt(cycle))
	for _, isin := range slices.Sorted(maps.Keys(nets)) {
		n := nets[isin]
		receives, isPaid := n.units.Sign() >= 0, n.cash.Sign() >= 0
		for part := 1; n.units.Sign() != 0 || n.cash.Sign() != 0; part++ {
			units, cash := s.quantity("Qty", isin, takePart(&n.units)), tree("SttlmAmt", s.money("Amt", takePart(&n.cash)), side(isPaid))
			d.add(tree("SttlmOblgtnDtls", leaf("SttlmOblgtnId", s.id("net", cycle, isin, part)), securityID(isin),
				leaf("IntnddSttlmDt/Dt/DtTm", s.cutoff(cycle)), units, cash, leaf("PlcOfTrad/Tp/Cd", "VARI"), leaf("Pmt", "APMT"),
				tree("AddtlSttlmOblgtnDtls", units, cash, leaf("SttlmDt", day), direction(receives), leaf("Pmt", "APMT"))))
		}
	}
	return d.finish()
}

// takePart moves a number towards zero by as much as one field can hold, and returns how much that was.
func takePart(n *big.Int) uint64 {
	part := big.NewInt(maxAmount * int64(n.Sign()))
	if n.CmpAbs(part) < 0 {
		part.Set(n)
	}
	n.Sub(n, part)
	return part.Abs(part).Uint64()
}
