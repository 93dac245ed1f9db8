package check

import (
	"slices"
	"strings"
	"testing"
)

func TestADatedTradeStaysOpenOnlyWhileItWaitsOrFails(t *testing.T) {
	days := func(rest string) edit {
		return edit{"w/workload.json", `"name"`, `"days":{"midnight_cycle":` + rest + `},"name"`}
	}
	failsOn := edit{"r/outcomes.csv", "rejected,2,short", "open,,"}
	dueAtOnce := []edit{days(`2,"cycles":2`), failsOn}
	for want, edits := range map[string][]edit{
		"":                             dueAtOnce,
		"neither settled nor open":     dueAtOnce[:1],
		"neither settled nor rejected": {failsOn},
		"row 1 settled in cycle 1, which cannot have tried it": {days(`1,"cycles":1,"settle_after":1`), failsOn},
		"row 8 settled in cycle 2, which cannot have tried it": {days(`1,"cycles":1,"settle_after":1`), failsOn},
		"left out row 7, which would have fitted":              slices.Concat(dueAtOnce, []edit{{"w/balances.csv", "", "D,X,1\n"}}),
	} {
		if report := checkStory(t, Options{}, edits...); report.Passed != (want == "") || !strings.Contains(report.String(), want) {
			t.Errorf("want %q, got:\n%s", want, report)
		}
	}
}
