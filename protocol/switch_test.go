package protocol

import (
	"bytes"
	"errors"
	"testing"

	"korvane.example/korvane/internal/base/wire"
)

func TestAClientSkipsAChangeThatItDoesNotKnow(t *testing.T) {
	later := Motion{Lapses: 1, Changes: []Change{UnknownChange{Tag: 200, Body: "\x0b\x0b"}, SetCarry{Cycles: 9}}}.Append(nil)
	m, err := wire.Parse(later, ReadMotion)
	if err != nil || m.Known() || !bytes.Equal(m.Append(nil), later) {
		t.Fatalf("it reads as %v (error: %v)", m, err)
	}
	net, err := home.amend(Amendment{ConfigVersion: 1, Cycle: 2, Motion: m})
	if err != nil || net.CarryCycles != 9 || net.Halted {
		t.Fatalf("the change beside it is not made, or its body is read as changes (error: %v)", err)
	}
	if err := net.Known(); !errors.Is(err, ErrUnknownVersion) {
		t.Errorf("a node would go on: %v", err)
	}
}

func TestASwitchHasOneEncodingAndStandsAlone(t *testing.T) {
	change := home.SwitchTo(2, 8, 1)
	one, eight := home.Node(1).AttestKey, home.Node(8).AttestKey
	framed := func(parts ...[]byte) []byte { return appendFramed(nil, 64, bytes.Join(parts, nil)) }
	good := framed([]byte{2, 2, 1}, one[:], []byte{8}, eight[:])
	if got, err := wire.Parse(good, readChange); err != nil || got != change || !bytes.Equal(change.Append(nil), good) {
		t.Errorf("it reads as %v (error: %v)", got, err)
	}
	for name, bad := range map[string][]byte{
		"out of order": framed([]byte{2, 2, 8}, eight[:], []byte{1}, one[:]),
		"no such seat": framed([]byte{2, 1, Nodes}, one[:]),
		"no key":       framed([]byte{2, 1, 1}, make([]byte, 32)),
		"more after":   framed([]byte{2, 0, 0}),
	} {
		if _, err := wire.Parse(bad, readChange); err == nil {
			t.Errorf("%s: it is accepted", name)
		}
	}
	if (Motion{Lapses: 1, Changes: []Change{change, Halt{}}}).Check() == nil {
		t.Error("a switch can have another change beside it")
	}
}
