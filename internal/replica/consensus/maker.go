package consensus

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
)

// CometBFT does not say who made a block. The proposer's address in its header is not checked
// against anything, and the proposer of the deciding round may only have repeated a block from an
// earlier one. So a block with entries ends with one more transaction: its maker's index, and that
// validator's signature on the entries. No honest node votes for a block without it.
const makerSize = 1 + ed25519.SignatureSize

// NoMaker is the maker of an empty block, and of one whose maker has since lost its seat.
const NoMaker = -1

func makerMessage(chainID string, height int64, entries [][]byte) []byte {
	sum := sha256.New()
	for _, entry := range entries {
		sum.Write(binary.BigEndian.AppendUint32(nil, uint32(len(entry))))
		sum.Write(entry)
	}
	return join([]byte("korvane/1/block-maker"), []byte(chainID), binary.BigEndian.AppendUint64(nil, uint64(height)), sum.Sum(nil))
}

// SignEntries returns the transactions of a block that holds these entries, made by the validator with this index and key.
func SignEntries(chainID string, height int64, maker int, key crypto.Signer, entries [][]byte) ([][]byte, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	signature, err := key.Sign(nil, makerMessage(chainID, height, entries), crypto.Hash(0))
	if err != nil {
		return nil, err
	}
	return append(entries[:len(entries):len(entries)], append([]byte{byte(maker)}, signature...)), nil
}

// EntriesOf undoes [SignEntries], and does not check the signature.
func EntriesOf(txs [][]byte) (entries [][]byte, maker int) {
	last := len(txs) - 1
	if last < 1 || len(txs[last]) != makerSize {
		return nil, NoMaker
	}
	return txs[:last:last], int(txs[last][0])
}

func newBlock(height int64, appHash []byte, txs [][]byte) Block {
	entries, maker := EntriesOf(txs)
	return Block{Height: uint64(height), Epoch: epochIn(appHash), Maker: maker, Entries: entries}
}

// acceptable reports whether an honest node may vote for a block. The answer is the same at every node.
func (l *Log) acceptable(height int64, txs [][]byte) bool {
	if len(txs) == 0 {
		return true
	}
	entries, maker := EntriesOf(txs)
	keys := l.chain.at(height).keys
	if maker == NoMaker || maker >= len(keys) {
		return false
	}
	// A block that begins with a handover is kept for ever, so it may hold nothing else.
	if len(entries) > 1 && l.endsEpoch(height, entries[0]) {
		return false
	}
	return ed25519.Verify(keys[maker], makerMessage(l.chain.id, height, entries), txs[len(entries)][1:])
}

// premature may differ from node to node, and so only chooses a prevote.
func (l *Log) premature(txs [][]byte) bool {
	return len(txs) > 0 && l.cfg.Premature != nil && l.cfg.Premature(txs[0])
}

// propose returns the entries of this node's block at a height, from the oldest in its pool.
func (l *Log) propose(height int64, room int) [][]byte {
	const framing = 8
	waiting := l.pool.oldest(room - makerSize - framing)
	waiting = waiting[:min(len(waiting), maxEntries-1)]
	epoch := l.chain.after(height - 1).epoch
	var entries, closing [][]byte
	for _, entry := range waiting {
		switch {
		case l.endsEpoch(height, entry):
			return [][]byte{entry}
		case l.cfg.SignedIn != nil && !l.cfg.SignedIn(epoch, entry):
			key, _, _ := l.cfg.Admit(entry)
			l.pool.discard(key, entry) // Its owner submits it again.
		case l.cfg.Closes != nil && l.cfg.Closes(entry):
			closing = append(closing, entry)
		default:
			entries = append(entries, entry)
		}
	}
	return append(entries, closing...)
}

// endsEpoch reports whether an entry is the next handover for the block at a height.
func (l *Log) endsEpoch(height int64, entry []byte) bool {
	if l.cfg.Handover == nil {
		return false
	}
	_, ok := l.cfg.Handover(l.chain.after(height-1).epoch+1, entry)
	return ok
}

// withPresentMaker clears the maker of a block if another key has its seat now. Nobody answers for an earlier holder.
func (l *Log) withPresentMaker(b Block) Block {
	if b.Maker == NoMaker || b.Maker >= l.chain.size || l.retired(l.chain.at(int64(b.Height)), b.Maker) {
		b.Maker = NoMaker
	}
	return b
}
