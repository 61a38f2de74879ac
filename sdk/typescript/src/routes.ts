import { Id } from "./id.js";
import type { Link } from "./link.js";
import { Leaders_Place } from "./schema.js";

const { PLACE_HERE, PLACE_ELSEWHERE, PLACE_NOWHERE } = Leaders_Place;
const [LEADERLESS, FORWARDED, DIRECT] = [0, 1, 2];

/** The links that are nearest to a decision group's leader. */
interface Route {
  readonly links: readonly Link[];
  readonly nearness: number;
}

/**
 * Which coordinator a call goes to. It never changes once made. Any coordinator forwards, so a wrong
 * choice costs a hop and never an answer.
 */
export class Routes {
  /** The healthiest of the links that are up. */
  readonly usable: readonly Link[];
  readonly #groups: readonly Route[];
  /** For reads. Its nearness is the best of any group's, and new ids keep to such groups. */
  readonly #anywhere: Route;
  /** The first of those groups, as many as are open. */
  readonly #open: readonly Route[];

  constructor(links: readonly Link[]) {
    const trusted = links.filter((link) => link.health === "trusted");
    const usable = trusted.length > 0 ? trusted : links.filter((link) => link.health === "silent");
    const length = Math.max(0, ...usable.map((link) => link.leaders.length));
    this.usable = usable;
    const routeTo = (group: number): Route => {
      const here = usable.filter((link) => link.leaders[group] === PLACE_HERE);
      const elsewhere = usable.filter((link) => link.leaders[group] === PLACE_ELSEWHERE);
      // If two claim to lead, one has been cut off and deposed, and a third knows which.
      if (here.length === 1 || (here.length > 1 && elsewhere.length === 0)) {
        return { links: here, nearness: DIRECT };
      }
      if (elsewhere.length > 0) return { links: elsewhere, nearness: FORWARDED };
      return { links: usable, nearness: LEADERLESS };
    };
    this.#groups = Array.from({ length }, (_, group) => {
      const { links, nearness } = routeTo(group);
      const well = links.filter((link) => !link.isCutOff);
      // Through one that is cut off, an id may still be resolved, but a new one would not commit.
      return well.length > 0 ? { links: well, nearness } : { links, nearness: LEADERLESS };
    });
    // A coordinator that knows of no leader may be cut off.
    const informed = usable.filter(
      (link) => !link.isCutOff && link.leaders.some((it) => it !== PLACE_NOWHERE),
    );
    this.#anywhere = {
      links: informed.length > 0 ? informed : usable,
      nearness: Math.max(LEADERLESS, ...this.#groups.map((route) => route.nearness)),
    };
    const needed = Math.max(0, ...usable.map((link) => link.openGroups));
    const nearest = this.#groups.filter((route) => route.nearness === this.#anywhere.nearness);
    this.#open = needed > 0 ? nearest.slice(0, needed) : nearest;
  }

  linksFor(id: Id | undefined): readonly Link[] {
    return this.#of(id).links;
  }

  leastLoadedFor(id: Id | undefined): Link | undefined {
    let least: Link | undefined;
    for (const link of this.linksFor(id)) {
      if (!least || link.load < least.load) least = link;
    }
    return least;
  }

  newId(dateMs: number): Id {
    for (;;) {
      const id = Id.generate(dateMs);
      if (this.#open.length === 0 || this.#open.includes(this.#of(id))) return id;
    }
  }

  #of(id: Id | undefined): Route {
    if (!id || this.#groups.length === 0) return this.#anywhere;
    return this.#groups[id.groupAmong(this.#groups.length)] ?? this.#anywhere;
  }
}
