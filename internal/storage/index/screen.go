package index

import (
	"bytes"
	"runtime/debug"
	"slices"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// A question is one of many keys that are asked about together.
type question struct {
	prefix Prefix
	probe  probe
	number int32 // among the keys
	line   int   // where its line is in the filters of the run at hand
}

var questionPool = sync.Pool{New: func() any { return new([]question) }}

// MayHave sets maybe[i] unless the index surely lacks the key with that number. The keys all have one size, and lie end to end.
// It asks only the filters, one run at a time, so that many lines are on their way from memory at once.
func (x *Index) MayHave(keys []byte, keySize int, maybe []bool) error {
	pooled := questionPool.Get().(*[]question)
	defer questionPool.Put(pooled)
	keyOf := func(q *question) []byte { return keys[int(q.number)*keySize:][:keySize] }
	questions := (*pooled)[:0]
	for i := range maybe {
		if q := (question{number: int32(i)}); !maybe[i] {
			q.prefix = PrefixOf(keyOf(&q))
			q.probe = newProbe(xxhash.Sum64(keyOf(&q)))
			questions = append(questions, q)
		}
	}
	*pooled = questions
	slices.SortFunc(questions, func(a, b question) int {
		if order := a.prefix.Compare(b.prefix); order != 0 {
			return order
		}
		return bytes.Compare(keyOf(&a), keyOf(&b))
	})

	x.mu.RLock()
	err := x.err
	for i := 0; i < len(x.runs) && err == nil; i++ {
		err = x.runs[i].screen(questions, keyOf, maybe)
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
func (r *run) screen(questions []question, keyOf func(*question) []byte, maybe []bool) (err error) {
	g := 0
	for i := range questions {
		q := &questions[i]
		if g < len(r.groups) && r.groups[g].endsBefore(q.prefix, keyOf(q)) {
			later := r.groups[g+1:]
			g += 1 + sort.Search(len(later), func(j int) bool { return !later[j].endsBefore(q.prefix, keyOf(q)) })
		}
		if g == len(r.groups) {
			questions = questions[:i]
			break
		}
		q.line = g*filterSize + q.probe.line
	}

	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer r.catchFault(&err)
	const atOnce = 32
	var lines [atOnce][lineSize]byte
	for some := range slices.Chunk(questions, atOnce) {
		for i := range some {
			lines[i] = [lineSize]byte(r.filters.Bytes[some[i].line:])
		}
		for i := range some {
			q := &some[i]
			line, err := r.verifyLine(q.line, lines[i][:])
			if err != nil {
				return err
			}
			if q.probe.in(line) {
				maybe[q.number] = true
			}
		}
	}
	return nil
}
