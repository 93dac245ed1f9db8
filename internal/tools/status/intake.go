package status

import (
	"fmt"
	"strings"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// slowIntake is the wait for an acknowledgement that is no longer called well. It usually takes tens of milliseconds.
const slowIntake = 5 * time.Second

// Intake says how obligations fare on their way in. Each figure is for one authority, and is the
// highest that three of them report, so two Byzantine ones can neither raise it nor hide it.
type Intake struct {
	// WaitingRows have been let in and not answered, and the oldest has waited so long.
	WaitingRows       uint64  `json:"waiting_rows"`
	OldestWaitSeconds float64 `json:"oldest_wait_seconds"`
	// RefusedMembers are being told to retry later, and have had RefusedCalls turned away since that began.
	RefusedMembers uint64 `json:"refused_members"`
	RefusedCalls   uint64 `json:"refused_calls"`
	// OverloadSeconds is how long two or more members have been refused or delayed without a pause.
	OverloadSeconds float64 `json:"overload_seconds"`
	// ReportedRows are held back by such members, and the oldest has waited so long. That is only the members' own account.
	ReportedRows        uint64  `json:"reported_rows"`
	ReportedWaitSeconds float64 `json:"reported_wait_seconds"`

	// waitSeconds is the longer of the two waits, which is vouched for as one figure: some
	// authorities may sit on rows while others refuse them.
	waitSeconds float64
}

func waitAt(i client.Info) time.Duration { return max(i.Intake.OldestWait, i.Intake.Overloaded) }

func (i Intake) slow() bool { return i.waitSeconds > slowIntake.Seconds() }

func (i Intake) complaints() (lines []string) {
	if i.OldestWaitSeconds > slowIntake.Seconds() {
		lines = append(lines, fmt.Sprintf("Authorities have let in obligations %.0f s ago that five have yet to store and answer.", i.OldestWaitSeconds))
	}
	switch {
	case i.OverloadSeconds <= slowIntake.Seconds():
	case i.RefusedCalls == 0:
		lines = append(lines, fmt.Sprintf("Authorities have had no room for %.0f s, and keep members waiting for their turn.", i.OverloadSeconds))
	default:
		lines = append(lines, fmt.Sprintf("Authorities have had no room for %.0f s, and have each refused %d calls or more, from %d members.",
			i.OverloadSeconds, i.RefusedCalls, i.RefusedMembers))
	}
	return lines
}

func (r *Report) addIntake(s *observations) {
	count := func(figure func(client.Info) uint64) uint64 { return s.vouched(protocol.Council, figure) }
	seconds := func(figure func(client.Info) time.Duration) float64 {
		return time.Duration(count(func(i client.Info) uint64 { return uint64(figure(i)) })).Seconds()
	}
	r.Intake = Intake{
		WaitingRows:         count(func(i client.Info) uint64 { return i.Intake.WaitingRows }),
		OldestWaitSeconds:   seconds(func(i client.Info) time.Duration { return i.Intake.OldestWait }),
		RefusedMembers:      count(func(i client.Info) uint64 { return uint64(i.Intake.RefusedMembers) }),
		RefusedCalls:        count(func(i client.Info) uint64 { return i.Intake.RefusedCalls }),
		OverloadSeconds:     seconds(func(i client.Info) time.Duration { return i.Intake.Overloaded }),
		ReportedRows:        count(func(i client.Info) uint64 { return i.Intake.ReportedRows }),
		ReportedWaitSeconds: seconds(func(i client.Info) time.Duration { return i.Intake.ReportedWait }),
		waitSeconds:         seconds(waitAt),
	}
	// One or two authorities are believed about themselves alone. Members' calls go on to the others.
	slow := nodesOf(protocol.Council, func(id protocol.NodeID) bool { return s.answers(id) && waitAt(s.infos[id]) > slowIntake })
	if len(slow) > 0 && !r.Intake.slow() {
		r.Warnings = append(r.Warnings, fmt.Sprintf("Intake has not kept up for more than %v at %s.", slowIntake, list(slow)))
	}
}

func list(ids []protocol.NodeID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = id.String()
	}
	return strings.Join(names, ", ")
}
