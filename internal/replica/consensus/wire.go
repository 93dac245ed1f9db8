package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// A message is one of these bytes, and then fields that each begin with a length.
const (
	kindStatus   byte = iota + 1 // A status.
	kindEntries                  // Entries for the pool.
	kindProposal                 // A proposal and its block.
	kindVotes                    // Votes of one height, round and type.
	kindRequest                  // A call: the height from which decided blocks are wanted.
	kindBlocks                   // Its reply: records of consecutive decided blocks.
	kindPeriod                   // The record of a block that holds a handover.
	kindEarlier                  // A call: the height before which decided blocks are wanted. The reply is of kindBlocks.
	kindPrint                    // A call: a height. The reply has the fingerprint of that block.
	kindRecall                   // A call: a member. The reply has its votes for blocks that are not decided.
)

// maxHeight keeps arithmetic on what a peer reports from overflowing.
const maxHeight = 1 << 46

// maxBesideEntries is more than a commit takes, or a block without its entries. It is checked before either is decoded,
// since an empty item of a list takes two bytes to send and hundreds to decode.
const maxBesideEntries = 4 << 10

var errMalformed = errors.New("malformed message")

// status is what every node tells its peers several times a second.
type status struct {
	Nonce    uint64 // Drawn at each start.
	Echo     uint64 // The receiver's nonce, which shows that this status is fresh.
	Base     uint64
	Height   uint64 // The last block that is synced.
	Epoch    uint32 // Of the last period that it knows.
	Round    int32
	Step     uint8 // Or, if it is not voting, stepSound or stepEmpty.
	Voting   bool
	HasBlock bool // It has this round's proposal and block.
}

// deciding reports whether the sender has begun the next block.
func (s status) deciding() bool { return s.Voting && begun(s.Round, cstypes.RoundStepType(s.Step)) }

// proposed is a proposal with its whole block.
type proposed struct {
	proposal *types.Proposal
	block    *types.Block
	parts    *types.PartSet
}

// decided is a block with the commit that proves it.
type decided struct {
	stored
	block  *types.Block
	parts  *types.PartSet
	commit *types.Commit
}

type (
	forwarded [][]byte
	ballot    []*types.Vote // Not empty, and by distinct validators.
	fetched   []*decided
)

func frame(kind byte, fields ...[]byte) []byte { return join([]byte{kind}, fields...) }

func join(dst []byte, fields ...[]byte) []byte {
	size := 0
	for _, field := range fields {
		size += 4 + len(field)
	}
	dst = slices.Grow(dst, size)
	for _, field := range fields {
		dst = append(binary.BigEndian.AppendUint32(dst, uint32(len(field))), field...)
	}
	return dst
}

func split(b []byte) (fields [][]byte, err error) {
	const maxFields = 2048
	for len(b) > 0 {
		if len(b) < 4 || int64(binary.BigEndian.Uint32(b)) > int64(len(b)-4) || len(fields) == maxFields {
			return nil, errMalformed
		}
		end := 4 + int(binary.BigEndian.Uint32(b))
		fields = append(fields, b[4:end:end])
		b = b[end:]
	}
	return fields, nil
}

// must is for encoding values that were built here or have been decoded before.
func must(b []byte, err error) []byte {
	if err != nil {
		panic(fmt.Sprintf("consensus: encoding: %v", err))
	}
	return b
}

func encodeStatus(s status) []byte {
	return frame(kindStatus, must(binary.Append(nil, binary.BigEndian, s)))
}

func encodeVotes(votes ...*types.Vote) []byte {
	msg := []byte{kindVotes}
	for _, vote := range votes {
		msg = join(msg, must(vote.ToProto().Marshal()))
	}
	return msg
}

func encodeProposal(proposal *types.Proposal, block []byte) []byte {
	return frame(kindProposal, must(proposal.ToProto().Marshal()), block)
}

func blockBytes(parts *types.PartSet) []byte {
	if parts.Total() == 1 {
		return parts.GetPart(0).Bytes
	}
	data := make([]byte, 0, parts.ByteSize())
	for i := range int(parts.Total()) {
		data = append(data, parts.GetPart(i).Bytes...)
	}
	return data
}

