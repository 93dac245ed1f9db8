package council

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// From version 4, a cycle that is disturbed and not late is a reprieve. It commits what is funded at once, and spares the undated obligations
// that fail in it, as a late cycle does. Their extra try gives back the time that the outage took, so no cycle need wait for them.
// Only its first few reprieves spare an obligation, or an outage in every cycle would keep its counterparty bound for ever.

// reprieves is what the council remembers of them.
type reprieves struct {
	// latest is oldest first.
	latest [protocol.MaxReprieves]uint64
	// crowded is the last cycle that had no place for something, or was of an earlier version. What was open in it may still be owed a wait.
	crowded uint64
}

// reach returns the first cycle whose obligations another reprieve spares.
func (r *reprieves) reach() uint64 { return r.latest[0] + 1 }

// Reprieved reports whether what was saved for a cycle has had all the extra tries that it is due so far, and so is owed no wait.
func (a Absence) Reprieved(rules *protocol.Network, savedFor uint64) bool {
	return rules.Reprieves() && savedFor > a.reprieves.crowded
}

// heedReprieve is called when both ledgers have locked. The word of an outage may have come since the attempt was made.
// It reports whether the attempt may still commit.
func (c *Council) heedReprieve() (stands bool) {
	s := c.settling
	if !c.rules.Reprieves() || s.late || s.disturbed || !c.disturbed() {
		return true
	}
	return c.spareMore(c.carryingIf(true))
}

// keepReprieves is called as the oldest cycle without a commit is committed.
func (c *Council) keepReprieves() {
	if !c.net.KeepsReprieves() {
		return
	}
	s, r := c.settling, &c.away.reprieves
	if s.carry.crowded || !c.rules.Reprieves() {
		r.crowded = c.settled + 1
	}
	if c.rules.Reprieves() && c.disturbed() && !s.late {
		copy(r.latest[:], r.latest[1:])
		r.latest[len(r.latest)-1] = c.settled + 1
	}
}

func (r *reprieves) append(b []byte) []byte {
	for _, cycle := range r.latest {
		b = wire.AppendUint(b, cycle)
	}
	return wire.AppendUint(b, r.crowded)
}

func readReprieves(r *wire.Reader) (read reprieves) {
	for i := range read.latest {
		read.latest[i] = r.Uint()
	}
	read.crowded = r.Uint()
	return read
}
