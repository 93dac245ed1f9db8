package main

// This file is spec/ in Go, written from those pages and sharing nothing with the service.

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	pb "korvane.example/korvane/api/korvane/v1"
)

// The groups, by their numbers in the protocol.
const (
	council  = 0
	titleNet = 1
	reserve  = 2
)

const (
	cash      = "CASH"
	nodeCount = 15
	maxAmount = math.MaxInt64

	kindAnswers     = 1
	kindInstruction = 2
	kindEnacted     = 10
	kindRoster      = 11
)

var (
	// groups lists each group's nodes, which are numbered in the order of the genesis.
	groups  = [3][]int{{0, 1, 2, 3, 4, 5, 6}, {7, 8, 9, 10}, {11, 12, 13, 14}}
	ledgers = []int{titleNet, reserve}
)

func groupOf(node int) int {
	return slices.IndexFunc(groups[:], func(g []int) bool { return slices.Contains(g, node) })
}

func nodeName(node int) string {
	g := groupOf(node)
	return fmt.Sprintf("%s/%d", []string{"authority", "titlenet", "reserve"}[g], node-groups[g][0])
}

func ledgerOf(asset string) int {
	if asset == cash {
		return reserve
	}
	return titleNet
}

type hash = [32]byte

// enc builds an encoding.
type enc []byte

func (e enc) byte(b int) enc    { return append(e, byte(b)) }
func (e enc) uint(n uint64) enc { return binary.AppendUvarint(e, n) }
func (e enc) int(n int64) enc   { return binary.AppendVarint(e, n) }
func (e enc) raw(b []byte) enc  { return append(e, b...) }
func (e enc) text(s string) enc { return append(e.uint(uint64(len(s))), s...) }
func (e enc) sum() hash         { return sha256.Sum256(e) }

// leaf hashes an item for a tree.
func (e enc) leaf() hash {
	const chunkSize = 1 << 20
	if len(e) <= chunkSize {
		return enc{0}.raw(e).sum()
	}
	manifest := enc{2}.uint(uint64(len(e)))
	for chunk := range slices.Chunk(e, chunkSize) {
		h := chunk.sum()
		manifest = manifest.raw(h[:])
	}
	return manifest.sum()
}

// dec takes an encoding apart, and remembers whether anything was wrong with it.
type dec struct {
	rest []byte
	bad  bool
}

func (d *dec) raw(n int) []byte {
	if len(d.rest) < n {
		d.bad = true
		return make([]byte, n)
	}
	b := d.rest[:n]
	d.rest = d.rest[n:]
	return b
}

func (d *dec) uint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n != len(enc{}.uint(v)) {
		d.bad = true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *dec) byte() int { return int(d.raw(1)[0]) }

func (d *dec) text() string { return string(d.raw(int(min(d.uint(), 1<<16)))) }

// span returns the bytes that a function takes.
func (d *dec) span(take func()) []byte {
	before := d.rest
	take()
	return before[:len(before)-len(d.rest)]
}

func (d *dec) whole() bool { return !d.bad && len(d.rest) == 0 }

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

type genesisNode struct {
	Attest  hexBytes `json:"attest_key"`
	Vote    hexBytes `json:"vote_key"`
	Link    hexBytes `json:"link_key"`
	Peer    string   `json:"peer_address"`
	Address string   `json:"api_address"`
}

type genesisLedger struct {
	Issuer   hexBytes `json:"issuer_key"`
	Replicas []genesisNode
}

// A network is a genesis file, and the amendments and handovers since. Taking another of those makes a new one.
type network struct {
	Version           uint64
	Name              string
	Origin            int64  `json:"origin_ms"`
	CycleMS           int64  `json:"cycle_ms"`
	Carry             uint64 `json:"carry_cycles"`
	DeadlineMS        uint64 `json:"deadline_ms"`
	TradeDays         int    `json:"trade_days"`
	ObligationLimit   uint64 `json:"obligation_limit"`
	FailDays          uint64 `json:"fail_days"`
	DatedLimit        uint64 `json:"dated_limit"`
	ObligationTotal   uint64 `json:"obligation_total"`
	DatedTotal        uint64 `json:"dated_total"`
	SideTotal         uint64 `json:"side_total"`
	BookTotal         uint64 `json:"book_total"`
	Weights           map[string]uint64
	Shards            uint32
	Exclusion         string
	Effort            string
	Authorities       []genesisNode
	Operators         []hexBytes `json:"operator_keys"`
	TitleNet, Reserve genesisLedger
	Members           []struct {
		Name string
		Key  hexBytes
	}
	Venues []struct {
		Name  string
		Key   hexBytes
		Limit uint64
	}
	Securities       []string
	FaceValues       map[string]uint64 `json:"face_values"`
	DefaultFaceValue uint64            `json:"default_face_value"`
	Currency         struct {
		Code        string
		MinorDigits byte `json:"minor_digits"`
	}

	id             hash
	configVersions []*configVersion
	rosters        []roster
	// verified remembers signatures, as a record repeats most of them.
	verified *sync.Map
}

