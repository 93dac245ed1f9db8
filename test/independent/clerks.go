package main

// This file is the run of clerks: members who act only through the command line and the SDK, and believe what those tell them.
// The checker's own client reads the feeds and the positions in the end, and judge_clerks.go holds the beliefs against those.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Each clerk has accounts of its own, and deals only with the bank, which is never short.
const (
	payer     = "payer"
	trader    = "trader"
	canceller = "canceller"
	matcher   = "matcher"
	funder    = "funder" // has only what it is told to deposit
	granter   = "granter"
	bank      = "bank"
)

var clerks = []string{payer, trader, canceller, matcher, funder, granter, bank}

func clerksGenesis() protocol.Genesis {
	g := genesis()
	for _, name := range clerks {
		g.Members = append(g.Members, protocol.MemberInfo{Name: name})
	}
	return g
}

// A deal is a trade as a clerk means it. Its id is used for no other.
type deal struct {
	ID, Buyer, Seller, Venue, ISIN string
	Date, Due, LastDay             uint32
	Quantity, Cash                 uint64
}

// The endings that a clerk can count on, beside the reason of a rejection.
const (
	settles    = "settled"
	neverSaved = "never saved"
	endsOnce   = "any ending"
)

// A belief is what a clerk takes to be certain of a deal, by a rule of some promise. It may know the cycle of the ending.
type belief struct {
	Promise, Rule string
	Deal          deal
	Ending        string
	Cycle         uint64
}

// A payment is a transfer, or without From a deposit, that a clerk believes to have been made exactly once.
type payment struct {
	From, To, Asset string
	Amount          uint64
}

// A sighting is the test of a rule that needs nothing from the rest of the record.
type sighting struct {
	Promise, Rule string
	Held          bool
	Evidence      string
}

// A transcript is one run of a command. Its code is -1 if a signal ended it.
type transcript struct {
	Args         []string
	In, Out, Err string
	Code         int
}

func (r *run) noteJSON(kind string, v any) {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // They are all plain structs.
	}
	// What was cut short by the end of an abandoned run shows nothing.
	if r.ctx.Err() == nil {
		r.record.add(entry{Kind: kind, Text: string(text)})
	}
}

func (r *run) believe(p promise, rule string, d deal, ending string) {
	r.noteJSON(noteBelief, belief{Promise: p.String(), Rule: rule, Deal: d, Ending: ending})
}

// observe records whether a rule held, and returns that.
func (r *run) observe(p promise, rule string, held bool, evidence ...any) bool {
	r.noteJSON(noteSighting, sighting{Promise: p.String(), Rule: rule, Held: held, Evidence: fmt.Sprintln(evidence...)})
	return held
}

// deposit has the issuer mint something, through the checker's own client.
func (r *run) deposit(ctx context.Context, member, asset string, amount uint64) {
	r.place(ctx, ledgerOf(asset), r.transaction(pb.Order_KIND_MINT, "", member, asset, amount))
	r.noteJSON(notePayment, payment{To: member, Asset: asset, Amount: amount})
}

func (r *run) endowClerks(ctx context.Context) {
	for _, name := range []string{payer, trader, canceller, matcher, bank} {
		r.deposit(ctx, name, cash, 1e15)
	}
	for _, isin := range securities[:2] {
		r.deposit(ctx, bank, isin, 1e15)
	}
}

// A clerk runs commands for one member, through a door of its own.
type clerk struct {
	*run
	name string
	dice *rand.Rand
	door *door
	// hasRevoked says that an earlier round has ended a mandate.
	hasRevoked bool
}

// A mishap is what goes wrong on the clerk's own computer, or on the way back to it.
type mishap int

const (
	noMishap mishap = iota
	answersLost
	outputLost
	interrupted
	killed
)

// command runs the program once. The arguments are split at spaces.
func (c *clerk) command(m mishap, in, format string, args ...any) transcript {
	t := transcript{Args: strings.Fields(fmt.Sprintf(format, args...)), In: in}
	if !slices.Contains(t.Args, "--genesis") {
		t.Args = append(t.Args, "--genesis", c.door.genesis)
	}
	if m == answersLost {
		t.Args = append(t.Args, "--timeout", "2s")
	}
	if m != noMishap && m != outputLost {
		c.door.losing.Store(true)
		defer c.door.losing.Store(false)
	}
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	var out, complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, c.binary, t.Args...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(in), &out, &complaints
	if m == outputLost {
		readOnly, err := os.Open(c.door.genesis)
		if err != nil {
			panic(err) // The run has just written it.
		}
		defer readOnly.Close()
		cmd.Stdout = readOnly
	}
	err := cmd.Start()
	if signal := map[mishap]os.Signal{interrupted: os.Interrupt, killed: os.Kill}[m]; err == nil && signal != nil {
		defer time.AfterFunc(upTo(c.dice, 2*cycle), func() { _ = cmd.Process.Signal(signal) }).Stop()
	}
	if err == nil {
		err = cmd.Wait()
	}
	t.Code, t.Out, t.Err = cmd.ProcessState.ExitCode(), out.String(), complaints.String()
	c.noteJSON(noteCommand, t)
	c.observe(exitCodes, "a command ends by itself, long after its timeout at the latest", ctx.Err() == nil, t, err)
	return t
}

