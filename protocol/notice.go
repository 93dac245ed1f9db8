package protocol

import "korvane.example/korvane/internal/base/wire"

// A Notice tells a ledger of an amendment whose instruction has not come. Anybody may bring one.
// The ledger then stops whatever that amendment will stop, and allows nothing new.
type Notice struct {
	Amendment Amendment
	Seal      Attestation
}

// Append appends the notice's encoding.
func (t Notice) Append(b []byte) []byte { return t.Seal.Append(t.Amendment.Append(b)) }

// ReadNotice undoes Append.
func ReadNotice(r *wire.Reader) Notice {
	return Notice{
		Amendment: ReadAmendment(r),
		Seal:      ReadAttestation(r),
	}
}

// VerifyNotice checks that the council of the seal's epoch has signed that the amendment was enacted.
func (n *Network) VerifyNotice(t Notice) error {
	if t.Seal.Claim != t.Amendment.Claim() {
		return ErrWrongClaim
	}
	return n.Verify(t.Seal)
}

// Restricts reports whether a motion stops any transactions of a ledger.
func (m Motion) Restricts(ledger Group) (restricts bool) {
	for _, change := range m.Changes {
		switch c := change.(type) {
		case ReplaceKey, Suspend:
			restricts = true
		case Delist:
			restricts = restricts || ledger == TitleNet
		case RevokeIssuerKey:
			restricts = restricts || ledger == c.Ledger
		case SetIssuerKey:
			restricts = restricts || ledger == c.Ledger && !c.ForRecovery
		case ShutOut:
			restricts = restricts || ledger == c.Ledger && !c.Lift
		case Recovery:
			restricts = restricts || ledger == c.Group
		}
	}
	return restricts
}
