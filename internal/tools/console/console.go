// Package console is the operator's web page, and the server behind it.
//
// It is a process apart from the node, and only a client of it, so nothing that a browser does
// can reach a cycle. It holds an authority's watch key, which can read and cannot sign.
package console

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/site"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
)

//go:embed web
var embedded embed.FS

// Files returns the page's files, some of which the gateway's page shares.
func Files() fs.FS {
	files, _ := fs.Sub(embedded, "web") // It is there, or this would not compile.
	return files
}

const (
	cookieName     = "korvane-session"
	maxConnections = 512
	maxCallBytes   = 64 << 20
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
	Users site.Directory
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
	sessions *site.Sessions
	guest    *site.Session // everybody's, in the demo
	server   *http.Server
}

// Start begins to serve. The nodes need not be running.
func Start(o Options) (*Console, error) {
	if o.Users == nil {
		o.Users = site.Users{}
	}
	host, _, err := net.SplitHostPort(o.Listen)
	switch {
	case err != nil:
		return nil, fmt.Errorf("write the address as host:port: %w", err)
	case len(o.Keys) == 0:
		return nil, errors.New("the console needs an authority's watch key: make one with korvane console key")
	case !o.Demo && (len(o.Users.Current()) == 0 || o.Controls != nil):
		return nil, errors.New("outside the demo the console needs a user, and has no controls: add one with korvane console user")
	case !site.IsLoopback(host) && (o.Demo || o.Certificate == nil):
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
	c := &Console{URL: "http://" + port.Addr().String(), options: o, feed: f, guest: &site.Session{Token: rand.Text()}}
	c.sessions = site.NewSessions(cookieName, o.Users, time.Now)
	c.server = serving.NewServer(c.routes(), o.Log)
	c.server.WriteTimeout = time.Minute
	room := serving.Room{Connections: maxConnections, Bytes: maxCallBytes}
	port = serving.NewPort(port, serving.Limits{Strangers: room, Known: room})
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

func (c *Console) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(Files())) // The page is empty until it has called the API.
	mux.HandleFunc("POST /api/login", c.login)
	mux.Handle("POST /api/logout", c.api(c.logout))
	mux.Handle("GET /api/state", c.api(c.state))
	mux.Handle("GET /api/timeline", c.api(ofCycle(c.feed.timelineOf)))
	mux.Handle("GET /api/shortfalls", c.api(ofCycle(c.feed.shortfallsOf)))
	mux.Handle("GET /api/obligation", c.api(c.search))
	if c.options.Controls != nil {
		mux.Handle("POST /api/control", c.api(c.control))
	}
	guarded := site.Guard(http.MaxBytesHandler(mux, maxBody))

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Any site can point its own name at loopback. With no login, only the name tells its pages from ours.
		if host, _, _ := net.SplitHostPort(r.Host); c.options.Demo && !site.IsLoopback(host) {
			http.Error(w, "use "+c.URL, http.StatusMisdirectedRequest)
			return
		}
		guarded.ServeHTTP(w, r)
	})
}

func (c *Console) login(w http.ResponseWriter, r *http.Request) {
	_, err := c.sessions.Login(w, r, c.options.Log)
	site.Reply(w, struct{}{}, err)
}

func (c *Console) logout(_ *http.Request, s *site.Session) (any, error) {
	c.sessions.End(s)
	return struct{}{}, nil
}

// api serves only those who have logged in.
func (c *Console) api(handle func(*http.Request, *site.Session) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s := c.guest
		if !c.options.Demo {
			s = c.sessions.Of(r)
		}
		if err := s.Admits(r); err != nil {
			site.Reply(w, nil, err)
			return
		}
		serving.CallOf(r.Context()).BelongsTo(s.User)
		ctx, cancel := context.WithTimeout(r.Context(), askTimeout)
		defer cancel()
		answer, err := handle(r.WithContext(ctx), s)
		site.Reply(w, answer, err)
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

func (c *Console) state(r *http.Request, s *site.Session) (any, error) {
	v := c.feed.view()
	after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64) // Anything else asks for all.
	state := State{
		Status: v.report, Exposure: v.exposure, ExposureAt: v.exposureAt, ExposureCurrent: v.exposureCurrent,
		Timelines: v.after(after), First: v.first, Final: v.final,
		User: s.User, Token: s.Token, Demo: c.options.Demo, Example: c.options.Example,
	}
	if c.options.Controls != nil {
		state.Controls = true
		state.Harmed = c.options.Controls.Harmed()
	}
	return state, nil
}

// ofCycle serves a question about the cycle that a request names.
func ofCycle(ask func(context.Context, uint64) (json.RawMessage, error)) func(*http.Request, *site.Session) (any, error) {
	return func(r *http.Request, _ *site.Session) (any, error) {
		cycle, err := strconv.ParseUint(r.FormValue("cycle"), 10, 64)
		if err != nil || cycle == 0 {
			return nil, site.Refusal{Code: http.StatusBadRequest, Text: "Name a cycle by its number."}
		}
		return ask(r.Context(), cycle)
	}
}

func (c *Console) control(r *http.Request, _ *site.Session) (any, error) {
	id, err := protocol.ParseNodeID(r.PostFormValue("node"))
	if err == nil {
		err = c.options.Controls.Do(r.PostFormValue("action"), id)
	}
	if err != nil {
		return nil, site.Refusal{Code: http.StatusBadRequest, Text: err.Error()}
	}
	return struct{}{}, nil
}
