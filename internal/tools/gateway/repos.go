package gateway

import (
	"strings"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

// closeOf reads the terms that make a trade a repo.
func (f *form) closeOf(t *gw.Trade, into *protocol.Timing) {
	ms, err := tradefile.CloseTime(f.date("closeDate", t.CloseDate), f.moment("closeAt", t.CloseAt))
	f.require(err == nil, "closeDate", "must be the day in UTC of closeAt")
	into.CloseMS = ms
	into.CloseLastDay = f.date("closeLastDay", t.CloseLastDay)
	if ms != 0 && into.Kind.HasCash() || strings.Trim(t.CloseCash, "0.") != "" {
		into.CloseCash = f.money("closeCash", t.CloseCash)
	}
	f.require(ms != 0 || t.CloseCash+t.CloseLastDay == "", "closeDate", "or closeAt must say when a repo closes")
}

// tellClose undoes closeOf.
func tellClose(net *protocol.Network, t protocol.Timing, into *gw.Trade) {
	if t.HasClose() {
		into.CloseDate = dateText(t.CloseDay())
		into.CloseAt = timeText(t.CloseTime())
		into.CloseCash = Money(net, t.CloseCash)
		into.CloseLastDay = dateText(t.CloseLastDay)
	}
}
