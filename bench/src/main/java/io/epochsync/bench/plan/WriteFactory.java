package io.epochsync.bench.plan;

import io.epochsync.bench.workload.Workload;
import io.epochsync.bench.workload.Workload.WriteOperation;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Derives writes, records and keys from the seed. Nothing that it returns needs to be stored, since
 * the checker can derive it again. Immutable.
 */
public final class WriteFactory {
  /** The target of a delete when the patient has no visit. No write creates this record. */
  private static final int MISSING_RECORD = -Integer.MAX_VALUE;

  private final Fleet fleet;
  private final Workload workload;
  private final AliasTable kindTable;
  private final AliasTable fieldTable;
  private final ValueGenerator values;

  public WriteFactory(Fleet fleet) {
    this.fleet = fleet;
    workload = fleet.getWorkload();
    kindTable = AliasTable.of(workload.writeMix(), Workload.WriteKind::weight);
    fieldTable = AliasTable.createZipf(workload.fieldsPerRecord(), workload.fieldZipfExponent());
    values = new ValueGenerator(workload.seed());
  }

  public WriteOperation getOperation(Write write) {
    return workload.writeMix().get(write.kindIndex()).operation();
  }

  /** Returns the backlog write that takes {@code version}, and applies it to {@code visits}. */
  public Write drawBacklogWrite(int patient, int version, Visits visits) {
    return drawOnlineWrite((long) patient << 32 | version, patient, visits);
  }

  /** Returns the write with {@code id}, and applies it to {@code visits}. */
  Write drawOnlineWrite(long id, int patient, Visits visits) {
    Write write = drawWrite(id, patient, visits, visits.findNewest(), 0);
    return switch (getOperation(write)) {
      case CREATE -> new Write(id, patient, write.kindIndex(), visits.createVisit(), 0);
      case DELETE -> {
        if (write.record() != MISSING_RECORD) {
          visits.deleteVisit(write.record());
        }
        yield write;
      }
      case UPDATE -> write;
    };
  }

  /** Returns the write with {@code id}, whose record is {@code newRecord} if it is a create. */
  Write drawWrite(long id, int patient, Visits visits, int newestVisit, int newRecord) {
    SplittableRandom random = Seeds.createRandom(workload.seed(), Seeds.Purpose.WRITE, id);
    int kindIndex = kindTable.drawIndex(random);
    int record =
        switch (workload.writeMix().get(kindIndex).operation()) {
          case CREATE -> newRecord;
          case DELETE ->
              visits.findNewest() == Visits.NONE ? MISSING_RECORD : visits.drawAny(random);
          case UPDATE -> {
            Workload.UpdateTargets targets = workload.updateTargets();
            double draw = random.nextDouble();
            if (draw < targets.newestVisit()) {
              yield newestVisit;
            }
            yield draw < targets.newestVisit() + targets.anyVisit() ? visits.drawAny(random) : 0;
          }
        };
    return new Write(id, patient, kindIndex, record, fieldTable.drawIndex(random));
  }

  public Operations createOperations(Write write) {
    Workload.WriteKind kind = workload.writeMix().get(write.kindIndex());
    String record = Names.formatRecord(write.record());
    Workload.Content content = kind.content();
    if (content == null || kind.operation() == WriteOperation.DELETE) {
      return Operations.of(Operation.delete(record));
    }
    SplittableRandom random = Seeds.createRandom(workload.seed(), Seeds.Purpose.VALUE, write.id());
    int size = drawSize(kind.valueBytes(), random);
    return Operations.of(
        kind.operation() == WriteOperation.CREATE
            ? createRecord(record, content, size, random)
            : Operation.update(
                record,
                new Field(
                    Names.formatField(write.field()), values.generateJson(content, size, random))));
  }

  /** Returns the mutation that a tablet pushes at {@code nowMillis}. Its key is a UUIDv7. */
  public Mutation createMutation(PlannedWrite planned, long nowMillis) {
    Write write = planned.write();
    SplittableRandom random = Seeds.createRandom(workload.seed(), Seeds.Purpose.KEY, write.id());
    UUID key =
        new UUID(
            (nowMillis - planned.ageMillis()) << 16 | 0x7000 | random.nextInt(1 << 12),
            Long.MIN_VALUE | random.nextLong() >>> 2);
    return new Mutation(
        key.toString(),
        Names.formatPatient(write.patient()),
        createOperations(write),
        planned.baseVersion(),
        Names.formatTeam(planned.team()),
        workload.holdsConflicts(),
        false);
  }

  /** Returns one create operation for each record that the patient is imported with. */
  public List<Operation> createInitialRecords(int patient) {
    SplittableRandom random = Seeds.createRandom(workload.seed(), Seeds.Purpose.RECORDS, patient);
    List<Operation> records = new ArrayList<>();
    for (int record = 0; record <= fleet.getVisitCount(patient); record++) {
      records.add(
          createRecord(
              Names.formatRecord(record),
              Workload.Content.TEXT,
              drawSize(workload.recordBytes(), random),
              random));
    }
    return records;
  }

  private Operation createRecord(
      String record, Workload.Content content, int size, SplittableRandom random) {
    Field[] fields = new Field[Math.max(1, workload.fieldsPerRecord() / 4)];
    for (int index = 0; index < fields.length; index++) {
      fields[index] =
          new Field(
              Names.formatField(index),
              values.generateJson(content, (size + index) / fields.length, random));
    }
    return Operation.create(record, fields);
  }

  private static int drawSize(double mean, SplittableRandom random) {
    return (int) Math.round(mean * (0.5 + random.nextDouble()));
  }
}
