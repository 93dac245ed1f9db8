package protocol

// An [Away] claim names a cycle, and counts only under the schedule that its root names. Together these give the time of the outage.

// AwayReach returns how many cycles beyond the open one such a claim may name.
func (n *Network) AwayReach() uint64 {
	if n.TimesOutages() {
		return 288
	}
	return 32
}

// Reschedules reports whether the cycles that an outage covers must be worked out again, after amendments have led from an earlier configuration version to this one.
func (n *Network) Reschedules(earlier *Network) bool {
	return n.TimesOutages() && len(n.schedule) != len(earlier.schedule)
}

// Rescheduled takes a cycle of an earlier schedule, and returns the cycle of this schedule in which it would have opened. A repair says that
// the clocks were wrong, so every later cycle then becomes the open one. No cycle up to the open one changes its number.
func (n *Network) Rescheduled(cycle uint64, earlier *Network) uint64 {
	if cycle <= n.Since || n.Repairs != earlier.Repairs {
		return min(cycle, n.Since)
	}
	return n.Due(earlier.Opened(cycle)) + 1
}
