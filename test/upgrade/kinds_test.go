//go:build long

package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// Ada signs with this release, but her back office still reads with one that knows no kinds. It may fail, but must say nothing false.
func TestClientsOfVersionThreeShowFreeDeliveriesAndPaymentsWithTheirTrueAmounts(t *testing.T) {
	t.Parallel()
	old, local := openOffice(t, buildRelease(t, releases[3]))
	old.setUpGateway()
	old.startGateway()
	o := *old
	o.program = harness.Korvane(t)
	fails := func(o *office, line, why string) {
		t.Helper()
		out, err := o.command(line).CombinedOutput()
		if err == nil || !strings.Contains(string(out), why) {
			t.Errorf("%s: %v: %s", line, err, out)
		}
	}
	name := func(id string) string {
		return fmt.Sprintf("--buyer Ada --seller Bob --trade-id %s --trade-date %s", id, o.today.Format("20060102"))
	}
	free, payment := fmt.Sprintf("--isin %s --kind free --quantity 7", bond), fmt.Sprintf("--isin %s --kind payment --cash 900", bond)
	fails(&o, fmt.Sprint("sign --member Ada ", name("F1"), " ", free), "KIND_NOT_IN_FORCE")
	fails(&o, fmt.Sprint("match --member Ada --reference EARLY ", name("P1"), " ", payment), "KIND_NOT_IN_FORCE")

	sdk := client.New(local.Network())
	defer sdk.Close()
	must(t, local.Enact(o.ctx, sdk, protocol.SetVersion{Version: 4}))
	await(o.ctx, t, "the switch to take effect", func() (bool, error) {
		return o.command(fmt.Sprint("match --member Bob --reference ALLEGED ", name("F2"), " ", free)).Run() == nil, nil
	})
	for id, terms := range map[string]string{"F1": free, "P1": payment} {
		half := o.ask("sign --member Bob %s %s", name(id), terms)
		o.write(id+"-half.json", half)
		fails(old, "countersign --member Ada "+id+"-half.json", "kind")
		o.write(id+".json", o.pipe(half, "countersign --member Ada"))
		o.ask("submit --member Bob %s.json", id)
		has(t, "its status", old.ask("obligation --member Ada --wait %s", name(id)), "settled")
	}
	old.wantCash("Bob", 900)

	has(t, "the feed", old.ask("outcomes --member Ada"), "buy 7 of "+bond+" from Bob for 0: settled", "buy 0 of "+bond+" from Bob for 900: settled")
	has(t, "the allegement", old.ask("allegements --member Ada"), "buys 7 of "+bond+" from Bob for 0: unmatched")
	sale := fmt.Sprintf("--isin %s --quantity 7 --cash 1", bond)
	has(t, "a sale's side", old.ask("match --member Ada --reference BID --tolerance 5 %s %s", name("F2"), sale), "unmatched: the other side differs in cash")
	fails(old, fmt.Sprint("match --member Ada --reference LATE --tolerance 5 ", name("F1"), " ", sale), "CONFLICT in cash")
	fails(old, fmt.Sprint("prove --member Ada --out F1.proof --timeout 3s ", name("F1")), "no agreed answer")
	o.ask("prove --member Ada --out F1.proof %s", name("F1"))
	fails(old, "verify F1.proof", "proves nothing")

	var status struct{ Cycle uint64 }
	must(t, json.Unmarshal([]byte(old.ask("obligation --member Ada --json %s", name("P1"))), &status))
	old.ask("statement --member Ada --cycle %d --format all --out statement", status.Cycle)
	table, err := os.ReadFile(filepath.Join(o.dir, "statement", "outcomes.csv"))
	must(t, err)
	has(t, "the statement", string(table), ",P1,Ada,Bob,"+bond+",0,900,")

	// The gateway must not take the free delivery for a purchase that has its id.
	old.instruct("purchase", old.purchase(7, "0.01", `, "tradeId": "F1", "tolerance": "0.05"`), "CONFLICT")
	if found := old.call("desk", "Find", `{"target": {"reference": "purchase"}}`); strings.Contains(string(found), "settled") {
		t.Errorf("the purchase is found as %s", found)
	}
	has(t, "the gateway's feed", string(old.call("desk", "ListOutcomes", "{}")), `"quantity":"7"`, `"cash":"0.00"`, `"cash":"9.00"`)
}
