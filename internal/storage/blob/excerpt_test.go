package blob

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
)

func TestADamagedExcerptIsRefusedUntilItsBlobIsPutAgain(t *testing.T) {
	dir, data := t.TempDir(), sample(1, 5000)
	hash, want := sha256.Sum256(data), data[3000:3500]
	s := open(t, dir)
	put(t, s, sample(0, 77), data)
	must(t, s.Close())

	s = open(t, dir) // Nothing is in memory now.
	defer func() { must(t, s.Close()) }()
	read := func() bool {
		got, ok := s.Excerpt(hash, 3000, 500, func(got []byte) bool { return bytes.Equal(got, want) })
		return ok && bytes.Equal(got, want)
	}
	if !read() {
		t.Fatal("an intact excerpt was refused")
	}
	l, _ := s.segments.locate(hash)
	file, err := os.OpenFile(filepath.Join(s.segments.dir, l.name()), os.O_RDWR, 0)
	must(t, err)
	_, err = file.WriteAt([]byte{^data[3100]}, int64(l.offset)+3100)
	must(t, err)
	must(t, file.Close())
	if _, ok := s.Excerpt(hash, 3000, 500, func(got []byte) bool { return bytes.Equal(got, want) }); ok {
		t.Fatal("a damaged excerpt was returned")
	}
	put(t, s, data)
	s.recent = cache{}
	if !read() {
		t.Fatal("the excerpt was not read from the new copy")
	}
}
