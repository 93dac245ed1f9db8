package apiserver

import (
	"fmt"
	"testing"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/test/knownbug"
)

// Ada's response is still on its way while a league has nine more calls of empty rows answered, which takes it only a moment.
func TestABusyLeagueCannotPushOutAResponseThatIsOnItsWay(t *testing.T) {
	knownbug.Expect(t, "api-busy-league-pushes-out-slow-answers", `Ada has lost her response`, func(t *testing.T) {
		g := &Limiter{quota: newQuota(maxWindow), unsent: eviction.NewPatientPool(unsentFactor * maxWindow)}
		answer := func(member string, rows int, evict func()) {
			leave, err := g.admit(t.Context(), &visit{place: eviction.Place{Evict: evict}}, member, rows)
			if err != nil {
				t.Fatal(err)
			}
			leave()
		}
		for i := range 16 {
			answer(fmt.Sprint("before", i), api.MaxRows-1, func() {})
		}
		answer("ada", api.MaxRows, func() { t.Error("Ada has lost her response") })
		for i := range 9 {
			answer(fmt.Sprint("after", i), api.MaxRows-1, func() {})
		}
	})
}
