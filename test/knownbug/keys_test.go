package knownbug_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

func TestNoAuthTokenIsGoodAtTwoNodes(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "group-token-replayed", `two authorities take`, func(t *testing.T) {
		c, now := cast.New(), time.Unix(1e9, 0)
		token := protocol.AuthToken{Member: "ada", Group: protocol.Council, Expires: uint64(now.Add(time.Minute).UnixMilli())}
		token.Signature = c.SignAs("ada", c.Net.AuthTokenDigest(&token))
		if c.Net.CheckAuthToken(&token, 0, now) && c.Net.CheckAuthToken(&token, 1, now) {
			t.Error("two authorities take one auth token")
		}
	})
}

func TestANewKeyEndsAThiefsHolds(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "thief-holds-survive", `the trade that the thief held`, func(t *testing.T) {
		w := story.New(t)
		w.Deposit("ada", protocol.CashName, 10)
		w.Deposit("bob", "GILT", 1)
		trade := w.DatedTrade(protocol.Timing{MayHold: true, LastDay: w.Today()}, "ada", "bob", "GILT", 1, 10)
		w.Modify(trade, protocol.BuyerParty, protocol.Conditions{Hold: true})
		w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("ada's second")})
		w.Run()
		w.Settle()
		story.Want(t, "the trade that the thief held", w.Status(trade).State, outcome.Settled)
	})
}
