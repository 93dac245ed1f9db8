package console

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/bcrypt"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/site"
	"korvane.example/korvane/protocol"
)

const password = "correct horse battery"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func olive(t *testing.T) site.Users {
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
	check(t, err)
	return site.Users{"olive": hash}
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

	port := b.url[strings.LastIndex(b.url, ":")+1:]
	for _, path := range []string{"/api/state", "/api/shortfalls?cycle=1", "/api/obligation"} {
		b.call(401, "GET", path, "")
		b.call(401, "GET", path, "", "Cookie", cookieName+"-"+port+"=GUESS")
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
