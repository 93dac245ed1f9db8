package workload

import (
	"errors"
	"io"
	"testing"
)

func TestASaveThatFailsLeavesTheLastOneWhole(t *testing.T) {
	dir := folder(t, longTrades(10, func(row int) int { return row }))
	w := load(t, dir)
	if w.saveWrapping(dir, func(io.Writer, func(io.Writer) error) error { return errors.New("the disk is full") }) == nil {
		t.Fatal("the failure is not reported")
	}
	if got := len(load(t, dir).Trades); got != 10 {
		t.Errorf("%d of 10 trades are left", got)
	}
}
