package audit

import (
	"fmt"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// checkClaims makes sure that no carried or free delivery is still owed the places of several newer debits, unless a party has spent its steps.
func (c *choice) checkClaims() error {
	var kept map[protocol.Account][]*netting.Tried
	for i := range c.excluded {
		o := &c.excluded[i]
		if !c.request.Fairer || !o.Carried && o.Cash > 0 || c.spent(o.Seller) || c.spent(o.Buyer) || c.level(protocol.AccountOf(o.Buyer, protocol.Cash)) < o.Cash {
			continue
		}
		if kept == nil {
			kept = c.keptAfter(o.Position)
		}
		if count := c.displacedBy(o, kept); count > 0 {
			return fmt.Errorf("position %d is a carried or free delivery, and is owed the places of %d newer debits", o.Position, count)
		}
	}
	return nil
}

// keptAfter lists each account's debits that are kept and newer than a position, oldest first.
func (c *choice) keptAfter(position int) map[protocol.Account][]*netting.Tried {
	kept, rest := map[protocol.Account][]*netting.Tried{}, c.excluded
	for o := range c.book.Tried() {
		if len(rest) > 0 && rest[0].Position == o.Position {
			rest = rest[1:]
		} else if o.Position > position {
			for _, t := range transfersOf(&o.Obligation) {
				if t.amount > 0 {
					kept[t.from] = append(kept[t.from], &o)
				}
			}
		}
	}
	return kept
}

// displacedBy returns how many debits a claim leaves out, or zero if it does not stand.
func (c *choice) displacedBy(claimant *netting.Tried, kept map[protocol.Account][]*netting.Tried) int {
	moved := netSums{}
	gone := map[int]bool{}
	yielding := map[protocol.Member]bool{}
	passed := map[protocol.Account]int{}
	moved.add(&claimant.Obligation, 1)
	for suspects := []protocol.Account{protocol.AccountOf(claimant.Seller, claimant.Security)}; len(suspects) > 0; suspects = suspects[1:] {
		for account := suspects[0]; c.net[account].Add(moved[account]).Plus(c.request.Funds.Of(account)).Negative(); {
			yielding[account.Member()] = true
			passed[account]++
			at := len(kept[account]) - passed[account]
			if len(yielding) > netting.MostYielding || at < 0 || kept[account][at].Position < claimant.Position || kept[account][at].UrgentBy != 0 {
				return 0
			}
			if o := kept[account][at]; !gone[o.Position] {
				gone[o.Position] = true
				moved.add(&o.Obligation, -1)
				transfers := transfersOf(&o.Obligation)
				suspects = append(suspects, transfers[payment].to, transfers[delivery].to)
			}
		}
	}
	return len(gone)
}
