package consensus

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

const (
	signerFile = "signer"
	slotSize   = 4096
	// The signer's file keeps all of this node's votes in so many rounds, which is
	// enough to pass two dead proposers with no sync of the WAL.
	keptRounds = 3
)

var errSignedBefore = errors.New("already signed at this step or a later one")

// The steps at which a node signs, in order.
const (
	stepProposal int32 = iota
	stepPrevote
	stepPrecommit
)

type position struct {
	Height int64
	Round  int32
	Step   int32
}

func positionOf(vote *types.Vote) position {
	if vote.Type == cmtproto.PrevoteType {
		return position{Height: vote.Height, Round: vote.Round, Step: stepPrevote}
	}
	return position{Height: vote.Height, Round: vote.Round, Step: stepPrecommit}
}

func (p position) after(q position) bool {
	return cmp.Or(cmp.Compare(p.Height, q.Height), cmp.Compare(p.Round, q.Round), cmp.Compare(p.Step, q.Step)) > 0
}

// signer never signs twice at one position. Its file has two slots that are written
// in turn, so a torn write leaves the state before it.
type signer struct {
	chain  *chain
	key    crypto.Signer
	public cmted25519.PubKey
	file   vfs.File
	slot   int64 // The one to write next.

	recalled bool // The WAL has been read, which may have had a later vote than the file.
	lost     bool // Both slots were damaged, which no torn write explains.
	last     position
	votes    []*types.Vote // The latest at last.Height, oldest first.
}

func openSigner(path string, c *chain, key crypto.Signer, log *slog.Logger) (*signer, error) {
	found, err := disk.ReadOrSalvage(path, log)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	s := &signer{chain: c, key: key, public: cmted25519.PubKey(key.Public().(ed25519.PublicKey))}
	data := make([]byte, 2*slotSize)
	copy(data, found)
	damaged := 0
	for slot := range int64(2) {
		written := data[slot*slotSize:][:slotSize]
		contents, whole := unseal(written)
		if !whole {
			if !bytes.Equal(written, zeros[:slotSize]) {
				damaged++
			}
			continue
		}
		// What is whole was written on purpose, and may be a vote that has been sent.
		last, votes, err := s.decode(contents)
		if err != nil {
			return nil, fmt.Errorf("%s holds a state that this program cannot read, so run the release that wrote it: %w", path, err)
		}
		if last.after(s.last) {
			s.last = last
			s.votes = votes
			s.slot = 1 - slot
		}
	}
	s.lost = damaged == 2
	if s.lost {
		log.Warn("the record of this node's last votes is damaged, so it counts as a node that has lost its disk", "file", path)
	}
	file, err := vfs.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s.file = file
	// This gives a new file its full size, and writes again what a crash or a failed sync left only in the page cache.
	if err := writeSynced(file, data, 0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *signer) decode(contents []byte) (last position, votes []*types.Vote, _ error) {
	n, err := binary.Decode(contents, binary.BigEndian, &last)
	if err != nil {
		return last, nil, err
	}
	if last.Height < 1 || last.Height > maxHeight || last.Round < 0 || last.Step < stepProposal || last.Step > stepPrecommit {
		return last, nil, errMalformed
	}
	fields, err := split(contents[n:])
	if err != nil {
		return last, nil, err
	}
	for _, field := range fields {
		vote, err := s.chain.decodeBallot([][]byte{field})
		if err != nil {
			return last, nil, err
		}
		votes = append(votes, vote...)
	}
	return last, votes, nil
}

// advance notes a signature, in memory only. A proposal has no vote.
func (s *signer) advance(to position, vote *types.Vote) {
	if to.Height != s.last.Height {
		s.votes = nil
	}
	s.last = to
	if vote != nil {
		s.votes = append(s.votes[max(0, len(s.votes)+1-2*keptRounds):], vote)
	}
}

// recall notes a vote found in the WAL, in case the signer's file lacks it.
func (s *signer) recall(vote *types.Vote) {
	if positionOf(vote).after(s.last) && s.signed(vote) {
		s.advance(positionOf(vote), vote)
	}
}

// signed reports whether a vote has this node's signature, in its own name or its predecessor's.
func (s *signer) signed(vote *types.Vote) bool {
	return s.public.VerifySignature(types.VoteSignBytes(s.chain.id, vote.ToProto()), vote.Signature)
}

// note writes the state, and leaves it to the next save to sync. That save takes the
// same slot, so the other stays whole meanwhile.
func (s *signer) note() error {
	state := must(binary.Append(nil, binary.BigEndian, s.last))
	_, err := s.file.WriteAt(seal(nil, state, encodeVotes(s.votes...)[1:]), s.slot*slotSize)
	return err
}

func (s *signer) save() error {
	if err := s.note(); err != nil {
		return err
	}
	s.slot = 1 - s.slot
	return syncData(s.file)
}

// holdsAllBefore reports whether the file has a vote for each earlier step of the
// height. If so, the WAL is not needed to get the group back here after a power cut.
func (s *signer) holdsAllBefore(at position) bool {
	earlier := int(2*at.Round + max(0, at.Step-stepPrevote))
	return earlier == 0 || at.Height == s.last.Height && at.Round < keptRounds && len(s.votes) == earlier
}

// mayBeLocked reports false only if the file has all of this node's votes from a height on, and none is a precommit for a block.
func (s *signer) mayBeLocked(height int64) bool {
	if !s.recalled || s.last.Height != height {
		return !s.recalled || s.last.Height > height
	}
	locks := func(v *types.Vote) bool { return v.Type == cmtproto.PrecommitType && !v.BlockID.IsZero() }
	return len(s.votes) == 2*keptRounds || slices.ContainsFunc(s.votes, locks)
}

// fillSkipped votes for no block at each step of a height that this node has passed without a vote, so that its group can follow it there.
// It needs a node that cannot be locked. Such a node would have cast those very votes if it had waited.
func (s *signer) fillSkipped(height int64) error {
	set := s.chain.at(height).set
	index, _ := set.GetByAddress(s.public.Address())
	if s.last.Height != height || s.last.Round >= keptRounds || index < 0 {
		return nil
	}
	var all []*types.Vote
	for round := range s.last.Round + 1 {
		for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
			vote := &types.Vote{Type: kind, Height: height, Round: round, Timestamp: voteTime(height), ValidatorIndex: index, ValidatorAddress: s.public.Address()}
			if i := slices.IndexFunc(s.votes, func(v *types.Vote) bool { return positionOf(v) == positionOf(vote) }); i >= 0 {
				all = append(all, s.votes[i])
			} else if s.last.after(positionOf(vote)) {
				signature, err := s.sign(types.VoteSignBytes(s.chain.id, vote.ToProto()))
				if err != nil {
					return err
				}
				vote.Signature = signature
				all = append(all, vote)
			}
		}
	}
	s.votes = all
	return s.save()
}

