package feed

import (
	"context"
	"iter"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// eventLimits end a page of events when it has so many, or when so many batches and cuts, or so many of anybody's events, have been
// looked at. They are part of the protocol.
type eventLimits struct{ events, records, looked int }

var eventPageLimits = eventLimits{events: 1024, records: 8192, looked: 1 << 18}

// An EventCursor is a place among one member's events in the shard.
type EventCursor struct {
	Cycle uint64
	// Batch is one of that cycle's, or one more than its last for its cut. Any lower number stands for its first.
	Batch uint64
	// Skip is how many of the member's events there come before.
	Skip uint32
}

// An Event is something that has happened to a side or a trade of a member.
type Event struct {
	Kind intake.EventKind
	// Cycle is the one that was open.
	Cycle uint64
	// Row is the side or the request. For a match it is the later side with the trade's id and cash, and EarlierReference is the other's.
	Row              intake.Row
	EarlierReference string
}

// An EventPage is some events, and where to go on.
type EventPage struct {
	Events []Event
	Next   EventCursor
	// More says that the page has ended before its point.
	More bool
}

// concerns reports whether an event is news to a member. It has had an answer to whatever it has sent itself.
func concerns(e intake.Event, member protocol.Member) bool {
	return e.Counterparty == member || e.Sender == member && e.Kind != intake.SideKept && e.Kind != intake.CancellationRequested
}

// Events returns a page of a member's events, as far as the cut of a point's cycle, or its batch if that is later. The shard must have finished both.
func (f *Feed) Events(ctx context.Context, member protocol.Member, from EventCursor, to Point) (page EventPage, err error) {
	gone := f.source.Turn(ctx, func() { page, err = f.events(member, from, to) })
	if gone != nil {
		return EventPage{}, gone
	}
	return page, err
}

func (f *Feed) events(member protocol.Member, from EventCursor, to Point) (page EventPage, _ error) {
	records := f.source.Records
	rows := intake.EventRows{Records: records, Shard: int(f.source.Shard)}
	committed, _ := intake.Batches(records, to.Cycle)
	to.Batch = max(to.Batch, committed)
	page.Next = from
	for at, read, looked := &page.Next, 0, 0; read < f.eventLimits.records && looked < f.eventLimits.looked; read++ {
		events, isCut, reached := f.eventsAt(at, to)
		if !reached {
			return page, nil
		}
		var own uint32
		for e := range events {
			looked++
			if !concerns(e, member) {
				continue
			}
			own++
			if own <= at.Skip {
				continue
			}
			row, earlier, err := rows.Of(e)
			if err != nil {
				return EventPage{}, err
			}
			page.Events = append(page.Events, Event{Kind: e.Kind, Cycle: at.Cycle, Row: row, EarlierReference: earlier})
			if len(page.Events) == f.eventLimits.events {
				at.Skip = own
				page.More = true
				return page, nil
			}
		}
		if isCut {
			*at = EventCursor{Cycle: at.Cycle + 1}
		} else {
			*at = EventCursor{Cycle: at.Cycle, Batch: at.Batch + 1}
		}
	}
	page.More = true
	return page, nil
}

// eventsAt returns the events of the batch or the cut at a cursor, unless that is beyond a point. What it does must not depend on how far the shard has come since.
func (f *Feed) eventsAt(at *EventCursor, to Point) (_ iter.Seq[intake.Event], isCut, reached bool) {
	records := f.source.Records
	// A cut is within the point if its cycle is, or if a batch of the point comes after it.
	cut := func(cycle uint64) (last uint64, within bool) {
		last, closed := intake.Batches(records, cycle)
		return last, closed && (cycle <= to.Cycle || last < to.Batch)
	}
	before, begun := cut(at.Cycle - 1)
	if !begun {
		return nil, false, false
	}
	at.Batch = max(at.Batch, before+1)
	if last, ended := cut(at.Cycle); ended && at.Batch > last {
		return intake.EventsOfCut(records, at.Cycle), true, true
	}
	if at.Batch > to.Batch {
		return nil, false, false
	}
	return intake.EventsOfBatch(records, at.Batch), false, true
}
