package netting

// A contested book of millions may take a minute or two to fit, nearly all of it in exchanges, and any member can make a cycle need three attempts.
// So from version 3, once three attempts like a cycle's first ones could miss its five minutes, the later ones are thrifty. They search as much
// of the book, and leave out nothing that fits. But they have a small part of the steps for exchanges, and name whoever is then still owed one.

const (
	// costlyShare is the steps of one such attempt, for each of Limits.Contested.
	costlyShare   = 200
	thriftDivisor = 16
	// thriftyPairs is the most that one account may then weigh in a round.
	thriftyPairs = 1 << 24
)

// Costly reports whether a cycle that has taken so many steps, in so many attempts, must be thrifty from now on.
// Only two attempts have steps allowed for them, since a third is the last that shortfalls can cost.
func (b Book) Costly(steps uint64, attempts int) bool {
	return b.small == nil && steps/costlyShare > uint64(min(attempts, 2)*b.tally.limits.Contested)
}

// partOf returns what a request has of some steps.
func (r *Request) partOf(steps int64) int64 {
	if r.Thrifty {
		return steps / thriftDivisor
	}
	return steps
}

// claimPasses returns after how many a seller whose claim would still stand is named as a spender.
func (r *Request) claimPasses() int { return int(max(1, r.partOf(maxClaimPasses))) }
