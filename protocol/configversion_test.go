package protocol

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
)

func publicKey(name string) Key { return keyOf(name).Public() }

// amendmentOf returns the next amendment of a network, as its first five operators approve it.
func amendmentOf(n *Network, cycle uint64, changes ...Change) Amendment {
	a := Amendment{ConfigVersion: n.ConfigVersion + 1, Cycle: cycle, Motion: Motion{Lapses: n.Origin + 1000 + int64(n.ConfigVersion), Note: "minute 41", Changes: changes}}
	for id := range NodeID(5) {
		a.Approvals = append(a.Approvals, SignatureShare{uint8(id), sign(id.String()+" operator", n.MotionDigest(a.Motion))})
	}
	return a
}

func mustAmend(n *Network, cycle uint64, changes ...Change) *Network {
	next, err := n.Amend(amendmentOf(n, cycle, changes...))
	if err != nil {
		panic(err)
	}
	return next
}

// everyChange can be made to the test network, in this order.
var everyChange = []Change{
	Admit{"dave", publicKey("dave")}, Suspend{"bob"}, Reinstate{"bob"}, ReplaceKey{"alice", publicKey("alice 2")},
	List{ISIN: realISIN, FaceValue: 100}, Delist{bond}, SetCycle{60_000}, SetExclusion{ExcludeMember}, SetCarry{1}, SetDeadline{2500}, Halt{}, Resume{},
	ReplaceOperator{6, publicKey("authority/6 operator 2")},
	ReplaceNode{Node: 3, Info: NodeInfo{publicKey("new attest"), publicKey("new vote"), publicKey("new link"), "127.0.0.1:7100", "127.0.0.1:8100"}},
	SetObligationLimit{Obligations: 5000}, SetEffort{Effort: EffortQuick},
	ReleaseReservations{Member: "alice", Beneficiary: "bob", ID: "margin-7"}, SetTotal{Total: DatedTotal, Count: 900_000},
}

// amendmentVectors makes each change in turn, one to a cycle.
func amendmentVectors() []object {
	n := home
	return each(everyChange, func(change Change) object {
		a := amendmentOf(n, n.Since+1, change)
		seal := Attestation{Claim: a.Claim()}
		for id := range NodeID(5) {
			seal.Shares = append(seal.Shares, SignatureShare{uint8(id), sign(id.String()+" attest", n.ClaimDigest(seal.Claim))})
		}
		var err error
		if n, err = n.AmendSealed(a, seal, nil); err != nil {
			panic(err)
		}
		return object{
			"words": change.String(), "change": hexOf(change.Append(nil)), "motion": hexOf(a.Motion.Append(nil)), "digest": hexHash(n.MotionDigest(a.Motion)),
			"encoding": hexOf(a.Append(nil)), "seal": hexOf(seal.Append(nil)), "cutoff_of_cycle_100_ms": n.Cutoff(100).UnixMilli(),
		}
	})
}

func TestNoChangeIsMadeWithFourApprovals(t *testing.T) {
	n := home
	for _, change := range everyChange {
		a := amendmentOf(n, 2, change)
		five := a.Approvals
		for name, approvals := range map[string][]SignatureShare{"four": five[:4], "one twice": append(five[:4:4], five[3])} {
			if _, err := n.Amend(Amendment{a.ConfigVersion, a.Cycle, a.Motion, approvals}); err == nil {
				t.Errorf("%s: made with %s", change, name)
			}
		}
		n = mustAmend(n, 2, change)
	}
	if n.ID != home.ID || n.Original() != home {
		t.Error("an amendment changed what names the network")
	}
}

func TestAnAmendmentIsMadeOnceAndInTurn(t *testing.T) {
	halt := amendmentOf(home, 5, Halt{})
	resumed := mustAmend(mustAmend(home, 5, Halt{}), 7, Resume{})
	for name, a := range map[string]Amendment{
		"again":               {3, 8, halt.Motion, halt.Approvals},
		"out of turn":         amendmentOf(home, 8, SetCarry{1}),
		"from an old cycle":   amendmentOf(resumed, 6, SetCarry{1}),
		"for another network": amendmentOf(mustAmend(mustAmend(foreign, 2, Halt{}), 2, Resume{}), 8, SetCarry{1}),
	} {
		if _, err := resumed.Amend(a); err == nil {
			t.Errorf("an amendment was made %s", name)
		}
	}
}

