package protocol

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode"
	"unicode/utf8"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// The rules for a shortfall.
const (
	ExcludeObligation = "obligation" // leave out as little value as possible
	ExcludeMember     = "member"     // leave out all business of a short member
)

// The efforts with which netting searches for value.
const (
	EffortQuick = "quick" // never delay finality to settle more
	EffortDeep  = "deep"  // search for seconds, in a cycle where there may be much to win
)

func checkEffort(effort string) error {
	if effort != EffortQuick && effort != EffortDeep {
		return fmt.Errorf("effort must be %q or %q", EffortQuick, EffortDeep)
	}
	return nil
}

// CashName is how Cash is written wherever an ISIN could stand.
const CashName = "CASH"

// MaxName is the most bytes in a trade id, a member's name, or any other name.
const MaxName = 64

// MaxShards bounds Genesis.Shards.
const MaxShards = 256

// Genesis is the public description of a network. It holds no secret.
type Genesis struct {
	// Version is the protocol version at which the network began. It never changes: see [Network.ProtocolVersion].
	Version int    `json:"version"`
	Name    string `json:"name"`

	// Until an amendment changes CycleMS, cycle n is due to close at Origin + n*CycleMS, in Unix milliseconds.
	Origin  int64 `json:"origin_ms"`
	CycleMS int64 `json:"cycle_ms"`
	// CarryCycles is how many more cycles try an obligation that was excluded.
	CarryCycles int `json:"carry_cycles"`
	// Exclusion says whether a shortfall leaves out single obligations, or all of the short member's.
	Exclusion string `json:"exclusion"`
	// Effort says how hard netting searches for value when it excludes by obligation.
	Effort string `json:"effort"`
	// DeadlineMS is how long the authorities first wait for receipts before they abort.
	DeadlineMS int64 `json:"deadline_ms"`
	// TradeDays is how many open days old the trade date of a new obligation may be.
	TradeDays int `json:"trade_days"`
	// ObligationLimit is the most new obligations in one cycle to which a member can be a party.
	// Each shard takes an equal part of them.
	ObligationLimit int64 `json:"obligation_limit"`
	// FailDays is for how many open days after its settlement date an obligation is tried, unless its terms give a last day.
	FailDays int `json:"fail_days"`
	// DatedLimit is the most open obligations with a settlement date or a last day that a member can have
	// signed. It can be a party to as many again from each venue.
	DatedLimit int64 `json:"dated_limit"`
	// ObligationTotal is the most new obligations that all members together can save in one cycle, and DatedTotal the most
	// dated ones that they can have open. All venues together can have as many again. [Division] says how a total is shared.
	ObligationTotal int64 `json:"obligation_total"`
	DatedTotal      int64 `json:"dated_total"`
	// SideTotal is the most unmatched sides that all members together can have.
	SideTotal int64 `json:"side_total"`
	// BookTotal is the most obligations that one cycle tries, or zero for the default. Read it with [Network.BookLimit].
	BookTotal int64 `json:"book_total,omitempty"`
	// Weights has the members' first weights, by name, where those are not 1. Read them with [Network.Weight].
	Weights map[string]int64 `json:"weights,omitempty"`
	// Shards is the number of parts into which identities are divided for intake.
	Shards int `json:"shards"`
	// Currency is what the cash is. It never changes.
	Currency Currency `json:"currency"`

	Authorities []NodeInfo `json:"authorities"`
	// Operators has, for each authority, the key with which its people approve motions.
	// No node holds one, so whoever takes over nodes still cannot change the rules.
	Operators  []Key        `json:"operator_keys"`
	TitleNet   LedgerInfo   `json:"titlenet"`
	Reserve    LedgerInfo   `json:"reserve"`
	Members    []MemberInfo `json:"members"`
	Securities []string     `json:"securities"`
	// FaceValues has the face value of one unit of a security, by ISIN, in the currency's minor units.
	// A security of the genesis that is not in it has DefaultFaceValue. Read them with [Network.FaceValue].
	FaceValues       map[string]uint64 `json:"face_values,omitempty"`
	DefaultFaceValue uint64            `json:"default_face_value"`
	Venues           []VenueInfo       `json:"venues,omitempty"`

	// Seeded says that the network is known by Seeds too. See [Genesis.IsCharter].
	Seeded bool  `json:"seeded,omitempty"`
	Seeds  Seeds `json:"seeds,omitempty"`

	// Handovers may bring the file up to date, so that its reader need not learn them
	// from nodes that have since been replaced. They prove themselves, and no hash covers them.
	Handovers []Handover `json:"handovers,omitempty"`
	// Moves do the same for nodes that have other addresses by now.
	Moves []Move `json:"moves,omitempty"`
}

