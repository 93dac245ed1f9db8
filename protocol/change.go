package protocol

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// A Change is one of the things that a motion can do. changekinds.go lists them all.
type Change interface {
	// Append appends the change's encoding, which starts with its tag.
	Append(b []byte) []byte
	// String says in plain words all that the change does. Operators approve on the strength of it.
	String() string

	// check finds faults of form, and apply all others. Apply edits a new configuration version, and must
	// copy whatever that still shares with the old one.
	check() error
	apply(n *Network) error
}

func appendNamed(b []byte, tag byte, name string) []byte {
	return wire.AppendBytes(append(b, tag), name)
}

func checkName(name string) error {
	if !validName(name) {
		return fmt.Errorf("%+q is no name: use 1 to %d bytes without control characters", name, MaxName)
	}
	return nil
}

// Admit adds a member, under a name that has never been used.
type Admit struct {
	Member string
	Key    Key
}

// Append implements Change.
func (c Admit) Append(b []byte) []byte {
	return append(appendNamed(b, tagAdmit, c.Member), c.Key[:]...)
}

func readAdmit(r *wire.Reader) Admit {
	return Admit{
		Member: r.Text(),
		Key:    r.Hash(),
	}
}

// String implements Change.
func (c Admit) String() string {
	return fmt.Sprintf("Admit %+q as a member, with the key %x.", c.Member, c.Key)
}

func (c Admit) check() error { return checkName(c.Member) }

func (c Admit) apply(n *Network) error {
	if n.isVenue(c.Member) {
		return fmt.Errorf("%+q is the name of a venue", c.Member)
	}
	if n.isMember(c.Member) {
		return fmt.Errorf("%+q is a member already", c.Member)
	}
	key, err := n.takeKey(c.Key)
	n.admitted.set(n.ConfigVersion, c.Member, Member(len(n.Members)))
	n.Members = append(n.Members, MemberInfo{Name: c.Member, Key: c.Key})
	n.memberKeys = append(n.memberKeys, key)
	return err
}

// Suspend stops a member's new business, and rejects its obligations that have no outcome yet. It does the same to the member's accounts.
type Suspend struct{ Member string }

// Append implements Change.
func (c Suspend) Append(b []byte) []byte { return appendNamed(b, tagSuspend, c.Member) }

func readSuspend(r *wire.Reader) Suspend { return Suspend{Member: r.Text()} }

// String implements Change.
func (c Suspend) String() string {
	return fmt.Sprintf("Suspend the member %+q, with any accounts that it owns: refuse its new business, and reject its unsettled obligations.", c.Member)
}

func (c Suspend) check() error { return checkName(c.Member) }

func (c Suspend) apply(n *Network) error {
	m, ok := n.Member(c.Member)
	if !ok || n.suspendedByName.entries[m] {
		return fmt.Errorf("%+q is no member, or is suspended already", c.Member)
	}
	n.setSuspended(m, true)
	return nil
}

// Reinstate ends a suspension.
type Reinstate struct{ Member string }

// Append implements Change.
func (c Reinstate) Append(b []byte) []byte { return appendNamed(b, tagReinstate, c.Member) }

func readReinstate(r *wire.Reader) Reinstate { return Reinstate{Member: r.Text()} }

// String implements Change.
func (c Reinstate) String() string {
	return fmt.Sprintf("Reinstate the suspended member %+q.", c.Member)
}

func (c Reinstate) check() error { return checkName(c.Member) }

func (c Reinstate) apply(n *Network) error {
	m, ok := n.Member(c.Member)
	if !ok || !n.Suspended(m) {
		return fmt.Errorf("%+q is not a suspended member", c.Member)
	}
	if !n.suspendedByName.entries[m] {
		return fmt.Errorf("%+q is suspended only through its owner, %+q: reinstate that, or move the account", c.Member, n.FirmNamed(c.Member))
	}
	n.setSuspended(m, false)
	return nil
}

