package main

// This file is the clerk who pays through gateways, as docs/members/GATEWAY.md says. The judge holds its payments against its account.

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// teller has no other business in a run of clerks.
var teller = vaults[0]

// gatewayTimeout is how long a gateway's call waits for the network.
const gatewayTimeout = 3 * time.Second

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
		cmd := exec.CommandContext(ctx, c.binary, "gateway", "--member", c.name, "--dir", dir, "--listen", "127.0.0.1:0", "--genesis", c.door.genesis, "--timeout", gatewayTimeout.String())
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
type reply struct {
	Outcome, Reason string
	Cycle           uint64 `json:",string"`
	Signature       []byte
	// Only reads have the rest.
	Status   standing
	Outcomes []standing
	Next     string
}

// A standing is what a gateway says of a trade.
type standing struct {
	Reference, State string
	Cycle            uint64 `json:",string"`
	Trade            struct{ TradeID, Quantity, Cash string }
}

// call returns the status and the body of a response. The status is 503 if none came.
func (g gateway) call(ctx context.Context, token, method, path, contentType, body string) (int, []byte) {
	request, err := http.NewRequestWithContext(ctx, method, g.url+path, strings.NewReader(body))
	if err != nil {
		return http.StatusServiceUnavailable, nil
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {contentType}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return http.StatusServiceUnavailable, nil
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return http.StatusServiceUnavailable, nil
	}
	return response.StatusCode, answer
}

func (g gateway) ask(ctx context.Context, token, method, body string) reply {
	status, answer := g.call(ctx, token, http.MethodPost, "/korvane.gateway.v1.GatewayService/"+method, "application/json", body)
	var said struct {
		reply
		Result  *reply
		Results []reply
		Message string
	}
	switch err := json.Unmarshal(answer, &said); {
	case err != nil || status == http.StatusServiceUnavailable:
		return reply{Outcome: "unknown"}
	case status != http.StatusOK:
		return reply{Outcome: http.StatusText(status), Reason: said.Message}
	case len(said.Results) == 1:
		return said.Results[0]
	case said.Result != nil:
		return *said.Result
	}
	return said.reply
}

func (g gateway) insist(ctx context.Context, token, method, body string) reply {
	for {
		if r := g.ask(ctx, token, method, body); r.Outcome != "unknown" && r.Outcome != "provisional" || !sleep(ctx, cycle/5) {
			return r
		}
	}
}

// A desk is a clerk with two gateways on one folder, and two callers.
type desk struct {
	*clerk
	doomed, survivor gateway
	folder           string
	token, chief     string
}

// openDesk takes a new folder, so that each round has the whole daily sums.
func (c *clerk) openDesk(round int, sum string) *desk {
	dir := filepath.Join(c.dir, fmt.Sprint("gateway-", c.name, "-", round))
	caller := func(name string) string {
		return strings.TrimSpace(c.atGatewayFolder(dir, "caller", name, "--may", "read,instruct,approve"))
	}
	k := &desk{clerk: c, folder: dir, token: caller("desk"), chief: caller("chief")}
	c.atGatewayFolder(dir, "sums", "--cash", sum, "--face", sum, "--genesis", c.door.genesis)
	k.start()
	return k
}

func (k *desk) start() { k.doomed, k.survivor = k.startGateway(k.folder), k.startGateway(k.folder) }

func (k *desk) close() {
	k.doomed.kill()
	k.survivor.kill()
}

// An instruction has its contents in JSON.
type instruction struct{ reference, kind, contents string }

func (k *desk) instruction(kind, contents string) instruction {
	return instruction{reference: k.newID("REF"), kind: kind, contents: contents}
}

func (i instruction) target() string { return fmt.Sprintf(`{"reference": %q}`, i.reference) }

func (i instruction) call() string {
	return fmt.Sprintf(`{"instructions": [{"reference": %q, %q: %s}]}`, i.reference, i.kind, i.contents)
}

func (k *desk) instruct(i instruction) reply {
	return k.survivor.insist(k.ctx, k.token, "Instruct", i.call())
}

// killDuring makes a call to a gateway that dies, and may have its answers lost.
func (k *desk) killDuring(call func(gateway)) {
	life := upTo(k.dice, cycle/2)
	k.door.losing.Store(k.dice.IntN(2) == 0)
	race(func() { call(k.doomed) }, func() {
		sleep(k.ctx, life)
		k.doomed.kill()
	})
	k.door.losing.Store(false)
}

