//go:build long

package office

import (
	"errors"
	"math"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// Ada buys all the units that there can be of a security, for all the cash that there can be. Both amounts have 19 digits.
func TestAmountsThatAreTooLongForISO20022AreGivenExactly(t *testing.T) {
	need(t, "xmllint")
	m := open(t, 0)
	const most, mostUnits, mostCash = math.MaxInt64, "9223372036854775807", "92233720368547758.07"
	m.transact(protocol.Mint, "all", nil, "ada", cash, most-wealth)
	m.transact(protocol.Mint, "all", nil, "bob", scarce, most)
	trade, _ := m.trade("all", scarce, most)
	trade.Quantity = most
	m.must(errors.Join(m.ada.SignObligation(&trade), m.bob.SignObligation(&trade)))
	cycle := m.submit(m.ada, trade)
	m.await(cycle)

	// statementOf writes a member's messages. It returns a function that validates the only one of a format,
	// and gives the text of the elements whose paths end in some names.
	statementOf := func(member string) func(format, names string) []string {
		dir := filepath.Join(t.TempDir(), "statement")
		out, err := exec.CommandContext(m.ctx, harness.Korvane(t), "statement", "--genesis", m.GenesisPath(), "--member", member, "--cycle", strconv.FormatUint(cycle, 10),
			"--format", "sese.025,secl.010,semt.002,camt.053", "--out", dir, "--timeout", "4m").CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return func(format, names string) []string {
			t.Helper()
			var files []string
			for _, pattern := range []string{format + ".xml", format + "/*.xml", format + "/*/*.xml"} {
				found, _ := filepath.Glob(filepath.Join(dir, pattern))
				files = append(files, found...)
			}
			m.want("messages of "+format, len(files), "1")
			schemas, _ := filepath.Glob("../../internal/tools/statement/testdata/iso20022/" + format + "*")
			if out, err := exec.Command("xmllint", "--noout", "--nonet", "--schema", schemas[0], files[0]).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			path := "/"
			for name := range strings.SplitSeq(names, "/") {
				path += "/*[local-name()='" + name + "']"
			}
			texts, _ := exec.Command("xmllint", "--xpath", path+"/text()", files[0]).Output() // It fails if there are none.
			return strings.Fields(string(texts))
		}
	}
	// sum adds amounts in their smallest units, and gives the sum without a decimal point.
	sum := func(parts []string) (total uint64) {
		for _, part := range parts {
			amount, err := strconv.ParseUint(strings.Replace(part, ".", "", 1), 10, 63)
			m.must(err)
			total += amount
		}
		return total
	}

	adas, bobs := statementOf("ada"), statementOf("bob")
	m.want("the units that are confirmed", adas("sese.025", "DgtlTknUnit"), "["+mostUnits+"]")
	m.want("a price that does not fit", adas("sese.025", "SttldAmt/Amt"), "[]")
	m.want("the price in the supplement", adas("sese.025", "Obligation/Cash"), "["+mostCash+"]")
	m.want("the face amount in the supplement", adas("sese.025", "Obligation/Quantity/FaceAmount"), "["+mostUnits+".00]")
	m.want("the units that are held", adas("semt.002", "AggtBal/Qty/Qty/Qty/DgtlTknUnit"), "["+mostUnits+"]")
	m.want("the sum of the net cash", sum(adas("secl.010", "SttlmOblgtnDtls/SttlmAmt/Amt")), mostUnits)
	// A unit has a face value of 1.00, so the face amounts are whole.
	var faceAmounts []string
	for _, part := range adas("secl.010", "SttlmOblgtnDtls/Qty/FaceAmt") {
		faceAmounts = append(faceAmounts, strings.TrimSuffix(part, ".00"))
	}
	m.want("the sum of the net face amounts", sum(faceAmounts), mostUnits)
	m.want("the cash entries", bobs("camt.053", "Ntry/Amt"), "[92233720368547758.00 0.07]")
	m.want("the opening and the closing balances, each booked, available and pledged", bobs("camt.053", "Bal/Amt"),
		"[0.00 0.00 0.00 92233720368547758.00 0.07 92233720368547758.00 0.07 0.00]")
}
