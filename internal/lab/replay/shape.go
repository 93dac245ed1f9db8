package replay

import (
	"maps"
	"slices"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// shape halves a trade until its last part has about no more cash than above, or until it cannot be divided further.
// That depends on the terms alone, so a retry gets the same shape. With above at zero no trade is shaped.
func shape(terms protocol.Terms, above uint64) protocol.Terms {
	if above == 0 {
		return terms
	}
	parts := 1
	for left := terms.Cash; left > above; left -= left / 2 {
		parts++
	}
	return terms.Shaped(parts)
}

// noteParts notes the outcomes of a shaped row's parts, all of which have ended.
func (r *replay) noteParts(i int32, statuses []client.PartStatus) {
	parts := make([]workload.Part, len(statuses))
	for j, status := range statuses {
		parts[j] = workload.Part{
			Row: i + 1, Part: int32(j + 1), Quantity: workload.Amount(status.Quantity), Cash: workload.Amount(status.Cash),
			Fate: workload.Settled, Cycle: r.recordCycle(status.Cycle),
		}
		if status.State == client.Rejected {
			parts[j].Fate = workload.Rejected
			parts[j].Reason = rejectionReason(status.Status)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.parts[i] = parts
}

// listParts returns the lines of parts.csv. A retry has the same parts as its twin, so only the first of them is listed.
func (r *replay) listParts() (lines []workload.Part) {
	if len(r.parts) == 0 {
		return nil
	}
	identities, listed := r.w.Identities(), map[int32]bool{}
	for _, i := range slices.Sorted(maps.Keys(r.parts)) {
		if !listed[identities[i]] {
			lines = append(lines, r.parts[i]...)
		}
		listed[identities[i]] = true
	}
	return lines
}
