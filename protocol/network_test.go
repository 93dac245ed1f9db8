package protocol

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/protocol/edsig"
)

const (
	bond     = "XS0000000009"
	realISIN = "US0378331005" // a real ISIN that the test network lacks
)

// keyOf derives the test key with this name, as spec/README.md tells.
func keyOf(name string) *edsig.PrivateKey { return edsig.NewKey(sha256.Sum256([]byte(name))) }

func sign(name string, digest Hash) edsig.Signature {
	signature, _ := keyOf(name).Sign(digest)
	return signature
}

func testGenesis() Genesis {
	g := DefaultGenesis("vectors")
	g.Version = FirstVersion
	g.ObligationLimit, g.DatedLimit, g.ObligationTotal, g.DatedTotal, g.SideTotal = 30_000, 50_000, 240_000, 600_000, 200_000
	g.Origin, g.Shards, g.Securities = 1_798_761_600_000, 4, []string{bond, "XS0000000017"}
	var nodes []NodeInfo
	for id := range NodeID(Nodes) {
		nodes = append(nodes, NodeInfo{
			AttestKey: keyOf(id.String() + " attest").Public(), VoteKey: keyOf(id.String() + " vote").Public(), LinkKey: keyOf(id.String() + " link").Public(),
			PeerAddress: fmt.Sprint("127.0.0.1:", 7000+int(id)), APIAddress: fmt.Sprint("127.0.0.1:", 8000+int(id)),
		})
	}
	g.Authorities = nodes[:7]
	for id := range NodeID(Authorities) {
		g.Operators = append(g.Operators, keyOf(id.String()+" operator").Public())
	}
	g.TitleNet = LedgerInfo{Issuer: keyOf("titlenet issuer").Public(), Replicas: nodes[7:11]}
	g.Reserve = LedgerInfo{Issuer: keyOf("reserve issuer").Public(), Replicas: nodes[11:]}
	for _, name := range []string{"alice", "bob", "carol"} {
		g.Members = append(g.Members, MemberInfo{name, keyOf(name).Public()})
	}
	return g
}

func networkWith(change func(*Genesis)) *Network {
	g := testGenesis()
	change(&g)
	n, err := NewNetwork(g)
	if err != nil {
		panic(err)
	}
	return n
}

// The two networks have all their keys in common.
var (
	home    = networkWith(func(*Genesis) {})
	foreign = networkWith(func(g *Genesis) { g.Name = "another" })
)

func TestBadGenesisIsRefused(t *testing.T) {
	for want, change := range map[string]func(*Genesis){
		"version":                     func(g *Genesis) { g.Version = Version + 1 },
		"name":                        func(g *Genesis) { g.Name = "" },
		"origin_ms":                   func(g *Genesis) { g.Origin = -1 },
		"cycle_ms":                    func(g *Genesis) { g.CycleMS = 0 },
		"deadline_ms":                 func(g *Genesis) { g.DeadlineMS = 0 },
		"carry_cycles":                func(g *Genesis) { g.CarryCycles = -1 },
		"trade_days":                  func(g *Genesis) { g.TradeDays = 0 },
		"shards":                      func(g *Genesis) { g.Shards = MaxShards + 1 },
		"effort":                      func(g *Genesis) { g.Effort = "" },
		"exclusion":                   func(g *Genesis) { g.Exclusion = "nobody" },
		"ISO 4217":                    func(g *Genesis) { g.Currency.Code = "ZZZ" },
		"minor_digits must be 0":      func(g *Genesis) { g.Currency.Code = "JPY" },
		"default_face_value":          func(g *Genesis) { g.DefaultFaceValue = 0 },
		"face_values":                 func(g *Genesis) { g.FaceValues = map[string]uint64{CashName: 1} },
		"7 authorities":               func(g *Genesis) { g.Authorities = g.Authorities[:6] },
		"4 replicas":                  func(g *Genesis) { g.Reserve.Replicas = nil },
		`"alice"`:                     func(g *Genesis) { g.Members[1].Name = "alice" },
		`member ""`:                   func(g *Genesis) { g.Members[1].Name = "" },
		`"CASH"`:                      func(g *Genesis) { g.Securities[0] = CashName },
		"used twice":                  func(g *Genesis) { g.Authorities[1].AttestKey = g.Authorities[0].AttestKey },
		"a key of bob":                func(g *Genesis) { g.Members[1].Key = g.Reserve.Replicas[0].LinkKey },
		"operator_keys":               func(g *Genesis) { g.Operators = nil },
		"the operator of authority/2": func(g *Genesis) { g.Operators[2] = g.Authorities[2].AttestKey },
		"small order":                 func(g *Genesis) { g.TitleNet.Issuer = Key{1} },
	} {
		g := testGenesis()
		change(&g)
		if _, err := NewNetwork(g); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", want, err)
		}
	}
	good, _ := json.Marshal(testGenesis())
	for name, text := range map[string]string{
		"an unknown field":  `{"cycle":1,` + string(good[1:]),
		"a short key":       strings.Replace(string(good), `"key":"`, `"key":"00`, 1),
		"text after it all": string(good) + `{"cycle_ms":1}`,
	} {
		if _, err := ParseGenesis([]byte(text)); err == nil {
			t.Errorf("a genesis with %s was accepted", name)
		}
	}
}

