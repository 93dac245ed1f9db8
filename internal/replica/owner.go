package replica

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/vfs"
)

// ownerLabel is what the file "owner" says in a node's data folder.
func ownerLabel(c *config.Node) string {
	return fmt.Sprintf("%s of genesis %x, in format %d", c.ID, c.Network.ID, diskFormat)
}

// CheckOwner fails unless the data folder is one on which this node has run. It changes nothing.
// Whoever draws a conclusion from what the folder lacks must ask first, since it may be an empty mount point.
func CheckOwner(c *config.Node) error {
	found, err := vfs.ReadFile(filepath.Join(c.DataDir, "owner"))
	if err != nil {
		return fmt.Errorf("%s is not known to be the data folder of %s: %w", c.DataDir, c.ID, err)
	}
	label := []byte(ownerLabel(c))
	sum := sha256.Sum256(label)
	if !bytes.Equal(found, append(label, sum[:]...)) {
		return fmt.Errorf("%s is not known to be the data folder of %s: its label is damaged, or is of another node, genesis or format", c.DataDir, c.ID)
	}
	return nil
}
