package wire

import (
	"bytes"
	"math"
	"testing"
)

// A sample has one of everything.
type sample struct {
	unsigned uint64
	small    uint32
	signed   int64
	flag     bool
	text     string
	chunks   [][]byte
}

func (s sample) append(b []byte) []byte {
	b = AppendBool(AppendInt(AppendUint(AppendUint(b, s.unsigned), s.small), s.signed), s.flag)
	return AppendChunks(AppendBytes(b, s.text), s.chunks)
}

func readSample(r *Reader) sample {
	return sample{r.Uint(), r.Uint32(), r.Int(), r.Bool(), r.Text(), r.Chunks()}
}

func TestEachValueHasOneEncoding(t *testing.T) {
	for name, c := range map[string]struct {
		data string
		ok   bool
	}{
		"all zero":               {"\x00\x00\x00\x00\x00\x00", true},
		"a padded number":        {"\x80\x00\x00\x00\x00\x00\x00", false},
		"the largest number":     {"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00\x00\x00\x00\x00", true},
		"a number past 64 bits":  {"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02\x00\x00\x00\x00\x00", false},
		"a number past 32 bits":  {"\x00\x80\x80\x80\x80\x10\x00\x00\x00\x00", false},
		"a flag of two":          {"\x00\x00\x00\x02\x00\x00", false},
		"text past the end":      {"\x00\x00\x00\x00\x02\x00", false},
		"a list of a trillion":   {"\x00\x00\x00\x00\x00\x80\x80\x80\x80\x80\x20", false},
		"a byte that is missing": {"\x00\x00\x00\x00\x00", false},
		"a byte that is left":    {"\x00\x00\x00\x00\x00\x00\x00", false},
	} {
		if _, err := Parse([]byte(c.data), readSample); (err == nil) != c.ok {
			t.Errorf("%s: error %v", name, err)
		}
	}
}

func TestAFaultIsFinal(t *testing.T) {
	r := NewReader([]byte{2, 7, 7})
	if r.Bool(); r.Byte() != 0 || r.Uint() != 0 || r.Hash() != [32]byte{} || r.Chunks() != nil || r.Done() == nil {
		t.Error("the reader went on after a fault")
	}
}

func TestAppendingToWhatWasTakenSparesTheInput(t *testing.T) {
	input := []byte{1, 2}
	if _ = append(NewReader(input).Take(1), 9); input[1] != 2 {
		t.Error("the input was overwritten")
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sample{math.MaxUint64, math.MaxUint32, math.MinInt64, true, "text", [][]byte{nil, {1}}}.append(nil))
	f.Add(sample{signed: math.MaxInt64}.append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Parse(data, readSample); err == nil && !bytes.Equal(s.append(nil), data) {
			t.Fatalf("%x encodes back as %x", data, s.append(nil))
		}
	})
}

func TestAListWithAMalformedItemHasNoItems(t *testing.T) {
	r := NewReader([]byte{2, 1, 2})
	if items := List(r, 1, (*Reader).Bool); items != nil || !r.Failed() {
		t.Errorf("got %v, and failed is %v", items, r.Failed())
	}
}
