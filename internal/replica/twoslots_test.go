package replica

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/simdisk"
	"korvane.example/korvane/internal/storage/disk"
)

// Some lives are an earlier release's, which writes a sealed file.
func TestASavedValueOutlastsTornWritesAndFailedSyncs(t *testing.T) {
	quiet := slog.New(slog.DiscardHandler)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		may := [][]byte{nil} // the last value that was saved, and those that were tried since
		simdisk.Lives(random, 8, 40, func(life *simdisk.Life) {
			path := filepath.Join(life.Dir, "heads")
			if disk.MkdirAll(life.Dir) != nil {
				return
			}
			file, found, err := openSlots(path, quiet)
			if life.Over() {
				return
			}
			if err != nil || !slices.ContainsFunc(may, func(value []byte) bool { return bytes.Equal(value, found) }) {
				t.Fatalf("seed %d: a start finds %d bytes that are not the last saved (error: %v)", seed, len(found), err)
			}
			save := file.save
			if random.IntN(4) == 0 {
				save = func(value []byte) error { return writeSealed(path, value) }
			}
			for range 12 {
				value := bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(1<<(10+random.IntN(6))))
				may = append(may, value)
				if err := save(value); life.Over() {
					return
				} else if err == nil {
					may = [][]byte{value}
				}
			}
		})
	}
}

func TestASaveIsOneWriteAndOneSync(t *testing.T) {
	d := simdisk.New(rand.New(rand.NewPCG(1, 0)))
	dir := t.TempDir()
	defer d.Mount(dir)()
	file, _, err := openSlots(filepath.Join(dir, "heads"), slog.Default())
	must(0, err)
	must(0, file.save([]byte("first")))
	var ops []simdisk.Op
	d.Intercept(func(c simdisk.Call) error {
		ops = append(ops, c.Op)
		return nil
	})
	must(0, file.save([]byte("second")))
	must(0, file.save([]byte("second")))
	if !slices.Equal(ops, []simdisk.Op{simdisk.Write, simdisk.Sync}) {
		t.Errorf("a save and its repeat took %v", ops)
	}
}
