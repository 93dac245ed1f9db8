package consensus

import (
	"crypto/sha256"
	"errors"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// Hash returns the hash of a block that is synced here, which vouches for all the blocks before it. It does not wait.
// A block that is no longer kept gives a [PrunedError]. After any other error it may come yet.
func (l *Log) Hash(height uint64) ([sha256.Size]byte, error) {
	b, err := l.store.load(height)
	if errors.Is(err, errDamaged) {
		l.reportDamage(height)
	}
	if errors.Is(err, errMissing) && height < l.keptFrom.Load() {
		err = PrunedError{Base: l.Status().Base}
	}
	if err != nil {
		return [sha256.Size]byte{}, err
	}
	var commit cmtproto.Commit
	fields, err := split(b.record)
	if err != nil || len(fields) != 2 || commit.Unmarshal(fields[0]) != nil || len(commit.BlockID.Hash) != sha256.Size {
		return [sha256.Size]byte{}, errDamaged
	}
	return [sha256.Size]byte(commit.BlockID.Hash), nil
}

// Forked reports whether a quorum has been seen to go on from another block than this node's last.
func (l *Log) Forked() bool { return l.fork.get() != nil }

// Abstain keeps this node from proposing and voting, or lets it again. It goes on fetching and serving blocks.
func (l *Log) Abstain(abstains bool) {
	l.abstains.Store(abstains)
	signal(l.nudge)
}
