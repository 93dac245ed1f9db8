package apiserver

import (
	"testing"
	"testing/synctest"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

func TestAnAnswerFromSeveralShardsIsOfOneCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for lagsFor, want := range map[int]string{0: "cycle:4,log:27,shard0:2,shard1:5", 2: "cycle:4,log:27,shard0:2,shard1:5", 1000: ""} {
			ctx, reads := Unnamed(t.Context()), 0
			err := InOneCycle(ctx, func(parts *Parts) error {
				reads++
				behind := Counts{api.CycleMark: 4, api.LogMark: 27, api.BatchMark(0): 2}
				if reads <= lagsFor {
					behind[api.CycleMark] = 3
				}
				Name(parts.Part(ctx), behind)
				Name(parts.Part(ctx), Counts{api.CycleMark: 4, api.LogMark: 28, api.BatchMark(1): 5})
				return nil
			})
			got := api.PointOf(pointsOf(ctx).named).String()
			if got != want || want != "" && (err != nil || reads != lagsFor+1) || want == "" && api.ReasonOf(err) != protocol.NotReady {
				t.Errorf("one shard lags for %d reads. After %d the point is %q: %v", lagsFor, reads, got, err)
			}
		}
	})
}
