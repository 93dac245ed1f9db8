package council

import "korvane.example/korvane/protocol"

// What one of each thing takes at the worst, in bytes of live memory. docs/operators/CAPACITY.md explains them, and the tests measure them.
const (
	bookRowBytes     = 180
	reservationBytes = 180
	lotNameBytes     = 2
	markBytes        = 2
	// A snapshot has a reservation in so many, and before version 3 a row of the book.
	savedReservationBytes, savedRowBytes = 110, 50
	// From version 3, one part in so many of the names and marks is in memory.
	uncataloguedDivisor = 16
)

// fullestBook returns the most obligations that one cycle can have to try.
func fullestBook(rules *protocol.Network) int64 {
	book := int64(rules.CarryCycles+1) * rules.ObligationTotal * senderKinds(rules)
	if rules.SparesLateCycles() {
		book += rules.ObligationTotal * senderKinds(rules)
	}
	if rules.HoldsTheMarket() {
		book += rules.CatchUpTotal()
	}
	if rules.QueuesForMandates() && len(rules.Venues) > 0 {
		book += rules.CatchUpTotal() + rules.ObligationTotal
	}
	return book + min(RoomOf(rules).Total, rules.DatedTotal*senderKinds(rules))
}

// senderKinds returns 2 if there are venues, which have totals of their own, and otherwise 1.
func senderKinds(rules *protocol.Network) int64 { return int64(1 + min(1, len(rules.Venues))) }

// WorstMemory estimates the most live bytes that some rules let members and venues make a council hold.
// That includes drafts, a checkpoint, which shares the lots' names, and a cycle that changes every group of those.
func WorstMemory(rules *protocol.Network) int64 {
	const dates = protocol.MaxDays + 1
	waiting := rules.DatedTotal * senderKinds(rules)
	// Each page may have a lot for every date, and those wait for half of the longest time on average.
	pagesInDay := float64(rules.ObligationTotal*senderKinds(rules)) / protocol.PagePositions * dayMS / float64(rules.CycleMS)
	lots := int64(min(float64(waiting), pagesInDay*dates*dates/2))
	reservations := int64(rules.Firms()) * protocol.MaxReservations
	book, names := fullestBook(rules), lots*lotNameBytes+waiting*markBytes
	rowBytes := int64(bookRowBytes + savedRowBytes)
	if rules.PacksSnapshots() {
		rowBytes = bookRowBytes
		names /= uncataloguedDivisor
	}
	return book*rowBytes + reservations*(reservationBytes+savedReservationBytes) + 2*names
}
