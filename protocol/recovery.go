package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// A Recovery gives all the seats of a group that is lost to new keys, which go on from a history that has survived.
// The group cannot order that itself, so the others vouch for it. A ledger's is a motion, whose handover the council
// signs. The council's is a [Decree], whose handover both ledgers sign.
type Recovery struct {
	Group Group
	// Nodes has the new holder of each of the group's seats.
	Nodes [Authorities]NodeInfo
	// Earlier counts the motions that have been enacted to recover this ledger, so that a leftover cannot undo a later one.
	Earlier uint32
	// Kept is where the surviving history ends. History is the hash of the heads of the group's audit logs there.
	Kept    Extent
	History Hash
	// Signed is how far a quorum of the group is known to have signed for its history, and at least Kept. What lies beyond Kept is the gap.
	// A history that cannot be shown to be the signed one counts as one block short.
	Signed Extent
	// Height is that of the block which the recovery is. The new log goes on after it.
	Height uint64

	// Taken is, by ledger, the last instruction that the recovery accounts for.
	Taken [len(Groups)]uint64
	// Replay is the leaf of a ledger's [Replay], and Funded counts the deposits in that.
	Replay Hash
	Funded uint32
	// Found is what the lost council must have ordered after Kept, since the ledgers have what follows from it: a list of claims for each block, end to end.
	Found string
	// From is empty if the new nodes run the history again from the genesis. Otherwise, from version 4, it has for each of the group's audit logs
	// the digest of the closing state at which they begin, or zeros, end to end.
	From string
	// Consent is the issuer's signature of [Network.RecoveryDigest] if the group is a ledger, and otherwise zero.
	Consent edsig.Signature
}

// An Extent is how far a group's history goes: in blocks, and in the audit records of its council or ledger.
type Extent struct {
	Height       uint64 `json:"height"`
	AuditRecords uint64 `json:"audit_records"`
}

// Covers reports whether one extent goes as far as another.
func (e Extent) Covers(other Extent) bool {
	return e.Height >= other.Height && e.AuditRecords >= other.AuditRecords
}

// Including returns the least extent that covers this one, and has some marks.
func (e Extent) Including(marks ...Mark) Extent {
	for _, m := range marks {
		e = e.Join(Extent{Height: m.Height, AuditRecords: m.Record})
	}
	return e
}

// Join returns the least extent that covers both.
func (e Extent) Join(other Extent) Extent {
	return Extent{Height: max(e.Height, other.Height), AuditRecords: max(e.AuditRecords, other.AuditRecords)}
}

func (e Extent) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, e.Height), e.AuditRecords)
}

func readExtent(r *wire.Reader) Extent {
	return Extent{
		Height:       r.Uint(),
		AuditRecords: r.Uint(),
	}
}

// String describes the extent.
func (e Extent) String() string {
	return fmt.Sprintf("block %d and audit record %d", e.Height, e.AuditRecords)
}

const (
	// RecoveryLeap is how many heights a recovery leaves out at least, so that no height of the lost log is used again.
	RecoveryLeap = 1 << 20
	// MaxRecoveryHeight bounds Recovery.Height.
	MaxRecoveryHeight = math.MaxUint32 << 8
	// MaxFound is the most claims in Recovery.Found.
	MaxFound      = 64
	maxClaimBytes = 64
)

func (c Recovery) appendTerms(b []byte) []byte {
	b = append(b, byte(c.Group))
	for _, seat := range c.seats() {
		b = seat.Info.append(b)
	}
	b = append(c.Kept.append(wire.AppendUint(b, c.Earlier)), c.History[:]...)
	b = wire.AppendUint(c.Signed.append(b), c.Height)
	b = wire.AppendUint(wire.AppendUint(b, c.Taken[TitleNet]), c.Taken[ReserveLedger])
	return wire.AppendBytes(wire.AppendUint(append(b, c.Replay[:]...), c.Funded), c.Found)
}

// Append implements Change.
func (c Recovery) Append(b []byte) []byte {
	return appendFramed(b, tagRecovery, append(append(c.appendTerms(nil), c.Consent[:]...), c.From...))
}

func readRecovery(r *wire.Reader) (c Recovery) {
	c.Group = Group(r.UpTo(uint64(ReserveLedger)))
	for i := range c.Group.Size() {
		c.Nodes[i] = readNodeInfo(r)
	}
	c.Earlier = r.Uint32()
	c.Kept = readExtent(r)
	c.History = r.Hash()
	c.Signed = readExtent(r)
	c.Height = r.Uint()
	c.Taken[TitleNet] = r.Uint()
	c.Taken[ReserveLedger] = r.Uint()
	c.Replay = r.Hash()
	c.Funded = r.Uint32()
	c.Found = r.Text()
	c.Consent = r.Signature()
	c.From = string(r.Rest())
	return c
}

