package reservation

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A part is taken off its reservation as soon as the log has ordered it, so parts that await their ledger together can take no more than there is.
// The ledger hears of it in the same order. A part that takes all that is left is no part here: it ends the reservation.

// Taken is what the parts of one reservation have drawn and released.
type Taken struct{ Drawn, Released uint64 }

func (t Taken) appendIfAny(b []byte) []byte {
	if t == (Taken{}) {
		return b
	}
	return wire.AppendUint(wire.AppendUint(b, t.Drawn), t.Released)
}

func readTaken(r *wire.Reader) Taken {
	t := Taken{
		Drawn:    r.Uint(),
		Released: r.Uint(),
	}
	r.Require(t != Taken{})
	return t
}

// certifyPart issues the certificate of a part of a reservation that is held, and returns the part's digest.
func (d Desk) certifyPart(reservation protocol.Hash, q *protocol.Request) protocol.Hash {
	rest := *d.held.find(reservation)
	if rest.Ending || q.Amount >= rest.Amount {
		panic("a part is about to take what its reservation does not hold")
	}
	rest.Amount -= q.Amount
	d.held.add(reservation, &rest)
	verdict, taken := q.Action.Verdict(), d.held.taken[reservation]
	if verdict == protocol.Commit {
		taken.Drawn += q.Amount
	} else {
		taken.Released += q.Amount
	}
	d.held.setTaken(reservation, taken)

	s, digest := d.line(d.ledgerOf(q)), d.net().ReservationDigest(q)
	d.records.Put(keyOf(q).record(keyEnding), d.ending(&rest, verdict, s.Next()))
	s.Add(protocol.Split{Reservation: reservation, Request: *q}.Append(nil))
	s.addCertificate(digest, verdict, rest.credit(verdict, q.Amount))
	return digest
}

// Part describes what a reservation's beneficiary has taken of it under an id. That is the reservation itself if the part has ended it.
func (d Desk) Part(whole Reservation, id string) Reservation {
	key := requestKey{signer: whole.Request.Beneficiary, id: id}
	a, open, ok := d.lookup(key)
	if q := &a.request; !ok || !q.Action.TakesPart() || a.reason != protocol.OK || q.Member != whole.Request.Member || q.Reservation != whole.Request.ID {
		return Reservation{Stage: Unknown}
	}
	part, split := machine.Lookup(d.records, key.record(keyEnding), readEnding)
	if !split {
		return whole
	}
	part.Request = a.request
	part.Stage = stageAfter(part.Verdict, open)
	return part
}

func (hs *holdings) setTaken(digest protocol.Hash, t Taken) {
	if hs.taken == nil {
		hs.taken = map[protocol.Hash]Taken{}
	}
	hs.taken[digest] = t
}

// A holding's state in a snapshot adds up these flags. Before version 4 it has only the first.
const (
	flagEnding = 1 << iota
	flagTaken
)

func (hs *holdings) appendState(b []byte, h *Holding) []byte {
	var flags byte
	if h.Ending {
		flags |= flagEnding
	}
	taken, inParts := hs.taken[h.digest]
	if inParts {
		flags |= flagTaken
	}
	return taken.appendIfAny(append(b, flags))
}

func (hs *holdings) readState(r *wire.Reader, digest protocol.Hash, h *Holding) {
	flags := r.Byte()
	r.Require(flags <= flagEnding|flagTaken)
	h.Ending = flags&flagEnding != 0
	if flags&flagTaken != 0 {
		hs.setTaken(digest, readTaken(r))
	}
}
