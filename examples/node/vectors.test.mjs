import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Network, privateKey } from "./korvane.mjs";

const vectors = JSON.parse(readFileSync(new URL("../../protocol/testdata/vectors.json", import.meta.url)));
const net = new Network(vectors.genesis);
const hex = (digits) => Buffer.from(digits, "hex");
const proof = ({ attestation, index, path }) => ({ attestation: hex(attestation), index, path: hex(path.join("")) });
const expect = (valid, verify) => (valid ? verify() : assert.throws(verify));

test("a signature", () => {
  const [good] = vectors.obligations;
  const key = privateKey(createHash("sha256").update(good.seller).digest("hex"));
  assert.equal(net.signObligation(good, key).toString("hex"), good.encoding.slice(-128));
});

// The vectors give an answer's obligation only as bytes, and nearly all are about the first.
for (const a of vectors.answers.filter((a) => a.obligation === vectors.obligations[0].encoding)) {
  const signatures = [a.obligation.slice(-256, -128), a.obligation.slice(-128)].map(hex);
  test("answer: " + a.name, () => expect(a.valid, () => net.verifyAnswer(vectors.obligations[0], ...signatures, a, proof(a.proof))));
}

for (const c of vectors.certificates) {
  test("certificate: " + c.name, () => expect(c.valid, () => net.verifyCertificate(hex(c.digest), c.verdict, proof(c.proof))));
}
