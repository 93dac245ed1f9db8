//go:build long

package watch

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

const (
	cyd, dan, exchange = "Cyd", "Dan", "XAMS"
	staffPassword      = "correct horse battery"
	service            = "korvane.gateway.v1.GatewayService"
)

// A market is a cluster whose firms have gateways. Its trades all have one date, whenever midnight falls.
type market struct {
	*cluster
	today  string
	client *http.Client
	tokens map[[2]string]string // by firm and caller
	// program runs its gateways, unless it is empty.
	program string
	// desk follows the firm's name in that of its folder.
	desk string
	// catchesUp says that the authorities still have the records that a restored folder lacks.
	catchesUp bool
}

// TestGateways has its parts share one cluster, one after another.
func TestGateways(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
		g.CarryCycles = 1000
		g.Members = append(g.Members, protocol.MemberInfo{Name: cyd}, protocol.MemberInfo{Name: dan})
		g.Venues = []protocol.VenueInfo{{Name: exchange, Limit: 1000}}
	})
	c.start(0)
	for _, buyer := range []string{ada, cyd} {
		c.mint(protocol.ReserveLedger, buyer, protocol.CashName, 1_000_000_00)
	}
	c.mint(protocol.TitleNet, bob, bond, 1_000_000)
	m := market{cluster: c, today: time.Now().UTC().Format(time.DateOnly), tokens: map[[2]string]string{}}
	// The firm's own authority issues the certificate.
	m.tool("openssl", strings.Fields("req -x509 -newkey rsa:2048 -nodes -subj /CN=firm -keyout ca.key -out ca.pem")...)
	m.tool("openssl", strings.Fields(`req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -CA ca.pem -CAkey ca.key -keyout tls.key -out tls.pem
		-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE`)...)
	authority, err := os.ReadFile(filepath.Join(c.dir, "ca.pem"))
	check(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	m.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}}
	for _, firm := range []string{ada, bob, cyd, dan, exchange} {
		m.addCallers(firm)
		m.admin(firm, "sums", "--cash", "unlimited", "--face", "unlimited")
	}
	for _, part := range []struct {
		name string
		run  func(market)
	}{
		{"StockClients", stockClients}, {"EveryKindOfCall", everyKindOfCall}, {"Mandates", mandates}, {"AnotherDeskWasFirst", anotherDeskWasFirst},
		{"OneReferenceForATrade", oneReferenceForATrade}, {"ChangesKeepTheirOrder", changesKeepTheirOrder}, {"MessagesTellThePresent", messagesTellThePresent},
		{"AnotherDeskAndOtherKinds", anotherDeskAndOtherKinds},
		{"SumsSideBySide", sumsSideBySide}, {"KilledUnderLoad", killedUnderLoad}, {"ThePage", theOperationsPage}, {"TheNetworkIsDown", theNetworkIsDown},
	} {
		t.Run(part.name, func(t *testing.T) {
			own := m
			own.cluster = &cluster{Cluster: c.Cluster, t: t, dir: c.dir, sdk: c.sdk}
			part.run(own)
		})
	}
}

func (m market) addCallers(firm string) {
	for name, rights := range map[string]string{"desk": "read,instruct", "chief": "read,instruct,approve"} {
		m.tokens[[2]string{firm, name}] = m.admin(firm, "caller", name, "--may", rights)
	}
}

// tool runs a program that must succeed, and returns what it prints.
func (m market) tool(name string, args ...string) string {
	m.t.Helper()
	out, code := m.run(need(m.t, name), staffPassword+"\n", args...)
	if code != 0 {
		m.t.Fatalf("%s %q exits with %d: %s", name, args, code, out)
	}
	return strings.TrimSpace(out)
}

func (m market) admin(firm string, args ...string) string {
	m.t.Helper()
	return m.tool(harness.Korvane(m.t), append(append([]string{"gateway"}, args...), "--dir", firm+m.desk)...)
}

func (m market) has(text string, phrases ...string) {
	m.t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			m.t.Fatalf("%q is not in:\n%s", phrase, text)
		}
	}
}

// A gateway is a process, as one of its callers sees it.
type gateway struct {
	market
	firm, url, token string
	process          *exec.Cmd
}

func (m market) gateway(firm string) gateway {
	return m.gatewayWith(firm, hung, "--tls-cert", "tls.pem", "--tls-key", "tls.key")
}

