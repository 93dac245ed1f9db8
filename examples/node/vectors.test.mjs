import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { encode, hex, Network, privateKey, reasonOf, uint } from './korvane.mjs';

const vectors = JSON.parse(readFileSync(new URL('../../protocol/testdata/vectors.json', import.meta.url)));
const network = new Network(vectors.genesis);
const keyOf = (name) => privateKey(createHash('sha256').update(name).digest());
const proofOf = ({ attestation, index, path }) => ({ attestation: hex(attestation), index, path: hex(path.join('')) });
const expect = (valid, check) => (valid ? check() : assert.throws(check));

test('numbers', () => vectors.uints.forEach((v) => assert.deepEqual(uint(v.value), hex(v.encoding))));

for (const v of vectors.obligations.filter((v) => !v.reason && !v.cancel)) {
  test('obligation: ' + v.name, () => {
    const o = { ...v, tradeDate: v.trade_date, tradeId: v.trade_id,
      settlementDate: v.settlement_date, lastDay: v.last_day, acceptByMs: v.accept_by_ms, mayHold: v.may_hold };
    o.buyerSignature = network.sign(o, keyOf(o.buyer));
    o.sellerSignature = network.sign(o, keyOf(o.seller));
    assert.deepEqual(encode(o), hex(v.encoding));
    assert.equal(network.shard(o), v.shard);
  });
}

// Every answer is about the identity of the first obligation.
for (const v of vectors.answers) {
  test('answer: ' + v.name, () =>
    expect(v.valid, () => network.checkAnswer(hex(v.obligation), vectors.obligations[0].shard, v, proofOf(v.proof))));
}

for (const v of vectors.certificates) {
  test('certificate: ' + v.name, () => expect(v.valid, () => network.checkCertificate(hex(v.digest), v.verdict, proofOf(v.proof))));
}

// The example asks only for handovers that it lacks, and takes the council's word that a new key is sound.
for (const v of vectors.handovers.filter((v) => !['the first again', 'a key of small order'].includes(v.name))) {
  const later = new Network({ ...vectors.genesis, handovers: [vectors.first_handover] });
  test('handover: ' + v.name, () => expect(v.valid, () => later.learn(hex(v.encoding))));
}

test('a limit that passes is no refusal', () => {
  for (const reason of ['OBLIGATION_LIMIT', 'RETRY_LIMIT']) assert.equal(reasonOf({ refusal: { reason } }), undefined);
  assert.equal(reasonOf({ refusal: { reason: 'CONFLICT' } }), 'CONFLICT');
});
