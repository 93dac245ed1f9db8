package machine_test

import (
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestAForgeryEndsTheBlockForItsStreamAlone(t *testing.T) {
	c := cast.New()
	receipt := cast.Receipt(protocol.TitleNet, 1, protocol.Report{})
	block := [][]byte{c.Entry(cast.Cut(1)), c.Entry(cast.Cut(2), 0, 1), c.Entry(cast.Cut(3)), c.Entry(receipt)}
	entries, err := load(c.Net, protocol.Council, 0, block, nil)
	if err != nil || len(entries) != 2 || entries[0].Claim != cast.Cut(1).Claim || entries[1].Claim != receipt.Claim {
		t.Errorf("got %+v and %v", entries, err)
	}
}

func TestAnEntryDoesNotGrowWhenItIsDecoded(t *testing.T) {
	if _, err := machine.ParseEntry(machine.Entry{Items: make([][]byte, 1<<16)}.Encode()); err == nil {
		t.Error("a long list of empty items was decoded")
	}
	report := protocol.Report{Results: make([]protocol.Result, 1<<16)}
	if _, err := machine.ParseEntry(machine.Entry{Items: report.Items()}.Encode()); err != nil {
		t.Errorf("a long list of the shortest true items: %v", err)
	}
}