func newDecided(block *types.Block, parts *types.PartSet, commit *types.Commit) *decided {
	record := join(nil, must(commit.ToProto().Marshal()), blockBytes(parts))
	return &decided{
		stored: stored{Block: newBlock(block.Height, block.AppHash, block.Txs.ToSliceOfBytes()), record: record},
		block:  block,
		parts:  parts,
		commit: commit,
	}
}

// decode makes every check that needs no state but the periods, so that what it returns is safe to
// give to CometBFT. The signatures on votes and proposals are checked later.
func (c *chain) decode(msg []byte) (any, error) {
	if len(msg) == 0 || len(msg) > MaxMessage {
		return nil, errMalformed
	}
	fields, err := split(msg[1:])
	if err != nil {
		return nil, err
	}
	switch kind := msg[0]; {
	case kind == kindStatus && len(fields) == 1:
		var s status
		n, err := binary.Decode(fields[0], binary.BigEndian, &s)
		if err != nil || n != len(fields[0]) || s.Height > maxHeight || s.Base > s.Height+1 || s.Round < 0 {
			return nil, errMalformed
		}
		return s, nil
	case kind == kindEntries:
		for i, entry := range fields {
			if len(entry) > MaxEntry {
				return nil, errMalformed
			}
			if len(fields) > 1 {
				fields[i] = bytes.Clone(entry) // One waiting entry must not pin the whole message.
			}
		}
		return forwarded(fields), nil
	case kind == kindProposal && len(fields) == 2:
		return c.decodeProposal(fields[0], fields[1])
	case kind == kindVotes && len(fields) > 0:
		return c.decodeBallot(fields)
	case kind == kindPeriod && len(fields) == 1:
		return c.decodeDecided(fields[0])
	}
	return nil, errMalformed
}

func encodeRequest(kind byte, height uint64) []byte {
	return frame(kind, binary.BigEndian.AppendUint64(nil, height))
}

func decodeRequest(msg []byte) (kind byte, height uint64, err error) {
	if len(msg) != len(encodeRequest(kindRequest, 0)) {
		return 0, 0, errMalformed
	}
	kind = msg[0]
	height = binary.BigEndian.Uint64(msg[len(msg)-8:])
	if !slices.Contains([]byte{kindRequest, kindEarlier, kindPrint, kindRecall}, kind) || height > maxHeight || !bytes.Equal(msg, encodeRequest(kind, height)) {
		return 0, 0, errMalformed
	}
	return kind, height, nil
}

// decodeFetched is decode for the reply to a request.
func (c *chain) decodeFetched(msg []byte) (fetched, error) {
	if len(msg) == 0 || len(msg) > MaxMessage || msg[0] != kindBlocks {
		return nil, errMalformed
	}
	fields, err := split(msg[1:])
	if err != nil || len(fields) > maxFetchBlocks {
		return nil, errMalformed
	}
	blocks := make(fetched, len(fields))
	for i, record := range fields {
		blocks[i], err = c.decodeDecided(record)
		if errors.Is(err, errUnknownPeriod) {
			return blocks[:i], nil // The rest can be checked once these are stored.
		}
		if err != nil {
			return nil, err
		}
		if blocks[i].Height != blocks[0].Height+uint64(i) || i > 0 && !blocks[i].block.LastBlockID.Equals(blocks[i-1].commit.BlockID) {
			return nil, errMalformed
		}
	}
	return blocks, nil
}

func (c *chain) decodeBallot(fields [][]byte) (ballot, error) {
	var votes ballot
	for _, field := range fields {
		var pb cmtproto.Vote
		if err := pb.Unmarshal(field); err != nil {
			return nil, err
		}
		vote, err := types.VoteFromProto(&pb)
		if err != nil {
			return nil, err
		}
		if err := vote.ValidateBasic(); err != nil {
			return nil, err
		}
		if vote.Height > maxHeight || int(vote.ValidatorIndex) >= c.size || !vote.Timestamp.Equal(voteTime(vote.Height)) ||
			len(vote.Extension)+len(vote.ExtensionSignature) > 0 {
			return nil, errMalformed
		}
		if len(votes) > 0 {
			last := votes[len(votes)-1]
			if vote.ValidatorIndex <= last.ValidatorIndex || vote.Height != last.Height || vote.Round != last.Round || vote.Type != last.Type {
				return nil, errMalformed
			}
		}
		votes = append(votes, vote)
	}
	return votes, nil
}

