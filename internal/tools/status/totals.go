package status

import (
	"fmt"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// nearlyFull is the percentage of a total's common part from which it gets a warning.
const nearlyFull = 80

// Totals says how much of the common part of each total is used, in percent. From 100, each member has only its own share left.
type Totals struct {
	Obligations uint32 `json:"obligation_total"`
	Dated       uint32 `json:"dated_total"`
	Sides       uint32 `json:"side_total"`
	// Book is of the whole total, and counts what the last cycle carried, or had no turn for.
	Book uint32 `json:"book_total"`
}

func (r *Report) addTotals(o *pb.GetOverviewResponse) {
	used := o.GetUsed()
	if used == nil || !r.Council.Current {
		return
	}
	r.Council.Totals = &Totals{Obligations: used.Obligations, Dated: used.Dated, Sides: used.Sides, Book: used.Book}
	for i, percent := range []uint32{used.Obligations, used.Dated, used.Sides, used.Book} {
		if percent >= nearlyFull {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%v is %d%% used, by %s. Raise it by motion, or suspend whoever fills it.",
				protocol.ObligationTotal+protocol.Total(i), percent, r.Council.Source))
		}
	}
}

func (t *Totals) line() string {
	if t == nil {
		return ""
	}
	return fmt.Sprintf("Totals used: obligations %d%%, dated %d%%, sides %d%%, book %d%%.\n", t.Obligations, t.Dated, t.Sides, t.Book)
}
