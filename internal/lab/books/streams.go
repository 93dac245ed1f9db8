package books

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// BatchRows is how many obligations a stream makes at a time.
const BatchRows = 1000

// A Stream makes any batch of its obligations on demand, so a benchmark need not hold them.
type Stream struct {
	Rows  int
	Batch func(number int) []netting.Obligation
	// arrived, unless it is nil, says how many obligations have come when so much time is left until the cut-off.
	arrived func(left time.Duration) int
	// earlyFunds, unless it is nil, is what the drafts find instead of the funds of the cut-off.
	earlyFunds netting.Funds
}

// cycleLength is how long every cycle is taken to last.
const cycleLength = 5 * time.Minute

// before returns how many obligations have come when so much time is left. A stream without times has twice its mean rate in the last tenth.
func (s Stream) before(left time.Duration) int {
	if s.arrived != nil {
		return s.arrived(left)
	}
	part := left.Seconds() / cycleLength.Seconds()
	return s.Rows - int(float64(s.Rows)*min(2*part, (1+8*part)/9))
}

// addTo gives a tally the obligations from one index up to another.
func (s Stream) addTo(t *netting.Tally, from, to int) {
	var lists [64][]netting.Obligation
	for first, batches := from/BatchRows, (to+BatchRows-1)/BatchRows; first < batches; first += len(lists) {
		some := lists[:min(len(lists), batches-first)]
		parallel.Each(len(some), func(i int) { some[i] = s.Batch(first + i) })
		for i, list := range some {
			start := (first + i) * BatchRows
			t.Add(list[max(0, from-start):min(len(list), to-start)])
		}
	}
}

func (s Stream) tally() *netting.Tally {
	t := netting.NewTally(netting.DefaultLimits(), nil)
	s.addTo(t, 0, s.Rows)
	return t
}

// Short returns an ordinary book, of which 3% cannot settle, and a function that funds it or any other stretch of its batches.
func Short(rows, members, securities int) (Stream, func(Stream) netting.Funds) {
	m := stagedMarket{members: members, securities: securities, security: zipf(securities, 1.3)}
	m.member = zipf(m.traders(), 1.3)
	return Stream{Rows: rows, Batch: m.batch}, m.funds
}

// zipf returns a function that draws a number below n, of which the lowest are by far the most common.
func zipf(n int, skew float64) func(*rand.Rand) int {
	cumulative, total := make([]float64, n), 0.0
	for i := range cumulative {
		total += math.Pow(float64(i+1), -skew)
		cumulative[i] = total
	}
	const buckets = 1 << 16
	starts := make([]int32, buckets+1)
	for b := range starts {
		starts[b] = int32(min(n-1, sort.SearchFloat64s(cumulative, total*float64(b)/buckets)))
	}
	return func(dice *rand.Rand) int {
		x := dice.Float64()
		low, high := starts[int(x*buckets)], starts[int(x*buckets)+1]
		return int(low) + sort.SearchFloat64s(cumulative[low:high], x*total)
	}
}

// Uneven has round lots with a long tail. Its largest dealer, and its busiest security, have about a quarter of the trades.
func Uneven(rows, members, securities int) Stream {
	member, security := zipf(members, 1.3), zipf(securities, 1.3)
	return Stream{Rows: rows, Batch: func(number int) []netting.Obligation {
		dice, terms := rand.New(rand.NewPCG(1, uint64(number))), make([]netting.Obligation, BatchRows)
		for i := range terms {
			buyer, seller := member(dice), member(dice)
			asset := 1 + security(dice)
			for seller == buyer {
				seller = member(dice)
			}
			quantity := 100 * int64(1+math.Exp(2+1.3*dice.NormFloat64()))
			price := 8000 + int64(asset*7919%4000) + dice.Int64N(100)
			terms[i] = netting.Obligation{
				Buyer: protocol.Member(buyer), Seller: protocol.Member(seller), Security: protocol.Asset(asset), Quantity: quantity, Cash: quantity * price,
			}
		}
		return terms
	}}
}

// Brokered passes a tenth of a stream's trades through five brokers, from this member on, who earn a cent on each.
func Brokered(s Stream, firstBroker protocol.Member) Stream {
	return Stream{Rows: s.Rows, Batch: func(number int) []netting.Obligation {
		terms := s.Batch(number)
		for i := 1; i < len(terms); i += 11 {
			broker := firstBroker + protocol.Member(i%5)
			terms[i-1] = terms[i]
			terms[i-1].Buyer = broker
			terms[i-1].Cash--
			terms[i].Seller = broker
		}
		return terms
	}}
}

// A stagedMarket is shaped like that of "korvane generate --short 0.03". Its ordinary accounts are funded for all that they do.
// Of the obligations that cannot settle, most are sales from empty accounts. The others are purchases by members
// with no cash, chains that pass on what the first seller lacks, and three sales from a holding that covers any two.
type stagedMarket struct {
	members, securities int
	member, security    func(*rand.Rand) int
}

// These are the roles of an account in one of the less traded securities. Any other number means ordinary.
const (
	emptyRole = iota
	chainRole
	partHoldingRole
	roles = 8
)

func (m stagedMarket) traders() int { return m.members - m.members/100 }
func (m stagedMarket) liquid() int  { return m.securities / 8 }

