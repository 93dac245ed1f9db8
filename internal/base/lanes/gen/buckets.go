package main

// The sizes of one lane's bucket, of a term and of a choice.
const (
	bucketSize = 160
	termSize   = 24
	choiceSize = 128
)

func bucketKernels() {
	kernel("readBuckets", "r *points, b *buckets", "DI SI", func() {
		eight(steps{"DI": 8, "SI": bucketSize}, func() {
			read := records("SI", bucketSize).reader(loose)
			for i := range 4 {
				save("DI", i, loose, read(i))
			}
		})
	})
	kernel("chooseBuckets", "r *choice, terms *term, w *window, n int", "DI SI DX CX", func() {
		eights(steps{"DI": 8, "SI": 2}, steps{"DI": choiceSize, "SI": termSize}, func() {
			digit := op("VPMOVSXWQ", memory("8(SI)"))
			for i, name := range []string{"VPADDQ", "VPSRLVQ", "VPANDQ", "VPSUBQ"} { // The window's bias, shift, mask and half.
				digit = op(name, broadcast(at("DX", 8*i)), digit)
			}
			store("(DI)", op("VPMULUDQ", constant(8*bucketSize), whereNegative(digit).takeFrom(constant(0), digit)))
			store("64(DI)", digit)
		})
	})
	fill("fillFromLanes", 64)
	fill("fillFromAddends", 8)
}

// fill adds each term's point to eight buckets at once, one in each of eight windows, so lanes never collide.
// The point's words are a stride apart.
func fill(name string, stride int) {
	kernel(name, "b *buckets, terms *term, choices *choice, n int", "DI SI DX CX", func() {
		eights(steps{"DI": bucketSize, "DX": 8}, steps{"SI": termSize, "DX": choiceSize}, func() {
			for lane, r := range laneRegisters() {
				text("MOVQ %d(DX), %s", 8*lane, r)
				text("LEAQ %d(DI)(%s*1), %[2]s", bucketSize*lane, r)
			}
			text("MOVQ (SI), R14")
			addend := func(index int) element {
				return each(func(i int) *value { return bounded(broadcast(at("R14", stride*(5*index+i))), tight) })
			}
			write := addresses(pointed).writer(loose)
			addAddend(addresses(pointed).reader(loose), addend, whereNegative(memory("64(DX)")), func(i int, e element) {
				if i == 0 { // The addend has been read, so R14 is free.
					prefetchNextTerm()
				}
				write(i, e)
			})
		})
	})
}

func prefetchNextTerm() {
	for lane := range on.lanes {
		text("MOVQ %d(DX), R14", choiceSize+8*lane)
		for _, offset := range []int{0, 64, 128} {
			text("PREFETCHT0 %d(DI)(R14*1)", bucketSize*lane+offset)
		}
	}
	text("MOVQ %d(SI), R14", termSize)
	text("PREFETCHT0 (R14)")
	text("PREFETCHT0 64(R14)")
}
