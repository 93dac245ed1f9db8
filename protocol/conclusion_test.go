package protocol_test

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/sim/cast"
	"korvane.example/korvane/protocol"
)

func testimony(c *cast.Cast, verdict protocol.Verdict, signers ...int) *protocol.Testimony {
	t := &protocol.Testimony{
		Conclusion: protocol.Conclusion{
			Identity: protocol.Identity{TradeDate: cast.Today, Buyer: "ada", Seller: "bob", TradeID: "T1"},
			ISIN:     "GILT", Quantity: 10, Cash: 900, Cycle: 7, Reason: protocol.Shortfall,
		},
		Proposal: protocol.Proposal{Cycle: 7, Attempt: 1},
	}
	t.Attestation = c.Attest(t.Statement(), signers...)
	b := cast.Instruction(protocol.ReserveLedger, 3, protocol.Survey{}, protocol.Certificate{Digest: c.Net.ProposalDigest(&t.Proposal), Verdict: verdict})
	t.Certificate = protocol.Proof{Attestation: c.Attest(b.Statement), Index: 1, Path: protocol.TreeOf(b.Items).Path(1)}
	return t
}

func TestATestimonyHoldsOnlyAsItWasSigned(t *testing.T) {
	c := cast.New()
	holds := func(data []byte) bool {
		parsed, err := protocol.ParseTestimony(data)
		return err == nil && c.Net.VerifyTestimony(parsed) == nil
	}
	good := testimony(c, protocol.Commit).Encode()
	if !holds(good) || len(good) > 1200 {
		t.Fatalf("a good testimony of %d bytes is refused, or is too long", len(good))
	}
	for at := range good {
		changed := slices.Clone(good)
		if changed[at] ^= 1; holds(changed) || holds(good[:at]) {
			t.Errorf("it holds when it is changed or cut at byte %d", at)
		}
	}

	later := testimony(c, protocol.Commit)
	later.Cycle++
	later.Attestation = c.Attest(later.Statement())
	for name, bad := range map[string]*protocol.Testimony{
		"four signatures":             testimony(c, protocol.Commit, 0, 1, 2, 3),
		"an abort":                    testimony(c, protocol.Abort),
		"another cycle's certificate": later,
	} {
		if holds(bad.Encode()) {
			t.Errorf("it holds with %s", name)
		}
	}
}
