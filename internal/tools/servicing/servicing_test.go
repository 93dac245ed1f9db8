package servicing

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// network has a bond whose unit has a face value of 100.00.
func network() *protocol.Network {
	return cast.New(func(g *protocol.Genesis) { g.FaceValues = map[string]uint64{bond: 100_00} }).Net
}

func TestAnAmountIsExactAndRoundedDownOnce(t *testing.T) {
	net := network()
	for _, c := range []struct {
		units                 uint64
		percent, period, want string
	}{
		{7, "4.25", "182/365", "1483"},
		{1, "0.29", "1", "29"}, // Binary fractions make this 28.99...
		{3, "0.01", "1/3", "1"},
		{1, "0.019999999999999999", "1", "1"},
		{1, "010", "1", "1000"},
		{math.MaxInt64, "999", "1", "921414866481792103119300"},
	} {
		story.Want(t, fmt.Sprint(c), rate(t, c.percent, c.period).of(net, bond, c.units).String(), c.want)
	}
	_, err := rate(t, "1", "1").entitle(net, bond, "eve", client.Holder{Member: "ada"}, math.MaxInt64)
	story.Want(t, "more than an account can hold", reasonOf(err), protocol.BadAmount)
}

func TestADoubtfulRateIsRefused(t *testing.T) {
	for _, percent := range []string{"", "0", "0.0", "-1", "4,25", "4.25%", "1e2", "0x10", "1/2", "1000", ".5", " 4", "1_0"} {
		_, err := ParseRate(percent, "1")
		story.Want(t, percent, reasonOf(err), BadRate)
	}
	for _, period := range []string{"", "0", "1/0", "0/1", "0.5", "1/010", "-1/2", "1/2/3"} {
		_, err := ParseRate("4", period)
		story.Want(t, period, reasonOf(err), BadRate)
	}
}

const listFile = "member,quantity,pledged,outstanding,cycle,isin\nada,1000,400,1071,7,GILT\nbob,71,0,1071,7,GILT\n"

func TestAListReadsAsPeopleSaveIt(t *testing.T) {
	for _, file := range []string{
		listFile,
		"\ufeffHolders\r\n\r\nMember;Quantity;Pledged;Outstanding;Cycle;ISIN;\r\n ada ;1000;400;1071;7;GILT;\r\n;;;;;;\r\nbob; 71;0;1071;7;GILT;",
		"isin\tcycle\tpledged\tquantity\tmember\nGILT\t7\t400\t1000\tada\nGILT\t7\t0\t71\tbob\n",
	} {
		list, err := ReadList(network(), "file", []byte(file))
		story.Want(t, file, fmt.Sprint(list, err), "&{GILT 7 [{ada 1000 400} {bob 71 0}]} <nil>")
	}
}

func TestAListThatIsCutShortOrChangedIsRefused(t *testing.T) {
	net := network()
	var files []string
	for size := range len(listFile) - 1 {
		files = append(files, listFile[:size])
	}
	for _, change := range [][2]string{
		{"bob", "ada"}, {"bob", "zed"}, {"71,0,", "72,0,"}, {"71,0,", "71,72,"}, {"1000", "1.000"}, {"1000", "1e3"}, {"71,0,", "71,,"}, {"71,0,1071,7", "71,0,1071,8"},
		{"GILT", "CASH"}, {"GILT", "NONE"}, {"pledged", "quantity"}, {"cycle", "rate"}, {"7,GILT", "7,GILT,1"}, {",7,", ",9223372036854775807,"},
	} {
		files = append(files, strings.ReplaceAll(listFile, change[0], change[1]))
	}
	for _, file := range files {
		if _, err := ReadList(net, "file", []byte(file)); err == nil || !strings.HasPrefix(err.Error(), "BAD_LIST: file: ") {
			t.Errorf("%q gives %v", file, err)
		}
	}
}

func TestAHolderTakesOnlyAPlainSaleToItsAgentAtItsPrice(t *testing.T) {
	net, wanted := network(), Acceptance{Agent: "eve", ISIN: bond, Price: rate(t, "101.5", "1")}
	for name, c := range map[string]struct {
		change func(*protocol.Obligation)
		want   protocol.Reason
	}{
		"the offer":        {func(*protocol.Obligation) {}, protocol.OK},
		"a better price":   {func(o *protocol.Obligation) { o.Cash++ }, protocol.OK},
		"a cent less":      {func(o *protocol.Obligation) { o.Cash-- }, LowPrice},
		"another buyer":    {func(o *protocol.Obligation) { o.Buyer = "bob" }, NoOffer},
		"another bond":     {func(o *protocol.Obligation) { o.ISIN = "BUND" }, NoOffer},
		"an ordinary sale": {func(o *protocol.Obligation) { o.TradeID = "T1" }, NoOffer},
		"a repo":           {func(o *protocol.Obligation) { o.CloseMS = 1 }, NoOffer},
		"a free delivery":  {func(o *protocol.Obligation) { o.Kind = protocol.FreeDelivery }, NoOffer},
		"a month to wait":  {func(o *protocol.Obligation) { o.LastDay = 20270301 }, NoOffer},
	} {
		o := protocol.Obligation{
			Identity: protocol.Identity{Buyer: "eve", Seller: "ada", TradeID: "redemption:GILT:7"},
			Terms:    protocol.Terms{ISIN: bond, Quantity: 2, Cash: 203_00},
		}
		c.change(&o)
		story.Want(t, name, reasonOf(wanted.Check(net, o.Identity, o.Terms)), c.want)
	}
}
