package protocol

import (
	"testing"

	"korvane.example/korvane/internal/base/wire"
)

func TestAMandateSignsItsAllowanceAndItsTimeFromVersion4(t *testing.T) {
	on := func(version int) *Network {
		return networkWith(func(g *Genesis) {
			withVenues(g)
			g.Version = version
		})
	}
	before, now := on(3), on(4)
	for name, c := range map[string]struct {
		Mandate
		want Reason
	}{
		"both":                           {Mandate: Mandate{Allowance: MaxAllowance, DecidedAtMS: 1_800_000_000_000}},
		"an allowance":                   {Mandate: Mandate{Allowance: 1}},
		"a revocation with a time":       {Mandate: Mandate{Revoke: true, DecidedAtMS: 1}},
		"too high an allowance":          {Mandate: Mandate{Allowance: MaxAllowance + 1}, want: BadAmount},
		"too late a time":                {Mandate: Mandate{DecidedAtMS: 1 << 63}, want: Malformed},
		"a revocation with an allowance": {Mandate: Mandate{Revoke: true, Allowance: 1}, want: Malformed},
		"a skip with a time":             {Mandate: Mandate{Skip: true, DecidedAtMS: 1}, want: Malformed},
	} {
		m := c.Mandate
		m.Member, m.Venue, m.Number = "alice", "XAMS", 1
		m.Signature = sign("alice", now.MandateDigest(&m))
		if read, err := wire.Parse(m.Append(nil), ReadMandate); err != nil || read != m {
			t.Errorf("%s: it is read back as %+v, %v", name, read, err)
		}
		if got, earlier := now.CheckMandates([]Mandate{m})[0], before.CheckMandateTerms(&m); got != c.want || earlier != Malformed {
			t.Errorf("%s: got %q, and %q under version 3", name, got, earlier)
		}
		if c.want != OK {
			continue
		}
		m.DecidedAtMS++
		if got := now.CheckMandates([]Mandate{m})[0]; got != BadSignature {
			t.Errorf("%s: with another time it gets %q", name, got)
		}
	}
}
