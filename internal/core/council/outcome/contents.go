package outcome

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// partPages is how many pages one record lists, from version 3. A cycle may give outcomes on tens of millions.
const partPages = 1 << 14

func contentsKey(cycle uint64, shard uint16, part int) []byte {
	key := wire.AppendUint(binary.BigEndian.AppendUint64([]byte{keyContents}, cycle), shard)
	if part > 0 {
		key = wire.AppendUint(key, part)
	}
	return key
}

// Contents writes, for each shard, the list of the pages on which a cycle has outcomes.
type Contents struct {
	History machine.Records
	Cycle   uint64
	InParts bool
	shards  []shardContents
}

type shardContents struct {
	parts int
	pages []intake.Ref
}

// Add takes the pager of the next strand.
func (c *Contents) Add(p *Pager) {
	for _, page := range p.pages {
		for len(c.shards) <= int(page.Shard) {
			c.shards = append(c.shards, shardContents{})
		}
		s := &c.shards[page.Shard]
		s.pages = append(s.pages, page)
		if c.InParts && len(s.pages) == partPages {
			c.put(s)
		}
	}
}

// Finish must follow the last pager.
func (c *Contents) Finish() {
	for i := range c.shards {
		if s := &c.shards[i]; len(s.pages) > 0 {
			c.put(s)
		}
	}
}

func (c *Contents) put(s *shardContents) {
	c.History.Put(contentsKey(c.Cycle, s.pages[0].Shard, s.parts), wire.AppendList(nil, s.pages, intake.Ref.Append))
	s.parts++
	s.pages = s.pages[:0]
}

// pagesFrom yields the pages of one shard, from one on, on which a cycle has outcomes.
func pagesFrom(records machine.Records, cycle uint64, from intake.Ref) iter.Seq[intake.Ref] {
	read := func(part int) []intake.Ref {
		pages, _ := machine.Lookup(records, contentsKey(cycle, from.Shard, part), func(r *wire.Reader) []intake.Ref { return wire.List(r, 3, protocol.ReadPosition) })
		return pages
	}
	reaches := func(pages []intake.Ref) bool { return len(pages) != partPages || pages[partPages-1].Compare(from) >= 0 }
	return func(yield func(intake.Ref) bool) {
		for part := 0; ; part++ {
			pages := read(part)
			if !reaches(pages) {
				part = sorted.Gallop(1, math.MaxInt32, func(part int) bool { return reaches(read(part)) })
				pages = read(part)
			}
			first, _ := slices.BinarySearchFunc(pages, from, intake.Ref.Compare)
			for _, page := range pages[first:] {
				if !yield(page) {
					return
				}
			}
			if len(pages) != partPages {
				return
			}
		}
	}
}
