//go:build long

// Package operators runs a network as its real parties would: each in a folder of its
// own, with nothing but the korvane program, and none with another's keys.
package operators

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestMain(m *testing.M) { harness.MainLong(m) }

const (
	// cycles is the length of the workload, in seconds.
	cycles = 25
	// timeout only ends a run that has hung.
	timeout = 3 * time.Minute
)

// A world is all the parties, and the folder in which they publish.
type world struct {
	*testing.T
	public    party
	workload  *workload.Workload
	operators map[deploy.Operator]party
	members   map[string]party
	hash      string
	nodes     [protocol.Nodes]*process
	watcher   *client.Client // It has no key, and only asks nodes whether they are ready.
	trades    int
}

func TestNineOperatorsRunANetwork(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	program := harness.Korvane(t)
	harness.AwaitRoom(t)
	w := &world{
		T: t, public: party{t, program, filepath.Join(harness.Dir(t), "public")},
		workload:  harness.Workload(t, generate.Messy, func(o *generate.Options) { o.Members, o.Cycles = 20, cycles }),
		operators: map[deploy.Operator]party{}, members: map[string]party{},
	}
	w.setUp()
	driver, replayed := w.startLoad()

	w.admit("fay")
	w.replaceAuthority(2)
	w.replaceReplica(protocol.ReserveLedger.Node(1))
	for _, id := range localnet.All() {
		must(t, w.nodes[id].kill())
		w.tradeToAndFro()
		w.nodes[id] = w.hostOf(id).start(id)
		w.awaitReady(id)
	}

	t.Logf("the workload outlasted every change and restart: %v", len(replayed) == 0)
	must(t, <-replayed)
	driver.run("check", "--workload", "workload", "--record", "record", "--outside-faults")
	w.proveATrade()
	auditor := w.export()
	report := decode[audit.Report](t, auditor.run("audit", "--genesis", deploy.GenesisFile, "--history", "history", "--json"))
	if f := report.Figures; f.Amendments != 3 || f.Handovers != 2 || f.Cycles < cycles || f.Settled < uint64(len(w.workload.Trades)/2) {
		t.Errorf("the audit has passed only this:\n%s", &report)
	}
	w.tamper(auditor)
	w.noKeyIsInTwoFiles()
}

func (w *world) newParty(name string) party {
	p := party{w.T, w.public.program, filepath.Join(filepath.Dir(w.public.dir), strings.ReplaceAll(name, "/", "-"))}
	must(w.T, os.MkdirAll(p.dir, 0o700))
	return p
}

func copyFile(t *testing.T, from, to string) {
	data, err := os.ReadFile(from)
	must(t, err)
	must(t, os.WriteFile(to, data, 0o600))
}

// publish puts a party's description where all can read it.
func (w *world) publish(p party) string {
	path := w.public.path(filepath.Base(p.dir) + ".json")
	copyFile(w.T, p.path(deploy.DescriptionFile), path)
	return path
}

func (w *world) freshHosts() localnet.Hosts {
	hosts, ports, err := localnet.LoopbackHosts()
	must(w.T, err)
	w.Cleanup(func() { ports.Close() })
	return hosts
}

// keygen has a new party make its keys, with an address for each of its nodes.
func (w *world) keygen(folder, role, name string, hosts localnet.Hosts, nodes ...protocol.NodeID) party {
	p, args := w.newParty(folder), []string{"keygen", "--dir", ".", role, name}
	for _, id := range nodes {
		args = append(args, "--address", hosts[id][0].Peer+","+hosts[id][0].API)
	}
	p.run(args...)
	return p
}

