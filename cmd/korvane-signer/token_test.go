//go:build cgo && long

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/pkcs11"
)

func TestAKeyIsRefusedIfThePINCanWrapItOut(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	t.Setenv("SOFTHSM2_CONF", filepath.Join(dir, "conf"))
	must(os.Mkdir(filepath.Join(dir, "tokens"), 0o700))
	must(os.WriteFile(filepath.Join(dir, "conf"), []byte("directories.tokendir = "+dir+"/tokens\n"), 0o600))
	must(exec.Command("softhsm2-util", strings.Fields("--init-token --free --label bank --so-pin 2468 --pin 1357")...).Run())
	token, err := openToken("/usr/lib/softhsm/libsofthsm2.so", "bank", "own", "1357", true)
	must(err)
	handle, err := token.logIn()
	must(err)
	is := pkcs11.NewAttribute

	for name, c := range map[string]struct{ extractable, onlyTrusted, leaves bool }{
		"fixed":       {},
		"extractable": {extractable: true, leaves: true},
		"backed up":   {extractable: true, onlyTrusted: true},
	} {
		_, _, err := token.module.GenerateKeyPair(handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(ckmECEdwardsKeyPairGen, nil)},
			[]*pkcs11.Attribute{is(pkcs11.CKA_LABEL, name), is(pkcs11.CKA_EC_PARAMS, edwards25519)},
			[]*pkcs11.Attribute{
				is(pkcs11.CKA_LABEL, name), is(pkcs11.CKA_SIGN, true), is(pkcs11.CKA_SENSITIVE, true),
				is(pkcs11.CKA_EXTRACTABLE, c.extractable), is(pkcs11.CKA_WRAP_WITH_TRUSTED, c.onlyTrusted),
			})
		must(err)
		token.keyName = name
		if refusal := token.checkKept(handle); (refusal != nil) != c.leaves {
			t.Errorf("of the key that is %s, the signer says %v", name, refusal)
		}
	}
}
