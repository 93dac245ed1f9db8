package intake

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A row is a no-op if it saves nothing: a retry, a conflict or a refusal. Its answer needs five signatures, so its batch
// is kept like any other. A Byzantine authority could fill batches for ever with copies of members' old rows. So each
// shard keeps a budget of no-op rows for each origin, and nobody vouches for an origin that has spent it. The budget
// follows from the log, so an honest origin sees what its peers see, and stops well before they would stop it.
const (
	// noOpRowsAtOnce is what one origin may have ordered in a burst. The shards divide it, into mostParts at most.
	noOpRowsAtOnce = 1 << 21
	mostParts      = 8
	// wholeRetry is the rows of the longest call. From version 3 the budget is large enough to keep so many for each caller.
	wholeRetry = 4096
	// mostWholeRetries keeps a Byzantine origin's whole burst to about a minute of a shard's time. More callers divide so many.
	mostWholeRetries = 700
	// noOpRowsPerSecond is how fast the shards, together, give a budget back. Each row that is saved
	// through any origin also gives every origin one, because every row may need a retry.
	noOpRowsPerSecond = 20
)

// noOpCharges says how much of its budget each origin has spent.
type noOpCharges [protocol.Authorities]int64

// repay gives every origin so many rows back.
func (d *noOpCharges) repay(rows int64) {
	for origin := range d {
		d[origin] = max(0, d[origin]-rows)
	}
}

// charge notes what a batch has done with each of its rows. A shaped trade gives a row back for
// each of its parts, since it can take as many other rows' places under its parties' limits.
func (d *noOpCharges) charge(origin int, saved []bool, shaped []protocol.ShapedRow) {
	var useful int64
	for _, row := range saved {
		if row {
			useful++
		}
	}
	d[origin] += int64(len(saved)) - useful
	for _, row := range shaped {
		useful += int64(row.Parts) - 1
	}
	d.repay(useful)
}

func (d *noOpCharges) append(b []byte) []byte {
	for _, rows := range d {
		b = wire.AppendInt(b, rows)
	}
	return b
}

func readNoOpCharges(r *wire.Reader) (d noOpCharges) {
	for origin := range d {
		d[origin] = r.Int()
	}
	return d
}

// refillNoOpRows gives back this shard's part of what the cycle that has just closed was long enough to earn.
func (s *Shard) refillNoOpRows() {
	ms := s.net.Cutoff(s.closed).Sub(s.net.Opened(s.closed)).Milliseconds()
	s.noOps.repay(max(1, ms*noOpRowsPerSecond/1000/int64(s.net.Shards)))
}

// NoOpRowsLeft returns how many more rows that save nothing an origin may have ordered in this shard. It
// is negative if batches that were under way together took more than was left.
func (s *Shard) NoOpRowsLeft(origin int) int64 {
	return NoOpBudget(s.net) - s.noOps[origin]
}

// NoOpBudget returns how many rows that save nothing an origin may have ordered in one shard, in a burst.
func NoOpBudget(net *protocol.Network) int64 {
	burst := shardsPart(net, noOpRowsAtOnce)
	return burst - burst/4 + NoOpPortions(net)
}

// NoOpPortions returns how many of those an honest origin divides equally among its callers, so that none can spend another's.
func NoOpPortions(net *protocol.Network) int64 {
	portions := shardsPart(net, noOpRowsAtOnce) / 4
	if net.KeepsEachCallerAWholeRetry() {
		return max(portions, min(Callers(net), mostWholeRetries)*shardsPart(net, wholeRetry))
	}
	return portions
}

func shardsPart(net *protocol.Network, rows int64) int64 {
	return rows / int64(min(net.Shards, mostParts))
}

// Callers returns how many may submit rows. The operators may too.
func Callers(net *protocol.Network) int64 {
	return int64(net.Firms() + len(net.Venues) + protocol.Authorities)
}
