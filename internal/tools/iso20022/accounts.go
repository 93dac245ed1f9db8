package iso20022

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// A BIC or an LEI names a firm, and so fits any of its client accounts. A safekeeping or cash account names exactly one member.

// safekeepingPrefix begins the entries of a [Directory] that are known to be safekeeping accounts.
const safekeepingPrefix = "SfkpgAcct/"

// Safekeeping returns the entry by which a [Directory] says that an id is a safekeeping account.
func Safekeeping(id string) string { return safekeepingPrefix + id }

// SafekeepingIDs returns the first of those for each member that has one, given the ids in the order in which they were listed.
func (d Directory) SafekeepingIDs(listed []string) map[string]string {
	ids := map[string]string{}
	for _, entry := range slices.Backward(listed) {
		if id, marked := strings.CutPrefix(entry, safekeepingPrefix); marked {
			ids[d[entry]] = id
		}
	}
	return ids
}

var leiOrIBAN = regexp.MustCompile(`^([A-Z0-9]{18}[0-9]{2}|[A-Z]{2}[0-9]{2}[A-Z0-9]{11,30})$`)

// rivalOf returns another id that may be a safekeeping account of the same member, unless this one is known to be meant.
func (d Directory) rivalOf(id, member string) string {
	if id == member || d[Safekeeping(id)] == member {
		return ""
	}
	var rivals []string
	for other, owner := range d {
		if owner != member || other == id || other == member {
			continue
		}
		if account, marked := strings.CutPrefix(other, safekeepingPrefix); marked || !couldBeRegistered(other) && !leiOrIBAN.MatchString(other) && !strings.Contains(other, "/") {
			rivals = append(rivals, account)
		}
	}
	if rivals == nil {
		return ""
	}
	return slices.Min(rivals)
}

// A party is the member that an element names. It is exact if an account says so, and not just a firm's id.
type party struct {
	name  string
	exact bool
}

// fits reports whether a party is a member, or that member's firm named as a whole.
func (r *reading) fits(p party, member string) bool {
	return p.name == member || !p.exact && p.name == r.Network.FirmNamed(member)
}

// own returns the member whose instruction it is.
func (r *reading) own() string { return cmp.Or(r.Account, r.Member) }

// isOwn reports whether a member is the reader's, or one of its accounts.
func (r *reading) isOwn(member string) bool {
	return member == r.Member || r.Network.FirmNamed(member) == r.Member
}

// checkSafekeeping refuses one of the firm's own safekeeping accounts if the directory would pool it with another.
func (r *reading) checkSafekeeping(element *node, id, member string) {
	if rival := r.Directory.rivalOf(id, member); rival != "" && r.isOwn(member) {
		r.refuse(element, "SAFE", "%.40q and %.40q both stand for %q, whose assets are one pool: give a client an account of its own, or confirm this one with korvane gateway party --safekeeping", id, rival, member)
	}
}

// checkClient refuses a later party of a chain that is one of the first's client accounts, since another's assets would settle the trade.
func (r *reading) checkClient(client *node, first string) {
	for _, path := range identifiers {
		element := client.find(path)
		if element == nil {
			continue
		}
		account := r.lookUpAt(element, element.take())
		if firm := r.Network.FirmNamed(account); account != first && firm != account && firm == r.Network.FirmNamed(first) {
			r.refuse(element, "SAFE", "it is the client account %q, but the trade would settle in %q: name the client's safekeeping account", account, first)
		}
	}
}

func (r *reading) lookUpAt(element *node, id string) string {
	if member := r.Directory[Safekeeping(id)]; member != "" && element.parent.Name.Local == "SfkpgAcct" {
		return member
	}
	return r.lookUp(id)
}
