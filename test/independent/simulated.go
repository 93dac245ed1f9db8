package main

// This file is what a seed draws for a simulated run, and how such a run differs from one on real processes.

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
	liar "korvane.example/korvane/test/byzantine/adversary"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/simulation"
)

// simulatedDecks are all the faults that a seed can deal. It picks a deck and then a card, so a deck of few has each come
// more often. To add a fault, put it in one of these. To add a kind of row, start an actor in startWriters.
func simulatedDecks(workers bool) [][]fault {
	// These aim at a node's processor, or need programs of their own.
	left := []string{"a flooding member", "a member spends its quota", "a liar trickles", "a liar stops reading", "liars send what might", "liars pad"}
	decks := [][]fault{allFaults, allFaults, slices.Concat(seatFaults, simulatedSeatFaults), networkFaults, liarFaults, simulatedLiarFaults, beyondBudgetFaults, simulatedDiskFaults, simulatedDiskFaults}
	if workers {
		decks = append(decks, workerFaults, workerFaults, workerFaults)
	}
	for i, deck := range decks {
		decks[i] = slices.DeleteFunc(slices.Clone(deck), func(f fault) bool {
			return slices.ContainsFunc(left, func(name string) bool { return strings.HasPrefix(f.name, name) })
		})
	}
	return decks
}

// draw chooses a simulated run, and the time of day at which it starts.
func draw(seed uint64) (s settings, start time.Time) {
	s = settings{seed: seed, scene: market, deck: "simulated"}
	dice := (&run{settings: s}).dice("settings")
	start = time.Date(2027, time.February, 22+dice.IntN(10), 12, 0, 0, 0, time.UTC)
	if atDusk(seed) {
		if s.scene = dusk; dice.IntN(4) == 0 {
			s.workers = [7]int{1, 1, 1, 1, 1, 1, 1}
		}
		return s, start.Add(day/2 - lastOfDay*duskCycle - cycle - upTo(dice, duskCycle-2*cycle))
	}
	if dice.IntN(3) == 0 {
		for _, node := range some(dice, groups[council], pick(dice, []int{1, 2, 3, 7})) {
			s.workers[node] = 1 + dice.IntN(2)
		}
	}
	if dice.IntN(12) == 0 {
		s.scene, s.days = days, calmDays+3
		return s, start
	}
	if dice.IntN(6) == 0 {
		start = start.Add(day/2 - 2*cycle - upTo(dice, 6*cycle)) // A day ends during the run.
	}
	s.rate, s.share = pick(dice, []int{20, 40}), pick(dice, []float64{0.1, 0.1, 0.25})
	for range pick(dice, []int{1, 1, 2}) {
		s.faults = append(s.faults, pick(dice, pick(dice, simulatedDecks(s.workers != [7]int{}))))
	}
	if s.standsBy = dice.IntN(3) == 0; dice.IntN(16) == 0 {
		f := pick(dice, allWorkerFaults)
		s.faults, s.workers, s.standsBy = []fault{f}, [7]int{1, 1, 1, 1, 1, 1, 1}, f.name == workersLost
	}
	s.agenda = append([]func(*run, *rand.Rand){}, some(dice, agenda, dice.IntN(3)/2)...)
	if seed >= 1e6 && seed%4 == 0 && !endsInDisaster(seed) { // A recovery is judged whole only if the operators have no other business.
		s.agenda = append(s.agenda, (*run).keepAccount)
	}
	if dice.IntN(5) == 0 {
		s.switchesFrom = 1
		if seed >= 1e6 && seed%3 != 0 { // The seeds that find old bugs stay as they were.
			s.switchesFrom = lastRelease
		}
		s.agenda = append(s.agenda, (*run).switchVersion)
	}
	if endsInDisaster(seed) && s.switchesFrom == 0 {
		s.scene = disaster
	}
	s.aimAtMoment(dice)
	return s, start
}

