package protocol

// A Reason is a stable code that says why something was refused. Codes are
// never renamed or reused. The empty Reason, OK, means that nothing was wrong.
type Reason string

// The reasons. Each has a sentence in the table below.
const (
	OK Reason = ""

	Malformed         Reason = "MALFORMED"
	BadID             Reason = "BAD_ID"
	BadTradeDate      Reason = "BAD_TRADE_DATE"
	UnknownMember     Reason = "UNKNOWN_MEMBER"
	SameParty         Reason = "SAME_PARTY"
	BadISIN           Reason = "BAD_ISIN"
	UnknownSecurity   Reason = "UNKNOWN_SECURITY"
	WrongLedger       Reason = "WRONG_LEDGER"
	BadAmount         Reason = "BAD_AMOUNT"
	BadKind           Reason = "BAD_KIND"
	KindNotInForce    Reason = "KIND_NOT_IN_FORCE"
	BadShape          Reason = "BAD_SHAPE"
	BadSettlementDate Reason = "BAD_SETTLEMENT_DATE"
	BadLastDay        Reason = "BAD_LAST_DAY"
	BadAcceptBy       Reason = "BAD_ACCEPT_BY"
	BadCloseTime      Reason = "BAD_CLOSE_TIME"
	BadCloseLastDay   Reason = "BAD_CLOSE_LAST_DAY"
	BadCloseCash      Reason = "BAD_CLOSE_CASH"
	MissingSignature  Reason = "MISSING_SIGNATURE"
	BadSignature      Reason = "BAD_SIGNATURE"

	StaleTradeDate    Reason = "STALE_TRADE_DATE"
	FutureTradeDate   Reason = "FUTURE_TRADE_DATE"
	TooLate           Reason = "TOO_LATE"
	NotASettlementDay Reason = "NOT_A_SETTLEMENT_DAY"
	Forgotten         Reason = "FORGOTTEN" // neither an acknowledgement nor a refusal
	Conflict          Reason = "CONFLICT"
	Cancelled         Reason = "CANCELLED"

	// These two are no refusals. The row is kept, and waits for the counterparty's.
	Unmatched             Reason = "UNMATCHED"
	CancellationRequested Reason = "CANCELLATION_REQUESTED"

	BadSide        Reason = "BAD_SIDE"
	BadTolerance   Reason = "BAD_TOLERANCE"
	SideChanged    Reason = "SIDE_CHANGED"
	SideExists     Reason = "SIDE_EXISTS"
	SideLimit      Reason = "SIDE_LIMIT"
	SideWithdrawn  Reason = "SIDE_WITHDRAWN"
	SideExpired    Reason = "SIDE_EXPIRED"
	AlreadyMatched Reason = "ALREADY_MATCHED"
	NotSaved       Reason = "NOT_SAVED"

	BadModification   Reason = "BAD_MODIFICATION"
	NotHoldable       Reason = "NOT_HOLDABLE"
	StaleVersion      Reason = "STALE_VERSION"
	FutureVersion     Reason = "FUTURE_VERSION"
	ModificationLimit Reason = "MODIFICATION_LIMIT"
	Held              Reason = "HELD"
	Vetoed            Reason = "VETOED"
	AlreadySaved      Reason = "ALREADY_SAVED"

	// These two are no answer to a row. They say why it has none yet.
	ObligationLimit Reason = "OBLIGATION_LIMIT"
	RetryLimit      Reason = "RETRY_LIMIT"

	Shortfall           Reason = "SHORTFALL"
	NettingBudget       Reason = "NETTING_BUDGET"
	LastDayOver         Reason = "LAST_DAY_OVER"
	TermOver            Reason = "TERM_OVER"
	OpenRejected        Reason = "OPEN_REJECTED"
	CloseFailed         Reason = "CLOSE_FAILED"
	Defaulted           Reason = "DEFAULTED"
	DatedLimit          Reason = "DATED_LIMIT"
	SupplyLimit         Reason = "SUPPLY_LIMIT"
	IDReused            Reason = "ID_REUSED"
	UnknownReservation  Reason = "UNKNOWN_RESERVATION"
	ReservationDiffers  Reason = "RESERVATION_DIFFERS"
	MoreThanHeld        Reason = "MORE_THAN_HELD"
	PartNotInForce      Reason = "PART_NOT_IN_FORCE"
	NotHeld             Reason = "NOT_HELD"
	TooManyReservations Reason = "TOO_MANY_RESERVATIONS"
	TakenBack           Reason = "TAKEN_BACK"
	TooManyAccounts     Reason = "TOO_MANY_ACCOUNTS"
	QuotaSpent          Reason = "QUOTA_SPENT"      // no answer: it says why a ledger transaction or a request has none yet
	WaitingForLock      Reason = "WAITING_FOR_LOCK" // no answer either

	MemberSuspended  Reason = "MEMBER_SUSPENDED"
	SecurityDelisted Reason = "SECURITY_DELISTED"
	KeyReplaced      Reason = "KEY_REPLACED"

	UnknownVenue     Reason = "UNKNOWN_VENUE"
	VenueSuspended   Reason = "VENUE_SUSPENDED"
	VenueLimit       Reason = "VENUE_LIMIT" // no answer: it says why a row has none yet
	NoMandate        Reason = "NO_MANDATE"
	OverMandate      Reason = "OVER_MANDATE"
	BadMandateNumber Reason = "BAD_MANDATE_NUMBER"
	FutureMandate    Reason = "FUTURE_MANDATE" // no answer: it says why a mandate has none yet

	UnknownMotion  Reason = "UNKNOWN_MOTION"
	MotionClosed   Reason = "MOTION_CLOSED"
	TooManyMotions Reason = "TOO_MANY_MOTIONS"
	BadLapse       Reason = "BAD_LAPSE"

	BadPass    Reason = "BAD_PASS"
	NotAParty  Reason = "NOT_A_PARTY"
	NoSuchPart Reason = "NO_SUCH_PART"
	IsARepo    Reason = "IS_A_REPO"
	TooLarge   Reason = "TOO_LARGE"
	RetryLater Reason = "RETRY_LATER"
	NotReady   Reason = "NOT_READY"
	NotKept    Reason = "NOT_KEPT"

	LostHistory Reason = "LOST_HISTORY"
)

