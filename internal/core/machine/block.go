package machine

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// MaxStreamBlobBytes ends a stream for the rest of a block, once its entries have brought in so many bytes
// of blobs. The entry that crosses the line is taken whole, so an entry of any length gets through. The limit
// is part of the protocol, and is for each stream so that all state machines that read one are given the same.
//
// The number of entries is bounded by the log alone. A lower limit here would let a Byzantine
// proposer have a cut ordered to no effect, behind copies of old ones, and never be reported.
const MaxStreamBlobBytes = 32 << 20

// A Reader says which entries of the next block a state machine should be given.
type Reader interface {
	// Reads reports whether entries with such a claim concern the state machine. Members' entries have the
	// zero Slot. It may be called at any time.
	Reads(protocol.Slot) bool
	// Wants reports whether an entry that the state machine Reads could still have an effect,
	// if the next block gives it so many entries of the same stream first. It is asked before any
	// blob is fetched, and never during Apply. State machines that read the same stream must give the same answer.
	Wants(s protocol.Claim, earlier uint64) bool
}

// Streams is a [Reader] that wants every entry of the streams for which it returns true.
type Streams func(protocol.Slot) bool

// Reads implements Reader.
func (reads Streams) Reads(slot protocol.Slot) bool { return reads(slot) }

// Wants implements Reader.
func (Streams) Wants(protocol.Claim, uint64) bool { return true }

// Junk names a fault in a block that no honest proposer can commit, however late its news are.
// An entry that is merely stale is not junk: honest proposers order those now and then.
type Junk string

// The kinds of junk.
const (
	Malformed Junk = "an entry is malformed, or has no place in this log"
	Forged    Junk = "an entry lacks a quorum's signatures, or is not what they signed"
	Repeated  Junk = "an entry is in the block twice"
	BadRow    Junk = "a ledger transaction, a request or a mandate is malformed, or its member did not sign it"
	BadBallot Junk = "a ballot is not signed by its operator"
)

// Loaded is what one block brings to one state machine.
type Loaded struct {
	// Entries are the ones to give to Apply.
	Entries []Entry
	// Unwanted has the slots of the entries that were stale, early or over a limit. Some may be forged.
	Unwanted []protocol.Slot

	read      int // the bytes of the entries that concern the state machine, or nobody
	junk      Junk
	postponed []protocol.Hash
}

// An effect records what Apply made of an entry.
type effect struct {
	blobs     []protocol.Hash // that Load fetched for it
	key       protocol.Hash
	size      int // of the encoded entry
	ignored   bool
	postponed bool
	rows      [][]byte // of a members' entry: those that were taken
	junk      Junk
}

// Ignore tells the follower that the entry changed nothing, so that it stays out of the audit log.
func (e Entry) Ignore() {
	if e.effect != nil {
		e.effect.ignored = true
	}
}

// Postpone is Ignore for an entry that was not looked at, because of another in its block. It should be ordered again.
func (e Entry) Postpone() {
	if e.effect != nil {
		e.effect.ignored = true
		e.effect.postponed = true
	}
}

// Reject is Ignore for an entry that no honest node would have proposed.
func (e Entry) Reject(junk Junk) {
	if e.effect != nil {
		e.effect.ignored = true
		e.effect.junk = junk
	}
}

// Junk returns the first fault that Load or Apply found in the block, or nothing.
func (l *Loaded) Junk() Junk {
	for _, e := range l.Entries {
		if l.junk == "" && e.effect.junk != "" {
			return e.effect.junk
		}
	}
	return l.junk
}

// Postponed returns, after Apply, the keys that [Admit] gives to the entries that were passed over for no fault of their own.
func (l *Loaded) Postponed() []protocol.Hash {
	keys := slices.Clone(l.postponed)
	for _, e := range l.Entries {
		if e.effect.postponed {
			keys = append(keys, e.effect.key)
		}
	}
	return keys
}

// Taken returns, after Apply, the keys that [Admit] gives to the entries that had an effect.
func (l *Loaded) Taken() (keys []protocol.Hash) {
	for _, e := range l.Entries {
		if !e.effect.ignored {
			keys = append(keys, e.effect.key)
		}
	}
	return keys
}

