package replica

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// genuineRows returns an entry of well-signed requests, and the same parsed.
func genuineRows(c *cast.Cast, count int) ([]byte, machine.Entry) {
	var e machine.Entry
	for i := range count {
		row := c.Request(protocol.Request{Action: protocol.Margin, ID: fmt.Sprint(i), Member: "ada", Beneficiary: "bob", Asset: protocol.CashName, Amount: 1})
		e.Items = append(e.Items, row.Append(nil))
	}
	return e.Encode(), e
}

// forward reports whether a node lets a peer's entry into its pool.
func forward(n *Node, peer int, entry []byte) bool {
	var taken atomic.Bool
	n.screen(peer, entry, func() { taken.Store(true) })
	synctest.Wait()
	return taken.Load()
}

// Rows whose signer has spent its quota are genuine, get no answer, and can be forwarded for ever.
func TestAPeerCannotKeepBlocksFullOfEntriesWithNoEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cast.New()
		n := lonely(t, c).node
		entry, _ := genuineRows(c, machine.MaxRows)
		const seconds = 10
		taken := 0
		for range 20 * seconds {
			if forward(n, 1, entry) {
				taken += len(entry)
			}
			time.Sleep(time.Second / 20)
		}
		if taken == 0 || taken > maxForwardAllowance+seconds*forwardBytesPerSecond {
			t.Errorf("%d bytes were taken in %d s", taken, seconds)
		}
		story.Want(t, "the peer is counted", n.forwarders.byPeer[1].refused > 0, true)
		story.Want(t, "another peer's rows", forward(n, 2, entry), true)
		story.Want(t, "the same peer's cut", forward(n, 1, c.Entry(cast.Cut(1))), true)
		time.Sleep(time.Minute)
		story.Want(t, "the same peer's rows a minute later", forward(n, 1, entry), true)
	})
}

func TestAProposerThatOrdersCopiesFirstCannotSpendAForwardersAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cast.New()
		n := lonely(t, c).node
		_, merged := genuineRows(c, machine.MaxRows)
		for range 2 * maxForwardAllowance / forwardCost(merged) {
			for i := 0; i < len(merged.Items); i += 64 {
				if !forward(n, 1, machine.Entry{Items: merged.Items[i : i+64]}.Encode()) {
					t.Fatal("an honest peer's entry was refused")
				}
			}
			n.forwarders.repay([]machine.Entry{merged})
		}
	})
}

// slowRecords is a role whose look-ups wait until it is closed.
type slowRecords struct {
	noRole
	released chan struct{}
}

func (s slowRecords) Answered([]byte) bool {
	<-s.released
	return false
}

// The link's reader carries the peer's votes, and the peer is charged for its time.
func TestMembersRowsAreNotCheckedOnTheLinkOfTheirForwarder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cast.New()
		n := lonely(t, c).node
		role := slowRecords{released: make(chan struct{})}
		n.role = role
		entry, _ := genuineRows(c, 1)
		var returned, taken atomic.Bool
		go func() {
			n.screen(1, entry, func() { taken.Store(true) })
			returned.Store(true)
		}()
		synctest.Wait()
		story.Want(t, "the reader goes on", returned.Load(), true)
		close(role.released)
		synctest.Wait()
		story.Want(t, "the entry is taken", taken.Load(), true)
	})
}

// An honest peer spends its allowance whenever members send rows faster than the log applies them.
func TestAPeerIsNotAccusedOfForwardingTooMuch(t *testing.T) {
	var log strings.Builder
	all := forwarders{Self: &Self{Options: Options{Log: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))}}}
	for range 3 {
		all.accept(1, maxForwardAllowance, func() {})
	}
	story.Want(t, "entries refused, and warnings", []any{all.byPeer[1].refused, log.String()}, []any{uint64(2), ""})
}

// overQuota begins the rows on which a counter has no effect.
const overQuota = "over its quota"

// Each node keeps its own allowance for a peer, so a liar can afford to send a row with no effect to every proposer in its turn.
func TestRowsWithNoEffectCannotHaveBlocksBegunAtFullSpeed(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const blocks, pace = 4 * fruitlessBlocks, 40 * time.Millisecond
		replicas := runTitleNet(t, cast.New(), newMemoryLinks())
		time.Sleep(time.Minute)
		order := func(name string) time.Duration {
			began := time.Now()
			for i := range blocks {
				next := replicas[0].counter.applied.Load() + 1
				entry := machine.Entry{Items: [][]byte{fmt.Append(nil, name, i)}}.Encode()
				for _, r := range replicas {
					must(0, r.Orderer.log.Submit(entry, true))
				}
				for _, r := range replicas {
					must(0, r.counter.applied.Await(t.Context(), next))
				}
			}
			return time.Since(began)
		}
		if took := order("good"); took > blocks/4*pace {
			t.Errorf("%d blocks of good rows took %v", blocks, took)
		}
		if took := order(overQuota); took < blocks/2*pace {
			t.Errorf("%d blocks of rows with no effect took %v", blocks, took)
		}
		if took := order("good again"); took > blocks/2*pace {
			t.Errorf("afterwards, %d blocks of good rows took %v", blocks, took)
		}
	})
}