// decodeProposal lets through only one form of each block. CometBFT compares blocks
// by a hash that covers neither their encoding nor the round, height and block named
// by their last commit, and panics if a quorum backs another form than the one that
// it holds.
func (c *chain) decodeProposal(header, data []byte) (proposed, error) {
	var pb cmtproto.Proposal
	if err := pb.Unmarshal(header); err != nil {
		return proposed{}, err
	}
	proposal, err := types.ProposalFromProto(&pb)
	if err != nil {
		return proposed{}, err
	}
	block, parts, err := decodeBlock(data, proposal.BlockID)
	if err != nil {
		return proposed{}, err
	}
	if block.Height != proposal.Height || block.Height > maxHeight {
		return proposed{}, errMalformed
	}
	if last := block.LastCommit; block.Height > 1 {
		err = c.verifySignatures(block.LastBlockID, block.Height-1, last)
	} else if last.Height != 0 || last.Round != 0 || !last.BlockID.IsZero() {
		err = errMalformed
	}
	return proposed{proposal: proposal, block: block, parts: parts}, err
}

// listsAreShort reports whether an encoded block has at most maxEntries entries, and little else. It sums over all the
// fields, because protobuf merges one that comes twice.
func listsAreShort(block []byte) bool {
	const dataField = 2
	entries, besides := 0, 0
	for len(block) > 0 && besides <= maxBesideEntries {
		number, kind, size := protowire.ConsumeField(block)
		if size < 0 {
			return false
		}
		var data []byte
		if number == dataField && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(block)
			data, _ = protowire.ConsumeBytes(block[tag:])
		}
		block = block[size:]
		besides += size - len(data)
		for len(data) > 0 {
			_, _, size := protowire.ConsumeField(data)
			if size < 0 || entries == maxEntries {
				return false
			}
			data = data[size:]
			entries++
		}
	}
	return besides <= maxBesideEntries
}

func decodeBlock(data []byte, id types.BlockID) (*types.Block, *types.PartSet, error) {
	if len(data) == 0 || len(data) > maxBlock || !listsAreShort(data) {
		return nil, nil, errMalformed
	}
	var pb cmtproto.Block
	if err := pb.Unmarshal(data); err != nil {
		return nil, nil, err
	}
	if len(pb.Evidence.Evidence) > 0 {
		return nil, nil, errMalformed
	}
	block, err := types.BlockFromProto(&pb)
	if err != nil {
		return nil, nil, err
	}
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	if err != nil {
		return nil, nil, err
	}
	if !parts.HasHeader(id.PartSetHeader) || !block.HashesTo(id.Hash) || parts.ByteSize() != int64(len(data)) {
		return nil, nil, errMalformed
	}
	return block, parts, nil
}

func (c *chain) decodeDecided(record []byte) (*decided, error) {
	fields, err := split(record)
	if err != nil || len(fields) != 2 || len(fields[0]) > maxBesideEntries {
		return nil, errMalformed
	}
	var pb cmtproto.Commit
	if err := pb.Unmarshal(fields[0]); err != nil {
		return nil, err
	}
	commit, err := types.CommitFromProto(&pb)
	if err != nil {
		return nil, err
	}
	block, parts, err := decodeBlock(fields[1], commit.BlockID)
	if err != nil {
		return nil, err
	}
	if epochIn(block.AppHash) > c.latest().epoch {
		return nil, errUnknownPeriod
	}
	if block.Height > maxHeight || !bytes.Equal(block.AppHash, appHash(c.after(block.Height-1).epoch)) {
		return nil, errMalformed
	}
	if err := c.verifyCommit(commit.BlockID, block.Height, commit); err != nil {
		return nil, err
	}
	return newDecided(block, parts, commit), nil
}
