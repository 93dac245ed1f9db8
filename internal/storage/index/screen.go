package index

import (
	"runtime/debug"
	"slices"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// questions are many keys that are asked about together. A tag's place is its key's number.
type questions struct {
	keys        []byte
	keySize     int
	tags, spare []Tag
	// These are in the order of the tags. Lines says where each key's line is in the filters of the run at hand.
	probes []probe
	lines  []int
	// fetched has copies of some of those lines.
	fetched [atOnce][lineSize]byte
}

func (q *questions) key(number uint64) []byte { return q.keys[int(number)*q.keySize:][:q.keySize] }

var questionPool = sync.Pool{New: func() any { return new(questions) }}

// MayHave sets maybe[i] unless the index surely lacks the key with that number. The keys all have one size, and lie end to end.
// It asks only the sieve and then the filters, one run at a time, so that many lines are on their way from memory at once.
func (x *Index) MayHave(keys []byte, keySize int, maybe []bool) error {
	q := questionPool.Get().(*questions)
	defer questionPool.Put(q)
	*q = questions{keys: keys, keySize: keySize, tags: q.tags[:0], spare: slices.Grow(q.spare, len(maybe)), probes: q.probes[:0], lines: q.lines}
	x.mu.RLock()
	x.sieve.sift(keys, keySize, func(i int) {
		if !maybe[i] {
			q.tags = append(q.tags, Tag{Prefix: PrefixOf(q.key(uint64(i))), Place: uint64(i)})
		}
	})
	Sort(q.tags, q.spare[:len(maybe)], q.key)
	for _, tag := range q.tags {
		q.probes = append(q.probes, newProbe(xxhash.Sum64(q.key(tag.Place))))
	}
	err := x.err
	for i := 0; i < len(x.runs) && err == nil; i++ {
		err = x.runs[i].screen(q, maybe)
	}
	x.mu.RUnlock()
	if err != nil {
		x.mu.Lock()
		defer x.mu.Unlock()
		err = x.fail(err)
	}
	return err
}

// screen asks the run's filters about keys that are in order.
func (r *run) screen(q *questions, maybe []bool) (err error) {
	q.lines = q.lines[:0]
	g := 0
	for i, tag := range q.tags {
		if g < len(r.groups) && r.groups[g].prefix.Compare(tag.Prefix) <= 0 {
			later := r.groups[g:]
			g += sort.Search(len(later), func(j int) bool { return !later[j].endsBefore(tag.Prefix, q.key(tag.Place)) })
		}
		if g == len(r.groups) {
			break
		}
		q.lines = append(q.lines, g*filterSize+q.probes[i].line)
	}

	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer r.catchFault(&err)
	lines := &q.fetched
	for first := 0; first < len(q.lines); first += atOnce {
		some := q.lines[first:min(first+atOnce, len(q.lines))]
		for i, offset := range some {
			lines[i] = [lineSize]byte(r.filters.Bytes[offset:])
		}
		for i, offset := range some {
			line, err := r.verifyLine(offset, lines[i][:])
			if err != nil {
				return err
			}
			if q.probes[first+i].in(line) {
				maybe[q.tags[first+i].Place] = true
			}
		}
	}
	return nil
}
