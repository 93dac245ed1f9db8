package api

import (
	"testing"

	"pgregory.net/rapid"

	"korvane.example/korvane/protocol"
)

func TestPointsSurviveTextAndJoinByMark(t *testing.T) {
	marks := rapid.Map(rapid.Uint16Max(uint16(BatchMark(protocol.MaxShards-1))), func(m uint16) Mark { return Mark(m) })
	counts := rapid.MapOf(marks, rapid.Uint64())
	rapid.Check(t, func(t *rapid.T) {
		one, other := counts.Draw(t, "one"), counts.Draw(t, "other")
		a, b := PointOf(one), PointAfter(rapid.Uint8Max(2).Draw(t, "recoveries"), other)
		both := a.Join(b)
		if read, err := ParsePoint(a.String() + ", " + b.String()); err != nil || read != both {
			t.Fatalf("%v and %v read as %v: %v", a, b, read, err)
		}
		includes := true
		for mark, count := range other {
			includes = includes && one[mark] >= count
			if both.At(mark) != max(one[mark], count) {
				t.Fatalf("%v and %v join as %v", a, b, both)
			}
		}
		if a.Includes(b) != includes {
			t.Fatalf("%v includes %v: %v", a, b, !includes)
		}
	})
}

func TestAMisspeltPointIsRefused(t *testing.T) {
	for _, text := range []string{"7", "cycle", "cycle:", "cycle:-1", "cycles:1", "shard:1", "shard256:1", "shard65536:1", "3:1", "log:18446744073709551616"} {
		if p, err := ParsePoint(text); err == nil {
			t.Errorf("%q reads as %v", text, p)
		}
	}
}
