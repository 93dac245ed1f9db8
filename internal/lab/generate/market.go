package generate

import (
	"math"
	"math/rand/v2"
	"sort"
	"strconv"

	"korvane.example/korvane/internal/lab/workload"
)

const (
	// The last tenth of a cycle gets a fifth of its rows.
	burstTime, burstRows = 0.1, 0.2

	// Quantities follow a Pareto law between these bounds.
	smallestLot, largestLot, lotTail = 100, 1_000_000, 1.3
)

type account struct {
	member workload.Member
	asset  workload.Asset
}

// role says what an account may be used for.
type role int

const (
	empty    role = iota // It never holds or receives anything, so whatever it sells fails.
	staged               // It is lent to one staged story at a time, which also funds it.
	ordinary             // It is funded for all that it does.
)

// prospect says how far funding can count on a row.
type prospect uint8

const (
	certain  prospect = iota // Its outflows are funded, and its inflows relied on.
	doubtful                 // Its outflows are funded.
	unfunded
	overdue // As doubtful, but it is sent only after the cut-off for which it is funded.
)

type draft struct {
	workload.Trade
	prospect prospect
}

// market is the state of a workload in the making.
type market struct {
	Options
	w      *workload.Workload
	random *rand.Rand
	cycle  int // From 0.

	// Members are ranked by size: first the traders, then those without cash, then those who bring their cash
	// late, then the links of a cascade.
	traders, cashless, latePayers int
	// Securities up to liquid have only ordinary accounts.
	liquid                   int
	memberOdds, securityOdds *odds
	prices                   []int64

	drafts    []draft
	prospects []prospect // One for each of w.Trades.
	serial    int64
	id        []byte // Room in which to spell an id.
	opening   map[account]int64
	freeFrom  map[account]int // The cycle from which a staged account may be lent again.
	issuer    account         // The first seller of the new issue in Close.
	traits    Traits
	busiest   int // How many places the securities' ranks are turned in the present cycle.
}

func newMarket(o Options, w *workload.Workload) *market {
	m := &market{
		Options: o, w: w, random: rand.New(rand.NewPCG(o.Seed, 1)), traders: o.Members, liquid: liquidSecurities(o),
		opening: map[account]int64{}, freeFrom: map[account]int{}, traits: o.Traits(),
	}
	if o.Shape == Cascade {
		m.traders -= min(cascadeWaves+1, o.Members/2)
	}
	if o.Short > 0 {
		m.cashless = max(1, o.Members/100)
		m.traders -= m.cashless
	}
	// The smallest markets cannot spare a trader.
	if o.Late > 0 && m.traders >= 8 {
		m.latePayers = max(1, o.Members/50)
		m.traders -= m.latePayers
	}
	m.memberOdds = zipf(m.traders, o.Skew)
	m.securityOdds = zipf(o.Securities, o.Skew)
	for range o.Securities + 1 {
		m.prices = append(m.prices, 8000+m.random.Int64N(4000))
	}
	if o.Shape == Close {
		m.reserveIssue()
	}
	m.leaveOtherShares()
	return m
}

func liquidSecurities(o Options) int { return max(1, o.Securities/8) }

// odds are those of ranks under a Zipf law.
type odds struct {
	sums []float64 // Running.
	// guide has the rank at each of some equal steps of the sums, so that a draw searches only within one step.
	guide []int32
	step  float64
}

func zipf(n int, skew float64) *odds {
	o, sum := &odds{sums: make([]float64, n), guide: make([]int32, 1<<12)}, 0.0
	for i := range o.sums {
		sum += math.Pow(float64(i+1), -skew)
		o.sums[i] = sum
	}
	// A power of two divides without rounding.
	o.step = math.Exp2(math.Ceil(math.Log2(sum / float64(len(o.guide)-2))))
	for i := range o.guide {
		o.guide[i] = int32(sort.SearchFloat64s(o.sums, float64(i)*o.step))
	}
	return o
}

// rank draws one of the first n ranks.
func (m *market) rank(o *odds, n int) int {
	sum := m.random.Float64() * o.sums[n-1]
	from, to := o.guide[int(sum/o.step)], o.guide[int(sum/o.step)+1]
	return int(from) + sort.SearchFloat64s(o.sums[from:to], sum)
}

func (m *market) chance(p float64) bool { return m.random.Float64() < p }

// trader draws a member by size, and anyTrader draws each as often as any other.
func (m *market) trader() workload.Member    { return workload.Member(m.rank(m.memberOdds, m.traders)) }
func (m *market) anyTrader() workload.Member { return workload.Member(m.random.IntN(m.traders)) }

