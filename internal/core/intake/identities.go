package intake

import (
	"encoding/binary"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// The index of identities maps each to the row that saved it. A key is the trade date and 40 bits of the identity's hash.
// A hit is only believed once that row has been read from its batch, and has the very same identity.
//
// Two identities may share a short key, by chance or by grinding. The first to be saved has it, and any other goes under
// its long key, which holds the identity whole. So a search takes at most two lookups and two pages, whatever anybody sends.
const (
	fingerprintSize = 5
	shortKeySize    = 1 + 4 + fingerprintSize
)

// A shortKey is an identity's key in the index, unless another identity had it first.
type shortKey [shortKeySize]byte

func shortKeyOf(date protocol.Date, identity protocol.Hash) (key shortKey) {
	key.set(date, &identity)
	return key
}

func (key *shortKey) set(date protocol.Date, identity *protocol.Hash) {
	key[0] = keyIdentity
	binary.BigEndian.PutUint32(key[1:], uint32(date))
	copy(key[5:], identity[len(identity)-fingerprintSize:]) // The first bytes chose the shard.
}

func (s *Shard) shortKey(row *Row) shortKey {
	id := row.Identity(s.net)
	return shortKeyOf(row.TradeDate, id.Hash())
}

func longKey(short []byte, row *Row) []byte {
	key := append(make([]byte, 0, shortKeySize+16+len(row.TradeID)), short...)
	return append(wire.AppendUint(wire.AppendUint(wire.AppendUint(key, row.Buyer), row.Seller), row.Venue), row.TradeID...)
}

func (r *Row) sameIdentity(other *Row) bool {
	return r.TradeID == other.TradeID && r.Buyer == other.Buyer && r.Seller == other.Seller && r.Venue == other.Venue && r.TradeDate == other.TradeDate
}

// A rowNumber is a value of the index. It counts MaxBatch rows for each of the shard's batches.
type rowNumber uint64

func (n rowNumber) batch() uint64 { return uint64(n) / MaxBatch }
func (n rowNumber) row() int      { return int(n % MaxBatch) }

// A savedTrade is the row that saved a trade, and the position of the trade's first obligation.
type savedTrade struct {
	Row
	cycle uint64
	index uint32
	// These are zero if the trade date is forgotten, and the pair is unless the trade was matched.
	number rowNumber
	pair   pair
}

// A search is what the index knows of an identity. The zero value says that it knows nothing.
type search struct {
	found bool
	trade savedTrade
	// crowded says that the short key belongs to another identity.
	crowded bool
	// early says that a cancellation saved the trade before its date had come.
	early bool
	// marked says that an identity which is not saved may have a proviso.
	marked bool
}

// search looks for a row's identity, given its short key.
func (s *Shard) search(row *Row, key []byte) (result search) {
	if s.Forgotten(row.TradeDate) {
		return s.searchLasting(row)
	}
	result.trade, result.found = s.tradeUnder(key)
	if result.found && !result.trade.sameIdentity(row) {
		result.crowded = true
		result.trade, result.found = s.tradeUnder(longKey(key, row))
	}
	result.marked = !result.found && s.markedEarly(key)
	if result.marked {
		if early := s.searchLasting(row); early.found {
			early.early = true
			return early
		}
	}
	return result
}

func (s *Shard) tradeUnder(key []byte) (trade savedTrade, found bool) {
	number := s.numberUnder(key)
	switch {
	case number == 0:
		return trade, false
	case number.batch() > s.open.last:
		trade = s.answering.trade(s.records, number.row())
	case s.answering.batch != nil: // Nobody else reads the shard meanwhile.
		trade = s.answering.cursor.trade(s.records, s.layouts.get(s.records, s.index, number.batch()), number.row())
	default:
		trade = s.layouts.get(s.records, s.index, number.batch()).trade(s.records, number.row())
	}
	trade.number = number
	return trade, true
}

func (s *Shard) searchFor(row *Row) search {
	key := s.shortKey(row)
	return s.search(row, key[:])
}

func (s *Shard) refOf(trade *savedTrade) Ref {
	return Ref{Cycle: trade.cycle, Shard: uint16(s.index), Index: trade.index}
}

// Find says where the obligation with this identity is saved, unless it is forgotten. For a shaped trade that is its first part.
func (s *Shard) Find(id *protocol.Identity) (Ref, bool) {
	first, _, saved := s.FindTrade(id)
	return first, saved
}

// FindTrade is Find, and also returns the terms that the parties signed.
func (s *Shard) FindTrade(id *protocol.Identity) (first Ref, _ protocol.Terms, saved bool) {
	first, row, saved := s.FindRow(id)
	if !saved {
		return Ref{}, protocol.Terms{}, false
	}
	return first, row.Terms(s.net), true
}

// FindRow is Find, and also returns the trade as a row. That is OneSided if the trade was matched from sides.
func (s *Shard) FindRow(id *protocol.Identity) (first Ref, _ Row, saved bool) {
	row, known := rowOfIdentity(s.net, id)
	if !known {
		return Ref{}, Row{}, false
	}
	result := s.searchFor(&row)
	if !result.found {
		return Ref{}, Row{}, false
	}
	return s.refOf(&result.trade), result.trade.Row, true
}