// One reason may refuse a row, reject a trade, or reject only a part of one. Its advice must be safe in each case.
const (
	rebooking = " Book again, under a new trade id, only what the trade's status shows as rejected: other parts of a shaped trade may settle."
	revivable = " A trade that was refused can still be saved until its date is too old, or from a side until its last day, so until then do not book it under another id, date or venue, or settle it elsewhere, unless both parties have first had it cancelled."
)

var advice = map[Reason]string{
	Malformed:         "It does not have the form that the specification describes; correct it and send it again.",
	BadID:             "Use an id of 1 to 64 bytes of UTF-8 without control characters.",
	BadTradeDate:      "Give the trade date as a real day in the form YYYYMMDD.",
	UnknownMember:     "A party is not a member of this network; check the names against the genesis file.",
	SameParty:         "Both sides are the same member; name two different members.",
	BadISIN:           "That is not an ISIN; check its twelve characters and its check digit.",
	UnknownSecurity:   "That security is not listed on this network; check it against the genesis file.",
	WrongLedger:       "Send cash to ReserveLedger and securities to TitleNet.",
	BadAmount:         "Use whole amounts from 1 to 9223372036854775807. A trade of the kind free has no cash, one of the kind payment has no quantity, and no other has a zero.",
	BadKind:           "Give the kind as sale, free or payment. A venue's trade can only be a sale without a close, since a mandate covers nothing else.",
	KindNotInForce:    "Free deliveries, payments alone and repos need protocol version 4, and this network has not switched to it. Whoever holds the signed row can have it saved after the switch, while its trade date is recent, so do not settle it elsewhere until that date is too old.",
	BadShape:          "Use a shape of 2 to 16 parts that leaves each at least one unit and one cent, or 0 for none. A free delivery needs only the unit, and a payment alone or a repo can have no shape.",
	BadSettlementDate: "Give the settlement date as a real day in the form YYYYMMDD, from the trade date up to 30 days after it.",
	BadLastDay:        "Give the last day as a real day in the form YYYYMMDD, up to 30 days after the settlement date, or after the trade date if there is none.",
	BadAcceptBy:       "Give the time by which the obligation must be accepted in Unix milliseconds.",
	BadCloseTime:      "Give a repo the time of its close, in Unix milliseconds: after the start of its settlement date, or of its trade date if there is none, and up to 370 days after that date.",
	BadCloseLastDay:   "Give the close's last day as a real day in the form YYYYMMDD, from 1 to 30 days after the day of the close, or leave it out for 30.",
	BadCloseCash:      "Give the cash of the close as a whole amount from 1 to 9223372036854775807. Only a loan of bonds, which has the kind free, has none.",
	MissingSignature:  "A signature is missing; have each party sign, then send it again.",
	BadSignature:      "A signature does not match; have each party sign these very terms for this network.",

	StaleTradeDate:    "It is not saved, and the trade date is too old for a new obligation. The repair of a schedule that has run ahead could still let it in, so agree a current date only if this one is too old by your own calendar as well.",
	FutureTradeDate:   "The trade date has not come yet; send it on that day. Whoever holds the signed row can have it saved then, so do not book the trade under another id or date, unless both parties have first had it cancelled.",
	TooLate:           "It is not saved, and the open cycle closes after its time for acceptance or its last day, or would have its close due; agree later ones, and sign again under the same id and date.",
	NotASettlementDay: "It is not saved, and its settlement date or its last day is in the weekend or a holiday; agree an open day, which korvane calendar shows, and sign again under the same id and date." + revivable,
	Forgotten:         "This is not a refusal: that trade date is no longer remembered, so it may or may not have settled back then, and nothing was done now; look it up in your outcomes before you book it again.",
	Conflict:          "An obligation with this identity and other terms is already saved, and stands. A different trade needs its own id. To correct this one, cancel it." + rebooking,
	Cancelled:         "Both parties cancelled it." + rebooking,

	Unmatched:             "This is not a refusal: the side is kept and shown to the counterparty, and nothing will settle until it is matched; ask for its status.",
	CancellationRequested: "This is not a refusal: the request is kept, and changes nothing unless the counterparty asks too before the trade has ended; ask for its status.",

	BadSide:        "Say whether it is from the buyer or the seller; a side names no venue, a withdrawal has no terms, and a cancellation request, alone, names its trade's first cycle, and has no terms, and no reference but close.",
	BadTolerance:   "Only a buyer's side may have a tolerance, of at most 2,500 minor units of cash, and not that of a free delivery.",
	SideChanged:    "A side with this reference and other terms has been taken, and cannot be changed; withdraw it, and only once it is withdrawn send another with a new reference.",
	SideExists:     "You have another unmatched side with this trade id; withdraw that one, then send this again.",
	SideLimit:      "This shard keeps no more unmatched sides of yours, or no more that differ only a little in cash; send it again as soon as some are withdrawn or matched, or else after the next cut-off. The room of expired sides comes back at cut-offs, and most expire at midnight UTC.",
	SideWithdrawn:  "The side has been withdrawn for good; send another with a new reference.",
	SideExpired:    "The side expired unmatched, or its sender's key was replaced; send another with a new reference.",
	AlreadyMatched: "The side has been matched, and cannot be withdrawn; each party must ask to cancel the trade.",
	NotSaved:       "No trade is saved under this identity, or none for the first cycle that a request names, or no repo whose close could be given up; withdraw your side if it is unmatched, or ask again once it is matched.",

	BadModification:   "A modification has a sender, a reference and the version that it replaces, and has no terms or tolerance; no other row has replaces or urgent, and only a side, from version 2 on, has hold. A proviso needs version 3, and for a hold terms with may_hold.",
	NotHoldable:       "Only a trade that was matched from sides, or whose signed terms have may_hold, can be held; ask the counterparty to cancel it instead.",
	StaleVersion:      "Another modification has replaced the version that this one names; read your version from the trade's status, and sign a new one.",
	FutureVersion:     "Your conditions of the trade have not reached the version that this names; read your version from the trade's status, and sign a new one.",
	ModificationLimit: "You have held, released, marked or barred ahead as many obligations as this shard takes from one member in a cycle; send it again after the cut-off.",
	Held:              "A party was still holding it when its carries or its days ran out." + rebooking,
	Vetoed:            "One who signed the trade has vetoed it before it was saved, and can let it in again; ask them." + revivable,
	AlreadySaved:      "The trade is saved, so no proviso applies; hold it, or have both parties cancel it.",

	ObligationLimit: "This is not a refusal: a party has reached its limit of new obligations or cancellations for this cycle, or its share of a total; send it again after the cut-off. If a dated trade is put off again, it lacks a place: those come free at midnight UTC, and by cancellation.",
	RetryLimit:      "This is not a refusal: you have sent this node too many rows that saved nothing new; ask for their status instead, or send them again more slowly.",

	Shortfall:           "Too little is available; fund the account, or have a reservation released. A ledger transaction or a request then needs a new id." + rebooking,
	NettingBudget:       "The obligation would have fitted, but its parties' obligations spent their whole share of netting's budget; fund them, or send fewer that cannot settle." + rebooking,
	LastDayOver:         "More was due than a cycle tries, so it took turns, and it had not settled in them when its last day ended; fund it by the start of that day." + rebooking,
	TermOver:            "It is the open of a repo, and its date or its turn had not come by the last cycle before the close. Nothing has moved, and nothing is owed.",
	OpenRejected:        "It is the close of a repo whose open was rejected, and the open's status says why. Nothing has moved, and nothing is owed.",
	CloseFailed:         "It is the close of a repo whose open has settled, and it was short or barred up to its last day. Each party keeps what the open gave it, so take the proofs of both legs to close it out under your agreement.",
	Defaulted:           "It is the close of a repo whose open has settled, and the authorities have declared a party in default. Each party keeps what the open gave it, so take the proofs of both legs to close it out under your agreement.",
	DatedLimit:          "The buyer, the seller or the venue had reached its limit of open obligations with dates, or its portion of the network's total; have some settle, or cancel some." + rebooking,
	SupplyLimit:         "The asset's supply would pass 9223372036854775807; mint less.",
	IDReused:            "This id was already used with other terms, whose result stands; use a new id only for a different request.",
	UnknownReservation:  "No reservation has this id and these terms; check them with the member who made it.",
	ReservationDiffers:  "The reservation has another asset, or another amount left; read it, and repeat those under a new id. To take less than is left, draw or release a part.",
	TooManyReservations: "You have 4,096 reservations open, which is the limit; have some drawn or released, and use a new id.",
	TakenBack:           "Its signer took it back while it waited for a cycle's lock; to make it after all, use a new id.",
	TooManyAccounts:     "The ledger has too many accounts to open more; pay accounts that already hold the asset, and use a new id.",
	QuotaSpent:          "This is not a refusal: the signer has used its quota of transfers, requests or mandates for this cycle; send it again after the cut-off. A payment that a recovery has lost also gets this until its payer can make it again.",
	WaitingForLock:      "This is not a refusal: a cycle has locked the funds, and it will be decided once the cycle lets go of them; send it again to learn the answer.",
	MoreThanHeld:        "The reservation has less left than this part, and nothing was taken; read what is left, and ask for no more, under a new id.",
	PartNotInForce:      "A part of a reservation can be drawn or released only from protocol version 4, and this network has not switched to it. Whoever holds the signed request can have it carried out after the switch, so draw or release the whole under the same id.",
	NotHeld:             "The reservation is not held: it was refused, is not yet locked, or was already drawn or released.",

	MemberSuspended:  "A party has been suspended by the authorities; nothing new can be done with it until it is reinstated." + revivable + rebooking,
	SecurityDelisted: "The security has been delisted by the authorities, who can list it again." + revivable + rebooking,
	KeyReplaced:      "It was signed with a key that has since been replaced; sign it again with the new key, and keep its id, under which another signature may have been taken.",

	UnknownVenue:     "That is not a venue of this network; check the name against the network's list of venues.",
	VenueSuspended:   "The venue has been suspended by the authorities, who can reinstate it." + revivable + rebooking,
	VenueLimit:       "This is not a refusal: the venue has reached its limit of new obligations for this cycle, or its share of a total; send it again after the cut-off. Places for dated trades come free at midnight UTC.",
	NoMandate:        "The buyer or the seller has no live mandate for this venue; send it again once both have given one." + revivable,
	OverMandate:      "It would have taken the buyer or the seller over a limit of its mandate for this venue, and no allowance covers it; have the limit raised, or after an outage the cap on the allowance." + rebooking,
	BadMandateNumber: "The member's last mandate for this venue has this number or a later one, so this one cannot come into force, though it may have been in force before; read the last one before you sign another.",
	FutureMandate:    "This is not a refusal: the mandate before this one has not been taken here, and this one can come into force once it has; send it again.",

	UnknownMotion:  "No such motion is open; its mover must propose it before others can approve it.",
	MotionClosed:   "The motion has been enacted, has lapsed, or is void; propose a new one.",
	TooManyMotions: "This authority has too many motions open, or has lately proposed too many that were not enacted; wait, or have another authority propose it.",
	BadLapse:       "A motion must lapse within 30 days, and may name no cycle or repair that is still to come; check your clock.",

	BadPass:    "Sign a fresh auth token for this group and this node with your member key, and check your clock.",
	NotAParty:  "A member may see only its own business; ask as one of the parties.",
	NoSuchPart: "Each part of a shaped trade or a repo has a proof of its own; name a part from 1 to the trade's shape, 1 for an open, 2 for a close, and none for any other trade.",
	IsARepo:    "The answer has a repo, which this program could take for a sale; upgrade it. A program of your own sets reads_repos in its pass, once it heeds close_ms.",
	TooLarge:   "The request is too large; split it.",
	RetryLater: "The node is busy and did not take the request; send it again shortly, or to another node.",
	NotReady:   "The node is catching up; ask another node.",
	NotKept:    "The node no longer keeps that moment; read a later one.",

	LostHistory: "The nodes lack history in which they confirmed a write to you; tell the operators, and keep your counterfoils, which are the evidence.",
}

