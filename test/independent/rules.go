package main

// This file says which reason each row has earned, by the lists of checks in docs/PROTOCOL.md.

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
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

func (n *network) checkMember(name string) string {
	_, ok := n.member[name]
	return unless(ok, "UNKNOWN_MEMBER")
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

func (n *network) checkAsset(name string) string {
	if _, ok := n.asset[name]; ok {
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

func (n *network) checkSigned(signer string, group int, digest hash, signature []byte) string {
	return cmp.Or(checkPresent(signature), unless(n.verify(n.key(signer, group), digest, signature), "BAD_SIGNATURE"))
}

func dateOf(t time.Time) uint32 {
	y, m, d := t.UTC().Date()
	return uint32(y*10000 + int(m)*100 + d)
}

func (n *network) checkObligation(o *pb.Obligation) string {
	day := time.Date(int(o.TradeDate/10000), time.Month(o.TradeDate/100%100), int(o.TradeDate%100), 0, 0, 0, 0, time.UTC)
	digest := n.obligationDigest(o)
	return cmp.Or(
		checkName(o.TradeId),
		unless(dateOf(day) == o.TradeDate && day.Year() >= 1970 && day.Year() <= 9999, "BAD_TRADE_DATE"),
		n.checkMember(o.Buyer), n.checkMember(o.Seller),
		unless(o.Buyer != o.Seller, "SAME_PARTY"),
		unless(o.Isin != cash, "BAD_ISIN"), n.checkAsset(o.Isin),
		checkAmount(o.Quantity), checkAmount(o.Cash),
		checkPresent(o.BuyerSignature), checkPresent(o.SellerSignature),
		n.checkSigned(o.Buyer, council, digest, o.BuyerSignature),
		n.checkSigned(o.Seller, council, digest, o.SellerSignature))
}

func (n *network) checkOrder(o *pb.Order, ledger int) string {
	transfer := o.Kind == pb.Order_KIND_TRANSFER
	reason := cmp.Or(
		unless(o.Kind >= 1 && o.Kind <= 3 && len(o.Postings) > 0 && (transfer || o.From == ""), "MALFORMED"),
		unless(len(o.Postings) <= 1024, "TOO_LARGE"),
		checkName(o.Id),
		unless(!transfer, n.checkMember(o.From)))
	for _, p := range o.Postings {
		reason = cmp.Or(reason, n.checkMember(p.Member), n.checkAsset(p.Asset), checkAmount(p.Amount),
			unless(ledgerOf(p.Asset) == ledger, "WRONG_LEDGER"), unless(p.Member != o.From, "SAME_PARTY"))
	}
	return cmp.Or(reason, n.checkSigned(o.From, ledger, n.orderDigest(o, ledger), o.Signature))
}

// ends reports whether a request is a draw or a release.
func ends(q *pb.ReservationRequest) bool { return q.Action >= pb.ReservationRequest_ACTION_DRAW }

func signerOf(q *pb.ReservationRequest) string {
	if ends(q) {
		return q.Beneficiary
	}
	return q.Member
}

func (n *network) checkRequest(q *pb.ReservationRequest) string {
	return cmp.Or(
		unless(q.Action >= 1 && q.Action <= 4 && (ends(q) || q.Reservation == ""), "MALFORMED"),
		checkName(q.Id), unless(!ends(q), checkName(q.Reservation)),
		n.checkMember(q.Member), n.checkMember(q.Beneficiary),
		n.checkAsset(q.Asset), checkAmount(q.Amount),
		n.checkSigned(signerOf(q), council, n.requestDigest(q), q.Signature))
}
