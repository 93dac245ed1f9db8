package gateway

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A listedKey is a jammed key with the public half that the network lists.
type listedKey struct {
	jammedKey
	public protocol.Key
}

func (k *listedKey) Public() [32]byte { return k.public }

// startFirm gives Ada the accounts C1 and C2, and Bob the account C3. It returns the key of C1, which the gateway finds under every name.
func startFirm(t *testing.T) (*fixture, *listedKey) {
	f := start(t, func(g *protocol.Genesis) {
		g.Members = append(g.Members, protocol.MemberInfo{Name: "C1"}, protocol.MemberInfo{Name: "C2"}, protocol.MemberInfo{Name: "C3"})
	})
	key := &listedKey{public: f.client.Network().Members[2].Key}
	f.accountKeys = func(string) (edsig.Signer, error) { return key, nil }
	f.amend(protocol.SetOwner{Account: "C1", Owner: "Ada"}, protocol.SetOwner{Account: "C2", Owner: "Ada"}, protocol.SetOwner{Account: "C3", Owner: "Bob"})
	return f, key
}

// amend restarts the gateway under the next configuration version.
func (f *fixture) amend(changes ...protocol.Change) {
	net := f.client.Network()
	a := protocol.Amendment{ConfigVersion: net.ConfigVersion + 1, Cycle: 2, Motion: protocol.Motion{Lapses: 1, Changes: changes}}
	for authority := range protocol.Council.Quorum() {
		key, err := config.ReadKey(f.cluster.OperatorKeyPath(authority))
		f.must(err)
		signature, err := key.Sign(net.MotionDigest(a.Motion))
		f.must(err)
		a.Approvals = append(a.Approvals, protocol.SignatureShare{Signer: uint8(authority), Signature: signature})
	}
	net, err := net.Amend(a)
	f.must(err)
	f.whileStopped(func() { f.client = client.New(net, client.FailFast()) })
	a1 := f.as("C1")
	a1.network = emptyNetwork{a1.firm, f.key}
}

func in(account, kind string) string { return fmt.Sprintf(`"account": %q, %s`, account, kind) }

func clientSide(account, cash string) string {
	return in(account, strings.Replace(side(1, cash), "Ada", account, 1))
}

func TestAnInstructionIsSignedOnlyByItsOwnAccount(t *testing.T) {
	f, c1 := startFirm(t)
	f.ask(Read, "GetInfo", "{}", 200, `["C1"]`)
	f.give("other key", clientSide("C2", "1.00"), "refused", "UNKNOWN_ACCOUNT", "another key")
	f.give("other firm", clientSide("C3", "1.00"), "refused", "UNKNOWN_ACCOUNT")
	f.give("nobody", clientSide("c1", "1.00"), "refused", "UNKNOWN_ACCOUNT")
	f.give("unnamed", strings.Replace(side(1, "1.00"), "Ada", "C1", 1), "refused", "BAD_FIELD")
	f.give("misnamed", in("C1", side(1, "1.00")), "refused", "BAD_FIELD")
	f.give("client's", clientSide("C1", "1.00"), `"unknown"`)
	f.signatures(0, 0)
	if c1.asked.Load() != 1 {
		t.Errorf("the account's key was asked %d times", c1.asked.Load())
	}
	const transfer = `"transfer": {"to": "Bob", "asset": "CASH", "amount": "1.00"}`
	f.give("paid", in("C1", transfer), `"unknown"`)
	f.give("paid", transfer, "REFERENCE_REUSED")
	f.give("own", in("Ada", transfer), `"unknown"`)
	f.give("own", transfer, `"unknown"`)
	f.signatures(2, 0)
}

