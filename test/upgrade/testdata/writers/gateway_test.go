//go:build long

package upgrade

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// The gateway is killed, so part of its folder is still in SQLite's write-ahead log.
func TestFreezeGateway(t *testing.T) {
	o, local := openOfficeOn(t, harness.Korvane(t), protocol.Version, localnet.Options{})
	o.setUpGateway()
	kill := o.startGateway()
	o.instructEverything()
	memory, err := json.MarshalIndent(o.gatewayMemory(), "", " ")
	must(t, err)
	kill()
	for _, id := range localnet.All() {
		must(t, local.Kill(id))
	}
	dir := filepath.Join(os.Getenv("FREEZE_INTO"), "gateway")
	must(t, os.CopyFS(dir, os.DirFS(o.dir)))
	for _, pattern := range []string{"data", "node.log", "node.toml"} {
		paths, _ := filepath.Glob(filepath.Join(dir, "korvane-data", "*", pattern))
		for _, path := range paths {
			must(t, os.RemoveAll(path))
		}
	}
	must(t, os.WriteFile(filepath.Join(dir, "memory.json"), memory, 0o600))
}