// unsure reports whether a command's exit leaves open whether it has saved anything.
func (t transcript) unsure() bool { return t.Code == 5 || t.Code == 130 || t.Code == -1 }

// repeat runs a command until it has an answer, as the table of exit codes says to. Now and then its first answers are lost.
func (c *clerk) repeat(in, format string, args ...any) transcript {
	t := c.command(pick(c.dice, []mishap{noMishap, noMishap, answersLost}), in, format, args...)
	for (t.unsure() || t.Code == 4) && sleep(c.ctx, cycle/5) {
		t = c.command(noMishap, in, format, args...)
	}
	return t
}

// must is repeat for a command that has every reason to succeed, and returns its output.
func (c *clerk) must(in, format string, args ...any) string {
	t := c.repeat(in, format, args...)
	c.observe(commandsObey, "a command of the guide succeeds", t.Code == 0, t)
	return t.Out
}

// playClerks has each clerk run its errands while the faults are dealt. Every twist of each is played at least once.
func (r *run) playClerks(outer context.Context) error {
	ctx, abandon := context.WithCancel(outer)
	r.ctx = ctx
	working, stopWorking := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer func() {
		stopWorking()
		abandon()
		r.writers.Wait()
		readers.Wait()
		r.close()
		r.sdk.Close()
	}()
	r.watchNodes(ctx, &readers)
	err := r.await("the opening balances and mandates", func(ctx context.Context) {
		defer context.AfterFunc(ctx, abandon)()
		r.fund(ctx)
		r.endowClerks(ctx)
		for _, name := range []string{trader, canceller, bank} {
			r.give(r.nextMandate(name, oldVenue, noLimit, noLimit))
		}
	})
	if err != nil {
		return errors.Join(ignoreStall(err), outer.Err())
	}
	// Some faults last until a new obligation has been acknowledged.
	r.every(working, &r.writers, "bystanders", cycle/5, func(*rand.Rand) { r.submit(rich[0], r.obligation(rich[0], rich[1], securities[0], 1, 1)) })
	for _, e := range errands {
		d, err := r.openDoor(e.member)
		if err != nil {
			return err
		}
		defer d.close()
		c := &clerk{run: r, name: e.member, dice: r.dice(e.member), door: d}
		r.writers.Go(func() {
			for round := 0; ctx.Err() == nil && (round < e.twists || sleep(working, upTo(c.dice, time.Duration(2*e.pause*float64(cycle))))); round++ {
				e.do(c, round)
				r.itemsDone.Add(1)
			}
		})
	}
	err = r.inflictFaults()
	stopWorking()
	finished := make(chan struct{})
	go func() {
		r.writers.Wait()
		close(finished)
	}()
	for over := false; err == nil && !over; {
		err = r.await("a clerk's errand", func(ctx context.Context) {
			for done := r.itemsDone.Load(); !over && done == r.itemsDone.Load() && sleep(ctx, 20*time.Millisecond); {
				select {
				case <-finished:
					over = true
				default:
				}
			}
		})
	}
	if err == nil {
		var last uint64
		err = r.await("the last tries", func(ctx context.Context) { last = r.lastTry(ctx) })
		if err == nil {
			err = r.closeBooks(last)
		}
	}
	return errors.Join(ignoreStall(err), outer.Err())
}

// watchNodes keeps up with how far each node has come, and with amendments, handovers and routes.
func (r *run) watchNodes(ctx context.Context, readers *sync.WaitGroup) {
	for node := range nodeCount {
		r.every(ctx, readers, nodeName(node), cycle/2, func(*rand.Rand) {
			r.call(ctx, node, &pb.GetInfoRequest{})
			r.learn(ctx, node)
			if groupOf(node) == council {
				routes, _ := r.call(ctx, node, &pb.GetRoutesRequest{}).(*pb.GetRoutesResponse)
				r.routes[node].Store(routes)
			}
		})
	}
}

// closeBooks waits for a cycle, reads every clerk's whole feed and positions at every node, and has the history audited.
func (r *run) closeBooks(last uint64) error {
	if err := r.await("the last cycle to settle at every node", func(ctx context.Context) { r.settled(ctx, last) }); err != nil {
		return err
	}
	r.noteQuiet()
	fmt.Fprintln(r.log, "reading the clerks' books at every node")
	readers := clerks
	if r.scene == clerical {
		readers = append([]string{teller, dealer}, clerks...)
	}
	for _, member := range readers {
		if err := r.await("the books of "+member, func(ctx context.Context) {
			var all sync.WaitGroup
			for node := range nodeCount {
				all.Go(func() {
					if ledger := groupOf(node); ledger != council {
						r.insist(ctx, []int{node}, 1, 1, &pb.GetPositionsRequest{Pass: r.authToken(member, ledger), MinCycle: last})
						return
					}
					for shard := range r.net.Shards {
						for cursor := (&pb.Cursor{Cycle: 1}); cursor.Cycle <= last && sleep(ctx, 10*time.Millisecond); {
							r.turnPage(ctx, node, member, shard, &cursor, last)
						}
					}
				})
			}
			all.Wait()
		}); err != nil {
			return err
		}
	}
	return r.exportAndAudit()
}