// NodeInfo describes one node. Its three keys never stand in for each other.
type NodeInfo struct {
	AttestKey   Key    `json:"attest_key"` // signs claims
	VoteKey     Key    `json:"vote_key"`   // signs votes in the group's log
	LinkKey     Key    `json:"link_key"`   // identifies it in TLS
	PeerAddress string `json:"peer_address"`
	APIAddress  string `json:"api_address"`
}

// LedgerInfo describes one ledger.
type LedgerInfo struct {
	Issuer Key `json:"issuer_key"`
	// Recovery, unless it is zero, is the first recovery key of the issuer.
	Recovery Key        `json:"recovery_key,omitzero"`
	Replicas []NodeInfo `json:"replicas"`
}

// MemberInfo describes one member firm.
type MemberInfo struct {
	Name string `json:"name"`
	Key  Key    `json:"key"`
}

// MaxReprieves is how many of the cycles that are disturbed, and not late, may spare one obligation. It has at most that many extra tries in them.
const MaxReprieves = 4

// DefaultGenesis returns the rules of production, with nobody listed yet. Their totals fit the smallest host in docs/operators/CAPACITY.md.
func DefaultGenesis(name string) Genesis {
	return Genesis{
		Version: Version, Name: name, CycleMS: 300_000, CarryCycles: 3,
		Exclusion: ExcludeObligation, Effort: EffortDeep, DeadlineMS: 10_000, TradeDays: 5, Shards: 1, FailDays: 3,
		ObligationLimit: 50_000, DatedLimit: 50_000_000, ObligationTotal: 600_000, DatedTotal: 400_000_000, SideTotal: 9_000_000,
		Currency: Currency{Code: "EUR", MinorDigits: 2}, DefaultFaceValue: 100,
	}
}

// A Network is one configuration version of a network: a genesis that has been checked and indexed,
// and the amendments so far. It is safe for concurrent use, and must not be modified.
type Network struct {
	// Genesis has the rules and lists as amended. Members and securities keep their places for ever.
	Genesis
	// ConfigVersion counts the amendments, and Since is the first cycle under the last of them.
	ConfigVersion uint32
	Since         uint64
	// Repairs counts the amendments that have repaired the schedule.
	Repairs uint32
	// Halted says that the council makes no attempt to settle any cycle.
	Halted bool
	// ID is the hash of the whole genesis except the addresses. It is part of everything
	// that is signed, so no signature is valid on another network. No amendment changes it.
	ID Hash

	rosters        *rosters // shared by all configuration versions
	issuers        [len(Groups)]issuer
	memberKeys     []*edsig.PublicKey
	members        map[string]Member
	assets         map[string]Asset
	shortNames     func() *shortNames
	operatorKeys   [Authorities]*edsig.PublicKey
	genesisKeys    map[Key]bool
	schedule       []period // those that amendments have begun
	venues         versionedMap[string, Venue]
	venueStandings []venueStanding // in the order of Venues
	amended

	verified *memo
	// Ledger transactions and requests have their own, so that a storm of them pushes out no share.
	verifiedRows *memo
}

// ParseGenesis reads a genesis file. A charter gives [ErrCharter].
func ParseGenesis(data []byte) (*Network, error) {
	n, err := ParseCharter(data)
	if err == nil && n.IsCharter() {
		return nil, fmt.Errorf("genesis: %w", ErrCharter)
	}
	return n, err
}

// ParseCharter reads a genesis file, which need not have its seeds yet.
func ParseCharter(data []byte) (*Network, error) {
	var g Genesis
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&g); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return nil, errors.New("genesis: there is more text after its closing brace")
	}
	return NewNetwork(g)
}

// NewNetwork checks and indexes a genesis.
func NewNetwork(g Genesis) (*Network, error) {
	n := &Network{Genesis: g, Since: 1, verified: new(memo), verifiedRows: new(memo)}
	for _, step := range []func() error{g.checkRules, g.checkSeeds, g.Currency.check, n.indexNames, n.checkFaceValues, n.indexKeys, n.indexVenues, n.indexWeights} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("genesis: %w", err)
		}
	}
	n.ID = g.hash()
	if err := n.Learn(g.Handovers...); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	for _, m := range g.Moves {
		n.LearnMove(m)
	}
	return n, nil
}

