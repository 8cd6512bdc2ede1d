package io.epochsync.client.query;

import io.epochsync.protocol.Identifiers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An immutable selection of the entries of one index. Each value is null, a {@link Boolean}, a
 * {@link Number} or a {@link String}.
 */
public final class Query {
  public static final int MAX_ROW_COUNT = 10_000;

  final String index;
  List<@Nullable Object> leadingValues = Collections.emptyList();

  /** Each has no element or one, because null is a value. */
  List<@Nullable Object> from = Collections.emptyList();

  List<@Nullable Object> to = Collections.emptyList();
  @Nullable Set<String> patients;

  /** Above {@link #MAX_ROW_COUNT} if the query has no limit. */
  int limit = MAX_ROW_COUNT + 1;

  private Query(String index) {
    this.index = index;
  }

  /** Returns the query for all entries of {@code index}. */
  public static Query of(String index) {
    return new Query(index);
  }

  /** Fixes the leading fields of the index. */
  public Query withEquals(@Nullable Object... values) {
    Query query = createCopy();
    query.leadingValues = new ArrayList<>();
    // A call with the literal null passes no array.
    for (Object value : values == null ? new @Nullable Object[1] : values) {
      query.leadingValues.add(IndexValues.normalizeValue(value));
    }
    return query;
  }

  /** Sets the inclusive lower bound of the field after those of {@link #withEquals}. */
  public Query withFrom(@Nullable Object value) {
    Query query = createCopy();
    query.from = Collections.singletonList(IndexValues.normalizeValue(value));
    return query;
  }

  /** Sets the exclusive upper bound of that field. */
  public Query withTo(@Nullable Object value) {
    Query query = createCopy();
    query.to = Collections.singletonList(IndexValues.normalizeValue(value));
    return query;
  }

  /** Reads only {@code patientIds}, so that the query does not wait for a scan of the others. */
  public Query withPatients(Collection<String> patientIds) {
    for (String patient : patientIds) {
      if (patient == null || !Identifiers.isValid(patient)) {
        throw new IllegalArgumentException(
            "patient \"" + patient + "\" does not match " + Identifiers.PATTERN);
      }
    }
    Query query = createCopy();
    query.patients = new LinkedHashSet<>(patientIds);
    return query;
  }

  /** Without a limit, a query that matches more than {@link #MAX_ROW_COUNT} rows fails. */
  public Query withLimit(int rowCount) {
    if (rowCount < 1 || rowCount > MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "limit is " + rowCount + ", expected 1 to " + MAX_ROW_COUNT);
    }
    Query query = createCopy();
    query.limit = rowCount;
    return query;
  }

  /** Returns the leading values, followed by {@code bound}. */
  List<@Nullable Object> createBound(List<@Nullable Object> bound) {
    List<@Nullable Object> values = new ArrayList<>(leadingValues);
    values.addAll(bound);
    return values;
  }

  private Query createCopy() {
    Query query = new Query(index);
    query.leadingValues = leadingValues;
    query.from = from;
    query.to = to;
    query.patients = patients;
    query.limit = limit;
    return query;
  }
}
