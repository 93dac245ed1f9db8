// Package iso20022 reads a bank's settlement instruction, a sese.023, as one side of a trade. It also reads
// a sese.020, which cancels such an instruction, and a sese.030, which holds or releases one.
//
// Every element of a message is honoured, or noted if it only describes the trade, or else the message is
// refused with that element's path. So an element that this package has never heard of is refused.
package iso20022

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"korvane.example/korvane/protocol"
)

const namespace = "urn:iso:std:iso:20022:tech:xsd:"

// A Reader reads the instructions of one member, and of its client accounts.
type Reader struct {
	Network   *protocol.Network
	Member    string
	Directory Directory
	// Charset is the encoding in which messages came, if their transport names one.
	Charset string
}

// An Instruction is what a message asks for.
type Instruction struct {
	// Side is not yet signed. Its reference is the TxId, and its trade id the CmonId, if there is one.
	// It has no tolerance, since the standard has no place for one. It may be on hold.
	Side protocol.Obligation
	// Account is the member or its client account, if the message names either's safekeeping or cash account.
	Account string
	// Change is set instead for a sese.020 or a sese.030.
	Change Change
	// Fingerprint is the same for all the ways of writing one document: with other white space, prefixes, comments or encoding, or with
	// another header. It is nil for what is no sound XML.
	Fingerprint []byte
	// MessageID is the BizMsgIdr, or empty if the message has no header.
	MessageID string
	// BICs has those by which the message names members or the service, the header's first.
	BICs map[string]string
	// Noted has the paths of the elements that only describe the trade. They play no part in matching or settlement.
	Noted []string
}

// A Refusal says why a message cannot be carried out.
type Refusal struct {
	// Reference is the TxId, if that could be read.
	Reference string
	// Side has as much of the side's name as could be read.
	Side protocol.SideID
	// Path is that of the element at fault, or empty if the message is no sound XML.
	Path string
	// Code is a sese.024's reason for a rejection.
	Code string
	Why  string
}

func (r *Refusal) Error() string {
	if r.Path == "" {
		return r.Why
	}
	return r.Path + ": " + r.Why
}

// A reading goes on after its first refusal, and keeps only that one.
type reading struct {
	Reader
	Instruction
	refusal *Refusal
}

// Read reads one sese.023, sese.020 or sese.030. A head.001 may come before it, and an envelope of any name may hold both.
// An error is a [*Refusal], beside which only the instruction's Change, Fingerprint, MessageID and BICs are set.
func (reader Reader) Read(message []byte) (Instruction, error) {
	top, err := parse(message, reader.Charset)
	if err != nil {
		return Instruction{}, &Refusal{Code: "OTHR", Why: fmt.Sprintf("%s%.200v", otherForm(message), err)}
	}
	r := reading{Reader: reader, Instruction: Instruction{BICs: map[string]string{}}}
	header, document := unwrap(top)
	r.Fingerprint = fingerprint(cmp.Or(document, top))
	is := func(kind string) bool { return strings.HasPrefix(document.Name.Space, namespace+kind+".001.") }
	switch {
	case document == nil:
		r.refuse(top, "OTHR", "the message has no Document")
	case !is("sese.023") && !is(CancellationRequest) && !is(ModificationRequest):
		r.refuse(document, "OTHR", "its namespace is %.80q, and not that of a sese.023.001, a sese.020.001 or a sese.030.001", document.Name.Space)
	default:
		if header != nil {
			r.header(header, document)
		}
		if is(CancellationRequest) {
			r.cancellation(r.require(document, "SctiesTxCxlReq", "OTHR"))
		} else if is(ModificationRequest) {
			r.modification(r.require(document, "SctiesSttlmCondsModReq", "OTHR"))
		} else {
			r.instruction(r.require(document, "SctiesSttlmTxInstr", "OTHR"))
		}
		r.refuse(top.untaken(), "OTHR", "the service cannot honour this element, or it is repeated")
	}
	if r.refusal != nil {
		r.refusal.Reference = r.Side.Side.Reference
		r.refusal.Side = r.Side.SideID()
		return Instruction{Change: r.Change, Fingerprint: r.Fingerprint, MessageID: r.MessageID, BICs: r.BICs}, r.refusal
	}
	return r.Instruction, nil
}

// unwrap finds the first header and the first document, outside any other.
func unwrap(n *node) (header, document *node) {
	switch {
	case n.Name.Local == "Document":
		return nil, n
	case n.Name.Local == "AppHdr" && strings.HasPrefix(n.Name.Space, namespace+"head.001.001."):
		return n, nil
	}
	for _, child := range slices.Backward(n.children) {
		h, d := unwrap(child)
		if h != nil {
			header = h
		}
		if d != nil {
			document = d
		}
	}
	return header, document
}

// refuse does nothing for an element that is absent, which require has already refused if need be.
func (r *reading) refuse(n *node, code, format string, args ...any) {
	if r.refusal == nil && n != nil {
		r.refusal = &Refusal{Path: fmt.Sprintf("%.400s", n.path()), Code: code, Why: fmt.Sprintf(format, args...)}
	}
}

func (r *reading) require(parent *node, path, code string) *node {
	n := parent.find(path)
	if n == nil && r.refusal == nil {
		r.refusal = &Refusal{Path: parent.path() + "/" + path, Code: code, Why: "it is required"}
	}
	return n
}

// oneOf returns the text of an element, which must be among those given unless the element is absent.
func (r *reading) oneOf(n *node, code string, allowed ...string) string {
	text := n.take()
	if !slices.Contains(allowed, text) {
		r.refuse(n, code, "it is %.40q, and the service honours only %s", text, strings.Join(allowed, ", "))
	}
	return text
}

