package search

import "slices"

// ratioBits is the precision of a stake's ratios.
const ratioBits = 13

// drowsy is the profit or loss, for a cent of its size, at which a stake that cannot move sleeps until the next full sweep.
const drowsy = one / 5

// A section is a run of lanes, which one core prices. Sections meet only in cash. Each has its own
// gauge of every cash account, which during a sweep answers to the section's stakes alone.
type section struct {
	*Book
	meter
	own    lane
	gauges []gauge // first the cash accounts, and then its own
	live   []int32 // the gauges of its own accounts that may yet be short
	stakes []stake // in the book's order
	awake  []int32 // the stakes that have been close to moving since the last full sweep; nil before the first
	fates  []fate  // by entry, shared with the other sections
	trail  []int32 // the entries that the present decision has decided
	// largest is the size of the largest stake.
	largest   int64
	mostSteps int64
	_         [64]byte // keeps the next section's meter off this one's line of the cache
}

// A stake is an entry that is still open.
type stake struct {
	payer, payee, source, target int32 // gauges
	// size is the most cents that it moves in any account. The four ratios are over that, in 2^-ratioBits.
	size                             int64
	paid, delivered, received, worth uint16
	// fraction is the part that settles, in 1/one.
	fraction int32
	entry    int32
}

// cents returns the amount that one of the stake's ratios stands for.
func (k *stake) cents(ratio uint16) int64 { return k.size * int64(ratio) >> ratioBits }

// local returns the number of an account's gauge.
func (c *section) local(account int32) int32 {
	if account < c.members {
		return account
	}
	return account - c.own.accounts.start + c.members
}

func (c *section) gaugeOf(account int32) *gauge { return &c.gauges[c.local(account)] }

// measure gives each gauge its unit, and the most that it can reach. For cash that counts only the section's credits.
func (c *section) measure(held []Sum, impossible []bool) {
	c.gauges = make([]gauge, c.members+c.own.accounts.len())
	// Until the end, forgone and open add up the cash and the units that an account trades.
	for i := c.own.entries.start; i < c.own.entries.end; i++ {
		if impossible[i] {
			c.fates[i] = outFate
			continue
		}
		cash, bonds := &c.entries[i][payment], &c.entries[i][delivery]
		payee, target := &c.gauges[cash.to], c.gaugeOf(bonds.to)
		payee.most = cappedAdd(payee.most, cash.amount)
		target.most = cappedAdd(target.most, bonds.amount)
		for _, g := range [...]*gauge{c.gaugeOf(bonds.from), target} {
			g.forgone = cappedAdd(g.forgone, cash.amount)
			g.open = cappedAdd(g.open, bonds.amount)
		}
	}
	for m := range c.members {
		c.gauges[m].unit = 1
	}
	for a := c.own.accounts.start; a < c.own.accounts.end; a++ {
		g := c.gaugeOf(a)
		*g = gauge{most: cappedAdd(g.most, held[a].Capped()), unit: max(1, min(g.forgone/max(1, g.open), maxAmount))}
		if held[a].Less(SumOf(c.outflow[a])) {
			c.live = append(c.live, c.local(a))
		}
	}
	c.look(4*int(c.own.entries.len()) + 4*len(c.gauges))
}

// stake opens every entry that is possible, and begins with the whole of it kept.
func (c *section) stake(worth seniority) {
	c.stakes = make([]stake, 0, c.own.entries.len())
	// This keeps every total within 64 bits. A stake that it cuts is in the first tier, and is exact from then on.
	limit := min(maxAmount, ceiling/int64(len(c.entries)))
	for i := c.own.entries.start; i < c.own.entries.end; i++ {
		if c.fates[i] != undecided {
			continue
		}
		cash, bonds := &c.entries[i][payment], &c.entries[i][delivery]
		k := stake{payer: cash.from, payee: cash.to, source: c.local(bonds.from), target: c.local(bonds.to), fraction: one, entry: i}
		paid := min(cash.amount, limit)
		delivered, received := c.gauges[k.source].cents(bonds.amount, limit), c.gauges[k.target].cents(bonds.amount, limit)
		k.size = max(paid, delivered, received)
		inverse := 1 << 62 / k.size
		// Ratios are rounded down, so an account that has just what it needs does not seem short.
		k.paid = uint16(paid * inverse >> (62 - ratioBits))
		k.delivered = uint16(delivered * inverse >> (62 - ratioBits))
		k.received = uint16(received * inverse >> (62 - ratioBits))
		k.worth = uint16(int64(max(1, k.paid)) * worth.factor(i) >> oneBits)
		c.post(&k, 1)
		c.largest = max(c.largest, k.size)
		c.stakes = append(c.stakes, k)
	}
	c.step(len(c.stakes))
}

