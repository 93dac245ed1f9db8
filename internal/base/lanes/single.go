package lanes

import (
	"math/bits"
	"slices"
)

// checkSingly works out R + [h]A - [s]B for each row by itself.
func (v *Verifier) checkSingly(all []row) {
	for rows := range slices.Chunk(all, 8) {
		v.evaluate(rows)
		small := v.smallOrder(&v.total)
		for i := range rows {
			*rows[i].valid = small[i]
		}
	}
}

// evaluate leaves the points of up to eight rows in the first lanes of total. The tables have each part of a scalar
// by itself, so there are only 28 doublings. If there are lanes to spare, each row shares its parts out among several.
func (v *Verifier) evaluate(rows []row) {
	var (
		h, s   [8]scalar
		tables [8]*[8]multiple
		r      [8]addend
		q      [2*parts + 2]picks
	)
	for i := range rows {
		h[i] = reduce(v.hashes[rows[i].place][:]).recode(0x8888888888888888)
		s[i] = rows[i].s.recode(0x8080808080808080)
		tables[i] = v.tableOf(rows[i].key)
		r[i] = v.r[rows[i].place/8].lane(rows[i].place % 8)
	}
	for i := range q {
		q[i] = noPicks
	}
	// Lane i+n serves row i with the parts from n to n+width, for each multiple n of width.
	width := 1 << bits.Len(uint(len(rows)-1))
	v.total = identity
	for bit := 28; bit >= 0; bit -= 4 {
		n := width
		for i := range rows {
			pick(q[:width], i, tables[i][:], &h[i], bit, 4, 1)
		}
		if bit%8 == 0 {
			for i := range rows {
				pick(q[width:2*width], i, v.basePoint.table[:], &s[i], bit, 8, -1)
			}
			n += width
		}
		if bit == 0 {
			for i := range rows {
				q[n].addends[i] = &r[i]
			}
			n++
		}
		v.addPicks(&v.total, &q[0], n)
		if bit > 0 {
			v.double(&v.total, 4)
		}
	}
	for half := 4; half >= width; half /= 2 {
		v.other = identity
		for lane := range half {
			v.other.setLane(lane, &v.total, half+lane)
		}
		v.addPoints(&v.total, &v.total, &v.other)
	}
}

// pick looks up for one row, in each part of k, the signed digit of some size that begins at a bit.
func pick(q []picks, row int, table []multiple, k *scalar, bit, size int, sign int64) {
	for part := range parts {
		digit := sign * (int64(k[part/2]) << ((64 - size - bit - part%2*32) & 63) >> ((64 - size) & 63))
		a := &table[(max(digit, -digit)-1)&int64(len(table)-1)][part]
		if digit == 0 {
			a = &noAddend
		}
		turn := part & (len(q) - 1)
		lane := (part - turn + row) & 7
		q[turn].addends[lane] = a
		q[turn].signs[lane] = digit
	}
}
