//go:build long

package faults

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// signers has the key of each auth token that authTokenAt has made.
var signers sync.Map

func (s *story) authToken(name, keyPath string) *pb.Pass {
	return s.authTokenAt(time.Now(), name, keyPath)
}

// authTokenAt returns one that names no node yet. The story's own clients sign it for the node that they call.
func (s *story) authTokenAt(now time.Time, name, keyPath string) *pb.Pass {
	key, err := config.ReadKey(keyPath)
	s.must(err)
	unsigned := &pb.Pass{Member: name, ExpiresMs: uint64(now.Add(10 * time.Minute).UnixMilli())}
	signers.Store(unsigned, key)
	return unsigned
}

func (s *story) signingFor(id protocol.NodeID) connect.ClientInterceptor {
	return func(next connect.ClientFunc) connect.ClientFunc {
		return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
			stream, err := next(ctx, spec)
			if err != nil {
				return nil, err
			}
			return signingStream{ClientStream: stream, net: s.Network, to: id}, nil
		}
	}
}

type signingStream struct {
	connect.ClientStream
	net *protocol.Network
	to  protocol.NodeID
}

func (s signingStream) Send(message any) (err error) {
	request, hasPass := message.(interface {
		proto.Message
		GetPass() *pb.Pass
	})
	if !hasPass {
		return s.ClientStream.Send(message)
	}
	if key, unsigned := signers.Load(request.GetPass()); unsigned {
		request = proto.CloneOf(request)
		token := api.ToAuthToken(request.GetPass(), s.to.Group())
		token.Only = uint8(s.to.Index() + 1)
		if token.Signature, err = key.(edsig.Signer).Sign(s.net.AuthTokenDigest(&token)); err != nil {
			return err
		}
		proto.Merge(request.GetPass(), api.FromAuthToken(token))
	}
	return s.ClientStream.Send(request)
}
