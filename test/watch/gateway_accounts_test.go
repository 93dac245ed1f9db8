//go:build long

package watch

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"golang.org/x/crypto/ssh/agent"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// keyInASigner writes a key file that only names a signer, which holds a new key until the test ends.
func keyInASigner(t *testing.T, path string) protocol.Key {
	dir, err := os.MkdirTemp("", "signer") // A socket's path must be short.
	check(t, err)
	socket := filepath.Join(dir, "socket")
	port, err := net.Listen("unix", socket)
	check(t, err)
	t.Cleanup(func() {
		port.Close()
		os.RemoveAll(dir)
	})
	public, private, _ := ed25519.GenerateKey(nil)
	keys := agent.NewKeyring()
	check(t, keys.Add(agent.AddedKey{PrivateKey: private}))
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			go func() {
				defer conn.Close()
				agent.ServeAgent(keys, conn)
			}()
		}
	}()
	check(t, config.EnsureSignerKey(path, protocol.Key(public), socket))
	return protocol.Key(public)
}

// Ada's gateway runs her own holdings and those of her client, whose key is in a signer. The client ends up with Bob.
func TestAClientsAssetsStayApartFromItsFirms(t *testing.T) {
	t.Parallel()
	const client = "Ada C1"
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) { g.CarryCycles = 1000 })
	c.start(0)
	m := plainMarket(c)
	m.listParties()
	firm, other := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung, "--account-keys", "kept")
	korvane := func(code int, args ...string) string {
		t.Helper()
		out, got := c.korvane("", append(args, "--timeout", hung.String())...)
		if got != code {
			t.Fatalf("korvane %q exits with %d: %s", args, got, out)
		}
		return out
	}
	give := func(g gateway, account, reference, kind, fields, want string) *gw.Result {
		t.Helper()
		return g.is(call[gw.InstructResponse](g, `{"instructions": [{"account": %q, "reference": %q, %q: %s}]}`, account, reference, kind, fields).Results[0], want)
	}
	due := fmt.Sprintf(`"settlementDate": %q`, m.today)
	give(firm, client, "TOO-SOON", "side", m.terms(client, 1, "1.00"), "refused UNKNOWN_ACCOUNT")
	key := keyInASigner(t, c.MemberKeyPath(client))
	check(t, c.Enact(t.Context(), c.sdk, protocol.Admit{Member: client, Key: key}, protocol.SetOwner{Account: client, Owner: ada}))
	c.mint(protocol.ReserveLedger, client, protocol.CashName, 100_00)
	c.mint(protocol.TitleNet, bob, bond, 10)
	c.mint(protocol.TitleNet, ada, bond, 500)

	// The firm's purchase fails while its client's account holds enough, and the client's settles.
	firm.instruct("OWN", "side", m.terms(ada, 1, "10.00"), "saved UNMATCHED")
	other.instruct("OWN", "side", m.terms(ada, 1, "10.00"), "saved")
	give(firm, client, "BUY", "side", m.terms(client, 2, "20.00"), "saved UNMATCHED")
	other.instruct("BUY", "side", m.terms(client, 2, "20.00"), "saved")
	firm.comesTo("BUY", "settled")
	firm.comesTo("OWN", "carried")
	reads := func(method, request string, phrases ...string) {
		t.Helper()
		await(t, method+" to show "+phrases[0], func() bool {
			_, text, _ := firm.request("POST", service+"/"+method, fmt.Sprintf(`{"account": %q%s}`, client, request))
			return strings.Contains(text, phrases[0])
		})
		firm.answers("POST", service+"/"+method, fmt.Sprintf(`{"account": %q%s}`, client, request), 200, phrases...)
	}
	reads("GetPositions", "", `"80.00"`, `"2"`)
	reads("ReadFeed", "", `"BUY"`, "deposit")
	settled := firm.find("BUY").Status.Cycle
	firm.answers("GET", fmt.Sprintf("statements/camt.053.xml?cycle=%d&account=Ada+C1", settled), "", 200, client, ">80.00<")
	proof := call[gw.GetProofResponse](firm, `{"target": {"reference": "BUY"}}`).Proof
	check(t, os.WriteFile(filepath.Join(c.dir, "buy.proof"), proof, 0o600))
	out, _ := c.korvane("", "verify", "buy.proof")
	m.has(out, client, "settled")

	// A client's sale never delivers the firm's bonds.
	sale := func(reference string) string {
		return m.sese023(reference, "RECE", "DELI", "DBIT", "CRDT", "Dlvrg", "Rcvg", "Rcvg", "Dlvrg", "70010000", "CLIENT-1", "250000", "100", "248750.10", "5.00")
	}
	m.admin(ada, "party", ada, "ADAADEF0", "70010000", "CLIENT-1")
	firm.answers("POST", "iso20022", sale("POOLED"), 422, "SAFE", "one pool")
	m.admin(ada, "party", ada, "ADAADEF0", "70010000")
	m.admin(ada, "party", client, "--safekeeping", "CLIENT-1")
	firm.answers("POST", "iso20022", sale("SELL"), 200, "CMIS", client, "<Id>CLIENT-1<")
	other.instruct("SELL", "side", strings.NewReplacer(`"seller": "Bob"`, `"seller": "`+client+`"`).Replace(m.terms(bob, 100, "5.00", due)), "saved")
	firm.comesTo("SELL", "carried")
	reads("GetFunding", "", `"SELL"`, `"98"`)

	// The firm sells to its client from the one gateway, and each holds the trade for itself.
	between := strings.Replace(m.terms(client, 98, "10.00", `"tradeId": "T"`, inAWeek()), `"seller": "Bob"`, `"seller": "Ada"`, 1)
	firm.instruct("T-SELL", "side", between, "saved UNMATCHED")
	give(firm, client, "T-BUY", "side", between, "saved")
	firm.instruct("T-HOLD-1", "hold", named("T-BUY"), "saved")
	firm.instruct("T-HOLD-2", "hold", named("T-SELL"), "saved")
	firm.instruct("T-GO", "release", named("T-BUY"), "saved")
	await(t, "only the firm's hold", func() bool { return firm.find("T-BUY").Status.GetOnHoldBy() == "seller" })
	firm.instruct("T-END-1", "cancel", named("T-SELL"), "saved CANCELLATION_REQUESTED")
	firm.instruct("T-END-2", "cancel", named("T-BUY"), "saved CANCELLED")
	firm.comesTo("T-SELL", "rejected")

	m.admin(ada, "sums", "--cash", "0", "--face", "0")
	give(firm, client, "PAY", "transfer", `{"to": "Bob", "asset": "CASH", "amount": "1.00"}`, "awaiting_approval OVER_DAILY_SUM")
	t.Run("ThePage", func(t *testing.T) {
		m.admin(ada, "caller", "olive", "--may", "read,instruct,approve", "--person")
		p := logIn(t, firm, "olive")
		p.shows("#approvals", "For the account Ada C1: Transfer 1.00 EUR to Bob")
		p.shows("#failing", "OWN")
		p.shows("#holdings", "Account Ada C1")
		p.do(chromedp.Navigate(firm.url + "/?account=Ada+C1"))
		p.shows("#failing", "SELL", "Sell 100 of")
		p.act("#failing button", "For the account Ada C1", "from cycle")
		p.shows("#held", "SELL")
	})
	firm.approve("PAY", "saved")

	// One suspension stops both.
	check(t, c.Enact(t.Context(), c.sdk, protocol.Suspend{Member: ada}))
	for _, reference := range []string{"OWN", "SELL"} {
		m.has(firm.comesTo(reference, "rejected").Reason, "MEMBER_SUSPENDED")
	}
	m.has(korvane(0, "accounts", "--member", client, "--json"), `"owner":"Ada","suspended":true`)

	// The client moves to Bob with all that it holds, and the old key is refused.
	check(t, os.Mkdir(filepath.Join(c.dir, "kept"), 0o700))
	moved, err := config.EnsureKey(filepath.Join(c.dir, "kept", "Ada%20C1.key"))
	check(t, err)
	old := c.as(client)
	check(t, c.Enact(t.Context(), c.sdk, protocol.ReplaceKey{Member: client, Key: moved}, protocol.SetOwner{Account: client, Owner: bob}))
	give(other, client, "MOVED", "transfer", `{"to": "Bob", "asset": "CASH", "amount": "9.00"}`, "saved")
	theft := protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Transfer, ID: "THEFT", From: client, Postings: []protocol.Posting{{Member: ada, Asset: protocol.CashName, Amount: 1}}}
	check(t, old.SignTransaction(&theft))
	if results, err := c.as(ada).SubmitTransactions(t.Context(), theft.Ledger, theft); err != nil || results[0].Reason != protocol.KeyReplaced {
		t.Errorf("the old key gets %+v, %v", results, err)
	}
	await(t, "the old firm to lack the account", func() bool { return len(call[gw.GetInfoResponse](firm, "{}").Accounts) == 0 })
	give(firm, client, "GONE", "transfer", `{"to": "Ada", "asset": "CASH", "amount": "1.00"}`, "refused UNKNOWN_ACCOUNT")
	m.has(korvane(0, "positions", "--member", client, "--key", "kept/Ada%20C1.key"), "7000")

	korvane(0, "export", "--history", "export")
	out, code := c.korvane("", "audit", "--history", "export")
	if code != 0 {
		t.Errorf("the audit exits with %d: %s", code, out)
	}
}
