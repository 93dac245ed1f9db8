package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/credit"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// RunCredit lends and borrows for the firm itself, and for none of its accounts, until ctx ends. [Gateway.Serve] calls it.
func (g *Gateway) RunCredit(ctx context.Context) {
	loop := credit.Loop{Gateway: creditDesk{g: g}, Firm: creditReads{Handle: g.firm, client: g.client}, Store: g.store, Timeout: g.timeout, Now: g.now, Log: g.log}
	loop.Run(ctx)
}

type creditReads struct {
	*client.Handle
	client *client.Client
}

func (r creditReads) Network() *protocol.Network { return r.client.Network() }

func (r creditReads) Refresh(ctx context.Context) error { return r.client.Refresh(ctx) }

func (r creditReads) LastCommitted(ctx context.Context) (uint64, error) {
	return r.client.LastCommitted(ctx)
}

// A creditDesk gives instructions as any caller does, in the gateway's own name.
type creditDesk struct{ g *Gateway }

func (d creditDesk) Commit(ctx context.Context, write func(*store.Tx)) error {
	_, err := commit(ctx, d.g, func(tx *store.Tx) bool {
		write(tx)
		return true
	})
	return err
}

func (d creditDesk) Send(ctx context.Context, sides []protocol.Obligation) error {
	net, instructions := d.g.client.Network(), make([]*gw.Instruction, len(sides))
	for i := range sides {
		o := &sides[i]
		instructions[i] = &gw.Instruction{Reference: o.Side.Reference, Kind: &gw.Instruction_Side{Side: tradeOf(net, o.Identity, o.Terms)}}
	}
	return d.instruct(ctx, instructions)
}

func (d creditDesk) Cancel(ctx context.Context, references []string) error {
	instructions := make([]*gw.Instruction, len(references))
	for i, reference := range references {
		instructions[i] = &gw.Instruction{Reference: reference + "-lapsed", Kind: &gw.Instruction_Cancel{Cancel: &gw.Target{Reference: reference}}}
	}
	return d.instruct(ctx, instructions)
}

func (d creditDesk) instruct(ctx context.Context, instructions []*gw.Instruction) error {
	for some := range slices.Chunk(instructions, MaxInstructions) {
		response, err := d.g.Instruct(d.g.byItself(ctx), &gw.InstructRequest{Instructions: some})
		if err != nil {
			return err
		}
		for _, r := range response.Results {
			if r.Outcome == store.Unknown {
				return fmt.Errorf("%q has no answer: %s", r.Reference, r.Advice)
			}
		}
	}
	return nil
}

// GetCredit implements the API.
func (g *Gateway) GetCredit(ctx context.Context, _ *gw.GetCreditRequest) (*gw.GetCreditResponse, error) {
	_ = g.catchUp(ctx) // A read may lag.
	return store.View(ctx, g.store, func(tx *store.Tx) *gw.GetCreditResponse { return DescribeCredit(tx, g.client.Network()) })
}

// DescribeCredit says what a folder has lent and borrowed.
func DescribeCredit(tx *store.Tx, net *protocol.Network) *gw.GetCreditResponse {
	describe := func(r store.Role) *gw.Credit {
		standings, terms := credit.Standings(tx, r), tx.CreditTerms(r)
		if standings == nil {
			return nil
		}
		m := &gw.Credit{Rate: credit.FormatPercent(terms.Rate)}
		if terms.Priced != 0 {
			m.PricedAt = timeText(time.UnixMilli(int64(terms.Priced)))
		}
		for _, s := range standings {
			if _, known := net.Member(s.Party); !known && s.Note == "" && s.Loans == 0 {
				s.Note = string(protocol.UnknownMember) + ": No member of this name is known. A command knows only those of the genesis."
			}
			m.Lines = append(m.Lines, &gw.CreditLine{
				Counterparty: s.Party, Limit: Money(net, s.Limit), Lent: Money(net, s.Lent), Overdue: Money(net, s.Overdue), Agreed: Money(net, s.Agreed),
				Left: Money(net, s.Left()), Repos: uint32(s.Loans), Note: s.Note,
			})
		}
		return m
	}
	return &gw.GetCreditResponse{Lending: describe(store.Lender), Borrowing: describe(store.Borrower)}
}
