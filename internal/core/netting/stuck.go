package netting

import (
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting/unwind"
	"korvane.example/korvane/protocol"
)

// A member that lacks cash, and has only tied purchases, would unravel their knot by opening one. So the peel leaves it stuck, and
// once all else is whole it has package unwind trim some trails through it. Those count as opened, so the search may still keep them.

// mostTrims is how often one peel trims knots. After that, whoever is stuck opens its purchases.
const mostTrims = 2

// freeTheStuck mends the members that are stuck, or else gives them new turns.
func (p *peeler) freeTheStuck() {
	slices.SortFunc(p.stuck, func(a, b shortAccount) int { return int(a.number) - int(b.number) })
	stuck := slices.DeleteFunc(slices.Compact(p.stuck), p.isWhole)
	p.stuck = nil
	if len(stuck) > 0 && p.trims < mostTrims {
		p.trims++
		p.trimFor(stuck)
	}
	for _, a := range slices.DeleteFunc(stuck, p.isWhole) {
		p.cornered[a.number] = true
		p.standings[a.number].next = p.find(a.name, a.number).newest
		p.schedule(turn{shortAccount: a})
	}
}

func (f *fitting) isWhole(a shortAccount) bool { return !f.standings[a.number].level.Negative() }

// trimFor trims, for each of some members, the knot of its newest tied purchase. It stops at knots that one repair could not untie.
func (f *fitting) trimFor(stuck []shortAccount) {
	knots, looks := make([]protocol.Asset, len(stuck)), make([]int64, len(stuck))
	parallel.GuardedEach(len(stuck), func(i int) {
		var o Obligation
		for next := f.find(stuck[i].name, stuck[i].number).newest; next != 0 && knots[i] == protocol.Cash; next = f.at(next - 1).older[payment] {
			looks[i]++
			f.unpack(f.at(next-1), &o)
			if f.isTied(&o) && !f.out.has(next-1) {
				knots[i] = o.Security
			}
		}
	})
	short := map[protocol.Asset][]uint32{}
	for i, id := range knots {
		f.steps += looks[i]
		if id != protocol.Cash {
			short[id] = append(short[id], f.assets[id].index(stuck[i].name.Member()))
		}
	}
	room := knotRows
	for _, id := range slices.Sorted(maps.Keys(short)) {
		if f.assets[id].deliveries <= room {
			room -= f.assets[id].deliveries
			f.trim(id, short[id])
		}
	}
}

// trim leaves out trails in a knot for the accounts with some indexes.
func (f *fitting) trim(id protocol.Asset, short []uint32) {
	f.heedStop()
	security := &f.assets[id]
	levels := make([]unwind.Level, len(security.accounts))
	for index := range uint32(len(levels)) {
		levels[index].Securities = f.standings[security.numberAt(index)].level.Capped()
		levels[index].Cash = f.standings[security.accounts[index].member].level.Capped()
	}
	deliveries := f.deliveriesIn(id)
	for i := range deliveries {
		deliveries[i].Out = f.out.has(deliveries[i].Position)
	}
	deliveries, steps := unwind.Trim(deliveries, levels, short)
	f.steps += steps + int64(len(levels))
	var e entry
	for _, d := range deliveries {
		if d.Out == f.out.has(d.Position) {
			continue
		}
		f.load(d.Position, &e)
		if d.Out {
			f.leaveOut(&e)
		} else {
			f.keep(&e)
		}
	}
}

// keep puts back a delivery of a knot, which may have been aside.
func (f *fitting) keep(e *entry) {
	f.putBack(e)
	f.aside.remove(e.position)
	f.unwound.remove(e.position)
}
