# A filter that had lost its fields matched every document

**Found by** an independent check of the clients, in 0.4.

**How it showed.** In TypeScript, `where: { email }` with `email` undefined was sent as `{}`. A transaction that cancelled one buyer's orders cancelled everybody's. In Go, a struct whose fields are not exported did the same.

**Cause.** JSON leaves such members out, which suits a document. In a filter, each member that is lost widens the match.

**Fix.** TypeScript refuses a filter that would lose a member, at any depth. Go refuses a struct that comes out empty and has a field that is not exported. It leaves `omitempty` alone, by which a program asks for an optional field. Python raises on any value that JSON lacks, and Java and Rust take text.

**Tests.** "a filter that would lose a member is refused" in `sdk/typescript/test/input.test.ts`, and `TestAFilterWhoseFieldsAreNotExportedIsRefused` in `sdk/go/document_test.go`.

**Cost.** A program that used `undefined` for "any" must leave the member out.
