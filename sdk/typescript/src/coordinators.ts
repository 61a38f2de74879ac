import type { Endpoint } from "./endpoint.js";
import { Link } from "./link.js";
import type * as pb from "./schema.js";

/** A link to each coordinator that was given, and to each other that the cluster has. */
export class Coordinators {
  links: readonly Link[] = [];
  #told: pb.Coordinators | undefined;

  constructor(given: readonly Endpoint[]) {
    for (const endpoint of given) this.#add(endpoint);
  }

  get inService(): Link[] {
    return this.links.filter((link) => !link.isStandby);
  }

  /** Whether it was learnt from a cluster that calls no longer go to. */
  hasLeft({ learntFrom }: Endpoint): boolean {
    return learntFrom !== undefined && learntFrom.cluster !== this.#told?.cluster;
  }

  /**
   * Returns the links that it has dropped. A coordinator that is not called at its own address is
   * behind a proxy, which must not be bypassed.
   *
   * The learnt ones stand by while the cluster lists every given address. One of those that is down
   * may be passing to a restored cluster, and a sale in the old one would then be lost.
   */
  learn(teller: Link, told: pb.Coordinators): Link[] {
    const listed = new Map(teller.endpoint.siblings(told).map((it) => [it.address, it]));
    teller.isDirect = Boolean(teller.endpoint.learntFrom) || listed.has(teller.endpoint.address);
    const isNews =
      told.cluster !== this.#told?.cluster ||
      (teller.isDirect && told.version >= this.#told.version);
    if (!isNews) return [];
    this.#told = told;
    if (!teller.isDirect) listed.clear();
    const dropped: Link[] = [];
    for (const link of this.links) {
      const { address, learntFrom } = link.endpoint;
      const fresh = listed.get(address);
      if (fresh && learntFrom?.cluster === told.cluster) link.endpoint = fresh;
      else if (learntFrom) dropped.push(link);
    }
    this.links = this.links.filter((link) => !dropped.includes(link));
    for (const [address, endpoint] of listed) {
      if (!this.links.some((link) => link.endpoint.address === address)) this.#add(endpoint);
    }
    const hasLostGiven = this.links.some((link) => !listed.has(link.endpoint.address));
    for (const link of this.links) {
      link.isStandby = link.endpoint.learntFrom !== undefined && !hasLostGiven;
    }
    return dropped;
  }

  /** The first link wins ties, so the order differs from client to client. */
  #add(endpoint: Endpoint): void {
    this.links = this.links.toSpliced(
      Math.random() * (this.links.length + 1),
      0,
      new Link(endpoint),
    );
  }
}