func parseGenesis(data []byte) (*network, error) {
	n := &network{verified: new(sync.Map)}
	if err := json.Unmarshal(data, n); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	nodes := slices.Concat(n.Authorities, n.TitleNet.Replicas, n.Reserve.Replicas)
	if len(nodes) != nodeCount {
		return nil, fmt.Errorf("genesis: it has %d nodes", len(nodes))
	}
	ed := &configVersion{
		securities: n.Securities, keys: map[string][]byte{}, barred: map[string]bool{}, venueLimits: map[string]uint64{},
		carry: n.Carry, exclusion: n.Exclusion, baseMS: n.Origin, cycleMS: n.CycleMS,
	}
	n.configVersions, n.rosters = []*configVersion{ed}, []roster{{nodes: nodes}}
	e := enc{}.text("korvane/1/network").text(n.Name)
	for _, node := range nodes {
		e = e.raw(node.Attest).raw(node.Vote).raw(node.Link)
	}
	e = e.raw(n.TitleNet.Issuer).raw(n.Reserve.Issuer).uint(n.Version).uint(uint64(n.Origin)).uint(uint64(n.CycleMS)).uint(n.Carry).uint(n.DeadlineMS).
		uint(uint64(n.TradeDays)).uint(n.ObligationLimit).uint(uint64(n.Shards)).uint(n.FailDays).uint(n.DatedLimit).
		uint(n.ObligationTotal).uint(n.DatedTotal).uint(n.SideTotal).text(n.Exclusion).text(n.Effort)
	for i, key := range n.Operators {
		e, ed.keys[operatorName(i)] = e.raw(key), key
	}
	e = e.uint(uint64(len(n.Members)))
	for _, m := range n.Members {
		ed.members, ed.keys[m.Name] = append(ed.members, m.Name), m.Key
		e = e.text(m.Name).raw(m.Key)
	}
	e = e.uint(uint64(len(n.Securities)))
	for _, s := range n.Securities {
		e = e.text(s).uint(cmp.Or(n.FaceValues[s], n.DefaultFaceValue))
	}
	e = e.text(n.Currency.Code).raw([]byte{n.Currency.MinorDigits})
	if len(n.Venues) > 0 {
		e = e.uint(uint64(len(n.Venues)))
	}
	for _, v := range n.Venues {
		ed.keys[v.Name] = v.Key
		ed.venueLimits[v.Name] = v.Limit
		e = e.text(v.Name).raw(v.Key).uint(v.Limit)
	}
	if n.BookTotal != 0 || len(n.Weights) > 0 {
		e = e.byte(0).uint(n.BookTotal).uint(uint64(len(n.Members)))
		for _, m := range n.Members {
			e = e.uint(n.weight(m.Name))
		}
	}
	n.id = e.sum()
	return n, nil
}

// weight returns a member's. No motion of the load changes it.
func (n *network) weight(member string) uint64 { return cmp.Or(n.Weights[member], 1) }

func (n *network) digest(label string, body []byte) hash {
	return enc{}.text("korvane/1/" + label).raw(n.id[:]).raw(body).sum()
}

// key returns a member's or an operator's public key, or for no name that of the group's issuer. It is nil if there is none.
func (n *network) key(ed *configVersion, name string, group int) []byte {
	if name != "" {
		return ed.keys[name]
	}
	return [][]byte{nil, n.TitleNet.Issuer, n.Reserve.Issuer}[group]
}

// verify uses the standard library's rule, which the protocol says accepts whatever an honest signer makes.
func (n *network) verify(key []byte, digest hash, signature []byte) bool {
	claim := enc{}.raw(key).raw(digest[:]).raw(signature).sum()
	good, known := n.verified.Load(claim)
	if !known {
		good = len(key) == ed25519.PublicKeySize && ed25519.Verify(key, digest[:], signature)
		n.verified.Store(claim, good)
	}
	return good.(bool)
}

