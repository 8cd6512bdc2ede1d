package io.epochsync.client.query;

import io.epochsync.client.replica.RecordSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The entries of all indexes, in memory only. Not thread-safe. See journal/local-queries.md.
 *
 * <p>Invariant: the entries of a patient are those of its current view, or it has none and is not
 * in {@code entriesByPatient}. So {@link #dropPatients} must get every change.
 */
public final class RecordIndex {
  public static final long MAX_BYTES = 64 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 96;
  private static final int VALUE_OVERHEAD_BYTES = 16;

  private record Index(IndexDefinition definition, TreeSet<QueryRow> rows) {}

  private record Entry(Index index, QueryRow row) {}

  private final Map<String, Index> indexesByName = new LinkedHashMap<>();
  private final Map<String, List<Entry>> entriesByPatient = new HashMap<>();

  /** Includes each visible patient that is not indexed. It is null until a query needs them all. */
  private @Nullable Set<String> unindexedPatients;

  private long byteCount;

  public RecordIndex(List<IndexDefinition> definitions) {
    for (IndexDefinition definition : definitions) {
      indexesByName.put(
          definition.name(), new Index(definition, new TreeSet<>(RecordIndex::compareRows)));
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code query} fits one of the indexes. */
  public void validateQuery(Query query) {
    Index index = indexesByName.get(query.index);
    if (index == null) {
      throw new IllegalArgumentException(
          "index is " + query.index + ", expected one of " + indexesByName.keySet());
    }
    int fieldCount = query.leadingValues.size() + Math.max(query.from.size(), query.to.size());
    if (fieldCount > index.definition.fields().size()) {
      throw new IllegalArgumentException(
          "equals, from and to use "
              + fieldCount
              + " fields, but index "
              + query.index
              + " has "
              + index.definition.fields().size());
    }
  }

  public boolean isRecordIndexed(String record) {
    for (Index index : indexesByName.values()) {
      if (record.startsWith(index.definition.recordPrefix())) {
        return true;
      }
    }
    return false;
  }

  public boolean isTooLarge() {
    return byteCount > MAX_BYTES;
  }

  /**
   * Returns the patients that {@code query} needs and that are not indexed. Some can have no view.
   *
   * @param patientSupplier lists at least the visible patients
   */
  public Collection<String> listMissingPatients(
      Query query, Supplier<Collection<String>> patientSupplier) {
    if (query.patients != null) {
      return listUnindexed(query.patients);
    }
    if (unindexedPatients == null) {
      unindexedPatients = listUnindexed(patientSupplier.get());
    }
    return Collections.unmodifiableSet(unindexedPatients);
  }

  /** Indexes the view of a missing patient, whose {@code records} are null if it has none. */
  public void addPatient(String patient, @Nullable RecordSet records) {
    if (unindexedPatients != null) {
      unindexedPatients.remove(patient);
    }
    if (records == null) {
      return;
    }
    List<Entry> entries = new ArrayList<>();
    for (String record : records.listRecords()) {
      for (Index index : indexesByName.values()) {
        if (record.startsWith(index.definition.recordPrefix())) {
          List<@Nullable Object> values = new ArrayList<>(index.definition.fields().size());
          for (String field : index.definition.fields()) {
            values.add(IndexValues.decodeField(records.findField(record, field)));
          }
          QueryRow row = new QueryRow(patient, record, Collections.unmodifiableList(values));
          byteCount += estimateBytes(row);
          index.rows.add(row);
          entries.add(new Entry(index, row));
        }
      }
    }
    entriesByPatient.put(patient, entries);
  }

  public void dropPatients(Collection<String> patients) {
    if (unindexedPatients != null) {
      unindexedPatients.addAll(patients);
    }
    for (String patient : patients) {
      for (Entry entry : entriesByPatient.getOrDefault(patient, Collections.emptyList())) {
        byteCount -= estimateBytes(entry.row);
        entry.index.rows.remove(entry.row);
      }
      entriesByPatient.remove(patient);
    }
  }

  public void clear() {
    unindexedPatients = null;
    entriesByPatient.clear();
    indexesByName.values().forEach(index -> index.rows.clear());
    byteCount = 0;
  }

  /**
   * Returns the matching rows of the indexed patients. Without a limit, it returns one too many.
   */
  public List<QueryRow> selectRows(Query query) {
    List<@Nullable Object> upperBound = query.createBound(query.to);
    List<QueryRow> rows = new ArrayList<>();
    // The empty IDs precede those of all rows.
    QueryRow lowerBound = new QueryRow("", "", query.createBound(query.from));
    for (QueryRow row :
        Objects.requireNonNull(indexesByName.get(query.index)).rows.tailSet(lowerBound)) {
      int order = IndexValues.compareLeading(row.values(), upperBound);
      if (rows.size() == query.limit || (query.to.isEmpty() ? order > 0 : order >= 0)) {
        break;
      }
      if (query.patients == null || query.patients.contains(row.patient())) {
        rows.add(row);
      }
    }
    return rows;
  }

  private Set<String> listUnindexed(Collection<String> patients) {
    return patients.stream()
        .filter(patient -> !entriesByPatient.containsKey(patient))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static int compareRows(QueryRow left, QueryRow right) {
    int order = IndexValues.compareLeading(left.values(), right.values());
    if (order == 0) {
      order = left.patient().compareTo(right.patient());
    }
    return order != 0 ? order : left.record().compareTo(right.record());
  }

  private static long estimateBytes(QueryRow row) {
    long bytes = ENTRY_OVERHEAD_BYTES + 2L * row.record().length();
    for (Object value : row.values()) {
      bytes += VALUE_OVERHEAD_BYTES + (value instanceof String text ? 2L * text.length() : 0);
    }
    return bytes;
  }
}
