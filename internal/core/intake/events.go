package intake

import (
	"iter"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A batch's answers go only to those who sent its rows, and do not tell a row from its retry. Nothing at all is sent when a side expires.
// So from version 4 a shard notes each thing that a one-sided row, or the clock, does to two members. Members' feeds are read from those notes.
//
// They are written once for each batch that has any, and once for each cut. An event is a few bytes, which say where its row is.

// An EventKind is what has happened to a side or a trade.
type EventKind uint8

// The kinds are numbered as in the API. A side that is kept has exactly one later event, which is of one of the four kinds that follow.
const (
	SideKept EventKind = iota + 1
	SidesMatched
	SideWithdrawn
	SideExpired
	// SideOvertaken says that a trade with the side's id was saved with both parties' signatures.
	SideOvertaken
	CancellationRequested
)

// An Event concerns the sender of a one-sided row, and its counterparty.
type Event struct {
	Kind                 EventKind
	Sender, Counterparty protocol.Member
	// Trade is where a trade that is matched, or is to be cancelled, begins. It has no shard.
	Trade Ref
	Parts uint8
	row   rowNumber
}

// events are those that have yet to be written. Each row is given by its distance from the one before.
type events struct {
	encoded []byte
	last    rowNumber
}

func (list *events) add(e Event) {
	b := wire.AppendUint(wire.AppendUint(append(list.encoded, byte(e.Kind)), e.Sender), e.Counterparty)
	b = wire.AppendInt(b, int64(e.row-list.last))
	if e.Kind.hasTrade() {
		b = append(wire.AppendUint(wire.AppendUint(b, e.Trade.Cycle), e.Trade.Index), e.Parts)
	}
	list.encoded = b
	list.last = e.row
}

func (k EventKind) hasTrade() bool { return k == SidesMatched || k == CancellationRequested }

func eventsIn(encoded []byte) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		var last rowNumber
		for r := wire.NewReader(encoded); r.Len() > 0; {
			e := Event{
				Kind:         EventKind(r.Byte()),
				Sender:       protocol.Member(r.Uint32()),
				Counterparty: protocol.Member(r.Uint32()),
				row:          last + rowNumber(r.Int()),
			}
			if e.Kind.hasTrade() {
				e.Trade.Cycle = r.Uint()
				e.Trade.Index = r.Uint32()
				e.Parts = r.Byte()
			}
			last = e.row
			if !yield(e) {
				return
			}
		}
	}
}

// noteSide notes what has become of an unmatched side.
func (s *Shard) noteSide(kind EventKind, u *unmatchedSide) {
	if s.net.KeepsEvents() {
		s.events.add(Event{Kind: kind, Sender: u.sender, Counterparty: u.counterparty, row: u.number})
	}
}

// noteTrade notes what row i of the batch does to a trade.
func (s *Shard) noteTrade(kind EventKind, i int, first Ref, parts int) {
	if row := s.answering.batch.row(i); s.net.KeepsEvents() {
		s.events.add(Event{Kind: kind, Sender: row.sender(), Counterparty: row.member(row.Side.From.Other()), Trade: first, Parts: uint8(parts), row: s.numberOfRow(i)})
	}
}

// writeEvents puts the events so far under the number of a batch or a cycle.
func (s *Shard) writeEvents(kind byte, number uint64) {
	if len(s.events.encoded) > 0 {
		s.records.Put(numberKey(kind, number), s.events.encoded)
		s.events = events{encoded: s.events.encoded[:0]}
	}
}

// appendEvents is for a snapshot. A retention cut-off or a repair may end sides between two batches.
func (s *Shard) appendEvents(b []byte) []byte {
	if !s.net.KeepsEvents() {
		return b
	}
	return wire.AppendUint(wire.AppendBytes(b, s.events.encoded), s.events.last)
}

func readEvents(r *wire.Reader, net *protocol.Network) events {
	if !net.KeepsEvents() {
		return events{}
	}
	return events{
		encoded: append([]byte(nil), r.Bytes()...),
		last:    rowNumber(r.Uint()),
	}
}

