package protocol

// This file lists every branch on the protocol version, each as a predicate that says what differs. All are false in version 1, and they are in order of version.
// The first version of each kind of motion is in changekinds.go.
//
// It matters which configuration version is asked. To settle a cycle, the council asks the one under which that cycle
// was open, since it may be settled after a switch. To take in an entry, a state machine asks the one in force at
// that place in its log. A node's own latest knowledge may be ahead of both, and must not decide anything replicated.

// SparesLateCycles reports whether a late cycle leaves an undated obligation that fails in it all the tries that it had.
func (n *Network) SparesLateCycles() bool { return n.ProtocolVersion() >= 2 }

// TakesTurns reports whether the council admits every dated obligation that the shards have saved, and lets an excess wait on disk for its turn.
func (n *Network) TakesTurns() bool { return n.ProtocolVersion() >= 2 }

// MatchesNearestCash reports whether a side without a trade id takes the partner with the nearest cash, before the oldest.
func (n *Network) MatchesNearestCash() bool { return n.ProtocolVersion() >= 2 }

// TakesMarkedSides reports whether a side may be on hold from the start.
func (n *Network) TakesMarkedSides() bool { return n.ProtocolVersion() >= 2 }

// WeighsFirstPayments reports whether a transfer's weight and room go by whom its payer has paid before, and not by what the payees hold.
func (n *Network) WeighsFirstPayments() bool { return n.ProtocolVersion() >= 2 }

// KeepsQuotasSpentInOutages reports whether a balance check renews a ledger's quotas only while settlement is halted.
func (n *Network) KeepsQuotasSpentInOutages() bool { return n.ProtocolVersion() >= 2 }

// RecordsChoices reports whether the council's audit log has what each attempt excluded, so that an audit need not repeat the search.
func (n *Network) RecordsChoices() bool { return n.ProtocolVersion() >= 2 }

// StagesLegs reports whether a draft's legs go to the ledgers ahead of the cut-off, so that a lock may bring only a difference.
func (n *Network) StagesLegs() bool { return n.ProtocolVersion() >= 2 }

// HoldsTheMarket reports whether shards count dated obligations before they acknowledge them, share a cycle's intake among those
// who want it, and hand on what missed cycles could not take. Members then have weights, and the book has a total.
func (n *Network) HoldsTheMarket() bool { return n.ProtocolVersion() >= 2 }

// QueuesForMandates reports whether, after an outage of the council, a venue's trade that is over a mandate waits untried for its room.
func (n *Network) QueuesForMandates() bool { return n.ProtocolVersion() >= 2 }

// LeavesSidesInBatches reports whether a shard keeps no copy of a side in its records or its snapshot, and frees the room of expired sides a few thousand at a time.
func (n *Network) LeavesSidesInBatches() bool { return n.ProtocolVersion() >= 2 }

// DraftsBooks reports whether the log may order drafts of the open cycle's book, which its first attempt then repairs.
func (n *Network) DraftsBooks() bool { return n.ProtocolVersion() >= 2 }

// PricesContestedBooks reports whether netting gives a contested book the priced search, which also counts how long an obligation has waited.
func (n *Network) PricesContestedBooks() bool { return n.ProtocolVersion() >= 2 }

// Recovers reports whether an issuer's keys can be changed, and a group that is lost beyond its fault budget can be recovered.
func (n *Network) Recovers() bool { return n.ProtocolVersion() >= 2 }

// PutsOffStragglers reports whether a batch says when its rows came, so that a shard can put off those that only a later change has let in.
func (n *Network) PutsOffStragglers() bool { return n.ProtocolVersion() >= 3 }

// CancelsRefusedTrades reports whether both parties can cancel a trade that a suspension or a delisting keeps from being saved,
// so that it can never settle afterwards.
func (n *Network) CancelsRefusedTrades() bool { return n.ProtocolVersion() >= 3 }

// TakesProvisos reports whether a signer can veto or hold a whole trade before it is saved, and withdraw a side before its trade date.
func (n *Network) TakesProvisos() bool { return n.ProtocolVersion() >= 3 }

// SkipsMandateNumbers reports whether a member can use up a mandate's number, and leave the live one as it is.
func (n *Network) SkipsMandateNumbers() bool { return n.ProtocolVersion() >= 3 }

// BriefsOfCommits reports whether an authority tells its workers of a commit ahead of its outcomes. Nothing replicated depends on that.
func (n *Network) BriefsOfCommits() bool { return n.ProtocolVersion() >= 3 }

// TellsOwnReferences reports whether the status of a matched trade names its reader's own side. Nothing replicated depends on that.
func (n *Network) TellsOwnReferences() bool { return n.ProtocolVersion() >= 3 }

// ShutsOutLedgers reports whether a motion can have the council stop hearing a ledger that is to be recovered.
func (n *Network) ShutsOutLedgers() bool { return n.ProtocolVersion() >= 3 }

