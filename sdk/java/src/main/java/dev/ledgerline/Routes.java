package dev.ledgerline;

import com.google.protobuf.ByteString;
import dev.ledgerline.v1.Leaders;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Which coordinator a call goes to. It never changes once made. Any coordinator forwards, so a
 * wrong choice costs a hop and never an answer.
 */
final class Routes {
  private enum Nearness {
    LEADERLESS,
    FORWARDED,
    DIRECT
  }

  /** The links that are nearest to a decision group's leader. */
  private record Route(List<Link> links, Nearness nearness) {}

  /** The healthiest of the links that are up. */
  final List<Link> usable;

  private final List<Route> groups;

  /** For reads. Its nearness is the best of any group's, and new ids keep to such groups. */
  private final Route anywhere;

  /** The first of those groups, as many as are open. */
  private final List<Integer> open;

  Routes(List<Link> links) {
    List<Link> trusted = those(links, link -> link.health == Link.Health.TRUSTED);
    usable = trusted.isEmpty() ? those(links, link -> link.health == Link.Health.SILENT) : trusted;
    int count = usable.stream().mapToInt(link -> link.leaders.size()).max().orElse(0);
    groups = IntStream.range(0, count).mapToObj(this::routeTo).map(Routes::avoidingCutOff).toList();
    // A coordinator that knows of no leader may be cut off.
    List<Link> informed =
        those(
            usable,
            link ->
                !link.isCutOff()
                    && !link.leaders.stream().allMatch(Leaders.Place.PLACE_NOWHERE::equals));
    Nearness best =
        groups.stream()
            .map(Route::nearness)
            .max(Comparator.naturalOrder())
            .orElse(Nearness.LEADERLESS);
    anywhere = new Route(informed.isEmpty() ? usable : informed, best);
    int needed = usable.stream().mapToInt(link -> link.openGroups).max().orElse(0);
    open =
        IntStream.range(0, count)
            .filter(group -> groups.get(group).nearness() == best)
            .limit(needed > 0 ? needed : count)
            .boxed()
            .toList();
  }

  List<Link> linksFor(ByteString id) {
    return of(id).links();
  }

  ByteString newId(long dateMs) {
    while (true) {
      ByteString id = Ids.generate(dateMs);
      if (open.isEmpty() || open.contains(Ids.groupAmong(groups.size(), id))) {
        return id;
      }
    }
  }

  private Route of(ByteString id) {
    return id.isEmpty() || groups.isEmpty()
        ? anywhere
        : groups.get(Ids.groupAmong(groups.size(), id));
  }

  private Route routeTo(int group) {
    List<Link> here = saying(group, Leaders.Place.PLACE_HERE);
    List<Link> elsewhere = saying(group, Leaders.Place.PLACE_ELSEWHERE);
    // If two claim to lead, one has been cut off and deposed, and a third knows which.
    if (here.size() == 1 || (here.size() > 1 && elsewhere.isEmpty())) {
      return new Route(here, Nearness.DIRECT);
    }
    return elsewhere.isEmpty()
        ? new Route(usable, Nearness.LEADERLESS)
        : new Route(elsewhere, Nearness.FORWARDED);
  }

  /** Through one that is cut off, an id may still be resolved, but a new one would not commit. */
  private static Route avoidingCutOff(Route route) {
    List<Link> well = those(route.links(), link -> !link.isCutOff());
    return well.isEmpty()
        ? new Route(route.links(), Nearness.LEADERLESS)
        : new Route(well, route.nearness());
  }

  private List<Link> saying(int group, Leaders.Place place) {
    return those(usable, link -> group < link.leaders.size() && link.leaders.get(group) == place);
  }

  private static List<Link> those(List<Link> links, Predicate<Link> test) {
    return links.stream().filter(test).toList();
  }
}
