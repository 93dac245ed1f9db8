// Package console is the operator's web page, and the server behind it.
//
// It is a process apart from the node, and only a client of it, so nothing that a browser does
// can reach a cycle. It holds an authority's watch key, which can read and cannot sign.
package console

import (
	"context"
	"crypto/tls"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
)

//go:embed web
var embedded embed.FS

const (
	maxConnections = 512
	maxBody        = 4 << 10
)

// Controls harm and heal the nodes of a demonstration.
type Controls interface {
	// Do carries out "kill", "cut" or "restore".
	Do(action string, id protocol.NodeID) error
	// Harmed names the nodes that have been killed or cut off. It is nil while the controls are locked.
	Harmed() []string
}

// Options say what a console shows, and to whom.
type Options struct {
	Network *protocol.Network
	Keys    []config.WatchKey
	// Users may log in. Only a Demo has none, and then anyone on this host may look.
	Users Users
	Demo  bool
	// Controls are for a Demo alone, and may be nil.
	Controls Controls
	// Example, if it is set, is an obligation that the page suggests searching for.
	Example *protocol.Identity

	Listen string
	// Certificate is needed unless Listen is on loopback.
	Certificate *tls.Certificate
	Log         *slog.Logger // Nil logs nothing.
}

// A Console is a running web server.
type Console struct {
	// URL is where to point a browser.
	URL string

	options  Options
	feed     *feed
	sessions *sessions
	server   *http.Server
}

// Start begins to serve. The nodes need not be running.
func Start(o Options) (*Console, error) {
	host, _, err := net.SplitHostPort(o.Listen)
	switch {
	case err != nil:
		return nil, fmt.Errorf("write the address as host:port: %w", err)
	case len(o.Keys) == 0:
		return nil, errors.New("the console needs an authority's watch key: make one with korvane console key")
	case !o.Demo && (len(o.Users) == 0 || o.Controls != nil):
		return nil, errors.New("outside the demo the console needs a user, and has no controls: add one with korvane console user")
	case !isLoopback(host) && (o.Demo || o.Certificate == nil):
		return nil, fmt.Errorf("%s can be reached from other hosts, so it needs a login and a TLS certificate", o.Listen)
	}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	port, err := net.Listen("tcp", o.Listen)
	if err != nil {
		return nil, err
	}

	f := &feed{client: client.New(o.Network), latest: &view{first: 1}, shortfalls: map[uint64]json.RawMessage{}}
	for _, key := range o.Keys {
		f.watchers = append(f.watchers, f.client.AsWatcher(key.Node, key.Signer()))
	}
	c := &Console{URL: "http://" + port.Addr().String(), options: o, feed: f, sessions: newSessions(o.Users, time.Now)}
	c.server = &http.Server{
		Handler: c.routes(), ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute,
		MaxHeaderBytes: 16 << 10, ErrorLog: slog.NewLogLogger(o.Log.Handler(), slog.LevelDebug),
	}
	port = apiserver.Limit(port, maxConnections)
	if o.Certificate != nil {
		c.URL = "https://" + port.Addr().String()
		port = tls.NewListener(port, &tls.Config{Certificates: []tls.Certificate{*o.Certificate}, MinVersion: tls.VersionTLS12})
	}
	go c.server.Serve(port) //nolint:errcheck // It ends only with Close.
	return c, nil
}

// Close stops the server.
func (c *Console) Close() error {
	defer c.feed.client.Close()
	return c.server.Close()
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return host == "localhost" || err == nil && address.IsLoopback()
}

func (c *Console) routes() http.Handler {
	files, _ := fs.Sub(embedded, "web") // It is there, or this would not compile.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files)) // The page is empty until it has called the API.
	mux.HandleFunc("POST /api/login", c.login)
	mux.Handle("POST /api/logout", c.api(c.logout))
	mux.Handle("GET /api/state", c.api(c.state))
	mux.Handle("GET /api/timeline", c.api(ofCycle(c.feed.timelineOf)))
	mux.Handle("GET /api/shortfalls", c.api(ofCycle(c.feed.shortfallsOf)))
	mux.Handle("GET /api/obligation", c.api(c.search))
	if c.options.Controls != nil {
		mux.Handle("POST /api/control", c.api(c.control))
	}
	guarded := http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(mux, maxBody))

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "same-origin")
		h.Set("Cache-Control", "no-store")
		// Any site can point its own name at loopback. With no login, only the name tells its pages from ours.
		if host, _, _ := net.SplitHostPort(r.Host); c.options.Demo && !isLoopback(host) {
			http.Error(w, "use "+c.URL, http.StatusMisdirectedRequest)
			return
		}
		guarded.ServeHTTP(w, r)
	})
}

