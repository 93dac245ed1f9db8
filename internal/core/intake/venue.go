package intake

import "korvane.example/korvane/protocol"

// mandated reports whether both parties to a venue's trade have a live mandate. A shard cannot count the
// mandates' limits, because a member's trades are spread over all the shards. The council does that.
func (s *Shard) mandated(row *Row) bool {
	return s.hasMandate(row.Venue, row.Buyer) && s.hasMandate(row.Venue, row.Seller)
}

func (s *Shard) hasMandate(venue protocol.Venue, member protocol.Member) bool {
	return s.governance.Mandates().Of(venue, member).Live(s.net, member)
}

// knownMandates has, for each venue, some of the members whose mandates are live. It stays in the processor's
// cache, which the mandates do not. It is emptied whenever a mandate or a key may have changed.
type knownMandates [protocol.MaxVenues + 1]bitmap

func (k *knownMandates) forget() {
	for _, members := range k {
		clear(members)
	}
}

// stillHasMandate is hasMandate for a shard that is answering a batch.
func (s *Shard) stillHasMandate(venue protocol.Venue, member protocol.Member) bool {
	known := &s.answering.mandated[venue]
	if !known.has(int(member)) && s.hasMandate(venue, member) {
		known.set(int(member))
	}
	return known.has(int(member))
}

// venueHeadroom returns how many more obligations a venue may save in this shard in the open cycle.
// They do not count against their parties' own limits, or a venue could keep out trades that are not its own.
func (s *Shard) venueHeadroom(venue protocol.Venue) int64 {
	own := s.usage.byVenue[venue]
	// The venues have a total of their own, for the same reason.
	total := protocol.Divide(s.net.ObligationTotal, len(s.net.Venues), s.net.Shards).Plus(s.handedOn(s.usage.signed.all))
	return min(s.venuePart(venue)*(1+s.catchUp.cyclesOf(venue))-own, total.Room(s.usage.bundled, own), s.queuePlacesLeft(venue))
}

// venuePart is rounded down, so that all shards together keep to the venue's limit. No shard may be closed to it for good.
func (s *Shard) venuePart(venue protocol.Venue) int64 {
	return max(1, s.net.Venues[venue-1].Limit/int64(s.net.Shards))
}

// overVenueLimit is overLimit for a trade of a bundle.
func (s *Shard) overVenueLimit(row *Row) bool {
	parts := int64(row.PartCount())
	if s.usage.byVenue[row.Venue] == 0 {
		return parts > s.queuePlacesLeft(row.Venue)
	}
	return parts > s.venueHeadroom(row.Venue)
}

// venueLimitReached is LimitReached for the venues.
func (s *Shard) venueLimitReached() bool {
	for i := range s.net.Venues {
		if venue := protocol.Venue(i + 1); s.queuePlacesLeft(venue) < protocol.MaxParts || s.usage.byVenue[venue] > 0 && s.venueHeadroom(venue) < protocol.MaxParts {
			return true
		}
	}
	return false
}

// admitsParties is the part of refusal that looks at the parties or the security of a plain row.
func (s *Shard) admitsParties(row *Row) bool {
	return s.bar(row) == protocol.OK && s.stillHasMandate(row.Venue, row.Buyer) && s.stillHasMandate(row.Venue, row.Seller)
}

// refusal says why a row whose identity is new may not be saved now.
func (s *Shard) refusal(row *Row, signedIn uint32, earliest, latest protocol.Date) protocol.Reason {
	bundled := row.bundledBy() != 0
	switch barred := s.bar(row); {
	case !bundled && s.keyReplaced(row, signedIn):
		return protocol.KeyReplaced
	case barred != protocol.OK:
		return barred
	case bundled && !s.mandated(row):
		return protocol.NoMandate
	case row.TradeDate < earliest:
		return protocol.StaleTradeDate
	case row.TradeDate > latest && !s.cancelsEarly(row, latest):
		return protocol.FutureTradeDate
	case s.tooLate(row), s.closesTooSoon(row):
		return protocol.TooLate
	case row.Kind != protocol.CancellationRow && s.net.ClosedDateIn(&row.Timing) != 0: // The day may be opened again, so a cancellation must get through.
		return protocol.NotASettlementDay
	case bundled && (s.mayBeTooLate(row) || s.overVenueLimit(row) || s.lacksPlaces(row)):
		return protocol.VenueLimit
	case !bundled && (s.mayBeTooLate(row) || s.overLimit(row) || s.lacksPlaces(row) && row.Kind != protocol.CancellationRow):
		return protocol.ObligationLimit
	}
	return protocol.OK
}