func (r *reading) note(parent *node, paths ...string) {
	for _, path := range paths {
		if first := parent.find(path); first != nil {
			r.Noted = append(r.Noted, first.path())
			for _, n := range first.parent.all(first.Name.Local) {
				n.taken = true
			}
		}
	}
}

// descriptive lists the elements that ask nothing of the service.
var descriptive = []string{
	"FinInstrmId/Desc", "FinInstrmId/OthrId", "FinInstrmAttrbts", "OthrAmts",
	"OthrBizPties/Invstr", "OthrBizPties/StockXchg", "OthrBizPties/TradRgltr", "OthrBizPties/Brkr",
	"SttlmAmt/AcrdIntrstInd", "SttlmAmt/StmpDtyInd", "SttlmAmt/BrkrgAmtInd", "SttlmAmt/RsrchFeeInd",
	"SttlmParams/BnfclOwnrsh", "SttlmParams/MktClntSd", "SttlmParams/SttlgCpcty", "SttlmParams/TaxCpcty", "SttlmParams/HldInd/Rsn/AddtlInf",
	"TradDtls/TradId", "TradDtls/PlcOfTrad", "TradDtls/PlcOfClr", "TradDtls/DealPric", "TradDtls/NbOfDaysAcrd", "TradDtls/InvstrCpcty",
	"TradDtls/TradOrgtrRole", "TradDtls/TpOfPric", "TradDtls/AffirmSts",
}

func (r *reading) instruction(root *node) {
	o := &r.Side
	reference, commonID := r.require(root, "TxId", "REFE"), root.find("SttlmTpAndAddtlParams/CmonId")
	o.Side.Reference = reference.take()
	if o.Side.Reference == noReference {
		r.refuse(reference, "REFE", "each instruction needs a reference of its own")
	}
	if id := commonID.take(); id != noReference {
		o.TradeID = id
	}
	receives := r.oneOf(r.require(root, "SttlmTpAndAddtlParams/SctiesMvmntTp", "OTHR"), "OTHR", "RECE", "DELI") == "RECE"
	closing := closeIn(root)
	r.kind(root, receives, closing != nil)
	r.oneOf(root.find("SttlmTpAndAddtlParams/RcncltnInd"), "OTHR", "false", "0")
	r.oneOf(root.find("TradDtls/MtchgSts/Cd"), "OTHR", "NMAT")
	r.terms(root, receives)
	if closing != nil {
		r.closing(root, closing)
	}
	r.conditions(r.require(root, "SttlmParams", "SETR"))
	o.Side.From = protocol.SellerParty
	o.Buyer = r.counterparty(root, receives)
	o.Seller = r.own()
	if receives {
		o.Side.From = protocol.BuyerParty
		o.Buyer, o.Seller = o.Seller, o.Buyer
	}
	r.note(root, descriptive...)

	switch reason := r.Network.CheckOneSided(o); {
	case reason == protocol.OK, r.refuseClose(closing, reason):
	case reason == protocol.BadLastDay:
		r.refuse(root.find("TradDtls/LateDlvryDt"), "DDAT", "%s: it must be the settlement date, or up to %d days later", reason, protocol.MaxDays)
	case reason != protocol.BadID: // Every other term has had its own check.
		r.refuse(root.find("TradDtls/SttlmDt"), "DDAT", "%s: it must be the trade date, or up to %d days later", reason, protocol.MaxDays)
	case r.Network.CheckSideID(&protocol.SideID{From: o.Side.From, Reference: o.Side.Reference}) == protocol.BadID:
		r.refuse(reference, "REFE", "%s: it cannot be a reference: %s", reason, faultOfID(o.Side.Reference))
	default:
		r.refuse(commonID, "IIND", "%s: it cannot be a trade id: %s", reason, faultOfID(o.TradeID))
	}
}

// faultOfID says why the network takes no such id.
func faultOfID(id string) string {
	switch {
	case id == "":
		return "it is empty"
	case len(id) > protocol.MaxName:
		return fmt.Sprintf("it has %d bytes in UTF-8, and the limit is %d", len(id), protocol.MaxName)
	}
	return "it has a control character, such as a tab or a line break"
}

// noReference is the standard's word for none.
const noReference = "NONREF"

// holds reads a HldInd.
func (r *reading) holds(hold *node) bool {
	indicator := r.oneOf(r.require(hold, "Ind", "OTHR"), "OTHR", "true", "false", "1", "0")
	holds := indicator == "true" || indicator == "1"
	if holds || r.Change.Kind != "" { // A release names the hold that it ends.
		r.oneOf(hold.find("Rsn/Cd/Cd"), "OTHR", "PTYH")
	}
	return holds
}

func (r *reading) conditions(parameters *node) {
	side := &r.Side.Side
	if hold := parameters.find("HldInd"); hold != nil {
		side.Hold = r.holds(hold)
	}
	// That is the normal priority. Only a matched trade can be made urgent.
	r.oneOf(parameters.find("Prty/Nmrc"), "OTHR", "0004")
	if side.Hold && !r.Network.TakesMarkedSides() {
		r.refuse(parameters.find("HldInd"), "OTHR", "the network honours this only from protocol version 2 on")
	}
	r.oneOf(parameters.find("NetgElgblty/Ind"), "OTHR", "true", "1")
	r.oneOf(parameters.find("SctiesRTGS/Ind"), "RTGS", "false", "0")
	r.oneOf(parameters.find("CshClrSys/Cd"), "CASY", "NETS")
	r.oneOf(parameters.find("ModCxlAllwd/Ind"), "OTHR", "true", "1")
	// To settle whole honours them all, since the others only allow settling in part.
	r.oneOf(parameters.find("PrtlSttlmInd"), "OTHR", "NPAR", "PART", "PARC", "PARQ")
}
