package iso20022

import (
	"compress/gzip"
	_ "embed"
	"errors"
	"io"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

//go:embed testdata/receive.xml
var sample string

const bond, inside = "XS0000000009", "/Message/Document/SctiesSttlmTxInstr/"

var reader = Reader{
	Network: cast.New(func(g *protocol.Genesis) {
		g.Securities = []string{bond}
		g.FaceValues = map[string]uint64{bond: 1000_00}
	}).Net,
	Member:    "ada",
	Directory: Directory{"ADAADEF0": "ada", "70010000": "ada", "BOBBFRP0XXX": "bob", "TEST00000000000BOB00": "bob", "KORVDEF0": Service},
}

var wanted = protocol.Obligation{
	Identity: protocol.Identity{TradeDate: 20270104, Buyer: "ada", Seller: "bob"},
	Terms:    protocol.Terms{ISIN: bond, Quantity: 250, Cash: 248750_10, Timing: protocol.Timing{SettlementDate: 20270106}},
	Side:     protocol.Side{From: protocol.BuyerParty, Reference: "OUR-1"},
}

func edited(oldAndNew ...string) string { return strings.NewReplacer(oldAndNew...).Replace(sample) }

func part(name string) string {
	return regexp.MustCompile(`(?s)<` + name + `[ >].*</` + name + `>`).FindString(sample)
}

func encoded(label string, e encoding.Encoding) string {
	text, _ := e.NewEncoder().String(edited("UTF-8", label))
	return text
}

func TestTheSampleIsValid(t *testing.T) {
	if _, err := exec.LookPath("xmllint"); err != nil && os.Getenv("CI") == "" {
		t.Skip("it needs xmllint, which Debian has in libxml2-utils")
	}
	for name, schema := range map[string]string{"AppHdr": "head.001.001.02", "Document": "sese.023.001.11"} {
		command := exec.Command("xmllint", "--noout", "--nonet", "--schema", "../statement/testdata/iso20022/"+schema+".xsd", "-")
		command.Stdin = strings.NewReader(part(name))
		if out, err := command.CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %s", name, err, out)
		}
	}
}

func TestWhatOnlyDescribesTheTradeIsNoted(t *testing.T) {
	got, err := reader.Read([]byte(sample))
	noted := []string{"/Message/AppHdr/CreDt", inside + "DlvrgSttlmPties/Pty2", inside + "TradDtls/DealPric"}
	if err != nil || got.MessageID != "MSG-1" || !slices.Equal(got.Noted, noted) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestEverySpellingReadsAlike(t *testing.T) {
	for name, message := range map[string]string{
		"as it is":         sample,
		"no header":        part("Document"),
		"no envelope":      part("AppHdr") + part("Document"),
		"prefixes":         regexp.MustCompile(`<(/?)`).ReplaceAllString(strings.Replace(part("Document"), "xmlns", "xmlns:s", 1), "<${1}s:"),
		"Windows":          "\ufeff" + edited("\n", "\r\n"),
		"UTF-16":           encoded("UTF-16", unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)),
		"Latin-1":          encoded("ISO-8859-1", charmap.ISO8859_1),
		"declared again":   strings.Repeat(`<?xml version="1.0" encoding="iso-8859-1"?>`, 2) + encoded("ISO-8859-1", charmap.ISO8859_1),
		"an older version": edited("sese.023.001.11", "sese.023.001.09"),
		"padded numbers":   edited("248750.10", "\n +0248750.10000 ", "250000", "250000."),
		"split text":       edited("248750.10", "2<!-- and -->48<![CDATA[750]]>.1&#48;"),
		"units":            edited("<FaceAmt>250000</FaceAmt>", "<Unit>250</Unit>"),
		"a time of trade":  edited("<Dt>2027-01-04</Dt>", "<DtTm>2027-01-04T23:30:00.5-05:00</DtTm>", "2027-01-06", "2027-01-06Z"),
		"an LEI alone":     edited("<AnyBIC>BOBBFRP0</AnyBIC>", "<NmAndAdr><Nm>A bank</Nm></NmAndAdr>"),
		"a member's name":  edited("<AnyBIC>BOBBFRP0</AnyBIC>", "<PrtryId><Id>bob</Id><Issr>KORVANE</Issr></PrtryId>"),
		"one chain":        edited(part("RcvgSttlmPties"), ""),
		"no common id":     edited("</Pmt>", "</Pmt><CmonId>NONREF</CmonId>"),
	} {
		if got, err := reader.Read([]byte(message)); err != nil || got.Side != wanted {
			t.Errorf("%s: got %+v, %v", name, got.Side, err)
		}
	}
}

