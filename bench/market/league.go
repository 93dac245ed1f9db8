package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

const leagueSize = 12

// What a league sends.
const (
	plainTrades = iota
	datedTrades
	loneSides
	leagueKinds
)

// besideLeague plays four hours of a day, with every trade dated and members weighted by their size. Twelve more members have no funds,
// and may fill whatever they can. The totals of what stays open are cut to the run, as if it were the week for which the market holds its places.
func (r *rehearsal) besideLeague(ctx context.Context, floods bool) error {
	cycles := r.day / 6
	if err := r.generate(cycles, workload.Days{Midnight: int64(cycles), Cycles: int64(r.day)}); err != nil {
		return err
	}
	weights := map[string]int64{}
	for _, t := range r.w.Trades[:r.market.Obligations] {
		weights[r.w.MemberName(t.Buyer)]++
		weights[r.w.MemberName(t.Seller)]++
	}
	for _, name := range r.w.Members {
		weights[name] += 10 // One cycle says little of a small member.
	}
	first := workload.Member(len(r.w.Members))
	for i := range leagueSize {
		r.w.Members = append(r.w.Members, fmt.Sprint("LEAGUE", i))
	}
	r.rules = func(g *protocol.Genesis) {
		r.scaleIntake(g)
		g.Weights = weights
		week := int64(7 * 288 * generate.Defaults(generate.Brief).Obligations)
		for _, rule := range []*int64{&g.DatedLimit, &g.DatedTotal, &g.SideTotal} {
			*rule = *rule * int64(len(r.w.Trades)) / week
		}
	}
	var taken [leagueKinds]atomic.Int64
	r.options.During = func(ctx context.Context, s *replay.Stage) error {
		ctx, cancel := context.WithDeadline(ctx, s.At(r.ms(cycles)))
		defer cancel()
		var league errgroup.Group
		for m := first; floods && m < first+leagueSize; m += 2 {
			for kind := range leagueKinds {
				league.Go(func() error { return r.flood(ctx, s, s.Member(m), s.Member(m+1), kind, &taken[kind]) })
			}
		}
		return league.Wait()
	}
	if err := r.play(ctx); err != nil {
		return err
	}
	fmt.Fprintf(r.out, "The league saved %d plain obligations, %d dated ones and %d sides.\n", taken[plainTrades].Load(), taken[datedTrades].Load(), taken[loneSides].Load())
	return nil
}

// flood has two members send rows of one kind until the context ends.
func (r *rehearsal) flood(ctx context.Context, s *replay.Stage, buyer, seller *client.Handle, kind int, taken *atomic.Int64) error {
	row := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: s.TradeDate(), Buyer: buyer.Name(), Seller: seller.Name()},
		Terms:    protocol.Terms{ISIN: r.w.Securities[0], Quantity: 1 << 20, Cash: 1 << 20, Shape: protocol.MaxParts},
	}
	signers := []*client.Handle{buyer, seller}
	switch kind {
	case datedTrades:
		row.SettlementDate = s.TradeDate().AddDays(2)
	case loneSides:
		row.Shape = 0
		row = row.AsSide(protocol.BuyerParty, "R")
		signers = signers[:1]
	}
	for ctx.Err() == nil {
		rows := slices.Repeat([]protocol.Obligation{row}, 1+r.market.Obligations/50)
		for i := range rows {
			rows[i].TradeID = fmt.Sprint(kind, "/", time.Now().UnixNano(), "/", i)
			for _, signer := range signers {
				if err := signer.SignObligation(&rows[i]); err != nil {
					return err
				}
			}
		}
		answers, err := buyer.Submit(ctx, rows...)
		for _, a := range answers {
			if a.Saved() || a.Kept() {
				taken.Add(int64(row.PartCount()))
			}
		}
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	return nil
}