func (w *world) setUp() {
	w.newParty("public")
	hosts := w.freshHosts()
	for _, o := range deploy.Operators() {
		w.operators[o] = w.keygen(o.String(), "--as", o.String(), hosts, o.Nodes()...)
		w.publish(w.operators[o])
	}
	for _, name := range append(slices.Clone(w.workload.Members), "eve") {
		w.members[name] = w.keygen(name, "--member", name, hosts)
		w.publish(w.members[name])
	}
	must(w.T, os.WriteFile(w.public.path("isins"), []byte(strings.Join(w.workload.Securities, "\n")), 0o600))

	// Each operator assembles the genesis for itself.
	assemble := []string{
		"genesis", "--name", "nine", "--origin", time.Now().Format(time.RFC3339), "--currency", "EUR", "--securities", w.public.path("isins"), "--shards", "2", "--json",
		"--cycle", fmt.Sprint(w.workload.CycleMs, "ms"), "--carry", fmt.Sprint(w.workload.CarryCycles), "--exclusion", w.workload.Exclusion, w.public.dir,
	}
	for _, p := range w.operators {
		hash := decode[map[string]string](w.T, p.run(assemble...))["genesis_hash"]
		if w.hash != "" && hash != w.hash {
			w.Fatalf("one operator has the genesis %s, and another %s", hash, w.hash)
		}
		w.hash = hash
	}
	copyFile(w.T, w.authority(0).path(deploy.GenesisFile), w.public.path("genesis"))
	for _, p := range w.members {
		w.join(p)
	}
	for o, p := range w.operators {
		p.run("join", "--dir", ".", "--hash", w.hash)
		for _, id := range o.Nodes() {
			w.nodes[id] = p.start(id)
		}
	}
	w.await("the founding", func(context.Context) bool {
		network, err := client.LoadNetwork(w.public.path("genesis"))
		if err == nil {
			w.watcher = client.New(network)
		}
		return err == nil
	})
	w.Cleanup(w.watcher.Close)
	for _, id := range localnet.All() {
		w.awaitReady(id)
	}
}

func (w *world) join(p party, more ...string) {
	p.run(append([]string{"join", "--dir", ".", "--genesis", w.public.path("genesis"), "--hash", w.hash}, more...)...)
}

func (w *world) authority(i int) party { return w.operators[deploy.Operator{Authority: i}] }

func (w *world) ledger(g protocol.Group) party { return w.operators[deploy.Operator{Group: g}] }

// hostOf returns the party in whose folder a node was last started.
func (w *world) hostOf(id protocol.NodeID) party {
	return party{w.T, w.public.program, w.nodes[id].cmd.Dir}
}

