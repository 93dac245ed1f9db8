package apiserver

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

var update = flag.Bool("update", false, "write the scheduler's tables into internal/COSTS.md")

const limitsPath = "../../COSTS.md"

func readLimits(t *testing.T) string {
	text, err := os.ReadFile(limitsPath)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func tables() string {
	var b strings.Builder
	b.WriteString("| class of work | most of the cores |\n| --- | --- |\n")
	for _, class := range classes {
		most := fmt.Sprint(100*class.share, "%")
		if class.share == 0 {
			most = "one"
		}
		if class.settles {
			most += ", and it never gives way"
		}
		if class.reads {
			most += ", out of the readers' share"
		}
		fmt.Fprintf(&b, "| %s | %s |\n", class.work, most)
	}
	b.WriteString("\n| calls that share a room, and their rows | all callers | one caller | only for |\n| --- | --- | --- | --- |\n")
	fmt.Fprintf(&b, "| `Submit`: its rows | %d to %d for each of up to %d cores | [an equal part](#the-queue-of-submit) | |\n", minWindow, maxWindow, windowCores)
	for _, room := range rooms[Obligations+1:] {
		size := fmt.Sprint(room.size)
		if room.ofLog {
			size = fmt.Sprint(leastLogRoom, " to ", size)
		} else if room.size == endless {
			size = "any"
		}
		who := map[audience]string{operators: "operators ", stewards: "operators and issuers ", watcher: "the node's watch key "}[room.audience]
		fmt.Fprintf(&b, "| %s | %s | %d | %s|\n", room.calls, size, room.share, who)
	}
	return b.String()
}

func TestTheTablesAreDocumented(t *testing.T) {
	const begin, end = "<!-- Generated from internal/server/apiserver/costs.go. -->\n\n", "\n<!-- End of what is generated. -->"
	before, rest, _ := strings.Cut(readLimits(t), begin)
	got, after, marked := strings.Cut(rest, end)
	switch {
	case !marked:
		t.Fatal("internal/COSTS.md has lost the marks around its tables")
	case *update:
		if err := os.WriteFile(limitsPath, []byte(before+begin+tables()+end+after), 0o644); err != nil {
			t.Fatal(err)
		}
	case got != tables():
		t.Error("internal/COSTS.md is out of date: go run ./test/manual")
	}
}

func TestEveryCallHasADocumentedLimit(t *testing.T) {
	limits := readLimits(t)
	protoregistry.GlobalFiles.RangeFilesByPackage("korvane.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				if name := methods.Get(j).Name(); !strings.Contains(limits, "`"+string(name)+"`") {
					t.Errorf("internal/COSTS.md does not name %s", name)
				}
			}
		}
		return true
	})
}
