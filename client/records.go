package client

import (
	"context"
	"sync/atomic"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// KeepRecords has five authorities save the encoded records of a gateway's journal, which comes before their seal. It is safe to repeat.
// Gateways on copies of a folder tell each other by this that they have lost a turn at its seal: it reports whether another writer has just said so.
func (h *Handle) KeepRecords(ctx context.Context, writer uint64, lostTurn bool, records [][]byte) (contested bool, _ error) {
	for len(records) > 0 {
		var warnings atomic.Int64
		page := records[:protocol.RecordsInPage(records)]
		records = records[len(page):]
		_, err := pollRecords(ctx, h, true, protocol.Council.Quorum(), func(ctx context.Context, n *node, authToken *pb.Pass) (ballot[[][]byte], error) {
			response, err := n.seals.KeepRecords(ctx, &pb.KeepRecordsRequest{Pass: authToken, Records: page, Writer: writer, LostTurn: lostTurn})
			if response.GetContested() {
				warnings.Add(1)
			}
			return ballot[[][]byte]{need: protocol.Council.Quorum()}, err
		})
		if err != nil {
			return false, err
		}
		contested = contested || int(warnings.Load()) >= believed(protocol.Council)
	}
	return contested, nil
}

// Records returns the encoded record of a change, and then some of its forebears whose numbers are above a floor, each checked by its hash.
// It returns none if five authorities lack the first, as they do once it has lapsed.
func (h *Handle) Records(ctx context.Context, latest protocol.FolderChange, floor uint64) ([][]byte, error) {
	return pollRecords(ctx, h, false, 1, func(ctx context.Context, n *node, authToken *pb.Pass) (ballot[[][]byte], error) {
		response, err := n.seals.GetRecords(ctx, &pb.GetRecordsRequest{Pass: authToken, Latest: api.FromFolderChange(latest), Floor: floor})
		if len(response.GetRecords()) == 0 {
			return ballot[[][]byte]{need: protocol.Council.Quorum()}, err
		}
		next := latest
		for _, encoded := range response.Records {
			record, change, err := protocol.ParseGatewayRecord(encoded)
			if err != nil || change != next {
				return ballot[[][]byte]{}, falsify("a gateway's record is not the one that was asked for")
			}
			next = record.Parent
		}
		return ballot[[][]byte]{value: response.Records, need: 1}, nil
	})
}

func pollRecords(ctx context.Context, h *Handle, write bool, need int, call func(context.Context, *node, *pb.Pass) (ballot[[][]byte], error)) ([][]byte, error) {
	ask := func(ctx context.Context, n *node, _ []int) ([]ballot[[][]byte], error) {
		authToken, err := h.authToken(n)
		if err != nil {
			return nil, err
		}
		b, err := call(ctx, n, authToken)
		return []ballot[[][]byte]{b}, err
	}
	ctx = context.WithValue(ctx, readersKey{}, (*readers)(nil)) // Records have no points.
	p := poll[[][]byte]{
		client: h.client, group: protocol.Council, pace: &h.client.recordPace, rows: 1, need: need, write: write, ask: ask,
		same: func(a, b [][]byte) bool { return len(a) == len(b) },
	}
	got, err := p.run(ctx)
	if err != nil {
		return nil, err
	}
	return got[0], nil
}