func (m stagedMarket) role(member, security int) int {
	if security <= m.liquid() {
		return roles
	}
	return (member + security) % roles
}

func (m stagedMarket) batch(number int) []netting.Obligation {
	dice, terms := rand.New(rand.NewPCG(1, uint64(number))), make([]netting.Obligation, 0, BatchRows+2)
	lot := func() int64 { return int64(min(100*math.Pow(1-dice.Float64(), -1/1.3), 1e6)) }
	sell := func(seller, buyer, security int, quantity int64) {
		price := 8000 + int64(security*7919%4000) + dice.Int64N(100)
		terms = append(terms, netting.Obligation{
			Buyer: protocol.Member(buyer), Seller: protocol.Member(seller), Security: protocol.Asset(security), Quantity: quantity, Cash: quantity * price,
		})
	}
	ordinary := func(security, except int) int {
		for {
			if member := m.member(dice); member != except && m.role(member, security) > partHoldingRole {
				return member
			}
		}
	}
	staged := func(security, role int) int {
		member := dice.IntN(m.traders() - roles)
		if role == emptyRole && dice.IntN(2) == 0 {
			member = min(member, m.member(dice))
		}
		return member + (role+roles-m.role(member, security))%roles
	}
	for len(terms) < BatchRows {
		security, illiquid := 1+m.security(dice), 1+m.liquid()+dice.IntN(m.securities-m.liquid())
		switch p := dice.Float64() / 0.028; {
		case p >= 1:
			seller := ordinary(security, -1)
			sell(seller, ordinary(security, seller), security, lot())
		case p < 0.1:
			first, second := staged(illiquid, chainRole), staged(illiquid, chainRole)
			quantity := lot()
			if first != second {
				sell(first, second, illiquid, quantity)
			}
			sell(second, ordinary(illiquid, -1), illiquid, quantity)
		case p < 0.2:
			seller := staged(illiquid, partHoldingRole)
			for range 3 {
				sell(seller, ordinary(illiquid, -1), illiquid, lot())
			}
		case p < 0.28:
			sell(ordinary(security, -1), m.traders()+dice.IntN(m.members-m.traders()), security, lot())
		default:
			sell(staged(illiquid, emptyRole), ordinary(illiquid, -1), illiquid, lot())
		}
	}
	return terms[:BatchRows]
}

func (m stagedMarket) funds(s Stream) netting.Funds {
	held := s.tally().Open(nil).Outflows()
	for i, l := range held {
		member, asset := int(l.Account.Member()), int(l.Account.Asset())
		switch role := m.role(member, asset); {
		case member >= m.traders() || role < partHoldingRole:
			held[i].Amount = 0
		case role == partHoldingRole:
			held[i].Amount -= 50
		}
	}
	return fundsOf(slices.DeleteFunc(held, func(l protocol.Leg) bool { return l.Amount == 0 }))
}

// A Funding says what accounts hold. Each has a percentage of its net need, and a percentage of the gap between that and its gross outflow.
type Funding struct {
	OfCashNeed, OfSecuritiesNeed int64
	OfGap                        int64
	// Failing is the percentage of the trades whose sellers then lack the securities.
	Failing int
	// BareDealer leaves the largest dealer with nothing at all.
	BareDealer bool
}

// Funds returns what the accounts hold before a stream.
func (f Funding) Funds(s Stream) netting.Funds {
	rows := s.tally()
	book := rows.Open(nil)
	held := book.Outflows()
	nets, _ := book.Whole()
	needs, failed := make([]int64, len(held)), make([]int64, len(held))
	for i := range held {
		for len(nets) > 0 && nets[0].Account < held[i].Account {
			nets = nets[1:]
		}
		if len(nets) > 0 && nets[0].Account == held[i].Account {
			needs[i] = max(0, -nets[0].Amount)
		}
		ofNeed := f.OfSecuritiesNeed
		if held[i].Account.Asset() == protocol.Cash {
			ofNeed = f.OfCashNeed
		}
		held[i].Amount = needs[i]*ofNeed/100 + (held[i].Amount-needs[i])*f.OfGap/100
		if f.BareDealer && held[i].Account.Member() == 0 {
			held[i].Amount = 0
		}
	}
	dice, picks := rand.New(rand.NewPCG(2, 0)), make([]protocol.Leg, BatchRows)
	for left := s.Rows / 100 * f.Failing; left > 0; {
		for i := range picks {
			picks[i].Amount = int64(dice.IntN(s.Rows))
		}
		parallel.Each(len(picks), func(i int) {
			o := rows.Terms(int(picks[i].Amount))
			index := sort.Search(len(held), func(k int) bool { return held[k].Account >= protocol.AccountOf(o.Seller, o.Security) })
			picks[i] = protocol.Leg{Account: protocol.Account(index), Amount: o.Quantity}
		})
		for _, pick := range picks {
			if i := pick.Account; failed[i] < needs[i] && left > 0 {
				failed[i] += pick.Amount
				held[i].Amount = max(0, needs[i]-failed[i])
				left--
			}
		}
	}
	return fundsOf(slices.DeleteFunc(held, func(l protocol.Leg) bool { return l.Amount == 0 }))
}
