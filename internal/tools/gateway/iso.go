package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/internal/tools/iso20022"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

// SetParty lets just these BICs, LEIs and account numbers stand for a member. By says who does this, for the log.
func SetParty(ctx context.Context, s *store.Store, by, member string, codes []string) error {
	fault, err := store.Update(ctx, s, func(tx *store.Tx) error {
		directory := iso20022.Directory(tx.Parties())
		for _, code := range codes {
			if other := directory[code]; other != "" && other != member {
				return fmt.Errorf("%s stands for %q already", code, other)
			}
			directory[code] = member
		}
		if err := directory.Check(); err != nil {
			return err
		}
		tx.SetParty(member, codes)
		tx.Log(by, "set-party", "", fmt.Sprintf("%q is %q", member, codes))
		return nil
	})
	return errors.Join(err, fault)
}

// statement returns a writer of messages for the firm, and the directory by which it names parties.
func (g *Gateway) statement(ctx context.Context) (*statement.Statement, iso20022.Directory, error) {
	directory, err := store.View(ctx, g.store, func(tx *store.Tx) iso20022.Directory { return tx.Parties() })
	return &statement.Statement{Source: g.firm, Network: g.client.Network(), BICs: directory.BICs()}, directory, err
}

// usualTolerance is T2S's, which is given only in euros.
func usualTolerance(net *protocol.Network, cash uint64) uint64 {
	switch {
	case net.Currency.Code != "EUR":
		return 0
	case cash > 100_000_00:
		return 25_00
	}
	return 2_00
}

// takeMessage carries out a sese.023, writes a sese.024, and returns the HTTP status to go with it.
func (g *Gateway) takeMessage(ctx context.Context, w io.Writer, r *http.Request) (int, error) {
	message, err := io.ReadAll(io.LimitReader(r.Body, iso20022.MaxSize+1))
	if err != nil {
		return 0, err
	}
	s, directory, err := g.statement(ctx)
	if err != nil {
		return 0, err
	}
	reader := iso20022.Reader{Network: s.Network, Member: g.firm.Name(), Directory: directory}
	read, err := reader.Read(message)
	if fault, ok := errors.AsType[*iso20022.Refusal](err); ok && fault.Path != "" {
		// It may name a member or a security that is new.
		if err := g.client.Refresh(ctx); err != nil {
			return 0, fmt.Errorf("%s, unless an amendment has changed that: %w", fault.Error(), err)
		}
		s.Network = g.client.Network()
		reader.Network = s.Network
		read, err = reader.Read(message)
	}
	if read.MessageID != "" {
		s.Header = &statement.Header{ID: rand.Text(), Created: time.Now()}
	}
	if fault, ok := errors.AsType[*iso20022.Refusal](err); ok {
		return http.StatusUnprocessableEntity, g.refuseMessage(ctx, w, s, fault)
	} else if err != nil {
		return 0, err
	}

	side := read.Side
	t := tradeOf(s.Network, side.Identity, side.Terms)
	t.Hold = side.Side.Hold
	if side.Side.From == protocol.BuyerParty {
		t.Tolerance = cmp.Or(r.URL.Query().Get("tolerance"), Money(s.Network, usualTolerance(s.Network, side.Cash)))
	}
	source := fmt.Sprintf("%s\nOnly noted: %s", bytes.TrimSpace(textfile.Decode(message)), strings.Join(read.Noted, " "))
	results, err := g.instruct(ctx, []*gw.Instruction{{Reference: side.Side.Reference, Kind: &gw.Instruction_Side{Side: t}}}, source)
	if err != nil {
		return 0, err
	}
	if results[0].Outcome != saved {
		return adviseUnsaved(w, s, results[0])
	}
	sides, err := g.firm.SideStatus(ctx, side.SideID())
	if err != nil {
		return 0, err
	}
	return http.StatusOK, s.AdviseSide(w, sides[0])
}

// refuseMessage calls it a duplicate if its reference is in use. It may be a repeat of one that was good before the parties' ids
// changed, and a plain rejection would have the sender book again what is going to settle.
func (g *Gateway) refuseMessage(ctx context.Context, w io.Writer, s *statement.Statement, fault *iso20022.Refusal) error {
	old, err := g.entry(ctx, fault.Reference)
	if err != nil {
		return err
	}
	if old != nil {
		fault.Code = duplicateCode
		fault.Why = clauses(errReferenceReused.Error(), fault.Why)
	}
	g.store.Later(ctx, func(tx *store.Tx) { tx.Log(callerOf(ctx).Name, turnedAway, fault.Reference, fault.Error()) })
	return s.AdviseRefusal(w, fault)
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
	case store.AwaitingApproval, store.Withheld:
		return http.StatusAccepted, s.AdvisePending(w, r.Reference, why)
	case forgotten:
		return 0, check(protocol.Forgotten)
	}
	return http.StatusServiceUnavailable, s.AdvisePending(w, r.Reference, why)
}

// advise writes a sese.025 for an instruction whose trade has settled, and otherwise a sese.024.
func (g *Gateway) advise(ctx context.Context, w io.Writer, r *http.Request) (int, error) {
	f, query := g.form(), r.URL.Query()
	t := g.target(f, &gw.Target{Reference: query.Get("reference")})
	if f.err != nil {
		return 0, f.err
	}
	found, err := g.find(ctx, t)
	if err != nil {
		return 0, err
	}
	s, _, err := g.statement(ctx)
	if query.Has("header") {
		s.Header = &statement.Header{ID: rand.Text(), Created: time.Now()}
	}
	switch in := found.record.Instruction; {
	case err != nil:
	case in.GetSide() == nil && in.GetTrade() == nil, g.isVenue():
		err = refuse(badField, "reference must name a member's side or trade.")
	case found.forgotten():
		err = check(protocol.Forgotten)
	case found.trade.FirstCycle != 0:
		err = g.adviseTrade(ctx, w, s, &found, query.Get("part"))
	case found.side.State != "" && found.side.State != client.Unknown:
		err = s.AdviseSide(w, found.side)
	default:
		_, err = adviseUnsaved(w, s, found.record.Result)
	}
	return http.StatusOK, err
}

func (g *Gateway) adviseTrade(ctx context.Context, w io.Writer, s *statement.Statement, found *finding, part string) error {
	own, other := found.record.Instruction.Reference, found.side.Match.Reference
	o := &client.Outcome{Identity: found.id, Terms: found.trade.Terms, Status: found.trade.Status, BuyerReference: own, SellerReference: other}
	if o.Seller == g.firm.Name() {
		o.BuyerReference = other
		o.SellerReference = own
	}
	if parts := found.trade.Parts; parts != nil || part != "" {
		number, _ := strconv.Atoi(part) // What is no number gives 0.
		if number < 1 || number > len(parts) {
			return refuse(protocol.NoSuchPart, "Give part just for a shaped trade. This one has %d parts.", len(parts))
		}
		o.Status = parts[number-1].Status
		o.Terms = found.trade.Terms.Parts()[number-1]
		o.PartOf = found.trade.Terms.PartOf(number - 1)
	}
	if o.Kind == protocol.RepoClose {
		o.Identity = o.ForLeg(o.Kind)
		o.BuyerReference, o.SellerReference = o.SellerReference, o.BuyerReference
	}
	var final time.Time
	if o.State == client.Settled {
		for _, ledger := range protocol.Ledgers {
			times, err := g.firm.Finality(ctx, ledger, o.Cycle, o.Cycle)
			if err != nil {
				return err
			}
			if times[0].After(final) {
				final = times[0]
			}
		}
	}
	return s.AdviseOutcome(w, o, final)
}
