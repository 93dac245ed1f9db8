package main

// This file is the part of spec/ by which a network changes: amendments and handovers.

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
)

// The changes that a motion can make, by their bytes.
const (
	admit = iota + 1
	suspend
	reinstate
	replaceKey
	list
	delist
	setCycle
	setExclusion
	setCarry
	setDeadline
	halt
	resume
	replaceOperator
	replaceNode
	setObligationLimit
	repairSchedule
	setEffort
	releaseReservations = 20
	admitVenue          = 32
	suspendVenue        = 33
	reinstateVenue      = 34
	replaceVenueKey     = 35
	setVenueLimit       = 36
	setTotal            = 50
	setVersion          = 64 // Its name is the bytes of the version, and of the list of those who are left behind.
	recoverGroup        = 67 // These two also have all their bytes for a name.
	shutOut             = 70
	setWeekend          = 71 // So do these.
	setHoliday          = 72
	setOwner            = 73
	declareDefault      = 74
)

// changeKinds names each change, and lists its fields: a text, a key, a uint, a byte, a successor with its consent,
// a cut-off, which total, or the two texts that narrow a release.
var changeKinds = [...]struct{ name, fields string }{
	admit: {"admit", "tk"}, suspend: {"suspend", "t"}, reinstate: {"reinstate", "t"}, replaceKey: {"replace key", "tk"},
	list: {"list", "tu"}, delist: {"delist", "t"}, setCycle: {"cycle", "u"}, setExclusion: {"exclusion", "t"},
	setCarry: {"carry", "u"}, setDeadline: {"deadline", "u"}, halt: {"halt", ""}, resume: {"resume", ""},
	replaceOperator: {"replace operator", "bk"}, replaceNode: {"replace node", "bs"},
	setObligationLimit: {"obligation limit", "u"}, repairSchedule: {"repair schedule", "uc"},
	setEffort:           {"effort", "t"},
	releaseReservations: {"release reservations", "tr"},
	admitVenue:          {"admit venue", "tku"}, suspendVenue: {"suspend venue", "t"}, reinstateVenue: {"reinstate venue", "t"},
	replaceVenueKey: {"replace venue key", "tk"}, setVenueLimit: {"venue limit", "tu"},
	setTotal:   {"total", "wu"},
	setOwner:   {"owner", "t"},
	setVersion: {"protocol version", "t"}, recoverGroup: {"recovery", "t"}, shutOut: {"shut out", "t"},
	setWeekend: {"weekend", "t"}, setHoliday: {"holiday", "t"}, declareDefault: {"default", "t"},
}

type change struct {
	kind    int
	name    string
	key     []byte
	number  uint64 // an amount, an authority, a seat or a cycle
	heir    genesisNode
	consent []byte

	cutoffMS        uint64 // of a repair
	total           int    // which one is set
	beneficiary, id string // of a release; an empty one means any
}

func (c change) successor() enc {
	return enc{}.byte(int(c.number)).raw(c.heir.Attest).raw(c.heir.Vote).raw(c.heir.Link).text(c.heir.Peer).text(c.heir.Address)
}

func (c change) encode() enc {
	e := enc{}.byte(c.kind)
	for _, field := range changeKinds[c.kind].fields {
		switch field {
		case 't':
			e = e.text(c.name)
		case 'k':
			e = e.raw(c.key)
		case 'u':
			e = e.uint(c.number)
		case 'b':
			e = e.byte(int(c.number))
		case 's':
			e = e.raw(c.successor()[1:]).raw(c.consent)
		case 'c':
			e = e.uint(c.cutoffMS)
		case 'w':
			e = e.byte(c.total)
		case 'r':
			e = e.text(c.beneficiary).text(c.id)
		}
	}
	return e
}

func (d *dec) change() (c change) {
	if c.kind = d.byte(); c.kind >= len(changeKinds) || changeKinds[c.kind].name == "" {
		d.bad = true
		return change{}
	}
	for _, field := range changeKinds[c.kind].fields {
		switch field {
		case 't':
			c.name = d.text()
		case 'k':
			c.key = d.raw(32)
		case 'u':
			c.number = d.uint()
		case 'b':
			c.number = uint64(d.byte())
		case 's':
			c.heir = d.node()
			c.consent = d.raw(64)
		case 'c':
			c.cutoffMS = d.uint()
		case 'w':
			c.total = d.byte()
		case 'r':
			c.beneficiary = d.text()
			c.id = d.text()
		}
	}
	return c
}

