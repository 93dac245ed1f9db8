// Package cast is a small network whose private keys are all known, so that a
// test or the simulator can speak as any node, issuer or member. The signatures
// are real. Nothing in the shipped program imports it.
package cast

import (
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// Today is the day on whose noon the first cycle opens.
const Today protocol.Date = 2027_01_15

// The members and the securities of the genesis.
var (
	Members    = []string{"ada", "bob", "cyd", "dee", "eve"}
	Securities = []string{"GILT", "BUND", "OAT"}
)

// maxRemembered bounds the signatures that a Cast keeps.
const maxRemembered = 1 << 14

// A Cast signs for everyone in one network. It is not safe for concurrent use.
type Cast struct {
	Net *protocol.Network
	// Ed25519 is deterministic, so remembering a signature changes only its cost.
	signed     map[signing]edsig.Signature
	successors map[protocol.Key]*edsig.PrivateKey
}

type signing struct {
	key    *edsig.PrivateKey
	digest protocol.Hash
}

var keys sync.Map // by name

func key(name string) *edsig.PrivateKey {
	k, ok := keys.Load(name)
	if !ok {
		k, _ = keys.LoadOrStore(name, edsig.NewKey(sha256.Sum256([]byte(name))))
	}
	return k.(*edsig.PrivateKey)
}

var attestKeys = sync.OnceValue(func() (list [protocol.Nodes]*edsig.PrivateKey) {
	for id := range list {
		list[id] = key(protocol.NodeID(id).String())
	}
	return list
})

func issuer(ledger protocol.Group) *edsig.PrivateKey { return key(ledger.String() + " issuer") }

func operator(authority int) *edsig.PrivateKey {
	return key(protocol.Council.Node(authority).String() + " operator")
}

// DefaultLimits gives a network the limits and the totals of production.
func DefaultLimits(g *protocol.Genesis) {
	d := protocol.DefaultGenesis("")
	g.ObligationLimit = d.ObligationLimit
	g.DatedLimit = d.DatedLimit
	g.ObligationTotal = d.ObligationTotal
	g.DatedTotal = d.DatedTotal
	g.SideTotal = d.SideTotal
}

// New returns a network with the rules of production, as changed by the edits. Its limits are those
// of a large market, so that two members can stand for many.
func New(edits ...func(*protocol.Genesis)) *Cast {
	g := protocol.DefaultGenesis("cast")
	g.RaiseLimits(1_000_000)
	g.DatedLimit = 4_000_000
	g.DatedTotal = 48_000_000
	g.Origin = time.Date(2027, 1, 15, 12, 0, 0, 0, time.UTC).UnixMilli()
	g.Securities = Securities
	for _, name := range Members {
		g.Members = append(g.Members, protocol.MemberInfo{Name: name, Key: key(name).Public()})
	}
	nodes := func(group protocol.Group) (list []protocol.NodeInfo) {
		for i := range group.Size() {
			id := group.Node(i)
			list = append(list, protocol.NodeInfo{
				AttestKey: attestKeys()[id].Public(), VoteKey: key(id.String() + " vote").Public(), LinkKey: key(id.String() + " link").Public(),
			})
		}
		return list
	}
	g.Authorities = nodes(protocol.Council)
	for i := range protocol.Authorities {
		g.Operators = append(g.Operators, operator(i).Public())
	}
	g.TitleNet = protocol.LedgerInfo{Issuer: issuer(protocol.TitleNet).Public(), Replicas: nodes(protocol.TitleNet)}
	g.Reserve = protocol.LedgerInfo{Issuer: issuer(protocol.ReserveLedger).Public(), Replicas: nodes(protocol.ReserveLedger)}
	for _, edit := range edits {
		edit(&g)
	}
	net, err := protocol.NewNetwork(g)
	if err != nil {
		panic(fmt.Sprintf("cast: %v", err))
	}
	return &Cast{Net: net, signed: map[signing]edsig.Signature{}, successors: map[protocol.Key]*edsig.PrivateKey{}}
}

// Sized returns a network with so many members and securities.
func Sized(members, securities int) *Cast { return New(WithSize(members, securities)) }

// WithSize gives a network so many members and securities.
func WithSize(members, securities int) func(*protocol.Genesis) {
	return func(g *protocol.Genesis) {
		g.Members = nil
		g.Securities = nil
		for i := range members {
			name := fmt.Sprint("member ", i)
			g.Members = append(g.Members, protocol.MemberInfo{Name: name, Key: key(name).Public()})
		}
		for i := range securities {
			g.Securities = append(g.Securities, fmt.Sprintf("XS%010d", i))
		}
	}
}

func (c *Cast) sign(k *edsig.PrivateKey, digest protocol.Hash) edsig.Signature {
	signature, ok := c.signed[signing{key: k, digest: digest}]
	if !ok {
		if len(c.signed) >= maxRemembered {
			clear(c.signed)
		}
		signature, _ = k.Sign(digest) // a key in memory never fails
		c.signed[signing{key: k, digest: digest}] = signature
	}
	return signature
}

// Attest signs a claim as these nodes of its group, in the order given, or as the first quorum if none
// is named.
func (c *Cast) Attest(s protocol.Claim, signers ...int) protocol.Attestation {
	return c.AttestIn(c.Net.Epoch(), s, signers...)
}

// AttestIn is Attest by the roster of any known epoch.
func (c *Cast) AttestIn(epoch uint32, s protocol.Claim, signers ...int) protocol.Attestation {
	if len(signers) == 0 {
		signers = []int{0, 1, 2, 3, 4}[:s.Speaker().Quorum()]
	}
	a, digest := protocol.Attestation{Claim: s, Epoch: epoch}, c.Net.ClaimDigest(s)
	for _, i := range signers {
		a.Shares = append(a.Shares, protocol.SignatureShare{Signer: uint8(i), Signature: c.sign(c.holder(epoch, s.Speaker().Node(i)), digest)})
	}
	return a
}

// Entry returns a bulletin as an entry of a log, signed as by Attest.
func (c *Cast) Entry(b machine.Bulletin, signers ...int) []byte {
	return machine.Entry{Attestation: c.Attest(b.Claim, signers...), Items: b.Items}.Encode()
}

// Obligation adds both parties' signatures.
func (c *Cast) Obligation(o protocol.Obligation) protocol.Obligation {
	digest := c.Net.ObligationDigest(&o)
	o.BuyerSignature = c.sign(key(o.Buyer), digest)
	o.SellerSignature = c.sign(key(o.Seller), digest)
	return o
}

// Transaction adds the signature of the paying member, or else of the ledger's issuer.
func (c *Cast) Transaction(o protocol.Transaction) protocol.Transaction {
	signer := issuer(o.Ledger)
	if o.From != "" {
		signer = key(o.From)
	}
	o.Signature = c.sign(signer, c.Net.TransactionDigest(&o))
	return o
}

// Request adds the signature of the member whose request it is.
func (c *Cast) Request(q protocol.Request) protocol.Request {
	q.Signature = c.sign(key(q.Signer()), c.Net.RequestDigest(&q))
	return q
}

// FromMembers returns ledger transactions or requests as an entry of a log.
func FromMembers[T interface{ Append([]byte) []byte }](values ...T) []byte {
	var e machine.Entry
	for _, v := range values {
		e.Items = append(e.Items, v.Append(nil))
	}
	return e.Encode()
}

func list(kind protocol.Kind, ledger protocol.Group, number uint64, items [][]byte) machine.Bulletin {
	slot := protocol.Slot{Kind: kind, Stream: uint16(ledger), Number: number}
	return machine.Bulletin{Claim: protocol.TreeOf(items).Claim(slot), Items: items}
}

// Instruction makes up an instruction, as a Byzantine authority could.
func Instruction(ledger protocol.Group, number uint64, steps ...protocol.Step) machine.Bulletin {
	var items [][]byte
	for _, step := range steps {
		items = append(items, step.Append(nil))
	}
	return list(protocol.Instruction, ledger, number, items)
}

// Receipt makes up a receipt, as a Byzantine replica could.
func Receipt(ledger protocol.Group, number uint64, report protocol.Report) machine.Bulletin {
	return list(protocol.Receipt, ledger, number, report.Items())
}

// Cut says that a cycle is due to have closed.
func Cut(cycle uint64) machine.Bulletin {
	return machine.Bulletin{Claim: protocol.Claim{Slot: protocol.Slot{Kind: protocol.Cut, Number: cycle}}}
}

// Deadline says that a proposal's receipts are overdue.
func Deadline(digest protocol.Hash) machine.Bulletin {
	return machine.Bulletin{Claim: protocol.Claim{Slot: protocol.Slot{Kind: protocol.Deadline}, Root: digest}}
}
