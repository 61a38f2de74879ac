package dev.ledgerline;

import dev.ledgerline.v1.CommitRequest;
import java.util.List;

/** One operation of a transaction. Any operation that the schema has can be made into one. */
public record Op(dev.ledgerline.v1.Op message) {
  /**
   * Returns the operation with a condition. Unless that holds, the transaction is aborted. An
   * operation on a key or a document can have one condition.
   */
  public Op onlyIf(Condition condition) {
    var with = message.toBuilder();
    if (message.hasKv() && !message.getKv().hasCondition()) {
      with.setKv(message.getKv().toBuilder().setCondition(condition.message()));
    } else if (message.hasDoc() && !message.getDoc().hasCondition()) {
      with.setDoc(message.getDoc().toBuilder().setCondition(condition.message()));
    } else {
      throw new IllegalStateException(
          "only a key or a document can have a condition, and only one");
    }
    return new Op(with.build());
  }

  static dev.ledgerline.v1.Op.Builder in(String store) {
    return dev.ledgerline.v1.Op.newBuilder().setStore(store);
  }

  static CommitRequest request(List<Op> ops) {
    CommitRequest.Builder request = CommitRequest.newBuilder();
    ops.forEach(op -> request.addOps(op.message));
    return request.build();
  }
}
