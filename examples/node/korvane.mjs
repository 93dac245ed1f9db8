// The part of spec/ that a member needs to sign an obligation and to check what the council says of it.
// The headings are that page's. It needs Node.js 20, and no package.
import { createHash, createPrivateKey, createPublicKey, sign, verify } from 'node:crypto';

const AUTHORITIES = 7, QUORUM = 5;
const ANSWERS = 1, INSTRUCTION = 2, NEW_ROSTER = 11; // Kinds of claim.
export const COMMIT = 1;

function require(truth, what) {
  if (!truth) throw new Error(what);
}

// Encoding

export const hex = (digits) => Buffer.from(digits, 'hex');
const join = (...parts) => Buffer.concat(parts);
const byte = (n) => Buffer.of(n);
const text = (s) => join(uint(Buffer.byteLength(s)), Buffer.from(s));
const H = (...parts) => createHash('sha256').update(join(...parts)).digest();

export function uint(value) {
  let n = BigInt(value);
  require(n >= 0n && n < 1n << 64n, `${value} is out of range`);
  const bytes = [];
  for (; n > 127n; n >>= 7n) bytes.push(Number(n & 127n) | 128);
  return Buffer.of(...bytes, Number(n));
}

class Reader {
  at = 0;
  constructor(bytes) { this.bytes = bytes; }
  since(start) { return this.bytes.subarray(start, this.at); }
  take(n) {
    require((this.at += n) <= this.bytes.length, 'the encoding ends too soon');
    return this.since(this.at - n);
  }
  byte() { return this.take(1)[0]; }
  uint() {
    const start = this.at;
    let n = 0n;
    for (let shift = 0n, more = true; more && shift < 64n; shift += 7n) {
      const b = this.byte();
      n |= BigInt(b & 127) << shift;
      more = b > 127;
    }
    require(uint(n).equals(this.since(start)), 'a number is not in its shortest form');
    return n;
  }
  uint32() {
    const n = this.uint();
    require(n < 1n << 32n, 'a number is too large');
    return Number(n);
  }
  text() { return this.take(this.uint32()).toString(); }
  end() { require(this.at === this.bytes.length, 'bytes are left over'); }
}

// Signatures. Node.js takes a bare key only behind the DER that says it is Ed25519.

export const privateKey = (seed) =>
  createPrivateKey({ key: join(hex('302e020100300506032b657004220420'), seed), format: 'der', type: 'pkcs8' });
export const publicKey = (key) =>
  createPublicKey({ key: join(hex('302a300506032b6570032100'), hex(key)), format: 'der', type: 'spki' });

// What members sign

const identity = (o) => join(uint(o.tradeDate), text(o.buyer), text(o.seller), text(o.tradeId));
const shape = (o) => (o.shape ? Buffer.of(2, o.shape) : Buffer.of());
const timing = (o) => {
  const fields = [o.settlementDate, o.lastDay, o.acceptByMs, o.mayHold].map((field) => BigInt(field ?? 0));
  return fields.some(Boolean) ? join(Buffer.of(4), ...fields.map((n) => uint(n))) : Buffer.of();
};
const terms = (o) => join(shape(o), timing(o), identity(o), text(o.isin), uint(o.quantity), uint(o.cash));
export const encode = (o) => join(terms(o), o.buyerSignature, o.sellerSignature);

// reasonOf returns the reason in an answer, which is empty for an acknowledgement. It returns undefined for one that is
// no answer, even with a proof: the row is to be sent again, and may yet be saved.
export function reasonOf(answer) {
  const reason = answer.forgotten ? 'FORGOTTEN' : answer.refusal?.reason ?? '';
  return ['OBLIGATION_LIMIT', 'RETRY_LIMIT', 'RETRY_LATER', 'NOT_READY'].includes(reason) ? undefined : reason;
}

const keysOf = (node) => [node.attest_key, node.vote_key, node.link_key];

// A Network is a genesis, and the handovers that have been learned since.
export class Network {
  constructor(genesis) {
    const nodes = [...genesis.authorities, ...genesis.titlenet.replicas, ...genesis.reserve.replicas];
    this.issuers = [genesis.titlenet.issuer_key, genesis.reserve.issuer_key];
    const rules = [genesis.version, genesis.origin_ms, genesis.cycle_ms, genesis.carry_cycles, genesis.deadline_ms, genesis.trade_days, genesis.obligation_limit, genesis.shards,
      genesis.fail_days, genesis.dated_limit, genesis.obligation_total, genesis.dated_total, genesis.side_total];
    const members = genesis.members ?? [], securities = genesis.securities ?? [], venues = genesis.venues ?? [];
    this.id = H(text('korvane/1/network'), text(genesis.name), ...[...nodes.flatMap(keysOf), ...this.issuers].map(hex),
      ...rules.map(n => uint(n)), text(genesis.exclusion), text(genesis.effort), ...genesis.operator_keys.map(hex),
      uint(members.length), Buffer.concat(members.flatMap(m => [text(m.name), hex(m.key)])),
      uint(securities.length), Buffer.concat(securities.flatMap(isin => [text(isin), uint(genesis.face_values?.[isin] ?? genesis.default_face_value)])),
      text(genesis.currency.code), byte(genesis.currency.minor_digits),
      ...venues.length ? [uint(venues.length), Buffer.concat(venues.flatMap(v => [text(v.name), hex(v.key), uint(v.limit)]))] : []);
    if (genesis.seeded) {
      if (!genesis.seeds) throw new Error('this genesis is from before the founding: get a whole one from korvane roster --save');
      this.id = H(text('korvane/1/seeded'), this.id, ...genesis.seeds.map(hex));
    }
    this.shards = genesis.shards;
    this.rosters = [nodes];
    for (const handover of genesis.handovers ?? []) this.learn(hex(handover));
  }

