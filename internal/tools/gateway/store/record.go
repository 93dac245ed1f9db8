package store

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/crypto/chacha20poly1305"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// README.md and spec/seals.md have the bytes of a change and of its records.

// A writeKind says what becomes of a write if another copy of the folder is sealed first.
type writeKind byte

const (
	// A note can be worked out again. It is made again unless the other copy has changed one of its rows.
	note writeKind = iota
	// A setting is made again in any case, by its steps.
	setting
	// A decision is taken back, and its instructions go to the outbox.
	decision
)

// A write is the rows that one caller has changed.
type write struct {
	kind writeKind
	// id tells a backup that the folder of which it is a copy has already made the write again.
	id   [8]byte
	rows []rowChange
	// steps are a setting's, until it is sealed. Other copies need only its rows.
	steps []step
}

func (w *write) append(b []byte) []byte {
	return wire.AppendList(append(append(b, byte(w.kind)), w.id[:]...), w.rows, rowChange.append)
}

func readWrite(r *wire.Reader) *write {
	w := &write{kind: writeKind(r.UpTo(uint64(decision)))}
	copy(w.id[:], r.Take(len(w.id)))
	w.rows = wire.List(r, 3, readRowChange)
	return w
}

// A contents is what one commit has done.
type contents struct {
	// follows names the last line that the log had before. It shows a folder that a gateway with no journal has written meanwhile.
	follows string
	writes  []*write
}

const contentsFormat = 1

func (c contents) encode() []byte {
	return wire.AppendList(wire.AppendBytes([]byte{contentsFormat}, c.follows), c.writes, (*write).append)
}

func parseContents(encoded []byte) (contents, error) {
	c, err := wire.Parse(encoded, func(r *wire.Reader) contents {
		r.Require(r.Byte() == contentsFormat)
		return contents{
			follows: r.Text(),
			writes:  wire.List(r, 10, readWrite),
		}
	})
	if err != nil {
		return c, disk.UnknownFormat("a change in the gateway's journal")
	}
	return c, nil
}

// Neither can fail with these options.
var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
		return d
	})
)

func (tx *Tx) addJournalKey() {
	key := make([]byte, chacha20poly1305.KeySize)
	rand.Read(key)
	tx.run("INSERT OR IGNORE INTO settings VALUES ('journal_key', ?)", key)
}

// journalCipher returns nil after an error.
func (tx *Tx) journalCipher() (c cipher.AEAD) {
	var key []byte
	tx.get("SELECT value FROM settings WHERE name = 'journal_key'", nil, &key)
	if tx.err == nil {
		c, tx.err = chacha20poly1305.NewX(key)
	}
	return c
}

// partSize leaves room for a record's header, nonce and tag.
const partSize = protocol.MaxRecordBytes - 256

// encrypt returns the records of a change, of which the first has a given number, and the change.
func encrypt(c cipher.AEAD, first protocol.GatewayRecord, what contents) (records [][]byte, change protocol.FolderChange) {
	packed, next := packer().EncodeAll(what.encode(), nil), first
	for part := range slices.Chunk(packed, partSize) {
		header, nonce := next.Append(nil), make([]byte, c.NonceSize())
		rand.Read(nonce)
		more := (len(records)+1)*partSize < len(packed)
		record := c.Seal(slices.Concat(header, nonce), nonce, append(wire.AppendBool(nil, more), part...), header)
		records = append(records, record)
		change = protocol.FolderChange{Number: next.Number, Name: sha256.Sum256(record)}
		next.Parent = change
		next.Number++
	}
	return records, change
}

// A link is a change that another copy has made.
type link struct {
	parent, change protocol.FolderChange
	contents
}

// decrypt takes records that follow each other, and begin a change. It also returns those at the end that are only part of one.
func decrypt(c cipher.AEAD, records [][]byte) (links []link, rest [][]byte, _ error) {
	var packed []byte
	var parent protocol.FolderChange
	for _, encoded := range records {
		record, change, err := protocol.ParseGatewayRecord(encoded)
		if err != nil || len(record.Contents) < c.NonceSize() {
			return nil, nil, ErrDiverged
		}
		part, err := c.Open(nil, record.Contents[:c.NonceSize()], record.Contents[c.NonceSize():], encoded[:len(encoded)-len(record.Contents)])
		if err != nil || len(part) == 0 {
			return nil, nil, ErrDiverged
		}
		if rest == nil {
			parent = record.Parent
		}
		packed = append(packed, part[1:]...)
		rest = append(rest, encoded)
		if part[0] != 0 {
			continue
		}
		plain, err := unpacker().DecodeAll(packed, nil)
		if err != nil {
			return nil, nil, errors.Join(ErrDiverged, err)
		}
		what, err := parseContents(plain)
		if err != nil {
			return nil, nil, err
		}
		links = append(links, link{parent: parent, change: change, contents: what})
		packed = nil
		rest = nil
	}
	return links, rest, nil
}
