//go:build long

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/test/harness"
)

// exits runs a line that must end with a code, and returns all that it has printed. Unprinted gives it an output that is full.
func (o *office) exits(code int, unprinted bool, line string) string {
	o.t.Helper()
	cmd := o.command(fmt.Sprint(line, " --timeout ", hung))
	cmd.Env = append(cmd.Environ(), "HOME="+o.dir, "XDG_STATE_HOME=")
	said, err := os.CreateTemp(o.t.TempDir(), "")
	must(o.t, err)
	defer said.Close()
	cmd.Stdout, cmd.Stderr = said, said
	if unprinted {
		readOnly, err := os.Open(said.Name())
		must(o.t, err)
		defer readOnly.Close()
		cmd.Stdout = readOnly
	}
	err = cmd.Run()
	text, _ := os.ReadFile(said.Name())
	if cmd.ProcessState.ExitCode() != code {
		o.t.Fatalf("%s: want exit code %d, got %v\n%s", line, code, err, text)
	}
	return string(text)
}

// The notes are written by 68e3ceba, the last release to keep any. The nodes run it too, as they are when a member upgrades first.
func TestNotesOfPaymentsAreHonouredUntilTheyHaveFinalResults(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, "68e3ceba")
	o, local := openOfficeOn(t, old, lastVersion, localnet.Options{Binary: old})
	wantNotes := func(count int) {
		t.Helper()
		if notes, _ := filepath.Glob(filepath.Join(filepath.Dir(local.GenesisPath()), "unanswered", "*", "order.json")); len(notes) != count {
			t.Fatalf("want %d notes, got %q", count, notes)
		}
	}
	const transfer, refused = "transfer --member Ada --to Bob --asset CASH --amount ", "transfer --member Bob --to Ada --asset CASH --amount 1000"
	made := []string{transfer + "1", "reserve --member Ada --beneficiary Bob --asset CASH --amount 2", "mint --to Bob --asset CASH --amount 4", "burn --from Ada --asset CASH --amount 8"}
	ids := map[string]string{}
	for _, line := range append(made, transfer+"16", refused) {
		ids[line] = regexp.MustCompile(`AUTO\w+`).FindString(o.exits(5, true, line))
	}
	// Cyd is no member yet, so this one has not used its id.
	const early = "transfer --member Ada --to Cyd --asset CASH --amount 32"
	ids[early] = regexp.MustCompile(`AUTO\w+`).FindString(o.exits(3, false, early))
	wantNotes(7)

	o.program = harness.Korvane(t)
	o.exits(3, false, early)
	wantNotes(7)
	o.pipe("", "keygen --dir cyd --member Cyd")
	motion := regexp.MustCompile("[0-9a-f]{64}").FindString(o.ask("motion propose --authority 0 admit Cyd cyd/public.json"))
	for _, operator := range []string{"1", "2", "3", "4 --wait"} {
		o.ask("motion approve --authority %s %s", operator, motion)
	}
	for _, line := range made {
		has(t, line, o.exits(9, false, line), ids[line])
		o.exits(9, false, line) // Its note has gone, and the ledger has been told.
	}
	o.exits(0, false, transfer+"16 --id "+ids[transfer+"16"])
	o.exits(9, false, transfer+"16")
	has(t, early, o.exits(0, false, early), ids[early])
	o.exits(9, false, early)
	o.exits(0, false, "mint --to Bob --asset CASH --amount 1000")
	o.exits(0, false, refused)
	o.exits(9, false, refused)
	wantNotes(0)
	o.wantCash("Bob", 1+4+16)
	o.wantCash("Ada", 100000-1-2-8-16-32+1000)
}
