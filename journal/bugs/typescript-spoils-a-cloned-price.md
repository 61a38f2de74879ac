# The TypeScript client spoilt a cloned price, and emptied private fields

**Found** on `76122f10` by an independent check of the clients and the mirror.

**How it showed.** An order is read, copied with `structuredClone`, changed and written back. Its total of `19.90` commits as `{"text":"19.90"}`. A total of `19.95` is kept, so an application's tests may not notice. An object whose content is in `#private` fields commits as `{}`.

**Promise.** TS-2, and `sdk/typescript/README.md`: "A document that you read and write back keeps every digit", and it may hold "nothing that JSON would empty".

**Cause.** In `json.ts`, an `ExactNumber` has only the plain field `text`, so a clone is an ordinary object and `isExact` misses it. `isLost` goes by the tag `[object Object]`, which an instance of any class has.

**Fix.** [Copies keep their numbers](typescript-copies-lose-exact-numbers.md). An object that has no fields of its own, but whose class has getters or methods, is refused.

**Cost.** Such an object is refused even if it is really empty. One with public fields too is stored as JSON has it, without its private ones.

**Test.** "an object whose content is in private fields is refused". The script is [`typescript-spoils-a-cloned-price.py`](../../testing/defects/typescript-spoils-a-cloned-price.py).
