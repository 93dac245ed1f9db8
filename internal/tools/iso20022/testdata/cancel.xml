<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.020.001.07">
  <SctiesTxCxlReq>
    <AcctOwnrTxId>
      <SctiesSttlmTxId><TxId>OUR-1</TxId><SctiesMvmntTp>RECE</SctiesMvmntTp><Pmt>APMT</Pmt></SctiesSttlmTxId>
    </AcctOwnrTxId>
    <SfkpgAcct><Id>70010000</Id></SfkpgAcct>
  </SctiesTxCxlReq>
</Document>
