package search

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"korvane.example/korvane/protocol"
)

// TestCases runs testdata/cases.txt, whose head explains how to read it.
func TestCases(t *testing.T) {
	text, err := os.ReadFile("testdata/cases.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range strings.Split(string(text), "\ncase ")[1:] {
		name, body, _ := strings.Cut(c, "\n")
		t.Run(name, func(t *testing.T) {
			m, rule, want := parseCase(t, body)
			fit := m.fit(rule)
			m.check(t, rule, fit)
			got := slices.Repeat([]string{"settles"}, len(m.due))
			for _, s := range fit.Excluded {
				got[s.Index] = fmt.Sprintf("%c lacks %d %s", 'A'+rune(s.Account.Member()), s.ShortfallAmount, assetNames[s.Account.Asset()])
			}
			for i := range got {
				if got[i] != want[i] {
					t.Errorf("trade %d: got %q, want %q", i+1, got[i], want[i])
				}
			}
		})
	}
}

var assetNames = []string{"cash", "gilts", "bunds"}

func parseCase(t *testing.T, body string) (m market, rule Rule, want []string) {
	member := func(name string) protocol.Member { return protocol.Member(name[0] - 'A') }
	asset := func(name string) protocol.Asset {
		if !slices.Contains(assetNames, name) {
			t.Fatalf("unknown asset %q", name)
		}
		return protocol.Asset(slices.Index(assetNames, name))
	}
	amount := func(word string) int64 {
		n, err := strconv.ParseInt(word, 10, 64)
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	m.funds = map[protocol.Account]int64{}
	for line := range strings.Lines(strings.ReplaceAll(body, "MAX", fmt.Sprint(int64(math.MaxInt64)))) {
		switch w := strings.Fields(line); {
		case len(w) == 0 || w[0] == "#":
		case strings.Join(w, " ") == "rule member":
			rule = ByMember
		case len(w) == 4 && w[1] == "holds":
			m.funds[protocol.AccountOf(member(w[0]), asset(w[3]))] = amount(w[2])
		case len(w) > 9 && w[1] == "sells" && w[8] == "=>":
			m.due = append(m.due, Obligation{member(w[5]), member(w[0]), asset(w[3]), amount(w[2]), amount(w[7])})
			want = append(want, strings.Join(w[9:], " "))
		default:
			t.Fatalf("cannot read %q", line)
		}
	}
	return m, rule, want
}
