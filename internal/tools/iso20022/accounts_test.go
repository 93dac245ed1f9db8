package iso20022

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// Ada owns the account cyd, and bob owns dee.
func TestTheSafekeepingAccountSaysWhoseAssetsSettle(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) {
		g.Securities = []string{bond}
		g.FaceValues = map[string]uint64{bond: 1000_00}
	})
	w.Enact(protocol.SetOwner{Account: "cyd", Owner: "ada"}, protocol.SetOwner{Account: "dee", Owner: "bob"})
	account := func(kind, id string) string {
		if kind == "CshAcct" {
			return "<CshAcct><Prtry>" + id + "</Prtry></CshAcct>"
		}
		return "<SfkpgAcct><Id>" + id + "</Id></SfkpgAcct>"
	}
	const own, ownAgent, otherAgent = "<SfkpgAcct><Id>70010000</Id></SfkpgAcct>", "<AnyBIC>ADAADEF0</AnyBIC></Id>", "</LEI>"
	clients, client := account("SfkpgAcct", "CLIENT-1"), "<Pty2><Id><PrtryId><Id>cyd</Id><Issr>KORVANE</Issr></PrtryId></Id></Pty2></RcvgSttlmPties>"
	for name, c := range map[string]struct {
		edits []string
		more  Directory
		want  string
	}{
		"the firm's own":           {want: "ada buys from bob"},
		"none":                     {edits: []string{own, ""}, want: "ada buys from bob"},
		"a client's":               {edits: []string{own, clients}, want: "cyd buys from bob"},
		"a client's by its name":   {edits: []string{own, account("SfkpgAcct", "cyd")}, want: "cyd buys from bob"},
		"a client's in the chain":  {edits: []string{own, "", ownAgent, ownAgent + clients}, want: "cyd buys from bob"},
		"the counterparty's":       {edits: []string{otherAgent, otherAgent + account("SfkpgAcct", "dee")}, want: "ada buys from dee"},
		"the firm and its client":  {edits: []string{"BOBBFRP0", "ADAADEF0", "<LEI>TEST00000000000BOB00</LEI>", clients}, want: "ada buys from cyd"},
		"a client as second party": {edits: []string{own, clients, "</RcvgSttlmPties>", client}, want: "cyd buys from bob"},
		"a client in passing":      {edits: []string{"</RcvgSttlmPties>", client}, want: "SAFE it is the client account"},
		"another firm's client":    {edits: []string{own, account("SfkpgAcct", "dee")}, want: "SAFE the account belongs"},
		"one that is not listed":   {edits: []string{own, account("SfkpgAcct", "CLIENT-2")}, want: "SAFE \"CLIENT-2\" is neither"},
		"two accounts":             {edits: []string{ownAgent, ownAgent + clients}, want: "SAFE the account belongs"},
		"the firm's cash":          {edits: []string{own, clients + account("CshAcct", "ada")}, want: "SAFE \"ada\" belongs"},
		"two ids for one pool":     {more: Directory{"CLIENT-2": "ada"}, want: `SAFE "70010000" and "CLIENT-2" both stand for "ada"`},
		"the other is confirmed":   {more: Directory{Safekeeping("HOUSE"): "ada"}, want: `SAFE "70010000" and "HOUSE" both`},
		"this one is confirmed":    {more: Directory{"CASH-1": "ada", Safekeeping("70010000"): "ada"}, want: "ada buys from bob"},
		"an IBAN and an LEI too":   {more: Directory{"DE02120300000000202051": "ada", "TEST00000000000ADA00": "ada"}, want: "ada buys from bob"},
	} {
		r := Reader{Network: w.Council.Network(), Member: "ada", Directory: Directory{Safekeeping("CLIENT-1"): "cyd"}}
		maps.Copy(r.Directory, reader.Directory)
		maps.Copy(r.Directory, c.more)
		read, err := r.Read([]byte(edited(c.edits...)))
		got := read.Side.Buyer + " buys from " + read.Side.Seller
		if fault, ok := errors.AsType[*Refusal](err); ok {
			got = fault.Code + " " + fault.Why
		}
		if !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
