package unwind

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"
)

// A reseller that holds no securities cannot mend a lack of cash by leaving out a purchase, since the sale that it serves must go too.
// It gains only the difference in price. So it leaves out a dear purchase and a cheap sale of one quantity, and the others on
// their trail do likewise: back to an account that can do without the cash, and on to one that can do without the securities.

const (
	// longestWay is how many deliveries a trail may have on each side of the reseller's own two.
	longestWay = 4
	// wayLooks is how many deliveries may be looked at for one way.
	wayLooks = 1 << 9
	// trimShare is the steps that an account may take for each of its deliveries.
	trimShare = 4
	// mostLevel is the most that a level counts for. Deliveries of over mostCash are left alone, so no sum overflows.
	mostLevel = 1 << 61
)

// A Level is what an account has of the security, and its member of cash, beside the deliveries that are kept.
type Level struct{ Securities, Cash int64 }

// A trimmer is one call of Trim.
type trimmer struct {
	deliveries []Delivery // the largest quantities first
	levels     []Level
	// sides has each account's purchases, and its sales.
	sides [2]lists
	// way has the deliveries that have been left out for the trail at hand.
	way         []uint32
	looks, left int64
}

// These are the two directions in which a trail is followed.
const backwards, onwards = 0, 1

// Trim leaves out trails until some accounts lack no cash, or as far as it can. It makes no other account short.
// Those trails leave securities with their first sellers, so it then puts back others. It takes up to 2^24 deliveries, and returns those in which it had a say.
func Trim(deliveries []Delivery, levels []Level, short []uint32) (chosen []Delivery, steps int64) {
	t := trimmer{levels: levels}
	for i := range levels {
		levels[i] = Level{Securities: min(levels[i].Securities, mostLevel), Cash: max(-mostLevel, min(levels[i].Cash, mostLevel))}
	}
	t.deliveries, _ = byQuantity(slices.DeleteFunc(deliveries, func(d Delivery) bool { return max(d.Quantity, d.Cash) > mostCash }))
	t.sides[backwards] = listBy(t.deliveries, len(levels), func(d *Delivery) uint32 { return d.To })
	t.sides[onwards] = listBy(t.deliveries, len(levels), func(d *Delivery) uint32 { return d.From })
	for _, account := range short {
		// Each has a share by its own deliveries, so that none can spend another's.
		t.mend(account, t.looks+trimShare*looksPerStep*int64(len(t.sides[backwards].of(account))+len(t.sides[onwards].of(account))))
	}
	end := t.looks + looksPerStep*int64(len(deliveries))
	for i := 0; i < len(t.deliveries) && t.looks < end; i++ {
		if d := &t.deliveries[i]; d.Out && d.Quantity <= levels[d.From].Securities {
			t.way = t.way[:0]
			t.follow(uint32(i), onwards)
		}
	}
	return t.deliveries, int64(len(deliveries)) + t.looks/looksPerStep
}

// A turn is a purchase and a sale, with the cash that their account gains if both are left out.
type turn struct {
	purchase, sale uint32
	gain, cash     int64
}

// noSale is the sale of a turn whose purchase the account can do without.
const noSale = math.MaxUint32

// mend has an account give back what it has bought and does not sell, and then take turns of one quantity, until so many looks have been taken.
func (t *trimmer) mend(account uint32, end int64) {
	level := &t.levels[account]
	for returned := true; returned && level.Cash < 0 && level.Securities > 0; {
		returned = slices.ContainsFunc(t.ranked(t.returnsOf(account), -level.Cash), func(u turn) bool { return t.looks < end && t.take(u, level) })
	}
	for _, u := range t.ranked(t.turnsOf(account), -level.Cash) {
		if level.Cash < 0 && t.looks < end {
			t.take(u, level)
		}
	}
}

// ranked puts first the turns that end the most of a lack for their cash.
func (t *trimmer) ranked(turns []turn, lack int64) []turn {
	lack = max(0, lack)
	t.looks += int64(len(turns) * bits.Len(uint(len(turns))) / 4)
	slices.SortStableFunc(turns, func(a, b turn) int {
		high, low := bits.Mul64(uint64(min(lack, b.gain)), uint64(a.cash))
		otherHigh, otherLow := bits.Mul64(uint64(min(lack, a.gain)), uint64(b.cash))
		return cmp.Or(cmp.Compare(high, otherHigh), cmp.Compare(low, otherLow))
	})
	return turns
}

// take leaves out a turn and its trail, or nothing. It is given the level of the turn's account.
func (t *trimmer) take(u turn, level *Level) (taken bool) {
	before := level.Cash
	t.way = t.way[:0]
	leaveOut := func(index uint32, direction int) bool { return !t.deliveries[index].Out && t.follow(index, direction) }
	taken = leaveOut(u.purchase, backwards) && (u.sale == noSale || leaveOut(u.sale, onwards)) && level.Securities >= 0 && level.Cash > before
	for i := 0; !taken && i < len(t.way); i++ {
		t.flip(t.way[i])
	}
	return taken
}

