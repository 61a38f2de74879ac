# A copy of a document lost its exact numbers in TypeScript

**Found** by an independent check of the clients, as a lead.

**How it showed.** An order with a price of `19.90` was read, copied with `structuredClone`, and written back. The price was stored as `{"text":"19.90"}`. A copy through `JSON.stringify` did the same.

**Cause.** A copy keeps an object's fields and not its class, and only the class said that it was a number.

**Fix.** An `ExactNumber` has a field that says so. An object that is read with that very field is remembered, and written back as an object.

**Not chosen.** A subclass of `Number` is copied as a number, but without its digits. To make the copy throw would break programs that copy only to show.

**Cost.** Plain `JSON.stringify` of an `ExactNumber` shows one more field.

**Test.** "a copy of a document keeps its exact numbers" in `sdk/typescript/test/input.test.ts`.
