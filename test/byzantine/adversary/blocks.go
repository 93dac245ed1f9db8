package adversary

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// fullBlock is the most entries that peers take in a block, beside its maker's signature.
const fullBlock = 2047

// hurry makes an idle log decide block after block, so that this node's turn to propose comes often.
// It answers each of its own precommits with a prevote for the next height, which wakes the peers.
func (l *adversary) hurry(while func() bool) {
	var chain atomic.Pointer[string]
	var hurried atomic.Int64
	address := cmted25519.PubKey(l.Keys.Vote.Public().(ed25519.PublicKey)).Address()
	l.hearing = append(l.hearing, func(m message) bool {
		if chain.Load() == nil {
			if p := proposalIn(m); p != nil {
				chain.Store(&p.block.Header.ChainID)
			}
		}
		return true
	})
	l.sending = append(l.sending, func(m message) []message {
		for _, field := range fieldsOf(m, kindVotes) {
			var v cmtproto.Vote
			own := v.Unmarshal(field) == nil && v.Type == cmtproto.PrecommitType && bytes.Equal(v.ValidatorAddress, address)
			if !own || chain.Load() == nil || !while() || hurried.Swap(v.Height) == v.Height {
				continue
			}
			next := cmtproto.Vote{
				Type: cmtproto.PrevoteType, Height: v.Height + 1, Timestamp: time.UnixMilli(v.Height + 1).UTC(),
				ValidatorAddress: address, ValidatorIndex: v.ValidatorIndex,
			}
			next.Signature = ed25519.Sign(l.Keys.Vote.(ed25519.PrivateKey), types.VoteSignBytes(*chain.Load(), &next))
			body := frame(kindVotes, must(next.Marshal()))
			if ownTurn := v.Height%int64(l.group.Size()) == int64(v.ValidatorIndex); ownTurn {
				go l.handlers[replica.TopicLog](int(m.peer), body)
			} else {
				l.tell("hurry", replica.TopicLog, body, l.group)
			}
		}
		return []message{m}
	})
}

// litter proposes 200 MB that can have no effect. It takes turns with random bytes dressed as rows,
// members' entries full of old genuine rows, old genuine entries of every kind, and unsigned ballots.
func litter(l *adversary) {
	const totalBytes, blockBytes, entryBytes = 200 << 20, 2700 << 10, 900 << 10
	old := l.oldEntries()
	randomRow := func() []byte {
		row := make([]byte, entryBytes)
		rand.Read(row)
		return machine.Entry{Items: [][]byte{row}}.Encode()
	}
	oldRows := func() []byte {
		var rows [][]byte
		room := entryBytes
		for _, data := range old.pick(machine.MaxRows) {
			if e, _ := machine.ParseEntry(data); e.Claim.Kind == 0 && len(e.Items) > 0 && len(e.Items[0]) <= room {
				rows = append(rows, e.Items[0])
				room -= len(e.Items[0])
			}
		}
		if rows == nil {
			return randomRow()
		}
		return machine.Entry{Items: rows}.Encode()
	}
	oldEntry := func() []byte { return slices.Concat(old.pick(1)...) }
	unsignedBallot := func() []byte {
		motion := protocol.Motion{Lapses: time.Now().Add(time.Hour).UnixMilli(), Note: rand.Text()}
		motion.Changes = slices.Repeat([]protocol.Change{protocol.Suspend{Member: l.net.MemberName(0)}}, protocol.MaxChanges)
		return machine.BallotEntry(protocol.Ballot{Motion: motion}).Encode()
	}
	kinds := []func() []byte{randomRow, oldRows, randomRow, oldEntry, randomRow, unsignedBallot}

	var left atomic.Int64
	left.Store(totalBytes)
	turn := 0
	l.hurry(func() bool { return left.Load() > 0 })
	l.propose("litter", everyone, func(honest [][]byte) [][]byte {
		if left.Load() <= 0 {
			return honest
		}
		turn++
		entries := slices.Clone(honest)
		room := blockBytes + 64<<10 - len(slices.Concat(honest...))
		// Making a block must not take so long that its round is over.
		for began := time.Now(); len(entries) < fullBlock && time.Since(began) < 20*time.Millisecond; {
			entry := kinds[turn%len(kinds)]()
			room -= len(entry) + 8
			if room < 0 {
				break
			}
			entries = append(entries, entry)
			left.Add(-int64(len(entry)))
		}
		if left.Load() <= 0 {
			l.told("littered")
		}
		return entries
	})
}

