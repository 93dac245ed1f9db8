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
// A shard cannot tell which those are. So in version 3, each venue trade that it saves holds a place in the queues, until
// five authorities have signed how many that cycle, or a later one, left queued. A trade that finds no place is put off.

// A QueueCount says what a cycle's commit left queued.
type QueueCount struct {
	Cycle uint64
	All   uint64
	// spent has a bit for each venue that has queued all of its portion, the lowest for the first.
	spent uint64
}

// CountQueues makes a cycle's count from how many trades each venue has queued.
func CountQueues(net *protocol.Network, cycle uint64, queued []int64) QueueCount {
	count := QueueCount{Cycle: cycle}
	for i, own := range queued {
		count.All += uint64(own)
		if own >= queuePlaces(net, 1).Portion {
			count.spent |= 1 << i
		}
	}
	return count
}

// Claim returns what the authorities sign.
func (c QueueCount) Claim() protocol.Claim {
	claim := protocol.Claim{Slot: protocol.Slot{Kind: protocol.Queued, Number: c.Cycle}}
	binary.BigEndian.PutUint64(claim.Root[:], c.All)
	binary.BigEndian.PutUint64(claim.Root[8:], c.spent)
	return claim
}

func queueCountIn(claim protocol.Claim) QueueCount {
	return QueueCount{Cycle: claim.Number, All: binary.BigEndian.Uint64(claim.Root[:]), spent: binary.BigEndian.Uint64(claim.Root[8:])}
}

// Append appends the count's encoding.
func (c QueueCount) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, c.Cycle), c.All), c.spent)
}

// ReadQueueCount undoes Append.
func ReadQueueCount(r *wire.Reader) QueueCount {
	return QueueCount{
		Cycle: r.Uint(),
		All:   r.Uint(),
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
	count QueueCount
	// since has the closed cycles after that count, oldest first, and held is their sum by venue. Its first entry is for all venues.
	since []venueIntake
	held  [protocol.MaxVenues + 1]int64
}

// A venueIntake is how many obligations each venue saved in a cycle.
type venueIntake struct {
	cycle uint64
	saved []int64
}

// shift adds a cycle's obligations to those that hold places, or with -1 takes them off.
func (q *queueRoom) shift(in venueIntake, sign int64) {
	for i, count := range in.saved {
		q.held[0] += sign * count
		q.held[i+1] += sign * count
	}
}

// holdQueuePlaces is called as the open cycle is about to be cut, with its rules.
func (s *Shard) holdQueuePlaces(rules *protocol.Network) {
	if rules.MeasuresOutages() && !rules.GrantsAllowances() && s.usage.bundled > 0 {
		in := venueIntake{cycle: s.Open(), saved: slices.Clone(s.usage.byVenue[1 : len(rules.Venues)+1])}
		s.queues.since = append(s.queues.since, in)
		s.queues.shift(in, 1)
	}
}

func (s *Shard) takeQueueCount(e machine.Entry) {
	q, count := &s.queues, queueCountIn(e.Claim)
	if count.Cycle <= q.count.Cycle || count.Cycle > s.closed || !s.net.MeasuresOutages() {
		e.Ignore()
		return
	}
	q.count = count
	for len(q.since) > 0 && q.since[0].cycle <= count.Cycle {
		q.shift(q.since[0], -1)
		q.since = q.since[1:]
	}
}

// queuePlacesLeft returns how many more obligations of a venue the queues have places for. Empty ones have room for a trade of any shape.
func (s *Shard) queuePlacesLeft(venue protocol.Venue) int64 {
	q := &s.queues
	all := s.partOf(int64(q.count.All)) + q.held[0] + s.usage.bundled
	if all == 0 || !s.net.MeasuresOutages() || s.net.GrantsAllowances() {
		return math.MaxInt64
	}
	places, own := queuePlaces(s.net, s.net.Shards), q.held[venue]+s.usage.byVenue[venue]
	if q.count.spent>>(venue-1)&1 == 1 {
		own += places.Portion
	}
	return places.Room(all, own)
}

func (q *queueRoom) append(b []byte) []byte {
	return wire.AppendList(q.count.Append(b), q.since, func(in venueIntake, b []byte) []byte {
		return wire.AppendList(wire.AppendUint(b, in.cycle), in.saved, appendCount)
	})
}

func readQueueRoom(r *wire.Reader) (q queueRoom) {
	q.count = ReadQueueCount(r)
	q.since = wire.List(r, 2, func(r *wire.Reader) (in venueIntake) {
		in.cycle = r.Uint()
		in.saved = make([]int64, r.UpTo(protocol.MaxVenues))
		for i := range in.saved {
			in.saved[i] = r.Int()
		}
		return in
	})
	for _, in := range q.since {
		q.shift(in, 1)
	}
	return q
}
