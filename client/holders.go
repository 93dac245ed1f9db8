package client

import (
	"context"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A Holder is a member that holds some of a security.
type Holder struct {
	Member string
	// Quantity is all that it holds, and Pledged the part of that which is reserved as margin or guarantee.
	Quantity, Pledged uint64
}

type holderPage struct {
	holders []Holder
	more    bool
}

// Holders lists, for TitleNet's issuer, who held a security when that ledger had just applied a cycle, however long ago.
// They are in the order in which they became members. Two replicas agree on each page. It waits for a cycle that is to come.
func (h *Handle) Holders(ctx context.Context, isin string, cycle uint64) ([]Holder, error) {
	if !carriable(isin) {
		return nil, &RefusedError{Reason: protocol.BadISIN}
	}
	same := func(a, b holderPage) bool { return a.more == b.more && slices.Equal(a.holders, b.holders) }
	var holders []Holder
	for number := uint32(0); ; number++ {
		page, err := agreeAtLedger(ctx, h, protocol.TitleNet, same, func(ctx context.Context, n *node, authToken *pb.Pass) (holderPage, error) {
			m, err := n.statements.GetHolders(ctx, &pb.GetHoldersRequest{Pass: authToken, Isin: isin, Cycle: cycle, Page: number})
			got := holderPage{more: m.GetMore()}
			for _, holder := range m.GetHolders() {
				got.holders = append(got.holders, Holder{Member: holder.GetMember(), Quantity: holder.GetQuantity(), Pledged: holder.GetPledged()})
			}
			return got, err
		})
		if err != nil {
			return nil, err
		}
		holders = append(holders, page.holders...)
		if !page.more {
			return holders, nil
		}
	}
}
