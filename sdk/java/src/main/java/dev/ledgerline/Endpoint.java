package dev.ledgerline;

import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One coordinator, and how to call it. */
record Endpoint(String host, int port, ChannelCredentials credentials, Optional<String> token) {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  static List<Endpoint> parse(
      List<String> urls, Optional<String> givenToken, Optional<Path> caFile) {
    Optional<String> token = givenToken.map(String::strip);
    require(!urls.isEmpty(), "give the coordinators' URLs, or set LEDGERLINE_URLS");
    require(token.orElse("").matches("[!-~]*"), "the token has characters that no token has");
    boolean hasCredentials = token.isPresent() || caFile.isPresent();
    List<Endpoint> endpoints = new ArrayList<>();
    for (String given : urls) {
      String scheme = given.contains("://") ? "" : hasCredentials ? "https://" : "http://";
      URI url = URI.create(scheme + given.strip());
      boolean usesTls = "https".equals(url.getScheme());
      require(
          (usesTls || "http".equals(url.getScheme()))
              && url.getHost() != null
              && url.getPort() <= 65_535
              && url.getPath().length() <= 1,
          given + " is not of the form https://HOST:PORT");
      require(
          usesTls || !hasCredentials,
          "a token or an authority needs https://, but the URL is " + given);
      ChannelCredentials credentials =
          usesTls
              ? TlsChannelCredentials.newBuilder().trustManager(CoordinatorTrust.of(caFile)).build()
              : InsecureChannelCredentials.create();
      int port = url.getPort() >= 0 ? url.getPort() : usesTls ? 443 : 80;
      endpoints.add(new Endpoint(url.getHost(), port, credentials, token));
    }
    return endpoints;
  }

  ManagedChannelBuilder<?> channel() {
    return Grpc.newChannelBuilderForAddress(host, port, credentials)
        .disableRetry()
        .proxyDetector(address -> null)
        .maxInboundMessageSize(Integer.MAX_VALUE);
  }

  Metadata headers() {
    Metadata headers = new Metadata();
    token.ifPresent(secret -> headers.put(AUTHORIZATION, "Bearer " + secret));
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