func TestAccountsShareTheDailySumsAndTheApprovals(t *testing.T) {
	f, c1 := startFirm(t)
	_, answer := f.post(procedures+"Instruct", fmt.Sprintf(`{"instructions": [{"reference": "own", %s}, {"reference": "client's", %s}]}`, side(1, "60.00"), clientSide("C1", "60.00")),
		200, "Authorization", "Bearer "+f.tokens["all"])
	if signed := f.key.asked.Load() + c1.asked.Load(); strings.Count(answer, "OVER_DAILY_SUM") != 1 || signed != 1 {
		t.Errorf("two accounts that spend 60.00 each make %d signatures: %s", signed, answer)
	}
	before := c1.asked.Load()
	f.give("home", in("C1", `"transfer": {"to": "Ada", "asset": "CASH", "amount": "40.01"}`), "OVER_DAILY_SUM")
	f.ask("all", "Approve", `{"reference": "home"}`, 403, "SAME_PERSON")
	f.ask(Read, "ListOpen", `{"outcome": "awaiting_approval"}`, 200, `"account"`)
	f.ask(Approve, "Approve", `{"reference": "home"}`, 200, `"unknown"`)
	if got := c1.asked.Load() - before; got != 1 {
		t.Errorf("the account's key was asked %d times for what was approved", got)
	}
}

func TestAChangeReachesItsTargetsAccountOrIsRefused(t *testing.T) {
	f, _ := startFirm(t)
	f.give("waits", clientSide("C1", "900.00"), "awaiting_approval")
	f.give("wrong", in("Ada", `"hold": {"reference": "waits"}`), "refused", "WRONG_ACCOUNT")
	f.ask(Read, "Find", `{"account": "Ada", "target": {"reference": "waits"}}`, 400, "WRONG_ACCOUNT")
	f.give("stop", `"cancel": {"reference": "waits"}`, "noted")
	f.give("stop", `"cancel": {"reference": "waits"}`, "noted")
	f.ask(Read, "Find", `{"target": {"reference": "waits"}}`, 200, "cancelled")

	// A cancellation that has overtaken its target cannot know the account.
	f.give("early", `"cancel": {"reference": "late"}`, "provisional")
	f.give("late", clientSide("C1", "1.00"), "refused", "WRONG_ACCOUNT")
	f.ask("all", "Instruct", fmt.Sprintf(`{"instructions": [{"reference": "at once", "cancel": {"reference": "together"}}, {"reference": "together", %s}]}`, clientSide("C1", "1.00")),
		200, "noted", "cancelled")
}

func TestWhatAnAccountMayHaveSentIsNeverRefusedOnceItIsGone(t *testing.T) {
	f, _ := startFirm(t)
	f.give("sent", clientSide("C1", "1.00"), `"unknown"`)
	found := f.accountKeys
	f.accountKeys = func(string) (edsig.Signer, error) { return nil, fs.ErrNotExist }
	f.amend(protocol.Halt{})
	f.give("sent", clientSide("C1", "1.00"), `"unknown"`, "lacks the key")
	f.give("new", clientSide("C1", "2.00"), "refused", "UNKNOWN_ACCOUNT")
	f.accountKeys = found
	f.amend(protocol.Resume{})
	f.give("new", clientSide("C1", "2.00"), "refused", "refused before")
	f.amend(protocol.ReplaceKey{Member: "C1", Key: edsig.NewKey([32]byte{1}).Public()}, protocol.SetOwner{Account: "C1", Owner: "Bob"})
	f.give("sent", clientSide("C1", "1.00"), `"unknown"`, "no account of")
	f.ask(Read, "ListOpen", "{}", 200, `"sent"`)
}

func TestNoCallIgnoresItsAccount(t *testing.T) {
	f, _ := startFirm(t)
	methods, count := gw.File_korvane_gateway_v1_gateway_proto.Services().Get(0).Methods(), 0
	for i := range methods.Len() {
		if m := methods.Get(i); m.Input().Fields().ByName("account") != nil {
			f.ask("all", string(m.Name()), `{"account": "C3"}`, 400, "UNKNOWN_ACCOUNT")
			count++
		}
	}
	if count < 13 {
		t.Errorf("only %d calls take an account", count)
	}
}