// Advice returns a sentence that says what to do.
func (r Reason) Advice() string { return advice[r] }

// Lasting reports whether a shard's answer to an obligation stays true for good: the acknowledgement,
// a conflict, or a forgotten date. A proof does not say when it was made, so it is enough for these alone.
// Any other refusal by a shard can be overtaken by a later copy of the obligation that is saved.
// The ends of a side last too, and so do two refusals of a modification.
func (r Reason) Lasting() bool {
	switch r {
	case OK, Conflict, Forgotten, SideChanged, SideWithdrawn, SideExpired, AlreadyMatched, NotHoldable, StaleVersion, AlreadySaved:
		return true
	}
	return false
}

// AwaitsRoom reports whether a limit has put a row off, so that it is worth sending again after a cut-off.
func (r Reason) AwaitsRoom() bool { return r == ObligationLimit || r == VenueLimit }

// Kept reports whether a one-sided row was kept to wait for the counterparty's. That it was kept stays
// true for good, but it may have stopped waiting since.
func (r Reason) Kept() bool { return r == Unmatched || r == CancellationRequested }

// Provisional reports whether time or an amendment can end this refusal of an obligation, so
// that the same trade can then be saved under the same identity.
func (r Reason) Provisional() bool {
	switch r {
	case MemberSuspended, SecurityDelisted, KeyReplaced, FutureTradeDate, StaleTradeDate, TooLate, VenueSuspended, NoMandate, SideExists, SideLimit, NotSaved,
		FutureVersion, ModificationLimit, Vetoed, NotASettlementDay:
		return true
	}
	return r.Dated()
}

// Dated reports whether an amendment could put the fault right, so that a node which lags may find it wrongly.
func (r Reason) Dated() bool {
	return r == UnknownMember || r == UnknownSecurity || r == UnknownVenue || r == BadSignature || r == BadPass || r == KindNotInForce || r == PartNotInForce ||
		r == BadModification // The switch to version 2 lets a marked side through.
}
