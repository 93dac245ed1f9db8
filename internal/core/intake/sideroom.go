package intake

import "korvane.example/korvane/protocol"

// sideRoom returns how many more sides like this one its sender's firm may surely have unmatched.
func (s *Shard) sideRoom(row *Row) int64 {
	b := s.matching.unmatched
	own := s.net.SumOverFirm(row.sender(), func(sender protocol.Member) int64 {
		if int(sender) >= len(b.bySender) {
			return 0
		}
		return b.bySender[sender].counted
	})
	room := min(s.net.SideLimit()-own, s.net.SideDivision(row.sender()).Room(int64(b.counted.Len()), own))
	if row.TradeID != "" {
		return room
	}
	if left, needsOne := b.queuesLeft(waitingAs(s.net, row, place{}, s.net.ConfigVersion).spot, row); needsOne {
		return min(room, left)
	}
	return room
}
