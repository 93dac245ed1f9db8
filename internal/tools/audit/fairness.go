package audit

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A precedence gives some obligations the places of others that debit the same account, whenever that exchange alone leaves nobody short.
type precedence struct {
	who string
	// side is the transfer whose account they have in common.
	side           int
	claims, yields func(*netting.Tried) bool
	// byAge limits it to newer places, and sameQuantity to those of the claimant's quantity.
	byAge, sameQuantity bool
}

func anyObligation(*netting.Tried) bool { return true }

func isCarried(o *netting.Tried) bool { return o.Carried }

func markedBy(parties ...protocol.Party) func(*netting.Tried) bool {
	return func(o *netting.Tried) bool { return slices.Contains(parties, o.UrgentBy) }
}

var precedences = []precedence{
	{who: "carried", side: payment, claims: isCarried, yields: anyObligation, byAge: true},
	{who: "carried", side: delivery, claims: isCarried, yields: anyObligation, byAge: true},
	{who: "an older delivery", side: delivery, claims: anyObligation, yields: anyObligation, byAge: true, sameQuantity: true},
	{who: "urgent", side: payment, claims: markedBy(protocol.BuyerParty), yields: markedBy(0)},
	{who: "urgent", side: payment, claims: markedBy(protocol.BothParties), yields: markedBy(0, protocol.SellerParty)},
	{who: "urgent", side: delivery, claims: markedBy(protocol.SellerParty, protocol.BothParties), yields: markedBy(0, protocol.BuyerParty)},
}

// checkFairness makes sure that no exchange is still owed, unless the fit names a party to the claimant as having spent its steps.
// Before version 3 those by age are not promised after urgent ones, and none ever is after a bug was mended. The report lists each excuse.
func (c *choice) checkFairness() error {
	divided := map[protocol.Account]bool{}
	for i := range c.excluded {
		for _, t := range transfersOf(&c.excluded[i].Obligation) {
			divided[t.from] = true
		}
	}
	var kept []netting.Tried
	rest, madeWay := c.excluded, false
	for o := range c.book.Tried() {
		excluded := len(rest) > 0 && rest[0].Position == o.Position
		// An urgent obligation gives way only to another, and an exchange is undone only when its member's steps run out.
		madeWay = madeWay || o.UrgentBy != 0 && (!excluded || c.spent(o.Buyer) || c.spent(o.Seller))
		if excluded {
			rest = rest[1:]
		} else if t := transfersOf(&o.Obligation); divided[t[payment].from] || divided[t[delivery].from] {
			kept = append(kept, o)
		}
	}
	if c.Reordered && !madeWay {
		return errors.New("it makes way for urgent obligations, and there are none that it keeps")
	}
	if c.Mended {
		return nil
	}
	for _, p := range precedences {
		excused := p.byAge && c.Reordered && !c.request.Fairer
		if p.byAge && c.request.Fairer {
			p.yields = markedBy(0)
		}
		for k := kinship(0); k < kinships && (!excused || !c.passesOver); k++ {
			claimant, other, owed := c.findExchange(p, k, kept)
			if owed && !excused {
				return fmt.Errorf("position %d is %s, and is owed the place of position %d", claimant, p.who, other)
			}
			c.passesOver = c.passesOver || owed
		}
	}
	return c.checkClaims()
}

// A kinship is what two obligations have in common. Where they share an account, one makes up for the other in an exchange.
type kinship uint8

const (
	sameBuyer kinship = 1 << iota
	sameSeller
	sameSecurity
	kinships
)

// shares reports whether such obligations debit the same account in a transfer, and whether they credit the same.
func (k kinship) shares(side int) (from, to bool) {
	if side == payment {
		return k&sameBuyer != 0, k&sameSeller != 0
	}
	return k&sameSecurity != 0 && k&sameSeller != 0, k&sameSecurity != 0 && k&sameBuyer != 0
}

// family returns what is the same in all obligations with this kinship.
func (k kinship) family(o *netting.Tried) (common netting.Obligation) {
	if k&sameBuyer != 0 {
		common.Buyer = o.Buyer
	}
	if k&sameSeller != 0 {
		common.Seller = o.Seller
	}
	if k&sameSecurity != 0 {
		common.Security = o.Security
	}
	return common
}

