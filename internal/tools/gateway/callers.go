package gateway

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/singleflight"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/internal/tools/site"
)

// What a caller may do. None includes another.
const (
	Read     = "read"
	Instruct = "instruct"
	Approve  = "approve"
)

// callersLease is how long a gateway goes by the callers that it has read. A change waits so long, and then holds at every gateway.
const callersLease = 200 * time.Millisecond

// SetCaller adds a caller or replaces it, or removes it if it has no rights. One without a password is a
// program, and gets a new token, of which only the hash is kept. By says who does this, for the log.
func SetCaller(ctx context.Context, s *store.Store, by, name string, rights []string, password *string) (token string, _ error) {
	if err := site.CheckName(name); err != nil {
		return "", err
	}
	for _, right := range rights {
		if right != Read && right != Instruct && right != Approve {
			return "", fmt.Errorf("%q is none of the rights read, instruct and approve", right)
		}
	}
	c := store.Caller{Name: name, Rights: rights}
	if password == nil {
		token = rand.Text()
		hash := sha256.Sum256([]byte(token))
		c.Token = hash[:]
	} else {
		users := site.Users{}
		if err := users.Set(name, *password); err != nil {
			return "", err
		}
		c.Password = users[name]
	}
	done, err := store.Set(ctx, s, func(tx *store.Tx) bool {
		if len(rights) == 0 && !slices.ContainsFunc(tx.Callers(), func(old store.Caller) bool { return strings.EqualFold(old.Name, name) }) {
			return false
		}
		tx.SetCaller(c)
		tx.Log(by, "set-caller", "", fmt.Sprintf("%s may %v", name, rights))
		return true
	})
	if err != nil {
		return "", err
	}
	if !done {
		return "", fmt.Errorf("there is no caller %s", name)
	}
	return token, idle.For(ctx, callersLease)
}

// callers is the store's list of them, as of a moment ago.
type callers struct {
	store   *store.Store
	reading singleflight.Group
	last    atomic.Pointer[callerList]
}

type callerList struct {
	read    time.Time
	byToken map[string]*store.Caller
	byName  map[string]*store.Caller
	users   site.Users
}

func (c *callers) list() (*callerList, error) {
	asked := time.Now()
	for {
		if last := c.last.Load(); last != nil && asked.Sub(last.read) < callersLease {
			return last, nil
		}
		if _, err, _ := c.reading.Do("", c.read); err != nil {
			return nil, err
		}
	}
}

func (c *callers) read() (any, error) {
	list := &callerList{read: time.Now(), byToken: map[string]*store.Caller{}, byName: map[string]*store.Caller{}, users: site.Users{}}
	all, err := store.View(context.Background(), c.store, (*store.Tx).Callers)
	if err != nil {
		return nil, err
	}
	for _, caller := range all {
		list.byName[caller.Name] = &caller
		list.byToken[string(caller.Token)] = &caller
		if len(caller.Password) > 0 {
			list.users[caller.Name] = caller.Password
		}
	}
	c.last.Store(list)
	return nil, nil
}

// check fails if a caller has been removed or replaced.
func (c *callers) check(caller *store.Caller) error {
	list, err := c.list()
	if err == nil && !reflect.DeepEqual(list.byName[caller.Name], caller) {
		return errCallerChanged
	}
	return err
}

// Current implements [site.Directory]. Nobody may log in while the store cannot be read.
func (c *callers) Current() site.Users {
	list, err := c.list()
	if err != nil {
		return nil
	}
	return list.users
}

type callerKey struct{}

// callerOf returns who is calling. Nobody has no name and no rights.
func callerOf(ctx context.Context) *store.Caller {
	if c, ok := ctx.Value(callerKey{}).(*store.Caller); ok {
		return c
	}
	return new(store.Caller)
}

var errCallerChanged = connect.NewError(connect.CodeUnauthenticated, "UNKNOWN_CALLER: the caller was removed or replaced during this call")

// stillCalling comes first in a transaction that acts for a caller, who was identified before the body of its request was read.
func stillCalling(ctx context.Context, tx *store.Tx) error {
	if c := callerOf(ctx); c != unasked && !tx.Stands(c) {
		tx.Log(c.Name, "denied", "", "removed or replaced")
		return errCallerChanged
	}
	return nil
}

// require fails, and logs that, unless the caller has a right.
func (g *Gateway) require(ctx context.Context, right string) error {
	c := callerOf(ctx)
	if slices.Contains(c.Rights, right) {
		return nil
	}
	g.store.Later(ctx, func(tx *store.Tx) { tx.Log(c.Name, "denied", "", "may not "+right) })
	return connect.Errorf(connect.CodePermissionDenied, "NOT_ALLOWED: %s may not %s", c.Name, right)
}