func (g *Genesis) checkRules() error {
	if err := checkVersion(g.Version); err != nil {
		return err
	}
	switch {
	case !validName(g.Name):
		return errors.New("name must have 1 to 64 bytes")
	case g.Origin < 0 || g.Origin > maxTime:
		return errors.New("origin_ms must be a Unix time in milliseconds")
	case g.CycleMS < 1 || g.CycleMS > maxPeriod:
		return errors.New("cycle_ms must be between a millisecond and a day")
	case g.DeadlineMS < 1 || g.DeadlineMS > maxPeriod:
		return errors.New("deadline_ms must be between a millisecond and a day")
	case g.CarryCycles < 0:
		return errors.New("carry_cycles must not be negative")
	case g.TradeDays < 1 || g.TradeDays > 3660:
		return errors.New("trade_days must be between 1 and 3660")
	case g.ObligationLimit < 1 || g.ObligationLimit > MaxObligationLimit:
		return fmt.Errorf("obligation_limit must be between 1 and %d", MaxObligationLimit)
	case g.Shards < 1 || g.Shards > MaxShards:
		return fmt.Errorf("shards must be between 1 and %d", MaxShards)
	case g.Exclusion != ExcludeObligation && g.Exclusion != ExcludeMember:
		return fmt.Errorf("exclusion must be %q or %q", ExcludeObligation, ExcludeMember)
	case len(g.Authorities) != Authorities || len(g.TitleNet.Replicas) != Replicas || len(g.Reserve.Replicas) != Replicas:
		return fmt.Errorf("there must be %d authorities, and %d replicas of each ledger", Authorities, Replicas)
	case len(g.Operators) != Authorities:
		return fmt.Errorf("there must be %d operator_keys, one for each authority", Authorities)
	}
	return cmp.Or(checkEffort(g.Effort), SetFailDays{Days: g.FailDays}.check(), SetDatedLimit{Obligations: g.DatedLimit}.check(), g.checkTotals())
}

func (n *Network) indexNames() error {
	n.indexShortNames()
	n.members = make(map[string]Member, len(n.Members))
	for i, m := range n.Members {
		if _, taken := n.members[m.Name]; taken || !validName(m.Name) {
			return fmt.Errorf("member %q is listed twice, or is no valid name", m.Name)
		}
		n.members[m.Name] = Member(i)
	}
	n.assets = map[string]Asset{CashName: Cash}
	for i, isin := range n.Securities {
		if _, taken := n.assets[isin]; taken || !validName(isin) {
			return fmt.Errorf("security %q is listed twice, or is no valid name", isin)
		}
		n.assets[isin] = Asset(i + 1)
	}
	return nil
}

func (n *Network) checkFaceValues() error {
	if !validAmount(n.DefaultFaceValue) {
		return errors.New("default_face_value must be between 1 and 2^63-1")
	}
	for isin, value := range n.FaceValues {
		if n.assets[isin] == Cash || !validAmount(value) {
			return fmt.Errorf("face_values: %q must be among the securities, with a value between 1 and 2^63-1", isin)
		}
	}
	return nil
}

// indexKeys refuses a key that is used twice: one signer would then count as two.
func (n *Network) indexKeys() (err error) {
	seen := map[Key]bool{}
	n.genesisKeys = seen
	parse := func(owner string, k Key) *edsig.PublicKey {
		key, bad := edsig.ParsePublicKey(k[:])
		if bad == nil && seen[k] {
			bad = errors.New("it is used twice")
		}
		seen[k] = true
		if bad != nil && err == nil {
			err = fmt.Errorf("a key of %s: %w", owner, bad)
		}
		return key
	}
	first := &Roster{nodes: [Nodes]NodeInfo(slices.Concat(n.Authorities, n.TitleNet.Replicas, n.Reserve.Replicas))}
	n.rosters = newRosters(first)
	for i, node := range first.nodes {
		name := NodeID(i).String()
		first.attestKeys[i] = parse(name, node.AttestKey)
		parse(name, node.VoteKey)
		parse(name, node.LinkKey)
	}
	for i, k := range n.Operators {
		n.operatorKeys[i] = parse("the operator of "+NodeID(i).String(), k)
	}
	n.issuers[TitleNet].key = parse("TitleNet's issuer", n.TitleNet.Issuer)
	n.issuers[ReserveLedger].key = parse("ReserveLedger's issuer", n.Reserve.Issuer)
	for i, k := range []Key{n.TitleNet.Recovery, n.Reserve.Recovery} {
		if g := Ledgers[i]; k != (Key{}) {
			n.issuers[g].recovery = parse("the issuer on "+g.String(), k)
		}
	}
	for _, m := range n.Members {
		n.memberKeys = append(n.memberKeys, parse(m.Name, m.Key))
	}
	return err
}

