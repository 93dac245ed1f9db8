package main

// This file is the clerk who speaks ISO 20022 to a gateway, as docs/members/ISO20022.md says.

import (
	"fmt"
	"net/http"
	"strings"
	"time"
)

const bankBIC = "BANKDEF0"

// sese023 returns the buyer's side of a deal with the bank.
func (d deal) sese023(reference, face string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr>
<TxId>%s</TxId>
<SttlmTpAndAddtlParams><SctiesMvmntTp>RECE</SctiesMvmntTp><Pmt>APMT</Pmt><CmonId>%s</CmonId></SttlmTpAndAddtlParams>
<TradDtls><TradDt><Dt><Dt>%s</Dt></Dt></TradDt><SttlmDt><Dt><Dt>%s</Dt></Dt></SttlmDt></TradDtls>
<FinInstrmId><ISIN>%s</ISIN></FinInstrmId>
<QtyAndAcctDtls><SttlmQty><Qty><FaceAmt>%s</FaceAmt></Qty></SttlmQty></QtyAndAcctDtls>
<SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
<DlvrgSttlmPties><Pty1><Id><AnyBIC>%s</AnyBIC></Id></Pty1></DlvrgSttlmPties>
<SttlmAmt><Amt Ccy="EUR">%s</Amt><CdtDbtInd>DBIT</CdtDbtInd></SttlmAmt>
</SctiesSttlmTxInstr></Document>`,
		reference, d.ID, timeOf(d.Date).Format(time.DateOnly), timeOf(d.Due).Format(time.DateOnly), d.ISIN, face, bankBIC, decimal(d.Cash))
}

// buyByMessage sends a sese.023 to a gateway that dies, and to the other. The bank wants a euro more, which is within the buyer's tolerance.
func (k *desk) buyByMessage() {
	const more = 100
	k.atGatewayFolder(k.folder, "party", bank, bankBIC)
	d, reference := k.fundedPurchase(), k.newID("REF")
	k.deposit(k.ctx, k.name, cash, more)
	d.Due = d.Date
	face := decimal(d.Quantity * k.net.faceValue(d.ISIN))
	message := d.sese023(reference, face)
	post := func(g gateway) (int, []byte) {
		return g.call(k.ctx, k.token, http.MethodPost, "/iso20022?tolerance=2.00", "application/xml", message)
	}
	k.killDuring(func(g gateway) { post(g) })
	status, answer := post(k.survivor)
	for status == http.StatusServiceUnavailable && sleep(k.ctx, cycle/5) {
		status, answer = post(k.survivor)
	}
	has := func(parts ...string) bool {
		for _, part := range parts {
			if !strings.Contains(string(answer), part) {
				return false
			}
		}
		return status == http.StatusOK
	}
	if !k.observe(gatewaySaves, "a good sese.023 is called unmatched until the other side comes", has("sese.024", "<Umtchd"), status, string(answer)) {
		return
	}

	d.Cash += more
	k.believe(gatewaySaves, "a sese.023 settles once, on its terms and for the seller's cash", d, settles)
	k.submit(bank, k.side(d.unsigned(), seller))
	for !has("sese.025") && sleep(k.ctx, cycle/5) {
		status, answer = k.survivor.call(k.ctx, k.token, http.MethodGet, "/iso20022?reference="+reference, "", "")
	}
	k.observe(gatewaySaves, "a sese.025 has the firm's reference and what was settled",
		has("<AcctOwnrTxId>"+reference+"<", ">"+d.ISIN+"<", "<FaceAmt>"+face+"<", ">"+decimal(d.Cash)+"<"), string(answer))
}
