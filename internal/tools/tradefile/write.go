package tradefile

import (
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// formatTime undoes ParseTime.
func formatTime(ms uint64) string {
	if ms == 0 {
		return ""
	}
	return time.UnixMilli(int64(ms)).UTC().Format(time.RFC3339Nano)
}

// given returns a signature, or nil if it is missing.
func given(s *edsig.Signature) []byte {
	if *s == (edsig.Signature{}) {
		return nil
	}
	return s[:]
}

// Write writes the rows, none of which may have a fault.
func (f *File) Write(out io.Writer) error {
	if !f.CSV {
		return f.writeJSON(out)
	}
	w := csv.NewWriter(out)
	width := Shape // The last columns are written only if some row needs them.
	if slices.ContainsFunc(f.Rows, func(row Row) bool { return row.HasClose() }) {
		width = CloseCash + 1
	} else if slices.ContainsFunc(f.Rows, func(row Row) bool { return row.Kind != protocol.Sale }) {
		width = TradeKind + 1
	} else if slices.ContainsFunc(f.Rows, func(row Row) bool { return row.Timing != protocol.Timing{} }) {
		width = MayHold + 1
	} else if slices.ContainsFunc(f.Rows, func(row Row) bool { return row.Venue != "" }) {
		width = Venue + 1
	} else if slices.ContainsFunc(f.Rows, func(row Row) bool { return row.Shape != 0 }) {
		width = Shape + 1
	}
	_ = w.Write(names[:width]) // It remembers its first error.
	for i := range f.Rows {
		o, encode := &f.Rows[i], base64.StdEncoding.EncodeToString
		_ = w.Write([]string{
			fmt.Sprint(o.TradeDate), cmp.Or(o.Untidy, textfile.Inert(o.TradeID)), textfile.Inert(o.Buyer), textfile.Inert(o.Seller),
			o.ISIN, fmt.Sprint(o.Quantity), fmt.Sprint(o.Cash),
			fmt.Sprint(o.Cancel), encode(given(&o.BuyerSignature)), encode(given(&o.SellerSignature)), fmt.Sprint(o.Shape), textfile.Inert(o.Venue),
			fmt.Sprint(o.SettlementDate), fmt.Sprint(o.LastDay), formatTime(o.AcceptByMS), fmt.Sprint(o.MayHold), o.Kind.String(),
			formatTime(o.CloseMS), fmt.Sprint(o.CloseLastDay), fmt.Sprint(o.CloseCash),
		}[:width])
	}
	w.Flush()
	return w.Error()
}

func (f *File) writeJSON(out io.Writer) error {
	for i := range f.Rows {
		o := &f.Rows[i].Obligation
		m := api.FromObligation(o)
		m.BuyerSignature = given(&o.BuyerSignature)
		m.SellerSignature = given(&o.SellerSignature)
		text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
		if err == nil {
			// This takes out the spaces that protojson varies on purpose.
			err = json.NewEncoder(out).Encode(json.RawMessage(text))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
