package config

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"path/filepath"

	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A WatchKey lets its holder read what one authority tells its operator, and do nothing else.
// It is derived from the node's own keys and cannot be turned back into them. So the node needs
// no setting to know it, and a web server that is broken into gives up no key that signs.
type WatchKey struct {
	Node protocol.NodeID
	seed [32]byte
}

// Watch returns the watch key of the node that has these keys.
func (k Keys) Watch(id protocol.NodeID) WatchKey {
	seed, _ := hkdf.Key(sha256.New, k.Link.Seed(), nil, "korvane watch key", 32) // only a greater length can fail
	return WatchKey{Node: id, seed: [32]byte(seed)}
}

// Signer returns the key itself.
func (k WatchKey) Signer() *edsig.PrivateKey { return edsig.NewKey(k.seed) }

// Write saves the key. It will not replace a file.
func (k WatchKey) Write(path string) error {
	return writeSecret(path, fmt.Sprintf("# Reads all members' business at one Korvane authority. Keep it secret.\nnode = %q\nwatch = \"%x\"\n", k.Node, k.seed))
}

// ReadWatchKey reads a file made by [WatchKey.Write].
func ReadWatchKey(path string) (key WatchKey, err error) {
	text, err := readSecret(path)
	if err != nil {
		return key, err
	}
	var file struct {
		Node  string `toml:"node"`
		Watch string `toml:"watch"`
	}
	if err = decode(text, &file); err == nil {
		key.Node, err = protocol.ParseNodeID(file.Node)
	}
	if seed, _ := hex.DecodeString(file.Watch); err != nil || copy(key.seed[:], seed) != len(key.seed) || key.Node.Group() != protocol.Council {
		return key, fmt.Errorf("%s is not an authority's watch key: make one with korvane console key", path)
	}
	return key, nil
}

// WatchKeysBeside returns the watch keys of the authorities whose folders lie beside a genesis
// file, as they do in a local cluster.
func WatchKeysBeside(genesis string) (keys []WatchKey) {
	for i := range protocol.Authorities {
		if own, err := ReadNodeKeys(filepath.Join(filepath.Dir(genesis), fmt.Sprint("authority-", i), "node.key")); err == nil {
			keys = append(keys, own.Watch(protocol.Council.Node(i)))
		}
	}
	return keys
}

// readSecret refuses a file that others could have read.
func readSecret(path string) ([]byte, error) {
	info, err := vfs.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o077 != 0 {
		return nil, fmt.Errorf("others have access to a private key: run chmod 600 %s", path)
	}
	return vfs.ReadFile(path)
}
