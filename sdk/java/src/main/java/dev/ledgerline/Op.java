package dev.ledgerline;

import dev.ledgerline.v1.CommitRequest;
import dev.ledgerline.v1.KvClaim;
import dev.ledgerline.v1.ListIn;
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

  /**
   * Returns the claim, made to list its seats in a new top-level field of the document that the
   * operation with this index puts or patches.
   */
  public Op listIn(int op, String field) {
    ListIn.Builder listIn = ListIn.newBuilder().setOp(op).setField(Texts.whole(field));
    return new Op(message.toBuilder().setClaim(claim().setListIn(listIn)).build());
  }

  /** Returns the claim, made to have its seats given back by the timer set at this index. */
  public Op releaseIn(int op) {
    return new Op(message.toBuilder().setClaim(claim().setReleaseIn(op)).build());
  }

  private KvClaim.Builder claim() {
    if (!message.hasClaim()) {
      throw new IllegalStateException("only a claim can list or release seats");
    }
    return message.getClaim().toBuilder();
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
