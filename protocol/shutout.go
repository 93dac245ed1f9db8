package protocol

import (
	"errors"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
)

// ShutOut has the council take no receipt from a ledger, until that is recovered or the shut-out is lifted.
// A recovery that is planned meanwhile cannot be overtaken by replicas that were thought lost.
type ShutOut struct {
	Ledger Group
	Lift   bool
}

// Append implements Change.
func (c ShutOut) Append(b []byte) []byte {
	return appendFramed(b, tagShutOut, wire.AppendBool([]byte{byte(c.Ledger)}, c.Lift))
}

func readShutOut(r *wire.Reader) ShutOut {
	return ShutOut{
		Ledger: Group(r.Byte()),
		Lift:   r.Bool(),
	}
}

// String implements Change.
func (c ShutOut) String() string {
	if c.Lift {
		return fmt.Sprintf("Hear the replicas of %s again.", c.Ledger)
	}
	return fmt.Sprintf("Shut out the replicas of %s. Nothing settles, and that ledger takes no transaction, until it is recovered, or let in again.", c.Ledger)
}

func (c ShutOut) check() error {
	if !c.Ledger.IsLedger() {
		return errors.New("only a ledger can be shut out")
	}
	return nil
}

func (c ShutOut) apply(n *Network) error {
	switch was := n.shutOut[c.Ledger]; {
	case was && !c.Lift:
		return fmt.Errorf("%s is already shut out", c.Ledger)
	case !was && c.Lift:
		return fmt.Errorf("%s is not shut out", c.Ledger)
	}
	n.shutOut[c.Ledger] = !c.Lift
	return nil
}

// ShutsOut reports whether a [ShutOut] is in force.
func (n *Network) ShutsOut(ledger Group) bool { return n.shutOut[ledger] }
