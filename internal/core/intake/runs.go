package intake

import (
	"slices"

	"korvane.example/korvane/internal/core/netting"
)

// runLength is how many obligations fill a run: a megabyte.
const runLength = 1 << 15

// runs holds a cycle's obligations, in runs that are all full but the last. One slice would be copied each time it
// grew. At millions of rows that stops a shard for seconds, and it does so at every authority at the same moment.
type runs [][]netting.Obligation

func (r runs) len() int {
	if len(r) == 0 {
		return 0
	}
	return (len(r)-1)*runLength + len(r[len(r)-1])
}

func (r *runs) add(obligations ...netting.Obligation) {
	for len(obligations) > 0 {
		if r.len()%runLength == 0 {
			// Only the first run starts small, since most cycles need no other.
			*r = append(*r, make([]netting.Obligation, 0, min(r.len(), runLength)))
		}
		last := &(*r)[len(*r)-1]
		n := min(len(obligations), runLength-len(*last))
		*last = append(*last, obligations[:n]...)
		obligations = obligations[n:]
	}
}

// window returns as many of count obligations from an index as there are. The caller must not modify them.
func (r runs) window(from, count int) (terms []netting.Obligation) {
	for end := min(from+count, r.len()); from < end; {
		some := window(r[from/runLength], from%runLength, end-from)
		from += len(some)
		if terms == nil {
			terms = slices.Clip(some)
		} else {
			terms = append(terms, some...)
		}
	}
	return terms
}
