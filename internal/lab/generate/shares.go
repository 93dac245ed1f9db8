package generate

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"korvane.example/korvane/internal/lab/workload"
)

// Each share of a divided workload is made without the others, so that hosts can make theirs at the same time, and
// one host can make them all in turn in the memory of one. The shares have the same members, securities and prices,
// and draw their trades from the same odds. Three rules keep their sum a good workload:
//
//   - Each share funds its own trades. What covers every share at any cut also covers their sum.
//   - Each share stages shortfalls in securities of its own, so no staged account is lent twice.
//   - Each share uses only the ids that belong to it, so no id is used twice.

// checkDivision says why the workload cannot be divided as asked.
func (o Options) checkDivision() error {
	switch {
	case !o.Share.Divided():
	case o.rationed():
		return fmt.Errorf("a %s workload cannot be divided, since the shares' needs add up to more than the whole need", o.Shape)
	case o.Faults != NoFaults:
		return errors.New("a divided workload cannot have faults, since it is played on a cluster that is already running")
	case o.Obligations < o.Share.Count || o.Securities-liquidSecurities(o) < o.Share.Count:
		return errors.New("there are too few obligations or securities for so many shares")
	}
	return nil
}

// ownObligations returns how many of each cycle's obligations the share has.
func (o Options) ownObligations() int { return ownPart(o.Obligations, o.Share) }

// ownPart returns how many of n things fall to a share if they are dealt out in turn.
func ownPart(n int, s workload.Share) int {
	count := max(s.Count, 1)
	return (n - s.Number + count - 1) / count
}

// leaveOtherShares gives the share random numbers of its own, once all that the shares have in common is drawn.
func (m *market) leaveOtherShares() {
	if m.Share.Divided() {
		m.random = rand.New(rand.NewPCG(m.Seed, 1<<32+uint64(m.Share.Number)))
	}
}

// ownSecurity draws an illiquid security in which no other share stages anything.
func (m *market) ownSecurity() workload.Asset {
	turn := m.random.IntN(ownPart(m.Securities-m.liquid, m.Share))
	return workload.Asset(1 + m.liquid + m.Share.Number + turn*max(m.Share.Count, 1))
}