func (w *world) await(what string, done func(context.Context) bool) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), timeout)
	defer cancel()
	for !done(ctx) {
		if time.Sleep(20 * time.Millisecond); ctx.Err() != nil {
			w.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (w *world) awaitReady(id protocol.NodeID) {
	w.Helper()
	w.await(id.String(), func(ctx context.Context) bool {
		info, err := w.watcher.UnconfirmedInfo(ctx, id)
		return err == nil && info.Ready
	})
}

// startLoad returns once the workload's obligations are flowing. One driver
// stands in for the trading desks of the members and issuers, so it signs with their key files.
func (w *world) startLoad() (party, <-chan error) {
	driver := w.newParty("driver")
	must(w.T, w.workload.Save(driver.path("workload")))
	copyFile(w.T, w.public.path("genesis"), driver.path(deploy.GenesisFile))
	lend := func(key, folder, name string) {
		must(w.T, os.MkdirAll(driver.path(folder), 0o700))
		must(w.T, os.Symlink(key, driver.path(folder, name+".key")))
	}
	for _, name := range w.workload.Members {
		lend(w.members[name].path("member.key"), "members", name)
	}
	for _, g := range protocol.Ledgers {
		lend(w.ledger(g).path("issuer.key"), "issuers", g.String())
	}
	replayed := make(chan error, 1)
	go func() {
		out, err := driver.command("replay", "--workload", "workload", "--record", "record", "--cluster", deploy.GenesisFile).CombinedOutput()
		if err != nil {
			err = fmt.Errorf("replay: %w\n%s", err, out)
		}
		replayed <- err
	}()
	w.await("a cycle of the workload", func(context.Context) bool {
		if len(replayed) > 0 {
			return true
		}
		var cycles string
		info, _ := w.watcher.UnconfirmedInfo(w.Context(), 0)
		if info.SettledCycle > 0 {
			cycles = w.asMember("eve", "", "cycle", fmt.Sprint(info.SettledCycle), "--json")
		}
		return regexp.MustCompile(`"settled":[1-9]`).MatchString(cycles)
	})
	return driver, replayed
}

func (w *world) asMember(name, input string, args ...string) string {
	w.Helper()
	return w.members[name].exits(0, input, online(append(args, "--member", name, "--key", "member.key")...)...)
}

type motion struct {
	Motion    string
	State     client.State
	Approvers []int
}

// enact has five operators approve a motion, each with its own key. With four, a cut changes nothing.
func (w *world) enact(authorities [5]int, change ...string) {
	vote := func(authority int, args ...string) motion {
		args = append(args, "--authority", fmt.Sprint(authority), "--key", "operator.key", "--json")
		return decode[motion](w.T, w.authority(authority).run(online(append([]string{"motion"}, args...)...)...))
	}
	digest := vote(authorities[0], append([]string{"propose"}, change...)...).Motion
	for _, authority := range authorities[1:4] {
		vote(authority, "approve", digest)
	}
	closed := func(ctx context.Context) uint64 {
		info, _ := w.watcher.UnconfirmedInfo(ctx, protocol.Council.Node(authorities[0]))
		return info.ClosedCycle
	}
	before := closed(w.Context())
	w.await("two cuts", func(ctx context.Context) bool { return closed(ctx) > before+1 })
	if m := vote(authorities[4], "show", digest); m.State != client.Open || len(m.Approvers) != 4 {
		w.Fatalf("with four approvals, %v is %+v", change, m)
	}
	vote(authorities[4], "approve", digest, "--wait")
}

func (w *world) admit(name string) {
	w.members[name] = w.keygen(name, "--member", name, localnet.Hosts{})
	w.join(w.members[name], "--newcomer")
	w.enact([5]int{0, 1, 2, 3, 4}, "admit", name, w.publish(w.members[name]))
	w.tradeToAndFro()
}

// replaceAuthority gives a seat and its vote to another firm, without the help of the one that had them.
func (w *world) replaceAuthority(i int) {
	id := protocol.Council.Node(i)
	successor := w.keygen("successor", "--as", id.String(), w.freshHosts(), id)
	description := w.publish(successor)
	w.succeed(id, successor, [5]int{6, 5, 4, 3, 1}, "replace-node", description, "replace-operator", fmt.Sprint(i), description)
	w.authority(i).exits(3, "", online("export", "--history", "history", "--as", id.String(), "--key", "operator.key")...)
	w.operators[deploy.Operator{Authority: i}] = successor
}

// replaceReplica needs the vote of the authority that has just come.
func (w *world) replaceReplica(id protocol.NodeID) {
	successor := w.keygen("new replica", "--node", id.String(), w.freshHosts(), id)
	description := w.publish(successor)
	w.ledger(id.Group()).run("consent", "--genesis", deploy.GenesisFile, "--key", "issuer.key", description)
	w.succeed(id, successor, [5]int{2, 0, 1, 3, 4}, "replace-node", description)
}

func (w *world) succeed(id protocol.NodeID, successor party, authorities [5]int, change ...string) {
	const exitRetired = 78
	w.join(successor, "--newcomer")
	old, epoch := w.nodes[id], w.watcher.Network().Epoch()
	w.nodes[id] = successor.start(id)
	w.enact(authorities, change...)
	w.await("the handover", func(ctx context.Context) bool {
		return w.watcher.Refresh(ctx) == nil && w.watcher.Network().Epoch() > epoch
	})
	w.awaitReady(id)
	w.await("the old node to retire", func(context.Context) bool {
		select {
		case <-old.ended:
			old.meant = old.cmd.ProcessState.ExitCode() == exitRetired
			return true
		default:
			return false
		}
	})
	w.tradeToAndFro()
}

// trade has two members sign an obligation, each in its own folder.
func (w *world) trade(buyer, seller string) (id, signed string) {
	w.trades++
	id = fmt.Sprint("T", w.trades)
	half := w.asMember(buyer, "", "sign", "--buyer", buyer, "--seller", seller, "--trade-id", id, "--isin", w.workload.Securities[0], "--quantity", "1", "--cash", "100")
	return id, w.asMember(seller, half, "countersign")
}

// tradeToAndFro has the new member's obligations acknowledged at every step, however slow the host and however
// soon the workload ends. They cancel out, and have no funds, so the workload's legs stay as they are.
func (w *world) tradeToAndFro() {
	_, to := w.trade("fay", "eve")
	_, fro := w.trade("eve", "fay")
	w.asMember("fay", to+fro, "submit")
}

// proveATrade ends with somebody who has only the genesis, and has heard of no amendment or handover.
func (w *world) proveATrade() {
	// What has no funds must be out of the way first.
	_, last := w.trade("eve", "fay")
	w.asMember("fay", last, "submit")
	w.asMember("fay", last, "obligation", "--wait")

	w.ledger(protocol.ReserveLedger).run(online("mint", "--key", "issuer.key", "--to", "fay", "--asset", protocol.CashName, "--amount", "100")...)
	w.ledger(protocol.TitleNet).run(online("mint", "--key", "issuer.key", "--to", "eve", "--asset", w.workload.Securities[0], "--amount", "1")...)
	id, signed := w.trade("fay", "eve")
	w.asMember("fay", signed, "submit")
	w.asMember("fay", signed, "obligation", "--wait")
	date := decode[struct {
		Date uint32 `json:"trade_date"`
	}](w.T, signed).Date
	w.asMember("fay", "", "prove", "--buyer", "fay", "--seller", "eve", "--trade-id", id, "--trade-date", fmt.Sprint(date), "--out", w.public.path("proof"))
	if words := w.newParty("court").run("verify", "--genesis", w.public.path("genesis"), w.public.path("proof")); !strings.Contains(words, "\nsettled in cycle") {
		w.Errorf("the proof says: %s", words)
	}
}

// export has three operators each hand the auditor their part.
func (w *world) export() party {
	auditor := w.newParty("auditor")
	copyFile(w.T, w.public.path("genesis"), auditor.path(deploy.GenesisFile))
	w.authority(2).run(online("export", "--history", auditor.path("history"), "--as", "authority/2", "--key", "operator.key")...)
	for _, g := range protocol.Ledgers {
		w.ledger(g).run(online("export", "--history", auditor.path("history"), "--as", g.String(), "--key", "issuer.key")...)
	}
	return auditor
}

// tamper changes one byte at a time: at both ends of each file, and at a random place in each of many stretches.
func (w *world) tamper(auditor party) {
	const stretches = 24
	files, err := filepath.Glob(auditor.path("history", "*"))
	if must(w.T, err); len(files) != 5 {
		w.Fatalf("the export is %v", files)
	}
	fails := func(file string, data []byte, how string) {
		must(w.T, os.WriteFile(file, data, 0o600))
		cmd := auditor.command("audit", "--genesis", deploy.GenesisFile, "--history", "history")
		if out, err := cmd.Output(); cmd.ProcessState.ExitCode() != 3 || !strings.HasPrefix(string(out), "FAILED: "+filepath.Base(file)) {
			w.Fatalf("%s is %s, and the audit ends with %v: %s", file, how, err, out)
		}
	}
	for _, file := range files {
		whole, err := os.ReadFile(file)
		must(w.T, err)
		places := []int{0, 20, 60, 200, 600, len(whole) - 1}
		for i := range stretches {
			places = append(places, i*len(whole)/stretches+rand.N(len(whole)/stretches))
		}
		for _, at := range places {
			changed := slices.Clone(whole)
			changed[at] ^= byte(1 + rand.N(255))
			fails(file, changed, fmt.Sprintf("changed to %#x at %d", changed[at], at))
		}
		fails(file, whole[:len(whole)-1], "cut short")
		must(w.T, os.WriteFile(file, whole, 0o600))
	}
}

// noKeyIsInTwoFiles looks for every private key in all that the parties have published, logged or been given.
func (w *world) noKeyIsInTwoFiles() {
	seed, files := regexp.MustCompile(`(?m)^\w+ = "([0-9a-f]{64})"$`), map[string]string{}
	must(w.T, filepath.WalkDir(filepath.Dir(w.public.dir), func(path string, file fs.DirEntry, err error) error {
		if err == nil && file.Name() == "data" {
			return fs.SkipDir
		} else if err != nil || !file.Type().IsRegular() {
			return err
		}
		text, err := os.ReadFile(path)
		files[path] = string(text)
		return err
	}))
	keys := 0
	for home, text := range files {
		for _, match := range seed.FindAllStringSubmatch(text, -1) {
			keys++
			for path, other := range files {
				if path != home && strings.Contains(other, match[1]) {
					w.Errorf("%s has a key from %s", path, home)
				}
			}
		}
	}
	// Two nodes and one operator have been replaced, and each issuer has a recovery key.
	if want := 3*(protocol.Nodes+2) + len(w.operators) + 1 + len(protocol.Ledgers) + len(w.members); keys != want {
		w.Errorf("there are %d private keys, and should be %d", keys, want)
	}
}
