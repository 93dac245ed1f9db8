package protocol

import (
	"fmt"

	"korvane.example/korvane/internal/base/wire"
)

// DeclareDefault ends the closes of a suspended member's repos, so that each party keeps what the open gave it.
// It does not reach the member's client accounts, since their repos are the clients'.
type DeclareDefault struct{ Member string }

// Append implements Change.
func (c DeclareDefault) Append(b []byte) []byte {
	return appendFramed(b, tagDeclareDefault, wire.AppendBytes(nil, c.Member))
}

func readDeclareDefault(r *wire.Reader) DeclareDefault { return DeclareDefault{Member: r.Text()} }

// String implements Change.
func (c DeclareDefault) String() string {
	return fmt.Sprintf("Declare the member %+q in default. The closes of all its repos and loans are rejected for good, and each party keeps what it has.", c.Member)
}

func (c DeclareDefault) check() error { return checkName(c.Member) }

// apply changes nothing in the configuration version. The council rejects the closes.
func (c DeclareDefault) apply(n *Network) error {
	if m, ok := n.Member(c.Member); !ok || !n.Suspended(m) {
		return fmt.Errorf("%+q is no suspended member: only one of those can be declared in default", c.Member)
	}
	return nil
}

// closeReference is the reference of a request to give up a close. Any other request has none.
const closeReference = "close"

// RequestToGiveUp returns one party's request to cancel all that is left of a saved repo, its close included. It is
// not yet signed. Both parties must send one, and a plain [Identity.CancellationRequest] does not count as either.
func (id *Identity) RequestToGiveUp(from Party, firstCycle uint64) Obligation {
	request := id.CancellationRequest(from, firstCycle)
	request.Side.Reference = closeReference
	return request
}

// GivesUpClose reports whether the row is such a request.
func (s Side) GivesUpClose() bool {
	return s.FirstCycle != 0 && !s.Modify && s.Reference == closeReference
}