// EventsOfBatch returns the events of a batch that the shard has answered, in order. It needs only the shard's records.
func EventsOfBatch(records machine.Records, number uint64) iter.Seq[Event] {
	encoded, _ := records.Get(numberKey(keyBatchEvents, number))
	return eventsIn(encoded)
}

// EventsOfCut is [EventsOfBatch] for what came with a cycle's cut, after its last batch.
func EventsOfCut(records machine.Records, cycle uint64) iter.Seq[Event] {
	encoded, _ := records.Get(numberKey(keyCutEvents, cycle))
	return eventsIn(encoded)
}

// An EventRows reads the rows of one shard's events. It is for one goroutine.
type EventRows struct {
	Records machine.Records
	Shard   int

	layout *layout
	// page has the rows from first on, since neighbouring events often have neighbouring rows.
	first rowNumber
	page  []Row
}

// Of returns the side or the request that an event is about. For a match that is the later side, with the trade's id and
// cash, and the earlier side's reference comes with it.
func (r *EventRows) Of(e Event) (row Row, earlierReference string, err error) {
	if e.row < r.first || e.row >= r.first+rowNumber(len(r.page)) {
		if row, carried := carriedSide(r.Records, e.row); carried {
			return row, "", nil
		}
		if err := r.turnTo(e.row); err != nil {
			return Row{}, "", err
		}
	}
	row = r.page[e.row-r.first]
	if e.Kind == SidesMatched {
		earlierReference = row.Complete(r.Records, e.Trade)
	}
	return row, earlierReference, nil
}

func (r *EventRows) turnTo(number rowNumber) (err error) {
	if r.layout == nil || r.layout.number != number.batch() {
		r.layout, err = loadLayout(r.Records, r.Shard, number.batch())
		if err != nil {
			return err
		}
	}
	at := number.row() / pageRows
	r.first = number - rowNumber(number.row()%pageRows)
	r.page = r.page[:0]
	for rows := r.layout.rows(r.Records, at, at+1, false); rows.Len() > 0; {
		r.page = append(r.page, Row{})
		rows.read(&r.page[len(r.page)-1])
	}
	return nil
}

// ChangedBy returns the obligations that an answered batch has modified or cancelled, and from version 4 those that it has asked to cancel. It may name others.
func ChangedBy(records machine.Records, number uint64) (changed []Ref) {
	filing, _ := Filed(records, number)
	changed = filing.Cancelled
	for _, m := range filing.Modified {
		changed = append(changed, m.Ref)
	}
	for _, ref := range changed {
		changed = append(changed, PartRef(ref, 1)) // The close of a repo follows its open, and only that is named.
	}
	if len(filing.Passed) == 0 {
		return changed
	}
	for e := range EventsOfBatch(records, number) {
		if e.Kind != CancellationRequested {
			continue
		}
		e.Trade.Shard = filing.First.Shard
		for part := range int(e.Parts) {
			changed = append(changed, PartRef(e.Trade, part))
		}
	}
	return changed
}

// keepRequest saves a party's request to cancel a trade.
func (s *Shard) keepRequest(trade *savedTrade, from protocol.Party) {
	var batch []byte
	if s.net.KeepsEvents() {
		batch = wire.AppendUint(nil, s.open.last+1)
	}
	s.records.Put(s.requestKey(trade, from, s.net.ConfigVersion), batch)
}

// Requested reports whether a party to the trade that begins at a position had asked to cancel it, with its present key,
// once the shard had answered a batch. A request from before version 4 counts whenever it came.
func Requested(records machine.Records, net *protocol.Network, first Ref, from protocol.Party, member protocol.Member, batch uint64) bool {
	saved, found := records.Get(requestKey(net, first, from, member, net.ConfigVersion))
	return found && (len(saved) == 0 || wire.NewReader(saved).Uint() <= batch)
}
