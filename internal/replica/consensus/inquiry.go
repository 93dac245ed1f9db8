package consensus

import (
	"errors"
	"time"
)

// ErrDeclined is wrapped by a [Network]'s error if the peer itself turned the call down, as an earlier release does with a kind that it does not know.
var ErrDeclined = errors.New("consensus: the peer declined the call")

// An inquiry is a short question to one run of a peer, which is put until it is answered.
type inquiry struct {
	kind   byte
	number uint64

	open, answered bool
	failedAt       time.Time
}

// A reply is how an inquiry's call ended. One that was declined has no fields.
type reply struct {
	*inquiry
	from   int
	fields [][]byte
	lost   bool
}

// inquire puts the question, unless it is open, answered or has just failed.
func (d *driver) inquire(peer int, q *inquiry) {
	if q.open || q.answered || time.Since(q.failedAt) < statusEvery*tickEvery {
		return
	}
	q.open = true
	d.calls.Go(func() {
		msg, err := d.cfg.Net.Call(d.ctx, peer, encodeRequest(q.kind, q.number), func() {})
		r := reply{inquiry: q, from: peer, lost: err != nil && !errors.Is(err, ErrDeclined)}
		if err == nil && len(msg) > 0 && msg[0] == q.kind {
			r.fields, _ = split(msg[1:]) // A Byzantine peer could as well have said nothing.
		}
		select {
		case d.replies <- r:
		case <-d.ctx.Done():
		}
	})
}

func (d *driver) onReply(r reply) {
	r.open = false
	r.answered = !r.lost
	switch p := &d.known[r.from]; {
	case r.lost:
		r.failedAt = time.Now()
	case r.inquiry == p.recall:
		d.onRecalled(r.from, r.fields)
	case r.inquiry == p.ancestry:
		d.onAncestry(r.from, r.number, r.fields)
	}
}
