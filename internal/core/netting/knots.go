package netting

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/internal/core/netting/unwind"
	"korvane.example/korvane/protocol"
)

// In a knot, one missing link would have the peel open every delivery, and the search would take seconds over those. So version 4
// gives each knot to package unwind first. Its deliveries are then tied: the peel and the search leave them alone if they can.

const (
	// A knot has at least leastKnot deliveries.
	leastKnot = 16
	// A small book is fitted as a large one if knots have leastKnotted of its obligations, and a part in knottedPart.
	leastKnotted, knottedPart = 1 << 11, 8
	// But the search is quick enough for any book of up to a part in quickPart of Limits.Small.
	quickPart = 4
	// Only knots with leastSellers count for that, or two members could choose how everybody's book is fitted.
	leastSellers = 8
	// A repair unties knots of at most knotRows deliveries, and knotFactor more for each obligation that is new to it. No fit unties over mostKnotRows.
	knotRows     = 1 << 20
	knotFactor   = 4
	mostKnotRows = 1 << 23
	// A security is looked at in every whole fit if it has a part in largeKnotPart of the book.
	largeKnotPart = 16
	// No knot is untied if members lack a part in dryPart of the book's value in cash.
	dryPart = 50
)

// A knot is a security, and the choice that package unwind has made in it.
type knot struct {
	*unwind.Knot
	id      protocol.Asset
	held    []int64 // by the account's index
	waste   int64
	measure measure
	// If the knot is sampled, held is what the accounts have with the sample left out. If that is added, the last choice stands beside it.
	sampled, added bool
	sample         []unwind.Delivery
}

// rowsOf returns how many deliveries package unwind is given.
func (f *fitting) rowsOf(k *knot) int {
	if k.sampled {
		return len(k.sample)
	}
	return f.assets[k.id].deliveries
}

func (f *fitting) isTied(o *Obligation) bool {
	return int(o.Security) < len(f.tied) && f.tied[o.Security] && o.Quantity > 0
}

func (f *fitting) isLarge(id protocol.Asset) bool {
	return f.assets[id].deliveries > f.length/largeKnotPart
}

// untie chooses afresh in the knots that have some short or risen accounts, given how many obligations are new.
// It returns the accounts that are then short. What it leaves out is aside.
func (f *fitting) untie(short []shortAccount, risen []uint32, fresh int) (stillShort []shortAccount) {
	knots := f.findKnots(short, risen, fresh)
	if len(knots) == 0 {
		return short
	}
	parallel.GuardedEach(len(knots), func(i int) {
		f.heedStop()
		k := &knots[i]
		if !k.sampled {
			k.sample = f.deliveriesIn(k.id)
		}
		k.Knot = unwind.Untie(k.sample, k.held, f.heedStop)
		k.sample = nil
		k.waste = wasteIn(k.Deliveries, k.held)
	})
	var afresh []protocol.Asset
	for _, k := range knots {
		if k.sampled && !k.added {
			afresh = append(afresh, k.id)
		}
	}
	f.putBackIn(afresh)
	f.searched = true // The accounts' chains no longer end with what is out.
	var e entry
	for _, k := range knots {
		f.tied[k.id] = true
		if k.added {
			k.waste = search.SumOf(k.waste).Plus(f.wastes[k.id]).Capped()
		}
		f.wastes[k.id] = k.waste
		f.steps += k.Steps
		security := &f.assets[k.id]
		for i := range k.Deliveries {
			d := &k.Deliveries[i]
			f.unwound.remove(d.Position)
			if d.Out {
				f.aside.add(d.Position)
				f.unwound.add(d.Position)
			}
			if d.Out == f.out.has(d.Position) {
				continue
			}
			e.position = d.Position
			e.transfers[payment] = transfer{from: uint32(security.accounts[d.To].member), to: uint32(security.accounts[d.From].member), amount: d.Cash}
			e.transfers[delivery] = transfer{from: security.numberAt(d.From), to: security.numberAt(d.To), amount: d.Quantity}
			if d.Out {
				f.leaveOut(&e)
			} else {
				f.keep(&e)
			}
		}
	}
	for member := range uint32(f.members()) {
		if f.standings[member].level.Negative() {
			stillShort = append(stillShort, shortAccount{name: protocol.AccountOf(protocol.Member(member), protocol.Cash), number: member})
		}
	}
	for _, a := range short {
		if a.name.Asset() != protocol.Cash && f.standings[a.number].level.Negative() {
			stillShort = append(stillShort, a)
		}
	}
	return stillShort
}