// ReplaceKey gives a member a new key. The old one then authorises nothing new, so the mandates that it signed end.
type ReplaceKey struct {
	Member string
	Key    Key
}

// Append implements Change.
func (c ReplaceKey) Append(b []byte) []byte {
	return append(appendNamed(b, tagReplaceKey, c.Member), c.Key[:]...)
}

func readReplaceKey(r *wire.Reader) ReplaceKey {
	return ReplaceKey{
		Member: r.Text(),
		Key:    r.Hash(),
	}
}

// String implements Change.
func (c ReplaceKey) String() string {
	return fmt.Sprintf("Replace the key of the member %+q by %x, whose holder then controls all its assets.", c.Member, c.Key)
}

func (c ReplaceKey) check() error { return checkName(c.Member) }

func (c ReplaceKey) apply(n *Network) (err error) {
	m, ok := n.Member(c.Member)
	if !ok {
		return fmt.Errorf("%+q is no member", c.Member)
	}
	n.formerKeys.set(n.ConfigVersion, m, append(slices.Clip(n.formerKeys.entries[m]), formerKey{key: n.memberKeys[m], until: n.ConfigVersion - 1}))
	n.Members = slices.Clone(n.Members)
	n.memberKeys = slices.Clone(n.memberKeys)
	n.Members[m].Key = c.Key
	n.memberKeys[m], err = n.takeKey(c.Key)
	return err
}

// List adds a security, or brings back one that was delisted.
type List struct {
	ISIN string
	// FaceValue is that of one unit, in the currency's minor units. A security that comes back must
	// have its old one, because its holders have kept their units.
	FaceValue uint64
}

// Append implements Change.
func (c List) Append(b []byte) []byte {
	return wire.AppendUint(appendNamed(b, tagList, c.ISIN), c.FaceValue)
}

func readList(r *wire.Reader) List {
	return List{
		ISIN:      r.Text(),
		FaceValue: r.Uint(),
	}
}

// String implements Change.
func (c List) String() string {
	return fmt.Sprintf("List the security %+q. One unit has a face value of %d minor units of the currency (such as cents), for good.", c.ISIN, c.FaceValue)
}

func (c List) check() error {
	if !validAmount(c.FaceValue) {
		return errors.New("the face value of a unit must be between 1 and 2^63-1")
	}
	return checkName(c.ISIN)
}

func (c List) apply(n *Network) error {
	switch a, known := n.Asset(c.ISIN); {
	case known && n.Delisted(a) && n.FaceValue(c.ISIN) != c.FaceValue:
		return fmt.Errorf("%+q was first listed with a face value of %d, which can never change", c.ISIN, n.FaceValue(c.ISIN))
	case known && n.Delisted(a):
		n.delisted.remove(n.ConfigVersion, a)
	case known:
		return fmt.Errorf("%+q is listed already", c.ISIN)
	case unlisted(c.ISIN) == BadISIN:
		return fmt.Errorf("%+q is not an ISIN: check its check digit", c.ISIN)
	default:
		n.Securities = append(n.Securities, c.ISIN)
		n.listed.set(n.ConfigVersion, c.ISIN, Asset(len(n.Securities)))
		n.listedFaceValues.set(n.ConfigVersion, c.ISIN, c.FaceValue)
	}
	return nil
}

// Delist stops new business in a security, and rejects the obligations in it that have no outcome yet.
type Delist struct{ ISIN string }

// Append implements Change.
func (c Delist) Append(b []byte) []byte { return appendNamed(b, tagDelist, c.ISIN) }

func readDelist(r *wire.Reader) Delist { return Delist{ISIN: r.Text()} }

// String implements Change.
func (c Delist) String() string {
	return fmt.Sprintf("Delist the security %+q: refuse new business in it, and reject its unsettled obligations.", c.ISIN)
}

func (c Delist) check() error { return checkName(c.ISIN) }

