package check

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"korvane.example/korvane/internal/lab/workload"
)

// model plays a workload as the simplest service that keeps the promises, with every delay drawn at random.
// Its records show that the check raises no false alarm however requests race.
type model struct {
	w      *workload.Workload
	rec    *workload.Record
	random *rand.Rand
	lagMs  float64 // The longest that one hop takes.
	first  int64   // The number of the first cycle cut after time 0.

	agenda            []task
	available, locked map[account]sum
	reservations      map[string]*workload.Event
	open              []*pending
	settledCycle      int64
}

type task struct {
	ms float64
	do func()
}

type pending struct {
	*workload.Trade
	fate  workload.Fate
	cycle int64
	tries int
}

func (p *pending) bonds() account { return accountOf(p.Seller, p.ISIN) }
func (p *pending) cash() account  { return accountOf(p.Buyer, workload.Cash) }

// move adds the obligation to the net movements, or with a sign of -1 takes it out.
func (p *pending) move(net map[account]sum, sign workload.Amount) {
	add(net, p.bonds(), wide(-sign*p.Quantity))
	add(net, accountOf(p.Buyer, p.ISIN), wide(sign*p.Quantity))
	add(net, p.cash(), wide(-sign*p.Cash))
	add(net, accountOf(p.Seller, workload.Cash), wide(sign*p.Cash))
}

func add(to map[account]sum, a account, amount sum) { to[a] = to[a].plus(amount) }

func (m *model) lag() float64             { return m.lagMs * m.random.Float64() }
func (m *model) at(ms float64, do func()) { m.agenda = append(m.agenda, task{ms, do}) }

func play(w *workload.Workload, seed uint64, lagMs float64, first int64) *workload.Record {
	m := &model{
		w: w, rec: new(workload.Record), random: rand.New(rand.NewPCG(seed, 0)), lagMs: lagMs, first: first,
		available: map[account]sum{}, locked: map[account]sum{}, reservations: map[string]*workload.Event{},
	}
	for _, b := range w.Balances {
		add(m.available, accountOf(b.Member, b.Asset), wide(b.Amount))
	}
	saved := m.planRows()
	m.planEvents()
	m.planCycles()
	slices.SortStableFunc(m.agenda, func(a, b task) int { return cmp.Compare(a.ms, b.ms) })
	for _, t := range m.agenda {
		t.do()
	}
	for i, p := range saved {
		if o := &m.rec.Outcomes[i]; p != nil {
			o.Answer, o.Fate, o.Cycle = workload.Acknowledged, p.fate, p.cycle
		}
	}
	for a, available := range m.available {
		for replica := range replicas {
			m.rec.Balances = append(m.rec.Balances, workload.FinalBalance{
				Ledger: ledgerNames[a.ledger()], Replica: replica, Member: w.MemberName(a.member()), Asset: w.AssetName(a.asset()),
				Available: int64(available.Low), Locked: int64(m.locked[a].Low),
			})
		}
	}
	return m.rec
}

// planRows returns, once the agenda has run, what each acknowledged row saved.
func (m *model) planRows() []*pending {
	saved, byIdentity := make([]*pending, len(m.w.Trades)), make([]*pending, len(m.w.Trades))
	for i, identity := range m.w.Identities() {
		t := &m.w.Trades[i]
		orderedMs := t.AtMs + m.lag()
		m.rec.Outcomes = append(m.rec.Outcomes, workload.Outcome{
			Row: int32(i + 1), TradeID: m.w.TradeID(t.ID), AnsweredMs: orderedMs + m.lag(), Answer: workload.Refused,
		})
		if m.w.Wrong(t) != "" || t.BadSignature {
			continue
		}
		m.at(orderedMs, func() {
			if byIdentity[identity] == nil {
				byIdentity[identity] = &pending{Trade: t}
				m.open = append(m.open, byIdentity[identity])
			}
			if sameTerms(t, byIdentity[identity].Trade) {
				saved[i] = byIdentity[identity]
			}
		})
	}
	return saved
}

func (m *model) planEvents() {
	answeredMs := map[string]float64{}
	for i := range m.w.Events {
		e := &m.w.Events[i]
		sentMs := max(e.AtMs, answeredMs[e.Ref])
		appliedMs := sentMs + m.lag()
		answeredMs[e.ID] = appliedMs + m.lag()
		m.rec.Events = append(m.rec.Events, workload.EventResult{ID: e.ID, SentMs: sentMs, AnsweredMs: answeredMs[e.ID], Result: workload.EventRefused})
		m.at(appliedMs, func() {
			if m.apply(e) {
				m.rec.Events[i].Result = workload.EventApplied
			}
		})
		m.planRead(appliedMs+m.lag(), accountOf(e.Member, e.Asset))
	}
}

