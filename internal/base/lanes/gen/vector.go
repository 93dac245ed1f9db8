package main

import "fmt"

// This file has what the two targets do with different instructions, but for field arithmetic.

func xor(a, b *value) *value { return op("VPXORQ", a, b) }

// logic is the function of three bits that has the truth table.
func logic(truth int, a, b, c *value) *value {
	return emit(instruction{op: "VPTERNLOGQ", imm: fmt.Sprint("$", truth), sources: []*value{c, b}, tied: a})
}

func parity(a, b, c *value) *value {
	if on.avx512 {
		return logic(0x96, a, b, c)
	}
	return xor(xor(a, b), c)
}

// either takes b's bits where a has ones, and c's elsewhere.
func either(a, b, c *value) *value {
	if on.avx512 {
		return logic(0xca, a, b, c)
	}
	return xor(c, op("VPANDQ", a, xor(b, c)))
}

func majority(a, b, c *value) *value {
	if on.avx512 {
		return logic(0xe8, a, b, c)
	}
	return xor(op("VPANDQ", b, c), op("VPANDQ", a, xor(b, c)))
}

// rotate turns lanes of size "Q" or "D" to the right.
func rotate(size string, by int, x *value) *value {
	if on.avx512 {
		return opImm("VPROR"+size, by, x)
	}
	return op("VPORQ", opImm("VPSRL"+size, by, x), opImm("VPSLL"+size, map[string]int{"D": 32, "Q": 64}[size]-by, x))
}

// splice takes the low half of each word from one value, and the high half from another.
func splice(low, high *value) *value {
	if on.avx512 {
		return either(constant(1<<32-1), low, high)
	}
	return opImm("VPBLENDD", 0x55, low, high)
}

// A mask marks some lanes. AVX-512 keeps it in K1, so each spoils the one before.
type mask struct{ signs *value }

var lastMask mask

func whereNegative(v *value) mask {
	if on.avx512 {
		program = append(program, instruction{op: "VPMOVQ2M", sources: []*value{v}, to: "K1"})
	}
	lastMask = mask{signs: v}
	return lastMask
}

func (m mask) choose(marked, other *value) *value {
	require(m == lastMask, "a mask has been spoilt")
	if on.avx512 {
		return emit(instruction{op: "VPBLENDMQ", sources: []*value{marked, other}, mask: "K1"})
	}
	return emit(instruction{op: "VBLENDVPD", sources: []*value{m.signs, marked, other}, inRegisters: true})
}

// takeFrom returns from-v in the marked lanes, and v in the others.
func (m mask) takeFrom(from, v *value) *value {
	require(m == lastMask, "a mask has been spoilt")
	if on.avx512 {
		return emit(instruction{op: "VPSUBQ", sources: []*value{v, from}, tied: v, mask: "K1"})
	}
	return m.choose(op("VPSUBQ", v, from), v)
}

// addresses names a place in each lane's own record.
type addresses func(lane, offset int) string

// records lie one after another from a register on.
func records(base string, size int) addresses {
	return func(lane, offset int) string { return at(base, size*lane+offset) }
}

func laneRegisters() []string {
	return []string{"AX", "BX", "R8", "R9", "R10", "R11", "R12", "R13"}[:on.lanes]
}

// pointed records are at the laneRegisters.
func pointed(lane, offset int) string { return at(laneRegisters()[lane], offset) }

func unpack(a, b *value) []*value { return []*value{op("VPUNPCKLQDQ", b, a), op("VPUNPCKHQDQ", b, a)} }

func halfName() string { return map[int]string{4: "I128", 8: "I64X4"}[on.lanes] }

// gather turns four words of each record into four vectors.
func (address addresses) gather(offset int) []*value {
	two := func(lane, offset int) *value {
		low := emit(instruction{op: "VMOVDQU64", sources: []*value{memory(address(lane, offset))}, narrow: true})
		return opImm("VINSERT"+halfName(), 1, memory(address(lane+2, offset)), low)
	}
	first := unpack(two(0, offset), two(1, offset))
	if !on.avx512 {
		return append(first, unpack(two(0, offset+16), two(1, offset+16))...)
	}
	second := unpack(two(4, offset), two(5, offset))
	return []*value{
		opImm("VSHUFI64X2", 0x88, second[0], first[0]), opImm("VSHUFI64X2", 0x88, second[1], first[1]),
		opImm("VSHUFI64X2", 0xdd, second[0], first[0]), opImm("VSHUFI64X2", 0xdd, second[1], first[1]),
	}
}

// scatter undoes gather.
func (address addresses) scatter(offset int, v []*value) {
	two := func(lane, offset int, both *value) {
		program = append(program,
			instruction{op: "VMOVDQU64", sources: []*value{both}, to: address(lane, offset), narrow: true},
			instruction{op: "VEXTRACT" + halfName(), imm: "$1", sources: []*value{both}, to: address(lane+2, offset)})
	}
	first, second := unpack(v[0], v[1]), unpack(v[2], v[3])
	for odd := range 2 {
		if !on.avx512 {
			two(odd, offset, first[odd])
			two(odd, offset+16, second[odd])
			continue
		}
		for upper, pairing := range []*value{table(0, 1, 8, 9, 2, 3, 10, 11), table(4, 5, 12, 13, 6, 7, 14, 15)} {
			two(4*upper+odd, offset, emit(instruction{op: "VPERMT2Q", sources: []*value{second[odd], pairing}, tied: first[odd]}))
		}
	}
}
