package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
)

// The clock alone names another cut-off if cycles have been cut early, or if one has passed during the read.
// The next may then be on another day, when trades fall due that the needs leave out.
func TestFundingNamesTheCutoffThatItsNeedsAreFor(t *testing.T) {
	connections := client.New(cast.New().Net)
	defer connections.Close()
	printed := func(f *client.Funding, asJSON bool) string {
		var out strings.Builder
		c := caller{cmd: new(cobra.Command), json: asJSON, connections: connections}
		c.cmd.SetOut(&out)
		if err := c.printNeeds(f, false, 0); err != nil {
			t.Fatal(err)
		}
		return out.String()
	}
	for year, sentence := range map[int]string{2000: "The cut-off at 23:57:11 UTC passed during the read.", 3000: "The next cut-off is at 23:57:11 UTC"} {
		f := &client.Funding{Cutoff: time.Date(year, 1, 4, 23, 57, 11, 0, time.UTC)}
		if got := printed(f, false); !strings.Contains(got, sentence) {
			t.Errorf("needs for %v are printed as %s", f.Cutoff, got)
		}
		if got := printed(f, true); !strings.Contains(got, fmt.Sprintf(`"next_cutoff_ms":%d,`, f.Cutoff.UnixMilli())) {
			t.Errorf("needs for %v are printed as %s", f.Cutoff, got)
		}
	}
}
