package client

import (
	"errors"

	"korvane.example/korvane/protocol"
)

// A Fate is what any write comes to. [Answer], [Result], [Cancellation] and [Modified] each have
// one, also beside an error. [FateOf] gives that of a write which returns only an error.
type Fate string

const (
	// FateDone says that the write has taken effect, for good. That includes a side or a request that is kept for the counterparty's.
	FateDone Fate = "done"
	// FateRefused says that it has not taken effect, and never will as it was sent.
	FateRefused Fate = "refused"
	// FateProvisional says that it was refused, but that it or another under the same
	// identity or id can still take effect. So put it right only under that identity or id.
	FateProvisional Fate = "provisional"
	// FateUnknown says that it may have taken effect, or may yet. Sending the same again is safe, and booking it anew is not.
	FateUnknown Fate = "unknown"
)

// Fate says what became of the row.
func (a Answer) Fate() Fate {
	switch {
	case a.Saved() || a.Kept():
		return FateDone
	case a.Provisional():
		return FateProvisional
	case a.Refused():
		return FateRefused
	}
	return FateUnknown
}

// Fate says what became of the ledger transaction, the request or the mandate.
func (r Result) Fate() Fate {
	switch {
	case !r.Answered || r.Reason == protocol.BadMandateNumber: // Such a mandate may have been in force for a time.
		return FateUnknown
	case r.Applied():
		return FateDone
	case r.Provisional() || r.Reason == protocol.KeyReplaced:
		return FateProvisional
	}
	return FateRefused
}

// Fate is done if the cancellation took the trade or any part of it, or if it is a request that is kept. It is refused if the trade had ended.
func (c Cancellation) Fate() Fate {
	switch {
	case c.Won || len(c.Taken) > 0:
		return FateDone
	case c.Decided:
		return FateRefused
	case c.Saved():
		return FateUnknown
	}
	return c.Answer.Fate()
}

// Fate is refused if no change was made because the trade is not open, or its conditions were of a later version.
func (m Modified) Fate() Fate {
	closed := m.Before.Reason != protocol.OK || m.Before.State != "" && (m.Before.FirstCycle == 0 || m.Before.PastChange())
	if m.Overtaken || !m.Answered && closed {
		return FateRefused
	}
	return m.Answer.Fate()
}

// FateOf returns the fate of a write that gives only an error, as one mandate or one ballot does.
func FateOf(err error) Fate {
	refused, _ := errors.AsType[*RefusedError](err)
	switch {
	case err == nil:
		return FateDone
	case refused == nil:
		return FateUnknown
	case refused.Provisional:
		return FateProvisional
	}
	return FateRefused
}
