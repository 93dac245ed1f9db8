package iso20022

import (
	_ "embed"
	"encoding/hex"
	"errors"
	"strings"
	"testing"
)

var (
	//go:embed testdata/cancel.xml
	cancelSample string
	//go:embed testdata/hold.xml
	holdSample string
)

func TestAChangeNamesItsInstruction(t *testing.T) {
	for message, want := range map[string]struct {
		change    Change
		reference string
	}{
		cancelSample: {Change{Kind: CancellationRequest, Target: "OUR-1", Movement: "RECE", Payment: "APMT"}, "sese.020:OUR-1"},
		holdSample:   {Change{Kind: ModificationRequest, Target: "OUR-1", Hold: true}, "sese.030:CHANGE-1"},
		strings.Replace(holdSample, "<Ind>true", "<Ind>false", 1): {Change{Kind: ModificationRequest, Target: "OUR-1"}, "sese.030:CHANGE-1"},
	} {
		if got, err := reader.Read([]byte(message)); err != nil || got.Change != want.change || got.Reference() != want.reference {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
	}
}

func TestAChangeThatCannotBeHonouredIsRefusedWithItsPath(t *testing.T) {
	bare := holdSample[strings.Index(holdSample, "<Document"):strings.Index(holdSample, "</Message>")]
	for _, c := range []struct{ message, old, new, path string }{
		{cancelSample, "OUR-1", "NONREF", "SctiesSttlmTxId/TxId"},
		{cancelSample, "70010000", "70010001", "SfkpgAcct/Id"},
		{cancelSample, "SctiesSttlmTxId", "OthrTxId", "AcctOwnrTxId/SctiesSttlmTxId"},
		{cancelSample, "</SfkpgAcct>", "</SfkpgAcct><FxCxl><Ind>true</Ind></FxCxl>", "FxCxl/Ind"},
		{bare, "", "", "SctiesSttlmCondsModReq"},
		{holdSample, "PTYH", "CSDH", "HldInd/Rsn/Cd/Cd"},
		{holdSample, "</Ref>", "</Ref><Prty><Nmrc>0003</Nmrc></Prty>", "Prty/Nmrc"},
		{holdSample, "AcctOwnrTxId", "MktInfrstrctrTxId", "Ref/AcctOwnrTxId"},
		{holdSample, "</ReqDtls>", "</ReqDtls><ReqDtls><Ref><AcctOwnrTxId>OUR-2</AcctOwnrTxId></Ref></ReqDtls>", "ReqDtls/Ref/AcctOwnrTxId"},
		{holdSample, "ReqDtls", "Other", "ReqDtls"},
		{holdSample, "SctiesSttlmCondsModReq", "Other", "SctiesSttlmCondsModReq"},
		{cancelSample, "SctiesTxCxlReq", "Other", "SctiesTxCxlReq"},
	} {
		got, err := reader.Read([]byte(strings.ReplaceAll(c.message, c.old, c.new)))
		if refusal, refused := errors.AsType[*Refusal](err); !refused || !strings.HasSuffix(refusal.Path, c.path) || got.Change.Kind == "" {
			t.Errorf("with %s in place of %s: %v", c.new, c.old, err)
		}
	}
}

func fingerprintOf(message string) string {
	read, _ := reader.Read([]byte(message))
	return hex.EncodeToString(read.Fingerprint)
}

// Folders remember refused messages by their fingerprints.
func TestFingerprintsAreThoseOfEarlierReleases(t *testing.T) {
	for message, want := range map[string]string{
		sample: "0a0214ab35c95d202f9ab3582bb682583e3a11beb03229ec8bf83a076351f9c3",
		`<a xmlns="` + strings.Repeat("é", 120) + `" x="\" y='"'><b>ü&#9;</b></a>`: "fab44f5bddf18d5094ee10ab53ce3b9515450597bc6d3cf88893d3992d472d02",
	} {
		if got := fingerprintOf(message); got != want {
			t.Errorf("%.40s has %s", message, got)
		}
	}
}
