package outcome

import (
	"encoding/binary"
	"slices"

	"korvane.example/korvane/internal/base/sorted"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A dated obligation's last exception may be in any of 17,000 cycles. So each page has a trail: numbered steps, one for
// each cycle that changed a dated obligation on the page. The last step is found by bisection. Trails are never archived.

// fullSteps is how often a step has the latest status of all the page's dated obligations, and not only what changed.
// So a reader goes back so many steps at most.
const fullSteps = 16

func stepKey(page intake.Ref, step int) []byte {
	return wire.AppendUint(page.Append(append(make([]byte, 0, 24), keyTrail)), step)
}

// encodeStep takes sorted outcomes.
func encodeStep(cycle uint64, outcomes Outcomes) []byte {
	b := wire.AppendUint(make([]byte, 0, 32+len(outcomes)), cycle)
	before := &Outcome{Ref: outcomes[0].Ref.Page()}
	for i := range outcomes {
		b = outcomes[i].appendAfter(b, before, cycle)
		before = &outcomes[i]
	}
	return b
}

// readStep sets the statuses that a step has, unless they are set already.
func readStep(data []byte, statuses *[protocol.PagePositions]Status) {
	r := wire.NewReader(data)
	cycle := r.Uint()
	for o := new(Outcome); r.Len() > 0; {
		o.readAfter(r, cycle)
		if statuses[o.Ref.Index].State == 0 {
			statuses[o.Ref.Index] = o.Status
		}
	}
}

// stepsUpTo returns how many steps a page's trail had once a cycle was committed.
func stepsUpTo(records machine.Records, page intake.Ref, cycle uint64) int {
	return sorted.Gallop(0, int(cycle-min(cycle, page.Cycle))+1, func(step int) bool {
		data, found := records.Get(stepKey(page, step))
		return !found || wire.NewReader(data).Uint() > cycle
	})
}

// followTrail returns the latest status of each dated obligation after so many steps, and then some newer changes.
func followTrail(records machine.Records, page intake.Ref, steps int, newer Outcomes) (list Outcomes) {
	if steps == 0 {
		return newer
	}
	var statuses [protocol.PagePositions]Status
	for _, o := range newer {
		statuses[o.Ref.Index-page.Index] = o.Status
	}
	for step := steps - 1; step >= (steps-1)/fullSteps*fullSteps; step-- {
		data, _ := records.Get(stepKey(page, step))
		readStep(data, &statuses)
	}
	for offset := range statuses {
		if statuses[offset].State != 0 {
			list = append(list, Outcome{Ref: after(page, offset), Status: statuses[offset]})
		}
	}
	return list
}

// latestOn returns the last exception, up to a cycle, of each dated obligation on a page. One that has none is
// pending, or else settled in its first cycle.
func latestOn(records machine.Records, page intake.Ref, cycle uint64) Outcomes {
	return followTrail(records, page, stepsUpTo(records, page, cycle), nil)
}

// A TrailLength is how many steps a page's trail has.
type TrailLength struct {
	Page  intake.Ref
	Steps int
}

// CompareTrails orders trails by their pages.
func CompareTrails(a, b TrailLength) int { return a.Page.Compare(b.Page) }

// StepsBefore returns how many steps a page's trail has before a cycle. It reads the records only if the page is not among some that are known.
func StepsBefore(records machine.Records, known []TrailLength, page intake.Ref, cycle uint64) int {
	if page.Cycle == cycle {
		return 0
	}
	if i, found := slices.BinarySearchFunc(known, TrailLength{Page: page}, CompareTrails); found {
		return known[i].Steps
	}
	return stepsUpTo(records, page, cycle-1)
}

// A TrailWriter turns a strand's exceptions of dated obligations, oldest first, into the next steps of their trails.
type TrailWriter struct {
	History machine.Records
	Cycle   uint64
	Known   []TrailLength
	page    Outcomes
	// Grown has the new lengths of those that were known, and of the cycle's own.
	Grown []TrailLength
}

// Add takes the next exception.
func (t *TrailWriter) Add(o *Outcome) {
	if len(t.page) > 0 && t.page[0].Ref.Page() != o.Ref.Page() {
		t.Turn()
	}
	t.page = append(t.page, *o)
}

// Turn ends a page. It must follow the last exception.
func (t *TrailWriter) Turn() {
	if len(t.page) == 0 {
		return
	}
	page, outcomes := t.page[0].Ref.Page(), t.page
	step := StepsBefore(t.History, t.Known, page, t.Cycle)
	if _, known := slices.BinarySearchFunc(t.Known, TrailLength{Page: page}, CompareTrails); known || page.Cycle == t.Cycle {
		t.Grown = append(t.Grown, TrailLength{Page: page, Steps: step + 1})
	}
	if step%fullSteps == 0 {
		outcomes = followTrail(t.History, page, step, outcomes)
	}
	t.History.Put(stepKey(page, step), encodeStep(t.Cycle, outcomes))
	t.page = t.page[:0]
}

func openKey(cycle uint64) []byte { return binary.BigEndian.AppendUint64([]byte{keyOpen}, cycle) }

// PutOpen puts the record that says where a cycle left dated obligations open, if it left any. For each
// such stretch it has the last page with one. It takes some of those pages, in any order.
func PutOpen(records machine.Records, cycle uint64, pages []intake.Ref) {
	if len(pages) == 0 {
		return
	}
	slices.SortFunc(pages, intake.Ref.Compare)
	var b []byte
	var before uint64
	for i, page := range pages {
		if i+1 == len(pages) || StretchOf(pages[i+1]) != StretchOf(page) {
			b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, page.Cycle-before), page.Shard), page.Index/protocol.PagePositions)
			before = page.Cycle
		}
	}
	records.Put(openKey(cycle), b)
}

// nextOpen returns the last page with open dated obligations in the first of a shard's stretches, from one on, that has any.
func nextOpen(records machine.Records, cycle uint64, from intake.Ref) (page intake.Ref, found bool) {
	data, _ := records.Get(openKey(cycle))
	for r := wire.NewReader(data); r.Len() > 0; {
		page.Cycle += r.Uint()
		page.Shard = uint16(r.Uint32())
		page.Index = r.Uint32() * protocol.PagePositions
		if page.Shard == from.Shard && page.Compare(from) >= 0 {
			return page, true
		}
	}
	return page, false
}

// unsettledFrom returns the obligations that a cycle left open, in the first stretch from one on that has any.
func unsettledFrom(records machine.Records, cycle uint64, from intake.Ref) (list Outcomes) {
	last, anyDated := nextOpen(records, cycle, from)
	for page := range pagesFrom(records, cycle, from) {
		if anyDated && StretchOf(page).Compare(StretchOf(last)) > 0 || len(list) > 0 && StretchOf(page) != StretchOf(list[0].Ref) {
			break
		}
		readPage(records, cycle, page, func(o Outcome) bool {
			if o.State == Carried && o.LastDay == 0 {
				list = append(list, o)
			}
			return true
		})
	}
	if !anyDated || len(list) > 0 && StretchOf(list[0].Ref) != StretchOf(last) {
		return list
	}
	for page := StretchOf(last); page.Index <= last.Index; page.Index += protocol.PagePositions {
		list = append(list, slices.DeleteFunc(latestOn(records, page, cycle), func(o Outcome) bool { return o.Final() })...)
	}
	slices.SortFunc(list, func(a, b Outcome) int { return a.Ref.Compare(b.Ref) })
	return list
}
