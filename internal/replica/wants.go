package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"korvane.example/korvane/protocol"
)

const (
	// A scrub goes on without a blob once the peers have given nothing for leastPatience. That doubles whenever it proves to have been too short.
	leastPatience, maxDoublings = time.Second, 6
	// wantsAskedEvery is how often the peers are asked again, for a sample of at most maxWants blobs.
	wantsAskedEvery, maxWants = time.Second, 1 << 14
)

var errNobodyGives = errors.New("no peer gives a blob")

// A wantList has blobs that a scrub's round went on without, so that what is lost everywhere does not keep the rest from being repaired.
// Their holders may only be away or slow, so the scrub keeps asking, and begins another round when one turns up.
type wantList struct {
	hashes    []protocol.Hash
	doublings int
}

func (w *wantList) patience() time.Duration { return leastPatience << w.doublings }

func (w *wantList) add(hashes []protocol.Hash) {
	for _, hash := range hashes {
		if len(w.hashes) < maxWants {
			w.hashes = append(w.hashes, hash)
		} else {
			w.hashes[rand.N(maxWants)] = hash
		}
	}
}

// untilAsking returns nil if nothing is wanted.
func (w *wantList) untilAsking() <-chan time.Time {
	if len(w.hashes) == 0 {
		return nil
	}
	return time.After(wantsAskedEvery)
}

// turnedUp asks the peers once for the next few blobs, and reports whether they gave any.
func (w *wantList) turnedUp(ctx context.Context, f *Fetcher) bool {
	some := w.hashes[:min(len(w.hashes), blobsPerCall)]
	if len(some) == 0 {
		return false
	}
	w.hashes = append(w.hashes[len(some):], some...)
	left, _ := f.fetchBlobs(ctx, func(...[]byte) error { return nil }, some, bulkTimeout) // It fails only once ctx has ended.
	if len(left) == len(some) {
		return false
	}
	w.doublings = min(w.doublings+1, maxDoublings)
	return true
}