// TakesNotices reports whether anybody can tell a ledger of an amendment, and replicas that are thought lost take no ledger transaction.
func (n *Network) TakesNotices() bool { return n.ProtocolVersion() >= 3 }

// BlursItsRoom reports whether the count of accounts at which a ledger refuses a transfer is a secret, and another for each.
func (n *Network) BlursItsRoom() bool { return n.ProtocolVersion() >= 3 }

// EndsBlocksAtCommits reports whether a ledger takes no further instruction in a block that has committed a cycle. A recovered ledger then closes each cycle where the lost one did.
func (n *Network) EndsBlocksAtCommits() bool { return n.ProtocolVersion() >= 3 }

// KeepsDatesAfterOutcomes reports whether the council remembers when trades ended, so that their dates are kept for a day after that.
func (n *Network) KeepsDatesAfterOutcomes() bool { return n.ProtocolVersion() >= 3 }

// MeasuresOutages reports whether the authorities tell the log when the service was away. Members then get back their time to fund,
// and a venue's trade waits for room after any outage, never at another's cost, and never past the end of its mandate.
func (n *Network) MeasuresOutages() bool { return n.ProtocolVersion() >= 3 }

// KeepsEachCallerAWholeRetry reports whether an authority's budget of rows that save nothing has a whole call's for each member and venue.
func (n *Network) KeepsEachCallerAWholeRetry() bool { return n.ProtocolVersion() >= 3 }

// BindsAuthTokens reports whether an auth token must name its node, so that a Byzantine one cannot replay it at the others.
// It goes by the version at which the network began, since a switch must not lock out a member's running program.
func (n *Network) BindsAuthTokens() bool { return n.Version >= 3 }

// BoundsNetting reports whether the priced search and the exchanges for urgent obligations stop at fixed numbers of steps, however large the book is.
func (n *Network) BoundsNetting() bool { return n.ProtocolVersion() >= 3 }

// PacksSnapshots reports whether the council's snapshot has its carried obligations as they are in memory, and leaves long lists of lots in the records.
func (n *Network) PacksSnapshots() bool { return n.ProtocolVersion() >= 3 }

// NetsMoreFairly reports whether a carried delivery may displace several newer debits, exchanges by age follow the urgent ones, and netting
// knows which obligations are near their last tries.
func (n *Network) NetsMoreFairly() bool { return n.ProtocolVersion() >= 3 }

// RepeatsExcusedSearches reports whether an audit repeats the search for a choice that blames netting's budget or a bug.
// Only version 3 does. Later ones list such a choice, so that their audits need no copy of their search.
func (n *Network) RepeatsExcusedSearches() bool { return n.ProtocolVersion() == 3 }

// EndsWaitsEarly reports whether a credit ends a ledger transaction's wait for a lock, and a void row takes back what waits.
func (n *Network) EndsWaitsEarly() bool { return n.ProtocolVersion() >= 3 }

// KeepsSpareRoom reports whether missed cycles also hand on room that no league can take.
func (n *Network) KeepsSpareRoom() bool { return n.ProtocolVersion() >= 3 }

// FreesSettledPlaces reports whether the council tells the shards how many dated obligations are still open.
func (n *Network) FreesSettledPlaces() bool { return n.ProtocolVersion() >= 3 }

// SweepsLastTurns reports whether a day's last cycle settles what is funded among the obligations that have no turn in it, and would end with it.
func (n *Network) SweepsLastTurns() bool { return n.ProtocolVersion() >= 3 }

// BlamesHoldsUnderEitherRule reports whether a member who is short only for another's hold is a knock-on under the rule that leaves members out whole.
func (n *Network) BlamesHoldsUnderEitherRule() bool { return n.ProtocolVersion() >= 3 }

// CoversConfirmations reports whether a node holds a confirmation back until another group has saved a signed head that covers it. Nothing replicated depends on that.
func (n *Network) CoversConfirmations() bool { return n.ProtocolVersion() >= 3 }

// Countersigns reports whether a node acts on the council's handover only once a ledger has countersigned it.
func (n *Network) Countersigns() bool { return n.ProtocolVersion() >= CountersigningVersion }

// LeavesTraces reports whether a ledger's receipts name its payments and give its times, so that a recovery neither counts the first twice nor changes the second.
func (n *Network) LeavesTraces() bool { return n.ProtocolVersion() >= 3 }

// AwaitsLastReadings reports whether a ledger waits for its fourth replica's reading of the clock, if the first three could make a block's time late.
func (n *Network) AwaitsLastReadings() bool { return n.ProtocolVersion() >= 4 }

// AnswersEarlySides reports whether a side of a trade that was cancelled before its trade date is a retry or a conflict, like one of any other saved trade.
func (n *Network) AnswersEarlySides() bool { return n.ProtocolVersion() >= 4 }

