// Package client is the SDK for Korvane's members and issuers.
//
// One [Client] holds the connections. [Client.As] gives a [Handle] that acts
// for one member:
//
//	network, err := client.LoadNetwork("genesis.json")
//	key, err := client.LoadKey("M0001.key")
//	c := client.New(network)
//	defer c.Close()
//	buyer := c.As("M0001", key)
//
//	o := protocol.Obligation{
//		Identity: protocol.Identity{TradeDate: 20270104, Buyer: "M0001", Seller: "M0002", TradeID: "T1"},
//		Terms:    protocol.Terms{ISIN: "XS0000000009", Quantity: 100, Cash: 9_950_00},
//	}
//	err := buyer.SignObligation(&o) // and the seller does the same
//	answers, err := buyer.Submit(ctx, o)
//	statuses, err := buyer.Status(ctx, o.Identity)
//	positions, err := buyer.Positions(ctx, client.Query{})
//
// A back office also has [Handle.Funding], [Handle.Cancel], a feed in [Handle.Outcomes],
// and [Handle.Balances], [Handle.Movements] and [Handle.Finality] for statements.
//
// Parties who exchange no files each send their own side with [Handle.SendSides], and the service matches the two.
//
// A member lets a trading venue send its trades with [Handle.SetMandate]. The venue has a handle
// of its own, whose [Handle.Submit] takes trades that name the venue, and that nobody has signed.
//
// No node is believed alone. Whatever a method returns has a proof that was
// verified here, or was said by three authorities or two replicas of a ledger.
// The few exceptions have "Unconfirmed" in their names.
//
// A method keeps trying other nodes until it has such an answer or its context
// ends, so give it a deadline. A refused row is a result with a
// [protocol.Reason], and not an error. The errors are [RefusedError], for a
// whole call that changed nothing, and [UnansweredError], which says whether a write may be saved.
// Every call is safe to repeat, and every write comes to a [Fate].
//
// A read may lag, but never behind a [Point] that it is given: see [WithReader] and [AtLeast].
// Whole programs are in the folder examples/go.
package client

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A Client holds connections to a network's nodes, and remembers which of them
// answer well. It is safe for concurrent use, and so are its handles.
type Client struct {
	network     atomic.Pointer[protocol.Network]
	nodes       [protocol.Nodes]atomic.Pointer[node] // see seat
	dialer      dialer
	failFast    bool
	clockOffset time.Duration
	refreshes   refreshes
	news        configVersionNews
	probes      probes
	seals       sync.Map // the attestation of each amendment's claim

	proofsOnDemand bool

	foils       [len(protocol.Groups)]counterfoils
	foilFolders []string
	foilSuffix  string
	warn        func(error) // It may be nil.

	askedIfGoneBack [len(protocol.Groups)]atomic.Pointer[time.Time]

	turns [len(protocol.Groups)]atomic.Uint32
	// spread says that, by the last answer to Submit, too many rows are coming for all clients to use one authority.
	spread   atomic.Bool
	spacings spacings
	laggards laggards
	// Kinds of call that take different times each learn their own.
	submitPace, reservePace, mandatePace, sealPace, recordPace, transactionPace, readPace, pagePace, fundingPace pace
	// longPage is the bytes from which a page of outcomes is worth asking for the next before it is agreed on.
	longPage int
}

// An Option changes how a Client behaves.
type Option func(*Client)

// FailFast makes a call give up as soon as no node of its group can be
// connected to. That suits a person at a terminal. Without it, a call waits for
// the nodes to come back.
func FailFast() Option { return func(c *Client) { c.failFast = true } }

// ClockOffset is added to this host's clock, to date auth tokens and to expect cut-offs. It is for a
// network whose nodes run with a clock_offset, as in a rehearsal of days to come.
func ClockOffset(offset time.Duration) Option { return func(c *Client) { c.clockOffset = offset } }

func (c *Client) now() time.Time { return time.Now().Add(c.clockOffset) }

// New returns a client of the network. It connects to each node on first use, and
// follows seats as they change hands. The network learns those handovers too.
func New(network *protocol.Network, options ...Option) *Client {
	c := &Client{dialer: dialTCP, longPage: 64 << 10}
	c.network.Store(network)
	c.submitPace.mean.Store(int64(firstSubmitPace))
	c.refreshes.turn = make(chan struct{}, 1)
	for _, option := range options {
		option(c)
	}
	for id := range c.nodes {
		c.nodes[id].Store(c.connect(protocol.NodeID(id)))
	}
	for _, g := range protocol.Groups {
		c.foils[g].firstAt = network.APIAddresses(g)
		c.foils[g].kept, _ = c.savedCounterfoil(g)
	}
	return c
}

