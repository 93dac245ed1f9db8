//go:build long

package upgrade

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A member upgrades at a time of its own: here only after the switch, and after a handover in the council and in a ledger.
func TestTheLastReleasesClientsGoOnAfterTheSwitchUntilTheyAreUpgraded(t *testing.T) {
	t.Parallel()
	o, local := openOffice(t, buildRelease(t, releases[lastVersion]))
	o.setUpGateway()
	kill := o.startGateway()
	o.instructEverything()

	upgraded := *o
	upgraded.program = harness.Korvane(t)
	upgraded.wantNoGateway("the network is on version 3")
	kill()
	kill = o.startGateway()

	sdk := client.New(local.Network())
	defer sdk.Close()
	must(t, local.Enact(o.ctx, sdk, protocol.SetVersion{Version: protocol.Version}))
	for _, id := range []protocol.NodeID{protocol.Council.Node(6), protocol.ReserveLedger.Node(3)} {
		must(t, local.Replace(o.ctx, sdk, id))
		must(t, local.WaitReady(o.ctx, localnet.All()...))
	}
	o.instructEverything()
	o.useTheCommands()
	o.wantCash("Bob", 100+7+10+20+5)

	folder, backup := filepath.Join(o.dir, "korvane-gateway"), filepath.Join(o.dir, "backup")
	kill()
	must(t, exec.Command("cp", "-a", folder, backup).Run())
	kill = o.startGateway()

	// The new gateway starts beside the old, which goes on until it is stopped.
	old := *o
	o.program = upgraded.program
	o.pipe("", "verify T1.proof")
	killNew := o.startGateway()
	o.instructEverything()
	old.instructEverything()
	kill()
	old.wantNoGateway("the gateway's folder")
	o.instruct("the rest of the day's sum and a cent", payment("85.01"), "awaiting_approval")
	for _, reference := range []string{"large payment", "large purchase", "mandate"} {
		o.call("chief", "Approve", fmt.Sprintf(`{"reference": %q}`, reference), `"saved"`)
	}
	for quantity, cash := range map[int]int{1: 400, 2: 800, 3: 32000} {
		o.ask("match --member Bob --reference S%d --buyer Ada --seller Bob --trade-date %s --settlement-date %[2]s --isin %s --quantity %[1]d --cash %[4]d", quantity, o.today.Format("20060102"), bond, cash)
	}
	o.instruct("release", `"release": {"reference": "held"}`, "saved")
	o.wantCash("Bob", 142+16000+400+800+32000)

	killNew()
	must(t, errors.Join(os.RemoveAll(folder), os.Rename(backup, folder)))
	o.startGateway()
	o.instruct("large payment", payment("160.00"), "FOLDER_LOCKED")
}

func (o *office) wantNoGateway(why string) {
	o.t.Helper()
	out, _ := o.command(fmt.Sprint("gateway --member Ada --listen 127.0.0.1:0 --timeout ", hung)).CombinedOutput() // What it says is the test.
	has(o.t, "a gateway that must not start", string(out), why)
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
		s, err := store.Open(filepath.Join(dir, "korvane-gateway"))
		must(t, err)
		defer s.Close()
		_, err = store.Update(o.ctx, s, func(tx *store.Tx) bool {
			tx.BeginSealing() // A gateway does that once the network has switched.
			return true
		})
		must(t, err)
		defer o.startGateway()()
		got := o.gatewayMemory()
		includes(t, "the log", got.Log, want.Log)
		// With no council to seal the folder, the gateway vouches for no result. So those are read from the folder.
		for _, listed := range got.Waiting.(map[string]any)["records"].([]any) {
			record := listed.(map[string]any)
			reference := record["instruction"].(map[string]any)["reference"].(string)
			e, err := store.View(o.ctx, s, func(tx *store.Tx) *store.Entry { return tx.Entry(reference) })
			must(t, err)
			result := new(gw.Result)
			must(t, proto.Unmarshal(e.Result, result))
			record["result"] = map[string]any{"reference": reference, "outcome": result.Outcome, "reason": result.Reason, "advice": result.Advice}
		}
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
