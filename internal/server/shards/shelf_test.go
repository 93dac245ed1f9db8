package shards

import (
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestAFullShelfKeepsItsOldestBatchesUntilTheyAreStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s shelf
		put := func(name byte) { s.put(protocol.Hash{name}, new(intake.Prepared), shelvedBytes/5, 2) }
		has := func(name byte) bool { return s.take(protocol.Hash{name}) != nil }
		for name := range byte(3) {
			put(name)
		}
		story.Want(t, "what a shelf with room for two gives", []bool{has(2), has(1), has(1)}, []bool{false, true, false})
		time.Sleep(shelvedFor)
		put(3)
		put(4)
		story.Want(t, "what it gives later", []bool{has(0), has(3), has(4)}, []bool{false, true, true})
		story.Want(t, "the bytes on an empty shelf", s.bytes, 0)
	})
}

// A batch of one row is enough, since its origin need never have it ordered.
func TestOneOriginCannotKeepTheOthersOffAShelf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 12
		var s shelf
		put := func(origin, count int) {
			for i := range count {
				batch := new(intake.Prepared)
				batch.Origin = origin
				s.put(protocol.Hash{byte(origin), byte(i)}, batch, shelvedBytes/room-preparedBatchBytes, 1)
			}
		}
		kept := func(origin byte) (numbers []int) {
			for i := range 2 * room {
				if s.take(protocol.Hash{origin, byte(i)}) != nil {
					numbers = append(numbers, i)
				}
			}
			return numbers
		}
		put(6, 2*room)
		put(0, 2)
		put(1, 2*room)
		story.Want(t, "what each origin has there", [][]int{kept(6), kept(0), kept(1)}, [][]int{{0, 1, 2, 3, 4}, {0, 1}, {0, 1, 2, 3, 4}})
		story.Want(t, "the bytes on an empty shelf", s.bytes, 0)
	})
}