// Effective returns, after Apply, the entries that had an effect and the blobs that those need.
// Each members' entry has only the rows that had one. A state machine that is given
// only these entries ends in the same state, and says the same.
func (l *Loaded) Effective() (entries []Entry, blobs []protocol.Hash) {
	for _, e := range l.Entries {
		if e.effect.ignored {
			continue
		}
		if e.effect.rows != nil {
			e.Items = e.effect.rows
		}
		entries = append(entries, e)
		blobs = append(blobs, e.effect.blobs...)
	}
	return entries, blobs
}

// Wasted returns, after Apply, how many bytes of the block were meant for this state machine, or for none, and had no effect.
func (l *Loaded) Wasted() int {
	wasted := l.read
	for _, e := range l.Entries {
		switch {
		case e.effect.ignored:
		case e.effect.rows != nil:
			for _, row := range e.effect.rows {
				wasted -= len(row)
			}
		default:
			wasted -= e.effect.size
		}
	}
	return wasted
}

// A streamBudget is how much of its limits one stream has used in a block.
type streamBudget struct {
	loaded    uint64
	blobBytes int
	ended     bool
}

func (b *streamBudget) spent() bool {
	return b.ended || b.blobBytes >= MaxStreamBlobBytes
}

// Load returns the entries of a block that a state machine wants and that are genuine, each with
// its items in place. It fetches the blobs of one entry at a time, never those of one entry twice,
// and only blobs that a quorum has said it holds. So a Byzantine proposer can neither
// make it wait for a blob that is not there, nor fill its memory with one that is.
//
// A forgery is costly to check, so the first ends its stream for the rest of the block.
//
// The epoch is the number of handovers that the log has ordered before this block, and
// the network must know its roster. The next counts only as the first entry of a block.
func Load(net *protocol.Network, g protocol.Group, epoch uint32, block [][]byte, reader Reader,
	fetch func(protocol.Hash) ([]byte, error)) (Loaded, error) {
	if epoch > net.Epoch() {
		return Loaded{}, protocol.ErrUnknownEpoch
	}
	var loaded Loaded
	found := func(junk Junk) {
		if loaded.junk == "" {
			loaded.junk = junk
		}
	}
	budgets := map[protocol.Slot]*streamBudget{}
	keys := map[protocol.Hash]bool{}
	fetched := map[protocol.Claim]bool{}
	for i, data := range block {
		e, err := ParseEntry(data)
		s := e.Claim
		if err != nil || !belongs(net, g, s.Slot) {
			found(Malformed)
			loaded.read += len(data)
			continue
		}
		if !reader.Reads(s.Slot) {
			if s.Kind == protocol.NewRoster && g.IsLedger() {
				loaded.read += len(data) // No state machine of a ledger reads these, and true ones are short and rare.
			}
			continue
		}
		loaded.read += len(data)
		key := e.key(data)
		if keys[key] {
			found(Repeated)
		}
		keys[key] = true

		stream := protocol.Slot{Kind: s.Kind, Stream: s.Stream}
		if budgets[stream] == nil {
			budgets[stream] = new(streamBudget)
		}
		budget := budgets[stream]
		misplaced := s.Kind == protocol.NewRoster && (i > 0 || s.Number != uint64(epoch)+1)
		if misplaced || budget.spent() {
			loaded.Unwanted = append(loaded.Unwanted, s.Slot)
			if misplaced {
				continue
			}
			loaded.postponed = append(loaded.postponed, key)
			if loaded.junk == "" && !e.genuine(net, g, epoch) { // Its proposer must not hide behind the limit.
				found(Forged)
			}
			continue
		}
		if !e.genuine(net, g, epoch) {
			found(Forged)
			budget.ended = true
			continue
		}
		if fetched[s] || !reader.Wants(s, budget.loaded) {
			loaded.Unwanted = append(loaded.Unwanted, s.Slot)
			continue
		}

		e.effect = &effect{key: key, size: len(data)}
		listed, err := e.fetchItems(func(hash protocol.Hash) ([]byte, error) {
			blob, err := fetch(hash)
			e.effect.blobs = append(e.effect.blobs, hash)
			budget.blobBytes += len(blob)
			return blob, err
		})
		if err != nil {
			return Loaded{}, err
		}
		if !listed {
			// A proposer does not read the blob, so it may have taken this entry from a peer in good faith.
			budget.ended = true
			continue
		}
		fetched[s] = len(e.effect.blobs) > 0
		budget.loaded++
		loaded.Entries = append(loaded.Entries, e)
	}
	return loaded, nil
}

