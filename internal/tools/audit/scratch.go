package audit

import (
	"errors"
	"os"
	"sync"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
)

// scratchBytes is how much of a state machine's records may gather in memory before it goes to disk.
const scratchBytes = 8 << 20

// A scratch is [machine.Records] in a temporary folder, so that a long history needs no more memory than a short one.
type scratch struct {
	// held is not embedded, or a new way to put records would pass by the sums.
	held    *archive.Archive
	dir     string
	failed  func(error)
	size    int
	writing sync.WaitGroup

	// opening is nil unless the audit began at a closing state, and past unless it goes on from a result.
	opening *opening
	past    *pastRecords
	// added is nil unless a closing state lies ahead, and fresh unless a result is to be left there.
	added *recordSum
	fresh *archive.Archive

	noteKey []byte
}

// Get implements machine.Records.
func (s *scratch) Get(key []byte) ([]byte, bool) {
	value, ok := s.held.Get(key)
	if !ok && s.opening != nil {
		return s.opening.Get(key)
	}
	return value, ok
}

// keyNote goes before the keys of the audit's own records, which so cannot meet a state machine's.
const keyNote = 0xff

// notes are the audit's own records, for Get and Put alone. One goroutine uses them at a time.
type notes struct{ *scratch }

func (r *replayedLog) notes() notes { return notes{scratch: r.records} }

func (n notes) keyOf(key []byte) []byte {
	n.noteKey = append(append(n.noteKey[:0], keyNote), key...)
	return n.noteKey
}

func (n notes) Get(key []byte) ([]byte, bool) {
	value, ok := n.held.Get(n.keyOf(key))
	if !ok && n.past != nil {
		return n.past.get(key, n.must)
	}
	return value, ok
}

func (n notes) Put(key, value []byte) {
	if n.fresh != nil {
		n.fresh.Put(datedKey(key), value)
	}
	n.recall(key, value)
}

// recall is Put for a record that a result has already.
func (n notes) recall(key, value []byte) { n.store(n.keyOf(key), value) }

// MayHave implements machine.Records.
func (s *scratch) MayHave(keys []byte, keySize int) []bool {
	maybe := s.held.MayHave(keys, keySize)
	if s.opening != nil {
		for i, earlier := range s.opening.MayHave(keys, keySize) {
			maybe[i] = maybe[i] || earlier
		}
	}
	return maybe
}

// must ends the whole audit if an earlier record could not be read, for which the state machine cannot wait.
func (s *scratch) must(err error) {
	if err != nil {
		s.failed(err)
		panic(blocked{error: errBlocked})
	}
}

func newScratch(failed func(error)) (*scratch, error) {
	dir, err := os.MkdirTemp("", "korvane-audit-")
	if err != nil {
		return nil, err
	}
	records, err := archive.Open(dir, failed)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return &scratch{held: records, dir: dir, failed: failed}, nil
}

// Put implements machine.Records.
func (s *scratch) Put(key, value []byte) {
	if s.added != nil {
		s.added.put(key, value)
	}
	s.store(key, value)
}

// store is Put for a record that no closing state and no result is to gain.
func (s *scratch) store(key, value []byte) {
	s.held.Put(key, value)
	s.size += len(key) + len(value)
	if s.size < scratchBytes {
		return
	}
	s.writing.Wait()
	sealed := s.held.Seal()
	s.size = 0
	s.writing.Go(func() {
		if err := s.held.Spill(sealed); err != nil {
			s.failed(err)
		}
	})
}

// Keep implements machine.Records. The export has the blobs.
func (s *scratch) Keep(blob [32]byte) {
	if s.added != nil {
		s.added.keep(blob)
	}
}

// KeepReadable implements machine.Records.
func (s *scratch) KeepReadable(blob [32]byte, beginning []byte) {
	s.Keep(blob)
	machine.PutPieces(pieces{scratch: s}, blob, beginning)
}

// pieces are the copies of blobs, which a node has no need of.
type pieces struct{ *scratch }

func (p pieces) Put(key, value []byte)         { p.store(key, value) }
func (p pieces) Get(key []byte) ([]byte, bool) { return p.held.Get(key) }

// Read implements machine.Records.
func (s *scratch) Read(e machine.Excerpt) []byte {
	if s.opening == nil || machine.HasPieces(pieces{scratch: s}, e.Blob) {
		return machine.ReadPieces(pieces{scratch: s}, e)
	}
	blob, err := s.opening.blob(e.Blob)
	s.must(err)
	return blob[e.Offset : e.Offset+e.Size]
}

func (s *scratch) remove() (err error) {
	s.writing.Wait()
	if s.opening != nil {
		err = s.opening.Close()
	}
	if s.fresh != nil {
		err = errors.Join(err, s.fresh.Close())
	}
	return errors.Join(err, s.past.close(), s.held.Close(), os.RemoveAll(s.dir))
}

// keyCertified begins the audit's own record of the verdict on a digest.
const keyCertified = 'C'

// A verdictBook has the verdict of every certificate in an audit log.
type verdictBook struct{ records *scratch }

func (b verdictBook) of(digest protocol.Hash) (protocol.Verdict, bool) {
	return machine.Lookup(notes{scratch: b.records}, append([]byte{keyCertified}, digest[:]...), func(r *wire.Reader) protocol.Verdict { return protocol.Verdict(r.Byte()) })
}

func (b verdictBook) note(c protocol.Certificate) {
	notes{scratch: b.records}.Put(append([]byte{keyCertified}, c.Digest[:]...), []byte{byte(c.Verdict)})
}