// An identity is what names an obligation.
type identity struct {
	date                 uint32
	buyer, seller, trade string
	venue                string
}

func identityOf(o *pb.Obligation) identity {
	return identity{date: o.TradeDate, buyer: o.Buyer, seller: o.Seller, trade: o.TradeId, venue: o.Venue}
}

func identityIn(m *pb.Identity) identity {
	return identity{date: m.TradeDate, buyer: m.Buyer, seller: m.Seller, trade: m.TradeId, venue: m.Venue}
}

func (id identity) encode() enc {
	var e enc
	if id.venue != "" {
		e = enc{3}.text(id.venue)
	}
	return e.uint(uint64(id.date)).text(id.buyer).text(id.seller).text(id.trade)
}

func (id identity) message() *pb.Identity {
	return &pb.Identity{TradeDate: id.date, Buyer: id.buyer, Seller: id.seller, TradeId: id.trade, Venue: id.venue}
}

func (n *network) shard(id identity) uint64 {
	if pairIDForm.MatchString(id.trade) {
		id.trade = ""
	}
	h := id.encode().sum()
	return uint64(binary.BigEndian.Uint32(h[:]) % n.Shards)
}

func obligationTerms(o *pb.Obligation) enc {
	var e enc
	if o.Shape != 0 {
		e = enc{2, byte(o.Shape)}
	}
	if isDated(o) || o.AcceptByMs != 0 || o.MayHold || hasLaterTerms(o) {
		e = e.byte(4).uint(uint64(o.SettlementDate)).uint(uint64(o.LastDay)).uint(o.AcceptByMs).raw(flagsAndKind(o))
	}
	return e.raw(identityOf(o).encode()).text(o.Isin).uint(o.Quantity).uint(o.Cash)
}

func (n *network) obligationDigest(o *pb.Obligation) hash {
	if o.Cancel {
		return n.digest("cancellation", obligationTerms(o))
	}
	return n.digest("obligation", obligationTerms(o))
}

func (n *network) transactionDigest(o *pb.Order, ledger int) hash {
	e := enc{}.byte(ledger).byte(int(o.Kind)).text(o.Id).text(o.From).uint(uint64(len(o.Postings)))
	for _, p := range o.Postings {
		e = e.text(p.Member).text(p.Asset).uint(p.Amount)
	}
	return n.digest("order", e)
}

func (n *network) requestDigest(q *pb.ReservationRequest) hash {
	return n.digest("reservation", requestTerms(q))
}

// reservationDigest is what the certificate names of a reservation that was made with this signature.
func (n *network) reservationDigest(q *pb.ReservationRequest, signature []byte) hash {
	return n.digest("signed-reservation", requestTerms(q).raw(signature))
}

func requestTerms(q *pb.ReservationRequest) enc {
	return enc{}.byte(int(q.Action)).text(q.Id).text(q.Member).text(q.Beneficiary).text(q.Asset).uint(q.Amount).text(q.Reservation)
}

func (n *network) authTokenDigest(p *pb.Pass, group int) hash {
	e := enc{}.text(p.GetMember()).byte(group).uint(p.GetExpiresMs())
	if p.GetOnly() != 0 {
		e = e.byte(int(p.Only))
	}
	return n.digest("pass", e)
}

// A slot is a place in a stream of claims, which only one claim may ever fill.
type slot struct{ kind, stream, number uint64 }

// An attestation is a claim of the council, which is all that a member is ever shown, with signatures.
type attestation struct {
	slot
	count, epoch uint64
	root         hash
	claim        []byte
	signers      []int
	signatures   [][]byte
}

func (d *dec) attestation() (a attestation) {
	a.claim = d.span(func() {
		a.kind, a.stream, a.number, a.count, a.root = uint64(d.byte()), d.uint(), d.uint(), d.uint(), hash(d.raw(32))
	})
	a.epoch = d.uint()
	for range min(d.uint(), nodeCount) {
		a.signers, a.signatures = append(a.signers, d.byte()), append(a.signatures, d.raw(64))
	}
	return a
}

