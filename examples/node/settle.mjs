// Signs one trade for both its parties, submits it, and verifies its acknowledgement and the
// certificate of the cycle that settles it. In real life each party signs on its own machine.
//
//	node settle.mjs GENESIS BUYER BUYER_KEY_FILE SELLER SELLER_KEY_FILE TRADE_ID ISIN QUANTITY CENTS
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Network, privateKey } from "./korvane.mjs";

if (process.argv.length !== 11) {
  console.error("usage: node settle.mjs GENESIS BUYER BUYER_KEY_FILE SELLER SELLER_KEY_FILE TRADE_ID ISIN QUANTITY CENTS");
  process.exit(2);
}
const [genesis, buyer, buyerFile, seller, sellerFile, trade_id, isin, quantity, cash] = process.argv.slice(2);
const net = new Network(JSON.parse(readFileSync(genesis, "utf8")));
const [buyerKey, sellerKey] = [buyerFile, sellerFile].map((file) => privateKey(readFileSync(file, "utf8").match(/seed = "(\w{64})"/)[1]));
const bytes = (base64) => Buffer.from(base64 ?? "", "base64");

// Asks the authorities in turn until so many give the same result. Read returns nothing for "not yet",
// or else a result and how many must agree on it, which is one if it has verified a proof.
async function ask(method, message, read) {
  const said = new Map();
  for (let turn = 0, failures = 0; failures < 700; turn++) {
    const authority = turn % 7;
    try {
      const { result, agree } = read(await net.call(authority, method, { pass: net.pass(buyer, buyerKey, authority), ...message })) ?? {};
      said.set(authority, JSON.stringify(result));
      if ([...said.values()].filter((other) => other === said.get(authority)).length >= agree) return result;
      failures = 0;
    } catch (error) {
      if (failures++ < 7) console.error(`authority ${authority}: ${error.message}`);
    }
    if (authority === 6) await sleep(250);
  }
  throw new Error(`no authority answers ${method}; the trade may have been saved, and running this again is safe`);
}

function fail(message) {
  console.error(message);
  process.exit(3);
}

const identity = { trade_date: Number(new Date().toISOString().slice(0, 10).replaceAll("-", "")), buyer, seller, trade_id };
const trade = { ...identity, isin, quantity, cash };
const signatures = [net.signObligation(trade, buyerKey), net.signObligation(trade, sellerKey)];
const [buyer_signature, seller_signature] = signatures.map((s) => s.toString("base64"));

const answer = await ask("Submit", { obligations: [{ ...trade, buyer_signature, seller_signature }] }, ({ answers: [a], attestations }) => {
  const result = { reason: a.refusal?.reason ?? "", cycle: a.cycle ?? "0", differs: a.differs ?? 0 };
  if (a.attestation === undefined && result.reason) return { result, agree: 3 };
  net.verifyAnswer(trade, ...signatures, result, { attestation: bytes(attestations[a.attestation]), index: a.index ?? 0, path: bytes(a.path) });
  return { result, agree: 1 };
});
if (answer.reason) fail(`refused: ${answer.reason}`);
console.log(`acknowledged for cycle ${answer.cycle}: five authorities' signatures hold`);

const outcome = await ask("GetStatus", { identities: [identity] }, ({ statuses: [{ state, cycle, refusal }] }) => {
  if (state === "STATE_SETTLED" || state === "STATE_REJECTED") return { result: { state, cycle, reason: refusal?.reason }, agree: 3 };
});
if (outcome.state === "STATE_REJECTED") fail(`rejected in cycle ${outcome.cycle}: ${outcome.reason}`);
console.log(`settled in cycle ${outcome.cycle}: three authorities agree`);

const digest = await ask("GetCycle", { cycle: outcome.cycle }, ({ attempts = [] }) => {
  const { proposal, certificate } = attempts.find((a) => a.verdict === "VERDICT_COMMIT") ?? {};
  if (!certificate) return;
  const digest = net.proposalDigest(bytes(proposal), outcome.cycle);
  net.verifyCertificate(digest, 1, { attestation: bytes(certificate.attestation), index: certificate.index ?? 0, path: bytes(certificate.path) });
  return { result: digest.toString("hex"), agree: 1 };
});
console.log(`committed as ${digest}: five authorities' signatures hold`);
