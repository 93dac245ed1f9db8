//go:build long

package office

import (
	"bufio"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A softToken is a SoftHSM token in a folder of its own.
type softToken struct {
	*market
	dir, signer string
}

const tokenPIN = "1357"

func newSoftToken(m *market) softToken {
	dir, err := os.MkdirTemp("", "token") // A socket's path must be short.
	m.must(err)
	m.Cleanup(func() { m.must(os.RemoveAll(dir)) })
	h := softToken{market: m, dir: dir, signer: harness.Build(m, "korvane.example/korvane/cmd/korvane-signer")}
	m.must(os.Mkdir(filepath.Join(dir, "tokens"), 0o700))
	m.must(os.WriteFile(filepath.Join(dir, "conf"), []byte("directories.tokendir = "+dir+"/tokens\n"), 0o600))
	h.run("softhsm2-util", "--init-token --free --label bank --so-pin 2468 --pin "+tokenPIN)
	return h
}

func (h softToken) command(program, line string) *exec.Cmd {
	cmd := exec.CommandContext(h.ctx, program, strings.Fields(line)...)
	cmd.Dir = h.dir
	cmd.Env = append(cmd.Environ(), "SOFTHSM2_CONF="+filepath.Join(h.dir, "conf"))
	return cmd
}

func (h softToken) run(program, line string) string {
	h.Helper()
	out, err := h.command(program, line).CombinedOutput()
	if err != nil {
		h.Fatalf("%s: %v\n%s", line, err, out)
	}
	return string(out)
}

func (h softToken) korvane(line string) string {
	h.Helper()
	return h.run(harness.Korvane(h), line+" --timeout 4m --genesis "+h.GenesisPath())
}

func (h softToken) signerWith(pin, flags string) *exec.Cmd {
	cmd := h.command(h.signer, "--module /usr/lib/softhsm/libsofthsm2.so --token bank "+flags)
	cmd.Stdin = strings.NewReader(pin + "\n")
	return cmd
}

// serve starts a signer, and returns what kills it.
func (h softToken) serve(flags string) (kill func()) {
	cmd := h.signerWith(tokenPIN, flags)
	out, err := cmd.StdoutPipe()
	h.must(err)
	cmd.Stderr = cmd.Stdout
	h.must(cmd.Start())
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	h.Cleanup(kill)
	if line, _ := bufio.NewReader(out).ReadString('\n'); !strings.HasPrefix(line, "Signing for") {
		h.Fatal("the signer said: ", line)
	}
	return kill
}

// swallow moves the key in a file into the token.
func (h softToken) swallow(path, label string) {
	text, err := os.ReadFile(path)
	h.must(err)
	seed, err := hex.DecodeString(strings.Split(string(text), `"`)[1])
	h.must(err)
	der, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed))
	h.must(err)
	h.must(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600))
	h.run("softhsm2-util", fmt.Sprintf("--import %s --token bank --pin %s --label %s --id %[3]x", path, tokenPIN, label))
	h.must(os.Remove(path))
	h.serve(fmt.Sprintf("--key %s --label %s --socket %[2]s.sock", path, label))
}

func TestEveryKindOfKeyWorksFromAToken(t *testing.T) {
	need(t, "softhsm2-util")
	h := newSoftToken(open(t, 0))
	h.swallow(h.OperatorKeyPath(0), "operator")
	h.swallow(h.IssuerKeyPath(protocol.ReserveLedger), "issuer")
	const member = "--generate --label trading --key dee/member.key"
	kill := h.serve(member)
	h.serve("--generate --label matching --key XV/venue.key")
	h.run(harness.Korvane(t), "keygen --dir dee --member dee")
	h.run(harness.Korvane(t), "keygen --dir XV --venue XV")
	for _, change := range []string{"admit dee dee/public.json", "admit-venue XV XV/public.json 1000"} {
		motion := regexp.MustCompile("[0-9a-f]{64}").FindString(h.korvane("motion propose --authority 0 " + change))
		for _, operator := range []string{"1", "2", "3", "4 --wait"} {
			h.korvane("motion approve --authority " + operator + " " + motion)
		}
	}
	h.korvane("mint --to dee --asset CASH --amount 500")
	h.korvane("mandate --member bob XV --cash 500 --face 1000000")
	const mandate = "mandate --member dee --key dee/member.key XV --cash 500 --face 0"

	kill()
	out, err := h.command(harness.Korvane(t), mandate+" --genesis "+h.GenesisPath()).CombinedOutput()
	h.want("a command names a signer that is down: "+string(out), err != nil && strings.Contains(string(out), "member.key.sock did not sign"), "true")
	h.serve(member)
	h.korvane(mandate)

	trades := fmt.Sprintf("trade_date,trade_id,buyer,seller,isin,quantity,cash\n%d,T1,dee,bob,%s,5,500\n", h.today, plentiful)
	h.must(os.WriteFile(filepath.Join(h.dir, "trades.csv"), []byte(trades), 0o600))
	h.korvane("submit --member XV --key XV/venue.key trades.csv")
	outcome := h.korvane("obligation --member XV --key XV/venue.key --wait trades.csv")
	h.want(outcome, strings.Contains(outcome, "settled in cycle"), "true")

	key, err := client.LoadKey(filepath.Join(h.dir, "dee/member.key"))
	h.must(err)
	tokens := filepath.Join(h.dir, "tokens")
	h.must(os.Rename(tokens, tokens+".away"))
	_, err = key.Sign([32]byte{})
	h.want("a token that is away signs nothing", err != nil, "true")
	h.must(os.Rename(tokens+".away", tokens))
	var callers errgroup.Group
	for i := range 200 {
		callers.Go(func() error {
			_, err := key.Sign([32]byte{byte(i)}) // It verifies what it gets.
			return err
		})
	}
	h.must(callers.Wait())

	for why, cmd := range map[string]*exec.Cmd{
		"did not take the PIN":     h.signerWith("0000", member),
		"no PIN was given":         h.signerWith("", member),
		"already listens":          h.signerWith(tokenPIN, member),
		"--generate would make it": h.signerWith(tokenPIN, "--label other --key other.key"),
		"never overwritten":        h.signerWith(tokenPIN, "--label matching --key dee/member.key --socket other.sock"),
	} {
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
			t.Errorf("the signer should say %q: %v, %s", why, err, out)
		}
	}
}
