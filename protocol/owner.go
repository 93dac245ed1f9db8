package protocol

import (
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

// A client account is a member that has an owner. It has its own key and holdings, so that its assets can settle nobody
// else's trade. A firm is a member without an owner, together with its accounts. Limits and portions are counted by firm.

// MaxClientAccounts is how many accounts a firm can own. Netting's defences count members, so they need this bound.
const MaxClientAccounts = 16

// ownership says which members are accounts. It is empty in the genesis.
type ownership struct {
	// firms has each member's firm, up to the last member that has ever been an account.
	firms []Member
	// families has, for each firm that has accounts, itself and then those.
	families     versionedMap[Member, []Member]
	accountCount int
}

// Firm returns the owner of an account, and any other member itself.
func (n *Network) Firm(m Member) Member {
	if int(m) < len(n.firms) {
		return n.firms[m]
	}
	return m
}

// FirmNamed is Firm for a name. It returns a name that is no member's as it is.
func (n *Network) FirmNamed(name string) string {
	if n.accountCount == 0 {
		return name
	}
	if m, ok := n.Member(name); ok {
		return n.MemberName(n.Firm(m))
	}
	return name
}

// AccountsOf returns the accounts that a member owns, in the order in which it got them. The caller must not modify them.
func (n *Network) AccountsOf(owner Member) []Member {
	if family := n.families.entries[owner]; len(family) > 0 {
		return family[1:]
	}
	return nil
}

// AccountsNamed is AccountsOf by name.
func (n *Network) AccountsNamed(owner string) (accounts []string) {
	if m, ok := n.Member(owner); ok {
		for _, account := range n.AccountsOf(m) {
			accounts = append(accounts, n.MemberName(account))
		}
	}
	return accounts
}

// Firms counts the members that have no owner.
func (n *Network) Firms() int { return len(n.Members) - n.accountCount }

// SumOverFirm adds up a count over a member's firm and all the firm's accounts. It suits what outlasts a cycle, since that then moves with its account.
func (n *Network) SumOverFirm(m Member, count func(Member) int64) (sum int64) {
	family := n.families.entries[n.Firm(m)]
	if len(family) == 0 {
		return count(m)
	}
	for _, member := range family {
		sum += count(member)
	}
	return sum
}

// SetOwner makes a member a firm's account, or with no Owner a firm of its own. An account that leaves
// a firm needs a new key earlier in the same motion, since that firm has the old one.
type SetOwner struct{ Account, Owner string }

// Append implements Change.
func (c SetOwner) Append(b []byte) []byte {
	return appendFramed(b, tagSetOwner, wire.AppendBytes(wire.AppendBytes(nil, c.Account), c.Owner))
}

func readSetOwner(r *wire.Reader) SetOwner {
	return SetOwner{
		Account: r.Text(),
		Owner:   r.Text(),
	}
}

// String implements Change.
func (c SetOwner) String() string {
	if c.Owner == "" {
		return fmt.Sprintf("Make the account %+q a member in its own right, with its own limits.", c.Account)
	}
	return fmt.Sprintf("Make %+q an account of the firm %+q, whose limits it then shares, and whose suspension stops it.", c.Account, c.Owner)
}

func (c SetOwner) check() error {
	if c.Owner == c.Account {
		return fmt.Errorf("%+q cannot own itself", c.Account)
	}
	if c.Owner != "" && !validName(c.Owner) {
		return checkName(c.Owner)
	}
	return checkName(c.Account)
}

func (c SetOwner) apply(n *Network) error {
	account, ok := n.Member(c.Account)
	if !ok {
		return fmt.Errorf("%+q is no member: admit it first", c.Account)
	}
	firm, former := account, n.Firm(account)
	if c.Owner != "" {
		firm, ok = n.Member(c.Owner)
	}
	switch {
	case !ok:
		return fmt.Errorf("%+q is no member", c.Owner)
	case firm == former:
		return fmt.Errorf("the owner of %+q would not change", c.Account)
	case len(n.AccountsOf(account)) > 0:
		return fmt.Errorf("%+q has accounts, and so cannot be one", c.Account)
	case former != account && !n.KeyReplaced(account, n.ConfigVersion-1):
		return fmt.Errorf("%+q has the key of %+q: replace that earlier in the same motion", n.MemberName(former), c.Account)
	case firm == account:
	case n.Firm(firm) != firm:
		return fmt.Errorf("%+q is an account, and so cannot own one", c.Owner)
	case n.Suspended(firm):
		return fmt.Errorf("%+q is suspended", c.Owner)
	case len(n.AccountsOf(firm)) >= MaxClientAccounts:
		return fmt.Errorf("%+q has %d accounts, which is the most", c.Owner, MaxClientAccounts)
	}
	n.setFirm(account, firm)
	return nil
}

func (n *Network) setFirm(account, firm Member) {
	if former := n.Firm(account); former != account {
		n.families.set(n.ConfigVersion, former, slices.DeleteFunc(slices.Clone(n.families.entries[former]), func(m Member) bool { return m == account }))
		n.accountCount--
	} else {
		n.extraWeight -= n.Weight(account) - 1
		n.weights.remove(n.ConfigVersion, account)
		n.families.remove(n.ConfigVersion, account)
	}
	if firm != account {
		n.families.set(n.ConfigVersion, firm, slices.Concat([]Member{firm}, n.AccountsOf(firm), []Member{account}))
		n.accountCount++
	}
	n.firms = slices.Clone(n.firms)
	for len(n.firms) <= int(account) {
		n.firms = append(n.firms, Member(len(n.firms)))
	}
	n.firms[account] = firm
	n.reviewSuspension(account)
}

// setSuspended suspends or reinstates a member, and so its accounts.
func (n *Network) setSuspended(m Member, suspended bool) {
	covered := append([]Member{m}, n.AccountsOf(m)...)
	n.suspendedByName.set(n.ConfigVersion, m, suspended)
	if suspended {
		n.suspensions.set(n.ConfigVersion, n.ConfigVersion, append(covered, n.suspensions.entries[n.ConfigVersion]...))
	}
	for _, member := range covered {
		n.reviewSuspension(member)
	}
}

func (n *Network) reviewSuspension(m Member) {
	if n.suspendedByName.entries[m] || n.suspendedByName.entries[n.Firm(m)] {
		n.suspended.set(n.ConfigVersion, m, true)
	} else {
		n.suspended.remove(n.ConfigVersion, m)
	}
}

// SuspendedBy returns the members that an amendment suspended, with the accounts that they had then. The caller must not modify them.
func (n *Network) SuspendedBy(a Amendment) []Member { return n.suspensions.entries[a.ConfigVersion] }