// RecoveryDigest returns what a ledger's issuer signs to ask for its recovery, and to make the deposits in its replay.
func (n *Network) RecoveryDigest(c Recovery) Hash {
	return n.digest(labelRecovery, append(c.appendTerms(nil), c.From...))
}

// ClosingStates decodes From.
func (c Recovery) ClosingStates() (digests []Hash) {
	for digest := range slices.Chunk([]byte(c.From), len(Hash{})) {
		digests = append(digests, Hash(digest))
	}
	return digests
}

// HasGap reports whether the recovery gives up history for which a quorum had signed.
func (c Recovery) HasGap() bool { return !c.Kept.Covers(c.Signed) }

// OwnsUpTo fails if the recovery goes behind any of these signed marks, and does not say so.
func (c Recovery) OwnsUpTo(marks []Mark) error {
	if signed := c.Signed.Including(marks...); signed != c.Signed {
		return fmt.Errorf("the %s nodes have signed for %s, which the recovery does not own up to: plan it again", c.Group, signed)
	}
	return nil
}

// Summary says in plain words what the recovery does to the group's history.
func (c Recovery) Summary() string {
	text := fmt.Sprintf("Recover the %s nodes from a history that ends with %s, and go on from block %d.", c.Group, c.Kept, c.Height)
	if c.HasGap() {
		text += fmt.Sprintf(" GAP: they had signed for %s. What members sent them in between is lost, even if it was confirmed, and must be sent again.", c.Signed)
		if c.Group == Council {
			text += " So must every earlier row that has no outcome, and any motion that was enacted in between."
		}
	}
	if c.Funded > 0 {
		text += fmt.Sprintf(" The issuer makes %d deposits, so that what was locked in between is funded.", c.Funded)
	}
	return text
}

// String implements Change.
func (c Recovery) String() string {
	sentences := []string{c.Summary(), fmt.Sprintf("That history has the hash %x.", c.History)}
	if c.From != "" {
		sentences = append(sentences, fmt.Sprintf("The new nodes begin at the closing state %x.", c.From[:min(len(c.From), len(Hash{}))]))
	}
	for _, seat := range c.seats() {
		sentences = append(sentences, seat.String())
	}
	return strings.Join(sentences, " ")
}

func (c Recovery) seats() (seats []ReplaceNode) {
	for i := range c.Group.Size() {
		seats = append(seats, ReplaceNode{Node: c.Group.Node(i), Info: c.Nodes[i]})
	}
	return seats
}

func (c Recovery) check() error {
	switch {
	case c.Group > ReserveLedger || c.Taken[Council] != 0 || len(c.Found) > MaxFound*maxClaimBytes:
		return ErrMalformed
	case c.Height > MaxRecoveryHeight || c.Height < RecoveryLeap || c.Height-RecoveryLeap < c.Kept.Height:
		return errors.New("a recovery must go on well above the heights that it keeps")
	case c.Group.IsLedger() && (c.Found != "" || len(c.From) > len(Hash{})), len(c.From)%len(Hash{}) != 0, len(c.From) > (1+MaxShards)*len(Hash{}):
		return ErrMalformed
	}
	for _, seat := range c.seats() {
		if err := seat.Info.checkAddresses(); err != nil {
			return err
		}
	}
	return nil
}

func (c Recovery) checkConsent(n *Network, issuer *edsig.PublicKey) error {
	if c.Group.IsLedger() && !n.signedBy(issuer, n.RecoveryDigest(c), c.Consent) {
		return fmt.Errorf("the issuer has not asked for this recovery of %s", c.Group)
	}
	return nil
}

// apply only uses up the keys. The seats change hands later, by a [Handover].
func (c Recovery) apply(n *Network) error {
	switch {
	case !c.Group.IsLedger():
		return errors.New("the council is recovered by a decree to both ledgers, and not by motion")
	case c.Earlier != n.recoveries[c.Group]:
		return fmt.Errorf("another recovery of %s has been enacted since this one was planned", c.Group)
	}
	n.recoveries[c.Group]++
	n.shutOut[c.Group] = false
	err := c.checkConsent(n, n.issuers[c.Group].key)
	for _, seat := range c.seats() {
		err = cmp.Or(err, n.takeKeysOf(seat.Info))
	}
	return err
}

// RecoveriesEnacted returns what the next recovery of a ledger must have as Earlier.
func (n *Network) RecoveriesEnacted(ledger Group) uint32 { return n.recoveries[ledger] }