func (m market) gatewayWith(firm string, timeout time.Duration, flags ...string) gateway {
	cmd := exec.Command(cmp.Or(m.program, harness.Korvane(m.t)), "gateway", "--member", firm, "--dir", firm+m.desk, "--listen", "127.0.0.1:0", "--timeout", timeout.String(), "--json")
	cmd.Args = append(cmd.Args, flags...)
	cmd.Dir, cmd.Stderr = m.dir, m.t.Output()
	out, err := cmd.StdoutPipe()
	check(m.t, err)
	check(m.t, cmd.Start())
	g := gateway{market: m, firm: firm, process: cmd}
	m.t.Cleanup(g.kill)
	var served struct{ URL string }
	check(m.t, json.NewDecoder(bufio.NewReader(out)).Decode(&served))
	g.url = served.URL
	return g.by("desk")
}

func (g gateway) kill() {
	g.process.Process.Kill()
	g.process.Wait()
}

func (g gateway) by(caller string) gateway {
	g.token = g.tokens[[2]string{g.firm, caller}]
	return g
}

func (g gateway) request(method, path, body string) (int, string, error) {
	request, _ := http.NewRequestWithContext(g.t.Context(), method, g.url+"/"+path, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	if g.token != "" {
		request.Header.Set("Authorization", "Bearer "+g.token)
	}
	response, err := g.client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// try makes the call that has this kind of response.
func try[R any, P interface {
	*R
	proto.Message
}](g gateway, body string) (*R, error) {
	response := P(new(R))
	status, text, err := g.request("POST", service+"/"+strings.TrimSuffix(string(proto.MessageName(response).Name()), "Response"), body)
	if err != nil || status != http.StatusOK {
		return nil, fmt.Errorf("%d %s %v", status, text, err)
	}
	return response, protojson.Unmarshal([]byte(text), response)
}

func call[R any, P interface {
	*R
	proto.Message
}](g gateway, format string, args ...any) *R {
	g.t.Helper()
	response, err := try[R, P](g, fmt.Sprintf(format, args...))
	check(g.t, err)
	return response
}

func (g gateway) answers(method, path, body string, want int, phrases ...string) {
	g.t.Helper()
	status, text, err := g.request(method, path, body)
	if status != want {
		g.t.Fatalf("%s gives %d, and not %d: %s (%v)", path, status, want, text, err)
	}
	g.has(text, phrases...)
}

func instruction(reference, kind, fields string) string {
	return fmt.Sprintf(`{"instructions": [{"reference": %q, %q: %s}]}`, reference, kind, fields)
}

// terms are those of a purchase from Bob.
func (m market) terms(buyer string, quantity int, cash string, more ...string) string {
	return fmt.Sprintf(`{%s}`, strings.Join(append(more, fmt.Sprintf(`"tradeDate": %q, "buyer": %q, "seller": %q, "isin": %q, "quantity": %d, "cash": %q`,
		m.today, buyer, bob, bond, quantity, cash)), ", "))
}

func named(reference string) string { return fmt.Sprintf(`{"reference": %q}`, reference) }

// is wants a result's outcome, and then any reason.
func (g gateway) is(r *gw.Result, want string) *gw.Result {
	g.t.Helper()
	if strings.TrimSpace(r.Outcome+" "+r.Reason) != want {
		g.t.Fatalf("got %v, want %s", r, want)
	}
	return r
}

func (g gateway) instruct(reference, kind, fields, want string) *gw.Result {
	g.t.Helper()
	return g.is(call[gw.InstructResponse](g, "%s", instruction(reference, kind, fields)).Results[0], want)
}

func (g gateway) approve(reference, want string) {
	g.t.Helper()
	g.is(call[gw.ApproveResponse](g.by("chief"), "%s", named(reference)).Result, want)
}

func (g gateway) find(reference string) *gw.FindResponse {
	g.t.Helper()
	return call[gw.FindResponse](g, `{"target": %s}`, named(reference))
}

func (g gateway) comesTo(reference, state string) (s *gw.Status) {
	g.t.Helper()
	await(g.t, reference+" to be "+state, func() bool {
		s = g.find(reference).Status
		return s.GetState() == state
	})
	return s
}

// cash is what the firm has, in cents.
func (g gateway) cash() (cents uint64) {
	p := call[gw.GetPositionsResponse](g, "{}").Positions[0]
	for _, part := range []string{p.Available, p.Locked} {
		amount, _ := g.Network().Currency.Parse(part) // It fails for zero.
		cents += amount
	}
	return cents
}