// key is the same for entries that differ only in their signers. An honest proposer's pool holds one entry for each key.
func (e *Entry) key(encoded []byte) protocol.Hash {
	if e.Claim.Kind == 0 || e.Claim.Kind.MarksRows() {
		return sha256.Sum256(encoded)
	}
	if e.Stored != nil {
		return AttestedKey(e.Claim, e.Stored.Claim)
	}
	return AttestedKey(e.Claim)
}

// AttestedKey returns the key that [Admit] gives to an entry with these claims: its own, and then any that its items are stored.
func AttestedKey(claims ...protocol.Claim) protocol.Hash {
	var meaning []byte
	for _, claim := range claims {
		meaning = claim.Append(meaning)
	}
	return sha256.Sum256(meaning)
}

// fetchItems puts in place the items that are stored as blobs. It reports whether they are the ones that the claim lists.
func (e *Entry) fetchItems(fetch func(protocol.Hash) ([]byte, error)) (listed bool, err error) {
	switch {
	case e.Claim.Kind == protocol.BatchStored:
		batch, err := fetch(e.Claim.Root)
		e.Items = [][]byte{batch}
		return true, err
	case e.Stored != nil:
		blob, err := fetch(e.Stored.Claim.Root)
		manifests, _ := wire.Parse(blob, ReadManifests)
		listed := e.Claim
		if IsReplay(listed) {
			listed.Count = 1
		}
		if err != nil || !manifests.ListedBy(listed) {
			return false, err
		}
		e.Items, err = manifests.Items(fetch)
		return true, err
	}
	return true, nil
}

// Unwanted returns an error if [Load] would not give a reader all of these entries as its next block.
// The audit loads blocks ahead of their state machine, and so asks afterwards.
func Unwanted(reader Reader, entries []Entry) error {
	earlier := map[protocol.Slot]uint64{}
	for _, e := range entries {
		stream := protocol.Slot{Kind: e.Claim.Kind, Stream: e.Claim.Stream}
		if !reader.Wants(e.Claim, earlier[stream]) {
			return fmt.Errorf("%s is stale or out of turn", e.Claim.Slot)
		}
		earlier[stream]++
	}
	return nil
}

// Rows is how a state machine deals with the rows of members' entries in one block.
type Rows[T any] struct {
	Read func(*wire.Reader) T
	// Answered reports whether the row's id has been used.
	Answered func(*T) bool
	// Postponed reports whether the row must wait, because its signer has spent its quota. It then leaves no trace.
	Postponed func(*T) bool
	// Check says what is wrong with each row in itself.
	Check func([]T) []protocol.Reason
	// Take carries out a good row whose id has not been used. It must use up the id.
	Take func(*T)

	spoilt bool
}

// Apply takes the new rows of a members' entry, and notes which those were. A bad
// row is costly to check, so after an entry that has one the block's later entries are postponed.
func (r *Rows[T]) Apply(e Entry) {
	if r.spoilt {
		e.Postpone()
		return
	}
	var junk Junk
	var rows []T
	var items, taken [][]byte
	for _, item := range e.Items {
		row, err := wire.Parse(item, r.Read)
		if err != nil {
			junk = BadRow
		} else if !r.Answered(&row) && !r.Postponed(&row) { // Several nodes may submit the same row, and its signature need be checked only once.
			rows = append(rows, row)
			items = append(items, item)
		}
	}
	for i, reason := range r.Check(rows) {
		switch {
		case reason == protocol.KeyReplaced: // It was good when its proposer checked it.
			r.spoilt = true
		case reason != protocol.OK:
			r.spoilt = true
			junk = BadRow
		case !r.Answered(&rows[i]) && !r.Postponed(&rows[i]):
			r.Take(&rows[i])
			taken = append(taken, items[i])
		}
	}
	if e.effect != nil {
		e.effect.ignored = len(taken) == 0
		e.effect.rows = taken
		e.effect.junk = junk
	}
}
