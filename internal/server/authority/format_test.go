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
