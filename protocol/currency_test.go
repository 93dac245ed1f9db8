package protocol

import (
	"crypto/sha256"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/bojanz/currency"
)

func TestAmountsRespectTheCurrencysMinorDigits(t *testing.T) {
	for code, want := range map[string][2]string{
		"EUR": {"0.07", "92233720368547758.07"},
		"JPY": {"7", "9223372036854775807"},
		"KWD": {"0.007", "9223372036854775.807"},
	} {
		c, err := CurrencyOf(code)
		if err != nil {
			t.Fatal(err)
		}
		for i, amount := range []uint64{7, math.MaxInt64} {
			if got := c.Format(amount); got != want[i]+" "+code {
				t.Errorf("%d is written as %s", amount, got)
			}
			if got, err := c.Parse(want[i]); got != amount || err != nil {
				t.Errorf("%s %s is read as %d: %v", want[i], code, got, err)
			}
		}
		for _, bad := range []string{"", "0", "-1", "+1", "1.00001", "1e3", "1_0", ".5", "9223372036854775808"} {
			if got, err := c.Parse(bad); err == nil {
				t.Errorf("%q %s is read as %d", bad, code, got)
			}
		}
	}
}

func TestAFaceValueIsFixedForGood(t *testing.T) {
	net := networkWith(func(g *Genesis) { g.FaceValues = map[string]uint64{bond: 100_000} })
	enact := func(changes ...Change) error {
		next, err := net.amend(Amendment{ConfigVersion: net.ConfigVersion + 1, Cycle: net.Since + 1, Motion: Motion{Lapses: 1, Changes: changes}})
		if err == nil {
			net = next
		}
		return err
	}
	if err := enact(List{ISIN: realISIN, FaceValue: 7}); err != nil {
		t.Fatal(err)
	}
	for isin, want := range map[string]uint64{bond: 100_000, "XS0000000017": net.DefaultFaceValue, realISIN: 7} {
		if err := enact(Delist{ISIN: isin}); err != nil {
			t.Fatal(err)
		}
		if err := enact(List{ISIN: isin, FaceValue: want + 1}); err == nil || !strings.Contains(err.Error(), "face value") {
			t.Errorf("listing %s again at another face value: %v", isin, err)
		}
		if err := enact(List{ISIN: isin, FaceValue: want}); err != nil || net.FaceValue(isin) != want {
			t.Errorf("%s has the face value %d, not %d: %v", isin, net.FaceValue(isin), want, err)
		}
	}
}

// A genesis is checked against the library's list, so an update of that could shut a running network out.
func TestTheListOfCurrenciesIsTheOneThatNetworksWereFoundedOn(t *testing.T) {
	var list []byte
	for _, code := range currency.GetCurrencyCodes() {
		c, _ := CurrencyOf(code)
		list = fmt.Appendln(list, c.Code, c.MinorDigits)
	}
	if got := fmt.Sprintf("%.8x", sha256.Sum256(list)); got != "fc648d9da5ee1039" {
		t.Errorf("the list is now %s: register each currency that has gone or changed as it was, and only then change this test", got)
	}
}
