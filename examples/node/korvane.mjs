// As much of docs/PROTOCOL.md as it takes to sign an obligation and verify what comes back.
// It needs Node.js 20, and no packages. It knows only the nodes in the genesis (epoch 0).
import { createHash, createPrivateKey, createPublicKey, sign, verify } from "node:crypto";
import { once } from "node:events";
import { request } from "node:http";
import { json } from "node:stream/consumers";
import { connect } from "node:tls";

const join = (...parts) => Buffer.concat(parts);
const byte = (n) => Buffer.from([n]);
const hex = (digits) => Buffer.from(digits, "hex");
const H = (...parts) => createHash("sha256").update(join(...parts)).digest();
const text = (s) => join(uint(Buffer.byteLength(s)), Buffer.from(s));

function uint(value) {
  const n = BigInt(value);
  return n < 128n ? byte(Number(n)) : join(byte(Number(n & 127n) | 128), uint(n >> 7n));
}

function need(condition, what) {
  if (!condition) throw new Error(what);
}

class Reader {
  constructor(bytes) {
    this.rest = bytes;
  }
  take(n) {
    need(this.rest.length >= n, "too few bytes");
    const taken = this.rest.subarray(0, n);
    this.rest = this.rest.subarray(n);
    return taken;
  }
  uint() {
    for (let n = 0n, shift = 0n; shift < 64n; shift += 7n) {
      const b = this.take(1)[0];
      n |= BigInt(b & 127) << shift;
      if (b < 128 && (b > 0 || shift === 0n) && n < 1n << 64n) return n;
      need(b >= 128, "a number is not in its shortest form");
    }
    throw new Error("a number is too long");
  }
}

// Node takes Ed25519 keys as DER, which is these prefixes and then the 32 bytes.
const spki = (key) => hex("302a300506032b6570032100" + key);
const publicKey = (key) => createPublicKey({ key: spki(key), format: "der", type: "spki" });
export const privateKey = (seed) => createPrivateKey({ key: hex("302e020100300506032b657004220420" + seed), format: "der", type: "pkcs8" });

const identity = (o) => join(uint(o.trade_date), text(o.buyer), text(o.seller), text(o.trade_id));
const terms = (o) => join(identity(o), text(o.isin), uint(o.quantity), uint(o.cash));

export class Network {
  constructor(genesis) {
    this.genesis = genesis;
    const { name, authorities, titlenet, reserve } = genesis;
    const keys = [...authorities, ...titlenet.replicas, ...reserve.replicas].map((n) => hex(n.attest_key + n.vote_key + n.link_key));
    this.id = H(text("korvane/1/network"), text(name), ...keys, hex(titlenet.issuer_key + reserve.issuer_key));
  }

  digest(label, ...body) {
    return H(text("korvane/1/" + label), this.id, ...body);
  }

  signObligation(o, key) {
    return sign(null, this.digest("obligation", terms(o)), key);
  }

  // A pass is for one authority, so that it cannot use the pass at the others.
  pass(member, key, authority) {
    const expires = Date.now() + 60_000;
    const signature = sign(null, this.digest("pass", text(member), byte(0), uint(expires), byte(authority + 1)), key);
    return { member, expires_ms: String(expires), only: authority + 1, signature: signature.toString("base64") };
  }

  // Throws unless five authorities signed a statement of this kind whose tree has the item. Returns its stream.
  verifyProof(kind, item, { attestation, index, path }) {
    const r = new Reader(attestation);
    const [itsKind, stream, , count, root] = [r.take(1)[0], r.uint(), r.uint(), Number(r.uint()), r.take(32)];
    const signed = this.digest("statement", attestation.subarray(0, attestation.length - r.rest.length));
    need(itsKind === kind && r.uint() === 0n, "the statement is of another kind or epoch");
    const shares = r.uint();
    for (let i = 0, last = -1; i < shares; i++) {
      const signer = r.take(1)[0];
      need(last < signer && signer < 7, "the signers do not rise");
      need(verify(null, signed, publicKey(this.genesis.authorities[signer].attest_key), r.take(64)), "a signature is bad");
      last = signer;
    }
    need(shares >= 5n && r.rest.length === 0, "it is not five signatures and no more bytes");

    need(Number.isInteger(index) && 0 <= index && index < count, "the index is outside the tree");
    const steps = new Reader(path);
    let h = H(byte(0), item);
    for (let i = index, n = count; n > 1; i = Math.floor(i / 2), n = Math.ceil(n / 2)) {
      if (i % 2 === 1) h = H(byte(1), steps.take(32), h);
      else if (i + 1 < n) h = H(byte(1), h, steps.take(32));
    }
    need(steps.rest.length === 0 && h.equals(root), "the path does not lead to the root");
    return stream;
  }

  verifyAnswer(o, buyerSignature, sellerSignature, { reason, cycle, differs }, proof) {
    const item = join(terms(o), buyerSignature, sellerSignature, text(reason), uint(cycle), byte(differs));
    const shard = H(identity(o)).readUInt32BE() % this.genesis.shards;
    need(this.verifyProof(1, item, proof) === BigInt(shard), "it is from another shard");
  }

  verifyCertificate(digest, verdict, proof) {
    need([1n, 2n].includes(this.verifyProof(2, join(byte(3), digest, byte(verdict)), proof)), "it is for no ledger");
  }

  // Returns the digest of a proposal, which must be for this cycle.
  proposalDigest(proposal, cycle) {
    const r = new Reader(proposal);
    r.uint();
    need(r.uint() === BigInt(cycle), "the proposal is for another cycle");
    return this.digest("proposal", proposal);
  }

  // Calls one authority, once it has shown its link key. Any part of the response may be false.
  async call(authority, method, message) {
    const { api_address, link_key } = this.genesis.authorities[authority];
    const { hostname, port } = new URL("tls://" + api_address);
    const socket = connect({ host: hostname, port, minVersion: "TLSv1.3", rejectUnauthorized: false });
    const deadline = setTimeout(() => socket.destroy(new Error("it is silent")), 5000);
    try {
      await once(socket, "secureConnect");
      need(socket.getPeerX509Certificate().publicKey.equals(publicKey(link_key)), "it is not that authority");
      const headers = { "content-type": "application/json" };
      const sent = request({ createConnection: () => socket, method: "POST", path: "/korvane.v1.ClearingService/" + method, headers });
      const [response] = await once(sent.end(JSON.stringify(message)), "response");
      const body = await json(response);
      need(response.statusCode === 200, body.message);
      return body;
    } finally {
      clearTimeout(deadline);
      socket.destroy();
    }
  }
}
