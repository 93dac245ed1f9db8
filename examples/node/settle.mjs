// Signs an obligation for both its parties, submits it, and verifies its acknowledgement and its cycle's certificate.
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { request } from 'node:https';
import { setTimeout as sleep } from 'node:timers/promises';
import { connect } from 'node:tls';
import { encode, hex, Network, privateKey, publicKey, reasonOf } from './korvane.mjs';

if (process.argv.length !== 12 || !/^\d{8}$/.test(process.argv[7]) || !process.argv.slice(10).every((amount) => /^\d+$/.test(amount))) {
  console.error('usage: node settle.mjs GENESIS BUYER KEY_FILE SELLER KEY_FILE YYYYMMDD TRADE_ID ISIN QUANTITY CASH');
  process.exit(2);
}
const [genesis, buyer, buyerFile, seller, sellerFile, date, tradeId, isin] = process.argv.slice(2);
const [quantity, cash] = process.argv.slice(10).map((amount) => String(BigInt(amount))); // The API takes no zeros in front.
const network = new Network(JSON.parse(readFileSync(genesis)));
const keyOf = (file) => privateKey(hex(readFileSync(file, 'utf8').match(/^seed = "(\w{64})"/m)[1]));
const key = keyOf(buyerFile);
const bytes = (base64 = '') => Buffer.from(base64, 'base64');

// post sends JSON to an authority, once that has shown its link key, and returns its response and epoch.
async function post(authority, method, message) {
  const { api_address, link_key } = network.authorities[authority];
  const url = new URL(`https://${api_address}/korvane.v1.${method}`), signal = AbortSignal.timeout(10_000);
  const host = url.hostname.replace(/[[\]]/g, '');
  const socket = connect({ host, port: url.port || 443, minVersion: 'TLSv1.3', rejectUnauthorized: false, signal });
  try {
    await once(socket, 'secureConnect');
    if (!socket.getPeerX509Certificate().publicKey.equals(publicKey(link_key))) throw new Error('it shows the wrong key');
    const headers = { 'Content-Type': 'application/json' };
    const body = JSON.stringify(message, (_, v) => (v?.type === 'Buffer' ? Buffer.from(v).toString('base64') : v));
    const [response] = await once(request(url, { method: 'POST', headers, createConnection: () => socket }).end(body), 'response');
    const answer = JSON.parse(Buffer.concat(await response.toArray()));
    if (response.statusCode !== 200) throw new Error(answer.message);
    return [answer, Number(response.headers['korvane-epoch'] ?? 0)];
  } finally {
    socket.destroy();
  }
}

async function learnFrom(authority) {
  const [{ handovers = [] }] = await post(authority, 'RosterService/GetHandovers', { after: network.epoch });
  for (const handover of handovers) network.learn(bytes(handover));
}

// believe asks each authority in turn until three agree, or one has a proof. The judge reads a response and returns
// { proved } or { said }, or nothing if it is too early. Whatever fails is only that authority's failure.
async function believe(method, message, judge) {
  let trouble;
  for (let heard = Date.now(); Date.now() < heard + 120_000; await sleep(250)) {
    const votes = new Map();
    for (let authority = 0; authority < network.authorities.length; authority++) {
      try {
        const pass = network.pass(buyer, key, authority);
        const [response, epoch] = await post(authority, `ClearingService/${method}`, { pass, ...message });
        heard = Date.now();
        if (epoch > network.epoch) {
          const before = network.epoch;
          await learnFrom(authority);
          if (network.epoch > before) votes.clear();
          continue;
        }
        const { proved, said } = judge(response) ?? {};
        if (proved) return proved;
        if (!said) continue;
        const vote = JSON.stringify(said);
        votes.set(vote, (votes.get(vote) ?? 0) + 1);
        if (votes.get(vote) === 3) return said;
      } catch (error) {
        trouble = `authority/${authority}: ${error.message}`;
      }
    }
  }
  console.error(`no answer to ${method} (${trouble}). The trade may have been saved, and it is safe to run this again.`);
  process.exit(5);
}

function refuse(words) {
  console.error(words);
  process.exit(3);
}

for (const authority of network.authorities.keys()) await learnFrom(authority).catch(() => {});

// The date is part of the trade's identity. If it came from the clock, a second run after midnight would make a second trade.
const tradeDate = Number(date);
const obligation = { tradeDate, buyer, seller, tradeId, isin, quantity, cash };
obligation.buyerSignature = network.sign(obligation, key);
obligation.sellerSignature = network.sign(obligation, keyOf(sellerFile)); // In real life, on the seller's own host.

const answer = await believe('Submit', { obligations: [obligation] }, ({ answers: [a], attestations }) => {
  const { cycle = '0', differs = 0, index = 0 } = a, reason = reasonOf(a);
  if (reason === undefined) return;
  if (a.attestation === undefined) return reason && { said: { reason } };
  const proof = { attestation: bytes(attestations[a.attestation]), index, path: bytes(a.path) };
  network.checkAnswer(encode(obligation), network.shard(obligation), { reason, cycle, differs }, proof);
  // A proof does not say when it was made. A refusal that can end may be a replay, so it takes three authorities.
  return ['', 'CONFLICT', 'FORGOTTEN'].includes(reason) ? { proved: { reason, cycle } } : { said: { reason } };
});
if (answer.reason === 'FORGOTTEN') {
  console.error('the trade date is forgotten, so the trade may have settled long ago');
  process.exit(6);
}
if (answer.reason) refuse(`not acknowledged: ${answer.reason}. Look that up in docs/reference/REASONS.md, for some refusals can end.`);
console.log(`acknowledged for cycle ${answer.cycle}, and the proof holds`);

const { state, cycle } = await believe('GetStatus', { identities: [{ tradeDate, buyer, seller, tradeId }] },
  ({ statuses: [{ state, cycle }] }) => ['STATE_SETTLED', 'STATE_REJECTED'].includes(state) && { said: { state, cycle } });
if (state === 'STATE_REJECTED') refuse(`rejected in cycle ${cycle}`);
console.log(`settled in cycle ${cycle}, say three authorities`);

const digest = await believe('GetCycle', { cycle }, ({ attempts }) => {
  const { proposal, certificate: { attestation, index = 0, path } } = attempts.find((a) => a.verdict === 'VERDICT_COMMIT');
  return { proved: network.checkCommit(cycle, bytes(proposal), { attestation: bytes(attestation), index, path: bytes(path) }) };
});
console.log(`cycle ${cycle} committed ${digest.toString('hex')}, and the certificate holds`);
