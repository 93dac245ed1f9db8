package index

import (
	"bytes"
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
	for i := len(waiting)/2 - 1; i >= 0; i-- {
		waiting.sink(i)
	}
	for len(waiting) > 0 {
		c := waiting[0]
		if err := emit(c.key, c.value); err != nil {
			return err
		}
		switch more, err := c.advance(); {
		case err != nil:
			return err
		case !more:
			waiting[0] = waiting[len(waiting)-1]
			waiting = waiting[:len(waiting)-1]
		}
		waiting.sink(0)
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

func (c *cursor) before(other *cursor) bool {
	if c.prefix != other.prefix {
		return c.prefix.less(other.prefix)
	}
	order := bytes.Compare(c.key, other.key)
	return order < 0 || (order == 0 && c.rank > other.rank)
}

// cursors is a heap. It is mended for every record, which container/heap would do through an interface.
type cursors []*cursor

func (h cursors) sink(i int) {
	for child := 2*i + 1; child < len(h); child = 2*i + 1 {
		if child+1 < len(h) && h[child+1].before(h[child]) {
			child++
		}
		if !h[child].before(h[i]) {
			return
		}
		h[i], h[child] = h[child], h[i]
		i = child
	}
}