func TestChangesThatCannotBeMade(t *testing.T) {
	n := mustAmend(home, 2, Suspend{"bob"}, ReplaceKey{"alice", publicKey("2")}, ReplaceKey{"alice", publicKey("3")})
	for want, change := range map[string]Change{
		"a member already":  Admit{"bob", publicKey("x")},
		"is no name":        Admit{OperatorName(0), publicKey("x")},
		"small order":       Admit{"dave", Key{1}},
		"used before":       Admit{"dave", publicKey("alice")},
		"has been used":     ReplaceKey{"alice", publicKey("2")},
		"been used before":  ReplaceOperator{0, publicKey("authority/0 attest")},
		"suspended already": Suspend{"bob"},
		"not a suspended":   Reinstate{"alice"},
		"is no member":      ReplaceKey{"dave", publicKey("x")},
		"listed already":    List{ISIN: CashName, FaceValue: 100},
		"check digit":       List{ISIN: "US0378331006", FaceValue: 100},
		"not a listed":      Delist{CashName},
		"a cycle must":      SetCycle{0},
		"the deadline must": SetDeadline{maxPeriod + 1},
		"the carry limit":   SetCarry{-1},
		"effort must":       SetEffort{Effort: "heroic"},
		"exclusion must":    SetExclusion{"nobody"},
		"not halted":        Resume{},
		"only an authority": ReplaceOperator{7, publicKey("x")},
		"issuer's consent":  ReplaceNode{Node: TitleNet.Node(0)},
	} {
		if err := n.Allows(Motion{Lapses: 1, Changes: []Change{change}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", change, err)
		}
	}
}

func TestConfigVersionsShareNothingThatChanges(t *testing.T) {
	parent := mustAmend(home, 2, Admit{"dave", publicKey("dave")}, List{ISIN: realISIN, FaceValue: 100})
	describe := func(n *Network) string {
		_, eve := n.Member("eve")
		return fmt.Sprint(n.Genesis, eve, n.Suspended(0), n.Delisted(1), n.KeyReplaced(1, 0), n.Cutoff(9))
	}
	before := describe(parent)
	elder := mustAmend(parent, 3, Admit{"eve", publicKey("eve")}, List{ISIN: "GB0002634946", FaceValue: 100}, Suspend{"alice"}, Delist{bond},
		ReplaceKey{"bob", publicKey("x")}, SetCycle{1}, ReplaceOperator{6, publicKey("y")})
	younger := mustAmend(parent, 3, Admit{"fay", publicKey("eve")}, List{ISIN: "US5949181045", FaceValue: 100})
	if describe(parent) != before || elder.MemberName(4) != "eve" || younger.MemberName(4) != "fay" || elder.AssetName(4) != "GB0002634946" {
		t.Error("an amendment changed another edition")
	}
	if relisted, _ := mustAmend(elder, 4, List{ISIN: bond, FaceValue: 100}).Asset(bond); relisted != 1 {
		t.Errorf("a security came back as asset %d", relisted)
	}
}

// Every node applies each amendment while its log waits, and a new client applies them all before it can answer.
func TestAMotionDoesNotCopyTheListOfSecuritiesForEachChange(t *testing.T) {
	var listings []Change
	for i := 0; len(listings) < 9*MaxChanges; i++ {
		if isin := fmt.Sprintf("GB%010d", i); unlisted(isin) != BadISIN {
			listings = append(listings, List{ISIN: isin, FaceValue: 100})
		}
	}
	grown := home
	for some := range slices.Chunk(listings[MaxChanges:], MaxChanges) {
		grown = mustAmend(grown, 2, some...)
	}
	allocations := func(n *Network) float64 {
		return testing.AllocsPerRun(1, func() {
			if err := n.Allows(Motion{Lapses: 1, Changes: listings[:MaxChanges]}); err != nil {
				t.Fatal(err)
			}
		})
	}
	if more := allocations(grown) - allocations(home); more >= MaxChanges {
		t.Errorf("%d listings take %.0f more allocations once %d securities are listed", MaxChanges, more, len(grown.Securities))
	}
}

func TestTheScheduleBendsAtEachChange(t *testing.T) {
	n := mustAmend(mustAmend(mustAmend(home, 3, SetCycle{1000}), 6, SetCycle{7}), 6, SetCycle{20})
	for cycle, ms := range []int64{0, 300_000, 600_000, 601_000, 602_000, 603_000, 603_020, 603_040} {
		at := n.Cutoff(uint64(cycle))
		if at.UnixMilli() != home.Origin+ms || n.Due(at) != uint64(cycle) || cycle > 0 && n.Due(at.Add(-time.Millisecond)) != uint64(cycle-1) {
			t.Errorf("cycle %d closes at %d, when %d is due", cycle, at.UnixMilli()-home.Origin, n.Due(at))
		}
	}
	for cycle, want := range map[uint64]uint32{1: 0, 2: 0, 3: 1, 5: 1, 6: 3} {
		if got := n.ForCycle(cycle, nil).ConfigVersion; got != want {
			t.Errorf("cycle %d is under edition %d", cycle, got)
		}
	}
}

func TestAMotionCannotDisguiseItself(t *testing.T) {
	for _, note := range []string{"\x1b[2A", "one\ntwo", "\xff"} {
		if (Motion{Lapses: 1, Note: note, Changes: []Change{Halt{}}}).Check() == nil {
			t.Errorf("the note %q is allowed", note)
		}
	}
	// The first letter is Cyrillic.
	if words := (Suspend{"\u0430lice"}).String(); !strings.Contains(words, `"\u0430lice"`) {
		t.Errorf("a name that looks like another is shown in %s", words)
	}
}

func FuzzAmendment(f *testing.F) {
	for _, a := range everyAmendment() {
		f.Add(a.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		a, err := wire.Parse(data, ReadAmendment)
		if err != nil {
			return
		}
		if !bytes.Equal(a.Append(nil), data) {
			t.Fatal("it encodes to other bytes")
		}
		_, _ = home.Amend(a)
		_ = home.Allows(a.Motion)
	})
}

func BenchmarkAmend(b *testing.B) {
	g := testGenesis()
	for i := range 100_000 {
		g.Securities = append(g.Securities, fmt.Sprint("S", i))
	}
	for i := range 6000 {
		g.Members = append(g.Members, MemberInfo{fmt.Sprint("M", i), publicKey(fmt.Sprint("M", i))})
	}
	n, err := NewNetwork(g)
	if err != nil {
		b.Fatal(err)
	}
	b.Run("index the genesis afresh", func(b *testing.B) {
		for b.Loop() {
			_, _ = NewNetwork(g)
		}
	})
	for _, change := range []Change{Halt{}, Admit{"dave", publicKey("dave")}, List{ISIN: realISIN, FaceValue: 100}} {
		a := amendmentOf(n, 2, change)
		b.Run(fmt.Sprintf("%T", change), func(b *testing.B) {
			for b.Loop() {
				if _, err := n.Amend(a); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// Wrong clocks cut cycles for two days, and a repair then sets the schedule back. Later the cycles get shorter.
func TestTheFirstCycleOfADayIsFoundAcrossChangesOfTheSchedule(t *testing.T) {
	const hour = 3_600_000
	n := mustAmend(home, 2, SetCycle{MS: 5 * hour})
	n = mustAmend(n, 12, RepairSchedule{Cycle: 12, CutoffMS: n.Cutoff(2).UnixMilli()})
	n = mustAmend(n, 20, SetCycle{MS: hour})
	for from := uint64(1); from < 30; from++ {
		for days := -1; days < 6; days++ {
			day, want := n.Day(1).AddDays(days), from
			for n.Day(want) < day {
				want++
			}
			if got := n.FirstCycleFrom(from, day); got != want {
				t.Errorf("from cycle %d, %d begins with cycle %d, and not with %d", from, day, want, got)
			}
		}
	}
}
