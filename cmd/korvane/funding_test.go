package main

import (
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
)

func printedNeeds(t *testing.T, f *client.Funding, asJSON bool) string {
	t.Helper()
	connections := client.New(cast.New().Net)
	defer connections.Close()
	var out strings.Builder
	c := caller{cmd: new(cobra.Command), json: asJSON, connections: connections}
	c.cmd.SetOut(&out)
	if err := c.printNeeds(f, false, 0, nil); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

// The clock alone names another cut-off if cycles have been cut early, or if one has passed during the read.
// The next may then be on another day, when trades fall due that the needs leave out.
func TestFundingNamesTheCutoffThatItsNeedsAreFor(t *testing.T) {
	for year, sentence := range map[int]string{2000: "The cut-off at 23:57:11 UTC passed during the read.", 3000: "The next cut-off is at 23:57:11 UTC"} {
		f := &client.Funding{Cutoff: time.Date(year, 1, 4, 23, 57, 11, 0, time.UTC)}
		if got := printedNeeds(t, f, false); !strings.Contains(got, sentence) {
			t.Errorf("needs for %v are printed as %s", f.Cutoff, got)
		}
		if got := printedNeeds(t, f, true); !strings.Contains(got, fmt.Sprintf(`"next_cutoff_ms":%d,`, f.Cutoff.UnixMilli())) {
			t.Errorf("needs for %v are printed as %s", f.Cutoff, got)
		}
	}
}

func TestFundingPrintsWhatADoubtHasAddedToShort(t *testing.T) {
	need := client.Need{Asset: "CASH", Out: big.NewInt(9), In: new(big.Int), Short: big.NewInt(9), Worst: big.NewInt(9)}
	for asJSON, doubt := range map[bool]string{false: "If none is rejected, you are short of 0.", true: `"short_if_admitted":0`} {
		for _, ifAdmitted := range []*big.Int{nil, new(big.Int)} {
			need.ShortIfAdmitted = ifAdmitted
			got := printedNeeds(t, &client.Funding{Needs: []client.Need{need}}, asJSON)
			if strings.Contains(got, doubt) != (ifAdmitted != nil) {
				t.Errorf("%+v is printed as %s", need, got)
			}
		}
	}
}
