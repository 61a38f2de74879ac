package dev.ledgerline;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/** Looks up any name that the system can. gRPC's own resolver refuses one with an underscore. */
final class AnyHostResolver extends NameResolver {
  private static final String SCHEME = "ledgerline";

  static {
    NameResolverRegistry.getDefaultRegistry().register(new Provider());
  }

  private final String address;
  private final Args args;

  private AnyHostResolver(String address, Args args) {
    this.address = address;
    this.args = args;
  }

  /** Returns a channel's target for {@code host:port}. */
  static String target(String address) {
    return SCHEME + "://" + address;
  }

  @Override
  public String getServiceAuthority() {
    return address;
  }

  @Override
  public void start(Listener2 listener) {
    args.getOffloadExecutor().execute(() -> resolve(listener));
  }

  @Override
  public void shutdown() {}

  private void resolve(Listener2 listener) {
    int colon = address.lastIndexOf(':');
    int port = Integer.parseInt(address.substring(colon + 1));
    try {
      List<EquivalentAddressGroup> found =
          Stream.of(InetAddress.getAllByName(address.substring(0, colon)))
              .map(it -> new EquivalentAddressGroup(new InetSocketAddress(it, port)))
              .toList();
      listener.onResult(
          ResolutionResult.newBuilder().setAddressesOrError(StatusOr.fromValue(found)).build());
    } catch (UnknownHostException unknown) {
      listener.onError(Status.UNAVAILABLE.withDescription("unknown host").withCause(unknown));
    }
  }

  private static final class Provider extends NameResolverProvider {
    @Override
    public NameResolver newNameResolver(URI target, Args args) {
      return SCHEME.equals(target.getScheme())
          ? new AnyHostResolver(target.getAuthority(), args)
          : null;
    }

    @Override
    public String getDefaultScheme() {
      return SCHEME;
    }

    @Override
    protected boolean isAvailable() {
      return true;
    }

    /** The lowest, so that it is never the default of the application's own channels. */
    @Override
    protected int priority() {
      return 0;
    }
  }
}
