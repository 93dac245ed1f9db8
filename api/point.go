package api

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"korvane.example/korvane/protocol"
)

const (
	// PointHeader names, in a response, the [Point] as of which the answer is true.
	PointHeader = "Korvane-Point"
	// AtLeastHeader names, in a read, a [Point] that the answer must include.
	AtLeastHeader = "Korvane-At-Least"
)

// A Mark is something that the logs count, and that means the same at every honest node.
type Mark uint16

// The marks, besides those of [VersionMark], [TakenMark] and [BatchMark].
const (
	// CycleMark counts committed cycles.
	CycleMark Mark = iota
	// LogMark counts the blocks of the council's log, as shards and mandates have taken them.
	LogMark
	// CouncilMark counts the same blocks for cycles and reservations, which wait for netting. Each counts once when it is begun, and again when it is finished.
	CouncilMark

	firstVersion
	firstTaken = firstVersion + Mark(len(protocol.Ledgers))
	firstBatch = firstTaken + Mark(len(protocol.Ledgers))
)

// VersionMark counts a ledger's versions.
func VersionMark(ledger protocol.Group) Mark { return firstVersion + Mark(ledger-protocol.TitleNet) }

// TakenMark counts the council's instructions that a ledger has carried out.
func TakenMark(ledger protocol.Group) Mark { return firstTaken + Mark(ledger-protocol.TitleNet) }

// BatchMark counts the batches that a shard has answered.
func BatchMark(shard int) Mark { return firstBatch + Mark(shard) }

var markNames = [firstBatch]string{"cycle", "log", "council", "bonds", "cash", "bonds-taken", "cash-taken"}

const batchPrefix = "shard"

func (m Mark) String() string {
	if m < firstBatch {
		return markNames[m]
	}
	return batchPrefix + strconv.Itoa(int(m-firstBatch))
}

func parseMark(name string) (_ Mark, ok bool) {
	if i := slices.Index(markNames[:], name); i >= 0 {
		return Mark(i), true
	}
	number, isBatch := strings.CutPrefix(name, batchPrefix)
	shard, err := strconv.ParseUint(number, 10, 16)
	return BatchMark(int(shard)), isBatch && err == nil && shard < protocol.MaxShards
}

// Shard returns the shard whose batches the mark counts, if it counts any.
func (m Mark) Shard() (shard int, ok bool) { return int(m) - int(firstBatch), m >= firstBatch }

// A Point is a place in the logs: a count for each of some marks. The zero Point is the beginning.
// Points never change, and can be compared with ==. As text, one is like "cycle:7,log:310,shard0:42".
//
// A recovery takes counts back, or has them leap. So a point keeps apart what was counted after different numbers of
// recoveries, lest a later count hide a lost one. As text, each recovery puts a zero before a pair's first digit.
type Point struct {
	// counts has each entry that is not at zero, in order, with its count.
	counts string
}

// An entry is a mark in its upper half, and a number of recoveries in its lower.
type entry uint32

const entrySize, countSize = 4, 8

func entryOf(mark Mark, recoveries uint8) entry { return entry(mark)<<16 | entry(recoveries) }
func (e entry) mark() Mark                      { return Mark(e >> 16) }
func (e entry) recoveries() uint8               { return uint8(e) }

func pointOf(counts map[entry]uint64) Point {
	var b []byte
	for _, e := range slices.Sorted(maps.Keys(counts)) {
		if counts[e] > 0 {
			b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, uint32(e)), counts[e])
		}
	}
	return Point{counts: string(b)}
}

func (p Point) entries(yield func(entry, uint64) bool) {
	for pair := range slices.Chunk([]byte(p.counts), entrySize+countSize) {
		if !yield(entry(binary.BigEndian.Uint32(pair)), binary.BigEndian.Uint64(pair[entrySize:])) {
			return
		}
	}
}

// PointOf returns the point with these counts.
func PointOf(counts map[Mark]uint64) Point { return PointAfter(0, counts) }

// PointAfter is [PointOf] for counts that have outlasted so many recoveries.
func PointAfter(recoveries uint8, counts map[Mark]uint64) Point {
	entries := make(map[entry]uint64, len(counts))
	for mark, count := range counts {
		entries[entryOf(mark, recoveries)] = count
	}
	return pointOf(entries)
}

// ByRecoveries returns the counts that a point keeps apart.
func (p Point) ByRecoveries() map[uint8]map[Mark]uint64 {
	parts := map[uint8]map[Mark]uint64{}
	for e, count := range p.entries {
		if parts[e.recoveries()] == nil {
			parts[e.recoveries()] = map[Mark]uint64{}
		}
		parts[e.recoveries()][e.mark()] = count
	}
	return parts
}

// Counts yields the marks that are not at zero, in order, each with its highest count.
func (p Point) Counts() iter.Seq2[Mark, uint64] {
	return func(yield func(Mark, uint64) bool) {
		var mark Mark
		var highest uint64
		for e, count := range p.entries {
			if e.mark() != mark && highest > 0 {
				if !yield(mark, highest) {
					return
				}
				highest = 0
			}
			mark = e.mark()
			highest = max(highest, count)
		}
		if highest > 0 {
			yield(mark, highest)
		}
	}
}

// At returns the count of one mark.
func (p Point) At(wanted Mark) uint64 {
	for mark, count := range p.Counts() {
		if mark == wanted {
			return count
		}
	}
	return 0
}

// Join returns the earliest point that includes both.
func (p Point) Join(other Point) Point {
	counts := maps.Collect(p.entries)
	for e, count := range other.entries {
		counts[e] = max(counts[e], count)
	}
	return pointOf(counts)
}

// Includes reports whether all that had happened at the other point has happened at this one, unless a recovery has lost it.
func (p Point) Includes(other Point) bool {
	own := maps.Collect(p.Counts())
	for mark, count := range other.Counts() {
		if own[mark] < count {
			return false
		}
	}
	return true
}

const digits = "0123456789"

func (p Point) String() string {
	var pairs []string
	for e, count := range p.entries {
		pair := e.mark().String() + ":" + strconv.FormatUint(count, 10)
		if e.recoveries() > 0 {
			first := strings.IndexAny(pair, digits)
			pair = pair[:first] + strings.Repeat("0", int(e.recoveries())) + pair[first:]
		}
		pairs = append(pairs, pair)
	}
	return strings.Join(pairs, ",")
}

// leadingZeros counts the needless ones in the first number of a pair.
func leadingZeros(pair string) uint8 {
	number, _, _ := strings.Cut(pair[strings.IndexAny(pair, digits):], ":")
	return uint8(min(len(number)-max(1, len(strings.TrimLeft(number, "0"))), math.MaxUint8))
}

// ParsePoint undoes [Point.String]. Several points with commas between them read as their join.
func ParsePoint(text string) (Point, error) {
	counts := map[entry]uint64{}
	for pair := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || r == ' ' }) {
		name, number, _ := strings.Cut(pair, ":")
		mark, known := parseMark(name)
		count, err := strconv.ParseUint(number, 10, 64)
		if !known || err != nil {
			return Point{}, fmt.Errorf("%.40q is no part of a point such as cycle:7,log:310", pair)
		}
		e := entryOf(mark, leadingZeros(pair))
		counts[e] = max(counts[e], count)
	}
	return pointOf(counts), nil
}

// MarshalText implements encoding.TextMarshaler.
func (p Point) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Point) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePoint(string(text))
	return err
}
