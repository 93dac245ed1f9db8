// Package protocol defines every byte that is signed in Korvane, and verifies
// it offline. It needs nothing but a [Genesis]. spec/ says the same
// in prose, for clients in other languages.
//
// Members sign an [Obligation], a [Transaction] to a ledger, a [Request] about a reservation, and an
// [AuthToken] to identify themselves. Nodes sign only a [Claim]; with a quorum of its group's
// signatures that is an [Attestation]. Most claims name a numbered list of items by its Merkle root,
// so one round of signing covers many acknowledgements or certificates, and a [Proof] shows any one of
// them alone.
//
// Each party may instead sign its own [Side] of an obligation, and the service matches the two.
//
// A member may sign a [Mandate] for a venue, which then signs a [Bundle] of trades in its place.
//
// The authorities' operators sign a [Motion]. With five approvals it becomes an [Amendment], which
// makes the next configuration version of the [Network].
package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
)

// A Hash is a SHA-256 value.
type Hash = [32]byte

// ErrMalformed reports bytes that are not the one encoding of any value.
var ErrMalformed = wire.ErrMalformed

// Each kind of digest has its own label, so a signature made for one purpose
// means nothing for another.
const (
	labelNetwork       = "korvane/1/network"
	labelSeeded        = "korvane/1/seeded"
	labelFounding      = "korvane/1/founding"
	labelObligation    = "korvane/1/obligation"
	labelCancel        = "korvane/1/cancellation"
	labelSide          = "korvane/1/side"
	labelWithdrawal    = "korvane/1/withdrawal"
	labelCancelRequest = "korvane/1/cancellation-request"
	labelModification  = "korvane/1/modification"
	labelMarkedSide    = "korvane/1/marked-side"
	labelProviso       = "korvane/1/proviso"
	labelTransaction   = "korvane/1/order"
	labelRequest       = "korvane/1/reservation"
	labelReservation   = "korvane/1/signed-reservation"
	labelAuthToken     = "korvane/1/pass"
	labelClaim         = "korvane/1/statement"
	labelProposal      = "korvane/1/proposal"
	labelMotion        = "korvane/1/motion"
	labelMandate       = "korvane/1/mandate"
	labelGatewaySeal   = "korvane/1/gateway-seal"
	labelBundle        = "korvane/1/bundle"
	labelSalt          = "korvane/1/salt"
	labelConsent       = "korvane/1/consent"
	labelIssuerKey     = "korvane/1/issuer-key"
	labelRecovery      = "korvane/1/recovery"
	labelDecree        = "korvane/1/decree"
	labelMove          = "korvane/1/move"
	labelReadiness     = "korvane/1/readiness"
)

// preamble starts the bytes of a digest: its label, then the network.
func (n *Network) preamble(buf []byte, label string) []byte {
	return append(wire.AppendBytes(buf, label), n.ID[:]...)
}

func (n *Network) digest(label string, body []byte) Hash {
	return sha256.Sum256(append(n.preamble(make([]byte, 0, 64+len(body)), label), body...))
}

// A Key is an Ed25519 public key. It is written in hexadecimal.
type Key [32]byte

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(k)) {
		return fmt.Errorf("a key has 64 hexadecimal digits, not %d", len(text))
	}
	_, err := hex.Decode(k[:], text)
	return err
}
