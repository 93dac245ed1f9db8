//go:build long

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A member upgrades at a time of its own: here only after the switch, and after a handover in the council and in a ledger.
func TestTheLastReleasesClientsGoOnAfterTheSwitchUntilTheyAreUpgraded(t *testing.T) {
	t.Parallel()
	o, local := openOffice(t, buildRelease(t, releases[2]))
	o.setUpGateway()
	kill := o.startGateway()
	o.instructEverything()

	sdk := client.New(local.Network())
	defer sdk.Close()
	must(t, local.Enact(o.ctx, sdk, protocol.SetVersion{Version: 3}))
	for _, id := range []protocol.NodeID{protocol.Council.Node(6), protocol.ReserveLedger.Node(3)} {
		must(t, local.Replace(o.ctx, sdk, id))
		must(t, local.WaitReady(o.ctx, localnet.All()...))
	}
	o.instructEverything()
	o.useTheCommands()
	o.wantCash("Bob", 100+7+10+20+5)

	kill()
	o.program = harness.Korvane(t)
	o.pipe("", "verify T1.proof")
	o.startGateway()
	o.instructEverything()
	o.instruct("the rest of the day's sum and a cent", payment("85.01"), "awaiting_approval")
	for _, reference := range []string{"large payment", "large purchase", "mandate"} {
		o.call("chief", "Approve", fmt.Sprintf(`{"reference": %q}`, reference), `"saved"`)
	}
	for quantity, cash := range map[int]int{1: 400, 2: 800, 3: 32000} {
		o.ask("match --member Bob --reference S%d --buyer Ada --seller Bob --trade-date %s --settlement-date %[2]s --isin %s --quantity %[1]d --cash %[4]d", quantity, o.today.Format("20060102"), bond, cash)
	}
	o.instruct("release", `"release": {"reference": "held"}`, "saved")
	o.wantCash("Bob", 142+16000+400+800+32000)
}

// useTheCommands has Ada pay Bob in each way that there is.
func (o *office) useTheCommands() {
	o.ask("transfer --member Ada --to Bob --asset CASH --amount 7")
	trade := "--buyer Ada --seller Bob --trade-id T1 --trade-date " + o.today.Format("20060102")
	half := o.ask("sign --member Ada %s --isin %s --quantity 1 --cash 10", trade, bond)
	o.write("T1.json", o.pipe(half, "countersign --member Bob"))
	o.ask("submit --member Ada T1.json")
	for _, member := range []string{"Ada", "Bob"} {
		o.ask("mandate --member %s XPAR --cash 1000 --face 1000", member)
	}
	o.write("V1.csv", fmt.Sprintf("trade_date,buyer,seller,trade_id,isin,quantity,cash\n%s,Ada,Bob,V1,%s,1,20\n", o.today.Format("20060102"), bond))
	o.ask("submit --member XPAR V1.csv")
	o.ask("reserve --member Ada --id R1 --beneficiary Bob --asset CASH --amount 5")
	o.ask("draw --member Bob --holder Ada R1")
	has(o.t, "the trade's status", o.ask("obligation --member Ada --wait T1.json"), "settled")
	has(o.t, "the venue's trade's status", o.ask("obligation --member XPAR --wait V1.csv"), "settled")
	o.ask("prove --member Ada %s --out T1.proof", trade)
	o.pipe("", "verify T1.proof")
	for _, line := range []string{"confirm T1.proof", "funding", "mandates", "reservations", "outcomes", "statement --cycle 1 --format all --out statement"} {
		o.ask("%s --member Ada", line)
	}
}

func (o *office) write(file, text string) {
	must(o.t, os.WriteFile(filepath.Join(o.dir, file), []byte(text), 0o600))
}

func (o *office) wantCash(member string, cents int) {
	o.t.Helper()
	await(o.ctx, o.t, fmt.Sprint(member, " to have ", cents), func() (bool, error) {
		return strings.Contains(o.ask("positions --member %s --json", member), fmt.Sprintf(`"asset":"CASH","available":%d,`, cents)), nil
	})
}

func TestOldGatewayFoldersHoldWhatTheyDid(t *testing.T) {
	eachRelease(t, "gateway", func(t *testing.T, dir string) {
		// No node is started. This keeps other tests off the ports at which the gateway looks for them.
		local, err := localnet.Open(filepath.Join(dir, "korvane-data"), localnet.Options{})
		must(t, err)
		defer local.Close()
		want := read[gatewayMemory](t, dir, "memory.json")
		o := &office{t: t, ctx: t.Context(), program: harness.Korvane(t), dir: dir, tokens: want.Tokens}
		defer o.startGateway()()
		got := o.gatewayMemory()
		includes(t, "the log", got.Log, want.Log)
		includes(t, "what awaits approval", got.Waiting, want.Waiting)
	})
}

// includes compares JSON whose objects may have gained fields.
func includes(t *testing.T, what string, got, want any) {
	t.Helper()
	switch want := want.(type) {
	case map[string]any:
		object, _ := got.(map[string]any)
		for name, value := range want {
			includes(t, what+"."+name, object[name], value)
		}
	case []any:
		list, _ := got.([]any)
		same(t, "the length of "+what, len(list), len(want))
		for i := range min(len(list), len(want)) {
			includes(t, fmt.Sprintf("%s[%d]", what, i), list[i], want[i])
		}
	default:
		same(t, what, got, want)
	}
}
