package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvane.example/korvane/internal/tools/gateway/store"
)

func TestFreezeGateway(t *testing.T) {
	dir := filepath.Join(os.Getenv("FREEZE_INTO"), "gateway")
	s, err := store.Create(filepath.Join(dir, "folder"))
	must(t, err)
	_, err = store.Update(t.Context(), s, func(tx *store.Tx) bool {
		tx.SetCaller(store.Caller{Name: "office", Rights: []string{"read", "instruct"}, Token: []byte("token")})
		tx.SetDailySums(store.Sums{Cash: 100, Face: 200})
		for i, outcome := range []string{store.AwaitingApproval, store.Withheld, store.Unknown, "saved"} {
			e := store.Entry{Reference: fmt.Sprint("R", i), Body: []byte("body"), Caller: "office", At: time.Now(), Basis: 7, Hold: i == 1, Outcome: outcome}
			tx.Add(&e, []byte{byte(i)})
			tx.LogAdded(&e, outcome)
		}
		return true
	})
	must(t, err)
	text, err := json.Marshal(gatewayContents(t, s))
	must(t, err)
	must(t, s.Close())
	must(t, os.WriteFile(filepath.Join(dir, "contents.json"), text, 0o600))
}
