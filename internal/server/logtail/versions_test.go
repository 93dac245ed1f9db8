package logtail

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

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

// A source is a council process. One with no readers runs the first release.
type source struct {
	transport.Network
	folder  folderAt
	readers *Readers
}

func (s *source) Call(_ context.Context, _ int, _ transport.Topic, request []byte) ([]byte, error) {
	r, reply := wire.NewReader(request), tailReply{ready: true}.encode()
	r.Uint()
	r.Uint32()
	var err error
	if s.readers != nil {
		reply, err = s.readers.end(&s.folder, slog.New(slog.DiscardHandler), reply, s.readers.hear(r) > 0)
	}
	if err := errors.Join(err, r.Done()); err != nil {
		return nil, transport.RemoteError(err.Error())
	}
	return reply, nil
}

func TestAWorkerGetsBlocksOnlyUnderAVersionThatItKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		council, own := &source{folder: 1}, folderAt(1)
		var stopped error
		tail := New(&config.Node{Network: cast.New().Net, Worker: 3}, council)
		tail.folder = &own
		tail.fatal = func(err error) { stopped = err }
		ask := func(when string) {
			if _, err := tail.Head(t.Context()); err != nil {
				t.Fatalf("%s: %v", when, err)
			}
		}
		askPlainly := func() error {
			_, err := council.Call(t.Context(), 0, replica.TopicTail, []byte{0, 0})
			return err
		}
		want := func(when string, latest, ready int, workers ...int) {
			if got := council.readers.Versions(workers); got.Latest != latest || got.Ready != ready {
				t.Errorf("%s the workers have %+v", when, got)
			}
		}
		ask("of the first release")

		council.readers = new(Readers)
		time.Sleep(2 * plainPeriod)
		ask("of a later one")
		want("before the switch", protocol.Version, 1, 3)
		want("with one that has not asked", 1, 1, 3, 4)
		if err := askPlainly(); err != nil {
			t.Errorf("before the switch a worker of the first release gets %v", err)
		}
		want("with one of the first release", 1, 1, 3)

		council.folder = 2
		if askPlainly() == nil {
			t.Error("a worker of the first release gets blocks from a folder that has been raised")
		}
		time.Sleep(plainMemory)
		ask("for the raised version")
		ask("once more")
		want("afterwards", protocol.Version, 2, 3)

		council.folder = protocol.Version + 1
		if _, err := tail.Head(t.Context()); err == nil || !errors.Is(stopped, protocol.ErrUnknownVersion) {
			t.Errorf("under a later version it gets %v, and stops with %v", err, stopped)
		}
	})
}
