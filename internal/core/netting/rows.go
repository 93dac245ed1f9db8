package netting

import (
	"math/bits"
	"sync/atomic"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/protocol"
)

// An obligation makes two transfers. These numbers name its two sides.
const (
	payment  = iota // debits the buyer's cash
	delivery        // debits the seller's securities
)

// A link is an obligation's position plus one. Zero ends a chain.
type link = uint32

// A row is an obligation in 24 bytes. If its terms do not fit the fields, the row is wide:
// parties has the two members alone, and amounts has wideFlag, the security and an index into rows.wide.
type row struct {
	parties uint64 // the security, the buyer and the seller
	amounts uint64 // the quantity and the cash
	// older chains the row, by side, to the previous debit of the same account.
	older [2]link
}

const (
	memberBits   = 20
	securityBits = 64 - 2*memberBits
	cashBits     = 36
	quantityBits = 63 - cashBits
	wideFlag     = 1 << 63

	// maxRows keeps an index into rows.wide within 31 bits.
	maxRows = 1<<31 - 1
)

// A column is a list that grows a chunk at a time, so it is never copied and wastes little.
type column[T any] struct {
	chunks []*[chunkLength]T
	length int
}

const chunkLength = 1 << 15

func (c *column[T]) at(i uint32) *T { return &c.chunks[i/chunkLength][i%chunkLength] }

// grow adds so many zero items, and returns the index of the first.
func (c *column[T]) grow(count int) uint32 {
	first := uint32(c.length)
	c.length += count
	for c.length > len(c.chunks)*chunkLength {
		c.chunks = append(c.chunks, new([chunkLength]T))
	}
	return first
}

// push adds an item, and returns its index.
func (c *column[T]) push(item T) uint32 {
	i := c.grow(1)
	*c.at(i) = item
	return i
}

// rows holds the obligations of a large book, oldest first.
type rows struct {
	column[row]
	wide column[wideAmounts]
}

type wideAmounts struct{ quantity, cash int64 }

func (r *rows) pack(o *Obligation) (parties, amounts uint64) {
	buyer := uint64(o.Buyer)
	seller := uint64(o.Seller)
	security := uint64(o.Security)
	if (buyer|seller)>>memberBits|security>>securityBits|uint64(o.Quantity)>>quantityBits|uint64(o.Cash)>>cashBits == 0 {
		return (security<<memberBits|buyer)<<memberBits | seller, uint64(o.Quantity)<<cashBits | uint64(o.Cash)
	}
	index := r.wide.push(wideAmounts{quantity: o.Quantity, cash: o.Cash})
	return buyer<<32 | seller, wideFlag | uint64(index)<<32 | security
}

func (r *rows) unpack(packed *row, o *Obligation) {
	if packed.amounts&wideFlag != 0 {
		amounts := r.wide.at(uint32(packed.amounts >> 32 & maxRows))
		o.Buyer = protocol.Member(packed.parties >> 32)
		o.Seller = protocol.Member(packed.parties)
		o.Security = protocol.Asset(packed.amounts)
		o.Quantity = amounts.quantity
		o.Cash = amounts.cash
		return
	}
	o.Buyer = protocol.Member(packed.parties >> memberBits % (1 << memberBits))
	o.Seller = protocol.Member(packed.parties % (1 << memberBits))
	o.Security = protocol.Asset(packed.parties >> (2 * memberBits))
	o.Quantity = int64(packed.amounts >> cashBits)
	o.Cash = int64(packed.amounts % (1 << cashBits))
}

// A bitmap is a set of positions, or of accounts' numbers.
type bitmap []uint64

func newBitmap(size int) bitmap { return make(bitmap, size/64+1) }

// grown returns the same set with room for so many numbers.
func (b bitmap) grown(size int) bitmap { return append(b, make(bitmap, size/64+1-len(b))...) }

func (b bitmap) has(i uint32) bool { return b[i/64]>>(i%64)&1 != 0 }
func (b bitmap) add(i uint32)      { b[i/64] |= 1 << (i % 64) }
func (b bitmap) remove(i uint32)   { b[i/64] &^= 1 << (i % 64) }

// hasShared is has, while other cores may add.
func (b bitmap) hasShared(i uint32) bool { return atomic.LoadUint64(&b[i/64])>>(i%64)&1 != 0 }

// addShared is add for cores that share the bitmap. It reports whether the number is new to the set.
func (b bitmap) addShared(i uint32) bool {
	bit := uint64(1) << (i % 64)
	if atomic.LoadUint64(&b[i/64])&bit != 0 {
		return false
	}
	return atomic.OrUint64(&b[i/64], bit)&bit == 0
}

// A stripe is a part of a bitmap, of the size that one core takes at a time.
const stripeWords = 1 << 10

func (b bitmap) stripes() int { return (len(b) + stripeWords - 1) / stripeWords }

// inStripe appends, in order, the numbers of one stripe that are in this set and not in another.
func (b bitmap) inStripe(list []uint32, stripe int, except bitmap) []uint32 {
	for w := stripe * stripeWords; w < min(len(b), (stripe+1)*stripeWords); w++ {
		for word := b[w] &^ except[w]; word != 0; word &= word - 1 {
			list = append(list, uint32(w*64+bits.TrailingZeros64(word)))
		}
	}
	return list
}

// without lists, in order, the numbers that are in this set and not in another.
func (b bitmap) without(except bitmap) []uint32 {
	ranks := b.ranks(except)
	if ranks[len(ranks)-1] == 0 {
		return nil
	}
	list := make([]uint32, ranks[len(ranks)-1])
	parallel.GuardedEach(b.stripes(), func(stripe int) {
		if first := ranks[stripe]; first < ranks[stripe+1] {
			b.inStripe(list[first:first], stripe, except)
		}
	})
	return list
}

func (b bitmap) count() (numbers int) {
	for _, word := range b {
		numbers += bits.OnesCount64(word)
	}
	return numbers
}

func (b bitmap) list() []uint32 { return b.without(make(bitmap, len(b))) }

// ranks returns, for each stripe and for the end, how many numbers before it are in this set and not in another.
func (b bitmap) ranks(except bitmap) []int {
	ranks := make([]int, b.stripes()+1)
	parallel.GuardedStretches(b.stripes(), countedStripes, func(start, end int) {
		for stripe := start; stripe < end; stripe++ {
			count := 0
			for w := stripe * stripeWords; w < min(len(b), (stripe+1)*stripeWords); w++ {
				count += bits.OnesCount64(b[w] &^ except[w])
			}
			ranks[stripe+1] = count
		}
	})
	for stripe := range b.stripes() {
		ranks[stripe+1] += ranks[stripe]
	}
	return ranks
}

// countedStripes is how many stripes are worth waking a core for, to count them.
const countedStripes = 64
