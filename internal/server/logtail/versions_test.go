package logtail

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

type folderAt int

func (f *folderAt) Version() int { return int(*f) }

func (f *folderAt) Raise(version int) error {
	if version > protocol.Version {
		return protocol.ErrUnknownVersion
	}
	*f = max(*f, folderAt(version))
	return nil
}

func (f *folderAt) Follow(version int) error { return f.Raise(version) }

// A source is a council process.
type source struct {
	transport.Network
	folder  folderAt
	readers *Readers
}

func (s *source) Call(_ context.Context, _ int, _ transport.Topic, request []byte) ([]byte, error) {
	r := wire.NewReader(request)
	r.Uint()
	r.Uint32()
	if err := s.readers.hear(r, slog.New(slog.DiscardHandler)); err != nil {
		return nil, transport.RemoteError(err.Error())
	}
	return end(tailReply{ready: true}, &s.folder), nil
}

func TestAWorkerGetsBlocksOnlyUnderAVersionThatItKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		council, own := &source{folder: 1, readers: new(Readers)}, folderAt(1)
		var stopped error
		tail := New(&config.Node{Network: cast.New().Net, Worker: 3}, council)
		tail.folder = &own
		tail.fatal = func(err error) { stopped = err }
		ask := func(when string) {
			if _, err := tail.Head(t.Context()); err != nil {
				t.Fatalf("%s: %v", when, err)
			}
		}
		want := func(when string, latest, ready int, workers ...int) {
			if got := council.readers.Versions(workers); got.Latest != latest || got.Ready != ready {
				t.Errorf("%s the workers have %+v", when, got)
			}
		}
		ask("at first")
		want("before the switch", protocol.Version, 1, 3)
		want("with one that has not asked", 1, 1, 3, 4)

		council.folder = 2
		ask("for the raised version")
		ask("once more")
		want("afterwards", protocol.Version, 2, 3)

		council.folder = protocol.Version + 1
		if _, err := tail.Head(t.Context()); err == nil || !errors.Is(stopped, protocol.ErrUnknownVersion) {
			t.Errorf("under a later version it gets %v, and stops with %v", err, stopped)
		}
	})
}

func TestOnlyAWorkerOfAnAdjacentReleaseGetsBlocks(t *testing.T) {
	council := &source{folder: 1, readers: new(Readers)}
	for release, c := range map[string]struct {
		ending []byte
		want   error
	}{
		"49ec826":  {nil, transport.RemoteError(transport.ErrOutdated.Error())},
		"0856bba":  {[]byte{1, 2, 1}, transport.RemoteError(transport.ErrOutdated.Error())},
		"68e3ceba": {[]byte{1, 3, 1}, nil},
	} {
		if _, err := council.Call(t.Context(), 0, replica.TopicTail, append([]byte{0, 0}, c.ending...)); !errors.Is(err, c.want) {
			t.Errorf("a worker of %s gets %v", release, err)
		}
	}
}