func (m *market) liquidSecurity() workload.Asset {
	return workload.Asset(1 + m.rank(m.securityOdds, m.liquid))
}

func (m *market) illiquidSecurity() workload.Asset {
	return workload.Asset(1 + m.liquid + m.random.IntN(m.Securities-m.liquid))
}

func (m *market) role(a account) role {
	member, asset := int(a.member), int(a.asset)
	switch {
	case member >= m.traders+m.cashless && a.asset != workload.Cash:
		return staged
	case member >= m.traders && member < m.traders+m.cashless && a.asset == workload.Cash:
		return empty
	case member >= m.traders+m.cashless && member < m.traders+m.cashless+m.latePayers:
		return staged
	case asset <= m.liquid:
		return ordinary
	}
	return min(role((member+asset)%4), ordinary)
}

// counterparty draws another trader, whose account in the asset is ordinary.
func (m *market) counterparty(a account) workload.Member {
	for {
		if other := m.trader(); other != a.member && m.role(account{member: other, asset: a.asset}) == ordinary {
			return other
		}
	}
}

func (m *market) cutoffMs() float64 { return float64(int64(m.cycle+1) * m.CycleMs) }

// between draws a whole millisecond between two fractions of the present cycle.
func (m *market) between(from, to float64) float64 {
	fraction := from + (to-from)*m.random.Float64()
	return float64(int64(m.cycle)*m.CycleMs + int64(fraction*float64(m.CycleMs)))
}

func (m *market) anyTime() float64 {
	if m.rushed() {
		return m.rushTime(1.0 / 3)
	}
	if m.chance(burstRows) {
		return m.between(1-burstTime, 1)
	}
	return m.between(0, 1-burstTime)
}

// early draws a time for rows that belong together, far enough from both cut-offs that they land in one cycle.
func (m *market) early() float64 { return m.between(0.2, 0.7) }

func (m *market) lot() int64 {
	if m.rationed() && m.Shape != Tight {
		return min(smallestLot*int64(1+math.Exp(2+1.3*m.random.NormFloat64())), largestLot)
	}
	return int64(min(smallestLot*math.Pow(1-m.random.Float64(), -1/lotTail), largestLot))
}

func (m *market) nextID(prefix string) string { return m.nextPaddedID(prefix, 0) }

// nextPaddedID returns a new id of at least so many bytes. It skips the serial numbers whose ids belong to other shares.
func (m *market) nextPaddedID(prefix string, length int) string {
	for {
		m.serial++
		m.id = strconv.AppendInt(append(m.id[:0], prefix...), m.serial, 10)
		for len(m.id) < length {
			m.id = append(m.id, '-')
		}
		if !m.Share.Divided() || workload.ShareOf(m.id, m.Share.Count) == m.Share.Number {
			return string(m.id)
		}
	}
}

// sale prices a trade within half a percent of the security's price.
func (m *market) sale(atMs float64, from account, buyer workload.Member, quantity int64) workload.Trade {
	return workload.Trade{
		AtMs: atMs, ID: m.w.InternTradeID(m.nextID("T")), Buyer: buyer, Seller: from.member, ISIN: from.asset,
		Quantity: workload.Amount(quantity), Cash: workload.Amount(quantity * (m.prices[from.asset] - 50 + m.random.Int64N(101))),
	}
}

func (m *market) ordinaryTrade() workload.Trade {
	for {
		from, buyer := account{member: m.trader(), asset: workload.Asset(1 + (m.busiest+m.rank(m.securityOdds, m.Securities))%m.Securities)}, m.trader()
		if buyer == from.member || m.role(from) != ordinary || m.role(account{member: buyer, asset: from.asset}) != ordinary {
			continue
		}
		// A dealer without cash is short only if it buys more than it sells.
		if m.Shape == Dealer && from.member == 0 && m.chance(0.25) {
			from.member, buyer = buyer, from.member
		}
		return m.sale(m.anyTime(), from, buyer, m.lot())
	}
}

func (m *market) add(t workload.Trade, p prospect) {
	m.drafts = append(m.drafts, draft{Trade: t, prospect: p})
}

func (m *market) addEvent(atMs float64, kind workload.Kind, a account, amount int64, ref string) string {
	id := m.nextID("E")
	m.w.Events = append(m.w.Events, workload.Event{
		AtMs: atMs, ID: id, Kind: kind, Member: a.member, Asset: a.asset, Amount: workload.Amount(amount), Ref: ref,
	})
	return id
}
