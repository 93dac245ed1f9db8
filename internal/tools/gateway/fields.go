package gateway

import (
	"math/big"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/protocol"
)

// A form reads the fields of a request, and keeps the first fault that it finds.
type form struct {
	*protocol.Network
	err error
}

func (g *Gateway) form() *form { return &form{Network: g.client.Network()} }

func (f *form) require(ok bool, field, rule string) {
	if !ok && f.err == nil {
		f.err = refuse(badField, "%s %s.", field, rule)
	}
}

func (f *form) check(reason protocol.Reason) {
	if f.err == nil {
		f.err = check(reason)
	}
}

// date returns zero for an empty field.
func (f *form) date(field, text string) protocol.Date {
	if text == "" {
		return 0
	}
	layout := time.DateOnly
	if !strings.Contains(text, "-") {
		layout = "20060102"
	}
	day, err := time.Parse(layout, text)
	f.require(err == nil && protocol.DateOf(day).Valid(), field, "must be a day such as 2027-01-31")
	return protocol.DateOf(day)
}

// money wants all the decimal places, so that cents cannot be taken for euros.
func (f *form) money(field, text string) uint64 {
	whole, fraction, _ := strings.Cut(text, ".")
	amount, err := strconv.ParseUint(whole+fraction, 10, 63)
	if err != nil || whole == "" || len(fraction) != int(f.Currency.MinorDigits) && text != "0" {
		f.require(false, field, "must be an amount of "+f.Currency.Code+" with all its decimal places, such as "+Money(f.Network, 990000))
	}
	return amount
}

// ParseMoney reads an amount of the currency, or "unlimited", as the API does.
func ParseMoney(net *protocol.Network, field, text string) (uint64, error) {
	f := form{Network: net}
	amount := f.limit(field, text)
	return amount, f.err
}

const unlimited = "unlimited"

func (f *form) limit(field, text string) uint64 {
	if text == unlimited {
		return protocol.NoLimit
	}
	return f.money(field, text)
}

func (f *form) amount(asset, text string) uint64 {
	if asset == protocol.CashName {
		return f.money("amount", text)
	}
	units, err := strconv.ParseUint(text, 10, 63)
	f.require(err == nil, "amount", "must be whole units, unless the asset is CASH")
	return units
}

func (f *form) obligation(t *gw.Trade) protocol.Obligation {
	o := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: f.date("tradeDate", t.TradeDate), Buyer: t.Buyer, Seller: t.Seller, TradeID: t.TradeId},
		Terms:    protocol.Terms{ISIN: t.Isin, Quantity: t.Quantity, Timing: protocol.Timing{Kind: protocol.KindNamed(t.Kind)}},
	}
	// A misspelt kind is refused as that, and not for the cash that it lacks.
	if o.Kind == protocol.Sale || o.Kind == protocol.PaymentAlone || strings.Trim(t.Cash, "0.") != "" {
		o.Cash = f.money("cash", t.Cash)
	}
	f.require(t.Quantity != protocol.NoLimit, "quantity", "must be below 2^63, and have no point that may mark thousands")
	o.SettlementDate = f.date("settlementDate", t.SettlementDate)
	o.LastDay = f.date("lastDay", t.LastDay)
	o.MayHold = t.MayHold
	o.AcceptByMS = f.moment("acceptBy", t.AcceptBy)
	f.closeOf(t, &o.Timing)
	f.require(t.Shape <= protocol.MaxParts, "shape", "must be at most 16")
	if t.Shape > 1 && !o.Divisible() {
		f.check(protocol.BadShape)
	}
	if t.Shape > 1 && o.Quantity > 0 && f.err == nil {
		o.Terms = o.Shaped(int(t.Shape))
	}
	return o
}

// moment returns a time in Unix milliseconds, or 0 for an empty text.
func (f *form) moment(field, text string) uint64 {
	if text == "" {
		return 0
	}
	t, err := time.Parse(time.RFC3339, text)
	f.require(err == nil && t.UnixMilli() > 0, field, "must be a time such as 2027-01-31T17:00:00Z")
	return uint64(t.UnixMilli())
}

// hasUnknownFields finds what a binary message says that this release would otherwise ignore.
func hasUnknownFields(m protoreflect.Message) bool {
	found := len(m.GetUnknown()) > 0
	fields := m.Descriptor().Fields()
	for i := 0; i < fields.Len() && !found; i++ {
		switch field := fields.Get(i); {
		case field.Message() == nil || field.IsMap() || !m.Has(field):
		case field.IsList():
			for list, j := m.Get(field).List(), 0; j < list.Len() && !found; j++ {
				found = hasUnknownFields(list.Get(j).Message())
			}
		default:
			found = hasUnknownFields(m.Get(field).Message())
		}
	}
	return found
}

// Money undoes [ParseMoney].
func Money(net *protocol.Network, minorUnits uint64) string {
	if minorUnits == protocol.NoLimit {
		return unlimited
	}
	return amountText(net, protocol.CashName, minorUnits)
}

func amountText(net *protocol.Network, asset string, amount uint64) string {
	return sumText(net, asset, new(big.Int).SetUint64(amount))
}

func sumText(net *protocol.Network, asset string, sum *big.Int) string {
	if asset == protocol.CashName {
		return net.Currency.Decimal(sum)
	}
	return sum.String()
}

func dateText(d protocol.Date) string {
	if d == 0 {
		return ""
	}
	return d.Midnight().Format(time.DateOnly)
}

func timeText(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

func tradeOf(net *protocol.Network, id protocol.Identity, t protocol.Terms) *gw.Trade {
	m := &gw.Trade{
		TradeDate: dateText(id.TradeDate), Buyer: id.Buyer, Seller: id.Seller, TradeId: id.TradeID, Venue: id.Venue, Isin: t.ISIN, Quantity: t.Quantity,
		SettlementDate: dateText(t.SettlementDate), LastDay: dateText(t.LastDay), Shape: uint32(t.Shape), MayHold: t.MayHold, Kind: t.Kind.Name(),
	}
	if t.ISIN != "" {
		m.Cash = Money(net, t.Cash)
	}
	if t.AcceptByMS != 0 {
		m.AcceptBy = timeText(time.UnixMilli(int64(t.AcceptByMS)))
	}
	tellClose(net, t.Timing, m)
	return m
}
