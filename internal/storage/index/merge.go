package index

import (
	"bytes"
	"container/heap"
	"fmt"
)

// merge emits every record of sources in order of key, and for equal keys the
// later source first.
func merge(sources []source, emit func(key, value []byte) error) error {
	var waiting cursors
	for rank, next := range sources {
		c := &cursor{next: next, rank: rank}
		if more, err := c.advance(); err != nil {
			return err
		} else if more {
			waiting = append(waiting, c)
		}
	}
	heap.Init(&waiting)
	for len(waiting) > 0 {
		c := waiting[0]
		if err := emit(c.key, c.value); err != nil {
			return err
		}
		switch more, err := c.advance(); {
		case err != nil:
			return err
		case more:
			heap.Fix(&waiting, 0)
		default:
			heap.Pop(&waiting)
		}
	}
	return nil
}

type cursor struct {
	key, value, rest []byte
	prefix           Prefix
	next             source
	rank             int
}

func (c *cursor) advance() (more bool, err error) {
	if len(c.rest) == 0 {
		c.rest, err = c.next()
		if len(c.rest) == 0 {
			return false, err
		}
	}
	key, value, rest, ok := Cut(c.rest)
	if !ok {
		return false, fmt.Errorf("%w: malformed record", ErrDamaged)
	}
	c.key = key
	c.value = value
	c.prefix = PrefixOf(key)
	c.rest = rest
	return true, nil
}

// cursors implements heap.Interface.
type cursors []*cursor

func (h cursors) Len() int      { return len(h) }
func (h cursors) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h cursors) Less(i, j int) bool {
	order := h[i].prefix.Compare(h[j].prefix)
	if order == 0 {
		order = bytes.Compare(h[i].key, h[j].key)
	}
	return order < 0 || (order == 0 && h[i].rank > h[j].rank)
}

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
