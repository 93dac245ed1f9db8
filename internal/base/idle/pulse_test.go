package idle

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPulseSlowsInProportionToItsLatenessAndRecovers(t *testing.T) {
	const ms, period = time.Millisecond, 100 * time.Millisecond
	for _, test := range []struct {
		late []time.Duration
		want time.Duration
	}{
		{late: nil, want: period},
		{late: []time.Duration{5 * ms, 9 * ms, 7 * ms, 10 * ms, 3 * ms}, want: period},
		{late: []time.Duration{ms, time.Minute, ms, time.Minute}, want: period},
		{late: []time.Duration{15 * ms, 15 * ms, 15 * ms}, want: 200 * ms},
		{late: []time.Duration{40 * ms, ms, 90 * ms, 40 * ms}, want: 500 * ms},
		{late: []time.Duration{time.Hour, time.Hour, time.Hour}, want: RestPeriod},
	} {
		synctest.Test(t, func(t *testing.T) {
			var p Pulse
			for _, late := range test.late {
				p.woke(late)
			}
			beat := func() time.Duration {
				began := time.Now()
				if err := p.Beat(t.Context(), period); err != nil {
					t.Fatal(err)
				}
				return time.Since(began)
			}
			if took := beat(); took != test.want {
				t.Errorf("after beats that were late by %v, the next takes %v, and not %v", test.late, took, test.want)
			}
			for range len(p.late) {
				beat()
			}
			if took := beat(); took != period {
				t.Errorf("once it is on time again, a beat takes %v", took)
			}
		})
	}
}
