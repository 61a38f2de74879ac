/** Where the coordinators are, and how to call them. */

import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { isIP } from "node:net";
import tls from "node:tls";
import { type ChannelCredentials, credentials, Metadata } from "@grpc/grpc-js";
import type * as pb from "./schema.js";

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

/** What all of a client's endpoints share. */
interface Access {
  readonly token: string;
  /** In PEM. Absent for the system's. */
  readonly authorities: string | undefined;
}

export class Endpoint {
  readonly address: string;
  readonly host: string;
  readonly port: number;
  /** Stands in for an IP address in the TLS greeting, where Node.js allows only names. */
  readonly serverName: string | undefined;
  readonly metadata = new Metadata();
  readonly #access: Access;
  readonly #tls: tls.SecureContext | undefined;

  constructor(
    { protocol, hostname, port }: URL,
    access: Access,
    /** Absent if the address was given. */
    readonly learntFrom?: pb.Coordinators,
  ) {
    const usesTls = protocol === "https:";
    this.host = hostname.replace(/^\[|\]$/g, "");
    this.port = Number(port || (usesTls ? 443 : 80));
    this.address = `${hostname}:${this.port}`;
    this.serverName = usesTls && isIP(this.host) ? "coordinator.ledgerline.internal" : undefined;
    if (access.token) this.metadata.set("authorization", `Bearer ${access.token}`);
    if (learntFrom) this.metadata.set("expected-cluster", learntFrom.cluster);
    this.#access = access;
    this.#tls = usesTls ? trusting(access.authorities, learntFrom?.authorities) : undefined;
  }

  /** The coordinators that this one has told of. */
  siblings(told: pb.Coordinators): Endpoint[] {
    const urls = told.addresses.map((it) => `${this.#tls ? "https" : "http"}://${it}`);
    return urls
      .filter((it) => URL.canParse(it))
      .map((it) => new Endpoint(new URL(it), this.#access, told));
  }

  credentials(): ChannelCredentials {
    return this.#tls ? checking(this.host, this.#tls) : credentials.createInsecure();
  }
}

export function endpointsOf(options: ClientOptions): Endpoint[] {
  const { LEDGERLINE_URLS, LEDGERLINE_URL, LEDGERLINE_TOKEN, LEDGERLINE_CA } = process.env;
  const urls = options.urls ?? (LEDGERLINE_URLS || LEDGERLINE_URL);
  if (!urls?.length) throw new TypeError("give the coordinators' URLs, or set LEDGERLINE_URLS");
  const token = (options.token || LEDGERLINE_TOKEN || "").trim();
  if (/[^!-~]/.test(token)) throw new TypeError("the token has characters that no token has");
  const caFile = options.caFile || LEDGERLINE_CA;
  const access = { token, authorities: caFile ? authoritiesIn(caFile) : undefined };
  return (typeof urls === "string" ? urls.split(",") : urls).map(
    (given) => new Endpoint(parseUrl(given.trim(), Boolean(token || caFile)), access),
  );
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

function authoritiesIn(caFile: string): string {
  // PEM is ASCII. This drops byte-order marks, and the zeros of UTF-16.
  const pem = readFileSync(caFile, "latin1").replace(/[^\n\r -~]/g, "");
  // This throws if the file holds no certificate, which a secure context would pass over.
  new X509Certificate(pem);
  return pem;
}

function trusting(given: string | undefined, added: string | undefined): tls.SecureContext {
  const secure = tls.createSecureContext({ ca: given, allowPartialTrustChain: true });
  // The option `ca` would replace the process's authorities. This adds to them.
  for (const pem of [given ? undefined : extraAuthorities(), added]) {
    if (pem) secure.context.addCACert(pem);
  }
  return secure;
}

/** Node.js 20 leaves these out of a context that has any option of its own. */
function extraAuthorities(): string | undefined {
  const { NODE_EXTRA_CA_CERTS } = process.env;
  try {
    return NODE_EXTRA_CA_CERTS && authoritiesIn(NODE_EXTRA_CA_CERTS);
  } catch {
    // Node.js has warned of that file, and goes on without it too.
    return undefined;
  }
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
