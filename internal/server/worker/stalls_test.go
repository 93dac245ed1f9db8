package worker

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/placement"
)

func TestAShardThatLacksBlocksAndTakesNoneIsNotServed(t *testing.T) {
	var s stalls
	served := func(height, first, second uint64) uint64 {
		s.observe([]placement.ShardProgress{{Shard: 0, Applied: first}, {Shard: 1, Applied: second}}, height)
		return s.without(replica.ShardSet{0b11})[0]
	}
	story.Want(t, "while both are level", served(5, 5, 5), 0b11)
	story.Want(t, "while the log is at rest", served(5, 5, 5), 0b11)
	story.Want(t, "while one is behind and moving, and the other stands still", served(90, 6, 5), 0b01)
	story.Want(t, "once that one moves", served(90, 7, 6), 0b11)
}
