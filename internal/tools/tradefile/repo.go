package tradefile

import (
	"errors"
	"fmt"

	"korvane.example/korvane/protocol"
)

// CloseTime returns the time of a repo's close, given its date, its time in Unix milliseconds, or both. A date alone stands for
// the start of that day in UTC. Its error is to follow the date.
func CloseTime(date protocol.Date, ms uint64) (uint64, error) {
	switch at := (protocol.Timing{CloseMS: ms}); {
	case date == 0:
		return ms, nil
	case !date.Valid():
		return 0, errors.New("is no real day")
	case ms == 0:
		return max(1, uint64(date.Midnight().UnixMilli())), nil
	case at.CloseDay() != date:
		return 0, fmt.Errorf("is not the day in UTC of the close's time, %s", formatTime(ms))
	}
	return ms, nil
}

// setCloseDate comes after the close's time has been read.
func (r *cellReader) setCloseDate(text string) error {
	date, err := ParseDate(orZero(text))
	if err != nil {
		return err
	}
	r.CloseMS, err = CloseTime(date, r.CloseMS)
	return err
}

// setPart reads the number of a part in a list of outcomes, or the name of a repo's leg.
func (r *cellReader) setPart(text string) (err error) {
	for _, leg := range []protocol.RepoLeg{protocol.OpenLeg, protocol.CloseLeg} {
		if text == leg.String() {
			r.leg = leg
			r.partOf.Part = uint8(leg)
			return nil
		}
	}
	r.partOf.Part, err = parseShape(text)
	return err
}

// takeRepo makes the outcome of a leg stand for its repo, once it has the amounts of the whole.
func (r *Row) takeRepo(leg protocol.RepoLeg) {
	r.Shape = 0
	if leg == protocol.CloseLeg {
		r.Identity = r.ForLeg(leg)
		r.SettlementDate = 0
		r.LastDay = 0
	}
}
