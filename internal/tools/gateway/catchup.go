package gateway

import (
	"context"
	"errors"
	"slices"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A footing is how the folder stands to a seal that the council has had.
type footing struct {
	// has says that the seal is one of the folder's changes. Behind says that it is of this folder, and is not.
	has, behind, locked bool
	// note, unless it is nil, is what the folder has yet to record of that.
	note func()
}

// footingOn locks a folder that lacks a seal, if it cannot catch up. The lock lasts even if a recovery loses that seal.
//
// A recovered council may have lost the very seals that would show a copy to be behind. So the folder then goes on only under a gateway that
// saw it in step before the recovery, and knows of no other copy. Otherwise it is locked, and seals nothing that could shut out a later copy.
func (s *sealer) footingOn(tx *store.Tx, found client.SealedFolder, cannot bool) (f footing) {
	own, old := found.Folder == tx.FolderID(), tx.Lock()
	lock := store.Lock{Sealed: found.Latest, Dropped: !own, Recovery: s.recovery()}
	switch {
	case old != nil && !old.Doubted:
		return s.locking(tx, lock)
	case own && tx.HasChange(found.Latest):
		f.has = true
		s.learn(tx)
		if found.Latest.Number > tx.SealedChange().Number {
			f.note = func() { tx.SetSealed(found.Latest) }
		}
	case tx.MayReplace(found.Latest):
	case !own && tx.SealedChange().Number == 0:
		f.note = func() { tx.Succeed(found.Latest) }
	case own && !cannot:
		return footing{behind: true}
	default:
		return s.locking(tx, lock)
	}
	if lock.Recovery <= tx.Recovery() {
		return f
	}
	if tx.SealedChange().Number == 0 || s.witness.Load() && !s.shared.Load() {
		first := f.note
		f.note = func() {
			if first != nil {
				first()
			}
			tx.SetRecovery(lock.Recovery)
		}
		return f
	}
	lock.Doubted = true
	return s.locking(tx, lock)
}

// locking is the footing of a folder that must have a lock. One that it has already keeps its consent, unless the council has moved on.
func (s *sealer) locking(tx *store.Tx, lock store.Lock) footing {
	f := footing{locked: true}
	switch old := tx.Lock(); {
	case old == nil || old.Doubted != lock.Doubted:
		f.note = func() {
			tx.SetLock(lock)
			tx.Log(unasked.Name, "locked", "", describeLock(tx))
			s.log.Error("the gateway only serves reads: see korvane gateway unlock --help", "why", describeLock(tx))
		}
	case old.Sealed != lock.Sealed || old.Recovery < lock.Recovery:
		f.note = func() { tx.SetLock(lock) }
	}
	return f
}

func (s *sealer) stand(found client.SealedFolder, cannot bool) (footing, error) {
	f, err := store.View(s.life, s.store, func(tx *store.Tx) footing { return s.footingOn(tx, found, cannot) })
	if err != nil || f.note == nil {
		return f, err
	}
	return store.Update(s.life, s.store, func(tx *store.Tx) footing {
		f := s.footingOn(tx, found, cannot)
		if f.note != nil {
			f.note()
		}
		return f
	})
}

// heed brings the folder to where it may replace a seal that the council has had, or else locks it.
func (s *sealer) heed(found client.SealedFolder) error {
	f, err := s.stand(found, false)
	if err == nil && f.behind {
		err = s.follow(found.Latest)
		if cannot := errors.Is(err, store.ErrDiverged); cannot || err == nil {
			f, err = s.stand(found, true)
		}
	}
	if err == nil && !f.locked {
		s.witness.Store(true)
	}
	if err == nil && f.has {
		s.sealed.Store(found.Latest.Number)
		return nil
	}
	s.sealed.Store(0)
	if err == nil && f.locked {
		return errLocked
	}
	return err
}

// follow makes the changes that lead to a sealed one. It fails with [store.ErrDiverged] if they do not continue the folder, or have lapsed.
//
// A record names its parent, so pages come newest first. It keeps only where each began, and reads it again once the folder has come so far.
func (s *sealer) follow(latest protocol.FolderChange) error {
	s.following.Lock()
	defer s.following.Unlock()
	var partial [][]byte // of a change whose other records are still to come
	var reached *protocol.FolderChange
	for wanted := []protocol.FolderChange{latest}; len(wanted) > 0; {
		next := wanted[len(wanted)-1]
		lacking, joined, err := s.fetch(next, reached)
		if err != nil {
			return err
		}
		if joined != nil {
			wanted = append(wanted, *joined)
			continue
		}
		wanted = wanted[:len(wanted)-1]
		if lacking == nil {
			partial = nil
			reached = nil
			continue
		}
		if first, _, _ := protocol.ParseGatewayRecord(lacking[0]); reached == nil || first.Parent != *reached {
			partial = nil // Another process on the folder has come further.
		}
		partial, err = s.store.Follow(s.life, append(partial, lacking...))
		if err != nil {
			return err
		}
		reached = &next
	}
	return nil
}

// fetch returns the records up to a change that the folder lacks, oldest first. If a page does not go back so far, it returns the change before the page.
func (s *sealer) fetch(latest protocol.FolderChange, reached *protocol.FolderChange) (lacking [][]byte, before *protocol.FolderChange, _ error) {
	var has bool
	floor, err := store.View(s.life, s.store, func(tx *store.Tx) uint64 {
		has = tx.HasChange(latest)
		return tx.SealedChange().Number
	})
	if err != nil || has {
		return nil, nil, err
	}
	page := s.store.Proposed(latest)
	if page == nil && latest.Number > floor {
		page, err = ask(s.life, s, func(ctx context.Context) ([][]byte, error) { return s.notary.Records(ctx, latest, floor) })
		if len(page) > 0 {
			s.shared.Store(true)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	if len(page) == 0 {
		return nil, nil, store.ErrDiverged
	}
	var parent protocol.FolderChange
	joint, err := store.View(s.life, s.store, func(tx *store.Tx) int {
		return slices.IndexFunc(page, func(encoded []byte) bool {
			record, _, _ := protocol.ParseGatewayRecord(encoded) // It has been checked.
			parent = record.Parent
			return reached != nil && parent == *reached || tx.HasChange(parent)
		})
	})
	if err != nil || joint < 0 {
		return nil, &parent, err
	}
	slices.Reverse(page[:joint+1])
	return page[:joint+1], nil, nil
}
