/** Where the coordinators are, and how to call them. */

import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { isIP } from "node:net";
import tls from "node:tls";
import { type ChannelCredentials, credentials, Metadata } from "@grpc/grpc-js";

export interface ClientOptions {
  /** The coordinators. Give them all, and any one may be down. The default is `LEDGERLINE_URLS`. */
  urls?: string | readonly string[];
  /** For a secure cluster. It is never sent without TLS. The default is `LEDGERLINE_TOKEN`. */
  token?: string;
  /** The file of the certificate authority to trust. The default is `LEDGERLINE_CA`. */
  caFile?: string;
  /** For each call that names none, resends included. The default is 10,000. */
  timeoutMs?: number;
}

export interface Endpoint {
  readonly address: string;
  /** Stands in for an IP address in the TLS greeting, where Node.js allows only names. */
  readonly serverName: string | undefined;
  readonly credentials: ChannelCredentials;
  readonly metadata: Metadata;
}

export function endpointsOf(options: ClientOptions): Endpoint[] {
  const { LEDGERLINE_URLS, LEDGERLINE_URL, LEDGERLINE_TOKEN, LEDGERLINE_CA } = process.env;
  const urls = options.urls ?? (LEDGERLINE_URLS || LEDGERLINE_URL);
  if (!urls?.length) throw new TypeError("give the coordinators' URLs, or set LEDGERLINE_URLS");
  const token = (options.token || LEDGERLINE_TOKEN || "").trim();
  if (/[^!-~]/.test(token)) throw new TypeError("the token has characters that no token has");
  const caFile = options.caFile || LEDGERLINE_CA;
  const context = trusting(caFile);
  const metadata = new Metadata();
  if (token) metadata.set("authorization", `Bearer ${token}`);
  return (typeof urls === "string" ? urls.split(",") : urls).map((given) => {
    const { protocol, hostname, port } = parseUrl(given.trim(), Boolean(token || caFile));
    const usesTls = protocol === "https:";
    const host = hostname.replace(/^\[|\]$/g, "");
    return {
      address: `${hostname}:${port || (usesTls ? 443 : 80)}`,
      serverName: usesTls && isIP(host) ? "coordinator.ledgerline.internal" : undefined,
      credentials: usesTls ? checking(host, context) : credentials.createInsecure(),
      metadata,
    };
  });
}

function parseUrl(given: string, hasCredentials: boolean): URL {
  const scheme = hasCredentials ? "https://" : "http://";
  const url = new URL(given.includes("://") ? given : scheme + given);
  if (!/^https?:$/.test(url.protocol) || url.pathname !== "/") {
    throw new TypeError(`${given} is not of the form https://HOST:PORT`);
  }
  if (hasCredentials && url.protocol === "http:") {
    throw new TypeError(`a token or an authority needs https://, but the URL is ${given}`);
  }
  return url;
}

function trusting(caFile: string | undefined): tls.SecureContext {
  // A byte-order mark can hide the certificate that follows it.
  const ca = caFile
    ? Buffer.from(readFileSync(caFile, "utf8").replaceAll("\ufeff", ""))
    : undefined;
  // This throws if the file holds no certificate, which a secure context would pass over.
  if (ca) new X509Certificate(ca);
  return tls.createSecureContext({ ca, allowPartialTrustChain: true });
}

function checking(host: string, context: tls.SecureContext): ChannelCredentials {
  return credentials.createFromSecureContext(context, {
    checkServerIdentity: (_, certificate) =>
      tls.checkServerIdentity(host, certificate) ?? refuseStoreNode(certificate),
  });
}

/**
 * Keeps the token from a store node, which may share a coordinator's host. A certificate that names
 * no node at all is a proxy's.
 */
function refuseStoreNode({ subjectaltname = "" }: tls.PeerCertificate): Error | undefined {
  const nodes = subjectaltname
    .split(", ")
    .filter((it) => /^DNS:.*\.ledgerline\.internal$/i.test(it));
  const isStore = nodes.length > 0 && !nodes.some((it) => /^DNS:coordinator(-\d+)?\./i.test(it));
  return isStore ? new Error("it has a store node's certificate") : undefined;
}
