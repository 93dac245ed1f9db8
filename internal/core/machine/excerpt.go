package machine

import (
	"encoding/binary"
	"fmt"
	"slices"

	"korvane.example/korvane/protocol"
)

// An Excerpt names a stretch of the beginning of a blob that was given to [Records.KeepReadable].
type Excerpt struct {
	Blob         protocol.Hash
	Offset, Size int
	// Intact tells the right bytes from damaged ones, which the blob's hash could do only if all of it were read.
	Intact func([]byte) bool
	// Recurring says that Apply may ask for more of this blob, so it does not belong in cold storage.
	Recurring bool
}

// pieceSize is how much of a blob's beginning goes in one record, where there is no store of blobs.
const pieceSize = 4096

func pieceKey(blob protocol.Hash, piece int) []byte {
	return binary.BigEndian.AppendUint32(append([]byte{keyPiece}, blob[:]...), uint32(piece))
}

// PutPieces is KeepReadable for records that have no store of blobs beside them. It copies the beginning into records.
func PutPieces(records Records, blob protocol.Hash, beginning []byte) {
	piece := 0
	for data := range slices.Chunk(beginning, pieceSize) {
		records.Put(pieceKey(blob, piece), data)
		piece++
	}
}

// HasPieces reports whether PutPieces has copied any of a blob.
func HasPieces(records Records, blob protocol.Hash) bool {
	_, ok := records.Get(pieceKey(blob, 0))
	return ok
}

// ReadPieces is Read for what PutPieces has copied.
func ReadPieces(records Records, e Excerpt) []byte {
	data := make([]byte, 0, e.Size)
	for len(data) < e.Size {
		at := e.Offset + len(data)
		piece, _ := records.Get(pieceKey(e.Blob, at/pieceSize))
		if len(piece) <= at%pieceSize {
			panic(fmt.Sprintf("byte %d of blob %x was not kept", at, e.Blob))
		}
		piece = piece[at%pieceSize:]
		data = append(data, piece[:min(len(piece), e.Size-len(data))]...)
	}
	if !e.Intact(data) {
		panic(fmt.Sprintf("the %d bytes from %d of blob %x are not those that were kept", e.Size, e.Offset, e.Blob))
	}
	return data
}