func TestADeliveryOnHold(t *testing.T) {
	got, err := reader.Read([]byte(edited("RECE", "DELI", "DBIT", "CRDT", "Dlvrg", "Rcvg", "Rcvg", "Dlvrg", "</Pmt>", "</Pmt><CmonId>T1</CmonId>",
		"<Ind>false</Ind></HldInd>", "<Ind>true</Ind></HldInd><Prty><Nmrc>0004</Nmrc></Prty>")))
	want := wanted
	want.Identity = protocol.Identity{TradeDate: 20270104, Buyer: "bob", Seller: "ada", TradeID: "T1"}
	want.Side = protocol.Side{From: protocol.SellerParty, Reference: "OUR-1", Hold: true}
	if err != nil || got.Side != want {
		t.Errorf("got %+v, %v", got.Side, err)
	}
}

func TestWhatCannotBeHonouredIsRefusedWithItsPath(t *testing.T) {
	for _, c := range []struct{ old, new, path, code string }{
		{"248750.10", "248750.105", "SttlmAmt/Amt", "DMON"},
		{"248750.10", "248750,10", "SttlmAmt/Amt", "DMON"},
		{"248750.10", "1e999999999", "SttlmAmt/Amt", "DMON"},
		{"248750.10", "184467440737095517.16", "SttlmAmt/Amt", "DMON"},
		{"248750.10", "0", "SttlmAmt/Amt", "DMON"},
		{"248750.10", "2<X>48750</X>", "SttlmAmt/Amt/X", "OTHR"},
		{`"EUR"`, `"USD"`, "SttlmAmt/Amt", "NCRR"},
		{`"EUR"`, `"EUR" Ccy="USD"`, "SttlmAmt/Amt", "NCRR"},
		{`"EUR"`, `"E" Ccy="UR"`, "SttlmAmt/Amt", "NCRR"},
		{"<FaceAmt>", `<FaceAmt Ccy="JPY">`, "QtyAndAcctDtls/SttlmQty/Qty/FaceAmt", "DQUA"},
		{"DBIT", "CRDT", "SttlmAmt/CdtDbtInd", "DMON"},
		{"</SttlmAmt>", "<ValDt><Dt>2027-01-07</Dt></ValDt></SttlmAmt>", "SttlmAmt/ValDt/Dt", "DDAT"},
		{"</SttlmAmt>", `</SttlmAmt><SttlmAmt><Amt Ccy="EUR">1</Amt></SttlmAmt>`, "SttlmAmt/Amt", "OTHR"},
		{"250000", "250500", "QtyAndAcctDtls/SttlmQty/Qty/FaceAmt", "DQUA"},
		{"</FaceAmt>", "</FaceAmt><Unit>3</Unit>", "QtyAndAcctDtls/SttlmQty/Qty/FaceAmt", "OTHR"},
		{bond, "XS0000000017", "FinInstrmId/ISIN", "DSEC"},
		{"<ISIN>", `<ISIN xmlns="other">`, "FinInstrmId/ISIN", "DSEC"},
		{"2027-01-04", "04/01/2027", "TradDtls/TradDt/Dt/Dt", "DTRD"},
		{"2027-01-06", "2027-01-03", "TradDtls/SttlmDt", "DDAT"},
		{"<Dt>2027-01-06</Dt>", "<DtTm>2027-01-06T15:00:00Z</DtTm>", "TradDtls/SttlmDt/Dt/DtTm", "DDAT"},
		{"</HldInd>", "</HldInd><Prty><Nmrc>0003</Nmrc></Prty>", "SttlmParams/Prty/Nmrc", "OTHR"},
		{">TRAD<", ">SECL<", "SttlmParams/SctiesTxTp/Cd", "SETR"},
		{"<Ind>false</Ind>", "<Ind>yes</Ind>", "SttlmParams/HldInd/Ind", "OTHR"},
		{"</SttlmParams>", "<NetgElgblty><Ind>false</Ind></NetgElgblty></SttlmParams>", "SttlmParams/NetgElgblty/Ind", "OTHR"},
		{"<TradDtls>", "<Lnkgs><Ref><PoolId>P</PoolId></Ref></Lnkgs><TradDtls>", "Lnkgs/Ref/PoolId", "OTHR"},
		{"<TradDtls>", "<TradDtls>not before noon", "TradDtls", "OTHR"},
		{"OUR-1", "NONREF", "TxId", "REFE"},
		{"OUR-1", "", "TxId", "REFE"},
		{"</Pmt>", "</Pmt><CmonId>" + strings.Repeat("x", 65) + "</CmonId>", "SttlmTpAndAddtlParams/CmonId", "IIND"},
		{"BOBBFRP0", "BOBBFRP0123", "DlvrgSttlmPties/Pty1/Id/AnyBIC", "ICAG"},
		{"BOBBFRP0", "ADAADEF0", "DlvrgSttlmPties/Pty1/LEI", "ICAG"},
		{">ADAADEF0<", ">BOBBFRP0<", "RcvgSttlmPties/Pty1", "ICAG"},
		{"KORVDEF0XXX", "OTHRBEB0XXX", "DlvrgSttlmPties/Dpstry/Id/AnyBIC", "DEPT"},
		{part("DlvrgSttlmPties"), "", "DlvrgSttlmPties/Pty1", "ICAG"},
		{"70010000", "bob", "QtyAndAcctDtls", "SAFE"},
		{"70010000", "70010001", "QtyAndAcctDtls/SfkpgAcct/Id", "SAFE"},
		{"ADAADEF0XXX", "BOBBFRP0XXX", "/Message/AppHdr/Fr", "OTHR"},
		{"</CreDt>", "</CreDt><CpyDplct>COPY</CpyDplct>", "/Message/AppHdr/CpyDplct", "OTHR"},
		{"</Message>", part("Document") + "</Message>", "TxId", "OTHR"},
		{"xsd:sese.023", "xsd:sese.021", "/Message/Document", "OTHR"},
	} {
		got, err := reader.Read([]byte(edited(c.old, c.new)))
		refusal, refused := errors.AsType[*Refusal](err)
		if !refused || strings.TrimPrefix(refusal.Path, inside) != c.path || refusal.Code != c.code || got.Side != (protocol.Obligation{}) {
			t.Errorf("with %.60q: got %#v", c.new, err)
		}
	}
}

