package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/lab/workload"
)

// replicas is how many each ledger has.
const replicas = 4

// A replica is one node of a ledger.
type replica struct{ Ledger, Number int }

func (r replica) String() string { return fmt.Sprintf("%s/%d", ledgerNames[r.Ledger], r.Number) }

// A holding is a line of the record's balances.csv.
type holding struct {
	Account           account
	Available, Locked int64
}

// listHoldings sorts the share's final balances by replica.
func (c *rowChecker) listHoldings() {
	for i := range c.rec.Balances {
		line := &c.rec.Balances[i]
		member, knownMember := c.w.FindMember(line.Member)
		asset, knownAsset := c.w.FindAsset(line.Asset)
		if !knownMember || !knownAsset || line.Ledger != ledgerNames[ledgerOf(asset)] {
			if line.Available != 0 || line.Locked != 0 {
				c.broke(Supply, "%s/%d holds %s's %s, which is no account of that ledger", line.Ledger, line.Replica, line.Member, line.Asset)
			}
			continue
		}
		r := replica{Ledger: ledgerOf(asset), Number: line.Replica}
		c.summary.Holdings[r] = append(c.summary.Holdings[r], holding{Account: accountOf(member, asset), Available: line.Available, Locked: line.Locked})
	}
}

// checkFinalBalances holds every replica's accounts against the books.
func (c *checker) checkFinalBalances() {
	holdings := c.joined.holdings
	all := slices.SortedFunc(maps.Keys(holdings), func(a, b replica) int { return cmp.Compare(a.Number, b.Number) })
	parallel.Each(len(all), func(i int) {
		slices.SortFunc(holdings[all[i]], func(a, b holding) int { return cmp.Compare(a.Account, b.Account) })
	})
	for l := range ledgerNames {
		books, listed := c.sortedBooks(func(b *book) bool { return b.ledger() == l }), 0
		for _, r := range all {
			if r.Ledger == l {
				c.checkReplica(r, holdings[r], books)
				listed++
			}
		}
		// A ledger on which nobody holds anything may have no lines at all.
		holds := slices.ContainsFunc(books, func(b *book) bool { return b.closing() != (sum{}) })
		if running := c.running(ledgerNames[l]); holds && listed < running {
			c.lacks(Certificates, "there are final balances from %d replicas of %s, but %d should be running", listed, ledgerNames[l], running)
		}
	}
}

func (b *book) closing() sum {
	return b.opening.plus(b.settled.total()).plus(totalOf(b.gained.byEnd)).minus(totalOf(b.lost.byEnd))
}

// checkReplica goes through every account that has a line or a book. Both lists are in the order of their accounts.
func (c *checker) checkReplica(node replica, lines []holding, books []*book) {
	supply := make([]sum, len(c.supply))
	for len(lines)+len(books) > 0 {
		var b *book
		if len(books) == 0 || len(lines) > 0 && lines[0].Account < books[0].account {
			b = c.existingBook(lines[0].Account)
		} else {
			b = books[0]
			books = books[1:]
		}
		var line holding
		for count := 0; len(lines) > 0 && lines[0].Account == b.account; count++ {
			if count > 0 {
				c.broke(Supply, "%s lists %s twice", node, c.name(b.account))
			}
			line = lines[0]
			lines = lines[1:]
		}
		total := wide(line.Available).plus(wide(line.Locked))
		supply[b.asset()] = supply[b.asset()].plus(total)
		if total != b.closing() {
			c.broke(Certificates, "%s ends with %s at %v, but what settled and was applied leaves %v", node, c.name(b.account), total, b.closing())
		}
		if wide(line.Locked) != b.reserved {
			c.broke(Locks, "%s ends with %d of %s locked, but open reservations come to %v", node, line.Locked, c.name(b.account), b.reserved)
		}
		if line.Available < 0 {
			c.broke(Supply, "%s ends with %s overdrawn, at %d", node, c.name(b.account), line.Available)
		}
	}
	for i, want := range c.supply {
		if asset := workload.Asset(i); ledgerOf(asset) == node.Ledger && supply[i] != want {
			c.broke(Supply, "%s ends with a supply of %v of %s, but the issuer's is %v", node, supply[i], c.w.AssetName(asset), want)
		}
	}
}

// running returns how many of a ledger's replicas the faults surely leave running, and at least one.
func (c *checker) running(ledger string) int {
	if c.OutsideFaults {
		return 1
	}
	type state struct{ dead, paused bool }
	nodes := map[int]state{}
	lost := 0
	down := func(s state) bool { return s.dead || s.paused }
	for _, f := range c.w.Faults {
		for _, t := range f.Targets {
			if t.Group != ledger {
				continue
			}
			s := nodes[t.Node]
			// Each hit on the leader may find another node, and only the last can be brought back under that name.
			if t.Node == workload.Leader && f.Action != workload.Start && f.Action != workload.Resume {
				if down(s) {
					lost++
				}
				s = state{}
			}
			switch f.Action {
			case workload.Kill, workload.Wipe, workload.Rollback:
				s.dead = true
			case workload.Start:
				s.dead = false
			case workload.Pause:
				s.paused = true
			case workload.Resume:
				s.paused = false
			}
			nodes[t.Node] = s
		}
	}
	for _, s := range nodes {
		if down(s) {
			lost++
		}
	}
	return max(replicas-c.ExcusedReplicas[ledger]-lost, 1)
}
