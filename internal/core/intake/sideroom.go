package intake

// sideRoom returns how many more sides like this one its sender may surely have unmatched.
func (s *Shard) sideRoom(row *Row) int64 {
	b := s.matching.unmatched
	var own int64
	if int(row.sender()) < len(b.bySender) {
		own = b.bySender[row.sender()].counted
	}
	room := min(s.net.SideLimit()-own, s.net.SideDivision(row.sender()).Room(int64(b.counted.Len()), own))
	if row.TradeID != "" {
		return room
	}
	if left, needsOne := b.queuesLeft(waitingAs(s.net, row, place{}, s.net.ConfigVersion).spot, row); needsOne {
		return min(room, left)
	}
	return room
}
