package seeded

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestEachRunDrawsTheSameCases(t *testing.T) {
	draw := func() (cases []uint64) {
		rapid.Check(t, func(t *rapid.T) { cases = append(cases, rapid.Uint64().Draw(t, "case")) })
		return cases
	}
	if first, second := draw(), draw(); !slices.Equal(first, second) {
		t.Errorf("one run drew %v, and the next %v", first, second)
	}
}

func TestEveryPackageWithPropertyTestsIsSeeded(t *testing.T) {
	list, err := exec.Command("go", "list", "-tags", "long", "-f", "{{.ImportPath}} {{.TestImports}} {{.XTestImports}}", "../../...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(list)) {
		if strings.Contains(line, "pgregory.net/rapid") && !strings.Contains(line, "/test/seeded") {
			t.Errorf("%s draws new cases in each run: import test/seeded there", strings.Fields(line)[0])
		}
	}
}
