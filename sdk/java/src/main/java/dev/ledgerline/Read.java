package dev.ledgerline;

import dev.ledgerline.v1.Answer;
import java.util.function.Function;

/** A question whose answer is a {@code T}. Any read that the schema has can be made into one. */
public record Read<T>(dev.ledgerline.v1.Read message, Function<Answer, T> decode) {
  static dev.ledgerline.v1.Read.Builder in(String store) {
    return dev.ledgerline.v1.Read.newBuilder().setStore(store);
  }
}
