package servicing

import (
	"context"
	"math/big"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// An Acceptance says which offer of redemption a holder will take. Any member can send one, and may do so
// to buy a bond below its worth. So the holder names the agent and the price, from the bond's own terms.
type Acceptance struct {
	Agent, ISIN string
	// Price is the lowest that it takes.
	Price Rate
}

// Check fails with a [Refusal] unless a trade is a redemption that the holder will take.
func (a Acceptance) Check(net *protocol.Network, id protocol.Identity, t protocol.Terms) error {
	if _, ok := RedemptionOf(id, t); !ok || id.Buyer != a.Agent || t.ISIN != a.ISIN {
		return refuse(NoOffer, "%s has no open offer to redeem your %s. If you have accepted one, it is among your trades. Otherwise ask the agent for a new offer.", a.Agent, a.ISIN)
	}
	if least := a.Price.of(net, a.ISIN, t.Quantity); least.Cmp(new(big.Int).SetUint64(t.Cash)) > 0 {
		return refuse(LowPrice, "%s offers %s for %d of %s, and your price makes that %s %s. Nothing was signed.",
			a.Agent, net.Currency.Format(t.Cash), t.Quantity, a.ISIN, net.Currency.Decimal(least), net.Currency.Code)
	}
	return nil
}

// Find returns the holder's unsigned side for the agent's latest open offer. It fails with a [Refusal] if there is none
// that passes [Acceptance.Check], or if the holder has pledged or sold the bonds since the agent's list was made.
func (a Acceptance) Find(ctx context.Context, net *protocol.Network, holder *client.Handle) (side protocol.Obligation, _ error) {
	if _, ok := net.Member(a.Agent); !ok {
		return side, check(protocol.UnknownMember)
	}
	if err := check(checkSecurity(net, a.ISIN)); err != nil {
		return side, err
	}
	var latest uint64
	for s, err := range holder.Allegements(ctx, client.SideQuery{With: a.Agent}) {
		if err != nil {
			return side, err
		}
		if cycle, ok := offerOf(s, a.ISIN); ok && cycle >= latest {
			latest = cycle
			side = protocol.Obligation{Identity: s.Identity, Terms: s.Terms, Side: protocol.Side{From: protocol.SellerParty, Reference: s.TradeID}}
		}
	}
	if err := a.Check(net, side.Identity, side.Terms); err != nil {
		return side, err
	}
	free, err := freeBonds(ctx, holder, a.ISIN)
	if err == nil && free.Cmp(new(big.Int).SetUint64(side.Quantity)) < 0 {
		err = refuse(protocol.Shortfall, "The offer is for %d of %s, and you have %d that are neither pledged nor due to be delivered. Nothing was signed. Ask the agent for a new offer.",
			side.Quantity, a.ISIN, free)
	}
	return side, err
}

// freeBonds returns what a holder has of a security, less its reservations and the deliveries that are due.
func freeBonds(ctx context.Context, holder *client.Handle, isin string) (*big.Int, error) {
	funding, err := holder.Funding(ctx, nil)
	if err != nil {
		return nil, err
	}
	for _, need := range funding.Needs {
		if need.Asset == isin {
			free := new(big.Int).SetUint64(need.Holds)
			if free.Sub(free, need.Out).Sign() < 0 {
				free.SetUint64(0)
			}
			return free, nil
		}
	}
	held, err := holder.LedgerPositions(ctx, protocol.TitleNet, client.Query{Assets: []string{isin}})
	return new(big.Int).SetUint64(unreserved(held.Of(isin))), err
}
