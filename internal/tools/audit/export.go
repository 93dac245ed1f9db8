package audit

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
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
	if folder, err := daily.List(dir); err == nil && folder.Daily() {
		return errDailyFolder(dir)
	}
	fill := func(staging string) error { return exportParts(ctx, c, staging, parts, nil, timeout, out) }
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
	return disk.ReplaceFiles(dir, func(staging string) error {
		return exportParts(ctx, c, staging, AllParts(genesisFile), nil, timeout, out)
	})
}

func errDailyFolder(dir string) error {
	return fmt.Errorf("%s is exported a day at a time: give --daily, or name another folder", dir)
}

// ExportNew adds to a folder what the parts have gained since its last export, all or none, as [client.Handle.ExportNew] does.
// It returns the names of the files that it has written.
func ExportNew(ctx context.Context, c *client.Client, to client.Addition, parts []Part, timeout time.Duration, out io.Writer) (files []string, _ error) {
	err := disk.ReplaceFiles(to.To, func(staging string) error {
		if err := exportParts(ctx, c, staging, parts, &to, timeout, out); err != nil {
			return err
		}
		written, err := os.ReadDir(staging)
		for _, file := range written {
			files = append(files, file.Name())
		}
		return err
	})
	return files, err
}

// exportParts exports all of the parts, unless it is given an addition.
func exportParts(ctx context.Context, c *client.Client, dir string, parts []Part, addition *client.Addition, timeout time.Duration, out io.Writer) error {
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
		e := client.Export{Dir: dir, Shards: part.Shards, Timeout: timeout, Progress: func(more, done int64) {
			expected.Add(more)
			arrived.Add(done)
		}}
		if addition != nil {
			err = c.As(name, key).ExportNew(ctx, part.Group, e, *addition)
		} else {
			err = c.As(name, key).Export(ctx, part.Group, e)
		}
		if err != nil {
			return fmt.Errorf("exporting from the %s nodes with %s: %w", part.Group, part.KeyFile, err)
		}
	}
	return nil
}
