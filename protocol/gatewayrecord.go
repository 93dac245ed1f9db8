package protocol

import (
	"crypto/sha256"

	"korvane.example/korvane/internal/base/wire"
)

const (
	// MaxRecordBytes is the longest record of a gateway's journal. A longer change takes several.
	MaxRecordBytes = 256 << 10
	// MaxRecordPage is the most bytes of such records in one call or answer.
	MaxRecordPage = 1 << 20
	// MaxRecordsPerPage is the most of them in one call or answer.
	MaxRecordsPerPage = 1024
	// RecordDays is how many days an authority keeps such a record, unless the firm has used up its room.
	RecordDays = 7
)

// A GatewayRecord is one link of a gateway folder's journal. Its hash is the name of its change, so a seal vouches for all the records before it.
// Authorities keep records beside the log, and cannot read their contents.
type GatewayRecord struct {
	Folder FolderID
	Parent FolderChange
	// Number is above the parent's.
	Number   uint64
	Contents []byte
}

// Append appends the record's encoding.
func (r GatewayRecord) Append(b []byte) []byte {
	return append(wire.AppendUint(r.Parent.Append(append(b, r.Folder[:]...)), r.Number), r.Contents...)
}

// ParseGatewayRecord undoes Append, and also returns the change that the record makes.
func ParseGatewayRecord(encoded []byte) (GatewayRecord, FolderChange, error) {
	record, err := wire.Parse(encoded, func(r *wire.Reader) GatewayRecord {
		record := GatewayRecord{
			Folder: ReadFolderID(r),
			Parent: ReadFolderChange(r),
			Number: r.Uint(),
		}
		record.Contents = r.Take(r.Len())
		r.Require(record.Number > record.Parent.Number && len(encoded) <= MaxRecordBytes)
		return record
	})
	return record, FolderChange{Number: record.Number, Name: sha256.Sum256(encoded)}, err
}

// RecordsInPage returns how many of some encoded records, from the first, fit in one call or answer.
func RecordsInPage(records [][]byte) int {
	var size int
	for i, record := range records {
		size += len(record)
		if size > MaxRecordPage || i == MaxRecordsPerPage {
			return i
		}
	}
	return len(records)
}
