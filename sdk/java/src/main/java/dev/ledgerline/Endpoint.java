package dev.ledgerline;

import dev.ledgerline.v1.Coordinators;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One coordinator, and how to call it. It has a {@code cluster} if its address was learnt, and not
 * given.
 */
record Endpoint(
    String host,
    int port,
    ChannelCredentials credentials,
    Access access,
    Optional<String> cluster) {
  /** What an endpoint shares with those that it tells of. No authorities means the system's. */
  record Access(
      boolean usesTls,
      List<Certificate> authorities,
      Optional<String> token,
      Optional<Binding> binding) {}

  /** Only this cluster takes the calls, and only as this application's, unless that is empty. */
  record Binding(String cluster, String app) {}

  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> EXPECTED_CLUSTER =
      Metadata.Key.of("expected-cluster", Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<String> APP =
      Metadata.Key.of("ledgerline-app", Metadata.ASCII_STRING_MARSHALLER);

  /** {@link java.net.URI} finds no host in a name that has an underscore. */
  private static final Pattern URL =
      Pattern.compile(
          "((?<scheme>https?)://)?(?<host>[\\w.-]+|\\[[\\p{XDigit}.]*:[\\w:.%]+])(:(?<port>[0-9]{1,5}))?/?");

  static List<Endpoint> parse(
      List<String> urls, Optional<String> givenToken, Optional<Path> caFile) {
    Optional<String> token = givenToken.map(String::strip);
    require(!urls.isEmpty(), "give the coordinators' URLs, or set LEDGERLINE_URLS");
    require(token.orElse("").matches("[!-~]*"), "the token has characters that no token has");
    boolean hasCredentials = token.isPresent() || caFile.isPresent();
    List<Certificate> authorities = caFile.map(CoordinatorTrust::authoritiesIn).orElse(List.of());
    List<Endpoint> endpoints = new ArrayList<>();
    for (String given : urls) {
      Matcher url = URL.matcher(given.strip());
      require(
          url.matches() && portOf(url, false) <= 65_535,
          given + " is not of the form https://HOST:PORT");
      boolean usesTls =
          url.group("scheme") == null ? hasCredentials : url.group("scheme").equals("https");
      require(
          usesTls || !hasCredentials,
          "a token or an authority needs https://, but the URL is " + given);
      endpoints.add(
          at(url, new Access(usesTls, authorities, token, Optional.empty()), Optional.empty()));
    }
    return endpoints;
  }

  private static Endpoint at(Matcher url, Access access, Optional<Coordinators> learntFrom) {
    String host = url.group("host");
    String added = learntFrom.map(Coordinators::getAuthorities).orElse("");
    ChannelCredentials credentials =
        access.usesTls()
            ? TlsChannelCredentials.newBuilder()
                .trustManager(CoordinatorTrust.of(host, access.authorities(), added))
                .build()
            : InsecureChannelCredentials.create();
    return new Endpoint(
        host,
        portOf(url, access.usesTls()),
        credentials,
        access,
        learntFrom.map(Coordinators::getCluster));
  }

  private static int portOf(Matcher url, boolean usesTls) {
    return url.group("port") != null ? Integer.parseInt(url.group("port")) : usesTls ? 443 : 80;
  }

  /** Returns the coordinators that this one has told of. */
  List<Endpoint> siblings(Coordinators told) {
    return told.getAddressesList().stream()
        .map(URL::matcher)
        .filter(Matcher::matches)
        .map(url -> at(url, access, Optional.of(told)))
        .toList();
  }

  Endpoint boundTo(Binding binding) {
    require(
        binding.app().matches(access.token().isPresent() ? "[!-~]+" : "[!-~]*"),
        "give the token's application, or set LEDGERLINE_APP");
    Access bound =
        new Access(access.usesTls(), access.authorities(), access.token(), Optional.of(binding));
    return new Endpoint(host, port, credentials, bound, cluster);
  }

  boolean hasAddressOf(Endpoint other) {
    return host.equalsIgnoreCase(other.host) && port == other.port;
  }

  ManagedChannelBuilder<?> channel() {
    return Grpc.newChannelBuilder(AnyHostResolver.target(toString()), credentials)
        // The default would try a name's addresses in turn, and never get past a silent one.
        .defaultLoadBalancingPolicy("round_robin")
        .disableRetry()
        .proxyDetector(address -> null)
        .maxInboundMessageSize(Integer.MAX_VALUE);
  }

  Metadata headers() {
    Metadata headers = new Metadata();
    Optional<Binding> binding = access.binding();
    binding
        .map(Binding::cluster)
        .or(() -> cluster)
        .ifPresent(it -> headers.put(EXPECTED_CLUSTER, it));
    binding.map(Binding::app).filter(it -> !it.isEmpty()).ifPresent(it -> headers.put(APP, it));
    access.token().ifPresent(secret -> headers.put(AUTHORIZATION, "Bearer " + secret));
    return headers;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }
}
