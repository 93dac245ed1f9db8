package knownbug_test

import (
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/sim/cast"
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
