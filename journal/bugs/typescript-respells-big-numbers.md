# The TypeScript client respelled large numbers

**Found** on `372662da` by an independent check of the clients.

**How it showed.** In an application that defines `BigInt.prototype.toJSON`, an order that was read and written back had 9007199254740993 turned into a string, or rounded.

**Cause.** `JSON.stringify` calls `toJSON` before the replacer, so ours never saw the `bigint`.

**Fix.** The replacer looks at the member itself. We then looked for other values that JSON changes in silence. A `Map`, a `Set` or a promise became `{}`, and an invalid date became `null`, which in a patch deletes its field. These are now refused.

**Cost.** A program that stored such a value now gets a `TypeError`.

**Tests.** Two in `sdk/typescript/test/input.test.ts`, which fail without the fix. The script is [`typescript-respells-big-numbers.py`](../../testing/defects/typescript-respells-big-numbers.py).
