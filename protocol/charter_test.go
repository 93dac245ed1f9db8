package protocol

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
)

func TestEverySeedMakesAnotherNetwork(t *testing.T) {
	charter := networkWith(func(g *Genesis) { g.Seeded = true })
	seen := map[Hash]bool{charter.ID: true, networkWith(func(*Genesis) {}).ID: true}
	for i := range Authorities {
		seeds := Seeds{{1}, {1}, {1}, {1}, {1}, {}, {}}
		seeds[i][31]++
		n, err := charter.WithSeeds(seeds)
		if err != nil || seen[n.ID] || n.CharterID() != charter.ID {
			t.Fatalf("with another seed %d: %v", i, err)
		}
		seen[n.ID] = true
	}
	for _, bad := range []Seeds{{{1}, {1}, {1}, {1}, {}, {}, {}}, slices.Repeat(Seeds{{1}}, 6)} {
		if _, err := charter.WithSeeds(bad); err == nil {
			t.Errorf("the seeds %x were taken", bad)
		}
	}
	text, _ := json.Marshal(charter.Genesis)
	if _, err := ParseGenesis(text); !errors.Is(err, ErrCharter) {
		t.Errorf("a charter is read as a network: %v", err)
	}
}

func TestTwoAuthoritiesCannotNameTheSeeds(t *testing.T) {
	forged, drawn := slices.Repeat(Seeds{{1}}, Authorities), slices.Repeat(Seeds{{2}}, Authorities)
	f, d := string(forged.Append(nil)), string(drawn.Append(nil))
	named := SeedReports{f, f, d, d}
	if got := named.Agreed(3); got != nil {
		t.Errorf("two were believed: %x", got)
	}
	named[6] = d
	if got := named.Agreed(3); !slices.Equal(got, drawn) {
		t.Errorf("three have agreed on %x", got)
	}
}
