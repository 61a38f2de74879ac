package dev.ledgerline;

import static dev.ledgerline.Texts.whole;

import dev.ledgerline.v1.DocOp;
import dev.ledgerline.v1.DocScan;
import dev.ledgerline.v1.Empty;
import dev.ledgerline.v1.Get;
import java.util.Optional;

/**
 * A document store: JSON bodies, ordered by key within a partition. Bodies come and go as JSON
 * text, with every digit, so any JSON library will do.
 */
public record Documents(String name) {
  /** Stores a document. */
  public Op put(String partition, String key, String json) {
    return op(partition, key, DocOp.newBuilder().setPut(whole(json)));
  }

  /** Applies an RFC 7396 merge patch. Patching a missing document creates it. */
  public Op patch(String partition, String key, String json) {
    return op(partition, key, DocOp.newBuilder().setPatch(whole(json)));
  }

  /** Removes a document, if it exists. */
  public Op delete(String partition, String key) {
    return op(partition, key, DocOp.newBuilder().setDelete(Empty.getDefaultInstance()));
  }

  /** Changes nothing: the operation is its condition. */
  public Op check(String partition, String key, Condition condition) {
    return op(partition, key, DocOp.newBuilder().setCheck(Empty.getDefaultInstance()))
        .onlyIf(condition);
  }

  /** Asks for a document. */
  public Read<Optional<Item<String>>> get(String partition, String key) {
    Get.Builder get = Get.newBuilder().setPartition(whole(partition)).setKey(whole(key));
    return new Read<>(
        Read.in(name).setDocGet(get).build(),
        answer -> Item.ifPresent(key, answer.getDocGet(), value -> value.getText()));
  }

  /** Asks for a partition's documents, in order. */
  public Scan<Item<String>> scan(String partition) {
    return scanning(DocScan.newBuilder().setPartition(whole(partition)).build());
  }

  /** Asks for the documents in which each top-level field of a JSON object is equal. */
  public Scan<Item<String>> scan(String partition, String where) {
    return scanning(
        DocScan.newBuilder().setPartition(whole(partition)).setWhere(whole(where)).build());
  }

  /** Asks for a part of the whole store, as {@link Kv#rows} does. */
  public Scan<Row<String>> rows(int part, int parts) {
    return Scan.ofStore(name, part, parts, row -> Row.of(row, row.getBody()));
  }

  private Scan<Item<String>> scanning(DocScan all) {
    return new Scan<>(
        range -> {
          DocScan.Builder scan = all.toBuilder();
          scan.setLimit(range.limit()).setReverse(range.reverse());
          range.after().ifPresent(scan::setAfter);
          range.before().ifPresent(scan::setBefore);
          return new Read<>(
              Read.in(name).setDocScan(scan).build(),
              answer -> Item.page(answer.getDocScan(), value -> value.getText()));
        });
  }

  private Op op(String partition, String key, DocOp.Builder change) {
    return new Op(
        Op.in(name).setDoc(change.setPartition(whole(partition)).setKey(whole(key))).build());
  }
}
