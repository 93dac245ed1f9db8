package intake

import (
	"encoding/binary"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// After an outage the council queues the venues' trades that are over their mandates, and it must never reject one for lack of room.
// A shard cannot tell which those are. So while an outage lingers, each venue trade that it saves holds a place in the queues, until
// five authorities have signed how many that cycle, or a later one, left queued. A trade that finds no place is put off.

// A QueueCount says what a cycle's commit left queued.
type QueueCount struct {
	Cycle uint64
	all   uint64
	// spent has a bit for each venue that has queued all of its portion, the lowest for the first.
	spent uint64
}

// CountQueues makes a cycle's count from how many trades each venue has queued.
func CountQueues(net *protocol.Network, cycle uint64, queued []int64) QueueCount {
	count := QueueCount{Cycle: cycle}
	for i, own := range queued {
		count.all += uint64(own)
		if own >= queuePlaces(net, 1).Portion {
			count.spent |= 1 << i
		}
	}
	return count
}

// Claim returns what the authorities sign.
func (c QueueCount) Claim() protocol.Claim {
	claim := protocol.Claim{Slot: protocol.Slot{Kind: protocol.Queued, Number: c.Cycle}}
	binary.BigEndian.PutUint64(claim.Root[:], c.all)
	binary.BigEndian.PutUint64(claim.Root[8:], c.spent)
	return claim
}

func queueCountIn(claim protocol.Claim) QueueCount {
	return QueueCount{Cycle: claim.Number, all: binary.BigEndian.Uint64(claim.Root[:]), spent: binary.BigEndian.Uint64(claim.Root[8:])}
}

// Append appends the count's encoding.
func (c QueueCount) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, c.Cycle), c.all), c.spent)
}

// ReadQueueCount undoes Append.
func ReadQueueCount(r *wire.Reader) QueueCount {
	return QueueCount{
		Cycle: r.Uint(),
		all:   r.Uint(),
		spent: r.Uint(),
	}
}

// queuePlaces returns one of so many shards' part of the places. They hold all that the venues can save in the cycle after the longest outage.
func queuePlaces(net *protocol.Network, shards int) protocol.Division {
	return protocol.Divide(net.ObligationTotal, len(net.Venues), shards).Plus(net.CatchUpTotal() / int64(shards))
}

// MostQueued returns how many trades the shards let the venues have queued. One that has just under its portion may save as many again.
func MostQueued(net *protocol.Network) int64 { return queuePlaces(net, 1).Common + net.ObligationTotal }

// queueRoom is what a shard knows of the queues.
type queueRoom struct {
	outages Outages
	count   QueueCount
	// since has the closed cycles after that count, oldest first, and held is their sum by venue. Its first entry is for all venues.
	since []venueIntake
	held  [protocol.MaxVenues + 1]int64
}

// A venueIntake is how many obligations each venue saved in a cycle.
type venueIntake struct {
	cycle uint64
	saved []int64
}

// freeUpTo gives up the places of what was saved up to a cycle.
func (q *queueRoom) freeUpTo(cycle uint64) {
	q.since = slices.DeleteFunc(q.since, func(in venueIntake) bool { return in.cycle <= cycle })
	clear(q.held[:])
	for _, in := range q.since {
		for i, count := range in.saved {
			q.held[0] += count
			q.held[i+1] += count
		}
	}
}

// holdQueuePlaces is called as the cycles up to one are about to be cut, with the rules of the open one.
func (s *Shard) holdQueuePlaces(last uint64, net *protocol.Network) {
	q := &s.queues
	q.outages.Cut(s.Open(), last, net, s.governance.Mandates().Changes())
	q.outages.Forget(last)
	if !q.outages.Before(last).Lingers(last) {
		*q = queueRoom{outages: q.outages, count: QueueCount{Cycle: q.count.Cycle}}
		return
	}
	if s.usage.bundled > 0 {
		q.since = append(q.since, venueIntake{cycle: s.Open(), saved: slices.Clone(s.usage.byVenue[1 : len(net.Venues)+1])})
	}
	q.freeUpTo(max(last, maxPatience) - maxPatience) // No cycle queues anything older.
}

func (s *Shard) takeQueueCount(e machine.Entry) {
	q, count := &s.queues, queueCountIn(e.Claim)
	if count.Cycle <= q.count.Cycle || count.Cycle > s.closed || !q.outages.Before(s.closed).Lingers(s.closed) {
		e.Ignore()
		return
	}
	q.count = count
	q.freeUpTo(count.Cycle)
}

// queuePlacesLeft returns how many more obligations of a venue the queues have places for. Empty ones have room for a trade of any shape.
func (s *Shard) queuePlacesLeft(venue protocol.Venue) int64 {
	q := &s.queues
	all := s.partOf(int64(q.count.all)) + q.held[0] + s.usage.bundled
	if all == 0 || !q.outages.Before(s.closed).Lingers(s.closed) {
		return math.MaxInt64
	}
	places, own := queuePlaces(s.net, s.net.Shards), q.held[venue]+s.usage.byVenue[venue]
	if q.count.spent>>(venue-1)&1 == 1 {
		own += places.Portion
	}
	return places.Room(all, own)
}

func (q *queueRoom) append(b []byte) []byte {
	return wire.AppendList(q.count.Append(q.outages.Append(b)), q.since, func(in venueIntake, b []byte) []byte {
		return wire.AppendList(wire.AppendUint(b, in.cycle), in.saved, appendCount)
	})
}

func readQueueRoom(r *wire.Reader) (q queueRoom) {
	q.outages = ReadOutages(r)
	q.count = ReadQueueCount(r)
	q.since = wire.List(r, 2, func(r *wire.Reader) (in venueIntake) {
		in.cycle = r.Uint()
		in.saved = make([]int64, r.UpTo(protocol.MaxVenues))
		for i := range in.saved {
			in.saved[i] = r.Int()
		}
		return in
	})
	q.freeUpTo(0)
	return q
}
