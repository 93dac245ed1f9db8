package search

import (
	"math"
	"math/bits"
)

// Two dealers may have thousands of deliveries of one quantity between them, whose cash differs by more than either has to spare.
// Each claimant would look in vain at all the newer ones. So in version 2 a file's places of one quantity are divided
// into bands of cash, about as wide as what the two have to spare, and a claimant looks only in the bands that it can reach.

const (
	// oneBand is the bandBits of a file that is not divided.
	oneBand = 63
	// pastAllBands is more than any band, since each spans at least two cents.
	pastAllBands = math.MaxInt64
)

// band gives each of an account's places its band.
func (u *usher) band(a int32) {
	for n := range u.places {
		p := &u.places[n]
		own := u.file(p.filed)
		own.bandBits = oneBand
		if !u.banded || u.side(a) == payment {
			continue
		}
		cash := &u.entries[p.entry][payment]
		spare := u.standings[cash.to].level
		if p.filed != anybody {
			spare = min(spare, u.standings[cash.from].level)
		}
		own.bandBits = uint8(max(1, bits.Len64(uint64(spare))-1))
		p.band = cash.amount >> own.bandBits
	}
}

// bandsFor returns the bands of a file whose cash the seller could do without, and which give the buyer enough back.
func (u *usher) bandsFor(e *entry, filed int32) (lowest, highest int64) {
	cash, shift := &e[payment], u.file(filed).bandBits
	return max(0, cash.amount-u.standings[cash.from].level) >> shift, cappedAdd(cash.amount, u.standings[cash.to].level) >> shift
}

// lastOutOfReach is given a place that would not do, and the rest of its file. It returns the last of them that need no look.
func (u *usher) lastOutOfReach(rest span, lowest, highest int64) int32 {
	p := &u.places[rest.start]
	switch {
	case rest.len() == 1 || u.places[rest.start+1].amount != p.amount:
	case p.band < lowest:
		return u.firstPlace(rest, p.amount, lowest) - 1
	case p.band > highest:
		return u.firstPlace(rest, p.amount, pastAllBands) - 1
	}
	return rest.start
}
