package shards

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

func TestStorageQuotaRunsOutOnlyForBatchesThatAreNeverOrdered(t *testing.T) {
	ordered, now, number := map[protocol.Hash]bool{}, time.Unix(1, 0), 0
	c := newStorageQuota(1, func(_ int, batch protocol.Hash) bool { return ordered[batch] })
	send := func(count int, honest bool) (stored int) {
		for range count {
			number++
			batch := sha256.Sum256(fmt.Append(nil, number))
			if c.take(0, batch, 1<<20-batchOverhead, now) {
				stored++
				if !c.take(0, batch, 1<<20, now) {
					t.Fatal("a batch that is sent again is charged again")
				}
			}
			c.review(now)
			ordered[batch] = honest
		}
		return stored
	}
	if stored := send(40, false) + send(10_000, true); stored != 10_040 {
		t.Errorf("an origin that dropped 40 MB in a crash had %d of 10,040 batches stored", stored)
	}
	if stored := send(1000, false); stored != 24 {
		t.Errorf("a Byzantine node had %d more batches stored, want the 24 that make 64 MB", stored)
	}
	now = now.Add(2 * forgiveAfter)
	if stored := send(1000, false); stored != 64 {
		t.Errorf("after a long time a Byzantine node had %d batches stored, want 64", stored)
	}
}
