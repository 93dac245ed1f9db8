package protocol

import (
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// SetIssuerKey replaces the key with which a ledger's issuer mints and burns, or names or changes its recovery key.
// Five operators only accept the issuer's choice, or they could mint.
type SetIssuerKey struct {
	Ledger Group
	// ForRecovery says that Key is the recovery key. That can do nothing but consent to one of these changes.
	ForRecovery bool
	Key         Key
	// Consent is a signature of [Network.IssuerKeyDigest]. The issuer's key is replaced with its own consent or the recovery key's.
	// A recovery key is named with the issuer's consent, and changed only with its own.
	Consent edsig.Signature
}

func (c SetIssuerKey) appendTerms(b []byte) []byte {
	return append(wire.AppendBool(append(b, byte(c.Ledger)), c.ForRecovery), c.Key[:]...)
}

// Append implements Change.
func (c SetIssuerKey) Append(b []byte) []byte {
	return appendFramed(b, tagSetIssuerKey, append(c.appendTerms(nil), c.Consent[:]...))
}

func readSetIssuerKey(r *wire.Reader) SetIssuerKey {
	return SetIssuerKey{
		Ledger:      Group(r.Byte()),
		ForRecovery: r.Bool(),
		Key:         r.Hash(),
		Consent:     r.Signature(),
	}
}

// String implements Change.
func (c SetIssuerKey) String() string {
	if c.ForRecovery {
		return fmt.Sprintf("Make %x the recovery key of the issuer on %s. Its holder can consent to a new issuer's key.", c.Key, c.Ledger)
	}
	return fmt.Sprintf("Replace the key of the issuer on %s by %x, whose holder can then mint and burn there.", c.Ledger, c.Key)
}

func (c SetIssuerKey) check() error {
	if !c.Ledger.IsLedger() {
		return errors.New("only a ledger has an issuer")
	}
	return nil
}

func (c SetIssuerKey) apply(n *Network) (err error) {
	n.issuers[c.Ledger], err = n.issuers[c.Ledger].after(n, c)
	if err != nil {
		return err
	}
	n.TitleNet.Issuer = n.issuers[TitleNet].key.Bytes()
	n.Reserve.Issuer = n.issuers[ReserveLedger].key.Bytes()
	_, err = n.takeKey(c.Key)
	return err
}

// RevokeIssuerKey stops the key of a ledger's issuer before there is a new one. It needs no consent, since it lets nobody mint.
// The key can still consent to what five operators then approve, or an issuer with no recovery key could never replace it.
type RevokeIssuerKey struct{ Ledger Group }

// Append implements Change.
func (c RevokeIssuerKey) Append(b []byte) []byte {
	return appendFramed(b, tagRevokeIssuerKey, []byte{byte(c.Ledger)})
}

func readRevokeIssuerKey(r *wire.Reader) RevokeIssuerKey {
	return RevokeIssuerKey{Ledger: Group(r.Byte())}
}

// String implements Change.
func (c RevokeIssuerKey) String() string {
	return fmt.Sprintf("Revoke the key of the issuer on %s, for good. Nobody can mint, burn or export there until that key is replaced.", c.Ledger)
}

func (c RevokeIssuerKey) check() error { return SetIssuerKey{Ledger: c.Ledger}.check() }

func (c RevokeIssuerKey) apply(n *Network) error {
	is := &n.issuers[c.Ledger]
	if is.revoked {
		return fmt.Errorf("the key of the issuer on %s is already revoked", c.Ledger)
	}
	is.former = is.withKeyRetired(n)
	is.revoked = true
	return nil
}

// An issuer is the keys of one ledger's issuer. It never changes.
type issuer struct {
	key      *edsig.PublicKey
	recovery *edsig.PublicKey // nil until one is named
	former   []formerKey      // oldest first
	// revoked says that key is among the former ones, and is good only for a consent.
	revoked bool
	// lineage is the encoded changes so far. Their consents prove the keys to a reader who has only the genesis.
	lineage string
}

// IssuerKeyDigest returns what is signed to consent to a change of an issuer's keys. It covers the
// changes so far, so a consent that was never used ends with the next change.
func (n *Network) IssuerKeyDigest(c SetIssuerKey) Hash { return n.issuers[c.Ledger].digest(n, c) }

func (is issuer) digest(n *Network, c SetIssuerKey) Hash {
	return n.digest(labelIssuerKey, append(c.appendTerms(nil), is.lineage...))
}

func (n *Network) signedBy(key *edsig.PublicKey, digest Hash, signature edsig.Signature) bool {
	return key != nil && n.verified.all([]edsig.SignedDigest{{Key: key, Digest: digest, Signature: signature}})
}

func (is issuer) after(n *Network, c SetIssuerKey) (issuer, error) {
	key, err := edsig.ParsePublicKey(c.Key[:])
	if err != nil {
		return is, fmt.Errorf("the key %x: %w", c.Key, err)
	}
	switch digest := is.digest(n, c); {
	case n.signedBy(is.recovery, digest, c.Consent):
	case c.ForRecovery && is.recovery != nil:
		return is, fmt.Errorf("the recovery key on %s has not consented to be changed", c.Ledger)
	case !n.signedBy(is.key, digest, c.Consent):
		return is, fmt.Errorf("neither the issuer's present key on %s nor its recovery key has consented", c.Ledger)
	}
	is.lineage += string(c.Append(nil))
	if c.ForRecovery {
		is.recovery = key
		return is, nil
	}
	is.former = is.withKeyRetired(n)
	is.key = key
	is.revoked = false
	return is, nil
}

func (is issuer) withKeyRetired(n *Network) []formerKey {
	if is.revoked {
		return is.former
	}
	return append(slices.Clip(is.former), formerKey{key: is.key, until: n.ConfigVersion - 1})
}

// issuerBy follows a lineage from the genesis, and returns the issuer's key at its end.
func (n *Network) issuerBy(ledger Group, lineage string) (_ *edsig.PublicKey, err error) {
	is := n.Original().issuers[ledger]
	for r := wire.NewReader([]byte(lineage)); r.Len() > 0 && err == nil; {
		c, ok := readChange(r).(SetIssuerKey)
		if r.Failed() || !ok || c.Ledger != ledger {
			return nil, ErrMalformed
		}
		is, err = is.after(n, c)
	}
	return is.key, err
}

// lineage returns the changes of a group's issuer's keys that were enacted before a change of its seats, as a [Transition] carries them.
func (n *Network) lineage(g Group, until Change) string {
	var lineage []byte
	for _, a := range n.amendments {
		for _, change := range a.Motion.Changes {
			if change == until {
				return string(lineage)
			}
			if c, ok := change.(SetIssuerKey); ok && c.Ledger == g {
				lineage = c.Append(lineage)
			}
		}
	}
	return string(lineage)
}

// SignerReplaced is KeyReplaced for a member by name, or with no name for a ledger's issuer.
func (n *Network) SignerReplaced(g Group, signer string, configVersion uint32) bool {
	if m, ok := n.Member(signer); ok {
		return n.KeyReplaced(m, configVersion)
	}
	return signer == "" && replacedSince(n.issuers[g].former, configVersion)
}

func readLineage(r *wire.Reader) string {
	var lineage []byte
	for !r.Failed() && nextTag(r) == tagSetIssuerKey {
		lineage = readChange(r).Append(lineage)
	}
	return string(lineage)
}

func nextTag(r *wire.Reader) byte {
	ahead := *r
	return ahead.Byte()
}
