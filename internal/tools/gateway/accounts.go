package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A firm's client accounts share its folder, and so its callers, references, daily sums, approvals, log and seal. Each account
// has a [Gateway] value of its own, which signs with that account's key, and sees only the instructions that name it.

// accounts has those values.
type accounts struct {
	// house is the firm's own.
	house *Gateway
	// readKey is nil if the gateway has no accounts' keys.
	readKey func(account string) (edsig.Signer, error)
	byName  sync.Map
}

// SetAccountKeys says where the gateway finds the key of each account that its firm owns. It looks again whenever it lacks
// the key that the network lists, so a new account or a new key needs no restart. Call this before [Gateway.Serve].
func (g *Gateway) SetAccountKeys(read func(account string) (edsig.Signer, error)) {
	g.accounts.readKey = read
}

// as returns the gateway of an account, or with no name the firm's. That of an account which the gateway lacks can sign nothing.
func (g *Gateway) as(account string) *Gateway {
	if account == "" || account == g.accounts.house.firm.Name() {
		return g.accounts.house
	}
	if known, ok := g.accounts.byName.Load(account); ok {
		return known.(*Gateway)
	}
	key := &accountKey{common: g.common, account: account}
	handle := g.client.As(account, key)
	a := &Gateway{common: g.common, firm: handle, network: handle, account: key, bars: barSweep{turn: semaphore.NewWeighted(1)}}
	if !g.owns(account) {
		return a // Callers could make up any number of those.
	}
	known, _ := g.accounts.byName.LoadOrStore(account, a)
	return known.(*Gateway)
}

func (c *common) owns(account string) bool {
	return c.client.Network().FirmNamed(account) == c.accounts.house.firm.Name()
}

// owned returns the names of the firm's accounts.
func (g *Gateway) owned() []string {
	return g.client.Network().AccountsNamed(g.accounts.house.firm.Name())
}

// served returns the gateways of the firm, and of those accounts whose keys it has.
func (g *Gateway) served() []*Gateway {
	all := []*Gateway{g.accounts.house}
	for _, name := range g.owned() {
		if a := g.as(name); a.lacksAccount() == nil {
			all = append(all, a)
		}
	}
	return all
}

// accountName is empty for the firm's own holdings.
func (g *Gateway) accountName() string {
	if g.account == nil {
		return ""
	}
	return g.account.account
}

// lacksAccount returns the refusal for an account that the gateway cannot act for.
func (g *Gateway) lacksAccount() error {
	if g.account == nil {
		return nil
	}
	_, err := g.account.current()
	return err
}

// named is as for a name that a caller has given. It learns of amendments before it believes that it lacks the account.
func (g *Gateway) named(ctx context.Context, account string) (*Gateway, error) {
	if a := g.as(account); a.lacksAccount() == nil {
		return a, nil
	}
	err := g.learnOfAccounts(ctx)
	a := g.as(account)
	if err != nil && g.mayOwn(account) {
		return a, err
	}
	return a, a.lacksAccount()
}

func (g *Gateway) learnOfAccounts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, g.timeout/4)
	defer cancel()
	return g.client.Refresh(ctx)
}

// mayOwn reports whether the gateway has an account's key, and knows only the genesis. That is so if it was started in an outage.
func (g *Gateway) mayOwn(account string) bool {
	if account == "" || g.accounts.readKey == nil || g.client.Network().ConfigVersion > 0 {
		return false
	}
	_, err := g.accounts.readKey(account)
	return err == nil
}

// An accountKey signs with the key that the network lists for an account, while the firm owns that.
type accountKey struct {
	*common
	account string
	last    atomic.Pointer[edsig.Signer]
}

func (k *accountKey) current() (edsig.Signer, error) {
	net := k.client.Network()
	if !k.owns(k.account) {
		return nil, refuse(unknownAccount, "%.70q is no account of %q.", k.account, k.accounts.house.firm.Name())
	}
	member, _ := net.Member(k.account)
	listed := net.Members[member].Key
	if last := k.last.Load(); last != nil && (*last).Public() == listed {
		return *last, nil
	}
	var key edsig.Signer
	err := fs.ErrNotExist
	if k.accounts.readKey != nil {
		key, err = k.accounts.readKey(k.account)
	}
	if err == nil && key.Public() != listed {
		err = errors.New("its file has another key than the network lists")
	}
	if err != nil {
		return nil, refuse(unknownAccount, "The gateway lacks the key of the account %q: %v.", k.account, err)
	}
	k.last.Store(&key)
	return key, nil
}

