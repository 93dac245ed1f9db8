package blob

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"
)

// spoil damages a file in one of the ways that disks do.
func spoil(t *rapid.T, path string) {
	data, err := os.ReadFile(path)
	must(t, err)
	if len(data) == 0 {
		return
	}
	at := rapid.IntRange(0, len(data)-1).Draw(t, "at")
	if rapid.Bool().Draw(t, "from the end") {
		at = len(data) - 1 - at
	}
	switch rapid.SampledFrom([]string{"flip", "zero", "cut", "extend", "remove"}).Draw(t, "how") {
	case "flip":
		data[at] ^= 0x10
	case "zero":
		clear(data[at:min(at+512, len(data))])
	case "cut":
		data = data[:at]
	case "extend":
		data = append(data, data[:at]...)
	case "remove":
		must(t, os.Remove(path))
		return
	}
	must(t, os.WriteFile(path, data, 0o600))
}

// The model is the files themselves: the store may lose a blob only when some
// copy of its record has really been harmed.
func TestOnlyWhatIsDamagedIsLost(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		must(t, err)
		s := open(t, dir)
		defer func() { must(t, s.Close()) }()
		owed := map[int]bool{}
		blob := func(id int) []byte { return sample(id, 8+id*id) }
		pick := func(t *rapid.T, pattern string) string {
			paths := files(t, dir, pattern)
			if len(paths) == 0 {
				t.Skip()
			}
			return rapid.SampledFrom(paths).Draw(t, "file")
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				var blobs [][]byte
				for _, id := range rapid.SliceOfN(rapid.IntRange(0, 40), 1, 6).Draw(t, "ids") {
					blobs, owed[id] = append(blobs, blob(id)), true
				}
				put(t, s, blobs...)
			},
			"restart": func(t *rapid.T) {
				must(t, s.Close())
				if paths := files(t, dir, "index/*"); len(paths) > 0 && rapid.Bool().Draw(t, "spoil the index") {
					spoil(t, rapid.SampledFrom(paths).Draw(t, "file"))
				}
				s = open(t, dir)
			},
			"spoil a segment": func(t *rapid.T) {
				path := pick(t, "segments/*")
				must(t, s.Close())
				before, _ := os.ReadFile(path)
				spoil(t, path)
				after, _ := os.ReadFile(path)
				for id := range owed {
					data := blob(id)
					at := bytes.Index(before, data)
					if end := at + len(data); at >= headerSize && (end > len(after) || !bytes.Equal(before[at-headerSize:end], after[at-headerSize:end])) {
						delete(owed, id)
					}
				}
				s = open(t, dir)
			},
			"": func(t *rapid.T) {
				for id := range 41 {
					if !holds(t, s, blob(id)) && owed[id] {
						t.Fatalf("lost blob %d", id)
					}
				}
			},
		})
	})
}

func TestEveryTornTailKeepsTheWholeRecords(t *testing.T) {
	s, blobs := segment{3, 0x1122334455667788}, samples(0, 3, 20)
	var contents []byte
	for _, data := range blobs {
		contents = s.appendRecord(contents, len(contents), entry{sha256.Sum256(data), data})
	}
	for end := range len(contents) + 1 {
		for _, zeros := range []int{0, 100} {
			found := make(locations)
			s.scan(append(contents[:end:end], make([]byte, zeros)...), found)
			if len(found) != end/(headerSize+20) {
				t.Fatalf("found %d in %d bytes", len(found), end)
			}
		}
	}
}

func TestStrayCopyOfARecordIsIgnored(t *testing.T) {
	s, data, found := segment{3, 0x1122334455667788}, sample(1, 20), make(locations)
	record := s.appendRecord(nil, 0, entry{sha256.Sum256(data), data})
	s.scan(bytes.Repeat(record, 2), found)
	if l := found[sha256.Sum256(data)]; l != s.locate(0, data) {
		t.Fatalf("found it at %d", l.offset)
	}
}

func TestPutRepairsAHeaderThatTheIndexHides(t *testing.T) {
	dir, data := t.TempDir(), sample(1, 100)
	s := open(t, dir)
	put(t, s, data)
	must(t, os.WriteFile(files(t, dir, "segments/*")[0], append(make([]byte, headerSize), data...), 0o600))
	put(t, s, data)
	must(t, s.Close())
	must(t, os.RemoveAll(filepath.Join(dir, "index")))
	s = open(t, dir)
	defer s.Close()
	holdsAll(t, s, data)
}