// returnsOf pairs each of an account's purchases with the smallest sale that makes up for what it could not do without.
func (t *trimmer) returnsOf(account uint32) (turns []turn) {
	purchases, sales := t.sides[backwards].of(account), t.sides[onwards].of(account)
	t.looks += int64(len(purchases) + len(sales))
	smallest := uint32(noSale)
	for _, purchase := range purchases {
		d := &t.deliveries[purchase]
		least := d.Quantity - t.levels[account].Securities
		for ; len(sales) > 0 && t.deliveries[sales[0]].Quantity >= least; sales = sales[1:] {
			if !t.deliveries[sales[0]].Out {
				smallest = sales[0]
			}
		}
		switch {
		case d.Out:
		case least <= 0:
			turns = append(turns, turn{purchase: purchase, sale: noSale, gain: d.Cash, cash: d.Cash})
		case smallest != noSale && t.deliveries[smallest].Quantity < d.Quantity && t.deliveries[smallest].Cash < d.Cash:
			turns = append(turns, turn{purchase: purchase, sale: smallest, gain: d.Cash - t.deliveries[smallest].Cash, cash: 2 * d.Cash})
		}
	}
	return turns
}

// turnsOf pairs, in each quantity, an account's dearest purchases with its cheapest sales.
func (t *trimmer) turnsOf(account uint32) (turns []turn) {
	for rest := t.sides[backwards].of(account); len(rest) > 0; {
		quantity := t.deliveries[rest[0]].Quantity
		purchases := t.alike(account, backwards, quantity)
		rest = rest[len(purchases):]
		purchases = t.byCash(purchases)
		for i, sale := range t.byCash(t.alike(account, onwards, quantity)) {
			if i == len(purchases) {
				break
			}
			purchase := purchases[len(purchases)-1-i]
			if paid, got := t.deliveries[purchase].Cash, t.deliveries[sale].Cash; paid > got {
				turns = append(turns, turn{purchase: purchase, sale: sale, gain: paid - got, cash: paid})
			}
		}
	}
	return turns
}

// alike returns an account's purchases, or its sales, of one quantity.
func (t *trimmer) alike(account uint32, direction int, quantity int64) []uint32 {
	list := t.sides[direction].of(account)
	t.looks += int64(bits.Len(uint(len(list))))
	list = list[sort.Search(len(list), func(i int) bool { return t.deliveries[list[i]].Quantity <= quantity }):]
	return list[:sort.Search(len(list), func(i int) bool { return t.deliveries[list[i]].Quantity < quantity })]
}

// byCash lists those of some deliveries that are kept, from the cheapest.
func (t *trimmer) byCash(list []uint32) []uint32 {
	t.looks += int64(len(list) * bits.Len(uint(len(list))))
	list = slices.DeleteFunc(slices.Clone(list), func(index uint32) bool { return t.deliveries[index].Out })
	slices.SortStableFunc(list, func(a, b uint32) int { return cmp.Compare(t.deliveries[a].Cash, t.deliveries[b].Cash) })
	return list
}

// follow flips a delivery, and the fewest beyond it that leave their accounts whole. If it finds none, it changes nothing.
func (t *trimmer) follow(index uint32, direction int) bool {
	t.left = wayLooks
	for length := range longestWay + 1 {
		if t.walk(index, direction, length) {
			return true
		}
	}
	return false
}

// walk is follow for at most so many further deliveries.
func (t *trimmer) walk(index uint32, direction, length int) bool {
	d := &t.deliveries[index]
	account := [...]uint32{backwards: d.From, onwards: d.To}[direction]
	before := t.levels[account]
	t.looks++
	t.left--
	t.flip(index)
	t.way = append(t.way, index)
	level := &t.levels[account]
	if level.Securities >= 0 && level.Cash >= min(0, before.Cash) {
		return true
	}
	if length > 0 {
		for _, next := range t.alike(account, direction, d.Quantity) {
			if t.left <= 0 {
				break
			}
			change := t.deliveries[next].Cash
			if d.Out == (direction == onwards) {
				change = -change
			}
			if t.deliveries[next].Out == d.Out || level.Cash+change < min(0, before.Cash) {
				t.looks++
				t.left--
			} else if t.walk(next, direction, length-1) {
				return true
			}
		}
	}
	t.way = t.way[:len(t.way)-1]
	t.flip(index)
	return false
}

func (t *trimmer) flip(index uint32) {
	d := &t.deliveries[index]
	d.Out = !d.Out
	quantity, cash := d.Quantity, d.Cash
	if !d.Out {
		quantity = -quantity
		cash = -cash
	}
	from, to := &t.levels[d.From], &t.levels[d.To]
	from.Securities += quantity
	from.Cash -= cash
	to.Securities -= quantity
	to.Cash += cash
}
