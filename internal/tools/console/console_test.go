package console

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/crypto/bcrypt"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

const password = "correct horse battery"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func olive(t *testing.T) Users {
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
	check(t, err)
	return Users{"olive": hash}
}

// options are for a network whose nodes are all down. test/watch has the console of one that runs.
func options(t *testing.T) Options {
	g := protocol.DefaultGenesis("test")
	g.Members, g.Securities = []protocol.MemberInfo{{Name: "Ada"}, {Name: "Bob"}}, []string{"XS0000000009"}
	c, err := localnet.Create(t.TempDir(), g, localnet.Options{})
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return Options{Network: c.Network(), Keys: config.WatchKeysBeside(c.GenesisPath()), Users: olive(t), Listen: "127.0.0.1:0"}
}

type browser struct {
	t      *testing.T
	url    string
	client *http.Client
}

func start(t *testing.T, o Options) browser {
	c, err := Start(o)
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return browser{t, c.URL, http.DefaultClient}
}

// call takes pairs of a header and its value.
func (b browser) call(want int, method, path, form string, headers ...string) (*http.Response, []byte) {
	b.t.Helper()
	request, err := http.NewRequest(method, b.url+path, strings.NewReader(form))
	check(b.t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := b.client.Do(request)
	check(b.t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != want {
		b.t.Errorf("%s %s with %q gives %d, and not %d: %s", method, path, headers, response.StatusCode, want, body)
	}
	return response, body
}

func (b browser) token(headers ...string) string {
	var state State
	_, body := b.call(200, "GET", "/api/state", "", headers...)
	check(b.t, json.Unmarshal(body, &state))
	return state.Token
}

func TestNothingIsToldWithoutASession(t *testing.T) {
	server := httptest.NewTLSServer(nil) // for its certificate, and a client that trusts it
	defer server.Close()
	o := options(t)
	o.Certificate = &server.TLS.Certificates[0]
	b := start(t, o)
	b.client = server.Client()

	for _, path := range []string{"/api/state", "/api/shortfalls?cycle=1", "/api/obligation"} {
		b.call(401, "GET", path, "")
		b.call(401, "GET", path, "", "Cookie", cookieName+"=GUESS")
	}
	b.call(401, "POST", "/api/login", "user=olive&password=wrong")
	b.call(401, "POST", "/api/login", "user=nobody&password="+password)
	b.call(403, "POST", "/api/login", "user=olive&password="+password, "Sec-Fetch-Site", "cross-site")
	response, _ := b.call(200, "POST", "/api/login", "user=olive&password="+password)
	c := response.Cookies()[0]
	if !c.HttpOnly || !c.Secure || c.SameSite != http.SameSiteStrictMode {
		t.Errorf("the cookie is %v", c)
	}
	cookie := c.Name + "=" + c.Value
	token := b.token("Cookie", cookie)

	b.call(405, "POST", "/api/control", "action=kill&node=authority/0", "Cookie", cookie, "X-Csrf-Token", token)
	b.call(502, "GET", "/api/shortfalls?cycle=1", "", "Cookie", cookie)
	b.call(403, "POST", "/api/logout", "", "Cookie", cookie)
	b.call(403, "POST", "/api/logout", "", "Cookie", cookie, "X-Csrf-Token", token, "Origin", "https://other.example")
	b.call(200, "POST", "/api/logout", "", "Cookie", cookie, "X-Csrf-Token", token)
	b.call(401, "GET", "/api/state", "", "Cookie", cookie)
}

type buttons struct{ pressed chan string }

func (b buttons) Harmed() []string { return nil }
func (b buttons) Do(action string, id protocol.NodeID) error {
	b.pressed <- action + " " + id.String()
	return nil
}

func TestNoOtherSiteCanWorkTheDemo(t *testing.T) {
	o, controls := options(t), buttons{make(chan string, 8)}
	o.Users, o.Demo, o.Controls = nil, true, controls
	b := start(t, o)
	const kill = "action=kill&node=reserve/1"
	b.call(421, "GET", "/api/state", "", "Host", "rebound.example:80")
	b.call(403, "POST", "/api/control", kill)
	b.call(403, "POST", "/api/control", kill, "X-Csrf-Token", b.token(), "Sec-Fetch-Site", "cross-site")
	b.call(200, "POST", "/api/control", kill, "X-Csrf-Token", b.token())
	if len(controls.pressed) != 1 || <-controls.pressed != "kill reserve/1" {
		t.Error("want one node killed")
	}
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	good := options(t)
	for name, change := range map[string]func(*Options){
		"no user":                   func(o *Options) { o.Users = nil },
		"no key":                    func(o *Options) { o.Keys = nil },
		"controls outside the demo": func(o *Options) { o.Controls = buttons{} },
		"plain text off loopback":   func(o *Options) { o.Listen = ":0" },
		"the demo off loopback":     func(o *Options) { o.Listen, o.Demo, o.Certificate = "0.0.0.0:0", true, new(tls.Certificate) },
	} {
		o := good
		change(&o)
		if c, err := Start(o); err == nil {
			c.Close()
			t.Errorf("it starts with %s", name)
		}
	}
}

func TestGuessesAreSlowAndSessionsEnd(t *testing.T) {
	now := time.Unix(1e9, 0)
	ss := newSessions(olive(t), func() time.Time { return now })
	address := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, byte(i)}) }
	try := func(password string, from int, want error) string {
		t.Helper()
		cookie, err := ss.open("olive", password, address(from))
		if err != want {
			t.Fatalf("got %v, want %v", err, want)
		}
		return cookie
	}
	for range triesPerAddress {
		try("guess", 1, errWrongLogin)
	}
	for range 2 * triesInAll {
		try(password, 1, errTooManyTries)
	}
	first := try(password, 2, nil) // One address cannot shut the others out.
	for from := triesPerAddress + 1; from < triesInAll; from++ {
		try("guess", from, errWrongLogin)
	}
	try("guess", 200, errTooManyTries)

	var last string
	for range maxSessions {
		if ss.find(first) == nil {
			t.Fatal("a session ended early")
		}
		now = now.Add(addressInterval)
		last = try(password, 1, nil)
	}
	if ss.find(first) != nil || len(ss.addresses) > 1 {
		t.Errorf("%d sessions and %d addresses are remembered", len(ss.byHash), len(ss.addresses))
	}
	if now = now.Add(sessionLife); ss.find(last) != nil {
		t.Error("a session has outlived its time")
	}
}

func TestAUsersFileThatOthersCanWriteIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users")
	check(t, os.WriteFile(path, append([]byte("olive:"), olive(t)["olive"]...), 0o600))
	for mode, safe := range map[os.FileMode]bool{0o600: true, 0o644: true, 0o660: false, 0o606: false} {
		check(t, os.Chmod(path, mode))
		if _, err := ReadUsers(path); (err == nil) != safe {
			t.Errorf("with the mode %v: %v", mode, err)
		}
	}
}

// Whoever can write in its folder can put a file of their own in its place, with any mode.
func TestAUsersFileOfAnotherUserIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users")
	check(t, os.WriteFile(path, append([]byte("olive:"), olive(t)["olive"]...), 0o644))
	if os.Geteuid() == 0 {
		check(t, os.Chown(path, 4711, 4711))
		if _, err := ReadUsers(path); err == nil {
			t.Error("root's console lets in whom another user has named")
		}
	}
	info, err := os.Stat(path)
	check(t, err)
	owner := int(info.Sys().(*syscall.Stat_t).Uid)
	if !onlyWritableBy(owner, info) || onlyWritableBy(owner+1, info) {
		t.Errorf("a file of user %d is not trusted by that user alone", owner)
	}
}

func TestOnlyAHashIsSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users")
	if SetUser(path, "olive", "short") == nil || SetUser(path, "a:b", password) == nil {
		t.Error("a short password or a bad name is taken")
	}
	check(t, SetUser(path, "olive", password))
	text, _ := os.ReadFile(path)
	users, err := ReadUsers(path)
	if err != nil || strings.Contains(string(text), password) || !users.check("olive", password) {
		t.Errorf("%v: %s", err, text)
	}
}

func TestThePageLoadsNothingFromElsewhere(t *testing.T) {
	files, _ := embedded.ReadDir("web")
	for _, file := range files {
		text, _ := embedded.ReadFile("web/" + file.Name())
		for _, found := range regexp.MustCompile(`https?://[\w.]+|innerHTML`).FindAllString(string(text), -1) {
			if found != "http://www.w3.org" { // which only names SVG
				t.Errorf("%s has %s", file.Name(), found)
			}
		}
	}
}

func TestIdleConnectionsKeepNobodyOut(t *testing.T) {
	b := start(t, options(t))
	// Each is answered once, so that it is known to have been accepted, and may then idle for minutes.
	for range maxConnections {
		idle, err := net.Dial("tcp", strings.TrimPrefix(b.url, "http://"))
		check(t, err)
		defer idle.Close()
		_, err = io.WriteString(idle, "GET /api/state HTTP/1.1\r\nHost: console\r\n\r\n")
		check(t, err)
		_, err = idle.Read(make([]byte, 1))
		check(t, err)
	}
	b.client = &http.Client{Timeout: time.Minute}
	b.call(200, "POST", "/api/login", "user=olive&password="+password)
}

func TestACrowdCannotShutOutAUsersOwnHost(t *testing.T) {
	now := time.Unix(1e9, 0)
	ss, own := newSessions(olive(t), func() time.Time { return now }), netip.AddrFrom4([4]byte{127, 0, 1, 1})
	cookie, err := ss.open("olive", password, own)
	check(t, err)
	ss.end(ss.find(cookie))
	for i := range 2 * triesInAll {
		_, _ = ss.open("olive", "guess", netip.AddrFrom4([4]byte{127, 0, 0, byte(i)}))
	}
	_, err = ss.open("olive", password, own)
	check(t, err)

	for range triesPerAddress {
		_, err = ss.open("olive", "guess", own)
	}
	if err != errTooManyTries {
		t.Errorf("her host may guess without end: %v", err)
	}
}
