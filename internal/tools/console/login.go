package console

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/protocol"
)

const (
	cookieName  = "korvane-session"
	sessionLife = 12 * time.Hour
	// maxSessions is for one user. A further login ends the oldest.
	maxSessions = 16

	// An address has so many tries at once, and then one in each interval. All addresses together
	// have more, which bounds the guesses of a crowd, and the processor time that hashing can take.
	triesPerAddress, addressInterval = 5, 12 * time.Second
	triesInAll, allInterval          = 30, time.Second
)

var (
	errTooManyTries = refusal{code: http.StatusTooManyRequests, text: "Too many tries. Wait a minute."}
	errWrongLogin   = refusal{code: http.StatusUnauthorized, text: "The name or the password is wrong."}
)

type session struct {
	user    string
	token   string // against requests forged by other sites
	expires time.Time
	// searched is the last identity that was looked for, which the log has.
	searched atomic.Pointer[protocol.Identity]
}

func (s *session) issued(token string) bool {
	return subtle.ConstantTimeCompare([]byte(token), []byte(s.token)) == 1
}

// sessions are in memory alone, so a restart logs everybody out.
type sessions struct {
	users Users
	now   func() time.Time
	guest *session // everybody's, in the demo

	mu        sync.Mutex
	byHash    map[[32]byte]*session // so that the time of a look-up says nothing of a cookie
	all       *rate.Limiter
	addresses map[netip.Prefix]*rate.Limiter
	// homes has where each user last logged in. A crowd of guessers cannot use up the tries of those.
	homes map[string]netip.Prefix
}

func newSessions(users Users, now func() time.Time) *sessions {
	return &sessions{
		users: users, now: now, guest: &session{token: rand.Text()}, byHash: map[[32]byte]*session{},
		all: rate.NewLimiter(rate.Every(allInterval), triesInAll), addresses: map[netip.Prefix]*rate.Limiter{}, homes: map[string]netip.Prefix{},
	}
}

// mayTry counts a try. One that its own address may not make takes nothing from the others.
func (ss *sessions) mayTry(user string, network netip.Prefix) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	now := ss.now()
	home, known := ss.homes[user]
	atHome := known && home == network
	if !atHome && ss.all.TokensAt(now) < 1 {
		return false
	}
	maps.DeleteFunc(ss.addresses, func(_ netip.Prefix, l *rate.Limiter) bool { return l.TokensAt(now) >= triesPerAddress })
	if ss.addresses[network] == nil {
		ss.addresses[network] = rate.NewLimiter(rate.Every(addressInterval), triesPerAddress)
	}
	return ss.addresses[network].AllowN(now, 1) && (atHome || ss.all.AllowN(now, 1))
}

// open returns the cookie of a new session.
func (ss *sessions) open(user, password string, from netip.Addr) (string, error) {
	network, _ := from.Prefix(min(from.BitLen(), 64)) // One host has a whole network of IPv6.
	if !ss.mayTry(user, network) {
		return "", errTooManyTries
	}
	if !ss.users.check(user, password) {
		return "", errWrongLogin
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.homes[user] = network
	var oldest [32]byte
	count := 0
	for hash, s := range ss.byHash {
		if s.user == user {
			count++
			if count == 1 || s.expires.Before(ss.byHash[oldest].expires) {
				oldest = hash
			}
		}
	}
	if count >= maxSessions {
		delete(ss.byHash, oldest)
	}
	cookie := rand.Text()
	ss.byHash[sha256.Sum256([]byte(cookie))] = &session{user: user, token: rand.Text(), expires: ss.now().Add(sessionLife)}
	return cookie, nil
}

func (ss *sessions) find(cookie string) *session {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s := ss.byHash[sha256.Sum256([]byte(cookie))]; s != nil && ss.now().Before(s.expires) {
		return s
	}
	return nil
}

func (ss *sessions) end(s *session) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	maps.DeleteFunc(ss.byHash, func(_ [32]byte, other *session) bool { return other == s })
}

func (c *Console) sessionOf(r *http.Request) *session {
	if c.options.Demo {
		return c.sessions.guest
	}
	cookie, err := r.Cookie(cookieName)
	if err != nil {
		return nil
	}
	return c.sessions.find(cookie.Value)
}

func (c *Console) login(w http.ResponseWriter, r *http.Request) {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // The server wrote it.
	user := r.PostFormValue("user")
	cookie, err := c.sessions.open(user, r.PostFormValue("password"), from.Addr().Unmap())
	switch err {
	case nil:
		c.options.Log.Info("logged in", "user", user, "from", from.Addr())
		http.SetCookie(w, &http.Cookie{
			Name: cookieName, Value: cookie, Path: "/", MaxAge: int(sessionLife.Seconds()),
			HttpOnly: true, SameSite: http.SameSiteStrictMode, Secure: c.options.Certificate != nil,
		})
	case errWrongLogin:
		// The name is left out, for people do type a password in its place.
		c.options.Log.Warn("a login failed", "from", from.Addr())
	}
	reply(w, struct{}{}, err)
}

func (c *Console) logout(_ *http.Request, s *session) (any, error) {
	c.sessions.end(s)
	return struct{}{}, nil
}
