package statement

import (
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"encoding/xml"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/iso20022"
	"korvane.example/korvane/protocol"
)

// ISO 20022 gives an amount or a quantity 18 digits, and maxAmount is the largest whole number that has no more.
const (
	maxDigits = 18
	maxAmount = 999_999_999_999_999_999
)

// issuer is who issues the proprietary ids and codes.
const issuer = iso20022.Service

const standardSpace, supplementSpace = "urn:iso:std:iso:20022:tech:xsd:", iso20022.SupplementSpace

// An element is one of XML. The zero element stands for one that is left out.
type element struct {
	// path may name several elements, each inside the last, as in "FinInstrmId/ISIN".
	path     string
	attr     []xml.Attr
	text     string
	children []element
}

func leaf(path, text string) element { return element{path: path, text: text} }

func tree(path string, children ...element) element { return element{path: path, children: children} }

// when leaves an element out unless it is wanted.
func when(wanted bool, e element) element {
	if !wanted {
		return element{}
	}
	return e
}

func (e element) with(name, value string) element {
	e.attr = append(e.attr, xml.Attr{Name: xml.Name{Local: name}, Value: value})
	return e
}

// A document is being written. It remembers its first error.
type document struct {
	encoder *xml.Encoder
	open    []string
	err     error
}

// newDocument begins a message, and the element inside it that has all the rest.
func newDocument(w io.Writer, schema, root string) *document {
	return newXML(w).beginDocument(schema, root)
}

func newXML(w io.Writer) *document {
	d := &document{encoder: xml.NewEncoder(w)}
	_, d.err = io.WriteString(w, xml.Header)
	d.encoder.Indent("", "  ")
	return d
}

func (d *document) beginDocument(schema, root string) *document {
	d.begin(tree("Document").with("xmlns", standardSpace+schema))
	d.begin(tree(root))
	return d
}

func (d *document) token(t xml.Token) {
	if d.err == nil {
		d.err = d.encoder.EncodeToken(t)
	}
}

// begin writes an element but for its end, so that more can be added inside it.
func (d *document) begin(e element) {
	names := strings.Split(e.path, "/")
	for i, name := range names {
		start := xml.StartElement{Name: xml.Name{Local: name}}
		if i == len(names)-1 {
			start.Attr = e.attr
		}
		d.token(start)
	}
	d.open = append(d.open, names...)
	d.token(xml.CharData(e.text))
	d.add(e.children...)
}

func (d *document) add(elements ...element) {
	for _, e := range elements {
		if depth := len(d.open); e.path != "" {
			d.begin(e)
			d.endTo(depth)
		}
	}
}

func (d *document) endTo(depth int) {
	for _, name := range slices.Backward(d.open[depth:]) {
		d.token(xml.EndElement{Name: xml.Name{Local: name}})
	}
	d.open = d.open[:depth]
}

// finish adds the last elements, and ends all that are open.
func (d *document) finish(elements ...element) error {
	d.add(elements...)
	d.endTo(0)
	d.token(xml.CharData("\n"))
	if d.err != nil {
		return d.err
	}
	return d.encoder.Close()
}

// digest returns 32 characters that stand for something too long for a reference.
func digest(data []byte) string {
	hash := sha256.Sum256(data)
	return base32.StdEncoding.EncodeToString(hash[:20])
}

// Reference returns what stands for a trade in messages, the same for both its parties.
func Reference(id *protocol.Identity) string { return digest(id.Append(nil)) }

// obligationReference returns the trade's reference, with a number after it for a part of a shaped trade. That makes 35 characters.
func obligationReference(o *client.Outcome) string {
	if o.PartOf.Part == 0 {
		return Reference(&o.Identity)
	}
	return fmt.Sprintf("%s-%02d", Reference(new(o.Trade())), o.PartOf.Part)
}

// fits reports whether a name can stand, unchanged, in a field of so many characters.
func fits(name string, characters int) bool {
	return utf8.RuneCountInString(name) <= characters && !strings.ContainsAny(name, "\ufffe\uffff")
}

func (s *Statement) safekeepingID() string {
	return accountID(cmp.Or(s.Safekeeping[s.Source.Name()], s.Source.Name()))
}

