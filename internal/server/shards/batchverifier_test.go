package shards

import (
	"crypto/sha256"
	"log/slog"
	"strings"
	"testing"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// decline has a verifier look at a batch that it does not get as far as storing. It returns what
// the verifier logged, and whether it would look at the batch again.
func decline(t *testing.T, net *protocol.Network, d *batcher, data []byte) (logged string, again bool) {
	var log strings.Builder
	node := &replica.Node{Self: &replica.Self{Options: replica.Options{Config: &config.Node{Network: net}, Log: slog.New(slog.NewTextHandler(&log, nil))}}}
	seen, _ := simplelru.NewLRU[protocol.Hash, *protocol.Claim](1, nil)
	w := &batchVerifier{node: node, batchers: []*batcher{d}, origin: protocol.Council.Node(0), queue: make(chan arrival, 1), seen: seen}
	w.receive(data)
	story.Want(t, "the error", w.vouch(t.Context(), <-w.queue), nil)
	return log.String(), !seen.Contains(sha256.Sum256(data))
}

// A batch names the configuration version of its keys, so a former key's row may name a security that was listed since.
func TestABatchWithANameThatIsNotKnownYetIsLookedAtAgain(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	batch := intake.Batch{Header: intake.Header{Cycle: 1}, Rows: intake.SignedRows(w.Net, w.NewTrade("ada", "bob", "GILT", 1, 1))}
	batch.Rows[0].Security = protocol.Asset(len(w.Net.Securities) + 1)
	logged, again := decline(t, w.Net, nil, batch.Encode())
	story.Want(t, "the log, and whether it is looked at again", []any{logged, again}, []any{"", true})

	logged, again = decline(t, w.Net, nil, append(batch.Encode(), 0))
	story.Want(t, "the same of a malformed one", []any{strings.Contains(logged, "malformed batch"), again}, []any{true, false})
}

func TestAShardThatIsNotRestoredYetBlamesNoOriginForItsBudget(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards = 1 })
	batch := intake.Batch{Header: intake.Header{Cycle: 1}, Rows: intake.SignedRows(w.Net, w.NewTrade("ada", "bob", "GILT", 1, 1))}
	var d batcher
	d.lease.Store(new(lease))
	logged, again := decline(t, w.Net, &d, batch.Encode())
	story.Want(t, "the log, and whether it is looked at again", []any{logged, again}, []any{"", true})
}
