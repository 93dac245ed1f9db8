package main

// This file says which reason each row has earned, by the lists of checks in spec/.

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	pb "korvane.example/korvane/api/korvane/v1"
)

// unless returns the reason if the check has failed. With cmp.Or, a list of these gives the first that fails.
func unless(ok bool, reason string) string {
	if ok {
		return ""
	}
	return reason
}

func checkName(s string) string {
	return unless(len(s) >= 1 && len(s) <= 64 && utf8.ValidString(s) && !strings.ContainsFunc(s, unicode.IsControl), "BAD_ID")
}

func checkAmount(n uint64) string { return unless(n >= 1 && n <= maxAmount, "BAD_AMOUNT") }

func (ed *configVersion) checkMember(name string) string {
	return unless(slices.Contains(ed.members, name), "UNKNOWN_MEMBER")
}

var isinForm = regexp.MustCompile(`^[A-Z]{2}[A-Z0-9]{9}[0-9]$`)

// withCheckDigit completes an ISIN, by ISO 6166.
func withCheckDigit(body string) string {
	digits := ""
	for _, c := range body {
		digits += fmt.Sprint(strings.IndexRune("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ", c))
	}
	sum := 0
	for i := range len(digits) {
		d := int(digits[len(digits)-1-i]-'0') * (2 - i%2)
		sum += d/10 + d%10
	}
	return body + fmt.Sprint((10-sum%10)%10)
}

func (ed *configVersion) checkAsset(name string) string {
	if name == cash || slices.Contains(ed.securities, name) {
		return ""
	}
	if isinForm.MatchString(name) && withCheckDigit(name[:11]) == name {
		return "UNKNOWN_SECURITY"
	}
	return "BAD_ISIN"
}

func checkPresent(signature []byte) string {
	return unless(len(signature) > 0 && !bytes.Equal(signature, make([]byte, 64)), "MISSING_SIGNATURE")
}

// checkKeys says whether signatures are good in a configuration version, were good in an earlier one, or neither.
func (n *network) checkKeys(ed *configVersion, good func(*configVersion) bool) string {
	if good(ed) {
		return ""
	}
	if slices.ContainsFunc(n.configVersions[:ed.number], good) {
		return "KEY_REPLACED"
	}
	return "BAD_SIGNATURE"
}

func (n *network) checkSigned(ed *configVersion, signer string, group int, digest hash, signature []byte) string {
	return cmp.Or(checkPresent(signature), n.checkKeys(ed, func(ed *configVersion) bool { return n.verify(n.key(ed, signer, group), digest, signature) }))
}

func dateOf(t time.Time) uint32 {
	y, m, d := t.UTC().Date()
	return uint32(y*10000 + int(m)*100 + d)
}

func (ed *configVersion) checkIdentity(o *pb.Identity) string {
	day := timeOf(o.TradeDate)
	return cmp.Or(
		unless(pairIDForm.MatchString(o.TradeId), checkName(o.TradeId)),
		unless(dateOf(day) == o.TradeDate && day.Year() >= 1970 && day.Year() <= 9999, "BAD_TRADE_DATE"),
		ed.checkMember(o.Buyer), ed.checkMember(o.Seller),
		unless(o.Buyer != o.Seller, "SAME_PARTY"),
		unless(o.Venue == "", ed.checkVenue(o.Venue)))
}

func (ed *configVersion) checkTerms(o *pb.Obligation) string {
	return cmp.Or(
		ed.checkIdentity(identityOf(o).message()),
		unless(o.Isin != cash, "BAD_ISIN"), ed.checkAsset(o.Isin),
		checkAmounts(o),
		unless(o.Shape == 0 || !hasClose(o) && divide(o) != nil, "BAD_SHAPE"),
		checkTiming(o))
}

func (n *network) checkObligation(ed *configVersion, o *pb.Obligation) string {
	digest := n.obligationDigest(o)
	return cmp.Or(
		ed.checkTerms(o), n.checkKindInForce(ed, o),
		checkPresent(o.BuyerSignature), checkPresent(o.SellerSignature),
		n.checkKeys(ed, func(ed *configVersion) bool {
			return n.verify(ed.keys[o.Buyer], digest, o.BuyerSignature) && n.verify(ed.keys[o.Seller], digest, o.SellerSignature)
		}))
}

func (n *network) checkTransaction(ed *configVersion, o *pb.Order, ledger int) string {
	transfer := o.Kind == pb.Order_KIND_TRANSFER
	reason := cmp.Or(
		unless(o.Kind >= 1 && o.Kind <= 3 && len(o.Postings) > 0 && (transfer || o.From == ""), "MALFORMED"),
		unless(len(o.Postings) <= 1024, "TOO_LARGE"),
		checkName(o.Id),
		unless(!transfer, ed.checkMember(o.From)))
	for _, p := range o.Postings {
		reason = cmp.Or(reason, ed.checkMember(p.Member), ed.checkAsset(p.Asset), checkAmount(p.Amount),
			unless(ledgerOf(p.Asset) == ledger, "WRONG_LEDGER"), unless(p.Member != o.From, "SAME_PARTY"))
	}
	return cmp.Or(reason, n.checkSigned(ed, o.From, ledger, n.transactionDigest(o, ledger), o.Signature))
}

