package localnet

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
)

// TestMain lets the test binary play a node, or a parent that is to be killed.
func TestMain(m *testing.M) {
	switch os.Args[min(1, len(os.Args)-1)] {
	case "node":
		panic(playNode(os.Args[3]))
	case "parent":
		panic(playParent(os.Args[2]))
	}
	os.Exit(m.Run())
}

// playNode runs a node's configuration and links, with an API for looking at them.
func playNode(path string) error {
	n, err := config.Load(path)
	if err != nil {
		return err
	}
	go func() { io.Copy(io.Discard, os.Stdin); os.Exit(0) }()
	var peers []transport.Peer
	for id, address := range n.PeerAddresses {
		peers = append(peers, transport.Peer{Key: n.Network.Node(protocol.NodeID(id)).LinkKey, Address: address})
	}
	links, err := transport.New(transport.Config{Self: int(n.ID), Peers: peers, Key: n.Keys.Link, Listen: n.PeerListen, Genesis: n.Network.ID})
	if err != nil {
		return err
	}
	links.Serve(0, func(int, []byte) ([]byte, error) { return nil, nil })
	if err := links.Start(); err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", n.APIListen, tlspin.Server(n.Keys.Link, ""))
	if err != nil {
		return err
	}
	return http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		number, _ := strconv.Atoi(r.URL.RawQuery)
		switch r.URL.Path {
		case "/hears":
			for id := range protocol.Nodes {
				if links.Alive(id) {
					fmt.Fprintf(w, "%x", id)
				}
			}
		case "/ping":
			began := time.Now()
			if _, err := links.Call(r.Context(), number, 0, nil); err == nil {
				fmt.Fprint(w, time.Since(began))
			}
		case "/settings":
			fmt.Fprint(w, n.ClockOffset, os.Getenv("ROLE"))
		case "/exit":
			fmt.Println("my last words")
			os.Exit(number)
		}
	}))
}

func playParent(dir string) error {
	c, err := Create(dir, smallGenesis(), Options{})
	if err != nil {
		return err
	}
	if err := c.Start(context.Background(), time.Now()); err != nil {
		return err
	}
	c.Pause(0)
	for _, id := range All() {
		fmt.Println(c.Usage(id).PID)
	}
	_, err = os.Stdin.Read(make([]byte, 1))
	return err
}