func FuzzScan(f *testing.F) {
	s := segment{3, 0x1122334455667788}
	f.Add(s.appendRecord([]byte("junk"), 4, entry{sha256.Sum256([]byte("blob")), []byte("blob")}))
	f.Fuzz(func(t *testing.T, contents []byte) {
		found := make(locations)
		s.scan(contents, found)
		for hash, l := range found {
			record := s.appendRecord(nil, int(l.offset)-headerSize, entry{hash, contents[l.offset:][:l.size]})
			if !bytes.HasPrefix(contents[l.offset-headerSize:], record) || sha256.Sum256(record[headerSize:]) != hash {
				t.Fatalf("found a false record at %d", l.offset)
			}
		}
	})
}

func TestDamageUnderARunningStore(t *testing.T) {
	blobs := append(samples(0, 5, 300), sample(0, smallSize+1))
	for _, pattern := range []string{"index/*", "segments/*", "large/*"} {
		dir := t.TempDir()
		s := open(t, dir)
		put(t, s, blobs...)
		must(t, s.Close())
		s = open(t, dir)
		path := files(t, dir, pattern)[0]
		info, err := os.Stat(path)
		must(t, err)
		must(t, os.WriteFile(path, make([]byte, info.Size()), 0o600))
		for _, data := range blobs {
			lost := pattern == "segments/*" && len(data) <= smallSize || pattern == "large/*" && len(data) > smallSize
			if holds(t, s, data) == lost {
				t.Fatalf("%s: wrong about a blob of %d bytes", pattern, len(data))
			}
		}
		put(t, s, blobs...)
		must(t, s.Close())
		s = open(t, dir)
		holdsAll(t, s, blobs...)
		must(t, s.Close())
	}
}

func TestPutRepairsACopyThatTheCacheHides(t *testing.T) {
	dir, data := t.TempDir(), sample(1, 100)
	s := open(t, dir)
	put(t, s, data)
	must(t, os.Truncate(files(t, dir, "segments/*")[0], 60))
	put(t, s, data)
	must(t, s.Close())
	s = open(t, dir)
	defer s.Close()
	holdsAll(t, s, data)
}

func TestPutFailsIfItsSegmentIsRemoved(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	defer s.Close()
	put(t, s, sample(1, 100))
	must(t, os.Remove(files(t, dir, "segments/*")[0]))
	if _, err := s.Put(sample(2, 100)); err == nil {
		t.Fatal("stored a blob in a file with no name")
	}
}

func TestKilledWriterLosesNothingAcknowledged(t *testing.T) {
	blob := func(id int) []byte { return sample(id, []int{200, 70_000, 5000, smallSize + 1, 900}[id%5]) }
	if dir := os.Getenv("BLOB_WRITER_DIR"); dir != "" {
		s := open(t, dir)
		for id, _ := strconv.Atoi(os.Getenv("BLOB_WRITER_FIRST")); ; id++ {
			put(t, s, blob(id))
			fmt.Println(id)
		}
	}
	dir, acknowledged := filepath.Join(t.TempDir(), "store"), 0
	for round := range 10 {
		writer := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		writer.Env = append(os.Environ(), "BLOB_WRITER_DIR="+dir, fmt.Sprint("BLOB_WRITER_FIRST=", acknowledged))
		out, err := writer.StdoutPipe()
		must(t, err)
		must(t, writer.Start())
		lines := bufio.NewScanner(out)
		for n := 0; lines.Scan(); n++ {
			if lines.Text() != strconv.Itoa(acknowledged) {
				t.Errorf("the writer said %q", lines.Text())
			}
			if acknowledged++; n == round {
				must(t, writer.Process.Kill())
			}
		}
		_ = writer.Wait()
	}
	s := open(t, dir)
	defer s.Close()
	for id := range acknowledged {
		holdsAll(t, s, blob(id))
	}
}

// Files are named by their paths, so a store whose folder is mounted over while it is indexing writes its run into the other folder's index.
func TestARunThatStrayedFromAnotherFolderHidesNoBlob(t *testing.T) {
	for name, reopen := range map[string]func(string) (*Store, error){"to write": Open, "only to read": OpenReadOnly} {
		t.Run(name, func(t *testing.T) {
			dir, history := filepath.Join(t.TempDir(), "archive"), sample(1, 100)
			for folder, data := range map[string][]byte{dir + ".storage": history, dir: sample(2, 100)} {
				s := open(t, folder)
				put(t, s, data)
				must(t, s.Close())
			}
			sound, opened := openSegment, 0
			defer func() { openSegment = sound }()
			openSegment = func(path string) (segmentFile, error) {
				file, err := sound(path)
				opened++
				if opened == 2 { // The first time is to write its last round again.
					must(t, errors.Join(os.Rename(dir, dir+".mount-point"), os.Rename(dir+".storage", dir)))
				}
				return file, err
			}
			must(t, open(t, dir).Close())

			s, err := reopen(dir)
			must(t, err)
			defer s.Close()
			if !holds(t, s, history) {
				t.Error("the storage's blob is hidden by the mount point's run")
			}
		})
	}
}

