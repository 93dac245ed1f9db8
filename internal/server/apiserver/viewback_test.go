package apiserver

import (
	"slices"
	"sync"
	"testing"
)

// Sides are sent after the first pass over them, and withdrawn before the second. They wait in block 2 alone.
func TestRowsThatChangeAndChangeBackAreOfTheMarkedBlock(t *testing.T) {
	const rows = 2 * RowsPerView
	var mu sync.Mutex
	var marked uint64
	height, reads := uint64(1), 0
	view := func(read func(block, height uint64)) {
		mu.Lock()
		defer mu.Unlock()
		if reads >= rows {
			height++
		}
		read(height, height)
	}
	waits, err := ViewRows(t.Context(), &newProcessor(4).classes[Reading], "ada", view, make([]int, rows), func(block uint64, _ int) bool {
		reads++
		return block == 2
	}, func(block uint64, waits *bool) bool { return *waits == (block == 2) }, func(_, height uint64) { marked = height })
	if err != nil {
		t.Fatal(err)
	}
	if row := slices.Index(waits, marked != 2); row >= 0 {
		t.Errorf("row %d is not as of block %d", row, marked)
	}
}
