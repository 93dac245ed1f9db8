package protocol

import (
	"fmt"
	"slices"
)

// A TradeKind says what a trade exchanges. The parties sign it, so an amount that is zero by mistake gives nothing away.
type TradeKind uint8

// All but Sale need version 4, and the signatures of both parties or a side from each. A venue's mandate covers only sales.
const (
	// Sale has the seller deliver a quantity, and the buyer pay for it.
	Sale TradeKind = iota
	// FreeDelivery has the seller deliver a quantity to the buyer, free of payment. Its cash is zero.
	FreeDelivery
	// PaymentAlone has the buyer pay the seller, with no delivery. Its quantity is zero, and its
	// security is the one that the payment concerns, which may have been delisted.
	PaymentAlone

	unknownKind TradeKind = 255
)

var tradeKindNames = []string{Sale: "sale", FreeDelivery: "free", PaymentAlone: "payment"}

// KindNamed undoes String, and takes no name for a sale. Any other text gives a kind that is refused with [BadKind].
func KindNamed(name string) TradeKind {
	if name == "" {
		return Sale
	}
	if i := slices.Index(tradeKindNames, name); i >= 0 {
		return TradeKind(i)
	}
	return unknownKind
}

// String returns "sale", "free" or "payment".
func (k TradeKind) String() string {
	if int(k) >= len(tradeKindNames) {
		return "unknown"
	}
	return tradeKindNames[k]
}

// Name is String, but empty for a sale, as in the API and in files.
func (k TradeKind) Name() string {
	if k == Sale {
		return ""
	}
	return k.String()
}

// MarshalText implements encoding.TextMarshaler.
func (k TradeKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *TradeKind) UnmarshalText(text []byte) error {
	*k = KindNamed(string(text))
	if *k == unknownKind {
		return fmt.Errorf("%q is not sale, free or payment", text)
	}
	return nil
}

// HasCash reports whether the buyer pays in a trade of this kind.
func (k TradeKind) HasCash() bool { return k != FreeDelivery }

// HasQuantity reports whether the seller delivers in a trade of this kind.
func (k TradeKind) HasQuantity() bool { return k != PaymentAlone }

// checkAmounts holds the quantity and the cash to the kind.
func (t *Terms) checkAmounts() Reason {
	fits := func(amount uint64, has bool) bool { return has && validAmount(amount) || !has && amount == 0 }
	switch {
	case t.Kind > PaymentAlone:
		return BadKind
	case !fits(t.Quantity, t.Kind.HasQuantity()) || !fits(t.Cash, t.Kind.HasCash()):
		return BadAmount
	}
	return OK
}

// CheckKind says why the network takes no trade of this kind or with this close, in an identity that names a venue or does not.
func (n *Network) CheckKind(t *Timing, namesVenue bool) Reason {
	switch {
	case !t.HasLaterTerms():
		return OK
	case namesVenue || t.Kind > PaymentAlone:
		return BadKind
	case !n.TakesKinds(), t.HasClose() && !n.TakesCloses():
		return KindNotInForce
	}
	return OK
}
