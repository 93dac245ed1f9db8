package statement

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/servicing"
	"korvane.example/korvane/protocol"
)

// parts splits an amount of cash that has too many digits. It gives the whole major units, which have fewer,
// and then the rest. In a currency without decimals it gives up to ten amounts that are as large as can be.
func (s *Statement) parts(minorUnits uint64) (parts []uint64) {
	unit := s.Network.Currency.MajorUnit()
	for minorUnits > maxAmount {
		part := min(minorUnits/unit, maxAmount) * unit
		parts = append(parts, part)
		minorUnits -= part
	}
	if minorUnits > 0 || parts == nil {
		parts = append(parts, minorUnits)
	}
	return parts
}

// cashStatement writes a camt.053.
func (s *Statement) cashStatement(ctx context.Context, w io.Writer) error {
	b, err := s.open(ctx, protocol.ReserveLedger)
	if err != nil {
		return err
	}
	id, member := s.periodID("camt.053"), s.Source.Name()
	from, to := s.appliedAt(b.ledger, s.First-1), s.appliedAt(b.ledger, s.Last)
	opened, closed := s.asOf("Dt", s.First-1, from), s.asOf("Dt", s.Last, to)
	created := cmp.Or(timestamp(to), s.cutoff(s.Last))
	d := newDocument(w, "camt.053.001.08", "BkToCstmrStmt")
	d.add(tree("GrpHdr", leaf("MsgId", id), leaf("CreDtTm", created)))
	d.begin(tree("Stmt", leaf("Id", id), leaf("CreDtTm", created),
		when(!from.IsZero() && !to.IsZero(), tree("FrToDt", leaf("FrDtTm", timestamp(from)), leaf("ToDtTm", timestamp(to)))),
		tree("Acct", leaf("Id/Othr/Id", accountID(member)), leaf("Ccy", s.Network.Currency.Code), leaf("Ownr/Nm", member), s.institution("Svcr", issuer))))

	balance := func(kind, at element, amount uint64) {
		split := s.parts(amount)
		for i, part := range split {
			d.add(tree("Bal", tree("Tp", kind, when(len(split) > 1, leaf("SubTp/Prtry", fmt.Sprintf("PART %d OF %d", i+1, len(split))))),
				s.money("Amt", part), side(true), at))
		}
	}
	// The standard's codes are OP for opening, CL for closing or IT for interim, and then BD for booked or AV for available.
	balances := func(moment string, at element, held []client.Balance) {
		var cash client.Balance
		if len(held) > 0 {
			cash = held[0]
		}
		balance(leaf("CdOrPrtry/Cd", moment+"BD"), at, cash.Amount)
		balance(leaf("CdOrPrtry/Cd", moment+"AV"), at, cash.Available())
		balance(leaf("CdOrPrtry/Prtry", moment+" PLEDGED"), at, cash.Pledged)
	}
	balances("OP", opened, b.opening)
	if s.Interim {
		balances("IT", closed, b.closing)
	} else {
		balances("CL", closed, b.closing)
	}

	var cycle uint64
	var entries int // of that cycle
	if err := s.eachMovement(ctx, b, func(m client.Movement, _ client.Balance) error {
		if m.Amount == 0 {
			return nil // A pledge or a release books nothing.
		}
		if m.Cycle != cycle {
			cycle = m.Cycle
			entries = 0
		}
		split := s.parts(uint64(max(m.Amount, -m.Amount)))
		for i, part := range split {
			entries++
			note := describe(m)
			if len(split) > 1 {
				note += fmt.Sprintf(", part %d of %d", i+1, len(split))
			}
			d.add(tree("Ntry", when(m.ID != "" && fits(m.ID, 35), leaf("NtryRef", m.ID)), s.money("Amt", part), side(m.Amount > 0),
				leaf("Sts/Cd", "BOOK"), when(!m.Applied.IsZero(), leaf("BookgDt/DtTm", timestamp(m.Applied))), leaf("ValDt/Dt", s.dateOf(m.Cycle, m.Applied)),
				leaf("AcctSvcrRef", s.id("entry", cycle, entries)), transactionCode(m),
				counterparty(m), leaf("AddtlNtryInf", note)))
		}
		return d.err
	}); err != nil {
		return err
	}
	return d.finish()
}

// counterparty names the other member in an entry, or the service for a cycle's net leg. A deposit or a withdrawal has none.
func counterparty(m client.Movement) element {
	name, role := m.Counterparty, "Cdtr"
	if m.Kind == "settlement" {
		name = issuer
	}
	if m.Amount > 0 {
		role = "Dbtr"
	}
	return when(name != "", tree("NtryDtls/TxDtls/RltdPties", leaf(role+"/Pty/Nm", name), when(m.Counterparty != "", leaf(role+"Acct/Id/Othr/Id", accountID(name)))))
}

