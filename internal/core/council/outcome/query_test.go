package outcome

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
)

func TestExceptionsAreReadAStretchOrSomePagesAtATime(t *testing.T) {
	const cycle = 9
	at := func(first uint64, index uint32) intake.Ref { return intake.Ref{Cycle: first, Shard: 1, Index: index} }
	refs := []intake.Ref{at(7, 5), at(7, StretchRows-1), at(7, StretchRows), at(7, 3*StretchRows+1), {Cycle: 9, Index: 2}, at(9, 0), at(9, 600)}
	records := recordsOf(cycle, refs, true)
	for _, c := range []struct {
		query Query
		want  []intake.Ref
	}{
		{query: Query{From: at(0, 0)}, want: refs[:2]},
		{query: Query{From: at(7, StretchRows)}, want: refs[2:3]},
		{query: Query{From: at(7, 2*StretchRows)}, want: refs[3:4]},
		{query: Query{From: at(7, 4*StretchRows)}, want: refs[5:]},
		{query: Query{From: at(9, StretchRows)}},
		{query: Query{Pages: []intake.Ref{at(7, 0), at(8, 0), at(9, 512)}}, want: []intake.Ref{refs[0], refs[6]}},
	} {
		c.query.Cycle = cycle
		q, err := wire.Parse(c.query.Append(nil), ReadQuery)
		got := q.Answer(records)
		if err != nil || !slices.EqualFunc(got, c.want, func(o Outcome, ref intake.Ref) bool { return o.Ref == ref }) {
			t.Errorf("%+v gives %+v, %v", c.query, got, err)
		}
	}
}

func recordsOf(cycle uint64, refs []intake.Ref, inParts bool) machine.Memory {
	records := machine.Memory{}
	contents := Contents{History: records, Cycle: cycle, InParts: inParts}
	for _, ref := range refs {
		pager := Pager{History: records, Cycle: cycle}
		pager.Add(&Outcome{Ref: ref, Status: Status{State: Carried, Cycle: cycle}})
		pager.Turn()
		contents.Add(&pager)
	}
	contents.Finish()
	return records
}

func TestALongListOfPagesIsReadAlikeWholeOrInParts(t *testing.T) {
	for _, count := range []int{partPages, partPages + 1, 4 * partPages} {
		refs := make([]intake.Ref, count)
		for i := range refs {
			refs[i] = intake.Ref{Cycle: uint64(1 + i)}
		}
		for _, inParts := range []bool{false, true} {
			records := recordsOf(1<<20, refs, inParts)
			if lists := len(records) - count; inParts && lists != (count+partPages-1)/partPages || !inParts && lists != 1 {
				t.Errorf("%d pages are listed in %d records", count, lists)
			}
			for _, skipped := range []int{0, partPages - 1, partPages, count - 1, count} {
				if got := slices.Collect(pagesFrom(records, 1<<20, intake.Ref{Cycle: uint64(1 + skipped)})); !slices.Equal(got, refs[skipped:]) {
					t.Errorf("of %d pages, %d follow the first %d", count, len(got), skipped)
				}
			}
		}
	}
}
