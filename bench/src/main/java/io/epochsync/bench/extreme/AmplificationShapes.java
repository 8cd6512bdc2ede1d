package io.epochsync.bench.extreme;

import static io.epochsync.bench.extreme.ApiClient.checkEqual;
import static io.epochsync.bench.extreme.ShapeContext.createOperation;
import static io.epochsync.bench.extreme.ShapeContext.mapIds;

import io.epochsync.bench.load.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends small requests whose work is large: in memory, in a log entry, or beyond a limit. */
final class AmplificationShapes {
  private static final int FIELDS_PER_RECORD = 70_000;
  private static final int RECORDS_PER_WRITE = 15_000;
  private static final int PHOTO_BYTES = 1_000_000;
  private static final int CONCURRENT_REVIEWS = 8;

  private AmplificationShapes() {}

  /** One write deletes records whose fields it has not seen, and is reviewed concurrently. */
  static void checkUnseenFields(ShapeContext shape) {
    List<String> records = shape.drawIds(shape.scaleCount(3));
    Map<String, Integer> fields =
        IntStream.range(0, FIELDS_PER_RECORD)
            .boxed()
            .collect(Collectors.toMap(index -> "f" + index, _ -> 1));
    for (String record : records) {
      Object creation =
          shape.createMutation(shape.patient, List.of(createOperation(record, fields)));
      shape.api.pushMutations(shape.api.adminToken, List.of(creation), "applied");
    }

    String key =
        holdWrite(
            shape,
            mapIds(records, id -> Map.of("op", "delete", "record", id)),
            List.of(),
            "conflict");
    Tasks.runAll(
        shape.drawIds(CONCURRENT_REVIEWS),
        _ -> shape.api.callApi(shape.token, "GET", "patients/" + shape.patient + "/held", ""));
    shape.api.callAdmin("POST", getHeldPath(shape) + "discard", Map.of("keys", List.of(key)));
  }

  /** At the default factor, the release of one group exceeds a log entry. */
  static void checkReleaseBytes(ShapeContext shape) {
    List<String> keys = new ArrayList<>();
    for (String record : shape.drawIds(shape.scaleCount(1.5))) {
      Object update =
          Map.of(
              "op",
              "update",
              "record",
              record,
              "set",
              Map.of("photo", shape.drawText(PHOTO_BYTES)));
      keys.add(
          keys.isEmpty()
              ? holdWrite(shape, List.of(update), List.of(), "record_not_found")
              : holdWrite(
                  shape,
                  List.of(update),
                  List.of(Map.of("key", keys.getLast())),
                  "depends_on_held"));
    }

    shape.api.callAdmin("GET", getHeldPath(shape) + keys.getFirst(), "");
    shape.api.callAdmin("POST", getHeldPath(shape) + "release", Map.of("keys", keys));
    shape.exercisePatient(keys.size());
  }

  /** A group of many small records is reviewed with any heap. */
  static void checkReviewBytes(ShapeContext shape) {
    List<String> keys = new ArrayList<>();
    for (int index = 0; index < shape.scaleCount(4); index++) {
      List<Object> updates =
          mapIds(
              shape.drawIds(RECORDS_PER_WRITE),
              id -> Map.of("op", "update", "record", id, "set", Map.of("value", 1)));
      keys.add(
          keys.isEmpty()
              ? holdWrite(shape, updates, List.of(), "record_not_found")
              : holdWrite(
                  shape, updates, List.of(Map.of("key", keys.getLast())), "depends_on_held"));
    }

    ApiClient.Reply review =
        shape.api.sendRequest(
            shape.api.adminToken, "GET", "admin/" + getHeldPath(shape) + keys.getFirst(), "");
    checkEqual("the status of the review", review.status(), 200);
    shape.api.callAdmin("POST", getHeldPath(shape) + "discard", Map.of("keys", keys));
    shape.exercisePatient(0);
  }

  /** Returns the key of the write. */
  private static String holdWrite(
      ShapeContext shape, List<Object> operations, List<Object> after, String expectedReason) {
    String key = shape.drawId();
    shape.api.pushMutations(
        shape.token,
        List.of(
            Map.of(
                "key",
                key,
                "patient",
                shape.patient,
                "baseVersion",
                0,
                "after",
                after,
                "operations",
                operations)),
        expectedReason);
    return key;
  }

  private static String getHeldPath(ShapeContext shape) {
    return "patients/" + shape.patient + "/held/";
  }
}
