// Package placement is how an authority divides its shards among its processes. Workers
// report to the council process, which gives each shard to one of them, and tells
// them and the other authorities. The package is pure: it is told the time.
//
// The council process counts as worker 0, so an authority that is one process has
// only that worker.
package placement

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

const (
	// MaxWorker is the highest number that a worker may have.
	MaxWorker = 254
	// Nobody stands for the holder of a shard that no process has offered to run.
	Nobody = MaxWorker + 1

	maxAddress = 300
)

// A Place is where one worker is reached, by other processes and by members.
type Place struct {
	Worker    int
	Peer, API string
}

func (p Place) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendUint(b, p.Worker), p.Peer), p.API)
}

func readPlace(r *wire.Reader) Place {
	p := Place{
		Worker: int(r.UpTo(MaxWorker)),
		Peer:   r.Text(),
		API:    r.Text(),
	}
	r.Require(p.Worker != 0 && len(p.Peer) <= maxAddress && len(p.API) <= maxAddress)
	return p
}

// A Post says who runs one shard.
type Post struct {
	// Holder speaks for the authority. Successor is catching up to take over, or is the holder.
	Holder, Successor int
	// Standby is the last resort if those fall silent, and follows the log to be fit for that. It may be one of them.
	Standby int
	// Floor is the first block that follows the holder's oldest checkpoint, or 0 while it has too few.
	Floor uint64
}

// Runs reports whether a worker is to follow the log for the shard.
func (p Post) Runs(worker int) bool {
	return worker == p.Holder || worker == p.Successor || worker == p.Standby
}

// StandsBy reports whether a worker follows the log for the shard only as its standby.
func (p Post) StandsBy(worker int) bool {
	return worker == p.Standby && worker != p.Holder && worker != p.Successor
}

// Routes are one authority's word on where its shards are. They are never changed,
// and the zero value is what is assumed of one that has said nothing.
type Routes struct {
	Places []Place
	Posts  []Post // by shard
}

// Holder returns the worker that holds a shard.
func (r Routes) Holder(shard int) int {
	if shard >= len(r.Posts) {
		return 0
	}
	return r.Posts[shard].Holder
}

// Place finds a worker. The council process has no place: genesis says where it is.
func (r Routes) Place(worker int) (Place, bool) {
	i := slices.IndexFunc(r.Places, func(p Place) bool { return p.Worker == worker })
	if i < 0 {
		return Place{}, false
	}
	return r.Places[i], true
}

// Counterparts returns those processes of another authority that run a shard which a
// worker of this one runs. Both sides work this out alike, and link only to these.
func (r Routes) Counterparts(worker int, other Routes) (workers []int) {
	for shard, theirs := range other.Posts[:min(len(other.Posts), len(r.Posts))] {
		if r.Posts[shard].Runs(worker) {
			workers = append(workers, theirs.Holder, theirs.Successor, theirs.Standby)
		}
	}
	slices.Sort(workers)
	return slices.DeleteFunc(slices.Compact(workers), func(worker int) bool { return worker == Nobody })
}

// Append appends the encoding of the routes.
func (r Routes) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendList(b, r.Places, Place.append), r.Posts, func(p Post, b []byte) []byte {
		return wire.AppendUint(append(b, byte(p.Holder), byte(p.Successor), byte(p.Standby)), p.Floor)
	})
}

// ReadRoutes undoes Append.
func ReadRoutes(r *wire.Reader) (routes Routes) {
	for range r.UpTo(MaxWorker) {
		routes.Places = append(routes.Places, readPlace(r))
	}
	for range r.UpTo(protocol.MaxShards) {
		routes.Posts = append(routes.Posts, Post{
			Holder:    int(r.Byte()),
			Successor: int(r.Byte()),
			Standby:   int(r.Byte()),
			Floor:     r.Uint(),
		})
	}
	return routes
}

// A Map is the routes of all the authorities.
type Map [protocol.Authorities]Routes