// Public implements [edsig.Signer].
func (k *accountKey) Public() (none [32]byte) {
	if key, err := k.current(); err == nil {
		return key.Public()
	}
	return none
}

// Sign implements [edsig.Signer]. Its error is no refusal, since an earlier try may have been signed.
func (k *accountKey) Sign(digest [32]byte) (edsig.Signature, error) {
	key, err := k.current()
	if err != nil {
		return edsig.Signature{}, errors.New(err.Error())
	}
	return key.Sign(digest)
}

func accountOf(e *store.Entry) string {
	in, _ := instructionOf(e) // What cannot be read is the firm's own, whose gateway says so.
	return in.GetAccount()
}

// has reports whether an instruction is of this gateway's account.
func (g *Gateway) has(o *order) bool { return o.GetAccount() == g.accountName() }

func lacksItsAccount(o *order) bool {
	r, ok := errors.AsType[*refusal](o.fault)
	return ok && r.reason == unknownAccount
}

// About is [store.Tx.About] for one account.
func (n *names) About(t store.Topic, after uint64) []*store.Entry {
	return slices.DeleteFunc(n.Tx.About(t, after), func(e *store.Entry) bool { return !n.g.has(n.order(e)) })
}

// scoped keeps the tries of each account apart. The firm's own subjects never begin with a quotation mark.
func (g *Gateway) scoped(subject string) string {
	if g.account == nil {
		return subject
	}
	return fmt.Sprintf("%q %s", g.account.account, subject)
}

func errOtherAccount(o *order, firm string) error {
	return refuse(wrongAccount, "The instruction %q is of the account %q.", o.entry.Reference, cmp.Or(o.GetAccount(), firm))
}

// checkAccount refuses a new instruction if a reference would tie it to one of another account. A hold would otherwise miss its trade.
func (n *names) checkAccount(o *order) error {
	firm := n.g.accounts.house.firm.Name()
	if o.target != nil && o.target.own != "" {
		if e := n.Entry(o.target.own); e != nil && !n.g.has(n.order(e)) {
			return errOtherAccount(n.order(e), firm)
		}
	}
	if n.g.account == nil && len(n.g.owned()) == 0 {
		return nil
	}
	for _, e := range n.Tx.About(store.ChangesNaming(o.Reference), 0) {
		c := n.order(e)
		if !n.g.has(c) && !stopsNothing(c.Instruction) && c.target.own != "" && (e.Outcome == provisional || e.Outcome == store.Unknown) {
			return refuse(wrongAccount, "The instruction %q, of the account %q, holds or cancels whatever has this reference.", e.Reference, cmp.Or(c.Account, firm))
		}
	}
	return nil
}

// ownReferenceIn returns the reference, if that is all that a target has.
func ownReferenceIn(t *gw.Target) string {
	if cmp.Or(t.GetTradeDate(), t.GetBuyer(), t.GetSeller(), t.GetTradeId(), t.GetVenue()) != "" {
		return ""
	}
	return t.GetReference()
}

func lacksAnAccount(in *gw.Instruction) bool {
	return in.GetAccount() == "" && ownReferenceIn(store.TargetOf(in)) != ""
}