type motion struct {
	mover   int
	lapses  int64  // in Unix milliseconds
	repairs uint64 // of the schedule, before it was proposed
	note    string
	changes []change
}

func (m motion) encode() enc {
	e := enc{}.byte(m.mover).uint(uint64(m.lapses)).uint(m.repairs).text(m.note).uint(uint64(len(m.changes)))
	for _, c := range m.changes {
		e = e.raw(c.encode())
	}
	return e
}

func (d *dec) motion() motion {
	m := motion{mover: d.byte(), lapses: int64(d.uint()), repairs: d.uint(), note: d.text()}
	for range min(d.uint(), 256) {
		m.changes = append(m.changes, d.change())
	}
	return m
}

func (n *network) motionDigest(m motion) hash {
	return n.digest("motion", enc{}.raw(m.encode()))
}

func operatorName(authority int) string { return fmt.Sprint("\x01operator/", authority) }

// A configVersion is the members, securities and rules as the genesis or an amendment has left them.
type configVersion struct {
	number    int
	since     uint64 // the first cycle in which it is in force
	amendment []byte
	motion    motion
	digest    hash // of the motion

	members, securities []string
	keys                map[string][]byte // of members, venues and operators
	venueLimits         map[string]uint64
	barred              map[string]bool   // members and venues that are suspended, and securities that are delisted
	owners              map[string]string // of client accounts
	suspendedByName     map[string]bool
	carry               uint64
	exclusion           string
	halted              bool
	weekend             int // a bit for each day, from Sunday
	holidays            []uint32
	repairs             uint64 // of the schedule, so far
	// From the cut-off of baseCycle, which is baseMS, cycles last cycleMS.
	baseCycle       uint64
	baseMS, cycleMS int64
}

func (n *network) latest() *configVersion { return n.configVersions[len(n.configVersions)-1] }

// configVersionOf returns the configuration version under which a cycle is open, and is settled.
func (n *network) configVersionOf(cycle uint64) *configVersion {
	for _, ed := range slices.Backward(n.configVersions) {
		if ed.since <= cycle {
			return ed
		}
	}
	return n.configVersions[0]
}

// protocolVersion returns the one under which a cycle is settled.
func (n *network) protocolVersion(cycle uint64) uint64 {
	version := n.Version
	for _, ed := range n.configVersions[:n.configVersionOf(cycle).number+1] {
		if ed.motion.switches() {
			version++
		}
	}
	return version
}

// cutoff returns when a cycle is due to close, in Unix microseconds like every time in a record.
func (n *network) cutoff(cycle uint64) int64 { return n.configVersionOf(cycle).cutoff(cycle) }

func (ed *configVersion) cutoff(cycle uint64) int64 {
	return (ed.baseMS + int64(cycle-ed.baseCycle)*ed.cycleMS) * 1000
}

// open returns the first cycle that is not yet due at a time.
func (n *network) open(at int64) uint64 {
	for _, ed := range slices.Backward(n.configVersions) {
		if ed.baseMS <= at/1000 {
			return ed.baseCycle + uint64((at/1000-ed.baseMS)/ed.cycleMS) + 1
		}
	}
	return 1
}

