/**
 * Refuses all but an object with these names. In plain JavaScript nothing else would notice a
 * misspelt condition or id, and without it a seat could be sold twice.
 */
export function only<T extends object>(options: T, ...names: (keyof T)[]): T {
  let isKnown = Object.prototype.toString.call(options) === "[object Object]";
  for (const name in options) isKnown &&= names.includes(name);
  if (!isKnown) {
    throw new TypeError(`expected an object with no other fields than ${names.join(", ")}`);
  }
  return options;
}
