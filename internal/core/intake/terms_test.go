package intake_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

// eachTerm runs a test for every field of protocol.Terms, with two signed obligations that differ only in that field, or in the kind and its cash.
func eachTerm(t *testing.T, test func(t *testing.T, w *story.World, field string, first, second protocol.Obligation)) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[protocol.Terms]()) {
		if field.Anonymous {
			continue
		}
		t.Run(field.Name, func(t *testing.T) {
			w := story.New(t)
			first := w.NewTrade("ada", "bob", "GILT", 10, 100)
			if strings.HasPrefix(field.Name, "Close") {
				first = w.NewDatedTrade(protocol.Timing{CloseMS: uint64(first.TradeDate.AddDays(1).Midnight().UnixMilli()), CloseCash: 101}, "ada", "bob", "GILT", 10, 100)
			}
			second := first
			switch value := reflect.ValueOf(&second.Terms).Elem().FieldByIndex(field.Index); {
			case field.Type == reflect.TypeFor[protocol.Date]():
				value.SetUint(uint64(first.TradeDate.AddDays(2)))
			case field.Name == "Kind":
				second.Kind = protocol.FreeDelivery
				second.Cash = 0
			case field.Name == "AcceptByMS":
				value.SetUint(uint64(w.Net.Cutoff(1).UnixMilli()))
			case value.CanUint():
				value.SetUint(value.Uint() + 2) // 1 is no shape.
			case value.CanInt():
				value.SetInt(value.Int() + 1)
			case value.Kind() == reflect.Bool:
				value.SetBool(!value.Bool())
			case value.Kind() == reflect.String:
				value.SetString("BUND") // another listed security, and good as any other text
			default:
				t.Fatalf("teach this test to change a %s", field.Type)
			}
			test(t, w, field.Name, first, w.Obligation(second))
		})
	}
}

func TestChangingAnyTermIsAConflict(t *testing.T) {
	// A field that is not saved reads back as zero, so each version has to be the saved one in turn.
	for name, swapped := range map[string]bool{"from the first": false, "to the first": true} {
		t.Run(name, func(t *testing.T) {
			eachTerm(t, func(t *testing.T, w *story.World, field string, saved, changed protocol.Obligation) {
				if swapped {
					saved, changed = changed, saved
				}
				answers := w.Submit(saved, changed, saved, w.Obligation(changed.Cancellation()))
				differs := answers[1].Differs
				conflict := protocol.Answer{Reason: protocol.Conflict, Differs: differs}
				story.Want(t, "answers", answers, []protocol.Answer{{Cycle: 1}, conflict, {Cycle: 1}, conflict})
				want := strings.ToLower(field)
				if field == "Kind" {
					want = map[bool]string{false: "cash, kind", true: "cash"}[swapped] // A sale's answer has no room for a later term.
				}
				story.Want(t, "the term that the conflict names", strings.ReplaceAll(differs.String(), "_", ""), want)
			})
		})
	}
}

func TestEveryTermIsSignedAndSurvivesEveryEncoding(t *testing.T) {
	eachTerm(t, func(t *testing.T, w *story.World, _ string, first, second protocol.Obligation) {
		if first.BuyerSignature == second.BuyerSignature {
			t.Error("the parties do not sign it")
		}
		decoded, err := wire.Parse(second.Append(nil), protocol.ReadObligation)
		if err != nil || decoded != second {
			t.Errorf("a proof has %+v, not %+v (%v)", decoded, second, err)
		}
		batch, err := intake.ParseOrdered(w.Net, (&intake.Batch{Rows: intake.SignedRows(w.Net, first, second)}).Encode())
		story.Want(t, "after a batch", []any{batch.Obligations(w.Net), err}, []any{[]protocol.Obligation{first, second}, nil})
		story.Want(t, "after the API's message", api.ToObligation(api.FromObligation(&second)), second)

		file := tradefile.File{Rows: []tradefile.Row{{Obligation: second}}}
		var text bytes.Buffer
		if err := file.Write(&text); err != nil {
			t.Fatal(err)
		}
		parsed, err := tradefile.Parse("trades.csv", text.Bytes(), tradefile.Options{})
		if err != nil {
			t.Fatal(err)
		}
		story.Want(t, "after a trade file", parsed.Rows[0].Obligation, second)
	})
}

// A field beside Identity and Terms would be compared by nothing.
func TestAnObligationHasNoTermOutsideItsTerms(t *testing.T) {
	for field := range reflect.TypeFor[protocol.Obligation]().Fields() {
		if !slices.Contains([]string{"Identity", "Terms", "Cancel", "Side", "BuyerSignature", "SellerSignature", "Salt"}, field.Name) {
			t.Errorf("declare %s in protocol.Terms", field.Name)
		}
	}
}
