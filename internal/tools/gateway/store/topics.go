package store

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/protocol"
)

// A Topic is something that several entries can be about. An entry's topics follow from its instruction alone, and are in no
// table. So they are the same whichever release took it. Each begins with its kind, of which no entry has two.
type Topic string

// ChangesByReference has every hold, release, mark and cancellation whose target has a reference.
const ChangesByReference Topic = "a"

// MakersOf has the sides and whole trades with a date, parties and trade id.
func MakersOf(id protocol.Identity) Topic { return "t" + topicOf(id) }

// ChangesOf has the changes whose target has a date, parties and trade id.
func ChangesOf(id protocol.Identity) Topic { return "c" + topicOf(id) }

// ChangesNaming has the changes whose target has a reference.
func ChangesNaming(reference string) Topic { return "n" + Topic(reference) }

// MandatesFor has a venue's mandates and revocations.
func MandatesFor(venue string) Topic { return "m" + Topic(venue) }

func topicOf(id protocol.Identity) Topic {
	return tradeTopic(strconv.Itoa(int(id.TradeDate)), id.Buyer, id.Seller, id.TradeID)
}

func tradeTopic(date, buyer, seller, tradeID string) Topic {
	return Topic(strings.ReplaceAll(date, "-", "") + "\n" + buyer + "\n" + seller + "\n" + tradeID)
}

// TargetOf returns what a hold, a release, a mark or a cancellation names, and nil for any other instruction.
func TargetOf(in *gw.Instruction) *gw.Target {
	return cmp.Or(in.GetHold(), in.GetRelease(), in.GetUrgent(), in.GetNotUrgent(), in.GetCancel())
}

func topicsOf(body []byte) (topics []Topic) {
	in := new(gw.Instruction)
	if proto.Unmarshal(body, in) != nil {
		return nil // Whoever reads the entry is told.
	}
	if t := in.GetTrade(); t != nil {
		topics = append(topics, "t"+tradeTopic(t.TradeDate, t.Buyer, t.Seller, cmp.Or(t.TradeId, in.Reference)))
	}
	if t := in.GetSide(); t.GetTradeId() != "" {
		topics = append(topics, "t"+tradeTopic(t.TradeDate, t.Buyer, t.Seller, t.TradeId))
	}
	if t := TargetOf(in); t.GetTradeId() != "" {
		topics = append(topics, "c"+tradeTopic(t.TradeDate, t.Buyer, t.Seller, t.TradeId))
	}
	if reference := TargetOf(in).GetReference(); reference != "" {
		topics = append(topics, ChangesNaming(reference), ChangesByReference)
	}
	if venue := cmp.Or(in.GetMandate().GetVenue(), in.GetRevokeMandate()); venue != "" {
		topics = append(topics, MandatesFor(venue))
	}
	return topics
}

// A topic's own key finds its last entry. From each entry, this key finds the one before.
func (t Topic) before(number uint64) string {
	return beforeKey + string(t[:1]) + strconv.FormatUint(number, 36)
}

// HasAny reports whether a topic has an entry.
func (tx *Tx) HasAny(t Topic) bool { return tx.numberOf(string(t)) != 0 }

// About returns a topic's entries with a number above after, oldest first.
func (tx *Tx) About(t Topic, after uint64) (all []*Entry) {
	for number := tx.numberOf(string(t)); number > after; number = tx.numberOf(t.before(number)) {
		// The finder may have come further than this transaction sees.
		if e := tx.Numbered(number); e != nil {
			all = append(all, e)
		}
	}
	slices.Reverse(all)
	return all
}
