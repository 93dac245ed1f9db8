package audit

import (
	"cmp"
	"fmt"
	"slices"

	"korvane.example/korvane/protocol"
)

// An amendmentMark is what the audit needs to know of an amendment, to hold one audit log against another.
type amendmentMark struct {
	Hash protocol.Key `json:"hash"`
	// EnactedBy is the first cycle by whose cut it had been enacted.
	EnactedBy uint64 `json:"enacted_by"`
}

func markOf(a protocol.Amendment) amendmentMark {
	mark := amendmentMark{Hash: a.Claim().Root, EnactedBy: a.Cycle - 1}
	if _, isRepair := a.Motion.Repair(); isRepair {
		mark.EnactedBy = a.Cycle // It needs no cut, and comes while its cycle is open.
	}
	return mark
}

func marksOf(net *protocol.Network) (marks []amendmentMark) {
	for _, a := range net.Amendments() {
		marks = append(marks, markOf(a))
	}
	return marks
}

// An amendedLog is an audit log, with its amendments and the last cycle that it knows to have been cut.
type amendedLog struct {
	*replayedLog
	amendments []amendmentMark
	closed     uint64
}

// compareAmendments holds each audit log's amendments against those of the one that has most. One may lack an amendment
// only if it ends before that was enacted. Whoever kept it from the shards or from a ledger can also end the council's
// audit log early, so that no cut or instruction there gives it away.
func (a *Audit) compareAmendments(c *councilAudit, ledgers []*ledgerAudit) {
	logs := []amendedLog{{replayedLog: c.replayedLog, amendments: marksOf(c.Network()), closed: c.Closed()}}
	for _, s := range a.shards {
		logs = append(logs, amendedLog{replayedLog: s.replayedLog, amendments: s.report.Amendments, closed: s.report.closed()})
	}
	for _, l := range ledgers {
		logs = append(logs, amendedLog{replayedLog: l.replayedLog, amendments: marksOf(l.Network()), closed: l.proposed})
	}
	furthest := slices.MaxFunc(logs, func(x, y amendedLog) int { return cmp.Compare(len(x.amendments), len(y.amendments)) })
	for _, log := range logs {
		if finding := log.compareWith(furthest); finding != nil {
			log.note(finding)
		}
	}
}

func (l amendedLog) compareWith(furthest amendedLog) *Finding {
	for i, mark := range furthest.amendments {
		switch {
		case i < len(l.amendments) && l.amendments[i] != mark:
			return &Finding{Cycle: mark.EnactedBy, What: fmt.Sprintf("its amendment %d is not the one in %s", i+1, furthest.name.File())}
		case i >= len(l.amendments) && mark.EnactedBy <= l.closed:
			return &Finding{Cycle: mark.EnactedBy, What: fmt.Sprintf("it lacks amendment %d, though %s says that it was enacted by this cycle's cut", i+1, furthest.name.File())}
		}
	}
	return nil
}
