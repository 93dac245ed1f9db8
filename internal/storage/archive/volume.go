package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
)

// A volume is the magic, a big-endian 32-bit count, that many kept hashes, and
// then records as an index.Packer writes them. Hashes and keys strictly ascend,
// and a volume is never empty, so the same contents have only one encoding.
// Replicas compare volumes by hash: changing any of this changes the protocol.
const (
	magic      = "KVOL\x02"
	headerSize = len(magic) + 4
	hashSize   = 32
	// volumeSize bounds a volume as it would be unpacked, unless it holds a single record.
	volumeSize = 16 << 20
)

// Sealed is what was in the open volume at a checkpoint. It never changes.
type Sealed struct {
	table  *table
	series *Series
}

// Volumes encodes the lasting records, and apart from them the kept hashes and the
// serial records. The bytes depend only on what was put and kept, not on the order.
// It may run beside any other call. Each sequence serves once, and makes its volumes as they are asked for.
func (s *Sealed) Volumes() (lasting, serial iter.Seq[[]byte]) {
	kept := slices.Clone(s.table.kept)
	slices.SortFunc(kept, compareHashes)
	var few []index.Tag
	many := make([]index.Tag, 0, s.table.count)
	for number, chunk := range s.table.chunks {
		for rest := chunk; len(rest) > 0; {
			e := index.Tag{Place: uint64(number)<<32 | uint64(len(chunk)-len(rest))}
			var key []byte
			key, _, rest, _ = index.Cut(rest)
			e.Prefix = index.PrefixOf(key)
			if s.series.serial(key) {
				many = append(many, e)
			} else {
				few = append(few, e)
			}
		}
	}
	lasting = func(yield func([]byte) bool) { s.table.bind(nil, few, yield) }
	serial = func(yield func([]byte) bool) { s.table.bind(slices.Compact(kept), many, yield) }
	return lasting, serial
}

// cut returns the record at a place, which is a chunk's number and an offset, and the size that it has before it is packed.
func (t *table) cut(place uint64) (key, value []byte, size int) {
	from := t.chunks[place>>32][uint32(place):]
	key, value, rest, _ := index.Cut(from)
	return key, value, len(from) - len(rest)
}

// fetch brings records into the processor's cache. Its loads depend on no branch, so they wait for memory together.
func (t *table) fetch(entries []index.Tag) {
	var sum byte
	for _, e := range entries {
		sum += t.chunks[e.Place>>32][uint32(e.Place)]
	}
	runtime.KeepAlive(sum)
}

// bind encodes hashes and then records, in order, starting another volume whenever one
// would pass 16 MiB. A longer record gets a volume to itself. Nothing makes no volume.
func (t *table) bind(kept []Hash, entries []index.Tag, yield func(volume []byte) (more bool)) {
	index.Sort(entries, make([]index.Tag, len(entries)), func(place uint64) []byte {
		key, _, _ := t.cut(place)
		return key
	})
	for len(kept)+len(entries) > 0 {
		hashes := min(len(kept), (volumeSize-headerSize)/hashSize)
		volume := make([]byte, 0, min(headerSize+t.size, volumeSize))
		volume = binary.BigEndian.AppendUint32(append(volume, magic...), uint32(hashes))
		for _, hash := range kept[:hashes] {
			volume = append(volume, hash[:]...)
		}
		kept = kept[hashes:]
		var packer index.Packer
		for size := len(volume); len(kept) == 0 && len(entries) > 0; entries = entries[1:] {
			if len(entries)%atOnce == 0 {
				t.fetch(entries[:atOnce])
			}
			key, value, more := t.cut(entries[0].Place)
			if size+more > volumeSize && size > headerSize {
				break
			}
			size += more
			volume = packer.Append(volume, key, value)
		}
		if !yield(volume) {
			return
		}
	}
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

// split unpacks a volume's records, and checks everything about the volume but their order.
func split(volume []byte) (kept [][32]byte, records []byte, err error) {
	if name := magic[:len(magic)-1]; len(volume) > len(name) && string(volume[:len(name)]) == name && volume[len(name)] != magic[len(name)] {
		return nil, nil, disk.UnknownFormat("it")
	}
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
	records, ok := index.Unpack(make([]byte, 0, 2*len(rest)), rest)
	if !ok {
		return nil, nil, errors.New("malformed record")
	}
	if len(volume)-len(rest)+len(records) > volumeSize {
		if _, _, more, _ := index.Cut(records); count > 0 || len(more) > 0 {
			return nil, nil, errors.New("too long")
		}
	}
	return kept, records, nil
}