// findExchange looks for a claimant and a kept obligation of one kinship. Within a family the
// places that a claimant can take are a box of amounts and positions, so the pairs need not all be tried.
func (c *choice) findExchange(p precedence, k kinship, kept []netting.Tried) (claimant, other int, found bool) {
	if debitsSame, _ := k.shares(p.side); !debitsSame {
		return 0, 0, false
	}
	type claim struct {
		position int
		places   box
	}
	claims := map[netting.Obligation][]claim{}
	var families []netting.Obligation // in order, so that the finding is always the same
	for i := range c.excluded {
		if o := &c.excluded[i]; p.claims(o) && transfersOf(&o.Obligation)[p.side].amount > 0 && !c.spent(o.Buyer) && !c.spent(o.Seller) {
			if places, possible := c.placesFor(o, p, k); possible {
				if claims[k.family(o)] == nil {
					families = append(families, k.family(o))
				}
				claims[k.family(o)] = append(claims[k.family(o)], claim{position: o.Position, places: places})
			}
		}
	}
	places := map[netting.Obligation]pointTree{}
	for i := 0; len(claims) > 0 && i < len(kept); i++ {
		if o := &kept[i]; claims[k.family(o)] != nil && p.yields(o) && c.canSpare(o, k) {
			places[k.family(o)] = append(places[k.family(o)], point{payment: o.Cash, delivery: o.Quantity, age: int64(o.Position)})
		}
	}
	for _, family := range families {
		places[family].arrange(0)
		for _, claim := range claims[family] {
			if place, found := places[family].within(&claim.places, 0); found {
				return claim.position, int(place[age]), true
			}
		}
	}
	return 0, 0, false
}

// placesFor says which amounts a kept obligation of some kinship must have, for a claimant to take its place.
func (c *choice) placesFor(o *netting.Tried, p precedence, k kinship) (b box, possible bool) {
	b.most = point{math.MaxInt64, math.MaxInt64, math.MaxInt64}
	for side, t := range transfersOf(&o.Obligation) {
		from, to := k.shares(side)
		b.least[side] = t.amount - c.level(t.from)
		if !from && b.least[side] > 0 {
			return b, false
		}
		if to {
			b.most[side] = t.amount + min(c.level(t.to), math.MaxInt64-t.amount)
		}
	}
	if p.byAge {
		b.least[age] = int64(o.Position) + 1
	}
	if p.sameQuantity {
		b.least[delivery] = o.Quantity
		b.most[delivery] = o.Quantity
	}
	return b, true
}

// canSpare reports whether the accounts that a kept obligation credits, and a claimant of some kinship would not, can do without it.
func (c *choice) canSpare(o *netting.Tried, k kinship) bool {
	for side, t := range transfersOf(&o.Obligation) {
		if _, to := k.shares(side); !to && c.level(t.to) < t.amount {
			return false
		}
	}
	return true
}

// A point is an obligation's cash, quantity and position.
type point [3]int64

const age = 2

type box struct{ least, most point }

// A pointTree is a k-d tree in a slice: its middle point divides the others along one axis, and each half goes on with the next.
type pointTree []point

func (t pointTree) arrange(axis int) {
	if len(t) > 1 {
		slices.SortFunc(t, func(a, b point) int { return cmp.Compare(a[axis], b[axis]) })
		t[:len(t)/2].arrange((axis + 1) % len(point{}))
		t[len(t)/2+1:].arrange((axis + 1) % len(point{}))
	}
}

func (t pointTree) within(b *box, axis int) (_ point, found bool) {
	if len(t) == 0 {
		return point{}, false
	}
	middle, next := t[len(t)/2], (axis+1)%len(point{})
	inside := true
	for i, value := range middle {
		inside = inside && b.least[i] <= value && value <= b.most[i]
	}
	if inside {
		return middle, true
	}
	if b.least[axis] <= middle[axis] {
		if p, found := t[:len(t)/2].within(b, next); found {
			return p, true
		}
	}
	if middle[axis] <= b.most[axis] {
		return t[len(t)/2+1:].within(b, next)
	}
	return point{}, false
}
