package dev.ledgerline;

import dev.ledgerline.v1.Coordinators;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A link to each coordinator that was given, and to each other that the cluster has. It belongs to
 * the dispatcher's thread.
 */
final class Links {
  /** It is replaced, never changed, so any thread may read it. */
  volatile List<Link> all = List.of();

  /** Those that get calls. The others are kept only to hear of a given coordinator's removal. */
  volatile List<Link> inService;

  private volatile Coordinators known = Coordinators.getDefaultInstance();

  Links(List<Endpoint> given) {
    given.forEach(this::add);
    inService = all;
  }

  /** The given coordinators may all have gone, so the copy begins with all that get calls. */
  Links boundTo(Endpoint.Binding binding) {
    return new Links(inService.stream().map(it -> it.endpoint.boundTo(binding)).toList());
  }

  /** Returns the name of the one that calls go to, which is empty until a coordinator answers. */
  String cluster() {
    return known.getCluster();
  }

  /** Returns whether it was learnt from a cluster that calls no longer go to. */
  boolean hasLeft(Endpoint endpoint) {
    return endpoint.cluster().filter(it -> !it.equals(known.getCluster())).isPresent();
  }

  /**
   * Returns the links that it has dropped. A coordinator that is not called at its own address is
   * behind a proxy, which must not be bypassed.
   *
   * <p>The learnt ones stand by while the cluster lists every given address. One of those that is
   * down may be passing to a restored cluster, and a sale in the old one would then be lost.
   */
  List<Link> learn(Link teller, Coordinators told) {
    List<Endpoint> siblings = teller.endpoint.siblings(told);
    teller.isDirect =
        teller.endpoint.cluster().isPresent()
            || siblings.stream().anyMatch(teller.endpoint::hasAddressOf);
    if (told.getCluster().equals(known.getCluster())
        && (!teller.isDirect || told.getVersion() < known.getVersion())) {
      return List.of();
    }
    known = told;
    List<Endpoint> listed = teller.isDirect ? siblings : List.of();
    List<Link> dropped = new ArrayList<>();
    for (Link link : all) {
      if (link.endpoint.cluster().isPresent()) {
        listed.stream()
            .filter(
                it ->
                    it.hasAddressOf(link.endpoint) && it.cluster().equals(link.endpoint.cluster()))
            .findAny()
            .ifPresentOrElse(fresh -> link.endpoint = fresh, () -> dropped.add(link));
      }
    }
    all = all.stream().filter(link -> !dropped.contains(link)).toList();
    for (Endpoint endpoint : listed) {
      if (all.stream().noneMatch(link -> link.endpoint.hasAddressOf(endpoint))) {
        add(endpoint);
      }
    }
    boolean hasLostGiven =
        all.stream().anyMatch(link -> listed.stream().noneMatch(link.endpoint::hasAddressOf));
    inService =
        all.stream().filter(link -> hasLostGiven || link.endpoint.cluster().isEmpty()).toList();
    return dropped;
  }

  /** The first link wins ties, so the order differs from client to client. */
  private void add(Endpoint endpoint) {
    List<Link> more = new ArrayList<>(all);
    more.add(ThreadLocalRandom.current().nextInt(more.size() + 1), new Link(endpoint));
    all = List.copyOf(more);
  }
}
