// Package workload reads and writes the folders that describe a stretch of trading (a workload) and what
// clients saw when it was played (a record), and works out a record's figures.
//
// It knows nothing of the service. Rows that are wrong in themselves load as they were written, so that a
// replay can send them and a check can demand their refusal.
package workload

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"korvane.example/korvane/internal/base/parallel"
)

// The rules for shortfalls.
const (
	ExcludeObligation = "obligation"
	ExcludeMember     = "member"
)

// Spec is workload.json.
type Spec struct {
	Name        string   `json:"name"`
	CycleMs     int64    `json:"cycle_ms"`
	CarryCycles int      `json:"carry_cycles"`
	Exclusion   string   `json:"exclusion,omitempty"` // Load fills in the default.
	Members     []string `json:"members"`
	Securities  []string `json:"securities"`
	Share       Share    `json:"share,omitzero"`
	Days        Days     `json:"days,omitzero"`
	// OtherRules says that this describes a run with rules that the format lacks, such as holds, cancellations or a changed
	// schedule. A check then cannot tell in which cycles an obligation had to be tried, nor whether it would have fitted.
	OtherRules bool `json:"other_rules,omitzero"`
}

// SameMarket reports whether two descriptions differ in nothing but the number of their share.
func (s *Spec) SameMarket(other *Spec) bool {
	return s.Name == other.Name && s.CycleMs == other.CycleMs && s.CarryCycles == other.CarryCycles && s.Exclusion == other.Exclusion &&
		s.Days == other.Days && s.OtherRules == other.OtherRules && s.Share.Count == other.Share.Count && slices.Equal(s.Members, other.Members) && slices.Equal(s.Securities, other.Securities)
}

// Workload is a workload folder, which may be one share of a larger workload. It must not be copied. Once built, it is safe for concurrent reading.
type Workload struct {
	Spec
	Balances []Balance
	Trades   []Trade // Row n of trades.csv is Trades[n-1].
	Events   []Event
	Faults   []Fault

	// Trades point into text instead of holding strings, so that the garbage collector need not scan a day of them.
	text    strings.Builder
	members map[string]Member
	assets  map[string]Asset

	// Rows are parsed on all cores, and the few that are wrong in themselves add to these under the lock.
	oddLock  sync.Mutex
	odd      []string // What a negative Member, Asset or Amount stands for.
	oddIndex map[string]int
}

// Member is an index into Members. A negative one stands for a name that is not listed there.
type Member int32

// Asset is Cash, or one more than an index into Securities. A negative one stands for an unlisted name.
type Asset int32

// Cash is the asset of the cash ledger, and CashName is how the files spell it.
const (
	Cash     Asset = 0
	CashName       = "CASH"
)

// Amount is a number of cents or units. A negative one is no number: it stands for a field that is not
// from 0 to 2^63-1, which AmountText gives back.
type Amount int64

// TradeID names a trade id that the workload keeps. Workload.TradeID spells it.
type TradeID uint64

// idLengthBits is how many low bits of a TradeID hold its length. The rest hold its offset.
const idLengthBits = 28

// Balance is an opening balance.
type Balance struct {
	Member Member
	Asset  Asset
	Amount int64
}

// Trade is one row of trades.csv.
type Trade struct {
	AtMs           float64
	ID             TradeID
	Quantity, Cash Amount
	Buyer, Seller  Member
	ISIN           Asset
	BadSignature   bool
	// OneWay says that one amount is zero by the trade's kind. No file has such a trade.
	OneWay bool
}

// Kind is what an event does.
type Kind string

// The kinds of event.
const (
	Deposit  Kind = "deposit"
	Withdraw Kind = "withdraw"
	Reserve  Kind = "reserve"
	Release  Kind = "release"
	Draw     Kind = "draw"
)

// Event is one row of events.csv.
type Event struct {
	AtMs   float64
	ID     string
	Kind   Kind
	Member Member
	Asset  Asset
	Amount Amount
	Ref    string // The beneficiary's name for Reserve; the reservation's ID for Release and Draw.
}

// Action is what a fault does.
type Action string

// The actions of faults.csv.
const (
	Kill      Action = "kill"
	Start     Action = "start"
	Pause     Action = "pause"
	Resume    Action = "resume"
	Wipe      Action = "wipe"
	Backup    Action = "backup"
	Rollback  Action = "rollback"
	Partition Action = "partition"
	Heal      Action = "heal"
)

// The groups of nodes, as targets and records spell them.
const (
	Authority     = "authority"
	TitleNet      = "titlenet"
	ReserveLedger = "reserve"
)

// Leader is the Node of a target that means whichever node proposes next.
const Leader = -1

// Target is a node that a fault hits.
type Target struct {
	Group string
	Node  int
	// Worker picks one worker of an authority, from 1. With 0 all the node's processes are hit.
	Worker int
}

// String spells the target as faults.csv does.
func (t Target) String() string {
	name := t.Group + "/" + strconv.Itoa(t.Node)
	if t.Node == Leader {
		name = t.Group + "/leader"
	}
	if t.Worker != 0 {
		name += "/" + strconv.Itoa(t.Worker)
	}
	return name
}

// Fault is one row of faults.csv. Heal has no targets, and every other action has at least one.
type Fault struct {
	AtMs    float64
	Action  Action
	Targets []Target
}

// New returns a workload with no rows.
func New(spec Spec) *Workload {
	w := &Workload{Spec: spec, members: map[string]Member{}, assets: map[string]Asset{CashName: Cash}, oddIndex: map[string]int{}}
	if w.Exclusion == "" {
		w.Exclusion = ExcludeObligation
	}
	for i, name := range spec.Members {
		w.members[name] = Member(i)
	}
	for i, name := range spec.Securities {
		w.assets[name] = Asset(i + 1)
	}
	return w
}

