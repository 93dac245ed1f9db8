package adversary

import (
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
)

// misreadClock has a replica report, before its honest peers have spoken, that each of its ledger's first blocks was
// applied a day early or a day late. It also repeats its claims, inflates them, and signs for the next replica.
func misreadClock(l *adversary) {
	const blocks = 48
	entry := func(r machine.Readings) []byte { return r.Entry(l.share(r.Claim(), nil).Attestation).Encode() }
	l.every(50*time.Millisecond, func() {
		var entries [][]byte
		for first := range uint64(blocks) {
			claim := time.Now().AddDate(0, 0, 2*int(first%2)-1).UnixMilli()
			entries = append(entries, entry(machine.Readings{Replica: l.ID, First: first, UnixMS: []int64{claim}}))
		}
		entries = append(entries,
			entry(machine.Readings{Replica: l.ID, UnixMS: make([]int64, machine.MaxReadings+1)}),
			entry(machine.Readings{Replica: l.group.Node((l.ID.Index() + 1) % l.group.Size()), UnixMS: []int64{1}}))
		l.tell("false-readings", replica.TopicLog, frame(kindEntries, entries...), l.group)
	})
}