// FoundBlocks decodes Found. A nil Recovery has found none.
func (c *Recovery) FoundBlocks() (blocks [][]Claim) {
	if c == nil {
		return nil
	}
	for r := wire.NewReader([]byte(c.Found)); r.Len() > 0 && !r.Failed(); {
		blocks = append(blocks, wire.List(r, len(Hash{}), ReadClaim))
	}
	return blocks
}

// Finds reports whether a claim is among those that the council is to take without signatures.
func (c *Recovery) Finds(s Claim) bool {
	return (s.Kind == Receipt || s.Kind == Deadline || s.Kind == BalanceCheckDue) && slices.Contains(slices.Concat(c.FoundBlocks()...), s)
}

// A Replay brings a ledger from the end of its surviving history to its last receipt that the council has. The ledger takes
// those instructions again, and each step must end as it did. It names accounts, so a motion has only its leaf.
type Replay struct {
	// Outcomes has those of the receipts' results, in order.
	Outcomes []Outcome
	// Funding has what the issuer deposits, in order.
	Funding []Funding
	// Trace joins those of the receipts. If it has payments, they are all that the deposits may stand in for, and repay those when they are sent again.
	Trace Trace
}

// AdvancePrefix begins the ids under which statements show a recovery's deposits, and their repayment.
const AdvancePrefix = "recovery-"

// TakesBackAdvance reports whether the issuer burns what it has deposited in a recovery, so that no lost payment is to repay that.
func (o *Transaction) TakesBackAdvance() bool {
	return o.Kind == Burn && strings.HasPrefix(o.ID, AdvancePrefix)
}

// A Funding is a deposit without which an instruction could not lock again what it did.
// From version 3, one below zero is withheld to make room in the supply for the next.
type Funding struct {
	Instruction uint64
	Leg
}

// Append appends the replay's encoding.
func (p Replay) Append(b []byte) []byte { return p.Trace.appendLast(p.AppendSteps(b)) }

// AppendSteps appends all but the trace.
func (p Replay) AppendSteps(b []byte) []byte {
	b = wire.AppendList(b, p.Outcomes, func(o Outcome, b []byte) []byte { return append(b, byte(o)) })
	return wire.AppendList(b, p.Funding, func(f Funding, b []byte) []byte { return AppendLeg(wire.AppendUint(b, f.Instruction), f.Leg) })
}

// ReadReplay undoes Append. It takes all that is left.
func ReadReplay(r *wire.Reader) Replay {
	p := ReadReplaySteps(r)
	p.Trace = readLastTrace(r)
	return p
}

// ReadReplaySteps undoes AppendSteps.
func ReadReplaySteps(r *wire.Reader) Replay {
	return Replay{
		Outcomes: wire.List(r, 1, func(r *wire.Reader) Outcome { return Outcome(r.Byte()) }),
		Funding: wire.List(r, 3, func(r *wire.Reader) Funding {
			return Funding{
				Instruction: r.Uint(),
				Leg:         ReadLeg(r),
			}
		}),
	}
}

// Recovered returns the epoch that began with a group's last recovery, or 0.
func (r *Roster) Recovered(g Group) uint32 { return r.recovered[g] }

// RecoveryIn returns the recovery with which an epoch began. It is nil if there was none, or the epoch is not known.
func (n *Network) RecoveryIn(epoch uint32) *Recovery {
	if roster, known := n.RosterOf(epoch); known {
		return roster.handover.Recovery
	}
	return nil
}

// Overtaken reports whether an enacted ReplaceNode or Recovery, which has not had its handover, lapses with another's transition.
// A recovery settles all its group's seats, whatever was enacted before. And the council's takes keys of which no amendment knows.
func (n *Network) Overtaken(change Change, by Transition) bool {
	if by.Recovery == nil {
		return false
	}
	var own Transition
	own.set(change)
	earlier := n.amendments[:min(by.Amendments.Size, uint64(len(n.amendments)))]
	if own.Recovery == nil && own.group() == by.group() && slices.ContainsFunc(earlier, func(a Amendment) bool { return slices.Contains(a.Motion.Changes, change) }) {
		return true
	}
	taken := by.keys()
	return slices.ContainsFunc(own.keys(), func(k Key) bool { return slices.Contains(taken, k) })
}

// LapsedBy reports whether such a change was overtaken, up to an epoch, before it had its handover.
func (n *Network) LapsedBy(change Change, epoch uint32) bool {
	for _, h := range n.HandoversAfter(0) {
		if h.Attestation.Epoch >= epoch || change == Change(h.Change) {
			break
		}
		if n.Overtaken(change, h.Transition) {
			return true
		}
	}
	return false
}

// Recoveries lists those that have taken effect, oldest first.
func (n *Network) Recoveries() (all []Recovery) {
	for _, h := range n.HandoversAfter(0) {
		if h.Recovery != nil {
			all = append(all, *h.Recovery)
		}
	}
	return all
}
