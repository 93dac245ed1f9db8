package replica

import (
	"hash/maphash"
	"sync"
	"time"

	"korvane.example/korvane/internal/core/machine"
)

const (
	// Half of a node's allowance is kept in equal portions for its callers. One may draw on sharedForwards besides, while it owes less
	// than is left of that. The rest has room for the entry that passes it, and for what the node forwards for itself.
	sharedForwards = maxForwardAllowance / 3
	// forgivenPerSecond is what all callers' debts shrink by together, so the allowance comes back faster.
	forgivenPerSecond = forwardBytesPerSecond / 2
	// A row that is never ordered is remembered for between one and two of these.
	rowsRemembered = time.Minute
)

// callers divides the allowance that this node has at its peers (see [forwarders]) among those whose rows it forwards.
// A caller owes for each row until that has an effect. While it owes too much, its entries wait here, or for this node's turn to propose.
type callers struct {
	// count returns how many may call.
	count func() int

	mu        sync.Mutex
	debts     map[string]float64
	rows      [2]map[uint64]*calledRow // by hash, the younger first
	asOf      time.Time
	rotatedAt time.Time
}

type calledRow struct {
	caller    string
	forwarded bool
}

func newCallers(count func() int) *callers {
	return &callers{count: count, debts: map[string]float64{}}
}

// rowSeed is secret because members choose rows, and could make them collide.
var rowSeed = maphash.MakeSeed()

// SubmitFor is [Orderer.Submit] for the rows of a caller.
func (o *Orderer) SubmitFor(caller string, e machine.Entry) error {
	o.callers.enter(caller, e)
	return o.log.Submit(e.Encode(), o.callers.charge(e))
}

func (c *callers) enter(caller string, e machine.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.rotatedAt) >= rowsRemembered {
		c.rows = [2]map[uint64]*calledRow{{}, c.rows[0]}
		c.rotatedAt = time.Now()
	}
	for _, item := range e.Items {
		key := maphash.Bytes(rowSeed, item)
		row := c.find(key)
		if row == nil || row.caller != caller {
			row = &calledRow{caller: caller}
		}
		c.rows[0][key] = row
	}
}

func (c *callers) find(key uint64) *calledRow {
	if row := c.rows[0][key]; row != nil {
		return row
	}
	return c.rows[1][key]
}

// withholds reports whether one of this node's entries must not be sent to its peers yet.
func (c *callers) withholds(entry []byte) bool {
	e, _ := machine.ParseEntry(entry)
	return forwardCost(e) > 0 && !c.charge(e)
}

// charge reports whether an entry may be forwarded, and if so has its caller owe for it. Sending it again is free.
func (c *callers) charge(e machine.Entry) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var cost float64
	var caller string
	unpaid := map[*calledRow]float64{}
	for _, item := range e.Items {
		if row := c.find(maphash.Bytes(rowSeed, item)); row != nil && !row.forwarded {
			unpaid[row] = rowCost(item)
			cost += unpaid[row]
			caller = row.caller
		}
	}
	if cost == 0 {
		return true
	}
	all := c.forgive()
	if own := c.debts[caller]; own+cost > float64(maxForwardAllowance/2/c.count()) && own >= sharedForwards-all {
		return false
	}
	for row, cost := range unpaid {
		row.forwarded = true
		c.debts[row.caller] += cost
	}
	return true
}

func rowCost(item []byte) float64 { return float64(len(item) + itemOverhead) }

// forgive brings the debts up to date, and returns their sum.
func (c *callers) forgive() (all float64) {
	for _, debt := range c.debts {
		all += debt
	}
	left := max(0, all-forgivenPerSecond*time.Since(c.asOf).Seconds())
	c.asOf = time.Now()
	for caller, debt := range c.debts {
		if left > 0 && debt > 0 {
			c.debts[caller] = debt * left / all
		} else {
			delete(c.debts, caller)
		}
	}
	return left
}

// noteBlock takes the entries that a state machine was given in one block, and those of them that had an effect, whoever had them ordered.
// The others' rows stay owed, and count as new if they come again.
func (c *callers) noteBlock(given, effective []machine.Entry) {
	c.forget(effective, true)
	c.forget(given, false)
}

func (c *callers) forget(entries []machine.Entry, repaid bool) {
	for _, e := range entries {
		if forwardCost(e) == 0 {
			continue
		}
		c.mu.Lock()
		for _, item := range e.Items {
			key := maphash.Bytes(rowSeed, item)
			if row := c.find(key); row != nil && row.forwarded && repaid {
				c.debts[row.caller] = max(0, c.debts[row.caller]-rowCost(item))
			}
			delete(c.rows[0], key)
			delete(c.rows[1], key)
		}
		c.mu.Unlock()
	}
}