// hashTerms must cover every field except the addresses, the seeds and the
// handovers, and TestTheIDCoversEveryFieldOfTheGenesis fails if it misses one.
func (g *Genesis) hashTerms() Hash {
	b := wire.AppendBytes(wire.AppendBytes(nil, labelNetwork), g.Name)
	for _, node := range slices.Concat(g.Authorities, g.TitleNet.Replicas, g.Reserve.Replicas) {
		b = append(append(append(b, node.AttestKey[:]...), node.VoteKey[:]...), node.LinkKey[:]...)
	}
	b = append(append(b, g.TitleNet.Issuer[:]...), g.Reserve.Issuer[:]...)
	for _, v := range []int64{int64(g.Version), g.Origin, g.CycleMS, int64(g.CarryCycles), g.DeadlineMS, int64(g.TradeDays), g.ObligationLimit, int64(g.Shards)} {
		b = wire.AppendUint(b, uint64(v))
	}
	for _, v := range []int64{int64(g.FailDays), g.DatedLimit, g.ObligationTotal, g.DatedTotal, g.SideTotal} {
		b = wire.AppendUint(b, uint64(v))
	}
	b = wire.AppendBytes(b, g.Exclusion)
	b = wire.AppendBytes(b, g.Effort)
	for _, k := range g.Operators {
		b = append(b, k[:]...)
	}
	b = wire.AppendList(b, g.Members, func(m MemberInfo, b []byte) []byte {
		return append(wire.AppendBytes(b, m.Name), m.Key[:]...)
	})
	b = wire.AppendList(b, g.Securities, func(isin string, b []byte) []byte {
		return wire.AppendUint(wire.AppendBytes(b, isin), cmp.Or(g.FaceValues[isin], g.DefaultFaceValue))
	})
	b = append(wire.AppendBytes(b, g.Currency.Code), g.Currency.MinorDigits)
	if len(g.Venues) > 0 {
		b = wire.AppendList(b, g.Venues, VenueInfo.append)
	}
	hash := sha256.Sum256(g.appendLaterRules(b))
	if g.TitleNet.Recovery == (Key{}) && g.Reserve.Recovery == (Key{}) {
		return hash
	}
	return sha256.Sum256(slices.Concat(hash[:], g.TitleNet.Recovery[:], g.Reserve.Recovery[:]))
}

// Member looks up a member by name.
func (n *Network) Member(name string) (Member, bool) {
	m, ok := n.members[name]
	if !ok {
		m, ok = n.admitted.entries[name]
	}
	return m, ok
}

// MemberName returns a listed member's name.
func (n *Network) MemberName(m Member) string { return n.Members[m].Name }

// Asset looks up CashName or an ISIN, even one that has been delisted.
func (n *Network) Asset(name string) (Asset, bool) {
	a, ok := n.assets[name]
	if !ok {
		a, ok = n.listed.entries[name]
	}
	return a, ok
}

// AssetName returns CashName or a listed security's ISIN.
func (n *Network) AssetName(a Asset) string {
	if a == Cash {
		return CashName
	}
	return n.Securities[a-1]
}

// FaceValue returns the face value of one unit of a listed or delisted security, in the currency's
// minor units. It is fixed when the security is first listed.
func (n *Network) FaceValue(isin string) uint64 {
	return cmp.Or(n.listedFaceValues.entries[isin], n.FaceValues[isin], n.DefaultFaceValue)
}

// Holds reports whether the ledger has such an account.
func (n *Network) Holds(ledger Group, a Account) bool {
	return a.Asset().Ledger() == ledger && int(a.Asset()) <= len(n.Securities) && int(a.Member()) < len(n.Members)
}

// validName accepts 1 to MaxName bytes of plain text.
func validName(s string) bool { return len(s) > 0 && len(s) <= MaxName && plainText(s) }

// plainText accepts UTF-8 without control characters. Unlike the printable
// ones, those are the same in every version of Unicode, so all nodes agree.
func plainText(s string) bool {
	for len(s) > 0 && s[0]-' ' <= '~'-' ' {
		s = s[1:]
	}
	for _, r := range s {
		if unicode.IsControl(r) {
			return false
		}
	}
	return utf8.ValidString(s)
}
