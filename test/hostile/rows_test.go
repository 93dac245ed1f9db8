//go:build long

package hostile

import (
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

type badRow[M any] struct {
	name    string
	message M
	want    protocol.Reason
}

// elsewhere returns a network that differs only in its name.
func (c *cluster) elsewhere() *cluster {
	g, other := c.net.Genesis, *c
	g.Name = "elsewhere"
	other.net = must(protocol.NewNetwork(g))
	return &other
}

func (c *cluster) badObligations(prefix string) (rows []badRow[*pb.Obligation]) {
	type o = protocol.Obligation
	// Both parties sign after the first kind of change, and before the second.
	signed := func(name string, want protocol.Reason, change func(*o)) {
		row := c.trade(ada, bob, prefix+name)
		change(&row)
		rows = append(rows, badRow[*pb.Obligation]{name, api.FromObligation(new(c.signTrade(row, ada, bob))), want})
	}
	tampered := func(name string, want protocol.Reason, change func(*pb.Obligation)) {
		signed(name, want, func(*o) {})
		change(rows[len(rows)-1].message)
	}
	tampered("no buyer's signature", protocol.MissingSignature, func(m *pb.Obligation) { m.BuyerSignature = nil })
	tampered("no seller's signature", protocol.MissingSignature, func(m *pb.Obligation) { m.SellerSignature = nil })
	tampered("damaged signature", protocol.BadSignature, func(m *pb.Obligation) { m.SellerSignature[40]++ })
	tampered("short signature", protocol.BadSignature, func(m *pb.Obligation) { m.BuyerSignature = m.BuyerSignature[:63] })
	tampered("long signature", protocol.BadSignature, func(m *pb.Obligation) { m.BuyerSignature = append(m.BuyerSignature, 0) })
	tampered("buyer signs twice", protocol.BadSignature, func(m *pb.Obligation) { m.SellerSignature = m.BuyerSignature })
	tampered("altered price", protocol.BadSignature, func(m *pb.Obligation) { m.Cash++ })
	tampered("forged signature", protocol.BadSignature, func(m *pb.Obligation) {
		m.SellerSignature = new(c.signTrade(api.ToObligation(m), ada, mallory)).SellerSignature[:]
	})
	tampered("another network", protocol.BadSignature, func(m *pb.Obligation) {
		other := c.elsewhere().signTrade(api.ToObligation(m), ada, bob)
		m.BuyerSignature, m.SellerSignature = other.BuyerSignature[:], other.SellerSignature[:]
	})
	signed("unknown buyer", protocol.UnknownMember, func(o *o) { o.Buyer = "nobody" })
	signed("no seller", protocol.UnknownMember, func(o *o) { o.Seller = "" })
	signed("one party", protocol.SameParty, func(o *o) { o.Seller = ada })
	signed("wrong check digit", protocol.BadISIN, func(o *o) { o.ISIN = "US0378331006" })
	signed("cash as a security", protocol.BadISIN, func(o *o) { o.ISIN = cash })
	signed("unlisted security", protocol.UnknownSecurity, func(o *o) { o.ISIN = "GB0002634946" })
	signed("no quantity", protocol.BadAmount, func(o *o) { o.Quantity = 0 })
	signed("no cash", protocol.BadAmount, func(o *o) { o.Cash = 0 })
	signed("oversize quantity", protocol.BadAmount, func(o *o) { o.Quantity = 1 << 63 })
	signed("oversize cash", protocol.BadAmount, func(o *o) { o.Cash = 1<<64 - 1 })
	signed("stale date", protocol.StaleTradeDate, func(o *o) { o.TradeDate = protocol.DateOf(time.Now().AddDate(0, -1, 0)) })
	signed("future date", protocol.FutureTradeDate, func(o *o) { o.TradeDate = protocol.DateOf(time.Now().AddDate(0, 1, 0)) })
	signed("no such day", protocol.BadTradeDate, func(o *o) { o.TradeDate = 2027_02_30 })
	signed("no id", protocol.BadID, func(o *o) { o.TradeID = "" })
	signed("long id", protocol.BadID, func(o *o) { o.TradeID = strings.Repeat("x", 100_000) })
	signed("control character", protocol.BadID, func(o *o) { o.TradeID = "a\nb" })
	signed("other terms", protocol.Conflict, func(o *o) { o.TradeID, o.Cash = prefix+"good before no buyer's signature", 500 })
	return append(rows, badRow[*pb.Obligation]{"empty row", &pb.Obligation{}, protocol.BadID})
}

func (c *cluster) badTransactions(prefix string) (rows []badRow[*pb.Order]) {
	type o = protocol.Transaction
	add := func(name, signer string, want protocol.Reason, change func(*o)) {
		row := transfer(ada, mallory, prefix+name)
		change(&row)
		rows = append(rows, badRow[*pb.Order]{name, api.FromTransaction(c.signTransaction(row, signer)), want})
	}
	issuer, same := protocol.ReserveLedger.String(), func(*o) {}
	mint := func(o *o) { o.Kind, o.From = protocol.Mint, "" }
	add("another's cash", mallory, protocol.BadSignature, same)
	add("the issuer pays", issuer, protocol.BadSignature, same)
	add("a member mints", mallory, protocol.BadSignature, mint)
	add("the other issuer mints", protocol.TitleNet.String(), protocol.BadSignature, mint)
	add("a member burns", mallory, protocol.BadSignature, func(o *o) { o.Kind, o.From, o.Postings[0].Member = protocol.Burn, "", ada })
	add("a member mints by name", mallory, protocol.Malformed, func(o *o) { o.Kind, o.From = protocol.Mint, mallory })
	add("for the other ledger", ada, protocol.BadSignature, func(o *o) { o.Ledger = protocol.TitleNet })
	add("bonds", ada, protocol.WrongLedger, func(o *o) { o.Postings[0].Asset = bond })
	add("unknown payee", ada, protocol.UnknownMember, func(o *o) { o.Postings[0].Member = "nobody" })
	add("no payer", issuer, protocol.UnknownMember, func(o *o) { o.From = "" })
	add("nothing", ada, protocol.BadAmount, func(o *o) { o.Postings[0].Amount = 0 })
	add("minus one", mallory, protocol.BadAmount, func(o *o) { *o = transfer(mallory, ada, o.ID); o.Postings[0].Amount = 1<<64 - 1 })
	add("sums that wrap", ada, protocol.Shortfall, func(o *o) {
		o.Postings[0].Amount = 1 << 62
		o.Postings = slices.Repeat(o.Postings, 4)
	})
	add("too much supply", issuer, protocol.SupplyLimit, func(o *o) { mint(o); o.Postings[0].Amount = 1<<63 - 1 })
	add("no postings", ada, protocol.Malformed, func(o *o) { o.Postings = nil })
	add("too many postings", ada, protocol.TooLarge, func(o *o) { o.Postings = slices.Repeat(o.Postings, protocol.MaxPostings+1) })
	add("a used id", ada, protocol.IDReused, func(o *o) { o.ID = prefix + "good before another's cash" })
	add("a kind that wraps", ada, protocol.Malformed, same)
	rows[len(rows)-1].message.Kind += 256
	add("no signature", ada, protocol.MissingSignature, same)
	rows[len(rows)-1].message.Signature = nil
	return append(rows, badRow[*pb.Order]{"another network", api.FromTransaction(c.elsewhere().signTransaction(transfer(ada, mallory, "far"), ada)), protocol.BadSignature})
}

// badRequests are about a reservation that Ada has made for Bob.
func (c *cluster) badRequests(prefix string, held protocol.Request) (rows []badRow[*pb.ReservationRequest]) {
	type q = protocol.Request
	add := func(name, signer string, want protocol.Reason, change func(*q)) {
		row := margin(ada, mallory, prefix+name)
		change(&row)
		rows = append(rows, badRow[*pb.ReservationRequest]{name, api.FromRequest(c.signRequest(row, signer)), want})
	}
	end := func(action protocol.Action, beneficiary string, amount uint64) func(*q) {
		return func(q *q) { q.Action, q.Reservation, q.Beneficiary, q.Amount = action, held.ID, beneficiary, amount }
	}
	add("another's cash", mallory, protocol.BadSignature, func(*q) {})
	add("a thief draws as itself", mallory, protocol.UnknownReservation, end(protocol.Draw, mallory, 1))
	add("a thief draws as Bob", mallory, protocol.BadSignature, end(protocol.Draw, bob, 1))
	add("Ada releases as herself", ada, protocol.UnknownReservation, end(protocol.Release, ada, 1))
	add("Ada releases as Bob", ada, protocol.BadSignature, end(protocol.Release, bob, 1))
	add("Bob draws more", bob, protocol.ReservationDiffers, end(protocol.Draw, bob, 2))
	add("more than there is", ada, protocol.Shortfall, func(q *q) { q.Amount = 1<<63 - 1 })
	add("nothing", ada, protocol.BadAmount, func(q *q) { q.Amount = 0 })
	add("unknown beneficiary", ada, protocol.UnknownMember, func(q *q) { q.Beneficiary = "nobody" })
	add("bad security", ada, protocol.BadISIN, func(q *q) { q.Asset = "GOLD" })
	add("no action", mallory, protocol.Malformed, func(q *q) { q.Action = 0 })
	add("a used id", ada, protocol.IDReused, func(q *q) { q.ID = held.ID })
	return rows
}

// mixed puts a good row before each bad one, and one at the end.
func mixed[M any](bad []badRow[M], prefix string, good func(id string) M) (rows []badRow[M], messages []M) {
	for _, row := range bad {
		name := "good before " + row.name
		rows = append(rows, badRow[M]{name, good(prefix + name), protocol.OK}, row)
	}
	rows = append(rows, badRow[M]{"good at last", good(prefix + "last"), protocol.OK})
	for _, row := range rows {
		messages = append(messages, row.message)
	}
	return rows, messages
}

func TestBadRowsAreRefusedAndHurtNobody(t *testing.T) {
	t.Parallel()
	c, ctx := start(t), t.Context()
	held := c.signRequest(margin(ada, bob, "held"), ada)
	must(c.as(ada).Reserve(ctx, held))

	var trades, transfers, reservations uint64
	for _, d := range dialects {
		council, ledger, prefix := c.dial(t, authority, d), c.dial(t, cashier, d), d.name+" "

		bad := c.badObligations(prefix)
		rows, obligations := mixed(bad, prefix, func(id string) *pb.Obligation {
			trades++
			return api.FromObligation(new(c.signTrade(c.trade(ada, bob, id), ada, bob)))
		})
		submitted, err := council.Submit(ctx, &pb.SubmitRequest{Pass: c.authToken(mallory, protocol.Council), Obligations: obligations})
		check(t, err)
		for i, row := range rows {
			refusedRow(t, prefix+"obligation, "+row.name, submitted.Answers[i].Refusal, row.want)
		}
		for _, row := range bad {
			status := must(c.as(ada).Status(ctx, api.ToIdentity(row.message)))[0]
			if row.want != protocol.Conflict && status.State != client.Unknown && status.Reason == protocol.OK {
				t.Errorf("%sobligation, %s: it is %+v", prefix, row.name, status)
			}
		}

		transactionRows, transactions := mixed(c.badTransactions(prefix), prefix, func(id string) *pb.Order {
			transfers++
			return api.FromTransaction(c.signTransaction(transfer(ada, bob, id), ada))
		})
		placed, err := ledger.PlaceOrders(ctx, &pb.PlaceOrdersRequest{Pass: c.authToken(mallory, protocol.ReserveLedger), Orders: transactions})
		check(t, err)
		for i, row := range transactionRows {
			refusedRow(t, prefix+"transaction, "+row.name, placed.Results[i].Refusal, row.want)
		}

		requestRows, requests := mixed(c.badRequests(prefix, held), prefix, func(id string) *pb.ReservationRequest {
			reservations++
			return api.FromRequest(c.signRequest(margin(ada, bob, id), ada))
		})
		reserved, err := council.Reserve(ctx, &pb.ReserveRequest{Pass: c.authToken(mallory, protocol.Council), Requests: requests})
		check(t, err)
		for i, row := range requestRows {
			refusedRow(t, prefix+"request, "+row.name, reserved.Results[i].Refusal, row.want)
		}
	}
	c.holds(t, ada, opening-trades-transfers-reservations-1, reservations+1, opening+trades)
	c.holds(t, bob, opening+trades+transfers, 0, opening-trades)
	c.holds(t, mallory, opening, 0, opening)
}
