package apiserver

import (
	"context"
	"sync"
	"time"
)

const (
	// poolRows is the size from which a call is checked about as cheaply by itself.
	poolRows = 256
	// apartFor is how long a caller's rows are checked by themselves after one of them has spoilt a check.
	apartFor = time.Minute
	// poolCaller is the name under which pooled rows stand in line for a core. No member can have it.
	poolCaller = "\tpool"
)

// A Pool checks the rows of small calls together, since a signature in a large batch costs a third of what it does alone.
//
// It has no timer. Rows gather only while they wait for a core, so an idle process adds no delay, and a busy
// one makes large batches. One bad signature makes a batch cost up to three times as much, so whoever
// sends one is kept out of the pool for a while.
type Pool[Row, Result any] struct {
	cores  *Cores
	work   func([]Row) []Result
	spoils func(Result) bool

	mu         sync.Mutex
	gathering  *pooled[Row, Result] // nil unless some rows are in line for a core
	apartUntil map[string]time.Time // There are only so many members.
}

type pooled[Row, Result any] struct {
	rows    []Row
	results []Result
	done    chan struct{}
}

// NewPool returns a pool that runs work on these cores. Spoils says whether a row's result made its batch costly.
func NewPool[Row, Result any](cores *Cores, work func([]Row) []Result, spoils func(Result) bool) *Pool[Row, Result] {
	return &Pool[Row, Result]{cores: cores, work: work, spoils: spoils, apartUntil: map[string]time.Time{}}
}

// Do returns a result for each row.
func (p *Pool[Row, Result]) Do(caller string, rows []Row) []Result {
	caller = p.cores.processor.firmOf(caller)
	var results []Result
	if batch, first := p.join(caller, rows); batch == nil {
		results = Map(p.cores, caller, rows, p.work)
	} else {
		if first == 0 {
			p.run(batch)
		}
		<-batch.done
		results = batch.results[first:][:len(rows):len(rows)]
	}
	for _, result := range results {
		if p.spoils(result) {
			p.keepApart(caller)
			break
		}
	}
	return results
}

// join adds rows to a batch, and says where they start in it. It returns nil if they are to be checked by themselves.
func (p *Pool[Row, Result]) join(caller string, rows []Row) (batch *pooled[Row, Result], first int) {
	if len(rows) == 0 || len(rows) >= poolRows {
		return nil, 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().Before(p.apartUntil[caller]) {
		return nil, 0
	}
	if p.gathering == nil || len(p.gathering.rows)+len(rows) > chunkRows {
		p.gathering = &pooled[Row, Result]{done: make(chan struct{})}
	}
	batch = p.gathering
	first = len(batch.rows)
	batch.rows = append(batch.rows, rows...)
	return batch, first
}

func (p *Pool[Row, Result]) run(batch *pooled[Row, Result]) {
	defer close(batch.done)
	// Do fails only if its context ends.
	_ = p.cores.Do(context.Background(), poolCaller, func() {
		p.mu.Lock()
		if p.gathering == batch {
			p.gathering = nil
		}
		p.mu.Unlock()
		batch.results = p.work(batch.rows)
	})
}

func (p *Pool[Row, Result]) keepApart(caller string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.apartUntil[caller] = time.Now().Add(apartFor)
}