// after returns the configuration version that a motion makes from this one, if it can be carried out.
func (n *network) after(old *configVersion, m motion, since uint64) (*configVersion, error) {
	ed := *old
	ed.number, ed.since, ed.motion, ed.digest = old.number+1, since, m, n.motionDigest(m)
	ed.keys, ed.barred = maps.Clone(old.keys), maps.Clone(old.barred)
	ed.venueLimits = maps.Clone(old.venueLimits)
	ed.owners, ed.suspendedByName = map[string]string{}, map[string]bool{}
	maps.Copy(ed.owners, old.owners)
	maps.Copy(ed.suspendedByName, old.suspendedByName)
	for _, c := range m.changes {
		member, listed, possible := slices.Contains(ed.members, c.name), slices.Contains(ed.securities, c.name), true
		switch c.kind {
		case admit:
			possible, ed.members, ed.keys[c.name] = !member, append(slices.Clip(ed.members), c.name), c.key
		case suspend, reinstate:
			possible = member
			ed.setSuspended(c.name, c.kind == suspend)
		case setOwner:
			possible = ed.setOwner(old, c)
		case replaceKey:
			possible, ed.keys[c.name] = member, c.key
		case list:
			if ed.barred[c.name] = false; !listed {
				ed.securities = append(slices.Clip(ed.securities), c.name)
			}
		case delist:
			possible, ed.barred[c.name] = listed, true
		case setCycle:
			possible, ed.baseCycle, ed.baseMS, ed.cycleMS = c.number > 0, since-1, old.cutoff(since-1)/1000, int64(c.number)
		case setExclusion:
			ed.exclusion = c.name
		case setCarry:
			ed.carry = c.number
		case halt, resume:
			ed.halted = c.kind == halt
		case replaceOperator:
			ed.keys[operatorName(int(c.number))] = c.key
		case replaceNode, recoverGroup:
			possible = n.consented(c)
		case repairSchedule:
			cutoff := int64(c.cutoffMS)
			possible = len(m.changes) == 1 && m.repairs == old.repairs && c.number == since &&
				cutoff > n.configVersions[0].baseMS && cutoff*1000 < old.cutoff(since)
			ed.repairs++
			ed.baseCycle = since - 1
			ed.baseMS = cutoff - ed.cycleMS
		case declareDefault:
			possible = ed.barred[c.defaulter()]
		case setWeekend, setHoliday:
			possible = ed.changeCalendar(c)
		case releaseReservations:
			possible = member
		case admitVenue:
			possible = ed.keys[c.name] == nil
			ed.keys[c.name] = c.key
			ed.venueLimits[c.name] = c.number
		case suspendVenue, reinstateVenue:
			possible = ed.venueLimits[c.name] != 0
			ed.barred[c.name] = c.kind == suspendVenue
		case replaceVenueKey:
			possible = ed.venueLimits[c.name] != 0
			ed.keys[c.name] = c.key
		case setVenueLimit:
			possible = ed.venueLimits[c.name] != 0
			ed.venueLimits[c.name] = c.number
		}
		if !possible {
			return nil, fmt.Errorf("%s %q cannot be carried out", changeKinds[c.kind].name, c.name)
		}
	}
	return &ed, nil
}

func (n *network) consented(c change) bool {
	if b, ok := c.rebirth(); ok {
		return b.group == council || n.verify(n.key(nil, "", b.group), n.digest("recovery", b.terms), b.consent)
	}
	if c.kind != replaceNode || c.number >= nodeCount {
		return false
	}
	if group := groupOf(int(c.number)); group != council {
		return n.verify(n.key(nil, "", group), n.digest("consent", c.successor()), c.consent)
	}
	return bytes.Equal(c.consent, make([]byte, 64))
}

// amended returns the network with an amendment that holds. That may be one which it has already.
func (n *network) amended(sealed *pb.SealedAmendment) (*network, error) {
	d := dec{rest: sealed.Amendment}
	tag, number, since, m := d.byte(), d.uint(), d.uint(), d.motion()
	if tag != 7 || number == 0 || number > uint64(len(n.configVersions)) {
		return n, fmt.Errorf("configuration version %d does not follow", number)
	}
	old, digest, last, approvals := n.configVersions[number-1], n.motionDigest(m), -1, d.uint()
	for range min(approvals, nodeCount) {
		authority, signature := d.byte(), d.raw(64)
		if authority <= last || !n.verify(old.keys[operatorName(authority)], digest, signature) {
			return n, fmt.Errorf("the approval of operator %d is bad, or out of order", authority)
		}
		last = authority
	}
	if !d.whole() || approvals < 5 || since < max(2, old.since) {
		return n, fmt.Errorf("it is malformed, has only %d approvals, or is from cycle %d", approvals, since)
	}
	seal, err := n.attested(sealed.Seal)
	if err != nil || seal.slot != (slot{kindEnacted, 0, number}) || seal.root != enc(sealed.Amendment).leaf() {
		return n, errors.Join(errors.New("the seal is not for it"), err)
	}
	if number < uint64(len(n.configVersions)) {
		if !bytes.Equal(n.configVersions[number].amendment, sealed.Amendment) {
			return n, fmt.Errorf("another amendment has made configuration version %d", number)
		}
		return n, nil
	}
	if n.enacting(digest) != nil {
		return n, errors.New("its motion is in an earlier amendment")
	}
	ed, err := n.after(old, m, since)
	if err != nil {
		return n, err
	}
	ed.amendment = sealed.Amendment
	next := *n
	next.configVersions = append(slices.Clip(n.configVersions), ed)
	return &next, nil
}

// enacting returns the configuration version that a motion made, or nil.
func (n *network) enacting(digest hash) *configVersion {
	if i := slices.IndexFunc(n.configVersions, func(ed *configVersion) bool { return ed.digest == digest }); i > 0 {
		return n.configVersions[i]
	}
	return nil
}

// A roster says who holds the seats in an epoch, and by what change.
type roster struct {
	nodes               []genesisNode
	change              change
	root                hash // of the handover's claim
	commits, amendments treeHead
}

