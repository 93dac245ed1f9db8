package site

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/crypto/bcrypt"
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

func TestGuessesAreSlowAndSessionsEnd(t *testing.T) {
	now := time.Unix(1e9, 0)
	ss := NewSessions("test", olive(t), func() time.Time { return now })
	address := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, byte(i)}) }
	try := func(password string, from int, want error) string {
		t.Helper()
		cookie, err := ss.open("olive", password, address(from), "")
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
	if err != nil || strings.Contains(string(text), password) || !users.Check("olive", password) {
		t.Errorf("%v: %s", err, text)
	}
}

func TestACrowdCannotShutOutAUsersOwnHost(t *testing.T) {
	now := time.Unix(1e9, 0)
	ss, own := NewSessions("test", olive(t), func() time.Time { return now }), netip.AddrFrom4([4]byte{127, 0, 1, 1})
	cookie, err := ss.open("olive", password, own, "")
	check(t, err)
	ss.End(ss.find(cookie))
	for i := range 2 * triesInAll {
		_, _ = ss.open("olive", "guess", netip.AddrFrom4([4]byte{127, 0, 0, byte(i)}), "")
	}
	_, err = ss.open("olive", password, own, "")
	check(t, err)

	for range triesPerAddress {
		if _, err := ss.open("olive", "guess", own, ""); err != errWrongLogin {
			t.Errorf("a right password has used up a try: %v", err)
		}
	}
	if _, err := ss.open("olive", "guess", own, ""); err != errTooManyTries {
		t.Errorf("her host may guess without end: %v", err)
	}
}

func TestANewPasswordHoldsAtOnce(t *testing.T) {
	path, from := filepath.Join(t.TempDir(), "users"), netip.IPv6Loopback()
	check(t, os.WriteFile(path, append([]byte("olive:"), olive(t)["olive"]...), 0o600))
	ss := NewSessions("test", UsersFile(path), time.Now)
	cookie, err := ss.open("olive", password, from, "")
	check(t, err)
	check(t, SetUser(path, "olive", "another "+password))
	if _, err := ss.open("olive", password, from, ""); err != errWrongLogin || ss.find(cookie) != nil {
		t.Errorf("the old password or its session still works: %v", err)
	}
	_, err = ss.open("olive", "another "+password, from, "")
	check(t, err)
}

func TestACrowdCannotShutOutAKnownBrowserAfterARestart(t *testing.T) {
	now, users := time.Unix(1e9, 0), olive(t)
	login := func(ss *Sessions, password string, from int, cookies ...*http.Cookie) ([]*http.Cookie, error) {
		answer, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil)
		request.RemoteAddr = fmt.Sprintf("127.0.0.%d:1", from)
		request.PostForm = url.Values{"user": {"olive"}, "password": {password}}
		for _, cookie := range cookies {
			request.AddCookie(cookie)
		}
		_, err := ss.Login(answer, request, slog.New(slog.DiscardHandler))
		return answer.Result().Cookies(), err
	}
	known, err := login(NewSessions("test", users, time.Now), password, 200)
	check(t, err)

	// The crowd has used up the tries of all addresses, and of the proxy that she is behind.
	ss := NewSessions("test", users, func() time.Time { return now })
	for i := range 2 * triesInAll {
		_, _ = login(ss, "guess", i/triesPerAddress)
	}
	_, err = login(ss, password, 0, known...)
	check(t, err)

	if _, err := login(ss, password, 0, &http.Cookie{Name: "test" + browserSuffix, Value: "forged"}); err != errTooManyTries {
		t.Errorf("with a forged cookie: %v", err)
	}
	for from := range triesPerAddress + 1 {
		_, err = login(ss, "guess", 100+from, known...)
	}
	if err != errTooManyTries {
		t.Errorf("whoever steals her cookie may guess without end: %v", err)
	}
}
