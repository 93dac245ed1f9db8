package protocol

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

// The first byte of each change. No tag is ever used twice, and a new kind takes the next above the last.
const (
	tagAdmit               = 1
	tagSuspend             = 2
	tagReinstate           = 3
	tagReplaceKey          = 4
	tagList                = 5
	tagDelist              = 6
	tagSetCycle            = 7
	tagSetExclusion        = 8
	tagSetCarry            = 9
	tagSetDeadline         = 10
	tagHalt                = 11
	tagResume              = 12
	tagReplaceOperator     = 13
	tagReplaceNode         = 14
	tagSetObligationLimit  = 15
	tagRepairSchedule      = 16
	tagSetEffort           = 17
	tagReleaseReservations = 20
	tagAdmitVenue          = 32
	tagSuspendVenue        = 33
	tagReinstateVenue      = 34
	tagReplaceVenueKey     = 35
	tagSetVenueLimit       = 36
	tagSetFailDays         = 48
	tagSetDatedLimit       = 49
	tagSetTotal            = 50
	tagSetVersion          = 64
	tagSetWeight           = 65
	tagSetIssuerKey        = 66
	tagRecovery            = 67
	tagRevokeIssuerKey     = 68
	tagReleaseHolds        = 69
	tagShutOut             = 70
	tagSetWeekend          = 71
	tagSetHoliday          = 72
	tagSetOwner            = 73
	tagDeclareDefault      = 74
)

// A change whose tag is firstFramedTag or above has its length next, so that a client which does not know it can skip it.
const (
	firstFramedTag = 64
	maxFramedBytes = 1 << 10
)

// changeKinds has, by tag, every kind of change with the first protocol version that has it. A kind that is not here can be neither read nor enacted.
var changeKinds = [256]changeKind{
	tagAdmit:               since(1, readAdmit),
	tagSuspend:             since(1, readSuspend),
	tagReinstate:           since(1, readReinstate),
	tagReplaceKey:          since(1, readReplaceKey),
	tagList:                since(1, readList),
	tagDelist:              since(1, readDelist),
	tagSetCycle:            since(1, readSetCycle),
	tagSetExclusion:        since(1, readSetExclusion),
	tagSetCarry:            since(1, readSetCarry),
	tagSetDeadline:         since(1, readSetDeadline),
	tagHalt:                since(1, readHalt),
	tagResume:              since(1, readResume),
	tagReplaceOperator:     since(1, readReplaceOperator),
	tagReplaceNode:         since(1, readReplaceNode),
	tagSetObligationLimit:  since(1, readSetObligationLimit),
	tagRepairSchedule:      since(1, readRepairSchedule),
	tagSetEffort:           since(1, readSetEffort),
	tagReleaseReservations: since(1, readReleaseReservations),
	tagAdmitVenue:          since(1, readAdmitVenue),
	tagSuspendVenue:        since(1, readSuspendVenue),
	tagReinstateVenue:      since(1, readReinstateVenue),
	tagReplaceVenueKey:     since(1, readReplaceVenueKey),
	tagSetVenueLimit:       since(1, readSetVenueLimit),
	tagSetFailDays:         since(1, readSetFailDays),
	tagSetDatedLimit:       since(1, readSetDatedLimit),
	tagSetTotal:            since(1, readSetTotal),
	tagSetVersion:          since(1, readSetVersion),
	tagSetWeight:           since(2, readSetWeight),
	tagSetIssuerKey:        since(2, readSetIssuerKey),
	tagRecovery:            since(2, readRecovery),
	tagRevokeIssuerKey:     since(3, readRevokeIssuerKey),
	tagReleaseHolds:        since(3, readReleaseHolds),
	tagShutOut:             since(3, readShutOut),
	tagSetWeekend:          since(4, readSetWeekend),
	tagSetHoliday:          since(4, readSetHoliday),
	tagSetOwner:            since(4, readSetOwner),
	tagDeclareDefault:      since(4, readDeclareDefault),
}

type changeKind struct {
	since int // 0 if the tag is unused
	read  func(*wire.Reader) Change
}

func since[C Change](version int, read func(*wire.Reader) C) changeKind {
	return changeKind{since: version, read: func(r *wire.Reader) Change { return read(r) }}
}

func appendFramed(b []byte, tag byte, body []byte) []byte {
	return wire.AppendBytes(append(b, tag), body)
}

func readChange(r *wire.Reader) Change {
	tag := r.Byte()
	read := changeKinds[tag].read
	switch {
	case tag < firstFramedTag && read == nil:
		r.Require(false)
		return nil
	case tag < firstFramedTag:
		return read(r)
	case read == nil:
		return UnknownChange{Tag: tag, Body: r.Text()}
	}
	body := wire.NewReader(r.Bytes())
	c := read(body)
	r.Require(body.Done() == nil)
	return c
}

// firstVersionOf returns the first protocol version that has a change. No version has one whose kind is not listed.
func firstVersionOf(change Change) int {
	switch c := change.(type) {
	case nil:
		return maxVersion + 1
	case UnknownChange:
		return FirstVersion // A client follows an amendment that has one. A node takes no ballot for it: see [Motion.Known].
	case SetTotal:
		if c.Total == BookTotal {
			return 2
		}
	case Recovery:
		if c.From != "" {
			return 4
		}
	}
	return cmp.Or(changeKinds[change.Append(nil)[0]].since, maxVersion+1)
}

// Reads reports whether the protocol version in force has all the kinds of change that are in a motion.
func (n *Network) Reads(m Motion) bool {
	return !slices.ContainsFunc(m.Changes, func(c Change) bool { return firstVersionOf(c) > n.ProtocolVersion() })
}
