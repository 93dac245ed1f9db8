package recovery

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

// A source is the lost group's part of an export.
type source struct {
	net   *protocol.Network
	dir   string
	group protocol.Group
}

// read gives visit each block of an audit log up to a height, and then nil. It returns the head after the last.
func (s source) read(ctx context.Context, name auditlog.Name, height uint64, visit func(*auditlog.Reader, *auditlog.Block) error) (end auditlog.Head, _ error) {
	days, err := daily.Days(s.dir, 0)
	if err != nil {
		return end, err
	}
	file, err := daily.Join(daily.Parts(s.dir, days, name))
	if err != nil {
		return end, err
	}
	defer file.Close()
	blocks, err := auditlog.NewReader(file, s.net, name)
	for err == nil {
		end = blocks.Head()
		var b *auditlog.Block
		b, err = blocks.Next()
		if err == io.EOF || err == nil && b.Height > height {
			return end, visit(blocks, nil)
		} else if err == nil {
			err = cmp.Or(ctx.Err(), visit(blocks, b))
		}
	}
	return end, fmt.Errorf("%s: %w", name.File(), err)
}

// reach returns the height up to which all of the group's audit logs are whole. A running group's shards are exported after its council.
func (s source) reach(ctx context.Context) (uint64, error) {
	reach, last := uint64(math.MaxUint64), uint64(0)
	for i, name := range auditlog.Names(s.net, s.group) {
		var limit uint64 // A shard's header says enough.
		if i == 0 {
			limit = math.MaxUint64
		}
		if _, err := s.read(ctx, name, limit, func(blocks *auditlog.Reader, b *auditlog.Block) error {
			switch {
			case b != nil:
				last = b.Height
			case blocks.Salvage != nil:
				reach = min(reach, blocks.Salvage.Height)
			default:
				reach = min(reach, last)
			}
			return nil
		}); err != nil {
			return 0, err
		}
		if reach < last {
			return 0, fmt.Errorf("%s ends at block %d, and the council's audit log goes on to block %d", name.File(), reach, last)
		}
	}
	return reach, nil
}

// upTo returns what a recovery says of the history up to a height. That must have each of the signed marks that it reaches.
func (s source) upTo(ctx context.Context, height uint64, signed []protocol.Mark) (protocol.Extent, protocol.Hash, error) {
	var ends []auditlog.Head
	for _, name := range auditlog.Names(s.net, s.group) {
		unseen := slices.DeleteFunc(slices.Clone(signed), func(m protocol.Mark) bool {
			return len(ends) > 0 || m.Kind != protocol.AuditMark || m.Height > height
		})
		end, err := s.read(ctx, name, height, func(blocks *auditlog.Reader, b *auditlog.Block) error {
			if b != nil {
				unseen = slices.DeleteFunc(unseen, func(m protocol.Mark) bool { return m == blocks.Head().Mark(b.Height) })
			} else if len(unseen) > 0 {
				return fmt.Errorf("%s is not the history for which a quorum signed at block %d: export another disk", name.File(), unseen[0].Height)
			}
			return nil
		})
		if err != nil {
			return protocol.Extent{}, protocol.Hash{}, err
		}
		ends = append(ends, end)
	}
	return protocol.Extent{Height: height, AuditRecords: ends[0].AuditRecords}, auditlog.HashOf(ends...), nil
}
