package protocol

import (
	"fmt"
	"slices"
)

// A TradeKind says what a trade exchanges. The parties sign it, so an amount that is zero by mistake gives nothing away.
type TradeKind uint8

// All but Sale need version 2, and the signatures of both parties or a side from each. A mandate covers only sales.
const (
	Sale TradeKind = iota
	// FreeDelivery has no cash. Netting takes it as marked urgent by its seller, since it has no value to be ranked by.
	FreeDelivery
	// PaymentAlone has no quantity. Its security is the one that the payment concerns.
	PaymentAlone
	// Repo is a sale that is bought back.
	Repo
	// RepoOpen and RepoClose are the kinds of a repo's two obligations, and of no trade.
	RepoOpen
	RepoClose

	unknownKind TradeKind = 255
)

var tradeKindNames = []string{"sale", "free", "payment", "repo", "repo-open", "repo-close"}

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

// String returns the kind's name in the API, which is empty for a sale.
func (k TradeKind) String() string {
	switch {
	case k == Sale:
		return ""
	case int(k) >= len(tradeKindNames):
		return "unknown"
	}
	return tradeKindNames[k]
}

// MarshalText implements encoding.TextMarshaler.
func (k TradeKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *TradeKind) UnmarshalText(text []byte) error {
	*k = KindNamed(string(text))
	if *k == unknownKind {
		return fmt.Errorf("%q is no kind of trade", text)
	}
	return nil
}

// checkAmounts holds the quantity and the cash to the kind.
func (t *Terms) checkAmounts() Reason {
	good := false
	switch t.Kind {
	case Sale, Repo:
		good = validAmount(t.Quantity) && validAmount(t.Cash)
	case FreeDelivery:
		good = validAmount(t.Quantity) && t.Cash == 0
	case PaymentAlone:
		good = t.Quantity == 0 && validAmount(t.Cash)
	default:
		return BadKind
	}
	if !good {
		return BadAmount
	}
	return OK
}

// CheckKind says why the network takes no trade of this kind, from a venue or else from its parties.
func (n *Network) CheckKind(kind TradeKind, namesVenue bool) Reason {
	switch {
	case kind == Sale:
		return OK
	case namesVenue || kind > Repo:
		return BadKind
	case !n.SettlesEveryKind():
		return NotYetInForce
	}
	return OK
}
