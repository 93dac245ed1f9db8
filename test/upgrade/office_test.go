//go:build long

package upgrade

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

const bond = "XS0000000009"

// An office runs one release's commands and gateway as Ada, in the folder that holds the network's.
type office struct {
	t            *testing.T
	ctx          context.Context
	program, dir string
	today        time.Time
	tokens       map[string]string
	url          string
}

// lastVersion is the protocol version of the last release.
const lastVersion = 3

// openOffice starts a network at that version, in which Ada has cash and Bob has bonds.
func openOffice(t *testing.T, program string) (*office, *localnet.Cluster) {
	return openOfficeOn(t, program, lastVersion, localnet.Options{})
}

func openOfficeOn(t *testing.T, program string, version int, nodes localnet.Options) (*office, *localnet.Cluster) {
	g := protocol.DefaultGenesis("office")
	g.Version, g.CycleMS, g.CarryCycles = version, 2000, 1000
	g.Members, g.Securities = []protocol.MemberInfo{{Name: "Ada"}, {Name: "Bob"}}, []string{bond}
	g.Venues = []protocol.VenueInfo{{Name: "XAMS", Limit: 1000}, {Name: "XPAR", Limit: 1000}}
	local := harness.Cluster(t, g, nodes)
	if left := time.Until(protocol.DateOf(time.Now()).AddDays(1).Midnight()); left < hung {
		time.Sleep(left) // A new day would renew the gateway's sums.
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*hung)
	t.Cleanup(cancel)
	must(t, local.Start(ctx, time.Now()))
	o := &office{t: t, ctx: ctx, program: program, dir: filepath.Dir(filepath.Dir(local.GenesisPath())), today: time.Now().UTC()}
	o.ask("mint --to Ada --asset CASH --amount 100000")
	o.ask("mint --to Bob --asset %s --amount 100", bond)
	return o, local
}

func (o *office) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(o.ctx, o.program, strings.Fields(line)...)
	cmd.Dir = o.dir
	return cmd
}

// pipe runs a command that must succeed, and returns what it prints.
func (o *office) pipe(input, format string, args ...any) string {
	o.t.Helper()
	var complaints bytes.Buffer
	cmd := o.command(fmt.Sprintf(format, args...))
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil {
		o.t.Fatalf("%s: %v\n%s%s", cmd, err, out, &complaints)
	}
	return string(out)
}

// ask is pipe for a command that waits for the network.
func (o *office) ask(format string, args ...any) string {
	o.t.Helper()
	return o.pipe("", "%s --timeout %v", fmt.Sprintf(format, args...), hung)
}

func (o *office) startGateway() (kill func()) {
	cmd := o.command(fmt.Sprint("gateway --member Ada --listen 127.0.0.1:0 --json --timeout ", hung))
	out, err := cmd.StdoutPipe()
	must(o.t, err)
	must(o.t, cmd.Start())
	kill = func() {
		cmd.Process.Kill()
		cmd.Wait()
	}
	o.t.Cleanup(kill)
	var listening struct{ URL string }
	must(o.t, json.NewDecoder(bufio.NewReader(out)).Decode(&listening))
	o.url = listening.URL
	return kill
}

// call returns the gateway's answer, which must have each of the phrases.
func (o *office) call(caller, method, body string, phrases ...string) []byte {
	o.t.Helper()
	request, err := http.NewRequestWithContext(o.ctx, http.MethodPost, o.url+"/korvane.gateway.v1.GatewayService/"+method, strings.NewReader(body))
	must(o.t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+o.tokens[caller])
	response, err := http.DefaultClient.Do(request)
	must(o.t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if must(o.t, err); response.StatusCode != http.StatusOK {
		o.t.Fatalf("%s %s gives %s: %s", method, body, response.Status, answer)
	}
	has(o.t, method+" "+body, string(answer), phrases...)
	return answer
}

func has(t *testing.T, what, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Fatalf("%s gives %s, without %q", what, text, phrase)
		}
	}
}

func (o *office) instruct(reference, kind, outcome string) {
	o.t.Helper()
	o.call("desk", "Instruct", fmt.Sprintf(`{"instructions": [{"reference": %q, %s}]}`, reference, kind), `"`+outcome+`"`)
}

func payment(amount string) string {
	return fmt.Sprintf(`"transfer": {"to": "Bob", "asset": "CASH", "amount": %q}`, amount)
}

func (o *office) purchase(quantity int, cash, more string) string {
	return fmt.Sprintf(`"side": {"buyer": "Ada", "seller": "Bob", "tradeDate": %q, "settlementDate": %[1]q, "isin": %q, "quantity": %d, "cash": %q%s}`, o.today.Format(time.DateOnly), bond, quantity, cash, more)
}

// instructEverything leaves an instruction in each state. Given again, it must change nothing.
func (o *office) instructEverything() {
	o.instruct("paid", payment("1.00"), "saved")
	o.instruct("margin", `"margin": {"beneficiary": "Bob", "asset": "CASH", "amount": "2.00"}`, "saved")
	o.instruct("unmatched", o.purchase(1, "4.00", ""), "saved")
	o.instruct("held", o.purchase(2, "8.00", `, "hold": true`), "saved")
	o.instruct("release", `"release": {"reference": "held"}`, "provisional")
	o.instruct("large payment", payment("160.00"), "awaiting_approval")
	o.instruct("large purchase", o.purchase(3, "320.00", ""), "awaiting_approval")
	o.instruct("mandate", `"mandate": {"venue": "XAMS", "cash": "10.00", "face": "unlimited"}`, "awaiting_approval")
}

// setUpGateway makes the folder. Its daily sums are 100.00.
func (o *office) setUpGateway() {
	o.tokens = map[string]string{}
	for _, caller := range []string{"desk", "chief"} {
		o.tokens[caller] = strings.TrimSpace(o.pipe("", "gateway caller %s --may read,instruct,approve", caller))
	}
	o.pipe("", "gateway sums --cash 100.00 --face 100.00")
}

// A gatewayMemory is what a gateway says from its folder alone.
type gatewayMemory struct {
	Tokens       map[string]string
	Log, Waiting any
}

func (o *office) gatewayMemory() gatewayMemory {
	m := gatewayMemory{Tokens: o.tokens}
	must(o.t, json.Unmarshal(o.call("desk", "GetLog", `{}`), &m.Log))
	must(o.t, json.Unmarshal(o.call("chief", "ListOpen", `{"outcome": "awaiting_approval"}`, "large payment"), &m.Waiting))
	return m
}