// couponOf returns the coupon that a movement's payer says that it pays, if any.
func couponOf(m client.Movement) (isin string, due protocol.Date, ok bool) {
	isin, due, ok = servicing.CouponOf(m.ID)
	return isin, due, ok && m.Kind == "transfer" && m.Asset == protocol.CashName
}

// transactionCode has the service's own code for an entry. A coupon also has the standard's, for interest on securities in custody.
func transactionCode(m client.Movement) element {
	_, _, isCoupon := couponOf(m)
	return tree("BkTxCd", when(isCoupon, tree("Domn", leaf("Cd", "SECU"), tree("Fmly", leaf("Cd", "CUST"), leaf("SubFmlyCd", "INTR")))),
		tree("Prtry", leaf("Cd", strings.ToUpper(m.Kind)), leaf("Issr", issuer)))
}

func describe(m client.Movement) string {
	what := m.Kind + " " + m.ID
	if isin, due, ok := couponOf(m); ok {
		what = fmt.Sprintf("coupon of %s due %s, %s", isin, due.Midnight().Format(time.DateOnly), what)
	}
	switch {
	case m.ID == "":
		return fmt.Sprintf("%s of cycle %d", m.Kind, m.Cycle)
	case m.Counterparty == "":
		return what
	case m.Amount > 0:
		return what + " from " + m.Counterparty
	}
	return what + " to " + m.Counterparty
}

// custodyReport writes a semt.002. That has only closing balances, so each has a
// supplement that leads up to it. A security is there if it was held or moved.
func (s *Statement) custodyReport(ctx context.Context, w io.Writer) error {
	b, err := s.open(ctx, protocol.TitleNet)
	if err != nil {
		return err
	}
	type holding struct {
		opening, closing client.Balance
		moved            map[string]*big.Int // by kind
	}
	holdings := map[string]*holding{}
	of := func(isin string) *holding {
		if holdings[isin] == nil {
			holdings[isin] = &holding{moved: map[string]*big.Int{}}
		}
		return holdings[isin]
	}
	for _, balance := range b.opening {
		of(balance.Asset).opening = balance
	}
	for _, balance := range b.closing {
		of(balance.Asset).closing = balance
	}
	if err := s.eachMovement(ctx, b, func(m client.Movement, _ client.Balance) error {
		if m.Amount == 0 {
			return nil // A pledge or a release books nothing.
		}
		sum, moved := big.NewInt(m.Amount), of(m.Asset).moved
		if before := moved[m.Kind]; before != nil {
			sum.Add(sum, before)
		}
		moved[m.Kind] = sum
		return nil
	}); err != nil {
		return err
	}

	frequency := "INDA"
	if s.Day != 0 && !s.Interim {
		frequency = "DAIL"
	}
	d := newDocument(w, "semt.002.001.11", "SctiesBalCtdyRpt")
	d.add(onlyPage, tree("StmtGnlDtls", leaf("StmtId", s.periodID("semt.002")), s.asOf("StmtDtTm", s.Last, s.appliedAt(b.ledger, s.Last)),
		leaf("Frqcy/Cd", frequency), leaf("UpdTp/Cd", "COMP"), leaf("StmtBsis/Cd", "SETT"),
		leaf("ActvtyInd", fmt.Sprint(len(holdings) > 0)), leaf("SubAcctInd", "false")),
		tree("SfkpgAcct", leaf("Id", s.safekeepingID()), leaf("Nm", s.Source.Name())))
	for _, isin := range slices.Sorted(maps.Keys(holdings)) {
		h := holdings[isin]
		story := []element{leaf("Opening", number(h.opening.Amount))}
		for _, kind := range slices.Sorted(maps.Keys(h.moved)) {
			story = append(story, leaf("Moved", h.moved[kind].String()).with("by", kind))
		}
		story = append(story, s.exactQuantity(isin, h.closing.Amount), leaf("Pledged", number(h.closing.Pledged)))
		d.add(tree("BalForAcct", securityID(isin),
			tree("AggtBal", leaf("ShrtLngInd", "LONG"), s.quantity("Qty/Qty/Qty", isin, h.closing.Amount)),
			tree("AvlblBal", leaf("ShrtLngInd", "LONG"), s.quantity("Qty/Qty", isin, h.closing.Available())),
			s.quantity("NotAvlblBal/Qty", isin, h.closing.Pledged),
			when(h.closing.Pledged > 0, tree("BalBrkdwn", leaf("SubBalTp/Cd", "PLED"), s.quantity("Qty/Qty/Qty", isin, h.closing.Pledged))),
			supplement("Holding", story...)))
	}
	return d.finish()
}
