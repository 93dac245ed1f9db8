<?xml version="1.0" encoding="UTF-8"?>
<Message>
  <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
    <Fr><FIId><FinInstnId><BICFI>ADAADEF0XXX</BICFI></FinInstnId></FIId></Fr>
    <To><FIId><FinInstnId><BICFI>KORVDEF0</BICFI></FinInstnId></FIId></To>
    <BizMsgIdr>CHANGE-1</BizMsgIdr>
    <MsgDefIdr>sese.030.001.09</MsgDefIdr>
    <CreDt>2027-01-04T09:30:00Z</CreDt>
  </AppHdr>
  <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.030.001.09">
    <SctiesSttlmCondsModReq>
      <SfkpgAcct><Id>70010000</Id></SfkpgAcct>
      <ReqDtls>
        <Ref><AcctOwnrTxId>OUR-1</AcctOwnrTxId></Ref>
        <HldInd><Ind>true</Ind><Rsn><Cd><Cd>PTYH</Cd></Cd></Rsn></HldInd>
      </ReqDtls>
    </SctiesSttlmCondsModReq>
  </Document>
</Message>
