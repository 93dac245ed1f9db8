package main

// This file has the faults in which as many nodes as the budget allows are Byzantine for a while.
// The checker's own client sends to them as to the others, but hears nothing that they say. The SDK and the commands hear it all.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/deaf"
)

const (
	adversary = "korvane.example/korvane/test/byzantine/adversary/liar"
	trickling = "korvane.example/korvane/test/faults/trickling"
)

var liarFaults = []fault{
	{"liars send what might crash the others", lie("empty-bundle noise shards", "noise")},
	{"liars sign two things", lie("verdicts digests answers early equivocate", "receipts equivocate")},
	{"liars pad and spoil what they send", lie("blobs junk", "blobs junk")},
	{"liars replay and censor", lie("replay censor", "replay censor")},
	{"liars deceive members", lie("members routes", "members")},
	{"a liar trickles old blocks to a replica that is needed", (*episode).trickle},
	{"a liar stops reading from a replica that is needed", (*episode).stopReading},
}

// corrupt has nodes run another program. The function that it returns gives them the honest one again, and empty disks.
func (e *episode) corrupt(nodes []int, program string, attacks func(node int) string) (reform func()) {
	began := now()
	e.turn(nodes)
	var names []string
	for _, id := range ids(nodes) {
		names = append(names, id.String())
	}
	for _, node := range nodes {
		env := []string{"KORVANE_ATTACKS=" + attacks(node), "KORVANE_LIARS=" + strings.Join(names, " ")}
		e.cluster.Configure(protocol.NodeID(node), localnet.NodeOptions{Binary: e.programs[program], Env: env, ClockOffset: clockOffset(node), MayFail: true})
	}
	e.each("start", nodes, e.start)
	return func() { e.reform(nodes, began) }
}

// turn stops nodes that are about to lie.
func (e *episode) turn(nodes []int) {
	e.note("corrupt", nodes)
	for _, node := range nodes {
		e.lying[node].Store(true)
	}
	e.kill(nodes)
}

func (e *episode) reform(nodes []int, began int64) {
	e.each("wipe", nodes, e.cluster.Wipe)
	e.forgotPart("", began, nodes...)
	for _, node := range nodes {
		e.cluster.Configure(protocol.NodeID(node), e.usualOptions(node))
		e.lying[node].Store(false)
	}
}

func without(nodes, others []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return slices.Contains(others, node) })
}

// besideLiars waits until the honest nodes have acknowledged an obligation that is sent from now on, and have all settled a cycle that is open now.
func (e *episode) besideLiars(liars []int) {
	if e.err != nil {
		return
	}
	began := now()
	e.err = e.await("service from the honest nodes, beside liars", func(ctx context.Context) {
		for e.newestSaved.Load() < began && sleep(ctx, 20*time.Millisecond) {
		}
		for _, node := range without(everyNode, liars) {
			e.until(ctx, node, func(info *pb.GetInfoResponse) bool { return info.SettledCycle >= e.known().open(began) })
		}
	})
	e.observe(progress, "the honest nodes acknowledge and settle beside liars", e.err == nil, liars)
}

// lie returns a fault in which the liars make some of the attacks of test/byzantine/adversary, while an honest node of each group restarts.
func lie(atCouncil, atLedgers string) func(*episode) {
	return func(e *episode) {
		liars := e.minority()
		// To deceive members, the adversary asks the last node of its group for the truth, so that one must be honest.
		for atLedgers == "members" && slices.ContainsFunc(liars, func(node int) bool { return node == slices.Max(groups[groupOf(node)]) }) {
			liars = e.minority()
		}
		reform := e.corrupt(liars, adversary, func(node int) string { return []string{atCouncil, atLedgers, atLedgers}[groupOf(node)] })
		sleep(e.ctx, 4*cycle)
		var honest []int
		for _, group := range groups {
			honest = append(honest, pick(e.dice, without(group, liars)))
		}
		e.kill(honest)
		e.linger()
		e.each("start", honest, e.start)
		e.besideLiars(liars)
		for _, node := range liars {
			log, err := os.ReadFile(e.cluster.LogPath(protocol.NodeID(node)))
			breaches := e.breaches(log, groupOf(node))
			e.observe(ownBusiness, "a liar gets nothing from an honest node that it should not", len(breaches) == 0 && err == nil, nodeName(node), breaches[:min(1, len(breaches))], err)
			e.observe(progress, "no liar cuts its attack short by a panic of its own", !bytes.Contains(log, []byte("\npanic: ")), nodeName(node))
		}
		reform()
	}
}

