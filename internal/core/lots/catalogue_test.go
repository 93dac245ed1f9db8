package lots

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A keeper has a set, and its records.
type keeper struct {
	Set
	records    machine.Memory
	catalogues bool
}

// A drawnBook carries nothing.
type drawnBook struct {
	Book
	rows []Row
}

func (b *drawnBook) Carried() int           { return 0 }
func (b *drawnBook) Grow(places int)        { b.rows = make([]Row, places) }
func (b *drawnBook) Take(place int, r *Row) { b.rows[place] = *r }

const firstDay = protocol.Date(20280101)

// play has a cycle draw, withdraw, modify and add, and then restores the set from its snapshot. It returns what was drawn, and the snapshot's size.
func (k *keeper) play(t *testing.T, cycle uint64) ([]Row, int) {
	const rows = 12 * protocol.PagePositions
	dice := rand.New(rand.NewPCG(1, cycle))
	some := func(count int) (refs []intake.Ref) {
		for range count {
			refs = append(refs, intake.Ref{Cycle: 1 + dice.Uint64N(3), Index: dice.Uint32N(rows)})
		}
		slices.SortFunc(refs, intake.Ref.Compare)
		return slices.Compact(refs)
	}
	var book drawnBook
	s, _ := k.Draw(k.records, cycle, Moment{Day: firstDay.AddDays(int(cycle))}, Room{Total: 200, Signed: make([]int64, 2)}, &book)
	s, _ = s.Withdraw(k.records, &Withdrawal{Cancelled: some(50)}, 0, func([]Row) {})
	var modifications []intake.Modification
	for _, ref := range some(dice.IntN(2000)) {
		modifications = append(modifications, intake.Modification{Ref: ref, HeldBy: protocol.Party(dice.IntN(4)), UrgentBy: protocol.Party(dice.IntN(4))})
	}
	added := Writer{Cycle: cycle}
	for index := uint32(0); index < rows && cycle <= 3; index++ {
		due := firstDay.AddDays(dice.IntN(protocol.MaxDays))
		added.Add(&Row{Ref: intake.Ref{Cycle: cycle, Index: index}, Age: index, Due: due, Last: due.AddDays(protocol.MaxDays), HeldBy: protocol.BuyerParty})
	}
	stale := func(written uint64) bool { return cycle-written > 6 }
	s = s.Modify(modifications).Commit(machine.Shared(k.records), Commit{Cycle: cycle, Added: []Writer{added}, Stale: stale, Catalogues: k.catalogues})
	for key := range k.records {
		if stale(uint64(key[8])) { // It may have gone to cold storage.
			delete(k.records, key)
		}
	}
	snapshot := slices.Concat(s.Parts(k.catalogues)...)
	restored, err := wire.Parse(snapshot, func(r *wire.Reader) Set { return Read(r, k.records, k.catalogues) })
	if err != nil || restored.Len() != s.Len() || !slices.Equal(restored.LastPages(), s.LastPages()) {
		t.Fatalf("cycle %d's set is not read back: %v", cycle, err)
	}
	k.Set = restored
	return book.rows, len(snapshot)
}

func TestCataloguesSpareMemoryAndChangeNothingElse(t *testing.T) {
	plain, catalogued := keeper{records: machine.Memory{}}, keeper{records: machine.Memory{}, catalogues: true}
	for cycle := uint64(1); cycle <= 25; cycle++ {
		want, whole := plain.play(t, cycle)
		got, size := catalogued.play(t, cycle)
		if !slices.Equal(got, want) || len(got) == 0 && cycle > 1 {
			t.Fatalf("cycle %d draws %d obligations, which are not the %d that it should", cycle, len(got), len(want))
		}
		for i, g := range plain.groups {
			if !slices.Equal(packNames(g.cycle, catalogued.groups[i].unpack(catalogued.records)), g.packed) || !reflect.DeepEqual(catalogued.groups[i].lastPages, g.lastPages) {
				t.Fatalf("after cycle %d, the lots of cycle %d differ", cycle, g.cycle)
			}
		}
		if size > whole/3 {
			t.Errorf("after cycle %d, %d bytes of %d are in memory", cycle, size, whole)
		}
	}
	if _, err := wire.Parse(slices.Concat(catalogued.Parts(true)...), func(r *wire.Reader) Set { return Read(r, machine.Memory{}, true) }); err == nil {
		t.Error("a set is read without its catalogues")
	}
}

// Nearly all of a small cycle's obligations end, and leave their states.
func TestASmallGroupKeepsLittleInMemory(t *testing.T) {
	const pages, onPage = 30, 32
	records, added := machine.Memory{}, Writer{Cycle: 1}
	for i := range uint32(pages * onPage) {
		index := i * (protocol.PagePositions / onPage)
		row := Row{Ref: intake.Ref{Cycle: 1, Index: index}, Age: index, Due: firstDay, Last: firstDay}
		if i%onPage == 0 {
			row.Last = firstDay.AddDays(1)
		}
		added.Add(&row)
	}
	fresh := func(uint64) bool { return false }
	s := Set{}.Commit(records, Commit{Cycle: 1, Added: []Writer{added}, Stale: fresh, Catalogues: true})
	s, _ = s.Withdraw(records, &Withdrawal{LastBefore: firstDay.AddDays(1)}, 0, func([]Row) {})
	s = s.Commit(records, Commit{Cycle: 2, Stale: fresh, Catalogues: true})
	if size := len(slices.Concat(s.Parts(true)...)); s.Len() != pages || size > 512 {
		t.Errorf("%d obligations are left, and take %d bytes", s.Len(), size)
	}
}
