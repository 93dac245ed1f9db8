package main

// This file puts a run into the workload and the record that replay also writes, so that one judge holds both to the brief's five promises.

import (
	"cmp"
	"fmt"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/check"
	"korvane.example/korvane/internal/lab/workload"
)

// A sharedRecord has what took effect in a run. Each obligation is a row of its own, and a transfer is a withdrawal and a deposit.
type sharedRecord struct {
	workload *workload.Workload
	record   workload.Record
}

// briefsPromises has korvane check's judge look at the run.
func (j *judge) briefsPromises() {
	latest := j.net.latest()
	j.shared = &sharedRecord{workload: workload.New(workload.Spec{
		Name: "independent", CycleMs: int64(j.ms(j.net.cutoff(1))), Exclusion: workload.ExcludeObligation,
		Members: latest.members, Securities: latest.securities, OtherRules: true,
	})}
	j.shareObligations()
	j.shareEvents()
	j.shareAttempts()
	j.sharePositions()
	as := map[check.Promise]promise{check.Certificates: oneCertificate, check.Obligations: savedOnce, check.Supply: conserved, check.Locks: locksHold, check.Order: inOrder}
	for _, f := range check.Record(j.shared.workload, &j.shared.record, check.Options{OutsideFaults: true}).Findings {
		j.hold(cmp.Or(as[f.Promise], readsTrue), "the shared record keeps its promise of "+string(f.Promise), f.Violations == 0, f.Examples)
	}
}

// ms returns a time as the shared record has it.
func (j *judge) ms(unixMicro int64) float64 { return float64(max(0, unixMicro-j.net.cutoff(0))) / 1000 }

func (j *judge) shareObligations() {
	w, rec := j.shared.workload, &j.shared.record
	var all []*trade
	for _, t := range j.obligations() {
		all = append(all, t)
	}
	slices.SortFunc(all, func(a, b *trade) int { return cmp.Compare(a.firstSent, b.firstSent) })
	for i, t := range all {
		o, id, fate := t.saved, fmt.Sprintf("%d %.12s", i+1, t.saved.TradeId), workload.Rejected
		if t.final.State == pb.Status_STATE_SETTLED {
			fate = workload.Settled
		}
		w.Trades = append(w.Trades, workload.Trade{
			AtMs: j.ms(t.firstSent), ID: w.InternTradeID(id), Buyer: w.InternMember(o.Buyer), Seller: w.InternMember(o.Seller),
			ISIN: w.InternAsset(o.Isin), Quantity: workload.Amount(o.Quantity), Cash: workload.Amount(o.Cash), OneWay: o.Kind != "",
		})
		rec.Outcomes = append(rec.Outcomes, workload.Outcome{
			Row: int32(i + 1), TradeID: id, Answer: workload.Acknowledged, AnsweredMs: j.ms(t.acknowledged),
			Fate: fate, Cycle: int64(t.final.Cycle), Reason: t.final.Refusal.GetReason(),
		})
	}
}

func (j *judge) shareEvents() {
	w, rec := j.shared.workload, &j.shared.record
	add := func(o *outcome, kind workload.Kind, a account, amount int64, ref string) (id string) {
		id = fmt.Sprint("E", len(w.Events)+1)
		w.Events = append(w.Events, workload.Event{
			AtMs: j.ms(o.firstSent), ID: id, Kind: kind, Member: w.InternMember(a.member), Asset: w.InternAsset(a.asset), Amount: workload.Amount(amount), Ref: ref,
		})
		rec.Events = append(rec.Events, workload.EventResult{ID: id, SentMs: j.ms(o.firstSent), AnsweredMs: j.ms(o.answered), Result: workload.EventApplied})
		return id
	}
	for _, o := range j.transactions {
		for _, p := range postingsOf(o.transaction) {
			if o.applied() && p.amount > 0 {
				add(o, workload.Deposit, p.account, p.amount, "")
			} else if o.applied() {
				add(o, workload.Withdraw, p.account, -p.amount, "")
			}
		}
	}
	for _, h := range j.holdsAndParts() {
		if !h.made.applied() {
			continue
		}
		q := h.made.request
		owner, amount := account{member: q.Member, asset: q.Asset}, h.amount
		id := add(h.made, workload.Reserve, owner, amount, q.Beneficiary)
		if h.drawn() {
			add(h.ended, workload.Draw, owner, amount, id)
		} else if h.ended != nil {
			add(h.ended, workload.Release, owner, amount, id)
		}
	}
	slices.SortStableFunc(w.Events, func(a, b workload.Event) int { return cmp.Compare(a.AtMs, b.AtMs) })
}

func (j *judge) shareAttempts() {
	type applied struct {
		ledger int
		digest string
	}
	first := map[applied]workload.Applied{}
	verdicts := map[pb.Verdict]workload.Verdict{commit: workload.Commit, abort: workload.Abort}
	for x := range answered[*pb.WatchVerdictsRequest, *pb.WatchVerdictsResponse](j) {
		key := applied{ledger: groupOf(x.Node), digest: string(x.r.Digest)}
		first[key] = cmp.Or(first[key], workload.Applied{Verdict: verdicts[x.r.Verdict], Ms: j.ms(x.Got)})
	}
	for number, c := range j.cycles {
		for _, a := range c.GetAttempts() {
			j.shared.record.Attempts = append(j.shared.record.Attempts, workload.Attempt{
				Cycle: int64(number), Attempt: int(a.Number), Digest: fmt.Sprintf("%x", a.Digest), Verdict: verdicts[a.Verdict], Legs: int(a.Legs),
				CutoffMs: j.ms(j.net.cutoff(uint64(number))),
				TitleNet: first[applied{ledger: titleNet, digest: string(a.Digest)}], Reserve: first[applied{ledger: reserve, digest: string(a.Digest)}],
			})
		}
	}
}

func (j *judge) sharePositions() {
	type holder struct {
		node   int
		member string
	}
	rec, final := &j.shared.record, map[holder][]*pb.Position{}
	for x := range answered[*pb.GetPositionsRequest, *pb.GetPositionsResponse](j) {
		if x.Kind == sdkPositions {
			for _, p := range x.r.Positions {
				rec.Reads = append(rec.Reads, workload.Read{
					Reader: fmt.Sprint(x.Stream), SentMs: j.ms(x.Sent), AnsweredMs: j.ms(x.Got), Member: x.q.Pass.GetMember(), Asset: p.Asset,
					Cycle: int64(x.r.Cycle), Total: int64(p.Available + p.Locked), Node: nodeName(x.Node),
				})
			}
		} else if x.Sent > j.quiet && len(x.q.Assets) == 0 {
			key := holder{node: x.Node, member: x.q.Pass.GetMember()}
			if before, read := final[key]; read {
				j.hold(locksHold, "at rest a replica's positions do not change", fmt.Sprint(before) == fmt.Sprint(x.r.Positions), x.entry, before, x.r)
			}
			final[key] = x.r.Positions
		}
	}
	for ledger, name := range map[int]string{titleNet: workload.TitleNet, reserve: workload.ReserveLedger} {
		for replica, node := range groups[ledger] {
			for _, member := range j.net.latest().members {
				for _, p := range final[holder{node: node, member: member}] {
					rec.Balances = append(rec.Balances, workload.FinalBalance{
						Ledger: name, Replica: replica, Member: member, Asset: p.Asset, Available: int64(p.Available), Locked: int64(p.Locked),
					})
				}
			}
		}
	}
}
