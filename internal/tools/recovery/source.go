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
	// from is as [protocol.Recovery.ClosingStates].
	from []protocol.Hash
}

func (s source) log(name auditlog.Name) (daily.Log, error) {
	folder, err := daily.List(s.dir)
	log := folder.Log(name)
	if err == nil && len(log.Parts) == 0 {
		err = fmt.Errorf("%s: %w", name.File(), daily.ErrMissing)
	}
	return log, err
}

// A reading says which blocks of an audit log are wanted.
type reading struct {
	// early, unless it is nil, reports whether a part's first block is early enough to begin at. Otherwise reading begins after a head, or at the genesis.
	early func(*auditlog.Block) bool
	after auditlog.Head
	upTo  uint64
}

// open returns a reader from the latest part that is early enough, or else from the first that the export has.
func (s source) open(name auditlog.Name, what reading) (*daily.Reader, error) {
	log, err := s.log(name)
	if err != nil {
		return nil, err
	}
	if what.early == nil {
		return log.Open(s.net, what.after)
	}
	for i := len(log.Parts) - 1; i > 0; i-- {
		blocks, err := log.OpenPart(s.net, i)
		if err != nil {
			return nil, err
		}
		first, err := blocks.Next()
		blocks.Close()
		if err == nil && what.early(first) {
			return log.OpenPart(s.net, i)
		} else if err != nil && err != io.EOF {
			return nil, err
		}
	}
	return log.OpenPart(s.net, 0)
}

// read gives visit each block that is wanted, and then nil. It returns the head after the last.
func (s source) read(ctx context.Context, name auditlog.Name, what reading, visit func(*auditlog.Reader, *auditlog.Block) error) (end auditlog.Head, _ error) {
	blocks, err := s.open(name, what)
	if err == nil {
		defer blocks.Close()
	}
	for err == nil {
		end = blocks.Head()
		var b *auditlog.Block
		b, err = blocks.Next()
		if err == io.EOF || err == nil && b.Height > what.upTo {
			return end, visit(blocks.Reader, nil)
		} else if err == nil {
			err = cmp.Or(ctx.Err(), visit(blocks.Reader, b))
		}
	}
	return end, fmt.Errorf("%s: %w", name.File(), err)
}

func anyBlock(*auditlog.Block) bool { return true }

// reach returns the height up to which all of the group's audit logs are whole. A running group's shards are exported after its council.
func (s source) reach(ctx context.Context) (uint64, error) {
	reach, last := uint64(math.MaxUint64), uint64(0)
	for i, name := range auditlog.Names(s.net, s.group) {
		var limit uint64 // A shard's header says enough.
		if i == 0 {
			limit = math.MaxUint64
			last = s.heightBefore(name)
		}
		if _, err := s.read(ctx, name, reading{early: anyBlock, upTo: limit}, func(blocks *auditlog.Reader, b *auditlog.Block) error {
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

// heightBefore returns that of the closing state at which an export begins, or zero. It may have no later block.
func (s source) heightBefore(name auditlog.Name) uint64 {
	log, err := s.log(name)
	if err != nil || len(log.Closings) == 0 || log.Closings[0].After != log.Parts[0].After {
		return 0
	}
	signed, _ := log.Closings[0].Signed(s.net) // The audit names any damage.
	return signed.Height
}

// upTo returns what a recovery says of the history up to a height. That must have each of the signed marks that it reaches.
func (s source) upTo(ctx context.Context, height uint64, signed []protocol.Mark) (protocol.Extent, protocol.Hash, error) {
	var ends []auditlog.Head
	for _, name := range auditlog.Names(s.net, s.group) {
		unseen := slices.DeleteFunc(slices.Clone(signed), func(m protocol.Mark) bool {
			return len(ends) > 0 || m.Kind != protocol.AuditMark || m.Height > height || m.Height <= s.heightBefore(name)
		})
		early := func(b *auditlog.Block) bool {
			return b.Height <= height && !slices.ContainsFunc(unseen, func(m protocol.Mark) bool { return m.Record < b.AuditRecord })
		}
		end, err := s.read(ctx, name, reading{early: early, upTo: height}, func(blocks *auditlog.Reader, b *auditlog.Block) error {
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
