package protocol

import (
	"fmt"
	"strconv"
	"strings"
)

// A Group is one of the three replicated systems.
type Group uint8

// The council of authorities, the bond ledger and the cash ledger.
const (
	Council Group = iota
	TitleNet
	ReserveLedger
)

// Groups lists all three groups, and Ledgers the two that hold assets.
var (
	Groups  = [...]Group{Council, TitleNet, ReserveLedger}
	Ledgers = [...]Group{TitleNet, ReserveLedger}
)

// How many nodes there are.
const (
	Authorities = 7
	Replicas    = 4
	Nodes       = Authorities + 2*Replicas
)

// Size returns the number of nodes in the group.
func (g Group) Size() int {
	if g == Council {
		return Authorities
	}
	return Replicas
}

// Faults returns how many of the group's nodes may be Byzantine, or lose their disks, at one time.
func (g Group) Faults() int { return (g.Size() - 1) / 3 }

// Quorum returns how many signatures speak for the group.
func (g Group) Quorum() int { return g.Size() - g.Faults() }

// IsLedger reports whether the group is TitleNet or ReserveLedger.
func (g Group) IsLedger() bool { return g == TitleNet || g == ReserveLedger }

// Node returns the group's i'th node.
func (g Group) Node(i int) NodeID {
	if g == Council {
		return NodeID(i)
	}
	return NodeID(Authorities + int(g-TitleNet)*Replicas + i)
}

// String returns the group's name as it appears in the names of its nodes.
func (g Group) String() string {
	switch g {
	case Council:
		return "authority"
	case TitleNet:
		return "titlenet"
	case ReserveLedger:
		return "reserve"
	}
	return fmt.Sprintf("group(%d)", uint8(g))
}

// Ledger returns where the asset is held.
func (a Asset) Ledger() Group {
	if a == Cash {
		return ReserveLedger
	}
	return TitleNet
}

// A NodeID numbers the authorities, then TitleNet's replicas, then ReserveLedger's.
type NodeID int

// Group returns the node's group.
func (id NodeID) Group() Group {
	if id < Authorities {
		return Council
	}
	return TitleNet + Group((id-Authorities)/Replicas)
}

// Index returns the node's position in its group.
func (id NodeID) Index() int { return int(id - id.Group().Node(0)) }

// String returns a name such as "authority/3".
func (id NodeID) String() string { return fmt.Sprintf("%s/%d", id.Group(), id.Index()) }

// ParseNodeID reads a name such as "authority/3".
func ParseNodeID(name string) (NodeID, error) {
	group, index, _ := strings.Cut(name, "/")
	i, err := strconv.Atoi(index)
	for _, g := range Groups {
		if err == nil && g.String() == group && 0 <= i && i < g.Size() {
			return g.Node(i), nil
		}
	}
	return 0, fmt.Errorf("%q is no node: use authority/0-6, titlenet/0-3 or reserve/0-3", name)
}

// LedgerOf returns the ledger that has the asset with a name.
func LedgerOf(asset string) Group {
	if asset == CashName {
		return ReserveLedger
	}
	return TitleNet
}
