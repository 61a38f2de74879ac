package dev.ledgerline;

import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import java.util.concurrent.atomic.AtomicBoolean;

/** Tells a long message on a slow link from silence. */
final class Inflow extends ClientStreamTracer.Factory {
  private final AtomicBoolean hasCome = new AtomicBoolean();

  /** Returns the options of a call that is to be watched. */
  CallOptions watching() {
    return CallOptions.DEFAULT.withStreamTracerFactory(this);
  }

  /** Returns whether any part of a message has come since this was last called. */
  boolean take() {
    return hasCome.getAndSet(false);
  }

  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    return new ClientStreamTracer() {
      @Override
      public void inboundWireSize(long bytes) {
        hasCome.set(true);
      }
    };
  }
}
