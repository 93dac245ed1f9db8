package protocol

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestEveryReasonIsDocumented(t *testing.T) {
	const (
		path  = "../docs/PROTOCOL.md"
		begin = "<!-- Generated from protocol/reason.go. -->\n"
		end   = "<!-- End of what is generated. -->"
	)
	var table strings.Builder
	table.WriteString("\n| reason | meaning, and what to do |\n| --- | --- |\n")
	footnotes := strings.NewReplacer(rebooking, " †", revivable, " ‡")
	for _, reason := range slices.Sorted(maps.Keys(advice)) {
		fmt.Fprintf(&table, "| `%s` | %s |\n", reason, footnotes.Replace(advice[reason]))
	}
	fmt.Fprintf(&table, "\n†%s\n\n‡%s\n\n", rebooking, revivable)

	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	before, rest, _ := strings.Cut(string(page), begin)
	present, after, found := strings.Cut(rest, end)
	switch {
	case !found:
		t.Fatal("the page has lost the marks around its table")
	case *update:
		if err := os.WriteFile(path, []byte(before+begin+table.String()+end+after), 0o600); err != nil {
			t.Fatal(err)
		}
	case present != table.String():
		t.Error("the table is out of date: go test ./protocol -run Documented -update")
	}
}
