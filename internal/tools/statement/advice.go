package statement

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/iso20022"
	"korvane.example/korvane/protocol"
)

// These write one message about one instruction. They need no Period and no Dir.

// A Header says what a head.001 has beside its parties and the kind of message.
type Header struct {
	// ID is the BizMsgIdr. It may have 35 characters.
	ID      string
	Created time.Time
}

// newMessage is newDocument, but puts the statement's Header first if it has one, and both in an envelope.
func (s *Statement) newMessage(w io.Writer, schema, root string) *document {
	d := newXML(w)
	if s.Header != nil {
		d.begin(tree("Envelope").with("xmlns", supplementSpace))
		d.add(tree("AppHdr", s.institution("Fr/FIId", issuer), s.institution("To/FIId", s.Source.Name()), leaf("BizMsgIdr", s.Header.ID),
			leaf("MsgDefIdr", schema), leaf("CreDt", timestamp(s.Header.Created))).with("xmlns", standardSpace+"head.001.001.02"))
	}
	return d.beginDocument(schema, root)
}

// AdviseOutcome writes a sese.025 for an obligation that settled, in a cycle that was final at the time given, and otherwise a sese.024.
func (s *Statement) AdviseOutcome(w io.Writer, o *client.Outcome, final time.Time) error {
	switch o.State {
	case client.Settled:
		return s.confirmation(w, o, final)
	case client.Pending, client.Waiting, client.Carried, client.Rejected:
		return s.statusAdvice(w, o)
	}
	return fmt.Errorf("no sese.024 can say that the trade %q is %s", o.TradeID, o.State)
}

// AdviseRefusal writes a sese.024 that rejects an instruction.
func (s *Statement) AdviseRefusal(w io.Writer, r *iso20022.Refusal) error {
	return s.newMessage(w, "sese.024.001.12", "SctiesSttlmTxStsAdvc").finish(
		tree("TxId", ownID(r.Reference)), reason("PrcgSts/Rjctd/Rsn", r.Code, r.Error()),
		supplement("Refusal", when(r.Path != "", leaf("Path", r.Path)), leaf("Why", r.Why)))
}

// AdvisePending writes a sese.024 for an instruction that the network has not yet saved or refused.
func (s *Statement) AdvisePending(w io.Writer, reference, why string) error {
	return s.newMessage(w, "sese.024.001.12", "SctiesSttlmTxStsAdvc").finish(tree("TxId", ownID(reference)), reason("PrcgSts/PdgPrcg/Rsn", "OTHR", why))
}

// RefusalOf returns the network's refusal of a side, for [Statement.AdviseRefusal].
func RefusalOf(reference string, why protocol.Reason) *iso20022.Refusal {
	code := map[protocol.Reason]string{
		protocol.SideChanged: "REFE", protocol.SideExists: "IIND", protocol.Conflict: "IIND", protocol.StaleTradeDate: "DTRD", protocol.FutureTradeDate: "DTRD",
		protocol.TooLate: "LATE", protocol.NotASettlementDay: "DDAT", protocol.SecurityDelisted: "DSEC", protocol.UnknownSecurity: "DSEC", protocol.UnknownMember: "ICAG",
	}[why]
	return &iso20022.Refusal{Reference: reference, Code: cmp.Or(code, "OTHR"), Why: fmt.Sprintf("%s: %s", why, why.Advice())}
}

