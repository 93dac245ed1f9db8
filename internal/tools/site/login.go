package site

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	sessionLife = 12 * time.Hour
	// A browser that has logged in keeps a second cookie for so long, whose name ends in this.
	browserLife, browserSuffix = 400 * 24 * time.Hour, "-browser"
	// maxSessions is for one user. A further login ends the oldest.
	maxSessions = 16

	// An address has so many tries at once, and then one in each interval. All addresses together
	// have more, which bounds the guesses of a crowd, and the processor time that hashing can take.
	triesPerAddress, addressInterval = 5, 12 * time.Second
	triesInAll, allInterval          = 30, time.Second
)

var (
	errTooManyTries = Refusal{Code: http.StatusTooManyRequests, Text: "Too many tries. Wait a minute."}
	errWrongLogin   = Refusal{Code: http.StatusUnauthorized, Text: "The name or the password is wrong."}
)

// A Session is one login.
type Session struct {
	User  string
	Token string // against requests forged by other sites
	// Memo is for the site's own use.
	Memo atomic.Value

	password []byte // the hash under which it was opened
	expires  time.Time
}

// Admits lets in only a request that has a session and, if it may change anything, that session's token. The session may be nil.
func (s *Session) Admits(r *http.Request) error {
	switch {
	case s == nil:
		return Refusal{Code: http.StatusUnauthorized, Text: "Log in first."}
	case r.Method != http.MethodGet && subtle.ConstantTimeCompare([]byte(r.Header.Get("X-Csrf-Token")), []byte(s.Token)) != 1:
		return Refusal{Code: http.StatusForbidden, Text: "That did not come from this page. Load it again."}
	}
	return nil
}

// Sessions are in memory alone, so a restart logs everybody out. So does a change of their password.
type Sessions struct {
	cookieName string
	users      Directory
	now        func() time.Time
	// Record, unless it is nil, is told of each login first. If it fails, so does the login.
	Record func(r *http.Request, user string) error

	mu        sync.Mutex
	byHash    map[[32]byte]*Session // so that the time of a look-up says nothing of a cookie
	all       *rate.Limiter
	addresses map[netip.Prefix]*rate.Limiter
	// homes has where each user last logged in. A crowd of guessers cannot use up the tries of those.
	homes map[string]netip.Prefix
	// browsers has the tries of each user's known browsers, wherever they are, and whatever the crowd behind their proxy.
	browsers map[string]*rate.Limiter
}

// NewSessions returns none yet.
func NewSessions(cookieName string, users Directory, now func() time.Time) *Sessions {
	return &Sessions{
		cookieName: cookieName, users: users, now: now, byHash: map[[32]byte]*Session{},
		all: rate.NewLimiter(rate.Every(allInterval), triesInAll), addresses: map[netip.Prefix]*rate.Limiter{}, homes: map[string]netip.Prefix{},
		browsers: map[string]*rate.Limiter{},
	}
}

// mayTry counts a try. One that its own address may not make takes nothing from the others.
func (ss *Sessions) mayTry(user string, network netip.Prefix) bool {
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

// browserSecret is what only a browser that has logged in with a password has. It needs no state, so it outlasts a restart.
func browserSecret(passwordHash []byte) string {
	mac := hmac.New(sha256.New, passwordHash)
	mac.Write([]byte(browserSuffix))
	return hex.EncodeToString(mac.Sum(nil))
}

// browserMayTry counts a try of a browser with the user's secret.
func (ss *Sessions) browserMayTry(user, secret string) bool {
	hash, known := ss.users.Current()[user]
	if matches := hmac.Equal([]byte(secret), []byte(browserSecret(hash))); !matches || !known {
		return false
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.browsers[user] == nil {
		ss.browsers[user] = rate.NewLimiter(rate.Every(addressInterval), triesPerAddress)
	}
	return ss.browsers[user].AllowN(ss.now(), 1)
}

// open returns the cookie of a new session.
func (ss *Sessions) open(user, password string, from netip.Addr, secret string) (string, error) {
	network, _ := from.Prefix(min(from.BitLen(), 64)) // One host has a whole network of IPv6.
	byAddress := ss.mayTry(user, network)
	if !byAddress && !ss.browserMayTry(user, secret) {
		return "", errTooManyTries
	}
	users := ss.users.Current()
	if !users.Check(user, password) {
		return "", errWrongLogin
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.homes[user] = network
	if tries := ss.addresses[network]; tries != nil && byAddress {
		tries.AllowN(ss.now(), -1) // It was no guess, and a firm's staff may all have one address.
	}
	var oldest [32]byte
	count := 0
	for hash, s := range ss.byHash {
		if s.User == user {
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
	ss.byHash[sha256.Sum256([]byte(cookie))] = &Session{User: user, Token: rand.Text(), password: users[user], expires: ss.now().Add(sessionLife)}
	return cookie, nil
}

func (ss *Sessions) find(cookie string) *Session {
	users := ss.users.Current()
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s := ss.byHash[sha256.Sum256([]byte(cookie))]; s != nil && ss.now().Before(s.expires) && bytes.Equal(s.password, users[s.User]) {
		return s
	}
	return nil
}

// End logs out.
func (ss *Sessions) End(s *Session) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	maps.DeleteFunc(ss.byHash, func(_ [32]byte, other *Session) bool { return other == s })
}

// cookieFor names the cookie after the port in the browser's address, since a browser shares a host's cookies among all its ports.
func (ss *Sessions) cookieFor(r *http.Request) string {
	if _, port, err := net.SplitHostPort(r.Host); err == nil {
		return ss.cookieName + "-" + port
	}
	return ss.cookieName
}

// Of returns a request's session, or nil.
func (ss *Sessions) Of(r *http.Request) *Session {
	cookie, err := r.Cookie(ss.cookieFor(r))
	if err != nil {
		return nil
	}
	return ss.find(cookie.Value)
}

// Login opens a session for the name and the password in a form, and sets its cookie.
func (ss *Sessions) Login(w http.ResponseWriter, r *http.Request, log *slog.Logger) (user string, _ error) {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // The server wrote it.
	user = r.PostFormValue("user")
	var secret string
	if browser, err := r.Cookie(ss.cookieFor(r) + browserSuffix); err == nil {
		secret = browser.Value
	}
	cookie, err := ss.open(user, r.PostFormValue("password"), from.Addr().Unmap(), secret)
	if err == nil && ss.Record != nil {
		err = ss.Record(r, user)
		if err != nil {
			ss.End(ss.find(cookie))
		}
	}
	switch err {
	case nil:
		log.Info("logged in", "user", user, "from", from.Addr())
		set := func(name, value string, life time.Duration) {
			http.SetCookie(w, &http.Cookie{
				Name: name, Value: value, Path: "/", MaxAge: int(life.Seconds()),
				HttpOnly: true, SameSite: http.SameSiteStrictMode, Secure: r.TLS != nil,
			})
		}
		set(ss.cookieFor(r), cookie, sessionLife)
		if s := ss.find(cookie); s != nil { // The password may just have changed.
			set(ss.cookieFor(r)+browserSuffix, browserSecret(s.password), browserLife)
		}
	case errWrongLogin:
		// The name is left out, for people do type a password in its place.
		log.Warn("a login failed", "from", from.Addr())
	}
	return user, err
}
