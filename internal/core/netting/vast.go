package netting

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting/unwind"
	"korvane.example/korvane/protocol"
)

// A new issue may have millions of deliveries, and to untie them all would take seconds in every repair. But a lack has short ways
// out of such a vast knot, to the buyers who keep the bonds. So package unwind is given only a sample: each short account's newest
// deliveries, and by preference those that their buyers can do without. The rest can settle whatever it chooses among those.

const (
	// A knot is vast if it has a part in vastPart of Limits.Small.
	vastPart = 2
	// A sample has at most a part in samplePart of its knot, and of mostKnotRows.
	samplePart = 3
	// An account gives up looking for the deliveries that it prefers once it has passed over samplePatience in a row.
	samplePatience = 256
	// A delivery is slight if it has at most a part in slightPart of its buyer's sales.
	slightPart   = 512
	samplePieces = 32
	// A repair adds to the last choice in a vast knot, until that has grown, or its lack has changed, by a part in stalePart.
	stalePart = 256
)

// A measure is how large a knot is, and what its accounts lack with nothing left out.
type measure struct {
	deliveries int
	lack       int64
}

func (m measure) near(old measure) bool {
	return m.deliveries-old.deliveries <= old.deliveries/stalePart && max(m.lack-old.lack, old.lack-m.lack) <= old.lack/stalePart
}

// sampleVast gives a vast knot its sample, if that is small enough.
func (f *fitting) sampleVast(k *knot) {
	security := &f.assets[k.id]
	s := sampler{fitting: f, security: security, sellers: make([]sampled, len(security.accounts)), levels: make([]int64, len(security.accounts))}
	old, measured := f.measures[k.id]
	s.afresh = !measured || !k.measure.near(old)
	for index := range s.sellers {
		s.sellers[index].next = security.accounts[index].newest
		s.levels[index] = k.held[index] + security.accounts[index].net.Capped()
		if !s.afresh { // Funds beyond the sales make no difference, and could overflow.
			number, beyond := security.numberAt(uint32(index)), f.Funds.Of(protocol.AccountOf(security.accounts[index].member, k.id))-k.held[index]
			s.levels[index] = f.standings[number].level.Plus(-beyond).Capped()
		}
	}
	if !s.draw(min(security.deliveries, mostKnotRows) / samplePart) {
		f.measures[k.id] = k.measure // It is untied whole.
		return
	}
	k.sampled = true
	k.added = !s.afresh
	for index := range s.sellers {
		own := s.sellers[index].deliveries
		slices.SortFunc(own, func(a, b unwind.Delivery) int { return cmp.Compare(b.Position, a.Position) })
		k.sample = append(k.sample, own...)
		k.held[index] = s.levels[index]
	}
	if s.afresh {
		f.measures[k.id] = k.measure
	}
}

// A sampler draws one sample, in waves. In each the short accounts look side by side, and all see the levels as they were before it.
type sampler struct {
	*fitting
	security *asset
	// afresh says that what is out counts as kept.
	afresh  bool
	sellers []sampled // by the account's index
	levels  []int64   // the same, with the sample left out
}

// In its first pass an account takes the deliveries that their buyers can do without, then those that are slight for their buyers, and then any.
const (
	harmlessPass = iota
	slightPass
	lastPass
)

// sampled is one account's part of a sample.
type sampled struct {
	deliveries []unwind.Delivery
	next       link
	// pass counts how often it has begun again from its newest. taken has the positions of those that it had by then, and has yet to pass.
	pass  int
	taken []uint32
	// counted is how many of the deliveries are in the levels.
	counted int
	looks   int64
}

// draw reports whether so many deliveries are enough to leave no account short.
func (s *sampler) draw(room int) bool {
	var short, next []uint32
	for index, level := range s.levels {
		if level < 0 {
			short = append(short, uint32(index))
		}
	}
	for wave := 0; len(short) > 0; wave++ {
		s.heedStop()
		parallel.GuardedStretches(len(short), 1+len(short)/lanes, func(start, end int) {
			for _, index := range short[start:end] {
				s.take(index, wave == 0, room/len(short)+overlap)
			}
		})
		for _, index := range short {
			own := &s.sellers[index]
			for _, d := range own.deliveries[own.counted:] {
				s.levels[d.From] += d.Quantity
				s.levels[d.To] -= d.Quantity
				if s.levels[d.To] < 0 && s.levels[d.To] >= -d.Quantity {
					next = append(next, d.To)
				}
			}
			room -= len(own.deliveries) - own.counted
			own.counted = len(own.deliveries)
			s.steps += 1 + own.looks
			own.looks = 0
		}
		if room < 0 {
			return false
		}
		short = slices.DeleteFunc(sortedSet(append(short, next...)), func(index uint32) bool { return s.levels[index] >= 0 })
		next = next[:0]
	}
	return true
}

// take has a short account add at most so many deliveries. It takes more than it must in the first wave, and whenever that harms nobody.
func (s *sampler) take(index uint32, first bool, most int) {
	own, lack := &s.sellers[index], -s.levels[index]
	// Package unwind needs a choice, with some small deliveries. So none counts for more than a part of what is wanted.
	wanted := lack + lack/marginDivisor
	piece := 1 + wanted/samplePieces
	var o Obligation
	for passed := 0; most > 0 && (lack > 0 || wanted > 0 && (first || own.pass == harmlessPass)); own.looks++ {
		if own.next == 0 || own.pass < lastPass && passed > samplePatience {
			if own.pass == lastPass || lack <= 0 {
				return
			}
			own.beginAgain(s.security.accounts[index].newest)
			passed = 0
		}
		position, packed := own.next-1, s.at(own.next-1)
		own.next = packed.older[delivery]
		s.unpack(packed, &o)
		if last := len(own.taken) - 1; last >= 0 && own.taken[last] == position {
			own.taken = own.taken[:last]
			continue
		}
		buyer := s.security.index(o.Buyer)
		if o.Quantity == 0 || s.struck.has(position) || !s.afresh && s.out.has(position) {
			continue
		}
		if s.levels[buyer] < o.Quantity && (own.pass == harmlessPass || own.pass == slightPass && o.Quantity > s.security.accounts[buyer].outflow.Capped()/slightPart) {
			passed++
			continue
		}
		own.deliveries = append(own.deliveries, unwind.Delivery{From: index, To: buyer, Quantity: o.Quantity, Cash: o.Cash, Position: position})
		wanted -= min(o.Quantity, piece)
		lack -= o.Quantity
		passed = 0
		most--
	}
}

func (own *sampled) beginAgain(newest link) {
	own.pass++
	own.next = newest
	own.taken = own.taken[:0]
	for _, d := range own.deliveries {
		own.taken = append(own.taken, d.Position)
	}
	slices.Sort(own.taken)
}

// putBackIn puts back all that is out in some securities, but not what is struck.
func (f *fitting) putBackIn(ids []protocol.Asset) {
	if len(ids) == 0 {
		return
	}
	parts := make([][]entry, f.out.stripes())
	parallel.GuardedEach(len(parts), func(stripe int) {
		var o Obligation
		for _, position := range f.out.inStripe(nil, stripe, f.struck) {
			f.unpack(f.at(position), &o)
			if o.Quantity > 0 && slices.Contains(ids, o.Security) {
				parts[stripe] = append(parts[stripe], entry{})
				f.resolve(position, &o, &parts[stripe][len(parts[stripe])-1])
			}
		}
	})
	for _, entries := range parts {
		for i := range entries {
			f.keep(&entries[i])
		}
		f.steps += int64(len(entries))
	}
}