// accountID returns a member's name, or its digest if that is too long for the id of an account.
func accountID(member string) string {
	if fits(member, 34) {
		return member
	}
	return digest([]byte(member))
}

func partyID(path, member string) element {
	return tree(path+"/PrtryId", leaf("Id", accountID(member)), leaf("Issr", issuer))
}

// id returns the id of one of the statement's messages or entries. It is the same whenever that is written.
func (s *Statement) id(what ...any) string {
	return digest(fmt.Appendf(nil, "%x %q %#v", s.Network.ID, s.Source.Name(), what))
}

// timestamp is empty for a time that a ledger has lost.
func timestamp(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format("2006-01-02T15:04:05.000Z")
}

// dateOf returns the date of a cycle's time. If that is lost, it is the day to which the cycle belongs.
func (s *Statement) dateOf(cycle uint64, t time.Time) string {
	if t.IsZero() {
		t = s.Network.Day(cycle).Midnight()
	}
	return t.UTC().Format(time.DateOnly)
}

// asOf gives a cycle's time, or only its date if that is lost.
func (s *Statement) asOf(path string, cycle uint64, t time.Time) element {
	if t.IsZero() {
		return leaf(path+"/Dt", s.dateOf(cycle, t))
	}
	return leaf(path+"/DtTm", timestamp(t))
}

// cutoff is only for when settlement was intended. For when it happened, see finalAt.
func (s *Statement) cutoff(cycle uint64) string { return timestamp(s.Network.Cutoff(cycle)) }

func (s *Statement) money(path string, minorUnits uint64) element {
	currency := s.Network.Currency
	return leaf(path, currency.Decimal(new(big.Int).SetUint64(minorUnits))).with("Ccy", currency.Code)
}

func side(credit bool) element {
	if credit {
		return leaf("CdtDbtInd", "CRDT")
	}
	return leaf("CdtDbtInd", "DBIT")
}

func direction(receives bool) element {
	if receives {
		return leaf("SctiesMvmntTp", "RECE")
	}
	return leaf("SctiesMvmntTp", "DELI")
}

// value returns an amount of cash, or the face amount of some units of a security, in the currency's major units.
// It is exact, and may have 38 digits.
func (s *Statement) value(asset string, amount int64) string {
	minorUnits := big.NewInt(amount)
	if asset != protocol.CashName {
		minorUnits.Mul(minorUnits, new(big.Int).SetUint64(s.Network.FaceValue(asset)))
	}
	return s.Network.Currency.Decimal(minorUnits)
}

// quantity gives some units of a security as their face amount. If that has more digits than
// the standard allows, it gives the number of units, and 19 digits of those as units of a token.
func (s *Statement) quantity(path, isin string, units uint64) element {
	face := s.value(isin, int64(units))
	whole, fraction, _ := strings.Cut(face, ".")
	switch {
	case len(whole)+len(strings.TrimRight(fraction, "0")) <= maxDigits:
		return leaf(path+"/FaceAmt", face)
	case units > maxAmount:
		return leaf(path+"/DgtlTknUnit", number(units))
	}
	return leaf(path+"/Unit", number(units))
}

// exactQuantity is what a supplement says of some units of a security.
func (s *Statement) exactQuantity(isin string, units uint64) element {
	return tree("Quantity", leaf("Units", number(units)), leaf("FaceAmount", s.value(isin, int64(units))).with("Ccy", s.Network.Currency.Code))
}

// supplement holds, exactly, what the standard's fields cannot.
func supplement(name string, children ...element) element {
	return tree("SplmtryData/Envlp/"+name, children...).with("xmlns", supplementSpace)
}

var onlyPage = tree("Pgntn", leaf("PgNb", "1"), leaf("LastPgInd", "true"))

// securityID names a security. A genesis that was not made by korvane genesis may list one under a name that is no ISIN.
func securityID(name string) element {
	if protocol.IsISIN(name) {
		return leaf("FinInstrmId/ISIN", name)
	}
	return tree("FinInstrmId", tree("OthrId", leaf("Id", accountID(name)), leaf("Tp/Prtry", issuer)), leaf("Desc", name))
}
