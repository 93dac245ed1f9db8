package netting

// In a book of tens of millions, an account has only a few steps of its own for each debit, and honest dealers need more.
// So from version 3 its member may pay for what it has used, out of a reserve. That bounds the time, and a few members cannot empty it.

// reserveFactor is how many times the shared steps the reserve has. A member may draw on it while it has drawn less than is left.
const reserveFactor = 4

// A reserve is what one stage of exchanges has left of those steps.
type reserve struct {
	left  int64
	drawn []int64 // by member
}

func (r *waitingRoom) newReserve() *reserve {
	fewOwnSteps := r.length > r.limits.Contested || r.paced() && r.size > pacedOwnSteps/pricedOwnShare
	if !r.Fairer || !fewOwnSteps {
		return &reserve{}
	}
	return &reserve{left: r.within(reserveFactor*r.sharedExchangeSteps(), r.partOf(pacedReserve)), drawn: make([]int64, r.members())}
}

// reprieve gives new steps to those of some queues whose members can pay for them, and returns the others.
func (r *waitingRoom) reprieve(from *reserve, spent []uint32) (passedOver []uint32) {
	for _, index := range spent {
		q := r.queues.at(index)
		member := r.withNumber(q.account).member
		if from.left == 0 || from.drawn[member] >= from.left || r.overtaxed(q) {
			passedOver = append(passedOver, index)
			continue
		}
		paid := min(q.used, (from.left-from.drawn[member]+1)/2)
		from.left -= paid
		from.drawn[member] += paid
		q.used = 0
		r.changed = append(r.changed, index)
	}
	return passedOver
}
