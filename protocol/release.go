package protocol

import (
	"fmt"

	"korvane.example/korvane/internal/base/wire"
)

// What one member's ledger transactions and requests may cost. The state machines enforce these limits.
const (
	// MaxReservations is how many reservations that a member has made may be open at once.
	// Those in its favour do not count, so no other member can use up its places.
	MaxReservations = 4096
	// RequestQuota is how many of a member's requests the council answers in one cycle.
	// A draw or a release that succeeds is not counted, and is never put off.
	RequestQuota = 8192
	// TransferQuota is the weight of a member's transfers that a ledger answers in one cycle. A transfer weighs
	// TransactionWeight, and one more for each posting, and OpeningWeight more for each securities account that its payer has never paid.
	TransferQuota     = 1 << 16
	TransactionWeight = 7
	OpeningWeight     = 16
	// An issuer must be able to load a market, so it may spend IssuerQuota at once, and opens accounts at no extra
	// weight. It regains IssuerQuotaPerCycle whenever members' quotas are renewed.
	IssuerQuota         = 1 << 26
	IssuerQuotaPerCycle = 1 << 18
)

// ReleaseReservations has the council release reservations without their beneficiary's request.
// It covers those that are open when the motion is enacted. Each gets its own abort certificate,
// which only unlocks the amount in its owner's account, so no motion can pay it to anybody else.
type ReleaseReservations struct {
	Member      string // who made them
	Beneficiary string // unless it is empty, only those in this member's favour
	ID          string // unless it is empty, only the one with this id
}

// Covers reports whether the change names a reservation.
func (c ReleaseReservations) Covers(member, beneficiary, id string) bool {
	return member == c.Member && (c.Beneficiary == "" || c.Beneficiary == beneficiary) && (c.ID == "" || c.ID == id)
}

// Append implements Change.
func (c ReleaseReservations) Append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(appendNamed(b, tagReleaseReservations, c.Member), c.Beneficiary), c.ID)
}

func readReleaseReservations(r *wire.Reader) ReleaseReservations {
	return ReleaseReservations{
		Member:      r.Text(),
		Beneficiary: r.Text(),
		ID:          r.Text(),
	}
}

// String implements Change.
func (c ReleaseReservations) String() string {
	which, favour := "every reservation", "anybody"
	if c.ID != "" {
		which = fmt.Sprintf("the reservation %+q", c.ID)
	}
	if c.Beneficiary != "" {
		favour = fmt.Sprintf("%+q", c.Beneficiary)
	}
	return fmt.Sprintf("Release to the member %+q %s that it has open in favour of %s when this is enacted. The beneficiary is not asked, and loses its claim.", c.Member, which, favour)
}

func (c ReleaseReservations) check() error {
	for _, optional := range []string{c.Beneficiary, c.ID} {
		if optional != "" && !validName(optional) {
			return checkName(optional)
		}
	}
	return checkName(c.Member)
}

// apply changes nothing in the configuration version. The council issues the certificates.
func (c ReleaseReservations) apply(n *Network) error {
	for _, name := range []string{c.Member, c.Beneficiary} {
		if name != "" && !n.isMember(name) {
			return fmt.Errorf("%+q is no member", name)
		}
	}
	return nil
}