// fillAccounts gives a change that names only a reference the account of its target. It leaves the firm's own instructions with none.
// It goes by the folder, since a gateway that has just started may have yet to learn that the firm has accounts.
func (g *Gateway) fillAccounts(ctx context.Context, instructions []*gw.Instruction) (err error) {
	if slices.ContainsFunc(instructions, lacksAnAccount) {
		if len(g.owned()) > 0 {
			_ = g.catchUp(ctx) // If the council is away, nothing is answered.
		}
		inCall := map[string]*gw.Instruction{}
		for _, in := range slices.Backward(instructions) {
			inCall[in.Reference] = in
		}
		_, err = store.View(store.AsNoTask(ctx), g.store, func(tx *store.Tx) bool {
			for _, in := range instructions {
				if !lacksAnAccount(in) {
					continue
				}
				target := ownReferenceIn(store.TargetOf(in))
				if e := cmp.Or(tx.Entry(in.Reference), tx.Entry(target)); e != nil {
					in.Account = accountOf(e)
				} else {
					in.Account = inCall[target].GetAccount()
				}
			}
			return true
		})
	}
	for _, in := range instructions {
		if in.Account == g.accounts.house.firm.Name() {
			in.Account = ""
		}
	}
	return err
}

// instructByAccount gives each account its part of a call, side by side.
func (g *Gateway) instructByAccount(ctx context.Context, instructions []*gw.Instruction, sources []string) ([]*order, error) {
	if err := g.fillAccounts(ctx, instructions); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(instructions, func(in *gw.Instruction) bool { return in.Account != "" }) {
		return g.accounts.house.instructOwn(ctx, instructions, sources)
	}
	if slices.ContainsFunc(instructions, func(in *gw.Instruction) bool { return g.as(in.Account).lacksAccount() != nil }) {
		_ = g.learnOfAccounts(ctx) // If that fails, an account that the firm may own is in doubt.
	}
	// The firm's own part includes the accounts that it lacks, whose plans are refusals. So no caller can make a call have many parts.
	places := map[string][]int{}
	for i, in := range instructions {
		var account string
		if places[in.Account] != nil || g.owns(in.Account) || g.mayOwn(in.Account) {
			account = in.Account
		}
		places[account] = append(places[account], i)
	}
	orders, failures := make([]*order, len(instructions)), make(chan error, len(places))
	for account, own := range places {
		go func() {
			part, err := g.as(account).instructOwn(ctx, at(instructions, own), at(sources, own))
			for i, o := range part {
				orders[own[i]] = o
			}
			failures <- err
		}()
	}
	var failure error
	for range places {
		failure = cmp.Or(<-failures, failure)
	}
	if failure != nil {
		return nil, failure
	}
	return orders, nil
}

// at returns the items at some places of a list, or nil if there is no list.
func at[T any](list []T, places []int) (some []T) {
	for i := 0; list != nil && i < len(places); i++ {
		some = append(some, list[places[i]])
	}
	return some
}

// planOwn is plan by the gateway of the instruction's account. It has a fault unless that is this gateway, and can sign.
func (g *Gateway) planOwn(in *gw.Instruction) (plan, error) {
	a := g.as(in.Account)
	p, err := a.plan(in)
	if a.accountName() != g.accountName() {
		err = refuse(unknownAccount, "%.70q was no account of the firm's when this call began.", in.Account)
	}
	return p, cmp.Or(a.lacksAccount(), err)
}

// holder returns the gateway of a read's account. If none is named, that is the account of the instruction with the reference, if any.
func (g *Gateway) holder(ctx context.Context, account, reference string) (*Gateway, error) {
	if reference == "" {
		return g.named(ctx, account)
	}
	if len(g.owned()) > 0 {
		_ = g.catchUp(ctx) // A read may lag.
	}
	e, err := g.entry(ctx, reference)
	if err != nil {
		return nil, err
	}
	if e == nil {
		return g.named(ctx, account)
	}
	o := g.orderOf(e)
	if account != "" && !g.as(account).has(o) {
		return nil, errOtherAccount(o, g.accounts.house.firm.Name())
	}
	return g.named(ctx, o.GetAccount())
}

// watchAccounts runs each account's own upkeep until ctx ends, from when the gateway first has its key.
func (g *Gateway) watchAccounts(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for watched := map[*Gateway]bool{}; ctx.Err() == nil; _ = idle.For(ctx, probeInterval) {
		for _, a := range g.served() {
			if !watched[a] {
				watched[a] = true
				running.Go(func() { a.keepUp(ctx) })
			}
		}
	}
}

// The reasons that concern accounts.
const (
	unknownAccount protocol.Reason = "UNKNOWN_ACCOUNT"
	wrongAccount   protocol.Reason = "WRONG_ACCOUNT"
)
