package protocol

// MaxDrafts is the most drafts that one cycle may have. Each takes two steps: it is called for, and it is said to be fitted.
const MaxDrafts = 8

// DraftNumber returns the Number of the vote for one step of a cycle's drafts. The steps count from 0.
func DraftNumber(cycle uint64, step int) uint64 { return cycle*2*MaxDrafts + uint64(step) }

// MaxMarks is the most drafts and mends that one cycle may have together.
const MaxMarks = 64

// MendNumber returns the Number of the vote for a mend that follows so many of a cycle's drafts and mends.
func MendNumber(cycle uint64, marks int) uint64 { return cycle*MaxMarks + uint64(marks) }
