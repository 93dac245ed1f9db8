package tradefile

import (
	"math/big"

	"golang.org/x/text/unicode/norm"

	"korvane.example/korvane/protocol"
)

// Repeats returns, for each row, the index of the first with its identity. That is its own index, unless it is a repeat.
func (f *File) Repeats() []int {
	first, seen := make([]int, len(f.Rows)), make(map[protocol.SideID]int, len(f.Rows))
	for i := range f.Rows {
		first[i] = i
		row := &f.Rows[i]
		if row.Fault != nil {
			continue
		}
		id := protocol.SideID{Identity: row.Identity}
		if f.options.Kind == Sides || f.options.Kind == NewSides && row.TradeID == "" {
			id.Reference = row.Side.Reference
		}
		if !row.Signed() { // Nobody who reads the file could tell two ways of writing an accent apart.
			id.TradeID = norm.NFC.String(id.TradeID)
			id.Reference = norm.NFC.String(id.Reference)
		}
		if earlier, ok := seen[id]; ok {
			first[i] = earlier
		} else {
			seen[id] = i
		}
	}
	return first
}

// TotalCash adds up the cash of all rows.
func (f *File) TotalCash() *big.Int {
	total, cash := new(big.Int), new(big.Int)
	for i := range f.Rows {
		total.Add(total, cash.SetUint64(f.Rows[i].Cash))
	}
	return total
}

// oddPrice is how many times too low a last amount must be to count as cut short. A lost digit makes it ten times.
const oddPrice = 5

// CheckEnd fails if a file seems to have been cut short within its last amount. Many programs end no last line, and
// some bonds are far from par, so it takes both. A signature vouches for its row.
func (f *File) CheckEnd(net *protocol.Network) error {
	row := &f.Rows[len(f.Rows)-1]
	if f.lastColumn == nil || row.Fault != nil || row.Signed() {
		return nil
	}
	if c := *f.lastColumn; row.Kind == protocol.FreeDelivery && c == Quantity || row.Kind == protocol.PaymentAlone && c == Cash {
		return f.Errorf(row, c, "the file may be cut short: its last line has no end, and no price to tell by. If it is whole, end the line")
	} else if row.Kind == protocol.FreeDelivery || row.Kind == protocol.PaymentAlone {
		return nil
	}
	if *f.lastColumn == CloseCash && row.Kind == protocol.Repo && row.CloseCash < row.Cash/oddPrice {
		return f.Errorf(row, CloseCash, "the file seems cut short: its last line has no end, and a close for far less than its open. If that is right, end the line")
	}
	cash, face := float64(row.Cash), float64(row.Quantity)*float64(net.FaceValue(row.ISIN))
	if c := *f.lastColumn; c == Cash && cash*oddPrice < face || c == Quantity && face*oddPrice < cash {
		return f.Errorf(row, c, "the file seems cut short: its last line has no end, and a price of %.3g%% of face. If that is right, end the line, or give --expect-cash",
			100*cash/face)
	}
	return nil
}
