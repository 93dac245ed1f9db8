//go:build long

package watch

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func TestMain(m *testing.M) { harness.MainLong(m) }

// hung is when a wait is given up. It is no promise of speed.
const hung = 3 * time.Minute

const (
	ada, bob = "Ada", "Bob"
	// hostile is a name that would run, if the page ever took it for markup.
	hostile = `<img src=x onerror=alert(1)>`
	bond    = "XS0000000009"
)

var (
	ours    = protocol.Council.Node(0)
	reserve = []protocol.NodeID{protocol.ReserveLedger.Node(0), protocol.ReserveLedger.Node(1), protocol.ReserveLedger.Node(2), protocol.ReserveLedger.Node(3)}
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(hung); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("gave up waiting for ", what)
		}
	}
}

// need returns the path of a program that the project does not build.
func need(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("it needs %s", name)
	}
	check(t, err)
	return path
}

type cluster struct {
	*localnet.Cluster
	t   *testing.T
	dir string
	sdk *client.Client
}

// create lays out a cluster whose locks have no deadline, so that a stall stays as it fell.
func create(t *testing.T, o localnet.Options) *cluster {
	return createWith(t, o, func(*protocol.Genesis) {})
}

// createWith is create under other rules.
func createWith(t *testing.T, o localnet.Options, changeRules func(*protocol.Genesis)) *cluster {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	g := protocol.DefaultGenesis("test")
	g.RaiseLimits(1_000_000)
	g.CycleMS, g.DeadlineMS, g.CarryCycles, g.Securities = 500, time.Hour.Milliseconds(), 1, []string{bond}
	g.Members = []protocol.MemberInfo{{Name: ada}, {Name: bob}, {Name: hostile}}
	changeRules(&g)
	local := harness.Cluster(t, g, o)
	return &cluster{Cluster: local, t: t, dir: filepath.Dir(filepath.Dir(local.GenesisPath()))}
}

// droppingReserve lets a test use beforeALock.
func droppingReserve(t *testing.T) map[protocol.NodeID]localnet.NodeOptions {
	options := map[protocol.NodeID]localnet.NodeOptions{}
	for _, id := range reserve {
		options[id] = localnet.NodeOptions{Binary: harness.Build(t, harness.DroppingProgram)}
	}
	return options
}

// beforeALock makes a fault fall while ReserveLedger has yet to hear a lock.
func (c *cluster) beforeALock(fault func() error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), hung)
	defer cancel()
	_, err := harness.BeforeALock(ctx, c.Cluster, reserve, func(uint64) error { return fault() })
	check(c.t, err)
}

// start begins with so many cycles already due.
func (c *cluster) start(overdue int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), hung)
	defer cancel()
	check(c.t, c.Start(ctx, time.Now().Add(-time.Duration(int64(overdue)*c.Network().CycleMS)*time.Millisecond)))
	c.sdk = client.New(c.Network())
	c.t.Cleanup(c.sdk.Close)
}

func (c *cluster) each(do func(protocol.NodeID) error, ids ...protocol.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		check(c.t, do(id))
	}
}

func (c *cluster) as(member string) *client.Handle {
	key, err := config.ReadKey(c.MemberKeyPath(member))
	check(c.t, err)
	return c.sdk.As(member, key)
}

func (c *cluster) mint(ledger protocol.Group, member, asset string, amount uint64) {
	c.mintAs(member, ledger, member, asset, amount)
}

func (c *cluster) mintAs(id string, ledger protocol.Group, member, asset string, amount uint64) {
	key, err := c.IssuerKey(ledger)
	check(c.t, err)
	issuer := c.sdk.As("", key)
	transaction := protocol.Transaction{Ledger: ledger, Kind: protocol.Mint, ID: id, Postings: []protocol.Posting{{Member: member, Asset: asset, Amount: amount}}}
	check(c.t, issuer.SignTransaction(&transaction))
	_, err = issuer.SubmitTransactions(c.t.Context(), ledger, transaction)
	check(c.t, err)
}

// buy has a member buy one bond from Bob.
func (c *cluster) buy(buyer, id string, cash uint64) protocol.Identity {
	return c.buyOn(buyer, id, protocol.Terms{ISIN: bond, Quantity: 1, Cash: cash})
}

func (c *cluster) buyUntilTomorrow(buyer, id string, cash uint64) protocol.Identity {
	timing := protocol.Timing{LastDay: protocol.DateOf(time.Now().Add(24 * time.Hour))}
	return c.buyOn(buyer, id, protocol.Terms{ISIN: bond, Quantity: 1, Cash: cash, Timing: timing})
}

func (c *cluster) buyOn(buyer, id string, terms protocol.Terms) protocol.Identity {
	o := protocol.Obligation{Identity: protocol.Identity{TradeDate: protocol.DateOf(time.Now()), Buyer: buyer, Seller: bob, TradeID: id}, Terms: terms}
	check(c.t, errors.Join(c.as(buyer).SignObligation(&o), c.as(bob).SignObligation(&o)))
	_, err := c.as(bob).Submit(c.t.Context(), o)
	check(c.t, err)
	return o.Identity
}

// korvane runs a command to its end, in the folder that holds korvane-data.
func (c *cluster) korvane(stdin string, args ...string) (out string, code int) {
	return c.run(harness.Korvane(c.t), stdin, args...)
}

// run is korvane for any build.
func (c *cluster) run(program, stdin string, args ...string) (out string, code int) {
	cmd := exec.CommandContext(c.t.Context(), program, args...)
	cmd.Dir, cmd.Stdin = c.dir, strings.NewReader(stdin)
	text, _ := cmd.CombinedOutput()
	return string(text), cmd.ProcessState.ExitCode()
}

// serve starts a program that runs until the test ends, and returns the lines that it prints.
func serve(t *testing.T, dir, program string, args ...string) *bufio.Scanner {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stderr = dir, t.Output()
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() {
		check(t, cmd.Process.Signal(os.Interrupt))
		_, _ = io.Copy(io.Discard, out)
		if err := cmd.Wait(); err != nil {
			t.Errorf("%s ends with %v", cmd, err)
		}
	})
	lines := bufio.NewScanner(out)
	lines.Buffer(nil, 1<<20)
	return lines
}