func (n *network) epoch() uint64 { return uint64(len(n.rosters) - 1) }

func (n *network) holder(node int) genesisNode { return n.rosters[n.epoch()].nodes[node] }

// handedOver takes a handover from the decoder, and returns the network with it. That may be one which it has already.
func (n *network) handedOver(d *dec) (*network, error) {
	var c change
	var previous hash
	var commits, amendments treeHead
	a := d.attestation()
	transition := d.span(func() {
		c, previous, commits = d.change(), hash(d.raw(32)), d.treeHead()
		amendments = d.treeHead()
	})
	if err := n.vouchedFor(a, c); err != nil {
		return n, err
	}
	if d.bad || a.slot != (slot{kindRoster, 0, a.epoch + 1}) || a.count != 1 || a.root != enc(transition).leaf() || previous != n.rosters[a.epoch].root || !n.consented(c) {
		return n, errors.New("it is malformed, is not what was signed, or lacks consent")
	}
	if a.epoch < n.epoch() {
		if n.rosters[a.number].root != a.root {
			return n, fmt.Errorf("another handover has made epoch %d", a.number)
		}
		return n, nil
	}
	keys := map[string]bool{}
	for _, r := range n.rosters {
		for _, node := range r.nodes {
			keys[string(node.Attest)], keys[string(node.Vote)], keys[string(node.Link)] = true, true, true
		}
	}
	nodes, next := slices.Clone(n.rosters[a.epoch].nodes), *n
	for seat, heir := range c.heirs() {
		for _, key := range [][]byte{heir.Attest, heir.Vote, heir.Link} {
			if keys[string(key)] {
				return n, errors.New("a key is not new")
			}
			keys[string(key)] = true
		}
		nodes[seat] = heir
	}
	next.rosters = append(slices.Clip(n.rosters), roster{nodes: nodes, change: c, root: a.root, commits: commits, amendments: amendments})
	return &next, nil
}

// A cycleOutcomes says how an obligation ended.
type cycleOutcomes struct {
	terms  *pb.Obligation
	part   uint32
	cycle  uint64
	reason string
}

// testified verifies an outcome proof by the genesis alone.
func (n *network) testified(proof []byte) (cycleOutcomes, hash, error) {
	genesis := *n
	genesis.rosters = n.rosters[:1]
	return genesis.provenOutcome(proof)
}

type position [3]uint64

func (d *dec) position() position { return position{d.uint(), d.uint(), d.uint()} }

// A commitProof is a proposal, with a path to a handover's accumulator or else its certificate.
type commitProof struct {
	proposal
	digest      hash
	handover    uint64
	path        []byte
	certificate *pb.Proof
}

func (n *network) commitProof(d *dec) (p commitProof) {
	p.digest = n.digest("proposal", d.span(func() { p.proposal = d.proposal() }))
	if p.handover = d.uint(); p.handover > 0 {
		p.path = d.hashes()
	} else {
		p.certificate = &pb.Proof{Attestation: d.span(func() { d.attestation() }), Index: uint32(d.uint()), Path: d.hashes()}
	}
	return p
}

// committed verifies a commit proof. A certificate needs three signers who hold their seats in an epoch.
func (n *network) committed(p commitProof, epoch uint64) error {
	if p.handover > 0 {
		if p.handover > n.epoch() || !n.rosters[p.handover].commits.has(p.digest[:], inclusion{p.cycle - 1, p.path}) {
			return errors.New("the proposal is not in the handover's accumulator")
		}
		return nil
	}
	a, err := n.provesVerdict(p.certificate, p.digest[:], commit)
	if err != nil {
		return err
	}
	seated := slices.DeleteFunc(slices.Clone(a.signers), func(signer int) bool {
		return !bytes.Equal(n.rosters[a.epoch].nodes[signer].Attest, n.rosters[max(epoch, a.epoch)].nodes[signer].Attest)
	})
	if len(seated) < 3 {
		return errors.New("too many of the certificate's signers are retired")
	}
	return nil
}

