package audit

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
)

// A Part is what one group gives to an export, and who may ask for it.
type Part struct {
	deploy.Operator
	// KeyFile has the key of the authority's operator, or of the ledger's issuer.
	KeyFile string
	// Shards is as in [client.Export].
	Shards []int
}

// AllParts returns the three parts of a test network, whose keys all lie beside its genesis file.
func AllParts(genesisFile string) []Part {
	dir := filepath.Dir(genesisFile)
	parts := []Part{{KeyFile: filepath.Join(dir, "operators", "authority-0.key")}}
	for _, g := range protocol.Ledgers {
		parts = append(parts, Part{Operator: deploy.Operator{Group: g}, KeyFile: filepath.Join(dir, "issuers", g.String()+".key")})
	}
	return parts
}

// Files lists the files that an export of these parts writes.
func Files(net *protocol.Network, parts []Part) (files []string) {
	for _, part := range parts {
		files = append(files, auditlog.Files(net, part.Group, part.Shards)...)
	}
	return files
}

// Export saves the parts in a folder, all or none, in the order given. It shows its progress on out, which may be nil.
// Only a whole history replaces files, because the parts of two exports do not make a sound one. And it replaces only
// what it extends: otherwise those files may be the last record of what was final, and the error has a [NotExtendedError].
func Export(ctx context.Context, c *client.Client, dir string, parts []Part, timeout time.Duration, out io.Writer) error {
	fill := func(staging string) error { return exportParts(ctx, c, staging, parts, timeout, out) }
	if files := Files(c.Network(), parts); len(files) < len(allNames(c.Network())) {
		return disk.AddFiles(dir, files, fill)
	}
	return disk.ReplaceFiles(dir, func(staging string) error {
		if _, err := earlierEnds(c.Network(), dir); err != nil {
			return err // It need not take hours to find that the folder is another network's.
		}
		if err := fill(staging); err != nil {
			return err
		}
		return requireExtension(ctx, c.Network(), staging, dir)
	})
}

// ExportTrial saves the whole history of a network that was made for one run, in the place of any other.
func ExportTrial(ctx context.Context, c *client.Client, dir, genesisFile string, timeout time.Duration, out io.Writer) error {
	return disk.ReplaceFiles(dir, func(staging string) error { return exportParts(ctx, c, staging, AllParts(genesisFile), timeout, out) })
}

func exportParts(ctx context.Context, c *client.Client, dir string, parts []Part, timeout time.Duration, out io.Writer) error {
	return eachPart(c, dir, parts, timeout, out, func(h *client.Handle, g protocol.Group, e client.Export) error { return h.Export(ctx, g, e) })
}

// ExportDay adds to a history what the parts have gained by the latest day's end, as [client.Handle.ExportDay] does.
// It returns that day's folder, and whether anything was new.
func ExportDay(ctx context.Context, c *client.Client, dir string, parts []Part, fromBase bool, timeout time.Duration, out io.Writer) (day string, added bool, err error) {
	err = eachPart(c, dir, parts, timeout, out, func(h *client.Handle, g protocol.Group, e client.Export) error {
		folder, more, err := h.ExportDay(ctx, g, e, fromBase)
		day = max(day, folder)
		added = added || more
		return err
	})
	return day, added, err
}

func eachPart(c *client.Client, dir string, parts []Part, timeout time.Duration, out io.Writer, export func(*client.Handle, protocol.Group, client.Export) error) error {
	var expected, arrived atomic.Int64
	defer progress.Show(out, "Exporting audit records", func() (int64, int64) { return arrived.Load(), expected.Load() })()
	for _, part := range parts {
		key, err := config.ReadKey(part.KeyFile)
		if err != nil {
			return err
		}
		var name string
		if part.Group == protocol.Council {
			name = protocol.OperatorName(part.Authority)
		}
		if err := export(c.As(name, key), part.Group, client.Export{Dir: dir, Shards: part.Shards, Timeout: timeout, Progress: func(more, done int64) {
			expected.Add(more)
			arrived.Add(done)
		}}); err != nil {
			return fmt.Errorf("exporting from the %s nodes with %s: %w", part.Group, part.KeyFile, err)
		}
	}
	return nil
}
