//go:build long

package byzantine

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

var (
	atCouncil  = []protocol.Group{protocol.Council}
	everywhere = protocol.Groups[:]
)

func TestByzantineNodesWithinTheBudgetChangeNothing(t *testing.T) {
	t.Parallel()
	for name, p := range map[string]plot{
		"both verdicts": {roles: []role{
			{nodes: authorities, attacks: "verdicts", told: "other-verdict", exposedAt: everywhere},
			{nodes: replicas, attacks: "receipts", told: "false-receipt", exposedAt: atCouncil},
		}},
		"other digests": {roles: []role{
			{nodes: authorities, attacks: "digests answers", told: "other-digest other-answers", exposedAt: everywhere},
			{nodes: replicas, attacks: "spy", told: "spied"},
		}},
		"twins": {roles: []role{
			{nodes: authorities, attacks: "twins", told: "twins-disagree"},
			{nodes: replicas, attacks: "equivocate", told: "two-blocks"},
		}},
		"censors": {roles: []role{
			{nodes: budget, attacks: "censor", told: "empty-block-ordered silence"},
		}},
		"two shards and early clocks": {shards: 2, roles: []role{
			{nodes: authorities, attacks: "shards early equivocate", told: "second-shard altered-row early-cut early-renewal early-deadline two-blocks"},
		}},
		"junk": {roles: []role{
			{nodes: budget, attacks: "junk", told: "junk-ordered"},
		}},
		"old messages": {roles: []role{
			{nodes: budget, attacks: "replay", told: "old-message old-entries old-block-ordered"},
		}},
		"a coup": {roles: []role{
			{nodes: budget, attacks: "coup", told: "coup-ordered forged-handover false-notice"},
		}},
		"a coup in version 2": {version: 2, roles: []role{
			{nodes: budget, attacks: "coup", told: "coup-ordered forged-handover false-notice"},
		}},
		"noise on every topic": {roles: []role{
			{nodes: budget, attacks: "noise", told: "noise signed-noise"},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p.play(t, harness.Workload(t, generate.Messy, nil))
		})
	}
}

func TestACoupIsOrderedAsJunkUnderVersionThree(t *testing.T) {
	t.Parallel()
	p := plot{roles: []role{{nodes: budget, attacks: "coup", told: "coup-ordered forged-handover false-notice"}}}
	run := p.play(t, harness.Workload(t, generate.Messy, nil))
	if honest := protocol.Council.Node(protocol.Authorities - 1); !junkReports.MatchString(logOf(run.Dir, honest)) {
		t.Errorf("%s has reported nobody", honest)
	}
}

func TestALedgerThatSignsTwoReceiptsIsAProvenEquivocator(t *testing.T) {
	t.Parallel()
	var ledger []protocol.NodeID
	for i := range protocol.Replicas {
		ledger = append(ledger, protocol.ReserveLedger.Node(i))
	}
	// The council hears one receipt or the other, and gives each digest one verdict either way.
	p := plot{outsideBudget: true, corruptLedger: protocol.ReserveLedger, roles: []role{{nodes: ledger, attacks: "fork", told: "forked-receipt", exposedAt: atCouncil}}}
	run := p.play(t, harness.Workload(t, generate.Brief, nil))

	// The authorities start again with the ledgers down, so all that they report is from their disks.
	local, err := localnet.Open(run.Dir, localnet.Options{Binary: harness.Korvane(t)})
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	council := localnet.All()[:protocol.Authorities]
	for _, id := range council {
		if err := local.StartNode(id); err != nil {
			t.Fatal(err)
		}
	}
	if err := local.WaitReady(ctx, council...); err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(ctx, harness.Korvane(t), "evidence", "--genesis", local.GenesisPath(), "--timeout", "1m")
	out, _ := command.Output()
	for _, id := range localnet.All() {
		named := strings.Contains("\n"+string(out), "\n"+id.String()+" ")
		if named != (id.Group() == protocol.ReserveLedger) || command.ProcessState.ExitCode() != 3 {
			t.Fatalf("korvane evidence ends with %v, and is wrong about %s:\n%s", command.ProcessState, id, out)
		}
	}
}

func TestTheShippedProgramHasNoTestCode(t *testing.T) {
	t.Parallel()
	packages, err := exec.Command("go", "list", "-deps", "korvane.example/korvane/cmd/korvane").Output()
	if err != nil || !strings.Contains(string(packages), "/korvane/internal/server/node\n") || strings.Contains(string(packages), "/korvane/test/") {
		t.Errorf("%v: it is built from:\n%s", err, packages)
	}
	for program, attacks := range map[string]bool{harness.Korvane(t): false, harness.Build(t, adversaryProgram): true} {
		symbols, err := exec.Command("go", "tool", "nm", program).Output()
		if err != nil || strings.Contains(string(symbols), "(*adversary)") != attacks {
			t.Errorf("%s has Byzantine code: want %v (%v)", program, attacks, err)
		}
	}
}
