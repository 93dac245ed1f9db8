package protocol

import (
	"math"
	"testing"

	"korvane.example/korvane/internal/base/wire"
)

func sealSamples() (samples []sample[GatewaySeal]) {
	add := func(name, firm, signer string, from, to uint64, want Reason) {
		s := GatewaySeal{Firm: firm, Folder: FolderID{1, 2}, Latest: FolderChange{Number: to, Name: Hash{3}}}
		if from > 0 {
			s.Replaces = FolderChange{Number: from, Name: Hash{4}}
		}
		s.Signature = sign(signer, kindsMarket.GatewaySealDigest(&s))
		samples = append(samples, sample[GatewaySeal]{name: name, value: s, want: want})
	}
	add("a folder's first seal", "alice", "alice", 0, 1, OK)
	add("the longest step", "alice", "alice", 5, 5+MaxSealStep, OK)
	add("a longer step", "alice", "alice", 5, 6+MaxSealStep, Malformed)
	add("no step", "alice", "alice", 5, 5, Malformed)
	add("too high a number", "alice", "alice", math.MaxInt64, math.MaxInt64+1, Malformed)
	add("a stranger's", "nobody", "nobody", 0, 1, UnknownMember)
	add("another's signature", "alice", "bob", 0, 1, BadSignature)
	return samples
}

func sealVectors() any {
	return each(sealSamples(), func(s sample[GatewaySeal]) object {
		return object{"name": s.name, "reason": s.want, "digest": hexHash(kindsMarket.GatewaySealDigest(&s.value)), "encoding": hexOf(s.value.Append(nil))}
	})
}

func TestSealsAreCheckedAndEncoded(t *testing.T) {
	for _, s := range sealSamples() {
		if got := kindsMarket.CheckGatewaySeals([]GatewaySeal{s.value})[0]; got != s.want {
			t.Errorf("%s gets %q, and not %q", s.name, got, s.want)
		}
		if read, err := wire.Parse(s.value.Append(nil), ReadGatewaySeal); err != nil || read != s.value {
			t.Errorf("%s is read back as %+v: %v", s.name, read, err)
		}
	}
}
