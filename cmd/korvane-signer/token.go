//go:build cgo

package main

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/miekg/pkcs11"

	"korvane.example/korvane/internal/base/keyagent"
)

// These are from version 3 of PKCS#11, which the library does not name.
const (
	ckkECEdwards           = 0x40
	ckmECEdwardsKeyPairGen = 0x1055
	ckmEdDSA               = 0x1057
)

// edwards25519 is the curve's object identifier, 1.3.101.112, in DER.
var edwards25519 = []byte{6, 3, 43, 101, 112}

// A token is a [crypto.Signer] for one key in a PKCS#11 token.
type token struct {
	module         *pkcs11.Ctx
	label, keyName string
	public         ed25519.PublicKey
	// sessions has one place for each signature that may be under way. A nil one is yet to be opened.
	sessions chan *session

	// loaded is held for writing while the module starts again. That ends all sessions, and starts counts how often.
	loaded sync.RWMutex
	starts int

	mu  sync.Mutex
	pin string
	// wrongPIN keeps the token's refusal, since a few more tries would lock it.
	wrongPIN error
}

type session struct {
	handle pkcs11.SessionHandle
	key    pkcs11.ObjectHandle
	start  int
}

// openToken finds a key. If asked to, it makes one where there is none.
func openToken(module, label, keyName, pin string, generate bool) (*token, error) {
	t := &token{module: pkcs11.New(module), label: label, keyName: keyName, pin: pin, sessions: make(chan *session, keyagent.Calls)}
	if t.module == nil {
		return nil, fmt.Errorf("%s cannot be loaded as a PKCS#11 module", module)
	}
	if err := t.module.Initialize(); err != nil {
		return nil, fmt.Errorf("%s: %w", module, err)
	}
	for range cap(t.sessions) {
		t.sessions <- nil
	}
	handle, err := t.logIn()
	if err != nil {
		return nil, err
	}
	if _, err := t.find(handle, pkcs11.CKO_PRIVATE_KEY); generate && errors.Is(err, errNoKey) {
		if err := t.generate(handle); err != nil {
			return nil, fmt.Errorf("the token %q did not make an Ed25519 key: %w", label, err)
		}
	} else if err != nil {
		return nil, err
	}
	t.public, err = t.readPublic(handle)
	if err != nil {
		return nil, err
	}
	return t, t.checkKey(handle)
}

// checkKept refuses a key that anybody with the PIN can read, or can wrap with a key of their own. Only the security officer can make a key trusted.
func (t *token) checkKept(handle pkcs11.SessionHandle) error {
	key, err := t.find(handle, pkcs11.CKO_PRIVATE_KEY)
	if err != nil {
		return err
	}
	is := func(flag uint) (bool, error) {
		values, err := t.module.GetAttributeValue(handle, key, []*pkcs11.Attribute{pkcs11.NewAttribute(flag, nil)})
		return err == nil && bytes.ContainsFunc(values[0].Value, func(r rune) bool { return r != 0 }), err
	}
	if extractable, err := is(pkcs11.CKA_EXTRACTABLE); err != nil || !extractable {
		return err
	}
	sensitive, _ := is(pkcs11.CKA_SENSITIVE) // A token that lacks a flag does not have it set.
	onlyTrusted, _ := is(pkcs11.CKA_WRAP_WITH_TRUSTED)
	if sensitive && onlyTrusted {
		return nil
	}
	return fmt.Errorf("the key %q can be taken out of the token with the PIN: clear its CKA_EXTRACTABLE, or set both CKA_SENSITIVE and CKA_WRAP_WITH_TRUSTED", t.keyName)
}

// checkKey refuses a key that can leave the token, and two halves that share only their label.
func (t *token) checkKey(handle pkcs11.SessionHandle) error {
	if err := t.checkKept(handle); err != nil {
		return err
	}
	digest := make([]byte, crypto.SHA256.Size()) // Nothing is known to have this one.
	signature, err := t.Sign(nil, digest, nil)
	if err == nil && !ed25519.Verify(t.public, digest, signature) {
		return fmt.Errorf("the public and the private key with the label %q are no pair", t.keyName)
	}
	return err
}

// logIn opens a session. It looks for the token each time, because one that comes back may be in another slot.
func (t *token) logIn() (pkcs11.SessionHandle, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	slots, err := t.module.GetSlotList(true)
	if err := errors.Join(t.wrongPIN, err); err != nil {
		return 0, err
	}
	slots = slices.DeleteFunc(slots, func(slot uint) bool {
		info, err := t.module.GetTokenInfo(slot)
		return err != nil || info.Label != t.label
	})
	if len(slots) != 1 {
		return 0, fmt.Errorf("%d tokens have the label %q, and there must be one", len(slots), t.label)
	}
	untried := t.public == nil
	if info, err := t.module.GetTokenInfo(slots[0]); err == nil && untried && info.Flags&pkcs11.CKF_USER_PIN_FINAL_TRY != 0 {
		return 0, fmt.Errorf("one more wrong PIN would lock the token %q, so none was tried: log in once with the token's own tool", t.label)
	}
	handle, err := t.module.OpenSession(slots[0], pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION)
	if err != nil {
		return 0, err
	}
	err = t.module.Login(handle, pkcs11.CKU_USER, t.pin)
	if err == nil || errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)) {
		return handle, nil
	}
	err = fmt.Errorf("the token %q did not take the PIN: %w", t.label, err)
	if errors.Is(err, pkcs11.Error(pkcs11.CKR_PIN_INCORRECT)) {
		t.wrongPIN = err
	}
	return 0, errors.Join(err, t.module.CloseSession(handle))
}

