import { v7 } from "uuid";

/** A transaction's id: a UUIDv7. The cluster takes any variant bits, which `uuid` would refuse. */
export class Id {
  #hash: bigint | undefined;

  private constructor(readonly bytes: Buffer) {}

  static generate(dateMs: number = Date.now()): Id {
    // Left to itself, the library never lets its date go back, even after a clock is put right.
    return new Id(v7({ msecs: dateMs }, Buffer.allocUnsafe(16)));
  }

  static of(bytes: Uint8Array): Id {
    return new Id(Buffer.from(bytes));
  }

  static parse(text: string): Id {
    if (!/^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i.test(text)) {
      throw new TypeError(`${text} is not a transaction id`);
    }
    return new Id(Buffer.from(text.replaceAll("-", ""), "hex"));
  }

  equals(bytes: Uint8Array): boolean {
    return this.bytes.equals(bytes);
  }

  /** The position of its decision group, among so many. */
  groupAmong(count: number): number {
    this.#hash ??= xxh3(this.bytes);
    return Number(this.#hash % BigInt(count));
  }

  toString(): string {
    return this.bytes.toString("hex").replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
  }
}

/** XXH3-64 for 16 bytes, which is not worth a compiled dependency. */
function xxh3(bytes: Buffer): bigint {
  const low = bytes.readBigUInt64LE(0) ^ 0x6782737bea4239b9n;
  const lowSwapped = bytes.readBigUInt64BE(0) ^ 0xb93942ea7b738267n;
  const high = bytes.readBigUInt64LE(8) ^ 0xaf56bc3b0996523an;
  const product = low * high;
  const sum = BigInt.asUintN(64, 16n + lowSwapped + high + (product ^ (product >> 64n)));
  const mixed = BigInt.asUintN(64, (sum ^ (sum >> 37n)) * 0x165667919e3779f9n);
  return mixed ^ (mixed >> 32n);
}