func (c Delist) apply(n *Network) error {
	a, ok := n.Asset(c.ISIN)
	if !ok || a == Cash || n.Delisted(a) {
		return fmt.Errorf("%+q is not a listed security", c.ISIN)
	}
	n.delisted.set(n.ConfigVersion, a, true)
	return nil
}

func checkPeriod(what string, ms int64) error {
	if ms < 1 || ms > maxPeriod {
		return fmt.Errorf("%s must be between a millisecond and a day", what)
	}
	return nil
}

// SetCycle changes the length of the cycles to come.
type SetCycle struct{ MS int64 }

// Append implements Change.
func (c SetCycle) Append(b []byte) []byte {
	return wire.AppendUint(append(b, tagSetCycle), uint64(c.MS))
}

func readSetCycle(r *wire.Reader) SetCycle { return SetCycle{MS: int64(r.Uint32())} }

// String implements Change.
func (c SetCycle) String() string {
	return fmt.Sprintf("Make each cycle last %v.", time.Duration(c.MS)*time.Millisecond)
}

func (c SetCycle) check() error { return checkPeriod("a cycle", c.MS) }

func (c SetCycle) apply(n *Network) error {
	n.beginPeriod(n.Opened(n.Since), c.MS)
	return nil
}

// SetExclusion changes the rule for a shortfall.
type SetExclusion struct{ Rule string }

// Append implements Change.
func (c SetExclusion) Append(b []byte) []byte { return appendNamed(b, tagSetExclusion, c.Rule) }

func readSetExclusion(r *wire.Reader) SetExclusion { return SetExclusion{Rule: r.Text()} }

// String implements Change.
func (c SetExclusion) String() string {
	if c.Rule == ExcludeMember {
		return "In a shortfall, leave out all business of the member who is short."
	}
	return "In a shortfall, leave out single obligations, of as little value as possible."
}

func (c SetExclusion) check() error {
	if c.Rule != ExcludeObligation && c.Rule != ExcludeMember {
		return fmt.Errorf("exclusion must be %q or %q", ExcludeObligation, ExcludeMember)
	}
	return nil
}

func (c SetExclusion) apply(n *Network) error {
	n.Exclusion = c.Rule
	return nil
}

// SetEffort changes how hard netting searches for value.
type SetEffort struct{ Effort string }

// Append implements Change.
func (c SetEffort) Append(b []byte) []byte { return appendNamed(b, tagSetEffort, c.Effort) }

func readSetEffort(r *wire.Reader) SetEffort { return SetEffort{Effort: r.Text()} }

// String implements Change.
func (c SetEffort) String() string {
	if c.Effort == EffortQuick {
		return "In a shortfall, choose quickly what to leave out, even if a longer search would settle much more."
	}
	return "In a shortfall, search for some seconds if that may settle much more value."
}

func (c SetEffort) check() error { return checkEffort(c.Effort) }

func (c SetEffort) apply(n *Network) error {
	n.Effort = c.Effort
	return nil
}

const maxCarry = 1 << 20

// SetCarry changes how many more cycles try an obligation that was excluded.
type SetCarry struct{ Cycles int }

// Append implements Change.
func (c SetCarry) Append(b []byte) []byte { return wire.AppendUint(append(b, tagSetCarry), c.Cycles) }

func readSetCarry(r *wire.Reader) SetCarry { return SetCarry{Cycles: int(r.UpTo(maxCarry))} }

// String implements Change.
func (c SetCarry) String() string {
	return fmt.Sprintf("Set to %d the number of further cycles that try an obligation which was left out.", c.Cycles)
}

func (c SetCarry) check() error {
	if c.Cycles < 0 || c.Cycles > maxCarry {
		return fmt.Errorf("the carry limit must be between 0 and %d", maxCarry)
	}
	return nil
}

func (c SetCarry) apply(n *Network) error {
	n.CarryCycles = c.Cycles
	return nil
}