// A copy of a folder has the same names, but the segment that was being written may be shorter in it.
func TestAnIndexOfAShorterCopyHidesNoBlob(t *testing.T) {
	for name, reopen := range map[string]func(string) (*Store, error){"to write": Open, "only to read": OpenReadOnly} {
		t.Run(name, func(t *testing.T) {
			dir, backup, blobs := t.TempDir(), t.TempDir(), samples(0, 2, 100)
			s := open(t, dir)
			put(t, s, blobs[0])
			must(t, os.CopyFS(backup, os.DirFS(dir)))
			put(t, s, blobs[1])
			must(t, s.Close())
			must(t, open(t, backup).Close())
			must(t, os.CopyFS(filepath.Join(dir, "index"), os.DirFS(filepath.Join(backup, "index"))))

			s, err := reopen(dir)
			must(t, err)
			defer s.Close()
			holdsAll(t, s, blobs...)
		})
	}
}

func TestASegmentThatIsListedButAwayHidesNoBlob(t *testing.T) {
	dir, elsewhere, blobs := t.TempDir(), filepath.Join(t.TempDir(), "segment"), samples(0, 3, 100)
	s := open(t, dir)
	for _, data := range blobs {
		s.Divide()
		put(t, s, data)
	}
	must(t, s.Close())
	link := files(t, dir, "segments/*")[0]
	must(t, errors.Join(os.Rename(link, elsewhere+".away"), os.Symlink(elsewhere, link), os.RemoveAll(filepath.Join(dir, "index"))))
	finds := func(blobs ...[]byte) {
		for _, reopen := range []func(string) (*Store, error){OpenReadOnly, Open} {
			s, err := reopen(dir)
			must(t, err)
			holdsAll(t, s, blobs...)
			must(t, s.Close())
		}
	}
	finds(blobs[1:]...)
	finds(blobs[1:]...) // The index now counts the segment, and lacks its name.
	must(t, os.Rename(elsewhere+".away", elsewhere))
	finds(blobs...)
}

// A full folder's index cannot be rebuilt, and only the latest segments are read in its place.
func TestDamageToTheNamesOfSegmentsHidesNoOtherBlobFromAReader(t *testing.T) {
	dir, blobs := t.TempDir(), samples(0, 200, 100)
	s := open(t, dir)
	put(t, s, blobs...)
	must(t, s.Close())
	for number := range uint32(maxUnindexed) {
		must(t, os.WriteFile(filepath.Join(dir, "segments", segment{number: number + 1}.name()), nil, 0o600))
	}
	must(t, open(t, dir).Close())
	path := files(t, dir, "index/*")[0]
	run, err := os.ReadFile(path)
	must(t, err)
	run[bytes.Index(run, []byte("00000000-"))] ^= 0x10
	must(t, os.WriteFile(path, run, 0o600))

	s, err = OpenReadOnly(dir)
	must(t, err)
	defer s.Close()
	// The highest hash is several blocks away from the names.
	holdsAll(t, s, slices.MaxFunc(blobs, func(a, b []byte) int {
		x, y := sha256.Sum256(a), sha256.Sum256(b)
		return bytes.Compare(x[:], y[:])
	}))
}

// To read years of history takes days.
func TestASoundIndexIsNotRebuilt(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"an empty segment":    func(path string) error { return os.Truncate(path, 0) },
		"a torn segment":      func(path string) error { return os.Truncate(path, headerSize+1) },
		"an overlong segment": func(path string) error { return os.Truncate(path, maxContents+1) },
		"a segment has gone":  os.Remove,
		"two have one number": func(path string) error {
			return os.WriteFile(filepath.Join(filepath.Dir(path), segment{}.name()), nil, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, blobs := t.TempDir(), samples(0, 12, 100)
			s := open(t, dir)
			for _, data := range blobs {
				s.Divide()
				put(t, s, data)
			}
			must(t, s.Close())
			sound, segments := openSegment, files(t, dir, "segments/*")
			defer func() { openSegment = sound }()
			openWithoutRebuilding := func() {
				openSegment = func(path string) (segmentFile, error) {
					if path != segments[len(segments)-1] {
						t.Errorf("%s was read again", filepath.Base(path))
					}
					return sound(path)
				}
				s := open(t, dir)
				holdsAll(t, s, blobs[1:]...)
				must(t, s.Close())
				openSegment = sound
			}
			openWithoutRebuilding()

			must(t, errors.Join(change(segments[0]), os.RemoveAll(filepath.Join(dir, "index"))))
			must(t, open(t, dir).Close())
			openWithoutRebuilding()
		})
	}
}
