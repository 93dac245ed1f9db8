package governance

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Every ballot that is counted stays for good in the council's audit log and in each shard's, and holds its whole motion. So
// each operator has an allowance of bytes for the motions that it proposes. A motion that is enacted gives its bytes
// back, and approving costs nothing, so one operator's waste never keeps the others from acting.
const (
	// allowanceBytes has room for MaxOpen motions of the largest size.
	allowanceBytes = 1 << 20
	// msPerByte is how slowly the allowance comes back, by the schedule: all of it in about a day.
	msPerByte = 80
	// ballotOverhead is about what a ballot takes besides its motion, if it has a block to itself.
	ballotOverhead = 1 << 10
)

// allowances has, for each mover, the elapsed time of the schedule at which its allowance is whole again.
type allowances [protocol.Authorities]int64

func costMS(m protocol.Motion) int64 { return int64(len(m.Append(nil))+ballotOverhead) * msPerByte }

// wholeAfter returns when the mover's allowance would be whole again, if it proposed a motion now.
func (c *StateMachine) wholeAfter(m protocol.Motion) int64 {
	return max(c.allowances[m.Mover], c.net.Elapsed(c.closed)) + costMS(m)
}

func (c *StateMachine) affords(m protocol.Motion) bool {
	return c.wholeAfter(m)-c.net.Elapsed(c.closed) <= allowanceBytes*msPerByte
}

func (a *allowances) append(b []byte) []byte {
	for _, ms := range a {
		b = wire.AppendInt(b, ms)
	}
	return b
}

func readAllowances(r *wire.Reader) (a allowances) {
	for mover := range a {
		a[mover] = r.Int()
	}
	return a
}
