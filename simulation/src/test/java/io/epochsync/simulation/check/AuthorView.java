package io.epochsync.simulation.check;

import io.epochsync.protocol.Dependency;
import io.epochsync.simulation.check.RecordModel.Revision;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * What the author of a write has seen.
 *
 * @param after the stated dependencies, each with its version, or -1 if it is not applied
 * @param isOwn tests the revisions that are seen at any version
 */
record AuthorView(long baseVersion, List<Dependency> after, Predicate<Revision> isOwn) {
  boolean missesField(Revision revision, String field) {
    var name = new Dependency.RecordField(revision.operation().record(), field);
    long seenVersion =
        findVersion(entry -> entry.fields().contains(name))
            .orElse(getDeletionVersion(name.record()));
    return revision.version() > seenVersion && !isOwn.test(revision);
  }

  long getDeletionVersion(String record) {
    return findVersion(entry -> entry.deletions().contains(record)).orElse(baseVersion);
  }

  private OptionalLong findVersion(Predicate<Dependency> filter) {
    return after.stream().filter(filter).mapToLong(Dependency::version).min();
  }
}
