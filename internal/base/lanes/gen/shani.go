package main

import "fmt"

// shaExtensionKernels use the processor's own instructions for SHA-256. Each of those waits for the
// one before, so two messages at a time go twice as fast. They name their registers, since one must be X0.
func shaExtensionKernels() {
	kernel("detect", "ebx *uint32", "DI", func() {
		text("MOVL $7, AX")
		text("XORL CX, CX")
		text("CPUID")
		text("MOVL BX, (DI)")
	})
	kernel("sum256Pairs", "sums *[16][32]byte, state *[8][16]uint32, in *[16]padded, counts *[16]int32, pairs int", "DI DX SI BX CX", func() {
		h := fractions(8, 2)
		two := func(high, low uint64) uint64 { return high>>32<<32 | low>>32 }
		repeat("CX", func() {
			both(func(s stream) {
				text("VMOVDQU %s, %s", table(two(h[4], h[5]), two(h[0], h[1])).home, s.state(0))
				text("VMOVDQU %s, %s", table(two(h[6], h[7]), two(h[2], h[3])).home, s.state(1))
				text("MOVL %d(BX), %s", 4*s, s.count())
			})
			text("MOVQ SI, R8")
			text("block:")
			blockOfBoth()
			both(stream.finishIfLast)
			text("ADDQ $64, R8")
			text("MOVL %s, AX", stream(0).count())
			text("ORL %s, AX", stream(1).count())
			text("JS block")
			steps{"DI": 32, "SI": paddedSize, "BX": 4}.take(2)
		})
	})
}

// A stream is one of the two messages.
type stream int

func both(f func(stream)) {
	f(0)
	f(1)
}

func (s stream) state(i int) string { return fmt.Sprint("X", 1+6*int(s)+i) } // ABEF and CDGH
func (s stream) words(i int) string { return fmt.Sprint("X", 3+6*int(s)+i%4) }
func (s stream) saved(i int) string { return at("DX", 32*int(s)+16*i) }
func (s stream) count() string      { return fmt.Sprint("R", 9+int(s)) }

func blockOfBoth() {
	k := fractions(64, 3)
	for i := range 2 {
		both(func(s stream) { text("VMOVDQU %s, %s", s.state(i), s.saved(i)) })
	}
	for i := range 16 { // Four rounds each.
		both(func(s stream) {
			if i < 4 {
				text("VMOVDQU %d(R8), %s", paddedSize*int(s)+16*i, s.words(i))
				text("VPSHUFB %s, %s, %[2]s", table(0x0405060700010203, 0x0c0d0e0f08090a0b).home, s.words(i))
			} else {
				text("SHA256MSG1 %s, %s", s.words(i-3), s.words(i))
				text("VPALIGNR $4, %s, %s, X13", s.words(i-2), s.words(i-1))
				text("VPADDD X13, %s, %[1]s", s.words(i))
				text("SHA256MSG2 %s, %s", s.words(i-1), s.words(i))
			}
			text("VPADDD %s, %s, X0", table(k[4*i+1]>>32<<32|k[4*i]>>32, k[4*i+3]>>32<<32|k[4*i+2]>>32).home, s.words(i))
			text("SHA256RNDS2 X0, %s, %s", s.state(0), s.state(1))
			text("VPSHUFD $14, X0, X0")
			text("SHA256RNDS2 X0, %s, %s", s.state(1), s.state(0))
		})
	}
	for i := range 2 {
		both(func(s stream) { text("VPADDD %s, %s, %[2]s", s.saved(i), s.state(i)) })
	}
}

// finishIfLast writes the hash when the count reaches 0. The shorter message goes on for nothing.
func (s stream) finishIfLast() {
	text("INCL %s", s.count())
	text("JNZ more%d", s)
	for i, unpack := range []string{"VPUNPCKHQDQ", "VPUNPCKLQDQ"} {
		text("%s %s, %s, X13", unpack, s.state(1), s.state(0))
		text("VPSHUFB %s, X13, X13", byteSwap().home)
		text("VMOVDQU X13, %d(DI)", 32*int(s)+16*i)
	}
	text("more%d:", s)
}
