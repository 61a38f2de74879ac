/** Logs what a coordinator says of reads that may have asked the wrong thing. */

/** A right program can get a warning with every read. */
const QUIET_MS = 60_000;

let next = 0;

export function logWarnings([first]: string[]): void {
  if (first === undefined || performance.now() < next) return;
  next = performance.now() + QUIET_MS;
  process.emitWarning(`ledgerline: ${first}`);
}