// The test finds the fields by reflection, so it fails when somebody adds one and forgets to hash it.
func TestTheIDCoversEveryFieldOfTheGenesis(t *testing.T) {
	home := networkWith(withVenues)
	g := networkWith(withVenues).Genesis
	if g.hash() != home.ID {
		t.Fatal("the ID is not the hash of the genesis")
	}
	var visit func(path string, v reflect.Value)
	visit = func(path string, v reflect.Value) {
		before := reflect.New(v.Type()).Elem()
		before.Set(v)
		switch {
		case path == ".Handovers" || path == ".Moves":
			return // They prove themselves.
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				visit(path+"."+v.Type().Field(i).Name, v.Field(i))
			}
			return
		case v.Kind() == reflect.Slice && v.Len() > 0:
			for i := range v.Len() {
				visit(path, v.Index(i))
			}
			v.SetLen(v.Len() - 1)
		case v.Type() == reflect.TypeFor[Key]():
			v.Set(reflect.ValueOf(Key(keyOf("other").Public())))
		case path == ".Seeds":
			return // See TestEverySeedMakesAnotherNetwork.
		case path == ".Weights":
			v.Set(reflect.ValueOf(map[string]int64{g.Members[0].Name: 2}))
		case path == ".FaceValues":
			v.Set(reflect.ValueOf(map[string]uint64{bond: 1}))
		case v.Kind() == reflect.String:
			v.SetString(v.String() + "x")
		case v.Kind() == reflect.Bool:
			v.SetBool(!v.Bool())
		case v.CanInt():
			v.SetInt(v.Int() + 1)
		case v.CanUint():
			v.SetUint(v.Uint() + 1)
		default:
			t.Fatalf("this test cannot change Genesis%s: fill it in the test's genesis, or add a case for %s", path, v.Type())
		}
		address := strings.HasSuffix(path, ".PeerAddress") || strings.HasSuffix(path, ".APIAddress")
		if changed := g.hash() != home.ID; changed == address {
			t.Errorf("after a change of Genesis%s, it is %v that the ID has changed", path, changed)
		}
		v.Set(before)
	}
	visit("", reflect.ValueOf(&g).Elem())

	// Members and securities are numbered by their positions, so their order matters too.
	for name, reverse := range map[string]func(*Genesis){
		"members":    func(g *Genesis) { slices.Reverse(g.Members) },
		"securities": func(g *Genesis) { slices.Reverse(g.Securities) },
	} {
		if networkWith(reverse).ID == networkWith(func(*Genesis) {}).ID {
			t.Errorf("the ID does not cover the order of the %s", name)
		}
	}
}

func TestSchedule(t *testing.T) {
	for cycle := uint64(1); cycle < 4; cycle++ {
		if at := home.Cutoff(cycle); home.Due(at) != cycle || home.Due(at.Add(-time.Millisecond)) != cycle-1 {
			t.Errorf("cycle %d is not due at its cut-off", cycle)
		}
	}
	if home.Due(time.Unix(0, 0)) != 0 {
		t.Error("a cycle was due before the origin")
	}
}

func TestNodeNames(t *testing.T) {
	for id := range NodeID(Nodes) {
		if got, err := ParseNodeID(id.String()); got != id || err != nil || id.Group().Node(id.Index()) != id {
			t.Errorf("%s: got %d, %v", id, got, err)
		}
	}
	for _, name := range []string{"", "authority", "authority/7", "reserve/4", "titlenet/-1", "ledger/0"} {
		if _, err := ParseNodeID(name); err == nil {
			t.Errorf("%q names a node", name)
		}
	}
}
