package archive

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
)

// volumesOf encodes a table all of whose records are serial.
func volumesOf(records *table) [][]byte {
	var all Series
	for i := range all {
		all[i] = 1
	}
	_, serial := (&Sealed{records, &all}).Volumes()
	return slices.Collect(serial)
}

func TestVolumeBytesAreFixed(t *testing.T) {
	records := &table{kept: [][32]byte{{2}, {1}, {2}}}
	records.put([]byte("b"), nil)
	records.put([]byte("ab"), []byte("xyz"))
	zeros := hex.EncodeToString(make([]byte, 31))
	want := "4b564f4c02" + "00000002" + "01" + zeros + "02" + zeros + "800203616278797a" + "80010062"
	if got := volumesOf(records); len(got) != 1 || hex.EncodeToString(got[0]) != want {
		t.Fatalf("got %x", got)
	}
	if got := volumesOf(new(table)); got != nil {
		t.Fatalf("an empty seal gave %x", got)
	}
}

func TestLongSealsSplitTheSameWayInAnyOrder(t *testing.T) {
	sizes := []int{7 << 20, 7 << 20, 7 << 20, volumeSize + 1, 5, 0}
	var first [][]byte
	for seed := range uint64(3) {
		a := open(t, t.TempDir())
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(sizes)) {
			a.Put([]byte{byte(i)}, bytes.Repeat([]byte{byte(i)}, sizes[i]))
			a.Keep([32]byte{byte(i)})
		}
		sealed := a.Seal()
		volumes := volumesOf(sealed.table)
		if first == nil {
			first = volumes
		}
		if len(volumes) != 4 || !slices.EqualFunc(volumes, first, bytes.Equal) {
			t.Fatalf("transaction %d gave %d different volumes", seed, len(volumes))
		}
		if kept, err := Kept(volumes[0]); len(kept) != len(sizes) {
			t.Fatalf("kept %d, %v", len(kept), err)
		}
		a.save(t, sealed, 1, 0)
		for i, size := range sizes {
			if got, ok := a.Get([]byte{byte(i)}); !ok || !bytes.Equal(got, bytes.Repeat([]byte{byte(i)}, size)) {
				t.Fatalf("record %d: %d bytes, %v", i, len(got), ok)
			}
		}
		must(t, a.Close())
	}
}

func FuzzVolume(f *testing.F) {
	hash := string(make([]byte, hashSize))
	for _, body := range []string{
		"\x00", "\x00\x00\x00", "\x00\x80\x00\x00", "\x00\x01\x01ab\x01\x00b", "\x00\x01\x00b\x01\x00a",
		"\x00\x80\x02\x01abc\x01cd\x81\x03\x00de", "\x00\x80\x02\x01abc\x00acd", "\x01" + hash + "\x80\x01\x01ab",
		"\x01" + hash + "\x01\x01ab", "\x02" + hash + hash, "\x09" + hash,
	} {
		f.Add([]byte(magic + "\x00\x00\x00" + body))
	}
	f.Fuzz(func(t *testing.T, volume []byte) {
		kept, err := Kept(volume)
		if err != nil {
			return
		}
		again := &table{kept: kept}
		_, records, _ := split(volume)
		for key, value, rest, ok := index.Cut(records); ok; key, value, rest, ok = index.Cut(rest) {
			again.put(key, value)
		}
		if len(records) > 0 && records[0] == 0 {
			return // An empty key is never serial, and so is in a volume apart.
		}
		if got := volumesOf(again); len(got) != 1 || !bytes.Equal(got[0], volume) {
			t.Fatalf("%x encodes back as %x", volume, got)
		}
	})
}

func TestALaterKindOfVolumeIsCalledUnknown(t *testing.T) {
	later := []byte("KVOL\x03")
	_, unread := fetchRecords(Hash{}, func(Hash) ([]byte, error) { return later, nil })
	if _, err := Kept(later); !errors.Is(err, disk.ErrUnknownFormat) || !errors.Is(unread, disk.ErrUnknownFormat) {
		t.Fatal(err, unread)
	}
}
