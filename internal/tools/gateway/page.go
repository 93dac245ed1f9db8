package gateway

import (
	"embed"
	"io/fs"
	"net/http"

	"korvane.example/korvane/internal/tools/console"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/internal/tools/site"
)

//go:embed web
var embedded embed.FS

const maxLoginForm = 4 << 10

// mountPage adds the page for operations staff. It is empty until it has logged in, and then makes the calls that a program would.
func (g *Gateway) mountPage(mux *http.ServeMux, sessions *site.Sessions) {
	own, _ := fs.Sub(embedded, "web") // It is there, or this would not compile.
	for _, name := range []string{"{$}", "operations.js", "sections.js", "notices.js", "operations.css"} {
		mux.Handle("GET /"+name, http.FileServerFS(own))
	}
	for _, name := range []string{"dom.js", "style.css", "icon.svg"} {
		mux.Handle("GET /"+name, http.FileServerFS(console.Files()))
	}
	mux.HandleFunc("POST /api/login", func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, maxLoginForm)
		_, err := sessions.Login(w, r, g.log)
		site.Reply(w, struct{}{}, err)
	})
	session := func(w http.ResponseWriter, r *http.Request) {
		s := sessions.Of(r)
		if err := s.Admits(r); err != nil {
			site.Reply(w, nil, err)
			return
		}
		if r.Method == http.MethodPost {
			sessions.End(s)
		}
		site.Reply(w, map[string]string{"token": s.Token}, nil)
	}
	mux.HandleFunc("GET /api/session", session)
	mux.HandleFunc("POST /api/logout", session)
}

func (g *Gateway) newSessions() *site.Sessions {
	sessions := site.NewSessions("korvane-gateway", &g.callers, g.now)
	sessions.Record = func(r *http.Request, user string) error {
		from := r.RemoteAddr
		_, err := store.Update(r.Context(), g.store, func(tx *store.Tx) bool {
			tx.Log(user, "logged-in", "", "from "+from)
			return true
		})
		return err
	}
	return sessions
}