// A passedOn is what a liar in a group reports when the last node of that group has taken an auth token from it.
type passedOn struct {
	group  int
	report string
}

// mayPassOn notes an auth token that the checker's own client has truly signed, if the last node of its group must take it from anybody.
func (r *run) mayPassOn(p *pb.Pass, group int) {
	if p.Only == 0 || int(p.Only) == len(groups[group]) {
		report := fmt.Sprintf("another node took the auth token of %q, with expiry %d, only %d and signature %x", p.Member, p.ExpiresMs, p.Only, p.Signature)
		r.passable.Store(passedOn{group, report}, true)
	}
}

// breaches returns those in a liar's log. To pass on one of the very auth tokens that mayPassOn has noted is none.
func (r *run) breaches(log []byte, group int) []string {
	return slices.DeleteFunc(regexp.MustCompile(`msg=breach.*`).FindAllString(string(log), -1), func(breach string) bool {
		_, what, _ := strings.Cut(breach, " what=")
		report, _ := strconv.Unquote(what)
		_, passable := r.passable.Load(passedOn{group, report})
		return passable
	})
}

// trickle keeps a replica down until its honest peers have pruned what it missed. The liar then stops voting, and offers it one old block at a time.
func (e *episode) trickle() {
	replicas := some(e.dice, groups[pick(e.dice, ledgers)], 4)
	liar, away := replicas[:1], replicas[1:2]
	signal := filepath.Join(e.cluster.DataDir(protocol.NodeID(liar[0])), "..", "trickle")
	defer e.corrupt(liar, trickling, func(int) string { return "" })()
	defer os.Remove(signal)
	e.kill(away)
	// At its three blocks a second, these take longer than a run waits.
	if e.outrun(replicas[2], 600); e.err == nil {
		e.err = os.WriteFile(signal, nil, 0o600)
	}
	sleep(e.ctx, cycle)
	e.each("start", away, e.start)
	e.besideLiars(liar)
}

// outrun makes small deposits until a replica's log has grown by so many blocks.
func (e *episode) outrun(node int, blocks uint64) {
	ledger := groupOf(node)
	asset := []string{titleNet: securities[0], reserve: cash}[ledger]
	var first, height uint64
	for height < first+blocks && e.err == nil {
		e.err = e.await("a deposit", func(ctx context.Context) {
			e.place(ctx, ledger, e.transaction(pb.Order_KIND_MINT, "", rich[0], asset, 1))
			e.until(ctx, node, func(info *pb.GetInfoResponse) bool { height = info.Height; return true })
		})
		if first == 0 {
			first = height
		}
	}
}

// stopReading has a liar answer a returning replica's call for checkpoints, and then stop reading while it goes on sending.
func (e *episode) stopReading() {
	replicas := some(e.dice, groups[pick(e.dice, ledgers)], 4)
	liar, away := replicas[:1], replicas[1:2]
	e.kill(away)
	e.outrun(replicas[2], 200)
	began := now()
	e.turn(liar)
	defer e.reform(liar, began)
	ctx, relent := context.WithCancel(e.ctx)
	defer sleep(e.ctx, cycle) // Its port must be free again.
	defer relent()
	e.err = errors.Join(e.err, e.listenDeafly(ctx, protocol.NodeID(liar[0])))
	e.each("start", away, e.start)
	e.besideLiars(liar)
}

// listenDeafly takes a node's place until the context ends. It keeps the node's links up, and says nothing on them.
func (r *run) listenDeafly(ctx context.Context, id protocol.NodeID) error {
	c, err := config.Load(r.cluster.ConfigPath(id))
	if err != nil {
		return err
	}
	if _, err := deaf.Listen(ctx, c.PeerListen, c.Keys.Link, byte(replica.TopicOffers)); err != nil {
		return err
	}
	peers := make([]transport.Peer, nodeCount)
	for node := range peers {
		peers[node] = transport.Peer{Key: [32]byte(r.known().holder(node).Link), Address: c.Dials(protocol.NodeID(node))}
	}
	links, err := transport.New(transport.Config{Self: int(id), Peers: peers, Key: c.Keys.Link, Listen: "127.0.0.1:0", Genesis: r.net.id, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { links.Close() })
	return links.Start()
}
