/** Mistakes that only JavaScript lets a caller make. The conformance suite has everything else. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { Id } from "../src/id.js";
import {
  Client,
  Documents,
  ExactNumber,
  Kv,
  Ledger,
  parseJson,
  stringifyJson,
} from "../src/index.js";

const [seats, payments, orders] = [
  new Kv("seats"),
  new Ledger("payments"),
  new Documents("orders"),
];

test("an amount that may have been rounded, or has over 64 bits, is refused", () => {
  for (const amount of [2 ** 53, 0.5, Number.NaN, 2n ** 63n, "5" as never]) {
    assert.throws(() => payments.transfer("a", "b", amount), RangeError);
  }
});

test("a filter that would lose a member is refused", () => {
  for (const lost of [undefined, () => "ann", Symbol()] as never[]) {
    for (const where of [{ email: lost }, { buyer: { email: lost } }]) {
      assert.throws(() => orders.scan("gala", { where: where as never }), TypeError);
    }
  }
  assert.equal(stringifyJson({ email: undefined }), "{}");
});

test("a claim with a missing, misspelt or rounded field is refused", () => {
  const swap = { from: "free", value: "order" };
  for (const bad of [2.5, -1, 2 ** 32 + 2, Number.NaN, "2" as never]) {
    assert.throws(() => seats.claim("A", bad, swap), RangeError);
    assert.throws(() => seats.claim("A", 2, { ...swap, releaseIn: bad }), RangeError);
    assert.throws(
      () => seats.claim("A", 2, { ...swap, listIn: { op: bad, field: "s" } }),
      RangeError,
    );
  }
  for (const bad of [{ from: "free" }, { ...swap, release_in: 1 }, { ...swap, listIn: [1, "s"] }]) {
    assert.throws(() => seats.claim("A", 2, bad as never), TypeError);
  }
});

test("a misplaced condition is refused, and not dropped", () => {
  for (const options of ["absent", { iff: "absent" }, { if: "abesnt" }, { if: { equal: "a" } }]) {
    assert.throws(() => seats.put("p", "k", "v", options as never), TypeError);
  }
});

test("a number is not written as null, which in a patch would delete its field", () => {
  assert.throws(() => orders.patch("p", "k", { total: Number.NaN }), RangeError);
  assert.throws(() => new ExactNumber('1,"admin":true'), SyntaxError);
});

test("a document's numbers are ordinary wherever that loses nothing", () => {
  const expected = [1, 0.5, 2n ** 53n, new ExactNumber("19.90")];
  assert.deepEqual(parseJson("[1,0.5,9007199254740992,19.90]"), expected);
});

test("a misplaced id and half a surrogate pair are refused before anything is sent", async () => {
  const server = createServer((socket) => socket.destroy())
    .listen(0, "127.0.0.1")
    .unref();
  await once(server, "listening");
  const client = new Client({ urls: `127.0.0.1:${(server.address() as AddressInfo).port}` });
  client.close();
  const put = seats.put("p", "k", "v");
  await assert.rejects(client.commit([put], client.newId() as never), TypeError);
  await assert.rejects(client.commit([seats.put("p", "\ud83c", "v")]), { kind: "invalid" });
  await assert.rejects(client.commit([put]), { name: "UnavailableError" });
});

test("bounds that are given in place of the options are refused, and not dropped", () => {
  for (const options of [0, 0n, true, Promise.resolve({ min: 0 }), new Map([["min", 0]])]) {
    assert.throws(() => seats.add("p", "left", -1, options as never), TypeError);
  }
});

test("a body that returns before its reads are answered commits nothing", async () => {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  await once(server.unref(), "listening");
  const client = new Client({ urls: `127.0.0.1:${(server.address() as AddressInfo).port}` });
  client.close();
  const checkout = client.transact((transaction) => {
    transaction.read(seats.get("p", "k")).catch(() => {});
    transaction.write(payments.transfer("a", "b", 1));
  });
  await assert.rejects(checkout, /is an await missing/);
});

test("a bigint keeps its digits, whatever the application's toJSON makes of it", (context) => {
  context.after(() => Reflect.deleteProperty(BigInt.prototype, "toJSON"));
  const text = '{"barcodes":[9007199254740993],"total":9007199254740995}';
  for (const respell of [String, Number]) {
    Reflect.set(BigInt.prototype, "toJSON", function (this: bigint) {
      return respell(this);
    });
    assert.equal(stringifyJson(parseJson(text)), text);
    assert.equal(stringifyJson(2n ** 60n), "1152921504606846976");
  }
});

test("what JSON would write as empty or as null is refused", () => {
  const others = [
    [].keys(),
    new ArrayBuffer(1),
    [undefined],
    { toJSON: () => null, valueOf: () => Number.NaN },
  ];
  for (const value of [
    ...others,
    new Map([["a", 1]]),
    new Set([1]),
    Promise.resolve(1),
    new Date("soon"),
  ]) {
    assert.throws(() => stringifyJson({ value }), TypeError);
  }
  assert.equal(stringifyJson([new Date(0)]), '["1970-01-01T00:00:00.000Z"]');
});

test("an id's date follows a clock that is put back", (context) => {
  const now = Date.now();
  for (const date of [now + 9 * 3_600_000, now]) {
    context.mock.method(Date, "now", () => date);
    assert.equal(Id.generate().bytes.readUIntBE(0, 6), date);
  }
});

test("a copy of a document keeps its exact numbers", () => {
  const text = '{"note":{"text":"1.50"},"prices":[19.90,1E+400]}';
  for (const copy of [structuredClone, (it: unknown) => JSON.parse(JSON.stringify(it))]) {
    assert.equal(stringifyJson(copy(parseJson(text))), text);
  }
  const lookalike = JSON.stringify(new ExactNumber("19.90"));
  assert.equal(stringifyJson(parseJson(lookalike)), lookalike);
});

test("a body that is a generator is refused", async () => {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  await once(server.unref(), "listening");
  const client = new Client({ urls: `127.0.0.1:${(server.address() as AddressInfo).port}` });
  client.close();
  const checkout = client.transact(function* (transaction) {
    yield transaction.write(payments.transfer("a", "b", 1));
  });
  await assert.rejects(checkout, /would never run/);
});

test("an object whose content is in private fields is refused", () => {
  class Money {
    #pence = 1990;
    get pence() {
      return this.#pence;
    }
  }
  assert.throws(() => stringifyJson({ total: new (class extends Money {})() }), TypeError);
  assert.equal(stringifyJson([{}, [], Object.create(null), new (class {})()]), "[{},[],{},{}]");
});
