package machine_test

import (
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestALogCountsOnlyTheKeysOfItsEpoch(t *testing.T) {
	c := cast.New()
	c.Succeed(protocol.Council.Node(0))
	cut := func(signedIn, named uint32, signers ...int) []byte {
		a := c.AttestIn(signedIn, cast.Cut(1).Claim, signers...)
		a.Epoch = named
		return machine.Entry{Attestation: a}.Encode()
	}
	for name, entry := range map[string]struct {
		data []byte
		good [2]bool // by epoch
	}{
		"with the retired key":      {cut(0, 0, 0, 1, 2, 3, 4), [2]bool{true, false}},
		"the same, naming the next": {cut(0, 1, 0, 1, 2, 3, 4), [2]bool{true, false}},
		"with the new key":          {cut(1, 1, 0, 1, 2, 3, 4), [2]bool{false, true}},
		"with neither":              {cut(0, 9, 1, 2, 3, 4, 5), [2]bool{true, true}},
	} {
		for epoch, want := range entry.good {
			entries, err := load(c.Net, protocol.Council, uint32(epoch), [][]byte{entry.data}, nil)
			if err != nil || (len(entries) == 1) != want || want && c.Net.Verify(entries[0].Attestation) != nil {
				t.Errorf("%s, in epoch %d: loaded %+v, error %v", name, epoch, entries, err)
			}
		}
		if _, _, admitted := machine.Admit(c.Net, protocol.Council, entry.data); admitted != entry.good[1] {
			t.Errorf("%s: admitted %v", name, admitted)
		}
	}
	if _, err := load(c.Net, protocol.Council, 2, nil, nil); err != protocol.ErrUnknownEpoch {
		t.Errorf("a block of an unknown epoch gave %v", err)
	}
}

func TestAHandoverCountsOnceAndOnlyFirstInItsBlock(t *testing.T) {
	c := cast.New()
	first, second := machine.HandoverEntry(c.Succeed(0)).Encode(), machine.HandoverEntry(c.Succeed(1)).Encode()
	for name, b := range map[string]struct {
		epoch   uint32
		entries [][]byte
		want    int
	}{
		"in its turn": {0, [][]byte{first, first}, 1},
		"not first":   {0, [][]byte{nil, first}, 0},
		"too early":   {0, [][]byte{second}, 0},
		"again":       {1, [][]byte{first}, 0},
	} {
		if entries, err := load(c.Net, protocol.Council, b.epoch, b.entries, nil); err != nil || len(entries) != b.want {
			t.Errorf("%s: loaded %d, error %v", name, len(entries), err)
		}
	}
}