func TestHostileXMLIsRefused(t *testing.T) {
	for why, message := range map[string]string{
		"DOCTYPE":                  edited("<Message>", `<!DOCTYPE m [<!ENTITY a "OUR-1">]><Message>`),
		"invalid character entity": edited("OUR-1", "&a;"),
		"deep":                     strings.Repeat("<a>", 10_000),
		"bytes":                    sample + strings.Repeat(" ", MaxSize),
		"unexpected EOF":           sample[:len(sample)-len("</Message>\n")],
		"no Document":              "trade_id,buyer",
		"declaration":              edited("<Message>", strings.Repeat(`<?xml encoding="latin1"?><?xml encoding="latin2"?>`, 9)+"<Message>"),
		"invalid UTF-8":            edited("OUR-1", "OUR-\xff"),
	} {
		if _, err := reader.Read([]byte(message)); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%s: got %v", why, err)
		}
	}
}

func TestRepeatedDeclarationsDoNotMultiplyTheText(t *testing.T) {
	top, err := parse([]byte(strings.Repeat(`<?xml encoding="latin1"?>`, 18)+"<a>\xe9</a>"), "")
	if err != nil {
		t.Fatal(err)
	}
	if got := top.find("a").take(); got != "é" {
		t.Errorf("one letter has become %d bytes", len(got))
	}
}

func TestAnIDThatCouldNameTwoMembersIsRefused(t *testing.T) {
	confused := reader
	confused.Directory = maps.Clone(reader.Directory)
	confused.Directory["bob"] = "cyd"
	got, err := confused.Read([]byte(edited("<AnyBIC>BOBBFRP0</AnyBIC>", "<PrtryId><Id>bob</Id><Issr>KORVANE</Issr></PrtryId>", part("LEI"), "")))
	if err == nil || !strings.HasPrefix(err.Error(), inside+"DlvrgSttlmPties/Pty1/Id/PrtryId/Id:") {
		t.Errorf("got a purchase from %q, and %v", got.Side.Seller, err)
	}
}

func TestVersionOneRefusesAHoldByItsPath(t *testing.T) {
	early := reader
	early.Network = cast.New(func(g *protocol.Genesis) {
		g.Version = protocol.FirstVersion
		g.Securities = []string{bond}
		g.FaceValues = map[string]uint64{bond: 1000_00}
	}).Net
	for path, marked := range map[string]string{"HldInd": edited("<Ind>false", "<Ind>true"), "Prty/Nmrc": edited("</HldInd>", "</HldInd><Prty><Nmrc>0003</Nmrc></Prty>")} {
		if _, err := early.Read([]byte(marked)); err == nil || !strings.HasPrefix(err.Error(), inside+"SttlmParams/"+path+":") {
			t.Errorf("%s: got %v", path, err)
		}
	}
}

func TestOneBICHasOneOwner(t *testing.T) {
	if reader.Directory.Check() != nil || (Directory{"BOBBFRP0": "bob", "BOBBFRP0XXX": "ada"}).Check() == nil {
		t.Error("a directory must be refused just if two spellings of a BIC disagree")
	}
}

