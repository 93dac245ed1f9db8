package serve

import (
	"context"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/group"
	"korvane.example/korvane/internal/machine"
	"korvane.example/korvane/protocol"
)

// A Row is something that a member signed for a log: an order or a request.
type Row interface{ Append([]byte) []byte }

// Decide has the log order each row that has no fault in itself, and waits for
// all their results. Look says whether a machine has seen a row, and gives its
// result once there is one. Decide calls leave when the work is over.
func Decide[R Row, M machine.Machine[Out], Out any](ctx context.Context, n *group.Node, f *group.Follower[M, Out],
	rows []R, faults []protocol.Reason, look func(M, *R) (result *pb.Result, ordered bool), leave func()) ([]*pb.Result, error) {
	results := make([]*pb.Result, len(rows))
	var open []int
	for i, fault := range faults {
		if fault == protocol.OK {
			open = append(open, i)
		} else {
			results[i] = &pb.Result{Refusal: api.Refusal(fault, "")}
		}
	}

	submitted := false
	submit := func() {
		var entry machine.Entry
		for some := range slices.Chunk(open, RowsPerView) {
			f.View(func(m M) {
				for _, i := range some {
					if _, ordered := look(m, &rows[i]); !ordered {
						entry.Items = append(entry.Items, rows[i].Append(nil))
					}
				}
			})
		}
		if len(entry.Items) > 0 {
			submitted = true
			_ = n.Submit(entry) // if the pool is full, the next turn tries again
		}
	}
	await := func(ctx context.Context) (err error) {
		for len(open) > 0 && err == nil {
			err = f.Await(ctx, func(m M) bool {
				for range RowsPerView {
					if len(open) == 0 {
						break
					}
					if results[open[0]], _ = look(m, &rows[open[0]]); results[open[0]] == nil {
						return false
					}
					open = open[1:]
				}
				return true
			})
		}
		return err
	}
	err := Insist(ctx, submit, await)
	if err == nil {
		leave()
		return results, nil
	}
	// Rows that this call set going keep their room, or hanging up would lift the limit.
	go func() {
		defer leave()
		if submitted {
			_ = Insist(context.WithoutCancel(ctx), submit, await)
		}
	}()
	return nil, err
}
