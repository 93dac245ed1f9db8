package replica

import (
	"context"
	"errors"
	"fmt"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
)

// records is the [machine.Records] of a follower: its archive, and the blobs that the archive keeps.
type records struct {
	*archive.Archive
	fetcher *Fetcher
}

func (c *checkpoints) records() records { return records{Archive: c.archive, fetcher: c.fetcher} }

// KeepReadable implements machine.Records. The follower has stored the blob before it applies the block.
func (r records) KeepReadable(blob protocol.Hash, _ []byte) { r.Keep(blob) }

// Read implements machine.Records. If the blob is damaged or is not on this disk, it waits for a good copy.
func (r records) Read(e machine.Excerpt) []byte {
	if data, ok := r.fetcher.Blobs.Excerpt(e.Blob, e.Offset, e.Size, e.Intact); ok {
		return data
	}
	whole, err := r.Fetch(e.Blob)
	if err == nil && e.Recurring {
		err = r.fetcher.put(whole) // This does nothing unless it came from cold storage.
	}
	if errors.Is(err, context.Canceled) {
		select {} // The process is about to exit, and no answer is better than a false one.
	} else if err != nil {
		err = fmt.Errorf("reading blob %x: %w", e.Blob, err)
		r.fetcher.Fatal(err)
		select {}
	}
	return whole[e.Offset : e.Offset+e.Size]
}