// TellsWhenReservationsDiffer reports whether a beneficiary that names another amount or asset in a draw or a release is told so, and not that there is no such reservation.
func (n *Network) TellsWhenReservationsDiffer() bool { return n.ProtocolVersion() >= 4 }

// RecoversFromClosingStates reports whether a recovery may name closing states, at which its new nodes begin in place of the genesis.
func (n *Network) RecoversFromClosingStates() bool { return n.ProtocolVersion() >= 4 }

// OpensCashAccountsFreely reports whether a transfer of cash weighs the same whomever it pays. Each member has only one cash account, so no payer can fill that ledger.
func (n *Network) OpensCashAccountsFreely() bool { return n.ProtocolVersion() >= 4 }

// SplitsReservations reports whether a reservation's beneficiary may draw or release a part of it.
func (n *Network) SplitsReservations() bool { return n.ProtocolVersion() >= 4 }

// DatesReservations reports whether the council remembers, of a reservation that has ended, the cycle in which it was locked.
func (n *Network) DatesReservations() bool { return n.ProtocolVersion() >= 4 }

// GrantsAllowances reports whether a mandate can sign its time and a cap on its allowance. An outage then adds to that allowance, and no new trade is queued.
func (n *Network) GrantsAllowances() bool { return n.ProtocolVersion() >= 4 }

// KeepsEvents reports whether a shard records, for members' feeds, what becomes of each side and who asks to cancel a trade.
func (n *Network) KeepsEvents() bool { return n.ProtocolVersion() >= 4 }

// SealsGateways reports whether the council keeps the last change of each gateway's folder, so that a copy which has gone back cannot act.
func (n *Network) SealsGateways() bool { return n.ProtocolVersion() >= 4 }

// TimesOutages reports whether the claim of an outage stands for a time, which a change of the schedule leaves as it is, and may reach a day's cycles ahead of the cuts.
func (n *Network) TimesOutages() bool { return n.ProtocolVersion() >= 4 }

// SparesShrinkingBacklogs reports whether a network that is catching up never counts as too slow for its schedule.
func (n *Network) SparesShrinkingBacklogs() bool { return n.ProtocolVersion() >= 4 }

// ListsFailuresOnce reports whether a proposal's tree of outcomes leaves out an obligation that an earlier cycle left open, until it ends.
func (n *Network) ListsFailuresOnce() bool { return n.ProtocolVersion() >= 4 }

// RecordsBriefChoices reports whether the council's audit log says only which side each exclusion blames, and leaves the amount for an audit to work out.
func (n *Network) RecordsBriefChoices() bool { return n.ProtocolVersion() >= 4 }

// TakesSpeltRows reports whether every authority reads a call's rows as they are signed, and can give one answer for many. Nothing replicated depends on that.
func (n *Network) TakesSpeltRows() bool { return n.ProtocolVersion() >= 4 }

// SendsFragments reports whether each signer of a long instruction or receipt sends a fragment of it unasked. Earlier releases would drop that. Nothing replicated depends on it.
func (n *Network) SendsFragments() bool { return n.ProtocolVersion() >= 4 }

// ExplainsPulses reports whether a pulse says why its node does not work, and how late the next may be. Nothing replicated depends on that.
func (n *Network) ExplainsPulses() bool { return n.ProtocolVersion() >= 4 }

// Reprieves reports whether a cycle that an outage disturbs spares what fails in it, as a late one does, and so need not wait for members to fund.
func (n *Network) Reprieves() bool { return n.ProtocolVersion() >= 4 }

// TakesKinds reports whether a trade may be a free delivery or a payment alone.
func (n *Network) TakesKinds() bool { return n.ProtocolVersion() >= 4 }

// TakesCloses reports whether a trade may have a close, which makes it a repo.
func (n *Network) TakesCloses() bool { return n.ProtocolVersion() >= 4 }

// KeepsForwardSides reports whether an unmatched side with a distant settlement date waits until its trade's last day, though its trade date is too old by then.
func (n *Network) KeepsForwardSides() bool { return n.ProtocolVersion() >= ForwardSidesVersion }

// RefitsAfterSweeps reports whether a sweep after netting may credit any account, since what was excluded is then fitted again. Every fit is recorded, and cover has both accounts of each obligation that a sweep tries.
func (n *Network) RefitsAfterSweeps() bool { return n.ProtocolVersion() >= 4 }

// WithholdsSettledShare reports whether only operators are told what share of its value a cycle settled. Nothing replicated depends on that.
func (n *Network) WithholdsSettledShare() bool { return n.ProtocolVersion() >= 4 }

// NetsPromptly reports whether netting after the cut-off has few steps: drafts are mended as rows come, and the cut abandons a whole draft that five authorities have yet to fit.
func (n *Network) NetsPromptly() bool { return n.ProtocolVersion() >= 4 }