// despiteAKill first gives an instruction to such a gateway.
func (k *desk) despiteAKill(i instruction) reply {
	k.killDuring(func(g gateway) { g.ask(k.ctx, k.token, "Instruct", i.call()) })
	return k.instruct(i)
}

// approve has the second caller do so, and returns the result of a repeat.
func (k *desk) approve(i instruction) reply {
	for {
		k.survivor.ask(k.ctx, k.chief, "Approve", i.target())
		if r := k.instruct(i); r.Outcome != "awaiting_approval" || !sleep(k.ctx, cycle/5) {
			return r
		}
	}
}

func transferToBank(cents uint64) string {
	return fmt.Sprintf(`{"to": %q, "asset": %q, "amount": %q}`, bank, cash, decimal(cents))
}

func (c *clerk) payThroughGateways(round int) {
	const small, large = 7, 1001
	k := c.openDesk(round, "10.00")
	defer k.close()
	c.deposit(c.ctx, c.name, cash, 10*large)

	i := k.instruction("transfer", transferToBank(small))
	k.mustSave(k.despiteAKill, i)
	k.mustSave(k.instruct, i)
	c.noteJSON(notePayment, payment{From: c.name, To: bank, Asset: cash, Amount: small})
	i.contents = transferToBank(small + 1)
	r := k.instruct(i)
	c.observe(gatewaySaves, "a reference names one instruction", r.Reason == "REFERENCE_REUSED", r)

	i = k.instruction("transfer", transferToBank(large))
	for range 2 {
		r = k.instruct(i)
		c.observe(twoPersons, "what passes the daily sum awaits an approval, which its own caller cannot give", r.Outcome == "awaiting_approval", r)
		k.survivor.insist(c.ctx, k.token, "Approve", i.target())
	}
	if round%2 == 1 {
		r = k.approve(i)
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

const restoredTransfer = 13

// payAcrossARestore makes a transfer and a trade, puts an older copy of the folder back, and instructs both again. It has the money to pay twice.
func (k *desk) payAcrossARestore() {
	older := k.folder + "-older"
	k.close()
	err := exec.CommandContext(k.ctx, "cp", "-a", k.folder, older).Run()
	k.start()
	d := k.fundedPurchase()
	k.deposit(k.ctx, k.name, cash, 2*restoredTransfer+d.Cash)
	transfer, side := k.instruction("transfer", transferToBank(restoredTransfer)), k.instruction("side", d.json(""))
	k.mustSave(k.instruct, transfer)
	k.mustSave(k.instruct, side)
	k.noteJSON(notePayment, payment{From: k.name, To: bank, Asset: cash, Amount: restoredTransfer})
	k.believe(gatewaySaves, "a side that is instructed again after a restore settles once", d, settles)
	k.submit(bank, k.side(d.unsigned(), seller))

	k.close()
	err = errors.Join(err, os.RemoveAll(k.folder), os.Rename(older, k.folder))
	k.observe(commandsObey, "a gateway's folder is restored", err == nil, err)
	k.start()
	k.killDuring(func(g gateway) { g.ask(k.ctx, k.token, "Instruct", transfer.call()) })
	// The network would answer a replay as before even if the folder had forgotten it. Only the folder knows what a reference has named.
	r := k.instructUnlessLocked(instruction{reference: side.reference, kind: transfer.kind, contents: transfer.contents})
	k.observe(gatewaySaves, "a folder that has gone back knows a later reference", r.Reason == "REFERENCE_REUSED", r)
	for _, i := range []instruction{transfer, side} {
		r = k.instructUnlessLocked(i)
		k.observe(gatewaySaves, "a folder that has gone back catches up, and takes a replay for a repeat", r.Outcome == "saved", r)
	}
}

func (k *desk) instructUnlessLocked(i instruction) reply {
	r := reply{Outcome: "unknown"}
	for r.Outcome == "unknown" && r.Reason != "FOLDER_LOCKED" && sleep(k.ctx, cycle/5) {
		r = k.survivor.ask(k.ctx, k.token, "Instruct", i.call())
	}
	return r
}
