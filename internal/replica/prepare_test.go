package replica

import (
	"bytes"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

func TestWhatIsPreparedGoesOnceToItsOwnClaim(t *testing.T) {
	in := &Inbox{}
	in.PrepareWith(func(items [][]byte) any { return string(items[0]) })
	slot := protocol.Slot{Kind: protocol.Instruction, Stream: uint16(protocol.TitleNet), Number: 1}
	entry := func(item string) machine.Entry {
		items := [][]byte{[]byte(item)}
		return machine.Entry{Attestation: protocol.Attestation{Claim: protocol.TreeOf(items).Claim(slot)}, Items: items}
	}
	entries := []machine.Entry{{}, entry("rival"), entry("lock"), entry("lock")}
	in.beginPreparing(entries[2].Claim, entries[2].Items)
	for i, want := range []any{nil, nil, "lock", nil} {
		if got := in.takePrepared(entries[i].Claim); got != want {
			t.Errorf("entry %d has %v, and not %v", i, got, want)
		}
	}
}

func TestAFragmentIsItsShardOfTheWholeEncoding(t *testing.T) {
	for _, lengths := range [][]int{{maxAttached + 1}, {0, 3, maxAttached + 2, 0, 1}, {200_001, 300_003, 100_000, 7}} {
		var b machine.Bulletin
		for _, length := range lengths {
			b.Items = append(b.Items, noise(length))
		}
		for _, g := range protocol.Groups {
			whole := wire.AppendChunks(nil, b.Items)
			shards, err := codes()[g].Split(whole)
			if err == nil {
				err = codes()[g].Encode(shards)
			}
			if err != nil {
				t.Fatal(err)
			}
			for i, want := range shards {
				if f, ok := fragmentOf(b, g.Node(i)); !ok || f.size != len(whole) || !bytes.Equal(f.data, want) {
					t.Errorf("%s has a wrong fragment of items of %v bytes", g.Node(i), lengths)
				}
			}
		}
	}
}
