// Package narrow keeps a table of numbers in little memory, and still reads any of them at once.
//
// The rows are packed a block at a time. In each block, a column has its least number, and
// for each row just as many bits as its largest difference from that needs.
package narrow

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

// BlockRows is how many rows each block has, except the last.
const BlockRows = 512

// A block begins with a head for each column: its least number in eight bytes, its width in one, and in two how many bits of a row come before it.
// The rows follow, lowest bit first, and then some zeros, so that any number can be read as nine bytes.
const (
	headSize = 11
	padding  = 9
)

// A Table does not change once all its blocks are packed, so it may be shared. Its zero value is empty.
type Table struct {
	rows, columns int
	blocks        [][]byte
}

// New returns a table whose blocks have yet to be packed.
func New(rows, columns int) Table {
	if rows == 0 {
		return Table{}
	}
	return Table{rows: rows, columns: columns, blocks: make([][]byte, (rows+BlockRows-1)/BlockRows)}
}

// Len returns how many rows the table has.
func (t *Table) Len() int { return t.rows }

// RowsIn returns how many of them a block has.
func (t *Table) RowsIn(block int) int { return min(BlockRows, t.rows-block*BlockRows) }

// Pack takes a block's numbers, row after row. Several goroutines may pack different blocks at once.
func (t *Table) Pack(block int, numbers []uint64) {
	heads, rowBits := make([]byte, 0, t.columns*headSize), 0
	for column := range t.columns {
		least, most := numbers[column], numbers[column]
		for i := column; i < len(numbers); i += t.columns {
			least = min(least, numbers[i])
			most = max(most, numbers[i])
		}
		width := bits.Len64(most - least)
		heads = binary.LittleEndian.AppendUint16(append(binary.LittleEndian.AppendUint64(heads, least), byte(width)), uint16(rowBits))
		rowBits += width
	}
	packed := make([]byte, len(heads)+bodySize(t.RowsIn(block), rowBits))
	body := packed[copy(packed, heads):]
	for column := range t.columns {
		least, width, bit := headOf(heads, column)
		for i := column; i < len(numbers) && width > 0; i += t.columns {
			n := numbers[i] - least
			at, shift := body[bit/8:], bit%8
			binary.LittleEndian.PutUint64(at, binary.LittleEndian.Uint64(at)|n<<shift)
			at[8] |= byte(n >> (64 - shift))
			bit += uint(rowBits)
		}
	}
	t.blocks[block] = packed
}

func bodySize(rows, rowBits int) int { return (rows*rowBits+7)/8 + padding }

func headOf(block []byte, column int) (least uint64, width, before uint) {
	head := (*[headSize]byte)(block[column*headSize:])
	return binary.LittleEndian.Uint64(head[:]), uint(head[8]), uint(binary.LittleEndian.Uint16(head[9:]))
}

// Get fills a list with a row's numbers, from one column on.
func (t *Table) Get(row, column int, numbers []uint64) {
	block := t.blocks[uint(row)/BlockRows]
	_, lastWidth, lastBefore := headOf(block, t.columns-1)
	body, first := block[t.columns*headSize:], uint(row)%BlockRows*(lastBefore+lastWidth)
	for i := range numbers {
		n, width, before := headOf(block, column+i)
		if width > 0 {
			at, shift := (*[9]byte)(body[(first+before)/8:]), (first+before)%8
			n += (binary.LittleEndian.Uint64(at[:])>>shift | uint64(at[8])<<(64-shift)) & (1<<width - 1)
		}
		numbers[i] = n
	}
}

// Blocks returns the table's encoding in parts, which it shares with the table. It does not say how many rows and columns there are.
func (t *Table) Blocks() [][]byte { return slices.Clip(t.blocks) }

// Equal reports whether two tables are packed alike.
func (t *Table) Equal(other *Table) bool {
	return slices.EqualFunc(t.blocks, other.blocks, bytes.Equal)
}

// Read undoes Blocks, and shares memory with the reader's input. The table can be read safely, but may be packed less tightly than Pack would.
// A caller that needs the one encoding packs it again, and compares.
func Read(r *wire.Reader, rows, columns int) Table {
	r.Require(rows/BlockRows <= r.Len()/(columns*headSize))
	if r.Failed() {
		return Table{}
	}
	t := New(rows, columns)
	for block := range t.blocks {
		ahead, rowBits := *r, uint(0)
		heads := ahead.Take(columns * headSize)
		for column := range len(heads) / headSize {
			_, width, before := headOf(heads, column)
			r.Require(width <= 64 && before == rowBits)
			rowBits += width
		}
		t.blocks[block] = r.Take(columns*headSize + bodySize(t.RowsIn(block), int(rowBits)))
		if r.Failed() {
			return Table{}
		}
	}
	return t
}
