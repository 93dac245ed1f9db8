package replica

import (
	"sync"
	"sync/atomic"
)

// A restoreLock is a lock that a restore holds while it waits for peers. Its readers then wait on a channel, since
// the clock of a testing/synctest bubble stands still while anybody waits for a mutex.
type restoreLock struct {
	sync.RWMutex
	restored atomic.Pointer[chan struct{}] // nil unless a restore has the lock, or is about to
}

// lockForRestore is Lock for a long time. It returns its own Unlock.
func (l *restoreLock) lockForRestore() (unlock func()) {
	restored := make(chan struct{})
	l.restored.Store(&restored)
	l.Lock()
	return func() {
		l.restored.Store(nil)
		l.Unlock()
		close(restored)
	}
}

func (l *restoreLock) RLock() {
	if restored := l.restored.Load(); restored != nil {
		<-*restored
	}
	l.RWMutex.RLock()
}
