package statement

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"strings"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// parts splits cents that have too many digits into the whole units of currency, which have 17, and the rest.
func parts(cents uint64) []uint64 {
	if cents <= maxAmount || cents%100 == 0 {
		return []uint64{cents}
	}
	return []uint64{cents - cents%100, cents % 100}
}

// cashStatement writes a camt.053.
func (s *Statement) cashStatement(ctx context.Context, w io.Writer) error {
	b, err := s.open(ctx, protocol.ReserveLedger)
	if err != nil {
		return err
	}
	id, member := s.id("camt.053", s.First, s.Last), s.Source.Name()
	d := newDocument(w, "camt.053.001.08", "BkToCstmrStmt")
	d.add(tree("GrpHdr", leaf("MsgId", id), leaf("CreDtTm", s.cutoff(s.Last))))
	d.begin(tree("Stmt", leaf("Id", id), tree("FrToDt", leaf("FrDtTm", s.cutoff(s.First-1)), leaf("ToDtTm", s.cutoff(s.Last))),
		tree("Acct", leaf("Id/Othr/Id", accountID(member)), leaf("Ccy", s.Network.Currency.Code), leaf("Ownr/Nm", member))))

	balance := func(code string, cycle uint64, held []client.Balance) {
		var cents uint64
		for _, cash := range held {
			cents += cash.Amount
		}
		split := parts(cents)
		for i, part := range split {
			d.add(tree("Bal", tree("Tp", leaf("CdOrPrtry/Cd", code), when(len(split) > 1, leaf("SubTp/Prtry", fmt.Sprintf("PART %d OF 2", i+1)))),
				s.money("Amt", part), side(true), leaf("Dt/DtTm", s.cutoff(cycle))))
		}
	}
	if balance("OPBD", s.First-1, b.opening); s.Interim {
		balance("ITBD", s.Last, b.closing)
	} else {
		balance("CLBD", s.Last, b.closing)
	}

	var cycle uint64
	var entries int // of that cycle
	if err := s.eachMovement(ctx, b, func(m client.Movement) error {
		if m.Cycle != cycle {
			cycle, entries = m.Cycle, 0
		}
		split := parts(uint64(max(m.Amount, -m.Amount)))
		for i, part := range split {
			entries++
			note := describe(m)
			if len(split) > 1 {
				note += fmt.Sprintf(", part %d of 2", i+1)
			}
			d.add(tree("Ntry", when(m.ID != "" && fits(m.ID, 35), leaf("NtryRef", m.ID)), s.money("Amt", part), side(m.Amount > 0),
				leaf("Sts/Cd", "BOOK"), leaf("BookgDt/DtTm", s.cutoff(cycle)), leaf("AcctSvcrRef", s.id("entry", cycle, entries)),
				tree("BkTxCd/Prtry", leaf("Cd", strings.ToUpper(m.Kind)), leaf("Issr", issuer)), leaf("AddtlNtryInf", note)))
		}
		return d.err
	}); err != nil {
		return err
	}
	return d.finish()
}

func describe(m client.Movement) string {
	switch {
	case m.ID == "":
		return fmt.Sprintf("%s of cycle %d", m.Kind, m.Cycle)
	case m.Counterparty == "":
		return m.Kind + " " + m.ID
	case m.Amount > 0:
		return m.Kind + " " + m.ID + " from " + m.Counterparty
	}
	return m.Kind + " " + m.ID + " to " + m.Counterparty
}

// custodyReport writes a semt.002. That has only closing balances, so each has a
// supplement that leads up to it. A security is there if it was held or moved.
func (s *Statement) custodyReport(ctx context.Context, w io.Writer) error {
	b, err := s.open(ctx, protocol.TitleNet)
	if err != nil {
		return err
	}
	type holding struct {
		opening, closing uint64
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
		of(balance.Asset).opening = balance.Amount
	}
	for _, balance := range b.closing {
		of(balance.Asset).closing = balance.Amount
	}
	if err := s.eachMovement(ctx, b, func(m client.Movement) error {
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
	d.add(onlyPage, tree("StmtGnlDtls", leaf("StmtId", s.id("semt.002", s.First, s.Last)), leaf("StmtDtTm/DtTm", s.cutoff(s.Last)),
		leaf("Frqcy/Cd", frequency), leaf("UpdTp/Cd", "COMP"), leaf("StmtBsis/Cd", "SETT"),
		leaf("ActvtyInd", fmt.Sprint(len(holdings) > 0)), leaf("SubAcctInd", "false")),
		tree("SfkpgAcct", leaf("Id", accountID(s.Source.Name())), leaf("Nm", s.Source.Name())))
	for _, isin := range slices.Sorted(maps.Keys(holdings)) {
		h := holdings[isin]
		story := []element{leaf("Opening", number(h.opening))}
		for _, kind := range slices.Sorted(maps.Keys(h.moved)) {
			story = append(story, leaf("Moved", h.moved[kind].String()).with("by", kind))
		}
		d.add(tree("BalForAcct", leaf("FinInstrmId/ISIN", isin),
			tree("AggtBal", leaf("ShrtLngInd", "LONG"), quantity("Qty/Qty/Qty", h.closing)), supplement("Holding", story...)))
	}
	return d.finish()
}
