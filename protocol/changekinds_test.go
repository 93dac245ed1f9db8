package protocol

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/wire"
)

// zeroChange returns a change of the kind that a tag's reader makes.
func zeroChange(tag int) Change { return changeKinds[tag].read(wire.NewReader(nil)) }

func TestEveryKindOfChangeIsListedUnderTheTagThatItWrites(t *testing.T) {
	listed := []string{"UnknownChange"}
	for tag, kind := range changeKinds {
		if kind.read == nil {
			continue
		}
		c := zeroChange(tag)
		listed = append(listed, reflect.TypeOf(c).Name())
		if written := c.Append(nil)[0]; int(written) != tag {
			t.Errorf("%T is listed under tag %d, and writes %d", c, tag, written)
		}
		if kind.since < FirstVersion || kind.since > Version || kind.since > FirstVersion && tag < firstFramedTag {
			t.Errorf("%T has the tag %d and the first version %d: a later kind than version 1's must be framed", c, tag, kind.since)
		}
	}
	files, _ := filepath.Glob("*.go")
	var defined []string
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`(?m)^func \((?:\w+ )?([A-Z]\w*)\) apply\((?:\w+ )?\*Network\)`).FindAllSubmatch(source, -1) {
			defined = append(defined, string(match[1]))
		}
	}
	slices.Sort(listed)
	slices.Sort(defined)
	if !slices.Equal(listed, defined) {
		t.Errorf("changeKinds has\n%v\nand the package defines\n%v", listed, defined)
	}
}

// forgottenChange stands for a kind that somebody has written and not listed.
type forgottenChange struct{ Halt }

func (forgottenChange) Append(b []byte) []byte { return appendFramed(b, 255, nil) }

func TestANetworkReadsAChangeOnlyFromItsFirstVersion(t *testing.T) {
	// The last tag of each released version. They are spelled out, so that no new kind can claim one of those versions.
	lastTags := map[int]int{1: 64, 2: 67, 3: 70}
	for version := FirstVersion; version <= Version; version++ {
		n := &Network{Genesis: Genesis{Version: version}}
		reads := func(c Change) bool { return n.Reads(Motion{Changes: []Change{Halt{}, c}}) }
		last, released := lastTags[version]
		for tag, kind := range changeKinds {
			if kind.read != nil && reads(zeroChange(tag)) != (!released || tag <= last) {
				t.Errorf("version %d is wrong about %T", version, zeroChange(tag))
			}
		}
		if reads(SetTotal{Total: BookTotal}) != (version >= 2) {
			t.Errorf("version %d is wrong about the book's total", version)
		}
		if reads(forgottenChange{}) || reads(nil) {
			t.Errorf("version %d reads a change that is not listed", version)
		}
	}
}
