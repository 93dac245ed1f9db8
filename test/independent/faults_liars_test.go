package main

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
)

func TestALiarMayPassOnOnlyTheVeryAuthTokensThatWereSignedForThat(t *testing.T) {
	token := func(only uint32, signature string) *pb.Pass {
		return &pb.Pass{Member: "ada", ExpiresMs: 1000, Only: only, Signature: []byte(signature)}
	}
	r := new(run)
	for _, signed := range []*pb.Pass{token(0, "wide"), token(1, "first"), token(4, "last")} {
		r.mayPassOn(signed, reserve)
	}
	for what, c := range map[string]struct {
		taken           *pb.Pass
		group, breaches int
	}{
		"one for the whole group":       {token(0, "wide"), reserve, 0},
		"one for the node that took it": {token(4, "last"), reserve, 0},
		"one for another node":          {token(1, "first"), reserve, 1},
		"one that was widened":          {token(0, "last"), reserve, 1},
		"one for another group":         {token(0, "wide"), titleNet, 1},
		"the SDK's, in the same name":   {token(2, "the SDK's"), reserve, 1},
		"a forgery in the same name":    {token(0, "forged"), reserve, 1},
	} {
		var log bytes.Buffer
		slog.New(slog.NewTextHandler(&log, nil)).Error("breach", "what", fmt.Sprintf(
			"another node took the auth token of %q, with expiry %d, only %d and signature %x", c.taken.Member, c.taken.ExpiresMs, c.taken.Only, c.taken.Signature))
		if got := r.breaches(log.Bytes(), c.group); len(got) != c.breaches {
			t.Errorf("%s: the breaches are %q", what, got)
		}
	}
}
