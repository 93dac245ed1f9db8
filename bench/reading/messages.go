package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/protocol"
)

// sese023 has a reference, a date and an ISIN.
const sese023 = `<?xml version="1.0" encoding="UTF-8"?>
<Message>
  <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
    <Fr><FIId><FinInstnId><Othr><Id>M0</Id></Othr></FinInstnId></FIId></Fr>
    <To><FIId><FinInstnId><Othr><Id>KORVANE</Id></Othr></FinInstnId></FIId></To>
    <BizMsgIdr>%[1]s</BizMsgIdr>
    <MsgDefIdr>sese.023.001.11</MsgDefIdr>
    <CreDt>%[2]sT09:30:00Z</CreDt>
  </AppHdr>
  <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11">
    <SctiesSttlmTxInstr>
      <TxId>%[1]s</TxId>
      <SttlmTpAndAddtlParams><SctiesMvmntTp>RECE</SctiesMvmntTp><Pmt>APMT</Pmt><CmonId>%[1]s</CmonId></SttlmTpAndAddtlParams>
      <TradDtls><TradDt><Dt><Dt>%[2]s</Dt></Dt></TradDt><SttlmDt><Dt><Dt>%[2]s</Dt></Dt></SttlmDt></TradDtls>
      <FinInstrmId><ISIN>%[3]s</ISIN></FinInstrmId>
      <QtyAndAcctDtls><SttlmQty><Qty><Unit>250000</Unit></Qty></SttlmQty><SfkpgAcct><Id>M0</Id></SfkpgAcct></QtyAndAcctDtls>
      <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
      <DlvrgSttlmPties>
        <Dpstry><Id><PrtryId><Id>KORVANE</Id><Issr>KORVANE</Issr></PrtryId></Id></Dpstry>
        <Pty1><Id><PrtryId><Id>M1</Id><Issr>KORVANE</Issr></PrtryId></Id></Pty1>
      </DlvrgSttlmPties>
      <RcvgSttlmPties><Pty1><Id><PrtryId><Id>M0</Id><Issr>KORVANE</Issr></PrtryId></Id></Pty1></RcvgSttlmPties>
      <SttlmAmt><Amt Ccy="EUR">248750.10</Amt><CdtDbtInd>DBIT</CdtDbtInd></SttlmAmt>
    </SctiesSttlmTxInstr>
  </Document>
</Message>
`

// instruct has some callers each make some calls of so many sese.023, and returns how many those are.
func (d *day) instruct(ctx context.Context, callers, calls, size int) (messages int, _ error) {
	sending, ctx := errgroup.WithContext(ctx)
	for range callers {
		sending.Go(func() error {
			for range calls {
				kind, body := bodyOf(size)
				if err := d.gateway.do(ctx, http.MethodPost, "/iso20022", kind, body, func(r io.Reader) error {
					text, err := io.ReadAll(r)
					return expect(err, "messages accepted", bytes.Count(text, []byte("<AckdAccptd>")), size)
				}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return callers * calls * size, sending.Wait()
}

func bodyOf(messages int) (kind, body string) {
	next := func() string {
		return fmt.Sprintf(sese023, rand.Text(), time.Now().UTC().Format(time.DateOnly), generate.ISIN(0))
	}
	if messages == 1 {
		return "application/xml", next()
	}
	var text strings.Builder
	parts := multipart.NewWriter(&text)
	for range messages { // Writing to memory cannot fail.
		part, _ := parts.CreatePart(textproto.MIMEHeader{})
		_, _ = io.WriteString(part, next())
	}
	_ = parts.Close()
	return "multipart/mixed; boundary=" + parts.Boundary(), text.String()
}

// hearOfASide has a counterparty send a side, and waits until the member's feed tells of it.
func (d *day) hearOfASide(ctx context.Context) error {
	if d.feed == "" {
		d.feed = fmt.Sprint(d.connections.Network().Due(time.Now()) + 1)
	}
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		_, err := d.as("M2").SendSides(ctx, protocol.Obligation{
			Identity: protocol.Identity{TradeDate: protocol.DateOf(time.Now()), Buyer: firm, Seller: "M2"},
			Terms:    protocol.Terms{ISIN: generate.ISIN(1), Quantity: 1, Cash: 99}, Side: protocol.Side{Reference: rand.Text()},
		})
		return err
	})
	both.Go(func() error {
		a, err := d.gateway.call(ctx, "ReadFeed", fmt.Sprintf(`{"from": %q, "waitSeconds": 10}`, d.feed))
		d.feed = a.Next
		return expect(err, "events", fmt.Sprint(a.Events), "[{alleged}]")
	})
	return both.Wait()
}
