// Command starved is an authority whose council process is given no batch, so that a shard in it stays behind
// for as long as a test likes. Its workers are ordinary ones. A test may also move its clocks.
package main

import (
	"context"
	"errors"

	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/test/adjusted"
	"korvane.example/korvane/test/clockshift"
)

func main() {
	adjusted.Main(func(o *replica.Options) {
		clockshift.Inject(o)
		if o.Config.Worker == 0 {
			o.Links = starved{Network: o.Links}
		}
	})
}

type starved struct{ transport.Network }

func (s starved) Handle(topic transport.Topic, handle func(int, []byte)) {
	if topic == replica.TopicBatch {
		handle = func(int, []byte) {}
	}
	s.Network.Handle(topic, handle)
}

func (s starved) Call(ctx context.Context, to int, topic transport.Topic, request []byte) ([]byte, error) {
	if topic == replica.TopicBlobs || topic == replica.TopicOwnBlobs {
		return nil, errors.New("the reply was lost")
	}
	return s.Network.Call(ctx, to, topic, request)
}