// findKnots returns the knots among the securities of some accounts, the largest first. If they have too many deliveries, the largest are left to the peel.
func (f *fitting) findKnots(short []shortAccount, risen []uint32, fresh int) (knots []knot) {
	if !f.unties() {
		return nil
	}
	if f.dry(f.Funds) {
		clear(f.tied)
		clear(f.measures)
		return nil
	}
	seen := newBitmap(len(f.assets))
	suspect := func(id protocol.Asset) {
		if f.assets[id].deliveries >= f.limits.leastKnot() && id != protocol.Cash && !seen.has(uint32(id)) {
			seen.add(uint32(id))
			knots = append(knots, knot{id: id})
		}
	}
	f.tied = extended(f.tied, len(f.assets))
	f.wastes = extended(f.wastes, len(f.assets))
	f.unwound = f.unwound.grown(f.length)
	for _, a := range short {
		suspect(a.name.Asset())
	}
	for _, number := range risen {
		suspect(f.assetAt(number))
	}
	// A lack of cash can unravel a knot in which nobody lacks securities. It matters only in a large one.
	for id := 0; fresh == f.length && id < len(f.assets); id++ {
		if f.isLarge(protocol.Asset(id)) {
			suspect(protocol.Asset(id))
		}
	}
	parallel.GuardedStretches(len(knots), 16, func(start, end int) {
		for i := start; i < end; i++ {
			knots[i].held, knots[i].measure = f.heldIfKnot(knots[i].id)
		}
	})
	for _, k := range knots {
		f.steps += int64(len(f.assets[k.id].accounts))
		f.tied[k.id] = false
		if k.held == nil {
			delete(f.measures, k.id)
		}
	}
	knots = slices.DeleteFunc(knots, func(k knot) bool { return k.held == nil })
	for i, sampled := 0, 0; i < len(knots) && sampled < 2*mostKnotRows; i++ {
		if deliveries := knots[i].measure.deliveries; deliveries >= max(leastKnot, f.limits.Small/vastPart) {
			f.sampleVast(&knots[i])
			sampled += deliveries
		}
	}
	slices.SortFunc(knots, func(a, b knot) int {
		return cmp.Or(cmp.Compare(f.rowsOf(&b), f.rowsOf(&a)), cmp.Compare(a.id, b.id))
	})
	room := min(mostKnotRows, knotRows+knotFactor*fresh)
	for i, k := range slices.Backward(knots) {
		room -= f.rowsOf(&k)
		if room < 0 {
			for _, k := range knots[:i+1] {
				delete(f.measures, k.id)
			}
			return knots[i+1:]
		}
	}
	return knots
}

// dry reports whether members lack much cash. Package unwind knows nothing of cash or of age, and more would then be lost in the end.
// A member counts for at most its share of the signatures, so that a few huge purchases cannot slow everybody's auction.
func (b largeBook) dry(funds Funds) bool {
	value, lack := b.value.Capped(), int64(0)
	for member, cash := range b.assets[protocol.Cash].accounts {
		level := cash.net.Plus(funds.Of(protocol.AccountOf(protocol.Member(member), protocol.Cash)))
		lack -= max(min(0, level.Capped()), -value/int64(2*b.length)*int64(b.signed[member]))
		if lack > value/dryPart {
			return true
		}
	}
	return false
}

// leastKnot is lower in a network that nets every book as a large one.
func (l Limits) leastKnot() int { return min(leastKnot, 2+l.Small) }

func (as *accounts) assetAt(number uint32) protocol.Asset {
	if late := int(number) - as.sorted; late >= 0 {
		return as.latePlaces[late].asset
	}
	return protocol.Asset(as.assetOf(number))
}

// heldIfKnot returns nil unless a security is a knot, and otherwise what each of its accounts holds, up to its sales.
func (f *fitting) heldIfKnot(id protocol.Asset) (held []int64, size measure) {
	security := &f.assets[id]
	held = make([]int64, len(security.accounts))
	var g unwind.Gauge
	funds, at := f.Funds.in(id), 0
	for index := range security.accounts {
		a := &security.accounts[index]
		if a.outflow == (Sum{}) {
			continue
		}
		name := protocol.AccountOf(a.member, id)
		if at > 0 && funds[at-1].Account >= name { // Only the late accounts are out of order.
			at, _ = protocol.FindLeg(funds, name)
		}
		var found bool
		at, found = findLeg(funds, at, name)
		if found {
			held[index] = min(a.outflow.Capped(), funds[at].Amount)
		}
		g.Add(held[index], a.outflow.Capped(), a.net.Capped())
	}
	if !g.IsKnot(f.tied[id]) {
		return nil, size
	}
	return held, measure{deliveries: security.deliveries, lack: g.Lack()}
}

// knotted reports whether so much of a small book is in knots that it had better be fitted as a large one.
func (b *smallBook) knotted(request Request) bool {
	if !request.unties() || request.Rule != ByObligation {
		return false
	}
	count := 0
	for deliveries, accounts := range b.Securities() {
		if deliveries < leastKnot {
			continue
		}
		var g unwind.Gauge
		sellers := 0
		for a := range accounts {
			if a.Outflow > 0 {
				sellers++
				g.Add(min(a.Outflow, request.Funds.Of(a.Account)), a.Outflow, a.Net)
			}
		}
		if sellers >= leastSellers && g.Lack() > 0 && g.IsKnot(false) {
			count += deliveries
		}
	}
	return count >= max(leastKnotted, b.Len()/knottedPart)
}

func (r *Request) unties() bool {
	return r.Prompt && !r.knotless && !r.WithoutSearch && r.Effort == search.Deep
}

// deliveriesIn lists a security's deliveries that are not struck, by seller. It follows many chains in step, so that their cache misses overlap.
func (f *fitting) deliveriesIn(id protocol.Asset) []unwind.Delivery {
	security := &f.assets[id]
	parts := make([][]unwind.Delivery, min(len(security.accounts), 1+security.deliveries>>13))
	parallel.GuardedEach(len(parts), func(part int) {
		list := make([]unwind.Delivery, 0, security.deliveries/len(parts))
		var o Obligation
		for index := part; index < len(security.accounts); index += len(parts) {
			for next := security.accounts[index].newest; next != 0; {
				position, packed := next-1, f.at(next-1)
				next = packed.older[delivery]
				f.unpack(packed, &o)
				if o.Quantity > 0 && !f.struck.has(position) {
					list = append(list, unwind.Delivery{From: uint32(index), To: security.index(o.Buyer), Quantity: o.Quantity, Cash: o.Cash, Position: position})
				}
			}
		}
		parts[part] = list
	})
	if len(parts) == 1 {
		return parts[0]
	}
	return slices.Concat(parts...)
}
