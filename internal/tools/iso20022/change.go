package iso20022

// The messages that change an earlier instruction.
const (
	CancellationRequest = "sese.020"
	ModificationRequest = "sese.030"
)

// A Change cancels, holds or releases one of the member's instructions.
type Change struct {
	// Kind is CancellationRequest or ModificationRequest, or empty in a sese.023.
	Kind string
	// Target is the TxId of that instruction.
	Target string
	// Hold is false in a modification that releases it.
	Hold bool
	// Movement and Payment are the codes with which a cancellation describes it.
	Movement, Payment string
}

// Reference returns the gateway's name for a change. Neither message has an id of its own. An instruction is cancelled only once,
// but it can be held and released again and again, so a modification goes by its header.
func (in *Instruction) Reference() string {
	switch in.Change.Kind {
	case CancellationRequest:
		return CancellationRequest + ":" + in.Change.Target
	case ModificationRequest:
		return ModificationRequest + ":" + in.MessageID
	}
	return in.Side.Side.Reference
}

func (r *reading) cancellation(root *node) {
	r.Change.Kind = CancellationRequest
	id := root.find("AcctOwnrTxId/SctiesFincgTxId")
	if id == nil {
		id = r.require(root, "AcctOwnrTxId/SctiesSttlmTxId", "REFE")
	}
	r.target(id, "TxId")
	r.Change.Movement = r.oneOf(id.find("SctiesMvmntTp"), "OTHR", "RECE", "DELI")
	r.Change.Payment = r.oneOf(id.find("Pmt"), "OTHR", "APMT", "FREE")
	r.ownAccount(root)
	r.note(root, "AcctSvcrTxId", "MktInfrstrctrTxId", "PrcrTxId", "TxDtls", "CxlRsn")
}

func (r *reading) modification(root *node) {
	r.Change.Kind = ModificationRequest
	details := r.require(root, "ReqDtls", "OTHR")
	r.target(details, "Ref/AcctOwnrTxId")
	if r.MessageID == "" {
		r.refuse(root, "REFE", "it needs a head.001, whose BizMsgIdr tells a new request from a repeat")
	}
	if details == nil {
		return
	}
	if hold := r.require(details, "HldInd", "OTHR"); hold != nil {
		r.Change.Hold = r.holds(hold)
	}
	r.ownAccount(root)
	r.note(details, "Ref/AcctSvcrTxId", "Ref/MktInfrstrctrTxId", "Ref/PrcrTxId", "Ref/CmonId", "Ref/TradId", "HldInd/Rsn/AddtlInf")
}

// target reads the reference of the instruction that is to be changed.
func (r *reading) target(parent *node, path string) {
	if parent == nil {
		return
	}
	id := r.require(parent, path, "REFE")
	r.Change.Target = id.take()
	if r.Change.Target == noReference || r.Change.Target == "" {
		r.refuse(id, "REFE", "it must be the TxId of one of your instructions")
	}
}
