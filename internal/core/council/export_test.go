package council

import "korvane.example/korvane/protocol"

// OpenRequestsAt returns how many requests await this ledger. Those that wait for a cycle are not counted.
func (c *Council) OpenRequestsAt(ledger protocol.Group) (count int) {
	for _, o := range c.open {
		if !o.blocked && c.ledgerOf(&o.request) == ledger {
			count++
		}
	}
	return count
}
