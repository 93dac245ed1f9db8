package main

import (
	"errors"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A Byzantine replica and an honest one that lags can agree on the middle of a cycle that has long ended.
func TestPositionsSayWhenACycleMayHaveMovedMore(t *testing.T) {
	for _, c := range []struct{ asOfCycle, bondsEnded, cashEnded, warns bool }{
		{asOfCycle: true, bondsEnded: true, cashEnded: true},
		{asOfCycle: true, bondsEnded: true, warns: true},
		{asOfCycle: true, cashEnded: true, warns: true},
		{},
	} {
		held := client.Portfolio{Cycle: 12, Bonds: client.Holdings{CycleEnded: c.bondsEnded}, Cash: client.Holdings{CycleEnded: c.cashEnded}}
		shown := showPositions("ada", held, c.asOfCycle)
		var text strings.Builder
		shown.text(&text)
		if strings.Contains(text.String(), "may not be") != c.warns {
			t.Errorf("%+v is shown as:\n%s", c, &text)
		}
		if (shown.CycleEnded != nil) != c.asOfCycle || c.asOfCycle && *shown.CycleEnded == c.warns {
			t.Errorf("%+v has the wrong cycle_ended", c)
		}
	}
}

// The command makes up an id. Under another, a transfer to a member who is admitted meanwhile could be paid twice.
// So could one whose key is replaced, since that refusal hides what another signature has done under the id.
func TestARefusalThatUsesUpNoIDNamesTheID(t *testing.T) {
	for reason, named := range map[protocol.Reason]bool{
		protocol.UnknownMember: true, protocol.UnknownSecurity: true, protocol.BadSignature: true, protocol.KeyReplaced: true, protocol.Shortfall: false,
	} {
		err := refusalOf("t-1", reason)
		if _, refused := errors.AsType[*client.RefusedError](err); !refused || strings.Contains(err.Error(), `--id "t-1"`) != named {
			t.Errorf("%s is reported as: %v", reason, err)
		}
	}
}
