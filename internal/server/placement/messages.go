package placement

import (
	"crypto/sha256"
	"math"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A ShardProgress is how far one process has come with a shard that it is set up to run.
type ShardProgress struct {
	Shard int
	// CaughtUp says that it has been caught up with the log since it last began to follow it.
	CaughtUp       bool
	Applied, Floor uint64
	// Closed is the last cycle that the shard has cut.
	Closed uint64
	// MissingDays counts the archived days of the shard that the process lacks.
	MissingDays uint32
}

// A Backlog is a worker's monitor.Backlog, which describes the fields.
type Backlog struct {
	Rows           uint64
	OldestWait     time.Duration
	RefusedMembers uint32
	RefusedCalls   uint64
	Overloaded     time.Duration
	ReportedRows   uint64
	ReportedWait   time.Duration
	Fill           fill
}

// A fill ends a report, unless it is zero, as it always is in the first protocol version.
type fill = struct{ Obligations, Dated, Sides uint32 }

func readFill(r *wire.Reader) (f fill) {
	if r.Len() > 0 {
		f.Obligations = r.Uint32()
		f.Dated = r.Uint32()
		f.Sides = r.Uint32()
		r.Require(f != fill{})
	}
	return f
}

func (k Backlog) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, k.Rows), uint64(k.OldestWait))
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, k.RefusedMembers), k.RefusedCalls), uint64(k.Overloaded))
	b = wire.AppendUint(wire.AppendUint(b, k.ReportedRows), uint64(k.ReportedWait))
	if k.Fill == (fill{}) {
		return b
	}
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, k.Fill.Obligations), k.Fill.Dated), k.Fill.Sides)
}

func readBacklog(r *wire.Reader) Backlog {
	return Backlog{
		Rows:           r.Uint(),
		OldestWait:     time.Duration(r.UpTo(math.MaxInt64)),
		RefusedMembers: r.Uint32(),
		RefusedCalls:   r.Uint(),
		Overloaded:     time.Duration(r.UpTo(math.MaxInt64)),
		ReportedRows:   r.Uint(),
		ReportedWait:   time.Duration(r.UpTo(math.MaxInt64)),
		Fill:           readFill(r),
	}
}

// A Report is what a worker tells its council process, several times a second.
type Report struct {
	Place
	Shards []ShardProgress
	// Seen is the version of the last briefing. The next is held back a moment, unless there is news.
	Seen uint64
	// Ordered lists the batches that its shards have taken since the last report.
	Ordered  []protocol.Hash
	Evidence []protocol.Evidence
	Backlog  Backlog
}

// Append appends the report's encoding.
func (p Report) Append(b []byte) []byte {
	b = wire.AppendList(p.Place.append(b), p.Shards, func(s ShardProgress, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(wire.AppendBool(wire.AppendUint(b, s.Shard), s.CaughtUp), s.Applied), s.Floor)
		return wire.AppendUint(wire.AppendUint(b, s.Closed), s.MissingDays)
	})
	b = wire.AppendList(wire.AppendUint(b, p.Seen), p.Ordered, func(h protocol.Hash, b []byte) []byte { return append(b, h[:]...) })
	return p.Backlog.append(wire.AppendList(b, p.Evidence, protocol.Evidence.Append))
}

// ReadReport undoes Append.
func ReadReport(r *wire.Reader) Report {
	return Report{
		Place: readPlace(r),
		Shards: wire.List(r, 4, func(r *wire.Reader) ShardProgress {
			return ShardProgress{
				Shard:       int(r.UpTo(protocol.MaxShards - 1)),
				CaughtUp:    r.Bool(),
				Applied:     r.Uint(),
				Floor:       r.Uint(),
				Closed:      r.Uint(),
				MissingDays: r.Uint32(),
			}
		}),
		Seen:     r.Uint(),
		Ordered:  wire.List(r, sha256.Size, (*wire.Reader).Hash),
		Evidence: wire.List(r, 64, protocol.ReadEvidence),
		Backlog:  readBacklog(r),
	}
}

// A Briefing is the answer to a report.
type Briefing struct {
	Version uint64
	// Height is how far the log had come when it was given.
	Height          uint64
	Closed, Settled uint64
	// Ready says that the council process has caught up, and is past every handover.
	Ready bool
	Map   Map
	// Certified, unless it is 0, is the last cycle whose commit was signed ahead of its outcomes.
	Certified uint64
}

// Append appends the briefing's encoding.
func (f Briefing) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.Version), f.Height), f.Closed), f.Settled)
	b = wire.AppendBool(b, f.Ready)
	for _, routes := range f.Map {
		b = routes.Append(b)
	}
	if f.Certified != 0 {
		b = wire.AppendUint(b, f.Certified)
	}
	return b
}

// ReadBriefing undoes Append.
func ReadBriefing(r *wire.Reader) Briefing {
	f := Briefing{
		Version: r.Uint(),
		Height:  r.Uint(),
		Closed:  r.Uint(),
		Settled: r.Uint(),
		Ready:   r.Bool(),
	}
	for i := range f.Map {
		f.Map[i] = ReadRoutes(r)
	}
	if r.Len() > 0 {
		f.Certified = r.Uint()
		r.Require(f.Certified != 0)
	}
	return f
}
