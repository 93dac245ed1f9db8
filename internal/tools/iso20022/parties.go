package iso20022

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/language"
)

// Service is the name by which messages know the clearing service, as their depository and as the issuer of members' names.
const Service = "KORVANE"

// A Directory says whose each BIC, LEI and account number is: a member's, or the [Service]'s. The network knows only names,
// so each firm keeps its own. A member's name needs no entry.
type Directory map[string]string

var bic = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$`)

// Spellings returns both ways to write the BIC of a head office, and the one way to write any other id.
func Spellings(id string) []string {
	if !bic.MatchString(id) || len(id) > 8 && id[8:] != "XXX" {
		return []string{id}
	}
	return []string{id[:8], id[:8] + "XXX"}
}

// Check refuses a directory that gives the two spellings of one BIC to different owners.
func (d Directory) Check() error {
	for _, id := range slices.Sorted(maps.Keys(d)) {
		for _, other := range Spellings(id) {
			if owner, listed := d[other]; listed && owner != d[id] {
				return fmt.Errorf("%s and %s are one BIC, but stand for %q and %q", id, other, d[id], owner)
			}
		}
	}
	return nil
}

// BICs returns the first BIC of each owner that has one, given the ids in the order in which they were listed.
func (d Directory) BICs(listed []string) map[string]string {
	bics := map[string]string{}
	for _, id := range slices.Backward(listed) {
		if couldBeRegistered(id) {
			bics[d[id]] = id
		}
	}
	return bics
}

// couldBeRegistered tells a BIC from an account number of the same length: it begins with four letters and a country.
func couldBeRegistered(id string) bool {
	if !bic.MatchString(id) || strings.ContainsAny(id[:4], "0123456789") {
		return false
	}
	region, err := language.ParseRegion(id[4:6])
	return err == nil && region.IsCountry() && region.ISO3() != "ZZZ" // That leaves out codes which are only reserved, such as UN.
}

// identifiers are the places in which the standard names a party or one of its accounts.
var identifiers = []string{
	"Id/AnyBIC", "Id/BICFI", "Id/PrtryId/Id", "LEI", "SfkpgAcct/Id", "CshAcct/IBAN", "CshAcct/Prtry", "SfkpgPlcFrmt/TpAndId/Id",
	"FIId/FinInstnId/BICFI", "FIId/FinInstnId/LEI", "FIId/FinInstnId/Othr/Id",
	"OrgId/Id/OrgId/AnyBIC", "OrgId/Id/OrgId/LEI", "OrgId/Id/OrgId/Othr/Id",
}

// freeForms are those of the places whose ids may be of any kind, so that nothing tells a member's name from another's account number.
var freeForms = []string{"PrtryId", "SfkpgAcct", "CshAcct", "Othr"}

// owner returns whom an element names, or nothing if it names nobody. All its ids must be known, and must agree.
func (r *reading) owner(ids *node, code string) (named party) {
	for _, path := range identifiers {
		element := ids.find(path)
		if element == nil {
			continue
		}
		id := r.qualified(element)
		_, isMember := r.Network.Member(id)
		kind := element.parent.Name.Local
		p := party{name: r.lookUpAt(element, id), exact: kind == "SfkpgAcct" || kind == "CshAcct"}
		switch owner := p.name; {
		case isMember && owner != id && slices.Contains(freeForms, kind):
			r.refuse(element, code, "%.40q is a member's name, but the directory gives it to %q", id, owner)
		case owner == "":
			r.refuse(element, code, "%.40q is neither a member's name nor in the directory", id)
		case named.name != "" && !r.fits(named, owner) && !r.fits(p, named.name):
			r.refuse(element, code, "%.40q belongs to %q, and not to %q", id, owner, named.name)
		default:
			if p.exact || !r.fits(p, named.name) {
				named = p
			}
			if kind == "SfkpgAcct" {
				r.checkSafekeeping(element, id, owner)
			}
			if strings.Contains(element.Name.Local, "BIC") && bic.MatchString(id) && r.BICs[owner] == "" {
				r.BICs[owner] = id
			}
		}
	}
	r.note(ids, "Id/PrtryId/SchmeNm", "Id/NmAndAdr", "SfkpgAcct/Nm", "SfkpgPlcFrmt/TpAndId/SfkpgPlcTp", "PrcgId", "PrcgDt",
		"AddtlInf/PtyCtctDtls", "FIId/FinInstnId/Nm", "OrgId/Nm")
	return named
}

// qualified returns an element's id. One that a third party has issued is known only as ISSUER/ID, since its numbers are not the directory's.
func (r *reading) qualified(element *node) string {
	id := element.take()
	if element.parent.Name.Local != "PrtryId" {
		return id
	}
	issuer := element.parent.find("Issr").take()
	if by := r.lookUp(issuer); issuer == "" || by == Service || by == r.Member || by != "" && by == r.lookUp(id) {
		return id
	}
	return issuer + "/" + id
}

func (r *reading) lookUp(id string) string {
	all := Spellings(id)
	for _, spelling := range all {
		if owner, listed := r.Directory[spelling]; listed {
			return owner
		}
	}
	for _, spelling := range slices.Insert(all, 0, id) {
		if _, isMember := r.Network.Member(spelling); isMember || spelling == Service {
			return spelling
		}
	}
	return ""
}

// expect refuses a party that is there, and is not the one wanted.
func (r *reading) expect(ids *node, wanted, code string) {
	if ids != nil && !r.fits(r.owner(ids, code), wanted) {
		r.refuse(ids, code, "it must be %q, by a BIC, an LEI or its name", wanted)
	}
}

// chain returns the member in a chain of settlement parties, which is its first. The later ones are that member's clients.
func (r *reading) chain(parties *node) party {
	r.expect(parties.find("Dpstry"), Service, "DEPT")
	r.note(parties, "Pty2", "Pty3", "Pty4", "Pty5")
	first := parties.find("Pty1")
	p := r.owner(first, "ICAG")
	if _, isMember := r.Network.Member(p.name); first != nil && !isMember {
		r.refuse(first, "ICAG", "it must be a member, by a BIC, an LEI or its name")
	}
	return p
}

// counterparty checks every party and account that an instruction names, and returns the other member.
func (r *reading) counterparty(root *node, receives bool) string {
	own, other := "DlvrgSttlmPties", "RcvgSttlmPties"
	if receives {
		own, other = other, own
	}
	agent := r.chain(root.find(own))
	if r.isOwn(agent.name) && (agent.exact || agent.name != r.Member) {
		r.Account = agent.name
	} else if agent.name != "" && !r.fits(agent, r.Member) {
		r.refuse(root.find(own+"/Pty1"), "ICAG", "it is %q, but this instruction would be signed by %q", agent.name, r.Member)
	}
	first := r.require(root, other+"/Pty1", "ICAG")
	name := r.chain(root.find(other)).name

	accounts := root.find("QtyAndAcctDtls")
	r.ownAccount(accounts)
	if name == r.own() {
		r.refuse(first, "ICAG", "a member cannot trade with itself")
	}
	r.checkClient(root.find(own+"/Pty2"), r.own())
	r.checkClient(root.find(other+"/Pty2"), name)
	r.expect(accounts.find("SfkpgPlc"), Service, "INPS")
	payer, payee := name, r.own()
	if receives {
		payer, payee = payee, payer
	}
	r.expect(root.find("CshPties/Dbtr"), payer, "CASH")
	r.expect(root.find("CshPties/Cdtr"), payee, "CASH")
	return name
}

// ownAccount reads the account and its owner that an element names.
func (r *reading) ownAccount(accounts *node) {
	switch owner := r.owner(accounts, "SAFE").name; {
	case owner == "":
	case r.isOwn(owner) && (r.Account == "" || r.Account == owner):
		r.Account = owner
	default:
		r.refuse(accounts, "SAFE", "the account belongs to %q, and not to %q", owner, r.own())
	}
	r.expect(accounts.find("AcctOwnr"), r.own(), "SAFE")
}

// header reads a head.001.
func (r *reading) header(h, document *node) {
	r.MessageID = r.require(h, "BizMsgIdr", "OTHR").take()
	r.expect(r.require(h, "Fr", "OTHR"), r.Member, "OTHR")
	r.expect(r.require(h, "To", "DEPT"), Service, "DEPT")
	r.oneOf(r.require(h, "MsgDefIdr", "OTHR"), "OTHR", strings.TrimPrefix(document.Name.Space, namespace))
	// A duplicate is a retry. A copy is for information, and must not be carried out.
	r.oneOf(h.find("CpyDplct"), "OTHR", "DUPL")
	r.note(h, "CharSet", "BizSvc", "MktPrctc", "CreDt", "BizPrcgDt", "PssblDplct", "Prty", "Rltd")
}