func (m *model) apply(e *workload.Event) bool {
	a, amount := accountOf(e.Member, e.Asset), wide(e.Amount)
	switch e.Kind {
	case workload.Deposit:
		add(m.available, a, amount)
	case workload.Withdraw, workload.Reserve:
		if m.available[a].less(amount) {
			return false
		}
		add(m.available, a, amount.negated())
		if e.Kind == workload.Reserve {
			add(m.locked, a, amount)
			m.reservations[e.ID] = e
		}
	default:
		reservation := m.reservations[e.Ref]
		if reservation == nil {
			return false
		}
		delete(m.reservations, e.Ref)
		add(m.locked, a, amount.negated())
		if e.Kind == workload.Draw {
			beneficiary, _ := m.w.FindMember(reservation.Ref)
			a = accountOf(beneficiary, e.Asset)
		}
		add(m.available, a, amount)
	}
	return true
}

// planRead reads an account at a time, for a reader who may have asked a lagging node only afterwards.
func (m *model) planRead(ms float64, a account) {
	m.at(ms, func() {
		answeredMs := ms + m.lag()
		m.rec.Reads = append(m.rec.Reads, workload.Read{
			Reader: fmt.Sprint(len(m.rec.Reads)), SentMs: answeredMs - m.lag(), AnsweredMs: answeredMs, Node: "model",
			Member: m.w.MemberName(a.member()), Asset: m.w.AssetName(a.asset()),
			Cycle: m.settledCycle, Total: int64(m.available[a].plus(m.locked[a]).Low),
		})
	})
}

func (m *model) planCycles() {
	cycleMs := float64(m.w.CycleMs)
	lastMs := m.w.Trades[len(m.w.Trades)-1].AtMs + m.lagMs
	var freeMs, heardMs float64
	// An older cluster has a cycle that is due at time 0, and is not in the record.
	for number := max(1, m.first-1); number <= m.first+int64(lastMs/cycleMs)+int64(m.w.CarryCycles); number++ {
		cutoffMs := float64(number-m.first+1) * cycleMs
		cutMs := max(cutoffMs, freeMs) + m.lag()
		lockMs := cutMs + m.lag()
		freeMs = lockMs + m.lag()
		heardMs = max(heardMs, freeMs+m.lag())
		var (
			taken, legs int
			net         map[account]sum
			heard       = workload.Applied{Verdict: workload.Commit, Ms: heardMs}
		)
		m.at(cutMs, func() { taken = len(m.open) })
		m.at(lockMs, func() {
			net = m.fit(number, taken)
			for a, leg := range net {
				if leg.negative() {
					add(m.available, a, leg)
					add(m.locked, a, leg.negated())
				}
			}
		})
		m.at(freeMs, func() {
			for a, leg := range net {
				if leg.negative() {
					add(m.locked, a, leg)
				} else {
					add(m.available, a, leg)
				}
				if leg != (sum{}) {
					legs++
				}
			}
			if m.settledCycle = number; number >= m.first {
				m.rec.Attempts = append(m.rec.Attempts, workload.Attempt{
					Cycle: number, Attempt: 1, Digest: fmt.Sprint(number), Verdict: workload.Commit, Legs: legs,
					CutoffMs: cutoffMs, TitleNet: heard, Reserve: heard,
				})
			}
		})
		for range 5 {
			m.planRead(freeMs+m.lag()-m.lag(), accountOf(workload.Member(m.random.IntN(5)), workload.Asset(m.random.IntN(2))))
		}
	}
}

// fit decides which of the first open obligations settle, and returns their net movements.
func (m *model) fit(number int64, taken int) map[account]sum {
	net, in := map[account]sum{}, slices.Clone(m.open[:taken])
	for _, p := range in {
		p.move(net, 1)
	}
	short := func(a account) bool { return m.available[a].plus(net[a]).negative() }
	var out []*pending
	for before := -1; before != len(out); {
		before = len(out)
		members := map[workload.Member]bool{}
		for a := range net {
			if m.w.Exclusion == workload.ExcludeMember && short(a) {
				members[a.member()] = true
			}
		}
		in = slices.DeleteFunc(in, func(p *pending) bool {
			drop := members[p.Buyer] || members[p.Seller] || m.w.Exclusion == workload.ExcludeObligation && (short(p.bonds()) || short(p.cash()))
			if drop {
				p.move(net, -1)
				out = append(out, p)
			}
			return drop
		})
	}
	for before := -1; before != len(in) && m.w.Exclusion == workload.ExcludeObligation; {
		before = len(in)
		out = slices.DeleteFunc(out, func(p *pending) bool {
			if p.move(net, 1); short(p.bonds()) || short(p.cash()) {
				p.move(net, -1)
				return false
			}
			in = append(in, p)
			return true
		})
	}
	for _, p := range in {
		p.fate, p.cycle = workload.Settled, number
	}
	for _, p := range out {
		if p.tries++; p.tries > m.w.CarryCycles {
			p.fate, p.cycle = workload.Rejected, number
		}
	}
	m.open = slices.DeleteFunc(m.open, func(p *pending) bool { return p.fate != workload.NoFate })
	return net
}