// MaxObligationLimit bounds Genesis.ObligationLimit.
const MaxObligationLimit = 1 << 30

// SetObligationLimit changes how many new obligations in one cycle a member can be a party to.
type SetObligationLimit struct{ Obligations int64 }

// Append implements Change.
func (c SetObligationLimit) Append(b []byte) []byte {
	return wire.AppendUint(append(b, tagSetObligationLimit), uint64(c.Obligations))
}

func readSetObligationLimit(r *wire.Reader) SetObligationLimit {
	return SetObligationLimit{Obligations: int64(r.Uint32())}
}

// String implements Change.
func (c SetObligationLimit) String() string {
	return fmt.Sprintf("Let a member be a party to at most %d new obligations in each cycle.", c.Obligations)
}

func (c SetObligationLimit) check() error {
	if c.Obligations < 1 || c.Obligations > MaxObligationLimit {
		return fmt.Errorf("the limit of obligations must be between 1 and %d", MaxObligationLimit)
	}
	return nil
}

func (c SetObligationLimit) apply(n *Network) error {
	n.ObligationLimit = c.Obligations
	return nil
}

// SetDeadline changes how long the authorities first wait for receipts.
type SetDeadline struct{ MS int64 }

// Append implements Change.
func (c SetDeadline) Append(b []byte) []byte {
	return wire.AppendUint(append(b, tagSetDeadline), uint64(c.MS))
}

func readSetDeadline(r *wire.Reader) SetDeadline { return SetDeadline{MS: int64(r.Uint32())} }

// String implements Change.
func (c SetDeadline) String() string {
	return fmt.Sprintf("Wait %v for the ledgers' receipts before aborting an attempt.", time.Duration(c.MS)*time.Millisecond)
}

func (c SetDeadline) check() error { return checkPeriod("the deadline", c.MS) }

func (c SetDeadline) apply(n *Network) error {
	n.DeadlineMS = c.MS
	return nil
}

// Halt stops the council from making attempts. One that is under way still gets its certificate.
type Halt struct{}

// Append implements Change.
func (Halt) Append(b []byte) []byte { return append(b, tagHalt) }

func readHalt(*wire.Reader) Halt { return Halt{} }

// String implements Change.
func (Halt) String() string { return "Halt settlement. Obligations are still taken in, and wait." }

func (Halt) check() error { return nil }

func (Halt) apply(n *Network) error {
	if n.Halted {
		return errors.New("settlement is halted already")
	}
	n.Halted = true
	return nil
}

// Resume ends a halt.
type Resume struct{}

// Append implements Change.
func (Resume) Append(b []byte) []byte { return append(b, tagResume) }

func readResume(*wire.Reader) Resume { return Resume{} }

// String implements Change.
func (Resume) String() string {
	return "Resume settlement, beginning with the cycles that have waited."
}

func (Resume) check() error { return nil }

func (Resume) apply(n *Network) error {
	if !n.Halted {
		return errors.New("settlement is not halted")
	}
	n.Halted = false
	return nil
}

// ReplaceOperator gives an authority's vote on motions to another key.
type ReplaceOperator struct {
	Authority uint8
	Key       Key
}

// Append implements Change.
func (c ReplaceOperator) Append(b []byte) []byte {
	return append(append(b, tagReplaceOperator, c.Authority), c.Key[:]...)
}

func readReplaceOperator(r *wire.Reader) ReplaceOperator {
	return ReplaceOperator{
		Authority: r.Byte(),
		Key:       r.Hash(),
	}
}

// String implements Change.
func (c ReplaceOperator) String() string {
	return fmt.Sprintf("Give the vote of %s on motions to the operator with the key %x.", NodeID(c.Authority), c.Key)
}

func (c ReplaceOperator) check() error {
	if c.Authority >= Authorities {
		return errors.New("only an authority has an operator's key")
	}
	return nil
}

