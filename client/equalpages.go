package client

import (
	"bytes"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// equalPages lets the answers to one question share the work of reading them. Honest authorities of one release
// give the same bytes, so a page is decoded once and not three times. Each still counts only because its authority has sent it all.
type equalPages struct {
	// hint is offered the cursor of each new page of at least long bytes, before that is decoded.
	hint chan<- *pb.Cursor
	long int

	mu    sync.Mutex
	pages []*knownPage
}

type equalPagesKey struct{}

type knownPage struct {
	data []byte
	// decoded is closed once message is set, or is nil for good because the data is malformed.
	decoded chan struct{}
	message *pb.GetOutcomesResponse
	// first is that of its outcomes. The lock guards it.
	first     *pb.Outcome
	converted sync.Once
	outcomes  []Outcome
}

// maxKnownPages bounds what liars can have kept.
const maxKnownPages = 3

// decode fills a message from an equal page, or else with afresh. Their outcomes are shared, and must not be changed.
func (e *equalPages) decode(data []byte, into *pb.GetOutcomesResponse, afresh func() error) error {
	page, isNew := e.find(data)
	if !isNew {
		<-page.decoded
	}
	if m := page.message; !isNew && m != nil {
		into.Outcomes = m.Outcomes
		into.Next = m.Next
		into.Early = m.Early
		into.Unlisted = m.Unlisted
		return nil
	}
	if len(data) >= e.long {
		select {
		case e.hint <- nextIn(data):
		default:
		}
	}
	err := afresh()
	if !isNew {
		return err
	}
	defer close(page.decoded)
	if err == nil && len(into.Outcomes) > 0 {
		e.mu.Lock()
		defer e.mu.Unlock()
		page.message = into
		page.first = into.Outcomes[0]
	}
	return err
}

// nextField is the number of a page's cursor.
const nextField = 2

// nextIn returns the cursor in an encoded page, or nil.
func nextIn(data []byte) *pb.Cursor {
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if number == nextField && kind == protowire.BytesType {
			encoded, _ := protowire.ConsumeBytes(data[1:size])
			next := new(pb.Cursor)
			_ = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, next) // It is only a guess.
			return next
		}
		data = data[size:]
	}
	return nil
}

func (e *equalPages) find(data []byte) (_ *knownPage, isNew bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if i := slices.IndexFunc(e.pages, func(p *knownPage) bool { return bytes.Equal(p.data, data) }); i >= 0 {
		return e.pages[i], false
	}
	page := &knownPage{decoded: make(chan struct{})}
	if len(e.pages) < maxKnownPages {
		page.data = bytes.Clone(data) // The transport uses its buffer again.
		e.pages = append(e.pages, page)
	}
	return page, true
}

// convert is toOutcomes, done once for each page that was shared.
func (e *equalPages) convert(messages []*pb.Outcome, shard uint32) []Outcome {
	e.mu.Lock()
	i := slices.IndexFunc(e.pages, func(p *knownPage) bool { return len(messages) > 0 && p.first == messages[0] })
	pages := e.pages
	e.mu.Unlock()
	if i < 0 {
		return toOutcomes(messages, shard)
	}
	pages[i].converted.Do(func() { pages[i].outcomes = toOutcomes(messages, shard) })
	return pages[i].outcomes
}

func sameOutcomes(a, b []Outcome) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.EqualFunc(a, b, Outcome.Equal))
}
