/**
 * Refuses options with other names than these. In plain JavaScript nothing else would notice a
 * misspelt condition or id, and without it a seat could be sold twice.
 */
export function only<T extends object>(options: T, ...names: (keyof T)[]): T {
  for (const name in options) {
    if (!names.includes(name)) {
      throw new TypeError(`expected an object with no other fields than ${names.join(", ")}`);
    }
  }
  return options;
}