// A refusal is an error with its own HTTP status.
type refusal struct {
	code int
	text string
}

func (r refusal) Error() string { return r.text }

func reply(w http.ResponseWriter, answer any, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		r, ok := errors.AsType[refusal](err)
		if !ok {
			r = refusal{code: http.StatusBadGateway, text: err.Error()}
		}
		w.WriteHeader(r.code)
		answer = map[string]string{"error": r.text}
	}
	_ = json.NewEncoder(w).Encode(answer) // It fails only if the browser has gone.
}

// api lets in only a request that has a session and, if it changes anything, that session's token.
func (c *Console) api(handle func(*http.Request, *session) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s := c.sessionOf(r)
		switch {
		case s == nil:
			reply(w, nil, refusal{code: http.StatusUnauthorized, text: "Log in first."})
		case r.Method == http.MethodPost && !s.issued(r.Header.Get("X-Csrf-Token")):
			reply(w, nil, refusal{code: http.StatusForbidden, text: "That did not come from this page. Load it again."})
		default:
			ctx, cancel := context.WithTimeout(r.Context(), askTimeout)
			defer cancel()
			answer, err := handle(r.WithContext(ctx), s)
			reply(w, answer, err)
		}
	}
}

// State is what a page asks for in each turn.
type State struct {
	Status   status.Report   `json:"status"`
	Exposure json.RawMessage `json:"exposure"`
	// ExposureAt is when that was last known, and ExposureCurrent says that it still is.
	ExposureAt      time.Time `json:"exposure_at,omitzero"`
	ExposureCurrent bool      `json:"exposure_current"`
	// Timelines follow the cycle that the page named. It should name Final next, and forget those before First.
	Timelines []json.RawMessage `json:"timelines"`
	First     uint64            `json:"first"`
	Final     uint64            `json:"final"`

	User  string `json:"user"`
	Token string `json:"token"`
	Demo  bool   `json:"demo"`
	// Controls says that the demo has them. Harmed is null while they are locked.
	Controls bool               `json:"controls"`
	Harmed   []string           `json:"harmed"`
	Example  *protocol.Identity `json:"example"`
}

func (c *Console) state(r *http.Request, s *session) (any, error) {
	v := c.feed.view()
	after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64) // Anything else asks for all.
	state := State{
		Status: v.report, Exposure: v.exposure, ExposureAt: v.exposureAt, ExposureCurrent: v.exposureCurrent,
		Timelines: v.after(after), First: v.first, Final: v.final,
		User: s.user, Token: s.token, Demo: c.options.Demo, Example: c.options.Example,
	}
	if c.options.Controls != nil {
		state.Controls = true
		state.Harmed = c.options.Controls.Harmed()
	}
	return state, nil
}

// ofCycle serves a question about the cycle that a request names.
func ofCycle(ask func(context.Context, uint64) (json.RawMessage, error)) func(*http.Request, *session) (any, error) {
	return func(r *http.Request, _ *session) (any, error) {
		cycle, err := strconv.ParseUint(r.FormValue("cycle"), 10, 64)
		if err != nil || cycle == 0 {
			return nil, refusal{code: http.StatusBadRequest, text: "Name a cycle by its number."}
		}
		return ask(r.Context(), cycle)
	}
}

func (c *Console) control(r *http.Request, _ *session) (any, error) {
	id, err := protocol.ParseNodeID(r.PostFormValue("node"))
	if err == nil {
		err = c.options.Controls.Do(r.PostFormValue("action"), id)
	}
	if err != nil {
		return nil, refusal{code: http.StatusBadRequest, text: err.Error()}
	}
	return struct{}{}, nil
}