func smallGenesis() protocol.Genesis {
	g := protocol.DefaultGenesis("test")
	g.Members = []protocol.MemberInfo{{Name: "M1"}, {Name: "../odd/name"}}
	return g
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func running(t testing.TB, options Options) *Cluster {
	c, err := Create(t.TempDir(), smallGenesis(), options)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	must(t, c.Start(t.Context(), time.Now()))
	return c
}

func ask(c *Cluster, id protocol.NodeID, path string) string {
	info := c.Network().Node(id)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: tlspin.Client(info.LinkKey), DisableKeepAlives: true}}
	response, err := client.Get("https://" + info.APIAddress + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// hears waits until a node hears just the given nodes, each a hexadecimal digit.
func hears(t testing.TB, c *Cluster, id protocol.NodeID, want string) {
	t.Helper()
	eventually(t, fmt.Sprint(id, " hears ", want), func() bool { return ask(c, id, "/hears") == want })
}

func TestReopeningKeepsKeysOriginAndData(t *testing.T) {
	dir := t.TempDir()
	c, err := Create(dir, smallGenesis(), Options{})
	must(t, err)
	defer c.Close()
	origin := time.UnixMilli(1e12)
	must(t, c.SetOrigin(origin))
	id := c.Network().ID
	keys, err := c.MemberKeys()
	must(t, err)
	issuer, err := c.IssuerKey(protocol.ReserveLedger)
	must(t, err)
	if keys[1].Public() != c.Network().Members[1].Key || issuer.Public() != c.Network().Reserve.Issuer {
		t.Error("the key files differ from genesis")
	}
	must(t, c.Start(t.Context(), origin))
	must(t, os.MkdirAll(filepath.Join(c.DataDir(3), "kept"), 0o700))
	if _, err := Open(dir, Options{}); err == nil {
		t.Fatal("it was opened twice at once")
	}
	must(t, c.Close())
	must(t, c.Err())
	if _, err := Create(dir, smallGenesis(), Options{}); err == nil {
		t.Fatal("it was created twice")
	}

	// Somebody else takes its ports meanwhile.
	taken, err := reservePorts(c.Network().Node(0).PeerAddress)
	must(t, err)
	defer taken.Close()
	again, err := Open(dir, Options{})
	must(t, err)
	defer again.Close()
	must(t, again.Start(t.Context(), time.Now()))
	if n := again.Network(); n.ID != id || n.Origin != origin.UnixMilli() || n.ID != c.Network().ID {
		t.Error("it came back as another network")
	}
	_, err = os.Stat(filepath.Join(again.DataDir(3), "kept"))
	must(t, err)
}

func TestARetiredNodesKeyMayBeDestroyed(t *testing.T) {
	c := running(t, Options{})
	for _, id := range []protocol.NodeID{3, 4} {
		ask(c, id, fmt.Sprint("/exit?", RetiredCode))
		eventually(t, "it has retired", func() bool { return c.Retired(id) })
	}
	must(t, c.Close())
	must(t, os.Remove(c.nodePath(3, keyFile)))
	must(t, os.RemoveAll(c.nodePath(4, "")))

	again, err := Open(c.dir, Options{})
	must(t, err)
	defer again.Close()
	must(t, again.Start(t.Context(), time.Now()))
	if !again.Retired(3) || !again.Retired(4) || len(again.Running()) != protocol.Nodes-2 {
		t.Errorf("only 3 and 4 should stay down, and %v are running", again.Running())
	}
}

func TestAMissingKeyIsAnErrorWithoutAHandover(t *testing.T) {
	c, err := Create(t.TempDir(), smallGenesis(), Options{})
	must(t, err)
	defer c.Close()
	must(t, os.Remove(c.nodePath(3, keyFile)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := c.Start(ctx, time.Now()); err == nil || c.Retired(3) {
		t.Errorf("node 3 has neither a key nor a successor, and Start said %v", err)
	}
}

// Opening rewrites the genesis's addresses, and starting rewrites every node.toml.
func TestOpenLeavesOtherFoldersAlone(t *testing.T) {
	hosts, err := ParseHosts(hostsText())
	must(t, err)
	apart := t.TempDir()
	must(t, LayOut(apart, smallGenesis(), hosts))

	local, err := Create(t.TempDir(), smallGenesis(), Options{})
	must(t, err)
	must(t, local.Close())
	genesis, err := os.ReadFile(local.GenesisPath())
	must(t, err)
	copied := t.TempDir()
	must(t, os.WriteFile(filepath.Join(copied, genesisFile), genesis, 0o600))

	for name, dir := range map[string]string{"a network for separate hosts": apart, "a member's copy of a genesis": copied} {
		before, err := os.ReadFile(filepath.Join(dir, genesisFile))
		must(t, err)
		if c, err := Open(dir, Options{}); err == nil {
			c.Close()
			t.Errorf("%s was opened as a local cluster", name)
		}
		after, err := os.ReadFile(filepath.Join(dir, genesisFile))
		must(t, err)
		if string(after) != string(before) {
			t.Errorf("the genesis was rewritten in %s", name)
		}
	}
}

// A party's folder has no genesis before it joins, and a node's genesis may be kept anywhere.
func TestNoClusterIsMadeInAPartysFolder(t *testing.T) {
	hosts, err := ParseHosts(hostsText())
	must(t, err)
	for _, file := range []string{deploy.DescriptionFile, filepath.Join("authority-3", configFile)} {
		dir := t.TempDir()
		must(t, os.Mkdir(filepath.Join(dir, "authority-3"), 0o700))
		must(t, os.WriteFile(filepath.Join(dir, file), nil, 0o600))
		if c, err := Create(dir, smallGenesis(), Options{}); err == nil {
			c.Close()
		}
		if LayOut(dir, smallGenesis(), hosts) == nil || Exists(dir) {
			t.Errorf("a cluster was made beside %s", file)
		}
	}
}

func TestFaults(t *testing.T) {
	c := running(t, Options{Relays: true, Env: []string{"ROLE=honest"}})
	leader := protocol.NodeID(2)
	apply := func(action workload.Action, nodes ...int) {
		t.Helper()
		f := workload.Fault{Action: action}
		for _, n := range nodes {
			f.Targets = append(f.Targets, workload.Target{Group: workload.Authority, Node: n})
		}
		for range 2 { // Each is harmless when repeated.
			_, err := c.Apply(f, func(protocol.Group) (protocol.NodeID, error) { return leader, nil })
			must(t, err)
		}
	}
	const everyone = "0123456789abcde"
	hears(t, c, 0, everyone)
	hears(t, c, 7, "0123456789a")

	apply(workload.Kill, workload.Leader)
	apply(workload.Pause, 3)
	apply(workload.Backup, 3)
	hears(t, c, 0, "01456789abcde")
	if up := c.Running(); len(up) != 13 || slices.Contains(up, 2) || slices.Contains(up, 3) {
		t.Errorf("running: %v", up)
	}
	leader = 5
	c.Configure(2, NodeOptions{Env: []string{"ROLE=liar"}, ClockOffset: -time.Second})
	apply(workload.Start, workload.Leader)
	apply(workload.Resume, 3)
	hears(t, c, 0, everyone)
	hears(t, c, 2, everyone)
	if got := ask(c, 2, "/settings") + ask(c, 1, "/settings"); got != "-1sliar0shonest" {
		t.Errorf("settings: %s", got)
	}

	apply(workload.Partition, 0, 1)
	apply(workload.Partition, 4)
	hears(t, c, 0, "01")
	hears(t, c, 4, "4")
	hears(t, c, 2, "2356789abcde")
	apply(workload.Heal)
	must(t, c.Cut([]protocol.NodeID{0}, []protocol.NodeID{1}))
	hears(t, c, 1, everyone[1:])
	hears(t, c, 0, everyone)
	apply(workload.Heal)
	hears(t, c, 1, everyone)

	file := filepath.Join(c.DataDir(6), "sub", "file")
	must(t, os.MkdirAll(filepath.Dir(file), 0o700))
	must(t, os.WriteFile(file, []byte("old"), 0o600))
	if c.Rollback(6) == nil {
		t.Error("it was rolled back without a backup")
	}
	apply(workload.Backup, 6)
	hears(t, c, 6, everyone)
	must(t, os.WriteFile(file, []byte("new"), 0o600))
	apply(workload.Rollback, 6)
	if got, _ := os.ReadFile(file); string(got) != "old" || c.Usage(6).PID != 0 {
		t.Errorf("after a rollback the file holds %q and the usage is %+v", got, c.Usage(6))
	}
	apply(workload.Wipe, 6)
	if _, err := os.Stat(file); err == nil {
		t.Error("the file outlived a wipe")
	}
	apply(workload.Start, 6)
	must(t, c.WaitReady(t.Context(), 6))
	if u := c.Usage(6); u.PID == 0 || u.CPU == 0 {
		t.Errorf("usage: %+v", u)
	}

	apply(workload.Pause, 1)
	must(t, c.Close())
	if exits := c.Exits(); len(exits) > 0 || len(c.Running()) > 0 {
		t.Errorf("exits: %v; running: %v", exits, c.Running())
	}
}

func TestSitesAreApart(t *testing.T) {
	const rtt = 60 * time.Millisecond
	c := running(t, Options{RTT: rtt})
	if c.relays[7][8][0].delay != 0 {
		t.Error("a ledger's replicas are apart")
	}
	for _, peer := range []string{"1", "7"} {
		eventually(t, "a call succeeds", func() bool {
			took, err := time.ParseDuration(ask(c, 0, "/ping?"+peer))
			if err == nil && took < rtt {
				t.Errorf("a call to node %s took only %v", peer, took)
			}
			return err == nil
		})
	}
}

func TestNodesThatExitAreReportedAndRestarted(t *testing.T) {
	exits := make(chan Exit, 2)
	c := running(t, Options{OnExit: func(e Exit) { exits <- e }})
	ask(c, 4, fmt.Sprint("/exit?", RestartCode))
	if e := <-exits; e.Node != 4 || e.Crashed() {
		t.Errorf("reported: %v", e)
	}
	must(t, c.WaitReady(t.Context(), 4))
	ask(c, 4, "/exit?0")
	<-exits
	if err := c.Err(); err == nil || strings.Count(err.Error(), "my last words") != 1 {
		t.Errorf("the crash is described as: %v", err)
	}
	hears(t, c, 4, "0123456789abcde")
}

func TestStartFailsWhenANodeCannotRun(t *testing.T) {
	c, err := Create(t.TempDir(), smallGenesis(), Options{})
	must(t, err)
	defer c.Close()
	must(t, os.Chmod(c.nodePath(9, keyFile), 0o644))
	if err := c.Start(t.Context(), time.Now()); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("got %v", err)
	}
}

func TestNoNodeOutlivesAKilledParent(t *testing.T) {
	parent := exec.Command(os.Args[0], "parent", t.TempDir())
	parent.Stderr = os.Stderr
	_, err := parent.StdinPipe()
	must(t, err)
	out, err := parent.StdoutPipe()
	must(t, err)
	must(t, parent.Start())
	defer parent.Wait()
	defer parent.Process.Kill()
	pids, lines := make([]int, protocol.Nodes), bufio.NewReader(out)
	for i := range pids {
		_, err := fmt.Fscanln(lines, &pids[i])
		must(t, err)
	}
	must(t, parent.Process.Kill())
	for _, pid := range pids {
		eventually(t, fmt.Sprint("process ", pid, " is gone"), func() bool {
			state, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // In a container, nobody may reap it.
			return syscall.Kill(pid, 0) != nil || strings.Contains(string(state), ") Z ")
		})
	}
}

// BenchmarkIdle reports the cores that all links together use when they have nothing to carry.
func BenchmarkIdle(b *testing.B) {
	c := running(b, Options{Env: []string{"GOMAXPROCS=2"}})
	total := func() (cpu time.Duration) {
		for _, id := range All() {
			cpu += c.Usage(id).CPU
		}
		return cpu
	}
	time.Sleep(time.Second)
	before := total()
	for b.Loop() {
		time.Sleep(10 * time.Second)
	}
	b.ReportMetric(float64(total()-before)/float64(b.Elapsed()), "cores")
}
