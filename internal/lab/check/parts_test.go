package check

import (
	"slices"
	"strings"
	"testing"
)

// shapedStory has rows 1 and 2 of the story shaped into three parts, and row 6 into two.
var shapedStory = []edit{
	{file: "r/outcomes.csv", from: "125,acknowledged,settled,1", to: "125,acknowledged,shaped,"},
	{file: "r/outcomes.csv", from: "126,acknowledged,settled,1", to: "126,acknowledged,shaped,"},
	{file: "r/outcomes.csv", from: "155,acknowledged,settled,2", to: "155,acknowledged,shaped,"},
	{file: "r/parts.csv", to: `row,part,quantity,cash,outcome,cycle,reason
1,1,2,200,settled,1,
1,2,1,100,settled,1,
1,3,1,100,settled,1,
6,1,1,100,settled,2,
6,2,1,100,settled,2,
`},
}

func TestAShapedRecordPassesAndCountsItsParts(t *testing.T) {
	whole, shaped := checkStory(t, Options{}), checkStory(t, Options{}, shapedStory...)
	if f := shaped.Figures; !shaped.Passed || f.Obligations != whole.Figures.Obligations+3 || f.Settled != whole.Figures.Settled+3 {
		t.Errorf("%s", shaped)
	}
}

func TestBrokenPartsFail(t *testing.T) {
	in := func(file string) func(from, to string) []edit {
		return func(from, to string) []edit { return []edit{{file: file, from: from, to: to}} }
	}
	outcomes, parts := in("r/outcomes.csv"), in("r/parts.csv")
	for says, edits := range map[string][]edit{
		// The trade settles whole and in parts, or twice in parts.
		"row 8 has parts, but was not acknowledged as shaped": parts("", "8,1,3,30,settled,2,\n8,2,3,30,settled,2,\n"),
		"row 5 has parts, but was not acknowledged as shaped": parts("", "5,1,1,1,settled,2,\n"),
		"but its retry, row 2, was settled":                   outcomes("126,acknowledged,shaped,", "126,acknowledged,settled,1"),
		"row 1 has part 1 where part 2 should be":             parts("", "2,1,2,200,settled,1,\n2,2,1,100,settled,1,\n2,3,1,100,settled,1,\n"),

		// The parts are no division of the trade.
		"row 6 was shaped, but has 0 parts":                        parts("6,1,1,100,settled,2,\n6,2,1,100,settled,2,\n", ""),
		"row 6 was shaped, but has 17 parts":                       parts("", strings.Repeat("6,3,1,1,settled,2,\n", 15)),
		"row 6 was shaped, and yet has a cycle":                    outcomes("155,acknowledged,shaped,", "155,acknowledged,shaped,2"),
		"row 3 was refused, and yet shaped":                        outcomes("127,refused,,", "127,refused,shaped,"),
		"part of row 99, which trades.csv does not have":           parts("", "99,1,1,1,settled,2,\n"),
		"row 1 has part 4 where part 3 should be":                  parts("1,3,1", "1,4,1"),
		"is under row 2, which is not the first":                   parts("1,3,1", "2,3,1"),
		"the parts of row 1 do not add up":                         parts("1,3,1,100,settled,1,\n", ""),
		"the parts of row 6 do not add up":                         parts("6,2,1,100", "6,2,1,9223372036854775807"),
		"part 1 of row 6 has less than one unit or one cent":       parts("6,1,1,100", "6,1,1,0"),
		"part 1 of row 1 is not half of the 4 units":               slices.Concat(parts("1,1,2,200", "1,1,1,100"), parts("1,2,1,100", "1,2,2,200")),
		"part 1 of row 6 is a cent or more from the trade's price": slices.Concat(parts("6,1,1,100", "6,1,1,101"), parts("6,2,1,100", "6,2,1,99")),

		// Each part is held to all that a row is.
		"part 2 of row 6 was acknowledged, but neither settled nor rejected": parts("6,2,1,100,settled,2", "6,2,1,100,,"),
		"part 2 of row 6 was acknowledged in time for cycle 1":               parts("6,2,1,100,settled,2", "6,2,1,100,settled,3"),
		"part 2 of row 6 was rejected in cycle 1, but":                       parts("6,2,1,100,settled,2", "6,2,1,100,rejected,1"),
		"part 2 of row 6 was settled in cycle 9, which":                      parts("6,2,1,100,settled,2", "6,2,1,100,settled,9"),
		"cycle 1 overdrew C's X by at least 1":                               parts("6,2,1,100,settled,2", "6,2,1,100,settled,1"),
		"cycle 1 left out part 3 of row 1, which would have fitted":          parts("1,3,1,100,settled,1", "1,3,1,100,settled,2"),
		"ends with C's CASH at 200":                                          parts("6,2,1,100,settled,2", "6,2,1,100,rejected,2"),
	} {
		report := checkStory(t, Options{}, slices.Concat(shapedStory, edits)...)
		if report.Passed || !strings.Contains(report.String(), says) {
			t.Errorf("the report should say %q:\n%s", says, report)
		}
	}
}
