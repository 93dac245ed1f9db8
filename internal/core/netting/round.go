package netting

import (
	"cmp"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/parallel"
)

// heavyDebits is how many debits an account must have had at its last look to get a core to itself.
const heavyDebits = 1 << 12

// examineAll shares some queues among the cores.
func (r *waitingRoom) examineAll(queues []uint32, visit func(x *examiner, index uint32)) []finding {
	parts := r.divideRound(queues)
	findings := make([]finding, len(parts))
	parallel.GuardedEach(len(findings), func(part int) {
		x := examiner{waitingRoom: r, desk: r.desks.take(int(r.queues.at(parts[part][0]).looked))}
		for _, index := range parts[part] {
			visit(&x, index)
		}
		findings[part] = x.finding
		r.desks.give(x.desk)
	})
	for _, found := range findings {
		r.steps += found.work
	}
	return findings
}

// divideRound returns what one core takes at a time. In version 2 the dealers come first, and each alone, or one core would get them all.
func (r *waitingRoom) divideRound(queues []uint32) (parts [][]uint32) {
	light := make([]uint32, 0, len(queues))
	for i, index := range queues {
		if r.leaps() && r.queues.at(index).looked >= heavyDebits {
			parts = append(parts, queues[i:i+1])
		} else {
			light = append(light, index)
		}
	}
	slices.SortStableFunc(parts, func(a, b []uint32) int { return cmp.Compare(r.queues.at(b[0]).looked, r.queues.at(a[0]).looked) })
	length := min(examinerQueues, 1+len(light)/examinerQueues) // The last rounds have few accounts, and those are busy.
	return slices.AppendSeq(parts, slices.Chunk(light, length))
}

// A desk is the lists that an examiner fills afresh for each account.
type desk struct {
	waiting, kept []debit // newest first
	places        []place
	positions     []uint32
	packed        []row
	outlooks      []outlook
	sieve         bitmap
}

// desks keeps those of one round for the next. To grow a dealer's lists takes longer than to fill them.
type desks struct {
	mu   sync.Mutex
	free []desk // the roomiest last
}

func compareRoom(d desk, debits int) int { return cmp.Compare(cap(d.positions), debits) }

// take returns the smallest desk that has room for so many debits, or else the largest.
func (ds *desks) take(debits int) (d desk) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if len(ds.free) > 0 {
		at, _ := slices.BinarySearchFunc(ds.free[:len(ds.free)-1], debits, compareRoom)
		d = ds.free[at]
		ds.free = slices.Delete(ds.free, at, at+1)
	}
	return d
}

func (ds *desks) give(d desk) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	at, _ := slices.BinarySearchFunc(ds.free, cap(d.positions), compareRoom)
	ds.free = slices.Insert(ds.free, at, d)
}
