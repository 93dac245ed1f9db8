package consensus

import (
	"crypto/sha256"
	"errors"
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
	hash, ok := hashIn(b.record)
	if !ok {
		return hash, errDamaged
	}
	return hash, nil
}

// Forked reports whether a quorum has been seen to go on from another block than this node's last.
func (l *Log) Forked() bool { return l.fork.get() != nil }

// Abstain keeps this node from proposing and voting, or lets it again. It goes on fetching and serving blocks.
func (l *Log) Abstain(abstains bool) {
	l.abstains.Store(abstains)
	signal(l.nudge)
}
