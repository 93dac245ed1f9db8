package api

import (
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// SidesPerPage is the most sides in one answer of ListSides.
const SidesPerPage = 1024

// ToParty converts a message.
func ToParty(m pb.Party) protocol.Party { return protocol.Party(small(m)) }

// FromSideID converts a side's id to its message.
func FromSideID(id protocol.SideID) *pb.SideId {
	return &pb.SideId{TradeDate: uint32(id.TradeDate), Buyer: id.Buyer, Seller: id.Seller, TradeId: id.TradeID, Sender: pb.Party(id.From), Reference: id.Reference}
}

// ToSideID converts a message.
func ToSideID(m *pb.SideId) protocol.SideID {
	return protocol.SideID{
		Identity: protocol.Identity{TradeDate: protocol.Date(m.GetTradeDate()), Buyer: m.GetBuyer(), Seller: m.GetSeller(), TradeID: m.GetTradeId()},
		From:     ToParty(m.GetSender()), Reference: m.GetReference(),
	}
}

// FromMatch converts a match to its message, which is nil if there is none.
func FromMatch(m protocol.Match) *pb.Match {
	if m == (protocol.Match{}) {
		return nil
	}
	return &pb.Match{Cash: m.Cash, Reference: m.Reference, Seal: new(m.Seal)[:]}
}

// ToMatch undoes FromMatch.
func ToMatch(m *pb.Match) protocol.Match {
	match := protocol.Match{Cash: m.GetCash(), Reference: m.GetReference()}
	copy(match.Seal[:], m.GetSeal())
	return match
}