// signVote fills in the vote's time and signature. It is safe to send if that
// succeeds. syncWAL must put the signed vote in the WAL, from which recall can get it back.
func (s *signer) signVote(vote *types.Vote, syncWAL func() error) (err error) {
	at := positionOf(vote)
	vote.Timestamp = voteTime(vote.Height)
	if !at.after(s.last) {
		for _, signed := range s.votes {
			if positionOf(signed) == at && signed.BlockID.Equals(vote.BlockID) {
				vote.Signature = signed.Signature
				return nil
			}
		}
		return errSignedBefore
	}
	vote.Signature, err = s.sign(types.VoteSignBytes(s.chain.id, vote.ToProto()))
	if err != nil {
		return err
	}
	// A precommit for a block takes a lock, which only the WAL can bring back.
	locks, inTurn := at.Step == stepPrecommit && !vote.BlockID.IsZero(), s.holdsAllBefore(at)
	if locks || !inTurn {
		if err := syncWAL(); err != nil {
			return err
		}
	}
	s.advance(at, vote)
	if locks && inTurn {
		return s.note() // One sync has saved both the lock and the vote.
	}
	return s.save()
}

func (s *signer) signProposal(proposal *cmtproto.Proposal, syncWAL func() error) (err error) {
	at := position{Height: proposal.Height, Round: proposal.Round, Step: stepProposal}
	if !at.after(s.last) {
		return errSignedBefore
	}
	if !s.holdsAllBefore(at) {
		if err := syncWAL(); err != nil {
			return err
		}
	}
	proposal.Signature, err = s.sign(types.ProposalSignBytes(s.chain.id, proposal))
	if err != nil {
		return err
	}
	// The prevote that follows syncs this. A power cut in between can lead to a second
	// proposal, which costs a round at worst: safety rests on the votes alone.
	s.advance(at, nil)
	return s.note()
}

func (s *signer) sign(msg []byte) ([]byte, error) {
	return s.key.Sign(rand.Reader, msg, crypto.Hash(0))
}

func (s *signer) close() error { return s.file.Close() }
