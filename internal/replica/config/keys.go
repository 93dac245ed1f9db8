package config

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"korvane.example/korvane/internal/base/keyagent"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// Keys are a node's private keys. [protocol.NodeInfo] says what each is for.
type Keys struct {
	// Attest and Vote sign what others rely on. A node only ever asks them to sign,
	// so either may be in a hardware module.
	Attest edsig.Signer
	Vote   crypto.Signer
	Link   ed25519.PrivateKey
}

// Info returns the entry in genesis of the node with these keys and addresses.
func (k Keys) Info(peerAddress, apiAddress string) protocol.NodeInfo {
	return protocol.NodeInfo{
		AttestKey:   k.Attest.Public(),
		VoteKey:     protocol.Key(k.Vote.Public().(ed25519.PublicKey)),
		LinkKey:     protocol.Key(k.Link.Public().(ed25519.PublicKey)),
		PeerAddress: peerAddress,
		APIAddress:  apiAddress,
	}
}

// NewSeed returns a fresh private key.
func NewSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

// WriteKey saves a member's or issuer's key. It will not replace a file.
func WriteKey(path string, seed [32]byte) error {
	return writeSecret(path, fmt.Sprintf("# A Korvane private key. Keep it secret.\n# Its public key is %x.\nseed = \"%x\"\n",
		edsig.NewKey(seed).Public(), seed))
}

// A signerFile stands for a key that a signer holds.
type signerFile struct {
	Public protocol.Key `toml:"public"`
	Socket string       `toml:"signer"`
}

// EnsureSignerKey writes the file that stands for a key which the signer on a socket holds, unless it is there.
func EnsureSignerKey(path string, public protocol.Key, socket string) error {
	wanted, found := signerFile{Public: public, Socket: socket}, signerFile{}
	if text, err := readSecret(path); err == nil && decode(text, &found) == nil && found == wanted {
		return nil
	}
	text, err := toml.Marshal(wanted)
	if err != nil {
		return err
	}
	return writeSecret(path, "# A Korvane key that a signer holds.\n"+string(text))
}

// ReadKey reads a file made by [WriteKey] or [EnsureSignerKey].
func ReadKey(path string) (edsig.Signer, error) {
	var held signerFile
	if text, err := readSecret(path); err == nil && decode(text, &held) == nil && held.Socket != "" && held.Public != (protocol.Key{}) {
		return keyagent.New(held.Socket, held.Public), nil
	}
	seeds, err := readSeeds(path, "seed")
	if err != nil {
		return nil, err
	}
	return edsig.NewKey([32]byte(seeds[0])), nil
}

// GenerateNodeKeys saves three fresh keys for a node. It will not replace a file.
func GenerateNodeKeys(path string) error {
	return writeSecret(path, fmt.Sprintf("# A Korvane node's private keys. Keep them secret.\nattest = \"%x\"\nvote = \"%x\"\nlink = \"%x\"\n",
		NewSeed(), NewSeed(), NewSeed()))
}

// ReadNodeKeys reads a file made by [GenerateNodeKeys].
func ReadNodeKeys(path string) (Keys, error) {
	seeds, err := readSeeds(path, "attest", "vote", "link")
	if err != nil {
		return Keys{}, err
	}
	return Keys{Attest: edsig.NewKey([32]byte(seeds[0])), Vote: ed25519.NewKeyFromSeed(seeds[1]), Link: ed25519.NewKeyFromSeed(seeds[2])}, nil
}

// EnsureKey returns the public half of the key in a file, which it makes if there is none.
func EnsureKey(path string) (protocol.Key, error) {
	if err := WriteKey(path, NewSeed()); err != nil && !errors.Is(err, fs.ErrExist) {
		return protocol.Key{}, err
	}
	key, err := ReadKey(path)
	if err != nil {
		return protocol.Key{}, err
	}
	return key.Public(), nil
}

// EnsureNodeKeys returns the keys in a node's file, which it makes if there is none.
func EnsureNodeKeys(path string) (Keys, error) {
	if err := GenerateNodeKeys(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return Keys{}, err
	}
	return ReadNodeKeys(path)
}

func writeSecret(path, text string) error {
	if _, err := vfs.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w, and a key is never overwritten", path, fs.ErrExist)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := disk.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return disk.WriteNew(path, []byte(text))
}

// readSeeds returns the named seeds from a file that holds those and no more.
func readSeeds(path string, names ...string) ([][]byte, error) {
	text, err := readSecret(path)
	if err != nil {
		return nil, err
	}
	wrong := fmt.Errorf("%s is not the right kind of key file: it must set %s, each to 64 hexadecimal digits", path, strings.Join(names, ", "))
	var values map[string]string
	if decode(text, &values) != nil || len(values) != len(names) {
		return nil, wrong
	}
	seeds := make([][]byte, len(names))
	for i, name := range names {
		seeds[i], err = hex.DecodeString(values[name])
		if err != nil || len(seeds[i]) != ed25519.SeedSize {
			return nil, wrong
		}
	}
	return seeds, nil
}
