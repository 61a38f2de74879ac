# TypeScript emptied other objects

**Found** by an independent check of the fixes to the clients.

**How it showed.** An iterator, an `ArrayBuffer` or a `Set` of another context committed as `{}`, and `undefined` in an array as `null`.

**Cause.** [The fix](typescript-respells-big-numbers.md) listed four classes.

**Fix.** Any object that is not an ordinary one and has no fields is refused. So are an array's `undefined`, and a `null` that stands for a NaN.

**Tests.** More cases in `sdk/typescript/test/input.test.ts`. The script is [`typescript-empties-other-objects.py`](../../testing/defects/typescript-empties-other-objects.py).
