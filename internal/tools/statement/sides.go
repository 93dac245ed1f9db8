package statement

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// WriteUnmatched writes a sese.024 that says why one of the member's sides is unmatched now. It needs no Period.
func (s *Statement) WriteUnmatched(status client.SideStatus) error {
	o := &client.Outcome{Identity: status.Identity, Terms: status.Terms, BuyerReference: status.Reference, SellerReference: status.Reference}
	o.SettlementDate = cmp.Or(o.SettlementDate, o.TradeDate)
	why := string(protocol.Unmatched)
	if status.Differs != 0 {
		why = fmt.Sprintf("%s: the other side differs in %s", why, status.Differs)
	}
	hash, t := sha256.Sum256(status.Append(nil)), s.trade(o)
	return s.file(fmt.Sprintf("sese.024/unmatched/%X.xml", hash[:16]), func(w io.Writer) error {
		return newDocument(w, "sese.024.001.12", "SctiesSttlmTxStsAdvc").finish(
			tree("TxId", t.ownID, when(o.TradeID != "" && fits(o.TradeID, 35), leaf("CmonId", o.TradeID))),
			tree("MtchgSts/Umtchd/Rsn", leaf("Cd/Cd", status.Code()), leaf("AddtlRsnInf", why)),
			tree("TxDtls", t.account, t.security, s.quantity("SttlmQty/Qty", o.ISIN, o.Quantity), s.price("SttlmAmt", o),
				s.intendedDate(o), t.date, t.direction, t.payment, t.kind, t.receiver, t.deliverer),
			supplement("Side", leaf("Reference", status.Reference), when(o.TradeID != "", leaf("TradeId", o.TradeID)), leaf("Buyer", o.Buyer), leaf("Seller", o.Seller),
				s.exactQuantity(o.ISIN, o.Quantity), s.money("Cash", o.Cash)))
	})
}
