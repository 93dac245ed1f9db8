package consensus

import (
	"crypto/sha256"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A Link is a block with its place in the chain, so that a signed head proves the entries of all the blocks before it.
type Link struct {
	Block
	Hash, Parent [sha256.Size]byte
}

// Encoded returns a block that is synced here, for [ParseLink]. It does not wait.
func (l *Log) Encoded(height uint64) ([]byte, error) {
	b, err := l.store.load(height)
	if err != nil {
		return nil, err
	}
	fields, err := split(b.record)
	if err != nil || len(fields) != 2 {
		return nil, errDamaged
	}
	return fields[1], nil
}

// ParseLink undoes [Log.Encoded]. It works the hash out from the contents.
func ParseLink(data []byte) (link Link, _ error) {
	var pb cmtproto.Block
	if len(data) > maxBlock || !listsAreShort(data) || pb.Unmarshal(data) != nil {
		return link, errMalformed
	}
	block, err := types.BlockFromProto(&pb)
	if err != nil {
		return link, err
	}
	link.Block = newBlock(block.Height, block.AppHash, pb.Data.Txs)
	copy(link.Hash[:], block.Hash())
	copy(link.Parent[:], block.LastBlockID.Hash)
	return link, nil
}
