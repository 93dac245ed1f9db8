package upgrade

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"korvane.example/korvane/protocol"
)

func TestOldHistoriesMeanWhatTheyDid(t *testing.T) {
	eachRelease(t, "histories", func(t *testing.T, all string) {
		histories, err := os.ReadDir(all)
		must(t, err)
		for _, history := range histories {
			dir := filepath.Join(all, history.Name())
			for name, check := range map[string]func(*testing.T, string){"audit": sameReport, "state": sameState} {
				t.Run(history.Name()+"/"+name, func(t *testing.T) {
					t.Parallel()
					check(t, dir)
				})
			}
		}
		t.Run("proofs", func(t *testing.T) { sameOutcomes(t, filepath.Join(all, "network")) })
	})
}

func TestOldRecoveriesStillPassTheirAudit(t *testing.T) { eachRelease(t, "recovered", sameReport) }

// sameReport audits an export, which makes every digest again. The report may have gained figures since.
func sameReport(t *testing.T, dir string) {
	type report struct {
		Genesis string `json:"genesis_hash"`
		Figures map[string]any
	}
	var got report
	text, err := json.Marshal(audited(t, genesisIn(t, dir), dir))
	must(t, err)
	must(t, json.Unmarshal(text, &got))
	want := read[report](t, dir, "report.json")
	if got.Genesis != want.Genesis {
		t.Errorf("the network's ID is %s, and was %s", got.Genesis, want.Genesis)
	}
	for name, figure := range want.Figures {
		if !reflect.DeepEqual(got.Figures[name], figure) {
			t.Errorf("%s is %v, and was %v", name, got.Figures[name], figure)
		}
	}
}

func sameOutcomes(t *testing.T, dir string) {
	proven := read[map[string]protocol.ProvenOutcome](t, dir, "proofs.json")
	if len(proven) == 0 {
		t.Fatal("there are no proofs")
	}
	for file, want := range proven {
		data, err := os.ReadFile(filepath.Join(dir, file))
		must(t, err)
		proof, err := protocol.ParseOutcomeProof(data)
		must(t, err)
		if got, err := genesisIn(t, dir).VerifyOutcome(proof); err != nil || got != want {
			t.Errorf("%s proves %+v, %v, and proved %+v", file, got, err, want)
		}
	}
}