func TestAReferenceReadsAlikeInEveryEncoding(t *testing.T) {
	text := edited("UTF-8", "ISO-8859-1", "OUR-1", "MÜ-1")
	latin, _ := charmap.ISO8859_1.NewEncoder().String(text)
	for _, c := range []struct{ message, sentAs, want string }{
		{latin, "", "MÜ-1"}, {latin, "ISO-8859-1", "MÜ-1"}, {text, "utf-8", "MÜ-1"}, {"\ufeff" + text, "", "MÜ-1"}, {"\ufeff" + text, "latin1", "MÜ-1"},
		{latin, "utf-8", ""}, {text, "klingon", ""},
	} {
		r := reader
		r.Charset = c.sentAs
		if got, err := r.Read([]byte(c.message)); got.Side.Side.Reference != c.want {
			t.Errorf("%.4q sent as %q has the reference %q: %v", c.message, c.sentAs, got.Side.Side.Reference, err)
		}
	}
}

func TestAnotherIssuersIDIsNotTakenForAMember(t *testing.T) {
	message := []byte(edited("<AnyBIC>BOBBFRP0</AnyBIC>", "<PrtryId><Id>bob</Id><Issr>ECLR</Issr></PrtryId>", part("LEI"), ""))
	if got, err := reader.Read(message); err == nil || !strings.Contains(err.Error(), "ECLR/bob") {
		t.Errorf("got a purchase from %q, and %v", got.Side.Seller, err)
	}
	told := reader
	told.Directory = maps.Clone(reader.Directory)
	told.Directory["ECLR/bob"] = "cyd"
	if got, err := told.Read(message); got.Side.Seller != "cyd" || got.BICs["ada"] != "ADAADEF0XXX" {
		t.Errorf("got %+v, and %v", got, err)
	}
}

func TestAnAccountIsNotTakenForABIC(t *testing.T) {
	listed, d := []string{"7002EU01", "7002FR01", "ACCOUNT1", "SELLFRPP500", "SELLFRPP100"}, Directory{}
	for _, id := range listed {
		d[id] = "bob"
	}
	if all, accounts := d.BICs(listed), d.BICs(listed[:3]); all["bob"] != "SELLFRPP500" || len(accounts) != 0 {
		t.Errorf("got %v, and of the accounts alone %v", all, accounts)
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(cancelSample))
	f.Add([]byte(holdSample))
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, message []byte) {
		got, err := reader.Read(message)
		if err == nil && got.Change.Target == "" && (reader.Network.CheckOneSided(&got.Side) != protocol.OK || got.Side.Name(got.Side.Side.From) != reader.Member) {
			t.Errorf("it is read as %+v", got.Side)
		}
		if err == nil && got.Change != (Change{}) && (got.Change.Kind == "" || got.Change.Target == "" || got.Side != protocol.Obligation{}) {
			t.Errorf("it is read as the change %+v, with the side %+v", got.Change, got.Side)
		}
	})
}

func BenchmarkRead(b *testing.B) {
	for b.Loop() {
		if _, err := reader.Read([]byte(sample)); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAFingerprintIsOfWhatADocumentSays(t *testing.T) {
	same := func(message string) bool {
		return fingerprintOf(message) == fingerprintOf(sample)
	}
	prefixed := regexp.MustCompile(`<(/?)(\w)`).ReplaceAllString(strings.Replace(part("Document"), "xmlns=", "xmlns:s=", 1), "<${1}s:$2")
	for _, message := range []string{
		edited("\n", "\r\n\t"), edited("OUR-1", " OUR-1 <!-- again -->"), edited("MSG-1", "MSG-2"), part("Document"), prefixed, encoded("ISO-8859-1", charmap.ISO8859_1),
	} {
		if !same(message) {
			t.Errorf("this is taken for another document:\n%s", message)
		}
	}
	for _, message := range []string{edited("OUR-1", "OUR-2"), edited(`"EUR"`, `"USD"`), edited("sese.023", "sese.024"), edited("FaceAmt", "Unit"), "<"} {
		if same(message) {
			t.Errorf("this is taken for the same document:\n%s", message)
		}
	}
}

func TestARefusalNamesItsCause(t *testing.T) {
	var zipped strings.Builder
	w := gzip.NewWriter(&zipped)
	if _, err := io.WriteString(w, sample); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	for message, cause := range map[string]string{
		zipped.String(): "compressed with gzip",
		encoded("UTF-16", unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)):    "UTF-16 with no byte order mark",
		encoded("UTF-16", unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)): "UTF-16 with no byte order mark",
		encoded("IBM037", charmap.CodePage037):                                    "EBCDIC",
		edited("OUR-1", strings.Repeat("債", 30)):                                  "90 bytes in UTF-8, and the limit is 64",
		edited("OUR-1", "OUR\t1"):                                                 "control character",
		edited("</Pmt>", "</Pmt><CmonId>"+strings.Repeat("債", 30)+"</CmonId>"):    "90 bytes in UTF-8, and the limit is 64",
	} {
		if _, err := reader.Read([]byte(message)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v", cause, err)
		}
	}
}