// AdviseSide writes a sese.024 that says how one of the member's own sides stands, and any trade that it has become.
func (s *Statement) AdviseSide(w io.Writer, status client.SideStatus, now client.Status) error {
	o := &client.Outcome{Identity: status.Identity, Terms: status.Terms, Status: now, BuyerReference: status.Reference, SellerReference: status.Reference}
	o.SettlementDate = cmp.Or(o.SettlementDate, o.TradeDate)
	var state, matching, trade element
	switch status.State {
	case client.Unmatched:
		why := string(protocol.Unmatched)
		if status.Differs != 0 {
			why = fmt.Sprintf("%s: the other side differs in %s", why, status.Differs)
		}
		state = processing(o)
		matching = reason("MtchgSts/Umtchd/Rsn", status.Code(), why)
	case client.Matched:
		o.Cash = status.Match.Cash
		state = processing(o)
		matching = matched
		trade = leaf("MktInfrstrctrTxId", Reference(&status.Trade))
	case client.Withdrawn:
		state = reason("PrcgSts/Canc/Rsn", "CANI", string(protocol.SideWithdrawn))
	case client.Expired:
		state = reason("PrcgSts/Canc/Rsn", "CANS", string(protocol.SideExpired))
	case client.Conflict:
		return s.AdviseRefusal(w, RefusalOf(status.Reference, protocol.Conflict))
	default:
		return fmt.Errorf("no sese.024 can say that the side %q is %s", status.Reference, cmp.Or(string(status.State), string(status.Reason)))
	}
	t := s.trade(o)
	d := s.newMessage(w, "sese.024.001.12", "SctiesSttlmTxStsAdvc")
	d.add(tree("TxId", t.ownID, trade, t.commonID), state, matching,
		when(now.OnHoldBy != 0, reason("SttlmSts/Pdg/Rsn", holdCode(now.OnHoldBy, status.From), string(protocol.Held))))
	if o.ISIN == "" {
		return d.finish() // A side that was withdrawn before it came has no terms.
	}
	return d.finish(
		tree("TxDtls", t.account, t.security, s.quantity("SttlmQty/Qty", o.ISIN, o.Quantity), s.price("SttlmAmt", o),
			lastDay(o), s.intendedDate(o), t.date, t.direction, t.payment, t.kind, t.receiver, t.deliverer),
		supplement("Side", leaf("Reference", status.Reference), when(o.TradeID != "", leaf("TradeId", o.TradeID)), leaf("Buyer", o.Buyer), leaf("Seller", o.Seller),
			s.exactQuantity(o.ISIN, o.Quantity), s.money("Cash", o.Cash), when(o.Kind != protocol.Sale, leaf("Kind", o.Kind.String())), s.closeOf(o.Timing)))
}

var matched = tree("MtchgSts/Mtchd")

// processing is for an instruction that was accepted, and has not been cancelled.
func processing(o *client.Outcome) element {
	switch {
	case o.Final():
		return reason("PrcgSts/AckdAccptd/Rsn", "OTHR", "ALREADY_ENDED: the trade has settled, or some of its parts have, so ask for its sese.025")
	case o.CancellationRequestedBy != 0:
		return reason("PrcgSts/PdgCxl/Rsn", "CONF", fmt.Sprintf("%s: by %s", protocol.CancellationRequested, o.CancellationRequestedBy))
	}
	return leaf("PrcgSts/AckdAccptd/NoSpcfdRsn", "NORE")
}

// reason cuts words that are too long. Only a refusal's can be, and its supplement has them whole.
func reason(path, code, why string) element {
	return tree(path, leaf("Cd/Cd", code), leaf("AddtlRsnInf", fmt.Sprintf("%.*s", maxReason, why)))
}

// ownID gives the member's own reference, or the standard's word for none. A trade id never stands in for it:
// others choose those, and a back office closes the instruction that this element names.
func ownID(id string) element {
	if id == "" || !fits(id, 35) {
		id = "NONREF"
	}
	return leaf("AcctOwnrTxId", id)
}

// party names a member by its BIC, if that is known.
func (s *Statement) party(path, member string) element {
	if bic := s.BICs[member]; bic != "" {
		return leaf(path+"/AnyBIC", bic)
	}
	return partyID(path, member)
}

// institution is party, in the form that headers and cash messages have.
func (s *Statement) institution(path, name string) element {
	if bic := s.BICs[name]; bic != "" {
		return leaf(path+"/FinInstnId/BICFI", bic)
	}
	return tree(path+"/FinInstnId", leaf("Nm", name), tree("Othr", leaf("Id", accountID(name)), leaf("Issr", issuer)))
}
