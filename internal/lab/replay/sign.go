package replay

import (
	"context"
	"runtime"
	"slices"
	"time"

	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const (
	// sheetRows is how many rows one core signs at a time.
	sheetRows = 256

	// A local cluster shares the cores, so nearly any workload is signed before its clock starts, in up to 8 GB.
	// Elsewhere a driver signs as it goes, and keeps far enough ahead to ride out a burst.
	aheadOfLocal, aheadOfRunning = 60 << 20, 1 << 20
)

// A signed is a row with its signatures. It has no pointers, so the collector never scans a day of them.
type signed struct {
	index         int32 // into the workload's trades
	apart         bool  // says that each signature is on that party's own side
	buyer, seller edsig.Signature
}

// A sheet is a run of this driver's rows. They may be read once ready is closed.
type sheet struct {
	rows  []signed
	err   error
	ready chan struct{}
}

// A signer signs this driver's rows in order, and stays a bounded number of them ahead of the sender.
type signer struct {
	sheets chan *sheet
	left   []signed // what remains of the sheet that was taken last
}

// estimateSigning returns how long startSigning will take. It signs a sample of the
// rows on all cores, and throws those signatures away.
func (r *replay) estimateSigning() (time.Duration, error) {
	ahead, cores := min(r.ahead, len(r.share)), runtime.GOMAXPROCS(0)
	sample := min(ahead, 4*sheetRows*cores)
	if sample == 0 {
		return 0, nil
	}
	began := time.Now()
	err := inParallel(context.Background(), sample, sheetRows, cores, func(_ context.Context, from, to int) error {
		for _, index := range r.share[from:to] {
			if err := r.signTrade(&signed{index: index}); err != nil {
				return err
			}
		}
		return nil
	})
	return time.Since(began) / time.Duration(sample) * time.Duration(ahead+len(r.events)), err
}

// startSigning signs the events and the first rows. It goes on with the other rows until the context ends.
func (r *replay) startSigning(ctx context.Context) error {
	ahead := min(r.ahead, len(r.share))
	r.signer.sheets = make(chan *sheet, (ahead+sheetRows-1)/sheetRows)
	s, jobs := r.step("Signing", ahead+len(r.events)), make(chan *sheet)
	go func() {
		defer close(jobs)
		defer close(r.signer.sheets)
		for indexes := range slices.Chunk(r.share, sheetRows) {
			next := &sheet{rows: make([]signed, len(indexes)), ready: make(chan struct{})}
			for i, index := range indexes {
				next.rows[i].index = index
			}
			select {
			case r.signer.sheets <- next:
				jobs <- next
			case <-ctx.Done():
				return
			}
		}
	}()
	for range runtime.GOMAXPROCS(0) {
		go func() {
			for job := range jobs {
				for i := 0; i < len(job.rows) && job.err == nil; i++ {
					job.err = r.signTrade(&job.rows[i])
				}
				s.done.Add(int64(len(job.rows)))
				close(job.ready)
			}
		}()
	}
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		err := inParallel(ctx, len(r.events), sheetRows, runtime.GOMAXPROCS(0), func(_ context.Context, from, to int) (err error) {
			for i := from; i < to && err == nil; i++ {
				err = r.signEvent(i)
			}
			s.done.Add(int64(to - from))
			return err
		})
		if err != nil {
			return err
		}
		return until(ctx, func() (bool, error) { return s.done.Load() >= int64(s.total), nil })
	})
}

// take returns the next n rows, of which there must be as many left, once they are signed.
func (s *signer) take(ctx context.Context, n int) ([]*signed, error) {
	rows := make([]*signed, 0, n)
	for len(rows) < n {
		if len(s.left) == 0 {
			next, ok := <-s.sheets
			if !ok {
				return nil, context.Cause(ctx)
			}
			<-next.ready
			if next.err != nil {
				return nil, next.err
			}
			s.left = next.rows
		}
		some := min(n-len(rows), len(s.left))
		for i := range some {
			rows = append(rows, &s.left[i])
		}
		s.left = s.left[some:]
	}
	return rows, nil
}

func (r *replay) signTrade(row *signed) (err error) {
	t := &r.w.Trades[row.index]
	if r.venueOf(t) != noVenue {
		return nil // The venue signs each bundle as it is sent.
	}
	o, carriable := r.obligation(row)
	if carriable && r.goesApart(row.index, &o) {
		return r.signSides(row, &o)
	}
	digest := r.Network.ObligationDigest(&o)
	row.buyer, err = r.signAs(t.Buyer, digest)
	if err != nil {
		return err
	}
	row.seller, err = r.signAs(t.Seller, digest)
	if err != nil {
		return err
	}
	if t.BadSignature {
		damage([]*edsig.Signature{&row.buyer, &row.seller}[row.index%2])
	}
	return nil
}

// damage leaves a signature well formed, so that only the curve equation can tell.
func damage(signature *edsig.Signature) { signature[32] ^= 1 }

// signAs returns no signature for somebody who is no member, and so has no key.
func (r *replay) signAs(m workload.Member, digest protocol.Hash) (edsig.Signature, error) {
	if m < 0 {
		return edsig.Signature{}, nil
	}
	return r.memberKeys[m].Sign(digest)
}
