package authority

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council"
)

func TestAnAttemptIsNettedAfterARestartAsItWasBefore(t *testing.T) {
	path := filepath.Join(t.TempDir(), "searches")
	restart := func() *searchRecord {
		s, err := openSearchRecord(path, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	searched, givenUp := council.Search{Needed: true}, council.Search{Needed: true, GivenUp: true}
	first, second, third := council.AttemptID{Cycle: 1, Attempt: 2}, council.AttemptID{Cycle: 2, Attempt: 1}, council.AttemptID{Cycle: 2, Attempt: 2}
	for i, life := range []struct {
		attempt council.AttemptID
		search  council.Search
		maySign bool
	}{
		{first, searched, true},
		{first, givenUp, false},
		{second, givenUp, true},
		{first, searched, true},
		{second, givenUp, true},
		{third, searched, true},
		{first, givenUp, false},
		{third, givenUp, false},
	} {
		if err := restart().note(life.attempt, life.search); (err == nil) != life.maySign {
			t.Fatalf("in life %d, %+v gives the error %v", i, life, err)
		}
	}
	if got := restart().unsearched; !slices.Equal(got, []council.AttemptID{second}) {
		t.Errorf("a restart would skip the search of %v, want only %v", got, second)
	}

	if err := os.WriteFile(path, []byte("garbled"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := restart().note(third, searched); err != nil {
		t.Errorf("a garbled record stops the node: %v", err)
	}
}
