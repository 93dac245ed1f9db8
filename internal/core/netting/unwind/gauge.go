package unwind

const (
	// An account is tight if it cannot spare a part in sparePart of its sales. It is a broker if it holds nothing, and keeps at most a part in brokerPart.
	sparePart, brokerPart = 16, 64
	// heldFactor is how many times its lack a knot may hold, unless it is all brokers'.
	heldFactor = 4
	// mostSold bounds the sum of a knot's quantities.
	mostSold = 1 << 60
)

// A Gauge tells a knot from the sums of its accounts. The zero value is ready for use.
type Gauge struct {
	// passed and brokered are what tight accounts, and brokers, pass on.
	sold, passed, brokered, lacking, held int64
}

// Add takes what an account holds, up to its sales, and its sales and its net. One that sells nothing makes no difference.
func (g *Gauge) Add(held, sales, net int64) {
	if sales >= mostSold-g.sold {
		g.sold = mostSold
		return
	}
	balance := held + min(net, mostSold)
	if balance < sales/sparePart {
		g.passed += sales + min(0, net)
	}
	if held == 0 && balance <= sales/brokerPart {
		g.brokered += sales + min(0, net)
	}
	g.sold += sales
	g.held += held
	g.lacking -= min(0, balance)
}

// Lack returns what the accounts that are short lack together.
func (g *Gauge) Lack() int64 { return g.lacking }

// IsKnot reports whether the security is one. It is told whether it was at the last look.
func (g *Gauge) IsKnot(was bool) bool {
	rings := g.passed >= g.sold/2 && (was || g.held/heldFactor <= g.lacking)
	openRings := g.passed >= g.sold/sparePart && g.held <= g.lacking/2 // as early in an auction
	resales := g.brokered >= g.sold-g.sold/4
	return g.sold < mostSold && (rings || openRings || resales)
}
