package council

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

// batchRows is how many obligations each shard saves in each block of a benchmark.
const batchRows = 1000

// A streamedBook makes any batch of its obligations on demand, so a benchmark need not hold them.
type streamedBook struct {
	rows, shards int
	batch        func(number int) []netting.Obligation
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

// unevenBook has round lots with a long tail. Its largest dealer, and its busiest security, have about a quarter of the trades.
func unevenBook(rows, shards, members, securities int) streamedBook {
	member, security := zipf(members, 1.3), zipf(securities, 1.3)
	return streamedBook{rows: rows, shards: shards, batch: func(number int) []netting.Obligation {
		dice, terms := rand.New(rand.NewPCG(1, uint64(number))), make([]netting.Obligation, batchRows)
		for i := range terms {
			buyer, seller, asset := member(dice), member(dice), 1+security(dice)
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
	dice, terms := rand.New(rand.NewPCG(1, uint64(number))), make([]netting.Obligation, 0, batchRows+2)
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
	for len(terms) < batchRows {
		security, illiquid := 1+m.security(dice), 1+m.liquid()+dice.IntN(m.securities-m.liquid())
		switch p := dice.Float64() / 0.028; {
		case p >= 1:
			seller := ordinary(security, -1)
			sell(seller, ordinary(security, seller), security, lot())
		case p < 0.1:
			first, second, quantity := staged(illiquid, chainRole), staged(illiquid, chainRole), lot()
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
	return terms[:batchRows]
}

func (m stagedMarket) funds(s streamedBook) funds {
	held := s.open().Open(nil).Outflows()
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

// hostileBook has one group of four members after another fill their limit of obligations with a pattern.
func hostileBook(rows, shards int, p hostilebook.Pattern) (streamedBook, funds) {
	const groupRows = 1_000_000
	template := p.Rows(hostilebook.Strangers(0, 1), groupRows-batchRows)
	var held []protocol.Leg
	for group := range rows/groupRows + 1 {
		held = append(held, p.Holdings(hostilebook.Strangers(protocol.Member(group*hostilebook.Parties), protocol.Asset(1+group*hostilebook.Securities)))...)
	}
	slices.SortFunc(held, func(a, b protocol.Leg) int { return cmp.Compare(a.Account, b.Account) })
	return streamedBook{rows: rows, shards: shards, batch: func(number int) (terms []netting.Obligation) {
		group, first := number*batchRows/groupRows, number*batchRows%groupRows
		for _, row := range template[min(first, len(template)):min(first+batchRows, len(template))] {
			row.Buyer += protocol.Member(group * hostilebook.Parties)
			row.Seller += protocol.Member(group * hostilebook.Parties)
			row.Security += protocol.Asset(group * hostilebook.Securities)
			terms = append(terms, netting.Obligation(row))
		}
		return terms
	}}, fundsOf(held)
}

// block returns each shard's chunk of one block. The batches are dealt so that their order of age is that of their numbers.
func (s streamedBook) block(height int) []intake.Chunk {
	chunks := make([]intake.Chunk, s.shards)
	parallel.Each(s.shards, func(turn int) {
		if number := height*s.shards + turn; number < s.rows/batchRows {
			if terms := s.batch(number); len(terms) > 0 {
				chunks[(height+turn)%s.shards] = intake.Chunk{Terms: terms, Runs: []intake.Run{{Height: uint64(height), Count: len(terms)}}}
			}
		}
	})
	return chunks
}

// stream gives a tally all that an authority has before the cut, and says how long the tally took.
// It returns a function that adds the rest, which is each shard's last 4,000 obligations.
func (s streamedBook) stream(t *Tally) (finish func(), took time.Duration) {
	blocks := (s.rows/batchRows + s.shards - 1) / s.shards
	add := func(chunks []intake.Chunk) {
		for shard, chunk := range chunks {
			t.Add(shard, chunk)
		}
	}
	var late [][]intake.Chunk
	for height := range blocks {
		chunks := s.block(height)
		if height >= blocks-4 {
			late = append(late, chunks)
			continue
		}
		began := time.Now()
		add(chunks)
		took += time.Since(began)
	}
	return func() {
		for _, chunks := range late {
			add(chunks)
		}
		add(slices.Repeat([]intake.Chunk{{Last: true}}, s.shards))
	}, took
}

// open tallies the whole book, so that funds can be made to suit it.
func (s streamedBook) open() *netting.Tally {
	t := &Tally{cycle: 1, limits: netting.DefaultLimits(), shards: make([]inflow, s.shards)}
	finish, _ := s.stream(t)
	finish()
	return t.rows
}

// leftOut returns what netting leaves out of the book, as if an earlier cycle with the same trades had carried it.
func (s streamedBook) leftOut(held funds) (c carried) {
	rows := s.open()
	for _, short := range rows.Open(nil).Fit(netting.Request{Funds: netting.Funds(held)}).Excluded {
		batch := short.Index / batchRows
		c.refs = append(c.refs, intake.Ref{Shard: uint16(batch % s.shards), Index: uint32(batch/s.shards*batchRows + short.Index%batchRows)})
		c.terms = append(c.terms, rows.Terms(short.Index))
		c.venues = append(c.venues, 0)
		c.notes = append(c.notes, note{})
	}
	return c
}

// A funding says what accounts hold. Each has a percentage of its net need, and a percentage of the gap between that and its gross outflow.
type funding struct {
	name                         string
	ofCashNeed, ofSecuritiesNeed int64
	ofGap                        int64
	// failing is the percentage of the trades whose sellers then lack the securities.
	failing int
}

func (f funding) funds(s streamedBook) funds {
	rows := s.open()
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
		ofNeed := f.ofSecuritiesNeed
		if held[i].Account.Asset() == protocol.Cash {
			ofNeed = f.ofCashNeed
		}
		held[i].Amount = needs[i]*ofNeed/100 + (held[i].Amount-needs[i])*f.ofGap/100
	}
	dice, picks := rand.New(rand.NewPCG(2, 0)), make([]protocol.Leg, batchRows)
	for left := s.rows / 100 * f.failing; left > 0; {
		for i := range picks {
			picks[i].Amount = int64(dice.IntN(s.rows))
		}
		parallel.Each(len(picks), func(i int) {
			o := rows.Terms(int(picks[i].Amount))
			index, _ := find(held, protocol.AccountOf(o.Seller, o.Security))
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

// peakGigabytes returns the most memory that the process has had since resetPeak.
func peakGigabytes(b *testing.B) float64 {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		b.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes float64
	if _, err := fmt.Sscan(rest, &kibibytes); err != nil {
		b.Fatal(err)
	}
	return kibibytes * 1024 / 1e9
}

func resetPeak(b *testing.B) {
	debug.FreeOSMemory()
	if err := os.WriteFile("/proc/self/clear_refs", []byte("5"), 0); err != nil {
		b.Log("the peak of memory includes what came before:", err)
	}
}

// cutToLock times a council from the block with the cut until it has signed both ledgers' instructions.
// If some obligations are to be carried, they come before the book.
func cutToLock(b *testing.B, s streamedBook, held funds, limits netting.Limits, backlog carried) {
	world := cast.New(func(g *protocol.Genesis) { g.Shards = s.shards })
	// A node lets about two gigabytes of garbage gather beside a large heap.
	defer debug.SetGCPercent(debug.SetGCPercent(min(100, 100*(2<<30)/(30*s.rows))))
	resetPeak(b)
	var fit netting.Fit
	var value netting.Sum
	var tallying, deciding, committing time.Duration
	for b.Loop() {
		b.StopTimer()
		fit = netting.Fit{}
		if s.rows > 1e6 {
			runtime.GC()
		}
		c := New(world.Net, machine.Memory{})
		c.SetNettingLimits(limits)
		c.funds = held
		c.carried = backlog
		c.balanceChecked = 1
		tally := c.NewTally()
		var finish func()
		finish, tallying = s.stream(tally)
		cut := machine.Entry{Attestation: protocol.Attestation{Claim: c.governance.ClockVote(protocol.Cut, 1)}}
		b.StartTimer()

		c.Apply(1, []machine.Entry{cut})
		finish()
		job := c.Job()
		job.Run(tally)
		for _, instruction := range c.Resume(job) {
			world.Attest(instruction.Claim, 0)
		}
		fit = c.settling.fit
		value = c.settling.due.book.Value()

		// The rest is done while the ledgers lock, and then before the certificate. It needs about 100 bytes for each excluded obligation.
		if len(fit.Excluded) <= 50e6 {
			b.StopTimer()
			began := time.Now()
			job = c.Job()
			job.Run(nil)
			c.Resume(job)
			deciding = time.Since(began)
			c.commit()
			committing = time.Since(began) - deciding
			b.StartTimer()
		}
	}
	b.ReportMetric(100-100*float64(fit.Lost.Capped())/float64(value.Capped()), "%value")
	b.ReportMetric(100-100*float64(len(fit.Excluded))/float64(s.rows), "%count")
	b.ReportMetric(float64(len(fit.Legs)), "legs")
	b.ReportMetric(float64(len(fit.Spenders)), "spenders")
	b.ReportMetric(float64(tallying.Nanoseconds())/float64(s.rows), "tally-ns/row")
	b.ReportMetric(deciding.Seconds()*1000, "outcomes-ms")
	b.ReportMetric(committing.Seconds()*1000, "commit-ms")
	b.ReportMetric(peakGigabytes(b), "peak-GB")
}

// BenchmarkCutToLock is the council's part of finality. Choose one size with -bench, and give the large
// ones -benchtime 1x. The largest needs 24 GB. The variant "whole" has the search take every obligation,
// and "carried" adds one cycle's backlog.
func BenchmarkCutToLock(b *testing.B) {
	for _, size := range []struct {
		name                              string
		rows, shards, members, securities int
	}{
		{name: "40k", rows: 40_000, shards: 1, members: 600, securities: 3000},
		{name: "3M", rows: 3e6, shards: 32, members: 6000, securities: 100_000},
		{name: "30M", rows: 30e6, shards: 32, members: 6000, securities: 100_000},
		{name: "300M", rows: 300e6, shards: 32, members: 6000, securities: 100_000},
	} {
		b.Run(size.name, func(b *testing.B) {
			variants := func(b *testing.B, s streamedBook, held funds) {
				b.Run("peel", func(b *testing.B) { cutToLock(b, s, held, netting.DefaultLimits(), carried{}) })
				if size.rows <= 30e6 {
					b.Run("whole", func(b *testing.B) { cutToLock(b, s, held, netting.Limits{Small: math.MaxInt32}, carried{}) })
				}
			}
			b.Run("short", func(b *testing.B) {
				m := stagedMarket{members: size.members, securities: size.securities, security: zipf(size.securities, 1.3)}
				m.member = zipf(m.traders(), 1.3)
				s := streamedBook{rows: size.rows, shards: size.shards, batch: m.batch}
				held := m.funds(s)
				variants(b, s, held)
				b.Run("carried", func(b *testing.B) { cutToLock(b, s, held, netting.DefaultLimits(), s.leftOut(held)) })
			})
			uneven := unevenBook(size.rows, size.shards, size.members, size.securities)
			for _, f := range []funding{
				{name: "funded", ofCashNeed: 100, ofSecuritiesNeed: 100},
				{name: "fails", ofCashNeed: 100, ofSecuritiesNeed: 100, ofGap: 100, failing: 3},
				{name: "lean", ofCashNeed: 100, ofSecuritiesNeed: 100, ofGap: 10, failing: 3},
				{name: "ninety", ofCashNeed: 90, ofSecuritiesNeed: 90},
				{name: "cash10", ofCashNeed: 10, ofSecuritiesNeed: 100},
				{name: "nothing"},
			} {
				b.Run(f.name, func(b *testing.B) { variants(b, uneven, f.funds(uneven)) })
			}
			for i, p := range hostilebook.All {
				b.Run(fmt.Sprint("hostile", i), func(b *testing.B) {
					s, held := hostileBook(size.rows, size.shards, p)
					variants(b, s, held)
				})
			}
		})
	}
}
