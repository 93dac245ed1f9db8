package archive

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"korvane.example/korvane/internal/storage/index"
)

// ErrInconsistent says that some contents misdescribe their volumes, so that a record could be overlooked.
var ErrInconsistent = errors.New("its list of volumes does not describe them")

// Since returns the volumes that have been added to earlier contents, day by day, and reports whether these contents begin with those.
// If they do not, it returns all the volumes. It fetches the list of each day that it returns.
func (c Contents) Since(earlier Contents, fetch Fetch) (days []Day, extends bool, _ error) {
	shelves := c.Days()
	for i, s := range c.Past {
		if s.Date >= shelves[i+1].Date {
			return nil, false, ErrInconsistent
		}
	}
	extends = len(earlier.Past) <= len(c.Past) && slices.EqualFunc(earlier.Past, c.Past[:len(earlier.Past)], Shelf.equal)
	if extends {
		shelves = shelves[len(earlier.Past):]
	}
	for _, s := range shelves {
		day, err := c.Day(s, fetch)
		if err != nil {
			return nil, false, err
		}
		described := day.shelf()
		described.Hash = s.Hash
		if !described.equal(s) {
			return nil, false, ErrInconsistent
		}
		days = append(days, day)
	}
	if !extends {
		return days, false, nil
	}
	first, had := &days[0], earlier.Today
	if len(first.Lasting) < len(had.Lasting) || len(first.Serial) < len(had.Serial) ||
		!slices.Equal(first.Lasting[:len(had.Lasting)], had.Lasting) || !slices.EqualFunc(first.Serial[:len(had.Serial)], had.Serial, Volume.equal) {
		days, _, err := c.Since(Contents{}, fetch)
		return days, false, err
	}
	first.Lasting = first.Lasting[len(had.Lasting):]
	first.Serial = first.Serial[len(had.Serial):]
	return days, true, nil
}

func (s Shelf) equal(other Shelf) bool {
	return s.Date == other.Date && s.Hash == other.Hash && s.lasting == other.lasting && s.serial == other.serial && slices.Equal(s.ranges, other.ranges)
}

func (v Volume) equal(other Volume) bool {
	return v.Hash == other.Hash && slices.Equal(v.ranges, other.ranges)
}

// Read goes through all that a day's volumes keep and hold. It fails with [ErrInconsistent] unless Get would find each record.
func (s *Series) Read(day Day, fetch Fetch, keep func(Hash), put func(key, value []byte)) error {
	for i, hash := range slices.Concat(day.Lasting, day.SerialHashes()) {
		volume, err := fetch(hash)
		if err != nil {
			return err
		}
		kept, records, err := split(volume)
		if err == nil {
			_, err = index.Check(records)
		}
		if err != nil {
			return fmt.Errorf("%w: volume %x: %w", ErrInconsistent, hash, err)
		}
		serial := i >= len(day.Lasting)
		if serial && !slices.Equal(s.rangesIn(records), day.Serial[i-len(day.Lasting)].ranges) || !serial && len(kept) > 0 {
			return ErrInconsistent
		}
		for _, blob := range kept {
			keep(blob)
		}
		for key, value, rest, ok := index.Cut(records); ok; key, value, rest, ok = index.Cut(rest) {
			if s.serial(key) != serial {
				return ErrInconsistent
			}
			put(key, value)
		}
	}
	return nil
}

// Records yields the sealed records in the order of their keys. Check Err afterwards.
func (s *Sealed) Records() iter.Seq2[[]byte, []byte] {
	all := func([]byte) bool { return true }
	if s.table.overflow != nil {
		return s.table.merged(all)
	}
	_, tags := s.table.tags(all)
	return s.table.inOrder(tags)
}
