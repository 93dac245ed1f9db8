package upgrade

import (
	"path/filepath"
	"reflect"
	"testing"

	"korvane.example/korvane/internal/tools/gateway/store"
)

type gatewayFolder struct {
	Callers []store.Caller
	Sums    store.Sums
	Log     []store.Event
	Entries []store.Entry
}

// gatewayContents finds each entry by its reference, and so reads the index too.
func gatewayContents(t *testing.T, s *store.Store) gatewayFolder {
	all, err := store.View(t.Context(), s, func(tx *store.Tx) gatewayFolder {
		all := gatewayFolder{Callers: tx.Callers(), Sums: tx.DailySums(), Log: tx.Events(0, 100)}
		for i, event := range all.Log {
			all.Log[i].At = event.At.UTC()
			if e := tx.Entry(event.Reference); e != nil {
				e.At = e.At.UTC()
				all.Entries = append(all.Entries, *e)
			}
		}
		return all
	})
	must(t, err)
	return all
}

func TestOldGatewayFoldersHoldWhatTheyDid(t *testing.T) {
	eachRelease(t, "gateway", func(t *testing.T, dir string) {
		s, err := store.Open(filepath.Join(dir, "folder"))
		must(t, err)
		defer s.Close()
		if got, want := gatewayContents(t, s), read[gatewayFolder](t, dir, "contents.json"); len(got.Entries) == 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("the folder holds %+v, and held %+v", got, want)
		}
	})
}
