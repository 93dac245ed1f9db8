package main

import (
	"math"
	"math/big"
)

// fractions returns the first 64 bits after the point of the square or cube roots of the first n primes (FIPS 180-4).
func fractions(n int, degree int64) (words []uint64) {
	for candidate := int64(2); len(words) < n; candidate++ {
		if !big.NewInt(candidate).ProbablyPrime(0) {
			continue
		}
		power, root := new(big.Int).Lsh(big.NewInt(candidate), uint(64*degree)), new(big.Int)
		for bit := 70; bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(degree), nil).Cmp(power) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		words = append(words, root.And(root, new(big.Int).SetUint64(math.MaxUint64)).Uint64())
	}
	return words
}

// rounds returns what SHA-2 adds to its state for one block, in lanes of size "Q" or "D". The turns are those of Σ0, Σ1, σ0 and σ1.
func rounds(size string, k []uint64, turns [4][3]int, s, w []*value) []*value {
	sum := func(total *value, more ...*value) *value {
		for _, v := range more {
			total = op("VPADD"+size, v, total)
		}
		return total
	}
	sigma := func(i int, x *value) *value {
		first, second := rotate(size, turns[i][0], x), rotate(size, turns[i][1], x)
		if i < 2 {
			return parity(first, second, rotate(size, turns[i][2], x))
		}
		return parity(first, second, opImm("VPSRL"+size, turns[i][2], x))
	}
	for i := range k {
		t := sum(w[i], constant(k[i]), s[7], either(s[4], s[5], s[6]), sigma(1, s[4]))
		e := sum(s[3], t)
		s = []*value{sum(majority(s[0], s[1], s[2]), sigma(0, s[0]), t), s[0], s[1], s[2], e, s[4], s[5], s[6]}
		if len(w) < len(k) {
			w = append(w, sum(w[i], w[i+9], sigma(2, w[i+1]), sigma(3, w[i+14])))
		}
	}
	return s
}

func byteSwap() *value { return table(0x0001020304050607, 0x08090a0b0c0d0e0f) }

// swapBytes reverses each word of 64 bits.
func swapBytes(words []*value) (r []*value) {
	for _, word := range words {
		r = append(r, op("VPSHUFB", byteSwap(), word))
	}
	return r
}

func sha512Kernel() {
	kernel("sum512", "sums *[8]uint64, in *message, n int", "DI SI CX", func() {
		eights(steps{"DI": 64, "SI": messageSize}, steps{"DI": 8 * 64, "SI": 8 * messageSize}, func() {
			var state, w []*value
			for offset := 0; offset < messageSize; offset += 32 {
				w = append(w, swapBytes(records("SI", messageSize).gather(offset))...)
			}
			w = append(w, constant(1<<63), constant(0), constant(0), constant(8*messageSize))
			for _, word := range fractions(8, 2) {
				state = append(state, constant(word))
			}
			for i, more := range rounds("Q", fractions(80, 3), [4][3]int{{28, 34, 39}, {14, 18, 41}, {1, 8, 7}, {19, 61, 6}}, state, w) {
				state[i] = op("VPADDQ", state[i], more)
			}
			records("DI", 64).scatter(0, swapBytes(state[:4]))
			records("DI", 64).scatter(32, swapBytes(state[4:]))
		})
	})
}

// paddedSize is the room that each lane has for a message and its padding.
const paddedSize = 512

// sha256Kernel has two messages in each lane of 64 bits, an even one below an odd one. A message's
// count begins at minus its number of blocks, and its state stays as it is once that has reached 0.
func sha256Kernel() {
	twice := func(word uint64) uint64 { return word >> 32 * (1<<32 + 1) }
	alternate := func(base string, size, odd int) addresses {
		return func(lane, offset int) string { return at(base, size*(2*lane+odd)+offset) }
	}
	highs := func(a, b *value) *value { return splice(down(32, a), b) }
	lows := func(a, b *value) *value { return splice(a, opImm("VPSLLQ", 32, b)) }
	loadState := func() (state []*value) {
		for i := range 8 {
			state = append(state, memory(at("DX", 64*i)))
		}
		return state
	}
	k := fractions(64, 3)
	for i := range k {
		k[i] = twice(k[i])
	}
	block := func() {
		var w []*value
		for offset := 0; offset < 64; offset += 32 {
			even, odd := swapBytes(alternate("R9", paddedSize, 0).gather(offset)), swapBytes(alternate("R9", paddedSize, 1).gather(offset))
			for i := range even {
				w = append(w, highs(even[i], odd[i]), lows(even[i], odd[i]))
			}
		}
		more := rounds("D", k, [4][3]int{{2, 13, 22}, {6, 11, 25}, {7, 18, 3}, {17, 19, 10}}, loadState(), w)
		count := memory("(BX)")
		live := opImm("VPSRAD", 31, count)
		store("(BX)", op("VPSUBD", live, count))
		for i, word := range loadState() {
			store(word.home, op("VPADDD", word, op("VPANDQ", live, more[i])))
		}
		text("ADDQ $64, R9")
	}
	kernel("sum256", "sums *[16][32]byte, state *[8][16]uint32, in *[16]padded, counts *[16]int32, blocks int", "DI DX SI BX R8", func() {
		eight(steps{"DI": 2 * 32, "DX": 8, "SI": 2 * paddedSize, "BX": 8}, func() {
			for i, word := range fractions(8, 2) {
				store(at("DX", 64*i), constant(twice(word)))
			}
			text("MOVQ R8, CX")
			text("MOVQ SI, R9")
			repeat("CX", block)
			state := loadState()
			for odd, halves := range []func(a, b *value) *value{lows, highs} {
				var words []*value
				for i := 0; i < 8; i += 2 {
					words = append(words, halves(state[i+1], state[i]))
				}
				alternate("DI", 32, odd).scatter(0, swapBytes(words))
			}
		})
	})
}