  get epoch() { return this.rosters.length - 1; }
  get authorities() { return this.rosters.at(-1).slice(0, AUTHORITIES); }

  digest(label, ...body) { return H(text('korvane/1/' + label), this.id, ...body); }
  shard(obligation) { return H(identity(obligation)).readUInt32BE() % this.shards; }

  // sign returns one party's signature of an obligation.
  sign(obligation, key) { return sign(null, this.digest('obligation', terms(obligation)), key); }

  // pass returns an auth token, which lets a member call one authority for the next minute.
  pass(member, key, authority) {
    const expiresMs = Date.now() + 60_000, only = authority + 1;
    const signature = sign(null, this.digest('pass', text(member), byte(0), uint(expiresMs), byte(only)), key);
    return { member, expiresMs: String(expiresMs), only, signature };
  }

  // What nodes sign

  // attested reads an attestation by the council, and returns its claim if it holds. It is held against
  // the latest roster, whatever epoch it names, so that no retired key counts.
  attested(r) {
    const start = r.at;
    const statement = { kind: r.byte(), stream: r.uint(), number: r.uint(), count: r.uint32(), root: r.take(32) };
    const digest = this.digest('statement', r.since(start));
    const epoch = r.uint32(), shares = r.uint32();
    require(shares >= QUORUM, 'too few have signed');
    for (let i = 0, last = -1; i < shares; i++) {
      const signer = r.byte();
      require(last < signer && signer < AUTHORITIES, 'the signers are not authorities in rising order');
      require(verify(null, digest, publicKey(this.authorities[signer].attest_key), r.take(64)), 'a signature is bad');
      last = signer;
    }
    return { ...statement, epoch };
  }

  // learn takes the handover that makes the next epoch.
  learn(handover) {
    const r = new Reader(handover), s = this.attested(r), start = r.at;
    require(r.byte() === 14, 'a handover has some other change');
    const seat = r.byte(), key = () => r.take(32).toString('hex');
    const node = { attest_key: key(), vote_key: key(), link_key: key(), peer_address: r.text(), api_address: r.text() };
    const asked = this.digest('consent', r.since(start + 1)), consent = r.take(64);
    const previous = r.take(32);
    r.uint(); r.take(32); r.uint(); r.take(32); // The commits and amendments so far, which this client does not use.
    r.end();
    require(previous.equals(this.lastHandover ?? Buffer.alloc(32)), 'it follows another handover');
    require(s.kind === NEW_ROSTER && s.stream === 0n && s.epoch === this.epoch && s.number === BigInt(this.epoch + 1) &&
      s.count === 1 && s.root.equals(H(byte(0), r.since(start))), 'the council did not sign this handover');
    require(seat < AUTHORITIES ? consent.every((b) => b === 0)
      : verify(null, asked, publicKey(this.issuers[(seat - AUTHORITIES) >> 2]), consent), 'the consent is bad');
    const used = new Set(this.rosters.flat().flatMap(keysOf));
    require(keysOf(node).every((k) => !used.has(k) && used.add(k)), 'a key is not new');
    this.rosters.push(this.rosters.at(-1).with(seat, node));
    this.lastHandover = s.root;
  }

  // prove returns the claim of whose tree the item is a leaf.
  prove(item, { attestation, index, path }) {
    const r = new Reader(attestation), statement = this.attested(r), steps = new Reader(path);
    r.end();
    require(Number.isInteger(index) && 0 <= index && index < statement.count, 'the index is outside the tree');
    let h = H(byte(0), item);
    for (let i = index, n = statement.count; n > 1; i >>>= 1, n = Math.ceil(n / 2)) {
      if (i % 2) h = H(byte(1), steps.take(32), h);
      else if (i + 1 < n) h = H(byte(1), h, steps.take(32));
    }
    steps.end();
    require(h.equals(statement.root), 'the path does not lead to the root');
    return statement;
  }

  // checkAnswer throws unless the council gave this answer to the encoded obligation, in that shard.
  checkAnswer(encoded, shard, { reason, cycle, differs }, proof) {
    const { kind, stream } = this.prove(join(encoded, text(reason), uint(cycle), byte(differs)), proof);
    require(kind === ANSWERS && stream === BigInt(shard), "that is no answer of the obligation's shard");
  }

  // checkCertificate throws unless the council gave this verdict on the digest.
  checkCertificate(digest, verdict, proof) {
    const { kind, stream } = this.prove(join(byte(3), digest, byte(verdict)), proof);
    require(kind === INSTRUCTION && (stream === 1n || stream === 2n), 'that is no instruction to a ledger');
  }

  // checkCommit throws unless the encoded proposal committed the cycle, and returns its digest.
  checkCommit(cycle, proposal, proof) {
    const r = new Reader(proposal), digest = this.digest('proposal', proposal);
    r.uint32();
    require(r.uint() === BigInt(cycle), 'the proposal is of another cycle');
    this.checkCertificate(digest, COMMIT, proof);
    return digest;
  }
}
