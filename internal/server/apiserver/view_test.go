package apiserver

import (
	"sync/atomic"
	"testing"
)

// A block comes between any two views. Row i changes once, at the block that the case gives it.
func TestRowsAreOfOneBlockThoughBlocksComeMeanwhile(t *testing.T) {
	const rows = 40 * RowsPerView
	for name, test := range map[string]struct {
		changesAt func(row int) uint64
		longest   int64
	}{
		"nothing changes":          {changesAt: func(int) uint64 { return 0 }, longest: RowsPerView},
		"all change in one block":  {changesAt: func(int) uint64 { return 20 }, longest: RowsPerView},
		"or in the second pass":    {changesAt: func(int) uint64 { return 60 }, longest: RowsPerView},
		"some change in any block": {changesAt: func(row int) uint64 { return uint64(row % 500) }, longest: rows},
	} {
		type block struct {
			height uint64
			reads  *int64
		}
		var height atomic.Uint64
		var longest atomic.Int64
		view := func(read func(block, uint64)) {
			b := block{height: height.Add(1), reads: new(int64)}
			read(b, b.height)
			if *b.reads > longest.Load() {
				longest.Store(*b.reads)
			}
		}
		numbers := make([]int, rows)
		for i := range numbers {
			numbers[i] = i
		}
		var marked uint64
		got, err := ViewRows(t.Context(), &newProcessor(4).classes[Reading], "ada", view, numbers, func(b block, row int) bool {
			*b.reads++
			return b.height >= test.changesAt(row)
		}, func(block, *bool) bool { return true }, func(_ block, height uint64) { marked = height })
		if err != nil || longest.Load() != test.longest {
			t.Fatalf("%s: a block waited for %d rows: %v", name, longest.Load(), err)
		}
		for row, changed := range got {
			if changed != (marked >= test.changesAt(row)) {
				t.Fatalf("%s: row %d is not as of block %d", name, row, marked)
			}
		}
	}
}
