package archive

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
)

// A Hash names a blob.
type Hash = [hashSize]byte

// Fetch returns the blob with a hash, however long that takes.
type Fetch func(Hash) ([]byte, error)

// Contents names every volume of a history, in little space: those of the present
// day, and one shelf for each day before it. Replicas compare it by hash. It never changes.
type Contents struct {
	Past  []Shelf // oldest first
	Today Day
	// From is the first day that is not archived.
	From uint32
}

// A Day lists the volumes that were sealed on it, in order.
type Day struct {
	Date    uint32
	Lasting []Hash
	Serial  []Volume
}

// A Volume of serial records is known with the numbers that are in it.
type Volume struct {
	Hash   Hash
	ranges ranges
}

// A Shelf stands for a day that is over, whose list is a blob.
type Shelf struct {
	Date            uint32
	Hash            Hash
	lasting, serial int // how many volumes there are
	ranges          ranges
}

// Append appends the encoding.
func (c Contents) Append(b []byte) []byte {
	b = wire.AppendList(b, c.Past, func(s Shelf, b []byte) []byte {
		b = append(wire.AppendUint(b, s.Date), s.Hash[:]...)
		return s.ranges.append(wire.AppendUint(wire.AppendUint(b, s.lasting), s.serial))
	})
	return wire.AppendUint(c.Today.append(b), c.From)
}

// ReadContents undoes Append.
func ReadContents(r *wire.Reader) Contents {
	past := wire.List(r, hashSize, func(r *wire.Reader) Shelf {
		return Shelf{
			Date:    r.Uint32(),
			Hash:    r.Hash(),
			lasting: int(r.Uint32()),
			serial:  int(r.Uint32()),
			ranges:  readRanges(r),
		}
	})
	return Contents{
		Past:  past,
		Today: readDay(r),
		From:  r.Uint32(),
	}
}

func (d Day) append(b []byte) []byte {
	b = wire.AppendList(wire.AppendUint(b, d.Date), d.Lasting, func(h Hash, b []byte) []byte { return append(b, h[:]...) })
	return wire.AppendList(b, d.Serial, func(v Volume, b []byte) []byte { return v.ranges.append(append(b, v.Hash[:]...)) })
}

func readDay(r *wire.Reader) Day {
	return Day{
		Date:    r.Uint32(),
		Lasting: wire.List(r, hashSize, (*wire.Reader).Hash),
		Serial: wire.List(r, hashSize, func(r *wire.Reader) Volume {
			return Volume{
				Hash:   r.Hash(),
				ranges: readRanges(r),
			}
		}),
	}
}

// SerialHashes returns the hashes of the day's serial volumes.
func (d Day) SerialHashes() []Hash {
	hashes := make([]Hash, len(d.Serial))
	for i, v := range d.Serial {
		hashes[i] = v.Hash
	}
	return hashes
}

// shelf describes the day, but for its hash.
func (d Day) shelf() Shelf {
	s := Shelf{Date: d.Date, lasting: len(d.Lasting), serial: len(d.Serial)}
	for _, v := range d.Serial {
		s.ranges.join(v.ranges...)
	}
	return s
}

// Days describes every day, oldest first. The last is the present one, and has no hash.
func (c Contents) Days() []Shelf { return append(slices.Clip(c.Past), c.Today.shelf()) }

// Day returns the list of one of the Days.
func (c Contents) Day(s Shelf, fetch Fetch) (Day, error) {
	if s.Date == c.Today.Date {
		return c.Today, nil
	}
	return s.read(fetch)
}

func (s Shelf) read(fetch Fetch) (Day, error) {
	data, err := fetch(s.Hash)
	if err != nil {
		return Day{}, err
	}
	day, err := wire.Parse(data, readDay)
	if err != nil {
		return Day{}, disk.UnknownFormat(fmt.Sprintf("blob %x, the list of day %d,", s.Hash, s.Date))
	}
	if len(day.Lasting) != s.lasting || len(day.Serial) != s.serial {
		return Day{}, fmt.Errorf("blob %x is not the list of day %d", s.Hash, s.Date)
	}
	return day, nil
}