// holds verifies an attestation under the roster of an epoch.
func (n *network) holds(a attestation, epoch uint64, quorum int) error {
	if epoch > n.epoch() || len(a.signers) < quorum {
		return fmt.Errorf("it is of epoch %d, and has %d signers", epoch, len(a.signers))
	}
	digest := n.digest("statement", a.claim)
	for i, signer := range a.signers {
		if signer >= len(n.Authorities) || i > 0 && signer <= a.signers[i-1] {
			return errors.New("the signers are not authorities in rising order")
		}
		if !n.verify(n.rosters[epoch].nodes[signer].Attest, digest, a.signatures[i]) {
			return fmt.Errorf("the signature of authority %d is bad", signer)
		}
	}
	return nil
}

// attested verifies an attestation under the epoch that it names.
func (n *network) attested(encoded []byte) (attestation, error) {
	d := dec{rest: encoded}
	a := d.attestation()
	if !d.whole() {
		return a, errors.New("it is malformed")
	}
	return a, n.holds(a, a.epoch, 5)
}

// proves verifies that an item is in a list that the council has signed.
func (n *network) proves(p *pb.Proof, item []byte) (attestation, error) {
	a, err := n.attested(p.GetAttestation())
	if err != nil {
		return a, err
	}
	if !(treeHead{a.count, a.root}).has(item, inclusion{uint64(p.Index), p.Path}) {
		return a, errors.New("the path does not lead to the root")
	}
	return a, nil
}

type treeHead struct {
	size uint64
	root hash
}

func (d *dec) treeHead() treeHead { return treeHead{d.uint(), hash(d.raw(32))} }

type inclusion struct {
	index uint64
	path  []byte
}

func (d *dec) hashes() []byte { return d.raw(32 * int(min(d.uint(), 1024))) }

func (d *dec) inclusion() inclusion { return inclusion{d.uint(), d.hashes()} }

func (t treeHead) has(item []byte, at inclusion) bool {
	h, path := enc(item).leaf(), dec{rest: at.path}
	for i, width := at.index, t.size; width > 1; i, width = i/2, (width+1)/2 {
		if i%2 == 1 {
			h = enc{1}.raw(path.raw(32)).raw(h[:]).sum()
		} else if i+1 < width {
			h = enc{1}.raw(h[:]).raw(path.raw(32)).sum()
		}
	}
	return at.index < t.size && path.whole() && h == t.root
}

// reasonOf returns the reason that an answer's proof must have.
func reasonOf(a *pb.Answer) string {
	if a.Forgotten != "" {
		return "FORGOTTEN"
	}
	return cmp.Or(a.Kept.GetReason(), a.Refusal.GetReason())
}

func (n *network) provesVerdict(p *pb.Proof, digest []byte, verdict pb.Verdict) (attestation, error) {
	a, err := n.proves(p, enc{3}.raw(digest).byte(int(verdict)))
	if err == nil && (a.kind != kindInstruction || a.stream != titleNet && a.stream != reserve) {
		err = fmt.Errorf("the claim is of kind %d and stream %d", a.kind, a.stream)
	}
	return a, err
}

type proposal struct {
	epoch, cycle, attempt, legs uint64
	previous, intake            hash
	outcomes                    treeHead
	parts                       [3]hash // by ledger
}

func parseProposal(encoded []byte) (p proposal, ok bool) {
	d := dec{rest: encoded}
	p = d.proposal()
	return p, d.whole()
}

func (d *dec) proposal() (p proposal) {
	p.epoch, p.cycle, p.attempt = d.uint(), d.uint(), d.uint()
	p.previous, p.intake, p.outcomes = hash(d.raw(32)), hash(d.raw(32)), d.treeHead()
	p.legs = d.uint()
	p.parts[titleNet], p.parts[reserve] = hash(d.raw(32)), hash(d.raw(32))
	return p
}

type account struct{ member, asset string }

// legs encodes those of the amounts that belong to one ledger.
func (n *network) legs(amounts map[account]int64, ledger int) enc {
	numbered := map[uint64]int64{}
	var numbers []uint64
	for a, amount := range amounts {
		if amount != 0 && ledgerOf(a.asset) == ledger {
			number := uint64(slices.Index(n.latest().securities, a.asset)+1)<<32 + uint64(slices.Index(n.latest().members, a.member))
			numbered[number] = amount
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	e, before := enc{}.uint(uint64(len(numbers))), uint64(0)
	for _, number := range numbers {
		e, before = e.uint(number-before).int(numbered[number]), number
	}
	return e
}
