package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

func TestAFolderKeepsItsFormat(t *testing.T) {
	label := func(format int) func(*config.Node) error {
		return func(c *config.Node) error {
			return writeSealed(filepath.Join(c.DataDir, ownerFile), fmt.Append(nil, ownerName(c), inFormat, format))
		}
	}
	remove := func(names ...string) func(*config.Node) error {
		return func(c *config.Node) (err error) {
			for _, name := range names {
				err = errors.Join(err, os.Remove(filepath.Join(c.DataDir, name)))
			}
			return err
		}
	}
	for name, test := range map[string]struct {
		version int
		change  func(*config.Node) error
		refusal string
	}{
		"before a switch":                 {1, remove(), ""},
		"after it":                        {2, remove(), ""},
		"as the first release leaves it":  {1, remove("format-19"), ""},
		"between the label and the mark":  {2, remove("format-20"), ""},
		"with no label":                   {1, remove(ownerFile), ""},
		"with no label after a switch":    {2, remove(ownerFile), ""},
		"with neither label nor mark":     {1, remove(ownerFile, "format-19"), "its format is not known"},
		"relabelled by the first release": {2, label(firstFormat), "an earlier release has run on it"},
		"of a later release":              {2, label(latestFormat + 1), "run the version that wrote it"},
		"of a later release, with no label": {2, func(c *config.Node) error {
			return errors.Join(remove(ownerFile)(c), os.Mkdir(filepath.Join(c.DataDir, fmt.Sprint(formatMark, latestFormat+1)), 0o700))
		}, "run the version that wrote it"},
	} {
		t.Run(name, func(t *testing.T) {
			c := &config.Node{DataDir: t.TempDir(), Network: &protocol.Network{Genesis: protocol.Genesis{Version: protocol.FirstVersion}}}
			log, path := slog.New(slog.DiscardHandler), filepath.Join(c.DataDir, ownerFile)
			f := must(lockDataFolder(c, log))
			if err := f.Raise(protocol.Version + 1); !errors.Is(err, protocol.ErrUnknownVersion) {
				t.Errorf("raising it too far gave %v", err)
			}
			must(0, errors.Join(f.Raise(test.version), f.Raise(1), os.MkdirAll(filepath.Join(c.DataDir, "blobs", "segments"), 0o700), f.Close(), test.change(c)))
			before, _ := os.ReadFile(path)

			f, err := lockDataFolder(c, log)
			after, _ := os.ReadFile(path)
			if test.refusal != "" {
				if err == nil || !strings.Contains(err.Error(), test.refusal) || string(after) != string(before) {
					t.Errorf("opening it gave %v, and the label went from %q to %q", err, before, after)
				}
				return
			}
			defer must(f, err).Close()
			want := fmt.Sprintf("authority/0 of genesis %x, in format %d", c.Network.ID, 18+test.version)
			if f.Version() != test.version || string(unseal(after)) != want || CheckOwner(c) != nil {
				t.Errorf("it is at version %d, with the label %q", f.Version(), after)
			}
		})
	}
}
