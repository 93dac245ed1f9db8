package audit

import "fmt"

// Salvaged describes an audit log that was read from one node's disk.
type Salvaged struct {
	File string `json:"file"`
	// Height is the last block that the disk had.
	Height       uint64 `json:"height"`
	AuditRecords uint64 `json:"audit_records"`
	// Signed counts the audit records for which a quorum has signed. That node may have left something out of the others, or changed their order.
	Signed uint64 `json:"signed"`
}

func (s Salvaged) String() string {
	text := fmt.Sprintf("%s goes to block %d, and a quorum has signed for %d of its %d audit records", s.File, s.Height, s.Signed, s.AuditRecords)
	if s.Signed < s.AuditRecords {
		text += ": the others are one node's word"
	}
	return text
}

// AllowSalvaged lets the export have audit logs from one node's disk. The report then lists them.
func (a *Audit) AllowSalvaged() { a.allowsSalvaged = true }

// checkSalvage is checkSigners for such an audit log.
func (r *replayedLog) checkSalvage() {
	signed := r.salvage.Signed
	// A ledger whose issuer has no good key can be exported only from its disks.
	signedWhole := r.audit.loss != nil && signed.Record == r.signedHead.Claim.Number
	if r.audit.loss != nil && !signedWhole {
		if err := r.audit.loss.confirm(r.signedHead.Claim); err != nil {
			r.note(&Finding{What: fmt.Sprintf("it is from one node's disk, and no quorum has signed or confirmed its end: %v", err)})
		}
	} else if !r.audit.allowsSalvaged && !signedWhole {
		r.note(&Finding{What: "it is from one node's disk, and no quorum has signed its end: give --salvaged to audit it all the same"})
	} else if err := r.audit.genesis.VerifyCurrent(signed.Attestation(r.name.Group)); signed.Record > 0 && err != nil {
		r.note(&Finding{What: fmt.Sprintf("its signed head is of epoch %d, and %v", signed.Epoch, err)})
	}
}

func (a *Audit) salvaged() (list []Salvaged) {
	for _, r := range a.replayedLogs {
		if s := r.salvage; s != nil {
			list = append(list, Salvaged{File: r.name.File(), Height: s.Height, AuditRecords: r.signedHead.Claim.Number, Signed: s.Signed.Record})
		}
	}
	return list
}
