package protocol_test

import (
	"fmt"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func owner(account, firm string) protocol.Change {
	return protocol.SetOwner{Account: account, Owner: firm}
}

func newKeyFor(account, key string) protocol.Change {
	return protocol.ReplaceKey{Member: account, Key: cast.Key(key)}
}

func TestOnlyAFirmOwnsAndAnAccountLeavesWithANewKey(t *testing.T) {
	w := story.New(t)
	full := []protocol.Change{protocol.Suspend{Member: "eve"}, owner("bob", "ada")}
	for i := range protocol.MaxClientAccounts {
		name := fmt.Sprint("client ", i)
		full = append(full, protocol.Admit{Member: name, Key: cast.Key(name)}, owner(name, "dee"))
	}
	w.Enact(full...)
	for want, changes := range map[string][]protocol.Change{
		"cannot own itself":                {owner("cyd", "cyd")},
		"admit it first":                   {owner("zed", "ada")},
		`"zed" is no member`:               {owner("cyd", "zed")},
		"would not change":                 {owner("cyd", "")},
		"has accounts":                     {owner("ada", "cyd")},
		"cannot own one":                   {owner("cyd", "bob")},
		"is suspended":                     {owner("cyd", "eve")},
		"which is the most":                {owner("cyd", "dee")},
		`"ada" has the key of "bob"`:       {owner("bob", "cyd")},
		"replace that earlier":             {owner("bob", ""), newKeyFor("bob", "second")},
		"shares the portions":              {protocol.SetWeight{Member: "bob", Weight: 2}},
		"suspended only through its owner": {protocol.Suspend{Member: "ada"}, protocol.Reinstate{Member: "bob"}},
	} {
		if err := w.Council.Network().Allows(w.Motion(changes...)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: %v, and not %q", changes, err, want)
		}
	}
	earlier := story.New(t, func(g *protocol.Genesis) { g.Version = 3 })
	if earlier.Net.Allows(earlier.Motion(owner("bob", "ada"))) == nil {
		t.Error("version 3 has owners")
	}
}

func TestSuspensionsAndPortionsFollowTheOwner(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Weights = map[string]int64{"ada": 3, "bob": 5} })
	var versions []*protocol.Network
	describe := func(n *protocol.Network) (words []string) {
		for m := range protocol.Member(3) {
			words = append(words, fmt.Sprint(n.MemberName(n.Firm(m)), " ", n.Suspended(m), " ", n.Portions(1200, 1).Of(m)))
		}
		return words
	}
	steps := []struct {
		changes []protocol.Change
		want    []string
	}{
		{changes: []protocol.Change{owner("bob", "ada"), owner("cyd", "ada")}, want: []string{"ada false 360", "ada false 360", "ada false 360"}},
		{changes: []protocol.Change{protocol.Suspend{Member: "ada"}, protocol.Suspend{Member: "cyd"}}, want: []string{"ada true 360", "ada true 360", "ada true 360"}},
		{changes: []protocol.Change{protocol.Reinstate{Member: "ada"}}, want: []string{"ada false 360", "ada false 360", "ada true 360"}},
		{changes: []protocol.Change{protocol.Suspend{Member: "ada"}, protocol.Reinstate{Member: "cyd"}}, want: []string{"ada true 360", "ada true 360", "ada true 360"}},
		{changes: []protocol.Change{newKeyFor("bob", "b2"), owner("bob", "dee"), newKeyFor("cyd", "c2"), owner("cyd", "")}, want: []string{"ada true 300", "dee false 100", "cyd false 100"}},
	}
	for _, step := range steps {
		w.Enact(step.changes...)
		versions = append(versions, w.Council.Network())
	}
	for i, step := range steps {
		story.Want(t, fmt.Sprint(step.changes), describe(versions[i]), step.want)
	}
	latest := w.Council.Network()
	story.Want(t, "whom the last suspension covered", latest.SuspendedBy(latest.Amendments()[3]), []protocol.Member{0, 1, 2})
}
