package protocol

import "korvane.example/korvane/internal/base/wire"

const (
	// MaxClosingAccounts is the most accounts that a Closing lists, and MaxClosingBytes bounds its encoding.
	MaxClosingAccounts = 4096
	MaxClosingBytes    = 20*MaxClosingAccounts + 16
	// MaxClosings is how many of one ledger's the council takes for one cycle.
	MaxClosings = 4
)

// A Closing is what a ledger says unasked at a cut-off: the balances that have changed since its receipts last listed them.
// It only guides the first attempt. The lock's receipt still shows whether that attempt has missed anything.
type Closing struct {
	// Taken is the number of the last instruction that the ledger had carried out.
	Taken uint64
	// Balances are sorted, and are as in a [Report].
	Balances []Leg
}

// Append appends the encoding, which is the one item of a claim of the kind ClosingBalances.
func (c Closing) Append(b []byte) []byte { return AppendLegs(wire.AppendUint(b, c.Taken), c.Balances) }

// ReadClosing undoes Append.
func ReadClosing(r *wire.Reader) Closing {
	return Closing{
		Taken:    r.Uint(),
		Balances: readBalances(r, MaxClosingAccounts),
	}
}

// ParseClosing reads the items of a claim of the kind ClosingBalances.
func ParseClosing(items [][]byte) (Closing, error) {
	if len(items) != 1 {
		return Closing{}, ErrMalformed
	}
	return wire.Parse(items[0], ReadClosing)
}
