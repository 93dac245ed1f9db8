package protocol

import (
	"math"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// NoLimit may stand for either of a mandate's limits. Any other limit is at most 2^63-1.
const NoLimit = math.MaxUint64

// MandateQuota is how often a member can change its mandate to one venue in one cycle.
// The revocation of a live mandate is never put off.
const MandateQuota = 32

// MaxAllowance is the highest cap on a mandate's allowance, and the default. It is a day of five-minute cycles.
const MaxAllowance = 288

// Limits bound one member's open obligations from one venue. An obligation is open from the moment
// at which it is saved until it is settled or rejected. Both limits are in the currency's minor units.
type Limits struct {
	// Cash bounds the sum of their cash, bought or sold.
	Cash uint64
	// Face bounds the face amount of what the member is to deliver under them, whatever the price.
	Face uint64
}

// Append appends the limits' encoding.
func (l Limits) Append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, l.Cash), l.Face) }

// ReadLimits undoes Append.
func ReadLimits(r *wire.Reader) Limits {
	return Limits{
		Cash: r.Uint(),
		Face: r.Uint(),
	}
}

func validLimit(limit uint64) bool { return limit <= math.MaxInt64 || limit == NoLimit }

// A Mandate lets a venue bind a member to trades without the member's signature on each. It takes
// the place of the member's last mandate to that venue, and ends if the member's key is replaced.
type Mandate struct {
	Member, Venue string
	// Number counts the member's mandates to this venue, from 1. Only the very next number is taken,
	// so an old mandate cannot be replayed, and a thief cannot use up the numbers.
	Number uint64
	// Revoke makes this the end of the venue's authority. The limits must then be zero.
	Revoke bool
	// Skip makes this no mandate at all. It only uses up its number, so that no mandate on its way can have that.
	// It is taken only while a mandate is live, which stays so. The limits must be zero.
	Skip bool
	Limits
	// Allowance caps what the venue may send beyond the limits after an outage, as a multiple of them. Each cycle that an
	// outage disturbs earns one multiple. It is at most [MaxAllowance], and is zero in a revocation, a skip, and before version 4.
	Allowance uint32
	// DecidedAtMS is when the member decided on this mandate, in Unix milliseconds, or zero. A revocation that was
	// held up yields to a mandate that was decided on later. It is zero in a skip, and before version 4.
	DecidedAtMS uint64
	Signature   edsig.Signature
}

// The bits of a mandate's kind. With extendedBit, the allowance and the time follow the limits.
const revokeBit, skipBit, extendedBit = 1, 2, 4

// Extended reports whether the mandate has a term that came with version 4.
func (m *Mandate) Extended() bool { return m.Allowance != 0 || m.DecidedAtMS != 0 }

// SameTerms reports whether two mandates give a venue the same authority, whatever their numbers and times.
func (m *Mandate) SameTerms(other *Mandate) bool {
	return m.Revoke == other.Revoke && m.Skip == other.Skip && m.Limits == other.Limits && m.Allowance == other.Allowance
}

func (m *Mandate) appendTerms(b []byte) []byte {
	b = wire.AppendUint(wire.AppendBytes(wire.AppendBytes(b, m.Member), m.Venue), m.Number)
	b = wire.AppendBool(b, m.Revoke)
	if m.Skip {
		b[len(b)-1] |= skipBit
	}
	if !m.Extended() {
		return m.Limits.Append(b)
	}
	b[len(b)-1] |= extendedBit
	return wire.AppendUint(wire.AppendUint(m.Limits.Append(b), m.Allowance), m.DecidedAtMS)
}

// Signer returns the member who must sign the mandate.
func (m Mandate) Signer() string { return m.Member }

// Append appends the mandate's encoding.
func (m Mandate) Append(b []byte) []byte { return append(m.appendTerms(b), m.Signature[:]...) }

// ReadMandate undoes Append.
func ReadMandate(r *wire.Reader) Mandate {
	m := Mandate{
		Member: r.Text(),
		Venue:  r.Text(),
		Number: r.Uint(),
	}
	kind := r.Byte()
	r.Require(kind&^extendedBit <= skipBit)
	m.Revoke = kind&revokeBit != 0
	m.Skip = kind&skipBit != 0
	m.Limits = ReadLimits(r)
	if kind&extendedBit != 0 {
		m.Allowance = r.Uint32()
		m.DecidedAtMS = r.Uint()
		r.Require(m.Extended())
	}
	m.Signature = r.Signature()
	return m
}

// MandateDigest returns what the member signs.
func (n *Network) MandateDigest(m *Mandate) Hash { return n.digest(labelMandate, m.appendTerms(nil)) }

// CheckMandates says what is wrong with each mandate in itself.
func (n *Network) CheckMandates(mandates []Mandate) []Reason {
	reasons := checkSigned(len(mandates), 1, n.verifiedRows.each, func(i int, signedDigests []edsig.SignedDigest) ([]edsig.SignedDigest, Reason) {
		m := &mandates[i]
		if reason := n.CheckMandateTerms(m); reason != OK {
			return signedDigests, reason
		}
		return append(signedDigests, edsig.SignedDigest{Key: n.signerKey(Council, m.Member), Digest: n.MandateDigest(m), Signature: m.Signature}), OK
	})
	return n.blameKeys(Council, reasons, func(i int) (string, Hash, edsig.Signature) {
		return mandates[i].Member, n.MandateDigest(&mandates[i]), mandates[i].Signature
	})
}

// CheckMandateTerms checks all of a mandate but its signature.
func (n *Network) CheckMandateTerms(m *Mandate) Reason {
	switch {
	case !n.isMember(m.Member):
		return UnknownMember
	case !n.isVenue(m.Venue):
		return UnknownVenue
	case m.Number == 0, (m.Revoke || m.Skip) && m.Limits != Limits{}, m.Skip && (m.Revoke || !n.SkipsMandateNumbers()):
		return Malformed
	case m.Extended() && (m.Skip || !n.GrantsAllowances()), m.Revoke && m.Allowance != 0, m.DecidedAtMS > math.MaxInt64:
		return Malformed
	case !validLimit(m.Cash) || !validLimit(m.Face) || m.Allowance > MaxAllowance:
		return BadAmount
	}
	return OK
}
