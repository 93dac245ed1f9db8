// Package hostilebook holds books that are expensive to net. They are patterns that can be
// expanded to any size, among any members, and they depend on no netting algorithm.
// Whatever nets a cycle must finish each of them within its budget, and spare other members.
package hostilebook

import (
	"fmt"
	"strings"

	"korvane.example/korvane/protocol"
)

// A pattern has at most so many parties, securities and blocks.
const (
	Parties    = 4
	Securities = 3
	Blocks     = 4
)

// A Pattern is a few kinds of obligation, and the holdings of their parties.
type Pattern struct {
	Name  string
	Kinds []Kind
	// Funds is by party and then by asset. Asset 0 is cash.
	Funds [Parties][1 + Securities]int64
}

// A Kind is an obligation that may be repeated. Parties count from 0, and securities from 1.
type Kind struct {
	Buyer, Seller, Security int
	Quantity, Cash          int64
	// Block says when it comes. A block has its single obligations first, and then its repeated ones in turn.
	Block int
	// Copies is how many come in each turn. Zero means one in the whole book.
	Copies int
	// Spread makes copies differ: their cash rises by one with each turn, and starts again after so many.
	Spread int64
}

// A Row is one obligation of a book.
type Row struct {
	Buyer, Seller  protocol.Member
	Security       protocol.Asset
	Quantity, Cash int64
}

// A Cast says which members and securities play a pattern's parts.
type Cast struct {
	Members    [Parties]protocol.Member
	Securities [Securities]protocol.Asset
}

// Strangers returns a cast of consecutive members and securities, beginning with these.
func Strangers(member protocol.Member, security protocol.Asset) Cast {
	return Cast{
		Members:    [...]protocol.Member{member, member + 1, member + 2, member + 3},
		Securities: [...]protocol.Asset{security, security + 1, security + 2},
	}
}

// Rows expands the pattern, oldest first. It has at most so many repeated obligations, beside its single ones.
func (p Pattern) Rows(cast Cast, repeated int) (rows []Row) {
	perTurn := 0
	for _, k := range p.Kinds {
		perTurn += k.Copies
	}
	add := func(k Kind, turn int) {
		rows = append(rows, Row{
			Buyer: cast.Members[k.Buyer], Seller: cast.Members[k.Seller], Security: cast.Securities[k.Security-1],
			Quantity: k.Quantity, Cash: k.Cash + int64(turn)%max(1, k.Spread),
		})
	}
	for block := range Blocks {
		for _, k := range p.Kinds {
			if k.Block == block && k.Copies == 0 {
				add(k, 0)
			}
		}
		for turn := range repeated / max(1, perTurn) {
			for _, k := range p.Kinds {
				for n := 0; k.Block == block && n < k.Copies; n++ {
					add(k, turn)
				}
			}
		}
	}
	return rows
}

// Holdings lists what the parties must hold.
func (p Pattern) Holdings(cast Cast) (holdings []protocol.Leg) {
	assets := append([]protocol.Asset{protocol.Cash}, cast.Securities[:]...)
	for party, funds := range p.Funds {
		for asset, amount := range funds {
			if amount > 0 {
				holdings = append(holdings, protocol.Leg{Account: protocol.AccountOf(cast.Members[party], assets[asset]), Amount: amount})
			}
		}
	}
	return holdings
}

// GoString writes the pattern so that it can be pasted into All.
func (p Pattern) GoString() string {
	var b strings.Builder
	fmt.Fprintf(&b, "{\nName: %q,\nKinds: []Kind{\n", p.Name)
	for _, k := range p.Kinds {
		fmt.Fprintf(&b, "%s,\n", strings.TrimPrefix(fmt.Sprintf("%#v", k), "hostilebook.Kind"))
	}
	funds := strings.ReplaceAll(fmt.Sprintf("%#v", p.Funds), "[4]int64", "")
	fmt.Fprintf(&b, "},\nFunds: [Parties][1 + Securities]int64%s,\n},", strings.TrimPrefix(funds, "[4]"))
	return b.String()
}
