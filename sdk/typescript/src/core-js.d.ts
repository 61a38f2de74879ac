// JSON with access to the source text is standard, but Node.js has it only from version 21.
declare module "core-js-pure/actual/json/index.js" {
  const json: {
    parse(
      text: string,
      reviver: (key: string, value: unknown, context: { source: string }) => unknown,
    ): unknown;
    stringify(
      value: unknown,
      replacer: (this: Record<string, unknown>, key: string, value: unknown) => unknown,
    ): string | undefined;
    rawJSON(text: string): unknown;
  };
  export default json;
}
