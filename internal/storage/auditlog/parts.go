package auditlog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// partLine begins a file that has only a later part of an audit log. The head before its first audit record follows, and then
// the rest of any other file. The chain leads from that head to the signed one, which so vouches for it.
const partLine = "korvane part 1\n"

// PartHeader returns what goes before the header of a file whose audit records follow a head.
func PartHeader(after Head) []byte {
	if after.AuditRecords == 0 {
		return nil
	}
	header := bytes.NewBufferString(partLine)
	_ = WriteChunk(header, after.Append(nil)) // A buffer never fails.
	return header.Bytes()
}

func (r *Reader) readStart() error {
	chunk, err := r.chunk()
	if err != nil {
		return err
	}
	r.head, err = wire.Parse(chunk, ReadHead)
	if err != nil || r.head.AuditRecords == 0 {
		return errors.New("its header is malformed")
	}
	return nil
}

// Join has a new Reader go on through later parts, which more opens in turn. It ends with the header of last, and more then gives io.EOF.
func (r *Reader) Join(last *Reader, more func() (*Reader, error)) error {
	if r.Salvage != nil {
		return errSalvagedMidway
	}
	r.SignedHead = last.SignedHead
	r.Salvage = last.Salvage
	r.more = more
	return nil
}

var errSalvagedMidway = errors.New("only the last part may be from one node's disk")

// endFile checks the end of a file, and turns to the next. It gives io.EOF after the last.
func (r *Reader) endFile() error {
	if r.head.SignedHead(r.net, r.fileEnd.Speaker()) != r.fileEnd {
		return errors.New("the audit records are not those that the signed head vouches for")
	}
	if _, err := r.from.ReadByte(); err == nil {
		return errors.New("there is more after the last audit record")
	} else if err != io.EOF || r.more == nil {
		return err
	}
	next, err := r.more()
	switch {
	case err == io.EOF && r.fileEnd != r.SignedHead.Claim:
		return errors.New("its last part has changed since it was opened")
	case err != nil:
		return err
	case next.head != r.head:
		return errors.New("the next part does not begin here: one is missing, or is of another history")
	case next.Salvage != nil && next.fileEnd != r.SignedHead.Claim:
		return errSalvagedMidway
	}
	r.from = next.from
	r.fileEnd = next.fileEnd
	return nil
}

// LocateBlobs tells where each blob lies in a file. It reads none of them and checks nothing, so the caller must check each against its hash.
func LocateBlobs(file io.ReaderAt, size int64, found func(blob protocol.Hash, offset int64, size int)) error {
	section := io.NewSectionReader(file, 0, size)
	from := bufio.NewReader(section)
	skip := func(length int) {
		if ahead := from.Buffered(); length > ahead {
			_, _ = section.Seek(int64(length-ahead), io.SeekCurrent) // It only adds.
			from.Reset(section)
		} else {
			_, _ = from.Discard(length) // It has so many.
		}
	}
	if err := skipHeader(from); err != nil {
		return err
	}
	for {
		if _, err := from.Peek(1); err == io.EOF {
			return nil
		}
		record, err := ReadChunk(from)
		if err != nil {
			return err
		}
		for _, blob := range readAuditRecord(wire.NewReader(record)).blobs {
			var length [4]byte
			if _, err := io.ReadFull(from, length[:]); err != nil {
				return ErrCutShort
			}
			offset, _ := section.Seek(0, io.SeekCurrent) // It only tells.
			size := int(min(binary.BigEndian.Uint32(length[:]), maxChunk))
			found(blob, offset-int64(from.Buffered()), size)
			skip(size)
		}
	}
}

func skipHeader(from *bufio.Reader) error {
	line, err := from.ReadString('\n')
	if line == partLine {
		if _, err := ReadChunk(from); err != nil {
			return err
		}
		line, err = from.ReadString('\n')
	}
	if err == nil {
		_, err = from.Discard(len(protocol.Hash{}))
	}
	if err == nil {
		_, err = ReadChunk(from)
	}
	if err == nil && line == salvagedLine {
		_, err = ReadChunk(from)
	}
	return err
}

// Series says which of a state machine's records are serial, with those of its audit log, as an archive is to be told.
func Series(stateMachine any) (series [256]uint8) {
	for key := range machine.SlotKeys {
		series[key] = machine.SlotSeries
	}
	series[KeyAuditRecord] = 1
	if dated, ok := stateMachine.(machine.Dated); ok {
		for _, key := range dated.Serials() {
			series[key] = 1
		}
	}
	return series
}
