package node

import (
	"fmt"
	"log/slog"
	"syscall"
	"testing"

	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
)

func TestTheExitCodeGoesByTheCauseWhoeverMetIt(t *testing.T) {
	for cause, want := range map[error]int{index.ErrDamaged: 75, replica.ErrRetired: 78, syscall.EACCES: 1, disk.ErrUnknownFormat: 1} {
		if got := Farewell(slog.New(slog.DiscardHandler), fmt.Errorf("saving a checkpoint: %w", cause)); got != want {
			t.Errorf("%v gave %d", cause, got)
		}
	}
}
