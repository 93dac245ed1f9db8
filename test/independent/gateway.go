package main

// This file is the clerk who pays through gateways, as docs/GATEWAY.md says. The judge holds its payments against its account.

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// teller has no other business in a run of clerks.
var teller = vaults[0]

// A gateway is one running process.
type gateway struct {
	url  string
	kill func()
}

var gatewayURL = regexp.MustCompile(`http://127\.0\.0\.1:\d+`)

// startGateway tries until one serves, or the run is abandoned.
func (c *clerk) startGateway(dir string) gateway {
	for sleep(c.ctx, cycle/10) {
		ctx, cancel := context.WithCancel(c.ctx)
		cmd := exec.CommandContext(ctx, c.binary, "gateway", "--member", c.name, "--dir", dir, "--listen", "127.0.0.1:0", "--genesis", c.door.genesis, "--timeout", "3s")
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
		g := gateway{kill: func() {
			cancel()
			_ = cmd.Wait() // It has been killed.
		}}
		if out, err := cmd.StdoutPipe(); err == nil && cmd.Start() == nil {
			for lines := bufio.NewScanner(out); lines.Scan(); {
				if g.url = gatewayURL.FindString(lines.Text()); g.url != "" {
					go func() { _, _ = io.Copy(io.Discard, out) }()
					return g
				}
			}
		}
		g.kill()
	}
	return gateway{kill: func() {}}
}

// A reply is a gateway's result for one instruction. The outcome of a call that has failed for good is its HTTP status.
type reply struct{ Outcome, Reason string }

func (g gateway) ask(ctx context.Context, token, method, body string) reply {
	unknown := reply{Outcome: "unknown"}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, g.url+"/korvane.gateway.v1.GatewayService/"+method, strings.NewReader(body))
	if err != nil {
		return unknown
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return unknown
	}
	defer response.Body.Close()
	var said struct {
		Result  reply
		Results []reply
		Message string
	}
	switch err := json.NewDecoder(response.Body).Decode(&said); {
	case err != nil || response.StatusCode == http.StatusServiceUnavailable:
		return unknown
	case response.StatusCode != http.StatusOK:
		return reply{Outcome: response.Status, Reason: said.Message}
	case len(said.Results) == 1:
		return said.Results[0]
	}
	return said.Result
}

func (g gateway) insist(ctx context.Context, token, method, body string) reply {
	for {
		if r := g.ask(ctx, token, method, body); r.Outcome != "unknown" || !sleep(ctx, cycle/5) {
			return r
		}
	}
}

// payThroughGateways has two gateways share a new folder, so that each round has the whole daily sum.
func (c *clerk) payThroughGateways(round int) {
	const small, large = 7, 1001
	dir := filepath.Join(c.dir, fmt.Sprint("gateway", round))
	caller := func(name string) string {
		return strings.TrimSpace(c.atGatewayFolder(dir, "caller", name, "--may", "read,instruct,approve"))
	}
	desk, chief := caller("desk"), caller("chief")
	c.atGatewayFolder(dir, "sums", "--cash", "10.00", "--face", "0.00", "--genesis", c.door.genesis)
	c.deposit(c.ctx, c.name, cash, 10*large)
	transfer := func(reference string, cents int) string {
		return fmt.Sprintf(`{"instructions": [{"reference": %q, "transfer": {"to": %q, "asset": %q, "amount": "%d.%02d"}}]}`, reference, bank, cash, cents/100, cents%100)
	}
	doomed, g := c.startGateway(dir), c.startGateway(dir)
	defer g.kill()

	reference, life := c.newID("PAY"), upTo(c.dice, cycle/2)
	c.door.losing.Store(c.dice.IntN(2) == 0)
	race(func() { doomed.ask(c.ctx, desk, "Instruct", transfer(reference, small)) }, func() {
		sleep(c.ctx, life)
		doomed.kill()
	})
	c.door.losing.Store(false)
	for range 2 {
		r := g.insist(c.ctx, desk, "Instruct", transfer(reference, small))
		c.observe(gatewaySaves, "a transfer that is repeated after a kill is saved", r.Outcome == "saved", r)
	}
	c.noteJSON(notePayment, payment{From: c.name, To: bank, Asset: cash, Amount: small})
	r := g.insist(c.ctx, desk, "Instruct", transfer(reference, small+1))
	c.observe(gatewaySaves, "a reference names one instruction", r.Reason == "REFERENCE_REUSED", r)

	reference = c.newID("PAY")
	approval := fmt.Sprintf(`{"reference": %q}`, reference)
	for range 2 {
		r = g.insist(c.ctx, desk, "Instruct", transfer(reference, large))
		c.observe(twoPersons, "what passes the daily sum awaits an approval, which its own caller cannot give", r.Outcome == "awaiting_approval", r)
		g.insist(c.ctx, desk, "Approve", approval)
	}
	if round%2 == 1 {
		for r.Outcome == "awaiting_approval" && sleep(c.ctx, cycle/5) {
			g.ask(c.ctx, chief, "Approve", approval)
			r = g.insist(c.ctx, desk, "Instruct", transfer(reference, large))
		}
		c.observe(twoPersons, "a second caller's approval has it saved", r.Outcome == "saved", r)
		c.noteJSON(notePayment, payment{From: c.name, To: bank, Asset: cash, Amount: large})
	}
}

// atGatewayFolder runs a command that sets a gateway up, and returns its output.
func (c *clerk) atGatewayFolder(dir string, args ...string) string {
	out, err := exec.CommandContext(c.ctx, c.binary, append([]string{"gateway", "--dir", dir}, args...)...).Output()
	c.observe(commandsObey, "a command of the guide succeeds", err == nil, args, err)
	return string(out)
}
