// Package council is the pure state machine of the seven authorities. It closes
// cycles, nets them, instructs both ledgers, and decides each verdict.
//
// These hold after every block, and invariants.go asserts them:
//
//   - At most one attempt is undecided, and it belongs to the oldest cycle
//     without a commit. Cycles therefore lock and settle in order.
//   - A digest gets one verdict: the first that the log justifies. Commit needs
//     "locked" from both ledgers. Nothing is signed until the log has decided it.
//   - A commit is issued by the block that decides it, and the next cycle's first attempt waits for its receipts.
//   - A saved obligation is due in its first cycle, waits for its date, is carried, or has one outcome.
//
// Every authority nets for itself, behind the log. The netting is a function of
// the log alone, so approving a proposal takes no further round of ordering:
// five signatures on the instruction are five approvals of its digest.
// The council neither waits nor starts goroutines: it hands netting to its caller as a [Job].
// Netting and hashing use several cores through parallel.Each, which leaves no work running.
package council

import (
	"korvane.example/korvane/internal/core/council/drafts"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/council/reservation"
	"korvane.example/korvane/internal/core/council/sealbook"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// The first byte of each kind of record. Packages lots, outcome and reservation have others.
const (
	keyCycle     = 'c' // a committed cycle: its attempts and counts
	keyLate      = 'z' // a committed cycle: it was late
	keyDisturbed = 'y' // a committed cycle: an outage touched it
)

// A Council is the state that the authorities share.
type Council struct {
	records machine.Records
	limits  netting.Limits
	tally   *Tally // only in a job's copy: that of cycle settled+1
	// withoutSearch is set only in a job's copy, by [Job.SkipSearch] or by a refit.
	withoutSearch   bool
	draftsEveryBook bool
	state
}

type state struct {
	governance *governance.StateMachine
	net        *latestConfig          // the governance state machine's configuration version
	rules      *cycleRules            // the configuration version of cycle settled+1
	seals      []protocol.Attestation // of the amendments, in order

	balanceChecked  uint64        // the last cycle at whose balance check the ledgers were asked for their changes
	closed          uint64        // the last cycle cut
	secret          protocol.Hash // of that cut, for the salts of proposals
	retentionCutoff protocol.Date // the oldest trade date that the shards remember
	settled         uint64        // the last cycle committed
	previous        protocol.Hash // and its digest
	netted          uint64        // the obligations of the cycles committed since the genesis or the last Restore
	notices         []notice
	pace            pace
	away            Absence
	served          service
	carried         carried
	waiting         waiting
	openCounts      openCounts
	mandates        mandateHistory
	staged          staging
	settling        *settlement // cycle settled+1, once it has an attempt
	// proposing says that the present block makes an attempt, and waits for the job that nets it.
	proposing  bool
	concluding *conclusion
	// chosen is what the present block has chosen, if that is to be recorded. It is not part of a snapshot.
	chosen []netting.Fit
	// draftRecord is likewise the draft that it has staged.
	draftRecord []byte
	drafts      drafts.State
	// height is that of the last block, or zero after a Restore.
	height uint64

	ledgers      link.Ledgers
	reservations *reservation.Book
	roster       succession
	gateways     sealbook.Book
}

// New returns the council as it is at genesis.
func New(net *protocol.Network, records machine.Records) *Council {
	return &Council{records: records, limits: netting.DefaultLimits(), state: newState(governance.New(net), protocol.PageAccounts)}
}

func newState(ch *governance.StateMachine, pageSize int) state {
	return state{
		governance: ch, net: (*latestConfig)(ch.Network()), rules: (*cycleRules)(ch.Network().Original()), closed: ch.Closed(),
		ledgers: link.Ledgers{PageSize: pageSize}, reservations: reservation.NewBook(),
	}
}

// Reads implements machine.StateMachine. Batches are for the shards.
func (c *Council) Reads(slot protocol.Slot) bool { return slot.Kind != protocol.BatchStored }

// Wants implements machine.StateMachine. A receipt counts only in its turn, and only if its instruction was issued.
func (c *Council) Wants(s protocol.Claim, earlier uint64) bool {
	if s.Kind != protocol.Receipt {
		return true
	}
	stream := &c.ledgers.Streams[s.Speaker()]
	return s.Number == stream.Received+earlier+1 && s.Number <= stream.Issued
}

// Apply implements machine.StateMachine. It returns at most one instruction for each ledger. If the
// block calls for a job, it returns none, and they come from [Council.Resume].
func (c *Council) Apply(height uint64, entries []machine.Entry) (instructions []machine.Bulletin) {
	if c.needsWork() {
		panic("the council was given a block before the result of its job")
	}
	c.chosen = nil
	c.draftRecord = nil
	requests := c.Reservations().Rows()
	gateways := c.gateways.Begin()
	for _, e := range entries {
		switch e.Claim.Kind {
		case protocol.Cut, protocol.Moved, protocol.Renewal:
			c.concludeNow()
			c.govern(height, e)
		case protocol.Mandates:
			c.takeMandates(height, e)
		case protocol.GatewaySeals:
			gateways.Apply(c.net.network(), e)
		case protocol.Enacted:
			c.seal(e)
		case protocol.RetentionCutoff:
			c.retentionCutoff = c.governance.RaiseRetentionCutoff(c.retentionCutoff, e)
		case protocol.BalanceCheckDue:
			c.balanceCheck(e)
		case protocol.Draft:
			c.concludeNow()
			c.drafts.TakeVote(c.draftSetting(), e)
		case protocol.Mend:
			c.drafts.TakeMendVote(c.draftSetting(), e)
		case protocol.Away:
			c.concludeNow()
			c.takeAway(e)
		case protocol.MadeUp:
			c.takeMadeUp(e)
		case protocol.Served:
			c.concludeNow()
			c.takeServed(e)
		case protocol.LeftOpen:
			c.takeOpenCount(e)
		case protocol.Queued:
			c.mandates.queues.TakeCount(e)
		case protocol.Receipt:
			c.receive(e)
		case protocol.ClosingBalances:
			c.takeClosing(e)
		case protocol.Deadline:
			c.expire(e)
		case protocol.NewRoster:
			c.handOver(e)
		default:
			requests.Apply(e)
		}
	}
	c.mandates.queues.EndBlock(height, c.governance)
	c.height = height
	c.drafts.EndBlock(c.draftSetting(), height)
	if c.settling.certified() {
		c.concluding = &conclusion{height: height, instructions: c.issue()}
		return nil
	}
	c.advance()
	if c.proposing || c.drafts.Staging {
		return nil
	}
	return c.finishBlock()
}

func (c *Council) finishBlock() []machine.Bulletin {
	c.succeed()
	instructions := c.issue()
	c.assertAfterBlock()
	return instructions
}

// issue issues the steps that the present block has gathered.
func (c *Council) issue() (instructions []machine.Bulletin) {
	for _, ledger := range protocol.Ledgers {
		c.Reservations().EndBlock(ledger)
		instruction, issued := c.ledgers.Issue(c.net.network(), c.records, ledger)
		if issued {
			instructions = append(instructions, instruction)
		}
	}
	return instructions
}

// Closed returns the last cycle that was cut.
func (c *Council) Closed() uint64 { return c.closed }

// Settled returns the last cycle that has a commit certificate.
func (c *Council) Settled() uint64 { return c.settled }

// Effort implements machine.Settler. A cycle is finished once both ledgers have reported its commit.
func (c *Council) Effort() (total uint64, finished bool) { return c.netted, c.Reported() == c.settled }