// row decodes a signed row. Each optional part begins with a mark that no date can be.
func (d *dec) row() *pb.Obligation {
	o, mark := new(pb.Obligation), d.uint()
	if mark == 1 {
		o.Cancel = true
		mark = d.uint()
	}
	if mark == 5 {
		o.Sender, o.Reference, o.Tolerance = pb.Party(d.byte()), d.text(), d.uint()
		flags := d.byte()
		o.Withdraw = flags == 1
		if flags == 4 {
			o.Replaces, o.Hold, o.Urgent = d.uint(), d.byte() == 1, d.byte() == 1
		}
		mark = d.uint()
	}
	if mark == 2 {
		o.Shape = uint32(d.byte())
		mark = d.uint()
	}
	if mark == 4 {
		o.SettlementDate, o.LastDay, o.AcceptByMs = uint32(d.uint()), uint32(d.uint()), d.uint()
		d.flagsAndKind(o)
		mark = d.uint()
	}
	if mark == 3 {
		o.Venue = d.text()
		mark = d.uint()
	}
	o.TradeDate, o.Buyer, o.Seller, o.TradeId = uint32(mark), d.text(), d.text(), d.text()
	o.Isin, o.Quantity, o.Cash = d.text(), d.uint(), d.uint()
	switch {
	case bundled(o):
		d.raw(saltSize)
	case o.Sender == buyer:
		o.BuyerSignature = d.raw(64)
	case o.Sender == seller:
		o.SellerSignature = d.raw(64)
	default:
		o.BuyerSignature, o.SellerSignature = d.raw(64), d.raw(64)
	}
	return o
}

// provenOutcome verifies an outcome proof, and returns its conclusion and the digest of the commit that ended the obligation.
func (n *network) provenOutcome(proof []byte) (c cycleOutcomes, digest hash, err error) {
	rest, ok := bytes.CutPrefix(proof, []byte("korvane outcome proof 1\n"))
	d := &dec{rest: rest}
	obligation := d.span(func() { c.terms = d.row() })
	shape, part := uint64(partsOf(c.terms)), uint64(d.byte())
	c.part = uint32(part)
	ok = ok && part <= shape && (part == 0) == (shape == 0)
	inAnswers := d.inclusion()
	var answers, batches treeHead
	var index uint64
	batch := d.span(func() {
		answers, index = d.treeHead(), d.uint()+inAnswers.index
		for range min(d.uint(), 4096) {
			passed := d.uint()
			ok = ok && passed != inAnswers.index
			if passed < inAnswers.index {
				index--
			}
		}
		for range min(d.uint(), 4096) {
			if row, parts := d.uint(), uint64(d.byte()); row < inAnswers.index {
				index += parts - 1
			}
		}
		index += max(part, 1) - 1
	})
	inBatches := d.inclusion()
	share := d.span(func() { batches = d.treeHead() })
	var match enc
	if isSide(c.terms) {
		earlier := d.row()
		ok = ok && matches(c.terms, earlier)
		match = encodeMatch(matchWith(c.terms, earlier))
		c.terms = tradeOf(c.terms, matchWith(c.terms, earlier))
	}
	inIntake := d.inclusion()

	var from, next position
	carried, reasons := map[position]bool{}, map[position]string{}
	page := d.span(func() {
		from, next = d.position(), d.position()
		for range min(d.uint(), 512) {
			at := position{from[0], from[1], from[2] + d.uint()}
			carried[at] = d.byte() != 0
			reasons[at] = d.text()
		}
	})
	inOutcomes := d.inclusion()
	var commits []commitProof
	for range min(d.uint(), 2) {
		commits = append(commits, n.commitProof(d))
	}
	handovers := min(d.uint(), 1024)
	for range handovers {
		if n, err = n.handedOver(d); err != nil {
			return c, digest, err
		}
	}
	if !ok || !d.whole() || len(commits) == 0 {
		return c, digest, errors.New("it is malformed")
	}

	first, last := commits[0], commits[len(commits)-1]
	at := position{first.cycle, n.shard(identityOf(c.terms)), index}
	reason, listed := reasons[at]
	c.cycle, c.reason = last.cycle, reason
	switch {
	case !answers.has(enc{}.raw(obligation).text("").uint(first.cycle).raw(encodeDiffers(c.terms, new(pb.Answer))).raw(match), inAnswers), !batches.has(batch, inBatches),
		inIntake.index != at[1], !(treeHead{uint64(n.Shards), first.intake}).has(share, inIntake):
		return c, digest, errors.New("the obligation is not in its first cycle's intake")
	case !last.outcomes.has(page, inOutcomes), slices.Compare(from[:], at[:]) > 0, slices.Compare(at[:], next[:]) >= 0:
		return c, digest, errors.New("the page is not the obligation's")
	case carried[at], len(commits) == 2 && (!listed || last.cycle <= first.cycle):
		return c, digest, errors.New("it did not end in that cycle")
	}
	return c, last.digest, errors.Join(n.committed(first, handovers), n.committed(last, handovers))
}
