package narrow

import (
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
)

func TestEveryWidthIsReadBackFromAsManyBits(t *testing.T) {
	const rows, columns = 2*BlockRows + 7, 3
	dice := rand.New(rand.NewPCG(1, 2))
	for width := range 65 {
		widths := [columns]int{3, width, 64 - width}
		numbers := make([]uint64, rows*columns)
		for i := range numbers {
			numbers[i] = ^(dice.Uint64() >> (64 - widths[i%columns]))
		}
		table := New(rows, columns)
		for block, some := range slices.Collect(slices.Chunk(numbers, BlockRows*columns)) {
			table.Pack(block, some)
		}
		encoded := slices.Concat(table.Blocks()...)
		if most := rows*(3+64)/8 + 3*(columns*headSize+padding+1); len(encoded) > most {
			t.Errorf("width %d: the table takes %d bytes, and not %d", width, len(encoded), most)
		}
		read := func(r *wire.Reader) Table { return Read(r, rows, columns) }
		again, err := wire.Parse(encoded, read)
		if err != nil || !again.Equal(&table) {
			t.Fatalf("width %d: the table is not read back: %v", width, err)
		}
		for row := range rows {
			got := make([]uint64, columns-row%columns)
			again.Get(row, row%columns, got)
			if want := numbers[row*columns+row%columns : (row+1)*columns]; !slices.Equal(got, want) {
				t.Fatalf("width %d: row %d is %v, and not %v", width, row, got, want)
			}
		}
		if _, err := wire.Parse(encoded[:len(encoded)-1], read); err == nil {
			t.Errorf("width %d: a table that is cut short is read", width)
		}
	}
}

func TestADamagedTableIsRefusedOrReadSafely(t *testing.T) {
	const rows, columns = 5, 2
	table := New(rows, columns)
	table.Pack(0, []uint64{1, 9, 2, 800, 3, 7, 4, 6, 5, 5})
	for bit := range 8 * len(table.blocks[0]) {
		damaged := slices.Clone(table.blocks[0])
		damaged[bit/8] ^= 1 << (bit % 8)
		read := Read(wire.NewReader(damaged), rows, columns)
		for row := range read.Len() {
			read.Get(row, 0, make([]uint64, columns))
		}
	}
	if r := wire.NewReader(table.blocks[0]); len(Read(r, 1<<40, columns).blocks) > 0 || !r.Failed() {
		t.Error("a table is read with more rows than its bytes could hold")
	}
}
