package client

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
)

func TestOnlyALargeWriteNearACutOffGetsLongerToAnswer(t *testing.T) {
	const ms, timeout = time.Millisecond, 300 * time.Millisecond
	net := cast.New().Net
	for _, c := range []struct {
		rows              int
		sinceCutoff, want time.Duration
	}{
		{rows: dearCall, sinceCutoff: -time.Second, want: timeout},
		{rows: dearCall, sinceCutoff: -100 * ms, want: 850*ms + timeout},
		{rows: dearCall - 1, sinceCutoff: -100 * ms, want: timeout},
		{rows: dearCall, sinceCutoff: 700 * ms, want: 50*ms + timeout},
		{rows: dearCall, sinceCutoff: time.Second, want: timeout},
	} {
		sent := net.Cutoff(5).Add(c.sinceCutoff)
		if got := overdueAt(net, c.rows, sent, timeout).Sub(sent); got != c.want {
			t.Errorf("%d rows, sent %v after a cut-off, are overdue after %v, want %v", c.rows, c.sinceCutoff, got, c.want)
		}
	}
}
