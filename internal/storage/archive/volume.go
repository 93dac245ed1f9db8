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
// It may run beside any other call. Each sequence serves once, and makes its volumes as they are asked for. Check Err afterwards.
func (s *Sealed) Volumes() (lasting, serial iter.Seq[[]byte]) {
	t := s.table
	kept := slices.Compact(slices.SortedFunc(slices.Values(t.kept), compareHashes))
	if t.overflow != nil {
		return t.bind(nil, t.merged(func(key []byte) bool { return !s.series.serial(key) })), t.bind(kept, t.merged(s.series.serial))
	}
	few, many := t.tags(s.series.serial)
	return t.bind(nil, t.inOrder(few)), t.bind(kept, t.inOrder(many))
}

// Err says why some records are missing from the volumes, if any are.
func (s *Sealed) Err() error { return s.table.overflow.failure() }

// tags divides the records that are in memory.
func (t *table) tags(usual func(key []byte) bool) (few, many []index.Tag) {
	many = make([]index.Tag, 0, t.count)
	for number, chunk := range t.chunks {
		for rest := chunk; len(rest) > 0; {
			e := index.Tag{Place: uint64(number)<<32 | uint64(len(chunk)-len(rest))}
			var key []byte
			key, _, rest, _ = index.Cut(rest)
			e.Prefix = index.PrefixOf(key)
			if usual(key) {
				many = append(many, e)
			} else {
				few = append(few, e)
			}
		}
	}
	return few, many
}

// cut returns the record at a place, which is a chunk's number and an offset.
func (t *table) cut(place uint64) (key, value []byte) {
	return t.record(slot{chunk: uint32(place >> 32), offset: uint32(place)})
}

// fetch brings records into the processor's cache. Its loads depend on no branch, so they wait for memory together.
func (t *table) fetch(entries []index.Tag) {
	var sum byte
	for _, e := range entries {
		sum += t.chunks[e.Place>>32][uint32(e.Place)]
	}
	runtime.KeepAlive(sum)
}

// inOrder sorts some records, and yields them.
func (t *table) inOrder(entries []index.Tag) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		index.Sort(entries, make([]index.Tag, len(entries)), func(place uint64) []byte {
			key, _ := t.cut(place)
			return key
		})
		for ; len(entries) > 0; entries = entries[1:] {
			if len(entries)%atOnce == 0 {
				t.fetch(entries[:atOnce])
			}
			if !yield(t.cut(entries[0].Place)) {
				return
			}
		}
	}
}

// bind encodes hashes and then sorted records, starting another volume whenever one
// would pass 16 MiB. A longer record gets a volume to itself. Nothing makes no volume.
func (t *table) bind(kept []Hash, records iter.Seq2[[]byte, []byte]) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var volume []byte
		var size int // as it would be unpacked
		var packer index.Packer
		begin := func(hashes []Hash) (more bool) {
			if volume != nil && !yield(volume) {
				return false
			}
			volume = make([]byte, 0, min(headerSize+t.size, volumeSize))
			volume = binary.BigEndian.AppendUint32(append(volume, magic...), uint32(len(hashes)))
			for _, hash := range hashes {
				volume = append(volume, hash[:]...)
			}
			size = len(volume)
			packer = index.Packer{}
			return true
		}
		for hashes := range slices.Chunk(kept, (volumeSize-headerSize)/hashSize) {
			if !begin(hashes) {
				return
			}
		}
		for key, value := range records {
			more := index.Size(key, value)
			if (volume == nil || size+more > volumeSize) && !begin(nil) {
				return
			}
			size += more
			volume = packer.Append(volume, key, value)
		}
		if volume != nil {
			yield(volume)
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
