package council

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

func TestALongChoiceIsReadBack(t *testing.T) {
	fit := netting.Fit{Wanting: []protocol.Account{3}}
	for i := range 140_000 {
		fit.Excluded = append(fit.Excluded, netting.Shortfall{Index: 3*i + i%3, Account: protocol.AccountOf(protocol.Member(i), 7), ShortfallAmount: int64(i)})
	}
	read, err := wire.Parse(AppendChoice(nil, &fit), ReadChoice)
	if err != nil || !slices.Equal(read.Excluded, fit.Excluded) || !slices.Equal(read.Wanting, fit.Wanting) {
		t.Errorf("it is read as another, with the error %v", err)
	}
	read, err = wire.Parse(AppendBriefChoice(nil, &fit), ReadChoice)
	if err != nil || len(read.Excluded) != len(fit.Excluded) || !slices.Equal(read.Wanting, fit.Wanting) {
		t.Fatalf("the brief one is read as another, with the error %v", err)
	}
	for i, short := range fit.Excluded {
		if read.Excluded[i].Index != short.Index || read.Blames[i] != BlameOf(&short) {
			t.Fatalf("%+v is read as %+v and %+v", short, read.Excluded[i], read.Blames[i])
		}
	}
}
