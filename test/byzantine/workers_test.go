//go:build long

package byzantine

import (
	"context"
	"errors"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestByzantineWorkersChangeNothing(t *testing.T) {
	t.Parallel()
	for name, p := range map[string]plot{
		"other answers and bad batches": {shards: 2, workers: 1, roles: []role{
			{nodes: authorities, attacks: "answers shards", told: "other-answers second-shard altered-row", exposedAt: atCouncil},
		}},
		"false routes and noise": {workers: 2, roles: []role{
			{nodes: authorities, attacks: "routes noise", told: "false-routes noise"},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p.play(t, harness.Workload(t, generate.Messy, nil))
		})
	}
}

// The victim's council process must take a shard's contribution from its peers, and two of them answer
// first, alike and wrongly. If it believed them it would contradict its group, and stop.
func TestAWrongShareIsNotBelieved(t *testing.T) {
	t.Parallel()
	victim := protocol.Council.Node(protocol.Authorities - 1)
	plot{
		workers: 2,
		roles:   []role{{nodes: authorities, attacks: "shares", told: "wrong-share-hash wrong-share"}},
		during: func(ctx context.Context, s *replay.Stage) error {
			worker, err := s.Local.Process(config.WorkerID{Node: victim, Worker: 1})
			if err != nil {
				return err
			}
			if err := worker.Kill(); err != nil {
				return err
			}
			c := client.New(s.Network)
			defer c.Close()
			last := s.Network.Due(time.Now()) + 4
			for ctx.Err() == nil {
				if info, err := c.UnconfirmedInfo(ctx, victim); err == nil && info.SettledCycle >= last {
					return nil
				}
				time.Sleep(50 * time.Millisecond)
			}
			return errors.New("the victim did not settle without its worker")
		},
	}.play(t, harness.Workload(t, generate.Messy, nil))
}