// FindMember returns the listed member with this name.
func (w *Workload) FindMember(name string) (Member, bool) {
	m, ok := w.members[name]
	return m, ok
}

// FindAsset returns cash or the listed security with this name.
func (w *Workload) FindAsset(name string) (Asset, bool) {
	a, ok := w.assets[name]
	return a, ok
}

// InternMember returns the Member for any name, listed or not. It may change the workload.
func (w *Workload) InternMember(name string) Member {
	if m, ok := w.members[name]; ok {
		return m
	}
	return Member(w.keepOdd(name))
}

// InternAsset returns the Asset for any name, listed or not. It may change the workload.
func (w *Workload) InternAsset(name string) Asset {
	if a, ok := w.assets[name]; ok {
		return a
	}
	return Asset(w.keepOdd(name))
}

// InternAmount returns the Amount for any text. It may change the workload.
func (w *Workload) InternAmount(text string) Amount {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil && n >= 0 {
		return Amount(n)
	}
	return Amount(w.keepOdd(text))
}

// InternTradeID adds a trade id to the workload. Equal ids need not get equal values.
func (w *Workload) InternTradeID(id string) TradeID {
	kept := newTradeID(w.text.Len(), id)
	w.text.WriteString(id[:kept.length()])
	return kept
}

// newTradeID names an id that is kept at an offset, or as much of it as a TradeID can.
func newTradeID(offset int, id string) TradeID {
	return TradeID(offset)<<idLengthBits | TradeID(min(len(id), 1<<idLengthBits-1))
}

func (id TradeID) length() TradeID { return id & (1<<idLengthBits - 1) }

// keepOdd returns the negative number that stands for a text.
func (w *Workload) keepOdd(text string) int {
	w.oddLock.Lock()
	defer w.oddLock.Unlock()
	if w.oddIndex[text] == 0 {
		text = strings.Clone(text)
		w.odd = append(w.odd, text)
		w.oddIndex[text] = -len(w.odd)
	}
	return w.oddIndex[text]
}

// MemberName spells a member, listed or not.
func (w *Workload) MemberName(m Member) string {
	if m < 0 {
		return w.odd[^m]
	}
	return w.Members[m]
}

// AssetName spells an asset, listed or not.
func (w *Workload) AssetName(a Asset) string {
	switch {
	case a < 0:
		return w.odd[^a]
	case a == Cash:
		return CashName
	}
	return w.Securities[a-1]
}

// AmountText spells an amount, even one that is out of range.
func (w *Workload) AmountText(a Amount) string {
	if a < 0 {
		return w.odd[^a]
	}
	return strconv.FormatInt(int64(a), 10)
}

// TradeID spells a trade id, without allocating.
func (w *Workload) TradeID(id TradeID) string {
	offset := id >> idLengthBits
	return w.text.String()[offset : offset+id.length()]
}

// Wrong says what is wrong with a row in itself, or returns "" if nothing is. It ignores BadSignature.
func (w *Workload) Wrong(t *Trade) string {
	id := w.TradeID(t.ID)
	switch {
	case t.Buyer < 0 || t.Seller < 0:
		return "unknown member"
	case t.ISIN <= Cash:
		return "unknown ISIN"
	case t.Buyer == t.Seller:
		return "buyer equal to seller"
	case t.OneWay != (min(t.Quantity, t.Cash) == 0), min(t.Quantity, t.Cash) < 0, max(t.Quantity, t.Cash) < 1:
		return "amount out of range"
	case len(id) < 1 || len(id) > 64 || !utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl):
		return "bad trade id"
	}
	return ""
}

// Identities returns, for each index into Trades, the lowest index with the same buyer, seller and trade id.
func (w *Workload) Identities() []int32 {
	hashes, seed := make([]uint32, len(w.Trades)), maphash.MakeSeed()
	OnAllCores(func(core, cores int) {
		for i := len(hashes) * core / cores; i < len(hashes)*(core+1)/cores; i++ {
			t := &w.Trades[i]
			hashes[i] = uint32(maphash.String(seed, w.TradeID(t.ID)) ^ maphash.Comparable(seed, [2]Member{t.Buyer, t.Seller}))
		}
	})
	first := make([]int32, len(w.Trades))
	OnAllCores(func(core, cores int) {
		mine := func(hash uint32) bool { return int(uint64(hash)*uint64(cores)>>32) == core }
		count := 0
		for _, hash := range hashes {
			if mine(hash) {
				count++
			}
		}
		// An open-addressed table of indexes takes a fifth of the memory of a map, which matters for a whole day.
		slots := make([]int32, 2<<bits.Len(uint(count)))
		mask := uint32(len(slots) - 1)
		for i, hash := range hashes {
			if !mine(hash) {
				continue
			}
			s, t := hash, &w.Trades[i]
			for ; slots[s&mask] != 0; s++ {
				j := slots[s&mask] - 1
				if u := &w.Trades[j]; hashes[j] == hash && u.Buyer == t.Buyer && u.Seller == t.Seller && w.TradeID(u.ID) == w.TradeID(t.ID) {
					break
				}
			}
			if slots[s&mask] == 0 {
				slots[s&mask] = int32(i + 1)
			}
			first[i] = slots[s&mask] - 1
		}
	})
	return first
}

// OnAllCores calls work once for each core, all at once. Work that reads every row to find its own gains nothing
// from a great many cores, so there are eight at most.
func OnAllCores(work func(core, cores int)) {
	cores := min(runtime.GOMAXPROCS(0), 8)
	parallel.Each(cores, func(core int) { work(core, cores) })
}
