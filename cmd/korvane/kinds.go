package main

import (
	"fmt"

	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

// kindFlag is the value of --kind.
type kindFlag struct{ kind *protocol.TradeKind }

func (f kindFlag) Type() string   { return "kind" }
func (f kindFlag) String() string { return f.kind.Name() }

func (f kindFlag) Set(text string) (err error) {
	*f.kind, err = tradefile.ParseTradeKind(text)
	if err != nil {
		return fmt.Errorf("it %w", err)
	}
	return nil
}

// describeDeal says who gives what to whom. The cash is given as it is to be shown.
func describeDeal(buyer, seller string, t protocol.Terms, cash any) string {
	switch t.Kind {
	case protocol.FreeDelivery:
		return fmt.Sprintf("%s delivers %d of %s to %s free of payment", seller, t.Quantity, t.ISIN, buyer)
	case protocol.PaymentAlone:
		return fmt.Sprintf("%s pays %v to %s concerning %s", buyer, cash, seller, t.ISIN)
	default:
		return fmt.Sprintf("%s buys %d of %s from %s for %v", buyer, t.Quantity, t.ISIN, seller, cash)
	}
}

// describeOwnDeal is describeDeal for the buyer, or else for the seller.
func describeOwnDeal(buys bool, other string, t protocol.Terms) string {
	verb := func(ofBuyer, ofSeller string) string {
		if buys {
			return ofBuyer
		}
		return ofSeller
	}
	switch t.Kind {
	case protocol.FreeDelivery:
		return fmt.Sprintf("%s %d of %s %s %s free of payment", verb("receive", "deliver"), t.Quantity, t.ISIN, verb("from", "to"), other)
	case protocol.PaymentAlone:
		return fmt.Sprintf("%s %d %s %s concerning %s", verb("pay", "receive a payment of"), t.Cash, verb("to", "from"), other, t.ISIN)
	default:
		return fmt.Sprintf("%s %d of %s %s %s for %d", verb("buy", "sell"), t.Quantity, t.ISIN, verb("from", "to"), other, t.Cash)
	}
}

// describePrice returns a clause to follow a quantity.
func describePrice(cash uint64) string {
	if cash == 0 {
		return "free of payment"
	}
	return fmt.Sprint("for ", cash)
}
