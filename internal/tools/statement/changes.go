package statement

import (
	"cmp"
	"io"

	"korvane.example/korvane/internal/tools/iso20022"
)

// A Standing is how far a request to cancel, hold or release has come.
type Standing int

// The standings.
const (
	// Done says that it has taken effect.
	Done Standing = iota
	// AwaitsCounterparty says that a request to cancel is saved, and needs the counterparty's.
	AwaitsCounterparty
	// Undecided says that it is to be sent again.
	Undecided
	// TooLate says that the trade, or a part of it, had ended.
	TooLate
	Rejected
)

// AdviseChange writes a sese.027 for a request to cancel, or a sese.031 for one to hold or release. The code is that of a rejection.
func (s *Statement) AdviseChange(w io.Writer, in *iso20022.Instruction, standing Standing, code, why string) error {
	change, pending := in.Change, "PrcgSts/Pdg/Rsn"
	done := tree("PrcgSts/Cmpltd")
	if change.Kind == iso20022.CancellationRequest {
		pending = "PrcgSts/PdgCxl/Rsn"
		done = reason("PrcgSts/Canc/Rsn", "CANI", cmp.Or(why, "CANCELLED"))
	}
	if code != "REFE" && code != "SAFE" && code != "NRGN" {
		code = "OTHR" // These messages have few codes.
	}
	status := map[Standing]element{
		Done: done, AwaitsCounterparty: reason(pending, "CONF", why), Undecided: reason(pending, "OTHR", why),
		TooLate: reason("PrcgSts/Dnd/Rsn", "LATE", why), Rejected: reason("PrcgSts/Rjctd/Rsn", code, why),
	}[standing]
	request, target := ownID(cmp.Or(in.MessageID, change.Target)).text, ownID(change.Target)
	if change.Kind == iso20022.ModificationRequest {
		return s.newMessage(w, "sese.031.001.09", "SctiesSttlmCondModStsAdvc").finish(leaf("ReqRef", request), tree("ReqDtls/Ref", target), status)
	}
	id := leaf("OthrTxId/Id", target.text)
	if (change.Movement == "RECE" || change.Movement == "DELI") && (change.Payment == "APMT" || change.Payment == "FREE") {
		id = tree("SctiesSttlmTxId", leaf("TxId", target.text), leaf("SctiesMvmntTp", change.Movement), leaf("Pmt", change.Payment))
	}
	return s.newMessage(w, "sese.027.001.07", "SctiesTxCxlReqStsAdvc").finish(leaf("CxlReqRef", request), tree("TxId/AcctOwnrTxId", id), status)
}