func (c ReplaceOperator) apply(n *Network) (err error) {
	n.Operators = slices.Clone(n.Operators)
	n.Operators[c.Authority] = c.Key
	n.operatorKeys[c.Authority], err = n.takeKey(c.Key)
	return err
}

// ReplaceNode gives a node's place in its group to three new keys.
type ReplaceNode struct {
	Node NodeID
	Info NodeInfo
	// Consent is the issuer's signature of ConsentDigest if the node is a ledger's, and otherwise
	// zero. The council only accepts a ledger's choice of replicas, or it could take the ledger over.
	Consent edsig.Signature
}

func (c ReplaceNode) appendTerms(b []byte) []byte { return c.Info.append(append(b, byte(c.Node))) }

func (i NodeInfo) append(b []byte) []byte {
	b = append(append(append(b, i.AttestKey[:]...), i.VoteKey[:]...), i.LinkKey[:]...)
	return wire.AppendBytes(wire.AppendBytes(b, i.PeerAddress), i.APIAddress)
}

func readNodeInfo(r *wire.Reader) NodeInfo {
	return NodeInfo{
		AttestKey:   r.Hash(),
		VoteKey:     r.Hash(),
		LinkKey:     r.Hash(),
		PeerAddress: r.Text(),
		APIAddress:  r.Text(),
	}
}

// ConsentDigest returns what a ledger's issuer signs to ask for a change of replicas.
// That can be acted on only once, because no key is ever listed twice.
func (n *Network) ConsentDigest(c ReplaceNode) Hash {
	return n.digest(labelConsent, c.appendTerms(nil))
}

// Append implements Change.
func (c ReplaceNode) Append(b []byte) []byte {
	return append(c.appendTerms(append(b, tagReplaceNode)), c.Consent[:]...)
}

func readReplaceNode(r *wire.Reader) ReplaceNode {
	return ReplaceNode{
		Node:    NodeID(r.Byte()),
		Info:    readNodeInfo(r),
		Consent: r.Signature(),
	}
}

// String implements Change.
func (c ReplaceNode) String() string {
	return fmt.Sprintf("Replace the node %s by one at %+q for peers and %+q for members, with the attest key %x, the vote key %x and the link key %x.",
		c.Node, c.Info.PeerAddress, c.Info.APIAddress, c.Info.AttestKey, c.Info.VoteKey, c.Info.LinkKey)
}

func (c ReplaceNode) check() error {
	if c.Node < 0 || c.Node >= Nodes {
		return errors.New("there is no such node")
	}
	if c.Node.Group().IsLedger() == (c.Consent == edsig.Signature{}) {
		return errors.New("a ledger's replica is replaced with its issuer's consent, and an authority without")
	}
	return c.Info.checkAddresses()
}

func (i NodeInfo) checkAddresses() error {
	const maxAddress = 300
	for _, address := range []string{i.PeerAddress, i.APIAddress} {
		if _, _, err := net.SplitHostPort(address); err != nil || len(address) > maxAddress {
			return fmt.Errorf("write an address as host:port, not %+q", address)
		}
	}
	return nil
}

func (n *Network) checkConsent(c ReplaceNode, issuer *edsig.PublicKey) error {
	if c.Node.Group().IsLedger() && !n.signedBy(issuer, n.ConsentDigest(c), c.Consent) {
		return fmt.Errorf("the issuer has not asked for this change of %s", c.Node)
	}
	return nil
}

// apply only uses up the keys. The seat changes hands later, by a [Handover].
func (c ReplaceNode) apply(n *Network) error {
	if err := n.checkConsent(c, n.issuers[c.Node.Group()].key); err != nil {
		return err
	}
	return n.takeKeysOf(c.Info)
}

func (i NodeInfo) keys() []Key { return []Key{i.AttestKey, i.VoteKey, i.LinkKey} }

func (n *Network) takeKeysOf(node NodeInfo) error {
	for _, k := range node.keys() {
		if _, err := n.takeKey(k); err != nil {
			return err
		}
	}
	return nil
}
