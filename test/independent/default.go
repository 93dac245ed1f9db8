package main

// This file has a member's default, by the section "Default" of spec/repos.md.

import (
	"math/rand/v2"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

// mayDefault reports whether a ward is to be declared in default whenever it is suspended. The other's closes are only paused.
func (r *run) mayDefault(ward string) bool { return ward == wards[0] && r.latestVersion() >= 4 }

// lendBeforeDefault has a ward lend for long enough that a default is likely to end the loan. It returns the changes that are to go
// before the ward's reinstatement, and a function that waits for the close's outcome.
func (r *run) lendBeforeDefault(dice *rand.Rand, ward string) (declaration []change, await func()) {
	if !r.mayDefault(ward) {
		return nil, func() {}
	}
	r.place(r.ctx, reserve, r.transaction(pb.Order_KIND_MINT, "", ward, cash, 1))
	n := r.known()
	loan := r.timed(r.oneWay(r.obligation(ward, lender, securities[0], 1, 1), paymentKind), func(o *pb.Obligation) {
		o.CloseMs = uint64(n.cutoff(n.open(now())+12) / 1000)
		o.CloseCash = 1
	})
	r.submit(lender, loan)
	return []change{declarationAgainst(ward)}, func() { r.awaitCloses(dice, []*pb.Identity{identityOf(loan).message()}) }
}

func declarationAgainst(member string) change {
	return change{kind: declareDefault, name: string(enc{}.text(member))}
}

func (c change) defaulter() string {
	d := dec{rest: []byte(c.name)}
	return d.text()
}

// defaultOf returns the first configuration version after a close was saved that declares one of its parties in default, or nil.
func (j *judge) defaultOf(t *trade) *configVersion {
	for _, ed := range j.net.configVersions {
		if ed.since > t.first && slices.ContainsFunc(ed.motion.changes, func(c change) bool {
			return c.kind == declareDefault && (c.defaulter() == t.saved.Buyer || c.defaulter() == t.saved.Seller)
		}) {
			return ed
		}
	}
	return nil
}

// endsByDefault judges a close whose open has settled, and reports whether a default has ended it.
func (j *judge) endsByDefault(t *trade) bool {
	s, ed := t.final, j.defaultOf(t)
	defaulted := s.Refusal.GetReason() == "DEFAULTED"
	if ed != nil {
		j.hold(reposClose, "no close outlasts the cycle whose cut has declared a party in default", s.Cycle < ed.since, t.saved, s, "default from", ed.since)
	}
	if defaulted {
		j.hold(reposClose, "only a party's default that came before its cycle's commit rejects a close as DEFAULTED",
			ed != nil && reachedBy(j.committed, j.net.cutoff(ed.since-1)) < s.Cycle, t.saved, s)
		j.saw(reposClose, "a default ended a close that was not yet due", !j.closeDue(t.saved, s.Cycle))
		j.saw(reposClose, "a default ended a close that was paused", t.paused(s.Cycle-1))
	}
	return defaulted
}
