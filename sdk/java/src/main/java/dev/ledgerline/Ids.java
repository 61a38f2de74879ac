package dev.ledgerline;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.UUID;

/** Transaction ids as they travel: the 16 bytes of a UUIDv7. */
final class Ids {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Ids() {}

  static ByteString generate(long dateMs) {
    ByteBuffer id = ByteBuffer.allocate(16);
    RANDOM.nextBytes(id.array());
    id.putLong(0, (dateMs << 16) | 0x7000 | (id.getLong(0) & 0xfff));
    id.putLong(8, Long.MIN_VALUE | (id.getLong(8) >>> 2));
    return ByteString.copyFrom(id);
  }

  /** Returns the position of the id's decision group, among so many. */
  static int groupAmong(int count, ByteString id) {
    return (int) Long.remainderUnsigned(Hashing.xxh3_64().hashBytesToLong(id.toByteArray()), count);
  }

  static ByteString bytes(UUID id) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(16)
            .putLong(id.getMostSignificantBits())
            .putLong(id.getLeastSignificantBits())
            .array());
  }

  static UUID uuid(ByteString id) {
    ByteBuffer bytes = id.asReadOnlyByteBuffer();
    return new UUID(bytes.getLong(), bytes.getLong());
  }
}
