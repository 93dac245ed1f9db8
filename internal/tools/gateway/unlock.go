package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/internal/tools/site"
	"korvane.example/korvane/protocol"
)

// An Unlocking is what one person's consent has done.
type Unlocking struct {
	// Done is false while a second person must agree.
	Done bool
	// Closed counts the instructions that were open.
	Closed uint64
	// Removed has all the callers but the two persons, since the folder may have forgotten that one was removed.
	Removed []store.Caller
}

// ErrNotLocked is returned for a folder that needs no unlocking.
var ErrNotLocked = errors.New("the folder is not locked; a gateway that runs on a restored folder locks it once it has heard from the council")

// DescribeLock says why a folder is locked.
func DescribeLock(ctx context.Context, s *store.Store) (string, error) {
	why, err := store.View(ctx, s, describeLock)
	if err == nil && why == "" {
		err = ErrNotLocked
	}
	return why, err
}

func describeLock(tx *store.Tx) string {
	switch l := tx.Lock(); {
	case l == nil:
		return ""
	case l.Doubted:
		return "The council has been recovered, and may have lost the seals of a later copy of this folder. If there is none, unlock it with --latest."
	case l.Dropped:
		return fmt.Sprintf("The network has dropped this folder's seal, since %d other folders of the firm have been used after it.", protocol.MaxSealedFolders)
	default:
		return fmt.Sprintf("The network has sealed change %d of this folder, which this copy lacks.", l.Sealed.Number)
	}
}

// Unlock records that a person who may approve wants a locked folder to act again. The second such person's call unlocks it.
// A consent lapses if another copy of the folder acts meanwhile.
func Unlock(ctx context.Context, s *store.Store, name, password string, now time.Time) (Unlocking, error) {
	return consent(ctx, s, name, password, false, now)
}

// UnlockLatest is [Unlock] for a folder that is locked only for a recovery of the council. Both persons vouch that no copy
// of it knows more, so it gives up nothing.
func UnlockLatest(ctx context.Context, s *store.Store, name, password string, now time.Time) (Unlocking, error) {
	return consent(ctx, s, name, password, true, now)
}

func consent(ctx context.Context, s *store.Store, name, password string, vouches bool, now time.Time) (Unlocking, error) {
	all, err := store.View(ctx, s, (*store.Tx).Callers)
	if err != nil {
		return Unlocking{}, err
	}
	i := slices.IndexFunc(all, func(c store.Caller) bool { return c.Name == name && mayUnlock(c) })
	if i < 0 || !(site.Users{name: all[i].Password}).Check(name, password) {
		return Unlocking{}, fmt.Errorf("%.64q is no person who may approve, or the password is wrong", name)
	}
	var done Unlocking
	fault, err := store.Update(ctx, s, func(tx *store.Tx) error {
		l := tx.Lock()
		switch {
		case l == nil:
			return ErrNotLocked
		case !tx.Stands(&all[i]):
			return errors.New("the person was removed or replaced meanwhile")
		case vouches && !l.Doubted:
			return errors.New("this is not the latest copy of the folder. " + describeLock(tx))
		case strings.EqualFold(l.Consent, name), l.Vouches != vouches, !slices.ContainsFunc(tx.Callers(), func(c store.Caller) bool { return c.Name == l.Consent && mayUnlock(c) }):
			l.Consent = name
			l.Vouches = vouches
			tx.SetLock(*l)
			tx.Log(name, "agreed-to-unlock", "", "")
		case vouches:
			done.Done = true
			tx.SetRecovery(l.Recovery)
			tx.Log(name, "unlocked", "", fmt.Sprintf("with %s, as the latest copy", l.Consent))
		default:
			done = unlock(tx, *l, name, now)
		}
		return nil
	})
	if err != nil {
		return Unlocking{}, err
	}
	return done, fault
}

func mayUnlock(c store.Caller) bool { return len(c.Password) > 0 && slices.Contains(c.Rights, Approve) }

// unlock gives up all that the folder may be wrong about: what is open, who may call, and what is left of the day's sums.
func unlock(tx *store.Tx, l store.Lock, second string, now time.Time) Unlocking {
	done := Unlocking{Done: true, Closed: tx.Unlock(l, encode(closedResult()))}
	for _, c := range tx.Callers() {
		if c.Name != l.Consent && c.Name != second {
			tx.SetCaller(store.Caller{Name: c.Name})
			done.Removed = append(done.Removed, c)
		}
	}
	tx.StopCredit()
	limit, used := tx.DailySums(), tx.Used(now)
	tx.SetUsed(now, store.Sums{Cash: max(used.Cash, limit.Cash), Face: max(used.Face, limit.Face)})
	tx.Log(second, "unlocked", "", fmt.Sprintf("with %s; %d instructions closed, %d callers removed", l.Consent, done.Closed, len(done.Removed)))
	return done
}

func closedResult() *gw.Result {
	return result(store.Closed, folderRestored,
		"The gateway's folder has been restored since, so it may or may not have acted, and it is not sent again. Find it, and cancel it or give a new instruction.")
}

// isClosed reports whether an entry that precedes an unlock would have to be signed again to be answered. One that a new cancellation has stopped would not.
func (n *names) isClosed(o *order) bool {
	e := &o.entry
	return (e.Outcome == signed || o.asksAgain() || n.mayBeLost(o)) && n.PrecedesUnlock(e)
}
