package status

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"
)

// String lays the report out in one screen.
func (r Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s", strings.ToUpper(string(r.State)), r.Headline)
	if next := r.Due.Sub(r.At); r.State == Settling && next > 0 {
		fmt.Fprintf(&b, " The next cut-off is in %v.", next.Round(time.Second/10))
	}
	b.WriteString("\n")
	for _, line := range r.WaitingFor {
		fmt.Fprintf(&b, "  > %s\n", line)
	}
	if r.State == Unreachable {
		return b.String()
	}
	for _, line := range r.Warnings {
		fmt.Fprintf(&b, "  ! %s\n", line)
	}

	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, "\n\tsigning\tquorum\tcan lose\tnodes\n")
	for _, g := range r.Groups {
		var nodes, others []string
		for i, n := range g.Nodes {
			if n.Health == Signing || n.Health == InHandover {
				nodes = append(nodes, fmt.Sprint(i))
			} else {
				nodes = append(nodes, "-")
			}
			if n.Health != Signing {
				others = append(others, fmt.Sprintf("%d %s", i, n.Health))
			}
		}
		spare := fmt.Sprint(g.Spare, " more")
		if g.Spare < 0 {
			spare = fmt.Sprint("lacks ", -g.Spare)
		}
		list := fmt.Sprintf("%-13s  %s", strings.Join(nodes, " "), strings.Join(others, ", "))
		fmt.Fprintf(w, "%s\t%d of %d\t%d\t%s\t%s\n", g.Name, g.Signing, len(g.Nodes), g.Quorum, spare, strings.TrimSpace(list))
	}
	_ = w.Flush() // A builder takes everything.

	final := fmt.Sprint(r.Final, " final.")
	if len(r.UnheardLedgers) > 0 {
		final = fmt.Sprintf("at least %s Too few replicas of %s sign to tell whether cycle %d is.", final, strings.Join(r.UnheardLedgers, " and "), r.Final+1)
	}
	if r.CouncilUnknown {
		b.WriteString("\nToo few authorities sign to vouch for the council's cycles or its intake.\n")
		if r.Final > 0 {
			fmt.Fprintf(&b, "Cycles: %s\n", final)
		}
	} else {
		fmt.Fprintf(&b, "\nCycles: %d cut, %d committed, %s\n", r.Closed, r.Committed, final)
		fmt.Fprintf(&b, "Intake: %d rows waiting, the oldest for %.1f s. Members being refused for lack of room: %d.\n",
			r.Intake.WaitingRows, r.Intake.OldestWaitSeconds, r.Intake.RefusedMembers)
	}
	if r.Intake.ReportedRows > 0 {
		fmt.Fprintf(&b, "Members say that they hold back %d more rows, and that the oldest has waited %.1f s.\n", r.Intake.ReportedRows, r.Intake.ReportedWaitSeconds)
	}
	b.WriteString(r.Versions.String())
	var workers []string
	for i, n := range r.Groups[0].Nodes {
		if n.Workers > 0 {
			workers = append(workers, fmt.Sprintf("%d: %d/%d", i, n.LiveWorkers, n.Workers))
		}
	}
	if len(workers) > 0 {
		fmt.Fprintf(&b, "Workers live, by authority:  %s\n", strings.Join(workers, "  "))
	}
	if c := r.Council; c != nil && !c.Current {
		fmt.Fprintf(&b, "What is locked, carried and reserved is not known, because %s does not keep up with the council.\n", c.Source)
	} else if c != nil {
		locks := "nothing is locked for a cycle"
		if c.LockAgeIsBound {
			locks = fmt.Sprintf("the oldest lock is at most %.1f s old", c.LockAgeSeconds)
		} else if c.LockAgeSeconds > 0 {
			locks = fmt.Sprintf("the oldest lock is %.1f s old", c.LockAgeSeconds)
		}
		fmt.Fprintf(&b, "By %s, %s.\nObligations carried: %d. Reservations held: %d, with %d requests open. Obligations waiting for their dates: %d.\n",
			c.Source, locks, c.Carried, c.Reservations, c.OpenRequests, c.Waiting)
		b.WriteString(c.Totals.line())
	}
	return b.String()
}