var errNoKey = errors.New("there is none, and --generate would make it")

func (t *token) find(handle pkcs11.SessionHandle, class uint) (pkcs11.ObjectHandle, error) {
	if err := t.module.FindObjectsInit(handle, []*pkcs11.Attribute{
		pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_KEY_TYPE, ckkECEdwards), pkcs11.NewAttribute(pkcs11.CKA_LABEL, t.keyName),
	}); err != nil {
		return 0, err
	}
	found, _, err := t.module.FindObjects(handle, 2)
	err = errors.Join(err, t.module.FindObjectsFinal(handle))
	switch {
	case err != nil:
	case len(found) == 0:
		err = errNoKey
	case len(found) > 1:
		err = errors.New("there are several")
	default:
		return found[0], nil
	}
	return 0, fmt.Errorf("the Ed25519 key %q in the token %q: %w", t.keyName, t.label, err)
}

// generate makes a key that can never leave the token.
func (t *token) generate(handle pkcs11.SessionHandle) error {
	kept, named := pkcs11.NewAttribute(pkcs11.CKA_TOKEN, true), pkcs11.NewAttribute(pkcs11.CKA_LABEL, t.keyName)
	_, _, err := t.module.GenerateKeyPair(handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(ckmECEdwardsKeyPairGen, nil)},
		[]*pkcs11.Attribute{kept, named, pkcs11.NewAttribute(pkcs11.CKA_VERIFY, true), pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, edwards25519)},
		[]*pkcs11.Attribute{
			kept, named, pkcs11.NewAttribute(pkcs11.CKA_SIGN, true), pkcs11.NewAttribute(pkcs11.CKA_PRIVATE, true),
			pkcs11.NewAttribute(pkcs11.CKA_SENSITIVE, true), pkcs11.NewAttribute(pkcs11.CKA_EXTRACTABLE, false),
		})
	return err
}

func (t *token) readPublic(handle pkcs11.SessionHandle) (ed25519.PublicKey, error) {
	object, err := t.find(handle, pkcs11.CKO_PUBLIC_KEY)
	if err != nil {
		return nil, err
	}
	values, err := t.module.GetAttributeValue(handle, object, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
	if err != nil {
		return nil, err
	}
	point := values[0].Value
	if len(point) != ed25519.PublicKeySize { // Version 3.0 wraps it in DER, and 3.1 does not.
		point = bytes.TrimPrefix(point, []byte{4, ed25519.PublicKeySize})
	}
	if len(point) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the key %q is on another curve than Ed25519", t.keyName)
	}
	return point, nil
}

// Public implements crypto.Signer.
func (t *token) Public() crypto.PublicKey { return t.public }

// Sign signs a digest as a plain message. After a failure it starts the module again, since some look for their tokens only then.
func (t *token) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) (signature []byte, err error) {
	if len(digest) != crypto.SHA256.Size() {
		return nil, fmt.Errorf("a message of %d bytes is no digest", len(digest))
	}
	signature, start, err := t.sign(digest)
	if err != nil && t.restart(start) == nil {
		signature, _, err = t.sign(digest)
	}
	return signature, err
}

// restart does nothing if the module has been started again since a failure.
func (t *token) restart(failed int) error {
	t.loaded.Lock()
	defer t.loaded.Unlock()
	if t.starts != failed {
		return nil
	}
	t.starts++
	_ = t.module.Finalize() // It fails if the last start did.
	return t.module.Initialize()
}

// sign replaces a session that fails, since sessions end whenever the token is away.
func (t *token) sign(digest []byte) (signature []byte, start int, err error) {
	s := <-t.sessions
	defer func() { t.sessions <- s }()
	t.loaded.RLock()
	defer t.loaded.RUnlock()
	for range 2 {
		if s == nil || s.start != t.starts {
			s, err = t.newSession()
			if err != nil {
				return nil, t.starts, err
			}
		}
		err = t.module.SignInit(s.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(ckmEdDSA, nil)}, s.key)
		if err == nil {
			signature, err = t.module.Sign(s.handle, digest)
		}
		if err == nil {
			break
		}
		err = errors.Join(err, t.module.CloseSession(s.handle))
		s = nil
	}
	return signature, t.starts, err
}

func (t *token) newSession() (*session, error) {
	handle, err := t.logIn()
	if err != nil {
		return nil, err
	}
	key, err := t.find(handle, pkcs11.CKO_PRIVATE_KEY)
	if err != nil {
		return nil, errors.Join(err, t.module.CloseSession(handle))
	}
	return &session{handle: handle, key: key, start: t.starts}, nil
}