// Network returns the latest configuration version that the client has learnt of.
func (c *Client) Network() *protocol.Network { return c.network.Load() }

// Close closes the connections that no call is using, and saves any counterfoils.
func (c *Client) Close() {
	for _, g := range protocol.Groups {
		c.counterfoil(g) // The last call may have told of a recovery.
		c.saveCounterfoil(g)
	}
	for id := range c.nodes {
		c.nodes[id].Load().close()
	}
}

// A Handle acts for one member or issuer. Its position reads never go backwards, and its reads include the
// rows and the ledger transactions that it has submitted. For more than that, see [WithReader].
type Handle struct {
	client *Client
	name   string
	signer edsig.Signer
	seen   Reader
	outbox outbox
	// These have the numbers of unanswered mandates, and the versions that unanswered modifications were to replace.
	unansweredMandates memo[protocol.Mandate, protocol.Mandate]
	unansweredEdits    memo[tradeEdit, uint64]

	mu         sync.Mutex
	authTokens [protocol.Nodes]*pb.Pass
}

// As returns a new handle for the named member or venue. With no name, the handle is for
// the issuer of the ledger whose genesis entry has the signer's key.
func (c *Client) As(name string, signer edsig.Signer) *Handle {
	lastRecovery := func(g protocol.Group) uint32 { return c.Network().Roster().Recovered(g) }
	return &Handle{client: c, name: name, signer: signer, seen: Reader{lastRecovery: lastRecovery}}
}

// Name returns the member's name, or nothing for an issuer.
func (h *Handle) Name() string { return h.name }

const authTokenLife = 10 * time.Minute

// authToken returns an auth token for that node alone, with at least half its life left. One that has more
// than its whole life left was signed before the host's clock was set back, and a node might refuse it.
func (h *Handle) authToken(to *node) (*pb.Pass, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, configVersion := h.client.now(), h.client.Network().ConfigVersion
	old := h.authTokens[to.id]
	if left := time.UnixMilli(int64(old.GetExpiresMs())).Sub(now); left < authTokenLife/2 || left > authTokenLife || old.GetEdition() != configVersion {
		p := protocol.AuthToken{Member: h.name, Group: to.id.Group(), Only: uint8(to.id.Index() + 1), Expires: uint64(now.Add(authTokenLife).UnixMilli())}
		if err := h.sign(h.client.Network().AuthTokenDigest(&p), &p.Signature); err != nil {
			return nil, err
		}
		h.authTokens[to.id] = api.FromAuthToken(p)
		h.authTokens[to.id].Edition = configVersion
	}
	return h.authTokens[to.id], nil
}

// SignObligation adds this member's signature, as buyer or as seller.
func (h *Handle) SignObligation(o *protocol.Obligation) error {
	if own := o.PartyOf(h.name); own != 0 && o.OneSided() && o.Side.From != own {
		return fmt.Errorf("%q is the %s, and can sign only the %s's side", h.name, own, own)
	}
	switch digest := h.client.Network().ObligationDigest(o); h.name {
	case o.Buyer:
		return h.sign(digest, &o.BuyerSignature)
	case o.Seller:
		return h.sign(digest, &o.SellerSignature)
	case o.Venue:
		if o.Side.Proviso != 0 {
			return h.sign(digest, o.Signature(protocol.BothParties))
		}
	}
	return fmt.Errorf("%q is neither the buyer, %q, nor the seller, %q", h.name, o.Buyer, o.Seller)
}

// SignTransaction signs a mint or burn as the issuer, or a transfer as its payer.
func (h *Handle) SignTransaction(o *protocol.Transaction) error {
	return h.sign(h.client.Network().TransactionDigest(o), &o.Signature)
}

// SignRequest signs a reservation as its member, or a draw or release as its beneficiary.
func (h *Handle) SignRequest(q *protocol.Request) error {
	return h.sign(h.client.Network().RequestDigest(q), &q.Signature)
}

func (h *Handle) sign(digest protocol.Hash, into *edsig.Signature) error {
	signature, err := h.signer.Sign(digest)
	if err != nil {
		return signerError{error: err}
	}
	*into = signature
	return nil
}