// ends reports whether a request is a draw or a release.
func ends(q *pb.ReservationRequest) bool { return q.Action >= pb.ReservationRequest_ACTION_DRAW }

func signerOf(q *pb.ReservationRequest) string {
	if ends(q) {
		return q.Beneficiary
	}
	return q.Member
}

func (n *network) checkRequest(ed *configVersion, q *pb.ReservationRequest) string {
	return cmp.Or(
		unless(q.Action >= 1 && q.Action <= 6 && (ends(q) || q.Reservation == ""), "MALFORMED"),
		checkName(q.Id), unless(!ends(q), checkName(q.Reservation)),
		ed.checkMember(q.Member), ed.checkMember(q.Beneficiary),
		ed.checkAsset(q.Asset), checkAmount(q.Amount), unless(!isPart(q) || n.protocolVersion(ed.since) >= 4, "PART_NOT_IN_FORCE"),
		n.checkSigned(ed, signerOf(q), council, n.requestDigest(q), q.Signature))
}

// atTheDoor reports whether a reason says that a row is wrong in itself.
func atTheDoor(reason string) bool {
	return slices.Contains([]string{
		"MALFORMED", "TOO_LARGE", "BAD_ID", "BAD_TRADE_DATE", "UNKNOWN_MEMBER", "SAME_PARTY", "BAD_ISIN", "UNKNOWN_SECURITY",
		"WRONG_LEDGER", "BAD_AMOUNT", "BAD_KIND", "KIND_NOT_IN_FORCE", "PART_NOT_IN_FORCE", "BAD_SHAPE", "MISSING_SIGNATURE", "BAD_SIGNATURE", "UNKNOWN_VENUE",
		"BAD_SETTLEMENT_DATE", "BAD_LAST_DAY", "BAD_ACCEPT_BY", "BAD_CLOSE_TIME", "BAD_CLOSE_LAST_DAY", "BAD_CLOSE_CASH", "BAD_SIDE", "BAD_TOLERANCE", "BAD_MODIFICATION",
	}, reason)
}

// dated reports whether a reason is one that a later configuration version may not give.
func dated(reason string) bool {
	return reason == "UNKNOWN_MEMBER" || reason == "UNKNOWN_SECURITY" || reason == "BAD_SIGNATURE" || reason == "UNKNOWN_VENUE" || reason == "KIND_NOT_IN_FORCE" || reason == "PART_NOT_IN_FORCE"
}

// The rest is the table of suspension and delisting in docs/operators/GOVERNANCE.md.

func isBar(reason string) bool {
	return reason == "MEMBER_SUSPENDED" || reason == "SECURITY_DELISTED" || reason == "VENUE_SUSPENDED"
}

func (ed *configVersion) bars(asset string, parties ...string) string {
	return cmp.Or(unless(!slices.ContainsFunc(parties, func(p string) bool { return ed.barred[p] }), "MEMBER_SUSPENDED"), unless(!ed.barred[asset], "SECURITY_DELISTED"))
}

func (ed *configVersion) barsObligation(o *pb.Obligation) string {
	return cmp.Or(ed.bars(movedSecurity(o), o.Buyer, o.Seller), unless(!ed.barred[o.Venue], "VENUE_SUSPENDED"))
}

// barsRow is barsObligation for a row that may be a cancellation. From version 3 that is barred only if both its parties are. Any other must also name open days.
func (n *network) barsRow(ed *configVersion, o *pb.Obligation, cancels bool) string {
	bar := unless(cancels && n.protocolVersion(ed.since) >= 3 && !(ed.barred[o.Buyer] && ed.barred[o.Seller]), ed.barsObligation(o))
	return cmp.Or(bar, unless(cancels, ed.closedTo(o)))
}

// strikesVenue reports whether a venue is suspended, or was by this version's motion, even if that also reinstated it.
func (ed *configVersion) strikesVenue(venue string) bool {
	return ed.barred[venue] || slices.ContainsFunc(ed.motion.changes, func(c change) bool { return c.kind == suspendVenue && c.name == venue })
}

func (ed *configVersion) barsTransaction(o *pb.Order) string {
	reason := ed.bars(cash, o.From)
	for _, p := range o.Postings {
		reason = cmp.Or(reason, unless(o.Kind != pb.Order_KIND_MINT, ed.bars(p.Asset)))
	}
	return reason
}

func (ed *configVersion) barsRequest(q *pb.ReservationRequest) string {
	if ends(q) {
		return unless(!isDraw(q), ed.bars(cash, q.Beneficiary))
	}
	return ed.bars(q.Asset, q.Member, q.Beneficiary)
}
