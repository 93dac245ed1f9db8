package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/replica/transport"
)

// narrowLink is honest peers that all have one holder's checkpoints, behind a link that all their replies share.
type narrowLink struct {
	transport.Network
	holder *Followers
	mbit   float64
	line   chan struct{}
}

func (narrowLink) Alive(int) bool { return true }

func (l narrowLink) Call(ctx context.Context, _ int, topic transport.Topic, request []byte) ([]byte, error) {
	if topic == TopicOffers {
		return l.holder.serveOffers(request)
	}
	reply, err := l.holder.serveCheckpoint(0, request)
	for left := len(reply); left > 0 && ctx.Err() == nil; left -= transport.ChunkSize {
		l.line <- struct{}{}
		idle.For(ctx, time.Duration(float64(min(left, transport.ChunkSize))*8/l.mbit*float64(time.Microsecond)))
		<-l.line
		transport.Progress(ctx)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return reply, err
}

// A slow link may only make a rebuild slower. A Byzantine proposer can make a checkpoint due every ten seconds, with junk alone.
// The state does not change meanwhile, so all the chunks but the first stay the same.
func TestACheckpointArrivesThoughNewOnesKeepFallingDue(t *testing.T) {
	const size, mbit, patience = 24 << 20, 5, 4 * time.Minute
	for _, every := range []time.Duration{time.Hour, 10 * time.Second} {
		t.Run("every "+every.String(), func(t *testing.T) {
			holder, c, snapshot := openCheckpointsIn(t, t.TempDir()), openCheckpointsIn(t, t.TempDir()), noise(size)
			synctest.Test(t, func(t *testing.T) {
				c.self.Links = narrowLink{holder: holder.followers, mbit: mbit, line: make(chan struct{}, 1)}
				ctx, stop := context.WithTimeout(t.Context(), patience)
				defer synctest.Wait()
				defer stop()
				go func() {
					for height := uint64(1000); ctx.Err() == nil; height++ {
						must(0, holder.write(checkpoint{height: height, snapshot: snapshot}))
						idle.For(ctx, every)
					}
				}()
				synctest.Wait()
				began, tries := time.Now(), 0
				for ; ctx.Err() == nil; idle.For(ctx, RetryInterval) {
					tries++
					if o, holders := c.agreed(ctx); c.download(ctx, o, holders) != nil {
						t.Logf("it took %v", time.Since(began).Round(time.Second))
						return
					}
				}
				t.Errorf("%d MiB need 40 s on this link, but no checkpoint has arrived after %v and %d tries", size>>20, patience, tries)
			})
		})
	}
}

func TestAPeerKeepsOnlySoManyCheckpointsAndOnlyWhileItReads(t *testing.T) {
	c := openCheckpointsIn(t, t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		var all []*loan
		for height := uint64(1); height <= 10; height++ {
			must(0, c.write(checkpoint{height: height, snapshot: []byte("state")}))
			all = append(all, must(c.lend(1, height)))
		}
		open := func() (count int) {
			for _, l := range all {
				if _, err := l.part(1); err == nil {
					count++
				}
			}
			return count
		}
		if got := open(); got != loansPerPeer {
			t.Errorf("one peer keeps %d checkpoints", got)
		}
		time.Sleep(loanLifetime + time.Second)
		if got := open(); got != 0 {
			t.Errorf("%d checkpoints are kept for a peer that no longer reads", got)
		}
	})
}