// simulate has the world run the nodes.
func (r *run) simulate(g *protocol.Genesis, options *localnet.Options) {
	dice := r.dice("machines")
	blocks := pick(dice, []uint64{8, 16, 32, 0})
	r.drafts = r.dice("drafts").IntN(2) == 0
	honest := func(o *replica.Options) {
		o.CheckpointBlocks = blocks
		o.DraftsEveryBook = r.drafts
		if r.days > 0 {
			o.FundingWait = clockshift.FundingWait
		}
	}
	r.world.Programs = map[string]simulation.Program{
		shipped: func(func(string) string) func(*replica.Options) { return honest },
		adversary: func(getenv func(string) string) func(*replica.Options) {
			return func(o *replica.Options) {
				honest(o)
				liar.Corrupt(getenv)(o)
			}
		},
	}
	g.CarryCycles = 1
	r.programs = map[string]string{shipped: shipped, adversary: adversary}
	r.clocks = r.world.SetClocks
	options.Simulator, options.Binary, options.Relays = r.world, shipped, false
	if dice.IntN(3) == 0 {
		options.Moved = r.world.Move
	}
	for node := range nodeCount {
		r.world.SetLine(protocol.NodeID(node), r.usualLine(node))
	}
}

// deals reports whether a seed has a fault with some text in its name. A run of days, or one with a disaster, has that for its name.
func deals(seed uint64, text string) bool {
	s, _ := draw(seed)
	return strings.Contains(s.scene, text) || text == "switch" && s.switchesFrom == lastRelease || text == disaster && s.scene == days && endsInDisaster(seed) || slices.ContainsFunc(s.faults, func(f fault) bool { return strings.Contains(f.name, text) })
}

// onDisk returns where package vfs finds a process's data folder.
func (r *run) onDisk(dataDir string) string {
	if r.world == nil {
		return dataDir
	}
	return r.world.Path(dataDir)
}

// usualLine returns a node's line when it has no fault.
func (r *run) usualLine(node int) simulation.Line {
	far := pick(r.dice("distances"), []time.Duration{time.Millisecond, 3 * time.Millisecond, 6 * time.Millisecond})
	return simulation.Line{Delay: far/2 + upTo(r.dice(nodeName(node)), far/2), Jitter: far / 4}
}

// withoutCommand does what korvane export or korvane audit would, and returns the note of that.
func (r *run) withoutCommand(kind, history string) entry {
	note := entry{Kind: kind, Sent: now(), Code: "0"}
	network, err := config.ReadGenesis(r.cluster.GenesisPath())
	if err == nil && kind == noteExport {
		sdk := r.newSDK(network)
		defer sdk.Close()
		_, err = audit.ExportNew(r.ctx, sdk, client.Addition{To: history}, audit.AllParts(r.cluster.GenesisPath()), time.Minute, nil)
	} else if err == nil {
		note.Code, note.Text, err = r.auditFolder(r.ctx, network, history)
	}
	if err != nil {
		note.Code, note.Text = "1", err.Error()
	}
	return note
}

// auditFolder audits from the genesis. If that passes any closing state, an audit that goes on from its result must find the same.
func (r *run) auditFolder(ctx context.Context, network *protocol.Network, history string) (code, text string, _ error) {
	results, key := history+"-results", edsig.NewKey([32]byte{1})
	defer os.RemoveAll(results)
	once := func() (*audit.Report, error) {
		a, err := audit.New(network, history)
		if err == nil {
			err = a.UseResults(results, key)
		}
		if err != nil {
			return nil, err
		}
		if r.drafts {
			a.DraftEveryBook()
		}
		return a.Run(ctx)
	}
	report, err := once()
	if err == nil && report.ClosingStates != nil {
		var again *audit.Report
		if again, err = once(); err == nil && !reflect.DeepEqual(again.Figures, report.Figures) {
			err = fmt.Errorf("an audit from the genesis says %v, and one from its result %v", report, again)
		}
	}
	if err != nil {
		return "", "", err
	}
	out, err := json.Marshal(report)
	return map[bool]string{true: "0", false: "3"}[report.Passed], string(out), err
}