// post counts a stake among the open ones of its four gauges, or with a sign of -1 takes it out again.
func (c *section) post(k *stake, sign int64) {
	post := func(g *gauge, amount, partForgone int64) {
		g.open += sign * amount
		g.forgone += sign * (amount * partForgone >> oneBits)
		g.largest = max(g.largest, amount)
	}
	kept := int64(k.fraction)
	post(&c.gauges[k.payer], k.cents(k.paid), kept)
	post(&c.gauges[k.payee], k.cents(k.paid), one-kept)
	post(&c.gauges[k.source], k.cents(k.delivered), kept)
	post(&c.gauges[k.target], k.cents(k.received), one-kept)
}

// rescale fits the gauges of the section's own accounts to the stakes that remain.
func (c *section) rescale() {
	c.look(4 * len(c.live))
	c.live = slices.DeleteFunc(c.live, func(n int32) bool {
		g := &c.gauges[n]
		return !g.rescale(g.scale(c.largest))
	})
}

// sweep lets stakes move as far as the prices make worthwhile, and then settles the prices of the
// section's own accounts. Unless it is full, it visits only the stakes that are awake.
func (c *section) sweep(full bool) {
	if full {
		c.awake = slices.Grow(c.awake[:0], len(c.stakes))[:len(c.stakes)]
		for n := range c.awake {
			c.awake[n] = int32(n)
		}
	}
	gauges, stakes := c.gauges, c.stakes
	awake, count := c.awake, 0
	for _, n := range awake {
		k := &stakes[n]
		profit := k.profit(gauges[k.payee].price()-gauges[k.payer].price(), gauges[k.source].price(), gauges[k.target].price())
		// This is the profit of a stake that is whole, the loss of one that is out, and otherwise zero. A branch would be mispredicted.
		content := profit * int64(k.fraction>>oneBits+(k.fraction-1)>>31)
		awake[count] = n
		count += int(uint64(content-drowsy) >> 63)
		if content <= 0 {
			c.move(k, profit)
		}
	}
	c.awake = awake[:count]
	for _, n := range c.live {
		gauges[n].settle()
	}
	c.look(2*len(awake) + len(c.live))
}

// profit returns what a stake gains for a cent of its size, in 1/one. It is given how much dearer
// the payee's cash is than the payer's, and the prices of the two securities accounts.
func (k *stake) profit(cash, source, target int64) int64 {
	return (int64(k.worth)<<oneBits + cash*int64(k.paid) + target*int64(k.received) - source*int64(k.delivered)) >> ratioBits
}

// move lets a stake grow or shrink until it makes no profit, or as far as it can.
func (c *section) move(k *stake, profit int64) {
	payer, payee := &c.gauges[k.payer], &c.gauges[k.payee]
	source, target := &c.gauges[k.source], &c.gauges[k.target]
	paid := k.cents(k.paid)
	delivered, received := k.cents(k.delivered), k.cents(k.received)
	onPayer, onPayee := payer.weight(paid), payee.weight(paid)
	onSource, onTarget := source.weight(delivered), target.weight(received)
	stiffness := 1 + ((onPayer+onPayee)*int64(k.paid)+onSource*int64(k.delivered)+onTarget*int64(k.received))>>ratioBits
	change := max(0, min(one, int64(k.fraction)+profit<<30/stiffness)) - int64(k.fraction)
	k.fraction += int32(change)
	payer.debit(change, paid, onPayer)
	payee.debit(-change, paid, onPayee)
	source.debit(change, delivered, onSource)
	target.debit(-change, received, onTarget)
	c.look(3)
}
