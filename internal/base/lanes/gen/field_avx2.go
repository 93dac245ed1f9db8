package main

// halfWords has two limbs in each word, for a multiplier that reads 32 bits. The low half
// stands for 26 bits, and the high half for the 25 above those. A product comes out carried.
type halfWords struct{}

const (
	mask26 = 1<<26 - 1
	mask32 = 1<<32 - 1
	// foldable bounds a word whose low limb can be multiplied by 19, and whose high limb by 38.
	foldable = mask32/38<<32 | mask32/19
)

func (halfWords) limbs(word uint64) []uint64 { return []uint64{word & mask32, word >> 32} }
func (halfWords) word(n uint64) uint64       { return n>>26<<32 | n&mask26 }
func (halfWords) tight() uint64              { return (1<<25+1<<18)<<32 | (1<<26 + 1<<12) }
func (f halfWords) loose() uint64            { return f.tight() }
func (halfWords) factor(a element) element   { return a }
func (halfWords) spell(n *value) *value      { return pair(low(26, n), down(26, n)) }
func (halfWords) plain(word *value) *value   { return plus(low(32, word), up(26, down(32, word))) }

func pair(even, odd *value) *value {
	require(even.max <= mask32, "a limb could exceed its half")
	return plus(even, up(32, odd))
}

func (f halfWords) carry(a element) element {
	over := each(func(i int) *value { return down(32+25, a[i]) })
	over[4] = times19(over[4])
	return add(
		each(func(i int) *value { return f.trim(a[i]) }),
		each(func(i int) *value { return pair(over[(i+4)%5], down(26, low(32, a[i]))) }))
}

// trim drops what each limb has beyond its 26 or 25 bits.
func (f halfWords) trim(word *value) *value {
	return bounded(op("VPANDQ", constant(f.word(mask51)), word), f.word(mask51))
}

// An operand hands out small multiples of its ten limbs, and works each out once. Only the low half of
// such a value counts, and its bound is that half's. So a word serves as its own low limb.
type operand struct {
	words element
	known map[[2]int]*value
}

func (o operand) limb(i, times int) *value {
	v := o.known[[2]int{i, times}]
	switch {
	case v != nil:
	case times == 2:
		once := o.limb(i, 1)
		v = bounded(op("VPADDD", once, once), 2*(once.max&mask32))
	case times > 2:
		v = product(constant(uint64(times)), o.limb(i, 1))
	case i%2 == 1:
		v = down(32, o.words[i/2])
	default:
		return o.words[i/2]
	}
	require(v.max <= mask32, "a factor could exceed 32 bits")
	o.known[[2]int{i, times}] = v
	return v
}

func product(a, b *value) *value { return bounded(op("VPMULUDQ", a, b), (a.max&mask32)*(b.max&mask32)) }

// A term is limb i of one factor times limb j of the other, each times a small number.
type term struct{ i, j, iTimes, jTimes int }

// column lists the terms of limb k of a product. Limb i weighs 2^⌈25.5i⌉, so two odd limbs count twice, and 2^255 = 19.
func column(k int, squaring bool) (terms []term) {
	for i := range 10 {
		t := term{i: i, j: (k + 10 - i) % 10, iTimes: 1, jTimes: 1}
		if squaring && t.i > t.j {
			continue
		}
		if squaring && t.i < t.j {
			t.iTimes = 2
		}
		if t.i%2 == 1 && t.j%2 == 1 {
			t.jTimes = 2
		}
		if t.i+t.j >= 10 {
			if t.j%2 == 1 && t.jTimes == 1 { // A square then needs only one large multiple of each limb.
				t.iTimes, t.jTimes = t.jTimes, t.iTimes
			}
			t.jTimes *= 19
		}
		terms = append(terms, t)
	}
	return terms
}

// mul keeps a's limbs in registers and b's multiples in memory, and carries each column into the next as it goes.
func (f halfWords) mul(a, b element) (r element) {
	squaring := a == b
	if !b.within(foldable) {
		a, b = b, a
	}
	right := operand{words: carried(foldable, b), known: map[[2]int]*value{}}
	left := right
	if !squaring {
		left = operand{words: a, known: map[[2]int]*value{}}
		right.parkMultiples()
	}
	var z [10]*value
	var over *value
	for k := range z {
		var sums []*value // Two at a time, so that an addition seldom waits for the one before.
		for n, t := range column(k, squaring) {
			if p := product(right.limb(t.j, t.jTimes), left.limb(t.i, t.iTimes)); n < 2 {
				sums = append(sums, p)
			} else {
				sums[n%2] = plus(sums[n%2], p)
			}
		}
		z[k] = plus(sums[0], sums[1])
		if k > 0 {
			z[k] = plus(z[k], over)
		}
		over = down(26-k%2, z[k])
		if k%2 == 1 && k > 1 {
			r[k/2] = f.trim(splice(z[k-1], opImm("VPSLLQ", 32, z[k])))
		}
	}
	first := plus(low(26, z[0]), times19(over))
	r[0] = pair(low(26, first), plus(low(25, z[1]), down(26, first)))
	return r
}

// parkMultiples puts in memory all that the second factor of a product is needed as.
func (o operand) parkMultiples() {
	for j := range 10 {
		for k := range 10 {
			if t := column(k, false)[(k+10-j)%10]; t.jTimes > 1 {
				park(o.limb(j, t.jTimes))
			}
		}
		park(o.limb(j, 1))
	}
}
