package reservation

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/protocol"
)

// The motions of one cut may release every reservation in the network, and no ledger would take an instruction with
// so many certificates. So the verdicts are decided at the cut, and the certificates wait in a queue. Every instruction
// takes maxReleases of them until none is left, which is why each one's instruction is known from the start.

// maxReleases is enough for all of one member's reservations.
const maxReleases = protocol.MaxReservations

// A queuedRelease is an abort certificate that no instruction has carried yet.
type queuedRelease struct {
	digest protocol.Hash
	credit protocol.Leg
}

// Release carries out a motion. A reservation that already has its verdict keeps it.
func (d Desk) Release(change protocol.ReleaseReservations) {
	member, _ := d.net().Member(change.Member)
	for _, h := range slices.Clone(d.held.byParty[member][member]) {
		if !h.Ending && change.Covers(change.Member, d.net().MemberName(h.Beneficiary), h.ID) {
			s := d.line(h.Account.Asset().Ledger())
			instruction := s.Next() + uint64((s.released+len(s.releases))/maxReleases)
			s.releases = append(s.releases, queuedRelease{digest: h.digest, credit: d.end(h.digest, protocol.Abort, instruction)})
			s.takeReleases()
		}
	}
	for _, o := range d.open {
		if q := &o.request; q.Action.Reserves() && change.Covers(q.Member, q.Beneficiary, q.ID) {
			o.released = true
		}
	}
}

// takeReleases gives the present block's instruction its part of the queue.
func (s line) takeReleases() {
	for ; len(s.releases) > 0 && s.released < maxReleases; s.released++ {
		s.addCertificate(s.releases[0].digest, protocol.Abort, s.releases[0].credit)
		s.releases = s.releases[1:]
	}
	if len(s.releases) == 0 {
		s.releases = nil
	}
}

func (q queuedRelease) append(b []byte) []byte {
	return protocol.AppendLeg(append(b, q.digest[:]...), q.credit)
}

func readQueuedRelease(r *wire.Reader) queuedRelease {
	q := queuedRelease{
		digest: r.Hash(),
		credit: protocol.ReadLeg(r),
	}
	r.Require(q.credit.Account.Asset() <= link.MaxAsset)
	return q
}
