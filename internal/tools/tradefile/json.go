package tradefile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
)

var cancelKey = regexp.MustCompile(`(?i)"(cancel|withdraw)"\s*:`)

func (f *File) parseJSON(text []byte) {
	number := 0
	for line := range bytes.Lines(text) {
		number++
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		row := Row{Line: number}
		if err := f.parseObject(&row, line); err != nil {
			row.Fault = f.Errorf(&row, TradeID, "write one obligation to a line, as 'korvane sign' does (%w)", err)
			row.aliases = f.aliasesOfObject(line)
			row.MayBeMarked = cancelKey.Match(line)
			row.formatted = hasFormattedValue(line)
		} else if row.OneSided() && !f.options.Kind.OfSides() {
			row.Fault = f.Errorf(&row, TradeID, "one party signs this row alone: only its sender can send it, with 'korvane match'")
		}
		f.Rows = append(f.Rows, row)
	}
}

// parseObject respells the keys of a line as the API has them, and leaves their values to the API's decoder.
func (f *File) parseObject(row *Row, line []byte) error {
	keys, values, err := splitObject(line)
	if err != nil {
		return err
	}
	listsSides := slices.Contains(keys, "state") && slices.Contains(keys, "sender")
	row.Outcome = !listsSides && listsOutcomes(keys)
	var kept []string
	var partOf protocol.PartOf
	for i, key := range keys {
		folded, value := textfile.Fold(key), string(values[i])
		switch c, known := columnNamed[folded]; {
		case f.options.ignores(key), row.Outcome && slices.Contains(outcomeNotes, folded):
		case listsSides && slices.Contains(sideNotes, folded):
		case listsSides && key == "sender":
			kept = append(kept, `"sender":`+strings.Replace(strings.ToUpper(value), `"`, `"PARTY_`, 1))
		case row.Outcome && folded == "partof":
			err = json.Unmarshal(values[i], &partOf)
		case known && c == currency:
			if !strings.EqualFold(value, `"`+f.options.Currency+`"`) {
				err = fmt.Errorf("this network settles only %s, and not %.80s", f.options.Currency, value)
			}
		case known && (c == Cash || c == CloseCash || c == Quantity) && textfile.Rounded(textfile.Expand(strings.Trim(value, `"`), false)):
			err = fmt.Errorf("%s %.80s may have been rounded: write all its digits", names[c], value)
		case known && (c == Cash || c == CloseCash || c == Quantity || c == Tolerance) && strings.Contains(value, "."):
			// The API's decoder would take 9950.00 for 9950.
			err = fmt.Errorf("%s %.80s has a point, which may mark major units or thousands: write only digits, and cash in minor units", names[c], value)
		case known && c == TradeKind:
			var kind protocol.TradeKind
			kind, err = ParseTradeKind(strings.Trim(strings.TrimPrefix(value, "null"), `"`))
			if err != nil {
				err = fmt.Errorf("kind %.80s %w", value, err)
			}
			kept = append(kept, `"kind":"`+kind.Name()+`"`)
		case known:
			kept = append(kept, `"`+names[c]+`":`+value)
			if value == "false" {
				row.denied |= 1 << c
			}
		case folded == "withdraw" && value == "false":
			row.denied |= 1 << Cancel
			fallthrough
		default:
			quoted, _ := json.Marshal(key) // A string cannot fail.
			kept = append(kept, string(quoted)+":"+value)
		}
		if err != nil {
			return err
		}
	}
	var m pb.Obligation
	if err := protojson.Unmarshal([]byte("{"+strings.Join(kept, ",")+"}"), &m); err != nil {
		return err
	}
	row.Obligation = api.ToObligation(&m)
	row.takeWhole(partOf, row.LegOf(partOf.Index()))
	return nil
}

// splitObject returns the keys and the values of a JSON object. Unlike a map, it keeps a key that comes twice.
func splitObject(line []byte) (keys []string, values []json.RawMessage, _ error) {
	if err := json.Unmarshal(line, new(struct{})); err != nil {
		return nil, nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	_, _ = decoder.Token() // The line is known to be well formed.
	for decoder.More() {
		token, _ := decoder.Token()
		key, _ := token.(string)
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return nil, nil, err
		}
		keys = append(keys, key)
		values = append(values, value)
	}
	return keys, values, nil
}
