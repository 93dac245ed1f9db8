package generate

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/workload"
)

// The rows that miss a cut are all that keeps its auction from settling, and they come early in the next cycle.
func TestACrossingIsShortOnlyOfItsOverdueRows(t *testing.T) {
	o := small(Crossing)
	o.Short, o.Cycles = 0, 2
	w := generate(t, o)
	if first := settle(w, 0)[0]; first.short < o.Obligations/10 || first.fresh >= o.Obligations {
		t.Errorf("%d of the first cycle's %d rows are short", first.short, first.fresh)
	}
	o.Cycles = 1 // The last cycle's rows are never postponed.
	if only := settle(generate(t, o), 0)[0]; only.short != 0 {
		t.Errorf("%d rows are short when none is late", only.short)
	}
}

func TestEverySecondSyndicateIsFundedAtTheLastMoment(t *testing.T) {
	o := small(Syndicate)
	o.Short = 0
	w := generate(t, o)
	late := slices.DeleteFunc(slices.Clone(w.Events), func(e workload.Event) bool { return int64(e.AtMs)%o.CycleMs < o.CycleMs-o.LateMs })
	if len(late) != 1 || int64(late[0].AtMs)/o.CycleMs != 3 {
		t.Errorf("the late deposits are %+v", late)
	}
	if figures := settle(w, 0); figures[0].short != 0 || figures[1].short == 0 {
		t.Errorf("%d rows are short before the first issue, and %d in it", figures[0].short, figures[1].short)
	}
}
