package gateway

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// The outcomes of an instruction, beside the store's three open ones. The schema's Result explains them.
const (
	saved       = "saved"
	refused     = "refused"
	provisional = "provisional"
	declined    = "declined"
	cancelled   = "cancelled"
	noted       = "noted"
	signed      = "signed"
	forgotten   = "forgotten"
)

// The gateway's own reasons.
const (
	badField         protocol.Reason = "BAD_FIELD"
	referenceReused  protocol.Reason = "REFERENCE_REUSED"
	tradeRepeated    protocol.Reason = "TRADE_REPEATED"
	unknownReference protocol.Reason = "UNKNOWN_REFERENCE"
	samePerson       protocol.Reason = "SAME_PERSON"
	notAwaiting      protocol.Reason = "NOT_AWAITING_APPROVAL"
	overtaken        protocol.Reason = "OVERTAKEN"
	alreadyEnded     protocol.Reason = "ALREADY_ENDED"
	noTrade          protocol.Reason = "NO_TRADE"
	notSettled       protocol.Reason = "NOT_SETTLED"
	badProof         protocol.Reason = "BAD_PROOF"
	overDailySum     protocol.Reason = "OVER_DAILY_SUM"
	released         protocol.Reason = "RELEASED"
	notChecked       protocol.Reason = "NOT_CHECKED"
	undecided        protocol.Reason = "UNDECIDED"
	secondPerson     protocol.Reason = "SECOND_PERSON"
	notYetSealed     protocol.Reason = "NOT_SEALED"
	folderLocked     protocol.Reason = "FOLDER_LOCKED"
	folderRestored   protocol.Reason = "FOLDER_RESTORED"
)

// A refusal is an error that says that nothing was done, and why.
type refusal struct {
	reason protocol.Reason
	advice string
}

func (r *refusal) Error() string { return string(r.reason) + ": " + r.advice }

func refuse(reason protocol.Reason, format string, args ...any) error {
	return &refusal{reason: reason, advice: fmt.Sprintf(format, args...)}
}

// check returns the refusal for one of the network's reasons, or nil for OK.
func check(reason protocol.Reason) error {
	if reason == protocol.OK {
		return nil
	}
	return &refusal{reason: reason, advice: reason.Advice()}
}

func result(outcome string, reason protocol.Reason, advice string) *gw.Result {
	if reason != protocol.OK {
		advice = cmp.Or(advice, reason.Advice())
	}
	return &gw.Result{Outcome: outcome, Reason: string(reason), Advice: advice}
}

// ofError takes whatever is no refusal for unknown, since an earlier try may have got further than this one.
func ofError(err error) *gw.Result {
	if u, ok := errors.AsType[*unsealed](err); ok {
		return result(store.Unknown, u.reason, u.advice)
	}
	r, ok := errors.AsType[*refusal](err)
	switch {
	case !ok:
		return result(store.Unknown, protocol.OK, fmt.Sprintf("Send the same again. %+q", fmt.Sprint(err)))
	case r.reason == protocol.Forgotten:
		return result(forgotten, r.reason, r.advice)
	case r.reason == protocol.NotSaved, r.reason == unknownReference:
		return result(provisional, r.reason, r.advice)
	}
	return result(refused, r.reason, r.advice)
}

// notDecided is for a read that the network has answered, but not with the instruction's result.
func notDecided(why string) *gw.Result {
	return result(store.Unknown, undecided, why+" Send the same again.")
}

// kept is for a side or a request to cancel that the network keeps.
func kept(reason protocol.Reason) *gw.Result {
	return result(saved, reason, "It waits for the counterparty's.")
}

// ofFate is for any write that the SDK has made.
func ofFate(fate client.Fate, reason protocol.Reason, err error) *gw.Result {
	switch {
	case fate == client.FateDone && reason.Kept():
		return kept(reason)
	case fate == client.FateDone:
		return &gw.Result{Outcome: saved}
	case fate == client.FateRefused:
		return result(refused, reason, "")
	case fate == client.FateProvisional:
		return result(provisional, reason, "")
	case reason == protocol.Forgotten:
		return result(forgotten, reason, "")
	}
	return ofError(err)
}

func ofAnswer(a client.Answer, err error) *gw.Result {
	r := ofFate(a.Fate(), a.Reason, err)
	if a.Saved() {
		r.Cycle = a.Cycle
	}
	if a.Differs != 0 {
		r.Advice += fmt.Sprintf(" It differs in: %s.", a.Differs)
	}
	return r
}

// ofPlaced is for one ledger transaction or reservation request.
func ofPlaced(results []client.Result, err error) *gw.Result {
	if len(results) == 0 {
		return ofError(err)
	}
	return ofFate(results[0].Fate(), results[0].Reason, err)
}

func copyOf(r *gw.Result) *gw.Result { return proto.CloneOf(r) }

func encode(m proto.Message) []byte {
	data, _ := proto.MarshalOptions{Deterministic: true}.Marshal(m) // It fails only for text that is not UTF-8, which has been refused.
	return data
}

// setResult changes an entry's outcome.
func setResult(e *store.Entry, r *gw.Result) {
	e.Outcome = r.Outcome
	e.Result = encode(r)
}

// resultOf returns what an entry's last try was told.
func resultOf(e *store.Entry) *gw.Result {
	r := new(gw.Result)
	if err := proto.Unmarshal(e.Result, r); err != nil {
		r = ofError(err)
	}
	r.Reference = e.Reference
	return r
}

func instructionOf(e *store.Entry) (*gw.Instruction, error) {
	in := new(gw.Instruction)
	if err := proto.Unmarshal(e.Body, in); err != nil {
		return nil, err
	}
	if hasUnknownFields(in.ProtoReflect()) {
		return nil, errors.New("a later release of the gateway took this instruction, so ask that one")
	}
	return in, nil
}

func recordOf(e *store.Entry) (*gw.Record, error) {
	in, err := instructionOf(e)
	return &gw.Record{Instruction: in, InstructedBy: e.Caller, InstructedAt: timeText(e.At), DecidedBy: e.Decider, Result: resultOf(e), OnHold: e.Hold && e.Outcome != saved}, err
}
