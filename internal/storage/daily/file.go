package daily

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"path/filepath"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// An exported closing state's file is a title, and then chunks: the description with its attestation and the handovers that lead
// to its roster, the pieces of the checkpoint, and blobs, each after its hash.
const title = "korvane closing state 1\n"

// A Signed is a closing state for which a quorum of its group has signed.
type Signed struct {
	Closing
	Attestation protocol.Attestation
}

// Digest names the closing state, whoever has signed it.
func (s Signed) Digest() protocol.Hash { return s.Attestation.Claim.Root }

// BlobsPerCall is the most that a node sends in answer to one call.
const BlobsPerCall = 64

// A Source gives each of some blobs to take, in order, once it has checked them.
type Source func(blobs []protocol.Hash, take func(blob []byte) error) error

// Write writes the file of a closing state. It has all that the state has gained since some earlier contents.
// With none, and atHand, it has just what a node needs at hand: no archived day, but the blobs that the others keep.
func Write(w io.Writer, net *protocol.Network, s Signed, state State, earlier archive.Contents, atHand bool, source Source) error {
	out := bufio.NewWriterSize(w, 1<<20) // Flush has any error.
	_, _ = out.WriteString(title)
	_ = auditlog.WriteChunk(out, wire.AppendList(s.Attestation.Append(s.Append(nil)), net.HandoversAfter(0)[:s.Attestation.Epoch], protocol.Handover.Append))
	_ = WriteCheckpoint(out, state.Checkpoint)
	write := func(blob []byte) error {
		hash := sha256.Sum256(blob)
		_, _ = out.Write(binary.BigEndian.AppendUint32(nil, uint32(len(hash)+len(blob))))
		_, _ = out.Write(hash[:])
		_, err := out.Write(blob)
		return err
	}
	err := Walk(state.Contents, earlier, atHand, func(blobs []protocol.Hash, _ bool, take func([]byte) error) error {
		return source(blobs, func(blob []byte) error {
			if err := write(blob); err != nil {
				return err
			}
			return take(blob)
		})
	})
	if err != nil {
		return err
	}
	return out.Flush()
}

// Walk asks for the blobs that [Write] writes. Those that volumes keep are asked for apart, and called kept.
func Walk(contents, earlier archive.Contents, atHand bool, ask func(blobs []protocol.Hash, kept bool, take func([]byte) error) error) error {
	ignore := func([]byte) error { return nil }
	days, _, err := contents.Since(earlier, func(hash protocol.Hash) (list []byte, err error) {
		err = ask([]protocol.Hash{hash}, false, func(blob []byte) error {
			list = blob
			return nil
		})
		return list, err
	})
	if err != nil {
		return err
	}
	for _, day := range days {
		if err := ask(day.Lasting, false, ignore); err != nil {
			return err
		}
		if atHand && day.Date < contents.From {
			continue
		}
		var kept []protocol.Hash
		err := ask(day.SerialHashes(), false, func(volume []byte) error {
			if !atHand {
				return nil
			}
			more, err := archive.Kept(volume)
			kept = append(kept, more...)
			return err
		})
		if err == nil {
			err = ask(kept, true, ignore)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A ClosingFile is the file of an exported closing state.
type ClosingFile struct {
	File
	name auditlog.Name
}

// Signed reads the description, and verifies its signatures by the roster that it names. The network learns the rosters in the file.
func (f ClosingFile) Signed(net *protocol.Network) (s Signed, _ error) {
	err := f.read(net, &s, func(*bufio.Reader) error { return nil })
	return s, err
}

// State is Signed, with the checkpoint.
func (f ClosingFile) State(net *protocol.Network) (s Signed, state State, _ error) {
	err := f.read(net, &s, func(from *bufio.Reader) (err error) {
		state, err = s.ReadState(from)
		return err
	})
	return s, state, err
}

// Check is Signed, and also holds every other byte of the file against its hash.
func (f ClosingFile) Check(net *protocol.Network) (s Signed, _ error) {
	err := f.read(net, &s, func(from *bufio.Reader) error {
		_, err := s.ReadState(from)
		for err == nil {
			if _, err := from.Peek(1); err == io.EOF {
				return nil
			}
			var chunk []byte
			chunk, err = auditlog.ReadChunk(from)
			if sum := sha256.Sum256(chunk[min(len(chunk), sha256.Size):]); err == nil && !bytes.HasPrefix(chunk, sum[:]) {
				err = ErrDamaged
			}
		}
		return err
	})
	return s, err
}

func (f ClosingFile) read(net *protocol.Network, s *Signed, rest func(*bufio.Reader) error) error {
	file, err := vfs.Open(f.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	from := bufio.NewReader(file)
	*s, err = readHeader(from, net)
	if err == nil && (s.Name != f.name || s.Head.AuditRecords != f.After) {
		err = ErrDamaged
	}
	if err == nil {
		err = rest(from)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Base(f.Path), asDamage(err))
	}
	return nil
}

func readHeader(from *bufio.Reader, net *protocol.Network) (s Signed, _ error) {
	line := make([]byte, len(title))
	if _, err := io.ReadFull(from, line); err != nil {
		return s, err
	}
	chunk, err := auditlog.ReadChunk(from)
	if err != nil {
		return s, err
	}
	r := wire.NewReader(chunk)
	s.Closing = ReadClosing(r)
	s.Attestation = protocol.ReadAttestation(r)
	handovers := protocol.ReadHandovers(r)
	if string(line) != title || r.Done() != nil || s.Attestation.Claim != s.Claim(net) || len(handovers) != int(s.Attestation.Epoch) {
		return s, ErrDamaged
	}
	if err := net.Learn(handovers...); err != nil {
		return s, err
	}
	if err := net.Verify(s.Attestation); err != nil {
		return s, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return s, nil
}

// locateBlobs is [auditlog.LocateBlobs] for the file of a closing state.
func locateBlobs(file io.ReaderAt, size int64, found func(blob protocol.Hash, offset int64, size int)) error {
	header, err := auditlog.ReadChunk(io.NewSectionReader(file, int64(len(title)), size))
	if err != nil {
		return err
	}
	checkpoint := min(ReadClosing(wire.NewReader(header)).Size, uint64(size))
	pieces := (checkpoint + protocol.ChunkSize - 1) / protocol.ChunkSize
	for offset := int64(len(title)+4+len(header)) + int64(checkpoint+4*pieces); offset < size; {
		var start [4 + sha256.Size]byte
		if _, err := file.ReadAt(start[:], offset); err != nil {
			return err
		}
		length := int64(binary.BigEndian.Uint32(start[:]))
		if length < sha256.Size || offset+4+length > size {
			return ErrDamaged
		}
		found(protocol.Hash(start[4:]), offset+int64(len(start)), int(length-sha256.Size))
		offset = offset + 4 + length
	}
	return nil
}
