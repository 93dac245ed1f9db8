package check

import (
	"maps"
	"slices"

	"korvane.example/korvane/internal/lab/workload"
)

// replicas is how many each ledger has.
const replicas = 4

// checkFinalBalances holds every replica's accounts against the books.
func (c *checker) checkFinalBalances() {
	listed := [2]map[int]map[account]*workload.FinalBalance{{}, {}}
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
		ledger, a := listed[ledgerOf(asset)], c.book(member, asset).account
		if ledger[line.Replica] == nil {
			ledger[line.Replica] = map[account]*workload.FinalBalance{}
		}
		if ledger[line.Replica][a] != nil {
			c.broke(Supply, "%s/%d lists %s twice", line.Ledger, line.Replica, c.name(a))
		}
		ledger[line.Replica][a] = line
	}
	for l, ledger := range listed {
		books := c.sortedBooks(func(b *book) bool { return b.ledger() == l })
		for _, replica := range slices.Sorted(maps.Keys(ledger)) {
			c.checkReplica(l, replica, ledger[replica], books)
		}
		// A ledger on which nobody holds anything may have no lines at all.
		holds := slices.ContainsFunc(books, func(b *book) bool { return b.closing() != (sum{}) })
		if running := c.running(ledgerNames[l]); holds && len(ledger) < running {
			c.broke(Certificates, "there are final balances from %d replicas of %s, but %d should be running", len(ledger), ledgerNames[l], running)
		}
	}
}

func (b *book) closing() sum {
	return b.opening.plus(b.settled.total()).plus(totalOf(b.gained.byEnd)).minus(totalOf(b.lost.byEnd))
}

func (c *checker) checkReplica(ledger, replica int, lines map[account]*workload.FinalBalance, books []*book) {
	node, supply := workload.Target{Group: ledgerNames[ledger], Node: replica}, make([]sum, len(c.supply))
	for _, b := range books {
		var line workload.FinalBalance
		if listed := lines[b.account]; listed != nil {
			line = *listed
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
		if asset := workload.Asset(i); ledgerOf(asset) == ledger && supply[i] != want {
			c.broke(Supply, "%s ends with a supply of %v of %s, but the issuer's is %v", node, supply[i], c.w.AssetName(asset), want)
		}
	}
}

// running returns how many of a ledger's replicas the faults surely leave running, and at least one.
func (c *checker) running(ledger string) int {
	if c.OutsideFaults {
		return 1
	}
	type state struct{ dead, paused int }
	nodes := map[int]state{}
	for _, f := range c.w.Faults {
		for _, t := range f.Targets {
			if t.Group != ledger {
				continue
			}
			// Each hit on the leader may find another node, while a number is always the same one.
			s, limit := nodes[t.Node], 1
			if t.Node == workload.Leader {
				limit = replicas
			}
			switch f.Action {
			case workload.Kill, workload.Wipe, workload.Rollback:
				s.dead = min(s.dead+1, limit)
			case workload.Start:
				s.dead = max(s.dead-1, 0)
			case workload.Pause:
				s.paused = min(s.paused+1, limit)
			case workload.Resume:
				s.paused = max(s.paused-1, 0)
			}
			nodes[t.Node] = s
		}
	}
	running := replicas - c.ExcusedReplicas[ledger]
	for _, s := range nodes {
		running -= s.dead + s.paused
	}
	return max(running, 1)
}