// Extend stores sealed records as volumes of this day, and returns the contents with them.
// Days before from are archived. Neither date ever goes back.
func (c Contents) Extend(sealed *Sealed, today, from uint32, put func(...[]byte) ([]Hash, error)) (Contents, error) {
	// Blobs are put together, since each call syncs the disk. But one cycle may seal a gigabyte, which must not be in memory twice.
	const together = 4
	var blobs [][]byte
	var hashes []Hash
	store := func() error {
		more, err := put(blobs...)
		hashes = append(hashes, more...)
		blobs = nil
		return err
	}
	var lasting int
	var serial []Volume
	lastingVolumes, serialVolumes := sealed.Volumes()
	for kind, volumes := range [...]iter.Seq[[]byte]{lastingVolumes, serialVolumes} {
		for volume := range volumes {
			if len(blobs) == together {
				if err := store(); err != nil {
					return Contents{}, err
				}
			}
			blobs = append(blobs, volume)
			if kind == 0 {
				lasting++
			} else {
				serial = append(serial, Volume{ranges: sealed.series.rangesOf(volume)})
			}
		}
	}
	if err := sealed.Err(); err != nil {
		return Contents{}, err
	}
	turned := today > c.Today.Date && len(c.Today.Lasting)+len(c.Today.Serial) > 0
	if turned {
		blobs = append(blobs, c.Today.append(nil))
	}
	if err := store(); err != nil {
		return Contents{}, err
	}
	if turned {
		shelf := c.Today.shelf()
		shelf.Hash = hashes[len(hashes)-1]
		c.Past = append(slices.Clip(c.Past), shelf)
		c.Today = Day{}
	}
	c.Today.Date = max(c.Today.Date, today)
	c.From = min(max(c.From, from), c.Today.Date)
	c.Today.Lasting = slices.Concat(c.Today.Lasting, hashes[:lasting])
	for i := range serial {
		serial[i].Hash = hashes[lasting+i]
	}
	c.Today.Serial = append(slices.Clip(c.Today.Serial), serial...)
	return c, nil
}

// Series says, by the first byte of a key, how many of its bytes name a series: from 1
// to 4, or 0 for a lasting record. The next eight bytes of a serial key are a number that,
// by and large, rises with time. So a volume's lowest and highest say if a key can be in it.
type Series [256]uint8

// A place is a key's series and its number there.
type place struct {
	series uint32
	number uint64
}

func (s *Series) serial(key []byte) bool { return len(key) > 0 && s[key[0]] != 0 }

func (s *Series) place(key []byte) (p place, serial bool) {
	if !s.serial(key) {
		return p, false
	}
	length := min(int(s[key[0]]), len(key))
	if len(key) >= length+8 {
		return place{series: binary.BigEndian.Uint32(key) &^ (1<<(32-8*length) - 1), number: binary.BigEndian.Uint64(key[length:])}, true
	}
	var padded [12]byte
	copy(padded[:4], key[:length])
	copy(padded[4:], key[length:])
	return place{series: binary.BigEndian.Uint32(padded[:]), number: binary.BigEndian.Uint64(padded[4:])}, true
}

func (s *Series) rangesOf(volume []byte) ranges {
	_, records, _ := split(volume)
	return s.rangesIn(records)
}

func (s *Series) rangesIn(records []byte) (all ranges) {
	for key, _, rest, ok := index.Cut(records); ok; key, _, rest, ok = index.Cut(rest) {
		p, _ := s.place(key)
		if last := len(all) - 1; last >= 0 && all[last].series == p.series && all[last].high <= p.number {
			all[last].high = p.number // The keys are in order, so this is the usual case.
		} else {
			all.join(span{series: p.series, low: p.number, high: p.number})
		}
	}
	return all
}

// A span is the lowest and the highest number of a series.
type span struct {
	series    uint32
	low, high uint64
}

// ranges has a span for each of some series, in order.
type ranges []span

func (all ranges) hold(p place) bool {
	return slices.ContainsFunc(all, func(s span) bool { return s.series == p.series && s.low <= p.number && p.number <= s.high })
}

// overlap reports whether some place is in both.
func (all ranges) overlap(others ranges) bool {
	return slices.ContainsFunc(all, func(s span) bool {
		return slices.ContainsFunc(others, func(o span) bool { return s.series == o.series && s.low <= o.high && o.low <= s.high })
	})
}

func (all *ranges) join(more ...span) {
	for _, s := range more {
		i, found := slices.BinarySearchFunc(*all, s, func(a, b span) int { return cmp.Compare(a.series, b.series) })
		if !found {
			*all = slices.Insert(*all, i, s)
		}
		old := &(*all)[i]
		old.low = min(old.low, s.low)
		old.high = max(old.high, s.high)
	}
}

func (all ranges) append(b []byte) []byte {
	return wire.AppendList(b, all, func(s span, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, s.series), s.low), s.high-s.low)
	})
}

func readRanges(r *wire.Reader) ranges {
	return wire.List(r, 3, func(r *wire.Reader) span {
		series := r.Uint32()
		low := r.Uint()
		return span{series: series, low: low, high: low + r.Uint()}
	})
}
