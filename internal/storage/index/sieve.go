package index

import (
	"context"
	"errors"
	"hash/maphash"
	"runtime"
	"sync/atomic"
)

// A sieve is one Bloom filter in memory over the keys of all the runs. It lets MayHave pass over nearly every new key after
// reading one word, where the runs' own filters cost a cache miss each, and their false hits a read of the disk.
// A key's four bits lie in one word. With a byte for each key, one new key in thirty gets through to the runs' filters.
type sieve []atomic.Uint64

const (
	// An index with fewer keys has so few runs that it needs no sieve.
	fewestSieved = 1 << 18
	// A sieve that has less than a byte for each key is replaced by one four times as large, up to mostSieveBytes. That one
	// lets ever more keys through, so a day of over 130 million records in one index costs time and no more memory.
	leastSieveBytes, mostSieveBytes = 2 << 20, 128 << 20
	// atOnce is how many places in memory are asked for together.
	atOnce = 32
)

// sieveSeed is secret, because members choose keys.
var sieveSeed = maphash.MakeSeed()

func sieveHash(key []byte) uint64 { return maphash.Bytes(sieveSeed, key) }

func (s sieve) word(hash uint64) *atomic.Uint64 { return &s[hash>>32&uint64(len(s)-1)] }

func sieveBits(hash uint64) uint64 {
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// add takes the keys of well-formed records.
func (s sieve) add(records []byte) {
	var hashes [atOnce]uint64
	for len(records) > 0 {
		count := 0
		for ; count < atOnce && len(records) > 0; count++ {
			var key []byte
			key, _, records, _ = Cut(records)
			hashes[count] = sieveHash(key)
		}
		var fetched uint64
		for _, hash := range hashes[:count] {
			fetched |= s.word(hash).Load() // These wait for memory together, which the writes below cannot.
		}
		runtime.KeepAlive(fetched)
		for _, hash := range hashes[:count] {
			s.word(hash).Or(sieveBits(hash))
		}
	}
}

// sift calls visit with the number of each key that the sieve may have. Without a sieve, that is every key.
func (s sieve) sift(keys []byte, keySize int, visit func(number int)) {
	var hashes, words [atOnce]uint64
	for first, all := 0, len(keys)/keySize; first < all; first += atOnce {
		count := min(atOnce, all-first)
		if s != nil {
			for i := range count {
				hashes[i] = sieveHash(keys[(first+i)*keySize:][:keySize])
			}
			for i, hash := range hashes[:count] {
				words[i] = s.word(hash).Load()
			}
		}
		for i := range count {
			if s == nil || sieveBits(hashes[i])&^words[i] == 0 {
				visit(first + i)
			}
		}
	}
}

// KeepSieve makes MayHave quick in a large index, for one to four bytes of memory a key. Call it after each Add. If the index has
// no sieve or has outgrown it, one is filled from the runs in the background. No answer of Get depends on that.
func (x *Index) KeepSieve() {
	x.writing.Lock() // So each addition is either among the runs that are read, or knows of the new sieve.
	defer x.writing.Unlock()
	x.mu.Lock()
	defer x.mu.Unlock()
	var keys int64
	for _, r := range x.runs {
		keys += r.trailer.Keys
	}
	size := int64(leastSieveBytes)
	for size < min(keys, mostSieveBytes) {
		size *= 4
	}
	if keys < fewestSieved || size <= 8*int64(len(x.sieve)) || x.filling != nil || x.err != nil || x.ctx.Err() != nil {
		return
	}
	// A merge may remove these runs meanwhile, so they are opened again.
	var runs []*run
	for _, r := range x.runs {
		again, err := openRun(x.dir, r.span)
		if err != nil {
			x.endFilling(runs, err)
			return
		}
		runs = append(runs, again)
	}
	ctx, stop := context.WithCancel(x.ctx)
	filling := make(sieve, size/8)
	x.filling = filling
	x.stopFilling = stop
	x.merges.Go(func() {
		defer stop()
		err := filling.fill(ctx, runs)
		x.mu.Lock()
		defer x.mu.Unlock()
		x.filling = nil
		if err == nil && ctx.Err() == nil {
			x.sieve = filling
		}
		x.endFilling(runs, err)
	})
}

// fill stops early if ctx ends.
func (s sieve) fill(ctx context.Context, runs []*run) error {
	for _, r := range runs {
		for next := r.blocks(); ctx.Err() == nil; {
			records, err := next()
			if err != nil {
				return err
			}
			if len(records) == 0 {
				break
			}
			s.add(records)
		}
	}
	return nil
}

// endFilling closes the runs that were read, and reports a failure as that of a merge is. It needs x.mu.
func (x *Index) endFilling(runs []*run, err error) {
	for _, r := range runs {
		err = errors.Join(err, r.close())
	}
	if err != nil && x.ctx.Err() == nil {
		go x.mergeFailed(x.fail(err))
	}
}

// DropSieve frees the memory that KeepSieve has taken.
func (x *Index) DropSieve() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.sieve = nil
	if x.filling != nil {
		x.stopFilling()
	}
}

// addToSieves needs x.writing, and must come before the records can be found in a run.
func (x *Index) addToSieves(batches [][]byte) {
	x.mu.RLock()
	sieves := [...]sieve{x.sieve, x.filling}
	x.mu.RUnlock()
	for _, s := range sieves {
		for _, batch := range batches {
			if s != nil {
				s.add(batch)
			}
		}
	}
}
