package authority

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/internal/storage/disk"
)

// Erased flash reads as all ones. The checksum of four such bytes is four more, and the record of searches has that size from cycle 128 on.
func TestAnErasedFileIsOnlyDamaged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "searches")
	for size := range 16 {
		if err := disk.WriteFile(path, bytes.Repeat([]byte{0xff}, size)); err != nil {
			t.Fatal(err)
		}
		if _, err := openSearchRecord(path, slog.New(slog.DiscardHandler)); err != nil {
			t.Errorf("%d bytes: %v", size, err)
		}
		if _, sound, err := disk.DecodeNumber(path, bytes.Repeat([]byte{0xff}, size)); sound || err != nil {
			t.Errorf("a number of %d bytes: %t, %v", size, sound, err)
		}
	}
}

func TestSmallFilesInAnUnknownFormatAreNotTakenForDamaged(t *testing.T) {
	dir, body := t.TempDir(), bytes.Repeat([]byte{0xff}, 21)
	sum := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body))
	number, list := filepath.Join(dir, "vouched-after-cycle"), filepath.Join(dir, "searches")
	if err := errors.Join(disk.WriteFile(number, append(body, sum...)), disk.WriteFile(list, append(sum, body...))); err != nil {
		t.Fatal(err)
	}
	_, date := openRunningDate(number, time.Now(), 0, slog.Default())
	_, vouched := shards.LastVouchedAfter(dir)
	_, searches := openSearchRecord(list, slog.Default())
	for i, err := range []error{date, vouched, searches} {
		if !errors.Is(err, disk.ErrUnknownFormat) {
			t.Errorf("reader %d gave %v", i, err)
		}
	}
}
