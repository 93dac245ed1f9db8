package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/storage/index"
)

// A volume is the magic, a big-endian 32-bit count, that many kept hashes, and
// then records as index.Append writes them. Hashes and keys strictly ascend,
// and a volume is never empty, so the same contents have only one encoding.
// Replicas compare volumes by hash: changing any of this changes the protocol.
const (
	magic      = "KVOL\x01"
	headerSize = len(magic) + 4
	hashSize   = 32
	// volumeSize bounds a volume, unless it holds a single record.
	volumeSize = 16 << 20
)

// Sealed is what was in the open volume at a checkpoint. It never changes.
type Sealed struct {
	table  *table
	series *Series
}

type entry struct{ key, record []byte }

// Volumes encodes the lasting records, and apart from them the kept hashes and the
// serial records. The bytes depend only on what was put and kept, not on the order.
// It may run beside any other call.
func (s *Sealed) Volumes() (lasting, serial [][]byte) {
	kept := slices.Clone(s.table.kept)
	slices.SortFunc(kept, compareHashes)
	var few []entry
	many := make([]entry, 0, s.table.count)
	for _, chunk := range s.table.chunks {
		for len(chunk) > 0 {
			key, _, rest, _ := index.Cut(chunk)
			e := entry{key: key, record: chunk[:len(chunk)-len(rest)]}
			if _, serial := s.series.place(key); serial {
				many = append(many, e)
			} else {
				few = append(few, e)
			}
			chunk = rest
		}
	}
	return bind(nil, few), bind(slices.Compact(kept), many)
}

// bind encodes hashes and then records, in order, starting another volume whenever one
// would pass 16 MiB. A longer record gets a volume to itself. Nothing makes no volume.
func bind(kept []Hash, entries []entry) [][]byte {
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	var volumes [][]byte
	for len(kept)+len(entries) > 0 {
		hashes := min(len(kept), (volumeSize-headerSize)/hashSize)
		size, records := headerSize+hashes*hashSize, 0
		for hashes == len(kept) && records < len(entries) {
			next := size + len(entries[records].record)
			if next > volumeSize && size > headerSize {
				break
			}
			size = next
			records++
		}
		volume := binary.BigEndian.AppendUint32(append(make([]byte, 0, size), magic...), uint32(hashes))
		for _, hash := range kept[:hashes] {
			volume = append(volume, hash[:]...)
		}
		for _, e := range entries[:records] {
			volume = append(volume, e.record...)
		}
		volumes = append(volumes, volume)
		kept = kept[hashes:]
		entries = entries[records:]
	}
	return volumes
}

func compareHashes(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// Kept checks a volume and returns the blobs that it keeps, in order of hash.
func Kept(volume []byte) ([][32]byte, error) {
	kept, records, err := split(volume)
	if err == nil {
		_, err = index.Check(records)
	}
	if err != nil {
		return nil, fmt.Errorf("archive volume: %w", err)
	}
	return kept, nil
}

// split checks everything about a volume but its records.
func split(volume []byte) (kept [][32]byte, records []byte, err error) {
	if len(volume) <= headerSize || string(volume[:len(magic)]) != magic {
		return nil, nil, errors.New("not a volume")
	}
	count, rest := binary.BigEndian.Uint32(volume[len(magic):]), volume[headerSize:]
	if uint64(count)*hashSize > uint64(len(rest)) {
		return nil, nil, errors.New("kept hashes cut short")
	}
	kept = make([][hashSize]byte, count)
	for i := range kept {
		kept[i] = [hashSize]byte(rest)
		rest = rest[hashSize:]
		if i > 0 && bytes.Compare(kept[i-1][:], kept[i][:]) >= 0 {
			return nil, nil, errors.New("kept hashes out of order")
		}
	}
	if len(volume) > volumeSize {
		if _, _, more, _ := index.Cut(rest); count > 0 || len(more) > 0 {
			return nil, nil, errors.New("too long")
		}
	}
	return kept, rest, nil
}