// echo fills blocks with copies of one entry, once there is one, until the group has decided three of them.
func (l *adversary) echo(entry *atomic.Pointer[[]byte]) {
	going := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return entry.Load() != nil && l.counts["echoed"] == 0
	}
	var echoes sync.Map // the hashes of the blocks with the copies
	var decided atomic.Int64
	l.hurry(going)
	l.propose("echo", everyone, func(honest [][]byte) [][]byte {
		if !going() {
			return honest
		}
		return slices.Repeat([][]byte{*entry.Load()}, fullBlock)
	})
	// This hook comes after the one that fills the block, and so sees the copies.
	l.sending = append(l.sending, func(m message) []message {
		if p := l.ownProposal(m); p != nil && len(p.entries()) == fullBlock {
			echoes.Store(string(p.header.BlockID.Hash), nil)
		}
		return []message{m}
	})
	l.hearing = append(l.hearing, func(m message) bool {
		if p := proposalIn(m); p != nil {
			if _, builtOn := echoes.LoadAndDelete(string(p.block.Header.LastBlockId.Hash)); builtOn && decided.Add(1) == 3 {
				l.told("echoed")
			}
		}
		return true
	})
}

// echoLongEntry waits until an entry has been too long for the log, and then repeats it.
func echoLongEntry(l *adversary) {
	var long atomic.Pointer[[]byte]
	watch := func(m message) bool {
		if p := proposalIn(m); p != nil && long.Load() == nil {
			for _, entry := range p.entries() {
				if e, _ := machine.ParseEntry(entry); e.Stored != nil {
					long.Store(&entry)
				}
			}
		}
		return true
	}
	l.hearing = append(l.hearing, watch)
	l.sending = append(l.sending, func(m message) []message {
		watch(m)
		return []message{m}
	})
	l.echo(&long)
}

// storeRepeats returns a function that makes a full batch of rows that honest authorities have already sent,
// and asks the others to store it. That returns the entry which orders the batch, if a quorum vouches for it in time.
func (l *adversary) storeRepeats() func(timeout time.Duration) (entry []byte, stored bool) {
	trueBatches := l.trueBatches()
	shares := make(chan protocol.Attestation, 1024)
	l.hearing = append(l.hearing, func(m message) bool {
		if e := shareIn(m); len(e.Shares) == 1 && e.Claim.Kind == protocol.BatchStored {
			select {
			case shares <- e.Attestation:
			default:
			}
		}
		return true
	})
	nonce := uint64(0)
	return func(timeout time.Duration) ([]byte, bool) {
		var rows []intake.Row
		for ; len(rows) < intake.MaxBatch; time.Sleep(time.Millisecond) {
			for _, b := range trueBatches.pick(256) {
				if b.Shard == 0 {
					rows = append(rows, b.Rows...)
				}
			}
		}
		nonce++
		b := intake.Batch{Header: intake.Header{Origin: l.ID.Index(), Nonce: nonce, Cycle: l.net.Due(time.Now()) + 1}, Rows: rows[:intake.MaxBatch]}
		data := b.Encode()
		stored := protocol.Attestation{Claim: intake.StoredClaim(0, b.Cycle, sha256.Sum256(data))}
		l.tell("repeated-rows", replica.TopicBatch, data, protocol.Council)
		for deadline := time.After(timeout); len(stored.Shares) < protocol.Council.Quorum(); {
			select {
			case share := <-shares:
				if share.Claim == stored.Claim && !slices.Contains(stored.Shares, share.Shares[0]) {
					stored.Shares = append(stored.Shares, share.Shares[0])
				}
			case <-deadline:
				return nil, false
			}
		}
		slices.SortFunc(stored.Shares, func(a, b protocol.SignatureShare) int { return int(a.Signer) - int(b.Signer) })
		return machine.Entry{Attestation: stored}.Encode(), true
	}
}

// echoBatch has one full batch stored, and then repeats the entry that orders it.
func echoBatch(l *adversary) {
	store := l.storeRepeats()
	var batch atomic.Pointer[[]byte]
	l.tasks = append(l.tasks, func() {
		for batch.Load() == nil {
			if entry, stored := store(20 * time.Second); stored {
				batch.Store(&entry)
			}
		}
	})
	l.echo(&batch)
}

// repeatRows has batch after batch of old rows stored and ordered, for as long as the others vouch for them.
func repeatRows(l *adversary) {
	store := l.storeRepeats()
	l.tasks = append(l.tasks, func() {
		for {
			if entry, stored := store(time.Minute); stored {
				l.tell("repeated-rows-stored", replica.TopicLog, frame(kindEntries, entry), protocol.Council)
			}
		}
	})
}
