package client

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/protocol"
)

// A RefusedError says that enough nodes to include an honest one turned down a
// whole call for the same reason. A write that has been sent never ends with one,
// but with an [UnansweredError] that has the Refusal.
//
// A call that sends one mandate or one ballot also ends with one if that itself is refused.
type RefusedError struct {
	Reason protocol.Reason
	// Provisional says that the refusal of a mandate or a ballot can end. Whoever has seen the signed one can then have it taken.
	Provisional bool
}

func (e *RefusedError) Error() string {
	s := fmt.Sprintf("%s: %s", e.Reason, e.Reason.Advice())
	if e.Provisional {
		s += " This refusal is provisional: what was signed may still be taken once the cause has gone."
	}
	return s
}

// An UnansweredError says that a call ended before it had an answer to believe.
type UnansweredError struct {
	Group protocol.Group
	// MaybeSaved says that a write reached a node, so it may have taken effect or
	// may yet. Send the same again to learn its fate. If MaybeSaved is false, the
	// call changed nothing.
	MaybeSaved bool
	// Refusal, unless it is OK, is why the nodes turned down a call of a write, such as BAD_PASS.
	// Put that right before sending the same again.
	Refusal protocol.Reason
	// Cause is the context's error, ErrUnreachable, the signer's error, or the words of the Refusal.
	Cause error
	// Last is the last thing that went wrong with a node, if anything did. It is
	// that node's word alone, so it is not unwrapped.
	Last error

	write bool
}

// ErrUnreachable is why a client made with FailFast gives up early.
var ErrUnreachable = errors.New("no node can be reached")

func (e *UnansweredError) Error() string {
	if errors.Is(e.Cause, ErrOvertaken) {
		return e.Cause.Error() // To call again would not send the same.
	}
	s := fmt.Sprintf("no agreed answer from the %s nodes: %v", e.Group, e.Cause)
	if e.Last != nil {
		s += fmt.Sprintf(" (last: %.200q)", e.Last.Error())
	}
	switch {
	case e.MaybeSaved:
		s += "; some or all of it may have been saved, and sending the same again is safe"
	case e.write:
		s += "; nothing was sent, so nothing was saved"
	}
	return s
}

// Unwrap returns the cause.
func (e *UnansweredError) Unwrap() error { return e.Cause }

// AfterSending returns what an error means once some of a write has been sent to a group: an
// [UnansweredError] that says MaybeSaved. That holds for the refusal of a call too, because an earlier call
// may have been taken, and a Byzantine node can refuse a call and still put its rows in the log.
// The methods of this package do this themselves. It is for a caller that makes one write of several calls.
func AfterSending(g protocol.Group, err error) error {
	if err == nil {
		return nil
	}
	if e, ok := errors.AsType[*UnansweredError](err); ok {
		e.MaybeSaved = true
		return err
	}
	if refused, ok := errors.AsType[*RefusedError](err); ok {
		// The cause is only text, so that nobody can unwrap it and take it for a certain no.
		cause := errors.New("they refused a call with " + strings.TrimSuffix(refused.Error(), "."))
		return &UnansweredError{Group: g, MaybeSaved: true, Refusal: refused.Reason, Cause: cause}
	}
	return &UnansweredError{Group: g, MaybeSaved: true, Cause: err}
}

// A signerError is our own fault, so no other node would help.
type signerError struct{ error }

func (e signerError) Error() string { return "signing: " + e.error.Error() }
func (e signerError) Unwrap() error { return e.error }

// errFalseAnswer marks a response that no honest node gives.
var errFalseAnswer = errors.New("the node's answer is false")

func falsify(what any) error {
	if err, ok := what.(error); ok {
		return fmt.Errorf("%w: %w", errFalseAnswer, err)
	}
	return fmt.Errorf("%w: %v", errFalseAnswer, what)
}

// errNotLedger reports a call that only a ledger can take.
func errNotLedger(g protocol.Group) error { return fmt.Errorf("%s is not a ledger", g) }

// NodesTooOld reports whether a call went unanswered because the nodes' release lacks it.
func NodesTooOld(err error) bool {
	unanswered, _ := errors.AsType[*UnansweredError](err)
	return unanswered != nil && connect.CodeOf(unanswered.Last) == connect.CodeUnimplemented
}
