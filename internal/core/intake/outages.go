package intake

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

const (
	// shortestOutageMS is how long a run of missed cycles must be to count as an outage.
	shortestOutageMS = 60_000
	// maxPatience is that of an outage of a day and an hour, in five-minute cycles.
	maxPatience = 600
	// DrainTimes is for how many times its patience an outage's queues may grow. That clears one whose mandate is 97% used in every cycle.
	DrainTimes = 16
)

// An Outage is some cycles that were cut together.
type Outage struct {
	First, Last uint64
	// Patience is how many cycles may queue one trade. It is twice the length of the outage, and of any earlier one whose queues may remain.
	Patience uint64
}

// Lingers reports whether a cycle may have queues.
func (o Outage) Lingers(cycle uint64) bool {
	return o.Patience > 0 && cycle <= o.Last+(DrainTimes+1)*o.Patience
}

// Outages is a state machine's memory of them. The council and the shards see the same cuts, and so the same outages.
type Outages struct {
	// list is oldest first.
	list []Outage
	// Overdue cuts are ordered a few dozen at a time. run counts the cycles, up to runEnd, that such cuts have closed and the list lacks.
	run, runEnd uint64
}

// Cut notes that some cycles have been closed at once, given the rules of the first and how many mandates the log has taken.
func (h *Outages) Cut(first, last uint64, net *protocol.Network, mandates uint64) {
	if first == last || mandates == 0 || !net.QueuesForMandates() {
		return
	}
	if first != h.runEnd+1 {
		h.run = 0
	}
	h.run += last - first + 1
	h.runEnd = last
	if int64(h.run-1)*net.CycleMS < shortestOutageMS {
		return
	}
	patience := 2 * h.run
	if earlier := h.Before(first); earlier.Lingers(first) {
		patience += earlier.Patience
	}
	h.list = append(h.list, Outage{First: first, Last: last, Patience: min(patience, maxPatience)})
	h.run = 0
}

// Before returns the last outage that had begun by a cycle, or zero.
func (h *Outages) Before(cycle uint64) Outage {
	for _, o := range slices.Backward(h.list) {
		if o.First <= cycle {
			return o
		}
	}
	return Outage{}
}

// Forget drops what only the cycles up to one have needed.
func (h *Outages) Forget(cycle uint64) {
	for len(h.list) > 1 && h.list[1].First <= cycle+1 {
		h.list = h.list[1:]
	}
}

// Append appends their encoding.
func (h *Outages) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(wire.AppendUint(b, h.run), h.runEnd), h.list, func(o Outage, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, o.First), o.Last), o.Patience)
	})
}

// ReadOutages undoes Append.
func ReadOutages(r *wire.Reader) Outages {
	return Outages{
		run:    r.Uint(),
		runEnd: r.Uint(),
		list: wire.List(r, 3, func(r *wire.Reader) Outage {
			return Outage{
				First:    r.Uint(),
				Last:     r.Uint(),
				Patience: r.UpTo(maxPatience),
			}
		}),
	}
}
